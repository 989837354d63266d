//! Which elections a member declines, in epochs of the real length with pools like Bitcoin's.

use chain::testing::{BITCOIN_POOLS, Network, Setup, producer};
use chain::{Chain, Hashrate, Header, Params, RigId, Seal, Slot, Ticket};
use store::{MemoryStore, Store};
use vault::{Epoch, SecretKey};

/// The pools, a tail of ten small producers, and last the keys over which an accomplice can spread its blocks.
const POOLS: usize = BITCOIN_POOLS.len() + 10;
const ACCOMPLICE_KEYS: usize = 19;

struct Mine {
    net: Network,
    store: std::sync::Arc<MemoryStore>,
    chain: Chain,
    slot: Slot,
    secrets: Vec<SecretKey>,
    /// Whether the devices seal blocks as they come.
    seals: bool,
}

impl Mine {
    fn new() -> Self {
        let mut weights = Vec::from_iter(BITCOIN_POOLS.map(|share| (share * 100.0).ceil() as u32));
        weights.resize(POOLS + ACCOMPLICE_KEYS, 1);
        let secrets = (0..weights.len()).map(producer).collect();
        let net = Network::new(&Setup { weights, params: Params::default(), ..Setup::default() });
        let store = MemoryStore::shared();
        Self { chain: net.open(store.clone()), net, store, slot: Slot::ZERO, secrets, seals: true }
    }

    /// Mines until the open election closes, and returns it. Each rig has the share that `shares` gives it at the
    /// epoch's so-manieth slot.
    fn epoch(&mut self, shares: impl Fn(u64) -> Vec<f64>) -> Epoch {
        let (epoch, opened, mut dealt) = (self.chain.open_election(), self.slot, 0);
        while self.chain.open_election() == epoch {
            self.slot = self.slot.next();
            let shares = shares(self.slot.since(opened));
            for (index, &share) in shares.iter().enumerate() {
                let (ticket, owner) =
                    (Ticket { slot: self.slot, rig: RigId(index as u32) }, &self.secrets[index]);
                if !self.chain.lottery().wins(ticket, Hashrate::from_share(share)) {
                    continue;
                }
                // The accomplice deals its blocks evenly over its keys.
                dealt += usize::from(index >= POOLS);
                let key = if index < POOLS { index } else { POOLS + dealt % (shares.len() - POOLS) };
                if let Ok(block) =
                    self.chain.build_block(ticket, self.secrets[key].key(), owner, &self.net.peg)
                {
                    self.net.feed(&mut self.chain, [&block]);
                }
            }
            if self.seals && self.chain.unsealed_blocks() > 60 {
                self.chain.add_seal(self.seal()).unwrap();
            }
        }
        epoch
    }

    /// A seal of the block at depth 12 that changes no office.
    fn seal(&self) -> Seal {
        let statement = self.net.statement(&self.chain, self.chain.deep());
        let statement = chain::Statement { office: statement.sitting, ..statement };
        let attestations = self.net.attest(&statement, 0..3);
        self.net.commit(statement, attestations)
    }

    /// Mines a branch of `blocks` on `parent` with one rig.
    fn branch(&mut self, mut parent: Header, rig: usize, blocks: u64) {
        for _ in 0..blocks {
            let (lottery, owner) = (self.chain.lottery(), &self.secrets[rig]);
            let slots = parent.slot.next()..=Slot::MAX;
            let ticket = lottery.next_win(RigId(rig as u32), Hashrate::from_share(1.0), slots).unwrap();
            let block = lottery.mine(&parent, ticket, owner.key(), owner);
            self.net.feed(&mut self.chain, [&block]);
            (parent, self.slot) = (block.header, self.slot.max(ticket.slot));
        }
    }

    fn declines_an_epoch_at(&mut self, hashrate: f64) -> bool {
        let epoch = self.epoch(|_| pools(hashrate));
        self.chain.declines(epoch)
    }

