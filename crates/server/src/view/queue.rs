//! Where each request is. The queue is one order, so four counts decide the state of every withdrawal.

use std::borrow::Cow;
use std::cell::RefCell;

use api::{
    Counts, Delay, DelayCause, Page, PageQuery, Payment, RequestStatus, State, Waiting, WaitingCause,
    WithdrawalStatus,
};
use bitcoin::BlockHash;
use books::baton::Baton;
use books::records::PayoutRecord;
use chain::Lookup::Found;
use chain::{Chain, Genesis, Obstacle, RequestError, SAVED_DEPTH, Withdrawal};
use primitives::{BasaltHeight, Bech32Key, BlockId, Key, RequestId, Seq};

use super::View;
use super::delay::BLOCKS_OF_GRACE;
use crate::timeouts;

/// A payment's output takes 31 to 43 vB. Only the expected time depends on this.
const TYPICAL_PAYMENT_VBYTES: u64 = 35;

/// All that the state of a withdrawal depends on, besides the chain and its store.
#[derive(Clone, PartialEq)]
pub(super) struct Progress {
    pub(super) counts: Counts,
    pub(super) delay: Option<Delay>,
    is_unmined: bool,
    basalt_height: Option<BasaltHeight>,
    /// It decides which payouts the store has as mined.
    basalt_block: Option<BlockHash>,
    /// How many withdrawals the mined baton has paid.
    mined: Seq,
    pending: Option<PayoutRecord>,
}

/// Two views that have the same one describe every withdrawal alike.
#[derive(Clone, PartialEq)]
pub(crate) struct Basis(BlockId, Progress);

/// What the answers about many requests have in common.
pub(crate) struct Queue<'a> {
    pub(super) chain: &'a Chain,
    pub(crate) counts: Counts,
    progress: Cow<'a, Progress>,
    /// Neighbours in the queue mostly share their payout.
    last_payout: RefCell<Option<PayoutRecord>>,
}

impl View<'_> {
    /// Basalt counts payments along the chain that the baton relies on. On the losing side of a split this node's
    /// own chain gives those numbers to other withdrawals, so they count only as far as the two are known to agree.
    ///
    /// While there are seals, that is as far as the seal. A `pending` that rested on the mempool alone would fall back to
    /// `recorded` once that payout was replaced or lost.
    pub(crate) fn counts(&self) -> Counts {
        let recorded = self.chain.tip_header().withdrawals.0;
        let saved = self.chain.sealed_header().withdrawals.0;
        let agreed = |baton: Baton| {
            if self.is_emergency() && matches!(self.chain.on_best_chain(baton.relies_on), Found(())) {
                baton.paid.0
            } else {
                baton.paid.0.min(saved)
            }
        };
        let paid = self.custody.basalt().baton().copied().map_or(0, agreed);
        let pending = self.custody.payouts().pending_baton().map_or(0, agreed);
        let confirmed = self.custody.payouts().buried_payments().unwrap_or_default().0.min(paid);
        Counts { recorded, saved, accepted: pending.max(paid), paid, confirmed }
    }

    /// Whether a withdrawal is late in getting a payout.
    pub(super) fn is_unsigned(&self, counts: Counts) -> bool {
        self.wait_of(counts.accepted) > timeouts::DELAY_GRACE
    }

    /// Whether a withdrawal has missed more Basalt blocks than chance explains.
    pub(super) fn is_unmined(&self, counts: Counts) -> bool {
        self.header_at_saved_depth(counts.paid)
            .is_some_and(|it| self.basalt_blocks_since(&it) >= BLOCKS_OF_GRACE)
    }

    pub(crate) fn basalt_height(&self) -> Option<BasaltHeight> {
        self.custody.basalt().height()
    }

    pub(crate) fn queue(&self) -> Queue<'_> {
        Queue::new(self.chain, Cow::Owned(self.progress()))
    }

    pub(super) fn progress(&self) -> Progress {
        let counts = self.counts();
        Progress {
            counts,
            delay: self.delay(counts),
            is_unmined: self.is_unmined(counts),
            basalt_height: self.basalt_height(),
            basalt_block: self.basalt_block(),
            mined: self.custody.basalt().baton().map_or(Seq::ZERO, |baton| baton.paid),
            pending: self.custody.payouts().pending(),
        }
    }
}

/// Block arrivals on both chains are memoryless, so the time since the last block does not matter.
pub(super) fn expected_seconds(genesis: &Genesis, depth: u64, ahead: u64) -> f64 {
    let params = &genesis.params;
    let payments_per_block = params.max_cluster_size.0 / TYPICAL_PAYMENT_VBYTES;
    let on_larkspur = SAVED_DEPTH.saturating_sub(depth) as f64 * params.block_seconds as f64;
    let on_basalt = (1.0 + ahead.checked_div(payments_per_block).unwrap_or(ahead) as f64)
        * params.basalt_block_seconds as f64;
    (on_larkspur + on_basalt) / f64::from(genesis.speed)
}

impl<'a> Queue<'a> {
    pub(super) fn new(chain: &'a Chain, progress: Cow<'a, Progress>) -> Self {
        Self { chain, counts: progress.counts, progress, last_payout: RefCell::default() }
    }

    pub(crate) fn basis(&self) -> Basis {
        Basis(self.chain.tip(), Progress::clone(&self.progress))
    }

