//! Devices and members joined by links that delay, reorder and lose, all drawn from one seed.
//!
//! Blocks and seals stand in for the node's gossip and sync: they arrive after one delay, and a node that has
//! missed some catches up within [`SYNC_EVERY`].

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use chain::{Block, Chain, SAVED_DEPTH, Seal};
use primitives::{BasaltHeight, BlockId, Height, Millis, Now, SealNumber};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use seal::{Action, Attester, MAX_MESSAGE_BYTES, Message, Voter, World};
use signer::{Phase, Vote};
use store::{MemoryStore, Store};
use vault::testing::device;

use crate::checker::SafetyChecker;
use crate::fixture::{Fixture, MEMBER_PROCESSES};

/// One way, so a round trip is 80 ms.
pub(crate) const DELAY: u64 = 40;
const SYNC_EVERY: u64 = 500;
const TICK: u64 = 100;
const TIMEOUT: u64 = 120_000;

/// How long a message from one node to another takes on top of the link's delay. `None` loses it.
type Rule = Box<dyn Fn(usize, usize, &Message) -> Option<u64>>;

enum Event {
    Message(Message),
    Blocks(usize),
    Seals(SealNumber),
    Sync,
    Tick,
    Wake,
}

enum Role {
    Device { index: u8, voter: Box<Voter> },
    Members(Attester),
}

pub(crate) struct Node {
    role: Role,
    store: Arc<MemoryStore>,
    pub(crate) chain: Chain,
    pub(crate) up: bool,
    hostile: bool,
    /// Whether the checker lets it contradict itself, as one that is hostile or has lost its disk will.
    may_equivocate: bool,
    /// Whether it loses power the next time that it signs, before the sync.
    pub(crate) crashes_on_signing: bool,
    /// Nodes hear each other only on the same side.
    pub(crate) side: u8,
    blocks: usize,
    wake: Option<Millis>,
}

/// Devices come first among the nodes, by number; then the members' processes; then any twins.
pub(crate) struct Network {
    pub(crate) fixture: Fixture,
    pub(crate) nodes: Vec<Node>,
    pub(crate) checker: SafetyChecker,
    pub(crate) rng: ChaCha8Rng,
    pub(crate) now: u64,
    pub(crate) delay: RangeInclusive<u64>,
    pub(crate) loss: f64,
    /// If the links are TCP, the share of packets that it must send again.
    pub(crate) tcp_loss: Option<f64>,
    /// When the last message on each such link arrives.
    last_arrival: BTreeMap<(usize, usize), u64>,
    /// Every message sent, once for all of its recipients.
    pub(crate) sent: Vec<Message>,
    rule: Rule,
    blocks: Vec<Block>,
    events: BTreeMap<(u64, u64), (usize, Event)>,
    scheduled: u64,
}

impl Network {
    /// An idle network in which the next block makes block 1 deep.
    pub(crate) fn new(fixture: Fixture, seed: u64) -> Self {
        let mut network = Self {
            nodes: Vec::new(),
            checker: SafetyChecker::default(),
            rng: ChaCha8Rng::seed_from_u64(seed),
            now: 0,
            delay: DELAY..=DELAY,
            loss: 0.0,
            tcp_loss: None,
            last_arrival: BTreeMap::new(),
            sent: Vec::new(),
            rule: Box::new(|_, _, _| Some(0)),
            blocks: Vec::new(),
            events: BTreeMap::new(),
            scheduled: 0,
            fixture,
        };
        network.checker.honest_in_a_polka = network.fixture.testnet.genesis.federation.threshold();
        for index in 0..network.devices() {
            network.add_node(Some(index as u8));
        }
        for _ in 0..MEMBER_PROCESSES {
            network.add_node(None);
        }
        network.mine(SAVED_DEPTH as usize - 1);
        network.run_for(1_000);
        network
    }

    pub(crate) fn standard() -> Self {
        Self::new(Fixture::new(15, 11), 0)
    }

