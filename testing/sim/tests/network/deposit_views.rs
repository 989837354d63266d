//! A node that has joined by snapshot, prunes or has stopped pruning says the same of deposits as an archive, or that it cannot tell.

mod seeded;
mod shop;

use bitcoin::TxOut;
use deposits::status::deposits::{DepositState, forwards};
use deposits::status::feed::FeedPlace;
use primitives::{BasaltHeight, Sats};
use sim::{HostId, Operators, Topology};
use store::{MemoryStore, Store};
use vault::RECLAIM_AFTER_BLOCKS;

use self::shop::{ARCHIVE, COIN, Shop, owner, reader};
use crate::joining::{follower, topology};
use crate::{chain, run_while, seconds};

/// So deep that no block is deleted by its age.
const NEVER: u32 = 5_000;

fn shop() -> (Shop, HostId) {
    let shop = Shop::open(2, 0);
    let host = follower(&shop.trial.cluster);
    (shop, host)
}

#[test]
fn a_late_watch_does_not_bring_back_a_payment_that_was_forwarded_before_the_snapshot() {
    let (mut shop, host) = shop();
    let [known, unknown] = [1, 2].map(|customer| shop.address(0, customer));
    shop.watch(&known);
    let txid = shop.pay(&[&known, &unknown], COIN);
    shop.await_saved(txid);
    shop.trial.cluster.prune(host, Some(NEVER));
    shop.join(host);

    shop.offer_watch(&unknown);

    run_while(&mut shop.trial.cluster, seconds(10), |cluster| {
        let told = reader(cluster, host).map(|it| it.of_transaction(txid)).unwrap_or_default();
        told.iter().all(|it| it.outpoint.vout == 1)
    });
    shop.compare(host);
}

#[test]
fn a_deposit_that_still_waited_in_the_vault_at_the_snapshot_is_shown_and_then_streamed_once() {
    let (mut shop, host) = shop();
    let to_vault = shop.address(0, 1).vault.output(COIN);
    let memo = TxOut { value: Sats::ZERO.into(), script_pubkey: chain::deposit_memo(&[(owner(), COIN)]) };
    let (_, reward) = shop.trial.cluster.mine_paying(&[to_vault, memo]).unwrap();
    shop.txids.push(reward.txid);
    shop.join(host);

    shop.compare(host);
    let (now, cluster) = (BasaltHeight(shop.trial.cluster.ledger().height()), &shop.trial.cluster);
    let sealed = chain(cluster, host).sealed().height;
    let (waiting, opened) =
        reader(cluster, host).map(|it| (it.of_transaction(reward.txid), it.log_place(sealed, now))).unwrap();
    assert!(matches!(waiting[0].state, DepositState::Arrived { credit: None, .. }), "{waiting:?}");

    shop.hurry(basalt::COINBASE_MATURITY);
    shop.await_saved(reward.txid);
    shop.compare(host);
    let reader = reader(&shop.trial.cluster, host).unwrap();
    let told = reader.saved_since(owner(), opened, 10);
    assert_eq!(told.deposits, reader.of_transaction(reward.txid));
    assert_eq!(reader.saved_since(owner(), told.next, 10).deposits, []);
}

/// A stream first sends the withdrawals that its reader has missed, which can take minutes.
#[test]
fn a_stream_reports_a_deposit_that_is_saved_between_its_opening_and_its_first_look_at_deposits() {
    let (mut shop, host) = shop();
    let to = shop.address(0, 1);
    shop.watch(&to);
    let txid = shop.pay(&[&to], COIN);
    let opened_at = chain(&shop.trial.cluster, host).sealed().height;

    shop.await_saved(txid);
    shop.compare(host);

    let (cluster, above_it) = (&shop.trial.cluster, BasaltHeight(shop.trial.cluster.ledger().height()));
    let reader = reader(cluster, host).unwrap();
    let told = |opened_at| reader.saved_since(owner(), reader.log_place(opened_at, above_it), 10).deposits;
    assert_eq!(told(opened_at), reader.of_transaction(txid));
    assert_eq!(told(chain(cluster, host).sealed().height), []);
}

