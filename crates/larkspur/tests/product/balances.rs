//! Proving a balance without trusting a node. The crates `audit` and `snapshot` test the forgeries.

use std::fs;

use api::SyncState;
use basalt::control::Condition;
use bitcoin::hex::DisplayHex;
use primitives::{Bech32Key, SecretKey};
use serde_json::{Value, json};

use crate::network::{EMERGENCY_DELAY, NODES, Network, Pace, repository, until};
use crate::proxy;

const BALANCE: u64 = 1_000_000_000;
const JOINER: &str = "producer-3";

async fn wallet(network: &Network, command: &str) -> Result<Value, api::Error> {
    network.run(&Vec::from_iter(["wallet"].into_iter().chain(command.split(' ')))).await
}

/// A node's answers with seven times the balance, and its proofs as `forge` leaves them.
async fn liar(network: &Network, forge: fn(&mut Value)) -> String {
    let lie = move |path: &str, _, answer: &mut Value| {
        if path.contains("/proof") {
            forge(answer);
        } else if path.starts_with("/v1/accounts/") {
            ["latest", "saved"].into_iter().for_each(|it| answer[it]["balance"] = json!(7 * BALANCE));
        }
    };
    proxy::start(network.operator_url("device-1"), lie).await
}

fn with_seven_times_the_balance(rows: &Value) -> Value {
    let [truth, lie] = [BALANCE, 7 * BALANCE].map(|it| it.to_le_bytes().to_lower_hex_string());
    assert!(rows.as_str().unwrap().contains(&truth));
    json!(rows.as_str().unwrap().replace(&truth, &lie))
}

#[tokio::test]
async fn a_balance_is_proved_from_genesis_and_one_block_and_no_node_can_prove_another() {
    let pace = Pace { epoch_blocks: 40, emergency_delay: EMERGENCY_DELAY, basalt_block_ms: 500 };
    let network = Network::founded_at(pace).await;
    // The books look a little way back from each election, and must stay clear of what will be pruned.
    network.basalt().mine(30).await.unwrap();
    let mut network = network.started().await;
    let proved = async |network: &Network, node: &str| {
        let shown = wallet(network, &format!("balance --genesis genesis.json --node {node}")).await;
        Some(shown.ok()?["proved"].take()).filter(|it| !it.is_null())
    };
    let honest =
        until("a balance is proved", async || proved(&network, &network.url("device-1")).await).await;
    assert_eq!([&honest["balance"], &honest["exists"]], [&json!(BALANCE), &json!(true)]);

    a_lying_node_gets_no_false_balance_proved(&network).await;
    the_headers_may_come_in_pages_as_in_an_emergency(&network).await;
    nothing_is_proved_from_a_genesis_that_the_node_has_chosen(&network).await;

    // Neither the node nor the wallet can now replay or walk from genesis.
    network.basalt().play(Condition::PrunedBelow(1)).await.unwrap();
    network.kill(JOINER);
    fs::remove_dir_all(network.path(JOINER)).unwrap();
    network.start(JOINER);
    network.until(JOINER, "it has joined", |it| it.sync_state == SyncState::Ready).await;
    assert!(network.read(&format!("{JOINER}.log")).contains("joined by snapshot"));
    let stranger = Bech32Key(SecretKey::from_seed(b"stranger").key());
    for order in ["--out own.json".into(), format!("{stranger} --out absent.json")] {
        let order = format!("prove-balance {order} --genesis genesis.json --node {}", network.url(JOINER));
        until("the joined node gives a proof", async || wallet(&network, &order).await.ok()).await;
    }

    NODES.into_iter().for_each(|node| network.kill(node));
    both_checkers_agree(&network, "own.json", Some(BALANCE)).await;
    both_checkers_agree(&network, "absent.json", None).await;
}

async fn the_headers_may_come_in_pages_as_in_an_emergency(network: &Network) {
    // The first answer is cut up, since a newer snapshot may come between two calls.
    let whole = std::sync::OnceLock::new();
    let halve = move |path: &str, _, answer: &mut Value| {
        if path.contains("/proof") && !path.contains("from=") {
            *answer = json!(api::Error::new(api::ErrorCode::NotReady, "too far back"));
        } else if path.contains("/proof") {
            *answer = whole.get_or_init(|| answer.clone()).clone();
            let headers = answer["headers"].as_array_mut().unwrap();
            let later = headers.split_off(1);
            if path.contains("from=0") { answer["next"] = json!(1) } else { *headers = later }
        }
    };
    let node = proxy::start(network.operator_url("device-1"), halve).await;
    let shown = wallet(network, &format!("balance --genesis genesis.json --node {node}")).await.unwrap();
    assert_eq!(shown["proved"]["balance"], BALANCE, "{shown}");

    let stuff = |path: &str, _, answer: &mut Value| {
        if path.contains("/proof") && !path.contains("from=") {
            *answer = json!(api::Error::new(api::ErrorCode::NotReady, "too far back"));
        } else if path.contains("/proof") {
            (answer["headers"], answer["next"]) = (json!([{"hex": "00".repeat(10_000)}]), json!(1));
        }
    };
    let node = proxy::start(network.operator_url("device-1"), stuff).await;
    let endless = wallet(network, &format!("balance --genesis genesis.json --node {node}")).await;
    assert!(endless.expect_err("it read on").message.contains("cannot be read"));
}

