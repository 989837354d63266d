//! One account that takes deposits for many customers.

use std::collections::BTreeSet;

use api::{DepositAddress, DepositCause, DepositState, FeedEntryKind, FeedQuery};
use futures::StreamExt;
use primitives::{Sats, SecretKey};
use serde_json::from_value;

use crate::deposits::{address, pay, reaches, with_basalt_paused};
use crate::http::answer;
use crate::network::{Network, RECIPIENT, until};

const COIN: Sats = Sats(1_000_000);

async fn wallets_address(network: &Network, options: &[&str]) -> DepositAddress {
    from_value(network.run(&[&["wallet", "deposit"], options].concat()).await.unwrap()).unwrap()
}

#[tokio::test]
async fn a_large_payment_to_a_default_address_is_credited_after_a_rise_in_fees() {
    let network = Network::running().await;
    let (node, basalt, large) = (network.client("device-1"), network.basalt(), Sats(500_000_000));
    let of_api = address(&node, network.key("wallet"), None).await;
    let of_wallet = wallets_address(&network, &[]).await;
    assert_eq!((of_api.customer, of_wallet.customer), (None, Some(0)));

    for (to, sat_per_vb, fees) in [(of_api, 20, 4_097..=32_768), (of_wallet, 200, 32_769..=500_000)] {
        basalt.set_market_rate(f64::from(sat_per_vb).try_into().unwrap()).await.unwrap();
        let saved = reaches(&node, pay(&network, &[(&to.script, large)]).await, DepositState::Saved).await;
        assert!(fees.contains(&(large.0 - saved.amount.unwrap().0)), "{saved:?}");
    }
}

#[tokio::test]
async fn a_customers_deposits_and_those_of_one_address_are_listed_apart() {
    let network = Network::running().await;
    let seven = wallets_address(&network, &["--customer", "7"]).await;
    let cheaper = wallets_address(&network, &["--customer", "7", "--max-fee", "16384sat"]).await;
    let eight = wallets_address(&network, &["--customer", "8"]).await;
    let txid = pay(&network, &[&seven, &cheaper, &eight].map(|to| (&to.script, COIN))).await;
    let node = network.client("device-1");
    until("all are saved", async || {
        node.deposits(txid).await.ok().filter(|all| all.iter().all(|it| it.is_final))
    })
    .await;

    let outputs = async |options: &[&str]| {
        let listed =
            answer(async || Ok(network.run(&[&["wallet", "deposits"], options].concat()).await?)).await;
        let listed: Vec<api::Deposit> = from_value(listed.map_err(|it| it.code())?).unwrap();
        Ok(BTreeSet::from_iter(listed.iter().map(|it| it.vout)))
    };
    assert_eq!(outputs(&["--customer", "7"]).await, Ok([0, 1].into()));
    assert_eq!(outputs(&["--customer", "9"]).await, Ok([].into()));
    assert_eq!(outputs(&["--address", &cheaper.address]).await, Ok([1].into()));
    let strangers = address(&node, SecretKey::from_seed(b"stranger").key(), None).await;
    for unknown in [strangers.address.as_str(), RECIPIENT] {
        assert_eq!(outputs(&["--address", unknown]).await, Err(Some(api::ErrorCode::NotFound)));
    }
}

