//! What a driver tells a replica, and what it is asked to do in return.
//!
//! Messages cross this boundary as bytes, so a driver never decodes anything that a peer sent.

use std::fmt;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chain::{Genesis, Hashrate, RigId};
use primitives::{BasaltHeight, BlockId, Epoch, Key, SealNumber, SecretKey};

use crate::SyncState;

/// The longest gossip message. A driver should refuse a longer one before it buffers it.
pub const MAX_GOSSIP_BYTES: usize = 2 << 20;

/// The longest direct message. A driver should refuse a longer one before it buffers it.
pub const MAX_DIRECT_BYTES: usize = 4 << 20;

/// An encoded message. It is cheap to clone.
pub type Bytes = Arc<[u8]>;

/// A process on the network. The driver must have authenticated it: presence proofs are bound to it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PeerId(pub [u8; 32]);

impl PeerId {
    /// The name by which a separate signer knows its own node's replica. No peer can have it.
    pub fn own_node() -> Self {
        Self(primitives::Digest::of("the node of a signer", &()).0)
    }
}

impl fmt::Display for PeerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for PeerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "PeerId({self:.8})")
    }
}

/// The driver's own handle on a gossip message that awaits its [`Verdict`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct GossipId(pub u64);

/// All that a replica starts from, besides its store.
#[derive(Clone, Debug)]
pub struct Config {
    /// The network.
    pub genesis: Arc<Genesis>,
    /// This process, as its peers see it.
    pub id: PeerId,
    /// A device's key, or a producer's keys, or none for a node that only follows.
    pub keys: Vec<SecretKey>,
    /// The rigs that this node mines with.
    pub rigs: Vec<Rig>,
    /// How long elections must have been void before this node votes to lower the usual rate. `None` turns that off.
    pub self_vote_seconds: Option<u64>,
    /// It must be secret, and differ at every start. It tells this run's answers from old ones, and a device's hot keys follow from it.
    pub entropy: [u8; 32],
}

/// A rig of the genesis file, and what its owner does with it.
#[derive(Clone, Debug)]
pub struct Rig {
    /// Its place in the genesis file's list.
    pub id: RigId,
    /// The key that signs its blocks.
    pub owner: SecretKey,
    /// The key that its blocks earn weight for. If the node holds it, the node advertises it.
    pub target: Key,
    /// The hashrate in use, up to the rig's ceiling. Zero is idle.
    pub throttle: Hashrate,
}

/// Something that happened outside.
#[derive(Debug)]
pub enum Event {
    /// The first connection to a peer is open, and direct messages can be sent to it.
    Connected(PeerId),
    /// A connected peer's operator has listed this node, or ours has listed it. It is sent every new block, ahead of gossip.
    Neighbour(PeerId),
    /// Our operator has listed the peer that has just connected. Unlike the former, no peer can bring this about.
    Listed(PeerId),
    /// A second connection has proved a connected peer's identity, and was refused.
    Redialled(PeerId),
    /// The last connection to a peer is gone.
    Disconnected(PeerId),
    /// A gossip message not seen before. The next flush gives exactly one [`Action::Verdict`] on it.
    Gossip {
        /// The peer that relayed it.
        from: PeerId,
        /// The id that the verdict will carry.
        id: GossipId,
        /// The message.
        bytes: Bytes,
    },
    /// A message meant for this node alone.
    Direct {
        /// The peer that sent it.
        from: PeerId,
        /// The message.
        bytes: Bytes,
    },
    /// The answer to an [`Action::Basalt`].
    Basalt(books::basalt::Reply),
    /// The answer to an [`Action::AskBasaltHeight`] with that number, unless the server gave none.
    BasaltHeight(u64, Option<BasaltHeight>),
    /// The result of an [`Action::Work`].
    Done(cosign::protocol::job::Done),
    /// The answer to an [`Action::JoinBasalt`].
    JoinBasalt(join::basalt::Asker, join::basalt::Reply),
    /// The result of an [`Action::JoinWork`].
    JoinDone(join::Done),
}

/// Something to do outside, in the order given.
#[derive(Debug)]
pub enum Action {
    /// Gossip this to the whole network. There is one topic, and a message's id is the hash of its bytes.
    Publish(Bytes),
    /// What to do with an [`Event::Gossip`].
    Verdict(GossipId, Verdict),
    /// Send this to each of these peers. It may be lost; keeping each peer's messages in order saves time.
    Send {
        /// Connected peers.
        to: Vec<PeerId>,
        /// The message.
        bytes: Bytes,
        /// It is in no hurry, and should not hold up the messages that follow it.
        bulk: bool,
    },
    /// Disconnect this peer, and refuse it for a while.
    Ban(PeerId, Misbehaviour),
    /// Whether to stay connected to every one of the federation's hosts from now on. A node starts without.
    JoinFederation(bool),
    /// Ask Basalt.
    Basalt(books::basalt::Request),
    /// Ask Basalt's server for its height, without waiting for a block. The answer carries this number.
    AskBasaltHeight(u64),
    /// Run this on another thread.
    Work(cosign::protocol::job::Job),
    /// Ask Basalt, for a join or for those of peers.
    JoinBasalt(join::basalt::Asker, join::basalt::Query),
    /// Run this on a thread that no signature waits for.
    JoinWork(join::Job),
    /// The [join](crate::Replica::join_into) is over, and its store must be put in place or deleted.
    EndJoin(join::Ending),
    /// Tell the log and any subscribers.
    Report(Report),
}

/// Whether a gossip message travels on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Verdict {
    /// Pass it on.
    Accept,
    /// Do not pass it on, but blame nobody. An honest peer may have sent it.
    Ignore,
    /// No honest peer sends this. An [`Action::Ban`] follows.
    Reject,
}

/// What a banned peer did. None of these can come from a race, a fork or a skewed clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Misbehaviour {
    /// It sent something that is too long, or is not a message.
    #[error("it sent a malformed message")]
    Malformed,
    /// It sent a signature, ticket or proof that cannot be right on any chain.
    #[error("it sent a forgery")]
    Forged,
    /// It sent far more than any honest node sends.
    #[error("it floods")]
    Flooding,
    /// Its genesis file is not ours.
    #[error("it belongs to another network")]
    OtherNetwork,
}

/// A change that an operator or a client may want to hear of.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Report {
    /// This node produced a block.
    Mined(BlockId),
    /// A block of this slot was new to this node. It may be on any branch.
    BlockSeen(primitives::Slot),
    /// The best chain changed.
    Tip {
        /// The blocks that left it, newest first.
        disconnected: Vec<BlockId>,
        /// The blocks that joined it, oldest first.
        connected: Vec<BlockId>,
    },
    /// The sealed block moved, or a new seal came. [Sync](crate::Replica::sync) before telling a client.
    Sealed {
        /// The sealed block.
        block: BlockId,
        /// The newest seal, which lies below `block` when a buried payout has settled that.
        number: SealNumber,
        /// The epoch in office.
        office: Epoch,
    },
    /// The node became ready or cut off, or began to catch up.
    SyncState(SyncState),
    /// The node [halted](SyncState::Halted), for this reason.
    Halted(String),
}
