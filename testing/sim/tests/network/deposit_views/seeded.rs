//! Random payments, late watches, joins, pruning and reorgs of any depth.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use deposits::status::deposits::{DepositState, DepositStatus};
use primitives::{Millis, Sats};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use sim::Operators;

use super::shop::{ARCHIVE, Address, Shop, owner, reader};
use crate::{chain, seconds};

const PRUNE_DEPTH: u32 = 12;

struct Run {
    shop: Shop,
    rng: ChaCha8Rng,
    unwatched: Vec<Address>,
    /// The customer of each payment.
    customers: BTreeMap<OutPoint, Option<u32>>,
}

impl Run {
    /// Customers pay two addresses at a time, of which some are watched only later.
    fn trade(&mut self) {
        for _ in 0..8 {
            let to = [(); 2].map(|()| self.address());
            let txid = self.shop.pay(&to.each_ref(), Sats(self.rng.random_range(1_000_000..9_000_000)));
            self.customers
                .extend((0..).zip(to).map(|(vout, it)| (OutPoint::new(txid, vout), it.terms.customer)));
            self.shop.wait(Millis(self.rng.random_range(0..3_000)));
            if self.rng.random_ratio(1, 4) {
                self.shop.trial.cluster.reorg_basalt(self.rng.random_range(1..4));
                self.shop.wait(seconds(1));
            }
        }
    }

    fn address(&mut self) -> Address {
        let address = self.shop.address(self.rng.random_range(0..3), self.rng.random_range(1..50));
        let address = if self.rng.random_ratio(1, 6) { address.with_no_room_for_a_fee() } else { address };
        if self.rng.random_ratio(1, 4) {
            self.unwatched.push(address.clone());
        } else {
            self.shop.offer_watch(&address);
        }
        address
    }

    fn watch_late(&mut self) {
        std::mem::take(&mut self.unwatched).iter().for_each(|it| self.shop.watch(it));
    }

    /// Half of the time Basalt forgets what it has undone, as if the senders had taken their payments back.
    fn reorganize_deeply(&mut self) {
        let cluster = &mut self.shop.trial.cluster;
        cluster.reorg_basalt(self.rng.random_range(chain::BURIED_DEPTH..cluster.ledger().height()));
        if self.rng.random() {
            cluster.clear_mempool();
        }
        self.shop.wait(seconds(10));
        self.shop.until("the network has recovered", |it| {
            it.is_ready(ARCHIVE)
                && it.replica(ARCHIVE).is_some_and(|it| it.custody().basalt().backs_credits(it.chain()))
        });
    }

    /// The guide's steps must end with exactly the payments that Basalt's best chain has forwarded, each for its own customer.
    /// Returns how many credits were undone on the way.
    fn check_the_books(&mut self) -> usize {
        let txids = self.shop.txids.clone();
        self.shop.until("no deposit is on its way", |cluster| {
            let is_moving = |it: &DepositStatus| {
                it.announcement.is_some_and(|it| it.deposit.customer.is_some())
                    && !matches!(it.state, DepositState::NotForwarded { .. })
            };
            let replica = cluster.replica(ARCHIVE).unwrap();
            let last = chain(cluster, ARCHIVE).last_sealed_credit().map_or(0, |it| it.number + 1);
            last == replica.custody().basalt().credits()
                && txids.iter().all(|it| cluster.ledger().mempool().get(it).is_none())
                && reader(cluster, ARCHIVE)
                    .is_some_and(|it| !it.pending(owner(), None, usize::MAX).0.iter().any(is_moving))
        });
        let (feed, mut books) = (self.shop.answers(ARCHIVE).feed, BTreeMap::new());
        for entry in &feed {
            if entry.is_attributed {
                assert_eq!(books.insert(entry.outpoint, (entry.customer, entry.amount)), None);
            } else {
                books.get_mut(&entry.outpoint).unwrap().1 = entry.amount;
            }
        }
        let credited = books.into_iter().filter(|(_, (_, amount))| *amount > Sats::ZERO);
        let ledger = self.shop.trial.cluster.ledger();
        let is_forwarded =
            |it: &OutPoint| ledger.locate(&it.txid).is_some() && ledger.confirmed(it).is_none();
        let forwarded = self.customers.iter().filter(|(it, _)| is_forwarded(it));
        assert_eq!(
            Vec::from_iter(credited.map(|(outpoint, (customer, _))| (outpoint, customer))),
            Vec::from_iter(forwarded.map(|(&outpoint, &customer)| (outpoint, customer)))
        );
        feed.iter().filter(|it| it.undone.is_some()).count()
    }
}

fn play(seed: u64) -> usize {
    let (unwatched, customers) = Default::default();
    let mut run =
        Run { shop: Shop::open(3, seed), rng: ChaCha8Rng::seed_from_u64(seed), unwatched, customers };
    run.shop.trial.operators = Some(Operators::default());
    let hosts = Vec::from_iter(run.shop.trial.cluster.followers());
    for round in 0..4 {
        run.trade();
        if round == 2 {
            // A node that prunes must be wiped after a reorg below what it keeps.
            let pruners =
                Vec::from_iter(hosts.iter().copied().filter(|&it| run.shop.trial.cluster.prunes(it)));
            pruners.iter().for_each(|&it| run.shop.trial.cluster.crash(it));
            run.reorganize_deeply();
            pruners.into_iter().for_each(|it| run.shop.join(it));
        }
        for &host in &hosts {
            let prunes = run.shop.trial.cluster.prunes(host);
            if run.rng.random() {
                run.shop.trial.cluster.prune(host, (!prunes).then_some(PRUNE_DEPTH));
            }
        }
        run.shop.join(*hosts.choose(&mut run.rng).unwrap());
        run.trade();
        run.watch_late();
        hosts.iter().for_each(|&host| run.shop.compare(host));
    }
    run.check_the_books()
}

fn play_all(seeds: std::ops::Range<u64>) {
    let play = |seed| std::panic::catch_unwind(|| play(seed)).map_err(|_| seed);
    let outcomes: Vec<_> = seeds.into_par_iter().map(play).collect();
    assert_eq!(Vec::from_iter(outcomes.iter().filter_map(|it| it.err())), [0; 0], "these seeds have failed");
    assert!(outcomes.into_iter().flatten().sum::<usize>() > 0, "no credit was undone");
}

#[test]
fn every_node_answers_as_an_archive_does_and_the_feed_ends_with_each_customers_true_total() {
    play_all(0..4);
}

#[test]
#[ignore = "it takes several minutes"]
fn the_same_holds_for_many_more_seeds() {
    play_all(4..40);
}
