//! Bitcoin Core without `-txindex` finds a mined transaction only if it is told the block.

use serde_json::Value;

use super::*;

/// A client whose calls reach `basalt`, unless they need an index. To it, the first `spent` outputs of each transaction are spent.
async fn client_without_an_index(basalt: control::Client, spent: u64) -> Client {
    let answer = async move |request: String| {
        let mut answers = Vec::new();
        for call in serde_json::from_str::<Vec<Value>>(&request).unwrap() {
            let (method, params) = (call["method"].as_str().unwrap(), &call["params"]);
            let mut is_found = true;
            if method == "getrawtransaction" {
                let tx: Value = basalt.rpc(method, json!([params[0], 1])).await.unwrap();
                is_found = tx["blockhash"] == params[2];
            }
            answers.push(if method == "gettxout" && params[1].as_u64() < Some(spent) {
                json!({"id": call["id"], "result": null})
            } else if is_found {
                json!({"id": call["id"], "result": basalt.rpc::<Value>(method, params.clone()).await.unwrap()})
            } else {
                json!({"id": call["id"], "error": {"code": -5, "message": "No such transaction"}})
            });
        }
        json!(answers).to_string()
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(&format!("http://{}", listener.local_addr().unwrap()), None).unwrap();
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    client
}

#[tokio::test]
async fn every_output_of_a_long_transaction_is_found_without_an_index() {
    let directory = tempfile::tempdir().unwrap();
    let (controls, _, _) = start(&directory).await;
    let txid = controls.faucet(vec![output(COIN); 300], None).await.unwrap();
    controls.mine(3).await.unwrap();
    let client = client_without_an_index(controls, 0).await;

    for (vout, count) in [(None, 300), (Some(250), 1)] {
        let outputs = client.outputs(txid, vout).await.unwrap();
        assert_eq!(outputs.iter().filter(|it| it.1 == output(COIN)).count(), count);
    }
}

#[tokio::test]
async fn so_is_its_last_output_after_all_the_others_are_spent() {
    let directory = tempfile::tempdir().unwrap();
    let (controls, _, _) = start(&directory).await;
    let txid = controls.faucet(vec![output(COIN); 300], None).await.unwrap();
    controls.mine(3).await.unwrap();

    let outputs = client_without_an_index(controls, 299).await.outputs(txid, None).await.unwrap();

    assert!(outputs.contains(&(OutPoint::new(txid, 299), output(COIN))));
}

#[tokio::test]
async fn a_pruned_server_gives_the_unspent_outputs_of_an_old_transaction() {
    let directory = tempfile::tempdir().unwrap();
    let (controls, client, [spent, unspent @ ..]) = start(&directory).await;
    broadcast(&client, &spend(spent, COIN - FEE)).await.unwrap();
    controls.mine(2).await.unwrap();
    controls.play(basalt::control::Condition::PrunedBelow(3)).await.unwrap();

    let outputs = client.outputs(spent.txid, None).await.unwrap();

    assert_eq!(Vec::from_iter(outputs.iter().filter(|it| it.1 == output(COIN)).map(|it| it.0)), unspent);
    assert!(matches!(fetch(&client, 2, None).await, Fetched::Failed(Failure::Gone)));
}
