//! Someone who deposits and withdraws.

use api::{DelayCause, ErrorCode, RequestStatus, State, SyncState};
use bitcoin::{Amount, TxOut};
use chain::Action;
use primitives::Sats;
use serde_json::{Value, from_value, json};

use crate::fates::{assert_is_or_names, assert_names, outbox};
use crate::http::{answer, recipient};
use crate::network::{EMERGENCY_DELAY, Network, Process, RECIPIENT, repository, until};

#[tokio::test]
async fn a_new_user_deposits_withdraws_and_is_paid_exactly_what_was_quoted() {
    let network = Network::running().await;
    let wallet =
        async |arguments: &[&str]| network.run(&[&["wallet", "--key", "new.key"], arguments].concat()).await;
    wallet(&["new"]).await.unwrap();
    let refusal = wallet(&["withdraw", "0.25btc", RECIPIENT, "--new"]).await.unwrap_err();
    assert_eq!((refusal.code, refusal.is_final), (ErrorCode::InsufficientBalance, false));

    let deposited = wallet(&["deposit", "--faucet", "1btc"]).await.unwrap();
    let [deposit]: [api::Deposit; 1] = from_value(deposited["deposits"].clone()).unwrap();
    let credited = deposited["balance"].as_u64().unwrap();
    assert!(deposit.amount == Some(Sats(credited)) && Some(Sats(100_000_000 - credited)) <= deposit.max_fee);
    let quote = wallet(&["quote", "0.25btc", RECIPIENT]).await.unwrap();
    let paid: RequestStatus =
        from_value(wallet(&["withdraw", "0.25btc", RECIPIENT, "--new", "--wait"]).await.unwrap()).unwrap();

    assert_eq!(paid.state, State::Paid);
    let api::WithdrawalStatus { payment, fee, .. } = paid.withdrawal.unwrap();
    let payment = payment.unwrap();
    let output: Value = network.basalt().rpc("gettxout", json!([payment.txid, payment.vout])).await.unwrap();
    assert_eq!((&output["value"], &output["scriptPubKey"]["hex"]), (&json!(0.25), &quote["script"]));
    let balance = wallet(&["balance"]).await.unwrap()["latest"]["balance"].as_u64().unwrap();
    assert_eq!(balance + 25_000_000 + fee.0, credited);
    // Only a new price, buried between the quote and the block, can set the two apart.
    let block = answer(async || network.client("device-1").block(paid.height.unwrap()).await).await.unwrap();
    let quote: api::Quote = from_value(quote).unwrap();
    let fee_at =
        |price: primitives::FeeRate| price.fee_for(primitives::VBytes(39)).max(quote.prices.transfer_fee);
    assert_eq!((quote.fee, fee), (fee_at(quote.prices.rate), fee_at(block.unwrap().price)));
    assert_eq!(wallet(&["status", "0"]).await.unwrap()["id"], json!(paid.id));
}

#[tokio::test]
async fn a_deposit_for_two_accounts_from_a_wallet_that_sorts_its_outputs_credits_each_its_own_amount() {
    let network = Network::running().await;
    let node = network.client("device-1");
    let amounts = [(b"alice", 3_000_000), (b"carol", 2_000_000)]
        .map(|(name, sats)| (primitives::SecretKey::from_seed(name).key(), Sats(sats)));
    let ask = async |(key, amount)| crate::deposits::memo_to_the_baton(&node, key, amount).await;
    let (first, second) = (ask(amounts[0]).await, ask(amounts[1]).await);
    let output = |sats, script_pubkey| TxOut { value: Amount::from_sat(sats), script_pubkey };
    let sorted = vec![output(0, first.memo), output(0, second.memo), output(5_000_000, second.script)];
    network.basalt().faucet(sorted, None).await.unwrap();

    for (key, amount) in amounts {
        let balance = async || Some(node.account(key).await.ok()?.latest.balance).filter(|it| it.0 > 0);
        let paid = amount.saturating_sub(until("it is credited", balance).await);
        // The first handover may post a new fee while the deposit is on its way.
        assert!([first.fee, ask((key, amount)).await.fee].contains(&paid), "{paid}");
    }
}

