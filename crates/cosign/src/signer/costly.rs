//! Notes who asked for the payouts that cost the reserve more than usual, or that blocks left out.
//!
//! Five hostile devices can cause both again and again, within the daily limit. No rule reads this. It tells an operator which
//! coordinator to refuse.

use std::collections::{BTreeMap, VecDeque};

use bitcoin::Txid;
use policy::view::chains::View;
use policy::view::mempool::MempoolView;
use primitives::{BasaltHeight, Key, Sats};

/// More proposals than a coordinator can have validated between two polls of the mempool.
const MAX_APPROVED: usize = 256;
const MAX_NOTED: usize = 16;

/// A payout that this signer approved, and that turned out to cost the reserve money or the users time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CostlyPayout {
    /// The transaction.
    pub txid: Txid,
    /// The device that asked for it.
    pub coordinator: Key,
    /// What it paid, or offered, the miner.
    pub fee: Sats,
    /// The block that mined it, or left it out.
    pub height: BasaltHeight,
    /// What was costly about it.
    pub why: Costliness,
}

/// What makes a payout costly.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Costliness {
    /// It was mined, and had drawn on the allowance. An honest coordinator does so only to replace another.
    AboveBand,
    /// A block left it out. That happens to an honest coordinator when the market fee rate rises.
    LeftOut,
}

#[derive(Default)]
pub struct CostlyPayouts {
    /// Each coordinator's last payouts that this signer approved.
    approved: BTreeMap<Key, VecDeque<Approval>>,
    /// Those who asked for the payout that is pending.
    pending: Vec<(Key, Approval)>,
    block: Option<bitcoin::BlockHash>,
    /// Oldest first.
    noted: VecDeque<CostlyPayout>,
}

#[derive(Clone, Copy)]
pub(crate) struct Approval {
    pub(crate) txid: Txid,
    pub(crate) fee: Sats,
    pub(crate) is_above_band: bool,
}

impl CostlyPayouts {
    pub(crate) fn approved(&mut self, coordinator: Key, approval: Approval) {
        let approved = self.approved.entry(coordinator).or_default();
        approved.push_front(approval);
        approved.truncate(MAX_APPROVED);
    }

    pub(crate) fn update(&mut self, view: &View, mempool: &MempoolView) {
        let pending = mempool.pending.map(|payout| payout.tx.txid);
        if self.block.replace(view.books.block()) != Some(view.books.block()) {
            let mined = self.askers(view.books.baton().outpoint.txid);
            let mined =
                mined.into_iter().filter(|(_, it)| it.is_above_band && view.books.blocks_since_payout() == 0);
            let left_out = self.pending.iter().copied().filter(|(_, it)| Some(it.txid) == pending);
            let all = mined
                .map(|it| (it, Costliness::AboveBand))
                .chain(left_out.map(|it| (it, Costliness::LeftOut)));
            for ((coordinator, Approval { txid, fee, .. }), why) in all {
                tracing::info!(%txid, %coordinator, %fee, ?why, "a costly payout");
                self.noted.push_back(CostlyPayout {
                    txid,
                    coordinator,
                    fee,
                    height: view.books.height(),
                    why,
                });
            }
            self.noted.drain(..self.noted.len().saturating_sub(MAX_NOTED));
        }
        if let Some(txid) = pending.filter(|&txid| self.pending.first().is_none_or(|(_, it)| it.txid != txid))
        {
            self.pending = self.askers(txid);
        }
    }

    pub fn noted(&self) -> impl Iterator<Item = CostlyPayout> {
        self.noted.iter().copied()
    }

    /// There can be several, since a device can copy another's proposal.
    fn askers(&self, txid: Txid) -> Vec<(Key, Approval)> {
        let recent = self.approved.iter().flat_map(|(&key, all)| all.iter().map(move |&it| (key, it)));
        let all = recent.chain(self.pending.iter().copied()).filter(|(_, it)| it.txid == txid);
        BTreeMap::from_iter(all).into_iter().collect()
    }
}
