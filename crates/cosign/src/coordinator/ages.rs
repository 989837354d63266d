//! Which deposits may share a forward, going by their confirmations.
//!
//! The owner of an [aged](AGED_AFTER_BLOCKS) deposit can soon reclaim it, and that voids the whole forward. So aged deposits go apart
//! from the others, and the two kinds take turns at the connector. The turns follow Basalt's height, on which all coordinators agree.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use books::basalt::PendingSweep;
use policy::tx::deposit::Deposit;
use policy::tx::forward::ForwardFees;
use policy::view::chains::View;
use policy::view::mempool::MempoolView;
use policy::view::pool::{AGED_AFTER_BLOCKS, Pool};
use primitives::{BasaltHeight, Digest, FeeRate};
use vault::Vault;

use super::bid;

/// A joint forward's fee allows for the script at the baton's address once a deposit has so many confirmations.
const LONG_WAIT_BLOCKS: u32 = 6;

/// How long some deposits have waited.
#[derive(Clone, Default)]
pub struct Ages {
    height: BasaltHeight,
    estimate: FeeRate,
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
        let ages = Self {
            height: view.books.height(),
            estimate: mempool.market.urgent,
            confirmations,
            overdue: BTreeSet::new(),
        };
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

    pub(super) fn has_waited_long(&self, deposit: &Deposit) -> bool {
        self.of(&deposit.outpoint) >= LONG_WAIT_BLOCKS
    }

    pub(super) fn is_aged(&self, deposit: &OutPoint) -> bool {
        self.of(deposit) > AGED_AFTER_BLOCKS
    }

    pub(super) fn can_be_reclaimed(&self, deposit: &Deposit) -> bool {
        self.of(&deposit.outpoint) >= vault::RECLAIM_AFTER_BLOCKS.into()
    }

    /// Whether miners may hold a reclaim that conflicts with `forward`, since a block has left it out although it pays the market.
    pub(super) fn may_be_void(&self, forward: &PendingSweep) -> bool {
        forward.entered < self.height
            && forward.chunk_rate >= self.estimate
            && forward.coins.iter().any(|it| self.of(it) >= vault::RECLAIM_AFTER_BLOCKS.into())
    }

    /// The groups of `deposits` from which to make a forward, in the order in which to try them.
    ///
    /// Aged deposits go first at even heights. At every fourth height the largest goes by itself, where no other's reclaim can stop it.
    /// At every eighth some of the others are drawn by lot, since nobody can tell which have reclaims that only miners see.
    pub(super) fn turns(
        &self,
        deposits: &[Deposit],
        rivals: &[PendingSweep],
        will_mine: impl Fn(&PendingSweep) -> bool,
    ) -> Vec<Vec<Deposit>> {
        let (mut first, mut second): (Vec<Deposit>, Vec<_>) =
            deposits.iter().partition(|it| self.has_its_turn(&it.outpoint));
        // Each replacement must beat the rate of the last. If a void forward could grow again, its fee would double at every round.
        if let Some(void) = rivals.iter().find(|it| self.may_be_void(it)) {
            let (held, holds) =
                (void.coins.len().saturating_sub(1), |it: &Deposit| void.coins.contains(&it.outpoint));
            let chosen = self.chosen(&first, held.div_ceil(2));
            let chosen =
                chosen.filter(|it| 2 * it.len() >= held && (it.len() < held || !it.iter().all(holds)));
            for group in [&mut first, &mut second] {
                group.retain(|it| !self.is_aged(&it.outpoint) || (holds(it) && !will_mine(void)));
            }
            return chosen.into_iter().chain([first, second]).collect();
        }
        let mut on_their_way = rivals.iter().filter(|it| will_mine(it)).flat_map(|it| &it.coins);
        let is_turn_taken = on_their_way.any(|it| self.has_its_turn(it));
        match self.chosen(&first, first.len().div_ceil(1 << (self.height.0 / 8 % 4))) {
            Some(_) if is_turn_taken => Vec::new(),
            Some(chosen) if rivals.is_empty() => vec![chosen, first, second],
            _ if is_turn_taken => vec![first],
            _ => vec![first, second],
        }
    }

    /// Those of the `aged` that go by themselves at this height, if any do. A lot draws up to `count`.
    fn chosen(&self, aged: &[Deposit], count: usize) -> Option<Vec<Deposit>> {
        let largest = *aged.iter().max_by_key(|it| it.amount)?;
        match self.height.0 % 8 {
            0 | 4 => Some(vec![largest]),
            6 if aged.len() > 1 && aged.iter().any(|it| self.can_be_reclaimed(it)) => {
                let mut others = Vec::from_iter(aged.iter().copied().filter(|&it| it != largest));
                others.sort_by_cached_key(|it| Digest::of("aged lot", &(self.height, it)).0);
                others.truncate(count);
                Some(others)
            }
            _ => None,
        }
    }
}
