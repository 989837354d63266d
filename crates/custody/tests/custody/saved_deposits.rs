//! A deposit to a set that was elected under version 3 of the rules is final exactly when its credit is sealed.

use bitcoin::OutPoint;
use chain::testing::account;
use chain::{BURIED_DEPTH, Rules, Sighting};
use deposits::status::deposits::{DepositState, DepositStatus, Reader};
use deposits::status::deposits_list::Payee;
use deposits::status::feed::{FeedItem, FeedPlace, Undone};
use deposits::watchlist::Watched;
use policy::tx::deposit::Deposit;
use primitives::{BasaltHeight, Epoch, Key, Millis, Sats};
use store::{MemoryStore, Store};
use vault::RECLAIM_AFTER_BLOCKS;

use crate::attribution::whole_feed;
use crate::bench::{Bench, COIN};
use crate::deposit_answers::{peer, wipe_the_shop};
use crate::deposit_log::{customer, of_sightings, offer, paid, seal_offers};
use crate::deposits::amend_the_rules;
use crate::forwarding::{LIMIT, mine, pay_to, shop};

/// The last set that the network elects before its amendment, and the first after it.
const OLD_SET: usize = 1;
const NEW_SET: usize = 2;

fn amend(bench: &mut Bench) {
    amend_the_rules(bench, Rules::THIRD);
    bench.hand_over();
    bench.run(Millis(4_000));
}

fn amended() -> Bench {
    let mut bench = Bench::new(&[COIN; 5]);
    amend(&mut bench);
    bench
}

fn owner() -> Key {
    account(1).key()
}

fn reader(bench: &Bench, node: Key) -> Reader<'_> {
    bench.nodes[&node].deposits().reader(&bench.chain).unwrap()
}

/// What the API would say of it.
fn entry(bench: &Bench, node: Key, deposit: &Deposit) -> Option<DepositStatus> {
    let (reader, txid) = (reader(bench, node), deposit.outpoint.txid);
    let mut found = reader.of_transaction(txid);
    reader.check_transaction(txid, &found).unwrap();
    found.pop()
}

fn feed_from(bench: &Bench, node: Key, mut from: FeedPlace, limit: usize) -> Vec<FeedItem> {
    let (reader, mut items) = (reader(bench, node), Vec::new());
    loop {
        reader.check_feed(owner(), from.height).unwrap();
        let part = reader.feed(owner(), from, limit);
        assert!(part.items.len() <= limit && !part.is_waiting);
        items.extend(part.items);
        if !part.has_more {
            return items;
        }
        from = part.next;
    }
}

fn feed(bench: &Bench, node: Key) -> Vec<FeedItem> {
    feed_from(bench, node, FeedPlace::default(), 100)
}

/// It reads one entry at a time.
fn listed(bench: &Bench, node: Key, payee: Payee) -> Vec<OutPoint> {
    let page = |from| reader(bench, node).list(payee, from, 1);
    let pages = std::iter::successors(Some(page(None)), |(_, next)| Some(page(Some((*next)?))));
    pages.flat_map(|(deposits, _)| deposits).map(|it| it.outpoint).collect()
}

/// A payment to an older set is swept too.
fn save(bench: &mut Bench) {
    mine(bench, 4 + BURIED_DEPTH);
    bench.save(&[]);
}

#[test]
fn an_entry_is_provisional_until_its_credit_is_sealed_and_then_the_same_at_every_node() {
    let mut bench = amended();
    let deposit = pay_to(&mut bench, NEW_SET, customer(7), 400_000);
    bench.down.insert(peer());
    for _ in 0..2 + BURIED_DEPTH {
        mine(&mut bench, 1);
        assert!(entry(&bench, shop(), &deposit).unwrap().is_provisional);
        assert_eq!(offer(&mut bench, shop()).sightings, []);
    }
    bench.record(&[]);
    bench.run(Millis(100));
    assert!(entry(&bench, shop(), &deposit).unwrap().is_provisional, "its block is not sealed");

    bench.save(&[]);

    let saved = entry(&bench, shop(), &deposit).unwrap();
    assert!(!saved.is_provisional && matches!(saved.state, DepositState::Saved { .. }));
    assert_eq!(saved.announcement.map(|it| (it.epoch, it.deposit)), Some((Epoch(2), deposit)));
    assert_eq!(reader(&bench, shop()).pending(owner(), None, 10).0, []);
    // No watch was ever recorded, and no old block can be read again.
    (bench.fails_old_blocks, bench.keeps_stale_blocks) = (true, false);
    wipe_the_shop(&mut bench);
    assert_eq!(
        [shop(), peer()].map(|node| entry(&bench, node, &deposit)),
        [Some(saved.clone()), Some(saved)]
    );
    assert_eq!(Vec::from_iter(feed(&bench, shop()).iter().map(|it| it.customer)), [Some(7)]);
}

