//! The latest results of a pure function, in a table of fixed size.

use std::cell::Cell;

/// Each input has one place, and takes it from the last. Whoever picks inputs that collide only makes the function run, as it would without this.
pub(crate) struct Recent<I, O>(Vec<Cell<Option<(I, O)>>>);

impl<I: Copy + Eq, O: Copy> Recent<I, O> {
    pub(crate) fn new(places: usize) -> Self {
        Self(vec![Cell::new(None); places])
    }

    /// The result for `input`, whose place follows from the first bytes of `random`. A failure is not kept.
    pub(crate) fn get_or_find(&self, random: &[u8], input: I, find: impl FnOnce() -> Option<O>) -> Option<O> {
        let place =
            &self.0[random.iter().take(2).fold(0, |sum, &byte| sum << 8 | usize::from(byte)) % self.0.len()];
        if let Some((_, output)) = place.get().filter(|(known, _)| *known == input) {
            return Some(output);
        }
        find().inspect(|&output| place.set(Some((input, output))))
    }
}
