//! Following money to the end, and finding it again.

use api::{Client, Entry, EntryKind, ErrorCode, Event, EventStream, PageQuery, SearchQuery};
use chain::{Action, Request};
use primitives::{Bech32Key, RequestId, Sats, SecretKey};
use reqwest::Method;

use crate::http::{answer, recipient, signer};
use crate::network::{Network, RECIPIENT, TIMEOUT, until};

/// The next event that is about a withdrawal.
async fn next(stream: &mut EventStream) -> Event {
    let reading = async {
        loop {
            match stream.next().await.unwrap().unwrap() {
                Event::Status(_) => {}
                event => return event,
            }
        }
    };
    tokio::time::timeout(TIMEOUT, reading).await.unwrap()
}

#[tokio::test]
async fn a_payment_is_confirmed_at_six_confirmations_and_not_at_five() {
    let network = Network::running().await;
    let (node, basalt) = (network.client("device-1"), network.basalt());
    let request = signer(&network).await(0, recipient(), 1_000);
    let mut stream = answer(async || node.events(None).await).await.unwrap();
    basalt.pause().await.unwrap();
    answer(async || node.submit(&request).await).await.unwrap();
    network.until("device-1", "it is pending", |status| status.withdrawals.accepted == 1).await;
    basalt.mine(5).await.unwrap();
    assert!(matches!(next(&mut stream).await, Event::Saved(_)));
    let Event::Paid(paid) = next(&mut stream).await else { panic!("it was not paid") };
    let fifth = paid.withdrawal.unwrap().payment.unwrap().basalt_height.unwrap().plus(4);
    let status = network.until("device-1", "five blocks", |status| status.basalt_height == Some(fifth)).await;
    assert_eq!(status.withdrawals.confirmed, 0);

    let elsewhere = network.client("producer-1");
    let resumed = answer(async || elsewhere.events(stream.cursor()).await).await.unwrap();
    basalt.mine(1).await.unwrap();
    for mut stream in [stream, resumed] {
        let Event::Confirmed(confirmed) = next(&mut stream).await else { panic!("it was not confirmed") };
        assert_eq!(confirmed.id, request.id());
        assert_eq!(confirmed.withdrawal.unwrap().payment.unwrap().confirmations, 6);
        assert_eq!(stream.cursor().unwrap().cursor.to_string(), "1-1-1");
    }
}

#[tokio::test]
async fn a_cancelled_withdrawal_says_so_and_one_that_lost_to_another_payment_does_not() {
    let mut network = Network::running().await;
    let (node, sign) = (network.client("device-1"), signer(&network).await);
    let waiting = crate::old_wallets::held(&network, 0, "", 1).await;
    let id = waiting.as_str();
    network.run(&["wallet", "cancel", id, "--wait"]).await.unwrap();
    answer(async || node.submit(&sign(1, recipient(), 1_000)).await).await.unwrap();
    network.until("device-1", "it is saved", |status| status.withdrawals.saved == 1).await;

    let by_id = answer(async || node.request(id.parse().unwrap()).await).await;
    assert!(matches!(by_id, Err(api::ClientError::Api(error)) if error == api::Error::cancelled()));
    assert_eq!(network.run(&["wallet", "cancel", id]).await.unwrap()["state"], "saved");

    network.kill("device-1");
    network.start("device-1");
    let by_id = answer(async || node.request(id.parse().unwrap()).await).await;
    assert!(matches!(by_id, Err(api::ClientError::Api(error)) if error == api::Error::cancelled()));

    // A node that never held it needs the nonce, which the wallet and a signed request both give.
    let forget = |path: &str, _, answer: &mut serde_json::Value| {
        if path.contains("/requests/") && answer["cancelled"] == true {
            *answer = serde_json::json!(api::Error::new(api::ErrorCode::NotFound, "no such request"));
        }
    };
    let stranger = crate::proxy::start(network.operator_url("device-1"), forget).await;
    let status = network.run(&["wallet", "status", id, "--node", &stranger]).await;
    assert_eq!(status.unwrap_err(), api::Error::cancelled());
    for (request, cancelled) in
        [(sign(0, recipient(), 100_000_000), true), (sign(1, recipient(), 2_000), false)]
    {
        let refusal = answer(async || node.submit(&request).await).await.unwrap_err();
        let api::ClientError::Api(error) = refusal else { panic!("{refusal}") };
        assert_eq!((error.is_final, error.cancelled), (true, cancelled));
    }
}

