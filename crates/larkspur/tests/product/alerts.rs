//! The alerts of `deploy/alerts.yml` fire on the metrics that real nodes serve. Prometheus's own `promtool` evaluates the rules.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;
use std::time::Duration;

use api::{Client, DelayCause, Status, SyncState};
use basalt::Rate;
use basalt::control::Condition;
use primitives::{Bech32Key, Sats};
use serde_json::json;

use crate::deposits;
use crate::network::{NODES, Network, Pace, RECIPIENT, repository, until};

/// The least that the rules ask for: two hosts, and the producers.
const SCRAPED: [&str; 5] = ["device-1", "device-2", "producer-1", "producer-2", "producer-3"];
const PACE: Pace = Pace { epoch_blocks: 2_880, emergency_delay: 1_100, basalt_block_ms: 3_600_000 };
const COIN: u64 = 100_000_000;

/// Whether the rules pass the tests in `file`, and all that `promtool` said.
fn promtool(file: &std::path::Path) -> (bool, String) {
    let path = format!("{}:{}", std::env::var("PATH").unwrap(), repository(".venv/bin").display());
    let run = Command::new("promtool").env("PATH", path).args(["test", "rules"]).arg(file).output();
    let run = run.expect("scripts/setup installs promtool");
    (run.status.success(), String::from_utf8([run.stdout, run.stderr].concat()).unwrap())
}

