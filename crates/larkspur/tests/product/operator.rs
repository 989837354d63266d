//! Founding a network, watching it, and auditing it.

use std::collections::BTreeSet;
use std::fs;

use api::{Awaits, Recovery, SyncState};
use bitcoin::consensus::encode::{deserialize_hex, serialize_hex};
use bitcoin::hex::DisplayHex;
use bitcoin::{OutPoint, TxOut};
use primitives::{Epoch, Sats, Weight};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use vault::Tier;
use vault::testing::{Keyring, spend};

use crate::http::{answer, call};
use crate::network::{NODES, Network, RECIPIENT, repository, until};

#[tokio::test]
async fn anyone_with_the_plan_builds_the_same_genesis_and_neither_it_nor_a_key_is_ever_overwritten() {
    let network = Network::founded().await;
    let key = network.read("device-1.key");

    network.run(&["genesis", "network.toml", "--out", "elsewhere"]).await.unwrap();
    assert_eq!(network.read("elsewhere/genesis.json"), network.read("genesis.json"));

    // Another party has only the public half of Basalt's block key.
    let genesis: chain::Genesis = serde_json::from_str(&network.read("genesis.json")).unwrap();
    let block_key = primitives::Bech32Key(genesis.extensions.basalt_block_key.unwrap());
    let plan =
        network.read("network.toml").replace("# block_key =", &format!("block_key = \"{block_key}\" #"));
    std::fs::create_dir(network.path("party")).unwrap();
    network.write("party/network.toml", &plan);
    network.run(&["genesis", "party/network.toml", "--out", "party"]).await.unwrap();
    assert_eq!(network.read("party/genesis.json"), network.read("genesis.json"));
    assert!(!network.path("party/basalt.toml").exists() && !network.path("party/basalt.key").exists());

    assert!(network.run(&["genesis", "network.toml"]).await.unwrap_err().message.contains("genesis.json"));
    assert!(network.run(&["keygen", "device-1.key"]).await.is_err());
    assert_eq!(network.read("device-1.key"), key);
}

/// A deep reorg could undo one that a payout made, and no deposit could then be forwarded during the halt.
#[tokio::test]
async fn the_block_that_funds_the_vault_gives_it_its_first_connectors() {
    let network = Network::founded().await;
    let genesis: chain::Genesis = serde_json::from_str(&network.read("genesis.json")).unwrap();
    let basalt: basalt::server::Config = toml::from_str(&network.read("basalt.toml")).unwrap();

    let after_baton = &basalt.genesis_outputs[genesis.basalt.baton.vout as usize + 1..][..10];
    assert_eq!(after_baton, vec![genesis.first_vault().unwrap().output(books::coins::CONNECTOR); 10]);
}

#[tokio::test]
async fn devices_found_a_network_only_once_and_after_that_say_what_their_operators_must_do() {
    let (mut network, devices) = (Network::founded().await, &NODES[..4]);
    let marks =
        Vec::from_iter(devices.iter().map(|node| {
            std::path::PathBuf::from(format!("/dev/shm/larkspur-{}.founding", network.key(node)))
        }));
    assert!(marks.iter().all(|mark| mark.try_exists().unwrap()));
    devices.iter().for_each(|node| network.start(node));
    for node in devices {
        network.until(node, "it is ready", |status| status.sync_state == SyncState::Ready).await;
    }
    assert!(marks.iter().all(|mark| !mark.try_exists().unwrap()));

    devices.iter().for_each(|node| network.kill(node));
    network.clear_memory();
    devices.iter().for_each(|node| std::fs::remove_dir_all(network.path(node)).unwrap());
    devices.iter().for_each(|node| network.start(node));
    for node in devices {
        let says_why = |status: &api::Status| {
            status.reason.iter().any(|it| it.contains("device override --new-network"))
        };
        network.until(node, "why it waits", says_why).await;
    }

    let order = async |node: &str, how: &[&str]| {
        let url = network.operator_url(node);
        network.run(&[&["device", "override", "--node", &url, "--data-dir", node], how].concat()).await
    };
    let typo = format!("0:{}", "ab".repeat(32));
    let refusal = order(devices[0], &["--block", &typo, "--force"]).await.unwrap_err();
    assert!(refusal.message.contains("not on one chain"), "{refusal}");
    let refusal = order(devices[0], &["--new-network", "--absent", "4"]).await.unwrap_err();
    assert!(refusal.message.contains("there is no device 4"), "{refusal}");

    let operator =
        api::Client::new(network.operator_url(devices[0])).as_operator(&network.path(devices[0])).unwrap();
    let by_number = api::Vouch { newest_seal: Some(primitives::SealNumber(0)), ..api::Vouch::default() };
    assert!(operator.vouch(api::Vouch { force: true, ..by_number.clone() }).await.is_err());
    operator.vouch(by_number).await.unwrap();
    for node in &devices[1..3] {
        order(node, &["--new-network"]).await.unwrap();
    }
    for node in devices {
        network.until(node, "it is ready again", |status| status.sync_state == SyncState::Ready).await;
    }
}

