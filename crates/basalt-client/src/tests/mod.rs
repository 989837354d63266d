//! The client against a real Basalt server.

use std::sync::atomic::Ordering;

use basalt::control;
use basalt::server::{Config, Server};
use bitcoin::absolute::LockTime;
use bitcoin::transaction::Version;
use bitcoin::{Amount, BlockHash, ScriptBuf, TxIn, TxOut, Witness};
use books::basalt::{BasaltBlock, Ground, PackageStats};
use primitives::{BasaltHeight, Sats, VBytes};

use super::*;

mod conditions;
mod failover;
mod forgeries;
#[cfg(target_os = "linux")]
mod impostors;
mod lesser_faults;
mod narrow_links;
mod no_index;
mod peer_port;
mod reclaims;

const COIN: u64 = 1_000_000;
const FEE: u64 = 1000;

/// A server, its controls, a client, and three mined coins that anyone can spend.
async fn start(directory: &tempfile::TempDir) -> (control::Client, Client, [OutPoint; 3]) {
    let config = Config { data_dir: directory.path().into(), credential: "test".into(), ..Config::default() };
    let server = Server::bind(config).await.unwrap();
    let controls = control::Client::new(server.address(), "test").unwrap();
    let client = Client::new(&format!("http://{}", server.address()), None).unwrap();
    tokio::spawn(server.serve());
    let funding = controls.faucet(vec![output(COIN); 3], None).await.unwrap();
    controls.mine(1).await.unwrap();
    (controls, client, [0, 1, 2].map(|vout| OutPoint::new(funding, vout)))
}

fn always_true() -> ScriptBuf {
    ScriptBuf::builder().push_int(1).into_script()
}

fn output(sats: u64) -> TxOut {
    TxOut { value: Amount::from_sat(sats), script_pubkey: always_true().to_p2wsh() }
}

/// The `OP_RETURN` of a payout.
pub(super) fn commitment() -> ScriptBuf {
    ScriptBuf::new_op_return(<[u8; 67]>::try_from([&b"LKB"[..], &[0; 64]].concat()).unwrap())
}

fn spend(coin: OutPoint, sats: u64) -> Arc<Transaction> {
    let input =
        TxIn { previous_output: coin, witness: Witness::from_slice(&[always_true()]), ..TxIn::default() };
    let (input, output) = (vec![input], vec![output(sats)]);
    Arc::new(Transaction { version: Version::TWO, lock_time: LockTime::ZERO, input, output })
}

/// Has the coinbase and the header of `block` commit to the transactions that were added to it.
fn commit_to_transactions(block: &mut bitcoin::Block) {
    let reserved = [0; 32];
    let commitment = bitcoin::Block::compute_witness_commitment(&block.witness_root().unwrap(), &reserved);
    let script = [&[0x6a, 0x24, 0xaa, 0x21, 0xa9, 0xed][..], commitment.as_ref()].concat();
    block.txdata[0].output.push(TxOut { value: Amount::ZERO, script_pubkey: script.into() });
    block.txdata[0].input[0].witness = Witness::from_slice(&[reserved]);
    block.header.merkle_root = block.compute_merkle_root().unwrap();
    assert!(block.check_witness_commitment());
}

async fn broadcast(client: &Client, tx: &Arc<Transaction>) -> Result<(), Failure> {
    let Reply::Broadcast { outcome, .. } = client.serve(Request::Broadcast(tx.clone())).await else {
        panic!()
    };
    outcome
}

async fn fetch(client: &Client, height: u32, parent: Option<BlockHash>) -> Fetched {
    let request = Request::Block { height: BasaltHeight(height), parent, was_refused: false };
    let Reply::Block(fetched) = client.serve(request).await else { panic!() };
    fetched
}

async fn block(client: &Client, height: u32, parent: Option<BlockHash>) -> Arc<BasaltBlock> {
    let Fetched::Block { block, .. } = fetch(client, height, parent).await else {
        panic!("no block {height}")
    };
    block
}

