//! An outsider who audits thieves, honest signers and a node that hides what it knows.

use std::collections::BTreeMap;
use std::sync::Mutex;

use api::{DepositAddressQuery, SyncState};
use bitcoin::consensus::encode::serialize_hex;
use bitcoin::{OutPoint, TxOut};
use primitives::{Epoch, Sats, SecretKey};
use serde_json::{Value, json};
use signer::Words;
use vault::Tier;
use vault::testing::{Keyring, spend};

use crate::deposits::{alice, pay, with_basalt_paused};
use crate::network::{NODES, Network, Pace, RECIPIENT, until};
use crate::proxy;

const FAILED: i32 = 3;
const UNDECIDED: i32 = 4;
const ON_THE_DEVICES_WORD: i32 = 5;
const DEADLINE: u32 = 600;
const COIN: Sats = Sats(1_000_000);

/// The exit code of `larkspur audit`, and all that it printed. It is run again until it comes to a verdict.
async fn audit(network: &Network) -> (i32, String) {
    verdict_at(network, &network.url("device-1")).await
}

pub(crate) async fn verdict_at(network: &Network, node: &str) -> (i32, String) {
    let verdict = async || Some(audit_at(network, node).await).filter(|it| it.0 != 1);
    until("the audit has a verdict", verdict).await
}