#[test]
fn a_reorg_of_a_saved_deposit_neither_changes_nor_withholds_its_entry() {
    let mut bench = amended();
    let fork = bench.ledger.height();
    let deposit = pay_to(&mut bench, NEW_SET, customer(7), 400_000);
    save(&mut bench);
    let said = |bench: &Bench| (entry(bench, shop(), &deposit), feed(bench, shop()));
    let before = said(&bench);

    bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
    bench.run(Millis(1_000));

    assert!(!bench.nodes[&shop()].basalt().backs_credits(&bench.chain));
    assert_eq!((before.1.len(), said(&bench)), (1, before));
}

#[test]
fn a_saved_entry_stays_as_it_was_when_basalt_returns_to_its_block_and_the_same_credit_is_made_again() {
    let mut bench = amended();
    let fork = bench.ledger.height();
    let deposit = pay_to(&mut bench, NEW_SET, customer(7), 400_000);
    save(&mut bench);
    let (first_branch, said) = (bench.ledger.clone(), entry(&bench, shop(), &deposit).unwrap());
    bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
    bench.run(Millis(1_000));
    bench.save(&[]);
    bench.ledger = first_branch;
    save(&mut bench);
    let items = feed(&bench, shop());

    wipe_the_shop(&mut bench);

    let repaid = Vec::from_iter(items.iter().map(|it| (it.undone.is_some(), it.is_repeated, it.repaid)));
    assert_eq!(
        repaid,
        [(false, false, Sats::ZERO), (true, false, Sats::ZERO), (false, true, items[0].amount)]
    );
    assert_eq!(feed(&bench, shop()), items);
    assert_eq!(entry(&bench, shop(), &deposit), Some(said));
}

#[test]
fn one_feed_has_the_payments_to_older_and_newer_sets_and_every_cursor_stays_good() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    pay_to(&mut bench, 0, customer(1), 400_000);
    mine(&mut bench, 1);
    seal_offers(&mut bench, shop());
    save(&mut bench);
    let before = feed(&bench, shop());
    amend(&mut bench);

    // The credit of the older set's payment comes before its sighting, and newer ones come around both.
    for (set, number) in [(OLD_SET, 2), (NEW_SET, 3), (NEW_SET, 4)] {
        pay_to(&mut bench, set, customer(number), 400_000);
    }
    save(&mut bench);
    bench.hand_over();
    save(&mut bench);
    seal_offers(&mut bench, shop());
    pay_to(&mut bench, NEW_SET + 1, customer(5), 400_000);
    save(&mut bench);

    let items = feed(&bench, shop());
    let customers = Vec::from_iter(items.iter().map(|it| it.customer));
    assert!(
        matches!(customers[..], [Some(1), Some(3 | 4), Some(3 | 4), None, Some(2), Some(5)]),
        "{customers:?}"
    );
    assert_eq!(items[..1], before);
    wipe_the_shop(&mut bench);
    for (node, limit) in [(shop(), 1), (shop(), 2), (peer(), 100)] {
        assert_eq!(feed_from(&bench, node, FeedPlace::default(), limit), items);
        for (read, item) in (1..).zip(&items) {
            assert_eq!(feed_from(&bench, node, item.next, limit), items[read..]);
        }
    }
}

/// Seals a miner's claim that `deposit` has paid the first set.
fn make_up_a_sighting(bench: &mut Bench, deposit: &Deposit) {
    let lie = Sighting { height: BasaltHeight(1), ..paid(bench, deposit) };
    bench.grow_with(of_sightings(&[lie]));
    bench.save(&[]);
    bench.run(Millis(2_000));
}

#[test]
fn a_made_up_sighting_of_a_newer_sets_payment_does_not_stop_the_feed() {
    let mut bench = amended();
    let [_, new] = [OLD_SET, NEW_SET].map(|set| pay_to(&mut bench, set, customer(7), 400_000));
    mine(&mut bench, 1);
    seal_offers(&mut bench, shop());
    save(&mut bench);
    bench.hand_over();
    save(&mut bench);
    let before = feed(&bench, shop());

    make_up_a_sighting(&mut bench, &new);

    assert_eq!((before.len(), feed(&bench, shop())), (2, before));
}