/// Changes a node's API settings, for its next start.
fn configure(network: &Network, node: &str, change: impl FnOnce(&mut server::Settings)) {
    network.configure(node, |config| change(config.api.get_or_insert_default()));
}

#[tokio::test]
async fn only_a_configured_origin_may_call_from_a_browser_and_never_an_operators_route() {
    const WALLET: &str = "https://wallet.example";
    let mut network = Network::founded().await;
    configure(&network, "device-2", |api| api.cors_origins = vec![WALLET.into()]);
    configure(&network, "device-3", |api| api.cors_origins = vec!["*".into()]);
    for node in ["device-1", "device-2", "device-3"] {
        network.start(node);
        network.until(node, "anything", |_| true).await;
    }

    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    for (node, origin, method, path, is_allowed) in [
        ("device-1", WALLET, Method::GET, "/v1/status", false),
        ("device-2", WALLET, Method::GET, "/v1/status", true),
        ("device-2", WALLET, Method::GET, "/v1/requests/nonsense", true),
        ("device-2", WALLET, Method::OPTIONS, "/v1/requests", true),
        ("device-2", "https://wallet.example.org", Method::GET, "/v1/status", false),
        ("device-3", WALLET, Method::GET, "/v1/status", true),
    ] {
        let answer =
            http.request(method, network.url(node) + path).header("origin", origin).send().await.unwrap();
        let allowed = answer.headers().get("access-control-allow-origin").map(|it| it.to_str().unwrap());
        assert_eq!(allowed, is_allowed.then_some(origin), "{node} {origin} {path}");
    }
    for method in [Method::OPTIONS, Method::POST] {
        let call = http.request(method, network.operator_url("device-3") + "/v1/operator/vote");
        let answer = call.header("origin", WALLET).send().await.unwrap();
        assert_eq!(answer.headers().get("access-control-allow-origin"), None);
    }
}

pub(crate) fn restart_with_index(network: &mut Network, node: &'static str, index: bool) {
    network.kill(node);
    configure(network, node, |api| api.index = index);
    network.start(node);
}

/// Reads all the results, two at a time.
async fn search(node: &Client, query: SearchQuery) -> Vec<Entry> {
    let (mut entries, mut from) = (Vec::new(), None);
    loop {
        let page =
            answer(async || node.search(&query, PageQuery { from, limit: Some(2) }).await).await.unwrap();
        entries.extend(page.items);
        from = page.next;
        if from.is_none() {
            return entries;
        }
    }
}

fn oldest_first(entries: Vec<Entry>) -> Vec<RequestId> {
    entries.into_iter().rev().map(|entry| entry.request.unwrap().id).collect()
}

