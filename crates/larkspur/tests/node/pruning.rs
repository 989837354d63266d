//! A device with a separate signer prunes, and so does its Basalt server. It denies nothing of the past, and users go on working with it.

use std::process::Output;

use api::{ClientError, ErrorCode, Event, PageQuery, RequestQuery, Status, SyncState};
use basalt::control::Condition;
use lab::cluster::NodeId;
use lab::scenario::AccountId;
use primitives::{Bech32Key, Key, Seq};
use serde_json::Value;

use crate::network::{BINARY, Network, eventually};

const PRUNER: NodeId = NodeId::Device(1);
const ARCHIVE: NodeId = NodeId::Device(0);
const DEPTH: u32 = 8;
const RECIPIENT: &str = "bcrt1qzyg3zyg3zyg3zyg3zyg3zyg3zyg3zyg3lgth6c";

async fn until(network: &Network, node: NodeId, holds: impl Fn(&Status) -> bool) -> Status {
    let client = network.cluster.client(node).unwrap();
    let is_good = |it: &Status| it.sync_state == SyncState::Ready && holds(it);
    eventually("the device is ready", async || client.status().await.ok().filter(is_good)).await
}

fn prune(network: &mut Network, depth: u32) {
    network.cluster.kill(PRUNER).unwrap();
    network.reconfigure(PRUNER, |config| (config.prune, config.faults.prune_depth) = (true, Some(depth)));
    network.cluster.restart(PRUNER).unwrap();
}

/// Runs `larkspur` as the user whose key is in `folder`.
async fn run(network: &Network, node: NodeId, folder: &tempfile::TempDir, words: &str) -> Output {
    let mut command = tokio::process::Command::new(BINARY);
    command
        .args(words.split(' '))
        .current_dir(folder)
        .env("HOME", folder.path())
        .env_remove("XDG_CACHE_HOME");
    command.env("LARKSPUR_NODE", network.cluster.client(node).unwrap().url());
    command.env("LARKSPUR_BASALT", network.cluster.basalt_address().to_string());
    command.env("LARKSPUR_BASALT_CREDENTIAL", network.basalt_settings().credential);
    command.env("LARKSPUR_AUDIT_MEMORY", folder.path().join("audit"));
    command.kill_on_drop(true).output().await.unwrap()
}

#[track_caller]
fn expect(output: &Output, succeeds: bool, words: &str) {
    let said = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() == succeeds && said.contains(words), "{said}");
}

/// The code of the first refusal that does not pass.
async fn refusal<T>(call: impl AsyncFn() -> Result<T, ClientError>) -> Option<ErrorCode> {
    let outcome = async || match call().await {
        Ok(_) => Some(None),
        Err(error) => (!error.is_retryable()).then(|| error.code().filter(|_| !error.is_final())),
    };
    eventually("the node answers", outcome).await
}

async fn get(network: &Network, node: NodeId, path: &str) -> Value {
    let url = format!("{}/v1/{path}", network.cluster.client(node).unwrap().url());
    let answer = async || reqwest::get(&url).await.ok().filter(|it| it.status() != 503)?.json().await.ok();
    eventually("the node answers", answer).await
}

/// The `old` request lies in a deleted block, and so does the credit of the deposit to `key` in `txid`.
async fn expect_no_denial(network: &Network, old: &chain::Request, key: Key, txid: &str) {
    let (client, account) = (network.cluster.client(PRUNER).unwrap(), format!("accounts/{}", Bech32Key(key)));
    let pruned = Some(ErrorCode::Pruned);
    let by_id = RequestQuery { id: Some(old.id()), ..RequestQuery::default() };
    assert_eq!(refusal(async || client.requests(vec![old.id()]).await).await, pruned);
    assert_eq!(refusal(async || client.submit(old).await).await, pruned);
    assert_eq!(refusal(async || client.signed_request(old.account, &by_id).await).await, pruned);
    assert_eq!(refusal(async || client.withdrawal(Seq::ZERO).await).await, pruned);
    assert_eq!(refusal(async || client.withdrawals(PageQuery::default()).await).await, pruned);
    assert_eq!(refusal(async || client.blocks(PageQuery::default()).await).await, pruned);
    assert_eq!(refusal(async || client.raw_blocks(PageQuery::default()).await).await, pruned);
    assert_eq!(refusal(async || client.events(Some("0-0-0".parse().unwrap())).await).await, pruned);
    assert_eq!(refusal(async || client.events_with_deposits(None, key).await).await, pruned);
    assert_eq!(refusal(async || client.raw_seals(PageQuery::default()).await).await, None);
    // A node that has joined lacks the watches of the sets that had retired by then.
    let unknown = bitcoin::ScriptBuf::from_bytes([&[0x51, 32][..], &key.0].concat());
    let owner = format!("deposit-addresses/{}", api::address_of(&unknown).unwrap());
    let list = get(network, PRUNER, &format!("{account}/deposits")).await;
    for path in [
        format!("deposits/{txid}"),
        owner,
        format!("{account}/deposits?from={}", list["next"].as_u64().unwrap()),
        format!("{account}/deposit-feed"),
        format!("{account}/deposit-feed/stream"),
    ] {
        assert_eq!(get(network, PRUNER, &path).await["code"], "pruned", "{path}");
    }
}