/// A node that has started from a snapshot can never judge one.
#[test]
fn a_sighting_that_cannot_be_judged_holds_up_no_feed_of_an_account_without_an_older_sets_credit() {
    let mut bench = amended();
    let deposit = pay_to(&mut bench, NEW_SET, customer(7), 400_000);
    save(&mut bench);
    bench.fails_old_blocks = true;

    make_up_a_sighting(&mut bench, &deposit);

    assert!(reader(&bench, shop()).check_account(owner()).is_err());
    assert_eq!(feed(&bench, shop()).len(), 1);
}

/// An older set's deposit was credited two weeks ago, and the network has been amended since. No block has sighted the payment.
fn unsighted_for_two_weeks() -> (Bench, Deposit, Vec<FeedItem>) {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposit = pay_to(&mut bench, 0, customer(7), 400_000);
    save(&mut bench);
    amend(&mut bench);
    let before = feed(&bench, shop());
    (0..2 * RECLAIM_AFTER_BLOCKS).for_each(|_| _ = bench.ledger.mine());
    bench.run(Millis(2_000));
    bench.save(&[]);
    (bench, deposit, before)
}

/// A node that has started from a snapshot could not judge that sighting, and every node must have the same feed.
#[test]
#[should_panic(expected = "the feed never names its customer")]
fn a_sighting_after_two_weeks_still_names_the_customer_in_the_feed() {
    let (mut bench, ..) = unsighted_for_two_weeks();
    seal_offers(&mut bench, shop());
    assert!(feed(&bench, shop()).iter().any(|it| it.is_attributed), "the feed never names its customer");
}

#[test]
fn two_weeks_after_an_older_sets_last_credit_a_sighting_neither_adds_to_a_feed_nor_holds_it_up() {
    let (mut bench, deposit, before) = unsighted_for_two_weeks();
    let cursor = reader(&bench, shop()).feed(owner(), FeedPlace::default(), 100).next;

    seal_offers(&mut bench, shop());
    assert!(!entry(&bench, shop(), &deposit).unwrap().is_provisional, "it is sighted now");
    assert!(matches!(before[..], [FeedItem { is_attributed: false, .. }]));
    assert_eq!(feed(&bench, shop()), before);

    bench.fails_old_blocks = true;
    make_up_a_sighting(&mut bench, &deposit);
    assert_eq!(feed_from(&bench, shop(), cursor, 100), []);
}

#[test]
fn a_customers_list_has_its_payments_to_every_set_and_an_address_has_only_its_own() {
    let mut bench = amended();
    let [old, _, new] = [(OLD_SET, 7), (NEW_SET, 8), (NEW_SET, 7)].map(|(set, number)| {
        let deposit = pay_to(&mut bench, set, customer(number), 400_000);
        mine(&mut bench, 2);
        deposit.outpoint
    });
    seal_offers(&mut bench, shop());
    save(&mut bench);
    let waiting = pay_to(&mut bench, NEW_SET, customer(7), 400).outpoint;
    mine(&mut bench, 1);
    wipe_the_shop(&mut bench);

    let address =
        |epoch| Payee::Address(Watched { epoch, account: owner(), max_fee: LIMIT, customer: Some(7) });
    for node in [shop(), peer()] {
        assert_eq!(listed(&bench, node, Payee::Customer(owner(), 7)), [waiting, new, old]);
        assert_eq!(
            [1, 2].map(|it| listed(&bench, node, address(Epoch(it)))),
            [vec![old], vec![waiting, new]]
        );
        assert_eq!(listed(&bench, node, Payee::Customer(account(2).key(), 7)), []);
    }
}

/// Release 0.3.0 wrote neither the index of credits nor the customers' lists.
#[test]
fn an_upgraded_store_gets_its_customers_lists_and_reads_its_old_blocks_backwards() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposit = pay_to(&mut bench, 0, customer(7), 400_000);
    mine(&mut bench, 1);
    seal_offers(&mut bench, shop());
    save(&mut bench);
    let before = feed(&bench, shop());
    let store = MemoryStore::shared();
    let new_tables = [
        "deposits/saved-span",
        "deposits/last-released",
        "deposits/last-attributable",
        "deposits/customers-listed",
    ];
    for (table, key, value) in bench.stores[&shop()].rows() {
        if !new_tables.contains(&table) && (table != "deposits/by-account" || key.starts_with(&owner().0)) {
            store.put(table, key, Some(value));
        }
    }

    let secret = (0..4)
        .map(chain::testing::producer)
        .chain((0..15).map(chain::testing::device))
        .find(|it| it.key() == shop());
    bench.restart(secret.unwrap(), store);
    amend(&mut bench);

    assert_eq!(listed(&bench, shop(), Payee::Customer(owner(), 7)), [deposit.outpoint]);
    assert_eq!(reader(&bench, shop()).check_account(owner()), Ok(()));
    assert_eq!((before.len(), feed(&bench, shop())), (1, before));
}

