//! What other nodes know of an address, and of its payments, before any watch of it is sealed.

use api::{Client, DepositAddress, DepositAddressQuery, DepositState, ErrorCode};
use primitives::Sats;

use crate::deposits::{address, alice, pay, reaches, unwatched, with_basalt_paused};
use crate::http::answer;
use crate::network::{NODES, until};

const COIN: Sats = Sats(1_000_000);

/// Has `node` give out more addresses than the next blocks can record, and returns the last.
async fn last_of_many(node: &Client) -> DepositAddress {
    let give_out = async |customer| {
        let query = DepositAddressQuery { epoch: None, max_fee: None, customer: Some(customer) };
        answer(async || node.deposit_address(alice(), query).await).await.unwrap()
    };
    for first in (1..2_000).step_by(100) {
        futures::future::join_all((first..first + 100).map(give_out)).await;
    }
    give_out(5_000).await
}

#[tokio::test]
async fn a_payment_is_found_although_the_node_that_gave_out_its_address_lost_its_disk_at_once() {
    let mut network = with_basalt_paused().await;
    let to = last_of_many(&Client::new(network.operator_url("producer-3"))).await;
    // Its peers' processes die with it.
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
async fn a_node_waits_for_its_peers_before_it_denies_a_payment_that_has_just_been_mined() {
    let network = with_basalt_paused().await;
    let shop = Client::new(network.operator_url("producer-3"));
    let to = last_of_many(&shop).await;
    let known = pay(&network, &[(&to.script, COIN)]).await;
    let unknown = pay(&network, &[(&unwatched(&to), COIN)]).await;
    network.basalt().mine(1).await.unwrap();
    reaches(&shop, known, DepositState::Received).await;

    let error_at = async |name, txid| {
        let node = network.client(name);
        answer(async || node.deposits(txid).await).await.err().and_then(|it| it.code())
    };
    let others = ["device-1", "device-2", "device-3", "producer-1", "producer-2"];
    assert_eq!(futures::future::join_all(others.map(|name| error_at(name, known))).await, [None; 5]);
    assert_eq!(error_at("device-1", unknown).await, Some(ErrorCode::NotFound));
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
