//! A network with epochs of the real length, pools like Bitcoin's, and a miner in league with the devices.
//!
//! The clock never goes back, the accomplice uses only tickets that its hashrate wins, and the devices can seal only
//! what honest members have had at depth 12.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use chain::testing::Kept;
use chain::testing::{BITCOIN_POOLS, Network, Setup, producer};
use chain::{
    Block, Body, Chain, DAY_SLOTS, Hashrate, Header, Objection, Params, Request, RigId, SELF_VOTE_SECONDS,
    Ticket,
};
use primitives::{BlockId, Epoch, Height, SecretKey, Slot};
use store::{MemoryStore, Store};
use vault::Member;

/// The committee of genesis, which mines nothing.
pub(crate) const FOUNDERS: Range<usize> = 0..20;
pub(crate) const POOLS: Range<usize> = 20..40;
/// The accomplice's rig, and the first of its keys.
pub(crate) const ACCOMPLICE: usize = 40;

/// Each pool's share of the usual hashrate.
pub(crate) type Pools = [f64; 20];

/// Bitcoin's pools, when they and the small producers have `hashrate` between them.
pub(crate) fn pools(hashrate: f64) -> Pools {
    BITCOIN_POOLS.map(|share| share * hashrate)
}

pub(crate) struct Mine {
    pub(crate) net: Network,
    pub(crate) chain: Chain,
    pub(crate) secrets: Vec<SecretKey>,
    pub(crate) now: Slot,
    /// Whether the devices seal blocks as they come.
    pub(crate) seals: bool,
    /// Over how many keys the accomplice deals the blocks that it mines openly.
    pub(crate) keys: usize,
    /// The accomplice's hashrate.
    share: f64,
    dealt: usize,
    attested: BTreeSet<BlockId>,
    store: Arc<MemoryStore>,
}

impl Mine {
    pub(crate) fn new(share: f64) -> Self {
        let producers = ACCOMPLICE + 19;
        let net = Network::new(&Setup {
            weights: vec![1; producers],
            params: Params::default(),
            ..Setup::default()
        });
        let (store, secrets) = (MemoryStore::shared(), (0..producers).map(producer).collect());
        let (chain, attested) = (net.open(store.clone()), BTreeSet::new());
        Self { net, chain, secrets, now: Slot::ZERO, seals: true, keys: 1, share, dealt: 0, attested, store }
    }

    pub(crate) fn restart(&mut self) {
        self.store.sync().unwrap();
        self.store = self.store.after_crash();
        self.chain = self.net.open(self.store.clone());
    }

    /// The pools mine with their shares, and the accomplice openly with `own`.
    pub(crate) fn mine(&mut self, pools: Pools, own: f64, is_done: impl Fn(&Self) -> bool) {
        while !is_done(self) {
            self.now = self.now.next();
            let won = self.honest_win(self.now, pools).or_else(|| self.wins(ACCOMPLICE, self.now, own));
            let Some(ticket) = won else { continue };
            let rig = ticket.rig.0 as usize;
            self.dealt += usize::from(rig == ACCOMPLICE);
            let key = self.secrets[if rig == ACCOMPLICE { rig + self.dealt % self.keys } else { rig }].key();
            // Looking for orphans is slow on a long unsealed chain, and by then all of them are named.
            let is_long = self.chain.tip().height.since(self.chain.sealed().height) >= 200;
            let block = if is_long && self.chain.pending_count() == 0 {
                self.chain.lottery().mine(&self.chain.tip_header(), ticket, key, &self.secrets[rig])
            } else {
                self.chain.build_block(ticket, key, &self.secrets[rig], &self.net.peg).unwrap()
            };
            self.publish(&[block]);
            if self.seals && self.chain.unsealed_blocks() > 100 {
                self.seal(self.chain.deep());
            }
        }
    }

