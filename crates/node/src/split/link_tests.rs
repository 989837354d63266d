//! A whole signer in this process, with the test as its node.

use std::time::Duration;

use chain::testing::{Network, account};
use chain::{Block, Body, Request};
use primitives::{BlockId, Sats};
use replica::PeerId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};

use super::frame::{self, FromNode, FromSigner, Hello};
use crate::Config;

/// The tags of direct messages.
const GET_BLOCKS: u8 = 2;
const BATCH: u8 = 3;
const BLOCK: u8 = 4;

async fn with_signer(network: &Network, basalt: &std::net::TcpListener, test: impl AsyncFnOnce(UnixStream)) {
    let directory = tempfile::tempdir().unwrap();
    let file = |name| directory.path().join(name);
    let settings = format!(
        "testing = true\ngenesis = 'genesis'\ndata_dir = 'node'\nkeys.identity = 'none'\nbasalt.url = 'http://{}'\n\
         signer = {{ socket = 'socket', data_dir = 'signer' }}",
        basalt.local_addr().unwrap()
    );
    std::fs::write(file("settings"), settings).unwrap();
    std::fs::write(file("genesis"), serde_json::to_vec(&*network.genesis).unwrap()).unwrap();
    let listener = UnixListener::from_std(super::listen(&file("socket"), 0o600).unwrap()).unwrap();
    let node = async {
        let mut link = listener.accept().await.unwrap().0;
        say(&mut link, [Hello::new(network.id(), PeerId([7; 32]))]).await;
        test(link).await;
    };
    let signer = crate::run_signer(Config::load(&file("settings")).unwrap(), "test", node);
    tokio::time::timeout(Duration::from_mins(10), Box::pin(signer)).await.unwrap().unwrap();
}

async fn say(link: &mut UnixStream, frames: impl IntoIterator<Item = impl borsh::BorshSerialize>) {
    let mut bytes = Vec::new();
    frames.into_iter().for_each(|it| frame::write(&mut bytes, &it).unwrap());
    link.write_all(&bytes).await.unwrap();
}

/// A new peer, which has a rate limit of its own, and its one message.
fn from_new_peer(number: u8, message: &impl borsh::BorshSerialize) -> [FromNode; 2] {
    let from = PeerId([number; 32]);
    [FromNode::Connected(from), FromNode::Direct { from, bytes: borsh::to_vec(message).unwrap().into() }]
}

/// Enough for a full batch.
fn full_blocks(network: &Network) -> impl Iterator<Item = Block> {
    let (mut parent, from, to) = (network.genesis.header(), account(0), account(1).key());
    (0..4_u64).map(move |number| {
        let transfer = |nonce| Request::transfer(network.id(), &from, number * 1_000 + nonce, to, Sats(1));
        let requests = (0..1_000).map(transfer).collect();
        let block = network.block(&parent, 0, Body { requests, ..Body::default() });
        parent = block.header;
        block
    })
}

/// All at once, the answers would be twice what the signer holds for its node, and would end the link.
#[tokio::test]
async fn one_batch_that_asks_for_256_batches_of_blocks_is_answered_as_fast_as_the_node_reads() {
    let (network, basalt) = (Network::default(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    with_signer(&network, &basalt, async |mut link| {
        let blocks =
            (0..).zip(full_blocks(&network)).flat_map(|(peer, it)| from_new_peer(peer, &(BLOCK, it)));
        say(&mut link, blocks.chain([FromNode::EndOfBatch])).await;
        let chain = network.chain();
        let request = (GET_BLOCKS, [0_u64; 2], vec![chain.tip()], None::<BlockId>, chain.seals_held());
        let (peers, requests): (Vec<_>, Vec<_>) =
            (0..=u8::MAX).map(|peer| from_new_peer(peer, &request).into()).unzip();
        say(&mut link, peers.into_iter().chain(requests).chain([FromNode::EndOfBatch])).await;

        let mut answered = 0;
        while answered < 256 {
            if let (FromSigner::Send { bytes, .. }, length) = frame::read(&mut link).await.unwrap()
                && bytes[0] == BATCH
            {
                assert!(length > 500_000, "{length}");
                answered += 1;
            }
        }
    })
    .await;
}

/// Only root can play a second user. `basalt/tests/impostors.rs` tests the check itself as any user.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_signer_says_nothing_to_the_nodes_user_on_the_port_of_its_basalt_server() {
    if !rustix::process::geteuid().is_root() {
        return;
    }
    let port = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (taken, (accepted, connection)) = (port.try_clone().unwrap(), tokio::sync::oneshot::channel());
    std::thread::spawn(move || {
        rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(54_321)).unwrap();
        accepted.send(taken.accept().unwrap().0).unwrap();
    });
    with_signer(&Network::default(), &port, async |_link| {
        let connection = connection.await.unwrap();
        connection.set_nonblocking(true).unwrap();
        assert_eq!(tokio::net::TcpStream::from_std(connection).unwrap().read(&mut [0]).await.unwrap(), 0);
    })
    .await;
}

#[tokio::test]
async fn a_signer_answers_its_relays_questions_and_hangs_up_on_one_that_asks_too_much_at_once() {
    let basalt = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    with_signer(&Network::default(), &basalt, async |mut link| {
        say(&mut link, [FromNode::Ask(7, server::Question::Health)]).await;
        let answer = loop {
            if let FromSigner::Answer(number, reply) = frame::read(&mut link).await.unwrap().0 {
                break (number, reply.code, reply.body);
            }
        };
        assert_eq!(answer, (7, 200, b"ok\n".into()));

        say(&mut link, (0..1_000).map(|it| FromNode::Ask(it, server::Question::Metrics))).await;
        let mut answered = 0;
        while let Ok((frame, _)) = frame::read(&mut link).await {
            answered += usize::from(matches!(frame, FromSigner::Answer(..)));
            assert!(answered < 100);
        }
    })
    .await;
}
