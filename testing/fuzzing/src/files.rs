//! Text: genesis files, scenarios, configurations, the addresses that people type, and the API's bodies, which go
//! by far faster here than through a socket.
//!
//! Oracle: a genesis file that passes its check can start a node and make a block, and a scenario survives being
//! written out again.

use std::sync::{Arc, LazyLock};

use chain::testing::{Network, Setup, federation, producer, recipient};
use chain::{Body, Genesis, Hashrate, Request, RigId};
use lab::scenario::Scenario;
use node::PeerAddress;
use primitives::{GenesisHash, Millis, Now};
use replica::{Config, PeerId, Replica, Rig};
use serde_json::json;
use store::MemoryStore;

use crate::Outcome;

static NETWORK: LazyLock<GenesisHash> = LazyLock::new(|| Network::default().id());

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let setup =
        Setup { weights: vec![2, 1], federation: federation(2, 2, 1), accounts: 2, ..Setup::default() };
    let peer = node::PeerAddress::of(&producer(0), ([127, 0, 0, 1], 7700).into());
    let scenario = json!({
        "name": "seed", "vault_outputs": [60_000_000, 40_000_000], "producers": [0.7, 0.3],
        "federation": {"n": 4, "m": 3}, "epoch_blocks": 40, "emergency_delay_blocks": 20,
        "events": [
            {"at": 14, "do": "withdraw", "account": 7, "to": 3, "kind": "p2wpkh", "sats": 5_000},
            {"at": 15.5, "do": "deposit", "account": 1, "sats": 9_000, "epoch_lag": 2},
            {"at": 16, "do": "top_up", "sats": 9_000},
            {"at": 16, "do": "hashrate", "producer": 1, "share": 0.9},
            {"at": 16, "do": "feerate", "sat_per_vb": 2.5},
            {"at": 17, "do": "kill", "who": "member:0"},
            {"at": 17, "do": "stale_disk", "who": "member:0", "from": 3},
            {"at": 18, "do": "restart", "who": "member:0"},
            {"at": 20, "do": "partition", "sides": [[], ["device:3", "producer:1"]]},
            {"at": 22, "do": "reorg", "chain": "larkspur", "depth": 11},
        ],
    });
    let config = format!(
        "genesis = 'g'\ndata_dir = 'd'\nkeys.identity = 'i'\nbasalt.url = 'http://b'\n\
         p2p.bootstrap = ['{peer}']\n[[rigs]]\nindex = 0\ntarget = '{}'",
        primitives::Bech32Key(producer(0).key())
    );
    let address = api::address_of(&recipient(0)).expect("the script has an address");
    let network = Network::default();
    let request = network.withdrawal(0, 0, primitives::Sats(50_000));
    let documents = [
        json!(setup.genesis()),
        scenario,
        json!([request, Request::advertise(network.id(), &producer(8), 0, Some(&producer(0)))]),
        json!(api::Encoded::of(&network.block(&network.genesis.header(), 0, Body::default()))),
        json!({"number": 1, "last_height": 99, "devices": 2, "weight_percent": 51, "change": {"rules": 2}}),
        json!({"ids": [request.id()]}),
        json!({"do": "steer", "rig": 0, "hashrate": 1, "target": request.account}),
    ];
    documents
        .iter()
        .map(ToString::to_string)
        .chain([config, peer.to_string(), format!("bitcoin:{address}?amount=0.5&label=a%20b"), address])
        .map(Vec::from)
        .collect()
}

pub(crate) fn run(input: &[u8]) -> Outcome {
    let Ok(text) = primitives::text::decode(input) else { return Outcome::Refused };
    let text = &*text;
    let readings = [
        serde_json::from_str(text).is_ok_and(starts_a_node),
        Scenario::parse(input).is_ok_and(|parsed| is_rewritten(&parsed.scenario)),
        toml::from_str::<node::Config>(text).is_ok(),
        text.parse::<PeerAddress>().is_ok(),
        api::script_of(text).is_ok(),
        text.parse::<api::Recipient>().is_ok(),
        text.parse::<api::FeedCursor>().is_ok(),
        text.parse::<primitives::Bech32Key>().is_ok(),
        text.parse::<chain::Reference>().is_ok(),
        serde_json::from_str::<chain::Amendment>(text).is_ok(),
        serde_json::from_str(text)
            .is_ok_and(|batch: Vec<Request>| batch.into_iter().all(|it| it.check(*NETWORK).is_ok())),
        serde_json::from_str(text).is_ok_and(|it: api::Encoded| it.decode::<chain::Block>().is_ok()),
        serde_json::from_str::<api::Lookup>(text).is_ok(),
        serde_json::from_str::<api::Fault>(text).is_ok(),
    ];
    Outcome::taken_if(readings.contains(&true))
}

fn starts_a_node(genesis: Genesis) -> bool {
    if genesis.check().is_err() {
        return false;
    }
    let (owner, mut now) = (producer(0), Now { wall: genesis.start_ms, steady: Millis::ZERO });
    let rigs = vec![Rig { id: RigId(0), target: owner.key(), owner: owner.clone(), throttle: Hashrate::MAX }];
    let config = Config {
        genesis: Arc::new(genesis),
        id: PeerId([0; 32]),
        keys: vec![owner],
        rigs,
        self_vote_seconds: None,
        entropy: [0; 32],
    };
    let mut replica = Replica::open(config, MemoryStore::shared(), Default::default(), now)
        .expect("the file passed its check");
    for _ in 0..3 {
        now = now + Millis(1_000);
        replica.flush(now).expect("the store is sound");
    }
    true
}

fn is_rewritten(scenario: &Scenario) -> bool {
    let mut written = Vec::new();
    scenario.write(&mut written).expect("memory takes it");
    let again = Scenario::parse(&written).expect("what was written can be read").scenario;
    assert_eq!((again.events.len(), again.funding()), (scenario.events.len(), scenario.funding()));
    true
}
