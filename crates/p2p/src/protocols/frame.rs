//! The frames on a stream. Each is a type byte, a length of four bytes, and that many bytes.

use std::future::ready;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use replica::{Bytes, MAX_DIRECT_BYTES};

use crate::peer_address::PeerAddress;

const MESSAGE: u8 = 0;
const CONTROL: u8 = 1;
const MAX_CONTROL_BYTES: usize = 4096;

/// One frame on a stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Frame {
    /// A message from one replica to another.
    Message(Bytes),
    /// A message about the connection itself.
    Control(Control),
}

/// A message between two nodes about their connection.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Control {
    /// The dialler's first message.
    Hello {
        /// The port on which the dialler listens, at the IP address that it dialled from. It is 0 if the dialler does
        /// not listen, and its address must then not be passed on.
        port: u16,
        /// Why it dialled.
        purpose: Purpose,
    },
    /// The answer to a hello.
    Welcome {
        /// The addresses of some other nodes.
        addresses: Vec<PeerAddress>,
        /// Whether the listener has no free slot, in which case the dialler should try those addresses instead.
        full: bool,
    },
    /// From now on the sender needs this connection for [`Purpose::Federation`].
    UpgradeToFederation,
    /// A frame that is sent on an idle connection, so that a dead peer can be detected.
    KeepAlive,
    /// The sender's operator listed the receiver. Both now send each other every new block, whatever their meshes are.
    RelayBlocks,
    /// A full host's answer to a hello. The dialler may stay as a guest for as long as it has too few other peers.
    WelcomeGuest {
        /// The addresses of some other nodes.
        addresses: Vec<PeerAddress>,
    },
}

/// What a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Purpose {
    /// An edge of the gossip graph. Any other node would do as well.
    Gossip,
    /// A signer's connection to one of the federation's hosts.
    Federation,
}

impl Frame {
    /// Reads the next frame. One that breaks the format or its bounds is [`io::ErrorKind::InvalidData`].
    pub async fn read(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        Self::read_reporting_length(reader, |_| ready(Ok(()))).await
    }

    /// Reads the next frame, and waits for `on_length` with a message's length before allocating memory for it.
    pub(crate) async fn read_reporting_length<F: Future<Output = io::Result<()>>>(
        reader: &mut (impl AsyncRead + Unpin),
        on_length: impl FnOnce(usize) -> F,
    ) -> io::Result<Self> {
        let mut header = [0; 5];
        reader.read_exact(&mut header).await?;
        let [kind, length @ ..] = header;
        let length = u32::from_be_bytes(length) as usize;
        match kind {
            MESSAGE if length <= MAX_DIRECT_BYTES => {
                on_length(length).await?;
                Ok(Self::Message(body(reader, length).await?.into()))
            }
            CONTROL if length <= MAX_CONTROL_BYTES => borsh::from_slice(&body(reader, length).await?)
                .map(Self::Control)
                .map_err(|_| io::ErrorKind::InvalidData.into()),
            // A later build's frame shows only that its sender is alive, and is limited as that is.
            _ if length <= MAX_CONTROL_BYTES => {
                body(reader, length).await.map(|_| Self::Control(Control::KeepAlive))
            }
            _ => Err(io::ErrorKind::InvalidData.into()),
        }
    }

    /// Writes the frame without flushing.
    pub async fn write(&self, writer: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let (kind, body) = match self {
            Self::Message(bytes) => (MESSAGE, &**bytes),
            Self::Control(control) => (CONTROL, &*borsh::to_vec(control)?),
        };
        let [a, b, c, d] = u32::try_from(body.len()).map_err(io::Error::other)?.to_be_bytes();
        writer.write_all(&[kind, a, b, c, d]).await?;
        writer.write_all(body).await
    }
}

/// The buffer is allocated at its full size. One that grew in steps would fragment the heap with memory that no limit
/// accounts for.
async fn body(reader: &mut (impl AsyncRead + Unpin), length: usize) -> io::Result<Vec<u8>> {
    let mut body = vec![0; length];
    reader.read_exact(&mut body).await?;
    Ok(body)
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;

    use super::*;

    #[test]
    fn frames_come_out_as_they_went_in() {
        let frames = [Frame::Message(vec![7; 100_000].into()), Frame::Control(Control::UpgradeToFederation)];
        let mut wire = Vec::new();
        frames.iter().for_each(|frame| block_on(frame.write(&mut wire)).unwrap());

        let mut wire = &wire[..];
        frames.iter().for_each(|frame| assert_eq!(&block_on(Frame::read(&mut wire)).unwrap(), frame));
    }

    #[test]
    fn a_frame_of_a_later_build_is_read_past() {
        let mut wire = &[9, 0, 0, 0, 2, 7, 7, MESSAGE, 0, 0, 0, 1, 5][..];

        assert_eq!(block_on(Frame::read(&mut wire)).unwrap(), Frame::Control(Control::KeepAlive));
        assert_eq!(block_on(Frame::read(&mut wire)).unwrap(), Frame::Message(vec![5].into()));
    }

    #[test]
    fn an_oversized_frame_is_refused_on_its_header_alone() {
        let header = [&[MESSAGE][..], &(MAX_DIRECT_BYTES as u32 + 1).to_be_bytes()].concat();

        assert_eq!(block_on(Frame::read(&mut &header[..])).unwrap_err().kind(), io::ErrorKind::InvalidData);
    }
}