#[tokio::test]
async fn a_late_payment_is_deposited_again_for_the_same_customer() {
    let network = with_basalt_paused().await;
    let (node, basalt) = (network.client("device-1"), network.basalt());
    let old = wallets_address(&network, &["--customer", "7"]).await;
    basalt.resume().await.unwrap();
    let has_expired = |it: &api::VaultSummary| it.forwarding.iter().all(|&epoch| epoch > old.epoch);
    until("the address has expired", async || node.vault().await.ok().filter(has_expired)).await;
    let late = pay(&network, &[(&old.script, COIN)]).await;
    let stuck = reaches(&node, late, DepositState::NotForwarded).await;
    assert_eq!((stuck.customer, stuck.problem.unwrap().cause), (Some(7), DepositCause::SetRetired));
    let feed = async || node.deposit_feed(old.account, FeedQuery::default()).await.ok();
    let pending =
        until("the feed shows it", async || feed().await?.pending.pop().filter(|it| it.problem.is_some()))
            .await;
    assert_eq!((pending.txid, pending.problem.unwrap().cause), (late, DepositCause::SetRetired));

    let early = network.run(&["wallet", "redeposit"]).await.unwrap_err();
    assert!(early.message.contains("of customer 7") && early.message.contains("only after"), "{early:?}");

    basalt.mine(1_008).await.unwrap();
    until("it is ripe", async || node.deposits(late).await.ok().filter(|it| it[0].confirmations >= 1_008))
        .await;
    let sent = network.run(&["wallet", "redeposit"]).await.unwrap()[0].take();

    let saved = reaches(&node, from_value(sent["txid"].clone()).unwrap(), DepositState::Saved).await;
    let rest = COIN.saturating_sub(from_value(sent["fee"].clone()).unwrap());
    assert_eq!((saved.customer, saved.paid), (Some(7), Some(rest)));
    assert_eq!(reaches(&node, late, DepositState::Reclaimed).await.spent_by, Some(saved.txid));
    let is_saved = |it: &api::FeedEntry| it.kind == FeedEntryKind::Saved;
    let is_settled = |it: &api::FeedPage| it.pending.is_empty() && it.items.iter().any(is_saved);
    let entries = until("the feed has it", async || feed().await.filter(is_settled)).await.items;
    let entries = Vec::from_iter(entries.iter().map(|it| (it.txid, it.customer, it.paid)));
    assert_eq!(entries, [(saved.txid, Some(7), Some(rest))]);
}

#[tokio::test]
async fn a_customers_address_that_was_derived_offline_is_found_by_its_number() {
    let network = with_basalt_paused().await;
    let (node, basalt) = (network.client("device-1"), network.basalt());
    let own = address(&node, network.key("wallet"), None).await;
    let set = vault::DepositAddresses::new(own.internal_key, *own.merkle_root.as_ref()).unwrap();
    let script_of = |customer| {
        let terms = vault::AddressTerms::numbered(own.account, vault::CUSTOMER_FEE_LIMIT, customer);
        set.of(terms).script_pubkey().to_owned()
    };
    let announced = pay(&network, &[(&script_of(41), COIN)]).await.to_string();
    let forgotten = pay(&network, &[(&script_of(42), COIN)]).await;
    basalt.mine(1).await.unwrap();

    assert_eq!(
        network.run(&["wallet", "announce", &announced]).await.unwrap_err().code,
        api::ErrorCode::NotFound
    );
    let known = network.run(&["wallet", "announce", &announced, "--customer", "41"]).await.unwrap();
    assert_eq!(known[0]["customer"], 41);

    basalt.mine(1_008).await.unwrap();
    let scan = async |customers| {
        let command = network.command(&["wallet", "reclaim", RECIPIENT, "--scan", "--customers", customers]);
        network.output(command).await.1.contains(&format!("of customer 42 at {forgotten}:0 is sent back"))
    };
    assert_eq!([scan("43-50").await, scan("42-50").await], [false, true]);
}

/// The proxy plays a node that has no room for another address.
#[tokio::test]
async fn the_advice_to_announce_a_payment_names_its_customer() {
    let network = with_basalt_paused().await;
    let refuse = |path: &str, _, answer: &mut serde_json::Value| {
        if path.contains("deposit-address") {
            answer["watched"] = false.into();
        }
    };
    let full = crate::proxy::start(network.operator_url("device-1"), refuse).await;

    let command = ["wallet", "deposit", "--at-once", "--customer", "7", "--node", &full];
    let (_, said) = network.output(network.command(&command)).await;

    assert!(said.contains("`larkspur wallet announce TXID --customer 7`"), "{said}");
}

#[tokio::test]
async fn a_scan_for_some_customers_also_finds_those_that_the_wallet_has_noted() {
    let network = with_basalt_paused().await;
    let noted = network.run(&["wallet", "addresses", "7"]).await.unwrap();
    let script = api::script_of(noted["address"].as_str().unwrap()).unwrap();
    let txid = pay(&network, &[(&script, COIN)]).await;
    network.basalt().mine(1_009).await.unwrap();

    let scan = network.command(&["wallet", "reclaim", RECIPIENT, "--scan", "--customers", "100-200"]);
    let (_, said) = network.output(scan).await;

    assert!(said.contains(&format!("of customer 7 at {txid}:0 is sent back")), "{said}");
}

