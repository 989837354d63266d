//! Under seeded wipes, crashes, false sightings and reorgs of any depth, no node ever contradicts a feed or a final entry that any has given.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, Transaction};
use chain::testing::{account, device, producer};
use chain::{BURIED_DEPTH, Extension, Sighting};
use deposits::status::deposits::{DepositState, DepositStatus};
use deposits::status::feed::FeedItem;
use policy::tx::deposit::Deposit;
use policy::view::announcement::Announcement;
use primitives::{BasaltHeight, Digest, Key, Millis, Sats, SecretKey};
use store::MemoryStore;

use crate::attribution::{entry, feed_so_far, may_answer, rival_of, send_undone_transactions, whole_feed};
use crate::bench::{Bench, COIN};
use crate::deposit_answers::peer;
use crate::deposit_log::{of_sightings, offer, paid, seal_offers, tell_of};
use crate::feed::pay_as;
use crate::forwarding::{mine, shop};

const STEPS: usize = 60;

/// The shop, another member and a device that signs. Other signers keep their disks, as a quorum must until a sighting is sealed.
fn victims() -> [SecretKey; 3] {
    [producer(3), producer(2), device(2)]
}

fn nodes() -> Vec<Key> {
    victims().iter().map(SecretKey::key).chain([peer()]).collect()
}

/// What may never change once an entry is final.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Facts {
    address: Option<Announcement>,
    paid: Option<Sats>,
    amount: Sats,
    repaid: Sats,
    output: OutPoint,
}

struct Trial {
    bench: Bench,
    seed: u64,
    draws: u64,
    /// No reorg goes below this, since the connector was made there.
    floor: u32,
    /// Each with its customer's payment, unless it has a memo, and with a transaction that would replace it.
    deposits: BTreeMap<OutPoint, (Option<Deposit>, Transaction)>,
    /// The longest feed that a node has given.
    feed: Vec<FeedItem>,
    finals: BTreeMap<OutPoint, Facts>,
    /// The heights in final entries, by whether their credits were undone. Only that may change one.
    heights: BTreeMap<(OutPoint, bool), Option<BasaltHeight>>,
}

impl Trial {
    fn new(seed: u64) -> Self {
        let bench = Bench::with(&[COIN; 5], COIN, chain::Params::default());
        let (deposits, feed, finals, heights) = Default::default();
        let mut trial = Self { bench, seed, draws: 0, floor: 0, deposits, feed, finals, heights };
        trial.pay();
        mine(&mut trial.bench, 3);
        trial.floor = trial.bench.ledger.height();
        trial
    }

    fn below(&mut self, end: usize) -> usize {
        self.draws += 1;
        let [a, b, ..] = Digest::of("deposit faults", &(self.seed, self.draws)).0;
        usize::from(u16::from_le_bytes([a, b])) % end
    }

    fn pay(&mut self) {
        let customer = self.deposits.len() as u32 + 1;
        let deposit = (!customer.is_multiple_of(4)).then(|| pay_as(&mut self.bench, customer, 200_000));
        let outpoint = deposit.map_or_else(|| self.bench.deposit(0, &account(1), 100_000), |it| it.outpoint);
        self.deposits.insert(outpoint, (deposit, rival_of(&self.bench, outpoint)));
    }

    fn step(&mut self) {
        let (node, other) = (nodes()[self.below(4)], nodes()[self.below(4)]);
        match self.below(16) {
            0..=2 => self.pay(),
            3..=5 => mine(&mut self.bench, 1),
            6..=7 => {
                mine(&mut self.bench, 2);
                self.bench.mine(BURIED_DEPTH);
                self.bench.save(&[]);
            }
            8 => {
                let sightings = offer(&mut self.bench, node).sightings;
                tell_of(&mut self.bench, other, &sightings);
            }
            9 => {
                let mut offered = offer(&mut self.bench, node);
                offered.sightings.truncate(1 + self.below(3));
                self.bench.grow_with(offered);
            }
            10 => self.lie(),
            11 => self.bench.save(&[]),
            12..=13 => {
                let victim = victims().into_iter().nth(self.below(3)).unwrap();
                let keeps_its_disk = self.below(3) == 0;
                let old = self.bench.stores[&victim.key()].after_crash();
                self.bench.keeps_stale_blocks = self.below(2) == 0;
                self.bench.restart(victim, if keeps_its_disk { old } else { MemoryStore::shared() });
                self.settle();
                self.bench.keeps_stale_blocks = true;
            }
            14 => self.reorg(2),
            _ => self.reorg(20),
        }
        self.settle();
    }

    /// A miner sights a payment under another customer, or at another height.
    fn lie(&mut self) {
        let is_mined = |it: &Deposit| self.bench.ledger.locate(&it.outpoint.txid).is_some();
        let mined = Vec::from_iter(self.deposits.values().filter_map(|it| it.0).filter(is_mined));
        if !mined.is_empty() {
            let deposit = mined[self.below(mined.len())];
            let truth = paid(&self.bench, &deposit);
            let lies =
                [Sighting { customer: Some(666), ..truth }, Sighting { height: BasaltHeight(1), ..truth }];
            let lie = lies[self.below(2)];
            self.bench.grow_with(of_sightings(&[lie]));
        }
    }

    /// The new branch replaces one payment of the old, if it can. It mines the others again later, and higher.
    fn reorg(&mut self, deepest: usize) {
        let depth = (1 + self.below(deepest) as u32).min(self.bench.ledger.height() - self.floor);
        if depth == 0 {
            return;
        }
        // Nobody would attest a block whose credits Basalt has undone.
        self.bench.save(&[]);
        self.bench.ledger.reorg(depth).unwrap();
        let chosen = self.below(self.deposits.len());
        let rival = self.deposits.values().nth(chosen).map(|it| it.1.clone());
        self.bench.ledger.mine_privately(rival);
        self.settle();
        self.bench.save(&[]);
    }

