//! The API's promises to an exchange.

use api::{
    AddressRole, Client, ClientError, Cursor, ErrorCode, Event, EventStream, Outcome, PageQuery, SyncState,
};
use bitcoin::ScriptBuf;
use chain::Request;
use futures::future::join_all;
use primitives::Sats;
use reqwest::Method;
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::network::{NODES, Network, RECIPIENT, until};

pub(crate) async fn call(method: Method, url: String, body: impl Into<reqwest::Body>) -> (u16, String) {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let answer =
        http.request(method, url).header("content-type", "application/json").body(body).send().await.unwrap();
    (answer.status().as_u16(), answer.text().await.unwrap())
}

/// Calls again while the node is not ready, as it may briefly not be on a busy machine.
pub(crate) async fn answer<T>(call: impl AsyncFn() -> Result<T, ClientError>) -> Result<T, ClientError> {
    until("the node answers", async || {
        Some(call().await).filter(|it| !it.as_ref().is_err_and(ClientError::is_transient))
    })
    .await
}

pub(crate) async fn signer(network: &Network) -> impl Fn(u64, ScriptBuf, u64) -> Request + use<> {
    let genesis = network.client("device-1").status().await.unwrap().genesis;
    let secret = keyfile::read_one(&network.path("wallet.key")).unwrap();
    move |nonce, script, sats| Request::withdraw(genesis, &secret, nonce, script, Sats(sats))
}

pub(crate) fn recipient() -> ScriptBuf {
    api::script_of(RECIPIENT).unwrap()
}

pub(crate) async fn lone_node() -> Network {
    let mut network = Network::founded().await;
    network.start("device-1");
    network.until("device-1", "it is cut off", |status| status.sync_state == SyncState::CutOff).await;
    network
}

async fn document(network: &Network) -> Value {
    serde_json::from_str(
        &call(Method::GET, network.operator_url("device-1") + "/v1/openapi.json", "").await.1,
    )
    .unwrap()
}

#[tokio::test]
async fn a_node_that_is_cut_off_says_so_on_every_route_instead_of_answering_from_the_past() {
    let network = lone_node().await;
    let get = async |path: &str| call(Method::GET, network.url("device-1") + path, "").await;
    let key =
        primitives::Bech32Key(keyfile::read_one(&network.path("wallet.key")).unwrap().key()).to_string();

    let mut answered = Vec::new();
    let document = document(&network).await;
    for (route, methods) in
        document["paths"].as_object().unwrap().iter().filter(|(_, it)| it.get("get").is_some())
    {
        // The public port has none of the operator's routes.
        if route.starts_with("/v1/operator/") {
            continue;
        }
        let path = route
            .replace("{key}", &key)
            .replace("{spender}", &key)
            .replace("{id}", &"00".repeat(32))
            .replace("{txid}", &"00".repeat(32))
            .replace("{address}", RECIPIENT)
            .replace("{seq}", "0")
            .replace("{epoch}", "0");
        let listed = methods["get"]["parameters"].as_array().into_iter().flatten();
        let names = listed.filter_map(|parameter| parameter["name"].as_str());
        let needed = names
            .filter(|name| ["addresses", "amount", "first", "last", "limit", "reference"].contains(name));
        let query = Vec::from_iter(needed.map(|name| format!("{name}=1"))).join("&");
        match get(&format!("{path}?{query}")).await {
            (200, _) => answered.push(route.as_str()),
            (status, text) => {
                assert!(status == 503 && text.contains("not_ready"), "{route}: {status} {text}")
            }
        }
    }
    answered.sort_unstable();
    assert_eq!(answered, ["/v1/genesis", "/v1/history", "/v1/signers", "/v1/status"]);
    // A device must still say who is missing, but must neither seem up to date nor show a quorum.
    let signers = network.client("device-1").signers().await.unwrap();
    assert!(signers.may_be_behind && signers.devices.live < signers.devices.needed, "{signers:?}");

    let submitted = network.client("device-1").submit(&signer(&network).await(0, recipient(), 1_000)).await;
    assert_eq!(submitted.unwrap_err().code(), Some(ErrorCode::NotReady));
    let get = async |path: &str| call(Method::GET, network.operator_url("device-1") + path, "").await;
    assert_eq!((get("/healthz").await.0, get("/readyz").await.0), (200, 503));
    let metrics = get("/metrics").await.1;
    assert!(metrics.contains("larkspur_ready 0") && !metrics.contains("larkspur_election_rate"), "{metrics}");
}

