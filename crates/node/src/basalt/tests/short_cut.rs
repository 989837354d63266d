//! Blocks by way of Basalt's port for peers, and by REST when that fails.

use std::net::Ipv4Addr;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::*;

/// The addresses of a server's RPC and of its port for peers. Block 0 has this many coins.
async fn start_with(coins: usize, directory: &tempfile::TempDir) -> (String, SocketAddr) {
    let config = Config {
        data_dir: directory.path().into(),
        p2p_listen: Some((Ipv4Addr::LOCALHOST, 0).into()),
        genesis_outputs: vec![output(COIN); coins],
        ..Config::default()
    };
    let server = Server::bind(config).await.unwrap();
    let addresses = (format!("http://{}", server.address()), server.p2p_address().unwrap());
    tokio::spawn(server.serve());
    addresses
}

/// The next caller at `door`, and a connection to `server` on its behalf.
async fn let_through(door: &TcpListener, server: SocketAddr) -> (TcpStream, TcpStream) {
    (door.accept().await.unwrap().0, TcpStream::connect(server).await.unwrap())
}

/// Carries bytes both ways until `work` is done, and gives the number that came from the server.
async fn relay_during((caller, server): &mut (TcpStream, TcpStream), work: impl Future) -> usize {
    let (mut work, mut carried) = (std::pin::pin!(work), 0);
    let (mut up, mut down) = ([0; 4096], [0; 4096]);
    loop {
        tokio::select! {
            _ = &mut work => return carried,
            Ok(length) = caller.read(&mut up) => server.write_all(&up[..length]).await.unwrap(),
            Ok(length) = server.read(&mut down) => {
                carried += length;
                caller.write_all(&down[..length]).await.unwrap();
            }
        }
    }
}

#[tokio::test]
async fn blocks_come_by_the_port_for_peers_and_by_rest_while_it_is_mute_hung_or_closed() {
    let directory = tempfile::tempdir().unwrap();
    let (url, port) = start_with(1000, &directory).await;
    let door = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let client = Client::new(&url, door.local_addr().ok()).unwrap();
    let peer = client.peer.as_ref().unwrap();
    let genesis = basalt::genesis_block(&vec![output(COIN); 1000]);
    let fetch_genesis = async || assert_eq!(*block(&client, 0, None).await, BasaltBlock::from(&genesis));

    // Nobody has answered the handshake yet.
    fetch_genesis().await;
    for closes in [false, true] {
        let mut wire = let_through(&door, port).await;
        relay_during(&mut wire, peer.connected()).await;
        assert!(relay_during(&mut wire, fetch_genesis()).await > genesis.total_size());

        let _hung = (!closes).then_some(wire);
        fetch_genesis().await;
    }
}

#[tokio::test]
async fn a_block_too_large_for_a_message_comes_by_rest_and_the_connection_stays() {
    let directory = tempfile::tempdir().unwrap();
    let (url, port) = start_with(100_000, &directory).await;
    let client = Client::new(&url, Some(port)).unwrap();
    let peer = client.peer.as_ref().unwrap();
    peer.connected().await;

    let first = block(&client, 0, None).await;
    assert_eq!(first.transactions[0].outputs.len(), 100_000);
    assert_eq!(peer.block(first.hash).await, None);
    let second = block(&client, 1, None).await;
    assert_eq!(peer.block(second.hash).await.as_ref(), Some(&*second));
}
