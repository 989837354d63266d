//! An event stream's position in the queue, and the branch of Basalt on which it got there.
//!
//! The branch is named as by Bitcoin's block locator: the newest payouts, and ever fewer of the older ones, back to the first. Each payout
//! spends the one before it, so if one is still mined, all earlier ones are too. Any node can thus tell where to resume, whatever it has seen.

mod counts_alone;

use api::{Counts, Cursor, EventId, Status, ToldPayout, WithdrawalStatus};
use bitcoin::Txid;
use bitcoin::hashes::Hash;
use books::records::PayoutRecord;
use books::undone::UndonePayouts;
use primitives::{BasaltHeight, Digest, Seq};

pub(crate) use self::counts_alone::without_doubtful_payments;

/// How many payouts an id names.
const NAMED: usize = 12;
/// So many of the newest are all named. A reorg that leaves one of them repeats no payment that stands.
const NEWEST: usize = 7;
/// The most that an id of release 0.3.0 names.
const MOST_READ: usize = 64;

/// The three events of each withdrawal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    Saved,
    Paid,
    Confirmed,
}

/// How an event moves a stream's position.
#[derive(Clone, Copy)]
pub(crate) struct Step {
    pub(crate) stage: Stage,
    pub(crate) seq: Seq,
    /// The tag of the payout that it reports.
    pub(crate) payout: Option<u32>,
}

impl Step {
    pub(crate) fn of(stage: Stage, withdrawal: &WithdrawalStatus) -> Self {
        let payment = withdrawal.payment.filter(|_| stage == Stage::Paid);
        Self { stage, seq: withdrawal.seq, payout: payment.map(|it| tag(it.txid, it.basalt_height)) }
    }
}

#[derive(Clone)]
pub(crate) struct StreamPosition {
    /// The id of the last event that was sent.
    id: EventId,
    /// The end of the queue when it was last read.
    end: Cursor,
    basalt_height: Option<BasaltHeight>,
}

/// The furthest that a stream may advance. In an emergency a payout is mined before its withdrawals are saved, but a
/// subscriber still gets `saved` before `paid`.
pub(crate) fn end(counts: Counts) -> Cursor {
    let Counts { saved, paid, confirmed, .. } = counts;
    Cursor { saved, paid: paid.min(saved), confirmed: Some(confirmed.min(saved)) }
}

impl StreamPosition {
    /// Goes on after `id`, at a node where `mined` gives the payout of a withdrawal. `undone` is read only if the id names no payout that stands.
    pub(crate) fn resume(
        mut id: EventId,
        end: Cursor,
        mined: impl Fn(Seq) -> Option<PayoutRecord>,
        undone: impl FnOnce() -> Vec<UndonePayouts>,
    ) -> Self {
        let asked = id.cursor;
        id.payouts.retain(|it| it.seq.0 < asked.paid);
        id.payouts.drain(..id.payouts.len().saturating_sub(MOST_READ));
        let mut position = Self { id, end, basalt_height: None };
        position.rewind_after_reorg(end, None, &mined);
        if position.id.payouts.is_empty() {
            position.rewind_to(counts_alone::surely_paid(asked, position.id.cursor, &undone()));
        }
        position.name_older_payouts(mined);
        position
    }

    pub(crate) fn id(&self) -> &EventId {
        &self.id
    }

    /// Whether a node with this status has no further events for this stream.
    pub(crate) fn is_up_to_date(&self, status: &Status) -> bool {
        let cursor = self.id.cursor;
        let has_read_all = cursor.saved >= self.end.saved
            && cursor.paid >= self.end.paid
            && cursor.confirmed.is_none_or(|next| Some(next) >= self.end.confirmed);
        has_read_all && end(status.withdrawals) == self.end && status.basalt_height == self.basalt_height
    }

