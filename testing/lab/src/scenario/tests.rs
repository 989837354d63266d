//! The file format, from the outside.

use primitives::Sats;
use serde_json::{Value, json};

use super::*;

fn file(events: Value) -> Value {
    json!({
        "name": "test",
        "vault_outputs": [60_000_000, 40_000_000],
        "producers": [0.7, 0.3],
        "federation": {"n": 4, "m": 3},
        "events": events,
    })
}

fn parse(file: &Value) -> Result<Parsed, BadScenario> {
    Scenario::parse(file.to_string().as_bytes())
}

fn withdraw(account: u64, sats: u64) -> Value {
    json!({"at": 14, "do": "withdraw", "account": account, "to": 3, "kind": "p2wpkh", "sats": sats})
}

#[test]
fn every_event_survives_being_written_and_read_again() {
    let events = json!([
        withdraw(7, 5_000),
        {"at": 15.5, "do": "deposit", "account": 1, "sats": 9_000, "epoch_lag": 2},
        {"at": 15.5, "do": "deposit", "account": 1, "sats": 9_000, "epoch_lag": 0, "via": "address"},
        {"at": 15.5, "do": "deposit", "account": 1, "sats": 9_000, "epoch_lag": 0, "coinbase": true},
        {"at": 16, "do": "top_up", "sats": 9_000},
        {"at": 16, "do": "hashrate", "producer": 1, "share": 0.9},
        {"at": 16, "do": "feerate", "sat_per_vb": 2.5},
        {"at": 17, "do": "kill", "who": "member:0"},
        {"at": 17, "do": "reboot", "who": "member:0"},
        {"at": 17, "do": "wipe", "who": "member:0"},
        {"at": 17, "do": "stale_disk", "who": "member:0", "from": 3},
        {"at": 17, "do": "corrupt", "who": "member:0"},
        {"at": 18, "do": "restart", "who": "member:0"},
        {"at": 18, "do": "fill_disk", "who": "device:1"},
        {"at": 18, "do": "skew_clock", "who": "device:2", "millis": -500},
        {"at": 19, "do": "pause", "who": "basalt"},
        {"at": 19, "do": "resume", "who": "basalt"},
        {"at": 20, "do": "partition", "sides": [[], ["device:3", "producer:1"]]},
        {"at": 20, "do": "partition", "sides": [[], ["device:3"]], "silent": true},
        {"at": 21, "do": "heal"},
        {"at": 22, "do": "reorg", "chain": "larkspur", "depth": 11},
        {"at": 23, "do": "pin"},
        {"at": 24, "do": "compromise", "who": "device:0"},
        {"at": 25, "do": "stop", "who": "device:1"},
        {"at": 25, "do": "upgrade", "who": "device:1"},
        {"at": 25, "do": "reboot", "who": "device:1"},
        {"at": 26, "do": "amend_rules"},
        {"at": 26, "do": "no_signer", "producer": 1},
        {"at": 26, "do": "join"},
    ]);
    let scenario = parse(&file(events.clone())).unwrap().scenario;
    assert_eq!((scenario.epoch_blocks, scenario.emergency_delay_blocks), (2_880, 4_032));

    let mut written = Vec::new();
    scenario.write(&mut written).unwrap();
    assert_eq!(serde_json::from_slice::<Value>(&written).unwrap()["events"], events);
    assert_eq!(Scenario::parse(&written).unwrap().scenario, scenario);
}

