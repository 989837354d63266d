//! The operator's port: what only it serves, and that the public's calls cannot crowd it out.

use api::ErrorCode;
use futures::future::{join_all, select};
use reqwest::Method;
use serde_json::Value;

use crate::http::{call, lone_node};
use crate::network::until;

const NODE: &str = "device-1";

/// Behind a proxy every call comes from one address, as it does here.
#[tokio::test]
async fn a_busy_client_at_the_same_address_gets_no_health_check_refused() {
    let network = lone_node().await;
    let public_call = async || call(Method::GET, network.url(NODE) + "/v1/status", "").await.0;
    let busy = join_all((0..8).map(async |_| {
        loop {
            public_call().await;
        }
    }));

    let checks = async {
        let mut refused = 0;
        for path in ["/healthz", "/metrics"].repeat(50) {
            until("the public is limited", async || (public_call().await == 429).then_some(())).await;
            refused += usize::from(call(Method::GET, network.operator_url(NODE) + path, "").await.0 != 200);
        }
        assert_eq!(refused, 0, "of 100");
    };
    select(Box::pin(checks), busy).await;
}

#[tokio::test]
async fn the_public_port_has_none_of_the_operators_routes_and_a_real_node_has_no_fault_controls() {
    let network = lone_node().await;
    let (public, operator) = (network.url(NODE), network.operator_url(NODE));
    let refusal = async |method, url| {
        serde_json::from_str::<api::Error>(&call(method, url, "{}").await.1).unwrap().code
    };

    for path in ["/healthz", "/readyz", "/metrics"] {
        assert_eq!(refusal(Method::GET, format!("{public}{path}")).await, ErrorCode::NoSuchRoute);
    }
    let document = call(Method::GET, format!("{public}/v1/openapi.json"), "").await.1;
    let document: Value = serde_json::from_str(&document).unwrap();
    assert!(document["paths"].as_object().unwrap().keys().all(|path| !path.starts_with("/v1/operator/")));
    assert_eq!(refusal(Method::POST, format!("{public}/v1/operator/vote")).await, ErrorCode::NoSuchRoute);
    assert_eq!(refusal(Method::POST, format!("{operator}/v1/operator/vote")).await, ErrorCode::Unauthorized);
    for url in [public, operator] {
        assert_eq!(refusal(Method::POST, url + "/test/fault").await, ErrorCode::NoSuchRoute);
    }
}

#[tokio::test]
async fn a_web_page_that_points_its_domain_at_the_operators_port_is_refused() {
    let mut network = lone_node().await;
    network.kill(NODE);
    network.configure(NODE, |config| config.operator.hosts.push("signer.internal".into()));
    network.start(NODE);
    network.until(NODE, "it is back", |_| true).await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();

    for (host, status) in [
        ("evil.example:7790", 401),
        ("localhost.evil.example", 401),
        ("localhost:7790", 200),
        ("[::1]:7790", 200),
        ("Signer.internal", 200),
    ] {
        let call = http.get(network.operator_url(NODE) + "/v1/status").header("host", host);
        assert_eq!(call.send().await.unwrap().status(), status, "{host}");
    }
}