#[tokio::test]
async fn an_account_with_a_typo_or_without_a_checksum_is_refused_by_the_wallet_and_by_the_node() {
    let network = Network::running().await;
    let payee = primitives::SecretKey::from_seed(b"payee").key();
    let account = primitives::Bech32Key(payee).to_string();
    let typo = format!("{}{}", &account[..62], if account.ends_with('q') { 'p' } else { 'q' });
    let off_the_curve = primitives::Bech32Key(primitives::Key([0xff; 32])).to_string();

    for wrong in [typo, payee.to_string(), off_the_curve] {
        let (sent, _) =
            network.output(network.command(&["wallet", "transfer", "1btc", &wrong, "--new"])).await;
        assert!(!sent, "{wrong}");
        let url = format!("{}/v1/accounts/{wrong}/deposit-address", network.url("device-1"));
        assert!(reqwest::get(url).await.unwrap().status().is_client_error(), "{wrong}");
    }

    network.run(&["wallet", "transfer", "1btc", &account, "--new", "--wait"]).await.unwrap();
    let paid = network.run(&["wallet", "balance", &account]).await.unwrap();
    assert_eq!((&paid["key"], &paid["latest"]["balance"]), (&json!(account), &json!(100_000_000)));
}

#[tokio::test]
async fn a_withdrawal_that_is_interrupted_once_it_is_saved_is_neither_made_again_nor_passed_off_as_the_next()
{
    let network = Network::running().await;
    let withdraw = ["wallet", "withdraw", "1btc", RECIPIENT, "--new", "--wait"];
    network.basalt().pause().await.unwrap();
    let first_run = Process::start(&mut network.command(&withdraw), &network.path("first-run.log"));
    network.until("producer-2", "it is saved", |status| status.withdrawals.saved == 1).await;
    drop(first_run);
    network.basalt().resume().await.unwrap();

    let elsewhere = network.url("producer-2").replace("http://", "");
    let first = outbox(&network, "wallet.key").remove(0).id().to_string();
    assert_names(network.run(&[&withdraw[..], &["--node", &elsewhere]].concat()).await, &first);
    network.run(&["wallet", "status", &first, "--wait", "--node", &elsewhere]).await.unwrap();

    // Once its owner has seen it through, the same command means another withdrawal.
    assert_eq!(network.run(&withdraw).await.unwrap()["withdrawal"]["seq"], 1);
}

#[tokio::test]
async fn a_withdrawal_that_was_refused_but_gets_through_later_is_not_made_again() {
    let network = Network::running().await;
    let wallet =
        async |arguments: &[&str]| network.run(&[&["wallet", "--key", "new.key"], arguments].concat()).await;
    wallet(&["new"]).await.unwrap();
    let withdraw = ["withdraw", "0.25btc", RECIPIENT, "--new"];
    // The money seems to be there until the request is signed, as when another machine spends it just then.
    let overstate = |_: &str, _, answer: &mut Value| {
        for field in ["/latest/balance", "/available"] {
            answer.pointer_mut(field).into_iter().for_each(|it| *it = json!(100_000_000));
        }
    };
    let stale = crate::proxy::start(network.operator_url("device-1"), overstate).await;
    let refusal = wallet(&[&withdraw[..], &["--node", &stale]].concat()).await.unwrap_err();
    wallet(&["deposit", "--faucet", "1btc"]).await.unwrap();

    // The node that refused the request has kept it, and passes it on now that it can be paid for.
    let kept = outbox(&network, "new.key").remove(0);
    answer(async || network.client("device-1").submit(&kept).await).await.unwrap();

    assert!(refusal.what_to_do.contains(&format!("cancel {}", kept.id())), "{refusal:?}");
    assert_is_or_names(wallet(&withdraw).await, &kept.id().to_string());
    assert_eq!(wallet(&["resend", &kept.id().to_string(), "--wait"]).await.unwrap()["state"], "paid");
}

