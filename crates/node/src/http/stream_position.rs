//! An event stream's position in the queue, and how a Basalt reorg rewinds it.

use std::collections::VecDeque;

use api::{Counts, Cursor, Event, Payment, Status, WithdrawalStatus};
use bitcoin::Txid;
use primitives::{BasaltHeight, Seq};

/// How many payouts are remembered. It is far more than a reorg is expected to undo.
const PAYOUTS_KEPT: usize = 64;

#[derive(Clone)]
pub(super) struct StreamPosition {
    /// The cursor after the last event that was sent.
    cursor: Cursor,
    /// The end of the queue when it was last read.
    end: Cursor,
    basalt_height: Option<BasaltHeight>,
    /// The newest payouts that the subscriber was told of, each with the first of its payments that was sent.
    sent: VecDeque<(Seq, Mined)>,
}

/// A payout, and where it was mined.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Mined(Txid, Option<BasaltHeight>);

/// The furthest that a stream may advance. In an emergency a payout is mined before its withdrawals are saved, but a
/// subscriber still gets `saved` before `paid`.
pub(super) fn end(counts: Counts) -> Cursor {
    let Counts { saved, paid, confirmed, .. } = counts;
    Cursor { saved, paid: paid.min(saved), confirmed: Some(confirmed.min(saved)) }
}

impl StreamPosition {
    pub(super) fn new(cursor: Cursor, end: Cursor) -> Self {
        Self { cursor, end, basalt_height: None, sent: VecDeque::new() }
    }

    pub(super) fn cursor(&self) -> Cursor {
        self.cursor
    }

    /// Whether a node with this status has no further events for this stream.
    pub(super) fn is_up_to_date(&self, status: &Status) -> bool {
        let has_read_all = self.cursor.saved >= self.end.saved
            && self.cursor.paid >= self.end.paid
            && self.cursor.confirmed.is_none_or(|next| Some(next) >= self.end.confirmed);
        has_read_all && end(status.withdrawals) == self.end && status.basalt_height == self.basalt_height
    }

    /// Moves past an event that is being sent.
    pub(super) fn advance(&mut self, event: &Event) {
        let (Event::Saved(request) | Event::Paid(request) | Event::Confirmed(request)) = event else {
            return;
        };
        let Some(WithdrawalStatus { seq: Seq(seq), payment, .. }) = request.withdrawal else { return };
        match event {
            Event::Saved(_) => self.cursor.saved = seq + 1,
            Event::Confirmed(_) => self.cursor.confirmed = Some(seq + 1),
            _ => {
                self.cursor.paid = seq;
                self.advance_past_payment(payment);
            }
        }
    }

    /// Moves past withdrawals that the stream leaves out.
    pub(super) fn skip_to(&mut self, cursor: Cursor) {
        self.cursor = cursor;
    }

    fn advance_past_payment(&mut self, payment: Option<Payment>) {
        let is_new = |payout: &Mined| self.sent.back().is_none_or(|(_, last)| last != payout);
        if let Some(payout) = payment.map(Mined::from).filter(is_new) {
            self.sent.push_back((Seq(self.cursor.paid), payout));
        }
        if self.sent.len() > PAYOUTS_KEPT {
            self.sent.pop_front();
        }
        self.cursor.paid += 1;
    }

    /// Rewinds to the first payment that Basalt has undone since the last call. The payment may have been mined again
    /// by now, so the count alone does not show a reorg. Each payout spends the one before it, so if one is still
    /// mined, all earlier ones are too.
    pub(super) fn rewind_after_reorg(
        &mut self,
        end: Cursor,
        basalt_height: Option<BasaltHeight>,
        payment: impl Fn(Seq) -> Option<Payment>,
    ) {
        if end.paid < self.end.paid {
            self.cursor.paid = self.cursor.paid.min(end.paid);
        }
        let is_undone = |(seq, payout): &mut (Seq, Mined)| payment(*seq).map(Mined::from) != Some(*payout);
        while let Some((seq, _)) = self.sent.pop_back_if(is_undone) {
            self.cursor.paid = self.cursor.paid.min(seq.0);
        }
        // A payment that is reported again is confirmed again.
        self.cursor.confirmed = self.cursor.confirmed.map(|next| next.min(self.cursor.paid));
        (self.end, self.basalt_height) = (end, basalt_height);
    }
}

impl From<Payment> for Mined {
    fn from(payment: Payment) -> Self {
        Self(payment.txid, payment.basalt_height)
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::hashes::Hash;

    use super::*;

    const ALL: Cursor = Cursor { saved: 4, paid: 4, confirmed: Some(4) };

    /// Four payments, each in the payout that `payouts` names.
    fn paid_by(payouts: [u8; 4]) -> impl Fn(Seq) -> Option<Payment> {
        move |seq| {
            let txid = Txid::from_byte_array([payouts[seq.0 as usize]; 32]);
            Some(Payment { txid, vout: 1, basalt_height: Some(BasaltHeight(9)), confirmations: 1 })
        }
    }

    #[test]
    fn payments_that_a_reorg_has_moved_to_another_payout_are_told_again_though_their_count_never_fell() {
        let mut position = StreamPosition::new(Cursor { saved: 4, paid: 0, confirmed: Some(0) }, ALL);
        (0..4).map(Seq).map(paid_by([1, 2, 2, 3])).for_each(|payment| position.advance_past_payment(payment));

        position.rewind_after_reorg(ALL, None, paid_by([1, 2, 2, 3]));
        assert_eq!(position.cursor(), Cursor { confirmed: Some(0), ..ALL });
        position.rewind_after_reorg(ALL, None, paid_by([1, 7, 7, 7]));
        assert_eq!(position.cursor().paid, 1);
    }

    #[test]
    fn a_cursor_goes_back_when_the_count_falls_but_not_because_this_node_lags_the_last() {
        let mut position = StreamPosition::new(ALL, Cursor { saved: 4, paid: 3, confirmed: Some(3) });

        position.rewind_after_reorg(Cursor { saved: 4, paid: 3, confirmed: Some(3) }, None, |_| None);
        assert_eq!(position.cursor(), ALL);
        position.rewind_after_reorg(Cursor { saved: 4, paid: 2, confirmed: Some(2) }, None, |_| None);
        assert_eq!(position.cursor(), Cursor { saved: 4, paid: 2, confirmed: Some(2) });
    }
}
