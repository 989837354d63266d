//! libp2p's Noise XX handshake and the encrypted stream that follows it, on top of `snow`.
//!
//! libp2p's own implementation gives an unauthenticated payload to a protobuf decoder that four bytes can panic. Our
//! identities are all Ed25519 keys, so a payload has one possible layout and needs no decoder.

use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::io::BufReader;
use futures::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use libp2p::PeerId;
use libp2p::identity::{Keypair, PublicKey, ed25519};
use snow::{Builder, HandshakeState, TransportState};

/// The name under which a connection negotiates it.
pub(crate) const PROTOCOL: &str = "/noise";

const PATTERN: &str = "Noise_XX_25519_ChaChaPoly_SHA256";

/// An identity signs this, followed by its static Diffie-Hellman key.
const DOMAIN: &[u8] = b"noise-libp2p-static-key:";

/// A payload is protobuf: these bytes, an Ed25519 key, [`BEFORE_SIGNATURE`] and a signature.
const BEFORE_KEY: &[u8] = b"\x0a\x24\x08\x01\x12\x20";
const BEFORE_SIGNATURE: &[u8] = b"\x12\x40";

/// The longest of the three handshake messages has 200 bytes.
const MAX_HANDSHAKE_BYTES: usize = 256;

/// The most that we encrypt as one message. It is enough for one of Yamux's frames.
const MAX_SENT_BYTES: usize = 17 << 10;

const LENGTH_BYTES: usize = 2;
const TAG_BYTES: usize = 16;

/// A static key for this run, and the payload in which the node's identity vouches for it.
pub(super) struct Noise {
    secret: Vec<u8>,
    payload: Vec<u8>,
}

/// A connection after its handshake. Each message on the wire is a length of two bytes and that much ciphertext.
pub struct Encrypted<T> {
    socket: BufReader<T>,
    session: TransportState,
    /// The message that is arriving, with its length, and how much of it is there.
    arriving: (Vec<u8>, usize),
    /// The last message that was decrypted, and how much of it has been read.
    received: (Vec<u8>, usize),
    unencrypted: Vec<u8>,
    /// The message that is leaving, with its length, and how much of it is gone.
    leaving: (Vec<u8>, usize),
}

impl Noise {
    pub(super) fn new(identity: &Keypair) -> io::Result<Self> {
        let ours = builder()?.generate_keypair().map_err(invalid)?;
        let key = identity.public().try_into_ed25519().map_err(invalid)?.to_bytes();
        let signature = identity.sign(&[DOMAIN, &ours.public].concat()).map_err(invalid)?;
        Ok(Self { secret: ours.private, payload: [BEFORE_KEY, &key, BEFORE_SIGNATURE, &signature].concat() })
    }

    pub(super) async fn initiate<T: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: T,
    ) -> io::Result<(PeerId, Encrypted<T>)> {
        let mut socket = BufReader::new(socket);
        let mut state = builder()?.local_private_key(&self.secret).build_initiator().map_err(invalid)?;
        send(&mut socket, &mut state, &[]).await?;
        let payload = receive(&mut socket, &mut state).await?;
        let peer = authenticate(&state, &payload).ok_or_else(|| invalid("it proved no identity"))?;
        send(&mut socket, &mut state, &self.payload).await?;
        Ok((peer, Encrypted::new(socket, state)?))
    }

    pub(super) async fn respond<T: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: T,
    ) -> io::Result<(PeerId, Encrypted<T>)> {
        let mut socket = BufReader::new(socket);
        let mut state = builder()?.local_private_key(&self.secret).build_responder().map_err(invalid)?;
        if !receive(&mut socket, &mut state).await?.is_empty() {
            return Err(invalid("its first message has a payload"));
        }
        send(&mut socket, &mut state, &self.payload).await?;
        let payload = receive(&mut socket, &mut state).await?;
        let peer = authenticate(&state, &payload).ok_or_else(|| invalid("it proved no identity"))?;
        Ok((peer, Encrypted::new(socket, state)?))
    }
}

fn builder<'a>() -> io::Result<Builder<'a>> {
    Ok(Builder::new(PATTERN.parse().map_err(invalid)?))
}

/// The identity in the payload, if it has signed the static key that the other side used in this handshake.
fn authenticate(state: &HandshakeState, payload: &[u8]) -> Option<PeerId> {
    let (key, rest) = payload.strip_prefix(BEFORE_KEY)?.split_at_checked(32)?;
    let key = ed25519::PublicKey::try_from_bytes(key).ok()?;
    key.verify(&[DOMAIN, state.get_remote_static()?].concat(), rest.strip_prefix(BEFORE_SIGNATURE)?)
        .then(|| PublicKey::from(key).to_peer_id())
}

