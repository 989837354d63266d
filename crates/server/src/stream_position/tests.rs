use super::*;

/// One branch of Basalt. Each payout makes three payments, and those from number `fork` on are its own.
#[derive(Clone, Copy)]
struct Branch {
    payouts: u64,
    fork: u64,
    name: u8,
}

const FIRST: Branch = Branch { payouts: 4, fork: 0, name: 0 };
const SECOND: Branch = Branch { payouts: 4, fork: 1, name: 1 };

impl Branch {
    fn end(self) -> Cursor {
        let paid = 3 * self.payouts;
        Cursor { saved: paid, paid, confirmed: Some(paid) }
    }

    fn mined(self, Seq(seq): Seq) -> Option<PayoutRecord> {
        let number = Some(seq / 3).filter(|&it| it < self.payouts)?;
        let name = if number < self.fork { 0 } else { self.name };
        let txid = Txid::from_byte_array(Digest::of("payout", &(number, name)).0);
        let (first, end) = (Seq(3 * number), Seq(3 * number + 3));
        Some(PayoutRecord { txid, first, end, mined_at: Some(BasaltHeight(9)) })
    }

    fn tag(self, seq: u64) -> Option<u32> {
        self.mined(Seq(seq)).map(|it| tag(it.txid, it.mined_at))
    }

    fn resume(self, id: &str, undone: &[UndonePayouts]) -> StreamPosition {
        StreamPosition::resume(id.parse().unwrap(), self.end(), |seq| self.mined(seq), || undone.to_vec())
    }

    fn resumes_at(self, id: &str, undone: &[UndonePayouts]) -> u64 {
        self.resume(id, undone).id.cursor.paid
    }

    /// The position once every payment is told and confirmed.
    fn read(self, mut position: StreamPosition) -> StreamPosition {
        let Cursor { paid, confirmed, .. } = position.id.cursor;
        (paid..self.end().paid).for_each(|seq| position.advance_past_payment(Seq(seq), self.tag(seq)));
        position.skip_to(Cursor { confirmed: confirmed.and(self.end().confirmed), ..self.end() });
        position
    }

    fn id_after(self, start: &str, undone: &[UndonePayouts]) -> String {
        self.read(self.resume(start, undone)).id.to_string()
    }
}

/// What a node has noted that saw [`SECOND`] replace [`FIRST`].
fn last_three(was_buried: bool) -> [UndonePayouts; 2] {
    [(0, 9, 12), (1, 3, 9)].map(|(number, first, end)| UndonePayouts {
        number,
        txid: Txid::all_zeros(),
        first: Seq(first),
        end: Seq(end),
        was_buried,
    })
}

#[test]
fn an_open_stream_tells_moved_payments_again_though_their_count_never_fell() {
    let mut position = FIRST.read(FIRST.resume("12-0-0", &[]));

    position.rewind_after_reorg(FIRST.end(), None, |seq| FIRST.mined(seq));
    assert_eq!(position.id.cursor, FIRST.end());
    position.rewind_after_reorg(SECOND.end(), None, |seq| SECOND.mined(seq));
    assert_eq!(position.id.cursor.to_string(), "12-3-3");
}

#[test]
fn a_node_that_never_read_the_undone_blocks_corrects_confirmed_payments_and_no_others() {
    // The last two began at the end, and were told nothing.
    for start in ["12-0-0", "12-0", "12-12-12", "12-12"] {
        let id = FIRST.id_after(start, &[]);
        let resumed = [0, 1, 2, 3, 4].map(|fork| Branch { fork, ..SECOND }.resumes_at(&id, &[]));
        assert_eq!(resumed, [0, 3, 6, 9, 12], "{id}");
    }
}

#[test]
fn a_reorg_of_any_depth_is_corrected_and_a_shallow_one_exactly() {
    let long = Branch { payouts: 5_000, ..FIRST };
    for start in ["15000-0-0", "15000-15000-15000"] {
        let id = long.id_after(start, &[]);
        assert_eq!(id.matches('.').count(), NAMED);
        for depth in 0..=long.payouts {
            let fork = long.payouts - depth;
            let paid = Branch { fork, name: 1, ..long }.resumes_at(&id, &[]);
            let most_repeats = if depth < NEWEST as u64 { 0 } else { 3 * 20 * depth };
            assert!(
                paid <= 3 * fork && 3 * fork - paid <= most_repeats,
                "{depth} deep, {id} resumes at {paid}"
            );
        }
    }
}

#[test]
fn another_node_repeats_nothing_for_a_reorg_from_before_the_stream() {
    for start in ["12-0-0", "12-0", "12-12-12", "12-12"] {
        assert_eq!(SECOND.resumes_at(&SECOND.id_after(start, &[]), &last_three(true)), 12, "{start}");
    }
}

