//! Signers that go on sealing and refuse to sign hold payments up until a deadline, and no longer.

use std::collections::BTreeSet;

use chain::testing::Kept;
use chain::testing::device;
use chain::{BURIED_DEPTH, Body, Header, Params, SAVED_DEPTH};
use policy::tx::payout::PayoutTerms;
use policy::tx::proposal::Terms;
use policy::tx::refusal::Refusal;
use primitives::{BasaltHeight, Epoch, Key, Millis, Sats, Seq, VBytes};
use vault::Tier;

use crate::bench::{Bench, COIN, devices, members, open_script};

const DEADLINE: u32 = 10;

fn short_deadline() -> Params {
    Params { emergency_delay_blocks: DEADLINE, ..Params::default() }
}

/// `signers` stay in touch and go on sealing, but refuse every proposal. A refusal takes no work, so it arrives before any signature.
fn assert_pays_after_the_deadline_although_refused_by(mut bench: Bench, signers: &BTreeSet<Key>) {
    for signer in signers {
        bench.nodes.get_mut(signer).unwrap().refuse_coordinators(Vec::from_iter(devices(0..15)));
    }
    bench.save(&[50_000]);
    bench.mine(DEADLINE + BURIED_DEPTH);
    bench.mine_slowly(10);
    let by_emergency = bench.proposals.iter().filter(|it| it.terms.spend_path().tier() == Tier::Emergency);
    let (by_emergency, all) = (by_emergency.count(), bench.proposals.len());
    assert_eq!(bench.paid().len(), 1, "{by_emergency} of {all} proposals were for the emergency leaf");
}

#[test]
fn five_devices_that_refuse_to_sign_stall_payments_only_until_the_deadline() {
    assert_pays_after_the_deadline_although_refused_by(
        Bench::with(&[COIN; 5], COIN / 10, short_deadline()),
        &devices(10..15),
    );
}

#[test]
fn half_of_the_weight_that_refuses_to_sign_stalls_payments_only_until_the_deadline() {
    let bench = Bench::with_committee(&[9, 8, 7, 6, 5, 5, 5, 5, 5, 5], &[COIN; 5], COIN, short_deadline());
    assert_pays_after_the_deadline_although_refused_by(bench, &members(4..10));
}

#[test]
fn seven_devices_that_hang_stall_payments_only_until_the_deadline() {
    let mut bench = Bench::with(&[COIN; 5], COIN / 10, short_deadline());
    bench.hung = devices(8..15);
    bench.save(&[50_000]);
    bench.mine(DEADLINE + BURIED_DEPTH);
    bench.mine_slowly(10);
    assert_eq!(bench.paid(), bench.requested);
}

/// Long enough for several elections.
const LONG_DEADLINE: u32 = 40;

/// Five devices go on sealing, so that new sets take office, and sign nothing that an honest coordinator proposes.
fn with_five_that_only_seal() -> Bench {
    let params = Params { emergency_delay_blocks: LONG_DEADLINE, ..Params::default() };
    let mut bench = Bench::with(&[COIN; 100], 10 * COIN, params);
    bench.down = devices(10..15);
    bench
}

/// They never sign. A full-size network records 420,000 withdrawals between two deadlines.
#[test]
fn the_deadline_frees_more_than_one_payout_although_five_devices_go_on_sealing() {
    let mut bench = with_five_that_only_seal();
    bench.save(&[20_000; 7_500]);
    for _ in 0..2 * LONG_DEADLINE / 10 {
        bench.elect();
        bench.mine_slowly(10);
    }
    assert_eq!(bench.paid().len(), bench.requested.len(), "at height {}", bench.ledger.height());
}

