//! Extra connections for fetching a snapshot, where lost packets keep each one slow. The replica says how many it wants.
//!
//! A node takes one connection from each identity, so each of these has a new one. The replica knows it as a peer of that name. It carries
//! only the questions of a join and their answers, and so never counts as a further peer's word on the chain.
//!
//! They go to the peers in the settings. The federation's hosts have room for many guests, whereas an ordinary node has few slots.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::time::Instant;

use futures::StreamExt;
use join::message::Message;
use libp2p::core::transport::timeout::TransportTimeout;
use libp2p::swarm::dial_opts::DialOpts;
use libp2p::swarm::{self, SwarmEvent};
use libp2p::{Swarm, Transport, tcp};
use primitives::{GenesisHash, SecretKey};
use replica::{Bytes, Event};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tracing::debug;

use crate::config::Config;
use crate::connected_peer::{ConnectedPeer, Sinks, StreamEvent};
use crate::connection_limiter::ConnectionLimiter;
use crate::inbox::{Inbox, Input, Priority};
use crate::peer_address::{Identity, PeerAddress};
use crate::protocols::frame::{Control, Frame, Purpose};
use crate::protocols::streams::{StreamKind, StreamOpened, Streams};
use crate::swarm::upgrade;
use crate::timeouts;
use crate::transport::handshake::{Handshake, Versions};
use crate::transport::limits::LimitedSocket;
use crate::transport::metered::MeteredSocket;
use crate::transport::multiaddr::{multiaddr, socket_of};

/// The most that go to one peer.
const MAX_TO_A_PEER: usize = 16;

/// How many are dialled in each round of maintenance.
const DIALS_AT_ONCE: usize = 4;

/// A join has only a few questions open at each.
const MAX_UNSENT: usize = 16;

pub(crate) struct ExtraConnections {
    pub(crate) wanted: u8,
    /// Whom it may dial, and from when.
    targets: BTreeMap<Identity, (PeerAddress, Instant)>,
    /// Each by its own identity.
    open: BTreeMap<Identity, Extra>,
    dialler: Dialler,
}

/// What they share with the node's other connections.
#[derive(Clone)]
pub(crate) struct Dialler {
    pub(crate) genesis: GenesisHash,
    pub(crate) limiter: ConnectionLimiter,
    pub(crate) sinks: Sinks,
    #[cfg(feature = "faults")]
    pub(crate) silence: crate::transport::silence::Silence,
    #[cfg(feature = "faults")]
    pub(crate) region: std::sync::Arc<crate::transport::distance::Region>,
}

/// Dropping it closes the connection.
struct Extra {
    target: Identity,
    questions: mpsc::Sender<Bytes>,
    task: JoinHandle<()>,
}

/// The replica knows of a connection for as long as this lives.
struct Announced(Identity, Inbox);

impl ExtraConnections {
    /// An anonymous node makes none, since a burst of them would mark its traffic.
    pub(crate) fn new(me: Identity, config: &Config, dialler: Dialler) -> Self {
        let listed = config.federation.iter().chain(&config.bootstrap);
        let others = listed.filter(|it| it.identity != me && !config.is_anonymous());
        let targets = others.map(|it| (it.identity, (it.clone(), Instant::now()))).collect();
        Self { wanted: 0, targets, open: BTreeMap::new(), dialler }
    }

    /// Opens and closes some, to come closer to the number that is wanted.
    pub(crate) fn plan(&mut self, now: Instant, is_banned: impl Fn(&Identity) -> bool) {
        for (_, ended) in self.open.extract_if(.., |_, it| it.task.is_finished() || is_banned(&it.target)) {
            self.targets.entry(ended.target).and_modify(|it| it.1 = now + timeouts::FULL_CONFIGURED_REDIAL);
        }
        while self.open.len() > self.wanted.into() {
            self.open.pop_last();
        }
        for _ in 0..DIALS_AT_ONCE.min(usize::from(self.wanted) - self.open.len()) {
            let due = self.targets.values().filter(|(it, from)| *from <= now && !is_banned(&it.identity));
            let load = |to: &PeerAddress| self.open.values().filter(|it| it.target == to.identity).count();
            let with_room = due.map(|(it, _)| it).filter(|it| load(it) < MAX_TO_A_PEER);
            let Some(address) = with_room.min_by_key(|it| load(it)) else { return };
            self.dial(address.clone());
        }
    }

    fn dial(&mut self, address: PeerAddress) {
        let secret = SecretKey::from_seed(&rand::random::<[u8; 32]>());
        let (name, target, dialler) = (Identity::of(&secret), address.identity, self.dialler.clone());
        let (questions, unsent) = mpsc::channel(MAX_UNSENT);
        let task = tokio::spawn(async move {
            let Err(error) = dialler.run(secret, address, unsent).await;
            debug!(peer = ?target, %error, "an extra connection has ended");
        });
        self.open.insert(name, Extra { target, questions, task });
    }

    /// Sends `bytes` if they are a join's question, and `to` names one of these connections.
    pub(crate) fn send(&self, to: &Identity, bytes: &Bytes) {
        if let (Some(extra), Some(Message::Question(..))) = (self.open.get(to), Message::of(bytes)) {
            _ = extra.questions.try_send(bytes.clone());
        }
    }

