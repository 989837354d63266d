//! Judging sightings by the Basalt block that they name. Each is judged alone, so a false one spoils no other.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, TxOut, Txid};
use books::basalt::BasaltBlock;
use chain::{Sighted, Sighting};
use vault::DepositAddresses;

use crate::records::{Payment, Source, Spending};

/// What a true sighting shows.
pub(crate) enum Fact {
    Paid(Payment),
    /// It does not show whose the output was.
    Spent(Spending),
}

/// What one block did to the outputs of some sightings.
pub(crate) struct Evidence<'a> {
    source: Source,
    outputs: BTreeMap<Txid, &'a [TxOut]>,
    spenders: BTreeMap<OutPoint, Txid>,
}

impl<'a> Evidence<'a> {
    pub(crate) fn gather(
        block: &'a BasaltBlock,
        source: Source,
        about: impl Iterator<Item = OutPoint>,
    ) -> Self {
        let txids = BTreeSet::from_iter(about.map(|it| it.txid));
        let payers = block.transactions.iter().filter(|tx| txids.contains(&tx.txid));
        let spends = block.transactions.iter().flat_map(|tx| tx.inputs.iter().map(|&it| (it, tx.txid)));
        Self {
            source,
            outputs: payers.map(|tx| (tx.txid, &tx.outputs[..])).collect(),
            spenders: spends.filter(|(input, _)| txids.contains(&input.txid)).collect(),
        }
    }

    /// `set` has the addresses of the sighting's epoch.
    pub(crate) fn judge(&self, sighting: &Sighting, set: &DepositAddresses) -> Option<Fact> {
        let (outpoint, mined) = (sighting.outpoint, self.source);
        if sighting.event == Sighted::Spent {
            return Some(Fact::Spent(Spending { by: *self.spenders.get(&outpoint)?, mined }));
        }
        let output = self.outputs.get(&outpoint.txid)?.get(outpoint.vout as usize)?;
        pays(output, sighting, set).then_some(Fact::Paid(Payment {
            announcement: sighting.into(),
            mined,
            spent: None,
        }))
    }
}

/// Whether `output` has the amount and the address that `sighting` says.
///
/// The script commits to the account, the limit and the customer number. Without this check, a miner could show a stranger's payment
/// under its own number at an exchange, and be credited there.
pub(crate) fn pays(output: &TxOut, sighting: &Sighting, set: &DepositAddresses) -> bool {
    output.value.to_sat() == sighting.amount.0 && output.script_pubkey == set.script_of(sighting.terms())
}
