//! The node's end. It lends the network to the signer.
//!
//! The network runs only while a signer is linked. So peers see a signer's death as they would a node's, and a new link begins with
//! no peers on either side.

use std::convert::Infallible;
use std::io;
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::{Arc, Mutex, MutexGuard, mpsc as blocking};
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, OptionFuture};
use p2p::inbox::{Inbox, Input};
use p2p::{Command, Identity, Network, Traffic};
use primitives::{GenesisHash, SecretKey};
use replica::{Event, PeerId};
use server::{Bulletin, Question, Reply, SeparateSigner};
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tracing::{info, warn};

use super::frame::{self, FromNode, FromSigner, Hello};
use super::lock;
use super::own_replica::{Lanes, OwnReplica, Unjudged};
use super::questions::Asker;
use crate::{Error, timeouts};

pub(crate) struct Gateway {
    identity: SecretKey,
    genesis: GenesisHash,
    config: p2p::Config,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    network: Option<Network>,
    asker: Option<Arc<Asker>>,
    bulletin: Option<Arc<Bulletin>>,
    /// When that came, if over the present link.
    heard_at: Option<Instant>,
    #[cfg(feature = "faults")]
    faults: crate::config::Faults,
}

/// One link, from the signer's dial to its end.
struct Session<'a> {
    gateway: &'a Gateway,
    network: &'a Network,
    /// What waits for the signer.
    inbox: Inbox,
    asker: Arc<Asker>,
    /// A relay has none.
    lanes: Option<Lanes>,
}

impl Gateway {
    pub(crate) fn new(identity: SecretKey, genesis: GenesisHash, config: &crate::Config) -> Self {
        let state = Mutex::new(State {
            #[cfg(feature = "faults")]
            faults: config.faults.clone(),
            ..State::default()
        });
        Self { identity, genesis, config: config.p2p.clone(), state }
    }

    /// The name by which the signer knows the node's own replica. No peer can have it.
    pub(crate) fn follower_id() -> PeerId {
        PeerId::own_node()
    }

    /// Serves one signer after another, and returns only if the network cannot start.
    pub(crate) async fn run(self: Arc<Self>, listener: UnixListener, mut own: Option<OwnReplica>) -> Error {
        let listener = match tokio::net::UnixListener::from_std(listener) {
            Ok(listener) => listener,
            Err(error) => return Error::System(error),
        };
        info!("waiting for the signer");
        loop {
            tokio::select! {
                accepted = listener.accept() => match accepted.and_then(|(socket, _)| socket.into_std()) {
                    Ok(socket) => if let Err(error) = self.serve(socket, own.as_mut()).await { return error },
                    Err(_) => tokio::time::sleep(timeouts::ACCEPT_RETRY).await,
                },
                Some(Some(_)) = OptionFuture::from(own.as_mut().map(|it| it.commands.recv())) => {}
            }
        }
    }

    async fn serve(&self, socket: UnixStream, own: Option<&mut OwnReplica>) -> Result<(), Error> {
        let (inbox, (asker, questions)) = (Inbox::default(), Asker::new());
        let (network, _thread) = self.start_network(inbox.clone())?;
        let id = Identity::of(&self.config.signing_identity(&self.identity)).into();
        let lanes = own.as_ref().map(|own| Lanes::open(&inbox, id, own));
        let session = Session { gateway: self, network: &network, inbox, asker: Arc::new(asker), lanes };
        self.state().asker = Some(session.asker.clone());
        info!("the signer is linked");
        let commands = own.map(|it| &mut it.commands);
        let Err(error) = session.run(socket, Hello::new(self.genesis, id), questions, commands).await;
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
        let state = self.state();
        state
            .bulletin
            .clone()
            .filter(|_| state.heard_at.is_some_and(|it| it.elapsed() < timeouts::BULLETIN_LIFETIME))
    }

    fn last_bulletin(&self) -> Option<Arc<Bulletin>> {
        self.state().bulletin.clone()
    }

