//! An event stream's position in the queue, and how a Basalt reorg rewinds it.

use std::collections::VecDeque;

use api::{Counts, Cursor, Event, EventId, Payment, Status, ToldPayout, WithdrawalStatus};
use bitcoin::hashes::Hash;
use books::undone::UndonePayouts;
use chain::BURIED_DEPTH;
use primitives::{BasaltHeight, Digest, Seq};

/// How many payouts are remembered. It is far more than a reorg is expected to undo.
const PAYOUTS_KEPT: usize = 64;

#[derive(Clone)]
pub(crate) struct StreamPosition {
    /// The cursor after the last event that was sent.
    cursor: Cursor,
    /// The end of the queue when it was last read.
    end: Cursor,
    basalt_height: Option<BasaltHeight>,
    /// The newest payouts that the subscriber was told of, on this connection or the one that it resumes.
    sent: VecDeque<ToldPayout>,
    /// The payouts before this payment were buried when the subscriber was told of one of them.
    buried_before: Seq,
    /// The first of the node's [`UndonePayouts`] that the subscriber may not have heard of.
    pub(crate) next_undone: u64,
    /// Counts up to here could have come from an undone block.
    undone_end: Seq,
}

/// The furthest that a stream may advance. In an emergency a payout is mined before its withdrawals are saved, but a
/// subscriber still gets `saved` before `paid`.
pub(crate) fn end(counts: Counts) -> Cursor {
    let Counts { saved, paid, confirmed, .. } = counts;
    Cursor { saved, paid: paid.min(saved), confirmed: Some(confirmed.min(saved)) }
}

impl StreamPosition {
    pub(crate) fn new(EventId { cursor, payouts }: EventId, end: Cursor) -> Self {
        let sent = payouts.iter().rev().take(PAYOUTS_KEPT).rev().copied().collect();
        Self {
            cursor,
            end,
            basalt_height: None,
            sent,
            buried_before: Seq::ZERO,
            next_undone: 0,
            undone_end: Seq::ZERO,
        }
    }

    /// The id of the last event that was sent.
    pub(crate) fn id(&self) -> EventId {
        let confirmed = self.cursor.confirmed.or(self.end.confirmed);
        let is_unconfirmed = |it: &&ToldPayout| it.seq >= self.buried_before && Some(it.seq.0) >= confirmed;
        // Counts alone would draw a needless correction, from this node or from one that has seen a shallow reorg.
        let needs_proof = self.cursor.paid <= self.undone_end.0
            || self.cursor.confirmed.is_some_and(|next| next < self.cursor.paid);
        let is_named = |it: &&ToldPayout| is_unconfirmed(it) || (needs_proof && self.sent.back() == Some(it));
        EventId { cursor: self.cursor, payouts: self.sent.iter().filter(is_named).copied().collect() }
    }

    pub(crate) fn cursor(&self) -> Cursor {
        self.cursor
    }

    /// Whether a node with this status has no further events for this stream.
    pub(crate) fn is_up_to_date(&self, status: &Status) -> bool {
        let has_read_all = self.cursor.saved >= self.end.saved
            && self.cursor.paid >= self.end.paid
            && self.cursor.confirmed.is_none_or(|next| Some(next) >= self.end.confirmed);
        has_read_all && end(status.withdrawals) == self.end && status.basalt_height == self.basalt_height
    }

