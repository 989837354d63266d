//! The signer's end. It dials the node, and stands in for the network.
//!
//! The node may be hostile. It can keep the signer from its peers, but it cannot use up the signer's memory, or make its replica wait.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::path::PathBuf;

use api::SocketPath;
use p2p::Command;
use p2p::inbox::{Input, Priority};
use p2p::queue_limit::Capacity;
use replica::{Event, PeerId, Replica};
use server::{Bulletin, Handle, Question, SignerRoutes};
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::sleep;
use tracing::{info, warn};

use super::frame::{self, FromNode, FromSigner, Hello};
use super::questions;
use crate::timeouts;

/// Several times as many as a node admits.
const MAX_PEERS: usize = 4_096;
/// A longer batch is handed to the replica in parts.
const MAX_BATCH: Capacity = Capacity { bytes: 8 << 20, messages: 256 };
/// The replica is given nothing more while this much waits for the node. A request of 100 bytes can ask for 500 kB.
const PAUSE_AT_BYTES: usize = 4 << 20;
/// The replica also speaks unasked, so a node that leaves this much unread loses its link.
const MAX_UNSENT: Capacity = Capacity { bytes: 64 << 20, messages: 1 << 16 };

pub(crate) struct Link {
    socket: PathBuf,
    signer: Handle,
    routes: SignerRoutes,
    commands: mpsc::Receiver<Vec<Command>>,
    /// The replica says this only when it changes, and a node that has restarted must hear it again.
    in_federation: bool,
    peers: BTreeSet<PeerId>,
}

/// The frames that wait for the node to read them.
struct Unsent {
    queue: mpsc::UnboundedSender<Vec<u8>>,
    /// The [`cost`] of them all.
    backlog: watch::Sender<usize>,
}

impl Link {
    pub(crate) fn new(
        socket: PathBuf,
        signer: Handle,
        routes: SignerRoutes,
        commands: mpsc::Receiver<Vec<Command>>,
    ) -> Self {
        Self { socket, signer, routes, commands, in_federation: false, peers: BTreeSet::new() }
    }

    pub(crate) async fn run(mut self) {
        let mut logged = None;
        loop {
            let (was_linked, error) = match self.dial().await {
                Ok(socket) => (true, self.serve(socket).await),
                Err(error) => (false, error),
            };
            if logged.replace(error.to_string()) != Some(error.to_string()) || was_linked {
                warn!(socket = %self.socket.display(), %error, "the signer has no link to its node; will keep trying");
            }
            let gone = std::mem::take(&mut self.peers).into_iter().map(Event::Disconnected).collect();
            let signer = self.signer.clone();
            self.discard_commands_during(async {
                _ = hand_over(&signer, gone, usize::MAX).await;
                // It comes after the flush of those events, so no verdict on the last link's gossip can reach the next.
                _ = on_replica(&signer, |_, _| ()).await;
                sleep(timeouts::REDIAL_NODE).await;
            })
            .await;
        }
    }

    async fn dial(&mut self) -> io::Result<UnixStream> {
        let (path, signer) = (SocketPath::new(&self.socket)?, self.signer.clone());
        self.discard_commands_during(async {
            let mut socket = UnixStream::connect(&path).await?;
            let id = frame::read::<Hello>(&mut socket).await?.0.check(signer.genesis.hash())?;
            on_replica(&signer, move |replica, _| replica.speak_as(id)).await?;
            info!(node = %id, "the signer is linked to its node");
            Ok(socket)
        })
        .await
    }

    async fn discard_commands_during<T>(&mut self, task: impl Future<Output = T>) -> T {
        let mut task = std::pin::pin!(task);
        loop {
            tokio::select! {
                biased;
                Some(batch) = self.commands.recv() => note_role(&mut self.in_federation, &batch),
                outcome = &mut task => return outcome,
            }
        }
    }

    /// Returns why the link has ended.
    async fn serve(&mut self, socket: UnixStream) -> io::Error {
        let Self { signer, routes, commands, in_federation, peers, .. } = self;
        let ((reader, writer), (queue, queued)) = (socket.into_split(), mpsc::unbounded_channel());
        let unsent = Unsent { queue, backlog: watch::Sender::new(0) };
        let (questions, asked) = mpsc::channel(questions::AT_ONCE);
        let Err(error) = tokio::select! {
            ended = receive(reader, signer, peers, questions, &unsent) => ended,
            ended = questions::answer(routes, asked, |answer| unsent.push([answer])) => ended,
            ended = pass_commands(commands, in_federation, &unsent) => ended,
            ended = post_bulletins(signer, &unsent) => ended,
            ended = send(writer, queued, &unsent) => ended,
        };
        error
    }
}

