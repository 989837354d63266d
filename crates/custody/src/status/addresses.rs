//! What lies at each address of the vault, and whose keys are still needed.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use primitives::{BasaltHeight, Epoch, Sats};

/// What lies at one address of the vault.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AddressStatus {
    /// Whose address it is.
    pub epoch: Epoch,
    /// Whether the mined baton is here.
    pub has_baton: bool,
    /// How many coins are here, with the baton and without the connectors.
    pub coins: usize,
    /// The connectors, which are here while this set forwards deposits.
    pub connectors: Vec<OutPoint>,
    /// What they all are worth.
    pub value: Sats,
    /// How many of them a sweep could take, which leaves out the baton and the fee outputs.
    pub to_sweep: usize,
    /// How many of them are each worth more than a sweep by the script. Zero unless the address is retired.
    pub worth_sweeping: usize,
}

/// Which signer sets may delete their keys: nothing that was ever signed can bring a coin that is owed to their addresses, and
/// their depositors have had time to reclaim.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SafeToForget {
    /// The sets of all earlier epochs may. It is the epoch of the buried baton.
    pub before: Epoch,
    /// But not these. Each comes with what lies at its address or could still be swept there, which is zero while a reorg could change that.
    /// Basalt does not show what could still be forwarded there.
    pub except: Vec<(Epoch, Sats)>,
    /// Nor this set or any later one. It forwards, or stopped too recently for every depositor to have reclaimed.
    pub guarded_from: Epoch,
    /// The sets that stopped so recently, each with the Basalt height at which its wait ends.
    pub awaiting_reclaims: BTreeMap<Epoch, BasaltHeight>,
}

impl SafeToForget {
    /// Whether the set of `epoch` may.
    pub fn contains(&self, epoch: Epoch) -> bool {
        self.is_out_of_use(epoch) && epoch < self.guarded_from
    }

    /// Whether the vault has left that set's address for good. Only deposits that were never forwarded can still depend on its keys.
    pub fn is_out_of_use(&self, epoch: Epoch) -> bool {
        epoch < self.before && self.except.iter().all(|&(it, _)| it != epoch)
    }
}
