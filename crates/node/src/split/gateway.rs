//! The node's end. It lends the network to the signer, and joins the node's own replica to the signer as one more peer.
//!
//! The network runs only while a signer is linked. So peers see a signer's death as they would a node's, and a new link begins with
//! no peers on either side.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc as blocking};
use std::time::{Duration, Instant};

use p2p::inbox::{Inbox, Input, Priority};
use p2p::queue_limit::{Capacity, QueueLimit};
use p2p::{Command, Identity, Network, StreamKind, Traffic};
use primitives::{GenesisHash, SecretKey};
use replica::{Bytes, Event, GossipId, PeerId, Verdict};
use server::{Bulletin, SeparateSigner};
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tracing::{info, warn};

use super::frame::{self, FromNode, FromSigner, Hello};
use crate::{Error, timeouts};

/// What one replica may have waiting for the other. More is dropped, as on any link.
const QUEUE: Capacity = Capacity { bytes: 32 << 20, messages: 8_192 };
/// The network numbers its gossip from zero.
const FIRST_OWN_GOSSIP: u64 = 1 << 63;

pub(crate) struct Gateway {
    identity: SecretKey,
    genesis: GenesisHash,
    config: p2p::Config,
    /// The node's own replica.
    follower: Inbox,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    network: Option<Network>,
    bulletin: Option<(Arc<Bulletin>, Instant)>,
    #[cfg(feature = "faults")]
    faults: crate::config::Faults,
}

/// The gossip that awaits the signer's verdict.
type Unjudged = Mutex<BTreeMap<GossipId, Bytes>>;

/// One link, from the signer's dial to its end.
struct Session<'a> {
    gateway: &'a Gateway,
    network: &'a Network,
    signer: Lane<'a>,
    follower: Lane<'a>,
    unjudged: &'a Unjudged,
}

/// The way to one of the two replicas from the other.
struct Lane<'a> {
    inbox: &'a Inbox,
    from: PeerId,
    limit: QueueLimit,
}

impl Gateway {
    pub(crate) fn new(
        identity: SecretKey,
        genesis: GenesisHash,
        config: &crate::Config,
        follower: Inbox,
    ) -> Self {
        let state = Mutex::new(State {
            #[cfg(feature = "faults")]
            faults: config.faults.clone(),
            ..State::default()
        });
        Self { identity, genesis, config: config.p2p.clone(), follower, state }
    }

    /// The name by which the signer knows the node's own replica. No peer can have it.
    pub(crate) fn follower_id() -> PeerId {
        PeerId::own_node()
    }

    /// Serves one signer after another, and returns only if the network cannot start. `commands` are those of the node's replica.
    pub(crate) async fn run(
        self: Arc<Self>,
        listener: UnixListener,
        mut commands: mpsc::Receiver<Vec<Command>>,
    ) -> Error {
        let listener = match tokio::net::UnixListener::from_std(listener) {
            Ok(listener) => listener,
            Err(error) => return Error::System(error),
        };
        info!("waiting for the signer");
        loop {
            tokio::select! {
                accepted = listener.accept() => match accepted.and_then(|(socket, _)| socket.into_std()) {
                    Ok(socket) => if let Err(error) = self.serve(socket, &mut commands).await { return error },
                    Err(_) => tokio::time::sleep(timeouts::ACCEPT_RETRY).await,
                },
                Some(_) = commands.recv() => {}
            }
        }
    }

    async fn serve(
        &self,
        socket: UnixStream,
        commands: &mut mpsc::Receiver<Vec<Command>>,
    ) -> Result<(), Error> {
        let (inbox, unjudged) = (Inbox::default(), Arc::new(Unjudged::default()));
        let (network, _thread) = self.start_network(inbox.clone())?;
        let id = Identity::of(&self.config.signing_identity(&self.identity)).into();
        let session = Session {
            gateway: self,
            network: &network,
            signer: Lane { inbox: &inbox, from: Self::follower_id(), limit: QueueLimit::new(QUEUE) },
            follower: Lane { inbox: &self.follower, from: id, limit: QueueLimit::new(QUEUE) },
            unjudged: &unjudged,
        };
        info!("the signer is linked");
        session.introduce();
        let Err(error) = session.run(socket, Hello::new(self.genesis, id), unjudged.clone(), commands).await;
        warn!(%error, "lost the signer; this node has no peers until it is back");
        Ok(())
    }