/// Release 0.3.0 never spends a member's mark, so in a network that it can run such a mark does not show that nothing was sealed.
#[tokio::test]
async fn members_vouch_for_founders_that_have_lost_their_marks_only_under_rules_that_spend_every_mark() {
    for is_trusted in [true, false] {
        let network = Network::founded().await;
        let mut network = if is_trusted { network } else { network.under_released_rules() };
        for device in &NODES[..4] {
            fs::remove_file(format!("/dev/shm/larkspur-{}.founding", network.key(device))).unwrap();
        }
        NODES.into_iter().for_each(|node| network.start(node));

        let has_sealed = |status: &api::Status| status.sealed.height.0 > 0;
        let has_ended = |it: &api::Status| has_sealed(it) || (!is_trusted && it.tip.height.0 > 90);
        let status = network.until("producer-1", "it has a seal or a long chain", has_ended).await;
        assert_eq!(has_sealed(&status), is_trusted);
    }
}

#[tokio::test]
async fn founders_and_nodes_refuse_a_network_that_could_fork_or_freeze() {
    let network = Network::founded().await;
    let shipped: toml::Table = toml::from_str(&network.read("network.toml")).unwrap();
    for (table, setting, value) in [
        ("federation", "emergency_threshold", 1),
        ("params", "committee_size", 2),
        ("params", "daily_fee_limit", 5),
        ("params", "emergency_delay_blocks", 1),
        ("params", "fee_cap", 0),
        // It is in satoshis for 1,000 vB, and the documents speak of a cap of 1,000 sat/vB.
        ("params", "fee_cap", 1_000),
        ("params", "max_tx_size", 300),
        ("params", "max_cluster_size", 300),
        // These describe Basalt, and are not the founders' to choose.
        ("params", "max_tx_size", 101_000),
        ("params", "max_cluster_size", 100_000),
        ("params", "max_cluster_size", 101_001),
        ("params", "replacement_rate", 1),
        ("params", "replacement_rate", 101),
    ] {
        let mut plan = shipped.clone();
        plan[table].as_table_mut().unwrap().insert(setting.into(), value.into());
        network.write("unsound.toml", &plan.to_string());
        let refusal = network.run(&["genesis", "unsound.toml", "--out", "unsound"]).await.unwrap_err();
        assert!(refusal.message.contains(&format!("`{setting}`")), "{refusal}");
    }

    network.write("unsound.toml", &network.read("network.toml").replace("emergency_minority = true", ""));
    let refusal = network.run(&["genesis", "unsound.toml", "--out", "unsound"]).await.unwrap_err();
    assert!(refusal.message.contains("must be a majority"), "{refusal}");

    network.write("unsound.toml", &network.read("network.toml").replace("share = 0.", "share = 0.00"));
    let refusal = network.run(&["genesis", "unsound.toml", "--out", "unsound"]).await.unwrap_err();
    assert!(refusal.message.contains("`rigs` must be at least"), "{refusal}");

    let mut genesis: Value = serde_json::from_str(&network.read("genesis.json")).unwrap();
    genesis["params"]["daily_fee_limit"] = json!(5);
    network.write("genesis.json", &genesis.to_string());
    let (ran, text) = network.output(network.command(&["node", "--config", "device-1.toml"])).await;
    assert!(!ran && text.contains("`daily_fee_limit` must be at least"), "{text}");
}

