//! Dials peers through a SOCKS5 proxy, such as Tor's, which also resolves their names.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll};

use futures::future::BoxFuture;
use libp2p::core::transport::{DialOpts, ListenerId, TransportError, TransportEvent};
use libp2p::tcp::tokio::TcpStream;
use libp2p::{Multiaddr, Transport};
use tokio_socks::TargetAddr;
use tokio_socks::tcp::Socks5Stream;

use super::multiaddr::host_of;
use crate::peer_address::Host;

/// A transport whose sockets all go to the proxy. It stands in the place of TCP's, so a node cannot fall back on that.
pub(crate) struct Proxy(pub(crate) SocketAddr);

impl Transport for Proxy {
    type Output = TcpStream;
    type Error = io::Error;
    type ListenerUpgrade = Self::Dial;
    type Dial = BoxFuture<'static, io::Result<TcpStream>>;

    fn dial(&mut self, address: Multiaddr, _: DialOpts) -> Result<Self::Dial, TransportError<io::Error>> {
        let target = match host_of(&address).ok_or(TransportError::MultiaddrNotSupported(address))? {
            (Host::Ip(ip), port) => TargetAddr::Ip((ip, port).into()),
            (Host::Name(name), port) => TargetAddr::Domain(name.into(), port),
        };
        Ok(Box::pin(connect(self.0, target)))
    }

    fn listen_on(&mut self, _: ListenerId, address: Multiaddr) -> Result<(), TransportError<io::Error>> {
        Err(TransportError::MultiaddrNotSupported(address))
    }

    fn remove_listener(&mut self, _: ListenerId) -> bool {
        false
    }

    fn poll(self: Pin<&mut Self>, _: &mut Context) -> Poll<TransportEvent<Self::Dial, io::Error>> {
        Poll::Pending
    }
}

async fn connect(proxy: SocketAddr, target: TargetAddr<'static>) -> io::Result<TcpStream> {
    let through_proxy = async {
        let socket = tokio::net::TcpStream::connect(proxy).await?;
        socket.set_nodelay(true)?;
        // Tor gives each set of credentials a circuit of its own, so no exit can tell that two connections are one node's.
        let circuit = hex::encode(rand::random::<[u8; 16]>());
        Socks5Stream::connect_with_password_and_socket(socket, target, &circuit, &circuit).await
    };
    match through_proxy.await {
        Ok(stream) => Ok(TcpStream(stream.into_inner())),
        Err(error) => Err(io::Error::other(format!("the proxy at {proxy}: {error}"))),
    }
}
