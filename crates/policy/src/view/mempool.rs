//! A node's own view of Basalt's mempool: the newest snapshot, and what the node itself has broadcast since.
//!
//! Coordinators plan by it and the status shows it. A signer takes nothing from it but the estimate.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, Txid};
use books::basalt::{Estimate, MempoolSnapshot, PendingPayout};
use books::baton::{Baton, FIRST_PAYMENT};
use books::ledger::Books;
use books::undone::UndonePayouts;
use primitives::{BasaltHeight, Epoch, FeeRate};
use store::Store;

use crate::fees;

/// An estimate expires once a poll has failed this many Basalt blocks after it, or none has come by the next. Each block makes a node poll.
const ESTIMATE_LASTS_BLOCKS: u32 = 2;
/// A sweep is raised after at most this many blocks have left it out.
const RECENT_BLOCKS: u32 = 3;
/// A recipient who has had one large pin evicted is expected to try again for so many blocks.
const PINS_FEARED_FOR_BLOCKS: u32 = 144;

/// The pending payout was replaced by a more expensive one, so that it need not wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bump {
    /// What made it necessary.
    pub cause: BumpCause,
    /// The rate of the payout that was replaced.
    pub from: FeeRate,
    /// The rate of its replacement.
    pub to: FeeRate,
}

/// Why a payout was bumped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BumpCause {
    /// The market fee rate had risen above it.
    Market,
    /// A recipient had spent from it, which the replacement had to pay for.
    Pin,
    /// Blocks had left it out, although it paid the estimate.
    PassedOver,
}

#[derive(Default)]
pub struct Mempool {
    snapshot: Option<MempoolSnapshot>,
    /// Basalt's height when it came.
    taken_at: BasaltHeight,
    /// Its height at the last poll that has failed since.
    failed_at: Option<BasaltHeight>,
    /// The snapshot that is under way may have missed a payout of our own that we already know of.
    overtaken: bool,
    /// Counts changes, so that work which depends on the snapshot is not repeated.
    version: u64,
    spends: Option<Spends>,
    /// The last estimate at each recent height, which is the one that the next block was mined at.
    estimates: BTreeMap<BasaltHeight, Estimate>,
    /// When the reserve last paid for more of a pin than any payout may.
    large_pin_evicted_at: Option<BasaltHeight>,
}

/// What was seen of the payouts that have replaced each other as spends of one baton.
struct Spends {
    baton: OutPoint,
    first_entered: BasaltHeight,
    /// The rate of the last one that was replaced after a block had left it out.
    left_out: FeeRate,
    bump: Option<Bump>,
    /// The first of them if a reorg has returned it to the mempool, and how many it and its descendants were then.
    returned: Option<(Txid, u64)>,
}

impl Spends {
    /// Whether a recipient is known to have spent from `payout` while it was pending.
    ///
    /// Nobody is to blame for what a reorg returns along with it. The vault's own next payout and its sweeps are among those.
    fn is_pinned(&self, payout: &PendingPayout) -> bool {
        let returned = self.returned.filter(|&(txid, _)| txid == payout.tx.txid);
        payout.with_descendants.count > returned.map_or(1, |(_, count)| count)
    }
}

/// The mempool beside the newest block. A snapshot that is older still serves: what was mined, or lost to a conflict, drops out.
#[derive(Clone, Copy)]
pub struct MempoolView<'a> {
    pub snapshot: &'a MempoolSnapshot,
    pub version: u64,
    /// This node's own estimate for the next block, unless its server has none or the last has expired. Nothing else may judge a fee.
    pub estimate: Option<FeeRate>,
    /// Its estimates, or else the posted price, which is good enough to tell users what a forward will cost.
    pub market: Estimate,
    /// The highest of its estimates when the last few blocks were mined.
    pub lately: Estimate,
    /// The range of the devices' estimates. These are this node's, unless a coordinator has heard of others.
    pub lowest_urgent: FeeRate,
    pub highest_urgent: FeeRate,
    pub highest_patient: FeeRate,
    /// Their medians.
    pub middle: Estimate,
    /// A rate for the next block that every honest coordinator bids, even if liars have told each device something else.
    pub common_urgent: FeeRate,
    /// The payout that spends the mined baton.
    pub pending: Option<&'a PendingPayout>,
    /// Whether a recipient has pinned it.
    pub is_pinned: bool,
    /// Whether the vault has lately had to evict a large pin.
    pub fears_pins: bool,
    /// The baton that the pending payout makes, or else the mined one.
    pub newest_baton: Baton,
    /// How many blocks have left out the pending payout and those that it replaced.
    pub missed: u32,
    /// The rate of the newest of those payouts that a block has left out.
    pub left_out: FeeRate,
    /// Whether deposits wait for a forward. Only a coordinator sets it.
    pub has_deposits: bool,
    /// The set whose deposits wait for a spare connector. Only a coordinator sets it.
    pub awaiting_spare: Option<Epoch>,
    /// What sweeps bid to stay ahead of a rising market, or else zero. Only a device sets it.
    pub sweeps_ahead: FeeRate,
}