#[tokio::test]
async fn a_withdrawal_that_offers_too_little_waits_says_so_and_can_be_repriced_or_cancelled() {
    let network = Network::running().await;
    let wallet = async |arguments: &[&str]| network.run(&[&["wallet"], arguments].concat()).await;
    let mut ids = Vec::new();
    for amount in ["1btc", "2btc"] {
        let withdraw = ["withdraw", amount, RECIPIENT, "--new", "--max-fee", "1sat"];
        let waiting = wallet(&withdraw).await.unwrap();
        assert_eq!(
            (&waiting["state"], &waiting["waiting"]["cause"]),
            (&json!("submitted"), &json!("fee_too_low"))
        );
        ids.push(waiting["id"].as_str().unwrap().to_owned());
    }

    assert_eq!(wallet(&["cancel", &ids[0], "--wait"]).await.unwrap()["state"], "saved");
    assert!(wallet(&["resend", &ids[0]]).await.unwrap_err().is_final);

    let elsewhere = network.url("producer-2");
    let paid = wallet(&["reprice", &ids[1], "--wait", "--node", &elsewhere]).await.unwrap();
    assert_eq!(
        (&paid["id"], &paid["state"], &paid["withdrawal"]["seq"]),
        (&json!(ids[1]), &json!("paid"), &json!(0))
    );
    assert!(wallet(&["cancel", &ids[1]]).await.unwrap_err().message.contains("too late"));

    let balance = wallet(&["balance"]).await.unwrap()["latest"]["balance"].as_u64().unwrap();
    assert_eq!(balance + paid["withdrawal"]["fee"].as_u64().unwrap(), 800_000_000 - 100);
}

#[tokio::test]
async fn a_waiting_withdrawal_that_is_repeated_with_a_higher_maximum_fee_is_repriced_and_paid_once() {
    let network = Network::running().await;
    let wallet = async |arguments: &[&str]| network.run(&[&["wallet"], arguments].concat()).await.unwrap();
    let withdraw = async |more: &[&str]| crate::fates::withdraw(&network, "1btc", &[more]).await.unwrap();
    let first = withdraw(&["--max-fee", "1sat"]).await;
    for still_too_low in ["1sat", "2sat"] {
        let again = withdraw(&["--max-fee", still_too_low]).await;
        assert_eq!((&again["id"], &again["waiting"]["cause"]), (&first["id"], &json!("fee_too_low")));
    }
    let paid = withdraw(&["--max-fee", "9000sat", "--wait"]).await;
    assert_eq!((&paid["id"], &paid["state"]), (&first["id"], &json!("paid")));

    // This one is recorded behind its owner's back, as when the price falls, and only then repeated.
    let second = withdraw(&["--max-fee", "1sat"]).await;
    let (node, secret) =
        (network.client("device-1"), keyfile::read_one(&network.path("wallet.key")).unwrap());
    let kept = outbox(&network, "wallet.key").into_iter().find(|it| json!(it.id()) == second["id"]);
    let action = Action::Withdraw { script: recipient(), amount: Sats(100_000_000), max_fee: Sats(8_000) };
    let enough = kept.unwrap().signed_again(node.status().await.unwrap().genesis, &secret, action);
    answer(async || node.submit(&enough).await).await.unwrap();
    network.until("device-1", "it is recorded", |status| status.withdrawals.recorded == 2).await;
    let again = crate::fates::withdraw(&network, "1btc", &[&["--max-fee", "9000sat"]]).await;
    assert_is_or_names(again, second["id"].as_str().unwrap());
    wallet(&["status", second["id"].as_str().unwrap(), "--wait"]).await;

    // `reprice` keeps the reference, which still names that withdrawal after it is paid.
    let third = withdraw(&["--max-fee", "1sat", "--reference", "rent"]).await;
    let paid = wallet(&["reprice", third["id"].as_str().unwrap(), "--wait"]).await;
    assert_eq!((&paid["id"], &paid["withdrawal"]["reference"]), (&third["id"], &json!("rent")));
    assert_eq!(withdraw(&["--reference", "rent", "--wait"]).await["id"], third["id"]);
}

