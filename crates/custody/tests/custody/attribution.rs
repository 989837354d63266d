//! Whose a saved deposit was follows from the sealed blocks and its txid, whatever becomes of Basalt's branches and of any node's disk.

use bitcoin::{OutPoint, Transaction};
use chain::testing::{account, device, producer};
use chain::{BURIED_DEPTH, Sighting};
use deposits::status::deposits::{DepositState, DepositStatus};
use deposits::status::feed::{FeedItem, FeedPlace};
use policy::tx::deposit::Deposit;
use policy::tx::proposal::Terms;
use primitives::{Key, Millis, Sats};
use store::{MemoryStore, Store};
use vault::{RECLAIM_AFTER_BLOCKS, SpendPath};

use crate::bench::{Bench, COIN};
use crate::deposit_answers::{peer, statuses, upgrade_the_shop, wipe_the_shop, with_a_ripe_payment};
use crate::deposit_log::{of_sightings, offer, paid, seal_offers, tell_of};
use crate::feed::pay_as;
use crate::forwarding::{mine, most_expensive_forward, pay, reclaim, shop};

/// Whether the API would list the account's deposits.
pub(crate) fn may_answer(bench: &Bench, node: Key) -> bool {
    let (custody, owner) = (&bench.nodes[&node], account(1).key());
    custody.basalt().block() == Some(bench.ledger.tip())
        && custody.basalt().backs_credits(&bench.chain)
        && custody.deposits().has_judged_account(&bench.chain, owner)
        && !custody.deposits().lacks_one_of(owner)
}

/// As much of the feed as `node` gives now, and whether that is all.
pub(crate) fn feed_so_far(bench: &Bench, node: Key) -> (Vec<FeedItem>, bool) {
    let (mut items, mut from) = (Vec::new(), FeedPlace::default());
    while may_answer(bench, node) {
        let part = bench.nodes[&node].deposits().feed(&bench.chain, account(1).key(), from, 2);
        items.extend(part.items);
        if part.is_waiting || !part.has_more {
            return (items, !part.has_more);
        }
        from = part.next;
    }
    (items, false)
}

/// The whole feed, which must be the entries `before` a deep reorg, and then one for each of the `changes`: whether the credit counts.
fn feed_after(bench: &mut Bench, before: &[FeedItem], changes: &[bool]) -> Vec<FeedItem> {
    let feed = whole_feed(bench, shop());
    let later = feed.strip_prefix(before).expect("an entry has changed");
    let told = later.iter().map(|it| (it.outpoint, it.is_repeated, it.undone.is_none()));
    let due = changes.iter().map(|&counts| (before[0].outpoint, counts, counts));
    assert_eq!(Vec::from_iter(told), Vec::from_iter(due));
    feed
}

/// It asks again while the node is unsure, as a client does.
pub(crate) fn whole_feed(bench: &mut Bench, node: Key) -> Vec<FeedItem> {
    for _ in 0..50 {
        match feed_so_far(bench, node) {
            (items, true) => return items,
            (_, false) => bench.run(Millis(200)),
        }
    }
    panic!("the feed is stuck");
}

fn customers(bench: &mut Bench, node: Key) -> Vec<(bool, Option<u32>)> {
    whole_feed(bench, node).iter().map(|it| (it.is_attributed, it.customer)).collect()
}

pub(crate) fn entry(bench: &Bench, node: Key, outpoint: OutPoint) -> Option<DepositStatus> {
    bench.nodes[&node].deposits().of_output(&bench.chain, outpoint, account(1).key())
}

/// Does what the replicas do, until `to` wants nothing that `from` has.
pub(crate) fn send_undone_transactions(bench: &mut Bench, from: Key, to: Key) {
    let next = |bench: &Bench| {
        let wanted = bench.nodes[&to].deposits().wanted_transactions();
        wanted.into_iter().find_map(|txid| bench.nodes[&from].deposits().undone_transaction(txid))
    };
    while let Some(tx) = next(bench) {
        bench.nodes.get_mut(&to).unwrap().add_undone_transaction(&tx);
    }
}