impl<'a> MempoolView<'a> {
    /// The mempool as it will be once Basalt has accepted `payout`.
    pub fn with(self, books: &Books, payout: Option<&'a PendingPayout>) -> Self {
        match payout.and_then(|payout| books.baton().pass(&payout.tx)) {
            Some(newest_baton) => Self { pending: payout, is_pinned: false, newest_baton, ..self },
            None => self,
        }
    }
}

impl Mempool {
    /// `None` until the mempool has been polled.
    pub fn view(&self, books: &Books) -> Option<MempoolView<'_>> {
        let (snapshot, baton) = (self.snapshot.as_ref()?, *books.baton());
        let last = self.taken_at.plus(ESTIMATE_LASTS_BLOCKS);
        let estimate = snapshot.estimate.filter(|_| books.height() <= last && self.failed_at < Some(last));
        let market = estimate.unwrap_or(baton.prices.rate.into());
        let empty = MempoolView {
            snapshot,
            version: self.version,
            estimate: estimate.map(|it| it.urgent),
            market,
            lately: self.estimates.values().fold(FeeRate::ZERO.into(), |most, it| Estimate {
                urgent: most.urgent.max(it.urgent),
                patient: most.patient.max(it.patient),
            }),
            lowest_urgent: market.urgent,
            highest_urgent: market.urgent,
            highest_patient: market.patient,
            middle: market,
            common_urgent: market.urgent,
            pending: None,
            is_pinned: false,
            fears_pins: self
                .large_pin_evicted_at
                .is_some_and(|it| books.height() < it.plus(PINS_FEARED_FOR_BLOCKS)),
            newest_baton: baton,
            missed: 0,
            left_out: FeeRate::ZERO,
            has_deposits: false,
            awaiting_spare: None,
            sweeps_ahead: FeeRate::ZERO,
        };
        let snapshot = empty.with(books, snapshot.payout.as_ref());
        let pending = snapshot.pending.filter(|it| !is_left_to_lie(it, market.urgent));
        let Some((spends, pending)) = self.spends.as_ref().zip(pending) else {
            return Some(snapshot);
        };
        let missed = books.height().0.saturating_sub(spends.first_entered.0);
        let left_out = if pending.entered < books.height() { offered(pending) } else { spends.left_out };
        Some(MempoolView { missed, left_out, is_pinned: spends.is_pinned(pending), ..snapshot })
    }

    /// The last bump of the payout that spends `baton`. It is for people: a snapshot can miss one.
    pub fn bump(&self, baton: OutPoint) -> Option<Bump> {
        self.spends.as_ref().filter(|spends| spends.baton == baton)?.bump
    }

    pub fn poll_begun(&mut self) {
        self.overtaken = false;
    }

    pub fn poll_failed(&mut self, height: BasaltHeight) {
        self.failed_at = Some(height);
    }

    pub fn update(
        &mut self,
        mut snapshot: MempoolSnapshot,
        lists_sweeps: bool,
        height: BasaltHeight,
        books: Option<&Books>,
        store: &dyn Store,
    ) {
        (self.taken_at, self.failed_at) = (height, None);
        self.estimates.extend(snapshot.estimate.map(|it| (height, it)));
        self.estimates.retain(|&at, _| at <= height && height <= at.plus(RECENT_BLOCKS));
        if let Some(known) = &self.snapshot {
            if self.overtaken {
                snapshot.payout.clone_from(&known.payout);
            }
            if !lists_sweeps {
                snapshot.sweeps.clone_from(&known.sweeps);
            }
        }
        self.replace(snapshot, |payout| {
            is_spent_by_the_vault(payout, books)
                || UndonePayouts::since(store, 0).iter().any(|it| it.txid == payout.tx.txid)
        });
    }

    /// Notes a payout of our own that Basalt has accepted, so that the next one need not wait for a snapshot.
    pub fn add_payout(&mut self, payout: PendingPayout) {
        if let Some(known) = &self.snapshot {
            self.replace(MempoolSnapshot { payout: Some(payout), ..known.clone() }, |_| false);
            self.overtaken = true;
        }
    }

    fn replace(&mut self, snapshot: MempoolSnapshot, was_mined: impl Fn(&PendingPayout) -> bool) {
        let baton = snapshot.payout.as_ref().and_then(|payout| payout.tx.inputs.first());
        self.spends = snapshot.payout.as_ref().zip(baton).map(|(new, &baton)| {
            let old = self.snapshot.as_ref().and_then(|known| known.payout.as_ref());
            let market = snapshot.estimate.map_or(FeeRate::ZERO, |it| it.urgent);
            let old = old.filter(|old| old.tx.txid == new.tx.txid || !is_left_to_lie(old, market));
            match self.spends.take().filter(|spends| spends.baton == baton).zip(old) {
                Some((spends, old)) => {
                    let ordinary =
                        fees::most_fee(market.max(old.own.rate()), new.own.size, fees::LEAST_ALLOWANCE);
                    if spends.is_pinned(old) && new.own.fee > ordinary {
                        self.large_pin_evicted_at = Some(new.entered);
                    }
                    let left_out = if old.entered < new.entered { offered(old) } else { spends.left_out };
                    Spends { left_out, bump: bump(&spends, old, new, market).or(spends.bump), ..spends }
                }
                None => Spends {
                    baton,
                    first_entered: new.entered,
                    left_out: FeeRate::ZERO,
                    bump: None,
                    returned: was_mined(new).then_some((new.tx.txid, new.with_descendants.count)),
                },
            }
        });
        self.version += u64::from(self.snapshot.as_ref() != Some(&snapshot));
        self.snapshot = Some(snapshot);
    }
}

