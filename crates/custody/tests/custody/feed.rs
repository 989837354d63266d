//! The feed of an account's deposits is the same at every node, and says once whose each payment was.

use chain::testing::account;
use chain::{BURIED_DEPTH, Sighting};
use deposits::status::feed::{FeedItem, FeedPlace};
use policy::tx::deposit::Deposit;
use primitives::{Key, Millis, Sats};
use vault::AddressTerms;

use crate::bench::{Bench, COIN};
use crate::deposit_answers::{peer, wipe_the_shop, with_an_undone_forward};
use crate::deposit_log::{of_sightings, paid, seal_offers};
use crate::forwarding::{LIMIT, mine, pay_to, shop};

/// It reads one entry at a time, so that every cursor is used.
fn feed(bench: &Bench, node: Key) -> Vec<FeedItem> {
    let (mut items, mut from) = (Vec::new(), Some(FeedPlace::default()));
    while let Some(place) = from {
        let part = bench.nodes[&node].deposits().feed(&bench.chain, account(1).key(), place, 1);
        from = part.has_more.then_some(part.next);
        assert_ne!(from, Some(place), "the feed is stuck");
        items.extend(part.items);
    }
    items
}

fn pending(bench: &Bench) -> Vec<bitcoin::OutPoint> {
    let (deposits, _) = bench.nodes[&shop()].deposits().pending(&bench.chain, account(1).key(), None, 100);
    deposits.iter().map(|it| it.outpoint).collect()
}

pub(crate) fn pay_as(bench: &mut Bench, customer: u32, amount: u64) -> Deposit {
    pay_to(bench, 0, AddressTerms::numbered(account(1).key(), LIMIT, customer), amount)
}

#[test]
fn payments_that_share_a_credit_are_listed_apart_and_a_stuck_one_stays_pending() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let [first, second, dust] =
        [(7, 400_000), (8, 900_000), (9, 400)].map(|(it, sats)| pay_as(&mut bench, it, sats));
    let with_memo = bench.deposit(0, &account(1), 500_000);
    mine(&mut bench, 1);
    seal_offers(&mut bench, shop());
    assert_eq!((feed(&bench, shop()).len(), pending(&bench).len()), (0, 4));

    mine(&mut bench, 1 + BURIED_DEPTH);
    let before = bench.chain.account(account(1).key()).balance;
    bench.save(&[]);

    let items = feed(&bench, shop());
    let mut facts = Vec::from_iter(items.iter().map(|it| (it.customer, it.outpoint, it.paid.unwrap().0)));
    facts.sort();
    assert_eq!(
        facts,
        [(None, with_memo, 500_000), (Some(7), first.outpoint, 400_000), (Some(8), second.outpoint, 900_000)]
    );
    assert_eq!(
        before + items.iter().map(|it| it.amount).sum(),
        bench.chain.account(account(1).key()).balance
    );
    assert_eq!(pending(&bench), [dust.outpoint]);
    wipe_the_shop(&mut bench);
    assert_eq!((feed(&bench, shop()), pending(&bench)), (items, vec![dust.outpoint]));
}

#[test]
fn a_miner_can_neither_claim_a_payment_for_its_own_number_nor_have_it_listed_twice() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    let deposit = pay_as(&mut bench, 7, 400_000);
    mine(&mut bench, 2 + BURIED_DEPTH);
    let truth = paid(&bench, &deposit);
    let claim = Sighting { customer: Some(666), ..truth };

    let mut lengths = Vec::new();
    for sightings in [&[claim][..], &[claim], &[claim, truth, truth], &[truth]] {
        bench.grow_with(of_sightings(sightings));
        bench.save(&[]);
        bench.run(Millis(1_000));
        // Only the shop has seen the payment at its address.
        assert_eq!(feed(&bench, shop()), feed(&bench, peer()));
        lengths.push(feed(&bench, shop()).len());
    }

    let items = feed(&bench, shop());
    assert_eq!(lengths, [1, 1, 2, 2]);
    assert_eq!(
        Vec::from_iter(items.iter().map(|it| (it.is_attributed, it.customer))),
        [(false, None), (true, Some(7))]
    );
    wipe_the_shop(&mut bench);
    assert_eq!((feed(&bench, shop()), pending(&bench)), (items, vec![]));
}

#[test]
fn a_payment_that_is_forwarded_again_after_a_deep_reorg_is_saved_once_and_counts_again() {
    let (mut bench, saved) = with_an_undone_forward();
    let items = feed(&bench, shop());
    assert_eq!(items.iter().map(|it| it.amount).sum::<Sats>(), saved[0].1 + saved[1].1);

    mine(&mut bench, 4 + BURIED_DEPTH);
    bench.save(&[]);

    assert!(bench.chain.advanced() < saved[1].1, "the second payment was not forwarded again");
    let (before, items) = (items, feed(&bench, shop()));
    let (same, [again]) = items.split_at(before.len()) else { panic!("{items:?}") };
    assert_eq!((same, pending(&bench)), (&before[..], vec![]));
    assert_eq!((again.outpoint, again.is_repeated, again.repaid), (saved[1].0.outpoint, true, again.amount));
    wipe_the_shop(&mut bench);
    assert_eq!((feed(&bench, shop()), pending(&bench)), (items, vec![]));
}