    /// Moves past an event that is being sent.
    pub(crate) fn advance(&mut self, event: &Event) {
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
    pub(crate) fn skip_to(&mut self, cursor: Cursor) {
        self.cursor = cursor;
    }

    fn advance_past_payment(&mut self, payment: Option<Payment>) {
        if let Some(tag) = payment.map(tag_of)
            && self.sent.back().is_none_or(|last| last.tag != tag)
        {
            self.sent.push_back(ToldPayout { seq: Seq(self.cursor.paid), tag });
        }
        if payment.is_some_and(|it| it.confirmations >= BURIED_DEPTH) {
            self.buried_before = Seq(self.cursor.paid + 1);
        }
        if self.sent.len() > PAYOUTS_KEPT {
            self.sent.pop_front();
        }
        self.cursor.paid += 1;
    }

    /// Rewinds to the first payment that Basalt has undone since the last call. The payment may have been mined again
    /// by now, so the count alone does not show a reorg. Each payout spends the one before it, so if one is still
    /// mined, all earlier ones are too.
    ///
    /// If none is, only the counts say what the subscriber has heard. It then gets again all that it may have heard from an `undone` block.
    pub(crate) fn rewind_after_reorg(
        &mut self,
        end: Cursor,
        basalt_height: Option<BasaltHeight>,
        payment: impl Fn(Seq) -> Option<Payment>,
        undone: &[UndonePayouts],
    ) {
        let unaffected = Some(undone.iter().fold(self.cursor, before)).filter(|it| *it != self.cursor);
        self.undone_end = undone.iter().map(|it| it.end).fold(self.undone_end, Ord::max);
        self.next_undone = undone.last().map_or(self.next_undone, |it| it.number + 1);
        if end.paid < self.end.paid {
            self.cursor.paid = self.cursor.paid.min(end.paid);
        }
        let is_undone = |told: &mut ToldPayout| payment(told.seq).map(tag_of) != Some(told.tag);
        while let Some(undone) = self.sent.pop_back_if(is_undone) {
            self.cursor.paid = self.cursor.paid.min(undone.seq.0);
        }
        if self.sent.is_empty() {
            // This node may have missed the newest undone payouts, so that only the rewound counts fit those that it read.
            let unaffected = unaffected.unwrap_or_else(|| undone.iter().fold(self.cursor, before));
            self.cursor.paid = self.cursor.paid.min(unaffected.paid);
        }
        self.buried_before = self.buried_before.min(Seq(self.cursor.paid));
        // A payment that is reported again is confirmed again.
        self.cursor.confirmed = self.cursor.confirmed.map(|next| next.min(self.cursor.paid));
        (self.end, self.basalt_height) = (end, basalt_height);
    }
}

/// The cursor before the `undone` payments, if it could have come from their branch.
fn before(cursor: Cursor, undone: &UndonePayouts) -> Cursor {
    let UndonePayouts { first: Seq(first), end: Seq(end), was_buried, .. } = *undone;
    if first < cursor.paid && cursor.paid <= end && (was_buried || cursor.confirmed <= Some(first)) {
        Cursor { paid: first, confirmed: cursor.confirmed.min(Some(first)), ..cursor }
    } else {
        cursor
    }
}

fn tag_of(payment: Payment) -> u32 {
    let Digest([a, b, c, d, ..]) =
        Digest::of("told-payout", &(payment.txid.to_byte_array(), payment.basalt_height));
    u32::from_be_bytes([a, b, c, d])
}

#[cfg(test)]
mod tests {
    use bitcoin::Txid;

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
        let mut position = StreamPosition::new(Cursor { saved: 4, paid: 0, confirmed: Some(0) }.into(), ALL);
        (0..4).map(Seq).map(paid_by([1, 2, 2, 3])).for_each(|payment| position.advance_past_payment(payment));

        position.rewind_after_reorg(ALL, None, paid_by([1, 2, 2, 3]), &[]);
        assert_eq!(position.cursor(), Cursor { confirmed: Some(0), ..ALL });
        position.rewind_after_reorg(ALL, None, paid_by([1, 7, 7, 7]), &[]);
        assert_eq!(position.cursor().paid, 1);
    }

    #[test]
    fn a_resumed_stream_goes_back_to_the_first_payment_that_a_reorg_has_moved_and_no_further() {
        let mut position = StreamPosition::new("4-0-0".parse().unwrap(), ALL);
        (0..4).map(Seq).map(paid_by([1, 2, 2, 3])).for_each(|payment| position.advance_past_payment(payment));
        let resumed_at = |payouts| {
            let mut resumed = StreamPosition::new(position.id().to_string().parse().unwrap(), ALL);
            resumed.rewind_after_reorg(ALL, None, paid_by(payouts), &[]);
            resumed.cursor().paid
        };

        assert_eq!([[1, 2, 2, 3], [1, 2, 2, 7], [1, 7, 7, 7], [7; 4]].map(resumed_at), [4, 3, 1, 0]);
    }

    /// The first payment that is told on resuming `position`, once a reorg has moved the last three.
    fn resumed_after_a_reorg(position: &StreamPosition) -> u64 {
        resumed_from(&position.id().to_string(), &last_three(true))
    }

    fn resumed_from(id: &str, undone: &[UndonePayouts]) -> u64 {
        let mut resumed = StreamPosition::new(id.parse().unwrap(), ALL);
        resumed.rewind_after_reorg(ALL, None, paid_by([1, 7, 7, 7]), undone);
        resumed.cursor().paid
    }

    fn last_three(was_buried: bool) -> [UndonePayouts; 2] {
        [(0, 3, 4), (1, 1, 3)].map(|(number, first, end)| UndonePayouts {
            number,
            txid: Txid::all_zeros(),
            first: Seq(first),
            end: Seq(end),
            was_buried,
        })
    }

    #[test]
    fn nothing_is_repeated_for_a_cursor_that_cannot_be_from_the_undone_branch() {
        let corrected = format!("4-4-0-1.{:08x}", paid_by([7; 4])(Seq(1)).map(tag_of).unwrap());
        let resumed = [&corrected, "4-4-4", "5-5", "4-1"].map(|id| resumed_from(id, &last_three(false)));
        assert_eq!(resumed, [4, 4, 5, 1]);
    }

    #[test]
    fn a_stream_that_has_had_its_correction_is_resumed_without_another() {
        let mut position = StreamPosition::new(ALL.into(), ALL);
        position.rewind_after_reorg(ALL, None, paid_by([1, 7, 7, 7]), &last_three(true));
        (1..4).map(Seq).map(paid_by([1, 7, 7, 7])).for_each(|payment| position.advance_past_payment(payment));
        position.skip_to(ALL);

        assert_eq!(resumed_after_a_reorg(&position), 4);
    }

