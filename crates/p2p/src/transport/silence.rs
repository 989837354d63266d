//! A test's silent cut, in which the packets between two nodes vanish and no socket closes.
//!
//! A connection that is used during the cut stays dead after it, as when a NAT has forgotten it. So the nodes must notice the
//! silence themselves, give the connection up although it takes no more bytes, and dial again.

use std::collections::BTreeSet;
use std::future::pending;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, PoisonError};
use std::task::{Context, Poll, ready};

use futures::{AsyncRead, AsyncWrite};
use libp2p::PeerId;

/// The peers whose packets vanish. Clones share the list.
#[derive(Clone, Default)]
pub(crate) struct Silence(Arc<Mutex<BTreeSet<PeerId>>>);

/// A socket that neither reads, writes, fails nor ends once its peer has been silenced.
pub(crate) struct SilenceableSocket<S> {
    socket: S,
    peer: PeerId,
    silence: Silence,
    is_dead: bool,
}

impl Silence {
    pub(crate) fn set(&self, peers: BTreeSet<PeerId>) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = peers;
    }

    fn covers(&self, peer: &PeerId) -> bool {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).contains(peer)
    }

    /// Only the handshake shows who is at the other end. So a dial across the cut gets that far, and then hangs until it times out.
    pub(crate) async fn wrap<S>(self, peer: PeerId, socket: S) -> SilenceableSocket<S> {
        if self.covers(&peer) {
            pending::<()>().await;
        }
        SilenceableSocket { socket, peer, silence: self, is_dead: false }
    }
}

impl<S: Unpin> SilenceableSocket<S> {
    fn unless_dead(&mut self) -> Poll<Pin<&mut S>> {
        self.is_dead |= self.silence.covers(&self.peer);
        if self.is_dead { Poll::Pending } else { Poll::Ready(Pin::new(&mut self.socket)) }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for SilenceableSocket<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        ready!(self.unless_dead()).poll_read(cx, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for SilenceableSocket<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &[u8]) -> Poll<io::Result<usize>> {
        ready!(self.unless_dead()).poll_write(cx, buffer)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.unless_dead()).poll_flush(cx)
    }

    fn poll_close(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.unless_dead()).poll_close(cx)
    }
}

#[cfg(test)]
mod tests {
    use futures::io::Cursor;
    use futures::{AsyncReadExt, AsyncWriteExt, FutureExt};

    use super::*;

    #[test]
    fn a_silenced_socket_hangs_for_good_and_a_new_one_works_once_the_cut_has_healed() {
        let (silence, peer) = (Silence::default(), PeerId::random());
        let connect = |peer| silence.clone().wrap(peer, Cursor::new(vec![0; 9])).now_or_never();
        let answers = |socket: &mut SilenceableSocket<_>| {
            let read = socket.read(&mut [0]).now_or_never().is_some();
            [read, socket.write(&[0]).now_or_never().is_some(), socket.close().now_or_never().is_some()]
        };
        let (mut old, mut other) = (connect(peer).unwrap(), connect(PeerId::random()).unwrap());

        silence.set([peer].into());
        assert_eq!((answers(&mut old), answers(&mut other)), ([false; 3], [true; 3]));
        assert!(connect(peer).is_none());

        silence.set(BTreeSet::new());
        assert_eq!((answers(&mut old), answers(&mut connect(peer).unwrap())), ([false; 3], [true; 3]));
    }
}
