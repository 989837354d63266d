//! A handover names every set that was elected on its way, since the devices can keep a seating back. Winners that never took office
//! cost the vault nothing for that.

use bitcoin::{Amount, TxOut};
use books::coins::FORWARDING_SETS;
use chain::{BURIED_DEPTH, SAVED_DEPTH, Seal};
use custody::Event;
use policy::tx::deposit::Deposit;
use policy::tx::payout::PayoutTerms;
use policy::tx::proposal::Terms;
use policy::view::announcement::Announcement;
use primitives::{Epoch, Height, Millis, Sats};
use store::MemoryStore;
use vault::{RECLAIM_AFTER_BLOCKS, Vault};

use crate::bench::{Bench, COIN, EPOCH_BLOCKS, STRANGER, devices};
use crate::forwarding::{LIMIT, pay, reclaim};
use crate::recovery::lose_a_deposit;
use crate::recycling::finish;

/// What becomes of the seal that seated the set which is passed over.
#[derive(Clone, Copy, PartialEq)]
enum Seating {
    TurnsUp,
    IsLost,
}

const EITHER_WAY: [Seating; 2] = [Seating::TurnsUp, Seating::IsLost];

#[test]
fn a_deposit_to_an_address_that_was_given_out_reaches_the_vault_although_its_set_is_then_passed_over() {
    (1..BURIED_DEPTH).for_each(|it| expect_a_deposit_to_outlast_a_handover_with(it, Seating::TurnsUp));
}

#[test]
fn a_deposit_reaches_the_vault_although_a_deep_reorg_undoes_the_handover_to_its_set() {
    EITHER_WAY.into_iter().for_each(|it| expect_a_deposit_to_outlast_a_handover_with(BURIED_DEPTH, it));
}

#[test]
fn a_small_one_waits_for_the_next_dust_budget() {
    let mut bench = with_a_handover_that_has(BURIED_DEPTH);
    bench.deposit(1, &chain::testing::device(20), 50_000);
    pass_over(&mut bench, BURIED_DEPTH, Seating::IsLost);
    assert_eq!(bench.witness().basalt().credits(), 0);

    bench.hand_over();
    bench.mine_slowly(BURIED_DEPTH);
    assert_eq!(bench.witness().basalt().credits(), 1);
}

#[test]
fn a_payment_to_a_deposit_address_is_forwarded_although_its_set_is_then_passed_over() {
    for seating in EITHER_WAY {
        let (mut bench, deposit) = with_a_deposit_address_that_is_passed_over(seating);
        crate::forwarding::mine(&mut bench, 2 * BURIED_DEPTH);
        assert!(bench.ledger.confirmed(&deposit.outpoint).is_none(), "the payment is never forwarded");
        assert_eq!(bench.witness().basalt().credits(), 1);
    }
}

#[test]
fn its_owner_can_reclaim_it() {
    let (mut bench, deposit) = with_a_deposit_address_that_is_passed_over(Seating::TurnsUp);
    (0..RECLAIM_AFTER_BLOCKS).for_each(|_| _ = bench.ledger.mine());
    bench.ledger.submit(reclaim(&bench, 1, 1, &deposit)).unwrap();
}

#[test]
fn a_top_up_to_an_address_that_was_given_out_reaches_the_reserve_although_a_set_is_then_passed_over() {
    (1..BURIED_DEPTH).for_each(|it| expect_a_top_up_to_outlast_a_handover_with(it, Seating::TurnsUp));
}

#[test]
fn a_top_up_reaches_the_reserve_although_a_deep_reorg_undoes_the_handover_to_its_set() {
    EITHER_WAY.into_iter().for_each(|it| expect_a_top_up_to_outlast_a_handover_with(BURIED_DEPTH, it));
}

/// A client asks where to pay when a handover has this many `confirmations`, and its set is then passed over.
fn expect_a_deposit_to_outlast_a_handover_with(confirmations: u32, seating: Seating) {
    let mut bench = with_a_handover_that_has(confirmations);
    let given_out = bench.witness().addresses().buried_home().unwrap().epoch();
    assert_eq!(given_out, Epoch((confirmations >= BURIED_DEPTH).into()));
    let deposit = bench.deposit(given_out.0 as usize, &chain::testing::device(20), COIN);
    pass_over(&mut bench, confirmations, seating);

    let mut blocks = (1..=bench.ledger.height()).map(|height| bench.ledger.block_at(height).unwrap());
    assert!(blocks.any(|block| block.txdata.iter().any(|tx| tx.compute_txid() == deposit.txid)));
    assert_eq!(
        bench.witness().basalt().credits(),
        1,
        "the deposit lies at an address that is not the vault's"
    );
}

