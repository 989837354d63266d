//! The signer's end. It dials the node, and stands in for the network.
//!
//! The node may be hostile. It can keep the signer from its peers, but it cannot use up the signer's memory, or make its replica wait.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::path::PathBuf;

use api::SocketPath;
use p2p::Command;
use p2p::inbox::{Input, Priority};
use p2p::queue_limit::{Capacity, Permit, QueueLimit};
use replica::{Event, PeerId, Replica};
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;
use tracing::{info, warn};

use super::frame::{self, FromNode, FromSigner, Hello};
use crate::bulletin::Bulletin;
use crate::{Handle, timeouts};

/// Several times as many as a node admits.
const MAX_PEERS: usize = 4_096;
/// A longer batch is handed to the replica in parts.
const MAX_BATCH: Capacity = Capacity { bytes: 8 << 20, messages: 256 };
/// A node that leaves this much unread loses its link.
const MAX_UNSENT: Capacity = Capacity { bytes: 64 << 20, messages: 1 << 16 };

pub(crate) struct Link {
    socket: PathBuf,
    signer: Handle,
    commands: mpsc::Receiver<Vec<Command>>,
    /// The replica says this only when it changes, and a node that has restarted must hear it again.
    in_federation: bool,
    peers: BTreeSet<PeerId>,
}

/// The frames that wait for the node to read them.
struct Unsent {
    queue: mpsc::UnboundedSender<(Vec<u8>, Permit)>,
    limit: QueueLimit,
}

impl Link {
    pub(crate) fn new(socket: PathBuf, signer: Handle, commands: mpsc::Receiver<Vec<Command>>) -> Self {
        Self { socket, signer, commands, in_federation: false, peers: BTreeSet::new() }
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
                _ = hand_over(&signer, gone).await;
                // It comes after the flush of those events, so no verdict on the last link's gossip can reach the next.
                _ = hand_over(&signer, Vec::new()).await;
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
        let Self { signer, commands, in_federation, peers, .. } = self;
        let ((reader, writer), (queue, queued)) = (socket.into_split(), mpsc::unbounded_channel());
        let unsent = Unsent { queue, limit: QueueLimit::new(MAX_UNSENT) };
        let Err(error) = tokio::select! {
            ended = receive(reader, signer, peers, &unsent) => ended,
            ended = pass_commands(commands, in_federation, &unsent) => ended,
            ended = post_bulletins(signer, &unsent) => ended,
            ended = send(writer, queued) => ended,
        };
        error
    }
}

impl Unsent {
    fn push(&self, frames: impl IntoIterator<Item = FromSigner>) -> io::Result<()> {
        let mut bytes = Vec::new();
        frames.into_iter().try_for_each(|it| frame::write(&mut bytes, &it))?;
        let permit =
            self.limit.try_acquire(bytes.len()).ok_or_else(|| io::Error::other("the node does not read"))?;
        self.queue.send((bytes, permit)).map_err(io::Error::other)
    }
}

async fn receive(
    socket: OwnedReadHalf,
    signer: &Handle,
    peers: &mut BTreeSet<PeerId>,
    unsent: &Unsent,
) -> io::Result<Infallible> {
    let mut socket = BufReader::with_capacity(64 << 10, socket);
    loop {
        let (mut events, mut bytes, mut has_ended) = (Vec::new(), 0, false);
        while !has_ended && events.len() < MAX_BATCH.messages as usize && bytes < MAX_BATCH.bytes as usize {
            let (frame, length) = frame::read::<FromNode>(&mut socket).await?;
            (bytes, has_ended) = (bytes + length, matches!(frame, FromNode::EndOfBatch));
            events.extend(frame.into_event());
        }
        for event in &events {
            match event {
                Event::Connected(peer) => _ = peers.insert(*peer),
                Event::Disconnected(peer) => _ = peers.remove(peer),
                _ => {}
            }
        }
        hand_over(signer, events).await?;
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
    mut queued: mpsc::UnboundedReceiver<(Vec<u8>, Permit)>,
) -> io::Result<Infallible> {
    loop {
        let (bytes, _permit) = queued.recv().await.ok_or(io::ErrorKind::BrokenPipe)?;
        socket.write_all(&bytes).await?;
    }
}

/// Returns once the replica has taken the events in.
async fn hand_over(signer: &Handle, events: Vec<Event>) -> io::Result<()> {
    on_replica(signer, |replica, now| events.into_iter().for_each(|event| replica.handle(event, now))).await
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
