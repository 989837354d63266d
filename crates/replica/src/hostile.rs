//! What a compromised process does to its peers. Only a test can switch it on.
//!
//! It claims a chain that does not exist, never delivers it, and attests blocks that are nowhere near depth 12.

use chain::{Attestation, BlockHash, BlockId};

use crate::Replica;
use crate::wire::{Direct, Footing, Status};

impl Replica {
    /// Makes the node hostile until it is restarted.
    pub fn compromise(&mut self) {
        self.hostile = true;
    }

    /// Attests the tip with every key, in the hope of sealing a block that may yet lose.
    pub(crate) fn attest_too_early(&mut self) {
        let (network, seal) = (self.chain.network(), self.chain.last_seal_number());
        for secret in self.presence.secrets() {
            let attestation = Attestation::sign(network, secret, self.chain.tip(), seal);
            self.outbox.send(self.devices(), &Direct::Sealing(seal::Message::Attestation(attestation)));
        }
    }
}

/// An honest status, made out to be far ahead.
pub(crate) fn boast(status: Status) -> Status {
    let tip = BlockId { height: status.tip.height.plus(1_000), hash: BlockHash([0xee; 32]) };
    Status { tip, seal: status.seal.plus(1_000), footing: Footing::Firm, ..status }
}