    /// Mines until the open election closes, and returns it.
    pub(crate) fn epoch(&mut self, pools: Pools, own: f64) -> Epoch {
        let epoch = self.chain.open_election();
        self.mine(pools, own, |mine| mine.chain.open_election() != epoch);
        epoch
    }

    pub(crate) fn voids_an_epoch_at(&mut self, hashrate: f64) -> bool {
        let epoch = self.epoch(pools(hashrate), 0.0);
        self.is_void(epoch)
    }

    pub(crate) fn publish(&mut self, blocks: &[Block]) {
        for block in blocks {
            assert!(block.header.slot <= self.now);
            self.net.feed(&mut self.chain, [block]);
            self.attested.insert(self.chain.deep());
        }
    }

    /// The newest set that was elected at `block` takes office.
    pub(crate) fn seal(&mut self, block: BlockId) {
        assert!(self.attested.contains(&block));
        self.chain.add_seal(self.net.seal(&self.chain, block)).unwrap();
    }

    /// The accomplice's own branch on `parent`, up to `height`, for the producer `key`, with `requests` in its first block.
    pub(crate) fn branch(
        &self,
        mut parent: Header,
        height: Height,
        key: usize,
        mut requests: Vec<Request>,
    ) -> Vec<Block> {
        let mut blocks = Vec::new();
        while parent.height < height {
            let body = Body { requests: std::mem::take(&mut requests), ..Body::default() };
            parent = parent.child(
                self.own_ticket(parent.slot),
                self.secrets[key].key(),
                parent.basalt_height,
                &body,
            );
            blocks.push(self.net.sign(parent, body));
        }
        blocks
    }

    /// Publishes such a branch, as soon as the accomplice has the tickets for it. No pool adds a block meanwhile.
    pub(crate) fn mine_alone(&mut self, parent: Header, height: Height, requests: Vec<Request>) {
        let branch = self.branch(parent, height, ACCOMPLICE, requests);
        self.now = self.now.max(branch.last().unwrap().header.slot);
        self.publish(&branch);
    }

    /// Starts the network so that the accomplice wins a race of 12 blocks early in the second election, and runs that
    /// race. The devices stop sealing. Returns the end of the branch that lost, and the block on it that the members
    /// attested, which the devices can seal at any time.
    pub(crate) fn lose_a_race(&mut self, first_epoch: f64) -> (Header, BlockId) {
        let (race, own) = (self.next_race(Slot(2 * DAY_SLOTS)), self.share);
        self.now = Slot(race.0 - (1.2 * DAY_SLOTS as f64 / first_epoch) as u64);
        self.epoch(pools(first_epoch - own), own);
        self.mine(pools(1.0 - own), own, |mine| mine.now >= race);
        self.seals = false;
        self.overtake(self.chain.tip_header(), 12, 0)
    }

    /// The pools make `blocks` on `fork`, and the accomplice replaces them with as many and `more`.
    pub(crate) fn overtake(&mut self, fork: Header, blocks: u64, more: u64) -> (Header, BlockId) {
        self.mine(pools(1.0 - self.share), 0.0, |mine| mine.chain.tip().height == fork.height.plus(blocks));
        let lost = (self.chain.tip_header(), self.chain.deep());
        self.publish(&self.branch(fork, fork.height.plus(blocks + more), ACCOMPLICE, Vec::new()));
        assert!(!self.chain.on_best_chain(lost.1).found());
        lost
    }

    /// The pools go on mining until the accomplice has all the tickets for `branch`.
    pub(crate) fn wait_for(&mut self, branch: &[Block]) {
        let until = branch.last().unwrap().header.slot;
        self.mine(pools(1.0 - self.share), 0.0, |mine| mine.now >= until);
    }

    pub(crate) fn closing(&self, epoch: Epoch) -> Height {
        self.net.genesis.params.closing_height(epoch)
    }

    pub(crate) fn is_void(&self, epoch: Epoch) -> bool {
        self.chain.turnout(epoch).unwrap().is_void()
    }

