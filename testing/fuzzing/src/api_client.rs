//! The API's client, against a server that answers with the input: a byte that picks the call, `Larkspur-Seen` on one line, and a body.
//!
//! Oracle: every call ends, and an answer that was read can be written and read again.

use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use api::{Client, ClientError, Encoded, PageQuery, SEEN_HEADER};
use axum::http::{HeaderValue, StatusCode};
use axum::response::IntoResponse;
use chain::Body;
use chain::testing::Network;
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use primitives::{Epoch, Key};
use serde_json::{Value, json};
use tokio::net::TcpListener;

use crate::Outcome;
use crate::api_samples::sample;
use crate::http::RUNTIME;

/// With this bit in its first byte, an input is sent as an error.
const FAILS: u8 = 0x80;
/// There are five kinds of event.
const CHOICES: usize = 5;
const KEY: Key = Key([1; 32]);
const PAGE: PageQuery = PageQuery { from: None, limit: None };

/// Makes a call, and says whether its answer was read.
type Call = fn(&Client) -> LocalBoxFuture<bool>;

macro_rules! call {
    ($method:ident($($argument:expr),*)) => {
        |client| async move {
            let answer = client.$method($($argument),*).await;
            answer.map(|it| [serde_json::from_value(json!(it)).expect("it reads what it writes"), it]).is_ok()
        }.boxed_local()
    };
}

/// A call for each type of answer, with the schema of its seeds and the text around them.
const CALLS: &[(&str, &str, Call)] = &[
    ("Status", "@", call!(status())),
    ("Genesis", "@", call!(genesis())),
    ("Page_BlockSummary", "@", call!(blocks(PAGE))),
    ("Page_Block", "@", |client| client.raw_blocks(PAGE).map(|it| it.is_ok()).boxed_local()),
    ("Page_Seal", "@", |client| client.raw_seals(PAGE).map(|it| it.is_ok()).boxed_local()),
    ("Page_Committee", "@", call!(committees())),
    ("Election", "@", call!(election())),
    ("Signers", "@", call!(signers())),
    ("Federation", "@", call!(federation())),
    ("Amendments", "@", call!(amendments())),
    ("VaultSummary", "@", call!(vault())),
    ("Page_Waypoint", "@", call!(waypoints(0))),
    ("Page_Coin", "@", call!(coins(Epoch::ZERO, PAGE))),
    ("Outcome", "[@]", call!(submit_batch(&[]))),
    ("RequestStatus", "[@,null]", call!(requests(vec![query(sample("RequestStatus", 0)["id"].take()); 2]))),
    ("Account", "@", call!(account(KEY))),
    ("AccountProof", "@", call!(account_proof(KEY))),
    ("Page_Entry", "@", call!(account_history(KEY, PAGE))),
    ("Page_AccountRequest", "@", call!(account_requests(KEY, query(json!({})), PAGE))),
    ("Quote", "@", call!(quote(&query(json!({"amount": 1}))))),
    ("DepositAddress", "@", call!(deposit_address(KEY, query(json!({}))))),
    ("Page_Deposit", "@", call!(deposits_page(KEY, PAGE))),
    ("Page_Deposit", r#"{"items":[],"next":7}"#, |client| {
        client.account_deposits(KEY, 2).map(|it| matches!(it, Err(ClientError::Api(_)))).boxed_local()
    }),
    ("WatchPrice", "@", call!(watch_price(query(json!({"addresses": 1}))))),
    ("AddressBatch", "@", call!(deposit_addresses(KEY, query(json!({"first": 1, "last": 2}))))),
    ("FeedPage", "@", call!(deposit_feed(KEY, query(json!({}))))),
    ("Recovery", "@", call!(recovery())),
    ("Rejoining", "@", call!(rejoining())),
    ("Pause", "@", call!(pause())),
    ("Event", ":\n\n: larkspur-seen 9-9\nid: 1-2-3\ndata: @\n\n", |client| {
        events(client).map(|it| it.unwrap_or(false)).boxed_local()
    }),
    ("FeedPage", "data: @\n\n", |client| feed(client).map(|it| it.unwrap_or(false)).boxed_local()),
    ("Error", "event: paused\ndata: @\n\n", |client| {
        feed(client).map(|it| matches!(it, Err(ClientError::Api(_)))).boxed_local()
    }),
];

/// The server gives this answer to every call, so a client that follows pages must notice that they lead nowhere.
static ANSWER: Mutex<Vec<u8>> = Mutex::new(Vec::new());

static CLIENT: LazyLock<Client> = LazyLock::new(|| {
    let listener = RUNTIME.block_on(TcpListener::bind("127.0.0.1:0")).expect("a port is free");
    let address = listener.local_addr().expect("the port is bound");
    RUNTIME.spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    Client::new(address.to_string()).with_timeout(Duration::from_secs(600))
});

async fn answer() -> impl IntoResponse {
    let answer = ANSWER.lock().expect("nothing has panicked");
    let status = if answer[0] & FAILS == 0 { StatusCode::OK } else { StatusCode::BAD_REQUEST };
    let mut parts = answer[1..].splitn(2, |&byte| byte == b'\n');
    let seen = parts.next().and_then(|it| HeaderValue::from_bytes(it).ok());
    (status, seen.map(|it| [(SEEN_HEADER, it)]), parts.next().unwrap_or_default().to_vec())
}

fn query<T: serde::de::DeserializeOwned>(fields: Value) -> T {
    serde_json::from_value(fields).expect("the other fields are optional")
}

async fn events(client: &Client) -> Result<bool, ClientError> {
    let (mut stream, mut has_any) = (client.events(None).await?, false);
    while stream.next().await?.is_some() {
        has_any = true;
    }
    Ok(has_any)
}

async fn feed(client: &Client) -> Result<bool, ClientError> {
    Ok(client.follow_deposit_feed(KEY, query(json!({}))).await?.next().await?.is_some())
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let network = Network::default();
    let block = network.block(&network.genesis.header(), 0, Body::default());
    let seal = network.seal(&network.chain(), block.id());
    let body = |schema, choice| match schema {
        "Genesis" => json!(network.genesis),
        "Page_Block" => json!({"items": [Encoded::of(&block)]}),
        "Page_Seal" => json!({"items": [Encoded::of(&seal)]}),
        _ => sample(schema, choice),
    };
    let seed = |number: u8, body: String| [&[number], &b"5760-290\n"[..], body.as_bytes()].concat();
    let mut seeds = vec![seed(FAILS, sample("Error", 0).to_string())];
    for (number, &(schema, around, _)) in (0..).zip(CALLS) {
        let of_call = (0..CHOICES).map(|it| seed(number, around.replace('@', &body(schema, it).to_string())));
        assert!(of_call.clone().all(|it| run(&it) == Outcome::Taken), "a sample of {schema} is not read");
        seeds.extend(of_call);
    }
    seeds
}

pub(crate) fn run(input: &[u8]) -> Outcome {
    let Some(&first) = input.first() else { return Outcome::Refused };
    *ANSWER.lock().expect("nothing has panicked") = input.into();
    let (_, _, call) = CALLS[usize::from(first & !FAILS) % CALLS.len()];
    let client = CLIENT.clone().with_monotonic_reads();
    Outcome::taken_if(RUNTIME.block_on(call(&client)))
}