/// A transaction that would replace the one of `outpoint`, which is in the mempool.
pub(crate) fn rival_of(bench: &Bench, outpoint: OutPoint) -> Transaction {
    let pending = bench.ledger.mempool().entries().find(|it| it.txid == outpoint.txid);
    basalt::faucet::double_spend(&pending.unwrap().tx)
}

/// What becomes of a payment that a deep reorg has undone.
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    MinedAgain,
    Replaced,
}

/// Customer 7's payment is saved, and then undone. It returns the feed and the entry from before the reorg.
fn with_an_undone_payment(fate: Fate, is_sighted: bool) -> (Bench, Deposit, Vec<FeedItem>, DepositStatus) {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let fork = bench.ledger.height();
    let deposit = pay_as(&mut bench, 7, 400_000);
    let rival = rival_of(&bench, deposit.outpoint);
    mine(&mut bench, 2 + BURIED_DEPTH);
    if is_sighted {
        bench.grow_with(of_sightings(&[paid(&bench, &deposit)]));
    }
    bench.save(&[]);
    let (feed, told) = (whole_feed(&mut bench, shop()), statuses(&bench, &deposit).remove(0));

    bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
    bench.ledger.mine_privately((fate == Fate::Replaced).then_some(rival));
    bench.mine(1);
    bench.save(&[]);
    assert!(matches!(statuses(&bench, &deposit)[0].state, DepositState::Kept { .. }));
    (bench, deposit, feed, told)
}

#[test]
fn the_signers_of_a_forward_name_its_customers_after_a_power_cut_and_the_loss_of_the_disk_that_knew_them() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposit = pay_as(&mut bench, 7, 400_000);
    mine(&mut bench, 1);
    assert_eq!(bench.mempool_len(), 1, "no forward was signed");
    bench.restart_all(MemoryStore::after_crash);
    wipe_the_shop(&mut bench);

    mine(&mut bench, 1 + BURIED_DEPTH);
    bench.save(&[]);
    assert!(statuses(&bench, &deposit)[0].is_provisional);
    seal_offers(&mut bench, peer());

    assert_eq!(customers(&mut bench, shop()), [(false, None), (true, Some(7))]);
    assert!(!statuses(&bench, &deposit)[0].is_provisional);
    mine(&mut bench, 1);
    assert!(bench.stores[&peer()].rows().iter().all(|(table, ..)| *table != "deposits/signed"));
}

/// No producer has heard of this payment. The sighting can still name its customer, and a final entry must never change.
#[test]
fn a_saved_payment_to_an_older_set_can_be_spent_at_once_and_is_final_with_its_sighting() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposit = pay_as(&mut bench, 7, 400_000);
    mine(&mut bench, 2 + BURIED_DEPTH);
    bench.save(&[]);
    let told = entry(&bench, shop(), deposit.outpoint).unwrap();
    let DepositState::Arrived { amount, .. } = told.state else { panic!("{told:?}") };
    assert!(told.is_provisional && bench.chain.last_sealed_credit().is_some());
    assert_eq!(bench.chain.account(account(1).key()).balance, amount);

    seal_offers(&mut bench, shop());
    bench.save(&[]);

    let sighted = entry(&bench, shop(), deposit.outpoint).unwrap();
    assert_eq!(sighted, DepositStatus { is_provisional: false, sighted_in: sighted.sighted_in, ..told });
    assert_eq!(customers(&mut bench, shop()).last(), Some(&(true, Some(7))));
}

/// The customer number is no part of the txid.
#[test]
fn a_coordinator_cannot_give_a_payment_to_another_customer_by_having_false_terms_signed() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.mute = crate::bench::devices(0..15);
    let deposit = pay_as(&mut bench, 7, 400_000);
    bench.mine(1);
    let truth = most_expensive_forward(&bench, 0, &[deposit], SpendPath::KeyPath);
    let truth = policy::tx::forward::ForwardTerms { fee: Sats(1_500), ..truth };
    let lie = policy::tx::forward::ForwardTerms {
        deposits: vec![Deposit { customer: Some(666), ..deposit }],
        ..truth
    };
    let forward = bench.signed_for(Terms::Forward(truth)).unwrap();
    let proposal =
        custody::testing::draft(bench.witness(), &bench.chain, Terms::Forward(lie)).unwrap().proposal;
    assert_eq!(proposal.txid, forward.compute_txid());
    bench.mute.clear();
    assert_eq!(bench.verdict(&proposal), Ok(()));

    bench.ledger.submit(forward).unwrap();
    bench.mine(1);
    bench.run(Millis(1_000));

    assert_eq!(offer(&mut bench, peer()).sightings, []);
    assert_eq!(entry(&bench, peer(), deposit.outpoint).unwrap().announcement, None);
}

