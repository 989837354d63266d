//! Servers that give their blocks, and fail or surprise the client in some other call.

use std::sync::atomic::AtomicUsize;
use std::time::{Duration, Instant};

use axum::http::{Method, StatusCode};
use basalt::control::Condition;
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::failover::Fleet;
use super::*;
use crate::rpc::METHODS;

fn without(method: &str) -> Condition {
    Condition::Whitelist(METHODS.into_iter().filter(|&it| it != method).map(String::from).collect())
}

/// Has the client survey its servers, and gives three coins that anyone can spend at each of the network's.
async fn fund(fleet: &Fleet) -> [OutPoint; 3] {
    let txid = block(&fleet.client, 0, None).await.transactions[0].txid;
    [0, 1, 2].map(|vout| OutPoint::new(txid, vout))
}

/// Whether each kind of request but that for the next block is served.
async fn serves(client: &Client, coins: [OutPoint; 3], hash: BlockHash) -> [bool; 8] {
    let ask = async |request| match client.serve(request).await {
        Reply::Mempool(snapshot) => snapshot.is_ok(),
        Reply::Outputs { unspent, failed } => unspent.len() == 1 && failed.is_empty(),
        Reply::OldBlock(block) | Reply::BlockToKeep(block) => block.is_ok(),
        Reply::Witnesses(witnesses) => witnesses.is_ok(),
        Reply::StaleBlock(block) | Reply::ConnectedBlock(block) => block.is_ok(),
        Reply::Broadcast { outcome, .. } => outcome.is_ok(),
        Reply::Block(_) => unreachable!(),
    };
    [
        ask(Request::Broadcast(spend(coins[0], COIN - FEE))).await,
        ask(Request::Mempool { baton: coins[0], coins: vec![coins[1]] }).await,
        ask(Request::Outputs(vec![coins[1]])).await,
        ask(Request::OldBlock(hash)).await,
        ask(Request::Witnesses(BasaltHeight(0))).await,
        ask(Request::StaleBlock(hash)).await,
        ask(Request::ConnectedBlock(hash)).await,
        client.in_mempool(coins[0].txid).await.is_ok() && client.outputs(coins[1].txid, None).await.is_ok(),
    ]
}