#[test]
fn a_node_that_was_stopped_for_over_a_week_finds_a_payment_from_its_first_day_away() {
    let (mut shop, host) = shop();
    shop.trial.cluster.forbid_joining(host);
    shop.trial.cluster.crash(host);
    let stuck = shop.address(0, 1).with_no_room_for_a_fee();
    shop.watch(&stuck);
    let txid = shop.pay(&[&stuck], COIN);
    shop.hurry(u32::from(RECLAIM_AFTER_BLOCKS) + 100);

    shop.trial.cluster.start(host);

    shop.compare(host);
    let told = reader(&shop.trial.cluster, host).unwrap().of_transaction(txid);
    assert!(matches!(told[0].state, DepositState::NotForwarded { .. }));
}

#[test]
fn a_joined_node_knows_that_it_lacks_the_addresses_of_a_set_that_had_retired() {
    let (mut shop, host) = shop();
    let old = shop.address(0, 1);
    shop.watch(&old);
    let address = books::coins::Address(old.vault.deposit_addresses().output_key(old.terms));
    let view = |shop: &Shop, host| {
        let deposits = shop.trial.cluster.replica(host).unwrap().custody().deposits();
        (deposits.watched(address).is_some(), deposits.may_lack_retired_watches())
    };
    shop.join(host);
    shop.compare(host);
    assert_eq!(view(&shop, host), (true, false));

    shop.until("the set has stopped forwarding", |it| {
        let replica = it.replica(ARCHIVE).unwrap();
        let reader = reader(it, ARCHIVE);
        reader.is_some_and(|it| !forwards(replica.chain(), it.books, old.vault.epoch()))
    });
    shop.hurry(2 * u32::from(RECLAIM_AFTER_BLOCKS) + 100);
    shop.join(host);

    shop.compare(host);
    assert_eq!([ARCHIVE, host].map(|it| view(&shop, it)), [(true, false), (false, true)]);
}

/// Each payment to the older set waits for a sweep, so some reach the vault in a pruned block and are credited in a later one.
#[test]
fn a_node_that_has_stopped_pruning_lists_every_deposit() {
    let (mut shop, host) = shop();
    let (old, stuck) = (shop.address(0, 1), shop.address(0, 2).with_no_room_for_a_fee());
    shop.watch(&old);
    shop.watch(&stuck);
    shop.pay(&[&stuck], COIN);
    shop.trial.cluster.prune(host, Some(12));
    let spans_the_line = |shop: &Shop| {
        let (own, all) = (chain(&shop.trial.cluster, host), reader(&shop.trial.cluster, ARCHIVE).unwrap());
        let kept = FeedPlace { height: own.first_height().next(), ..FeedPlace::default() };
        let first = all.feed(owner(), kept, 1).items.pop().and_then(|it| all.of_output(it.outpoint, owner()));
        first.is_some_and(|it| it.mined_at <= own.pruned_basalt_height())
    };
    while !spans_the_line(&shop) {
        assert!(shop.txids.len() < 200, "no deposit was credited across the pruned block");
        shop.pay(&[&old], COIN);
        shop.wait(seconds(1));
    }
    shop.compare(host);
    shop.sync(host);

    shop.trial.cluster.prune(host, None);

    shop.compare(host);
}

#[test]
fn a_deposit_that_was_mined_again_is_saved_at_a_node_that_keeps_only_its_second_credit() {
    // The epochs are longer, so that the address's set outlasts the recovery and the join.
    let epoch_blocks = 2 * topology().epoch_blocks;
    let mut shop = Shop::on(Topology { followers: 2, epoch_blocks, ..topology() }, 0);
    let host = follower(&shop.trial.cluster);
    let to = shop.address(0, 7);
    shop.watch(&to);
    let fork = shop.trial.cluster.ledger().height();
    let txid = shop.pay(&[&to], COIN);
    let payment = shop.trial.cluster.ledger().transaction(&txid).unwrap().clone();
    shop.await_saved(txid);
    shop.trial.operators = Some(Operators::default());
    shop.trial.cluster.reorg_basalt(shop.trial.cluster.ledger().height() - fork);
    shop.trial.cluster.clear_mempool();
    shop.until("the credit is undone", |it| chain(it, ARCHIVE).has_undone_any_credit());
    shop.trial.cluster.prune(host, Some(NEVER));
    shop.join(host);
    let oldest = shop.address(books::coins::FORWARDING_SETS, 7).vault.epoch();
    assert!(oldest <= to.vault.epoch(), "the set has stopped forwarding");

    shop.trial.cluster.broadcast(payment).unwrap();
    shop.until("it is credited again", |it| chain(it, ARCHIVE).sealed_advance(owner()) == Sats::ZERO);

    shop.compare(host);
    let reader = reader(&shop.trial.cluster, host).unwrap();
    assert!(matches!(reader.of_transaction(txid)[0].state, DepositState::Saved { .. }));
    assert_eq!(reader.pending(owner(), None, 10).0, []);
}