#[tokio::test]
async fn genesis_names_the_line_of_a_secret_key_in_the_plan_and_never_prints_the_key() {
    let network = Network::founded().await;
    let (plan, secret) = (network.read("network.toml"), keyfile::generate().to_bech32());
    let public = primitives::Bech32Key(network.key("device-1")).to_string();
    let line = 1 + plan.lines().position(|it| it.contains(&public)).unwrap();
    network.write("pasted.toml", &plan.replace(&public, &secret));

    let (succeeded, said) =
        network.output(network.command(&["genesis", "pasted.toml", "--out", "pasted"])).await;

    assert!(!succeeded && !said.contains(secret.as_str()), "{said}");
    assert!(said.contains(&format!("line {line} holds a secret key")), "{said}");
}

#[tokio::test]
async fn genesis_says_when_the_reserve_could_not_evict_a_pin() {
    let network = Network::founded().await;
    let shipped = network.run(&["genesis", "network.toml", "--out", "shipped"]).await.unwrap();
    assert!(shipped["reserve"].as_str().unwrap().starts_with("pays for evicting a pin"), "{shipped}");

    let plan = network.read("network.toml").replace(r#"reserve = "10btc""#, r#"reserve = "1.01btc""#);
    network.write("small.toml", &plan);
    let small = network.run(&["genesis", "small.toml", "--out", "small"]).await.unwrap();
    assert!(small["reserve"].as_str().unwrap().starts_with("too small: above 250"), "{small}");
}

#[tokio::test]
async fn after_a_recycle_an_outsider_arrives_at_the_figures_of_the_node() {
    let network = Network::running().await;
    let node = network.client("device-1");
    let deposited = network.run(&["wallet", "deposit", "--faucet", "2btc"]).await.unwrap();
    let paid = network.run(&["wallet", "withdraw", "1btc", RECIPIENT, "--new", "--wait"]).await.unwrap();
    let moved_on = async || node.vault().await.ok().filter(|it| it.addresses[0].epoch > Epoch(0));
    let vault = until("the first address is empty", moved_on).await;

    let audit = network
        .run(&["audit", "--signers", "--genesis", "genesis.json", "--node", &network.url("producer-2")])
        .await
        .unwrap();

    let figures = &audit["figures"];
    assert_eq!(
        [&figures["deposits"], &figures["paid"], &figures["owed"]],
        [&json!(1), &json!(1), &json!(vault.owed)]
    );
    let [balance, fee] = [&deposited["balance"], &paid["withdrawal"]["fee"]].map(|it| it.as_u64().unwrap());
    assert_eq!((vault.owed.0, &figures["other_prices"]), (balance - 100_000_000 - fee, &json!([])));
    let elected = answer(async || node.committees().await).await.unwrap().remove(1);
    assert_eq!(audit["committees"][1]["members"], json!(elected.members));
    let signed = audit["signed"].as_array().unwrap();
    assert_eq!(signed[0]["epoch"], 0);
    for entry in signed {
        let has = |layer| entry["seats"].as_array().unwrap().iter().any(|seat| seat.get(layer).is_some());
        assert!(has("device") && has("member"), "{entry}");
    }
}

#[tokio::test]
async fn an_audit_that_finds_the_vault_short_still_names_who_signed_the_theft() {
    let mut network = Network::founded().await;
    let genesis: chain::Genesis = serde_json::from_str(&network.read("genesis.json")).unwrap();
    let secrets = NODES.map(|node| keyfile::read_one(&network.path(&format!("{node}.key"))).unwrap());
    let thieves = Keyring::without_secrets(genesis.first_signers().unwrap()).knowing(secrets);

    // The deposit is larger than the reserve, and is stolen before any node can sweep it.
    let (basalt, amount) = (network.basalt(), Sats(2_000_000_000));
    let memo = chain::deposit_memo(&[(genesis.accounts[0].0, amount)]);
    let outputs = [thieves.vault().output(amount), TxOut { value: Sats::ZERO.into(), script_pubkey: memo }];
    until("Basalt answers", async || basalt.mine(1).await.ok()).await;
    let deposit = OutPoint::new(basalt.faucet(outputs.to_vec(), None).await.unwrap(), 0);
    basalt.mine(1).await.unwrap();
    let loot = TxOut { value: Sats(amount.0 - 100_000).into(), script_pubkey: attacks::loot() };
    let theft = spend(thieves.vault().leaf(Tier::Normal), [deposit], vec![loot]);
    let theft = thieves.sign(Tier::Normal, &theft, &outputs[..1], thieves.signers().seats()).unwrap();
    basalt.rpc::<Value>("sendrawtransaction", json!([serialize_hex(&theft), 0])).await.unwrap();
    basalt.mine(chain::BURIED_DEPTH).await.unwrap();
    NODES.into_iter().for_each(|node| network.start(node));

    let finds_it_short = async || {
        let (passed, text) = network.output(network.command(&["audit", "--signers"])).await;
        (!passed && text.contains("less than Larkspur owes")).then_some(text)
    };
    let text = until("the audit finds the vault short", finds_it_short).await;
    let line = text.lines().find(|line| line.contains(&theft.compute_txid().to_string())).expect(&text);
    assert!(line.contains("device:") && line.contains("member:"), "{line}");
}

/// Starts a proxy for `node` that refuses the first call of each path as rate limited, and returns its URL.
async fn rate_limiting_proxy(node: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let limited = json!(api::Error::new(api::ErrorCode::RateLimited, "too many calls")).to_string();
    tokio::spawn(async move {
        let mut seen = BTreeSet::new();
        while let Ok((mut client, _)) = listener.accept().await {
            let (mut reader, mut head) = (BufReader::new(&mut client), String::new());
            while reader.read_line(&mut head).await.unwrap() > "\r\n".len() {}
            let path = head.split(' ').nth(1).unwrap();
            let (status, body) = if seen.insert(path.to_owned()) {
                (429, limited.clone())
            } else {
                call(Method::GET, format!("{node}{path}"), "").await
            };
            let answer = format!("HTTP/1.1 {status} \r\nconnection: close\r\n\r\n{body}");
            client.write_all(answer.as_bytes()).await.unwrap();
        }
    });
    url
}

#[tokio::test]
async fn an_audit_waits_whenever_the_node_limits_its_calls() {
    let network = Network::running().await;
    let proxy = rate_limiting_proxy(network.operator_url("device-1")).await;
    answer(async || network.client("device-1").committees().await).await.unwrap();

    let (passed, text) = network.output(network.command(&["audit", "--node", &proxy])).await;

    assert!(passed, "{text}");
}

#[tokio::test]
async fn an_operator_whose_vote_proposal_or_approval_is_refused_is_told_what_to_do_about_it() {
    let network = Network::running().await;
    let at = network.operator_url("producer-1");
    let genesis = network.client("producer-1").status().await.unwrap().genesis;
    for (file, owner) in [("device-1.key", "a device's"), ("producer-2.key", "a producer's")] {
        let secret = keyfile::read_one(&network.path(file)).unwrap();
        let proposal = api::Encoded::of(&chain::DeviceProposal::sign(genesis, &secret, 1, 3));
        let proposal = proposal.bytes.to_lower_hex_string();
        for command in [&["propose", "--seat", "3", "--key", file][..], &["inspect", &proposal]] {
            let refusal = network.run(&[&["device", "--node", &at], command].concat()).await.unwrap_err();
            assert!(refusal.message.contains(owner) && refusal.what_to_do.contains("keygen"), "{refusal}");
        }
        let approve = ["device", "approve", &proposal, "--node", &at, "--data-dir", "producer-1"];
        let refusal = network.run(&approve).await.unwrap_err();
        assert!(refusal.what_to_do.contains("another proposal"), "{refusal}");
    }

    let operator = api::Client::new(at).as_operator(&network.path("producer-1")).unwrap();
    for force in [false, true] {
        let vote = async || operator.vote(api::CastVote { keep: Epoch(99), force }).await;
        let refusal = answer(vote).await.unwrap_err();
        assert!(refusal.to_string().contains("Check `keep`"), "{refusal}");
    }
}

#[tokio::test]
async fn operators_replace_a_dead_device_and_an_outsider_sees_it() {
    let mut network = Network::running().await;
    network.kill("device-4");
    let new = network.run(&["keygen", "new.key"]).await.unwrap()["hex"].clone();
    let at = |node| network.operator_url(node);
    let propose = ["device", "propose", "--seat", "3", "--key", "new.key", "--node", &at("device-1")];
    let proposal = network.run(&propose).await.unwrap()["proposal"].as_str().unwrap().to_owned();
    let inspect = ["device", "inspect", &proposal, "--node", &at("producer-1")];
    assert_eq!(network.run(&inspect).await.unwrap()["change"], json!({"number": 1, "seat": 3, "key": new}));

    let uninvited = network.client("device-1").at(&at("device-1")).approve(None).await.unwrap_err();
    assert_eq!(uninvited.code(), Some(api::ErrorCode::Unauthorized));
    for node in NODES.into_iter().filter(|&node| node != "device-4") {
        network
            .run(&["device", "approve", &proposal, "--node", &at(node), "--data-dir", node])
            .await
            .unwrap();
    }
    let in_office = async || network.run(&inspect).await.ok()?["approved"]["in_office"].as_u64();
    until("the new device is in office", in_office).await;
    let late = ["device", "approve", &proposal, "--node", &at("device-1"), "--data-dir", "device-1"];
    assert_eq!(network.run(&late).await.unwrap()["approved"]["change"]["key"], new);
    let retired = ["device", "propose", "--seat", "0", "--key", "device-4.key", "--node", &at("producer-1")];
    assert!(network.run(&retired).await.unwrap_err().message.contains("once was a device's"));

    let audit = network.run(&["audit"]).await.unwrap();
    assert_eq!(audit["committees"].as_array().unwrap().last().unwrap()["devices"][3], new);
}

#[tokio::test]
async fn operators_cover_a_deposit_that_a_deep_reorg_took_back_and_the_audit_passes() {
    let network = Network::running().await;
    let (basalt, node) = (network.basalt(), network.client("device-1"));
    let height = async || basalt.rpc::<u32>("getblockcount", json!([])).await.unwrap();
    let (fork, account) = (height().await, node.genesis().await.unwrap().accounts[0].0);
    let (home, amount) =
        (answer(async || node.committees().await).await.unwrap().remove(0).script, Sats(2_000_000_000));
    let memo = chain::deposit_memo(&[(account, amount)]);
    let pay = |script_pubkey, value: Sats| TxOut { value: value.into(), script_pubkey };
    basalt.pause().await.unwrap();
    let deposit = basalt.faucet(vec![pay(home, amount), pay(memo, Sats::ZERO)], None).await.unwrap();
    let deposit: String = basalt.rpc("getrawtransaction", json!([deposit])).await.unwrap();
    basalt.resume().await.unwrap();
    // This is more than the account had before the deposit.
    until("it is credited", async || node.account(account).await.ok().filter(|it| it.saved.balance > amount))
        .await;
    network.run(&["wallet", "withdraw", "15btc", RECIPIENT, "--new", "--wait"]).await.unwrap();
    let before = answer(async || node.account(account).await).await.unwrap().saved;

    basalt.pause().await.unwrap();
    basalt.reorg(height().await - fork).await.unwrap();
    let rival = basalt::faucet::double_spend(&deserialize_hex(&deposit).unwrap());
    basalt.rpc::<Value>("sendrawtransaction", json!([serialize_hex(&rival), 0])).await.unwrap();
    basalt.resume().await.unwrap();
    let recover = async |node, more: &[&str]| {
        let command = ["recover", "--node", &network.operator_url(node), "--data-dir", node];
        serde_json::from_value::<Recovery>(network.run(&[&command, more].concat()).await.unwrap()).unwrap()
    };
    let awaiting = async |node, step| {
        until("it gets there", async || Some(recover(node, &[]).await).filter(|it| it.awaits == step)).await
    };
    let short = awaiting("device-1", Awaits::TopUp).await;
    assert_eq!(
        (short.advances[0].account, node.status().await.unwrap().sync_state),
        (account, SyncState::Halted)
    );

    let is_shown = async || Some(recover("device-1", &[]).await).filter(|it| it.address.is_some());
    let short = until("the last handover is buried", is_shown).await;
    let vault = api::script_of(&short.address.unwrap()).unwrap();
    assert_eq!(short.script.as_ref(), Some(&vault));
    basalt.faucet(vec![pay(vault, short.loss)], None).await.unwrap();
    for node in NODES {
        awaiting(node, Awaits::Operator).await;
    }
    // Three of the four devices are enough, and the seal then ends the alarm on the other.
    for node in &NODES[1..] {
        recover(node, &["--accept", &format!("{}sat", short.loss.0)]).await;
    }
    awaiting("device-1", Awaits::Nothing).await;

    let after = answer(async || node.account(account).await).await.unwrap();
    assert_eq!((after.saved, after.advance), (before, short.loss));
    network.run(&["wallet", "withdraw", "1btc", RECIPIENT, "--new", "--wait"]).await.unwrap();
    let figures = network.run(&["audit", "--genesis", "genesis.json"]).await.unwrap()["figures"].take();
    assert_eq!(
        [&figures["paid"], &figures["undone_credits"], &figures["loss"]],
        [&json!(2), &json!(1), &json!(short.loss)]
    );
}

#[tokio::test]
async fn a_node_that_has_not_caught_up_never_tells_its_operator_that_there_is_nothing_to_recover() {
    let mut network = Network::founded().await;
    network.start("device-1");
    network.until("device-1", "anything", |_| true).await;

    let url = network.operator_url("device-1");
    let command = ["recover", "--node", &url, "--data-dir", "device-1"];
    for more in [&[][..], &["--accept", "1btc"]] {
        let is_refused = async || {
            let (succeeded, text) = network.output(network.command(&[&command, more].concat())).await;
            assert!(!succeeded, "{text}");
            text.contains("cannot tell what the vault lacks").then_some(())
        };
        until("it refuses", is_refused).await;
    }
}

#[tokio::test]
async fn a_node_that_hears_no_member_sees_their_quorum_in_the_seals_for_as_long_as_those_come() {
    let mut network = Network::founded().await;
    // Without its key, producer-3 still mines but only follows.
    let mut config: node::Config = toml::from_str(&network.read("producer-3.toml")).unwrap();
    config.keys.signing.clear();
    network.write("producer-3.toml", &config.to_toml().unwrap());
    NODES.into_iter().for_each(|node| network.start(node));
    let follower = network.client("producer-3");
    let members = async || follower.signers().await.ok().map(|signers| signers.members);

    until("it sees a quorum", async || members().await.filter(|it| it.live >= it.needed)).await;
    ["producer-1", "producer-2"].into_iter().for_each(|node| network.kill(node));
    until("it sees no member", async || members().await.filter(|it| it.live == Weight(0))).await;
}

#[tokio::test]
async fn a_node_that_cannot_start_says_why_in_its_json_log() {
    let network = Network::founded().await;

    let (succeeded, log) =
        network.output(network.command(&["node", "--log-json", "--config", "lost.toml"])).await;

    let line: Value = serde_json::from_str(&log).expect(&log);
    assert!(!succeeded && line["fields"]["reason"].as_str().unwrap().contains("lost.toml"), "{log}");
}

#[tokio::test]
async fn every_metric_that_an_example_alert_reads_is_exported() {
    let network = Network::running().await;
    let scrape = async |node, name| {
        let (_, metrics) = call(Method::GET, network.operator_url(node) + "/metrics", "").await;
        metrics.contains(name).then_some(metrics)
    };
    let metrics = until("it has books", async || scrape("device-1", "larkspur_owed_sats").await).await
        + &until("it has a seat", async || scrape("producer-1", "larkspur_pool_devices_reached").await).await;
    let alerts = fs::read_to_string(repository("deploy/alerts.yml")).unwrap();
    let words = alerts.split(|letter: char| !letter.is_alphanumeric() && letter != '_');

    // An alarm has a series only while it is raised.
    for name in words.filter(|word| word.starts_with("larkspur_") && *word != "larkspur_alarm") {
        assert!(
            metrics.lines().any(|line| line.split([' ', '{']).next() == Some(name)),
            "{name} is missing:\n{metrics}"
        );
    }
    assert!(metrics.contains("larkspur_weight_needed{layer=\"devices\"} 3"), "{metrics}");
}

#[tokio::test]
async fn a_plan_that_names_no_daily_fee_limit_gets_the_one_that_the_shipped_plan_names() {
    let network = Network::founded().await;
    let plan = network.read("network.toml");
    network.write("short.toml", &plan.replace("daily_fee_limit = ", "# "));

    let short = network.run(&["genesis", "short.toml", "--out", "short"]).await.unwrap();

    let shipped = network.run(&["genesis", "network.toml", "--out", "shipped"]).await.unwrap();
    assert_eq!(short["genesis"], shipped["genesis"]);
}