#[tokio::test]
async fn it_follows_the_chain_through_a_reorg() {
    let directory = tempfile::tempdir().unwrap();
    let (controls, client, coins) = start(&directory).await;
    let funded = block(&client, 2, None).await;
    assert!(funded.transactions.iter().any(|tx| tx.txid == coins[0].txid));
    assert!(
        matches!(fetch(&client, 3, Some(funded.hash)).await, Fetched::NoneYet { tip, .. } if tip == funded.hash)
    );

    let branch = controls.reorg(1).await.unwrap();
    let next = block(&client, 3, Some(funded.hash)).await;
    assert_eq!([next.parent, next.hash], branch[..]);
}

#[tokio::test]
async fn blocks_that_were_read_ahead_come_in_order_and_hide_no_reorg() {
    let directory = tempfile::tempdir().unwrap();
    let (controls, client, _) = start(&directory).await;
    controls.mine(300).await.unwrap();
    let mut hashes = vec![block(&client, 0, None).await.hash];
    let mut follow_up_to = async |height| {
        while hashes.len() <= height {
            let next = block(&client, hashes.len() as u32, None).await;
            if hashes.last() == Some(&next.parent) { hashes.push(next.hash) } else { _ = hashes.pop() }
        }
        hashes.clone()
    };
    let before = follow_up_to(160).await;
    // A rescan asks out of turn.
    assert_eq!(block(&client, 5, None).await.hash, before[5]);
    follow_up_to(210).await;

    let branch = controls.reorg(100).await.unwrap();

    assert_eq!(follow_up_to(303).await[203..], branch[..]);
}