#[tokio::test]
async fn a_withdrawal_that_was_on_its_way_but_is_not_recorded_is_repriced_by_a_higher_maximum_fee() {
    let mut network = Network::running().await;
    ["producer-1", "producer-2", "producer-3"].into_iter().for_each(|miner| network.kill(miner));
    let withdraw = async |max_fee| {
        network.run(&["wallet", "withdraw", "1btc", RECIPIENT, "--new", "--max-fee", max_fee]).await.unwrap()
    };
    let first = withdraw("8000sat").await;
    assert_eq!((&first["state"], &first["waiting"]), (&json!("submitted"), &Value::Null));
    assert_eq!(withdraw("9000sat").await["id"], first["id"]);
}

#[tokio::test]
async fn a_late_withdrawal_says_why_is_not_called_saved_and_is_paid_when_quorum_returns() {
    let mut network = Network::running().await;
    let node = network.client("device-1");
    network.kill_between_seals(["device-3", "device-4"]).await;
    network.until("device-1", "payments are late", |status| status.delay.is_some()).await;
    let id = from_value(
        network.run(&["wallet", "withdraw", "1btc", RECIPIENT, "--new"]).await.unwrap()["id"].take(),
    )
    .unwrap();

    let late = until("it is deep", async || {
        let tip = node.status().await.ok()?.tip.height;
        node.request(id).await.ok()?.filter(|it| it.height.is_some_and(|at| tip >= at.plus(24)))
    })
    .await;
    assert_eq!((late.state, late.depth), (State::Recorded, 11), "only what is saved is at depth 12");
    let withdrawal = late.withdrawal.unwrap();
    assert_eq!(withdrawal.delay.unwrap().message, "the federation has 2 of its 4 devices online and needs 3");
    assert_eq!(withdrawal.expected_seconds, None);
    let awaits_seal =
        |status: &api::Status| status.delay.as_ref().is_some_and(|it| it.cause == DelayCause::AwaitingSeal);
    network.until("producer-1", "that seals have stopped", awaits_seal).await;

    network.start("device-3");
    let paid = network.run(&["wallet", "status", &id.to_string(), "--wait"]).await.unwrap();
    assert_eq!(paid["state"], "paid");
    assert!(paid["depth"].as_u64() >= Some(12), "{paid}");
    network
        .until("device-1", "all is well", |status| {
            status.sync_state == SyncState::Ready && status.delay.is_none()
        })
        .await;
}

#[tokio::test]
async fn in_an_emergency_a_withdrawal_is_shown_as_pending_though_it_is_not_saved() {
    let mut network = Network::running().await;
    network.kill_between_seals(["device-3", "device-4"]).await;
    network.basalt().pause().await.unwrap();
    // The first address may have been succeeded by now, but no later one has a deadline beyond this.
    network.basalt().mine(EMERGENCY_DELAY).await.unwrap();
    network.run(&["wallet", "withdraw", "1btc", RECIPIENT, "--new"]).await.unwrap();

    let status = network.until("device-1", "it is accepted", |status| status.withdrawals.accepted == 1).await;
    assert_eq!((status.withdrawals.saved, status.alarms[0].name.as_str()), (0, "emergency"));
    let (_, said) = network.output(network.command(&["wallet", "status", "0"])).await;
    assert!(said.contains("not saved"), "{said}");
    let pending = network.run(&["wallet", "status", "0"]).await.unwrap();
    assert_eq!((&pending["state"], &pending["depth"]), (&json!("pending"), &json!(11)));
}

#[tokio::test]
async fn the_python_example_deposits_withdraws_and_follows_its_payment() {
    let network = Network::running().await;
    let mut python = network.program(repository(".venv/bin/python"));
    python.arg(repository("examples/exchange.py"));
    let (succeeded, printed) = network.output(python).await;
    assert!(succeeded, "{printed}");

    let (txid, vout) = printed.trim().rsplit_once("paid by ").unwrap().1.split_once(':').unwrap();
    let output: Value =
        network.basalt().rpc("gettxout", json!([txid, vout.parse::<u32>().unwrap()])).await.unwrap();
    assert_eq!(output["value"], 0.05);
}