#[tokio::test]
async fn addresses_that_the_wallet_derives_under_a_paid_watch_show_in_one_feed_at_every_node() {
    let network = with_basalt_paused().await;
    let ([first, second], account) =
        (["device-2", "producer-3"].map(|it| network.client(it)), network.key("wallet"));
    network.run(&["wallet", "watch", "1-3000", "--wait"]).await.unwrap();
    let list = async |more: &[&str]| {
        network.output(network.command(&[&["wallet", "addresses", "1-3000"], more].concat())).await
    };
    let listed = until("they are watched", async || {
        Some(list(&[]).await).filter(|it| it.0 && !it.1.contains("warning"))
    })
    .await
    .1;
    let script_of = |list: &str, customer: &str| {
        api::script_of(list.lines().find_map(|it| it.strip_prefix(customer)?.strip_prefix(',')).unwrap())
            .unwrap()
    };
    let (one, last) = (script_of(&listed, "1"), script_of(&list(&["--without-node"]).await.1, "3000"));
    let txid = pay(&network, &[(&one, COIN), (&last, COIN), (&last, Sats(400))]).await;
    network.basalt().resume().await.unwrap();

    let query = FeedQuery { limit: Some(1), ..FeedQuery::default() };
    let page = until("one is saved", async || {
        first.deposit_feed(account, query).await.ok().filter(|it| !it.items.is_empty())
    })
    .await;
    let query = FeedQuery { cursor: Some(page.cursor), ..FeedQuery::default() };
    let rest = until("both are", async || {
        second.deposit_feed(account, query).await.ok().filter(|it| !it.items.is_empty())
    })
    .await;

    let mut saved = Vec::from_iter(
        page.items.iter().chain(&rest.items).map(|it| (it.vout, it.txid, it.customer, it.paid, it.kind)),
    );
    saved.sort_by_key(|it| it.0);
    assert_eq!(
        saved,
        [(0, 1), (1, 3_000)].map(|(vout, it)| (vout, txid, Some(it), Some(COIN), FeedEntryKind::Saved))
    );
    let pending =
        Vec::from_iter(rest.pending.into_iter().map(|it| (it.vout, it.customer, it.problem.unwrap().cause)));
    assert_eq!(pending, [(2, Some(3_000), DepositCause::TooSmall)]);
    let query = FeedQuery { cursor: Some("999999-0-0".parse().unwrap()), ..query };
    let refusal = answer(async || first.deposit_feed(account, query).await).await.unwrap_err();
    assert_eq!(refusal.code(), Some(api::ErrorCode::Malformed));
}

#[tokio::test]
async fn a_sponsor_buys_watches_that_are_crowded_out_and_no_new_disk_renews_its_budget() {
    let mut network = with_basalt_paused().await;
    let (node, sponsor) = (api::Client::new(network.operator_url("producer-3")), network.key("wallet"));
    let price = node.genesis().await.unwrap().params.transfer_fee + Sats(1);
    network.configure("producer-3", |config| {
        (config.keys.sponsor, config.api.get_or_insert_default().sponsor_sats_per_day) =
            (Some("wallet.key".into()), 4 * price.0 - 1);
    });
    let state = async || answer(async || node.account(sponsor).await).await.unwrap();
    let before = state().await.latest.balance;

    for round in 0..2 {
        network.kill("producer-3");
        std::fs::remove_dir_all(network.path("producer-3")).unwrap();
        network.write("producer-3.log", "");
        network.start("producer-3");
        use_up_the_budget(&network, &node, round).await;

        let after =
            until("all are saved", async || Some(state().await).filter(|it| it.next_nonce == it.saved.nonce))
                .await;
        assert_eq!(after.saved.balance + price.saturating_mul(3), before);
    }
}

