//! The vault's addresses, as far as a wallet can tell. A reclaim that pays one is lost, because no memo names an account for it.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, ScriptBuf};
use books::basalt::BasaltTx;
use books::commitment::Commitment;

#[derive(Default)]
pub(super) struct Vaults {
    given: BTreeSet<ScriptBuf>,
    /// Those, and all to which their coins went. A sweep looks like a theft, so this may hold a thief's.
    addresses: BTreeSet<ScriptBuf>,
    /// The unspent outputs that it has seen at those.
    coins: BTreeSet<OutPoint>,
    /// Whether a payout has sent the baton to an address that it was not given.
    pub(super) has_found_more: bool,
}

impl Vaults {
    pub(super) fn new(addresses: impl Iterator<Item = ScriptBuf>) -> Self {
        let given = BTreeSet::from_iter(addresses);
        Self { addresses: given.clone(), given, ..Self::default() }
    }

    pub(super) fn contains(&self, address: &ScriptBuf) -> bool {
        self.addresses.contains(address)
    }

    /// Takes Basalt's transactions in order, and so finds the later addresses. Whatever spends from the vault pays it in output 0.
    pub(super) fn follow(&mut self, tx: &BasaltTx) {
        if tx.inputs.iter().filter(|input| self.coins.remove(input)).count() > 0
            && let Some(output) = tx.outputs.first()
        {
            self.has_found_more |=
                Commitment::of(tx).is_some() && !self.given.contains(&output.script_pubkey);
            self.addresses.insert(output.script_pubkey.clone());
        }
        let paid =
            (0..).zip(&tx.outputs).filter(|(_, output)| self.addresses.contains(&output.script_pubkey));
        self.coins.extend(paid.map(|(vout, _)| OutPoint::new(tx.txid, vout)));
    }
}