#[tokio::test]
async fn a_refusal_says_how_far_the_node_is_as_every_answer_does() {
    let (network, http) = (lone_node().await, reqwest::Client::builder().no_proxy().build().unwrap());
    let get = |path| http.get(network.url("device-1") + path);
    let ahead = get("/v1/status").header(api::SEEN_HEADER, "9999-0").send().await.unwrap();
    let unreadable = get("/v1/withdrawals/first").send().await.unwrap();
    let too_many = until("the client is limited", async || {
        let answers = futures::future::join_all((0..4).map(|_| get("/v1/blocks?limit=1000").send())).await;
        answers.into_iter().flatten().find(|it| it.status() == 429)
    });

    for (status, refusal) in [(503, ahead), (400, unreadable), (429, too_many.await)] {
        assert_eq!(refusal.status(), status);
        assert!(refusal.headers().contains_key(api::SEEN_HEADER), "{status}");
    }
}

#[tokio::test]
async fn a_node_that_loses_basalt_still_records_requests_but_shows_no_books_and_no_deposit_address() {
    let mut network = Network::running().await;
    let (node, request) = (network.client("device-1"), signer(&network).await(0, recipient(), 1_000));
    network.kill("basalt");
    let names_basalt = |status: &api::Status| status.reason.as_ref().is_some_and(|it| it.contains("Basalt"));
    network.until("device-1", "that it has lost Basalt", names_basalt).await;

    assert_eq!(node.vault().await.unwrap_err().code(), Some(ErrorCode::NotReady));
    assert_eq!(
        node.deposit_address(request.account, Default::default()).await.unwrap_err().code(),
        Some(ErrorCode::NotReady)
    );
    answer(async || node.submit(&request).await).await.unwrap();
    network.until("producer-1", "it is saved", |status| status.withdrawals.saved == 1).await;
}