/// Signers spend only what is mined, so this shows that a reorg has returned the payout, also to a node that never read its block.
fn is_spent_by_the_vault(payout: &PendingPayout, books: Option<&Books>) -> bool {
    let payments = books.map(Books::baton).and_then(|it| Some(it.pass(&payout.tx)?.paid.0 - it.paid.0));
    let is_a_payment = |it: &OutPoint| {
        it.vout
            .checked_sub(FIRST_PAYMENT)
            .is_some_and(|place| u64::from(place) < payments.unwrap_or(u64::MAX))
    };
    !payout.spent.iter().all(is_a_payment)
}

/// Whether `payout` only posts a price, and pays less than the `market`. Nobody replaces it once that price is not needed, so the blocks
/// that leave it out say nothing about the next payout's bid.
fn is_left_to_lie(payout: &PendingPayout, market: FeeRate) -> bool {
    let tx = &payout.tx;
    tx.inputs.len() == 1 && tx.outputs.len() == FIRST_PAYMENT as usize && payout.chunk_rate < market
}

/// The rate that a block turns down if it leaves the payout out. A recipient's child may have raised it.
fn offered(payout: &PendingPayout) -> FeeRate {
    payout.own.rate().max(payout.chunk_rate)
}

/// Whether `new` replaces `old` for another reason than to pay more withdrawals.
fn bump(spends: &Spends, old: &PendingPayout, new: &PendingPayout, market: FeeRate) -> Option<Bump> {
    let (from, to) = (old.own.rate(), new.own.rate());
    let cause = if old.tx.txid == new.tx.txid {
        return None;
    } else if spends.is_pinned(old) {
        BumpCause::Pin
    } else if old.chunk_rate < market {
        BumpCause::Market
    } else if old.entered < new.entered && from < to.scaled(3, 4) {
        BumpCause::PassedOver
    } else {
        return None;
    };
    Some(Bump { cause, from, to })
}
