//! Which deposits may share a forward, going by their confirmations.
//!
//! The owner of an [aged](AGED_AFTER_BLOCKS) deposit can soon reclaim it, and that voids the whole forward. So aged deposits go apart
//! from the others, and the two kinds take turns at the connector. The turns follow Basalt's height, on which all coordinators agree.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use ledger::basalt::PendingSweep;
use ledger::tx::deposit::Deposit;
use ledger::tx::forward::{COSTLY_SCRIPT_AFTER_BLOCKS, ForwardFees};
use ledger::view::chains::View;
use ledger::view::mempool::MempoolView;
use primitives::BasaltHeight;
use vault::Vault;

use super::bid;
use super::need::ForwardMarket;
use crate::deposits::pool::{AGED_AFTER_BLOCKS, Pool};

/// How long some deposits have waited.
#[derive(Clone)]
pub(super) struct Ages {
    height: BasaltHeight,
    confirmations: BTreeMap<OutPoint, u32>,
    /// Those that a block has passed over, that can pay for a forward of their own, and whose kind has its turn.
    pub(super) overdue: BTreeSet<OutPoint>,
}

impl Ages {
    pub(super) fn new(
        view: &View,
        mempool: &MempoolView,
        pool: &Pool,
        from: &Vault,
        deposits: &[Deposit],
    ) -> Self {
        let confirmations =
            deposits.iter().map(|it| (it.outpoint, pool.confirmations(&it.outpoint))).collect();
        let ages = Self { height: view.books.height(), confirmations, overdue: BTreeSet::new() };
        let alone = ForwardFees::at(view, from, bid::forward_rate(mempool)).alone;
        let payers = deposits.iter().filter(|it| it.affordable_fee() >= alone).map(|it| it.outpoint);
        Self { overdue: payers.filter(|it| pool.has_waited(it) && ages.has_its_turn(it)).collect(), ..ages }
    }

    fn of(&self, deposit: &OutPoint) -> u32 {
        self.confirmations.get(deposit).copied().unwrap_or(0)
    }

    fn has_its_turn(&self, deposit: &OutPoint) -> bool {
        self.confirmations.contains_key(deposit) && self.is_aged(deposit) == self.height.0.is_multiple_of(2)
    }

    pub(super) fn may_pay_for_the_script(&self, deposit: &Deposit) -> bool {
        self.of(&deposit.outpoint) >= COSTLY_SCRIPT_AFTER_BLOCKS.into()
    }

    pub(super) fn is_aged(&self, deposit: &OutPoint) -> bool {
        self.of(deposit) > AGED_AFTER_BLOCKS
    }

    pub(super) fn can_be_reclaimed(&self, deposit: &Deposit) -> bool {
        self.of(&deposit.outpoint) >= vault::RECLAIM_AFTER_BLOCKS.into()
    }

    /// The groups of `deposits` from which to make a forward, in the order in which to try them.
    ///
    /// Aged deposits go first at even heights. At every second of those the largest goes by itself, where no other's reclaim can stop it.
    pub(super) fn turns(
        &self,
        deposits: &[Deposit],
        rivals: &[PendingSweep],
        market: ForwardMarket,
    ) -> Vec<Vec<Deposit>> {
        let (first, second): (Vec<_>, Vec<_>) =
            deposits.iter().partition(|it| self.has_its_turn(&it.outpoint));
        let mut on_their_way = rivals.iter().filter(|it| market.will_mine(it)).flat_map(|it| &it.coins);
        let is_turn_taken = on_their_way.any(|it| self.has_its_turn(it));
        let largest = first.iter().copied().max_by_key(|it: &Deposit| it.amount);
        match largest.filter(|_| self.height.0.is_multiple_of(4)) {
            Some(_) if is_turn_taken => Vec::new(),
            Some(largest) if rivals.is_empty() => vec![vec![largest], first, second],
            _ if is_turn_taken => vec![first],
            _ => vec![first, second],
        }
    }
}
