//! Lists that a spreadsheet has saved again between two runs.

use primitives::Bech32Key;

use crate::lists::wallet;
use crate::network::{NODES, Network, RECIPIENT};
use crate::reruns::{restore_elsewhere, withdrawals_made};

/// Every row pays the same amount to the same address.
fn write_list(network: &Network, references: impl IntoIterator<Item = impl ToString>) {
    let rows =
        String::from_iter(references.into_iter().map(|it| format!("{},{RECIPIENT},10000\n", it.to_string())));
    network.write("list.csv", &format!("reference,address,amount (sat)\n{rows}"));
}

/// What `pay` and `prepare` both say of the list, on a machine that has nothing but the key.
async fn refusal(network: &Network) -> Vec<String> {
    let account = Bech32Key(network.key("wallet"));
    let paying = wallet(network, "pay list.csv --yes --key restored.key").await.unwrap_err();
    let preparing = format!("prepare list.csv --account {account} --key none.key --out unsigned.json");
    assert_eq!(wallet(network, &preparing).await.unwrap_err(), paying);
    paying.message.lines().map(|it| it.split(';').next().unwrap().into()).collect()
}

#[tokio::test]
async fn a_few_rewritten_rows_among_many_new_ones_stop_a_list_on_any_machine() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    write_list(&network, ["001", &format!("{:064}", 2), "JAN-03", "false"]);
    wallet(&network, "pay list.csv --yes --wait").await.unwrap();
    let new = || (100..400).map(|it| it.to_string());

    write_list(
        &network,
        new().take(1).chain(["1", "2", "2027/01/03", "FALSE"].map(String::from)).chain(new().skip(1)),
    );
    let expected = [
        "line 3: the reference is 1, and the same payment was made as 001".into(),
        format!("line 4: the reference is 2, and the same payment was made as {:064}", 2),
        "line 5: the reference is 2027/01/03, and the same payment was made as JAN-03".into(),
        "line 6: the reference is FALSE, and the same payment was made as false".into(),
    ];
    assert_eq!(refusal(&network).await, expected);

    // By then the wallet keeps what it has read of the first blocks, and the second command reads that.
    network.until("device-1", "many blocks are saved", |it| it.sealed.height.0 > 250).await;
    for _ in 0..2 {
        assert_eq!(refusal(&network).await, expected);
    }
    assert_eq!(std::fs::read_dir(network.path("restored.key.references")).unwrap().take(1).count(), 1);

    write_list(&network, new().chain(["001", "JAN-04"].map(String::from)));
    wallet(&network, "pay list.csv --yes --wait --key restored.key").await.unwrap();
    assert_eq!(withdrawals_made(&network).await, 305);
}

#[tokio::test]
async fn a_month_in_any_language_stops_a_list_but_a_series_that_reaches_the_years_does_not() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    write_list(&network, ["TOUKO-15", "TOUKO-100", "order-27", "order-100"]);
    wallet(&network, "pay list.csv --yes --wait").await.unwrap();

    write_list(&network, ["touko.15.2027", "TOUKO-100", "touko.1.3027", "order-2027"]);

    let expected = "line 2: the reference is touko.15.2027, and the same payment was made as TOUKO-15";
    assert_eq!(refusal(&network).await, [expected]);
}

#[tokio::test]
async fn neither_the_original_of_a_paid_copy_nor_a_translation_is_paid() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    write_list(&network, ["iun-27", "iun-100", "TOUKO-15"]);
    wallet(&network, "pay list.csv --yes --wait").await.unwrap();

    write_list(&network, ["iun-2027", "iun-100", "geg.-15-2027"]);

    assert_eq!(
        refusal(&network).await,
        [
            "line 2: the reference is iun-2027, and the same payment was made as iun-27",
            "line 4: the reference is geg.-15-2027, and the same payment was made as TOUKO-15"
        ]
    );
}

#[tokio::test]
async fn a_row_that_waits_or_was_cancelled_is_not_paid_in_another_spelling() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    write_list(&network, ["7"]);
    wallet(&network, "prepare list.csv --out early.json").await.unwrap();
    wallet(&network, "sign early.json --yes --out signed.json").await.unwrap();
    write_list(&network, ["007", "008"]);
    wallet(&network, "pay list.csv --yes --max-fee 1sat").await.unwrap();
    wallet(&network, "cancel --reference 007 --wait").await.unwrap();

    write_list(&network, ["7", "8"]);
    assert_eq!(
        refusal(&network).await,
        [
            "line 2: the reference is 7, and 007 was cancelled",
            "line 3: the reference is 8, and the same payment waits as 008"
        ]
    );
    let submitted = wallet(&network, "submit signed.json").await.unwrap_err().message;
    assert!(submitted.contains("007 was cancelled"), "{submitted}");
}

#[tokio::test]
async fn a_row_that_the_nodes_have_lost_is_not_paid_in_another_spelling() {
    let mut network = Network::running().await;
    write_list(&network, ["007"]);
    wallet(&network, "pay list.csv --yes --max-fee 1sat").await.unwrap();
    NODES.into_iter().for_each(|node| network.kill(node));
    NODES.into_iter().for_each(|node| network.start(node));

    write_list(&network, ["7"]);
    let refusal = wallet(&network, "pay list.csv --yes").await.unwrap_err().message;

    assert!(refusal.contains("this wallet has signed the same payment as 007"), "{refusal}");
}
