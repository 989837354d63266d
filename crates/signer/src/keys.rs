//! The signing keys of one process.

use std::sync::Arc;

use primitives::{Key, SecretKey};
use vault::Federation;

/// A device's key, or a producer's keys, or none. A clone copies no secret.
#[derive(Clone)]
pub(crate) struct Keys(pub(crate) Arc<[SecretKey]>);

/// Some of them.
#[derive(Debug)]
pub(crate) struct Selection {
    keys: Keys,
    places: Vec<usize>,
}

impl Selection {
    pub(crate) fn iter(&self) -> impl ExactSizeIterator<Item = &SecretKey> {
        self.places.iter().map(|&place| &self.keys.0[place])
    }

    /// Whose turn it is after `done` operations, if one key after another does `each`.
    pub(crate) fn next(&self, done: usize, each: usize) -> Option<&SecretKey> {
        self.iter().nth(done.checked_div(each)?)
    }
}

impl Keys {
    pub(crate) fn select(&self, is_wanted: impl Fn(&Key) -> bool) -> Selection {
        let wanted = self.0.iter().enumerate().filter(|(_, secret)| is_wanted(&secret.key()));
        Selection { keys: self.clone(), places: wanted.map(|(place, _)| place).collect() }
    }

    pub(crate) fn get(&self, key: Key) -> Option<&SecretKey> {
        self.0.iter().find(|secret| secret.key() == key)
    }

    /// This process's seat in `federation`, with the key for it.
    pub(crate) fn device(&self, federation: &Federation) -> Option<(u8, &SecretKey)> {
        self.0.iter().find_map(|secret| Some((federation.index_of(&secret.key())?, secret)))
    }
}

impl std::fmt::Debug for Keys {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Keys({})", self.0.len())
    }
}