    /// Moves past an event that is being sent.
    pub(crate) fn advance(&mut self, Step { stage, seq, payout }: Step) {
        match stage {
            Stage::Saved => self.id.cursor.saved = seq.next().0,
            Stage::Paid => self.advance_past_payment(seq, payout),
            Stage::Confirmed => self.id.cursor.confirmed = Some(seq.next().0),
        }
    }

    /// Moves past withdrawals that the stream leaves out.
    pub(crate) fn skip_to(&mut self, cursor: Cursor) {
        self.id.cursor = cursor;
    }

    fn advance_past_payment(&mut self, seq: Seq, tag: Option<u32>) {
        self.id.cursor.paid = seq.next().0;
        if let Some(tag) = tag
            && self.id.payouts.last().is_none_or(|last| last.tag != tag)
        {
            self.id.payouts.push(ToldPayout { seq, tag });
            self.thin_out();
        }
    }

    /// Goes back to the end of the newest named payout that stands. The later payments may have been mined again by now, so the count
    /// alone does not show a reorg.
    pub(crate) fn rewind_after_reorg(
        &mut self,
        end: Cursor,
        basalt_height: Option<BasaltHeight>,
        mined: impl Fn(Seq) -> Option<PayoutRecord>,
    ) {
        let standing = |told: &ToldPayout| mined(told.seq).filter(|it| tag(it.txid, it.mined_at) == told.tag);
        while let Some(undone) = self.id.payouts.pop_if(|it| standing(it).is_none()) {
            let before = self.id.payouts.last().and_then(standing);
            self.rewind_to(before.map_or(undone.seq, |it| it.end).0);
        }
        if end.paid < self.end.paid {
            self.rewind_to(end.paid);
        }
        (self.end, self.basalt_height) = (end, basalt_height);
    }

    fn rewind_to(&mut self, paid: u64) {
        let cursor = &mut self.id.cursor;
        cursor.paid = cursor.paid.min(paid);
        // A payment that is reported again is confirmed again.
        cursor.confirmed = cursor.confirmed.map(|next| next.min(cursor.paid));
    }

    /// Completes the locator from this node's own branch, on which the position now lies.
    fn name_older_payouts(&mut self, mined: impl Fn(Seq) -> Option<PayoutRecord>) {
        let paid = self.id.cursor.paid.min(self.end.paid);
        let oldest = self.id.payouts.first().map_or(paid, |it| it.seq.0);
        // A client can name its payouts in any order. The steps double only if every age is counted from above them.
        let (top, mut next) = (paid.max(oldest), oldest.checked_sub(1));
        while let Some(PayoutRecord { txid, first, mined_at, .. }) = next.and_then(|seq| mined(Seq(seq))) {
            self.id.payouts.insert(0, ToldPayout { seq: first, tag: tag(txid, mined_at) });
            let age = if self.id.payouts.len() < NEWEST { 0 } else { top.saturating_sub(first.0) };
            next = first.0.checked_sub(1).map(|before| before.saturating_sub(age));
        }
        self.thin_out();
    }

    /// Drops the older payouts whose neighbours are closest in age. The oldest stays.
    fn thin_out(&mut self) {
        let EventId { cursor, payouts } = &mut self.id;
        let age = |told: &ToldPayout| cursor.paid.saturating_sub(told.seq.0).max(1) as f64;
        while payouts.len() > NAMED {
            let gaps = payouts.array_windows().map(|[older, _, newer]| age(older) / age(newer));
            let gaps = (1..payouts.len().saturating_sub(NEWEST)).zip(gaps);
            let Some((closest, _)) = gaps.min_by(|a, b| a.1.total_cmp(&b.1)) else { return };
            payouts.remove(closest);
        }
    }
}

fn tag(txid: Txid, mined_at: Option<BasaltHeight>) -> u32 {
    let Digest([a, b, c, d, ..]) = Digest::of("told-payout", &(txid.to_byte_array(), mined_at));
    u32::from_be_bytes([a, b, c, d])
}

#[cfg(test)]
mod tests;