#[tokio::test]
async fn a_sponsor_buys_no_watch_that_an_unsealed_block_records() {
    let mut network = with_basalt_paused().await;
    let (node, sponsor) = (api::Client::new(network.operator_url("producer-3")), network.key("wallet"));
    network.configure("producer-3", |config| config.keys.sponsor = Some("wallet.key".into()));
    network.kill("producer-3");
    network.start("producer-3");
    address(&node, sponsor, None).await;
    let asked_at = answer(async || node.status().await).await.unwrap().tip.height;

    // Blocks have room for only some of these at a time.
    let accounts = futures::stream::iter((0..=u8::MAX).map(|it| SecretKey::from_seed(&[it]).key()));
    accounts.for_each_concurrent(64, async |it| _ = address(&node, it, None).await).await;
    network.until("producer-3", "any purchase is sealed", |it| it.sealed.height > asked_at.plus(30)).await;

    // No purchase is due before a later block is sealed, and the sponsor has the first twelve by then.
    let page = api::PageQuery { from: Some(asked_at.0 + 1), limit: Some(30) };
    let blocks = answer(async || node.raw_blocks(page).await).await.unwrap().items;
    let free = blocks.iter().take(12).flat_map(|it| &it.body.extension).flat_map(|it| &it.watches);
    let free = Vec::from_iter(free.filter(|it| it.account != sponsor));
    for request in blocks.iter().flat_map(|it| &it.body.requests) {
        assert!(!matches!(&request.action, chain::Action::Watch { watch, .. } if free.contains(&watch)));
    }
}

async fn use_up_the_budget(network: &Network, node: &api::Client, round: u32) {
    let is_spent = || network.read("producer-3.log").contains("today's budget");
    let accounts = (0_u32..)
        .take_while(|it| it % 64 > 0 || !is_spent())
        .map(|it| SecretKey::from_seed(format!("{round}/{it}").as_bytes()).key());
    let crowd =
        futures::stream::iter(accounts).for_each_concurrent(32, async |it| _ = address(node, it, None).await);
    tokio::time::timeout(crate::network::TIMEOUT, crowd).await.unwrap();
}

#[tokio::test]
async fn a_flood_costs_a_sponsor_only_its_budget_and_a_client_can_still_buy_its_own_watch() {
    let mut network = with_basalt_paused().await;
    let (node, sponsor) = (api::Client::new(network.operator_url("producer-3")), network.key("wallet"));
    let price = node.genesis().await.unwrap().params.transfer_fee + Sats(1);
    network.configure("producer-3", |config| {
        (config.keys.sponsor, config.api.get_or_insert_default().sponsor_sats_per_day) =
            (Some("wallet.key".into()), 4 * price.0 - 1);
    });
    network.kill("producer-3");
    network.start("producer-3");
    use_up_the_budget(&network, &node, 0).await;
    let bought = async || answer(async || node.account(sponsor).await).await.unwrap().next_nonce;
    let before = bought().await;

    address(&node, sponsor, None).await;
    let overdue = answer(async || node.status().await).await.unwrap().tip.height.plus(8);
    network.until("producer-3", "its watch is overdue", |it| it.sealed.height > overdue).await;

    assert_eq!((before, bought().await), (3, 3));

    network.run(&["wallet", "watch", "1-1", "--wait"]).await.unwrap();
    until("the address is copied", async || {
        wallets_address(&network, &["--customer", "1"]).await.copied.then_some(())
    })
    .await;
}

/// No block comes until the restart, and the free watches of these addresses then take over a hundred.
#[tokio::test]
async fn a_sponsor_buys_watches_for_the_addresses_that_it_gave_out_before_a_restart() {
    let mut network = with_basalt_paused().await;
    let (node, sponsor) = (api::Client::new(network.operator_url("device-1")), network.key("wallet"));
    network.configure("device-1", |config| config.keys.sponsor = Some("wallet.key".into()));
    let producers = Vec::from_iter(crate::network::NODES.into_iter().filter(|it| it.starts_with("producer")));
    producers.iter().for_each(|it| network.kill(it));
    let give_out = async |customer| {
        let query = api::DepositAddressQuery { epoch: None, max_fee: None, customer: Some(customer) };
        assert!(answer(async || node.deposit_address(sponsor, query).await).await.unwrap().watched);
    };
    futures::stream::iter(1..=4_000).for_each_concurrent(32, give_out).await;

    network.kill("device-1");
    ["device-1"].into_iter().chain(producers).for_each(|it| network.start(it));

    until("it has bought one", async || node.account(sponsor).await.ok().filter(|it| it.saved.nonce > 0))
        .await;
}