pub(crate) async fn audit_at(network: &Network, node: &str) -> (i32, String) {
    let mut command = network.command(&["audit", "--genesis", "genesis.json", "--node", node]);
    let output = tokio::task::spawn_blocking(move || command.output()).await.unwrap().unwrap();
    (output.status.code().unwrap(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[tokio::test]
async fn an_audit_finds_a_theft_that_is_smaller_than_the_reserve() {
    let mut network = Network::founded().await;
    let genesis: chain::Genesis = serde_json::from_str(&network.read("genesis.json")).unwrap();
    let secrets = NODES.map(|node| keyfile::read_one(&network.path(&format!("{node}.key"))).unwrap());
    let thieves = Keyring::without_secrets(genesis.first_signers().unwrap()).knowing(secrets);

    let (basalt, amount) = (network.basalt(), Sats(900_000_000));
    let memo = chain::deposit_memo(&[(genesis.accounts[0].0, amount)]);
    let outputs = [thieves.vault().output(amount), TxOut { value: Sats::ZERO.into(), script_pubkey: memo }];
    until("Basalt answers", async || basalt.mine(1).await.ok()).await;
    let deposit = OutPoint::new(basalt.faucet(outputs.to_vec(), None).await.unwrap(), 0);
    basalt.mine(1).await.unwrap();
    steal(&network, &thieves, deposit, &outputs[0]).await;
    NODES.into_iter().for_each(|node| network.start(node));

    let (code, text) = audit(&network).await;
    assert_eq!(code, FAILED, "9 BTC were stolen, and the audit says:\n{text}");
}

#[tokio::test]
async fn an_audit_finds_the_theft_of_a_late_deposit_from_an_old_address() {
    let mut network = with_basalt_paused().await;
    let genesis: chain::Genesis = serde_json::from_str(&network.read("genesis.json")).unwrap();
    let secrets = NODES.map(|node| keyfile::read_one(&network.path(&format!("{node}.key"))).unwrap());
    let thieves = Keyring::without_secrets(genesis.first_signers().unwrap()).knowing(secrets);
    NODES.into_iter().for_each(|node| network.kill(node));

    let (basalt, amount) = (network.basalt(), Sats(10_000_000_000));
    let memo = chain::deposit_memo(&[(SecretKey::from_seed(b"alice").key(), amount)]);
    let outputs = [thieves.vault().output(amount), TxOut { value: Sats::ZERO.into(), script_pubkey: memo }];
    let deposit = OutPoint::new(basalt.faucet(outputs.to_vec(), None).await.unwrap(), 0);
    basalt.mine(1).await.unwrap();
    steal(&network, &thieves, deposit, &outputs[0]).await;
    NODES.into_iter().for_each(|node| network.start(node));

    let (code, text) = audit(&network).await;
    assert_eq!(code, FAILED, "100 BTC were stolen, and the audit says:\n{text}");
}

/// No credit is undone, so there is no recovery under way.
#[tokio::test]
async fn an_operator_is_told_the_deficit_of_a_vault_that_a_theft_has_left_short() {
    let mut network = Network::founded().await;
    let genesis: chain::Genesis = serde_json::from_str(&network.read("genesis.json")).unwrap();
    let secrets = NODES.map(|node| keyfile::read_one(&network.path(&format!("{node}.key"))).unwrap());
    let thieves = Keyring::without_secrets(genesis.first_signers().unwrap()).knowing(secrets);
    let (basalt, amount) = (network.basalt(), Sats(10_000_000_000));
    let memo = chain::deposit_memo(&[(genesis.accounts[0].0, amount)]);
    let outputs = [thieves.vault().output(amount), TxOut { value: Sats::ZERO.into(), script_pubkey: memo }];
    until("Basalt answers", async || basalt.mine(1).await.ok()).await;
    let deposit = OutPoint::new(basalt.faucet(outputs.to_vec(), None).await.unwrap(), 0);
    basalt.mine(1).await.unwrap();
    steal(&network, &thieves, deposit, &outputs[0]).await;
    NODES.into_iter().for_each(|node| network.start(node));

    let vault = until("the node has read the theft", async || {
        network.client("device-1").vault().await.ok().filter(|it| it.owed > it.holdings)
    })
    .await;
    let recover = ["recover", "--node", &network.operator_url("device-1"), "--data-dir", "device-1"];
    let shown: api::Recovery = serde_json::from_value(network.run(&recover).await.unwrap()).unwrap();

    assert_eq!(
        (shown.awaits, shown.deficit),
        (api::Awaits::Nothing, vault.owed.saturating_sub(vault.holdings))
    );
    let (_, text) = network.output(network.command(&recover)).await;
    assert!(!text.contains("nothing to do"), "{text}");
}

pub(crate) async fn steal(network: &Network, thieves: &Keyring, coin: OutPoint, output: &TxOut) {
    let loot = TxOut { value: output.value - Sats(100_000).into(), script_pubkey: attacks::loot() };
    let theft = spend(thieves.vault().leaf(Tier::Normal), [coin], vec![loot]);
    let theft =
        thieves.sign(Tier::Normal, &theft, std::slice::from_ref(output), thieves.signers().seats()).unwrap();
    network.basalt().rpc::<Value>("sendrawtransaction", json!([serialize_hex(&theft), 0])).await.unwrap();
    network.basalt().mine(chain::BURIED_DEPTH).await.unwrap();
}

#[tokio::test]
async fn a_node_that_withholds_its_seals_cannot_make_an_audit_accuse_honest_signers() {
    let network = with_basalt_paused().await;
    let withhold = |path: &str, _, answer: &mut Value| {
        if path.starts_with("/v1/seals") {
            *answer = json!({"items": [], "next": null});
        }
    };
    let proxy = proxy::start(network.operator_url("device-1"), withhold).await;
    let (code, text) = audit(&network).await;
    assert!(code == 0 && audit::NOT_COVERED.iter().all(|loss| text.contains(loss)), "{text}");

    let (code, text) = verdict_at(&network, &proxy).await;

    assert_eq!(code, UNDECIDED, "the node's word was enough for this verdict: {text}");
}

/// Before the first payout, nothing on Basalt names genesis. The verdict is true of the network that the node has made up.
#[tokio::test]
async fn an_audit_that_fails_names_the_genesis_that_it_took_from_the_node() {
    let mut network = Network::founded().await;
    let basalt = network.basalt();
    until("Basalt answers", async || basalt.pause().await.ok()).await;
    basalt.mine(1).await.unwrap();
    NODES.into_iter().for_each(|node| network.start(node));
    assert_eq!(audit(&network).await.0, 0);
    let mut forged: chain::Genesis = serde_json::from_str(&network.read("genesis.json")).unwrap();
    forged.accounts[0].1 += Sats(100_000_000_000);
    let hash = forged.hash().to_string();
    let forge = move |path: &str, _, answer: &mut Value| match path {
        "/v1/genesis" => *answer = json!(forged),
        _ if path.starts_with("/v1/seals") => *answer = json!({"items": [], "next": null}),
        _ => {}
    };
    let liar = proxy::start(network.operator_url("device-1"), forge).await;

    let audit = async || Some(network.output(network.command(&["audit", "--node", &liar])).await.1);
    let text = until("the audit fails", async || audit().await.filter(|it| it.contains("FAILED"))).await;

    assert!(text.contains(&hash), "nothing shows that this is about another network: {text}");
}

/// Proposes `key` for `seat`, and returns the proposal.
async fn propose(network: &Network, seat: &str, key: &str) -> String {
    let propose =
        ["device", "propose", "--seat", seat, "--key", key, "--node", &network.operator_url("device-1")];
    network.run(&propose).await.unwrap()["proposal"].as_str().unwrap().to_owned()
}

async fn operate(network: &Network, node: &str, command: &[&str]) {
    let at = ["--node", &network.operator_url(node), "--data-dir", node];
    network.until(node, "it is ready", |status| status.sync_state == SyncState::Ready).await;
    network.run(&[&["device"], command, &at].concat()).await.unwrap();
}

#[tokio::test]
async fn an_audit_passes_two_honest_changes_of_device_whose_handovers_a_deep_reorg_has_undone() {
    let mut network = Network::founded().await;
    for (node, key) in [("device-3", "new-3.key"), ("device-4", "new-4.key")] {
        network.run(&["keygen", key]).await.unwrap();
        network.configure(node, |config| config.keys.signing.push(key.into()));
    }
    let (node, basalt) = (network.client("device-1"), network.basalt());
    until("Basalt answers", async || basalt.pause().await.ok()).await;
    basalt.mine(1).await.unwrap();
    NODES.into_iter().for_each(|node| network.start(node));
    let height = async || basalt.rpc::<u32>("getblockcount", json!([])).await.unwrap();
    let fork = height().await;
    let hand_over_to = async |epoch: Epoch| {
        let is_there = async || {
            let vault = node.vault().await.ok()?;
            if vault.pending_payouts > 0 {
                basalt.mine(1).await.unwrap();
            }
            vault
                .addresses
                .iter()
                .any(|it| it.role == api::AddressRole::Current && it.epoch >= epoch)
                .then_some(())
        };
        until("the baton has moved", is_there).await;
    };

    let mut last = Epoch(0);
    for (seat, key) in [("2", "new-3.key"), ("3", "new-4.key")] {
        let proposal = propose(&network, seat, key).await;
        for node in NODES {
            operate(&network, node, &["approve", &proposal]).await;
        }
        let inspect = ["device", "inspect", &proposal, "--node", &network.operator_url("device-1")];
        let in_office = async || network.run(&inspect).await.ok()?["approved"]["in_office"].as_u64();
        last = Epoch(until("the new device is in office", in_office).await as u32);
        hand_over_to(last).await;
        basalt.mine(chain::BURIED_DEPTH).await.unwrap();
    }
    assert_eq!(audit(&network).await.0, 0);

    basalt.reorg(height().await - fork).await.unwrap();
    let tip = height().await;
    network.until("device-1", "it has the reorg", |it| it.basalt_height.is_some_and(|it| it.0 == tip)).await;
    hand_over_to(last).await;

    // Seals wait until the handovers are buried again, so the audit may have to say that it cannot see the present.
    let (code, text) = audit(&network).await;
    let cannot_tell = text.contains("more than one new device") || text.contains("seals have stopped");
    assert_eq!(code, if cannot_tell { UNDECIDED } else { 0 }, "every signer was honest: {text}");
    basalt.mine(chain::BURIED_DEPTH).await.unwrap();

    let (code, text) = audit(&network).await;
    // Basalt mines both handovers again in one block, unless the signers replace them first by one that the audit cannot judge.
    let expected = if text.contains("more than one new device") { UNDECIDED } else { 0 };
    assert_eq!(code, expected, "every signer was honest, and the audit says: {text}");
}

#[tokio::test]
async fn an_audit_passes_a_reclaim_and_finds_the_theft_of_a_payment_from_its_deposit_address() {
    let network = in_its_first_epoch().await;
    let (node, basalt, account) = (network.client("device-1"), network.basalt(), network.key("wallet"));
    let query = DepositAddressQuery { epoch: Some(Epoch::ZERO), max_fee: Some(Sats(256)), customer: None };
    let watched = async |account| {
        let is_safe = async || node.deposit_address(account, query).await.ok().filter(|it| it.copied);
        let txid = pay(&network, &[(&until("its watch is sealed", is_safe).await.script, COIN)]).await;
        basalt.mine(1).await.unwrap();
        OutPoint::new(txid, 0)
    };
    let (_reclaimed, stolen) = (watched(account).await, watched(alice()).await);
    basalt.mine(vault::RECLAIM_AFTER_BLOCKS.into()).await.unwrap();
    until("it is reclaimed", async || network.run(&["wallet", "reclaim", RECIPIENT]).await.ok()).await;
    basalt.mine(1).await.unwrap();
    let (code, text) = audit(&network).await;
    assert_eq!(code, 0, "{text}");

    let genesis: chain::Genesis = serde_json::from_str(&network.read("genesis.json")).unwrap();
    let secrets = NODES.map(|node| keyfile::read_one(&network.path(&format!("{node}.key"))).unwrap());
    let thieves = Keyring::without_secrets(genesis.first_signers().unwrap()).knowing(secrets);
    let address = thieves.vault().deposit_address(alice(), Sats(256));
    let loot = TxOut { value: Sats(COIN.0 / 2).into(), script_pubkey: attacks::loot() };
    let theft = spend(thieves.vault().leaf(Tier::Normal), [stolen], vec![loot]);
    let mut theft =
        thieves.sign(Tier::Normal, &theft, &[address.output(COIN)], thieves.signers().seats()).unwrap();
    theft.input[0].witness = address.leaf_witness(&theft.input[0].witness);
    basalt.rpc::<Value>("sendrawtransaction", json!([serialize_hex(&theft), 0])).await.unwrap();
    basalt.mine(1).await.unwrap();

    let (code, text) = audit(&network).await;
    assert!(code == FAILED && text.contains(&format!("from the deposit {stolen}")), "{code}: {text}");
}

#[tokio::test]
async fn an_audit_does_not_pass_at_a_node_that_repeats_its_old_seals_once_later_blocks_are_buried() {
    let network = in_its_first_epoch().await;
    let first_answers = Mutex::new(BTreeMap::new());
    let repeat = move |path: &str, _, answer: &mut Value| {
        if path.starts_with("/v1/seals") {
            *answer = first_answers.lock().unwrap().entry(path.to_owned()).or_insert(answer.take()).clone();
        }
    };
    let cache = proxy::start(network.operator_url("device-1"), repeat).await;
    assert_eq!(verdict_at(&network, &cache).await.0, 0);

    network.basalt().mine(2 * chain::BURIED_DEPTH).await.unwrap();

    assert_eq!(audit(&network).await.0, 0);
    let (code, text) = verdict_at(&network, &cache).await;
    assert!(code == UNDECIDED && text.contains("was made before"), "{code}: {text}");
}

#[tokio::test]
async fn a_node_whose_list_of_seals_never_ends_leaves_an_audit_undecided() {
    let network = in_its_first_epoch().await;
    let node = network.client("device-1");
    let seal =
        until("it has a seal", async || node.raw_seals(Default::default()).await.ok()?.items.pop()).await;
    let repeat = move |path: &str, _, answer: &mut Value| {
        if path.starts_with("/v1/seals") {
            *answer = json!({"items": [api::Encoded::of(&seal)], "next": 1});
        }
    };

    let (code, text) =
        verdict_at(&network, &proxy::start(network.operator_url("device-1"), repeat).await).await;

    assert!(code == UNDECIDED && text.contains("more seals than"), "{text}");
}

#[tokio::test]
async fn an_audit_ends_with_an_error_at_a_node_whose_list_of_committees_never_ends() {
    let network = in_its_first_epoch().await;
    let committee = json!(network.client("device-1").known_committees().await.unwrap()[0]);
    let pages = std::sync::Arc::new(std::sync::atomic::AtomicU64::new(1));
    let repeat = move |path: &str, _, answer: &mut Value| {
        if path.starts_with("/v1/committees") {
            let next = pages.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
            *answer = json!({"items": vec![&committee; 2_000], "next": next});
        }
    };

    let liar = proxy::start(network.operator_url("device-1"), repeat).await;

    let ends = async || Some(audit_at(&network, &liar).await).filter(|it| it.1.contains("does not end"));
    assert_eq!(until("the audit gives up on the list", ends).await.0, 1);
}

#[tokio::test]
async fn a_node_that_withholds_sealed_blocks_or_names_false_committees_leaves_an_audit_undecided() {
    let network = in_its_first_epoch().await;
    network.until("device-1", "it has a seal", |it| it.sealed.height.0 > 0).await;

    for (route, field, lie) in
        [("/v1/blocks", "/items", json!([])), ("/v1/committees", "/items/0/epoch", json!(7))]
    {
        let alter = move |path: &str, _, answer: &mut Value| {
            if path.starts_with(route) {
                *answer.pointer_mut(field).unwrap() = lie.clone();
            }
        };
        let liar = proxy::start(network.operator_url("device-1"), alter).await;
        let (code, text) = verdict_at(&network, &liar).await;
        assert_eq!(code, UNDECIDED, "{route}: {text}");
    }
}

#[tokio::test]
async fn an_audit_passes_an_emergency_without_seals_on_fresh_words_of_enough_devices() {
    let mut network = with_a_first_deadline_after(DEADLINE).await;
    let basalt = network.basalt();
    network.until("device-1", "it has a seal", |it| it.sealed.height.0 > 0).await;
    ["device-3", "device-4"].into_iter().for_each(|node| network.kill(node));
    basalt.mine(DEADLINE).await.unwrap();
    // If the two died in the middle of a seal, no roll call succeeds until a payout has settled its block.
    let old_words = until("the devices give their words", async || {
        basalt.mine(1).await.unwrap();
        let tip: u32 = basalt.rpc("getblockcount", json!([])).await.unwrap();
        network
            .until("device-1", "it has that block", |it| it.basalt_height.is_some_and(|it| it.0 == tip))
            .await;
        network.client("device-1").raw_roll_calls().await.ok().filter(|it| !it.is_empty())
    })
    .await;
    true_words_give_away_a_node_that_hides(&network, &["/v1/seals/raw", "/v1/blocks/raw"]).await;
    let (code, text) = audit(&network).await;
    assert!(
        code == ON_THE_DEVICES_WORD && text.contains("signed word alone"),
        "before any withdrawal: {code}: {text}"
    );

    let withdraw = ["wallet", "withdraw", "1btc", RECIPIENT, "--reference", "one"];
    until("it is recorded", async || network.run(&withdraw).await.ok()).await;
    network.until("device-1", "it is in the mempool", |it| it.withdrawals.accepted == 1).await;
    basalt.mine(chain::BURIED_DEPTH).await.unwrap();
    network.until("device-1", "it is settled", |it| it.withdrawals.saved == 1).await;
    true_words_give_away_a_node_that_hides(&network, &["/v1/blocks/raw"]).await;
    let (code, text) = audit(&network).await;
    assert!(code == ON_THE_DEVICES_WORD && text.contains("1 paid"), "after a settlement: {code}: {text}");

    type Lie = Box<dyn Fn(&mut Words) + Send>;
    let lies: [Lie; 5] = [
        Box::new(move |it| *it = old_words[0].decode().unwrap()),
        Box::new(|it| it.words.truncate(1)),
        Box::new(|it| it.words = vec![it.words[0]; 3]),
        Box::new(|it| it.words.iter_mut().for_each(|word| word.basalt = word.basalt.plus(1))),
        Box::new(|it| it.challenge.0[0] ^= 1),
    ];
    let verdicts = lies.map(async |lie| {
        let alter = move |path: &str, _, answer: &mut Value| {
            if let Some(encoded) = answer.get_mut(0).filter(|_| path.starts_with("/v1/roll-calls")) {
                let mut words =
                    serde_json::from_value::<api::Encoded>(encoded.take()).unwrap().decode().unwrap();
                lie(&mut words);
                *encoded = json!(api::Encoded::of(&words));
            }
        };
        verdict_at(&network, &proxy::start(network.operator_url("device-1"), alter).await).await
    });
    for (lie, (code, text)) in futures::future::join_all(verdicts).await.into_iter().enumerate() {
        assert_eq!(code, UNDECIDED, "lie {lie}: {text}");
    }
}

/// The node passes the devices' words on as they are, and shows nothing on these `routes`. It must be asked before an honest
/// node is, since an audit remembers the blocks that it has checked.
async fn true_words_give_away_a_node_that_hides(network: &Network, routes: &'static [&str]) {
    let hide = move |path: &str, _, answer: &mut Value| {
        if routes.iter().any(|route| path.starts_with(route)) {
            answer["items"] = json!([]);
        }
    };
    let liar = proxy::start(network.operator_url("device-1"), hide).await;
    let (code, text) = verdict_at(network, &liar).await;
    assert_eq!(code, UNDECIDED, "{routes:?}: {text}");
}

/// A network whose Basalt mines only when told to, and whose first set stays in office for longer than a test takes.
pub(crate) async fn in_its_first_epoch() -> Network {
    with_a_first_deadline_after(10_000).await
}

async fn with_a_first_deadline_after(emergency_delay: u32) -> Network {
    let pace = Pace { epoch_blocks: 10_000, emergency_delay, basalt_block_ms: 3_600_000 };
    let mut network = Network::founded_at(pace).await;
    network.basalt().pause().await.unwrap();
    network.basalt().mine(1).await.unwrap();
    NODES.into_iter().for_each(|node| network.start(node));
    network.until("device-1", "it is ready", |status| status.sync_state == SyncState::Ready).await;
    network
}