#[tokio::test]
async fn a_stale_block_shows_a_burial_only_if_the_server_once_connected_it() {
    let directory = tempfile::tempdir().unwrap();
    let (controls, client, _) = start(&directory).await;
    let stale = block(&client, 2, None).await.hash;
    controls.reorg(1).await.unwrap();
    let Reply::ConnectedBlock(Ok(block)) = client.serve(Request::ConnectedBlock(stale)).await else {
        panic!()
    };
    assert_eq!(block.block_hash(), stale);

    // This is what Core answers for a block that it only stored.
    let answer = async move |call: String| match call.contains("getblockstats") {
        true => json!([{"id": 0, "error": {"code": -1, "message": "Undo data not available"}}]).to_string(),
        false => json!([{"id": 0, "result": bitcoin::consensus::encode::serialize_hex(&*block)}]).to_string(),
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://{}", listener.local_addr().unwrap()), None).unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    assert!(matches!(client.serve(Request::StaleBlock(stale)).await, Reply::StaleBlock(Ok(_))));
    assert!(matches!(
        client.serve(Request::ConnectedBlock(stale)).await,
        Reply::ConnectedBlock(Err(Failure::Gone))
    ));
}

#[tokio::test]
async fn a_basalt_that_offers_nothing_but_the_rpc_can_be_followed() {
    let directory = tempfile::tempdir().unwrap();
    let config = Config { data_dir: directory.path().into(), ..Config::default() };
    let server = Server::bind(config).await.unwrap();
    let url = format!("http://{}", server.address());
    tokio::spawn(server.serve());
    let expected = block(&Client::new(&url, None).unwrap(), 1, None).await;

    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let forward =
        |call: String| async move { http.post(url).body(call).send().await.unwrap().text().await.unwrap() };
    let door = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://{}", door.local_addr().unwrap()), None).unwrap();
    tokio::spawn(
        axum::serve(door, axum::Router::new().route("/", axum::routing::post(forward))).into_future(),
    );
    assert_eq!(block(&client, 1, None).await, expected);
}

#[tokio::test]
async fn a_mempool_snapshot_finds_the_payout_with_its_descendants_and_the_sweeps() {
    let directory = tempfile::tempdir().unwrap();
    let (_, client, [baton, swept, untouched]) = start(&directory).await;
    let first = spend(baton, COIN - FEE);
    let second = spend(OutPoint::new(first.compute_txid(), 0), COIN - 3 * FEE);
    for tx in [&first, &second, &spend(swept, COIN - 5 * FEE)] {
        broadcast(&client, tx).await.unwrap();
    }

    let snapshot = client.snapshot(baton, &[swept, untouched]).await.unwrap();
    let size = first.vsize() as u64;
    let payout = snapshot.payout.as_ref().unwrap();
    assert_eq!(payout.tx.txid, first.compute_txid());
    assert_eq!(payout.own, PackageStats { count: 1, size: VBytes(size), fee: Sats(FEE) });
    assert_eq!(
        payout.with_descendants,
        PackageStats { count: 2, size: VBytes(2 * size), fee: Sats(3 * FEE) }
    );
    let sweeps: Vec<_> =
        snapshot.sweeps.iter().map(|sweep| (sweep.coins.clone(), sweep.with_descendants.fee)).collect();
    assert_eq!(sweeps, [(vec![swept], Sats(5 * FEE))]);
    assert_eq!(client.snapshot(baton, &[swept, untouched]).await.unwrap(), snapshot);
}

#[tokio::test]
async fn a_broadcast_may_be_repeated_and_a_refusal_gives_basalts_reason() {
    let directory = tempfile::tempdir().unwrap();
    let (controls, client, [coin, ..]) = start(&directory).await;
    let tx = spend(coin, COIN - 2 * FEE);
    for _ in 0..2 {
        assert_eq!(broadcast(&client, &tx).await, Ok(()));
    }
    let refusal = broadcast(&client, &spend(coin, COIN - FEE)).await.unwrap_err();
    assert!(refusal.to_string().contains("insufficient fee"));
    assert_eq!(refusal.ground(), Some(Ground::Fee));

    controls.mine(1).await.unwrap();
    assert_eq!(broadcast(&client, &tx).await, Ok(()));
    assert_eq!(broadcast(&client, &spend(coin, COIN - FEE)).await.unwrap_err().ground(), Some(Ground::Spent));
}

#[tokio::test]
async fn an_outage_is_an_answer_that_does_not_give_away_the_password() {
    let client = Client::new("http://operator:hunter2@127.0.0.1:1", None).unwrap();

    assert!(matches!(fetch(&client, 1, None).await, Fetched::Failed(_)));
    let outcome = broadcast(&client, &spend(OutPoint::null(), 1)).await;
    assert!(matches!(outcome, Err(Failure::Unavailable(why)) if !why.contains("hunter2")));
}

#[tokio::test]
async fn an_announcement_of_an_output_number_that_core_refuses_does_not_hide_the_deposits_beside_it() {
    let answer = async |axum::Json(calls): axum::Json<Vec<serde_json::Value>>| {
        let answer = |call: &serde_json::Value| match call["params"][1] == u32::MAX {
            true => json!({"id": call["id"], "error": {"code": -1, "message": "JSON integer out of range"}}),
            false => json!({"id": call["id"], "result": {
                "bestblock": "11".repeat(32), "confirmations": 1, "value": 1.0, "scriptPubKey": {"hex": "51"},
            }}),
        };
        axum::Json(Vec::from_iter(calls.iter().map(answer)))
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://{}", listener.local_addr().unwrap()), None).unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());

    let outpoints = Vec::from([u32::MAX, 0].map(|vout| OutPoint { vout, ..OutPoint::null() }));
    assert!(
        matches!(client.serve(Request::Outputs(outpoints)).await, Reply::Outputs { unspent, failed } if unspent.len() == 1 && failed.is_empty())
    );
}

#[tokio::test]
async fn a_server_that_says_it_is_still_syncing_confirms_no_tip() {
    for (initial, headers, confirms) in [(false, 5, true), (true, 5, false), (false, 9, false)] {
        let tip = "11".repeat(32);
        let answers = serde_json::json!([
            {"id": 0, "result": {"bestblockhash": tip, "blocks": 5, "headers": headers, "initialblockdownload": initial}},
            {"id": 1, "error": {"code": -8, "message": "Block height out of range"}},
        ]);
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = Client::new(&format!("http://{}", listener.local_addr().unwrap()), None).unwrap();
        let server = axum::Router::new().fallback(async move || answers.to_string());
        tokio::spawn(axum::serve(listener, server).into_future());

        let fetched = client.block_at(BasaltHeight(6)).await;
        assert!(matches!((confirms, fetched), (true, Ok(None)) | (false, Err(Error::Syncing(_)))));
    }
}
