//! One replica and scripted peers: whom it blames, what it passes on, and when it stops.
//!
//! What takes a whole network is tested in the `sim` crate.

use std::sync::Arc;

use chain::testing::{Network, device, producer};
use chain::{Attestation, Block, Chain, GenesisHash, Millis, Now, SealNumber};
use store::{MemoryStore, Store, StoreError};
use vault::{Sats, SecretKey, Signature};

use crate::wire::{Direct, Footing, Gossip, Stamp, Status};
use crate::{Action, Bytes, Config, Event, GossipId, Offence, PeerId, Replica, Standing, Verdict};

const PEER: PeerId = PeerId([1; 32]);
const OTHER_PEER: PeerId = PeerId([2; 32]);

struct Bench {
    network: Network,
    /// Where the peers' blocks are made.
    theirs: Chain,
    store: Arc<MemoryStore>,
    replica: Replica,
    now: Now,
}

impl Bench {
    fn new(keys: Vec<SecretKey>) -> Self {
        let (network, store, now) = (Network::default(), MemoryStore::shared(), Network::LATE);
        let config =
            Config { genesis: network.genesis.clone(), id: PeerId([0; 32]), keys, rigs: vec![], entropy: 0 };
        let mut replica = Replica::open(config, store.clone(), now).unwrap();
        replica.handle(Event::Connected(PEER), now);
        replica.handle(Event::Connected(OTHER_PEER), now);
        replica.flush(now).unwrap();
        Self { theirs: network.chain(), network, store, replica, now }
    }

    fn grow(&mut self, count: usize) -> Vec<Block> {
        self.network.grow(&mut self.theirs, vec![0; count])
    }

    fn step(&mut self, event: Event) -> Vec<Action> {
        self.replica.handle(event, self.now);
        self.replica.flush(self.now).unwrap()
    }

    fn direct(&mut self, from: PeerId, message: &Direct) -> Vec<Action> {
        self.step(Event::Direct { from, bytes: message.encode() })
    }

    fn gossip_bytes(&mut self, bytes: Bytes) -> (Verdict, Option<Offence>) {
        let actions = self.step(Event::Gossip { from: PEER, id: GossipId(0), bytes });
        let verdicts =
            actions.iter().filter_map(|it| if let Action::Verdict(_, it) = it { Some(*it) } else { None });
        let [verdict] = verdicts.collect::<Vec<_>>()[..] else { panic!("not one verdict in {actions:?}") };
        self.replica.handle(Event::Connected(PEER), self.now);
        (verdict, offence(&actions))
    }

    fn gossip(&mut self, message: Gossip) -> (Verdict, Option<Offence>) {
        self.gossip_bytes(message.encode())
    }

    fn feed(&mut self, blocks: Vec<Block>) {
        blocks.into_iter().for_each(|block| _ = self.gossip(Gossip::Block(block)));
    }

    fn status(&self) -> Status {
        Status {
            network: self.network.id(),
            stamp: Stamp { run: 1, at: self.now.steady },
            echo: Some(self.replica.stamp(self.now)),
            prompt: false,
            tip: self.theirs.tip(),
            seal: self.theirs.last_seal_number(),
            footing: Footing::Firm,
            lease: Millis::ZERO,
            signer: false,
            knows_keys: true,
        }
    }
}

fn offence(actions: &[Action]) -> Option<Offence> {
    actions
        .iter()
        .find_map(|action| if let Action::Drop(_, offence) = action { Some(*offence) } else { None })
}

fn sent(actions: &[Action]) -> Vec<(Vec<PeerId>, Direct)> {
    let decode = |action: &Action| match action {
        Action::Send { to, bytes, .. } => Some((to.clone(), Direct::decode(bytes).unwrap())),
        _ => None,
    };
    actions.iter().filter_map(decode).collect()
}

fn fetches(actions: &[Action]) -> Vec<PeerId> {
    let fetches = sent(actions).into_iter().filter(|(_, message)| matches!(message, Direct::Fetch(_)));
    fetches.flat_map(|(to, _)| to).collect()
}

const FORWARD: (Verdict, Option<Offence>) = (Verdict::Forward, None);
const IGNORE: (Verdict, Option<Offence>) = (Verdict::Ignore, None);
const FORGED: (Verdict, Option<Offence>) = (Verdict::Reject, Some(Offence::Forged));

#[test]
fn a_forged_block_seal_or_request_drops_its_sender_and_the_real_one_is_still_taken() {
    let mut bench = Bench::new(vec![]);
    let mut blocks = bench.grow(13);
    let (block, seal) = (blocks.pop().unwrap(), bench.network.seal_deep(&mut bench.theirs));
    let request = bench.network.withdrawal(0, 0, Sats(10_000));
    let batch = |request| Gossip::Requests { salt: Stamp { run: 0, at: Millis(0) }, requests: vec![request] };
    bench.feed(blocks);

    let signature = Signature([7; 64]);
    let mut forged_seal = seal.clone();
    forged_seal.commit[0].1 = signature;
    assert_eq!(bench.gossip(Gossip::Block(Block { signature, ..block.clone() })), FORGED);
    assert_eq!(bench.gossip(Gossip::Seal(forged_seal)), FORGED);
    assert_eq!(bench.gossip(batch(chain::Request { signature, ..request.clone() })), FORGED);

    for real in [Gossip::Block(block), Gossip::Seal(seal), batch(request)] {
        assert_eq!(bench.gossip(real), FORWARD);
    }
}

