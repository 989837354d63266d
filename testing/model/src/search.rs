//! Visits the model's states, and says what it found.

use std::collections::BTreeMap;
use std::num::NonZero;

use stateright::{Checker, Expectation, HasDiscoveries, Model, Property};

use crate::{Protocol, Step, properties};

/// What a search came to.
#[derive(Debug)]
pub struct Findings {
    /// How many different states it saw.
    pub states: usize,
    /// The promises that it broke, each with a way to do so.
    pub broken: BTreeMap<&'static str, Vec<Step>>,
    /// What should have been possible and was not seen.
    pub unseen: Vec<&'static str>,
}

impl Protocol {
    /// Visits every state, unless a promise breaks first.
    pub fn check(self) -> Findings {
        self.search(HasDiscoveries::AnyFailures)
    }

    /// Visits every state, unless this one promise breaks first.
    pub fn try_to_break(self, promise: &'static str) -> Findings {
        self.search(HasDiscoveries::AnyOf([promise].into()))
    }

    fn search(self, until: HasDiscoveries) -> Findings {
        let threads = std::thread::available_parallelism().map_or(1, NonZero::get).min(8);
        let checker = self.checker().threads(threads).finish_when(until).spawn_bfs().join();
        let mut findings =
            Findings { states: checker.unique_state_count(), broken: BTreeMap::new(), unseen: Vec::new() };
        for Property { name, expectation, .. } in properties::all() {
            match (expectation, checker.discovery(name)) {
                (Expectation::Always, Some(path)) => drop(findings.broken.insert(name, path.into_actions())),
                (Expectation::Sometimes, None) => findings.unseen.push(name),
                _ => {}
            }
        }
        findings
    }
}