/// A deep reorg has undone customer 7's saved deposit, which its sender has not sent again.
fn with_an_undone_deposit() -> (Bench, Deposit) {
    let mut bench = amended();
    let fork = bench.ledger.height();
    let deposit = pay_to(&mut bench, NEW_SET, customer(7), 400_000);
    save(&mut bench);
    bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
    bench.ledger.clear_mempool();
    bench.run(Millis(1_000));
    bench.save(&[]);
    (bench, deposit)
}

#[test]
fn the_feed_takes_an_undone_credit_back_so_a_payment_that_replaces_it_counts_once() {
    let (mut bench, undone) = with_an_undone_deposit();
    let replacement = pay_to(&mut bench, NEW_SET, customer(7), 400_001);
    save(&mut bench);

    let items = feed(&bench, shop());
    let [first, _, second] = items[..] else { panic!("{items:?}") };
    assert_eq!(
        Vec::from_iter(items.iter().map(|it| (it.outpoint, it.is_attributed, it.amount, it.undone))),
        [
            (undone.outpoint, true, first.amount, None),
            (undone.outpoint, false, Sats::ZERO, Some(Undone { customer: Some(7), amount: first.amount })),
            (replacement.outpoint, true, second.amount, None),
        ]
    );
    wipe_the_shop(&mut bench);
    for (read, item) in (1..).zip(&items) {
        assert_eq!(feed_from(&bench, shop(), item.next, 1), items[read..]);
    }
}

/// The same for a set from before version 3, with the deposit's sighting and transaction. The sighting is sealed if it `is_sighted`.
fn with_an_undone_deposit_of_an_older_set(is_sighted: bool) -> (Bench, Sighting, bitcoin::Transaction) {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let fork = bench.ledger.height();
    let deposit = pay_to(&mut bench, 0, customer(7), 400_000);
    mine(&mut bench, 1);
    if is_sighted {
        seal_offers(&mut bench, shop());
    }
    save(&mut bench);

    let (sighting, payment) =
        (paid(&bench, &deposit), bench.ledger.transaction(&deposit.outpoint.txid).unwrap().clone());
    bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
    bench.ledger.clear_mempool();
    bench.run(Millis(1_000));
    bench.save(&[]);
    bench.run(Millis(2_000));
    assert!(bench.chain.sealed_advance(owner()) > Sats::ZERO);
    (bench, sighting, payment)
}

/// Whether each entry is `saved` and whether it is `repeated`, with its amount and what it takes back.
fn story(items: &[FeedItem]) -> Vec<(bool, bool, Sats, Option<Undone>)> {
    items.iter().map(|it| (it.is_attributed, it.is_repeated, it.amount, it.undone)).collect()
}

/// A node that has lost its disk gives the same `items`, from every cursor.
fn assert_is_final(bench: &mut Bench, items: &[FeedItem]) {
    wipe_the_shop(bench);
    assert_eq!(whole_feed(bench, shop()), items);
    for (read, item) in (1..).zip(items) {
        assert_eq!(feed_from(bench, shop(), item.next, 1), items[read..]);
    }
}

/// Mines the `payment` again in a dearer market, and returns what its second credit is.
fn credit_again(bench: &mut Bench, payment: bitcoin::Transaction) -> Sats {
    bench.ledger.mine_privately([payment]);
    bench.set_market(9);
    mine(bench, 3);
    save(bench);
    bench.chain.last_sealed_credit().unwrap().amount
}

#[test]
fn the_feed_takes_back_an_undone_credit_of_an_older_set_too() {
    let (mut bench, sighting, payment) = with_an_undone_deposit_of_an_older_set(true);
    let first = bench.chain.sealed_advance(owner());
    let undone = (false, false, Sats::ZERO, Some(Undone { customer: Some(7), amount: first }));
    assert_eq!(story(&feed(&bench, shop())), [(true, false, first, None), undone]);

    let second = credit_again(&mut bench, payment);

    let items = feed(&bench, shop());
    assert_eq!(story(&items), [(true, false, first, None), undone, (false, true, second, None)]);
    assert!(items.iter().all(|it| it.outpoint == sighting.outpoint) && items[2].repaid == second);
    assert_is_final(&mut bench, &items);
}

