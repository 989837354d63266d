//! The deposits that wait for a forward, as far as they were announced to this node.
//!
//! A node passes an announcement on only once its own Basalt node has confirmed it, and at most once in each Basalt block. The node
//! that found the deposit repeats it after every block until it is forwarded, so an announcement can be lost without harm.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{Epoch, Sats};
use vault::RECLAIM_AFTER_BLOCKS;

use crate::basalt::{Request, Utxo};
use crate::tx::deposit::Deposit;
use crate::view::chains::View;

/// A deposit with more confirmations is not forwarded, because its owner could soon reclaim it and so spoil everyone's forward.
pub const FORWARD_UNTIL_BLOCKS: u32 = RECLAIM_AFTER_BLOCKS as u32 - 144;

/// The most deposits that are kept, and the most announcements that wait to be checked. It is four blocks' worth of forwards.
pub(crate) const MAX_POOLED: usize = 4_096;
/// The most outputs in one question to Basalt.
const MAX_ASKED: usize = 512;

/// Says that a deposit address of some set has been paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    /// The set.
    pub epoch: Epoch,
    /// The payment.
    pub deposit: Deposit,
}

#[derive(Default)]
pub(crate) struct Pool {
    /// Each with whether it is news, which is passed on if it is true.
    unchecked: BTreeMap<Announcement, bool>,
    /// What Basalt has been asked about. It is emptied if the answer would be out of date.
    asked: Option<Vec<(Announcement, bool)>>,
    /// What is unspent as of the newest block, with its confirmations.
    checked: BTreeMap<OutPoint, (Announcement, u32)>,
    /// The same by what they can pay. Those that can pay least are dropped first.
    by_fee: BTreeSet<(Sats, OutPoint)>,
}

impl Pool {
    pub(crate) fn add(&mut self, announcements: impl IntoIterator<Item = Announcement>) {
        let is_new = |it: &Announcement| !self.checked.contains_key(&it.deposit.outpoint);
        let room = (2 * MAX_POOLED).saturating_sub(self.unchecked.len());
        let new: Vec<_> = announcements.into_iter().filter(is_new).take(room).collect();
        self.unchecked.extend(new.into_iter().map(|announcement| (announcement, true)));
    }

    /// A new block may have spent any deposit. A coordinator checks them all again, and other nodes wait to hear of them again.
    pub(crate) fn block_connected(&mut self, is_coordinator: bool) {
        let known = std::mem::take(&mut self.checked).into_values().filter(|_| is_coordinator);
        self.unchecked.extend(known.map(|(announcement, _)| (announcement, false)));
        self.unchecked.extend(self.asked.iter_mut().flat_map(std::mem::take));
        self.by_fee.clear();
    }

    /// The next request, unless one is outstanding.
    pub(crate) fn ask(&mut self) -> Option<Request> {
        if self.asked.is_some() || self.unchecked.is_empty() {
            return None;
        }
        let next: Vec<_> = std::iter::from_fn(|| self.unchecked.pop_first()).take(MAX_ASKED).collect();
        Some(Request::Outputs(self.asked.insert(next).iter().map(|(it, _)| it.deposit.outpoint).collect()))
    }

    /// Takes Basalt's answer, and returns the announcements to pass on.
    pub(crate) fn handle_outputs(&mut self, view: Option<&View>, unspent: &[Utxo]) -> Vec<Announcement> {
        let unspent: BTreeMap<_, _> = unspent.iter().map(|utxo| (utxo.outpoint, utxo)).collect();
        let mut confirmed = Vec::new();
        for (announcement, is_news) in self.asked.take().unwrap_or_default() {
            let Announcement { epoch, deposit } = announcement;
            if let Some(utxo) = unspent.get(&deposit.outpoint)
                && !self.checked.contains_key(&deposit.outpoint)
                && utxo.confirmations <= FORWARD_UNTIL_BLOCKS
                && let Some(vault) = view.and_then(|view| view.vault_of(epoch).filter(|it| view.forwards(it)))
                && utxo.output == deposit.address(vault).output(deposit.amount)
                && self.insert(announcement, utxo.confirmations)
                && is_news
            {
                confirmed.push(announcement);
            }
        }
        confirmed
    }

    /// Returns whether there was room for it.
    fn insert(&mut self, announcement: Announcement, confirmations: u32) -> bool {
        let Deposit { outpoint, .. } = announcement.deposit;
        self.checked.insert(outpoint, (announcement, confirmations));
        self.by_fee.insert((announcement.deposit.affordable_fee(), outpoint));
        if self.by_fee.len() > MAX_POOLED
            && let Some((_, poorest)) = self.by_fee.pop_first()
        {
            self.checked.remove(&poorest);
        }
        self.checked.contains_key(&outpoint)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.checked.is_empty()
    }

    /// The deposits of each set, oldest first.
    pub(crate) fn by_set(&self) -> BTreeMap<Epoch, Vec<Deposit>> {
        let mut oldest_first = Vec::from_iter(self.checked.values());
        oldest_first.sort_by_key(|&(_, confirmations)| std::cmp::Reverse(confirmations));
        let mut by_set = BTreeMap::<_, Vec<_>>::new();
        oldest_first.into_iter().for_each(|(it, _)| by_set.entry(it.epoch).or_default().push(it.deposit));
        by_set
    }
}
