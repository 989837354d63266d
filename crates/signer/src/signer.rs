//! The handle through which a node reaches its keys.

use primitives::{Key, SecretKey};
use store::SharedStore;
use vault::Federation;

use crate::keys::Keys;

/// A node's signer. Every clone speaks to the same keys and the same record.
#[derive(Clone)]
pub struct Signer {
    pub(crate) keys: Keys,
    pub(crate) store: SharedStore,
}

impl Signer {
    /// Takes over `secrets`, bound by whatever `store` says that they have signed.
    pub fn open(secrets: Vec<SecretKey>, store: SharedStore) -> Self {
        Self { keys: Keys(secrets.into()), store }
    }

    /// The public keys.
    pub fn keys(&self) -> impl Iterator<Item = Key> {
        self.keys.0.iter().map(SecretKey::key)
    }

    /// This signer's number in `federation`, if it is one of those devices.
    pub fn seat_in(&self, federation: &Federation) -> Option<u8> {
        self.keys.device(federation).map(|(seat, _)| seat)
    }
}