#[test]
fn a_coordinator_that_makes_up_payments_has_a_signer_write_only_about_ten_forwards_a_second() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let (terms, member) = (vault::AddressTerms::plain(account(1).key(), Sats(30_000)), producer(0).key());
    for vout in 0..400 {
        let deposit = Deposit::new(OutPoint { vout, ..OutPoint::null() }, Sats(400_000), terms);
        let forward = most_expensive_forward(&bench, 0, &[deposit], crate::burning::BY_SCRIPT);
        let size =
            |terms| custody::testing::draft(bench.witness(), &bench.chain, Terms::Forward(terms)).unwrap();
        let fee = custody::testing::MARKET_RATE.fee_for(size(forward.clone()).load.size);
        let proposal = size(policy::tx::forward::ForwardTerms { fee, ..forward }).proposal;
        bench.post(device(0).key(), &[member], &cosign::protocol::message::Message::Proposal(proposal));
        if vout % 4 == 3 {
            bench.run(Millis(50));
        }
    }

    let rows = bench.stores[&member].rows();
    let (_, newest, _) = rows.iter().rfind(|(table, ..)| *table == "deposits/signed").unwrap();
    let written = u64::from_be_bytes(*newest.last_chunk().unwrap());
    assert!((20..80).contains(&written), "it wrote {written} in five seconds");
}

#[test]
fn a_forwarded_payment_that_every_node_has_forgotten_gets_its_customer_once_its_address_is_watched_again() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposit = pay_as(&mut bench, 7, 400_000);
    mine(&mut bench, 2 + BURIED_DEPTH);
    bench.save(&[]);
    bench.restart_all(|_| MemoryStore::shared());
    bench.run(Millis(2_000));

    for (customer, listed) in [(666, &[(false, None)][..]), (7, &[(false, None), (true, Some(7))])] {
        let terms = Deposit { customer: Some(customer), ..deposit }.terms();
        let vault = bench.vault(0);
        assert!(bench.nodes.get_mut(&shop()).unwrap().watch(&bench.chain, &vault, terms));
        // The watch is sealed first, and then the sighting that it leads to.
        seal_offers(&mut bench, shop());
        seal_offers(&mut bench, shop());
        assert_eq!(customers(&mut bench, peer()), listed);
    }
    assert!(!statuses(&bench, &deposit)[0].is_provisional);
}

/// The books then find it among the coins of the new address, and do not have its transaction.
#[test]
fn a_deposit_with_a_memo_keeps_what_it_paid_if_it_is_mined_again_before_the_handover_to_its_address() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let fork = bench.ledger.height();
    bench.hand_over();
    let deposit = bench.deposit(1, &account(1), 500_000);
    let payment = bench.ledger.mempool().entries().find(|it| it.txid == deposit.txid).unwrap().tx.clone();
    bench.mine(BURIED_DEPTH);
    bench.save(&[]);
    let feed = whole_feed(&mut bench, shop());
    assert_eq!(feed[0].paid, Some(Sats(500_000)));

    bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
    bench.ledger.mine_privately([(*payment).clone()]);
    bench.run(Millis(1_000));
    bench.save(&[]);
    bench.mine_slowly(2);

    assert!(matches!(
        entry(&bench, shop(), deposit).unwrap().state,
        DepositState::Kept { height: Some(_), .. }
    ));
    let feed = feed_after(&mut bench, &feed, &[false]);
    bench.keeps_stale_blocks = false;
    wipe_the_shop(&mut bench);
    assert_eq!(feed_so_far(&bench, shop()).0, feed);
    send_undone_transactions(&mut bench, peer(), shop());
    assert_eq!(whole_feed(&mut bench, shop()), feed);
}