    /// Gives the nodes two seconds, and asks them all the while.
    fn settle(&mut self) {
        for _ in 0..10 {
            self.bench.run(Millis(200));
            nodes().into_iter().for_each(|node| self.ask(node));
        }
        nodes().into_iter().for_each(|node| send_undone_transactions(&mut self.bench, peer(), node));
    }

    fn ask(&mut self, node: Key) {
        let ((feed, is_whole), seed) = (feed_so_far(&self.bench, node), self.seed);
        let shared = feed.len().min(self.feed.len());
        assert_eq!(feed[..shared], self.feed[..shared], "seed {seed}");
        assert!(
            !is_whole || feed.len() >= self.feed.len(),
            "seed {seed}: {feed:?} lacks some of {:?}",
            self.feed
        );
        self.feed.extend(&feed[shared..]);
        if !may_answer(&self.bench, node) {
            return;
        }
        for &outpoint in self.deposits.keys() {
            let told = entry(&self.bench, node, outpoint);
            if told.as_ref().is_some_and(|it| it.is_unsure) {
                continue;
            }
            let facts = told.as_ref().and_then(|it| self.final_facts(it));
            self.finals
                .extend(facts.filter(|_| !self.finals.contains_key(&outpoint)).map(|it| (outpoint, it)));
            assert_eq!(facts, self.finals.get(&outpoint).copied(), "seed {seed}: {told:?}");
            if let Some(told) = told.filter(|_| facts.is_some()) {
                let key = (outpoint, matches!(told.state, DepositState::Kept { .. }));
                assert_eq!(*self.heights.entry(key).or_insert(told.mined_at), told.mined_at, "seed {seed}");
            }
        }
    }

    fn final_facts(&self, it: &DepositStatus) -> Option<Facts> {
        let sealed = self.bench.chain.last_sealed_credit().map(|it| it.number);
        let (output, amount) = match &it.state {
            _ if it.is_provisional => return None,
            DepositState::Kept { output, amount, .. } => (*output, *amount),
            DepositState::Arrived { output, amount, credit: Some(credit), .. }
                if Some(credit.number) <= sealed =>
            {
                (*output, *amount)
            }
            _ => return None,
        };
        Some(Facts { address: it.announcement, paid: it.paid, amount, repaid: it.repaid, output })
    }

    /// After a calm, every saved deposit is listed once with its customer, the feed adds up to the balance, and a new node lists all as the others do.
    fn finish(mut self) -> usize {
        mine(&mut self.bench, 4 + BURIED_DEPTH);
        self.bench.save(&[]);
        self.settle();
        for node in Vec::from_iter(self.bench.nodes.keys().copied()) {
            if offer(&mut self.bench, node) != Extension::default() {
                seal_offers(&mut self.bench, node);
            }
        }
        self.bench.keeps_stale_blocks = self.seed.is_multiple_of(2);
        self.bench.restart(producer(3), MemoryStore::shared());
        (0..2).for_each(|_| self.settle());

        let list = |bench: &Bench, node| {
            let (all, _) =
                bench.nodes[&node].deposits().of_account(&bench.chain, account(1).key(), None, 999);
            Vec::from_iter(all.into_iter().filter(|it| !it.is_provisional))
        };
        for node in nodes() {
            assert_eq!(whole_feed(&mut self.bench, node), self.feed, "seed {}", self.seed);
            assert_eq!(list(&self.bench, node), list(&self.bench, shop()), "seed {}", self.seed);
        }
        for item in &self.feed {
            let saved = self.feed.iter().filter(|it| it.outpoint == item.outpoint && it.is_attributed);
            let customer = self.deposits[&item.outpoint].0.and_then(|it| it.customer);
            assert_eq!(Vec::from_iter(saved.map(|it| it.customer)), [customer], "seed {}", self.seed);
            assert!(self.finals.contains_key(&item.outpoint), "seed {}: {item:?} is not final", self.seed);
        }
        let once = self.feed.iter().filter(|it| it.is_attributed || it.is_repeated);
        let gained: Sats = once.map(|it| it.amount.saturating_sub(it.repaid)).sum();
        assert_eq!(gained, self.bench.chain.account(account(1).key()).balance, "seed {}", self.seed);
        let rows = BTreeMap::from_iter(self.feed.iter().map(|it| (it.outpoint, it.amount)));
        let standing = gained.saturating_sub(self.bench.chain.sealed_advance(account(1).key()));
        assert_eq!(
            rows.into_values().sum::<Sats>(),
            standing,
            "seed {}: customers' books are wrong",
            self.seed
        );
        self.heights.keys().filter(|&&(_, is_undone)| is_undone).count()
    }
}

/// Plays a dozen seeds side by side.
fn play(first: u64) {
    let trial = |seed| {
        let mut trial = Trial::new(seed);
        (0..STEPS).for_each(|_| trial.step());
        trial.finish()
    };
    let trials = Vec::from_iter((first..first + 12).map(|seed| std::thread::spawn(move || trial(seed))));
    let undone: usize = trials.into_iter().map(|it| it.join().unwrap()).sum();
    assert!(undone > 0, "no reorg undid a saved deposit");
}

#[test]
fn every_node_gives_the_same_feed_and_final_entries_through_wipes_and_reorgs() {
    play(0);
}

#[test]
#[ignore = "it takes several minutes"]
fn every_node_gives_the_same_feed_and_final_entries_in_many_more_trials() {
    (12..240).step_by(12).for_each(play);
}
