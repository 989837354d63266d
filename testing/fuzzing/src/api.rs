//! The HTTP API's paths, queries and bodies, on a real device in a real network of three that has paid a withdrawal.
//!
//! Oracle: the node answers, never with an internal error, and has no fault controls.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use api::Encoded;
use bitcoin::OutPoint;
use chain::testing::{Network, Setup, account, device, federation, producer};
use chain::{Action, Body, Genesis, Once, Request};
use node::config::{Config, Keys, Operator, P2p, RigConfig};
use primitives::{Bech32Key, Height, Millis, Sats, SecretKey};
use reqwest::StatusCode;
use serde_json::{Value, json};

use crate::Outcome;
use crate::http::{self, CLIENT, RUNTIME};

const STARTUP: Duration = Duration::from_secs(120);

static STAGE: LazyLock<(SocketAddr, Network)> = LazyLock::new(|| RUNTIME.block_on(start()));

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let (network, key) = (&STAGE.1, account(0).key());
    let (paid, next) = (network.withdrawal(0, 0, Sats(50_000)), network.withdrawal(0, 1, Sats(60_000)));
    let cancel = |once| {
        let reference = "rent".parse().expect("it is plain text");
        Request::sign_as(network.id(), &account(3), once, Action::Cancel, reference)
    };
    let batch = [
        cancel(Once::Named { last_height: Height::MAX }),
        cancel(Once::Nonce(0)),
        cancel(Once::Nonce(1)).into_duplicate(),
        Request::transfer(network.id(), &account(1), 0, key, Sats(1)),
        Request::advertise(network.id(), &account(2), 0, Some(&account(3))),
    ];
    let block = network.block(&network.genesis.header(), 0, Body::default());
    let posts = [
        ("v1/requests", json!(next)),
        ("v1/requests/batch", json!(batch)),
        ("v1/requests/lookup", json!({"ids": [paid.id(), next.id()]})),
        ("v1/blocks", json!(Encoded::of(&block))),
        ("test/fault", json!({"do": "skew_clock", "millis": 1})),
    ];
    // Every documented route, with every parameter that it declares.
    let document = RUNTIME.block_on(get(STAGE.0, "v1/openapi.json")).expect("the node is up");
    let gets = document["paths"].as_object().into_iter().flatten().flat_map(|(path, operations)| {
        let path =
            path[1..].replace("{id}", &paid.id().to_string()).replace("{seq}", "0").replace("{epoch}", "0");
        let path = path
            .replace("{key}", &Bech32Key(key).to_string())
            .replace("{account}", &Bech32Key(key).to_string());
        let names = operations["get"]["parameters"]
            .as_array()
            .into_iter()
            .flatten()
            .filter(|it| it["in"] == "query")
            .filter_map(|it| it["name"].as_str());
        let query = |value: u64| names.clone().map(|name| format!("{name}={value}&")).collect::<String>();
        [format!("{path}?{}", query(1)), format!("{path}?{}", query(u64::MAX)), path]
    });
    let posts = posts.map(|(path, body)| format!("{path}\n{body}"));
    gets.chain(posts).chain(["metrics".into(), "readyz".into()]).map(Vec::from).collect()
}

pub(crate) fn run(input: &[u8]) -> Outcome {
    let address = STAGE.0;
    RUNTIME.block_on(async {
        let Some(answer) = http::send(address, input).await else { return Outcome::Refused };
        let status = answer.status();
        assert_ne!(status, StatusCode::INTERNAL_SERVER_ERROR);
        assert!(!status.is_success() || !answer.url().path().starts_with("/test"));
        // An event stream has no end.
        if answer.content_length().is_some() {
            _ = answer.bytes().await;
        }
        Outcome::taken_if(status.is_success())
    })
}