/// Blocks record 32 free watches each, so at first most of these payments are known only to the node that gave them out.
#[tokio::test]
async fn a_stream_calls_no_deposit_final_before_it_names_the_customer_although_the_node_that_knew_it_is_lost()
{
    const CUSTOMERS: u32 = 2_000;
    let mut network = with_basalt_paused().await;
    let (shop, account) = (api::Client::new(network.operator_url("producer-3")), network.key("wallet"));
    let node = network.client("device-1");
    let script = async |customer| {
        let query = api::DepositAddressQuery { epoch: None, max_fee: None, customer: Some(customer) };
        answer(async || shop.deposit_address(account, query).await).await.unwrap().script
    };
    let scripts: Vec<_> = futures::stream::iter(1..=CUSTOMERS).map(script).buffered(32).collect().await;
    let outputs = Vec::from_iter(scripts.iter().map(|it| (it, Sats(100_000))));
    let txids = [pay(&network, &outputs).await, pay(&network, &outputs).await];
    // A node drops a reader that falls behind, and a new stream starts over.
    let connect = async || answer(async || node.events_with_deposits(None, account).await).await.unwrap();
    let (mut stream, awaited) = (connect().await, std::cell::OnceCell::<BTreeSet<_>>::new());

    let lose_the_shop = async {
        network.basalt().resume().await.unwrap();
        let forwarded = until("some are forwarded", async || {
            let all = [shop.deposits(txids[0]).await.ok()?, shop.deposits(txids[1]).await.ok()?].concat();
            let forwarded = all.iter().filter(|it| it.spent_by.is_some()).map(|it| (it.txid, it.vout));
            Some(BTreeSet::from_iter(forwarded)).filter(|it| !it.is_empty())
        });
        awaited.set(forwarded.await).unwrap();
        network.kill("producer-3");
    };
    let read = async {
        let mut finals = BTreeSet::new();
        while !awaited.get().is_some_and(|it| it.is_subset(&finals)) {
            match stream.next().await {
                Ok(Some(api::Event::Deposit(it))) => {
                    let is_named = (it.customer, it.paid) == (Some(it.vout + 1), Some(Sats(100_000)));
                    assert!(if it.provisional { !it.is_final } else { is_named }, "{it:?}");
                    finals.extend(it.is_final.then_some((it.txid, it.vout)));
                }
                Ok(Some(_)) => {}
                Ok(None) | Err(_) => stream = connect().await,
            }
        }
    };
    tokio::join!(lose_the_shop, tokio::time::timeout(2 * crate::network::TIMEOUT, read)).1.unwrap();
}

/// The proxy plays a node whose sighting comes a page after the credit, beyond the statement's range, or has yet to come.
#[tokio::test]
async fn a_statement_reads_on_for_a_late_customer_and_is_not_complete_without_one() {
    let mut network = Network::running().await;
    network.kill("producer-3");
    network.configure("producer-3", |config| config.api.get_or_insert_default().index = true);
    network.start("producer-3");
    let (node, account) = (network.client("producer-3"), network.key("wallet"));
    let query = api::DepositAddressQuery { epoch: None, max_fee: None, customer: Some(7) };
    let to = answer(async || node.deposit_address(account, query).await).await.unwrap();
    reaches(&node, pay(&network, &[(&to.script, COIN)]).await, DepositState::Saved).await;
    let saved = until("the feed names the customer", async || {
        let page = node.deposit_feed(to.account, FeedQuery::default()).await.ok()?;
        page.items.into_iter().find(|it| it.kind == FeedEntryKind::Saved)
    })
    .await;

    for is_sighted in [true, false] {
        let [later, last] = [1, 2].map(|it| format!("{}-0-0", saved.height.0 + it));
        let bare = api::FeedEntry {
            kind: FeedEntryKind::Unattributed,
            customer: None,
            paid: None,
            fee: None,
            ..saved
        };
        let alter = move |path: &str, _, page: &mut serde_json::Value| {
            if path.contains("/deposit-feed") {
                let is_first = !path.contains(&later);
                page["items"] = serde_json::json!([if is_first { bare } else { saved }]);
                page["cursor"] = if is_first { &later[..] } else { &last[..] }.into();
                page["more"] = (is_first && is_sighted).into();
            }
        };
        let (url, end) =
            (crate::proxy::start(network.url("producer-3"), alter).await, saved.height.0.to_string());

        let statement = network.run(&["wallet", "statement", "--to", &end, "--node", &url]).await.unwrap();

        let line =
            statement["entries"].as_array().unwrap().iter().find(|it| it["kind"] == "deposit").unwrap();
        assert_eq!((line["customer"] == 7, statement["complete"] == true), (is_sighted, is_sighted));
    }
}