    pub(crate) fn request(&self, id: RequestId) -> Option<RequestStatus> {
        let plain = |state, height, depth| RequestStatus {
            id,
            state,
            provisional: false,
            height,
            depth,
            waiting: None,
            withdrawal: None,
        };
        match self.chain.request_status(id)? {
            chain::RequestStatus::Pending => Some(RequestStatus {
                waiting: self.chain.obstacle(id).map(|it| waiting(it, self.chain.pending_account(id))),
                ..plain(State::Submitted, None, 0)
            }),
            chain::RequestStatus::Recorded { seq: Some(seq), .. } => self.withdrawals(seq, 1).pop(),
            chain::RequestStatus::Recorded { block, depth, sealed, .. } => {
                let state = if sealed { State::Saved } else { State::Recorded };
                Some(plain(state, Some(block.height), confirmation_depth(depth, sealed)))
            }
        }
    }

    pub(crate) fn withdrawals(&self, from: Seq, limit: usize) -> Vec<RequestStatus> {
        self.chain.withdrawals(from, limit).into_iter().map(|it| self.describe(it)).collect()
    }

    pub(crate) fn page(&self, query: PageQuery) -> Page<RequestStatus> {
        Page::new(self.withdrawals(Seq(query.start()), query.length()), query.start(), self.counts.recorded)
    }

    fn describe(
        &self,
        Withdrawal { seq, request, reference, account, script, amount, fee, height }: Withdrawal,
    ) -> RequestStatus {
        let (state, depth) = (self.state(seq), self.chain.tip().height.next().since(height));
        let ahead = seq.0.checked_sub(self.counts.paid);
        let delay =
            self.progress.delay.clone().filter(|delay| holds_up(delay, state, self.progress.is_unmined));
        let withdrawal = WithdrawalStatus {
            seq,
            account,
            reference: (!reference.is_empty()).then(|| reference.to_string()),
            address: api::address_of(&script),
            script,
            amount,
            fee,
            ahead,
            payment: (state >= State::Pending).then(|| self.payment(seq)).flatten(),
            expected_seconds: ahead
                .filter(|_| delay.is_none())
                .map(|ahead| expected_seconds(self.chain.genesis(), depth, ahead)),
            delay,
        };
        let is_saved = seq.0 < self.counts.saved;
        let provisional = state > State::Saved && !is_saved;
        RequestStatus {
            id: request,
            state,
            provisional,
            height: Some(height),
            depth: confirmation_depth(depth, is_saved),
            waiting: None,
            withdrawal: Some(withdrawal),
        }
    }

    fn state(&self, Seq(seq): Seq) -> State {
        let Counts { saved, accepted, paid, .. } = self.counts;
        let reached = [(paid, State::Paid), (accepted, State::Pending), (saved, State::Saved)];
        reached.into_iter().find(|&(count, _)| seq < count).map_or(State::Recorded, |(_, state)| state)
    }

    /// The mined payout that pays `seq`.
    pub(crate) fn mined_payout(&self, seq: Seq) -> Option<PayoutRecord> {
        PayoutRecord::mined(self.chain.store(), self.progress.mined, seq)
    }

    fn payment(&self, seq: Seq) -> Option<Payment> {
        let mut last = self.last_payout.borrow_mut();
        *last = last.take().filter(|it| it.payment(seq).is_some()).or_else(|| self.mined_payout(seq));
        let payout = last.as_ref().or(self.progress.pending.as_ref())?;
        let (output, tip) = (payout.payment(seq)?, self.progress.basalt_height?);
        let confirmations = payout.mined_at.map_or(0, |height| tip.plus(1).0.saturating_sub(height.0));
        Some(Payment { txid: output.txid, vout: output.vout, basalt_height: payout.mined_at, confirmations })
    }
}

/// The depth that clients are told, of a block that is `blocks` deep. The seal is its twelfth confirmation.
///
/// Clients lose money if anything unsaved shows 12, since they act on that figure, and each side of a split can bury its own
/// spend of one balance.
fn confirmation_depth(blocks: u64, is_saved: bool) -> u64 {
    if is_saved { blocks.max(SAVED_DEPTH) } else { blocks.min(SAVED_DEPTH - 1) }
}

fn waiting(obstacle: Obstacle, account: Option<Key>) -> Waiting {
    let mut fits_at_ms = None;
    let (cause, fee) = match obstacle {
        Obstacle::Refused(RequestError::OverLimit { fits, .. }) => {
            fits_at_ms = fits.at();
            (WaitingCause::OverLimit, None)
        }
        Obstacle::Refused(RequestError::FeeTooLow { fee, .. }) => (WaitingCause::FeeTooLow, Some(fee)),
        Obstacle::Refused(RequestError::InsufficientBalance { .. }) => {
            (WaitingCause::InsufficientBalance, None)
        }
        Obstacle::Refused(_) | Obstacle::Lag => (WaitingCause::Other, None),
        Obstacle::Behind(..) | Obstacle::Gap(_) => (WaitingCause::EarlierRequest, None),
        Obstacle::Duplicate => (WaitingCause::Duplicate, None),
        Obstacle::OwnBlock(_) => (WaitingCause::OwnBlock, None),
    };
    Waiting { cause, message: obstacle.to_string(), fee, fits_at_ms, account: account.map(Bech32Key) }
}

/// A payout that Basalt has accepted needs nothing more from the signers, unless the market fee rate has risen above
/// its own, or blocks leave it out. One that is merely full holds up only those behind it.
fn holds_up(delay: &Delay, state: State, is_unmined: bool) -> bool {
    match state {
        State::Paid => false,
        State::Pending => match delay.cause {
            DelayCause::ReserveEmpty => true,
            DelayCause::AwaitingBasalt | DelayCause::AwaitingCoins | DelayCause::AwaitingBlocks => false,
            _ => is_unmined,
        },
        State::Submitted | State::Recorded | State::Saved => true,
    }
}