    fn accomplices_share(&self) -> f64 {
        let set = self.chain.newest_election(self.chain.tip()).unwrap();
        let seats = self.secrets[POOLS..].iter().filter_map(|secret| set.seat_of(&secret.key()));
        f64::from(set.weight_of(seats).0) / f64::from(set.total_weight().0)
    }
}

/// The honest producers, with `hashrate` between them.
fn pools(hashrate: f64) -> Vec<f64> {
    let tail = (1.0 - BITCOIN_POOLS.iter().sum::<f64>()) / 10.0;
    BITCOIN_POOLS.into_iter().chain([tail; 10]).map(|share| share * hashrate).collect()
}

/// An accomplice with `hashrate` over so many `keys`, while `silenced` of the hashrate, the largest pools', is kept out.
fn rigged(hashrate: f64, keys: usize, silenced: f64) -> Vec<f64> {
    let mut shares = pools(1.0 - hashrate);
    let largest: f64 = shares[..4].iter().sum();
    shares[..4].iter_mut().for_each(|share| *share *= 1.0 - silenced / largest);
    shares.extend(vec![hashrate / keys as f64; keys]);
    shares
}

#[test]
fn losing_two_fifths_of_the_hashrate_for_five_hours_declines_nothing() {
    let mut mine = Mine::new();
    for _ in 0..2 {
        let epoch = mine.epoch(|slot| pools(if slot < 5 * 3_600 { 0.6 } else { 1.0 }));
        assert!(!mine.chain.declines(epoch));
    }
}

#[test]
fn the_pace_does_not_follow_the_hashrate_down_however_gently_it_falls() {
    let mut mine = Mine::new();
    let declined = [0.92, 0.83, 0.68, 0.68, 0.68, 1.0].map(|hashrate| mine.declines_an_epoch_at(hashrate));
    assert_eq!(declined, [false, false, true, true, true, false]);
}

#[test]
fn the_pace_follows_the_hashrate_up_and_comes_down_when_the_operator_says_so() {
    let mut mine = Mine::new();
    assert_eq!([2.0, 1.0].map(|hashrate| mine.declines_an_epoch_at(hashrate)), [false, true]);

    mine.chain.accept_pace(30);
    mine.store.sync().unwrap();
    mine.chain = mine.net.open(mine.store.after_crash());

    assert!(!mine.chain.declines(Epoch(2)));
    assert_eq!([1.0, 2.0, 1.0].map(|hashrate| mine.declines_an_epoch_at(hashrate)), [false, false, true]);
}

#[test]
fn no_election_is_seated_in_which_an_accomplice_has_silenced_and_split_its_way_over_the_bound() {
    for (hashrate, bound, most) in [(0.19, 1.0 / 3.0, 0.52), (0.32, 0.5, 0.44)] {
        let mut was_over = false;
        for (keys, silenced) in [(1, 0.22), (1, most), (13, 0.12)] {
            let mut mine = Mine::new();
            let epoch = mine.epoch(|_| rigged(hashrate, keys, silenced));
            let (share, declined) = (mine.accomplices_share(), mine.chain.declines(epoch));
            println!(
                "{hashrate} in {keys} keys, {silenced} silenced: {share:.3} of the weight, declined: {declined}"
            );
            assert!(declined || share < bound);
            was_over |= share >= bound;
        }
        assert!(was_over, "the attack would have worked");
    }
}

#[test]
fn an_accomplice_that_crowds_small_pools_out_with_many_keys_is_allowed_less_of_a_slowdown() {
    let mut mine = Mine::new();
    let epoch = mine.epoch(|_| rigged(0.38, 14, 0.2));

    assert!(mine.accomplices_share() > 0.5);
    assert!(mine.chain.turnout(epoch).unwrap().block_seconds() < 40.0);
    assert!(mine.chain.declines(epoch));
}

#[test]
fn an_accepted_pace_ends_with_the_election_in_which_the_hashrate_came_back() {
    let mut mine = Mine::new();
    assert!(mine.declines_an_epoch_at(0.6));
    mine.chain.accept_pace(50);

    assert_eq!([1.0, 0.6].map(|hashrate| mine.declines_an_epoch_at(hashrate)), [false, true]);
}