    /// Their operators force a vote.
    pub(crate) fn vote(&mut self, members: impl IntoIterator<Item = usize>, keep: Epoch) {
        for member in members.into_iter().filter(|&it| self.is_voter(it)).collect::<Vec<_>>() {
            self.chain.submit(self.chain.sign_vote(&self.secrets[member], keep).unwrap()).unwrap();
        }
    }

    /// What the node of a pool with that `hashrate` decides by itself, once elections have been void for a week.
    pub(crate) fn own_verdict(&self, pool: usize, hashrate: f64) -> Option<Result<Epoch, Objection>> {
        let keep = self.chain.void_for(SELF_VOTE_SECONDS)?;
        let (rig, slots) = (RigId(pool as u32), self.chain.turnout(keep)?.opened..=self.now);
        let won: Vec<_> = self.chain.lottery().all_wins(rig, Hashrate::from_share(hashrate), slots).collect();
        Some(self.chain.check_own_vote(keep, &won).map(|()| keep))
    }

    /// The votes that the nodes of `pools` cast by themselves.
    pub(crate) fn own_votes(&self, pools: Pools) -> Vec<Request> {
        let vote = |(pool, hashrate)| {
            self.chain.sign_vote(&self.secrets[pool], self.own_verdict(pool, hashrate)?.ok()?)
        };
        POOLS.zip(pools).filter(|&(pool, _)| self.is_voter(pool)).filter_map(vote).collect()
    }

    pub(crate) fn cast_own_votes(&mut self, pools: Pools) {
        for vote in self.own_votes(pools) {
            self.chain.submit(vote).unwrap();
        }
    }

    /// The accomplice's share of the weight of the last set that was elected.
    pub(crate) fn elected_share(&self) -> f64 {
        self.share_of(self.chain.voters().members())
    }

    /// The share that it would have if the open election closed now, and no election were void.
    pub(crate) fn leading_share(&self) -> f64 {
        self.share_of(&Vec::from_iter(self.chain.tally().into_iter().take(20)))
    }

    fn share_of(&self, members: &[Member]) -> f64 {
        let is_theirs = |member: &&Member| self.secrets[ACCOMPLICE..].iter().any(|it| it.key() == member.key);
        let weight = |member: &Member| f64::from(member.weight.0);
        members.iter().filter(is_theirs).map(weight).sum::<f64>() / members.iter().map(weight).sum::<f64>()
    }

    fn is_voter(&self, member: usize) -> bool {
        self.chain.is_voter(self.secrets[member].key())
    }

    fn wins(&self, rig: usize, slot: Slot, share: f64) -> Option<Ticket> {
        let ticket = Ticket { slot, rig: RigId(rig as u32) };
        self.chain.lottery().wins(ticket, Hashrate::from_share(share)).then_some(ticket)
    }

    fn honest_win(&self, slot: Slot, pools: Pools) -> Option<Ticket> {
        POOLS.zip(pools).find_map(|(rig, share)| self.wins(rig, slot, share))
    }

    fn own_ticket(&self, after: Slot) -> Ticket {
        let (rig, share) = (RigId(ACCOMPLICE as u32), Hashrate::from_share(self.share));
        self.chain.lottery().next_win(rig, share, after.next()..=Slot::MAX).unwrap()
    }

    /// The first slot from `from` on after which the accomplice has 12 tickets before the pools do.
    fn next_race(&self, from: Slot) -> Slot {
        let (mut tickets, honest) = (vec![self.own_ticket(from).slot], pools(1.0 - self.share));
        loop {
            tickets.push(self.own_ticket(*tickets.last().unwrap()).slot);
            if let Some(&[first, .., last]) = tickets.last_chunk::<12>()
                && (first.0..=last.0).filter_map(|at| self.honest_win(Slot(at), honest)).nth(11).is_none()
            {
                return first.minus(1);
            }
        }
    }
}