#[test]
fn a_wiped_node_finds_a_payment_that_can_be_reclaimed_whether_it_joins_or_replays() {
    let (mut shop, host) = shop();
    let stuck = shop.address(0, 1).with_no_room_for_a_fee();
    shop.watch(&stuck);
    let txid = shop.pay(&[&stuck], COIN);
    shop.hurry(u32::from(RECLAIM_AFTER_BLOCKS) + 100);

    shop.join(host);
    shop.compare(host);

    shop.trial.cluster.swap_disk(host, &MemoryStore::default());
    shop.trial.cluster.forbid_joining(host);
    shop.trial.cluster.start(host);
    shop.compare(host);
    let told = reader(&shop.trial.cluster, host).unwrap().of_transaction(txid);
    assert!(matches!(told[0].state, DepositState::NotForwarded { .. }));
}

#[test]
fn a_list_does_not_end_while_the_server_lacks_blocks_that_may_hold_a_payment() {
    let (mut shop, host) = shop();
    let stuck = shop.address(0, 1).with_no_room_for_a_fee();
    shop.watch(&stuck);
    shop.pay(&[&stuck], COIN);
    shop.hurry(10);
    let first_kept = BasaltHeight(shop.trial.cluster.ledger().height() + 1);
    shop.wait(seconds(30));
    shop.trial.cluster.prune_server(host, first_kept);
    shop.join(host);

    let told = shop.answers(host);
    assert!(told.listed.is_empty() && told.is_cut_short, "{told:?}");

    shop.trial.cluster.prune_server(host, BasaltHeight::ZERO);
    shop.wait(seconds(35));
    shop.compare(host);
}

/// That release had a payment's row with its spend and no arrival, which it read as a theft, and had pruned the rows of lists.
#[test]
fn the_wrong_rows_of_release_0_4_0_are_never_shown_and_are_mended() {
    let (mut shop, host) = shop();
    let (to, stuck) = (shop.address(0, 1), shop.address(0, 2).with_no_room_for_a_fee());
    shop.watch(&to);
    shop.watch(&stuck);
    let txid = shop.pay(&[&to, &stuck], COIN);
    shop.await_saved(txid);
    shop.trial.cluster.prune(host, Some(NEVER));
    shop.join(host);
    shop.until("it has searched", |it| {
        reader(it, host).is_some_and(|it| !it.of_transaction(txid).is_empty())
    });
    shop.sync(host);

    let (cluster, disk) = (&mut shop.trial.cluster, MemoryStore::default());
    let lacking = ["deposits/spends", "deposits/unbooked", "deposits/rewinds-read", "deposits/by-account"];
    let own = cluster.backup(host).rows().into_iter().filter(|(table, ..)| !lacking.contains(table));
    let spent = cluster
        .backup(ARCHIVE)
        .rows()
        .into_iter()
        .filter(|(table, ..)| ["deposits/payments", "deposits/uncredited"].contains(table));
    own.chain(spent).for_each(|(table, key, value)| disk.put(table, key, Some(value)));
    disk.sync().unwrap();
    cluster.swap_disk(host, &disk);
    cluster.start(host);

    run_while(cluster, seconds(5), |cluster| {
        let told = reader(cluster, host).map(|it| it.of_transaction(txid)).unwrap_or_default();
        told.iter().all(|it| it.outpoint.vout == 1)
    });
    cluster.prune(host, None);
    shop.compare(host);
}
