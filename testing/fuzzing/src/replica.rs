//! Gossip and direct messages, fed to a live device.
//!
//! An honest network is run once, from its start through a download, a seal and a payout to a seal that stalls, and
//! all that the first device hears is kept. An input replays that up to some moment, and then speaks as any peer.
//!
//! Oracle: the device keeps running, and gives each gossip message exactly one verdict.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};

use bitcoin::OutPoint;
use books::basalt;
use borsh::{BorshDeserialize, BorshSerialize};
use chain::testing::{Network, Setup, account, device, federation, producer};
use chain::{Once, Request, SAVED_DEPTH};
use custody::testing::ScriptedBasalt;
use policy::tx::deposit::Deposit;
use policy::view::announcement::Announcement;
use primitives::{Millis, Now, Sats};
use replica::{Action, Bytes, Config, Event, GossipId, PeerId, Replica};
use store::{MemoryStore, Store};

use crate::{Outcome, encode, mend};

/// Three devices and a member.
const HOSTS: u8 = 4;
const TICK: Millis = Millis(250);
const MOST_MESSAGES: usize = 8;
/// How much of the honest story goes on after the input, so that what it planted gets used.
const SEQUEL: usize = 8;

const GOSSIP_OF_REQUESTS: u8 = 2;
const GOSSIP_OF_COMPACT_BLOCK: u8 = 5;
const DIRECT_COMPACT_BLOCK: u8 = 16;
const DIRECT_WANT_FILLED: u8 = 18;
const DIRECT_FILLED_BLOCK: u8 = 19;

static STORY: LazyLock<Story> = LazyLock::new(Story::record);

/// One message, and how it comes.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Line {
    after_ms: u16,
    /// The peer, and in the higher bits what is said of its connection first, as a hacked node may tell its signer anything.
    from: u8,
    gossip: bool,
    mend: bool,
    bytes: Vec<u8>,
}

struct Story {
    network: Network,
    basalt: ScriptedBasalt,
    /// What every host starts with: all but the last block that the first withdrawal needs to be 12 deep.
    disk: Arc<MemoryStore>,
    start: Now,
    heard: Vec<Line>,
}

struct Host {
    replica: Replica,
    basalt: ScriptedBasalt,
    now: Now,
    jobs: u64,
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let seed = |(moment, line): (u8, &Line)| encode(&(moment, Line { mend: true, ..line.clone() }));
    let (last, unheard) = (STORY.heard.len() as u8 - 1, unheard());
    let heard = (0..=u8::MAX).zip(&STORY.heard);
    let compact = heard.clone().flat_map(|(moment, line)| compact_seeds(moment, line));
    heard.chain(unheard.iter().map(|line| (last, line))).map(seed).chain(compact).collect()
}

/// The story's blocks are too small to go compact. If `line` has one, these send its last few requests, then the block with tags for
/// those, and then ask for it back.
fn compact_seeds(moment: u8, line: &Line) -> Vec<Vec<u8>> {
    let Ok((_, block)) = borsh::from_slice::<(u8, chain::Block)>(&line.bytes) else { return Vec::new() };
    let (requests, stamp) = (&block.body.requests, mend::Stamp::default());
    let say = |gossip, bytes| Line { gossip, mend: true, bytes, ..*line };
    let last = say(false, encode(&(DIRECT_WANT_FILLED, block.id(), vec![0_u16, 2])));
    let seeds = |whole: usize| {
        let mut rest = block.clone();
        let tagged = rest.body.requests.split_off(whole);
        let tags = tagged.iter().map(|it| it.signature.0.first_chunk::<8>());
        let compact = (rest, Vec::from_iter(std::iter::repeat_n(None, whole).chain(tags)));
        let first = say(true, encode(&(GOSSIP_OF_REQUESTS, stamp, &tagged)));
        [
            say(true, encode(&(GOSSIP_OF_COMPACT_BLOCK, stamp, &compact))),
            say(false, encode(&(DIRECT_COMPACT_BLOCK, &compact))),
            say(false, encode(&(DIRECT_FILLED_BLOCK, &compact))),
        ]
        .map(|second| encode(&(moment, &first, second, &last)))
    };
    (0..=requests.len()).flat_map(seeds).collect()
}

/// A message of every kind and a request with every action, since the story has only some.
fn unheard() -> Vec<Line> {
    let line = |gossip, bytes| Line { after_ms: 0, from: 1, gossip, mend: true, bytes };
    let files = ["wire-replica.hex", "wire-roll-calls.hex", "wire-undone.hex", "wire-chain.hex"];
    let lines = |(heading, bytes): (String, Vec<u8>)| {
        let direct = |tag: &[u8]| vec![line(false, [tag, &bytes].concat())];
        let request = |sender| {
            let request = Request::sign(STORY.network.id(), sender, 0, borsh::from_slice(&bytes).ok()?);
            Some(line(true, encode(&(GOSSIP_OF_REQUESTS, mend::Stamp::default(), vec![request]))))
        };
        match heading.as_str() {
            "gossip" => vec![line(true, bytes.clone())],
            "direct" => direct(&[]),
            "roll call" => direct(&[12]),
            "recall" => direct(&[13]),
            "undone" => direct(&[14]),
            "action" => [account(3), device(1), producer(0)].iter().filter_map(request).collect(),
            _ => Vec::new(),
        }
    };
    files.into_iter().flat_map(golden::recorded).flat_map(lines).collect()
}

