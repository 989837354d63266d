//! What Basalt refuses is not signed again and again, and holds up nothing else.

use bitcoin::{OutPoint, Transaction};
use itertools::Itertools;
use policy::tx::proposal::Terms;
use primitives::{Millis, Sats};

use crate::bench::{Bench, COIN, TICK, devices};
use crate::forwarding::{LIMIT, mine, pay};
use crate::forwards_attacked::{has_arrived, pay_many};

const MINUTE: Millis = Millis(60_000);

/// How many transactions are signed in the second of two minutes.
fn signed_in_a_minute(bench: &mut Bench) -> usize {
    bench.run(MINUTE);
    let before = bench.signed.len();
    bench.run(MINUTE);
    bench.signed.len() - before
}

fn refuse_spends_of(bench: &mut Bench, coins: Vec<OutPoint>) {
    let spends_one = move |tx: &Transaction| tx.input.iter().any(|it| coins.contains(&it.previous_output));
    bench.refuses = Box::new(move |tx| spends_one(tx).then_some("non-mandatory-script-verify-flag"));
}

#[test]
fn a_payout_that_is_refused_for_good_is_signed_seldom_and_at_the_same_fee() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.refuses = Box::new(|_| Some("dust"));
    bench.save(&[50_000]);

    let signed = signed_in_a_minute(&mut bench);

    assert!((1..=60).contains(&signed), "{signed}");
    assert!(bench.signed.iter().map(|tx| tx.compute_txid()).all_equal(), "its fee was raised");
    bench.refuses = Box::new(|_| None);
    bench.run(Millis(8_500));
    bench.mine(1);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn a_payout_whose_fee_can_be_raised_no_further_is_signed_seldom() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.refuses = Box::new(|_| Some("mempool min fee not met, 1200 < 90000"));
    bench.save(&[50_000]);

    let signed = signed_in_a_minute(&mut bench);

    assert!((1..=60).contains(&signed), "{signed}");
    let fees = bench.proposals.iter().filter_map(|it| match it.terms {
        Terms::Payout(terms) => Some(terms.fee),
        _ => None,
    });
    assert!(fees.dedup().count() > 1, "its fee was never raised");
}

#[test]
fn a_block_ends_the_pause() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.refuses = Box::new(|_| Some("non-final"));
    bench.save(&[50_000]);
    bench.run(MINUTE);

    bench.refuses = Box::new(|_| None);
    bench.mine(2);

    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn a_refused_sweep_is_signed_seldom_and_holds_up_no_other() {
    let mut bench = Bench::new(&[COIN; 300]);
    bench.elect();
    bench.run(TICK);
    let coin = bench.witness().addresses().coins(&bench.vault(0)).nth(150).unwrap().0;
    refuse_spends_of(&mut bench, vec![coin]);
    bench.mine(1);

    let signed = signed_in_a_minute(&mut bench);

    assert!((1..=60).contains(&signed), "{signed}");
    assert_eq!(bench.mempool_len(), 2);
}

#[test]
fn deposits_that_basalt_refuses_hold_up_no_other_and_come_in_once_it_takes_them() {
    for refused in [&[0][..], &[7], &[2, 5]] {
        let mut bench = Bench::with_connector(&[COIN; 5]);
        let deposits = [(); 8].map(|()| pay(&mut bench, 0, 1, COIN, LIMIT));
        refuse_spends_of(&mut bench, refused.iter().map(|&it| deposits[it].outpoint).collect());
        mine(&mut bench, 5);
        let later = pay(&mut bench, 0, 2, COIN, LIMIT);
        mine(&mut bench, 3);

        assert_eq!(Vec::from_iter(deposits.iter().positions(|it| !has_arrived(&bench, it))), refused);
        assert!(has_arrived(&bench, &later));
        let signed = signed_in_a_minute(&mut bench);
        assert!(signed <= 60, "{signed}");

        bench.refuses = Box::new(|_| None);
        mine(&mut bench, 4);
        assert!(deposits.iter().all(|it| has_arrived(&bench, it)));
    }
}

#[test]
fn deposits_come_in_soon_after_a_spell_in_which_basalt_refused_every_forward() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposits = [(); 8].map(|()| pay(&mut bench, 0, 1, COIN, LIMIT));
    bench.refuses = Box::new(|_| Some("scriptpubkey"));
    mine(&mut bench, 1);
    bench.run(MINUTE.times(2));

    bench.refuses = Box::new(|_| None);
    mine(&mut bench, 3);

    assert!(deposits.iter().all(|it| has_arrived(&bench, it)));
}

#[test]
fn deposits_that_can_pay_only_together_come_in_after_such_a_spell() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.set_market(50);
    let deposits = [1, 2, 3, 4].map(|owner| pay(&mut bench, 0, owner, 1_000_000, primitives::Sats(10_000)));
    bench.refuses = Box::new(|_| Some("scriptpubkey"));
    mine(&mut bench, 1);
    bench.run(MINUTE.times(2));
    let forwards = Vec::from_iter(bench.signed.iter().filter(|it| it.input.len() > 2));
    assert!(!forwards.is_empty() && forwards.iter().all(|it| it.input.len() > 3), "two could pay");
    assert!(signed_in_a_minute(&mut bench) <= 60);

    bench.refuses = Box::new(|_| None);
    mine(&mut bench, 3);

    assert!(deposits.iter().all(|it| has_arrived(&bench, it)));
}

#[test]
fn two_refused_deposits_among_many_do_not_get_all_the_others_blamed_in_turn() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposits = pay_many(&mut bench, 64, Sats(1_000_000), LIMIT);
    let refused = [25, 57];
    refuse_spends_of(&mut bench, refused.map(|it| deposits[it].outpoint).to_vec());

    mine(&mut bench, 24);

    let waiting = deposits.iter().positions(|it| bench.ledger.coin(&it.outpoint).is_some());
    assert_eq!(Vec::from_iter(waiting), refused);
}

/// Every signer derives a payout's inputs, and its terms cannot leave one out. We know of no coin in the books that Basalt refuses.
#[test]
#[should_panic(expected = "the queue waits")]
fn a_coin_that_basalt_refuses_holds_up_no_withdrawal_that_the_others_cover() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.mute = devices(0..15);
    bench.save(&[COIN + COIN / 2]);
    let payout = bench.signed_for(Terms::Payout(bench.payout_terms())).unwrap();
    refuse_spends_of(&mut bench, vec![payout.input[1].previous_output]);
    bench.mute.clear();

    bench.mine_slowly(12);

    assert!(bench.paid() == bench.requested, "the queue waits");
}
