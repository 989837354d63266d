//! The peer-to-peer network, on a thread of its own.
//!
//! Blocks, seals and requests spread by gossipsub. Everything else goes straight to one peer, on one of that
//! connection's two [lanes](Lane). The roster chooses the peers. The wire's parts are public so that tests and
//! tools can play a peer.

mod bars;
mod book;
mod frame;
mod gossip;
mod groups;
mod handshake;
mod lanes;
mod limits;
mod link;
mod meter;
mod reader;
mod roster;
mod socket;
mod stack;
mod switchboard;
mod traffic;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::{io, thread};

use replica::{Bytes, GossipId, Offence, PeerId, Verdict};
use tokio::sync::{mpsc, oneshot};
use vault::SecretKey;

pub use frame::{Control, Frame, Purpose};
pub use gossip::{Gate, Gossip, GossipEvent, topic};
pub use handshake::{Handshake, Versions, WIRE_VERSION};
pub use lanes::{Lane, Opened};
pub(crate) use roster::Independent;
pub use socket::multiaddr;
pub use stack::{Behaviour, BehaviourEvent, swarm};
pub(crate) use traffic::Traffic;

use crate::config::P2p;
use crate::inbox::Inbox;
use crate::{Identity, Stopped};
use switchboard::Switchboard;
use traffic::Counters;

/// Batches of commands that may wait. The network never waits for the replica, so the reverse cannot deadlock.
const MAX_BATCHES: usize = 256;

/// Something for the network to do.
pub(crate) enum Command {
    Publish(Bytes),
    Verdict(GossipId, Verdict),
    Send {
        to: Vec<PeerId>,
        lane: Lane,
        bytes: Bytes,
    },
    Ban(Identity, Offence),
    JoinFederation(bool),
    /// The peers that have proved a signer's key.
    Signers(BTreeSet<Identity>),
    #[cfg(feature = "faults")]
    CutOff(BTreeSet<Identity>, oneshot::Sender<()>),
}

/// The network's thread.
pub(crate) struct Thread {
    stop: oneshot::Sender<()>,
    thread: thread::JoinHandle<()>,
}

/// The other threads' end of the network.
#[derive(Clone)]
pub(crate) struct Remote {
    commands: mpsc::Sender<Vec<Command>>,
    counters: Arc<Counters>,
}

/// Listens, starts to dial, and feeds `inbox` from then on.
pub(crate) fn start(
    identity: &SecretKey,
    config: &P2p,
    #[cfg(feature = "faults")] cut_off: BTreeSet<Identity>,
    inbox: Inbox,
) -> io::Result<(Remote, Thread)> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (commands, commanded) = mpsc::channel(MAX_BATCHES);
    let counters = Arc::<Counters>::default();
    let switchboard = {
        let _context = runtime.enter();
        Switchboard::listen(
            identity,
            config,
            #[cfg(feature = "faults")]
            cut_off,
            inbox,
            counters.clone(),
        )?
    };
    // As a task, the loop shares the scheduler's queue with its connections instead of waking it from outside.
    runtime.spawn(switchboard.run(commanded));
    let (stop, stopped) = oneshot::channel();
    let thread = thread::Builder::new().name("network".into()).spawn(move || {
        runtime.block_on(stopped).ok();
        runtime.shutdown_background();
    })?;
    Ok((Remote { commands, counters }, Thread { stop, thread }))
}

impl Thread {
    /// Returns once the port is free and every connection is closed.
    pub(crate) fn stop(self) {
        drop(self.stop);
        drop(self.thread.join());
    }
}

impl Remote {
    /// For the replica's thread. It waits only if the network's own thread is behind, never for a peer.
    pub(crate) fn command(&self, batch: Vec<Command>) -> Result<(), Stopped> {
        if batch.is_empty() { Ok(()) } else { self.commands.blocking_send(batch).map_err(|_| Stopped) }
    }

    #[cfg(feature = "faults")]
    pub(crate) async fn cut_off(&self, peers: Vec<Identity>) -> Result<(), Stopped> {
        let (done, in_force) = oneshot::channel();
        let command = Command::CutOff(peers.into_iter().collect(), done);
        self.commands.send(vec![command]).await.map_err(|_| Stopped)?;
        in_force.await.map_err(|_| Stopped)
    }

    pub(crate) fn traffic(&self) -> Traffic {
        self.counters.read()
    }
}

#[cfg(test)]
mod tests;
