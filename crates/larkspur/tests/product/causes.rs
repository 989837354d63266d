//! While something waits, the status, the log, the metrics and the commands name the true cause.

use api::{DelayCause, Status, SyncState};
use basalt::control::Condition;
use primitives::Sats;
use serde_json::{Value, json};

use crate::dashboard::shows;
use crate::deposits;
use crate::network::{EMERGENCY_DELAY, NODES, Network, RECIPIENT, until};

async fn operator_page(network: &Network, node: &str, path: &str) -> String {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let Ok(answer) = http.get(network.operator_url(node) + path).send().await else { return String::new() };
    answer.text().await.unwrap()
}

async fn until_it_has(network: &Network, node: &str, path: &str, words: &[&str]) {
    let has_all = |page: &String| words.iter().all(|word| page.contains(word));
    until(&format!("{path} has {words:?}"), async || {
        Some(operator_page(network, node, path).await).filter(has_all)
    })
    .await;
}

async fn until_it_warns(network: &Network, node: &str, words: &str) {
    let warns = |line: &str| line.contains("WARN") && line.contains(words);
    let look = async || network.read(&format!("{node}.log")).lines().any(warns).then_some(());
    until(&format!("{node} warns of {words}"), look).await;
}

fn blames(delay: &Option<api::Delay>, cause: DelayCause) -> bool {
    delay.as_ref().is_some_and(|it| it.cause == cause)
}

#[tokio::test]
async fn the_node_the_wallet_and_the_audit_name_each_state_of_bitcoin_core_and_never_its_password() {
    let mut network = Network::founded().await;
    let url = format!("http://user:hunter2@127.0.0.1:{}", network.basalt_port);
    network.configure("device-1", |config| config.basalt.url = url.clone().into());
    NODES.into_iter().for_each(|node| network.start(node));
    let said = async |arguments: &[&str]| {
        let mut command = network.command(arguments);
        command.env("LARKSPUR_BASALT", &url);
        let (_, text) = network.output(command).await;
        assert!(!text.contains("hunter2"), "{text}");
        text
    };

    for (condition, node, wallet, audit) in [
        (Condition::NoEstimate, "no fee estimate", "no fee estimate", "Passed"),
        (Condition::WarmingUp, "warming up", "warming up", "warming up"),
        (Condition::FullQueue, "work queue", "work queue", "work queue"),
        (Condition::WrongPassword, "password", "password", "password"),
        (Condition::PrunedBelow(1), "pruned", "pruned", "pruned"),
    ] {
        network.basalt().play(Condition::Healthy).await.unwrap();
        until_it_has(&network, "device-1", "/readyz", &["ready\n"]).await;
        network.basalt().play(condition.clone()).await.unwrap();

        network.until("device-1", node, |it| it.basalt_problem.iter().any(|it| it.contains(node))).await;
        until_it_has(&network, "device-1", "/readyz", &["not_ready", node]).await;
        until_it_warns(&network, "device-1", node).await;
        for (arguments, expected) in [
            (&["wallet", "reclaim", RECIPIENT, "--scan"][..], wallet),
            (&["audit", "--genesis", "genesis.json", "--from-genesis"], audit),
        ] {
            let text = said(arguments).await;
            assert!(text.contains(expected), "{condition:?}: {text}");
        }
    }
    for command in [&["audit"][..], &["wallet", "reclaim"], &["wallet", "deposit"]] {
        assert!(said(&[command, &["--help"]].concat()).await.contains("LARKSPUR_BASALT"));
    }
    said(&["wallet", "deposit"]).await;
    assert!(!network.read("device-1.log").contains("hunter2"));
}