/// Just before each deadline they sign two handovers in a row. The first sends the fee outputs, and the second leaves the address that
/// those were made for, so swept coins never lie beside the baton.
#[test]
fn five_devices_that_sign_only_handovers_cannot_put_off_the_deadline_for_ever() {
    let mut bench = with_five_that_only_seal();
    let hand_over_twice = |bench: &mut Bench| {
        for _ in 0..2 {
            bench.elect();
            bench.run(Millis(600));
            let handover = bench.signed_for(Terms::Payout(bench.payout_terms()));
            handover.into_iter().for_each(|tx| _ = bench.ledger.submit(tx));
            bench.mine_slowly(1);
        }
    };
    hand_over_twice(&mut bench);
    bench.save(&[50 * COIN, 50_000]);
    let mut hands_over_at = 0;
    while bench.ledger.height() < 10 * LONG_DEADLINE && bench.paid().len() < 2 {
        let deadline = bench.witness().addresses().home().unwrap().signers().deadline().0;
        if bench.ledger.height() + 3 >= deadline && hands_over_at != deadline {
            hands_over_at = deadline;
            hand_over_twice(&mut bench);
        }
        bench.mine_slowly(1);
    }
    let (height, delay) = (bench.ledger.height(), bench.delay());
    assert_eq!(bench.paid().len(), 2, "at height {height}, with deadlines of {LONG_DEADLINE}: {delay:?}");
}

/// The baton's set has been in office since Basalt's start, a withdrawal of `amount` has been saved as long, and nobody has signed.
fn unpaid_at(height: u32, amount: u64) -> Bench {
    let mut bench = with_five_that_only_seal();
    bench.down = devices(0..7).into_iter().chain(devices(8..15)).collect();
    bench.save(&[amount]);
    bench.mine(height - bench.ledger.height());
    bench.elect();
    bench.run(Millis(600));
    bench
}

/// What signers say to a payout that hands the baton over, and to one that keeps it.
fn verdicts(bench: &Bench) -> [Result<(), Refusal>; 2] {
    [Epoch(1), Epoch(0)]
        .map(|to| bench.signed_for(Terms::Payout(PayoutTerms { to, ..bench.payout_terms() })).map(drop))
}

const HANDS_OVER: [Result<(), Refusal>; 2] = [Ok(()), Err(Refusal::OutOfOffice)];
const STAYS: [Result<(), Refusal>; 2] = [Err(Refusal::Overdue), Ok(())];

#[test]
fn the_baton_stays_from_the_block_in_which_a_withdrawal_is_overdue() {
    let mut bench = unpaid_at(LONG_DEADLINE / 4, 50_000);
    let overdue_from =
        bench.chain.header_at(bench.chain.withdrawals(Seq::ZERO, 1)[0].height).unwrap().basalt_height;
    let overdue_from = overdue_from.plus(bench.chain.genesis().params.overdue_blocks());
    bench.mine(overdue_from.0 - 1 - bench.ledger.height());
    assert_eq!(verdicts(&bench), HANDS_OVER);
    assert_eq!(bench.witness().payouts().held_for_overdue(&bench.chain), None);

    bench.mine(1);
    assert_eq!(verdicts(&bench), STAYS);
    assert_eq!(bench.witness().payouts().held_for_overdue(&bench.chain), Some(&bench.vault(0)));
}

/// Nobody has signed, a new set has taken office, and Basalt is at `height`.
fn with_an_empty_queue_at(height: u32) -> Bench {
    let mut bench = with_five_that_only_seal();
    bench.down = devices(0..7).into_iter().chain(devices(8..15)).collect();
    bench.mine(height - bench.ledger.height());
    bench.elect();
    bench
}

/// The verdicts once the deadline has come, if the only withdrawal was recorded while Basalt was at `height`.
fn verdicts_if_recorded_at(height: u32) -> [Result<(), Refusal>; 2] {
    let mut bench = with_an_empty_queue_at(height);
    bench.save(&[50_000]);
    bench.mine(LONG_DEADLINE.saturating_sub(height));
    bench.run(Millis(600));
    verdicts(&bench)
}

/// A header names the Basalt height that is buried, which stays under the deadline for five more blocks.
#[test]
fn a_withdrawal_that_is_recorded_just_after_the_deadline_holds_up_no_handover() {
    for height in [LONG_DEADLINE + BURIED_DEPTH, LONG_DEADLINE + 1, LONG_DEADLINE] {
        assert_eq!(verdicts_if_recorded_at(height), HANDS_OVER, "one from height {height} holds the baton");
    }
}

#[test]
fn one_that_is_recorded_in_the_last_block_before_the_deadline_still_does() {
    assert_eq!(verdicts_if_recorded_at(LONG_DEADLINE - 1), STAYS);
}

