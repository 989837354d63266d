//! Once a signer set is safe to forget, nothing that was ever signed can bring a coin to its address.

use books::alarm::Alarm;
use books::coins::{CONNECTOR, FORWARDING_SETS};
use chain::testing::Kept;
use chain::{BURIED_DEPTH, Params, SAVED_DEPTH};
use custody::SafeToForget;
use deposits::status::deposits::DepositState;
use policy::tx::payout::PayoutTerms;
use policy::tx::proposal::Terms;
use primitives::{Epoch, Height, Millis, Sats};
use store::MemoryStore;
use vault::SpendPath;

use crate::bench::{Bench, COIN, EPOCH_BLOCKS, devices};
use crate::burning::most_expensive_sweeps;
use crate::forwarding::{pay, state};
use crate::recycling::finish;

fn status(bench: &Bench) -> SafeToForget {
    bench.witness().addresses().safe_to_forget(&bench.chain).unwrap()
}

/// Closes the epoch with the blocks of four producers, from number `first` on, and mines the handover.
fn hand_over_to(bench: &mut Bench, first: usize) {
    let turns = (first..).zip([80, 60, 40, 20]).flat_map(|(producer, blocks)| vec![producer; blocks]);
    let turns = turns.skip((bench.chain.tip().height.0 % EPOCH_BLOCKS) as usize);
    bench.grow(0);
    bench.network.grow(&mut bench.chain, turns.chain([0; SAVED_DEPTH as usize]));
    bench.network.seal_deep(&mut bench.chain);
    bench.run(Millis(100));
    bench.mine(1);
    assert_eq!(bench.witness().addresses().home().unwrap().epoch(), bench.chain.office().epoch());
}

/// Hands the baton on until the first set has lost its connector, and that is about to be swept.
pub(crate) fn outlast_forwarding(bench: &mut Bench) {
    for _ in 0..FORWARDING_SETS {
        bench.elect();
        finish(bench);
    }
    bench.hand_over();
}

#[test]
fn a_set_is_out_of_use_when_the_sweep_of_its_last_coin_is_buried() {
    let mut bench = Bench::new(&[COIN; 50]);
    bench.unsweepable = Some(Epoch(0));
    bench.hand_over();
    bench.mine(BURIED_DEPTH - 2);
    assert_eq!(status(&bench).before, Epoch(0));
    bench.mine(1);
    let left = Sats(bench.coins_at(0).iter().sum()) + CONNECTOR;
    assert_eq!((status(&bench).before, status(&bench).except), (Epoch(1), vec![(Epoch(0), left)]));

    bench.unsweepable = None;
    bench.run(Millis(6_000));
    bench.mine(BURIED_DEPTH);
    assert_eq!(status(&bench).except, [(Epoch(0), CONNECTOR)]);

    for _ in 1..FORWARDING_SETS {
        bench.elect();
        finish(&mut bench);
    }
    bench.hand_over();
    bench.run(Millis(600));
    for _ in 1..BURIED_DEPTH {
        bench.mine(1);
        assert_eq!(status(&bench).except.first(), Some(&(Epoch(0), Sats::ZERO)));
    }
    bench.mine(1);
    assert!(status(&bench).is_out_of_use(Epoch(0)) && !status(&bench).is_out_of_use(Epoch(1)));
}

#[test]
fn a_set_is_not_safe_to_forget_while_a_sweep_that_was_kept_back_could_pay_it() {
    let mut bench = Bench::with_committee(&[8, 6, 4, 2, 1, 1, 1, 1], &[COIN; 100], COIN, Params::default());
    // The devices sign every payout and handover, but no honest coordinator's sweep of the first address.
    bench.unsweepable = Some(Epoch(0));
    hand_over_to(&mut bench, 4);
    let kept_back = most_expensive_sweeps(&bench, SpendPath::KeyPath).remove(0);
    hand_over_to(&mut bench, 0);
    bench.mine(BURIED_DEPTH);
    assert_eq!((bench.coins_at(1), status(&bench).before), (vec![], Epoch(2)));
    assert!(
        status(&bench).except.iter().any(|&(epoch, at_risk)| epoch == Epoch(1) && at_risk > Sats(89 * COIN))
    );

    bench.unsweepable = None;
    bench.run(Millis(8_000));
    finish(&mut bench);
    bench.mine(BURIED_DEPTH);
    let only_connectors = vec![(Epoch(0), CONNECTOR), (Epoch(1), CONNECTOR)];
    assert_eq!((status(&bench).before, status(&bench).except), (Epoch(2), only_connectors));
    assert!(bench.ledger.submit(kept_back).is_err());
    assert_eq!([0, 1].map(|epoch| bench.coins_at(epoch)), [[0; 0]; 2]);
}