    pub(crate) fn devices(&self) -> usize {
        self.fixture.testnet.genesis.federation.devices().len()
    }

    pub(crate) fn set_rule(&mut self, rule: impl Fn(usize, usize, &Message) -> Option<u64> + 'static) {
        self.rule = Box::new(rule);
    }

    pub(crate) fn clear_rule(&mut self) {
        self.set_rule(|_, _, _| Some(0));
    }

    /// Runs a second copy of a device, which proposes other statements. Both copies also vote for every proposal
    /// that they see, in both phases. Returns the copy's node.
    pub(crate) fn compromise(&mut self, index: usize) -> usize {
        let twin = self.add_node(Some(index as u8));
        for node in [index, twin] {
            (self.nodes[node].hostile, self.nodes[node].may_equivocate) = (true, true);
        }
        self.checker.honest_in_a_polka -= 1;
        twin
    }

    pub(crate) fn kill(&mut self, nodes: impl IntoIterator<Item = usize>) {
        nodes.into_iter().for_each(|node| self.nodes[node].up = false);
    }

    /// Starts a node again from what it had synced.
    pub(crate) fn restart(&mut self, node: usize) {
        self.restart_from(node, self.nodes[node].store.after_crash());
    }

    /// Starts a device again with an empty disk.
    pub(crate) fn wipe(&mut self, node: usize) {
        self.restart_from(node, MemoryStore::shared());
        self.nodes[node].may_equivocate = true;
        self.checker.honest_in_a_polka -= 1;
    }

    /// A backup of all that a node holds now.
    pub(crate) fn disk(&self, node: usize) -> Arc<MemoryStore> {
        self.nodes[node].store.sync().unwrap();
        self.nodes[node].store.after_crash()
    }

    pub(crate) fn restart_from(&mut self, node: usize, store: Arc<MemoryStore>) {
        let Node { hostile, may_equivocate, side, .. } = self.nodes[node];
        let index = if let Role::Device { index, .. } = self.nodes[node].role { Some(index) } else { None };
        self.nodes[node] = Node { hostile, may_equivocate, side, ..self.open(node, index, store) };
    }

    pub(crate) fn voter(&self, node: usize) -> &Voter {
        let Role::Device { voter, .. } = &self.nodes[node].role else { panic!("node {node} is no device") };
        voter
    }

    /// Mines a burst of blocks. They reach every node at once, so that a seal's delays can be counted from now.
    pub(crate) fn mine(&mut self, count: usize) {
        for _ in 0..count {
            let block = self.fixture.mine(self.blocks.last());
            self.blocks.push(block);
        }
        for node in 0..self.nodes.len() {
            let delay = self.rng.random_range(self.delay.clone()) - self.delay.start();
            self.schedule(delay, node, Event::Blocks(self.blocks.len()));
        }
    }

    pub(crate) fn deep(&self) -> Height {
        Height(self.blocks.len() as u64).minus(SAVED_DEPTH - 1)
    }

    pub(crate) fn last_seal(&self) -> Option<&Seal> {
        self.checker.seals.values().next_back()
    }

    /// Mines a block, and returns the seal of the one that it makes deep and the simulated time that this took.
    pub(crate) fn seal_a_block(&mut self) -> (Seal, u64) {
        self.mine(1);
        let took = self.run_until_sealed();
        (self.last_seal().unwrap().clone(), took)
    }

    pub(crate) fn run_until_sealed(&mut self) -> u64 {
        self.run_until(|network| {
            network.last_seal().is_some_and(|seal| seal.block().height == network.deep())
        })
    }

    pub(crate) fn run_until(&mut self, done: impl Fn(&Self) -> bool) -> u64 {
        let start = self.now;
        while !done(self) {
            let statuses = (0..self.devices()).map(|node| self.voter(node).status());
            assert!(self.now < start + TIMEOUT, "stuck at {:?}", statuses.collect::<Vec<_>>());
            self.run_one();
        }
        self.now - start
    }

