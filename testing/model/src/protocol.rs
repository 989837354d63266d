//! The model: its bounds, the real code that it asks, and the answers that it remembers.

use crate::Bounds;
use crate::device::Rules;
use crate::memo::Memo;
use crate::state::{Lineage, State};

/// The model.
pub struct Protocol {
    pub(crate) bounds: Bounds,
    pub(crate) rules: Rules,
    pub(crate) recoveries: Memo<State, bool>,
    pub(crate) payments: Memo<Lineage, Vec<usize>>,
}

impl Protocol {
    /// Makes the real blocks that the model stands on.
    pub fn new(bounds: Bounds) -> Self {
        Self { rules: Rules::new(&bounds), bounds, recoveries: Memo::default(), payments: Memo::default() }
    }

    pub(crate) fn paid(&self, state: &State) -> Vec<usize> {
        self.payments.ask(state.basalt.mined.clone(), |mined| self.rules.fixture.payments(mined))
    }
}