/// The commands get a copy of the server, because the nodes must go on answering them.
#[tokio::test]
async fn core_29_serves_the_wallet_and_the_audit_but_no_node() {
    let mut network = Network::running().await;
    network.basalt().pause().await.unwrap();
    let url = network.stalled_basalt().await;
    let config: basalt::server::Config = toml::from_str(&network.read("stalled.toml")).unwrap();
    let controls = basalt::control::Client::new(config.listen, &config.credential).unwrap();
    controls.play(Condition::Version(29)).await.unwrap();

    let verdict = network.run(&["audit", "--genesis", "genesis.json", "--basalt", &url]).await.unwrap();
    assert_eq!(verdict["passed"], true);
    let (_, said) =
        network.output(network.command(&["wallet", "reclaim", RECIPIENT, "--scan", "--basalt", &url])).await;
    assert!(said.contains("no unspent payment"), "{said}");

    network.basalt().play(Condition::Version(29)).await.unwrap();
    until_it_has(&network, "device-1", "/readyz", &["not_ready", "Core 30 or later"]).await;
    until_it_warns(&network, "device-1", "Core 30 or later").await;
}

#[tokio::test]
async fn a_withdrawal_waits_while_there_is_no_estimate_and_is_then_paid_through_core_30() {
    let network = Network::running().await;
    network.basalt().play(Condition::NoEstimate).await.unwrap();
    for node in NODES {
        network.until(node, "it has no estimate", |it| it.basalt_problem.is_some()).await;
    }
    network.run(&["wallet", "withdraw", "1btc", RECIPIENT, "--new"]).await.unwrap();

    let status = network.until("device-1", "why", |it| blames(&it.delay, DelayCause::NoEstimate)).await;
    assert_eq!(status.withdrawals.accepted, 0);
    shows(&network, "device-1", "/", &["they are late", "no fee estimate", ">no estimate<"]).await;

    network.basalt().play(Condition::Version(30)).await.unwrap();
    network
        .until("device-1", "it is paid", |it| it.withdrawals.paid == 1 && it.basalt_problem.is_none())
        .await;
}

#[tokio::test]
async fn signers_are_not_blamed_for_what_basalt_rejects() {
    let network = Network::running().await;
    network.basalt().pause().await.unwrap();
    network.basalt().play(Condition::FullMempool).await.unwrap();
    let address = deposits::address(&network.client("device-1"), network.key("wallet"), None).await;
    deposits::pay(&network, &[(&address.script, Sats(150_000_000))]).await;
    network.basalt().mine(1).await.unwrap();
    network.run(&["wallet", "withdraw", "1btc", RECIPIENT, "--new"]).await.unwrap();

    let both_wait = |it: &Status| {
        [&it.delay, &it.deposit_delay].iter().all(|it| blames(it, DelayCause::RejectedByBasalt))
    };
    let status = network.until("device-1", "that Basalt rejects both", both_wait).await;
    assert!(status.delay.unwrap().message.contains("mempool full"));
    until_it_warns(&network, "device-1", "mempool full").await;

    network.basalt().play(Condition::Healthy).await.unwrap();
    network
        .until("device-1", "that all is well", |it| it.delay.is_none() && it.deposit_delay.is_none())
        .await;
}

#[tokio::test]
async fn members_that_refuse_are_named_everywhere_and_are_no_quorum() {
    let mut network = Network::running().await;
    let node = network.client("device-1");
    let restart = |network: &mut Network, refused: &[&str]| {
        let refused = Vec::from_iter(refused.iter().map(|device| primitives::Bech32Key(network.key(device))));
        for member in NODES.into_iter().filter(|it| it.starts_with("producer")) {
            network.configure(member, |config| config.refuse_coordinators.clone_from(&refused));
            network.kill(member);
            network.start(member);
        }
    };
    // The address must not reach its deadline, nor the deposit the end of its forwarding.
    network.basalt().pause().await.unwrap();
    restart(&mut network, &Vec::from_iter(NODES.into_iter().filter(|it| it.starts_with("device"))));
    let address = deposits::address(&node, network.key("wallet"), None).await;
    let txid = deposits::pay(&network, &[(&address.script, Sats(150_000_000))]).await;
    network.basalt().mine(1).await.unwrap();
    network.run(&["wallet", "withdraw", "1btc", RECIPIENT, "--new"]).await.unwrap();

    let both_wait =
        |it: &Status| [&it.delay, &it.deposit_delay].iter().all(|it| blames(it, DelayCause::SignersRefuse));
    let status = network.until("device-1", "that signers refuse", both_wait).await;
    assert!(status.delay.unwrap().message.contains("0% of its weight willing to sign"));
    let refused = "answer=\"refused\",refusal=\"NotACoordinator\"} 1";
    until_it_has(&network, "device-1", "/metrics", &[refused, "payout_weight_spare{layer=\"members\"} -"])
        .await;
    until_it_has(&network, "device-1", "/v1/signers", &["\"withholding\":true", "NotACoordinator"]).await;
    shows(&network, "device-1", "/", &["Too few sign", "Not signing:", "has told the signer to refuse"])
        .await;
    for node in ["device-1", "producer-1"] {
        until_it_warns(&network, node, "NotACoordinator").await;
    }
    network.basalt().mine(2).await.unwrap();
    for (node, cause) in
        [("device-1", DelayCause::SignersRefuse), ("producer-1", DelayCause::AwaitingSignatures)]
    {
        let late = async || {
            network.client(node).deposits(txid).await.ok()?.pop().filter(|it| blames(&it.delay, cause))
        };
        assert_eq!(until("the deposit is late", late).await.expected_seconds, None);
    }

    restart(&mut network, &[]);
    network.basalt().resume().await.unwrap();
    let is_well = |it: &Status| it.withdrawals.paid == 1 && it.delay.is_none() && it.deposit_delay.is_none();
    network.until("device-1", "that all is well", is_well).await;
}