#[test]
fn a_bad_event_is_named_by_index_and_field() {
    for (event, place, problem) in [
        (json!({"at": 20, "do": "explode"}), "events[1].do", "explode"),
        (json!({"at": 20, "do": "kill"}), "events[1]", "missing field `who`"),
        (json!({"at": 20, "do": "kill", "who": "miner:1"}), "events[1].who", "miner:1"),
        (json!({"at": 20, "do": "kill", "who": "device:4"}), "events[1].who", "there are 4"),
        (json!({"at": 20, "do": "reboot", "who": "device:0"}), "events[1].who", "must be killed"),
        (json!({"at": 20, "do": "wipe", "who": "device:0"}), "events[1].who", "must be killed"),
        (json!({"at": 20, "do": "upgrade", "who": "device:0"}), "events[1].who", "must be killed or stopped"),
        (json!({"at": 20, "do": "upgrade", "who": "basalt"}), "events[1].who", "Basalt can only"),
        (
            json!({"at": 20, "do": "deposit", "account": 1, "sats": 900, "coinbase": 1}),
            "events[1].coinbase",
            "boolean",
        ),
        (json!({"at": 20, "do": "stop"}), "events[1]", "missing field `who`"),
        (json!({"at": 20, "do": "no_signer", "producer": 2}), "events[1].producer", "are 2"),
        (json!({"at": 20, "do": "join", "times": 1_001}), "events[1].do", "at most 1000"),
        (json!({"at": 20, "do": "top_up", "sats": -1}), "events[1].sats", "-1"),
        (json!({"at": 20, "do": "hashrate", "producer": 2, "share": 1}), "events[1].producer", "are 2"),
        (json!({"at": 13, "do": "heal"}), "events[1].at", "in order"),
        (withdraw(1, 99_991_001), "events[1].sats", "more than `vault_outputs`"),
        (withdraw(1, u64::MAX), "events[1].sats", "more than `vault_outputs`"),
    ] {
        let error = parse(&file(json!([withdraw(0, 5_000), event]))).unwrap_err();
        assert_eq!(error.place, place);
        assert!(error.problem.contains(problem), "{error}");
    }
}

#[test]
fn a_bad_network_is_named_by_field() {
    for (field, value, place) in [
        ("vault_outputs", json!([]), "vault_outputs"),
        ("vault_outputs", json!([1, "two"]), "vault_outputs[1]"),
        ("producers", json!([0, 0]), "producers"),
        ("producers", json!([1, -1]), "producers[1]"),
        ("federation", json!({"n": 4, "m": 5}), "federation.m"),
        ("federation", json!({"n": 5, "m": 3}), "federation.m"),
        ("epoch_blocks", json!(0), "epoch_blocks"),
        ("operators", json!("no"), "operators"),
        ("references", json!(1), "references"),
        ("from_release", json!("0.3.0"), "from_release"),
    ] {
        let mut file = file(json!([]));
        file[field] = value;
        assert_eq!(parse(&file).unwrap_err().place, place);
    }
}

#[test]
fn broken_json_is_named_by_line() {
    let error = Scenario::parse(b"{\n\"name\": \"x\",\n oops }").unwrap_err();
    assert!(error.problem.contains("line 3"), "{error}");
}

#[test]
fn an_unknown_field_is_reported_and_not_refused() {
    let mut file = file(json!([]));
    file["epoch_block"] = json!(10);
    assert_eq!(parse(&file).unwrap().ignored, ["epoch_block"]);
}

#[test]
fn accounts_get_exactly_enough_and_the_reserve_one_percent() {
    let events = json!([withdraw(7, 5_000), withdraw(7, 5_000), withdraw(9, 1_000)]);
    let funding = parse(&file(events)).unwrap().scenario.funding();
    assert_eq!(funding.accounts, [(AccountId(7), Sats(14_000)), (AccountId(9), Sats(3_000))].into());
    assert_eq!((funding.reserve, funding.bystander), (Sats(1_000_000), Sats(98_983_000)));
}

#[test]
fn the_reserve_is_all_that_is_left_when_that_is_under_one_percent() {
    let funding = parse(&file(json!([withdraw(0, 99_990_000)]))).unwrap().scenario.funding();
    assert_eq!((funding.reserve, funding.bystander), (Sats(8_000), Sats::ZERO));
}

#[test]
fn a_recipient_gets_the_kind_of_script_it_asked_for() {
    let script = |kind| Recipient { to: 3, kind }.script();
    assert!(script(Kind::P2wpkh).is_p2wpkh());
    assert!(script(Kind::P2tr).is_p2tr());
    assert!(script(Kind::P2pkh).is_p2pkh());
    assert!(script(Kind::P2sh).is_p2sh());
    assert!(script(Kind::P2wsh).is_p2wsh());
    assert_ne!(script(Kind::P2tr), Recipient { to: 4, kind: Kind::P2tr }.script());
}

