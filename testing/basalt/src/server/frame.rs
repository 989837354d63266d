//! Bitcoin's messages on a socket, in the unencrypted framing that every Core still accepts.

use std::io;

use axum::body::Bytes;
use bitcoin::Block;
use bitcoin::consensus::{deserialize, serialize};
use bitcoin::p2p::Magic;
use bitcoin::p2p::message::{NetworkMessage, RawNetworkMessage};
use tokio::io::{AsyncRead, AsyncReadExt};

/// Core's `MAX_PROTOCOL_MESSAGE_LENGTH`.
const MAX_PAYLOAD_BYTES: usize = 4_000_000;
/// The network, the command, the payload's length and its checksum.
const HEADER_BYTES: usize = 4 + 12 + 4 + 4;

pub(super) fn encode(message: NetworkMessage) -> Bytes {
    serialize(&RawNetworkMessage::new(Magic::REGTEST, message)).into()
}

/// The `block` message with these bytes, if they fit one. Only block 0 and lifted limits can make a block that does not.
pub(super) fn block(payload: Vec<u8>) -> Option<Bytes> {
    let command = "block".parse().ok()?;
    (payload.len() <= MAX_PAYLOAD_BYTES).then(|| encode(NetworkMessage::Unknown { command, payload }))
}

/// The `block` message for a peer that does not ask for witnesses. It has the same hash and merkle root.
pub(super) fn stripped_block(whole: &Block) -> Option<Bytes> {
    let mut payload = serialize(&(whole.header, bitcoin::VarInt::from(whole.txdata.len())));
    for tx in &whole.txdata {
        payload.extend(serialize(&(tx.version, &tx.input, &tx.output, tx.lock_time)));
    }
    block(payload)
}

/// As in Core, another network or too great a length ends the connection, and a damaged message is only dropped.
pub(super) async fn read(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<Option<NetworkMessage>> {
    let mut bytes = vec![0; HEADER_BYTES];
    socket.read_exact(&mut bytes).await?;
    let (magic, _command, length, _checksum): (Magic, [u8; 12], u32, u32) =
        deserialize(&bytes).map_err(io::Error::other)?;
    if magic != Magic::REGTEST || length as usize > MAX_PAYLOAD_BYTES {
        return Err(io::ErrorKind::InvalidData.into());
    }
    socket.take(length.into()).read_to_end(&mut bytes).await?;
    Ok(deserialize(&bytes).ok().map(RawNetworkMessage::into_payload))
}
