//! An exchange that pays lists, signs with a cold key, and reconciles its books.

use primitives::Bech32Key;
use serde_json::{Value, json};

use crate::exchange::restart_with_index;
use crate::network::{Network, RECIPIENT};

async fn wallet(network: &Network, command: &str) -> Result<Value, api::Error> {
    let command = format!("wallet {}", command.replace('@', RECIPIENT));
    network.run(&Vec::from_iter(command.split(' '))).await
}

fn column(rows: &Value, field: &str) -> Value {
    rows.as_array().unwrap().iter().map(|row| row[field].clone()).collect()
}

#[tokio::test]
async fn a_statement_adds_up_to_the_balance_and_each_range_opens_where_the_one_before_it_closed() {
    let mut network = Network::running().await;
    restart_with_index(&mut network, "device-1", true);
    network.until("device-1", "it is ready", |status| status.reason.is_none()).await;
    wallet(&network, "new --key friend.key").await.unwrap();
    let [own, friend] = ["wallet", "friend"].map(|name| Bech32Key(network.key(name)));
    for command in [
        "deposit --faucet 1btc".into(),
        format!("transfer 2btc {friend} --wait"),
        format!("transfer 1btc {own} --key friend.key --reference =1+1 --wait"),
        format!("transfer 3btc {own} --wait"),
        "cancel --reference rent --wait".into(),
        "withdraw 4btc @ --reference order-1 --wait".into(),
    ] {
        wallet(&network, &command).await.unwrap();
    }

    for key in ["wallet.key", "friend.key"] {
        let balance =
            wallet(&network, &format!("balance --key {key}")).await.unwrap()["saved"]["balance"].take();
        assert_eq!(
            wallet(&network, &format!("statement --key {key}")).await.unwrap()["closing_balance"],
            balance
        );
    }
    let all = wallet(&network, "statement --from 2020-01-01 --to 2200-01-01").await.unwrap();
    let entries = &all["entries"];
    assert_eq!(
        column(entries, "kind"),
        json!(["opening", "deposit", "transfer", "transfer", "transfer", "cancel", "withdraw"])
    );
    assert_eq!(column(entries, "fee").as_array().unwrap()[2..6], [1_100, 0, 100, 100]);
    assert_eq!(
        column(entries, "amount").as_array().unwrap()[2..],
        [-200_000_000, 100_000_000, 0, 0, -400_000_000]
    );

    let middle =
        wallet(&network, &format!("statement --from {} --to {}", entries[2]["height"], entries[4]["height"]))
            .await
            .unwrap();
    assert_eq!(
        (&middle["opening_balance"], &middle["closing_balance"]),
        (&entries[1]["balance"], &entries[4]["balance"])
    );
    assert_eq!((&middle["complete"], &all["complete"]), (&json!(true), &json!(false)));
    let time = entries[3]["time"].as_str().unwrap().replace('Z', ".001Z");
    let [before, after] = [format!("statement --to {time}"), format!("statement --from {time}")];
    let (before, after) = (wallet(&network, &before).await.unwrap(), wallet(&network, &after).await.unwrap());
    assert!(
        before["closing_balance"] == after["opening_balance"]
            && after["opening_balance"] != all["closing_balance"]
    );
    let (_, csv) = network.output(network.command(&["wallet", "statement", "--csv"])).await;
    assert!(csv.contains(",transfer,'=1+1,,100000000,0,0,"), "{csv}");
}
