//! Strangers at many addresses can neither fill a node's memory through its API nor keep others out of it.

use std::net::SocketAddr;

use bitcoin::{Amount, TxOut};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use primitives::Bech32Key;
use reqwest::Method;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::Mutex;
use tokio::time::timeout;

use crate::deposits::{address, alice, with_basalt_paused};
use crate::http::{answer, call, lone_node, recipient, signer};
use crate::network::{Network, TIMEOUT, until};

const VICTIM: &str = "device-1";

/// The budget of 64 MiB, the connections' own buffers, and what the allocator keeps back.
const MOST_GROWTH_MIB: u64 = 160;

/// Two floods at once would need more than the usual 1,024 file descriptors.
static ONE_FLOOD: Mutex<()> = Mutex::const_new(());

/// Connects from the loopback address with this number, each in a /24 of its own, and sends `bytes`.
/// `None` if the node hangs up first.
async fn send_from(address: u16, network: &Network, bytes: &[u8]) -> Option<TcpStream> {
    let ([high, low], socket) = (address.to_be_bytes(), TcpSocket::new_v4().unwrap());
    socket.bind(SocketAddr::from(([127, high, low, 2], 0))).unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    let victim = network.url(VICTIM).replace("http://", "").parse().unwrap();
    let mut stream = socket.connect(victim).await.ok()?;
    stream.write_all(bytes).await.ok()?;
    Some(stream)
}

async fn flood(network: &Network, addresses: u16, each: u16, bytes: &[u8]) -> Vec<TcpStream> {
    let sending = (0..addresses * each).map(|n| send_from(n / each, network, bytes));
    let held = Vec::from_iter(timeout(TIMEOUT, join_all(sending)).await.unwrap().into_iter().flatten());
    assert!(!held.is_empty(), "the flood never reached the node");
    held
}

fn unfinished_body(length: usize) -> Vec<u8> {
    let head = "POST /v1/blocks HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\nContent-Length";
    format!("{head}: {}\r\n\r\n{}", length + 1, " ".repeat(length)).into_bytes()
}

/// At the first attempt, a small call is answered and a large body is read to its end.
async fn assert_serves_others(network: &Network) {
    assert_eq!(call(Method::GET, network.url(VICTIM) + "/v1/status", "").await.0, 200);
    let batch = format!("{}[]", " ".repeat(400_000));
    assert_eq!(call(Method::POST, network.url(VICTIM) + "/v1/requests/batch", batch).await.0, 200);
}

fn assert_within_budget(network: &Network, before_mib: u64) {
    let peak = network.peak_mib(VICTIM);
    println!("the peak went from {before_mib} to {peak} MiB");
    assert!(peak - before_mib < MOST_GROWTH_MIB);
}

#[tokio::test]
async fn unfinished_bodies_from_twenty_addresses_stay_within_the_budget() {
    let (_turn, network) = (ONE_FLOOD.lock().await, lone_node().await);
    let before = network.peak_mib(VICTIM);

    let _held = flood(&network, 20, 25, &unfinished_body(1_200_000)).await;
    assert_serves_others(&network).await;
    assert_within_budget(&network, before);
}

#[tokio::test]
async fn slow_heads_and_idle_connections_from_a_hundred_addresses_shut_nobody_out() {
    let (_turn, network) = (ONE_FLOOD.lock().await, lone_node().await);

    for bytes in ["GET /v1/status HTTP/1.1\r\nHost: ", "GET /v1/status HTTP/1.1\r\nHost: x\r\n\r\n", ""] {
        let _held = flood(&network, 100, 8, bytes.as_bytes()).await;
        assert_serves_others(&network).await;
    }
}

#[tokio::test]
async fn long_answers_and_event_streams_that_nobody_reads_stay_within_the_budget() {
    let (_turn, network) = (ONE_FLOOD.lock().await, Network::running().await);
    let (node, sign) = (network.client(VICTIM), signer(&network).await);
    let requests: Vec<_> = (0..1_000).map(|nonce| sign(nonce, recipient(), 1_000)).collect();
    answer(async || node.submit_batch(&requests).await).await.unwrap();
    network.until(VICTIM, "all are paid", |status| status.withdrawals.paid == 1_000).await;
    let before = network.peak_mib(VICTIM);

    for path in ["withdrawals?limit=1000", "events?cursor=0-0"] {
        let pipelined = format!("GET /v1/{path} HTTP/1.1\r\nHost: x\r\n\r\n").repeat(2);
        let mut held = flood(&network, 700, 1, pipelined.as_bytes()).await;
        // Each gets the start of its answer, or is evicted.
        timeout(TIMEOUT, join_all(held.iter_mut().map(|stream| stream.read_u8()))).await.unwrap();
        assert_serves_others(&network).await;
    }
    assert_within_budget(&network, before);
}