#[test]
fn a_forged_copy_of_a_known_block_is_not_passed_on_in_our_name() {
    let mut bench = Bench::new(vec![]);
    let block = bench.grow(1).remove(0);
    bench.direct(PEER, &Direct::Block(block.clone()));

    assert_eq!(bench.gossip(Gossip::Block(Block { signature: Signature([7; 64]), ..block.clone() })), IGNORE);
    assert_eq!(bench.gossip(Gossip::Block(block)), FORWARD);
}

#[test]
fn a_race_a_lost_fork_and_a_fast_clock_are_nobodys_fault() {
    let mut bench = Bench::new(vec![]);
    let (blocks, origin) = (bench.grow(14), bench.network.genesis.header());
    let seal = bench.network.seal_deep(&mut bench.theirs);

    assert_eq!(bench.gossip(Gossip::Block(blocks[1].clone())), IGNORE);
    assert_eq!(bench.gossip(Gossip::Seal(seal.clone())), IGNORE);
    bench.feed(blocks);
    assert_eq!(bench.gossip(Gossip::Seal(seal.clone())), FORWARD);
    assert_eq!(bench.gossip(Gossip::Seal(seal)), IGNORE);
    assert_eq!(bench.gossip(Gossip::Block(bench.network.branch(&origin, [1]).remove(0))), IGNORE);

    bench.now.wall = Millis::ZERO;
    let early = bench.grow(1).remove(0);
    assert_eq!(bench.gossip(Gossip::Block(early)), IGNORE);
}

#[test]
fn nonsense_another_network_and_a_copied_proof_each_drop_the_peer() {
    let mut bench = Bench::new(vec![]);
    assert_eq!(bench.gossip_bytes([9; 40].into()), (Verdict::Reject, Some(Offence::Malformed)));

    let foreign = Status { network: GenesisHash([3; 32]), ..bench.status() };
    assert_eq!(offence(&bench.direct(OTHER_PEER, &Direct::Status(foreign))), Some(Offence::OtherNetwork));

    let greeting = Bench::new(vec![device(0)]).step(Event::Connected(PEER));
    let (_, proof) = sent(&greeting).into_iter().find(|(_, it)| matches!(it, Direct::Presence(_))).unwrap();
    assert_eq!(offence(&bench.direct(PEER, &proof)), Some(Offence::Forged));
}

#[test]
fn a_flood_of_sound_messages_drops_the_peer_in_the_end() {
    let mut bench = Bench::new(vec![]);
    let bytes = Direct::Status(bench.status()).encode();
    for _ in 0..300_000 {
        bench.replica.handle(Event::Direct { from: PEER, bytes: bytes.clone() }, bench.now);
    }

    assert_eq!(offence(&bench.replica.flush(bench.now).unwrap()), Some(Offence::Flooding));
}

#[test]
fn a_peer_that_does_not_answer_is_passed_over_and_then_left_alone() {
    let mut bench = Bench::new(vec![]);
    bench.grow(5);
    let claim = Direct::Status(bench.status());
    assert_eq!(fetches(&bench.direct(PEER, &claim)), [PEER]);

    let mut asked = fetches(&bench.direct(OTHER_PEER, &claim));
    for _ in 0..50 {
        bench.now = bench.now + Millis(100);
        asked.extend(fetches(&bench.replica.flush(bench.now).unwrap()));
    }
    assert_eq!(asked, [OTHER_PEER]);
}

#[test]
fn a_device_has_its_vote_on_disk_before_the_vote_leaves() {
    let mut bench = Bench::new(vec![device(0)]);
    // The clock stands still from here, so no routine sync can cover for a missing one.
    bench.replica.sync().unwrap();
    let blocks = bench.grow(12);
    bench.feed(blocks);
    for index in 1..=5 {
        let (peer, secret) = (PeerId([10 + index; 32]), device(index.into()));
        let proof = secret.sign(&crate::presence::digest(bench.network.id(), peer));
        bench.step(Event::Connected(peer));
        bench.direct(peer, &Direct::Presence(vec![(secret.key(), proof)]));
        bench.direct(peer, &Direct::Status(bench.status()));
    }
    bench.replica.has_read_basalt = true;
    assert_eq!(bench.replica.standing(bench.now), Standing::Ready);

    let mut said = Vec::new();
    for member in 0..2 {
        let word =
            Attestation::sign(bench.network.id(), &producer(member), bench.theirs.deep(), SealNumber(0));
        said.extend(sent(&bench.direct(PEER, &Direct::Sealing(seal::Message::Attestation(word)))));
    }

    assert!(said.iter().any(|(_, message)| matches!(message, Direct::Sealing(seal::Message::Vote(_)))));
    assert_eq!(bench.network.open(bench.store.after_crash()).tip(), bench.theirs.tip());
}

#[test]
fn conflicting_seals_halt_the_node_and_are_shown_to_everyone() {
    let mut bench = Bench::new(vec![]);
    let mut rival = bench.network.chain();
    bench.network.grow(&mut rival, [1; 12]);
    let blocks = bench.grow(12);
    bench.feed(blocks);
    let ours = bench.network.seal_deep(&mut bench.theirs);
    bench.gossip(Gossip::Seal(ours));

    let actions = bench.direct(PEER, &Direct::Seal(bench.network.seal_deep(&mut rival)));

    assert!(matches!(bench.replica.standing(bench.now), Standing::Halted(why) if why.contains("conflicts")));
    assert_eq!(actions.iter().filter(|action| matches!(action, Action::Publish(_))).count(), 2);
}

#[test]
fn nothing_leaves_a_node_whose_disk_has_failed() {
    let mut bench = Bench::new(vec![]);
    let (block, error) = (bench.grow(1).remove(0), StoreError::Disk("full".into()));
    bench.store.fail(error.clone());
    bench.replica.submit_block(block, bench.now).unwrap();

    assert_eq!(bench.replica.flush(bench.now).unwrap_err(), error);
}