    /// It holds the lock throughout, so that no partition is set in between and lost.
    fn start_network(&self, inbox: Inbox) -> Result<(Network, StopOnDrop), Error> {
        let mut state = self.state();
        let (network, thread) = p2p::start(
            &self.identity,
            self.genesis,
            &self.config,
            #[cfg(feature = "faults")]
            state.faults.of_links(),
            inbox,
        )
        .map_err(|error| Error::Listen(self.config.listen, error))?;
        state.network = Some(network.clone());
        Ok((network, StopOnDrop(Some(thread))))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.state)
    }
}

impl SeparateSigner for Gateway {
    fn bulletin(&self) -> Option<Arc<Bulletin>> {
        let bulletin = self.state().bulletin.clone();
        bulletin.filter(|(_, at)| at.elapsed() < timeouts::BULLETIN_LIFETIME).map(|(it, _)| it)
    }

    fn traffic(&self) -> Traffic {
        self.state().network.as_ref().map(Network::traffic).unwrap_or_default()
    }

    #[cfg(feature = "faults")]
    fn cut_off(&self, cut: p2p::Cut) -> futures::future::BoxFuture<'_, ()> {
        let network = {
            let mut state = self.state();
            state.faults.cut_off = cut.peers.iter().copied().collect();
            state.faults.cut_is_silent = cut.is_silent;
            state.network.clone()
        };
        Box::pin(async move {
            futures::future::OptionFuture::from(network.as_ref().map(|it| it.cut_off(cut))).await;
        })
    }
}

struct StopOnDrop(Option<p2p::NetworkThread>);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(p2p::NetworkThread::stop);
    }
}

impl Session<'_> {
    /// Has each replica meet the other afresh.
    fn introduce(&self) {
        for lane in [&self.signer, &self.follower] {
            [Event::Connected, Event::Neighbour, Event::Listed]
                .into_iter()
                .for_each(|it| lane.tell(it(lane.from)));
        }
    }

    async fn run(
        &self,
        socket: UnixStream,
        hello: Hello,
        unjudged: Arc<Unjudged>,
        commands: &mut mpsc::Receiver<Vec<Command>>,
    ) -> io::Result<Infallible> {
        let (reader, writer) = tokio::net::UnixStream::from_std(socket)?.into_split();
        let ((batches, due), (handled, turns)) = (mpsc::channel(1), blocking::channel());
        let inbox = self.signer.inbox.clone();
        std::thread::Builder::new()
            .name("batches".into())
            .spawn(move || make_batches(&inbox, &unjudged, &batches, &turns))?;
        tokio::select! {
            ended = send(writer, hello, due) => ended,
            ended = self.hear_signer(reader, handled) => ended,
            ended = self.hear_follower(commands) => ended,
        }
    }

    async fn hear_signer(
        &self,
        socket: tokio::net::unix::OwnedReadHalf,
        handled: blocking::Sender<()>,
    ) -> io::Result<Infallible> {
        let mut socket = BufReader::with_capacity(64 << 10, socket);
        loop {
            let mut commands = Vec::new();
            loop {
                match timeout(timeouts::SIGNER_SILENCE, frame::read(&mut socket)).await??.0 {
                    FromSigner::Handled => _ = handled.send(()),
                    FromSigner::Bulletin(json) => {
                        self.gateway.state().bulletin =
                            Some((serde_json::from_slice(&json)?, Instant::now()));
                    }
                    frame => commands.extend(frame.into_command().and_then(|it| self.route(it))),
                }
                if socket.buffer().is_empty() {
                    break;
                }
            }
            self.network.send(commands).await.map_err(io::Error::other)?;
        }
    }

    /// Gives the node's replica its share of what the signer says, and returns the network's.
    fn route(&self, command: Command) -> Option<Command> {
        let follower = self.signer.from;
        match command {
            Command::Publish(ref bytes) => self.follower.gossip(GossipId(0), bytes.clone()),
            Command::Verdict(id, verdict) => {
                let accepted = lock(self.unjudged).remove(&id).filter(|_| verdict == Verdict::Accept);
                if id.0 >= FIRST_OWN_GOSSIP {
                    return accepted.map(Command::Publish);
                }
                accepted.into_iter().for_each(|bytes| self.follower.gossip(id, bytes));
            }
            Command::Send { ref to, kind, ref bytes } if to.contains(&follower) => {
                self.follower.direct(kind, bytes.clone());
            }
            Command::Ban(peer, _) if peer == follower.into() => {
                self.introduce();
                return None;
            }
            _ => {}
        }
        Some(command)
    }

    async fn hear_follower(&self, commands: &mut mpsc::Receiver<Vec<Command>>) -> io::Result<Infallible> {
        let mut next_gossip = FIRST_OWN_GOSSIP;
        loop {
            for command in commands.recv().await.ok_or_else(|| io::Error::other("the node is stopping"))? {
                match command {
                    Command::Publish(bytes) => {
                        self.signer.gossip(GossipId(next_gossip), bytes);
                        next_gossip += 1;
                    }
                    Command::Send { kind, bytes, .. } => self.signer.direct(kind, bytes),
                    Command::Ban(..) => self.introduce(),
                    _ => {}
                }
            }
        }
    }
}