async fn nothing_is_proved_from_a_genesis_that_the_node_has_chosen(network: &Network) {
    let refusal = wallet(network, "prove-balance --out unchecked.json").await.unwrap_err();
    assert!(refusal.what_to_do.contains("--genesis"), "{refusal}");

    until("it has walked", async || wallet(network, "deposit --genesis genesis.json").await.ok()).await;
    let rename = |path: &str, _, answer: &mut Value| {
        if path.starts_with("/v1/genesis") {
            answer["name"] = json!("another");
        }
    };
    let liar = proxy::start(network.operator_url("device-1"), rename).await;
    let refusal =
        wallet(network, &format!("prove-balance --out false.json --node {liar}")).await.unwrap_err();
    assert!(refusal.message.contains("the node's genesis is not"), "{refusal}");
    until("the kept hash will do", async || wallet(network, "prove-balance --out kept.json").await.ok())
        .await;
}

async fn a_lying_node_gets_no_false_balance_proved(network: &Network) {
    let balance = async |node: &str| {
        network
            .output(network.command(&["wallet", "balance", "--genesis", "genesis.json", "--node", node]))
            .await
    };
    let (succeeds, text) = balance(&liar(network, |_| ()).await).await;
    assert!(succeeds && text.contains("70 BTC") && text.contains("on the node's word alone"), "{text}");
    assert!(
        text.contains("10 BTC") && text.contains("60 BTC") && text.contains("more than is proved"),
        "{text}"
    );

    let refuse = |answer: &mut Value| *answer = json!(api::Error::new(api::ErrorCode::NotFound, "no"));
    let (succeeds, text) = balance(&liar(network, refuse).await).await;
    assert!(succeeds && text.contains("none of this balance is proved"), "{text}");

    let forgeries: [fn(&mut Value); 4] = [
        |it| it["rows"]["hex"] = with_seven_times_the_balance(&it["rows"]["hex"]),
        |it| it["rows"]["hex"] = json!("00"),
        |it| it["headers"] = json!([]),
        |it| {
            let newest = it["headers"].as_array_mut().unwrap().last_mut().unwrap();
            newest["hex"] = json!(format!("{}{}", "07".repeat(32), &newest["hex"].as_str().unwrap()[64..]));
        },
    ];
    for forge in forgeries {
        let (succeeds, text) = balance(&liar(network, forge).await).await;
        assert!(!succeeds && text.contains("does not hold") && !text.contains("70 BTC"), "{text}");
    }

    // It only costs time if the node's steps are false or its waypoints are missing.
    let mislead = |path: &str, _, answer: &mut Value| {
        if path.contains("/walk") {
            answer["items"].as_array_mut().unwrap().insert(0, json!({"hex": "00"}));
        } else if path.contains("/proof") {
            answer["waypoints"] = json!([]);
        }
    };
    let (succeeds, text) = balance(&proxy::start(network.operator_url("device-1"), mislead).await).await;
    assert!(succeeds && text.contains("in the snapshot of") && !text.contains("warning"), "{text}");
}

/// The wallet and the independent reader take the file with its payout's block, and neither takes an earlier block or another balance.
async fn both_checkers_agree(network: &Network, file: &str, balance: Option<u64>) {
    let mut proof: Value = serde_json::from_str(&network.read(file)).unwrap();
    let height = proof["walk"].as_array().unwrap().last().unwrap()["height"].as_u64().unwrap();
    let hash_at =
        async |height| network.basalt().rpc::<String>("getblockhash", json!([height])).await.unwrap();
    let check = async |block: String| {
        let mut reader = network.program(repository(".venv/bin/python"));
        reader.env("PYTHONPATH", repository("testing")).args([
            "-B",
            "-m",
            "reader.balances",
            file,
            "genesis.json",
            &block,
        ]);
        let (is_taken, text) = network.output(reader).await;
        let order =
            format!("check-balance {file} --genesis genesis.json --block {block} --basalt no://server");
        match wallet(network, &order).await {
            Ok(ours) => {
                let theirs: Value = serde_json::from_str(&text).expect(&text);
                assert_eq!(ours["block"]["height"], theirs["height"]);
                ["exists", "balance", "nonce"].into_iter().for_each(|it| assert_eq!(ours[it], theirs[it]));
                Some(ours)
            }
            Err(error) => {
                assert!(
                    !is_taken && text.contains("ValueError") && error.message.contains("proves nothing"),
                    "{text} {error}"
                );
                None
            }
        }
    };

    let proven = check(hash_at(height).await).await.unwrap();
    assert_eq!(
        [&proven["exists"], &proven["balance"]],
        [&json!(balance.is_some()), &json!(balance.unwrap_or(0))]
    );
    assert_eq!(
        wallet(network, &format!("check-balance {file} --genesis genesis.json")).await.unwrap(),
        proven
    );
    assert_eq!(check(hash_at(height - 1).await).await, None);
    proof["rows"] = with_seven_times_the_balance(&proof["rows"]);
    network.write(file, &proof.to_string());
    assert_eq!(check(hash_at(height).await).await, None);
}

#[tokio::test]
async fn a_network_without_a_snapshot_shows_the_balance_and_says_that_nothing_is_proved() {
    let network = Network::released().await.started().await;

    let shown = wallet(&network, "balance --genesis genesis.json").await.unwrap();

    assert_eq!([&shown["latest"]["balance"], &shown["proved"]], [&json!(BALANCE), &Value::Null]);
    assert!(shown["unproved_because"].as_str().unwrap().contains("snapshot"), "{shown}");
    let refusal =
        wallet(&network, "prove-balance --genesis genesis.json --out proof.json").await.unwrap_err();
    assert_eq!(refusal.code, api::ErrorCode::NotFound);
}