    pub(crate) fn run_for(&mut self, span: u64) {
        let end = self.now + span;
        while self.events.first_key_value().is_some_and(|(&(at, _), _)| at <= end) {
            self.run_one();
        }
        self.now = end;
    }

    fn add_node(&mut self, index: Option<u8>) -> usize {
        let node = self.nodes.len();
        self.nodes.push(self.open(node, index, MemoryStore::shared()));
        self.schedule(0, node, Event::Sync);
        self.schedule(0, node, Event::Tick);
        node
    }

    fn open(&self, node: usize, index: Option<u8>, store: Arc<MemoryStore>) -> Node {
        let genesis = &self.fixture.testnet.genesis;
        let chain = Chain::open(genesis.clone(), store.clone()).unwrap();
        let role = match index {
            Some(index) => {
                let voter =
                    Voter::new(&chain, signer::Signer::trusting(vec![device(index.into())], store.clone()))
                        .unwrap();
                Role::Device { index, voter: Box::new(voter) }
            }
            None => Role::Members(Attester::new(Fixture::keys_of(node - self.devices()).into())),
        };
        let blocks = chain.tip().height.0 as usize;
        Node {
            role,
            store,
            chain,
            blocks,
            up: true,
            hostile: false,
            may_equivocate: false,
            crashes_on_signing: false,
            side: 0,
            wake: None,
        }
    }

    fn schedule(&mut self, after: u64, node: usize, event: Event) {
        self.scheduled += 1;
        self.events.insert((self.now + after, self.scheduled), (node, event));
    }

    fn run_one(&mut self) {
        let ((at, _), (node, event)) = self.events.pop_first().unwrap();
        self.now = at;
        match event {
            Event::Sync => self.schedule(SYNC_EVERY, node, Event::Sync),
            Event::Tick => self.schedule(TICK, node, Event::Tick),
            _ => {}
        }
        if !self.nodes[node].up {
            return;
        }
        match event {
            Event::Message(message) => self.deliver(node, message),
            Event::Blocks(count) => self.add_blocks(node, count),
            Event::Seals(number) => self.add_seals(node, number),
            Event::Sync => self.catch_up(node),
            // Devices get no ticks, so that a wake-up that the voter forgets to ask for shows as a stall.
            Event::Tick if matches!(self.nodes[node].role, Role::Device { .. }) => return,
            Event::Tick | Event::Wake => {}
        }
        self.step(node);
    }

    pub(crate) fn deliver(&mut self, node: usize, message: Message) {
        let Node { role: Role::Device { index, voter }, chain, hostile, .. } = &mut self.nodes[node] else {
            return;
        };
        voter.receive(message.clone(), chain).unwrap();
        if let (true, Message::Proposal(proposal)) = (*hostile, message) {
            let (index, statement) = (*index, &proposal.candidate.statement);
            for phase in [Phase::Prevote, Phase::Precommit] {
                let place = (statement.number, proposal.round, phase);
                let vote = Vote::sign(
                    self.fixture.testnet.id(),
                    (index, &device(index.into())),
                    place,
                    Some(statement.id()),
                );
                self.send(node, &Message::Vote(vote));
            }
        }
    }

    fn catch_up(&mut self, node: usize) {
        self.add_blocks(node, self.blocks.len());
        let peers = self.nodes.iter().filter(|peer| peer.up && peer.side == self.nodes[node].side);
        let newest = peers.filter_map(|peer| Some(peer.chain.last_seal()?.number())).max();
        self.add_seals(node, newest.unwrap_or(SealNumber::ZERO));
    }

    fn add_blocks(&mut self, node: usize, count: usize) {
        let Node { chain, blocks, .. } = &mut self.nodes[node];
        for block in self.blocks.iter().take(count).skip(*blocks) {
            self.fixture.testnet.feed(chain, [block]);
        }
        *blocks = count.max(*blocks);
    }

