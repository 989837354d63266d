//! Following money to the end, and finding it again.

use api::{Event, EventStream};
use reqwest::Method;

use crate::http::{answer, recipient, signer};
use crate::network::{Network, RECIPIENT, TIMEOUT};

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
        assert_eq!(stream.cursor().unwrap().to_string(), "1-1-1");
    }
}

#[tokio::test]
async fn a_cancelled_withdrawal_says_so_and_one_that_lost_to_another_payment_does_not() {
    let network = Network::running().await;
    let (node, sign) = (network.client("device-1"), signer(&network).await);
    let waiting = network.run(&["wallet", "withdraw", "1btc", RECIPIENT, "--max-fee", "1sat"]).await.unwrap();
    let id = waiting["id"].as_str().unwrap();
    network.run(&["wallet", "cancel", id, "--wait"]).await.unwrap();
    answer(async || node.submit(&sign(1, recipient(), 1_000)).await).await.unwrap();
    network.until("device-1", "it is saved", |status| status.withdrawals.saved == 1).await;

    assert_eq!(network.run(&["wallet", "status", id]).await.unwrap_err(), api::Error::cancelled());
    for (request, cancelled) in
        [(sign(0, recipient(), 100_000_000), true), (sign(1, recipient(), 2_000), false)]
    {
        let refusal = answer(async || node.submit(&request).await).await.unwrap_err();
        let api::ClientError::Api(error) = refusal else { panic!("{refusal}") };
        assert_eq!((error.is_final, error.cancelled), (true, cancelled));
    }
}

/// Changes a node's API settings, for its next start.
fn configure(network: &Network, node: &str, change: impl FnOnce(&mut node::config::Api)) {
    let file = format!("{node}.toml");
    let mut config: node::Config = toml::from_str(&network.read(&file)).unwrap();
    change(&mut config.api);
    network.write(&file, &config.to_toml().unwrap());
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
        ("device-3", WALLET, Method::OPTIONS, "/v1/operator/vote", false),
        ("device-3", WALLET, Method::POST, "/v1/operator/vote", false),
    ] {
        let answer =
            http.request(method, network.url(node) + path).header("origin", origin).send().await.unwrap();
        let allowed = answer.headers().get("access-control-allow-origin").map(|it| it.to_str().unwrap());
        assert_eq!(allowed, is_allowed.then_some(origin), "{node} {origin} {path}");
    }
}