/// Attestations name a block and no office, so the devices can seal the same blocks twice, and leave a set out for a node that is syncing.
#[test]
fn a_node_that_the_devices_have_shown_other_offices_calls_no_set_safe_to_forget() {
    let mut bench = Bench::new(&[COIN; 100]);
    bench.elect();
    finish(&mut bench);
    bench.unsweepable = Some(Epoch(1));
    bench.hand_over();
    let seated_the_second = bench.chain.sealed();
    bench.mine(BURIED_DEPTH);
    assert!(bench.coins_at(1).iter().sum::<u64>() > 80 * COIN && !status(&bench).is_out_of_use(Epoch(1)));
    bench.mute = devices(0..15);
    bench.elect();

    let mut misled = bench.network.chain();
    let blocks = (1..=bench.chain.tip().height.0).map(|height| bench.chain.block_at(Height(height)).unwrap());
    bench.network.feed(&mut misled, &Vec::from_iter(blocks));
    for block in [seated_the_second, bench.chain.sealed()] {
        misled.add_seal(bench.network.seal(&misled, block)).unwrap();
    }
    bench.chain = misled;
    bench.restart_all(|_| MemoryStore::shared());
    bench.run(Millis(1_000));

    assert_eq!(bench.witness().addresses().safe_to_forget(&bench.chain), None);
    assert_eq!(bench.witness().alarm(), Some(&Alarm::OfficeOffChain(Epoch(1))));
}

/// The devices can also seat another set in place of one that they leave out. The chain then has as many offices as the baton has had.
#[test]
fn a_set_that_awaits_reclaims_is_not_safe_to_forget_at_a_node_that_was_shown_another_in_its_place() {
    let mut bench = Bench::new(&[COIN; 3]);
    bench.elect();
    let first_seating = bench.chain.last_seal().unwrap().clone();
    finish(&mut bench);
    bench.grow(EPOCH_BLOCKS);
    let mut sealed = vec![bench.chain.deep()];
    for _ in 0..=FORWARDING_SETS {
        bench.elect();
        finish(&mut bench);
        sealed.push(bench.chain.sealed());
    }
    bench.mine(BURIED_DEPTH);
    assert!(status(&bench).is_out_of_use(Epoch(1)) && !status(&bench).contains(Epoch(1)));
    let end = status(&bench).awaiting_reclaims[&Epoch(0)];

    let blocks = (1..=bench.chain.tip().height.0).map(|height| bench.chain.block_at(Height(height)).unwrap());
    let blocks = Vec::from_iter(blocks);
    (bench.chain, bench.mute) = (bench.network.chain(), devices(0..15));
    bench.restart_all(|_| MemoryStore::shared());
    bench.network.feed(&mut bench.chain, &blocks);
    for block in sealed {
        bench.chain.add_seal(bench.network.seal(&bench.chain, block)).unwrap();
    }
    bench.run(Millis(1_000));

    assert_eq!(bench.chain.offices()[1].epoch(), Epoch(2));
    assert_eq!(bench.witness().addresses().safe_to_forget(&bench.chain), None);
    (bench.ledger.height()..end.0).for_each(|_| _ = bench.ledger.mine());
    bench.run(Millis(60_000));
    assert_eq!(bench.witness().addresses().safe_to_forget(&bench.chain), None);
    assert_eq!(bench.witness().alarm(), Some(&Alarm::OfficeOffChain(Epoch(1))));

    bench.chain.add_seal(first_seating).unwrap();
    bench.run(Millis(1_000));
    assert_eq!(bench.witness().alarm(), None);
    assert!(status(&bench).is_out_of_use(Epoch(1)) && !status(&bench).contains(Epoch(1)));
}

