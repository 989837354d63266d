//! The devices, as one of them sees them: who they are, how many make a quorum, and which one it is.

use std::sync::Arc;

use chain::{Genesis, GenesisHash};
use vault::{Digest, Federation, SecretKey, Signature};

use crate::message::Forged;

/// Cheap to clone.
#[derive(Clone)]
pub(crate) struct Roster {
    network: GenesisHash,
    federation: Federation,
    me: u8,
    secret: Arc<SecretKey>,
}

impl Roster {
    /// `None` unless `secret` is a device's.
    pub(crate) fn new(genesis: &Genesis, secret: SecretKey) -> Option<Self> {
        let federation = genesis.federation.clone();
        let me = federation.index_of(&secret.key())?;
        Some(Self { network: genesis.hash(), federation, me, secret: Arc::new(secret) })
    }

    /// The genesis hash, to which every signature is bound.
    pub(crate) fn network(&self) -> GenesisHash {
        self.network
    }

    pub(crate) fn federation(&self) -> &Federation {
        &self.federation
    }

    pub(crate) fn me(&self) -> u8 {
        self.me
    }

    pub(crate) fn secret(&self) -> &SecretKey {
        &self.secret
    }

    pub(crate) fn len(&self) -> usize {
        self.federation.devices().len()
    }

    pub(crate) fn devices(&self) -> impl Iterator<Item = u8> + use<> {
        (0..=u8::MAX).take(self.len())
    }

    /// How many devices a seal needs: 11 of 15.
    pub(crate) fn quorum(&self) -> usize {
        self.federation.threshold()
    }

    /// How many devices leave the others short of a quorum: 5 of 15. While a seal can be had at all, one of any
    /// so many is honest.
    pub(crate) fn veto(&self) -> usize {
        self.len() - self.quorum() + 1
    }

    pub(crate) fn verify(&self, device: u8, digest: &Digest, signature: &Signature) -> Result<(), Forged> {
        verify(&self.federation, device, digest, signature)
    }
}

pub(crate) fn verify(
    federation: &Federation,
    device: u8,
    digest: &Digest,
    signature: &Signature,
) -> Result<(), Forged> {
    let key = federation.devices().get(usize::from(device)).ok_or(Forged::NoSuchDevice)?;
    key.verify(digest, signature).then_some(()).ok_or(Forged::Signature)
}
