//! The client against the states that Bitcoin Core can be in.

use std::sync::atomic::{AtomicUsize, Ordering};

use basalt::control::Condition;
use basalt::{Rate, Rules};
use chain::Params;

use super::*;

#[tokio::test]
async fn a_server_that_cannot_be_followed_is_refused_with_the_cause_and_followed_once_it_is_well() {
    let directory = tempfile::tempdir().unwrap();
    let (controls, client, _) = start(&directory).await;
    for (condition, cause) in [
        (Condition::Version(29), "Core 30 or later"),
        (Condition::WarmingUp, "warming up"),
        (Condition::FullQueue, "work queue"),
        (Condition::WrongPassword, "password"),
        (Condition::PrunedBelow(2), "pruned"),
    ] {
        controls.play(condition.clone()).await.unwrap();
        assert!(matches!(fetch(&client, 1, None).await, Fetched::Failed(_)), "{condition:?}");
        let trouble = client.trouble(Need::Blocks).unwrap();
        assert!(trouble.contains(cause), "{trouble}");
    }
    controls.play(Condition::Healthy).await.unwrap();
    block(&client, 1, None).await;
    assert_eq!((client.trouble(Need::Blocks), client.trouble(Need::Settings)), (None, None));
}

#[tokio::test]
async fn a_call_that_an_old_server_lacks_is_blamed_on_its_version() {
    let directory = tempfile::tempdir().unwrap();
    let (controls, client, coins) = start(&directory).await;
    controls.play(Condition::Version(23)).await.unwrap();

    assert!(client.spenders(&coins).await.unwrap_err().to_string().contains("Core 30 or later"));
}

#[tokio::test]
async fn a_queue_that_is_full_for_a_moment_hides_no_deposit() {
    let calls = Arc::new(AtomicUsize::new(0));
    let answer = move || async move {
        let output = json!({"bestblock": "11".repeat(32), "confirmations": 1, "value": 1.0, "scriptPubKey": {"hex": "51"}});
        match calls.fetch_add(1, Ordering::Relaxed) {
            0 => Err(axum::http::StatusCode::SERVICE_UNAVAILABLE),
            _ => Ok(axum::Json(json!([{"id": 0, "result": output}]))),
        }
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://{}", listener.local_addr().unwrap()), None).unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());

    let reply = client.serve(Request::Outputs(vec![OutPoint { vout: 0, ..OutPoint::null() }])).await;
    assert!(matches!(reply, Reply::Outputs { unspent, failed } if unspent.len() == 1 && failed.is_empty()));
}

#[tokio::test]
async fn a_node_that_prunes_minds_a_pruned_server_only_if_that_keeps_too_few_blocks() {
    let directory = tempfile::tempdir().unwrap();
    let config = Config { data_dir: directory.path().into(), credential: "test".into(), ..Config::default() };
    let server = Server::bind(config).await.unwrap();
    let (address, control) =
        (server.address(), basalt::control::Client::new(server.address(), "test").unwrap());
    tokio::spawn(server.serve());
    control.mine(10).await.unwrap();
    let tip: u32 = control.rpc("getblockcount", serde_json::json!([])).await.unwrap();
    control.play(Condition::PrunedBelow(tip - 6)).await.unwrap();

    for (needed, is_enough) in [(6, true), (7, false)] {
        let client =
            Client::of(&Settings::one(format!("http://{address}"), None), Network::default(), 0).unwrap();
        client.need_only(needed);
        block(&client, tip, None).await;
        assert_eq!(client.trouble(Need::Settings).is_none(), is_enough, "{needed} of {tip}");
    }
}

#[tokio::test]
async fn a_server_whose_settings_will_fail_later_is_followed_and_the_setting_is_named() {
    let usual = Rules::default;
    for (rules, condition, setting) in [
        (usual(), Condition::PrunedBelow(0), "`prune=0`"),
        (Rules { max_op_return_bytes: 83, ..usual() }, Condition::Healthy, "`datacarriersize`"),
        (
            Rules { incremental_rate: Rate::from_sat_per_vb(1), ..usual() },
            Condition::Healthy,
            "`incrementalrelayfee`",
        ),
        (Rules { max_cluster_vbytes: 50_000, ..usual() }, Condition::Healthy, "`limitclustersize`"),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let config = Config {
            data_dir: directory.path().into(),
            credential: "test".into(),
            rules: rules.clone(),
            ..Config::default()
        };
        let server = Server::bind(config).await.unwrap();
        let address = server.address();
        tokio::spawn(server.serve());
        control::Client::new(address, "test").unwrap().play(condition).await.unwrap();

        let client = Client::connect(&address.to_string()).await.unwrap();
        block(&client, 0, None).await;
        assert!(client.trouble(Need::Settings).unwrap().contains(setting));

        // A test network may have chosen those limits itself.
        let params =
            Params { max_cluster_size: primitives::VBytes(rules.max_cluster_vbytes), ..Params::default() };
        let network = Network { params: params.clone(), ..Network::default() };
        let client = Client::of(&Settings::one(format!("http://{address}"), None), network, 0).unwrap();
        block(&client, 0, None).await;
        assert_eq!(client.trouble(Need::Settings).is_none(), params != Params::default());
    }
}

#[tokio::test]
async fn without_chunks_a_poor_parent_holds_its_child_back_and_no_child_lifts_its_parent() {
    let directory = tempfile::tempdir().unwrap();
    let (controls, client, coins) = start(&directory).await;
    for (coin, childs_fee) in std::iter::zip(coins, [FEE / 2, 5 * FEE]) {
        let parent = spend(coin, COIN - FEE);
        let between = OutPoint::new(parent.compute_txid(), 0);
        for tx in [parent, spend(between, COIN - FEE - childs_fee)] {
            broadcast(&client, &tx).await.unwrap();
        }
        controls.play(Condition::Healthy).await.unwrap();
        let mut with_chunks = client.snapshot(coin, &[between]).await.unwrap();

        controls.play(Condition::Version(30)).await.unwrap();
        block(&client, 1, None).await;
        // Core 30 does not show which other parents a child has to pay for.
        with_chunks.payout.iter_mut().for_each(|it| it.chunk_rate = it.own.rate());
        assert_eq!(client.snapshot(coin, &[between]).await.unwrap(), with_chunks);
    }
}
