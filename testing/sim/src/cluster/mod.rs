//! Hosts, a network and Basalt on one clock. Time jumps from each event to the next.

mod basalt;
mod host;
mod joining;
mod module;
mod network;
mod replay;

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use bitcoin::{Transaction, Txid};
use chain::Genesis;
use custody::testing::NonceWatch;
use primitives::{Millis, Seq};
use rand::{Rng, SeedableRng};
use replica::{Action, Event, Misbehaviour};

use self::basalt::Basalt;
pub use self::host::HostId;
use self::host::{Caller, Host};
pub use self::network::LinkConditions;
use self::network::{Network, Packet};
use crate::{SeededRng, Topology};

/// How often hosts dial and hang up.
const DIAL_PERIOD: Millis = Millis(200);

/// A whole network. Nothing happens in it but during [`run_for`](Self::run_for).
pub struct Cluster {
    genesis: Arc<Genesis>,
    topology: Topology,
    rng: SeededRng,
    /// Stands in for the operating systems' randomness. It is one stream, so no two jobs of any host or run get the same bytes.
    entropy: Option<SeededRng>,
    nonces: NonceWatch,
    blocking_jobs: usize,
    now: Millis,
    /// By time, and then in the order of planning.
    agenda: BTreeMap<(Millis, u64), Scheduled>,
    planned: u64,
    /// The hosts that take longer than usual to derive an address, and how long.
    derivation_times: BTreeMap<HostId, Millis>,
    join_lies: BTreeMap<HostId, Option<adversary::Lie>>,
    hosts: Vec<Host>,
    network: Network,
    basalt: Basalt,
    signed: Vec<Signed>,
    kept_back_share: f64,
    keeps_back_forwards: bool,
    /// The most withdrawals that any host has had under a seal.
    saved: Seq,
    /// The newest seal that any host has shown to a client.
    pub(crate) shown_seal: primitives::SealNumber,
    incidents: Vec<Incident>,
    fingerprint: DefaultHasher,
}

/// A fully signed transaction that a host tried to broadcast, whether or not it reached Basalt.
#[derive(Clone)]
pub(crate) struct Signed {
    pub(crate) txid: Txid,
    pub(crate) tx: Arc<Transaction>,
    /// How many withdrawals were saved by then.
    pub(crate) saved: Seq,
}

/// Of the transactions that signers make, only a forward has a memo.
pub(crate) fn is_forward(tx: &Transaction) -> bool {
    !chain::forward_entries(&tx.output).is_empty()
}

/// What an operator would have been woken for.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Incident {
    #[error("{0} dropped the honest {1}: {2}")]
    Dropped(HostId, HostId, Misbehaviour),
    #[error("{0} halted: {1}")]
    Halted(HostId, String),
    #[error("{0} stopped: {1}")]
    Stopped(HostId, String),
    #[error("{0} made or used a nonce for the second time")]
    ReusedNonce(HostId),
    #[error("{0} raised an alarm, although no bug was planted: {1}")]
    Unbalanced(HostId, chain::Imbalance),
}

enum Scheduled {
    Dial,
    Arrive(Packet),
    /// An answer comes back to one run of a host.
    Return(Caller, Event),
    /// A step has had its signatures from the host's key, and its actions can leave.
    Unblock(Caller, Vec<Action>),
    /// A host has joined by snapshot, and swaps its stores.
    StartOver(Caller),
    AskBasalt(Caller, books::basalt::Request),
    /// Basalt gives up waiting for a block, on behalf of the poll with this number.
    EndPoll(u64),
    MineBasalt,
}

impl Cluster {
    /// Founds the network and starts every host.
    pub fn new(topology: Topology, seed: u64) -> Self {
        let (genesis, ledger) = topology.found(format!("simulation {seed}"));
        let mut cluster = Self {
            hosts: topology.outfits().into_iter().map(Host::new).collect(),
            genesis,
            topology,
            rng: SeededRng::seed_from_u64(seed),
            entropy: Some(SeededRng::seed_from_u64(!seed)),
            nonces: NonceWatch::default(),
            blocking_jobs: 0,
            now: Millis::ZERO,
            agenda: BTreeMap::new(),
            planned: 0,
            derivation_times: BTreeMap::new(),
            join_lies: BTreeMap::new(),
            network: Network::default(),
            basalt: Basalt::new(ledger),
            signed: Vec::new(),
            kept_back_share: 0.0,
            keeps_back_forwards: false,
            saved: Seq::ZERO,
            shown_seal: primitives::SealNumber(0),
            incidents: Vec::new(),
            fingerprint: DefaultHasher::new(),
        };
        cluster.hosts().for_each(|host| cluster.start(host));
        cluster.plan(Millis::ZERO, Scheduled::Dial);
        cluster.plan_basalt_block();
        cluster
    }

    /// The network's founding file.
    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    /// Its shape.
    pub fn topology(&self) -> &Topology {
        &self.topology
    }

    /// The time since the founding.
    pub fn now(&self) -> Millis {
        self.now
    }

    /// A hash of every message that was sent, and when.
    pub fn fingerprint(&self) -> u64 {
        self.fingerprint.finish()
    }

    /// What all the signers have done with their nonces.
    pub fn nonces(&self) -> &NonceWatch {
        &self.nonces
    }

    /// How many times a key has signed in a session.
    pub fn partial_signatures(&self) -> usize {
        self.nonces.uses()
    }

    /// How many jobs have used a slow key although they were called quick. A real node does those before it sends anything.
    pub fn blocking_jobs(&self) -> usize {
        self.blocking_jobs
    }