    fn add_seals(&mut self, node: usize, through: SealNumber) {
        let chain = &mut self.nodes[node].chain;
        let next = chain.last_seal().map_or(SealNumber::ZERO, Seal::number).next();
        for (_, seal) in self.checker.seals.range(next..).take_while(|(number, _)| **number <= through) {
            if seal.block().height <= chain.tip().height {
                chain.add_seal(seal.clone()).unwrap();
            }
        }
    }

    fn step(&mut self, node: usize) {
        let now = Now { wall: Millis::ZERO, steady: Millis(self.now) };
        let Node { role, chain, .. } = &mut self.nodes[node];
        let (actions, wake) = match role {
            Role::Members(attester) => {
                let attestations = attester.attest(chain, now).into_iter();
                (attestations.map(Message::Attestation).map(Action::Broadcast).collect(), None)
            }
            Role::Device { voter, .. } => {
                // Differs between twins, and after a restart, so that a second proposal is never the same.
                let basalt_height = BasaltHeight(self.now as u32 + node as u32);
                let must_agree: &[BlockId] = &[];
                (
                    voter.step(&World {
                        chain,
                        now,
                        ready: true,
                        must_agree,
                        is_derived: &|_| true,
                        may_seat: &|_| true,
                        basalt_height,
                    }),
                    voter.next_wake(),
                )
            }
        };
        if let Some(at) = wake.filter(|_| wake != self.nodes[node].wake) {
            self.nodes[node].wake = wake;
            self.schedule(at.0 - self.now, node, Event::Wake);
        }
        if !actions.is_empty() && self.nodes[node].crashes_on_signing {
            return self.restart(node);
        }
        if !actions.is_empty() {
            self.nodes[node].store.sync().unwrap();
        }
        actions.into_iter().for_each(|action| self.act(node, action));
    }

    fn act(&mut self, node: usize, action: Action) {
        match action {
            Action::Broadcast(message) => {
                if !self.nodes[node].may_equivocate {
                    self.checker.honest_device_sent(&message);
                }
                self.send(node, &message);
            }
            Action::Decided(seal) => {
                self.checker.decided(&seal);
                self.add_seals(node, seal.number());
                self.schedule(0, node, Event::Wake);
                for peer in 0..self.nodes.len() {
                    if let Some(delay) = self.link(node, peer) {
                        self.schedule(delay, peer, Event::Seals(seal.number()));
                    }
                }
            }
        }
    }

    fn send(&mut self, from: usize, message: &Message) {
        let bytes = borsh::to_vec(message).unwrap();
        assert!(bytes.len() <= MAX_MESSAGE_BYTES);
        let message: Message = borsh::from_slice(&bytes).unwrap();
        for to in 0..self.nodes.len() {
            if let (Role::Device { .. }, Some(extra)) =
                (&self.nodes[to].role, (self.rule)(from, to, &message))
                && let Some(delay) = self.link(from, to)
            {
                let delay = self.over_tcp((from, to), bytes.len(), delay);
                self.schedule(delay + extra, to, Event::Message(message.clone()));
            }
        }
        self.sent.push(message);
    }

    /// A lost packet comes again after a round trip and 200 ms, and later messages wait behind it.
    fn over_tcp(&mut self, link: (usize, usize), bytes: usize, delay: u64) -> u64 {
        let Some(loss) = self.tcp_loss else { return delay };
        let is_lost = (0..bytes.div_ceil(1_400)).any(|_| self.rng.random_bool(loss));
        let arrival = self.last_arrival.entry(link).or_default();
        *arrival = (*arrival).max(self.now + if is_lost { 3 * delay + 200 } else { delay });
        *arrival - self.now
    }

    fn link(&mut self, from: usize, to: usize) -> Option<u64> {
        let open =
            from != to && self.nodes[from].side == self.nodes[to].side && !self.rng.random_bool(self.loss);
        open.then(|| self.rng.random_range(self.delay.clone()))
    }
}
