//! The shapes and errors that a client written for Bitcoin Core relies on.

use basalt::Rate;
use basalt::control::Client;
use basalt::server::Config;
use bitcoin::consensus::encode::serialize_hex;
use serde_json::{Value, json};

use crate::process::{Basalt, config, genesis_coin, output, spend};

#[tokio::test]
async fn a_payment_can_be_followed_from_the_mempool_into_a_block() {
    let dir = tempfile::tempdir().unwrap();
    let (basalt, coin) = (Basalt::start(&config(dir.path())), genesis_coin(&config(dir.path())));
    let (parent, parent_hex) = spend(coin, 99_000);
    let (child, child_hex) = spend(parent, 97_000);
    assert_eq!(basalt.call("testmempoolaccept", json!([[parent_hex]])).await[0]["allowed"], true);
    assert_eq!(basalt.call("getrawmempool", json!([])).await, json!([]));
    for (hex, coin) in [(&parent_hex, parent), (&child_hex, child), (&parent_hex, parent)] {
        assert_eq!(basalt.call("sendrawtransaction", json!([hex])).await, json!(coin.txid));
    }

    let entry = basalt.call("getmempoolentry", json!([parent.txid])).await;
    assert_eq!(
        entry["fees"],
        json!({"base": 1e-5, "modified": 1e-5, "ancestor": 1e-5, "descendant": 3e-5, "chunk": 3e-5})
    );
    assert_eq!([&entry["vsize"], &entry["descendantsize"]], [96, 192]);
    assert_eq!([&entry["depends"], &entry["spentby"]], [&json!([]), &json!([child.txid])]);
    assert_eq!(basalt.call("getmempoolcluster", json!([child.txid])).await["txcount"], 2);
    assert_eq!(basalt.call("getmempoolinfo", json!([])).await["bytes"], 192);
    let asked: Value = (0..8000).map(|vout| json!({"txid": coin.txid, "vout": vout})).collect();
    let spenders = basalt.call("gettxspendingprevout", json!([asked])).await;
    assert_eq!(spenders[0]["spendingtxid"], json!(parent.txid));
    assert_eq!(spenders[7999], asked[7999]);
    assert_eq!(basalt.call("gettxout", json!([coin.txid, 0])).await, Value::Null);
    assert_eq!(basalt.call("gettxout", json!([coin.txid, 0, false])).await["value"], 0.001);

    // Deep enough that the block is no longer in memory in any form.
    let hash = basalt.control.mine(120).await.unwrap()[0];
    let mined = basalt.call("getrawtransaction", json!([child.txid, true])).await;
    assert_eq!([&mined["hex"], &mined["blockhash"]], [&json!(child_hex), &json!(hash)]);
    assert_eq!(basalt.call("gettxout", json!([child.txid, 0])).await["confirmations"], 120);
    assert_eq!(basalt.call("getblock", json!([hash])).await["tx"][2], json!(child.txid));
    let block = basalt.rest_block(hash).await.unwrap();
    assert_eq!(basalt.call("getblock", json!([hash, 0])).await, serialize_hex(&block));
    assert_eq!(basalt.failure("sendrawtransaction", json!([child_hex])).await.0, -27);
    assert_eq!(basalt.failure("sendrawtransaction", json!([parent_hex])).await.0, -25);
}

#[tokio::test]
async fn bad_requests_get_cores_error_codes_and_change_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let (basalt, coin) = (Basalt::start(&config(dir.path())), genesis_coin(&config(dir.path())));
    let (pending, hex) = spend(coin, 99_000);
    basalt.call("sendrawtransaction", json!([hex])).await;
    let state = async || {
        [basalt.call("getblockchaininfo", json!([])).await, basalt.call("getrawmempool", json!([true])).await]
    };
    let before = state().await;

    let unknown = "00".repeat(32);
    for (method, params, code) in [
        ("stop", json!([]), -32601),
        ("getblockhash", json!([]), -1),
        ("getblockhash", json!(["one"]), -3),
        ("getblockhash", json!([-1]), -8),
        ("getblockhash", json!([99]), -8),
        ("getblock", json!(["xyz"]), -8),
        ("getblock", json!([unknown]), -5),
        ("getblockheader", json!([unknown]), -5),
        ("getrawtransaction", json!([unknown]), -5),
        ("getmempoolentry", json!([unknown]), -5),
        ("estimatesmartfee", json!([0]), -8),
        ("sendrawtransaction", json!(["02000000ffffffffffffffffff"]), -22),
        ("sendrawtransaction", json!([format!("{hex}00")]), -22),
        ("sendrawtransaction", json!([spend(coin, 50_000).1, 0.0001]), -25),
        ("sendrawtransaction", json!([spend(coin, 100_001).1]), -26),
    ] {
        assert_eq!(basalt.failure(method, params.clone()).await.0, code, "{method} {params}");
    }
    let (_, message) = basalt.failure("sendrawtransaction", json!([spend(coin, 98_999).1])).await;
    assert!(message.starts_with("insufficient fee, rejecting replacement"), "{message}");
    assert_eq!(basalt.post("{").await.1["error"]["code"], -32700);
    assert_eq!(basalt.post("7").await.0, 400);
    assert!(basalt.rest_block(unknown.parse().unwrap()).await.is_none());
    assert!(basalt.control.reorg(u32::MAX).await.is_err());
    assert!(basalt.control.faucet(vec![output(1)], None).await.is_err());

    let stranger = Client::new(basalt.address, "guess").unwrap();
    assert!(stranger.mine(1).await.is_err());
    assert!(stranger.faucet(vec![output(1000)], None).await.is_err());
    assert_eq!(state().await, before);
    assert_eq!(basalt.call("getrawmempool", json!([])).await, json!([pending.txid]));
}