pub(crate) fn run(input: &[u8]) -> Outcome {
    let Some((&moment, mut rest)) = input.split_first() else { return Outcome::Refused };
    let lines: Vec<_> =
        std::iter::from_fn(|| Line::deserialize(&mut rest).ok()).take(MOST_MESSAGES).collect();
    if lines.is_empty() {
        return Outcome::Refused;
    }
    let (past, future) = STORY.heard.split_at(usize::from(moment) % STORY.heard.len());
    let mut host = STORY.start(0);
    past.iter().for_each(|line| drop(host.hear(&STORY, line)));
    let actions: Vec<_> = lines.iter().flat_map(|line| host.hear(&STORY, line)).collect();
    future.iter().skip(1).take(SEQUEL).for_each(|line| drop(host.hear(&STORY, line)));
    Outcome::taken_if(!actions.iter().any(|action| matches!(action, Action::Ban(..))))
}

impl Story {
    fn record() -> Self {
        let setup = Setup { weights: vec![1], federation: federation(3, 3, 2), ..Setup::default() };
        let mut genesis = setup.genesis();
        let mut basalt = ScriptedBasalt::found(&mut genesis, &[Sats(5_000_000_000)]);
        let vault = genesis.first_vault().expect("the committee is sound");
        let mut deposit = Deposit {
            outpoint: OutPoint::null(),
            amount: Sats(80_000),
            account: account(1).key(),
            max_fee: Sats(9_000),
            customer: None,
        };
        let payment =
            custody::testing::transaction(Vec::new(), vec![deposit.address(&vault).output(deposit.amount)]);
        deposit.outpoint = OutPoint::new(payment.txid, 0);
        basalt.mine(vec![payment]);
        let (network, disk) = (Network::with(genesis), MemoryStore::shared());
        let mut chain = network.open(disk.clone());
        chain.submit(network.withdrawal(0, 0, Sats(50_000))).expect("the account is funded");
        network.grow(&mut chain, (1..SAVED_DEPTH).map(|_| 0));
        disk.sync().expect("the disk is sound");

        // The block records the second of these as a duplicate.
        let cancel = |once| {
            let reference = "rent".parse().expect("it is plain text");
            Request::sign_as(network.id(), &account(2), once, chain::Action::Cancel, reference)
        };
        let requests = [
            cancel(Once::Named { last_height: primitives::Height(99) }),
            cancel(Once::Nonce(1)),
            network.withdrawal(1, 0, Sats(60_000)),
            Request::transfer(network.id(), &account(2), 0, account(3).key(), Sats(1)),
            Request::advertise(network.id(), &account(3), 0, None),
        ];
        let disk = disk.after_crash();
        requests.into_iter().for_each(|request| _ = chain.submit(request));
        let mut blocks = network.grow(&mut chain, [0, 0]).into_iter();
        let start = network.time_of(chain.tip_header().slot);
        let mut story = Self { network, basalt, disk, start, heard: Vec::new() };

        // The first block has to be downloaded, and the second is gossiped.
        let mut hosts: Vec<_> = (0..HOSTS).map(|number| story.start(number)).collect();
        let mut ahead = story.open(HOSTS - 1);
        _ = blocks.next().map(|block| ahead.replica.submit_block(block, start));
        _ = ahead.replica.flush(start);
        hosts[usize::from(HOSTS - 1)] = ahead.connected(HOSTS - 1);
        story.converse(&mut hosts, |_| false, |_, host| host.custody().payouts().pending().is_some());
        let Host { replica, now, .. } = &mut hosts[1];
        _ = blocks.next().map(|block| replica.submit_block(block, *now));
        _ = replica.submit(story.network.withdrawal(0, 1, Sats(70_000)));
        story.converse(&mut hosts, is_precommit, |heard, _| heard.iter().any(announces_polka));
        let Host { replica, basalt, .. } = &mut hosts[1];
        assert!(replica.track_deposit(
            Announcement { epoch: vault.epoch(), deposit },
            1,
            basalt.blocks[1].hash
        ));
        story.converse(&mut hosts, is_precommit, |heard, _| heard.iter().any(announces_deposits));
        story
    }

