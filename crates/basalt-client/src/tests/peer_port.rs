//! Blocks by way of Basalt's port for peers, and by REST when that fails.

use std::net::Ipv4Addr;
use std::sync::atomic::AtomicUsize;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, watch};

use super::*;

/// The addresses of a server's RPC and of its port for peers. Block 0 has this many coins.
async fn start_with(coins: usize, directory: &tempfile::TempDir) -> (String, SocketAddr) {
    let config = Config {
        data_dir: directory.path().into(),
        credential: "test".into(),
        p2p_listen: Some((Ipv4Addr::LOCALHOST, 0).into()),
        genesis_outputs: vec![output(COIN); coins],
        ..Config::default()
    };
    let server = Server::bind(config).await.unwrap();
    let addresses = (format!("http://{}", server.address()), server.p2p_address().unwrap());
    tokio::spawn(server.serve());
    addresses
}

/// Stands before a server's port for peers, and does to it what a network might.
struct Wire {
    /// While this is off, connections are accepted and stay open, but nothing passes.
    carries: watch::Sender<bool>,
    cut: Notify,
    from_server: AtomicUsize,
}

impl Wire {
    async fn to(server: SocketAddr) -> (Arc<Self>, SocketAddr) {
        let door = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let wire =
            Arc::new(Self { carries: watch::Sender::new(false), cut: Notify::new(), from_server: 0.into() });
        let handle = (wire.clone(), door.local_addr().unwrap());
        tokio::spawn(async move {
            while let Ok((caller, _)) = door.accept().await {
                tokio::spawn(wire.clone().join(caller, TcpStream::connect(server).await.unwrap()));
            }
        });
        handle
    }

    async fn join(self: Arc<Self>, mut caller: TcpStream, mut server: TcpStream) {
        let ((mut asked, mut told), (mut answered, mut passed_on)) = (caller.split(), server.split());
        let answers = async {
            let mut bytes = [0; 4096];
            while let Ok(length @ 1..) = answered.read(&mut bytes).await {
                self.carries.subscribe().wait_for(|carries| *carries).await.unwrap();
                self.from_server.fetch_add(length, Ordering::Relaxed);
                _ = told.write_all(&bytes[..length]).await;
            }
        };
        tokio::select! {
            _ = tokio::io::copy(&mut asked, &mut passed_on) => {}
            () = answers => {}
            () = self.cut.notified() => {}
        }
    }
}

#[tokio::test]
async fn blocks_come_by_the_port_for_peers_and_by_rest_while_it_is_mute_hung_or_cut() {
    let directory = tempfile::tempdir().unwrap();
    let (url, port) = start_with(1000, &directory).await;
    let (wire, door) = Wire::to(port).await;
    let client = Client::new(&url, Some(door)).unwrap();
    let genesis = basalt::genesis_block(&vec![output(COIN); 1000]);
    let comes_by_the_port = async || {
        wire.from_server.store(0, Ordering::Relaxed);
        assert_eq!(*block(&client, 0, None).await, BasaltBlock::from(&genesis));
        wire.from_server.load(Ordering::Relaxed) > genesis.total_size()
    };
    let mend = async || {
        wire.carries.send_replace(true);
        client.servers.in_use().peer.as_ref().unwrap().connected().await;
        assert!(comes_by_the_port().await);
    };

    assert!(!comes_by_the_port().await, "the handshake has had no answer");
    mend().await;
    wire.carries.send_replace(false);
    assert!(!comes_by_the_port().await, "the connection hangs");
    mend().await;
    wire.cut.notify_waiters();
    assert!(!comes_by_the_port().await, "the connection is closed");
    mend().await;
}

#[tokio::test]
async fn a_block_too_large_for_a_message_comes_by_rest_and_the_connection_stays() {
    let directory = tempfile::tempdir().unwrap();
    let (url, port) = start_with(100_000, &directory).await;
    let client = Client::new(&url, Some(port)).unwrap();
    let peer = client.servers.in_use().peer.as_ref().unwrap();
    peer.connected().await;

    let first = block(&client, 0, None).await;
    assert_eq!(first.transactions[0].outputs.len(), 100_000);
    assert_eq!(peer.block(first.hash).await, None);
    let second = block(&client, 1, None).await;
    assert_eq!(peer.block(second.hash).await.as_ref(), Some(&*second));
}

/// The simulation hands its nodes `BasaltBlock::from` a whole block, so the client must give no less.
#[tokio::test]
async fn a_block_with_an_emergency_payout_comes_with_its_witness_by_rest_and_beside_the_port_for_peers() {
    let directory = tempfile::tempdir().unwrap();
    let (url, port) = start_with(1, &directory).await;
    let (by_rest, by_port) = (Client::new(&url, None).unwrap(), Client::new(&url, Some(port)).unwrap());
    by_port.servers.in_use().peer.as_ref().unwrap().connected().await;
    let controls = control::Client::new(url["http://".len()..].parse().unwrap(), "test").unwrap();
    let funding = controls.faucet(vec![output(COIN); 2], None).await.unwrap();
    controls.mine(1).await.unwrap();

    // The first is an ordinary wallet's, which sets a lock time against fee sniping.
    for (vout, is_payout) in [(0, false), (1, true)] {
        let mut tx = (*spend(OutPoint::new(funding, vout), COIN - FEE)).clone();
        tx.lock_time = LockTime::from_consensus(1);
        tx.output.extend(is_payout.then(|| TxOut { value: Amount::ZERO, script_pubkey: commitment() }));
        by_rest.broadcast(&tx).await.unwrap();
        controls.mine(1).await.unwrap();

        let height = by_rest.height().await.unwrap();
        let whole = BasaltBlock::from(&by_rest.whole_block(height).await.unwrap());
        let mined = whole.transactions.iter().find(|it| it.txid == tx.compute_txid()).unwrap();
        assert!(!is_payout || mined.first_witness == tx.input[0].witness);
        for client in [&by_rest, &by_port] {
            assert_eq!(*block(client, height.0, None).await, whole);
            let again = client.serve(Request::OldBlock(whole.hash)).await;
            assert!(matches!(again, Reply::OldBlock(Ok(block)) if *block == whole));
        }
    }
}