/// Its block would say that the deadline had come, so that five devices could have a new timelock without paying the withdrawal.
#[test]
fn a_miner_cannot_date_a_withdrawal_after_a_deadline_that_has_not_come() {
    let mut bench = with_an_empty_queue_at(LONG_DEADLINE - 1);
    let body = Body { requests: vec![bench.network.withdrawal(0, 0, Sats(50_000))], ..Body::default() };
    let honest = bench.network.block(&bench.chain.tip_header(), 0, body);
    let basalt_height = honest.header.basalt_height.plus(1);
    let dated = bench.network.sign(Header { basalt_height, ..honest.header }, honest.body.clone());

    for (block, recorded) in [(dated, 0), (honest, 1)] {
        let (now, peg) = (bench.network.time_of(block.header.slot), bench.nodes[&device(7).key()].peg());
        bench.chain.add_block(block, now, peg).unwrap();
        assert_eq!(bench.chain.tip_header().withdrawals, Seq(recorded));
    }
}

/// A new set has taken office, nobody has signed, and a withdrawal from before the first deadline is `depth` deep with no seal.
fn with_an_unsealed_withdrawal(depth: u64) -> Bench {
    let mut bench = with_five_that_only_seal();
    bench.down = devices(0..7).into_iter().chain(devices(8..15)).collect();
    bench.mine(BURIED_DEPTH + 4);
    bench.elect();
    bench.request(open_script(0).to_p2wsh(), 50_000);
    bench.grow(depth);
    let deadline = bench.chain.office().signers.deadline();
    bench.mine(deadline.0 - 1 - bench.ledger.height());
    bench
}

#[test]
fn an_unsealed_withdrawal_holds_the_baton_only_in_an_emergency_and_only_once_it_can_be_paid() {
    let is_held = |bench: &Bench| bench.witness().payouts().held_for_overdue(&bench.chain).is_some();
    let (mut deep, mut shallow) =
        (with_an_unsealed_withdrawal(SAVED_DEPTH), with_an_unsealed_withdrawal(SAVED_DEPTH - 1));
    assert!(!is_held(&deep));

    deep.mine(1);
    shallow.mine(1);
    assert!(is_held(&deep) && !is_held(&shallow));
    assert_eq!(verdicts(&deep)[0], Err(Refusal::Overdue));

    deep.down = devices(10..15);
    deep.mine_slowly(4);
    assert_eq!(
        (deep.paid(), deep.witness().addresses().home()),
        (deep.requested.clone(), Some(&deep.vault(1)))
    );
}

/// Each payout leaves a newer withdrawal at the head of the queue, and none of them is ever sealed.
#[test]
fn a_stream_of_unsealed_withdrawals_does_not_keep_the_baton_from_the_set_in_office() {
    let mut bench = with_an_unsealed_withdrawal(SAVED_DEPTH);
    bench.mine(BURIED_DEPTH);
    bench.down = devices(10..15);
    for _ in 0..4 {
        bench.record(&[50_000]);
        bench.mine_slowly(1);
    }
    assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(1)));
}

/// Its UTXOs may be at an address whose signers are gone, and the rest of the vault must not be left to the reduced thresholds for ever.
#[test]
fn a_withdrawal_that_the_baton_lacks_the_funds_for_holds_it_only_for_a_while_after_the_deadline() {
    let mut bench = unpaid_at(LONG_DEADLINE, 80 * COIN);
    assert_eq!(verdicts(&bench), STAYS);

    bench.mine(LONG_DEADLINE);
    assert_eq!(verdicts(&bench), HANDS_OVER);
}

#[test]
fn a_reduced_quorum_that_comes_long_after_the_deadline_still_pays_the_whole_queue_and_then_hands_over() {
    let mut bench = unpaid_at(1, 50_000);
    bench.save(&[20_000; 4_000]);
    bench.mine(2 * LONG_DEADLINE);
    bench.elect();

    bench.down = devices(10..15);
    bench.mine_slowly(5);

    assert_eq!(bench.paid(), bench.requested);
    assert_eq!(bench.witness().addresses().home().unwrap().epoch(), bench.chain.office().epoch());
}

/// They would otherwise wait for the next deadline, although the emergency leaf is open.
#[test]
fn the_deadline_also_frees_the_withdrawals_that_were_saved_just_before_it() {
    let mut bench = with_five_that_only_seal();
    bench.mine(LONG_DEADLINE - 2);
    bench.save(&[20_000; 4_000]);
    bench.elect();

    bench.mine_slowly(8);

    assert_eq!(bench.paid(), bench.requested);
}