#[tokio::test]
async fn an_index_that_is_switched_on_late_finds_everything_and_pages_through_it() {
    let mut network = Network::running().await;
    let (node, indexer) = (network.client("device-1"), network.client("producer-3"));
    let genesis = node.status().await.unwrap().genesis;
    let (secret, friend) =
        (keyfile::read_one(&network.path("wallet.key")).unwrap(), SecretKey::from_seed(b"friend").key());
    let deposit = network.run(&["wallet", "deposit", "--faucet", "2btc"]).await.unwrap();
    let sign = signer(&network).await;
    let mut requests: Vec<_> = (0..600).map(|nonce| sign(nonce, recipient(), 1_000)).collect();
    let transfer = Action::Transfer { to: friend, amount: Sats(7_000) };
    requests.push(Request::sign_with_reference(genesis, &secret, 600, transfer, "order-17".parse().unwrap()));
    let ids: Vec<_> = requests.iter().map(Request::id).collect();

    // The index misses what comes before it is first on, and what comes while it is off again.
    for (part, is_first) in requests.chunks(301).zip([true, false]) {
        answer(async || node.submit_batch(part).await).await.unwrap();
        let last = part.last().unwrap().id();
        until("it is saved", async || indexer.request(last).await.ok()?.filter(|it| it.is_saved())).await;
        let off = answer(async || indexer.account_history(friend, PageQuery::default()).await).await;
        assert_eq!(off.unwrap_err().code(), Some(ErrorCode::NoIndex));
        restart_with_index(&mut network, "producer-3", true);
        let history =
            answer(async || indexer.account_history(friend, PageQuery::default()).await).await.unwrap();
        assert_eq!(history.items.is_empty(), is_first);
        restart_with_index(&mut network, "producer-3", !is_first);
    }

    let history = async |key, from| {
        answer(async || indexer.account_history(key, PageQuery { from, limit: Some(601) }).await)
            .await
            .unwrap()
    };
    let newest = history(secret.key(), None).await;
    let oldest = history(secret.key(), newest.next).await;
    assert_eq!(oldest_first(newest.items), ids);
    let kinds = Vec::from_iter(oldest.items.iter().map(|it| it.kind));
    assert_eq!((kinds, oldest.next), (vec![EntryKind::Deposit, EntryKind::Opening], None));
    assert_eq!(oldest_first(history(friend, None).await.items), ids[600..]);

    let txid = oldest.items[0].deposit.map(|output| output.txid);
    assert!(deposit.to_string().contains(&txid.unwrap().to_string()));
    assert_eq!(
        search(&indexer, SearchQuery { txid, ..SearchQuery::default() }).await,
        [Entry { balance: None, ..oldest.items[0].clone() }]
    );
    for (account, found) in [(None, &ids[600..]), (Some(secret.key()), &ids[600..]), (Some(friend), &[])] {
        let (reference, account) = ("order-17".parse().ok(), account.map(Bech32Key));
        let query = SearchQuery { reference, account, ..SearchQuery::default() };
        assert_eq!(oldest_first(search(&indexer, query).await), found);
    }
    let query = SearchQuery { recipient: Some(RECIPIENT.into()), ..SearchQuery::default() };
    let paid =
        answer(async || indexer.search(&query, PageQuery { from: None, limit: Some(1_000) }).await).await;
    assert_eq!(oldest_first(paid.unwrap().items), ids[..600]);
}

#[tokio::test]
async fn a_search_by_txid_follows_a_payout_that_a_reorg_replaces() {
    let mut network = Network::running().await;
    restart_with_index(&mut network, "producer-3", true);
    let (node, basalt, sign) = (network.client("producer-3"), network.basalt(), signer(&network).await);
    let requests: Vec<_> = (0..3).map(|nonce| sign(nonce, recipient(), 1_000)).collect();
    let ids: Vec<_> = requests.iter().map(Request::id).collect();
    let txid = async || {
        answer(async || node.request(ids[0]).await).await.unwrap()?.withdrawal?.payment.map(|it| it.txid)
    };
    let paid_by =
        async |txid| oldest_first(search(&node, SearchQuery { txid, ..SearchQuery::default() }).await);
    basalt.pause().await.unwrap();
    answer(async || node.submit(&requests[0]).await).await.unwrap();
    network.until("producer-3", "it is pending", |status| status.withdrawals.accepted == 1).await;
    assert_eq!(paid_by(txid().await).await, ids[..1]);
    basalt.mine(1).await.unwrap();
    network.until("producer-3", "it is paid", |status| status.withdrawals.paid == 1).await;
    let undone = txid().await;
    assert_eq!(paid_by(undone).await, ids[..1]);

    network.kill("producer-3");
    basalt.reorg(1).await.unwrap();
    network.until("device-1", "it is undone", |status| status.withdrawals.paid == 0).await;
    answer(async || network.client("device-1").submit_batch(&requests).await).await.unwrap();
    network.until("device-1", "all are pending", |status| status.withdrawals.accepted == 3).await;
    basalt.mine(1).await.unwrap();
    network.start("producer-3");
    network.until("producer-3", "all are paid", |status| status.withdrawals.paid == 3).await;

    assert_eq!(paid_by(txid().await).await, ids);
    assert_eq!(paid_by(undone).await, []);
}