/// No credit is undone, so a new node has no reason to read the stale blocks.
#[test]
fn a_wiped_node_knows_what_a_deposit_paid_that_a_reorg_put_ahead_of_the_handover_to_its_address() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let fork = bench.ledger.height();
    bench.hand_over();
    let deposit = bench.deposit(1, &account(1), 500_000);
    let payment = bench.ledger.transaction(&deposit.txid).unwrap().clone();
    bench.mine(1);

    bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
    bench.ledger.mine_privately([payment]);
    // The new handover posts another deposit fee than the one that this deposit pays.
    bench.set_market(50);
    bench.mine_slowly(2 * BURIED_DEPTH);
    bench.save(&[]);
    let feed = whole_feed(&mut bench, shop());
    assert_eq!(feed[0].paid, Some(Sats(500_000)));

    wipe_the_shop(&mut bench);
    assert_eq!(whole_feed(&mut bench, shop()), feed);
}

#[test]
fn the_upgrade_fills_in_what_a_deposit_paid_ahead_of_the_handover_to_its_address() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let (fork, paid) = (bench.ledger.height(), Sats(500_000));
    bench.hand_over();
    let deposit = bench.deposit(1, &account(1), paid.0);
    let payment = bench.ledger.transaction(&deposit.txid).unwrap().clone();
    bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
    bench.ledger.mine_privately([payment]);
    bench.mine_slowly(2 * BURIED_DEPTH);
    bench.save(&[]);
    assert_eq!(whole_feed(&mut bench, shop())[0].paid, Some(paid));

    // Release 0.2.0 stored `None` in the place of this `Some`.
    let (disk, some) = (&bench.stores[&shop()], [&[1][..], &paid.0.to_le_bytes()].concat());
    let (table, key, row) = disk.rows().into_iter().find(|it| it.0 == "deposits/arrivals").unwrap();
    let at = row.windows(some.len()).position(|it| it == some).unwrap();
    disk.put(table, key, Some([&row[..at], &[0], &row[at + some.len()..]].concat()));
    assert_eq!(entry(&bench, shop(), deposit).unwrap().paid, None);
    upgrade_the_shop(&mut bench, &[]);
    mine(&mut bench, 2);

    assert_eq!(whole_feed(&mut bench, shop())[0].paid, Some(paid), "the upgrade leaves it unknown");
}

#[test]
fn a_reclaimed_payment_is_provisional_while_it_shows_what_only_its_node_knows() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposit = pay(&mut bench, 0, 1, 400_000, Sats(256));
    (0..RECLAIM_AFTER_BLOCKS).for_each(|_| _ = bench.ledger.mine());
    bench.ledger.submit(reclaim(&bench, 0, 1, &deposit)).unwrap();
    bench.mine(BURIED_DEPTH);
    bench.run(Millis(10_000));
    let told = statuses(&bench, &deposit).remove(0);
    assert!(matches!(told.state, DepositState::Reclaimed { .. }) && told.is_provisional);

    seal_offers(&mut bench, shop());

    assert!(!statuses(&bench, &deposit)[0].is_provisional);
}

/// Only the shop knows the payment, and it is heard either just before the other nodes' entries become final, or after.
#[test]
fn a_late_sighting_changes_no_final_reclaim() {
    for is_in_time in [true, false] {
        let (mut bench, deposit) = with_a_ripe_payment();
        bench.save(&[]);
        bench.ledger.submit(reclaim(&bench, 0, 1, &deposit)).unwrap();
        bench.mine(BURIED_DEPTH);
        bench.run(Millis(10_000));
        assert!(entry(&bench, peer(), deposit.outpoint).unwrap().is_provisional);
        if is_in_time {
            seal_offers(&mut bench, shop());
        }
        bench.save(&[]);
        let told = entry(&bench, peer(), deposit.outpoint).unwrap();
        assert_eq!((told.is_provisional, told.paid.is_some()), (false, is_in_time));

        let sighting = paid(&bench, &deposit);
        tell_of(&mut bench, peer(), &[sighting]);
        assert_eq!(entry(&bench, peer(), deposit.outpoint).unwrap(), told);
        seal_offers(&mut bench, shop());
        for node in [peer(), shop()] {
            let listed = bench.nodes[&node].deposits().of_account(&bench.chain, deposit.account, None, 9).0;
            assert_eq!(listed, std::slice::from_ref(&told));
        }
    }
}