#[test]
fn a_stream_that_has_had_its_correction_gets_no_other() {
    for start in ["12-12-12", "12-12"] {
        assert_eq!(SECOND.resumes_at(start, &last_three(true)), 3);
        assert_eq!(SECOND.resumes_at(&SECOND.id_after(start, &last_three(true)), &last_three(true)), 12);
    }
}

#[test]
fn an_id_of_the_last_release_resumes_without_a_repeat_and_is_corrected_after_a_reorg() {
    let id = format!("12-12-6-6.{:08x}-9.{:08x}", FIRST.tag(6).unwrap(), FIRST.tag(9).unwrap());

    assert_eq!(FIRST.resume(&id, &[]).id.cursor.to_string(), "12-12-6");
    assert_eq!([3, 2].map(|fork| Branch { fork, ..SECOND }.resumes_at(&id, &[])), [9, 6]);
    assert_eq!(SECOND.resumes_at(&id, &last_three(true)), 3);
}

#[test]
fn nothing_is_repeated_for_counts_that_cannot_be_from_the_undone_branch() {
    assert_eq!(
        ["12-12-12", "13-13", "12-3"].map(|id| SECOND.resumes_at(id, &last_three(false))),
        [12, 13, 3]
    );
}

#[test]
fn a_node_that_missed_the_last_undone_payout_still_corrects_the_confirmed_ones_before_it() {
    let [_, read] = last_three(true);
    assert_eq!(SECOND.resumes_at("12-12-9-9.0000002b", &[read]), 3);
}

#[test]
fn a_second_reorg_repeats_nothing_of_one_that_was_corrected_before() {
    let [second, first] = last_three(true);
    assert_eq!(SECOND.resumes_at("12-12-9-9.0000002b", &[first, second]), 9);
}

/// The counts are the same on both branches.
#[test]
fn counts_alone_are_corrected_only_by_a_node_that_saw_the_reorg_and_a_whole_id_by_any() {
    let whole = FIRST.id_after("12-0", &[]);
    assert!(whole.starts_with("12-12-"), "{whole}");

    assert_eq!([&[][..], &last_three(true)].map(|seen| SECOND.resumes_at("12-12", seen)), [12, 3]);
    assert_eq!([&[][..], &last_three(true)].map(|seen| SECOND.resumes_at(&whole, seen)), [3, 3]);
}

#[test]
fn bare_counts_hear_their_unconfirmed_payments_again_at_a_node_that_missed_the_reorg() {
    let resumed =
        |id: &str| SECOND.resumes_at(&without_doubtful_payments(id.parse().unwrap()).to_string(), &[]);
    let whole = format!("12-12-3-9.{:08x}", SECOND.tag(9).unwrap());

    assert_eq!(["12-12-3", "12-12-12", &whole].map(resumed), [3, 12, 12]);
}

#[test]
fn counts_beyond_the_end_wait_until_the_count_falls() {
    let (three, two) = (Branch { payouts: 3, ..FIRST }, Branch { payouts: 2, ..FIRST });
    let mut position = three.resume("12-12-12", &[]);

    assert_eq!(position.id.cursor, FIRST.end());
    position.rewind_after_reorg(two.end(), None, |seq| two.mined(seq));
    assert_eq!(position.id.cursor.to_string(), "12-6-6");
}

#[test]
fn an_id_with_any_parts_is_resumed_and_cut_to_size() {
    let parts =
        String::from_iter((0..2_000).map(|it| format!("-{}.{:x}", it % 12, FIRST.tag(it % 12).unwrap())));
    let id = FIRST.resume(&format!("12-12-12-{}.0{parts}", u64::MAX), &[]).id;
    assert_eq!((id.cursor, id.payouts.len()), (FIRST.end(), NAMED));
}

#[test]
fn an_id_whose_payouts_are_out_of_order_makes_the_node_read_only_a_few() {
    let long = Branch { payouts: 100_000, ..FIRST };
    let (paid, reads) = (long.end().paid, std::cell::Cell::new(0));
    let id = format!("{paid}-{paid}-{paid}-{}.0-0.{:x}-1.0", paid - 1, long.tag(0).unwrap());
    let mined = |seq| {
        reads.set(reads.get() + 1);
        assert!(reads.get() < 100, "it reads every payout");
        long.mined(seq)
    };
    let position = StreamPosition::resume(id.parse().unwrap(), long.end(), mined, Vec::new);
    assert_eq!(position.id.cursor.paid, 3);
}
