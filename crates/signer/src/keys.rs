//! The signing keys of one process.

use std::sync::Arc;

use primitives::{Key, SecretKey};
use vault::Federation;

/// A device's key, or a producer's keys, or none. A clone copies no secret.
#[derive(Clone)]
pub(crate) struct Keys(pub(crate) Arc<[SecretKey]>);

impl Keys {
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