/// Deleted blocks have paid `rent` and the command `new`, and have cancelled `tax`. Whoever renamed the first would pay twice, and
/// whoever took the last for paid would not refund it.
async fn expect_no_false_advice(network: &Network, user: &tempfile::TempDir, new: &str) {
    for (words, succeeds, said) in [
        ("wallet pay paid.csv --total 200000sat --yes --wait", false, "1 paid, 1 unknown"),
        ("wallet cancel-list paid.csv --yes --wait", false, "Give no row a new reference"),
        ("wallet pay cancelled.csv --total 100000sat --yes --wait", false, "tax is cancelled"),
        ("wallet cancel-list cancelled.csv --yes --wait", true, "tax is cancelled"),
        ("wallet cancel --reference tax --wait", false, "was cancelled"),
        ("wallet cancel --reference rent --wait", false, "Do not pay it again"),
        (&format!("wallet reclaim {RECIPIENT}"), false, "Give --scan, or ask a node"),
        (new, false, "To make a second payment"),
    ] {
        expect(&run(network, PRUNER, user, words).await, succeeds, said);
    }
    // They have also cancelled `PayPal-7`, and may have paid any date.
    for (reference, why) in [("paypal-7", "letter case"), ("2027/01/03", "has pruned")] {
        let list = format!("reference,address,amount\n{reference},{RECIPIENT},100000 sat\n");
        std::fs::write(user.path().join("twin.csv"), list).unwrap();
        let pay = "wallet pay twin.csv --total 100000sat --yes --exact-references";
        expect(&run(network, PRUNER, user, pay).await, false, why);
    }
}

/// A block that the node has kept shows where that nonce went, so no deleted one can record the withdrawal.
async fn expect_a_new_cancellation_to_be_known(network: &Network, old: &chain::Request) {
    let (client, secret) =
        (network.cluster.client(PRUNER).unwrap(), network.cluster.keyring().account(AccountId(0)));
    let sign = |action| chain::Request::sign(network.cluster.genesis().hash(), &secret, 1, action);
    let (cancellation, withdrawal) = (sign(chain::Action::Cancel), sign(old.action.clone()));
    eventually("the cancellation is taken", async || client.submit(&cancellation).await.ok()).await;
    eventually("it is saved", async || {
        client.request(cancellation.id()).await.ok()?.filter(|it| it.is_saved())
    })
    .await;
    let refusal = async || client.submit(&withdrawal).await.err().filter(|it| !it.is_retryable());
    let refusal = eventually("the withdrawal is refused", refusal).await;
    assert!(matches!(&refusal, ClientError::Api(it) if it.cancelled && it.is_final), "{refusal}");
}