async fn send(
    socket: &mut (impl AsyncWrite + Unpin),
    state: &mut HandshakeState,
    payload: &[u8],
) -> io::Result<()> {
    socket.write_all(&with_length(MAX_HANDSHAKE_BYTES, |out| state.write_message(payload, out))?).await?;
    socket.flush().await
}

async fn receive(socket: &mut (impl AsyncRead + Unpin), state: &mut HandshakeState) -> io::Result<Vec<u8>> {
    let (mut length, mut buffer) = ([0; LENGTH_BYTES], [0; MAX_HANDSHAKE_BYTES]);
    socket.read_exact(&mut length).await?;
    let message = buffer.get_mut(..u16::from_be_bytes(length).into()).ok_or(ErrorKind::InvalidData)?;
    socket.read_exact(message).await?;
    written(message.len(), |out| state.read_message(message, out))
}

/// What `write` puts in a buffer that has this much room.
fn written(room: usize, write: impl FnOnce(&mut [u8]) -> Result<usize, snow::Error>) -> io::Result<Vec<u8>> {
    let mut buffer = vec![0; room];
    let length = write(&mut buffer).map_err(invalid)?;
    buffer.truncate(length);
    Ok(buffer)
}

/// The same, after its length. Noise writes no message that is too long for that.
fn with_length(
    room: usize,
    write: impl FnOnce(&mut [u8]) -> Result<usize, snow::Error>,
) -> io::Result<Vec<u8>> {
    written(LENGTH_BYTES + room, |buffer| {
        let (prefix, message) = buffer.split_at_mut(LENGTH_BYTES);
        let length = write(message)?;
        prefix.copy_from_slice(&(length as u16).to_be_bytes());
        Ok(LENGTH_BYTES + length)
    })
}

fn invalid(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, error)
}

impl<T: AsyncRead + AsyncWrite + Unpin> Encrypted<T> {
    fn new(socket: BufReader<T>, state: HandshakeState) -> io::Result<Self> {
        Ok(Self {
            socket,
            session: state.into_transport_mode().map_err(invalid)?,
            arriving: Default::default(),
            received: Default::default(),
            unencrypted: Vec::new(),
            leaving: Default::default(),
        })
    }

    /// Decrypts the next message. Returns false if the other side has closed the connection.
    fn poll_receive(&mut self, cx: &mut Context) -> Poll<io::Result<bool>> {
        let (message, filled) = &mut self.arriving;
        loop {
            let length = message[..*filled].first_chunk().map_or(0, |it| u16::from_be_bytes(*it).into());
            message.resize(LENGTH_BYTES + length, 0);
            if *filled == message.len() {
                let plain = written(length, |out| self.session.read_message(&message[LENGTH_BYTES..], out))?;
                (self.received, self.arriving) = ((plain, 0), Default::default());
                return Poll::Ready(Ok(true));
            }
            match ready!(Pin::new(&mut self.socket).poll_read(cx, &mut message[*filled..]))? {
                0 => return Poll::Ready(Ok(false)),
                read => *filled += read,
            }
        }
    }

    /// Hands the socket all that has been written so far.
    fn poll_send(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        loop {
            let (message, gone) = &mut self.leaving;
            if *gone < message.len() {
                match ready!(Pin::new(&mut self.socket).poll_write(cx, &message[*gone..]))? {
                    0 => return Poll::Ready(Err(ErrorKind::WriteZero.into())),
                    sent => *gone += sent,
                }
            } else if self.unencrypted.is_empty() {
                return Poll::Ready(Ok(()));
            } else {
                let encrypt = |out: &mut [u8]| self.session.write_message(&self.unencrypted, out);
                self.leaving = (with_length(self.unencrypted.len() + TAG_BYTES, encrypt)?, 0);
                self.unencrypted.clear();
            }
        }
    }
}

impl<T: AsyncRead + AsyncWrite + Unpin> AsyncRead for Encrypted<T> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        while self.received.1 == self.received.0.len() {
            self.received = Default::default();
            if !ready!(self.poll_receive(cx))? {
                return Poll::Ready(Ok(0));
            }
        }
        let (plain, taken) = &mut self.received;
        let read = io::Read::read(&mut &plain[*taken..], buffer)?;
        *taken += read;
        Poll::Ready(Ok(read))
    }
}

impl<T: AsyncRead + AsyncWrite + Unpin> AsyncWrite for Encrypted<T> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &[u8]) -> Poll<io::Result<usize>> {
        if self.unencrypted.len() == MAX_SENT_BYTES {
            ready!(self.poll_send(cx))?;
        }
        let taken = buffer.len().min(MAX_SENT_BYTES - self.unencrypted.len());
        self.unencrypted.extend_from_slice(&buffer[..taken]);
        Poll::Ready(Ok(taken))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_send(cx))?;
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_close(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_send(cx))?;
        Pin::new(&mut self.socket).poll_close(cx)
    }
}

#[cfg(test)]
mod tests;