#[test]
fn a_seating_that_comes_after_the_baton_has_passed_it_changes_no_address_and_frees_no_keys() {
    let mut bench = Bench::new(&[COIN; 100]);
    bench.elect();
    finish(&mut bench);
    bench.grow(EPOCH_BLOCKS);
    let kept_back = bench.network.seal(&bench.chain, bench.chain.deep());
    bench.elect();
    finish(&mut bench);
    bench.unsweepable = Some(Epoch(3));
    for _ in 0..2 {
        bench.hand_over();
        bench.mine(BURIED_DEPTH);
    }
    let (before, mut addresses) = (status(&bench), bench.witness().addresses().of_offices(&bench.chain));
    assert!(before.except.iter().any(|&(epoch, at_risk)| epoch == Epoch(3) && at_risk > Sats(80 * COIN)));

    bench.chain.add_seal(kept_back).unwrap();
    assert_eq!(status(&bench), before);
    addresses.insert(2, (&vault::testing::derived(&bench.chain.offices()[2].signers)).into());

    for is_wiped in [false, true] {
        if is_wiped {
            bench.restart_all(|_| MemoryStore::shared());
        }
        bench.run(Millis(1_000));
        assert_eq!((bench.witness().alarm(), status(&bench)), (None, before.clone()));
        assert_eq!(bench.witness().addresses().of_offices(&bench.chain), addresses);
    }
    bench.hand_over();
    assert_eq!(bench.witness().addresses().home().unwrap().epoch(), Epoch(6));
}

/// A node shows a set's deposit addresses as soon as the handover to it is mined.
#[test]
fn a_set_that_a_reorg_makes_the_baton_skip_is_not_safe_to_forget_before_its_depositors_can_reclaim() {
    let mut bench = Bench::with_connector(&[COIN; 3]);
    bench.hand_over();
    assert!(bench.witness().deposits().forwarding(&bench.chain).any(|it| it.epoch() == Epoch(1)));
    bench.mute = devices(0..15);
    let deposit = pay(&mut bench, 1, 1, 400_000, Sats(256));
    bench.mine(1);
    bench.elect();

    bench.ledger.reorg(2).unwrap();
    bench.run(Millis(1_000));
    bench.ledger.mine_privately([bench.signed_for(Terms::Payout(bench.payout_terms())).unwrap()]);
    bench.mute.clear();
    bench.mine_slowly(2 * BURIED_DEPTH);

    assert!(matches!(state(&bench, &deposit), DepositState::AwaitingForward { .. }));
    assert!(bench.connector(1).is_none() && !status(&bench).is_out_of_use(Epoch(1)));
    assert!(!status(&bench).contains(Epoch(1)));
}

/// The baton names the same addresses in the same order, whichever of them it visits.
#[test]
fn an_honest_node_does_not_halt_when_it_lags_or_when_a_reorg_makes_the_baton_skip_sets() {
    let assert_no_alarm = |bench: &Bench| assert!(bench.nodes.values().all(|node| node.alarm().is_none()));
    let mut bench = Bench::new(&[COIN; 3]);
    let (start, mut seals) = (bench.ledger.height(), Vec::new());
    for epoch in 1..=3 {
        bench.hand_over();
        assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(epoch)));
        seals.push(bench.chain.last_seal().unwrap().clone());
    }
    bench.mute = devices(0..15);
    bench.ledger.reorg(bench.ledger.height() - start).unwrap();
    bench.run(Millis(1_000));
    assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(0)));
    bench.ledger.mine_privately([bench.signed_for(Terms::Payout(bench.payout_terms())).unwrap()]);
    bench.run(Millis(1_000));
    assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(3)));
    assert_no_alarm(&bench);

    let blocks = (1..=bench.chain.tip().height.0).map(|height| bench.chain.block_at(Height(height)).unwrap());
    let blocks = Vec::from_iter(blocks);
    bench.chain = bench.network.chain();
    bench.restart_all(|_| MemoryStore::shared());
    bench.network.feed(&mut bench.chain, &blocks);
    for seal in seals {
        bench.run(Millis(1_000));
        assert_eq!(bench.witness().addresses().safe_to_forget(&bench.chain), None);
        bench.chain.add_seal(seal).unwrap();
    }
    bench.run(Millis(1_000));
    assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(3)));
    assert_no_alarm(&bench);
}