#[test]
fn older_orphans_that_are_named_after_an_acceptance_do_not_raise_the_pace() {
    let mut mine = Mine::new();
    let (lottery, genesis) = (mine.chain.lottery().clone(), mine.net.genesis.header());
    let mut withheld = Vec::new();
    while mine.chain.open_election() == Epoch(1) {
        mine.slot = mine.slot.next();
        let [honest, hostile] = [0, 1].map(|rig| Ticket { slot: mine.slot, rig: RigId(rig) });
        if lottery.wins(hostile, Hashrate::from_share(0.3)) {
            withheld.push(lottery.mine(&genesis, hostile, mine.secrets[1].key(), &mine.secrets[1]));
        }
        if lottery.wins(honest, Hashrate::from_share(0.7)) {
            if mine.chain.tip().height.0 == 2_400 {
                mine.chain.accept_pace(30);
            }
            if mine.chain.tip().height.0 >= 2_400 {
                mine.net.feed(&mut mine.chain, &std::mem::take(&mut withheld));
            }
            let pool = &mine.secrets[0];
            let block = mine.chain.build_block(honest, pool.key(), pool, &mine.net.peg).unwrap();
            mine.net.feed(&mut mine.chain, [&block]);
        }
    }

    assert!(!mine.declines_an_epoch_at(1.0));
}

/// The devices keep back a seal of a branch that then loses, and show it once an election has closed at `hashrate`.
fn undo_an_election(mine: &mut Mine, hashrate: f64) {
    let parent = mine.chain.tip_header();
    mine.branch(parent, 0, 14);
    let late = mine.seal();
    mine.branch(parent, 1, 15);
    mine.seals = false;
    let undone = mine.epoch(|_| pools(hashrate));

    mine.chain.add_seal(late).unwrap();
    assert_eq!(mine.chain.open_election(), undone);
    mine.store.sync().unwrap();
    mine.chain = mine.net.open(mine.store.after_crash());
    (mine.seals, mine.slot) = (true, mine.chain.tip_header().slot);
}

#[test]
fn a_late_seal_that_undoes_a_fast_election_does_not_lower_the_pace() {
    let mut mine = Mine::new();
    undo_an_election(&mut mine, 2.0);
    assert!(mine.declines_an_epoch_at(1.0));
    assert!(mine.chain.was_slow(Epoch(1)), "payouts could not stay in place if others seated it");

    mine.chain.accept_pace(30);
    assert!(!mine.declines_an_epoch_at(1.0));
}

#[test]
fn a_late_seal_does_not_revive_an_acceptance_that_had_ended() {
    let mut mine = Mine::new();
    mine.chain.accept_pace(55);
    undo_an_election(&mut mine, 1.0);
    assert!(mine.declines_an_epoch_at(0.55));
}

#[test]
fn an_election_that_a_late_seal_reopens_can_end_an_acceptance_that_was_given_after_it() {
    let mut mine = Mine::new();
    let parent = mine.chain.tip_header();
    mine.branch(parent, 0, 14);
    let late = mine.seal();
    mine.branch(parent, 1, 15);
    mine.seals = false;
    mine.epoch(|_| pools(0.55));
    mine.chain.accept_pace(55);

    mine.chain.add_seal(late).unwrap();
    (mine.seals, mine.slot) = (true, mine.chain.tip_header().slot);
    assert_eq!([1.0, 0.55].map(|hashrate| mine.declines_an_epoch_at(hashrate)), [false, true]);
}

#[test]
fn a_pace_that_is_kept_through_a_reorg_does_not_apply_to_earlier_elections() {
    let mut mine = Mine::new();
    for hashrate in [1.0, 2.0] {
        mine.epoch(|_| pools(hashrate));
        let closing = mine.chain.tip_header();
        let parent = mine.chain.block_at(chain::Height(closing.height.0 - 1)).unwrap().header;
        mine.branch(parent, 29, 2);
    }
    assert!(!mine.chain.declines(Epoch(1)));
}
