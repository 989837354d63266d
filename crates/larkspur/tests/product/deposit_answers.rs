//! What a node has said of a deposit stays so: after a wipe, a recovery, or any number of later payments.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::time::Duration;

use api::{
    AnnounceDeposit, Awaits, Client, ClientError, Deposit, DepositState, ErrorCode, Event, EventStream,
    MAX_PAGE, PageQuery, Recovery, SyncState,
};
use bitcoin::absolute::LockTime;
use bitcoin::consensus::encode::{deserialize_hex, serialize_hex};
use bitcoin::hashes::Hash;
use bitcoin::script::Builder;
use bitcoin::transaction::Version;
use bitcoin::{OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Txid, Witness};
use primitives::{Bech32Key, Epoch, Sats, SecretKey};
use serde_json::{Value, from_value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use vault::Tier;
use vault::testing::{Keyring, spend};

use crate::deposits::{
    address, alice, memo_to_the_baton, pay, reaches, released_with_basalt_paused, until_copied, unwatched,
    with_basalt_paused,
};
use crate::http::answer;
use crate::network::{NODES, Network, RECIPIENT, TIMEOUT, free_port, until};
use crate::no_stale_blocks;

const COIN: Sats = Sats(100_000_000);

#[tokio::test]
async fn a_new_deposit_is_not_called_saved_while_the_rewind_of_an_undone_credit_awaits_its_seal() {
    let network = Network::running().await;
    let (node, basalt) = (network.client("device-1"), network.basalt());
    let height = async || basalt.rpc::<u32>("getblockcount", serde_json::json!([])).await.unwrap();
    let deposit = async |account| {
        let to = memo_to_the_baton(&node, account, COIN).await;
        pay(&network, &[(&to.script, COIN), (&to.memo, Sats::ZERO)]).await
    };
    let fork = height().await;
    reaches(&node, deposit(alice()).await, DepositState::Saved).await;

    // The market rises, so that what the reorg undoes is not mined again at once.
    basalt.pause().await.unwrap();
    basalt.set_market_rate(basalt::Rate::from_sat_per_vb(200)).await.unwrap();
    basalt.reorg(height().await - fork).await.unwrap();
    // The devices' operators accept the loss before the members' do.
    for device in &NODES[..4] {
        let operator = Client::new(network.operator_url(device)).as_operator(&network.path(device)).unwrap();
        until("it awaits the seal", async || {
            let recovery = operator.accept_loss(api::AcceptLoss { most: COIN }).await;
            recovery.ok().filter(|it| it.awaits == api::Awaits::Seal)
        })
        .await;
    }

    let bob = SecretKey::from_seed(b"bob").key();
    let txid = deposit(bob).await;
    basalt.mine(1).await.unwrap();
    // Its account has nothing yet. The node must refuse for this very reason, or else say that the deposit is not final.
    let tip = primitives::BasaltHeight(height().await);
    network.until("device-1", "it has read the deposit", |it| it.basalt_height == Some(tip)).await;
    let told = until("it answers, or awaits the rewind's seal", async || match node.deposits(txid).await {
        Ok(told) => Some(told),
        Err(refusal) => refusal.to_string().contains("a rewind of them awaits its seal").then(Vec::new),
    })
    .await;
    assert!(told.iter().all(|it| !it.is_final), "{told:?}");
}

#[tokio::test]
async fn a_node_that_comes_back_with_an_empty_disk_does_not_take_back_a_saved_deposit() {
    let mut network = Network::running().await;
    let (node, account) = (network.client("producer-3").with_monotonic_reads(), network.key("wallet"));
    let txid = pay(&network, &[(&address(&node, account, None).await.script, COIN)]).await;
    assert!(reaches(&node, txid, DepositState::Saved).await.is_final);

    network.kill("producer-3");
    fs::remove_dir_all(network.path("producer-3")).unwrap();
    network.start("producer-3");

    let states = |deposits: Vec<api::Deposit>| Vec::from_iter(deposits.iter().map(|it| it.state));
    let listed = answer(async || node.account_deposits(account, 10).await).await.map(states);
    let found = answer(async || node.deposits(txid).await).await.map(states);
    let saved = Ok(vec![DepositState::Saved]);
    assert_eq!([listed, found].map(|it| it.map_err(|error| error.code())), [saved.clone(), saved]);
}

/// Basalt shows it the payment that was forwarded. It can learn of the other only from its sighting.
#[tokio::test]
async fn a_wiped_node_leaves_out_no_sighted_output_of_a_transaction_because_it_knows_another() {
    let mut network = Network::released().await.started().await;
    let node = network.client("producer-3");
    let forwarded = address(&node, network.key("wallet"), None).await;
    let too_cheap = address(&node, alice(), Some(Sats(1))).await;
    let txid = pay(&network, &[(&forwarded.script, COIN), (&too_cheap.script, COIN)]).await;
    reaches(&node, txid, DepositState::Saved).await;
    let facts = |all: Vec<Deposit>| {
        Vec::from_iter(all.iter().map(|it| (it.provisional, it.paid, it.basalt_height, it.epoch)))
    };
    let is_sealed =
        |all: &Vec<Deposit>| all.len() == 2 && all.iter().all(|it| !it.provisional && it.paid == Some(COIN));
    let before = until("both are sealed", async || node.deposits(txid).await.ok().filter(is_sealed)).await;

    // With an empty disk and no peers it reads Basalt, and knows no watch yet.
    let read =
        network.until("producer-3", "it follows Basalt", |it| it.basalt_height.is_some()).await.basalt_height;
    network.kill("producer-3");
    fs::remove_dir_all(network.path("producer-3")).unwrap();
    let usual = network.read("producer-3.toml");
    network.configure("producer-3", |config| {
        (config.p2p.federation, config.p2p.bootstrap) = Default::default();
        config.p2p.listen.set_port(free_port());
    });
    network.start("producer-3");
    network.until("producer-3", "it has read the forward", |it| it.basalt_height >= read).await;
    network.kill("producer-3");

    // It cannot judge the sighting while its Basalt server does not send that block again.
    let block: String = network.basalt().rpc("getblockhash", json!([before[0].basalt_height])).await.unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (lost, mut losses) = watch::channel(());
    tokio::spawn(lose_answers_to(block, listener, network.basalt_port, lost));
    network.write("producer-3.toml", &usual);
    network.configure("producer-3", |config| {
        (config.basalt.url, config.basalt.p2p) = (url.into(), Default::default())
    });
    network.start("producer-3");
    tokio::time::timeout(TIMEOUT, losses.changed()).await.unwrap().unwrap();

    let is_verdict = |it: &Result<_, ClientError>| {
        it.as_ref().err().is_none_or(|it| it.to_string().contains("yet to check"))
    };
    let told = until("it answers", async || Some(node.deposits(txid).await).filter(is_verdict)).await;
    assert_eq!(told.map(|found| found.len()).map_err(|it| it.code()), Err(Some(ErrorCode::NotReady)));

    network.kill("producer-3");
    network.write("producer-3.toml", &usual);
    network.start("producer-3");
    assert_eq!(facts(answer(async || node.deposits(txid).await).await.unwrap()), facts(before));
}

/// A mined transaction with this many payments that nobody watches, and that cannot pay for a forward.
async fn unknown_payments(network: &Network, count: usize) -> AnnounceDeposit {
    let like = address(&network.client("producer-3"), alice(), Some(Sats(1))).await;
    let txid = pay(network, &vec![(&unwatched(&like), Sats(1_000)); count]).await;
    network.basalt().mine(1).await.unwrap();
    let (epoch, max_fee) = (Some(like.epoch), Some(Sats(2)));
    AnnounceDeposit { txid, account: Bech32Key(alice()), vout: None, epoch, max_fee, customer: None }
}

/// The first announcement has the address watched. Once that is sealed, each node finds all the payments in its own time, and their
/// sightings take several blocks. Provisional ones can so push a sealed one off the first page, and only whole lists can be compared.
#[tokio::test]
async fn a_stranger_that_keeps_announcing_an_accounts_dust_does_not_withhold_its_list() {
    let network = released_with_basalt_paused().await;
    let (node, dust) = (network.client("producer-3"), unknown_payments(&network, MAX_PAGE).await);
    let announcing = async {
        for vout in 1.. {
            let (node, payment) = (node.clone(), AnnounceDeposit { vout: Some(vout), ..dust });
            tokio::spawn(async move { node.announce_deposit(payment).await });
            // Both callers share one address, and so one rate limit.
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    let list = async |node: &Client| {
        let all = node.account_deposits(alice(), MAX_PAGE).await.ok()?;
        Some(BTreeSet::from_iter(all.iter().filter(|it| !it.provisional).map(|it| it.vout)))
    };
    let asking = async {
        answer(async || node.announce_deposit(AnnounceDeposit { vout: Some(0), ..dust }).await)
            .await
            .unwrap();
        let listed = until("it lists them", async || list(&node).await.filter(|it| !it.is_empty())).await;
        let ask = async |name| {
            let other = network.client(name);
            let told = until("it lists them", async || list(&other).await).await;
            assert!(told.is_superset(&listed), "{name} lacks {:?}", listed.difference(&told));
        };
        futures::future::join_all(NODES.map(ask)).await;
    };
    tokio::select! {
        () = announcing => {}
        () = asking => {}
    }
}

#[tokio::test]
async fn every_route_calls_a_payment_provisional_until_no_node_can_deny_it() {
    let mut network = released_with_basalt_paused().await;
    let (node, payment) = (network.client("producer-3"), unknown_payments(&network, 1).await);
    network.kill_between_seals(["device-3", "device-4"]).await;

    let announced = answer(async || node.announce_deposit(payment).await).await.unwrap();
    let found = answer(async || node.deposits(payment.txid).await).await.unwrap();
    let listed = answer(async || node.account_deposits(alice(), 10).await).await.unwrap();
    let mut stream = answer(async || node.events_with_deposits(None, alice()).await).await.unwrap();
    let streamed = until("a stream reports it", async || match stream.next().await.unwrap() {
        Some(Event::Deposit(deposit)) => Some(vec![deposit]),
        _ => None,
    });
    for told in [announced, found, listed, streamed.await] {
        assert_eq!(Vec::from_iter(told.iter().map(|it| (it.txid, it.provisional))), [(payment.txid, true)]);
    }

    ["device-3", "device-4"].into_iter().for_each(|device| network.start(device));
    until("it is sealed", async || node.deposits(payment.txid).await.ok().filter(|it| !it[0].provisional))
        .await;
    network.kill("producer-3");
    fs::remove_dir_all(network.path("producer-3")).unwrap();
    network.start("producer-3");
    for other in NODES.map(|name| network.client(name)) {
        assert!(!answer(async || other.deposits(payment.txid).await).await.unwrap()[0].provisional);
    }
}

/// Whether the stream comes to say that `txid` is in `state`.
async fn reports(stream: &mut EventStream, txid: Txid, state: DepositState) -> bool {
    let reading = async {
        while !matches!(stream.next().await.unwrap().unwrap(), Event::Deposit(it) if (it.txid, it.state) == (txid, state))
        {
        }
    };
    tokio::time::timeout(TIMEOUT, reading).await.is_ok()
}

#[tokio::test]
async fn a_stream_follows_a_deposit_to_the_end_although_a_thousand_payments_come_after_it() {
    let network = with_basalt_paused().await;
    let (node, basalt, account) = (network.client("device-1"), network.basalt(), network.key("wallet"));
    let to = address(&node, account, None).await;
    let mut stream = answer(async || node.events_with_deposits(None, account).await).await.unwrap();
    let txid = pay(&network, &[(&to.script, COIN)]).await;
    basalt.mine(1).await.unwrap();
    assert!(reports(&mut stream, txid, DepositState::Received).await);

    pay(&network, &vec![(&to.script, Sats(330)); MAX_PAGE]).await;
    basalt.mine(1).await.unwrap();
    basalt.resume().await.unwrap();
    assert!(reports(&mut stream, txid, DepositState::Saved).await, "the stream never said that it was saved");
}

#[tokio::test]
async fn a_stream_reports_an_undone_deposit_of_an_account_that_has_had_a_thousand() {
    let network = with_basalt_paused().await;
    let (node, basalt, account) = (network.client("device-1"), network.basalt(), network.key("wallet"));
    let to = address(&node, account, None).await;
    pay(&network, &vec![(&to.script, Sats(330)); MAX_PAGE]).await;
    basalt.mine(1).await.unwrap();
    let mut stream = answer(async || node.events_with_deposits(None, account).await).await.unwrap();
    let txid = pay(&network, &[(&to.script, COIN)]).await;
    basalt.mine(1).await.unwrap();
    assert!(reports(&mut stream, txid, DepositState::Received).await);

    basalt.reorg(1).await.unwrap();

    assert!(
        reports(&mut stream, txid, DepositState::Unconfirmed).await,
        "the stream never said that it was undone"
    );
}

#[tokio::test]
async fn the_wallet_reclaims_a_payment_that_the_node_knows_although_a_thousand_came_after_it() {
    let network = with_basalt_paused().await;
    let (node, basalt, account) = (network.client("device-1"), network.basalt(), network.key("wallet"));
    let to = address(&node, account, Some(Sats(256))).await;
    let hidden = pay(&network, &[(&to.script, COIN.saturating_mul(100))]).await;
    basalt.mine(1).await.unwrap();
    pay(&network, &vec![(&to.script, Sats(330)); MAX_PAGE]).await;
    basalt.mine(1).await.unwrap();
    let newest = pay(&network, &[(&to.script, COIN)]).await;
    basalt.mine(1_008).await.unwrap();
    for txid in [hidden, newest] {
        let is_ripe = |all: &Vec<api::Deposit>| all[0].confirmations >= 1_008;
        until("the node knows that it is ripe", async || node.deposits(txid).await.ok().filter(is_ripe))
            .await;
    }

    let outcomes = network.run(&["wallet", "reclaim", RECIPIENT]).await.unwrap();

    let sent = outcomes.as_array().unwrap().iter().filter(|it| it["result"] == "sent");
    let mut sent = Vec::from_iter(sent.map(|it| it["paid"].as_u64().unwrap()));
    sent.sort();
    assert_eq!(sent, [COIN.0, 100 * COIN.0], "it reported success, and left a payment behind");
}

/// Undoes a saved deposit of 1 BTC with a memo by a deep reorg and a double spend, and recovers as the runbook says.
pub(crate) async fn recover_from_a_lost_deposit(network: &Network, account: primitives::Key) -> Txid {
    let (basalt, node) = (network.basalt(), network.client("device-1"));
    let height = async || basalt.rpc::<u32>("getblockcount", json!([])).await.unwrap();
    let to = memo_to_the_baton(&node, account, COIN).await;
    basalt.pause().await.unwrap();
    let fork = height().await;
    let txid = pay(network, &[(&to.script, COIN), (&to.memo, Sats::ZERO)]).await;
    let raw: String = basalt.rpc("getrawtransaction", json!([txid])).await.unwrap();
    basalt.resume().await.unwrap();
    assert!(reaches(&node, txid, DepositState::Saved).await.is_final);

    basalt.pause().await.unwrap();
    basalt.reorg(height().await - fork).await.unwrap();
    let rival = basalt::faucet::double_spend(&deserialize_hex(&raw).unwrap());
    basalt.rpc::<Value>("sendrawtransaction", json!([serialize_hex(&rival), 0])).await.unwrap();
    basalt.resume().await.unwrap();
    let recover = async |node, more: &[&str]| {
        let command = ["recover", "--node", &network.operator_url(node), "--data-dir", node];
        from_value::<Recovery>(network.run(&[&command, more].concat()).await.unwrap()).unwrap()
    };
    for node in NODES {
        until("it awaits its operator", async || {
            (recover(node, &[]).await.awaits == Awaits::Operator).then_some(())
        })
        .await;
    }
    for node in NODES {
        recover(node, &["--accept", "1btc"]).await;
    }
    until("it has recovered", async || {
        (recover("device-1", &[]).await.awaits == Awaits::Nothing).then_some(())
    })
    .await;
    txid
}

async fn saved_balance(node: &Client, account: primitives::Key) -> Sats {
    answer(async || node.account(account).await).await.unwrap().saved.balance
}

#[tokio::test]
async fn a_saved_deposit_stays_saved_after_a_recovery_since_the_account_keeps_the_money() {
    let mut network = Network::running().await;
    let (node, alice) =
        (network.client("device-1").with_monotonic_reads(), SecretKey::from_seed(b"alice").key());
    let txid = recover_from_a_lost_deposit(&network, alice).await;
    assert!(saved_balance(&node, alice).await > Sats::ZERO);

    let found = answer(async || node.deposits(txid).await).await;

    let states = found.map(|all| Vec::from_iter(all.iter().map(|it| it.state))).map_err(|it| it.code());
    assert_eq!(states, Ok(vec![DepositState::Saved]));

    // A node that never read the block which held it says the same.
    network.kill("producer-3");
    fs::remove_dir_all(network.path("producer-3")).unwrap();
    network.start("producer-3");
    let found = answer(async || node.at(&network.url("producer-3")).deposits(txid).await).await.unwrap();
    let balance = saved_balance(&node, alice).await;
    assert_eq!(
        Vec::from_iter(found.iter().map(|it| (it.state, it.amount))),
        [(DepositState::Saved, Some(balance))]
    );
    let wiped = node.at(&network.url("producer-3"));
    let listed = answer(async || wiped.deposits_page(alice, PageQuery::default()).await).await.unwrap();
    assert_eq!(listed.items, found);
}

/// No node can get the stale block, so the wiped one lacks that deposit for good.
#[tokio::test]
async fn a_node_that_cannot_find_a_saved_deposit_refuses_to_list_those_of_that_account_alone() {
    let (network, alice) = wiped_after_a_reorg_that_no_server_remembers(Network::released().await).await;
    let (wiped, bob) = (network.client("producer-3"), SecretKey::from_seed(b"bob").key());
    let list = async |account| wiped.deposits_page(account, PageQuery::default()).await;

    assert_eq!(answer(async || list(bob).await).await.unwrap().items, []);
    let is_verdict = |it: &Result<_, ClientError>| {
        it.as_ref().err().is_none_or(|it| it.to_string().contains("cannot tell"))
    };
    let told =
        until("it lists them, or cannot tell", async || Some(list(alice).await).filter(is_verdict)).await;
    assert_eq!(told.map(|page| page.items).map_err(|it| it.code()), Err(Some(ErrorCode::NotReady)));

    let mut stream = answer(async || wiped.events_with_deposits(None, alice).await).await.unwrap();
    let Some(api::Event::Status(status)) = stream.next().await.unwrap() else { panic!("it has no status") };
    assert_ne!(status.sync_state, SyncState::Ready, "a stream that lacks her deposit says that it is ready");
}

#[tokio::test]
async fn a_wiped_node_lists_a_saved_deposit_whose_blocks_no_server_has() {
    let (network, alice) = wiped_after_a_reorg_that_no_server_remembers(Network::founded().await).await;
    let wiped = network.client("producer-3");

    let listed = answer(async || wiped.account_deposits(alice, 10).await).await.unwrap();
    let feed = answer(async || wiped.deposit_feed(alice, api::FeedQuery::default()).await).await.unwrap();

    let balance = saved_balance(&wiped, alice).await;
    assert_eq!(Vec::from_iter(listed.iter().map(|it| (it.is_final, it.amount))), [(true, Some(balance))]);
    let entries =
        Vec::from_iter(feed.items.iter().map(|it| (it.txid, it.amount, it.undone.map(|it| it.amount))));
    assert_eq!(entries, [(listed[0].txid, balance, None), (listed[0].txid, Sats::ZERO, Some(balance))]);
}

async fn wiped_after_a_reorg_that_no_server_remembers(mut network: Network) -> (Network, primitives::Key) {
    let url = no_stale_blocks::start(network.basalt()).await;
    for node in NODES {
        network.configure(node, |config| config.basalt.url = url.clone().into());
        network.start(node);
    }
    for node in NODES {
        network.until(node, "it is ready", |status| status.sync_state == SyncState::Ready).await;
    }
    let alice = alice();
    recover_from_a_lost_deposit(&network, alice).await;

    network.kill("producer-3");
    fs::remove_dir_all(network.path("producer-3")).unwrap();
    network.start("producer-3");
    (network, alice)
}

#[tokio::test]
async fn a_saved_deposit_has_added_its_amount_to_the_balance_even_if_the_account_had_an_advance() {
    let network = Network::running().await;
    let (node, alice) = (network.client("device-1"), SecretKey::from_seed(b"alice").key());
    recover_from_a_lost_deposit(&network, alice).await;
    let before = saved_balance(&node, alice).await;

    let txid = pay(&network, &[(&address(&node, alice, None).await.script, Sats(COIN.0 / 2))]).await;
    let Deposit { amount, repaid, is_final, problem, .. } = reaches(&node, txid, DepositState::Saved).await;

    let added = saved_balance(&node, alice).await.saturating_sub(before);
    assert!(
        amount == Some(added) || problem.is_some(),
        "it added {added}, and its entry has amount {amount:?}, final {is_final} and no problem"
    );
    assert_eq!(amount, Some(added + repaid));
}

#[tokio::test]
async fn a_deposit_that_the_keys_of_its_old_set_have_taken_is_not_said_to_be_reclaimed_by_its_owner() {
    steal_a_deposit(with_basalt_paused().await, false).await;
}

#[tokio::test]
async fn the_theft_of_a_payment_to_an_older_set_is_final_at_every_node() {
    steal_a_deposit(released_with_basalt_paused().await, true).await;
}

async fn steal_a_deposit(mut network: Network, becomes_final: bool) {
    let (node, basalt, account) = (network.client("device-1"), network.basalt(), network.key("wallet"));
    let query =
        api::DepositAddressQuery { epoch: Some(Epoch::ZERO), max_fee: Some(Sats(256)), customer: None };
    let to = answer(async || node.deposit_address(account, query).await).await.unwrap();
    let txid = pay(&network, &[(&to.script, COIN)]).await;
    let waiting = pay(&network, &[(&to.script, COIN)]).await;
    basalt.mine(1).await.unwrap();

    let genesis: chain::Genesis = serde_json::from_str(&network.read("genesis.json")).unwrap();
    let secrets = NODES.map(|node| keyfile::read_one(&network.path(&format!("{node}.key"))).unwrap());
    let thieves = Keyring::without_secrets(genesis.first_signers().unwrap()).knowing(secrets);
    let own = thieves.vault().deposit_address(account, to.max_fee);
    let loot = TxOut { value: Sats(COIN.0 - 100_000).into(), script_pubkey: attacks::loot() };
    let theft = spend(thieves.vault().leaf(Tier::Normal), [OutPoint::new(txid, 0)], vec![loot]);
    let mut theft =
        thieves.sign(Tier::Normal, &theft, &[own.output(COIN)], thieves.signers().seats()).unwrap();
    theft.input[0].witness = own.leaf_witness(&theft.input[0].witness);
    basalt.rpc::<Value>("sendrawtransaction", json!([serialize_hex(&theft), 0])).await.unwrap();
    basalt.mine(chain::BURIED_DEPTH).await.unwrap();

    let is_spent = |it: &Deposit| {
        it.spent_by.is_some() && it.provisional != becomes_final && it.confirmations >= chain::BURIED_DEPTH
    };
    let Deposit { state, is_final, problem, .. } =
        until("it has read the theft", async || node.deposits(txid).await.ok()?.pop().filter(is_spent)).await;
    assert_eq!(
        (state, is_final, problem.map(|it| it.cause)),
        (DepositState::Lost, becomes_final, Some(api::DepositCause::Stolen))
    );

    if !becomes_final {
        return;
    }

    // The first answers of a node with an empty disk say the same.
    network.kill("producer-3");
    fs::remove_dir_all(network.path("producer-3")).unwrap();
    network.start("producer-3");
    let wiped = network.client("producer-3");
    let stolen = answer(async || wiped.deposits(txid).await).await.unwrap();
    assert_eq!(Vec::from_iter(stolen.iter().map(|it| (it.state, it.is_final))), [(DepositState::Lost, true)]);
    assert_eq!(answer(async || wiped.deposits(waiting).await).await.unwrap()[0].paid, Some(COIN));
}

#[tokio::test]
async fn a_list_and_a_new_stream_reach_a_deposit_that_a_thousand_payments_came_after() {
    let network = with_basalt_paused().await;
    let (node, basalt, account) = (network.client("device-1"), network.basalt(), network.key("wallet"));
    let to = address(&node, account, Some(Sats(256))).await;
    let oldest = pay(&network, &[(&to.script, COIN)]).await;
    basalt.mine(1).await.unwrap();
    let dust = pay(&network, &vec![(&to.script, Sats(330)); MAX_PAGE + 1]).await;
    basalt.mine(1).await.unwrap();
    reaches(&node, dust, DepositState::Received).await;

    let (mut listed, mut query) = (Vec::new(), Some(PageQuery { from: None, limit: Some(400) }));
    while let Some(asked) = query {
        let page = answer(async || node.deposits_page(account, asked).await).await.unwrap();
        listed.extend(page.items.iter().map(|it| (it.txid, it.vout)));
        query = page.next.map(|next| PageQuery { from: Some(next), ..asked });
    }

    assert_eq!(listed.pop(), Some((oldest, 0)));
    listed.sort();
    assert_eq!(listed, Vec::from_iter((0..=MAX_PAGE as u32).map(|vout| (dust, vout))));
    let mut stream = answer(async || node.events_with_deposits(None, account).await).await.unwrap();
    assert!(reports(&mut stream, oldest, DepositState::Received).await);
}

/// Sends 600 outputs of dust to `to` twice. The txids are ground so that the 1,000th and 1,001st share a position in the account's list.
async fn send_overlapping_dust(network: &Network, to: &ScriptBuf) {
    let open = Builder::new().push_int(1).into_script();
    let mut spends = Vec::new();
    for _ in 0..2 {
        let previous_output = OutPoint::new(pay(network, &[(&open.to_p2wsh(), Sats(500_000))]).await, 0);
        let input = vec![TxIn { previous_output, witness: Witness::from_slice(&[&open]), ..TxIn::default() }];
        let output = vec![TxOut { value: Sats(330).into(), script_pubkey: to.clone() }; 600];
        spends.push(Transaction { version: Version::TWO, lock_time: LockTime::ZERO, input, output });
    }
    network.basalt().mine(1).await.unwrap();
    let grind = |tx: &mut Transaction, nonce| {
        tx.lock_time = LockTime::from_consensus(nonce);
        let [a, b, c, d, ..] = tx.compute_txid().to_byte_array();
        u32::from_le_bytes([a, b, c, d]) % (1 << 28)
    };
    let firsts = BTreeMap::from_iter((0..4_000).map(|nonce| (grind(&mut spends[0], nonce), nonce)));
    let fits = (0..).find_map(|nonce| {
        let second = grind(&mut spends[1], nonce);
        (1..150).step_by(2).find_map(|gap| firsts.get(&(second + gap)))
    });
    grind(&mut spends[0], *fits.unwrap());
    for tx in spends {
        network.basalt().rpc::<Value>("sendrawtransaction", json!([serialize_hex(&tx), 0])).await.unwrap();
    }
}

#[tokio::test]
async fn dust_whose_outputs_share_positions_overfills_no_page_and_silences_no_stream() {
    let network = with_basalt_paused().await;
    let (node, basalt, account) = (network.client("device-1"), network.basalt(), network.key("wallet"));
    let to = address(&node, account, Some(Sats(256))).await;
    let oldest = pay(&network, &[(&to.script, COIN)]).await;
    send_overlapping_dust(&network, &to.script).await;
    basalt.mine(1).await.unwrap();

    let page = async |from| {
        let asked = PageQuery { from, limit: Some(MAX_PAGE) };
        answer(async || node.deposits_page(account, asked).await).await.unwrap()
    };
    let pages = until("it lists every payment", async || {
        let first = page(None).await;
        let second = page(Some(first.next?)).await;
        Some([first.items, second.items]).filter(|[first, second]| first.len() + second.len() >= 1_201)
    })
    .await;

    let mut stream = answer(async || node.events_with_deposits(None, account).await).await.unwrap();
    assert!(reports(&mut stream, oldest, DepositState::Received).await, "the stream is silent");
    assert_eq!(pages.each_ref().map(Vec::len), [999, 202]);
    assert_eq!(BTreeSet::from_iter(pages.iter().flatten().map(|it| (it.txid, it.vout))).len(), 1_201);
}

#[tokio::test]
async fn a_reclaim_that_leaves_a_payment_behind_says_so_and_fails() {
    let network = with_basalt_paused().await;
    let (node, basalt, account) = (network.client("device-1"), network.basalt(), network.key("wallet"));
    let to = address(&node, account, Some(Sats(256))).await;
    let ripe = pay(&network, &[(&to.script, COIN)]).await;
    basalt.mine(1).await.unwrap();
    let young = pay(&network, &[(&to.script, COIN)]).await;
    basalt.mine(1_007).await.unwrap();
    let is_ripe = |all: &Vec<Deposit>| all[0].confirmations >= 1_008;
    until("the node knows that it is ripe", async || node.deposits(ripe).await.ok().filter(is_ripe)).await;

    let error = network.run(&["wallet", "reclaim", RECIPIENT]).await.unwrap_err();

    assert!(error.message.contains(&format!("{ripe}:0 is sent back")), "{error:?}");
    assert!(error.message.contains(&format!("{young}:0 can be reclaimed only after 1 more")), "{error:?}");
    assert!(error.what_to_do.contains("left behind"), "{error:?}");
    basalt.mine(1).await.unwrap();
    assert_eq!(reaches(&node, ripe, DepositState::Reclaimed).await.problem, None);
}

/// Passes calls on to Basalt, but hangs up in place of the answer to one that holds `text`, and says so on `lost`.
async fn lose_answers_to(text: String, listener: TcpListener, basalt_port: u16, lost: watch::Sender<()>) {
    while let Ok((mut client, _)) = listener.accept().await {
        let (text, lost) = (text.clone(), lost.clone());
        let mut server = TcpStream::connect(("127.0.0.1", basalt_port)).await.unwrap();
        tokio::spawn(async move {
            let (mut asked, mut answered) = (Vec::new(), Vec::new());
            loop {
                let known = asked.len();
                tokio::select! {
                    Ok(1..) = client.read_buf(&mut asked) => server.write_all(&asked[known..]).await.unwrap(),
                    Ok(1..) = server.read_buf(&mut answered) => {
                        if String::from_utf8_lossy(&asked).contains(&text) {
                            return lost.send_replace(());
                        }
                        client.write_all(&std::mem::take(&mut answered)).await.unwrap();
                    }
                    else => return,
                }
            }
        });
    }
}

#[tokio::test]
async fn a_reclaim_whose_answer_is_lost_is_not_called_unsent() {
    let network = with_basalt_paused().await;
    let (node, basalt, account) = (network.client("device-1"), network.basalt(), network.key("wallet"));
    let to = address(&node, account, Some(Sats(256))).await;
    let ripe = pay(&network, &[(&to.script, COIN)]).await;
    basalt.mine(1_008).await.unwrap();
    let is_ripe = |all: &Vec<Deposit>| all[0].confirmations >= 1_008;
    until("the node knows that it is ripe", async || node.deposits(ripe).await.ok().filter(is_ripe)).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy = listener.local_addr().unwrap().to_string();
    tokio::spawn(lose_answers_to(
        "sendrawtransaction".into(),
        listener,
        network.basalt_port,
        watch::Sender::default(),
    ));

    let reclaim = ["wallet", "reclaim", RECIPIENT, "--fee-rate"];
    let error = network.run(&[&reclaim[..], &["9", "--basalt", &proxy]].concat()).await.unwrap_err();
    // The market has fallen, so the next run cannot replace that reclaim.
    let rerun = network.run(&[&reclaim[..], &["8"]].concat()).await.unwrap_err();
    let too_dear = network.run(&[&reclaim[..], &["1000000"]].concat()).await.unwrap_err();
    assert_eq!(too_dear.message, rerun.message);

    assert!(!error.what_to_do.contains("Nothing was sent"), "{error:?}");
    assert!(!rerun.what_to_do.contains("Nothing was sent"), "{rerun:?}");
    basalt.mine(1).await.unwrap();
    let reclaim = reaches(&node, ripe, DepositState::Reclaimed).await.spent_by.unwrap();
    assert!(error.message.contains(&format!("may have been sent back by {reclaim}")), "{error:?}");
    assert!(rerun.message.contains(&format!("is already being spent by {reclaim}")), "{rerun:?}");
}

#[tokio::test]
async fn an_owner_is_told_the_fee_that_replaces_a_spend_which_the_market_has_left_behind() {
    let network = with_basalt_paused().await;
    let (node, basalt, account) = (network.client("device-1"), network.basalt(), network.key("wallet"));
    let ripe = pay(&network, &[(&address(&node, account, Some(Sats(256))).await.script, COIN)]).await;
    basalt.mine(1_008).await.unwrap();
    let is_ripe = |all: &Vec<Deposit>| all[0].confirmations >= 1_008;
    until("the node knows that it is ripe", async || node.deposits(ripe).await.ok().filter(is_ripe)).await;
    let reclaim = async |rate| network.run(&["wallet", "reclaim", RECIPIENT, "--fee-rate", rate]).await;
    let advice = async || {
        answer(async || node.deposits(ripe).await).await.unwrap().remove(0).problem.unwrap().what_to_do
    };
    let fee: Sats = from_value(reclaim("20").await.unwrap()[0]["fee"].take()).unwrap();
    assert!(advice().await.starts_with("Wait."));

    basalt.set_market_rate(60.0.try_into().unwrap()).await.unwrap();

    let (advice, refusal) = (advice().await, reclaim("19").await.unwrap_err());
    assert!(advice.ends_with(&format!("a fee of over {fee}.")), "{advice}");
    assert!(
        refusal.message.contains(&format!("a fee of over {fee}"))
            && refusal.what_to_do.contains("--fee-rate")
    );
}

#[tokio::test]
async fn a_payment_to_an_address_that_is_still_good_is_forwarded_after_its_node_has_moved_to_a_new_machine() {
    let mut network = with_basalt_paused().await;
    let (node, basalt, account) = (network.client("producer-3"), network.basalt(), network.key("wallet"));
    let to = address(&node, account, None).await;
    assert!(to.watched);
    until_copied(&node, &to, to.max_fee).await;
    network.kill("producer-3");
    fs::remove_dir_all(network.path("producer-3")).unwrap();
    network.start("producer-3");
    let before = saved_balance(&node, account).await;
    let vault = answer(async || node.vault().await).await.unwrap();

    let txid = pay(&network, &[(&to.script, COIN)]).await;
    basalt.mine(1).await.unwrap();

    assert!(vault.forwarding.contains(&to.epoch));
    basalt.resume().await.unwrap();
    until("it is credited", async || (saved_balance(&node, account).await > before).then_some(())).await;
    reaches(&node, txid, DepositState::Saved).await;
}

async fn reads_the_tip(network: &Network) {
    let tip = network.basalt().rpc("getblockcount", json!([])).await.unwrap();
    network.until("device-1", "it has read Basalt", |it| it.basalt_height == Some(tip)).await;
}

/// Where the spend of `baton` in the mempool sends it.
async fn handed_to(network: &Network, baton: OutPoint) -> Option<ScriptBuf> {
    let (basalt, asked) = (network.basalt(), json!([[{"txid": baton.txid, "vout": baton.vout}]]));
    let spends: Value = basalt.rpc("gettxspendingprevout", asked).await.unwrap();
    let hex: String = basalt.rpc("getrawtransaction", json!([spends[0].get("spendingtxid")?])).await.ok()?;
    Some(deserialize_hex::<Transaction>(&hex).unwrap().output.remove(0).script_pubkey)
}

/// Gets an address of the newest set, and has a reorg undo the handover to it. Returns the baton too.
async fn address_of_an_undone_handover(network: &Network) -> (api::DepositAddress, OutPoint) {
    let (node, basalt) = (network.client("device-1"), network.basalt());
    reads_the_tip(network).await;
    let baton = answer(async || node.vault().await).await.unwrap().baton;
    until("a handover is pending", async || handed_to(network, baton).await).await;
    basalt.mine(1).await.unwrap();
    reads_the_tip(network).await;
    let to = address(&node, network.key("wallet"), None).await;
    basalt.reorg(1).await.unwrap();
    reads_the_tip(network).await;
    (to, baton)
}

#[tokio::test]
async fn a_payment_to_an_address_whose_set_the_baton_skips_after_a_reorg_is_forwarded() {
    let network = with_basalt_paused().await;
    let (to, baton) = address_of_an_undone_handover(&network).await;
    let key = bitcoin::XOnlyPublicKey::from_slice(&to.internal_key.0).unwrap();
    let skipped = bitcoin::ScriptBuf::new_p2tr(&primitives::SECP, key, Some(to.merkle_root));

    until("the baton goes to a later set", async || {
        handed_to(&network, baton).await.filter(|it| *it != skipped)
    })
    .await;
    let txid = pay(&network, &[(&to.script, COIN)]).await;
    network.basalt().resume().await.unwrap();

    assert_eq!(reaches(&network.client("device-1"), txid, DepositState::Saved).await.epoch, Some(to.epoch));
}

#[tokio::test]
async fn a_set_whose_handover_a_reorg_has_undone_still_has_addresses_and_takes_announcements() {
    let network = with_basalt_paused().await;
    let (node, (to, _)) = (network.client("device-1"), address_of_an_undone_handover(&network).await);
    let txid = pay(&network, &[(&unwatched(&to), COIN)]).await;

    let query = api::DepositAddressQuery { epoch: Some(to.epoch), max_fee: Some(to.max_fee), customer: None };
    assert_eq!(
        answer(async || node.deposit_address(to.account, query).await).await.unwrap().script,
        to.script
    );
    for epoch in [None, Some(to.epoch)] {
        let account = Bech32Key(to.account);
        let payment = AnnounceDeposit { txid, account, vout: None, epoch, max_fee: None, customer: None };
        assert_eq!(answer(async || node.announce_deposit(payment).await).await.unwrap().len(), 1);
    }

    network.basalt().resume().await.unwrap();
    assert_eq!(reaches(&node, txid, DepositState::Saved).await.epoch, Some(to.epoch));
}

#[tokio::test]
async fn an_announcement_of_an_output_that_is_no_deposit_fails_although_another_output_is_one() {
    let network = with_basalt_paused().await;
    let node = network.client("device-1");
    let to = address(&node, alice(), None).await;
    let txid = pay(&network, &[(&to.script, COIN), (&api::script_of(RECIPIENT).unwrap(), COIN)]).await;

    let announce = async |vout| {
        let (account, vout) = (Bech32Key(alice()), Some(vout));
        let payment = AnnounceDeposit { txid, account, vout, epoch: None, max_fee: None, customer: None };
        answer(async || node.announce_deposit(payment).await).await.map(|it| it.len()).map_err(|it| it.code())
    };

    assert_eq!([announce(0).await, announce(1).await], [Ok(1), Err(Some(ErrorCode::NotFound))]);
}
