//! What a node says of an address before and after its watch is sealed.

use api::DepositAddressQuery;
use primitives::Sats;

use crate::deposits::{address, alice, pay, with_basalt_paused};
use crate::http::answer;
use crate::network::{NODES, until};

const COIN: Sats = Sats(1_000_000);

#[tokio::test]
async fn a_payment_is_found_although_its_node_lost_its_disk_as_soon_as_it_called_the_address_safe() {
    let mut network = with_basalt_paused().await;
    let shop = network.client("producer-3");
    let query = DepositAddressQuery { epoch: None, max_fee: None, customer: Some(5_000) };
    assert!(!answer(async || shop.deposit_address(alice(), query).await).await.unwrap().copied);
    let is_safe = async || shop.deposit_address(alice(), query).await.ok().filter(|it| it.copied);
    let to = until("its watch is sealed", is_safe).await;
    NODES.into_iter().for_each(|node| network.kill(node));
    std::fs::remove_dir_all(network.path("producer-3")).unwrap();
    NODES.into_iter().for_each(|node| network.start(node));

    let txid = pay(&network, &[(&to.script, COIN)]).await;
    network.basalt().mine(1).await.unwrap();

    let other = network.client("device-1");
    let found = until("another node finds it", async || other.deposits(txid).await.ok()).await;
    assert_eq!(found[0].customer, to.customer);
}

#[tokio::test]
async fn the_wallet_shows_no_address_that_its_node_could_still_lose() {
    let mut network = with_basalt_paused().await;
    let shown = network.run(&["wallet", "deposit"]).await.unwrap();
    let to: api::DepositAddress = serde_json::from_value(shown).unwrap();
    network.kill("device-1");
    std::fs::remove_dir_all(network.path("device-1")).unwrap();

    let txid = pay(&network, &[(&to.script, COIN)]).await;
    network.basalt().mine(1).await.unwrap();

    assert!(to.copied);
    let other = network.client("producer-3");
    until("another node finds it", async || other.deposits(txid).await.ok()).await;
}

#[tokio::test]
async fn a_node_goes_on_giving_a_batch_while_it_derives_its_new_watch() {
    let network = with_basalt_paused().await;
    let (node, account) = (network.client("producer-3"), network.key("wallet"));
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let readyz = format!("{}/readyz", network.operator_url("producer-3"));
    until("it is ready", async || http.get(&readyz).send().await.ok()?.error_for_status().ok()).await;
    let epoch = address(&node, account, None).await.epoch;
    let number = epoch.0.to_string();
    network
        .run(&["wallet", "watch", "1-1000000", "--epoch", &number, "--wait", "--allow-high-fee"])
        .await
        .unwrap();

    // No watch names customer 0, so the answer is the same however far the node has come.
    let query = api::AddressBatchQuery {
        first: 0,
        last: 1_000_000,
        epoch: Some(epoch),
        max_fee: None,
        limit: Some(1),
    };
    let batch = until("it gives the batch", async || {
        let answer = node.deposit_addresses(account, query).await;
        answer.inspect_err(|it| assert!(!it.to_string().contains("deriving the watched"), "{it}")).ok()
    });
    assert!(!batch.await.watched);
}