#[tokio::test]
async fn a_node_that_prunes_says_so_on_every_route_and_still_serves_a_wallet() {
    let mut network = Network::with_separate_signers_and_epochs_of(40).await;
    let (user, twin) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let old = network.withdrawal();
    network.still_pays_through(ARCHIVE).await;
    let secret = network.cluster.keyring().account(AccountId(1));
    for folder in [&user, &twin] {
        keyfile::write(&folder.path().join("wallet.key"), std::slice::from_ref(&secret)).unwrap();
    }
    let (key, account) = (secret.key(), format!("accounts/{}", Bech32Key(secret.key())));
    let pay = |reference| format!("wallet withdraw 100000sat {RECIPIENT} --wait --reference {reference}");
    expect(&run(&network, ARCHIVE, &user, "wallet deposit --faucet 0.1btc").await, true, "saved");
    expect(&run(&network, ARCHIVE, &user, &pay("rent")).await, true, "paid");
    expect(&run(&network, ARCHIVE, &user, "wallet cancel --reference tax --wait").await, true, "");
    expect(&run(&network, ARCHIVE, &user, "wallet cancel --reference PayPal-7 --wait").await, true, "");
    let new = format!("wallet withdraw 70000sat {RECIPIENT} --new");
    expect(&run(&network, ARCHIVE, &user, &new).await, true, "");
    for (file, references) in [("paid", "gas rent"), ("cancelled", "tax")] {
        let rows = references.split(' ').map(|it| format!("{it},{RECIPIENT},100000 sat\n"));
        let list = format!("reference,address,amount\n{}", String::from_iter(rows));
        std::fs::write(user.path().join(format!("{file}.csv")), list).unwrap();
    }
    until(&network, ARCHIVE, |it| it.withdrawals.paid >= 3).await;
    let txid = get(&network, ARCHIVE, &format!("{account}/deposits")).await["items"][0]["txid"].clone();
    let sealed = until(&network, ARCHIVE, |_| true).await.sealed.height;

    prune(&mut network, DEPTH);
    until(&network, PRUNER, |it| it.pruned.is_some_and(|it| it.height > sealed)).await;
    let client = network.cluster.client(PRUNER).unwrap().clone();
    eventually("the rows are gone", async || {
        client.request(old.id()).await.err()?.code().filter(|it| *it == ErrorCode::Pruned)
    })
    .await;

    expect_no_denial(&network, &old, key, txid.as_str().unwrap()).await;

    // Another machine of the same user has no outbox to go by.
    for folder in [&user, &twin] {
        expect(&run(&network, PRUNER, folder, &pay("rent")).await, false, "Do not pay it again");
        expect(&run(&network, PRUNER, folder, &pay("tax")).await, false, "cancelled");
    }
    expect(
        &run(&network, PRUNER, &user, &format!("wallet status {}", old.id())).await,
        false,
        "keeps all blocks",
    );
    expect(&run(&network, PRUNER, &user, "audit").await, false, "keeps all blocks");

    expect_no_false_advice(&network, &user, &new).await;

    // Every seal and every payout now needs the device that prunes. It deletes no more, however slow this machine is.
    prune(&mut network, chain::PRUNE_DEPTH);
    let Status { sealed, basalt_height, .. } = until(&network, PRUNER, |_| true).await;
    let readyz = format!("{}/readyz", network.cluster.operator_port(PRUNER).unwrap().url());
    let is_ready = async || reqwest::get(&readyz).await.ok()?.error_for_status().ok();
    eventually("it passes /readyz", is_ready).await;
    expect_a_new_cancellation_to_be_known(&network, &old).await;
    network.cluster.kill(NodeId::Device(2)).unwrap();
    expect(&run(&network, PRUNER, &user, "wallet deposit --faucet 0.1btc").await, true, "saved");
    let feed = format!("{account}/deposit-feed?cursor={}-0-0", sealed.height.0);
    assert_eq!(get(&network, PRUNER, &feed).await["items"].as_array().unwrap().len(), 1);
    let mut stream = eventually("a stream opens", async || client.events(None).await.ok()).await;
    let is_paid = async { while !matches!(stream.next().await.unwrap().unwrap(), Event::Paid(_)) {} };
    let food = pay("food");
    expect(&tokio::join!(run(&network, PRUNER, &user, &food), is_paid).0, true, "paid");
    let status = until(&network, ARCHIVE, |it| it.withdrawals.paid >= 5).await;
    assert_eq!(status.withdrawals.recorded, 5, "the list's other row is paid, and nothing twice");

    network
        .cluster
        .basalt()
        .play(Condition::PrunedBelow(basalt_height.unwrap().0 - 2 * DEPTH))
        .await
        .unwrap();
    prune(&mut network, DEPTH);
    eventually("it passes /readyz with a pruned server", is_ready).await;
    assert_eq!(network.cluster.crashes(), []);
}