/// A client of `real` behind a proxy, which may `edit` each call's answer, and answers a GET with `page`.
async fn behind_a_proxy(
    real: &control::Client,
    page: &'static str,
    edit: impl Fn(&Value, &mut Value) + Clone + Send + Sync + 'static,
) -> Client {
    let (url, http) =
        (format!("http://{}", real.address()), reqwest::Client::builder().no_proxy().build().unwrap());
    let forward = async move |method: Method, body: String| {
        if method == Method::GET {
            return (StatusCode::OK, page.repeat(20));
        }
        let calls: Vec<Value> = serde_json::from_str(&body).unwrap();
        let mut answers: Vec<Value> = http.post(url).body(body).send().await.unwrap().json().await.unwrap();
        calls.iter().zip(&mut answers).for_each(|(call, answer)| edit(call, answer));
        (StatusCode::OK, json!(answers).to_string())
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://{}", listener.local_addr().unwrap()), None).unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(forward)).into_future());
    client
}

#[tokio::test]
async fn the_next_server_answers_whatever_the_first_one_fails() {
    let methods = [
        "sendrawtransaction",
        "gettxspendingprevout",
        "gettxout",
        "getblock",
        "getblockstats",
        "getbestblockhash",
    ];
    for condition in methods.map(without).into_iter().chain([Condition::MissingBelow(1)]) {
        let fleet = Fleet::of(&[1, 1]).await;
        let (coins, hash) = (fund(&fleet).await, block(&fleet.client, 0, None).await.hash);
        fleet.controls[0].play(condition.clone()).await.unwrap();
        assert_eq!(serves(&fleet.client, coins, hash).await, [true; 8], "{condition:?}");
    }
}

#[tokio::test]
async fn a_server_that_refuses_broadcasts_is_left() {
    let fleet = Fleet::of(&[1, 1]).await;
    let [coin, ..] = fund(&fleet).await;
    fleet.controls[0].play(without("sendrawtransaction")).await.unwrap();
    broadcast(&fleet.client, &spend(coin, COIN - FEE)).await.unwrap();
    fleet.until_it_uses(1).await;
}

#[tokio::test]
async fn neither_another_network_nor_a_server_that_is_behind_says_what_is_unspent() {
    let fleet = Fleet::of(&[1, 2, 1]).await;
    fleet.controls[0].mine(1).await.unwrap();
    let [coin, ..] = fund(&fleet).await;
    fleet.controls[1].mine(5).await.unwrap();
    fleet.controls[0].play(without("gettxout")).await.unwrap();

    let reply = fleet.client.serve(Request::Outputs(vec![coin])).await;
    assert!(matches!(reply, Reply::Outputs { unspent, failed } if unspent.is_empty() && failed == [coin]));
}

#[tokio::test]
async fn a_need_that_keeps_failing_is_named_until_it_is_met_and_a_rejection_or_an_unknown_block_is_not() {
    let directory = tempfile::tempdir().unwrap();
    let (controls, client, [coin, ..]) = start(&directory).await;
    controls.play(without("gettxout")).await.unwrap();
    let unknown = "11".repeat(32).parse().unwrap();
    let began = Instant::now();
    while client.lasting_failure().is_none() {
        assert!(began.elapsed() < Duration::from_secs(120), "the failure is never named");
        broadcast(&client, &spend(coin, 2 * COIN)).await.unwrap_err();
        for request in
            [Request::StaleBlock(unknown), Request::ConnectedBlock(unknown), Request::Outputs(vec![coin])]
        {
            client.serve(request).await;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let failure = client.lasting_failure().unwrap();
    assert!(failure.contains("look up deposits") && failure.contains("rpcwhitelist"), "{failure}");

    controls.play(Condition::Healthy).await.unwrap();
    client.serve(Request::Outputs(vec![coin])).await;
    assert_eq!(client.lasting_failure(), None);
}

#[tokio::test]
async fn a_spender_index_shows_no_mined_spend_as_pending_and_mixes_up_no_coins() {
    let directory = tempfile::tempdir().unwrap();
    let (controls, client, [baton, swept, pending]) = start(&directory).await;
    controls.play(Condition::SpenderIndex).await.unwrap();
    for coin in [baton, swept] {
        broadcast(&client, &spend(coin, COIN - FEE)).await.unwrap();
    }
    controls.mine(1).await.unwrap();
    let sweep = spend(pending, COIN - FEE);
    broadcast(&client, &sweep).await.unwrap();

    let snapshot = client.snapshot(baton, &[swept, pending]).await.unwrap();
    assert_eq!((snapshot.payout, snapshot.sweeps.len()), (None, 1));
    assert_eq!(client.spenders(&[swept, pending]).await.unwrap(), [None, Some(sweep.compute_txid())]);
}

#[tokio::test]
async fn a_child_with_a_negative_modified_fee_does_not_hide_the_payout() {
    let directory = tempfile::tempdir().unwrap();
    let (controls, client, [baton, ..]) = start(&directory).await;
    let payout = spend(baton, COIN - FEE);
    let child = spend(OutPoint::new(payout.compute_txid(), 0), COIN - 2 * FEE);
    for tx in [&payout, &child] {
        broadcast(&client, tx).await.unwrap();
    }
    controls.play(Condition::HeldBack(child.compute_txid())).await.unwrap();

    let pending = client.snapshot(baton, &[]).await.unwrap().payout.unwrap();
    assert_eq!((pending.own.fee, pending.with_descendants.fee), (Sats(FEE), Sats::ZERO));
}

#[tokio::test]
async fn one_bad_entry_of_a_batch_fails_only_itself() {
    let directory = tempfile::tempdir().unwrap();
    let (controls, real, coins) = start(&directory).await;
    let sweeps = coins.map(|coin| spend(coin, COIN - FEE));
    for sweep in &sweeps {
        broadcast(&real, sweep).await.unwrap();
    }
    let [gone, garbled, sound] = sweeps.map(|it| it.compute_txid());
    let edit = move |call: &Value, answer: &mut Value| {
        if call["params"][0] == json!(gone) {
            answer["error"] = json!({"code": -5, "message": "Transaction not in mempool"});
        } else if call["params"][0] == json!(garbled)
            || (call["method"] == "gettxout" && call["params"][1] == 1)
        {
            answer["result"] = json!("garbled");
        }
    };
    let client = behind_a_proxy(&controls, "", edit).await;

    let snapshot = client.snapshot(OutPoint::null(), &coins).await.unwrap();
    let mut found = Vec::from_iter(snapshot.sweeps.iter().map(|it| (it.with_descendants.fee, it.txid)));
    found.sort();
    assert_eq!(found, [(Sats::ZERO, garbled), (Sats(FEE), sound)]);
    let reply = client.serve(Request::Outputs(coins.into())).await;
    assert!(
        matches!(reply, Reply::Outputs { unspent, failed } if unspent.len() == 2 && failed == [coins[1]])
    );
}

#[tokio::test]
async fn a_payout_that_is_replaced_between_two_calls_is_no_failure_unless_that_always_happens() {
    let directory = tempfile::tempdir().unwrap();
    let (controls, real, [baton, ..]) = start(&directory).await;
    broadcast(&real, &spend(baton, COIN - FEE)).await.unwrap();
    for (failures, is_found) in [(1, true), (usize::MAX, false)] {
        let calls = Arc::new(AtomicUsize::new(0));
        let edit = move |call: &Value, answer: &mut Value| {
            if call["method"] == "getmempoolentry" && calls.fetch_add(1, Ordering::Relaxed) < failures {
                answer["error"] = json!({"code": -5, "message": "Transaction not in mempool"});
            }
        };
        let client = behind_a_proxy(&controls, "", edit).await;
        assert_eq!(client.snapshot(baton, &[]).await.is_ok(), is_found);
        assert_eq!(client.trouble(Need::Mempool).is_none(), is_found);
    }
}

#[tokio::test]
async fn a_block_comes_over_the_rpc_if_a_proxy_answers_rest_with_something_else() {
    let directory = tempfile::tempdir().unwrap();
    let (controls, real, _) = start(&directory).await;
    for page in ["", "<p>This port takes JSON-RPC by POST.</p>"] {
        let client = behind_a_proxy(&controls, page, |_, _| {}).await;
        assert_eq!(block(&client, 2, None).await, block(&real, 2, None).await);
    }
}

#[tokio::test]
async fn the_documented_whitelist_has_every_call_and_a_node_can_do_without_waiting() {
    let document =
        std::fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/basalt.md")).unwrap();
    let line = document.lines().find_map(|line| line.trim().strip_prefix("rpcwhitelist=larkspur:")).unwrap();
    assert_eq!(Vec::from_iter(line.split(',')), METHODS);

    for condition in [without(""), without("waitfornewblock")] {
        let directory = tempfile::tempdir().unwrap();
        let (controls, client, coins) = start(&directory).await;
        controls.play(condition).await.unwrap();
        let tip = block(&client, 2, None).await.hash;
        assert!(matches!(fetch(&client, 3, Some(tip)).await, Fetched::NoneYet { .. }));
        controls.mine(1).await.unwrap();
        assert_eq!(block(&client, 3, Some(tip)).await.parent, tip);
        assert_eq!(serves(&client, coins, tip).await, [true; 8]);
    }
}

/// Core closes a connection that has been idle for 30 s, and a command that was busy has not noticed.
#[tokio::test]
async fn a_call_is_made_again_if_the_server_closes_its_connection_without_an_answer() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://{}", listener.local_addr().unwrap()), None).unwrap();
    tokio::spawn(async move {
        let body = r#"[{"id": 0, "result": 7}]"#;
        while let Ok((mut connection, _)) = listener.accept().await {
            let answer = format!("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{body}", body.len());
            for answer in [answer.as_str(), ""] {
                while connection.read_u8().await.unwrap() != b'}' {}
                connection.read_u8().await.unwrap();
                connection.write_all(answer.as_bytes()).await.unwrap();
            }
        }
    });
    for _ in 0..3 {
        assert_eq!(client.height().await.unwrap(), BasaltHeight(7));
    }
}

#[tokio::test]
async fn two_calls_that_fail_far_apart_are_no_lasting_failure() {
    let directory = tempfile::tempdir().unwrap();
    let (controls, client, coins) = start(&directory).await;
    controls.play(without("gettxout")).await.unwrap();
    client.serve(Request::Outputs(coins.into())).await;
    tokio::time::sleep(crate::timeouts::BASALT_FAILURE_COUNTS).await;
    client.serve(Request::Outputs(coins.into())).await;
    assert!(client.trouble(Need::Lookups).is_some());
    assert_eq!(client.lasting_failure(), None);
}

#[tokio::test]
async fn a_clients_questions_never_make_the_node_unready() {
    let directory = tempfile::tempdir().unwrap();
    let (controls, client, coins) = start(&directory).await;
    controls.play(without("gettxout")).await.unwrap();
    for _ in 0..7 {
        client.unspent(&coins).await.unwrap_err();
        tokio::time::sleep(crate::timeouts::BASALT_FAILURE_COUNTS / 5).await;
    }
    assert_eq!(client.lasting_failure(), None);
}

#[tokio::test]
async fn a_poll_finds_the_end_of_a_chain_and_takes_few_steps_however_many_chains_strangers_make() {
    let directory = tempfile::tempdir().unwrap();
    let (controls, real, coins) = start(&directory).await;
    let chain_from = async |mut coin, len| {
        for link in 1..=len {
            let mut tx = (*spend(coin, FEE)).clone();
            tx.output.push(output(COIN - link * 2 * FEE));
            coin = OutPoint::new(tx.compute_txid(), 1);
            broadcast(&real, &Arc::new(tx)).await.unwrap();
        }
        coin.txid
    };
    let last = chain_from(coins[0], 3).await;
    let found = real.snapshot(OutPoint::null(), &coins).await.unwrap().sweeps.remove(0).last_behind;
    assert_eq!(found.unwrap().tx.txid, last);

    for &coin in &coins[1..] {
        chain_from(coin, 20).await;
    }
    let calls = Arc::new(AtomicUsize::new(0));
    let counted = calls.clone();
    let count = move |call: &Value, _: &mut Value| {
        counted.fetch_add(usize::from(call["method"] == "gettxspendingprevout"), Ordering::Relaxed);
    };
    let client = behind_a_proxy(&controls, "", count).await;

    assert_eq!(client.snapshot(OutPoint::null(), &coins).await.unwrap().sweeps.len(), 3);
    assert_eq!(calls.load(Ordering::Relaxed), 1 + crate::mempool::STEPS_ALONG_CHAINS as usize);
}