#[tokio::test]
async fn a_client_that_stops_sending_or_stops_reading_is_hung_up_on() {
    let network = lone_node().await;
    let many_answers = "GET /v1/openapi.json HTTP/1.1\r\nHost: x\r\n\r\n".repeat(90);
    let mut not_reading = send_from(1, &network, many_answers.as_bytes()).await.unwrap();

    let stalls = [Vec::new(), b"GET / HTTP/1.1\r\n".to_vec(), unfinished_body(10)].map(async |bytes| {
        _ = send_from(2, &network, &bytes).await.unwrap().read_to_end(&mut Vec::new()).await;
    });
    timeout(TIMEOUT, join_all(stalls)).await.unwrap();
    until("the node hangs up", async || not_reading.write_all(b"\r\n").await.err()).await;
}

#[tokio::test]
async fn streams_of_deposits_stay_within_the_budget_while_their_pages_wait_for_a_slow_disk() {
    const FOLLOWER: &str = "producer-3";
    let (_turn, mut network) = (ONE_FLOOD.lock().await, with_basalt_paused().await);
    let node = network.client(FOLLOWER);
    let script = address(&node, alice(), None).await.script;
    let dust = vec![TxOut { value: Amount::from_sat(330), script_pubkey: script }; 1_000];
    let txid = network.basalt().faucet(dust, None).await.unwrap();
    network.basalt().mine(1).await.unwrap();
    let is_listed = async || node.deposits(txid).await.ok().filter(|it| it.len() == 1_000);
    until("the dust is listed", is_listed).await;
    network.kill(FOLLOWER);
    network.configure(FOLLOWER, |config| {
        (config.keys.signing, config.keys.rig_owners, config.rigs) = Default::default();
        (config.testing, config.faults.disk_sync_ms) = (true, Some(2_000));
    });
    network.start(FOLLOWER);
    until("the node is back", is_listed).await;
    let before = network.peak_mib(FOLLOWER);

    let (account, port) = (Bech32Key(alice()), network.url(FOLLOWER).replace("http://", ""));
    let call = format!("GET /v1/events?account={account}&deposits={account} HTTP/1.1\r\nHost: x\r\n\r\n");
    let mut streams = FuturesUnordered::from_iter(
        (0..700).map(async |_| while first_deposit(&port, &call).await.is_none() {}),
    );
    let served = timeout(TIMEOUT, streams.by_ref().take(20).count()).await;

    let peak = network.peak_mib(FOLLOWER);
    assert!(peak - before < MOST_GROWTH_MIB, "the peak went from {before} to {peak} MiB");
    assert_eq!(served, Ok(20));
}

/// `None` if the stream is refused or evicted first.
async fn first_deposit(port: &str, call: &str) -> Option<()> {
    let mut stream = BufReader::new(TcpStream::connect(port).await.ok()?);
    stream.write_all(call.as_bytes()).await.ok()?;
    let mut lines = stream.lines();
    lines.next_line().await.ok()?.filter(|status| status.contains("200"))?;
    while !lines.next_line().await.ok()??.contains("vout") {}
    Some(())
}

/// If it were refused, a stranger could have the node do that work for the price of one call.
#[tokio::test]
async fn a_lookup_of_more_deposits_than_its_client_can_afford_is_answered_and_then_owed_for() {
    let mut network = Network::running().await;
    network.kill(VICTIM);
    network.configure(VICTIM, |it| it.api.get_or_insert_default().calls_per_second = 1.try_into().unwrap());
    network.start(VICTIM);
    let (stranger, operator) = (network.client(VICTIM), api::Client::new(network.operator_url(VICTIM)));
    let give = async || operator.deposit_address(network.key("wallet"), Default::default()).await.ok();
    let dust = TxOut {
        value: Amount::from_sat(330),
        script_pubkey: until("it gives an address", give).await.script,
    };
    let txid = network.basalt().faucet(vec![dust; 2_200], None).await.unwrap();
    let are_mined = |all: &Vec<api::Deposit>| all.iter().all(|it| it.confirmations > 0);
    until("they are mined", async || operator.deposits(txid).await.ok().filter(are_mined)).await;

    answer(async || stranger.withdrawals(api::PageQuery::starting_at(0)).await).await.unwrap();
    let is_ready = |it: &Result<_, _>| *it != Err(Some(api::ErrorCode::NotReady));
    let lookup = async || {
        Some(stranger.deposits(txid).await.map(|it| it.len()).map_err(|it| it.code())).filter(is_ready)
    };

    assert_eq!(until("it answers", lookup).await, Ok(2_200));
    assert_eq!(stranger.status().await.unwrap_err().code(), Some(api::ErrorCode::RateLimited));
}