impl Unsent {
    fn push(&self, frames: impl IntoIterator<Item = FromSigner>) -> io::Result<()> {
        let mut bytes = Vec::new();
        frames.into_iter().try_for_each(|it| frame::write(&mut bytes, &it))?;
        self.backlog.send_modify(|it| *it += cost(&bytes));
        if *self.backlog.borrow() > MAX_UNSENT.bytes as usize {
            return Err(io::Error::other("the node does not read"));
        }
        self.queue.send(bytes).map_err(io::Error::other)
    }

    async fn wait_for_room(&self) {
        drop(self.backlog.subscribe().wait_for(|&it| it < PAUSE_AT_BYTES).await);
    }
}

fn cost(frames: &[u8]) -> usize {
    frames.len().max((MAX_UNSENT.bytes / MAX_UNSENT.messages) as usize)
}

async fn receive(
    socket: OwnedReadHalf,
    signer: &Handle,
    peers: &mut BTreeSet<PeerId>,
    questions: mpsc::Sender<(u64, Question)>,
    unsent: &Unsent,
) -> io::Result<Infallible> {
    let mut socket = BufReader::with_capacity(64 << 10, socket);
    loop {
        let (mut events, mut bytes, mut has_ended) = (Vec::new(), 0, false);
        while !has_ended && events.len() < MAX_BATCH.messages as usize && bytes < MAX_BATCH.bytes as usize {
            let (frame, length) = frame::read::<FromNode>(&mut socket).await?;
            if let FromNode::Ask(number, question) = frame {
                questions
                    .try_send((number, question))
                    .or(Err(io::Error::other("the node asks too much at once")))?;
            }
            (bytes, has_ended) = (bytes + length, matches!(frame, FromNode::EndOfBatch));
            events.extend(frame.into_event());
        }
        let is_connected = BTreeMap::from_iter(events.iter().filter_map(|event| match event {
            Event::Connected(peer) => Some((*peer, true)),
            Event::Disconnected(peer) => Some((*peer, false)),
            _ => None,
        }));
        // The link can end in the middle of a batch, and `peers` must then hold all that the replica knows of.
        peers.extend(is_connected.keys());
        while !events.is_empty() {
            unsent.wait_for_room().await;
            events = hand_over(signer, events, PAUSE_AT_BYTES).await?;
        }
        is_connected.iter().filter(|(_, is)| !**is).for_each(|(peer, _)| _ = peers.remove(peer));
        if peers.len() > MAX_PEERS {
            return Err(io::Error::other("the node claims too many peers"));
        }
        unsent.push(has_ended.then_some(FromSigner::Handled))?;
    }
}

async fn pass_commands(
    commands: &mut mpsc::Receiver<Vec<Command>>,
    in_federation: &mut bool,
    unsent: &Unsent,
) -> io::Result<Infallible> {
    unsent.push([FromSigner::JoinFederation(*in_federation)])?;
    loop {
        let batch = commands.recv().await.ok_or(io::ErrorKind::BrokenPipe)?;
        note_role(in_federation, &batch);
        unsent.push(batch.into_iter().filter_map(FromSigner::of))?;
    }
}

fn note_role(in_federation: &mut bool, batch: &[Command]) {
    for command in batch {
        if let Command::JoinFederation(joined) = command {
            *in_federation = *joined;
        }
    }
}

async fn post_bulletins(signer: &Handle, unsent: &Unsent) -> io::Result<Infallible> {
    loop {
        let handle = signer.clone();
        let bulletin = on_replica(signer, move |replica, now| Bulletin::of(replica, now, &handle)).await?;
        unsent.push([FromSigner::Bulletin(serde_json::to_vec(&bulletin)?)])?;
        sleep(timeouts::BULLETIN_INTERVAL).await;
    }
}

async fn send(
    mut socket: OwnedWriteHalf,
    mut queued: mpsc::UnboundedReceiver<Vec<u8>>,
    unsent: &Unsent,
) -> io::Result<Infallible> {
    loop {
        let bytes = queued.recv().await.ok_or(io::ErrorKind::BrokenPipe)?;
        socket.write_all(&bytes).await?;
        unsent.backlog.send_modify(|it| *it -= cost(&bytes));
    }
}

/// Has the replica take events in until it has `most` bytes to send, and returns the rest.
async fn hand_over(signer: &Handle, events: Vec<Event>, most: usize) -> io::Result<Vec<Event>> {
    let take_in = move |replica: &mut Replica, now| {
        let mut events = events.into_iter();
        while replica.unsent_bytes() < most
            && let Some(event) = events.next()
        {
            replica.handle(event, now);
        }
        events.collect()
    };
    on_replica(signer, take_in).await
}

async fn on_replica<T: Send + 'static>(
    signer: &Handle,
    call: impl FnOnce(&mut Replica, primitives::Now) -> T + Send + 'static,
) -> io::Result<T> {
    let (reply, answer) = oneshot::channel();
    let call = Input::Call(Box::new(move |replica, now| {
        drop(reply.send(call(replica, now)));
        None
    }));
    signer.inbox.push(Priority::Urgent, call, None);
    answer.await.map_err(|_| io::Error::other("the signer is stopping"))
}