    /// Lets the hosts talk until the first has got somewhere. What `is_lost` never arrives.
    fn converse(
        &mut self,
        hosts: &mut [Host],
        is_lost: fn(&Line) -> bool,
        is_done: fn(&[Line], &Replica) -> bool,
    ) {
        let mut heard_at = hosts[0].now.steady;
        while !is_done(&self.heard, &hosts[0].replica) {
            assert!(self.heard.len() <= u8::MAX.into(), "the honest network gets there soon");
            let mut actions = VecDeque::new();
            for (from, host) in (0..).zip(&mut *hosts) {
                host.now = host.now + TICK;
                actions.extend(host.flush().into_iter().map(|action| (from, action)));
            }
            while let Some((from, action)) = actions.pop_front() {
                let (to, bytes, gossip) = match action {
                    Action::Publish(bytes) => (others(from).collect(), bytes, true),
                    Action::Send { to, bytes, .. } => (to, bytes, false),
                    _ => continue,
                };
                let line = Line { after_ms: 0, from, gossip, mend: false, bytes: bytes.to_vec() };
                for PeerId([to, ..]) in to.into_iter().filter(|_| !is_lost(&line)) {
                    let host = &mut hosts[usize::from(to)];
                    actions.extend(host.hear(self, &line).into_iter().map(|action| (to, action)));
                    if to == 0 {
                        let since = std::mem::replace(&mut heard_at, host.now.steady);
                        self.heard
                            .push(Line { after_ms: host.now.steady.since(since).0 as u16, ..line.clone() });
                    }
                }
            }
        }
    }

    fn start(&self, number: u8) -> Host {
        self.open(number).connected(number)
    }

    fn open(&self, number: u8) -> Host {
        let key = if number < HOSTS - 1 { device(number.into()) } else { producer(0) };
        let genesis = self.network.genesis.clone();
        let config = Config {
            genesis,
            id: peer(number),
            keys: vec![key],
            rigs: Vec::new(),
            self_vote_seconds: None,
            entropy: [1; 32],
        };
        let mut replica = Replica::open(config, self.disk.after_crash(), Default::default(), self.start)
            .expect("the disk is sound");
        replica.operator().allow_founding();
        let mut host = Host { replica, basalt: self.basalt.clone(), now: self.start, jobs: 0 };
        host.flush();
        host
    }
}

impl Host {
    fn connected(mut self, number: u8) -> Self {
        others(number).for_each(|peer| self.replica.handle(Event::Connected(peer), self.now));
        self
    }

    /// The same in every replay, so that the recorded answers fit.
    fn fresh(&mut self) -> [u8; 32] {
        self.jobs += 1;
        primitives::Digest::of("fuzzing", &self.jobs).0
    }

    fn hear(&mut self, story: &Story, line: &Line) -> Vec<Action> {
        if line.after_ms > 0 {
            self.now = self.now + Millis(line.after_ms.into());
            self.flush();
        }
        let from = peer(line.from % HOSTS);
        let changes = [Event::Connected, Event::Neighbour, Event::Listed, Event::Disconnected];
        if let Some(change) = usize::from(line.from / HOSTS).checked_sub(1).and_then(|it| changes.get(it)) {
            self.replica.handle(change(from), self.now);
        }
        let bytes: Bytes =
            if line.mend { mend::message(story.network.id(), &line.bytes) } else { line.bytes.clone() }
                .into();
        let event = if line.gossip {
            Event::Gossip { from, id: GossipId(0), bytes }
        } else {
            Event::Direct { from, bytes }
        };
        self.replica.handle(event, self.now);
        let actions = self.flush();
        let verdicts = actions.iter().filter(|action| matches!(action, Action::Verdict(..))).count();
        assert_eq!(verdicts, usize::from(line.gossip));
        actions
    }

    /// If a payout that Basalt accepted were gone from its mempool, the coordinator would sign it again at once.
    fn ask_basalt(&mut self, request: &basalt::Request) -> Option<basalt::Reply> {
        if let basalt::Request::Broadcast(payout) = request {
            self.basalt.accept(payout);
        }
        self.basalt.serve(request)
    }

    /// Steps the replica until it wants nothing more of Basalt or of other threads.
    fn flush(&mut self) -> Vec<Action> {
        let mut outward = Vec::new();
        loop {
            let mut events = Vec::new();
            for action in self.replica.flush(self.now).expect("no message can spoil the store") {
                match action {
                    Action::Basalt(request) => events.extend(self.ask_basalt(&request).map(Event::Basalt)),
                    Action::Work(job) => events.push(Event::Done(custody::testing::run(job, self.fresh()))),
                    action => outward.push(action),
                }
            }
            if events.is_empty() {
                return outward;
            }
            events.into_iter().for_each(|event| self.replica.handle(event, self.now));
        }
    }
}

fn is_precommit(line: &Line) -> bool {
    matches!(borsh::from_slice(&line.bytes), Ok::<(u8, _), _>((_, seal::Message::Vote(vote))) if vote.phase == signer::Phase::Precommit)
}

fn announces_polka(line: &Line) -> bool {
    borsh::from_slice::<(u8, mend::Stamp, signer::Lock)>(&line.bytes).is_ok()
}

fn announces_deposits(line: &Line) -> bool {
    line.gossip && borsh::from_slice::<(u8, mend::Stamp, Vec<Announcement>)>(&line.bytes).is_ok()
}

fn peer(number: u8) -> PeerId {
    PeerId([number; 32])
}

fn others(number: u8) -> impl Iterator<Item = PeerId> {
    (0..HOSTS).filter(move |&other| other != number).map(peer)
}

/// The honest messages themselves, as seeds for other targets.
pub(crate) fn messages() -> impl Iterator<Item = &'static [u8]> {
    STORY.heard.iter().map(|line| &line.bytes[..])
}