#[test]
fn a_range_is_an_event_for_each_process_and_errors_still_name_the_entry() {
    let kill = json!({"at": 20, "do": "kill", "who": "device:1-3"});
    let events = parse(&file(json!([kill]))).unwrap().scenario.events;
    let actions: Vec<_> = events.into_iter().map(|event| event.action).collect();
    assert_eq!(actions, [1, 2, 3].map(|number| Action::Kill { who: Who::Device(number) }));

    let one_is_alive = json!({"at": 20, "do": "corrupt", "who": "device:0-3"});
    assert_eq!(parse(&file(json!([kill, one_is_alive]))).unwrap_err().place, "events[1].who");
}

#[test]
fn the_scenarios_that_we_ship_are_valid_and_bring_their_peak_load() {
    let shipped = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let entries = [shipped.join("fees"), shipped].into_iter().flat_map(|folder| folder.read_dir().unwrap());
    for file in entries.map(|entry| entry.unwrap().path()).filter(|path| path.metadata().unwrap().is_file()) {
        let Parsed { scenario, ignored } = Scenario::read(&file).unwrap();
        assert!(ignored.is_empty(), "{ignored:?}");
        assert!(scenario.orders().count() > 2_500, "{}", scenario.name);
    }
}

#[test]
fn the_fee_market_survives_being_written_and_its_limit_reaches_genesis() {
    let mut file = file(json!([]));
    let market =
        json!({"estimate_spread": 0.1, "mempool_lag": 10, "eager_recipients": 0.3, "daily_fee_limit": 7});
    file.as_object_mut().unwrap().extend(market.as_object().unwrap().clone());
    let Parsed { scenario, ignored } = parse(&file).unwrap();
    assert!(ignored.is_empty());
    assert_eq!(scenario.fee_params().daily_fee_limit, Sats(7));

    let mut written = Vec::new();
    scenario.write(&mut written).unwrap();
    assert_eq!(Scenario::parse(&written).unwrap().scenario, scenario);

    for field in ["estimate_spread", "mempool_lag", "eager_recipients", "daily_fee_limit"] {
        let mut bad = file.clone();
        bad[field] = json!(-1);
        assert_eq!(parse(&bad).unwrap_err().place, field);
    }
}

#[test]
fn slow_disks_and_regions_survive_being_written() {
    let mut file = file(json!([]));
    file["disk_sync_ms"] = json!(100);
    file["separate_signers"] = json!(true);
    file["signers_answer_clients"] = json!(true);
    file["device_operation_ms"] = json!(70);
    file["proxy_delay_ms"] = json!(500);
    file["regions"] = json!({"count": 5, "round_trip_ms": 300});
    let Parsed { scenario, ignored } = parse(&file).unwrap();
    assert!(ignored.is_empty());
    let regions = Some(Regions { count: 5.try_into().unwrap(), round_trip_ms: 300 });
    assert_eq!(
        scenario.machines,
        Machines {
            disk_sync_ms: 100,
            device_operation_ms: 70,
            separate_signers: true,
            prune_depth: None,
            signers_answer_clients: true,
            proxy_delay_ms: Some(500),
            regions
        }
    );

    let mut written = Vec::new();
    scenario.write(&mut written).unwrap();
    assert_eq!(Scenario::parse(&written).unwrap().scenario, scenario);

    file["regions"]["count"] = json!(0);
    assert_eq!(parse(&file).unwrap_err().place, "regions.count");
}

#[test]
fn deposits_that_the_faucet_could_never_pay_are_refused() {
    let top_up = json!({"at": 0, "do": "top_up", "sats": 6_000_000 * 100_000_000_u64});
    assert_eq!(parse(&file(json!([top_up, top_up]))).unwrap_err().place, "events[1].sats");
}