#[tokio::test]
async fn below_quorum_a_deposit_gives_the_delay_and_after_a_power_cut_the_missing_devices_are_named() {
    let mut network = Network::running().await;
    let node = network.client("device-1");
    let address = deposits::address(&node, network.key("wallet"), None).await;
    network.kill_between_seals(["device-3", "device-4"]).await;
    let txid = deposits::pay(&network, &[(&address.script, Sats(150_000_000))]).await;

    let late = async || {
        node.deposits(txid).await.ok()?.pop().filter(|it| blames(&it.delay, DelayCause::DevicesBelowQuorum))
    };
    assert_eq!(until("the deposit is late", late).await.expected_seconds, None);

    ["device-1", "device-2"].into_iter().for_each(|device| network.kill(device));
    network.start("device-1");
    let metrics =
        ["larkspur_ready 0", "name=\"device-1\"} 1", "name=\"device-2\"} 0", "larkspur_weight_live{"];
    until_it_has(&network, "device-1", "/metrics", &metrics).await;
    let signers = node.signers().await.unwrap();
    let missing = signers.devices.signers.into_iter().filter(|it| !it.live).filter_map(|it| it.name);
    assert!(signers.may_be_behind && missing.take(3).eq(["device-2", "device-3", "device-4"]));
    shows(&network, "device-1", "/", &["This node cannot say", "Missing:", ">device-3</code>"]).await;
}

#[tokio::test]
async fn a_quote_promises_no_time_while_nobody_makes_blocks() {
    let mut network = Network::founded().await;
    NODES.into_iter().for_each(|node| network.configure(node, |config| config.rigs.clear()));
    NODES.into_iter().for_each(|node| network.start(node));

    network.until("device-1", "why", |it| blames(&it.delay, DelayCause::AwaitingBlocks)).await;
    assert_eq!(network.run(&["wallet", "quote", "1btc"]).await.unwrap()["expected_seconds"], Value::Null);
}