    /// The node that the replica knows as `peer`.
    pub(crate) fn behind(&self, peer: Identity) -> Identity {
        self.open.get(&peer).map_or(peer, |it| it.target)
    }
}

impl Dialler {
    async fn run(
        self,
        secret: SecretKey,
        address: PeerAddress,
        mut questions: mpsc::Receiver<Bytes>,
    ) -> io::Result<Infallible> {
        let (name, (reporter, mut reports)) = (Identity::of(&secret), mpsc::channel(1));
        let takes = |bytes: &[u8]| matches!(Message::of(bytes), Some(Message::Answer(..)));
        let sinks = Sinks { reports: reporter, takes, ..self.sinks.clone() };
        let (mut swarm, mut peer) = self.connect(&secret, &address, &sinks).await?;
        peer.set_stranger(false);
        peer.send(
            StreamKind::Urgent,
            Frame::Control(Control::Hello { port: 0, purpose: Purpose::Gossip }),
            1,
        );
        let mut announced = None;
        loop {
            tokio::select! {
                event = swarm.select_next_some() => match event {
                    SwarmEvent::Behaviour(StreamOpened { kind, stream, .. }) => peer.open(kind, stream),
                    SwarmEvent::ConnectionClosed { .. } => return Err(io::Error::other("it was closed")),
                    _ => {}
                },
                Some(report) = reports.recv() => match report.event {
                    StreamEvent::Control(Control::Welcome { full: true, .. }) => {
                        return Err(io::Error::other("the peer is full"));
                    }
                    StreamEvent::Control(Control::Welcome { .. } | Control::WelcomeGuest { .. }) => {
                        announced.get_or_insert_with(|| Announced::new(name, sinks.inbox.clone()));
                    }
                    StreamEvent::Control(_) => {}
                    _ => return Err(io::Error::other("a stream has failed")),
                },
                Some(bytes) = questions.recv() => {
                    peer.send(StreamKind::Urgent, Frame::Message(bytes), 1);
                }
            }
        }
    }

    async fn connect(
        self,
        secret: &SecretKey,
        address: &PeerAddress,
        sinks: &Sinks,
    ) -> io::Result<(Swarm<Streams>, ConnectedPeer)> {
        let target = address.identity.to_libp2p().ok_or(io::ErrorKind::InvalidInput)?;
        let (limiter, mut swarm) = (self.limiter.clone(), self.swarm(secret, target)?);
        let addresses = address.resolve().await.into_iter().map(multiaddr).collect();
        let options = DialOpts::peer_id(target).addresses(addresses).allocate_new_port();
        swarm.dial(options.build()).map_err(io::Error::other)?;
        loop {
            match swarm.select_next_some().await {
                SwarmEvent::ConnectionEstablished { connection_id, endpoint, .. } => {
                    let remote = socket_of(endpoint.get_remote_address());
                    let entry = remote.and_then(|it| limiter.find(it, swarm.local_peer_id()));
                    let entry = entry.ok_or(io::ErrorKind::ConnectionAborted)?;
                    let peer = ConnectedPeer::new(Identity::of(secret), target, connection_id, entry, sinks);
                    return Ok((swarm, peer));
                }
                SwarmEvent::OutgoingConnectionError { error, .. } => return Err(io::Error::other(error)),
                _ => {}
            }
        }
    }

    /// A swarm for one connection, without gossip.
    fn swarm(self, secret: &SecretKey, target: libp2p::PeerId) -> io::Result<Swarm<Streams>> {
        let (keypair, counters) = (Identity::keypair(secret), self.sinks.counters.clone());
        let own = keypair.public().to_peer_id();
        let handshake = Handshake::new(&keypair, Versions::OURS)?.on_network(self.genesis, counters.clone());
        let sockets = tcp::tokio::Transport::new(tcp::Config::new().nodelay(true));
        let transport = sockets.and_then(move |socket, endpoint| async move {
            let socket = LimitedSocket::new(MeteredSocket { socket, counters }, &endpoint, &self.limiter)?;
            let entry = socket.limiter_entry().clone();
            let upgraded = upgrade(
                socket,
                endpoint.to_endpoint(),
                Some(target),
                handshake,
                #[cfg(feature = "faults")]
                self.silence,
                #[cfg(feature = "faults")]
                self.region,
            );
            // Under the peer's name it could be taken for the node's ordinary connection to that peer.
            upgraded.await.inspect(|_| entry.identify(own))
        });
        let transport = TransportTimeout::new(transport, timeouts::HANDSHAKE).boxed();
        Ok(Swarm::new(transport, Streams::default(), own, swarm::Config::with_tokio_executor()))
    }
}

impl Drop for Extra {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Announced {
    fn new(name: Identity, inbox: Inbox) -> Self {
        inbox.push(Priority::Urgent, Input::Event(Event::Connected(name.into())), None);
        Self(name, inbox)
    }
}

impl Drop for Announced {
    fn drop(&mut self) {
        self.1.push(Priority::Urgent, Input::Event(Event::Disconnected(self.0.into())), None);
    }
}