#[tokio::test]
async fn every_mistake_is_answered_in_the_one_format() {
    let network = lone_node().await;
    let too_many = serde_json::json!({"ids": vec!["00".repeat(32); 1001]}).to_string();
    for (method, path, body, code) in [
        (Method::GET, "/v2/status", String::new(), ErrorCode::NoSuchRoute),
        (Method::DELETE, "/v1/status", String::new(), ErrorCode::NoSuchRoute),
        (Method::GET, "/v1/requests/nonsense", String::new(), ErrorCode::Malformed),
        (Method::GET, "/v1/blocks?from=-1", String::new(), ErrorCode::Malformed),
        (Method::GET, "/v1/events?cursor=yesterday", String::new(), ErrorCode::Malformed),
        (Method::GET, "/v1/events?cursur=0-0", String::new(), ErrorCode::Malformed),
        (Method::GET, "/v1/withdrawals?limit=1&state=paid", String::new(), ErrorCode::Malformed),
        (Method::GET, "/v1/search", String::new(), ErrorCode::Malformed),
        (Method::GET, "/v1/genesis?limit=1", String::new(), ErrorCode::Malformed),
        (Method::POST, "/v1/requests/lookup?limit=1", r#"{"ids": []}"#.into(), ErrorCode::Malformed),
        (Method::POST, "/v1/requests", "{".into(), ErrorCode::Malformed),
        (Method::POST, "/v1/blocks", r#"{"hex": "ff"}"#.into(), ErrorCode::Malformed),
        (Method::POST, "/v1/requests/lookup", too_many, ErrorCode::TooLarge),
        (Method::POST, "/v1/requests", " ".repeat(2 * chain::MAX_BLOCK_BYTES + 1025), ErrorCode::TooLarge),
    ] {
        let expected = if method == Method::DELETE { 405 } else { code.http_status() };
        let (status, text) = call(method, network.url("device-1") + path, body).await;
        let error: api::Error = serde_json::from_str(&text).expect(&text);
        assert_eq!((status, error.code, error.retryable), (expected, code, false), "{path}");
    }
}

#[tokio::test]
async fn a_client_that_calls_too_often_is_told_to_wait_and_is_then_served_again() {
    let mut network = Network::founded().await;
    let config = network.read("device-1.toml").replace("calls_per_second = 100", "calls_per_second = 1");
    network.write("device-1.toml", &config);
    network.start("device-1");
    let node = network.client("device-1");

    let whole_page = async || node.blocks(PageQuery::starting_at(1)).await.err()?.code();
    until("it is limited", async || whole_page().await.filter(|&code| code == ErrorCode::RateLimited)).await;
    until("it is served", async || node.status().await.ok()).await;
}

#[tokio::test]
async fn the_openapi_document_describes_every_body_and_defines_every_schema_that_it_names() {
    let document = document(&lone_node().await).await;
    let text = document.to_string();
    let named: Vec<_> =
        text.split("#/components/schemas/").skip(1).map(|rest| rest.split('"').next().unwrap()).collect();

    for (path, methods) in document["paths"].as_object().unwrap() {
        for (method, call) in methods.as_object().unwrap() {
            assert_eq!(call["requestBody"].is_object(), method == "post", "{method} {path}");
            assert!(call["responses"]["200"]["description"].is_string(), "{method} {path}");
        }
    }
    assert!(named.contains(&"SignedRequest") && named.contains(&"Error"));
    for name in named {
        assert!(document["components"]["schemas"][name].is_object(), "{name} is not defined");
    }
}

#[tokio::test]
async fn a_bad_request_is_refused_with_its_reason_and_a_good_one_is_taken_once_however_often_it_is_sent() {
    let network = Network::running().await;
    let (node, sign) = (network.client("device-1"), signer(&network).await);
    let vault = answer(async || node.vault().await).await.unwrap().addresses.remove(0).address;
    let to_the_vault = api::QuoteQuery { amount: Sats(1_000), address: Some(vault) };
    let warning = answer(async || node.quote(&to_the_vault).await).await.unwrap_err();
    assert_eq!(warning.code(), Some(ErrorCode::RecipientIsVault));
    let good = sign(0, recipient(), 1_000);
    let (requests, expected): (Vec<_>, Vec<_>) = [
        (Request { once: chain::Once::Nonce(1), ..good.clone() }, Some(ErrorCode::BadSignature)),
        (sign(0, recipient(), 293), Some(ErrorCode::Dust)),
        (sign(0, ScriptBuf::new_op_return([1]), 1_000), Some(ErrorCode::NonStandardRecipient)),
        (sign(0, recipient(), 1_000_000_000), Some(ErrorCode::InsufficientBalance)),
        (good.clone(), None),
        (good.clone(), None),
        (sign(0, recipient(), 2_000), Some(ErrorCode::NonceContested)),
    ]
    .into_iter()
    .unzip();

    let outcomes = answer(async || node.submit_batch(&requests).await).await.unwrap();
    let code = |outcome| if let Outcome::Refused(error) = outcome { Some(error.code) } else { None };
    assert_eq!(outcomes.into_iter().map(code).collect::<Vec<_>>(), expected);

    network.until("producer-3", "it is paid", |status| status.withdrawals.paid == 1).await;
    let elsewhere = network.client("producer-3");
    assert_eq!(answer(async || elsewhere.submit(&good).await).await.unwrap().id, good.id());
    assert_eq!(answer(async || elsewhere.account(good.account).await).await.unwrap().next_nonce, 1);
    let rival = sign(0, recipient(), 2_000);
    assert!(answer(async || elsewhere.submit(&rival).await).await.unwrap_err().is_final());
}

#[tokio::test]
async fn a_batch_and_a_lookup_take_a_thousand_items_and_no_more() {
    let network = Network::running().await;
    let (node, sign) = (network.client("device-1"), signer(&network).await);
    let requests = Vec::from_iter((0..1_001).map(|nonce| sign(nonce, recipient(), 1_000)));
    let ids = Vec::from_iter(requests.iter().map(Request::id));

    let batch = answer(async || node.submit_batch(&requests).await).await.unwrap_err();
    let lookup = answer(async || node.requests(ids.clone()).await).await.unwrap_err();
    assert_eq!([batch.code(), lookup.code()], [Some(ErrorCode::TooLarge); 2]);

    let is_put_off = |it: &Outcome| matches!(it, Outcome::Refused(error) if error.is_transient());
    let outcomes = until("the node has judged every request", async || {
        Some(answer(async || node.submit_batch(&requests[..1_000]).await).await.unwrap())
            .filter(|it| !it.iter().any(is_put_off))
    })
    .await;
    assert_eq!(outcomes.iter().filter(|it| !matches!(it, Outcome::Refused(_))).count(), 1_000);
    let found = until("the node shows them all", async || {
        let statuses = answer(async || node.requests(ids[..1_000].to_vec()).await).await.unwrap();
        statuses.into_iter().map(|it| Some(it?.id)).collect::<Option<Vec<_>>>()
    })
    .await;
    assert_eq!(found, ids[..1_000]);
}

#[tokio::test]
async fn a_withdrawal_to_a_past_present_or_incoming_address_of_the_vault_is_refused_even_by_a_new_node() {
    let mut network = Network::running().await;
    let (node, sign) = (network.client("device-1"), signer(&network).await);
    let has = async |role, least_epoch| {
        let addresses = node.vault().await.ok()?.addresses;
        addresses.iter().any(|it| it.role == role && it.epoch.0 >= least_epoch).then_some(())
    };
    until("the baton has moved", async || has(AddressRole::Current, 1).await).await;
    network.basalt().pause().await.unwrap();
    until("a set waits for the baton", async || has(AddressRole::Incoming, 2).await).await;
    let offices = answer(async || node.committees().await).await.unwrap();
    assert!(offices.len() >= 3);

    // With an empty disk, a node knows the incoming address only once it has derived it, and must not answer before.
    network.kill("producer-3");
    std::fs::remove_dir_all(network.path("producer-3")).unwrap();
    network.start("producer-3");
    for node in [network.client("producer-3"), node] {
        for office in offices.iter().rev() {
            let request = sign(0, office.script.clone(), 50_000);
            let refusal = answer(async || node.submit(&request).await).await.unwrap_err();
            assert_eq!(refusal.code(), Some(ErrorCode::RecipientIsVault), "{}", office.epoch);
        }
        let taproot = ScriptBuf::builder().push_int(1).push_slice([7; 32]).into_script();
        let to_a_stranger = sign(1, taproot, 50_000);
        answer(async || node.submit(&to_a_stranger).await).await.unwrap();
    }
}

/// Reads on until `paid` payments have been told, noting the `seq` of each saved and each paid withdrawal.
async fn read(stream: &mut EventStream, heard: &mut [Vec<u64>; 2], paid: usize) {
    let reading = async {
        while heard[1].len() < paid {
            match stream.next().await.unwrap().unwrap() {
                Event::Saved(request) => heard[0].push(request.withdrawal.unwrap().seq.0),
                Event::Paid(request) => heard[1].push(request.withdrawal.unwrap().seq.0),
                Event::Status(_) | Event::Confirmed(_) | Event::Deposit(_) => {}
            }
            assert!(heard[1].len() <= heard[0].len(), "a withdrawal was paid before it was saved");
        }
    };
    tokio::time::timeout(crate::network::TIMEOUT, reading).await.unwrap();
}

#[tokio::test]
async fn an_event_stream_that_is_resumed_at_another_node_misses_and_repeats_nothing() {
    let mut network = Network::running().await;
    let (first, second) = (network.client("device-4"), network.client("producer-1"));
    let open = async |node: &Client, cursor: Option<api::EventId>| {
        answer(async || node.events(cursor.clone()).await).await.unwrap()
    };
    let sign = signer(&network).await;
    let requests: Vec<_> = (0..500).map(|nonce| sign(nonce, recipient(), 1_000)).collect();
    let mut heard = [Vec::new(), Vec::new()];

    let mut stream = open(&first, None).await;
    answer(async || second.submit_batch(&requests[..250]).await).await.unwrap();
    read(&mut stream, &mut heard, 100).await;
    network.kill("device-4");
    answer(async || second.submit_batch(&requests[250..]).await).await.unwrap();
    read(&mut open(&second, stream.cursor()).await, &mut heard, 500).await;

    assert_eq!(heard, [Vec::from_iter(0..500), Vec::from_iter(0..500)]);
    let page = answer(async || second.withdrawals(PageQuery { from: Some(300), limit: Some(150) }).await)
        .await
        .unwrap();
    assert_eq!((page.items[0].id, page.items.len(), page.next), (requests[300].id(), 150, Some(450)));
}

/// The operator's port has the least memory, so a few streams would fill it if each held a page of its own.
#[tokio::test]
async fn fifty_streams_get_every_event_from_their_own_cursors_and_none_is_cut() {
    const COUNT: u64 = 500;
    let network = Network::running().await;
    let (node, sign) = (Client::new(network.operator_url("device-1")), signer(&network).await);
    let requests = Vec::from_iter((0..COUNT).map(|nonce| sign(nonce, recipient(), 1_000)));
    answer(async || node.submit_batch(&requests).await).await.unwrap();
    network.until("device-1", "all are confirmed", |status| status.withdrawals.confirmed == COUNT).await;

    let follow = async |first: u64| {
        let cursor = Cursor { saved: first, paid: first, confirmed: Some(first) };
        let mut stream = answer(async || node.events(Some(cursor.into())).await).await.unwrap();
        let mut next = [first; 3];
        while next != [COUNT; 3] {
            let (kind, request) = match stream.next().await.unwrap().expect("the stream was cut") {
                Event::Saved(request) => (0, request),
                Event::Paid(request) => (1, request),
                Event::Confirmed(request) => (2, request),
                Event::Status(_) | Event::Deposit(_) => continue,
            };
            assert_eq!(request.id, requests[next[kind] as usize].id());
            next[kind] += 1;
            let [saved, paid, confirmed] = next;
            assert!(saved >= paid && paid >= confirmed);
            assert_eq!(stream.cursor().unwrap().cursor, Cursor { saved, paid, confirmed: Some(confirmed) });
        }
    };
    tokio::time::timeout(crate::network::TIMEOUT, join_all((0..50).map(follow))).await.unwrap();
}

#[tokio::test]
async fn an_event_stream_that_is_resumed_just_after_a_payment_does_not_tell_it_again() {
    let network = Network::running().await;
    let (node, sign) = (network.client("device-1"), signer(&network).await);
    // While any stream is open, the node keeps a status for all of them, which is a moment old.
    let _dashboard = answer(async || node.events(None).await).await.unwrap();

    for nonce in 0..5 {
        answer(async || node.submit(&sign(nonce, recipient(), 1_000)).await).await.unwrap();
        network.until("device-1", "it is paid", |status| status.withdrawals.paid > nonce).await;
        let cursor = Cursor { saved: nonce + 1, paid: nonce + 1, confirmed: None };
        let mut stream = answer(async || node.events(Some(cursor.into())).await).await.unwrap();
        for _ in 0..3 {
            let event = stream.next().await.unwrap().unwrap();
            assert!(matches!(event, Event::Status(_)), "told again: {event:?}");
            assert_eq!(stream.cursor().unwrap().cursor, cursor);
        }
    }
}

#[tokio::test]
async fn a_stream_sends_a_ready_status_only_after_the_withdrawals_that_it_counts() {
    let network = Network::running().await;
    let (node, request) = (network.client("device-1"), signer(&network).await(0, recipient(), 1_000));
    let mut stream = answer(async || node.events(None).await).await.unwrap();
    answer(async || node.submit(&request).await).await.unwrap();

    loop {
        match tokio::time::timeout(crate::network::TIMEOUT, stream.next()).await.unwrap().unwrap().unwrap() {
            Event::Status(it) => assert!(it.sync_state != SyncState::Ready || it.withdrawals.saved == 0),
            event => return assert!(matches!(event, Event::Saved(_))),
        }
    }
}

#[tokio::test]
async fn a_payment_that_basalt_undoes_and_mines_again_is_told_again() {
    let network = Network::running().await;
    let (node, basalt) = (network.client("device-1"), network.basalt());
    let request = signer(&network).await(0, recipient(), 1_000);
    let mut stream = answer(async || node.events(None).await).await.unwrap();
    let mut mined_at = async || loop {
        let event = tokio::time::timeout(crate::network::TIMEOUT, stream.next()).await;
        if let Event::Paid(request) = event.unwrap().unwrap().unwrap() {
            return request.withdrawal.unwrap().payment.unwrap().basalt_height;
        }
    };
    basalt.pause().await.unwrap();
    answer(async || node.submit(&request).await).await.unwrap();
    network.until("device-1", "it is pending", |status| status.withdrawals.accepted == 1).await;
    basalt.mine(1).await.unwrap();
    let first = mined_at().await;

    // Back to back, so the stream may never see the count of payments fall.
    basalt.reorg(1).await.unwrap();
    basalt.mine(1).await.unwrap();
    assert!(mined_at().await > first);
}

#[tokio::test]
async fn a_good_block_that_comes_before_its_parent_is_not_called_invalid() {
    let mut network = Network::running().await;
    network.until("device-1", "it has two blocks", |status| status.tip.height.0 >= 2).await;
    let source = network.client("device-1");
    let blocks = answer(async || source.raw_blocks(PageQuery::default()).await).await.unwrap().items;
    NODES.into_iter().for_each(|node| network.kill(node));
    std::fs::remove_dir_all(network.path("device-2")).unwrap();
    network.start("device-2");
    network.until("device-2", "anything", |_| true).await;

    let node = network.client("device-2");
    assert!(node.submit_block(&blocks[1]).await.unwrap_err().is_retryable());
    node.submit_block(&blocks[0]).await.unwrap();
    node.submit_block(&blocks[1]).await.unwrap();
}

#[tokio::test]
async fn a_payment_that_basalt_mines_again_while_its_stream_is_closed_is_told_again() {
    let network = Network::running().await;
    let (node, basalt) = (network.client("device-1"), network.basalt());
    let request = signer(&network).await(0, recipient(), 1_000);
    let mut stream = answer(async || node.events(None).await).await.unwrap();
    basalt.pause().await.unwrap();
    answer(async || node.submit(&request).await).await.unwrap();
    network.until("device-1", "it is pending", |status| status.withdrawals.accepted == 1).await;
    basalt.mine(1).await.unwrap();
    read(&mut stream, &mut Default::default(), 1).await;
    let cursor = stream.cursor();
    drop(stream);

    basalt.reorg(1).await.unwrap();
    basalt.mine(chain::BURIED_DEPTH).await.unwrap();
    network.until("device-1", "it is confirmed", |status| status.withdrawals.confirmed == 1).await;

    for cursor in [cursor, "1-1-0".parse().ok(), "1-1".parse().ok()] {
        let mut stream = answer(async || node.events(cursor.clone()).await).await.unwrap();
        let first = loop {
            match stream.next().await.unwrap().unwrap() {
                Event::Status(status) if status.sync_state != SyncState::Ready => {}
                event => break event,
            }
        };
        assert!(matches!(first, Event::Paid(_)), "the client of {cursor:?} keeps the first block");
    }
}

#[tokio::test]
async fn a_node_that_never_read_the_undone_blocks_corrects_a_confirmed_payment_and_only_once() {
    let mut network = Network::running().await;
    let (node, basalt) = (network.client("device-1"), network.basalt());
    let request = signer(&network).await(0, recipient(), 1_000);
    let next = async |stream: &mut EventStream| loop {
        match tokio::time::timeout(crate::network::TIMEOUT, stream.next()).await.unwrap().unwrap().unwrap() {
            Event::Status(status) if status.sync_state != SyncState::Ready => {}
            event => break event,
        }
    };
    let until_confirmed = async |stream: &mut EventStream| {
        while !matches!(next(stream).await, Event::Confirmed(_)) {}
        stream.cursor()
    };
    let mut stream = answer(async || node.events(None).await).await.unwrap();
    basalt.pause().await.unwrap();
    answer(async || node.submit(&request).await).await.unwrap();
    network.until("device-1", "it is pending", |status| status.withdrawals.accepted == 1).await;
    network.kill("producer-3");
    basalt.mine(chain::BURIED_DEPTH).await.unwrap();
    let stale = until_confirmed(&mut stream).await;

    basalt.reorg(chain::BURIED_DEPTH).await.unwrap();
    basalt.resume().await.unwrap();
    network.start("producer-3");
    network.until("producer-3", "it is confirmed again", |status| status.withdrawals.confirmed == 1).await;

    let elsewhere = network.client("producer-3");
    let mut stream = answer(async || elsewhere.events(stale.clone()).await).await.unwrap();
    assert!(matches!(next(&mut stream).await, Event::Paid(_)), "the client keeps the undone block");
    let corrected = until_confirmed(&mut stream).await;
    let mut stream = answer(async || node.events(corrected.clone()).await).await.unwrap();
    assert!(
        matches!(next(&mut stream).await, Event::Status(_)),
        "the node that saw the reorg tells it again"
    );
}

#[tokio::test]
async fn every_stream_tells_a_proxy_not_to_buffer_it() {
    let network = Network::running().await;
    let (http, account) = (
        reqwest::Client::builder().no_proxy().build().unwrap(),
        primitives::Bech32Key(network.key("wallet")),
    );
    for path in [
        "events".into(),
        format!("events?account={account}"),
        format!("accounts/{account}/deposit-feed/stream"),
    ] {
        let url = format!("{}/v1/{path}", network.url("device-1"));
        let open = async || http.get(&url).send().await.ok()?.error_for_status().ok();
        assert_eq!(
            crate::network::until("it opens", open).await.headers()["x-accel-buffering"],
            "no",
            "{path}"
        );
    }
}

#[tokio::test]
async fn a_call_that_cannot_be_parsed_is_refused_in_the_one_format_also_after_a_sound_one() {
    let network = lone_node().await;
    network.until("device-1", "it answers", |_| true).await;
    let with_headers = |headers: String| format!("GET /v1/nothing HTTP/1.1\r\n{headers}\r\n");
    for (call, code) in [
        (with_headers(format!("cookie: {}\r\n", "a".repeat(20_000))), ErrorCode::TooLarge),
        (with_headers(format!("cookie: {}\r\n", "a".repeat(900_000))), ErrorCode::TooLarge),
        (with_headers("a: b\r\n".repeat(101)), ErrorCode::TooLarge),
        (format!("GET /{} HTTP/1.1\r\n\r\n", "a".repeat(20_000)), ErrorCode::TooLarge),
        ("GET /v1/search?q=a b HTTP/1.1\r\n\r\n".into(), ErrorCode::Malformed),
        (with_headers("content-length: some\r\n".into()), ErrorCode::Malformed),
    ] {
        for sound_ones in 0..3 {
            let mut socket = TcpStream::connect(&network.url("device-1")["http://".len()..]).await.unwrap();
            socket
                .write_all((with_headers(String::new()).repeat(sound_ones) + &call).as_bytes())
                .await
                .unwrap();
            let mut answers = String::new();
            socket.read_to_string(&mut answers).await.unwrap();

            let last = serde_json::from_str::<api::Error>(answers.rsplit("\r\n").next().unwrap());
            assert_eq!(last.ok().map(|it| it.code), Some(code), "{answers}");
            for part in ["HTTP/1.1 4", "larkspur-seen", "what_to_do"] {
                assert_eq!(answers.matches(part).count(), sound_ones + 1, "{answers}");
            }
        }
    }
}

#[tokio::test]
async fn a_node_that_hears_no_devices_still_serves_the_metrics_of_the_vault_and_its_deadline() {
    let network = lone_node().await;
    network.until("device-1", "it has read Basalt", |status| status.basalt_height.is_some()).await;

    let serves_both = async || {
        let (_, metrics) = call(Method::GET, network.operator_url("device-1") + "/metrics", "").await;
        let is_served = |name| metrics.lines().any(|line| line.starts_with(name));
        ["larkspur_vault_sats", "larkspur_address_deadline_blocks"].into_iter().all(is_served).then_some(())
    };
    until("an alert can fire", serves_both).await;
}
