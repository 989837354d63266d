//! All that a node and its signer can say to each other. A frame is four bytes of length, and then one of these in Borsh.

use std::collections::BTreeSet;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use p2p::{Command, Expected, Identity, StreamKind};
use primitives::{GenesisHash, Key};
use replica::{Bytes, Event, GossipId, Misbehaviour, PeerId, Verdict};
use server::{Question, Reply};
use tokio::io::{AsyncRead, AsyncReadExt};

/// It goes up when a frame or the bulletin changes its meaning.
const VERSION: u32 = 3;

/// The longest message, with room for its recipients.
const MAX_FRAME_BYTES: usize = replica::MAX_DIRECT_BYTES + (64 << 10);

/// The node's first frame.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Hello {
    version: u32,
    network: GenesisHash,
    /// The name by which the devices know the node, and for which the signer proves its keys.
    id: PeerId,
}

/// Its later ones. **The signer must be safe whatever they say.** So there is none for Basalt's replies, the time or an operator's order.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum FromNode {
    Connected(PeerId),
    Neighbour(PeerId),
    Listed(PeerId),
    Disconnected(PeerId),
    Gossip {
        from: PeerId,
        id: u64,
        bytes: Bytes,
    },
    Direct {
        from: PeerId,
        bytes: Bytes,
    },
    /// The node sends no more until it is told [`FromSigner::Handled`], so that a vote never queues in the socket behind a flood.
    EndOfBatch,
    Redialled(PeerId),
    /// A relay's question, and a number for its answer. It belongs to no batch.
    Ask(u64, Question),
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum FromSigner {
    Handled,
    /// What monitoring must know of the signer, in JSON.
    Bulletin(Vec<u8>),
    Publish(Bytes),
    Verdict(u64, Verdict),
    Send {
        to: Vec<PeerId>,
        bulk: bool,
        bytes: Bytes,
    },
    Ban(Identity, Misbehaviour),
    JoinFederation(bool),
    Signers {
        peers: BTreeSet<Identity>,
        network: GenesisHash,
        expected: BTreeSet<Key>,
    },
    Answer(u64, Reply),
    SwapPeers,
    ExtraConnections(u8),
}

impl Hello {
    pub(super) fn new(network: GenesisHash, id: PeerId) -> Self {
        Self { version: VERSION, network, id }
    }

    pub(super) fn check(self, network: GenesisHash) -> io::Result<PeerId> {
        if self.version != VERSION {
            Err(io::Error::other("the node is of another release; install both programs from one"))
        } else if self.network != network {
            Err(io::Error::other(format!("the node has another genesis, {}", self.network)))
        } else {
            Ok(self.id)
        }
    }
}

impl FromNode {
    pub(super) fn of(event: Event) -> Option<Self> {
        Some(match event {
            Event::Connected(peer) => Self::Connected(peer),
            Event::Neighbour(peer) => Self::Neighbour(peer),
            Event::Listed(peer) => Self::Listed(peer),
            Event::Redialled(peer) => Self::Redialled(peer),
            Event::Disconnected(peer) => Self::Disconnected(peer),
            Event::Gossip { from, id, bytes } => Self::Gossip { from, id: id.0, bytes },
            Event::Direct { from, bytes } => Self::Direct { from, bytes },
            Event::Basalt(_) | Event::BasaltHeight(..) | Event::Done(_) => return None,
            Event::JoinBasalt(..) | Event::JoinDone(_) => return None,
        })
    }

    pub(super) fn into_event(self) -> Option<Event> {
        Some(match self {
            Self::Connected(peer) => Event::Connected(peer),
            Self::Neighbour(peer) => Event::Neighbour(peer),
            Self::Listed(peer) => Event::Listed(peer),
            Self::Redialled(peer) => Event::Redialled(peer),
            Self::Disconnected(peer) => Event::Disconnected(peer),
            Self::Gossip { from, id, bytes } => Event::Gossip { from, id: GossipId(id), bytes },
            Self::Direct { from, bytes } => Event::Direct { from, bytes },
            Self::EndOfBatch | Self::Ask(..) => return None,
        })
    }
}

impl FromSigner {
    #[cfg_attr(not(feature = "faults"), expect(clippy::unnecessary_wraps))]
    pub(super) fn of(command: Command) -> Option<Self> {
        Some(match command {
            Command::Publish(bytes) => Self::Publish(bytes),
            Command::Verdict(id, verdict) => Self::Verdict(id.0, verdict),
            Command::Send { to, kind, bytes } => Self::Send { to, bulk: kind == StreamKind::Bulk, bytes },
            Command::Ban(peer, offence) => Self::Ban(peer, offence),
            Command::JoinFederation(joined) => Self::JoinFederation(joined),
            Command::SwapPeers => Self::SwapPeers,
            Command::ExtraConnections(count) => Self::ExtraConnections(count),
            Command::Signers(peers, Expected { network, keys }) => {
                Self::Signers { peers, network, expected: keys }
            }
            #[cfg(feature = "faults")]
            Command::CutOff(..) => return None,
        })
    }

    pub(super) fn into_command(self) -> Option<Command> {
        Some(match self {
            Self::Publish(bytes) => Command::Publish(bytes),
            Self::Verdict(id, verdict) => Command::Verdict(GossipId(id), verdict),
            Self::Send { to, bulk, bytes } => {
                Command::Send { to, kind: if bulk { StreamKind::Bulk } else { StreamKind::Urgent }, bytes }
            }
            Self::Ban(peer, offence) => Command::Ban(peer, offence),
            Self::JoinFederation(joined) => Command::JoinFederation(joined),
            Self::SwapPeers => Command::SwapPeers,
            Self::ExtraConnections(count) => Command::ExtraConnections(count),
            Self::Signers { peers, network, expected } => {
                Command::Signers(peers, Expected { network, keys: expected })
            }
            Self::Handled | Self::Bulletin(_) | Self::Answer(..) => return None,
        })
    }
}

/// Appends a frame to `buffer`.
pub(super) fn write(buffer: &mut Vec<u8>, frame: &impl BorshSerialize) -> io::Result<()> {
    let length = u32::try_from(borsh::object_length(frame)?).map_err(io::Error::other)?;
    (length, frame).serialize(buffer)
}

/// The next frame, and its length.
pub(super) async fn read<T: BorshDeserialize>(
    socket: &mut (impl AsyncRead + Unpin),
) -> io::Result<(T, usize)> {
    let length = socket.read_u32_le().await? as usize;
    if length > MAX_FRAME_BYTES {
        return Err(io::Error::other("a frame is too long"));
    }
    let mut bytes = vec![0; length];
    socket.read_exact(&mut bytes).await?;
    Ok((borsh::from_slice(&bytes)?, length))
}