/// The same for an operator, who asks again afterwards if it was told to wait.
fn expect_a_top_up_to_outlast_a_handover_with(confirmations: u32, seating: Seating) {
    let top_up = |bench: &mut Bench| {
        let output = bench.witness().addresses().home_for_top_ups()?.output(Sats(COIN));
        Some(bench.send(&[output]))
    };
    let mut bench = with_a_handover_that_has(confirmations);
    let paid = top_up(&mut bench);
    assert_eq!(paid.is_some(), confirmations >= BURIED_DEPTH);
    pass_over(&mut bench, confirmations, seating);
    let top_up = paid.or_else(|| top_up(&mut bench)).unwrap();
    bench.mine(1);
    assert!(bench.balance().reserve > Sats(COIN), "the top-up lies at an address that is not the vault's");
    assert!(paid.is_none() || bench.ledger.confirmed(&top_up).is_none(), "it has not been swept");
}

/// The payment was made when the handover had one confirmation.
fn with_a_deposit_address_that_is_passed_over(seating: Seating) -> (Bench, Deposit) {
    let mut bench = with_a_handover_that_has(1);
    let given_out = bench.witness().addresses().home().unwrap().epoch();
    let deposit = pay(&mut bench, given_out.0 as usize, 1, COIN, LIMIT);
    pass_over(&mut bench, 1, seating);
    let announcement = Announcement { epoch: given_out, deposit };
    bench.tell_all(|| Event::Announced(STRANGER, vec![announcement]));
    (bench, deposit)
}

fn with_a_handover_that_has(confirmations: u32) -> Bench {
    let mut bench = Bench::new(&[COIN; 3]);
    bench.hand_over();
    assert_eq!(bench.witness().addresses().home().unwrap().epoch(), Epoch(1));
    bench.mute = devices(0..15);
    bench.mine(confirmations - 1);
    bench
}

/// A reorg undoes that handover. The signers lose their disks, and the devices show them a seal that goes round its set.
fn pass_over(bench: &mut Bench, confirmations: u32, seating: Seating) {
    let kept_back = bench.chain.last_seal().unwrap().clone();
    bench.elect();

    let mut misled = bench.network.chain();
    bench.network.feed(&mut misled, &Vec::from_iter(bench.chain.blocks_from(Height(1))));
    misled.add_seal(bench.network.seal(&misled, bench.chain.sealed())).unwrap();
    bench.chain = misled;
    bench.ledger.reorg(confirmations).unwrap();
    bench.restart_all(|_| MemoryStore::shared());
    bench.run(Millis(1_000));
    bench.ledger.mine_privately([bench.signed_for(Terms::Payout(bench.payout_terms())).unwrap()]);
    if seating == Seating::TurnsUp {
        bench.chain.add_seal(kept_back).unwrap();
    }
    bench.mute.clear();
    bench.mine_slowly(2 * BURIED_DEPTH);

    assert_eq!(
        (bench.witness().addresses().home().unwrap().epoch(), bench.witness().alarm()),
        (Epoch(2), None)
    );
}

/// The baton goes past the winners of epoch 1, who sign nothing. Returns their vault, and a seating that the devices could have made.
fn with_a_lapsed_election() -> (Bench, Vault, Seal) {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.grow(EPOCH_BLOCKS + SAVED_DEPTH);
    let lapsed = vault::testing::derived(bench.chain.newest_election(bench.chain.tip()).unwrap());
    let seating = bench.network.seal(&bench.chain, bench.chain.deep());
    bench.unsweepable = Some(Epoch(1));
    bench.elect();
    bench.run(Millis(1_000));
    finish(&mut bench);
    assert!(
        bench.witness().addresses().is_vault((&lapsed).into()) && bench.chain.office_of(Epoch(1)).is_none()
    );
    (bench, lapsed, seating)
}

/// One hostile device asks for a connector for each.
#[test]
fn six_lapsed_elections_end_no_sets_forwarding_and_forward_as_long_as_the_set_before_them() {
    let mut bench = Bench::with_connector(&[COIN; 3]);
    bench.grow(6 * EPOCH_BLOCKS);
    bench.elect();
    bench.run(Millis(1_000));
    bench.mine(1);
    assert_eq!(
        (bench.chain.offices().len(), bench.witness().addresses().home().unwrap().epoch()),
        (2, Epoch(7))
    );
    bench.mute = devices(0..15);
    for epoch in 1..7 {
        let terms = PayoutTerms { connector_for: Some(Epoch(epoch)), ..bench.payout_terms() };
        bench.ledger.mine_privately([bench.signed_for(Terms::Payout(terms)).unwrap()]);
        bench.run(Millis(1_000));
    }
    assert!(
        bench.connector(0).is_some(),
        "the set that held the baton seven blocks ago has stopped forwarding"
    );

    bench.mute.clear();
    let forwarding =
        |bench: &Bench| (0..7).filter_map(|it| bench.witness().deposits().forwarding_set(Epoch(it))).count();
    for _ in 1..FORWARDING_SETS {
        assert_eq!(forwarding(&bench), 7);
        bench.elect();
        finish(&mut bench);
    }
    assert_eq!(forwarding(&bench), 0);
}

