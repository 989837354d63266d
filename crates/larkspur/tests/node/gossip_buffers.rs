//! A crowd that asks for long gossip cannot fill a node's memory with the buffers in which that was encoded.
//!
//! A small network makes no full blocks. So the victim is only a node's network thread, which this test runs in a second process.

use std::io::{BufRead, Write};
use std::net::SocketAddr;
use std::process::{Command, Stdio};
use std::time::Duration;

use bitcoin::hashes::{Hash, sha256};
use futures::AsyncReadExt;
use lab::cluster::Ports;
use p2p::Purpose;
use primitives::SecretKey;
use server::Usage;
use tokio::task::JoinSet;

use crate::floods::MOST_GROWTH_MIB;
use crate::gossip_frames::{CONTROL, field, frame, subscription};
use crate::network::eventually;
use crate::stranger::Scribbler;

/// Tells the second process that it is the victim, and where to listen.
const LISTEN: &str = "LARKSPUR_TEST_VICTIM";
/// The most that any genesis allows.
const BLOCK_BYTES: usize = 620_000;
const MOST_ROUNDS: u32 = 20;
const IWANT: u8 = 2;

/// It begins with a zero, like a block. Some other kinds cannot be asked for.
fn message(number: u32) -> Vec<u8> {
    number.to_be_bytes().repeat(BLOCK_BYTES / 4)
}

/// Publishes the next message for each line of its input, and ends with that input.
fn be_the_victim(listen: SocketAddr) {
    let (secret, config) = (SecretKey::from_seed(b"victim"), p2p::Config { listen, ..Default::default() });
    let (network, _thread) = p2p::start(
        &secret,
        primitives::GenesisHash([1; 32]),
        &config,
        Default::default(),
        Default::default(),
    )
    .unwrap();
    network.command(vec![p2p::Command::JoinFederation(true)]).unwrap();
    for (number, _) in (0..).zip(std::io::stdin().lock().lines()) {
        network.command(vec![p2p::Command::Publish(message(number).into())]).unwrap();
    }
}

#[test]
fn a_crowd_that_asks_for_full_blocks_stays_within_the_budget() {
    if let Ok(listen) = std::env::var(LISTEN) {
        return be_the_victim(listen.parse().unwrap());
    }
    let mut ports = Ports::default();
    let listen = ports.take().unwrap();
    let mut victim = Command::new(std::env::current_exe().unwrap())
        .arg("a_crowd_that_asks_for_full_blocks_stays_within_the_budget")
        .env(LISTEN, listen.to_string())
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.block_on(eventually("the victim listens", async || {
        tokio::net::TcpStream::connect(listen).await.ok()
    }));
    let peak_mib = |process| Usage::of(process).unwrap().peak_kib / 1024;
    let before = peak_mib(victim.id());

    runtime.block_on(ask_for_blocks(listen, victim.stdin.as_mut().unwrap()));

    let peak = peak_mib(victim.id());
    println!("the peak went from {before} to {peak} MiB");
    assert!(victim.wait().unwrap().success());
    assert!(peak - before < MOST_GROWTH_MIB);
}

/// Each of 250 peers asks until it has read six messages, which is enough to use all of its buffer, or is evicted. On a busy machine some may not get that far.
async fn ask_for_blocks(listen: SocketAddr, publisher: &mut impl Write) {
    let (mut peers, mut readers) = (Vec::new(), JoinSet::new());
    let call = async |name: String| {
        Scribbler::call_from_afar(Duration::ZERO, Purpose::Federation, &name, listen).await
    };
    for mut peer in
        futures::future::join_all((0..250).map(|n| call(format!("asker {n}")))).await.into_iter().flatten()
    {
        let Some(stream) = peer.incoming.recv().await else { continue };
        let reads =
            async { futures::io::copy(stream.take(6 * BLOCK_BYTES as u64), &mut futures::io::sink()).await };
        readers.spawn(reads);
        peer.write(&subscription()).await;
        peers.push(peer);
    }
    for number in 0..MOST_ROUNDS {
        writeln!(publisher).unwrap();
        tokio::time::sleep(Duration::from_millis(500)).await;
        let id = sha256::Hash::hash(&message(number));
        // Gossipsub answers three times. The later questions keep their connection's task waiting when it is evicted.
        let questions = frame(&field(CONTROL, &field(IWANT, &field(1, id.as_ref())))).repeat(20);
        for peer in &mut peers {
            peer.write(&questions).await;
        }
        while readers.try_join_next().is_some() {}
        if readers.is_empty() {
            break;
        }
    }
}
