//! Servers behind a rate limit, or behind a link that a download fills.

use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use axum::http::{Method, StatusCode, Uri};
use basalt::control::Condition;
use tokio::sync::Notify;

use super::failover::Fleet;
use super::*;

/// The URL of a proxy for `real`. Its `gate` sees the path and the body of each call, and may hold the call up or turn it away.
async fn proxy<F: Future<Output = Option<StatusCode>> + Send>(
    real: &control::Client,
    gate: impl Fn(String) -> F + Clone + Send + Sync + 'static,
) -> String {
    let (address, http) = (real.address(), reqwest::Client::builder().no_proxy().build().unwrap());
    let forward = move |method: Method, uri: Uri, body: String| async move {
        if let Some(status) = gate(format!("{uri} {body}")).await {
            return (status, axum::body::Bytes::new());
        }
        let answer = http.request(method, format!("http://{address}{uri}")).body(body).send().await.unwrap();
        (answer.status(), answer.bytes().await.unwrap())
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(forward)).into_future());
    url
}

#[tokio::test]
async fn every_block_comes_through_a_proxy_that_turns_every_second_call_away() {
    let directory = tempfile::tempdir().unwrap();
    let (controls, real, _) = start(&directory).await;
    let calls = Arc::new(AtomicUsize::new(0));
    let limit = move |_| {
        let is_too_many = calls.fetch_add(1, Ordering::Relaxed).is_multiple_of(2);
        async move { is_too_many.then_some(StatusCode::TOO_MANY_REQUESTS) }
    };
    let client = Client::new(&proxy(&controls, limit).await, None).unwrap();

    for height in 0..=2 {
        assert_eq!(block(&client, height, None).await, block(&real, height, None).await);
    }
}

#[tokio::test]
async fn a_limit_that_lasts_is_named_and_the_block_is_unavailable_and_not_gone() {
    let directory = tempfile::tempdir().unwrap();
    let (controls, _, _) = start(&directory).await;
    let client =
        Client::new(&proxy(&controls, async |_| Some(StatusCode::TOO_MANY_REQUESTS)).await, None).unwrap();

    let fetched = fetch(&client, 1, None).await;

    assert!(matches!(fetched, Fetched::Failed(Failure::Unavailable(why)) if why.contains("raise its limit")));
}

#[tokio::test]
async fn a_download_goes_on_although_the_node_moves_to_another_server_meanwhile() {
    let fleet = Fleet::of(&[1, 1]).await;
    let [first_asked, second_asked] = [(); 2].map(|()| Arc::new(Notify::new()));
    let is_download = |call: &str| call.contains("/rest/") || call.contains(r#""getblock""#);
    let downloads = Arc::new(AtomicUsize::new(0));
    let (asked, other, count) = (first_asked.clone(), second_asked.clone(), downloads.clone());
    let until_the_move = move |call: String| {
        let (asked, other, count) = (asked.clone(), other.clone(), count.clone());
        async move {
            if is_download(&call) {
                count.fetch_add(1, Ordering::Relaxed);
                asked.notify_one();
                other.notified().await;
                other.notify_one();
            }
            None
        }
    };
    let for_ever = move |call: String| {
        let asked = second_asked.clone();
        async move {
            if is_download(&call) {
                asked.notify_one();
                std::future::pending::<()>().await;
            }
            None
        }
    };
    let url =
        vec![proxy(&fleet.controls[0], until_the_move).await, proxy(&fleet.controls[1], for_ever).await];
    let settings = Settings { url: PerServer::Each(url), ..Settings::one("", None) };
    let client = Client::of(&settings, Network::default(), 0).unwrap();

    let (fetched, ()) = tokio::join!(fetch(&client, 0, None), async {
        tokio::time::timeout(Duration::from_secs(120), first_asked.notified()).await.unwrap();
        fleet.controls[0].play(Condition::NoEstimate).await.unwrap();
    });

    assert!(matches!(fetched, Fetched::Block { .. }), "{fetched:?}");
    assert_eq!(downloads.load(Ordering::Relaxed), 1, "the first download was cancelled");
}