#[test]
fn a_node_gives_out_no_address_of_winners_that_never_took_office() {
    let (bench, ..) = with_a_lapsed_election();
    let forwarding = bench.witness().deposits().forwarding(&bench.chain).map(Vault::epoch);
    assert_eq!(Vec::from_iter(forwarding), [Epoch(0), Epoch(2)]);
}

#[test]
fn a_strangers_small_coins_at_their_address_draw_nothing_but_the_dust_budget() {
    let (mut bench, lapsed, _) = with_a_lapsed_election();
    let sent = |bench: &Bench| {
        let coins = bench.ledger.coins().into_iter().map(|(_, it)| &it.output);
        let there = coins.filter(|it| it.script_pubkey == *lapsed.script_pubkey());
        there.map(|it| it.value.to_sat()).sum::<u64>() - 99 * 20_000
    };
    bench.send(&vec![lapsed.output(Sats(20_000)); 99]);
    bench.mine_slowly(20);
    assert_eq!(sent(&bench), 0, "the reserve has sent fee outputs there");

    bench.hand_over();
    bench.mine_slowly(BURIED_DEPTH);
    assert!((1..=bench.chain.genesis().params.dust_budget.0).contains(&sent(&bench)));
}

#[test]
fn a_deposit_to_their_address_repays_no_advance_unless_they_turn_out_to_have_taken_office() {
    let (mut bench, lapsed, seating) = with_a_lapsed_election();
    lose_a_deposit(&mut bench, 3 * COIN);
    let before = bench.witness().reserve().loss(&bench.chain);
    let account = bench.chain.advances().next().unwrap().0;
    let memo = chain::deposit_memo(&[(account, Sats(4 * COIN))]);
    bench.send(&[lapsed.output(Sats(4 * COIN)), TxOut { value: Amount::ZERO, script_pubkey: memo }]);
    bench.mine(BURIED_DEPTH + 1);
    assert_eq!(
        bench.witness().reserve().loss(&bench.chain),
        before,
        "coins that nobody can move have covered the loss"
    );

    bench.chain.add_seal(seating).unwrap();
    bench.run(Millis(1_000));
    assert!(before > Sats::ZERO && bench.witness().reserve().loss(&bench.chain) == Sats::ZERO);
}

/// Under the rules of release 0.3.0, any device gets them a connector.
#[test]
fn a_gift_to_winners_that_never_took_office_does_not_pass_for_a_top_up() {
    let (mut bench, lapsed, _) = with_a_lapsed_election();
    let terms = PayoutTerms { connector_for: Some(Epoch(1)), ..bench.payout_terms() };
    bench.ledger.mine_privately([bench.signed_for(Terms::Payout(terms)).unwrap()]);
    bench.mine_slowly(2);
    assert!(
        bench
            .witness()
            .addresses()
            .statuses()
            .iter()
            .any(|it| it.epoch == Epoch(1) && !it.connectors.is_empty())
    );

    lose_a_deposit(&mut bench, 3 * COIN);
    let before = bench.witness().reserve().deficit(&bench.chain);
    bench.send(&[lapsed.output(Sats(3 * COIN))]);
    bench.mine(2 * BURIED_DEPTH);
    let recovery = bench.witness().recovery().unwrap();
    assert_eq!((recovery.awaits, recovery.deficit), (custody::Awaits::TopUp, before));
}

#[test]
fn a_payment_to_one_of_their_deposit_addresses_comes_in_by_a_joint_forward() {
    let (mut bench, lapsed, _) = with_a_lapsed_election();
    bench.unsweepable = None;
    let (account, amount) = (chain::testing::account(1).key(), Sats(50_000));
    let outpoint = bench.send(&[lapsed.deposit_address(account, LIMIT).output(amount)]);
    bench.mine(1);
    let deposit = Deposit { outpoint, amount, account, max_fee: LIMIT, customer: None };
    bench.tell_all(|| Event::Announced(STRANGER, vec![Announcement { epoch: Epoch(1), deposit }]));
    crate::forwarding::mine(&mut bench, 2);

    assert!(bench.ledger.coin(&outpoint).is_none());
    assert!(bench.witness().signing_sets(&bench.chain).any(|it| it.epoch() == Epoch(1)));
}

#[test]
fn signers_that_differ_on_their_seating_build_the_same_payout() {
    for sats in [20_000, COIN] {
        let (mut bench, lapsed, seating) = with_a_lapsed_election();
        bench.mute = devices(0..15);
        bench.send(&[lapsed.output(Sats(sats))]);
        bench.mine(1);
        bench.save(&[50_000]);
        let terms = PayoutTerms { connector_for: Some(Epoch(1)), ..bench.payout_terms() };
        let without = bench.signed_for(Terms::Payout(terms)).unwrap().compute_txid();
        bench.chain.add_seal(seating).unwrap();
        bench.run(Millis(1_000));
        assert_eq!(bench.signed_for(Terms::Payout(terms)).unwrap().compute_txid(), without);
    }
}