#[tokio::test]
async fn two_workers_of_the_python_example_that_pay_the_same_make_two_payments_and_their_retries_make_none() {
    let network = Network::running().await;
    let mut python = network.program(repository(".venv/bin/python"));
    python.arg("-B").arg(repository("crates/larkspur/tests/product/workers.py"));
    let (succeeded, printed) = network.output(python).await;
    assert!(succeeded, "{printed}");

    let node = network.client("device-1");
    let queue = answer(async || node.withdrawals(api::PageQuery::default()).await).await.unwrap().items;
    let mut references = Vec::from_iter(queue.into_iter().map(|it| it.withdrawal.unwrap().reference));
    references.sort();
    assert_eq!(references, ["order-1", "order-2"].map(|it| Some(it.to_owned())));
}

#[tokio::test]
async fn withdrawing_all_empties_the_account_once_and_a_maximum_fee_leaves_room() {
    let network = Network::running().await;
    let wallet = async |arguments: &[&str]| network.run(&[&["wallet"], arguments].concat()).await;
    let balance = async || wallet(&["balance"]).await.unwrap()["latest"]["balance"].as_u64().unwrap();
    let amount_and_fee = |paid: Value| ["amount", "fee"].map(|it| paid["withdrawal"][it].as_u64().unwrap());

    // The price cannot change while Basalt stands still.
    network.basalt().pause().await.unwrap();
    let sent = wallet(&["withdraw", "all", RECIPIENT, "--new"]).await.unwrap();
    network.until("device-1", "it is saved", |status| status.withdrawals.saved == 1).await;
    network.basalt().resume().await.unwrap();
    let [amount, fee] =
        amount_and_fee(wallet(&["status", sent["id"].as_str().unwrap(), "--wait"]).await.unwrap());
    assert_eq!((amount + fee, balance().await), (1_000_000_000, 0));
    assert!(
        wallet(&["withdraw", "all", RECIPIENT, "--new"]).await.unwrap_err().message.contains("too little")
    );

    let credited = wallet(&["deposit", "--faucet", "1btc"]).await.unwrap()["balance"].as_u64().unwrap();
    let paid =
        wallet(&["withdraw", "all", RECIPIENT, "--new", "--max-fee", "5000sat", "--wait"]).await.unwrap();
    let [amount, fee] = amount_and_fee(paid);
    assert_eq!((amount, balance().await), (credited - 5_000, 5_000 - fee));
}

#[tokio::test]
async fn the_wallet_says_what_it_is_waiting_for() {
    let network = Network::running().await;
    let says = async |words: &str| {
        until(words, async || network.read("wallet.log").contains(words).then_some(())).await
    };
    let start =
        |arguments: &[&str]| Process::start(&mut network.command(arguments), &network.path("wallet.log"));
    let node = network.client("device-1");
    answer(async || node.vault().await).await.unwrap();
    network.basalt().pause().await.unwrap();

    let _withdrawal = start(&["wallet", "withdraw", "1btc", RECIPIENT, "--new", "--wait"]);
    says("pending on Basalt").await;
    let mut deposit = start(&["wallet", "deposit", "--faucet", "1btc"]);
    says("waiting for a Basalt block").await;
    network.basalt().mine(1).await.unwrap();
    says("waiting to be forwarded").await;
    network.basalt().resume().await.unwrap();
    says("of 6 confirmations").await;
    assert!(deposit.succeeds().await);
}

#[test]
fn bash_completes_a_wallet_command() {
    let script = r#"source <("$0" completions bash); COMP_WORDS=(larkspur wallet with); COMP_CWORD=2
        _larkspur larkspur with wallet; echo "${COMPREPLY[@]}""#;
    let bash =
        std::process::Command::new("bash").args(["-c", script, env!("CARGO_BIN_EXE_larkspur")]).output();
    assert_eq!(String::from_utf8(bash.unwrap().stdout).unwrap(), "withdraw\n");
}