impl Drop for Session<'_> {
    fn drop(&mut self) {
        self.signer.inbox.close();
        self.follower.tell(Event::Disconnected(self.follower.from));
        let state = &mut *self.gateway.state();
        (state.network, state.bulletin) = (None, None);
    }
}

impl Lane<'_> {
    fn tell(&self, event: Event) {
        self.inbox.push(Priority::Urgent, Input::Event(event), None);
    }

    fn gossip(&self, id: GossipId, bytes: Bytes) {
        let priority =
            if replica::is_gossip_of_requests(&bytes) { Priority::Requests } else { Priority::Gossip };
        self.offer(priority, bytes.len(), Event::Gossip { from: self.from, id, bytes });
    }

    fn direct(&self, kind: StreamKind, bytes: Bytes) {
        let priority = match kind {
            _ if replica::is_rebroadcast_of_requests(&bytes) => Priority::Requests,
            StreamKind::Urgent => Priority::Urgent,
            StreamKind::Bulk => Priority::Bulk,
        };
        self.offer(priority, bytes.len(), Event::Direct { from: self.from, bytes });
    }

    fn offer(&self, priority: Priority, length: usize, event: Event) {
        if self.inbox.accepts(priority, Instant::now())
            && let Some(permit) = self.limit.try_acquire(length)
        {
            self.inbox.push(priority, Input::Event(event), Some(permit));
        }
    }
}

/// Takes a batch only once the signer has handled the last, as a replica's own thread would. The inbox's priorities rest on that.
fn make_batches(
    inbox: &Inbox,
    unjudged: &Unjudged,
    batches: &mpsc::Sender<Vec<FromNode>>,
    turns: &blocking::Receiver<()>,
) -> Option<Infallible> {
    loop {
        let mut frames = Vec::new();
        for input in inbox.take(Duration::from_secs(1))? {
            let Input::Event(event) = input else { continue };
            if let Event::Gossip { id, bytes, .. } = &event {
                lock(unjudged).insert(*id, bytes.clone());
            }
            frames.extend(FromNode::of(event));
        }
        if !frames.is_empty() {
            batches.blocking_send(frames).ok()?;
            turns.recv().ok()?;
        }
    }
}

async fn send(
    mut socket: tokio::net::unix::OwnedWriteHalf,
    hello: Hello,
    mut batches: mpsc::Receiver<Vec<FromNode>>,
) -> io::Result<Infallible> {
    let mut bytes = Vec::new();
    frame::write(&mut bytes, &hello)?;
    loop {
        socket.write_all(&std::mem::take(&mut bytes)).await?;
        let batch = batches.recv().await.ok_or(io::ErrorKind::BrokenPipe)?;
        batch.iter().chain([&FromNode::EndOfBatch]).try_for_each(|it| frame::write(&mut bytes, it))?;
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