#[tokio::test]
async fn genesis_refuses_each_setting_in_a_wrong_unit_and_names_the_right_one() {
    let network = Network::founded().await;
    let shipped: toml::Value = toml::from_str(&network.read("network.toml")).unwrap();
    for (setting, value, unit) in [
        ("start_ms", 1_800_000_000_i64, "milliseconds"),
        ("start_ms", 1_800_000_000_000_000, "milliseconds"),
        ("share", 40, "fraction"),
        ("emergency_delay_blocks", 499_999_999, "Basalt blocks"),
        ("emergency_delay_blocks", 2_419_200, "Basalt blocks"),
        ("epoch_blocks", 86_400, "Larkspur blocks"),
        ("epoch_blocks", 1, "Larkspur blocks"),
        ("block_seconds", 30_000, "seconds"),
        ("basalt_block_seconds", 10, "seconds"),
        ("basalt_block_seconds", 600_000, "seconds"),
        ("device_change_delay_seconds", 7, "seconds"),
        ("device_change_delay_seconds", 604_800_000, "seconds"),
        ("winners_percent", 1, "percent"),
        ("min_rate_percent", 1, "percent"),
        ("opening_price", 5, "1,000 vB"),
        ("fee_cap", 5_000, "1,000 vB"),
        ("opening_deposit_fee", 5_000_000, "satoshis"),
        ("transfer_fee", 100_000, "satoshis"),
        ("account_fee", 1_000_000, "satoshis"),
        ("daily_fee_limit", 500_000_000_000, "satoshis"),
        ("reserve_target", 10, "satoshis"),
        ("dust_budget", 3, "satoshis"),
    ] {
        let mut plan = shipped.clone();
        let table = match setting {
            "start_ms" => &mut plan,
            "share" => &mut plan["rigs"][0],
            _ => &mut plan["params"],
        };
        table.as_table_mut().unwrap().insert(setting.into(), value.into());
        network.write("wrong.toml", &toml::to_string(&plan).unwrap());
        let refusal = network.run(&["genesis", "wrong.toml", "--out", "wrong"]).await.unwrap_err();
        assert!(
            refusal.message.contains(&format!("`{setting}`")) && refusal.message.contains(unit),
            "{refusal}"
        );
    }
}

/// That genesis is one that only the release would make.
#[tokio::test]
async fn a_node_runs_any_released_genesis_says_that_its_peers_have_another_and_nobody_is_banned() {
    let mut network = Network::founded().await;
    let mut genesis: Value = serde_json::from_str(&network.read("genesis.json")).unwrap();
    (genesis["version"], genesis["params"]["emergency_delay_blocks"]) = (json!(3), json!(499_999_999));
    genesis.as_object_mut().unwrap().remove("extensions");
    network.write("other.json", &genesis.to_string());
    network.configure("producer-3", |it| (it.genesis, it.basalt.trust_blocks) = ("other.json".into(), true));
    NODES.into_iter().for_each(|node| network.start(node));

    let theirs =
        network.until("device-1", "it is ready", |it| it.sync_state == SyncState::Ready).await.genesis;
    let cause = format!("another genesis, {theirs}");
    network.until("producer-3", &cause, |it| it.reason.iter().any(|it| it.contains(&cause))).await;
    for node in ["producer-3", "device-1"] {
        until_it_warns(&network, node, "another genesis").await;
        assert!(operator_page(&network, node, "/metrics").await.contains("larkspur_p2p_bans_total 0"));
    }
}

#[tokio::test]
async fn in_an_emergency_the_status_says_that_a_deposit_and_a_transfer_are_not_being_saved() {
    let mut network = Network::running().await;
    let node = network.client("device-1");
    ["device-3", "device-4"].into_iter().for_each(|node| network.kill(node));
    network.basalt().mine(EMERGENCY_DELAY).await.unwrap();
    let is_calm = |it: &Status| {
        it.alarms.iter().any(|it| it.name == "emergency") && it.delay.is_none() && it.deposit_delay.is_none()
    };
    network.until("device-1", "that nothing waits in the emergency", is_calm).await;

    let memo = deposits::memo_to_the_baton(&node, network.key("wallet"), Sats(100_000_000)).await;
    deposits::pay(&network, &[(&memo.script, memo.amount), (&memo.memo, Sats::ZERO)]).await;
    network.until("device-1", "why it waits", |it| blames(&it.deposit_delay, DelayCause::AwaitingSeal)).await;
    shows(&network, "device-1", "/", &["Deposits are late", "in an emergency"]).await;

    let payee = primitives::Bech32Key(network.key("rig-1")).to_string();
    let transfer =
        async || network.run(&["wallet", "transfer", "1btc", &payee, "--reference", "rent"]).await.ok();
    until("the transfer is taken", transfer).await;
    network.until("device-1", "why it waits", |it| blames(&it.delay, DelayCause::AwaitingSeal)).await;

    // A withdrawal's payout makes all that came before it final.
    let withdraw = ["wallet", "withdraw", "1btc", RECIPIENT, "--reference", "out"];
    until("the withdrawal is taken", async || network.run(&withdraw).await.ok()).await;
    network.until("device-1", "that all is saved", |it| it.withdrawals.saved == 1 && is_calm(it)).await;
}