#[test]
fn a_deep_reorg_changes_no_entry_of_the_feed_nor_whose_a_deposit_was_even_at_a_node_with_an_empty_disk() {
    for (fate, changes) in [(Fate::MinedAgain, &[false, true][..]), (Fate::Replaced, &[false])] {
        let (mut bench, deposit, feed, before) = with_an_undone_payment(fate, true);
        mine(&mut bench, 4 + BURIED_DEPTH);
        seal_offers(&mut bench, shop());
        let feed = feed_after(&mut bench, &feed, changes);
        let told = statuses(&bench, &deposit).remove(0);
        let facts = |it: &DepositStatus| (it.announcement, it.paid, it.mined_at, it.is_provisional);
        assert_eq!(facts(&told), facts(&before));

        wipe_the_shop(&mut bench);

        assert_eq!(whole_feed(&mut bench, shop()), feed);
        let listed = bench.nodes[&shop()].deposits().of_account(&bench.chain, deposit.account, None, 10);
        assert_eq!(listed.0, [told]);
    }
}

#[test]
fn a_node_whose_server_lacks_an_undone_payment_is_unsure_whose_it_was_until_a_peer_sends_it() {
    let (mut bench, deposit, feed, _) = with_an_undone_payment(Fate::Replaced, true);
    let DepositState::Kept { output, .. } = statuses(&bench, &deposit)[0].state else { panic!() };
    bench.keeps_stale_blocks = false;
    wipe_the_shop(&mut bench);
    let forward = bench.nodes[&peer()].deposits().undone_transaction(output.txid).unwrap();
    bench.nodes.get_mut(&shop()).unwrap().add_undone_transaction(&forward);
    for _ in 0..3 {
        assert!(may_answer(&bench, shop()) && statuses(&bench, &deposit)[0].is_unsure);
        assert_eq!(feed_so_far(&bench, shop()), (vec![], false));
        bench.run(Millis(1_000));
    }

    send_undone_transactions(&mut bench, peer(), shop());

    feed_after(&mut bench, &feed, &[false]);
}

#[test]
fn a_payment_that_is_replaced_before_any_block_has_sighted_it_still_gets_its_customer() {
    let (mut bench, deposit, ..) = with_an_undone_payment(Fate::Replaced, false);
    let miner = producer(2).key();
    bench.restart(producer(2), MemoryStore::shared());
    bench.run(Millis(2_000));
    let [truth] = offer(&mut bench, shop()).sightings[..] else { panic!("it is not offered") };

    tell_of(&mut bench, miner, &[Sighting { customer: Some(666), ..truth }]);
    assert_eq!(offer(&mut bench, miner).sightings, []);
    tell_of(&mut bench, miner, &[truth]);
    seal_offers(&mut bench, miner);

    assert_eq!(customers(&mut bench, shop()), [(false, None), (false, None), (true, Some(7)), (false, None)]);
    assert!(whole_feed(&mut bench, shop()).iter().skip(1).step_by(2).all(|it| it.undone.is_some()));
    assert!(!statuses(&bench, &deposit)[0].is_provisional);
    assert_eq!(offer(&mut bench, shop()).sightings, []);
}

/// The only true sighting names a block that a reorg of one has replaced, and every node that saw that block has lost its disk.
#[test]
fn a_node_finds_a_payment_by_its_txid_if_no_sighting_names_its_block() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposit = pay_as(&mut bench, 7, 400_000);
    bench.mine(1);
    let truth = paid(&bench, &deposit);
    bench.grow_with(of_sightings(&[Sighting { customer: Some(666), ..truth }, truth]));
    bench.ledger.reorg(1).unwrap();
    mine(&mut bench, 3 + BURIED_DEPTH);
    bench.save(&[]);
    assert_eq!(customers(&mut bench, shop()), [(true, Some(7))]);

    bench.restart_all(|_| MemoryStore::shared());
    bench.run(Millis(2_000));

    assert_eq!(customers(&mut bench, shop()), [(true, Some(7))]);
    seal_offers(&mut bench, shop());
    assert!(!entry(&bench, peer(), deposit.outpoint).unwrap().is_provisional);
    assert_eq!(customers(&mut bench, peer()), [(true, Some(7))]);
}