    /// From now on every job gets the same random bytes.
    pub fn break_randomness(&mut self) {
        self.entropy = None;
    }

    /// From now on, `host` takes `time` to derive an address.
    pub fn slow_derivations(&mut self, host: HostId, time: Millis) {
        self.derivation_times.insert(host, time);
    }

    /// The most withdrawals that any host has had under a seal.
    pub fn saved(&self) -> Seq {
        self.saved
    }

    pub(crate) fn signed(&self) -> &[Signed] {
        &self.signed
    }

    pub(crate) fn incidents(&self) -> &[Incident] {
        &self.incidents
    }

    /// Lets `span` pass.
    pub fn run_for(&mut self, span: Millis) {
        let end = self.now + span;
        loop {
            let happening_at = self.agenda.first_key_value().map_or(Millis::MAX, |((at, _), _)| *at);
            let wakes = self.hosts().filter_map(|host| Some((self.host(host).wakes_at()?, host)));
            // All that arrives in one millisecond is handled before the flush, as a busy driver would.
            match wakes.min().filter(|&(at, _)| at < happening_at) {
                Some((at, host)) if at <= end => {
                    self.now = self.now.max(at);
                    self.step(host);
                }
                None if happening_at <= end => {
                    self.now = happening_at;
                    if let Some((_, scheduled)) = self.agenda.pop_first() {
                        self.happen(scheduled);
                    }
                }
                _ => break,
            }
        }
        self.now = end;
    }

    fn plan(&mut self, after: Millis, scheduled: Scheduled) {
        self.planned += 1;
        self.agenda.insert((self.now + after, self.planned), scheduled);
    }

    fn happen(&mut self, scheduled: Scheduled) {
        match scheduled {
            Scheduled::Dial => {
                self.dial();
                self.plan(DIAL_PERIOD, Scheduled::Dial);
            }
            Scheduled::Arrive(packet) => self.arrive(packet),
            Scheduled::Return(Caller { host, run }, event) if self.host(host).run == run => {
                self.tell(host, event)
            }
            Scheduled::Unblock(Caller { host, run }, actions) if self.host(host).run == run => {
                self.unblock(host, actions)
            }
            Scheduled::StartOver(Caller { host, run }) if self.host(host).run == run => self.start_over(host),
            Scheduled::Return(..) | Scheduled::Unblock(..) | Scheduled::StartOver(_) => {}
            Scheduled::AskBasalt(caller, request) => self.ask_basalt(caller, request),
            Scheduled::EndPoll(number) => self.end_poll(number),
            Scheduled::MineBasalt => self.mine_basalt(),
        }
    }

    /// Carries out one of a host's actions, as the real driver does.
    fn perform(&mut self, host: HostId, action: Action) {
        let caller = Caller { host, run: self.host(host).run };
        match action {
            Action::Publish(bytes) => {
                (self.now, host, &bytes).hash(&mut self.fingerprint);
                self.publish(host, bytes);
            }
            Action::Verdict(id, verdict) => self.relay(host, id, verdict),
            Action::Send { to, bytes, bulk } => {
                (self.now, host, &bytes).hash(&mut self.fingerprint);
                let Some(bytes) = self.as_told_to_joiner(host, bytes, bulk) else { return };
                to.into_iter().for_each(|peer| self.send(host, peer, bytes.clone(), bulk));
            }
            Action::Ban(peer, offence) => self.drop_peer(host, peer, offence),
            Action::JoinFederation(joins) => self.network.join_federation(host, joins),
            Action::Basalt(request) => {
                if let books::basalt::Request::Broadcast(tx) = &request {
                    self.signed.push(Signed { txid: tx.compute_txid(), tx: tx.clone(), saved: self.saved });
                }
                let delay = self.basalt_delay();
                self.plan(delay, Scheduled::AskBasalt(caller, request));
            }
            Action::AskBasaltHeight(check) => {
                let answer = Event::BasaltHeight(check, self.server_height(host));
                self.plan(Millis(2), Scheduled::Return(caller, answer));
            }
            Action::Work(job) => {
                let delay = Millis(match job.priority() {
                    policy::priority::Priority::Payout => self.rng.random_range(1..=3),
                    policy::priority::Priority::Sweep => self.rng.random_range(1..=30),
                    policy::priority::Priority::Address => {
                        self.derivation_times.get(&host).map_or(700, |time| time.0)
                    }
                    policy::priority::Priority::Idle => {
                        self.derivation_times.get(&host).map_or(3_000, |time| time.0)
                    }
                });
                let is_quick = job.is_quick();
                let done = custody::testing::run(job, self.entropy.as_mut().map_or([1; 32], Rng::random));
                if !self.nonces.approves(&done) {
                    self.incidents.push(Incident::ReusedNonce(host));
                }
                let wait = self.book_key(host);
                self.blocking_jobs += usize::from(is_quick && wait.is_some());
                let delay = wait.map_or(delay, |wait| wait + Millis(1));
                self.plan(delay, Scheduled::Return(caller, Event::Done(done)));
            }
            Action::JoinBasalt(asker, query) => {
                let answer = Event::JoinBasalt(asker, self.serve_join_query(host, query));
                self.plan(Millis(2), Scheduled::Return(caller, answer));
            }
            Action::JoinWork(job) => {
                self.plan(Millis(2), Scheduled::Return(caller, Event::JoinDone(job.run())))
            }
            Action::EndJoin(ending) => self.end_join(caller, ending),
            Action::Report(report) => self.handle_report(host, report),
        }
    }
}