    #[test]
    fn a_cursor_of_two_numbers_that_has_had_its_correction_gets_no_other() {
        let mut position = StreamPosition::new("4-4".parse().unwrap(), ALL);
        position.rewind_after_reorg(ALL, None, paid_by([1, 7, 7, 7]), &last_three(true));
        (1..4).map(Seq).map(paid_by([1, 7, 7, 7])).for_each(|payment| position.advance_past_payment(payment));

        assert_eq!(resumed_after_a_reorg(&position), 4, "the correction comes again");
    }

    #[test]
    fn a_node_that_never_read_the_undone_block_corrects_a_stream_that_began_with_two_numbers() {
        let mut position = StreamPosition::new("4-0".parse().unwrap(), Cursor { confirmed: Some(0), ..ALL });
        (0..4).map(Seq).map(paid_by([1, 2, 2, 3])).for_each(|payment| position.advance_past_payment(payment));
        assert_eq!(resumed_from(&position.id().to_string(), &[]), 1);

        position.rewind_after_reorg(ALL, None, paid_by([1, 2, 2, 3]), &[]);
        assert_eq!(position.id().to_string(), "4-4");
    }

    #[test]
    #[should_panic(expected = "nothing corrects its txid")]
    fn a_node_that_never_read_the_undone_block_corrects_a_cursor_of_counts_alone() {
        assert_eq!(resumed_from("4-4", &[]), 1, "nothing corrects its txid");
    }

    #[test]
    fn a_resumed_stream_corrects_a_payment_that_was_undone_after_it_was_confirmed() {
        let mut position = StreamPosition::new("4-0-0".parse().unwrap(), ALL);
        (0..4).map(Seq).map(paid_by([1, 2, 2, 3])).for_each(|payment| position.advance_past_payment(payment));
        assert_eq!(resumed_after_a_reorg(&position), 1);

        position.skip_to(ALL);
        assert_eq!(resumed_after_a_reorg(&position), 1, "the subscriber keeps a dead txid");
    }

    #[test]
    fn a_node_that_missed_the_last_undone_payout_still_corrects_the_confirmed_ones_before_it() {
        let [_, read] = last_three(true);
        assert_eq!(resumed_from("4-4-3-3.0000002b", &[read]), 1, "the subscriber keeps a dead txid");
    }

    #[test]
    fn a_second_reorg_repeats_nothing_of_one_that_was_corrected_before() {
        let [second, first] = last_three(true);
        assert_eq!(resumed_from("4-4-3-3.0000002b", &[first, second]), 3);
    }

    /// The id after four payments that were told as buried, by a node that knows of no reorg.
    fn after_the_history(start: &str) -> String {
        let mut position = StreamPosition::new(start.parse().unwrap(), ALL);
        for payment in (0..4).map(Seq).map(paid_by([1, 7, 7, 7])) {
            position.advance_past_payment(payment.map(|it| Payment { confirmations: BURIED_DEPTH, ..it }));
        }
        position.id().to_string()
    }

    #[test]
    fn another_node_repeats_nothing_for_a_reorg_from_before_the_stream() {
        assert_eq!(resumed_from(&after_the_history("4-0-0"), &last_three(false)), 4);
    }

    #[test]
    #[should_panic(expected = "its payments come again")]
    fn another_node_repeats_nothing_for_an_old_reorg_although_the_id_is_counts_alone() {
        assert_eq!(resumed_from(&after_the_history("4-0"), &last_three(false)), 4, "its payments come again");
    }

    #[test]
    fn a_stream_that_is_resumed_from_two_numbers_corrects_an_undone_payment() {
        let mut position = StreamPosition::new("4-0".parse().unwrap(), ALL);
        (0..4).map(Seq).map(paid_by([1, 2, 2, 3])).for_each(|payment| position.advance_past_payment(payment));

        assert_eq!(resumed_after_a_reorg(&position), 1, "the subscriber keeps a dead txid");
    }

    #[test]
    fn an_id_is_only_its_three_counts_once_every_payment_is_confirmed() {
        let mut position = StreamPosition::new("4-4-0-0.0000002a-3.0000002b".parse().unwrap(), ALL);

        position.skip_to(Cursor { confirmed: Some(3), ..ALL });
        assert_eq!(position.id().to_string(), "4-4-3-3.0000002b");
        position.skip_to(ALL);
        assert_eq!(position.id().to_string(), "4-4-4");
    }

    #[test]
    fn a_cursor_goes_back_when_the_count_falls_but_not_because_this_node_lags_the_last() {
        let mut position = StreamPosition::new(ALL.into(), Cursor { saved: 4, paid: 3, confirmed: Some(3) });

        position.rewind_after_reorg(Cursor { saved: 4, paid: 3, confirmed: Some(3) }, None, |_| None, &[]);
        assert_eq!(position.cursor(), ALL);
        position.rewind_after_reorg(Cursor { saved: 4, paid: 2, confirmed: Some(2) }, None, |_| None, &[]);
        assert_eq!(position.cursor(), Cursor { saved: 4, paid: 2, confirmed: Some(2) });
    }
}
