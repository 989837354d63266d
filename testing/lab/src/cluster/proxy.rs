//! A SOCKS5 proxy that is as slow as an anonymity network, for producers that hide behind one.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

/// The most reads that are under way in one direction. A peer that hangs then holds the sender up, as it would without a proxy.
const READS_IN_FLIGHT: usize = 1_024;
const READ_BYTES: usize = 16 * 1_024;

/// It serves until it is dropped.
pub(super) struct Proxy {
    pub(super) address: SocketAddr,
    _serving: JoinSet<()>,
}

impl Proxy {
    /// Every byte takes `delay` longer in each direction, and a new connection takes twice that.
    pub(super) async fn start(address: SocketAddr, delay: Duration) -> io::Result<Self> {
        let (listener, mut serving) = (TcpListener::bind(address).await?, JoinSet::new());
        serving.spawn(async move {
            let mut circuits = JoinSet::new();
            while let Ok((client, _)) = listener.accept().await {
                while circuits.try_join_next().is_some() {}
                circuits.spawn(relay(client, delay));
            }
        });
        Ok(Self { address, _serving: serving })
    }
}

/// What a client asks of a SOCKS5 proxy.
#[derive(Clone, Debug)]
pub struct Connect {
    /// Tor gives each user a circuit of its own.
    pub user: Vec<u8>,
    /// A name or an IP address.
    pub host: String,
    /// The port there.
    pub port: u16,
}

impl Connect {
    /// The server's side of RFC 1928 and RFC 1929, up to its last reply. It takes any password, as Tor does.
    pub async fn read(client: &mut (impl AsyncRead + AsyncWrite + Unpin)) -> io::Result<Self> {
        client.read_u8().await?;
        counted_bytes(client).await?;
        client.write_all(&[5, 2]).await?;
        client.read_u8().await?;
        let user = counted_bytes(client).await?;
        counted_bytes(client).await?;
        client.write_all(&[1, 0]).await?;
        let host = match client.read_u32().await?.to_be_bytes() {
            [5, 1, 0, 1] => Ipv4Addr::from(client.read_u32().await?).to_string(),
            [5, 1, 0, 3] => String::from_utf8(counted_bytes(client).await?).map_err(io::Error::other)?,
            [5, 1, 0, 4] => Ipv6Addr::from(client.read_u128().await?).to_string(),
            _ => return Err(io::ErrorKind::Unsupported.into()),
        };
        Ok(Self { user, host, port: client.read_u16().await? })
    }

    /// Tells the client whether it is connected.
    pub async fn reply(client: &mut (impl AsyncWrite + Unpin), is_connected: bool) -> io::Result<()> {
        client.write_all(&[5, if is_connected { 0 } else { 5 }, 0, 1, 0, 0, 0, 0, 0, 0]).await
    }
}

async fn counted_bytes(client: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; client.read_u8().await?.into()];
    client.read_exact(&mut bytes).await.map(|_| bytes)
}

async fn relay(mut client: TcpStream, delay: Duration) -> io::Result<()> {
    client.set_nodelay(true)?;
    let Connect { host, port, .. } = Connect::read(&mut client).await?;
    sleep(2 * delay).await;
    let server = TcpStream::connect((host, port)).await;
    Connect::reply(&mut client, server.is_ok()).await?;
    let mut server = server?;
    server.set_nodelay(true)?;
    let ((from_client, to_client), (from_server, to_server)) = (client.split(), server.split());
    tokio::try_join!(carry(from_client, to_server, delay), carry(from_server, to_client, delay)).map(drop)
}

async fn carry(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, delay: Duration) -> io::Result<()> {
    let (sent, mut in_flight) = mpsc::channel(READS_IN_FLIGHT);
    let read = async move {
        let mut buffer = vec![0; READ_BYTES];
        while let Ok(count @ 1..) = from.read(&mut buffer).await {
            sent.send((Instant::now() + delay, buffer[..count].to_vec())).await.map_err(io::Error::other)?;
        }
        Ok(())
    };
    let write = async {
        while let Some((due, bytes)) = in_flight.recv().await {
            sleep_until(due).await;
            to.write_all(&bytes).await?;
        }
        to.shutdown().await
    };
    tokio::try_join!(read, write).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster::Ports;

    #[tokio::test]
    async fn bytes_arrive_whole_and_no_sooner_than_the_delay_allows() {
        let (mut ports, delay) = (Ports::default(), Duration::from_millis(50));
        let proxy = Proxy::start(ports.take().unwrap(), delay).await.unwrap();
        let server = TcpListener::bind(ports.take().unwrap()).await.unwrap();
        let port = server.local_addr().unwrap().port().to_be_bytes();
        tokio::spawn(async move {
            let (mut from, mut to) = server.accept().await.unwrap().0.into_split();
            tokio::io::copy(&mut from, &mut to).await
        });

        let (began, text) = (Instant::now(), b"larkspur".repeat(5_000));
        let mut client = TcpStream::connect(proxy.address).await.unwrap();
        let request = [5, 1, 2, 1, 1, b'u', 1, b'p', 5, 1, 0, 1, 127, 0, 0, 1];
        client.write_all(&[&request[..], &port, &text].concat()).await.unwrap();
        client.shutdown().await.unwrap();
        let mut answer = Vec::new();
        client.read_to_end(&mut answer).await.unwrap();

        assert_eq!(answer, [&[5, 2, 1, 0, 5, 0, 0, 1, 0, 0, 0, 0, 0, 0], &text[..]].concat());
        assert!(began.elapsed() >= 4 * delay);
    }
}