/// A large watch is sealed, and `producer-3` has just been started on an empty disk. Returns the batch of the last customer.
async fn wiped_after_a_large_watch() -> (Network, api::AddressBatchQuery, api::AddressBatch) {
    const LAST: u32 = 300_000;
    let mut network = with_basalt_paused().await;
    let (node, account) = (network.client("producer-3"), network.key("wallet"));
    let epoch = address(&node, account, None).await.epoch;
    let (range, number) = (format!("1-{LAST}"), epoch.0.to_string());
    network
        .run(&["wallet", "watch", &range, "--epoch", &number, "--wait", "--allow-high-fee"])
        .await
        .unwrap();
    let query =
        api::AddressBatchQuery { first: LAST, last: LAST, epoch: Some(epoch), max_fee: None, limit: None };
    let batch = until("it is watched", async || {
        node.deposit_addresses(account, query).await.ok().filter(|it| it.watched)
    });
    let batch = batch.await;

    network.kill("producer-3");
    std::fs::remove_dir_all(network.path("producer-3")).unwrap();
    network.start("producer-3");
    (network, query, batch)
}

#[tokio::test]
async fn an_address_stays_copied_and_its_batch_watched_at_a_node_with_an_empty_disk() {
    let (network, query, batch) = wiped_after_a_large_watch().await;
    let node = network.client("producer-3");
    let one = api::DepositAddressQuery { epoch: query.epoch, max_fee: None, customer: Some(query.last) };

    let (address, batch) = tokio::join!(
        until("it gives the address", async || node.deposit_address(batch.account, one).await.ok()),
        until("it gives the batch", async || node.deposit_addresses(batch.account, query).await.ok()),
    );

    assert_eq!((address.copied, batch.watched), (true, true));
}

#[tokio::test]
async fn a_node_with_an_empty_disk_does_not_deny_an_address_that_it_has_yet_to_derive() {
    let (network, _, batch) = wiped_after_a_large_watch().await;
    let address = api::address_of(&batch.addresses[0].script).unwrap();
    let url = format!("{}/v1/deposit-addresses/{address}", network.url("producer-3"));

    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let status = async || Some(http.get(&url).send().await.ok()?.status().as_u16());
    assert_eq!(until("it answers", async || status().await.filter(|it| [200, 404].contains(it))).await, 200);
}

#[tokio::test]
async fn the_feeds_stream_sends_every_pending_deposit_although_they_fill_several_pages() {
    let network = with_basalt_paused().await;
    let (node, account) = (network.client("device-1"), network.key("wallet"));
    let to = address(&node, account, None).await.script;
    let txid = pay(&network, &[(&to, Sats(330)); 7]).await;
    network.basalt().mine(1).await.unwrap();
    reaches(&node, txid, DepositState::Received).await;
    let query = FeedQuery { limit: Some(2), ..FeedQuery::default() };
    let mut stream = answer(async || node.follow_deposit_feed(account, query).await).await.unwrap();

    let mut listed = Vec::new();
    while listed.len() < 7 {
        // A list starts over after a pause.
        match tokio::time::timeout(crate::network::TIMEOUT, stream.next()).await.unwrap() {
            Ok(page) => listed.extend(page.unwrap().pending.iter().map(|it| it.vout)),
            Err(_) => listed.clear(),
        }
    }

    assert_eq!(listed, [0, 1, 2, 3, 4, 5, 6]);
}