/// Each series of the nodes that answer, with the labels that Prometheus would add.
async fn scrape(network: &Network) -> BTreeMap<String, f64> {
    let mut all = BTreeMap::new();
    for node in SCRAPED {
        let page = Client::new(network.operator_url(node)).metrics().await;
        let page = page.map_or("up 0".into(), |page| page.replace("{role=", "{exported_role=") + "\nup 1");
        let target =
            format!(r#"job="larkspur",instance="{node}",role="{}""#, node.split('-').next().unwrap());
        for (series, value) in
            page.lines().filter(|it| !it.starts_with('#')).filter_map(|it| it.rsplit_once(' '))
        {
            let (name, labels) = series.split_once('{').unwrap_or((series, "}"));
            all.insert(format!("{name}{{{target},{labels}"), value.parse().unwrap());
        }
    }
    all
}

/// The alerts that would fire if all stayed as it is for a quarter of an hour, and each tip kept its pace.
async fn firing(network: &Network) -> BTreeSet<String> {
    let before = scrape(network).await;
    tokio::time::sleep(Duration::from_millis(500)).await;
    let series =
        scrape(network).await.into_iter().filter(|(_, value)| value.is_finite()).map(|(series, value)| {
            let earlier = before.get(&series).filter(|_| series.starts_with("larkspur_tip_height"));
            json!({"series": series, "values": format!("{value}{:+}x20", value - earlier.unwrap_or(&value))})
        });
    let expect_none =
        json!({"expr": r#"ALERTS{alertstate="firing"}"#, "eval_time": "15m", "exp_samples": []});
    let test =
        json!({"interval": "1m", "input_series": Vec::from_iter(series), "promql_expr_test": [expect_none]});
    network.write(
        "alerts.json",
        &json!({"rule_files": [repository("deploy/alerts.yml")], "tests": [test]}).to_string(),
    );

    let (is_quiet, said) = promtool(&network.path("alerts.json"));
    let names =
        said.split("alertname=\"Larkspur").skip(1).map(|rest| rest.split('"').next().unwrap().to_owned());
    let names = BTreeSet::from_iter(names);
    assert_eq!(is_quiet, names.is_empty(), "{said}");
    names
}

pub(crate) async fn until_firing(network: &Network, alerts: &[&str]) {
    let all_fire = async || {
        let firing = firing(network).await;
        println!("{firing:?}");
        alerts.iter().all(|&it| firing.contains(it)).then_some(())
    };
    until(&format!("{alerts:?} fire"), all_fire).await;
}

/// The producers of this network list no other, which is the only fault that it starts with.
pub(crate) async fn until_quiet(network: &Network) {
    let is_quiet = async || {
        let firing = firing(network).await;
        println!("{firing:?}");
        firing.iter().eq(["ProducerAlone"]).then_some(())
    };
    until("no other alert fires", is_quiet).await;
}

/// A network with no election soon, whose Basalt mines only on demand, and whose deadline is just over a week away.
pub(crate) async fn quiet_network() -> Network {
    quiet_network_with(&[]).await
}

async fn quiet_network_with(changes: &[(&str, &str)]) -> Network {
    let mut network = Network::founded_with(PACE, changes).await;
    network.basalt().pause().await.unwrap();
    NODES.into_iter().for_each(|node| network.start(node));
    for node in NODES {
        network.until(node, "it is ready", |status| status.sync_state == SyncState::Ready).await;
    }
    until_quiet(&network).await;
    network
}

fn restart_producers(network: &mut Network, change: impl Fn(&mut node::Config)) {
    for &producer in &NODES[4..] {
        network.configure(producer, &change);
        network.kill(producer);
        network.start(producer);
    }
}

async fn pay_a_deposit_address(network: &Network) {
    let address = deposits::address(&network.client("device-1"), network.key("wallet"), None).await;
    deposits::pay(network, &[(&address.script, Sats(COIN)), (&address.script, Sats(400))]).await;
}

#[test]
fn the_rules_pass_their_own_tests() {
    let (passed, said) = promtool(&repository("deploy/alerts.test.yml"));

    assert!(passed, "{said}");
}

#[tokio::test]
async fn the_outflow_is_watched_while_the_chains_time_lags_by_years() {
    let mut network = Network::founded_with(PACE, &[("start_ms = ", "start_ms = 1700000000000 # ")]).await;
    NODES.into_iter().for_each(|node| network.start(node));
    network.until("device-1", "it is ready", |status| status.sync_state == SyncState::Ready).await;

    network.run(&["wallet", "withdraw", "5btc", RECIPIENT, "--new"]).await.unwrap();

    until_firing(&network, &["OutflowHigh"]).await;
}

#[tokio::test]
async fn the_deadline_and_the_outflow_are_still_watched_once_the_devices_are_gone() {
    let mut network = quiet_network().await;
    network.run(&["wallet", "withdraw", "5btc", RECIPIENT, "--new"]).await.unwrap();
    network.kill("device-4");
    until_firing(&network, &["DeviceMissing", "QuorumMarginThin", "OutflowHigh"]).await;

    ["device-2", "device-3"].into_iter().for_each(|device| network.kill(device));
    for node in SCRAPED.into_iter().filter(|&node| node != "device-2") {
        network.until(node, "it is not ready", |status| status.sync_state != SyncState::Ready).await;
    }
    network.basalt().mine(200).await.unwrap();
    until_firing(&network, &["QuorumLost", "NodeNotReady", "DeadlineNear", "OutflowHigh"]).await;

    network.kill("device-1");
    NODES[4..].iter().for_each(|producer| network.kill(producer));
    network.clear_memory();
    NODES[..4].iter().for_each(|device| network.start(device));
    until_firing(&network, &["DeviceNeedsConfirmation", "DeadlineNear"]).await;
}

#[tokio::test]
async fn rigs_that_stop_are_noticed_although_every_signer_is_online() {
    let mut network = quiet_network().await;

    restart_producers(&mut network, |config| config.rigs.clear());

    until_firing(&network, &["BlocksStopped", "PaymentsDelayed"]).await;
}

#[tokio::test]
async fn every_node_sees_that_a_forward_is_late_and_none_minds_a_payment_that_is_too_small() {
    let network = quiet_network().await;
    network.basalt().play(Condition::FullMempool).await.unwrap();
    pay_a_deposit_address(&network).await;
    network.basalt().mine(3).await.unwrap();

    for node in NODES {
        network.until(node, "that deposits are late", |status| status.deposit_delay.is_some()).await;
    }
    until_firing(&network, &["DepositsStalled"]).await;

    network.basalt().play(Condition::Healthy).await.unwrap();
    let is_forwarded = async || {
        let mempool: Vec<String> = network.basalt().rpc("getrawmempool", json!([])).await.unwrap();
        if !mempool.is_empty() {
            network.basalt().mine(1).await.unwrap();
        }
        network.client("device-1").vault().await.ok().filter(|vault| vault.deposits > 0)
    };
    until("the deposit is forwarded", is_forwarded).await;
    until_quiet(&network).await;
}

#[tokio::test]
async fn members_that_refuse_are_noticed_and_so_is_the_queue_behind_them() {
    let mut network = quiet_network().await;
    let devices = Vec::from_iter(NODES[..4].iter().map(|device| Bech32Key(network.key(device))));
    restart_producers(&mut network, |config| config.refuse_coordinators.clone_from(&devices));
    network.run(&["wallet", "withdraw", "1btc", RECIPIENT, "--new"]).await.unwrap();
    let is_refused = |it: &Status| it.delay.iter().any(|it| it.cause == DelayCause::SignersRefuse);
    network.until("device-1", "that signers refuse", is_refused).await;

    network.basalt().mine(10).await.unwrap();

    until_firing(&network, &["SignersRefuse", "QueueOld", "PaymentsDelayed"]).await;
}

#[tokio::test]
async fn halted_nodes_show_that_an_undone_credit_has_left_the_vault_short() {
    let network = quiet_network().await;
    let (node, account) = (network.client("device-1"), network.key("wallet"));
    let memo = deposits::memo_to_the_baton(&node, account, Sats(50 * COIN)).await;
    let txid = deposits::pay(&network, &[(&memo.script, memo.amount), (&memo.memo, Sats::ZERO)]).await;
    let deposit: String = network.basalt().rpc("getrawtransaction", json!([txid])).await.unwrap();
    network.basalt().mine(7).await.unwrap();
    let is_saved = async || node.account(account).await.ok().filter(|it| it.saved.balance > Sats(50 * COIN));
    until("the deposit is saved", is_saved).await;

    network.basalt().reorg(7).await.unwrap();
    let rival = basalt::faucet::double_spend(&bitcoin::consensus::encode::deserialize_hex(&deposit).unwrap());
    let rival = json!([bitcoin::consensus::encode::serialize_hex(&rival), 0]);
    network.basalt().rpc::<String>("sendrawtransaction", rival).await.unwrap();

    until_firing(&network, &["VaultShort", "ReserveLow", "Alarm", "QuorumLost"]).await;
    let words = ["Halted", "0 of 4 devices can sign", "0% of the weight can sign", "An alarm has halted it"];
    crate::dashboard::shows(&network, "device-1", "/", &words).await;
}

#[tokio::test]
async fn a_change_that_both_layers_have_approved_is_announced() {
    for (command, terms, alert) in [
        ("amendment", &["--fee-cap", "2000"][..], "AmendmentApproved"),
        ("device", &["--seat", "3", "--key", "new.key"], "DeviceChangeApproved"),
    ] {
        let network = quiet_network().await;
        network.run(&["keygen", "new.key"]).await.unwrap();
        let propose = [command, "propose", "--node", &network.operator_url("device-1")];
        let proposed = network.run(&[&propose, terms].concat()).await.unwrap();
        for node in NODES {
            let (proposal, at) = (proposed["proposal"].as_str().unwrap(), network.operator_url(node));
            network.run(&[command, "approve", proposal, "--node", &at, "--data-dir", node]).await.unwrap();
        }

        until_firing(&network, &[alert]).await;
    }
}

#[tokio::test]
async fn a_small_fee_limit_is_named_and_nobody_is_asked_for_a_top_up() {
    let network = quiet_network_with(&[("1_000_000_000", "4_000_000")]).await;
    let founding = network.run(&["genesis", "network.toml", "--out", "again"]).await.unwrap();
    assert!(founding["reserve"].as_str().unwrap().starts_with("enough, but `daily_fee_limit`"), "{founding}");

    network.basalt().set_market_rate(Rate::from_sat_per_vb(900)).await.unwrap();
    network.basalt().mine(1).await.unwrap();
    let alarms = network.until("device-1", "an alarm", |status| !status.alarms.is_empty()).await.alarms;
    assert!(alarms.iter().map(|it| &it.name).eq(["fee_limit_low"]), "{alarms:?}");

    // Users pay the old price until the new one is buried, so the reserve pays for these five payouts.
    for paid in 1..=20 {
        network
            .run(&["wallet", "withdraw", "0.05btc", RECIPIENT, "--reference", &format!("order-{paid}")])
            .await
            .unwrap();
        if paid % 4 == 0 {
            network.until("device-1", "it is pending", |status| status.withdrawals.accepted == paid).await;
            network.basalt().mine(1).await.unwrap();
        }
    }
    until_firing(&network, &["FeeLimitNear"]).await;
}

/// There is one seat, and the largest producer has 40% of the hashrate.
#[tokio::test]
async fn hashrate_that_wins_no_seat_makes_an_election_slow_or_its_majority_cheap() {
    for (epoch_blocks, winners_percent, alert) in [(2_880, 97, "ElectionSlow"), (100, 20, "MajorityCheap")] {
        let params = format!("[params]\ncommittee_size = 1\nwinners_percent = {winners_percent}");
        let changes = [("[params]", &*params), ("weight = 35", ""), ("weight = 25", "")];
        let mut network = Network::founded_with(Pace { epoch_blocks, ..PACE }, &changes).await;
        NODES.into_iter().for_each(|node| network.start(node));

        until_firing(&network, &[alert]).await;
    }
}