#[tokio::test]
async fn both_dialects_and_batches_are_framed_as_core_frames_them() {
    let dir = tempfile::tempdir().unwrap();
    let basalt = Basalt::start(&config(dir.path()));
    let (legacy, modern) =
        (json!({"id": 1, "method": "getblockcount"}), json!({"jsonrpc": "2.0", "id": "b", "method": "x"}));
    let notification = json!({"jsonrpc": "2.0", "method": "getblockcount"});
    let legacy_reply = json!({"id": 1, "result": 1, "error": null});
    let modern_reply =
        json!({"jsonrpc": "2.0", "id": "b", "error": {"code": -32601, "message": "Method not found"}});

    assert_eq!(basalt.post(&legacy).await, (200, legacy_reply.clone()));
    assert_eq!(basalt.post(json!({"id": 1, "method": "x"})).await.0, 404);
    assert_eq!(basalt.post(&modern).await, (200, modern_reply.clone()));
    assert_eq!(basalt.post(&notification).await.0, 204);
    assert_eq!(
        basalt.post(json!([legacy, notification, modern])).await,
        (200, json!([legacy_reply, modern_reply]))
    );
}

#[tokio::test]
async fn a_wait_ends_with_a_new_block_a_missed_block_or_its_timeout() {
    let dir = tempfile::tempdir().unwrap();
    let basalt =
        Basalt::start(&Config { block_interval_ms: Some(5), start_paused: true, ..config(dir.path()) });
    let start = basalt.call("waitfornewblock", json!([200])).await;
    assert_eq!(start["height"], 1);

    let (woken, mined) =
        tokio::join!(basalt.call("waitfornewblock", json!([0, start["hash"]])), basalt.control.mine(1));
    assert_eq!(woken, json!({"hash": mined.unwrap()[0], "height": 2}));
    assert_eq!(basalt.call("waitfornewblock", json!([0, start["hash"]])).await, woken);

    basalt.control.resume().await.unwrap();
    assert!(basalt.call("waitforblockheight", json!([10])).await["height"].as_u64() >= Some(10));
    basalt.control.pause().await.unwrap();
    let paused_at = basalt.call("getbestblockhash", json!([])).await;
    assert_eq!(basalt.call("waitfornewblock", json!([200])).await["hash"], paused_at);
}

#[tokio::test]
async fn a_payment_below_the_market_waits_until_the_market_falls() {
    let dir = tempfile::tempdir().unwrap();
    let basalt = Basalt::start(&config(dir.path()));
    basalt.control.set_market_rate(Rate::from_sat_per_vb(20)).await.unwrap();
    assert_eq!(basalt.call("estimatesmartfee", json!([1])).await, json!({"feerate": 0.0002, "blocks": 1}));
    let cheap = basalt.control.faucet(vec![output(1000)], Some(Rate::from_sat_per_vb(19))).await.unwrap();
    basalt.control.faucet(vec![output(1000)], None).await.unwrap();
    basalt.control.mine(1).await.unwrap();
    assert_eq!(basalt.call("getrawmempool", json!([])).await, json!([cheap]));

    basalt.control.set_market_rate(Rate::from_sat_per_vb(19)).await.unwrap();
    basalt.control.mine(1).await.unwrap();
    assert_eq!(basalt.call("getrawmempool", json!([])).await, json!([]));
}

#[tokio::test]
async fn each_numbered_client_has_its_own_estimate_and_at_first_sees_only_its_own_transactions() {
    let dir = tempfile::tempdir().unwrap();
    let divergence = basalt::Divergence { estimate_spread: 0.5, mempool_lag_ms: 1 << 40 };
    let basalt = Basalt::start(&Config { divergence, ..config(dir.path()) });
    let (coin, hex) = spend(genesis_coin(&config(dir.path())), 99_000);

    basalt.call_as(1, "sendrawtransaction", json!([hex])).await;

    assert_eq!(basalt.call_as(1, "getrawmempool", json!([])).await, json!([coin.txid]));
    assert_eq!(basalt.call_as(2, "getrawmempool", json!([])).await, json!([]));
    assert_eq!(basalt.call("getrawmempool", json!([])).await, json!([coin.txid]));
    let estimate = async |client| basalt.call_as(client, "estimatesmartfee", json!([1])).await;
    assert_ne!(estimate(1).await, estimate(2).await);
}

#[tokio::test]
async fn a_coinbase_is_shown_as_one_and_matures_across_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let basalt = Basalt::start(&config(dir.path()));
    let payment = basalt.control.pay_by_coinbase(vec![output(100_000)]).await.unwrap();
    let block = basalt.rest_block(basalt.control.mine(99).await.unwrap()[0]).await.unwrap();
    let coin = bitcoin::OutPoint::new(block.txdata[0].compute_txid(), payment.vout);
    drop(basalt);

    let (basalt, (_, hex)) = (Basalt::start(&config(dir.path())), spend(coin, 99_000));
    for (coin, is_coinbase) in [(coin, true), (genesis_coin(&config(dir.path())), false)] {
        assert_eq!(basalt.call("gettxout", json!([coin.txid, coin.vout])).await["coinbase"], is_coinbase);
    }
    let refusal = "bad-txns-premature-spend-of-coinbase, tried to spend coinbase at depth 99";
    assert_eq!(basalt.failure("sendrawtransaction", json!([hex])).await, (-26, refusal.into()));
    basalt.control.mine(1).await.unwrap();
    basalt.call("sendrawtransaction", json!([hex])).await;
}