#[test]
fn a_sighting_that_is_sealed_after_the_rewind_does_not_make_its_deposit_count() {
    for is_credited_again in [false, true] {
        let (mut bench, sighting, payment) = with_an_undone_deposit_of_an_older_set(false);
        let first = bench.chain.sealed_advance(owner());
        let second = is_credited_again.then(|| credit_again(&mut bench, payment));

        bench.grow_with(of_sightings(&[sighting]));
        bench.save(&[]);
        bench.run(Millis(2_000));

        let items = feed(&bench, shop());
        let undone = |customer| (false, false, Sats::ZERO, Some(Undone { customer, amount: first }));
        let repeated = second.map(|it| (false, true, it, None));
        let before = [(false, false, first, None), undone(None)].into_iter().chain(repeated);
        let after = [(true, false, first, None), repeated.unwrap_or(undone(Some(7)))];
        assert_eq!(story(&items), Vec::from_iter(before.chain(after)));
        assert_is_final(&mut bench, &items);
    }
}

#[test]
fn a_store_of_release_0_4_0_gets_the_entries_of_its_old_rewinds() {
    let new_tables = [
        "deposits/undone-credits",
        "deposits/rewinds-read",
        "deposits/feed-rewinds",
        "deposits/rewound-credits",
    ];
    for mut bench in [with_an_undone_deposit().0, with_an_undone_deposit_of_an_older_set(true).0] {
        let (before, store) = (feed(&bench, shop()), MemoryStore::shared());
        for (table, key, value) in bench.stores[&shop()].rows() {
            if !new_tables.contains(&table) {
                store.put(table, key, Some(value));
            }
        }

        bench.restart(chain::testing::producer(3), store);
        bench.run(Millis(2_000));

        assert_eq!((before.len(), feed(&bench, shop())), (2, before));
    }
}

#[test]
fn a_forward_between_two_pages_takes_no_payment_past_the_reader() {
    let mut bench = amended();
    let mut payments = [1, 2, 3].map(|it| pay_to(&mut bench, NEW_SET, customer(it), 400_000).outpoint);
    mine(&mut bench, 1);
    let page = |bench: &Bench, from| reader(bench, shop()).list(Payee::Account(owner()), from, 1);
    let (mut read, mut from) = page(&bench, None);

    mine(&mut bench, 1);

    while from.is_some() {
        let (deposits, next) = page(&bench, from);
        assert!(deposits.iter().all(|it| matches!(it.state, DepositState::Arrived { .. })));
        (read, from) = ([read, deposits].concat(), next);
    }
    payments.sort();
    let mut read = Vec::from_iter(read.iter().map(|it| it.outpoint));
    read.sort();
    assert_eq!(read, payments);
    assert_eq!(listed(&bench, shop(), Payee::Account(owner())).len(), 3, "a new reader gets each once");
}

#[test]
fn a_forwarded_deposit_that_nobody_sweeps_is_called_late() {
    let mut bench = amended();
    bench.hand_over();
    crate::recycling::finish(&mut bench);
    let deposit = pay_to(&mut bench, NEW_SET, customer(7), COIN);
    mine(&mut bench, 1);
    bench.unsweepable = Some(Epoch(2));
    mine(&mut bench, 1);
    let DepositState::Arrived { output, credit: None, .. } = entry(&bench, shop(), &deposit).unwrap().state
    else {
        panic!("it does not wait for a sweep");
    };

    bench.mine(26);

    assert_eq!(Vec::from_iter(bench.witness().late_sweeps().deposits.keys().copied()), [output]);
}

/// A reorg that undoes the posting of the rules too has the older ones read the deposit, so its second credit names no payment.
#[test]
fn a_wiped_node_lists_a_second_credit_of_a_deposit_with_a_memo_although_no_block_holds_it_any_more() {
    let mut bench = Bench::new(&[COIN; 5]);
    let fork = bench.ledger.height();
    amend_the_rules(&mut bench, Rules::THIRD);
    bench.save(&[100_000]);
    mine(&mut bench, 2);
    let deposit = bench.deposit(OLD_SET, &account(1), 400_000);
    let payment = bench.ledger.transaction(&deposit.txid).unwrap().clone();
    save(&mut bench);
    let undo = |bench: &mut Bench, fork| {
        bench.ledger.reorg(bench.ledger.height() - fork).unwrap();
        bench.ledger.clear_mempool();
    };
    undo(&mut bench, fork);
    let fork = bench.ledger.height();
    bench.ledger.mine_privately([payment]);
    for _ in 0..3 {
        save(&mut bench);
    }
    undo(&mut bench, fork);
    bench.run(Millis(1_000));
    bench.save(&[]);
    bench.run(Millis(2_000));
    let before = feed(&bench, shop());

    wipe_the_shop(&mut bench);

    assert!(before.iter().any(|it| it.is_repeated), "{before:?}");
    assert_eq!(feed(&bench, shop()), before);
}