async fn start() -> (SocketAddr, Network) {
    let setup = Setup { weights: vec![1], federation: federation(2, 2, 1), ..Setup::default() };
    let now = SystemTime::UNIX_EPOCH.elapsed().expect("the clock is past 1970");
    let mut genesis = Genesis { start_ms: Millis(now.as_millis() as u64), speed: 300, ..setup.genesis() };
    let outputs = vec![genesis.first_vault().expect("the committee is sound").output(Sats(5_000_000_000))];
    let origin = basalt::genesis_block(&outputs);
    genesis.basalt.block = origin.block_hash();
    genesis.basalt.baton = OutPoint::new(origin.txdata[0].compute_txid(), 0);
    let (basalt, _) = http::start_basalt(outputs).await;

    let hosts = [device(0), device(1), producer(0)].map(|secret| (secret, free_port(), free_port()));
    let federation: Vec<_> =
        hosts[..2].iter().map(|(secret, p2p, _)| node::PeerAddress::of(secret, *p2p)).collect();
    for (secret, p2p, api) in &hosts {
        let p2p = P2p {
            listen: *p2p,
            bootstrap: federation.clone(),
            federation: federation.clone(),
            ..P2p::default()
        };
        let config = configure(&genesis, secret, p2p, *api, basalt);
        tokio::spawn(async {
            node::run(config, "unknown", std::future::pending()).await.expect("the node keeps running")
        });
    }
    let (address, network) = (hosts[0].2, Network::with(genesis));
    let request = network.withdrawal(0, 0, Sats(50_000));
    let paid = async {
        while get(address, "v1/withdrawals/0").await.is_none_or(|it| it["withdrawal"]["payment"].is_null()) {
            _ = CLIENT.post(format!("http://{address}/v1/requests")).json(&request).send().await;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(STARTUP, paid).await.expect("the network pays a withdrawal");
    (address, network)
}

fn configure(genesis: &Genesis, secret: &SecretKey, p2p: P2p, api: SocketAddr, basalt: SocketAddr) -> Config {
    let home = http::scratch();
    let (key, file) = (home.join("key"), home.join("genesis.json"));
    keyfile::write(&key, std::slice::from_ref(secret)).expect("the key is written");
    let machine_memory = Some(home.join("memory"));
    node::Memory::simulated(machine_memory.clone()).mark_unused(secret).expect("the mark is written");
    std::fs::write(&file, json!(genesis).to_string()).expect("the genesis file is written");
    let rig = RigConfig { index: 0, target: secret.key(), hashrate: None };
    Config {
        genesis: file,
        data_dir: home.join("data"),
        testing: false,
        replay_from_genesis: false,
        prune: false,
        refuse_coordinators: Vec::new(),
        device_names: Default::default(),
        keys: Keys {
            identity: key.clone(),
            signing: vec![key.clone()],
            rig_owners: vec![key],
            in_this_process: true,
            sponsor: None,
        },
        signer: None,
        rigs: genesis.advertised.contains(&secret.key()).then_some(rig).into_iter().collect(),
        elections: Default::default(),
        p2p,
        api: Some(server::Settings { listen: free_port(), ..server::Settings::default() }),
        // This port serves every route, and has no rate limit.
        operator: Operator { listen: api, ..Operator::default() },
        faults: node::config::Faults { machine_memory, ..Default::default() },
        basalt: basalt_client::Settings {
            trust_blocks: true,
            ..basalt_client::Settings::one(format!("http://{basalt}"), None)
        },
    }
}

/// Below the ports that outgoing connections are given, so that none of them takes it before the node does.
fn free_port() -> SocketAddr {
    let candidates = std::iter::repeat_with(|| rand::random_range(10_000..30_000));
    let mut listeners = candidates.filter_map(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok());
    listeners.find_map(|listener| listener.local_addr().ok()).expect("the search has no end")
}

async fn get(address: SocketAddr, path: &str) -> Option<Value> {
    CLIENT.get(format!("http://{address}/{path}")).send().await.ok()?.json().await.ok()
}