/// A payout has room for about a hundred payments, and a stranger has queued enough to fill sixty.
fn with_a_long_queue() -> Bench {
    let params =
        Params { emergency_delay_blocks: LONG_DEADLINE, max_tx_size: VBytes(5_000), ..Params::default() };
    let mut bench = Bench::with(&[COIN; 5], COIN, params);
    bench.save(&[20_000; 6_000]);
    bench
}

/// Larkspur records withdrawals faster than Basalt can pay them, so anyone can buy a queue that is weeks long.
#[test]
fn a_long_queue_that_is_paid_at_full_speed_does_not_bring_the_deadline() {
    let mut bench = with_a_long_queue();
    while bench.ledger.height() < LONG_DEADLINE + 5 {
        bench.elect();
        bench.mine_slowly(5);
        let deadline = bench.witness().addresses().home().unwrap().signers().deadline();
        assert!(bench.ledger.height() < deadline.0, "every signer is honest, and the emergency leaf is open");
    }
    assert!(bench.paid().len() < bench.requested.len());
}

#[test]
fn signers_that_stop_paying_a_long_queue_get_no_credit_for_their_earlier_speed() {
    let mut bench = with_a_long_queue();
    for _ in 0..6 {
        bench.elect();
        bench.mine_slowly(5);
    }
    bench.down = devices(10..15);
    bench.mine(1);
    let home = bench.witness().addresses().home().unwrap().epoch();
    bench.mine(bench.chain.genesis().params.overdue_blocks());
    bench.elect();
    bench.run(Millis(600));

    assert_eq!(bench.signed_for(Terms::Payout(bench.payout_terms())).map(drop), Err(Refusal::Overdue));
    assert!(bench.signed_for(Terms::Payout(PayoutTerms { to: home, ..bench.payout_terms() })).is_ok());
}

/// They pay nothing until the deadline is near, and then just enough to make the last week look fast. Each such burst would buy a new timelock.
#[test]
fn a_burst_of_payments_before_the_deadline_does_not_make_up_for_weeks_of_refusing() {
    let mut bench = with_a_long_queue();
    bench.down = devices(10..15);
    for _ in 0..5 {
        bench.elect();
        bench.mine(5);
    }
    bench.down.clear();
    bench.mine_slowly(10);
    bench.elect();
    bench.run(Millis(600));

    let (paid, now) = (Seq(bench.paid().len() as u64), BasaltHeight(bench.ledger.height()));
    assert!(bench.chain.is_paid_at_full_speed(paid, now), "the burst paid only {paid:?} by {now:?}");
    assert_eq!(
        bench.witness().addresses().home().unwrap().epoch(),
        Epoch::ZERO,
        "{paid:?} were paid by {now:?}"
    );
}

/// Five devices sign for `paying` blocks in each `period`, and at any time whatever starts a new timelock.
#[test]
fn no_rhythm_of_paying_and_refusing_holds_a_long_queue_under_full_speed_with_the_emergency_leaf_shut() {
    for (paying, period) in [(1, 10), (1, 4), (5, 20), (10, 35)] {
        let mut bench = with_a_long_queue();
        let params = bench.chain.genesis().params.clone();
        for height in 0..2 * LONG_DEADLINE {
            bench.down = if height % period < period - paying { devices(10..15) } else { BTreeSet::new() };
            if height % 5 == 0 {
                bench.elect();
            }
            bench.run(Millis(1_200));
            let (home, paid) =
                (bench.witness().addresses().home().unwrap(), bench.witness().basalt().baton().unwrap().paid);
            if height >= home.signers().deadline().0 {
                break;
            }
            let is_outgoing = home.epoch() < bench.chain.office().epoch();
            match bench.signed_for(Terms::Payout(bench.payout_terms())).ok().filter(|_| is_outgoing) {
                Some(handover) => {
                    let is_fair = height < params.overdue_blocks() || params.is_full_speed(paid.0, height);
                    assert!(
                        is_fair,
                        "{paying} in {period} paid {paid:?}, and got a timelock at height {height}"
                    );
                    bench.ledger.mine_privately([handover]);
                }
                None => bench.mine(1),
            }
        }
    }
}