    fn ask(&self, question: Question) -> BoxFuture<'_, Option<Reply>> {
        let silence = async {
            while self.bulletin().is_some() {
                tokio::time::sleep(timeouts::BULLETIN_INTERVAL).await;
            }
        };
        Box::pin(async move {
            let asker = self.state().asker.clone()?;
            tokio::select! {
                biased;
                () = silence => None,
                reply = asker.ask(question) => reply,
            }
        })
    }

    fn traffic(&self) -> Traffic {
        self.state().network.as_ref().map(Network::traffic).unwrap_or_default()
    }

    #[cfg(feature = "faults")]
    fn cut_off(&self, cut: p2p::Cut) -> BoxFuture<'_, ()> {
        let network = {
            let mut state = self.state();
            state.faults.cut_off = cut.peers.iter().copied().collect();
            state.faults.cut_is_silent = cut.is_silent;
            state.network.clone()
        };
        Box::pin(async move {
            OptionFuture::from(network.as_ref().map(|it| it.cut_off(cut))).await;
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
    async fn run(
        &self,
        socket: UnixStream,
        hello: Hello,
        questions: mpsc::UnboundedReceiver<FromNode>,
        commands: Option<&mut mpsc::Receiver<Vec<Command>>>,
    ) -> io::Result<Infallible> {
        let (reader, writer) = tokio::net::UnixStream::from_std(socket)?.into_split();
        let ((batches, due), (handled, turns)) = (mpsc::channel(1), blocking::channel());
        let (inbox, unjudged) = (self.inbox.clone(), self.lanes.as_ref().map(|it| it.unjudged.clone()));
        std::thread::Builder::new()
            .name("batches".into())
            .spawn(move || make_batches(&inbox, unjudged.as_deref(), &batches, &turns))?;
        let follower =
            self.lanes.as_ref().zip(commands).map(|(lanes, commands)| lanes.hear_follower(commands));
        tokio::select! {
            ended = send(writer, hello, due, questions) => ended,
            ended = self.hear_signer(reader, handled) => ended,
            Some(ended) = OptionFuture::from(follower) => ended,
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
                        let (bulletin, mut state) = (serde_json::from_slice(&json)?, self.gateway.state());
                        (state.bulletin, state.heard_at) = (Some(bulletin), Some(Instant::now()));
                    }
                    FromSigner::Answer(number, reply) => self.asker.answered(number, reply),
                    frame => commands.extend(frame.into_command().and_then(|command| match &self.lanes {
                        Some(lanes) => lanes.route(command),
                        None => Some(command),
                    })),
                }
                if socket.buffer().is_empty() {
                    break;
                }
            }
            self.network.send(commands).await.map_err(io::Error::other)?;
        }
    }
}

impl Drop for Session<'_> {
    fn drop(&mut self) {
        self.inbox.close();
        self.asker.close();
        let state = &mut *self.gateway.state();
        (state.network, state.asker, state.heard_at) = (None, None, None);
    }
}

/// Takes a batch only once the signer has handled the last, as a replica's own thread would. The inbox's priorities rest on that.
fn make_batches(
    inbox: &Inbox,
    unjudged: Option<&Unjudged>,
    batches: &mpsc::Sender<Vec<FromNode>>,
    turns: &blocking::Receiver<()>,
) -> Option<Infallible> {
    loop {
        let mut frames = Vec::new();
        for input in inbox.take(Duration::from_secs(1))? {
            let Input::Event(event) = input else { continue };
            if let (Some(unjudged), Event::Gossip { id, bytes, .. }) = (unjudged, &event) {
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
    mut questions: mpsc::UnboundedReceiver<FromNode>,
) -> io::Result<Infallible> {
    let mut bytes = Vec::new();
    frame::write(&mut bytes, &hello)?;
    loop {
        socket.write_all(&std::mem::take(&mut bytes)).await?;
        tokio::select! {
            batch = batches.recv() => {
                let batch = batch.ok_or(io::ErrorKind::BrokenPipe)?;
                batch.iter().chain([&FromNode::EndOfBatch]).try_for_each(|it| frame::write(&mut bytes, it))?;
            }
            Some(question) = questions.recv() => frame::write(&mut bytes, &question)?,
        }
    }
}
