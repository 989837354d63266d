//! The devices as Tendermint's validator set: their keys, how many make a quorum, and which of them this node is.

use chain::Chain;
use primitives::GenesisHash;
use signer::Signer;
use vault::Federation;

/// Cheap to clone.
#[derive(Clone)]
pub(crate) struct Validators {
    network: GenesisHash,
    federation: Federation,
    me: u8,
}

impl Validators {
    /// `None` unless `signer` is a device in office.
    pub(crate) fn new(chain: &Chain, signer: &Signer) -> Option<Self> {
        let federation = chain.federation().clone();
        let me = signer.seat_in(&federation)?;
        Some(Self { network: chain.network(), federation, me })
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

    /// How many devices leave the others short of a quorum: 5 of 15. As long as a quorum is honest, any
    /// group of this size includes an honest device.
    pub(crate) fn veto(&self) -> usize {
        self.len() - self.quorum() + 1
    }
}