/// The first set is out of use, and its members have not even waited to be told that they may delete their keys.
pub(crate) fn forget_the_first_set(bench: &mut Bench) {
    outlast_forwarding(bench);
    finish(bench);
    bench.mine(BURIED_DEPTH);
    assert!(bench.witness().addresses().safe_to_forget(&bench.chain).unwrap().is_out_of_use(Epoch(0)));
    bench.unsweepable = Some(Epoch(0));
}

fn with_a_forgotten_set(reserve: u64) -> Bench {
    let mut bench = Bench::with(&[COIN; 3], reserve, Params::default());
    forget_the_first_set(&mut bench);
    bench
}

#[test]
fn a_payment_to_a_forgotten_address_lets_nobody_burn_what_users_are_owed() {
    let mut bench = with_a_forgotten_set(100_000);
    bench.mute = devices(0..15);
    bench.send(&[bench.vault(0).output(Sats(COIN / 10))]);
    bench.mine(BURIED_DEPTH);
    bench.set_market(50);
    bench.save(&[50_000]);
    let terms = PayoutTerms { fee: Sats(4_500_000), ..bench.payout_terms() };
    assert_eq!(bench.signed_for(Terms::Payout(terms)), Err(policy::tx::refusal::Refusal::OverBudget));
}

#[test]
fn honest_signers_do_not_send_what_users_are_owed_to_a_forgotten_address() {
    let mut bench = with_a_forgotten_set(100_000);
    bench.send(&vec![bench.vault(0).output(Sats(20_000)); 99]);
    bench.mine_slowly(20);
    let (spendable, books) = (bench.coins_at(8).iter().sum::<u64>(), bench.balance());
    assert!(spendable >= books.owed.0, "{spendable} can be spent: {books:?}");
}

#[test]
fn a_payment_to_a_forgotten_address_holds_up_no_withdrawal_that_the_coins_at_home_cover() {
    let mut bench = with_a_forgotten_set(1_000_000);
    bench.send(&[bench.vault(0).output(Sats(COIN / 10))]);
    bench.mine(BURIED_DEPTH + 2);
    bench.save(&[bench.balance().owed.0 - 2_000_000]);
    bench.mine_slowly(20);
    assert_eq!(bench.paid().len(), 1, "{:?} with {:?} at home", bench.delay(), bench.coins_at(8));
}

#[test]
fn an_old_connector_is_swept_at_the_first_handover_even_without_the_signers_of_the_key_path() {
    let mut bench = Bench::new(&[COIN; 3]);
    bench.down = devices([0, 3, 5, 9]);
    outlast_forwarding(&mut bench);
    finish(&mut bench);
    bench.mine(BURIED_DEPTH);
    assert!(status(&bench).is_out_of_use(Epoch(0)), "{:?}", bench.coins_at(0));
}

/// The reserve is at its floor, and a handover has overtaken the operators' top-up. The devices sign no honest sweep of its address.
#[test]
fn a_set_is_not_safe_to_forget_while_a_top_ups_sweep_that_was_kept_back_could_pay_it() {
    let params = Params { reserve_target: Sats(4 * COIN), ..Params::default() };
    let mut bench = Bench::with(&[COIN; 3], COIN, params);
    bench.elect();
    finish(&mut bench);
    bench.unsweepable = Some(Epoch(0));
    bench.send(&[bench.vault(0).output(Sats(10 * COIN))]);
    bench.mine(BURIED_DEPTH);
    let kept_back = most_expensive_sweeps(&bench, SpendPath::KeyPath);

    // The operators pay again, after the next handover.
    bench.elect();
    finish(&mut bench);
    bench.send(&[bench.vault(2).output(Sats(10 * COIN))]);
    bench.mine(BURIED_DEPTH);
    outlast_forwarding(&mut bench);
    finish(&mut bench);
    (0..2 * vault::RECLAIM_AFTER_BLOCKS).for_each(|_| _ = bench.ledger.mine());
    bench.run(Millis(60_000));
    let is_safe = status(&bench).contains(Epoch(1));

    kept_back.into_iter().for_each(|sweep| _ = bench.ledger.submit(sweep));
    bench.ledger.mine();
    let arrived = bench.coins_at(1);
    assert!(!is_safe || arrived.is_empty(), "{arrived:?} reached a set that was safe to forget");
}