#[test]
fn a_deposit_with_a_memo_stays_in_a_new_nodes_feed_although_it_was_mined_again_at_a_fee_that_took_it_all() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let fork = bench.ledger.height();
    let deposit = bench.deposit(0, &account(1), 1_500);
    mine(&mut bench, 1 + BURIED_DEPTH);
    bench.save(&[]);
    let feed = whole_feed(&mut bench, shop());

    bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
    bench.set_market(60);
    bench.save(&[]);
    let payment = bench.ledger.mempool().entries().find(|it| it.txid == deposit.txid).unwrap().tx.clone();
    for _ in 0..40 {
        bench.save(&[100_000]);
        bench.mine_slowly(1);
        if bench.deposit_fee().0 > 1_500 {
            break;
        }
    }
    assert!(bench.deposit_fee().0 > 1_500 && bench.ledger.locate(&deposit.txid).is_none());
    bench.ledger.mine_privately([(*payment).clone()]);
    wipe_the_shop(&mut bench);

    assert_eq!(feed_after(&mut bench, &feed, &[false]).len(), 2);
}

#[test]
fn the_feed_lists_what_a_second_credit_adds_once_others_have_repaid_the_advance() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let (fork, undone) = (bench.ledger.height(), bench.deposit(0, &account(1), 500_000));
    let payment = bench.ledger.mempool().entries().next().unwrap().tx.clone();
    let other = bench.deposit(0, &account(1), 900_000);
    let repayment = bench.ledger.mempool().entries().find(|it| it.txid == other.txid).unwrap().tx.clone();
    bench.ledger.clear_mempool();
    let save = |bench: &mut Bench, tx: &Transaction| {
        bench.ledger.submit(tx.clone()).unwrap();
        bench.mine(BURIED_DEPTH);
        bench.save(&[]);
    };
    save(&mut bench, &payment);
    bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
    bench.ledger.clear_mempool();
    bench.mine(1);
    bench.save(&[]);

    save(&mut bench, &repayment);
    save(&mut bench, &payment);

    let feed = whole_feed(&mut bench, shop());
    let listed = Vec::from_iter(feed.iter().map(|it| (it.outpoint, it.undone.is_some(), it.is_repeated)));
    assert_eq!(
        listed,
        [(undone, false, false), (undone, true, false), (other, false, false), (undone, false, true)]
    );
    let gained: Sats = feed.iter().map(|it| it.amount.saturating_sub(it.repaid)).sum();
    assert_eq!(gained, bench.chain.account(account(1).key()).balance);
    wipe_the_shop(&mut bench);
    assert_eq!(whole_feed(&mut bench, shop()), feed);
}

/// Release 0.2.0 had no claims, and a node that had missed a deep reorg wrote no row for a sighting that followed an undone credit.
#[test]
fn the_migration_mends_a_feed_of_the_last_release_and_keeps_its_cursors() {
    let (mut bench, _, early, _) = with_an_undone_payment(Fate::MinedAgain, false);
    seal_offers(&mut bench, shop());
    let feed = whole_feed(&mut bench, shop());
    assert_eq!(customers(&mut bench, shop()), [(false, None), (false, None), (true, Some(7)), (false, None)]);
    let disk = MemoryStore::shared();
    let is_sighting = |key: &[u8]| key[32..40] == feed[2].next.height.0.to_be_bytes();
    for (table, key, value) in bench.stores[&peer()].rows() {
        if table != "deposits/claims" && !(table == "deposits/feed" && is_sighting(&key)) {
            disk.put(table, key, Some(value));
        }
    }

    upgrade::from_0_2_0::migrate(&*disk);
    bench.restart(device(7), disk);
    let rest =
        |bench: &Bench| bench.witness().deposits().feed(&bench.chain, account(1).key(), early[0].next, 9);
    assert!(rest(&bench).is_waiting && rest(&bench).next == early[0].next);

    assert_eq!(whole_feed(&mut bench, peer()), feed);
    assert_eq!(rest(&bench).items, feed[1..]);
}
