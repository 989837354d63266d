//! Someone whose earlier release has left payments with nonces in the outbox.

use std::fs;

use chain::{Action, Request};
use primitives::Sats;
use serde_json::Value;

use crate::fates::{ELSEWHERE, ENOUGH, HELD, assert_names, lose, sign_rent, wallet, withdraw};
use crate::http::{answer, recipient};
use crate::network::{Network, RECIPIENT, TOTAL, until};
use crate::reruns::{id_of, restore_elsewhere, use_nonce, withdrawals_made};

const RENT: [&str; 2] = ["--reference", "rent"];
const COIN: u64 = 100_000_000;

async fn numbered(network: &Network, nonce: u64, reference: &str, sats: u64, max_fee: u64) -> Request {
    let genesis = network.until("device-1", "it answers", |_| true).await.genesis;
    let secret = keyfile::read_one(&network.path("wallet.key")).unwrap();
    let action = Action::Withdraw { script: recipient(), amount: Sats(sats), max_fee: Sats(max_fee) };
    Request::sign_with_reference(genesis, &secret, nonce, action, reference.parse().unwrap())
}

/// Leaves a withdrawal in the outbox as a run does that failed before any node had it, and returns its id. Its fee is too low for any block.
async fn lost(network: &Network, nonce: u64, reference: &str, coins: u64) -> String {
    let request = numbered(network, nonce, reference, coins * COIN, 1).await;
    let (id, folder) = (request.id().to_string(), network.path("wallet.key.outbox"));
    fs::create_dir_all(&folder).unwrap();
    for kind in ["request", if reference.is_empty() { "unfinished" } else { "reference" }] {
        fs::write(folder.join(format!("{kind}-{id:.32}.json")), serde_json::to_vec(&request).unwrap())
            .unwrap();
    }
    id
}

/// Sends such a withdrawal as another machine would.
pub(crate) async fn held(network: &Network, nonce: u64, reference: &str, coins: u64) -> String {
    send(network, nonce, reference, coins * COIN, 1).await
}

/// Returns its id.
pub(crate) async fn send(network: &Network, nonce: u64, reference: &str, sats: u64, max_fee: u64) -> String {
    let (node, request) =
        (network.client("device-1"), numbered(network, nonce, reference, sats, max_fee).await);
    answer(async || node.submit(&request).await).await.unwrap().id.to_string()
}

async fn use_nonce_for_another_payment(network: &Network) {
    use_nonce(network, 0, Action::Withdraw { script: recipient(), amount: Sats(9_000), max_fee: Sats::MAX })
        .await;
}

#[tokio::test]
async fn a_lost_payment_keeps_its_nonce_and_its_money_and_a_new_run_goes_on_with_it() {
    let network = Network::running().await;
    let first = lost(&network, 0, "", 6).await;

    assert_names(wallet(&network, &[&["watch", "1-5"]]).await, &first);
    let refusal = withdraw(&network, "5btc", &[]).await.expect_err("it spent that money");
    assert_eq!(refusal.code, api::ErrorCode::InsufficientBalance);

    assert_eq!(withdraw(&network, "6btc", &[&ENOUGH, &["--wait"]]).await.unwrap()["id"], first);
    assert_eq!(withdrawals_made(&network).await, 1);
}

#[tokio::test]
async fn a_lost_payment_is_neither_cancelled_nor_sent_at_the_cost_of_another_with_its_nonce() {
    let network = Network::running().await;
    let (first, other) = (lost(&network, 0, "", 1).await, held(&network, 0, "", 2).await);

    assert_names(withdraw(&network, "1btc", &[]).await, &other);
    for command in ["resend", "reprice", "cancel"] {
        assert_names(wallet(&network, &[&[command, &first]]).await, &other);
    }

    wallet(&network, &[&["cancel", &other, "--wait"]]).await.unwrap();
    assert!(wallet(&network, &[&["status", &first]]).await.unwrap_err().cancelled);
}

#[tokio::test]
async fn cancelling_one_of_two_lost_payments_with_one_nonce_names_the_other() {
    let network = Network::running().await;
    let (first, other) = (lost(&network, 0, "", 1).await, lost(&network, 0, "", 2).await);

    assert_names(wallet(&network, &[&["cancel", &first]]).await, &other);

    wallet(&network, &[&["reprice", &other, "--wait"]]).await.unwrap();
    assert!(wallet(&network, &[&["status", &first]]).await.unwrap_err().is_final);
}

#[tokio::test]
async fn a_lost_cancellation_is_not_sent_against_another_payment_with_its_nonce() {
    let network = Network::running().await;
    let first = lost(&network, 0, "", 1).await;
    let cancellation = Action::Cancel.id(network.key("wallet"), 0).to_string();
    let lossy = crate::fates::losing_requests(&network).await;
    until("the cancellation is lost", async || {
        network.output(network.command(&["wallet", "cancel", &first, "--node", &lossy])).await;
        crate::fates::outbox(&network, "wallet.key").into_iter().find(|it| it.action == Action::Cancel)
    })
    .await;
    let other = held(&network, 0, "", 2).await;

    assert_names(wallet(&network, &[&["resend", &cancellation]]).await, &other);
    assert_names(wallet(&network, &[&["resend", &first]]).await, &cancellation);
    assert_names(withdraw(&network, "1btc", &[]).await, &cancellation);
    restore_elsewhere(&network).await;
    wallet(&network, &[&["reprice", &other, "--wait"], &ELSEWHERE]).await.unwrap();
}

#[tokio::test]
async fn paying_or_cancelling_a_reference_spares_another_payment_that_has_taken_its_nonce() {
    let network = Network::running().await;
    sign_rent(&network).await;
    lost(&network, 0, "rent", 1).await;
    let other = held(&network, 0, "", 2).await;

    assert_names(wallet(&network, &[&["pay", "list.csv", TOTAL, "--yes"]]).await, &other);
    assert_names(wallet(&network, &[&["submit", "signed.json"]]).await, &other);
    wallet(&network, &[&["cancel", "--reference", "rent", "--wait"]]).await.unwrap();

    wallet(&network, &[&["reprice", &other, "--wait"]]).await.unwrap();
}

#[tokio::test]
async fn cancelling_a_payment_that_has_both_uses_up_its_reference_on_every_machine_and_frees_its_nonce() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    let (by_id, _) = (held(&network, 0, "rent", 1).await, held(&network, 1, "wage", 1).await);

    for (name, reference) in [(&[by_id.as_str()][..], "rent"), (&["--reference", "wage"], "wage")] {
        for _ in 0..2 {
            wallet(&network, &[&["cancel", "--wait"], name]).await.expect("it can be repeated");
        }
        let again = withdraw(&network, "1btc", &[&["--reference", reference], &ELSEWHERE]).await;
        assert!(again.expect_err("it was paid").cancelled);
    }

    wallet(&network, &[&["watch", "1-5", "--wait"]]).await.unwrap();
    assert_eq!(wallet(&network, &[&["balance"]]).await.unwrap()["next_nonce"], 3);
}

#[tokio::test]
async fn a_reference_whose_nonce_alone_was_cancelled_is_not_paid() {
    let network = Network::running().await;
    sign_rent(&network).await;
    lost(&network, 0, "rent", 1).await;
    use_nonce(&network, 0, Action::Cancel).await;

    // Another payment makes the wallet put away all that has ended.
    for _ in 0..2 {
        assert!(withdraw(&network, "1btc", &[&RENT]).await.expect_err("it was paid").cancelled);
        wallet(&network, &[&["pay", "list.csv", TOTAL, "--yes"]]).await.expect_err("it was paid");
        withdraw(&network, "2btc", &[&["--reference", "wage"]]).await.unwrap();
    }
}

#[tokio::test]
async fn a_reference_whose_nonce_was_cancelled_and_that_was_paid_after_all_is_not_called_cancelled() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    let first = lost(&network, 0, "rent", 1).await;
    use_nonce(&network, 0, Action::Cancel).await;
    let paid = withdraw(&network, "1btc", &[&RENT, &ELSEWHERE, &["--wait"]]).await.unwrap();

    assert_eq!(withdraw(&network, "1btc", &[&RENT]).await.unwrap()["id"], paid["id"]);
    assert!(!assert_names(wallet(&network, &[&["status", &first]]).await, id_of(&paid)).cancelled);
}

#[tokio::test]
async fn a_reference_that_another_machine_has_paid_by_name_is_neither_paid_again_nor_called_cancelled() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    let first = lost(&network, 0, "rent", 1).await;
    let paid = withdraw(&network, "1btc", &[&RENT, &ELSEWHERE, &["--wait"]]).await.unwrap();

    assert_names(wallet(&network, &[&["cancel", &first, "--wait"]]).await, id_of(&paid));
    wallet(&network, &[&["reprice", &first]]).await.unwrap_err();

    assert_eq!(withdraw(&network, "1btc", &[&RENT]).await.unwrap()["id"], paid["id"]);
    wallet(&network, &[&["watch", "1-5", "--wait"]]).await.unwrap();
    assert_eq!(withdrawals_made(&network).await, 1);
}

#[tokio::test]
async fn a_payment_whose_nonce_went_to_another_is_not_called_unmade_if_another_machine_has_made_it() {
    let network = Network::running().await;
    let first = lost(&network, 0, "", 1).await;
    use_nonce_for_another_payment(&network).await;
    let made = held(&network, 1, "", 1).await;

    for command in ["status", "resend", "reprice", "cancel"] {
        assert_names(wallet(&network, &[&[command, &first]]).await, &made);
    }
    for _ in 0..2 {
        assert!(!assert_names(withdraw(&network, "1btc", &[]).await, &made).is_final);
    }
}

#[tokio::test]
async fn a_payment_whose_nonce_went_to_another_is_made_anew_only_once_it_has_been_shown_as_dead() {
    let network = Network::running().await;
    lost(&network, 0, "", 1).await;
    use_nonce_for_another_payment(&network).await;

    assert!(withdraw(&network, "1btc", &[]).await.unwrap_err().is_final);

    assert_eq!(withdraw(&network, "1btc", &[]).await.unwrap()["waiting"], Value::Null);
}

#[tokio::test]
async fn a_dead_request_is_shown_with_its_twin_although_only_the_outbox_has_that() {
    let network = Network::running().await;
    let dead = lost(&network, 0, "rent", 1).await;
    use_nonce_for_another_payment(&network).await;
    let twin = lose(&network, &[&["withdraw", "1btc", RECIPIENT][..], &RENT].concat()).await;

    assert_names(wallet(&network, &[&["status", &dead]]).await, &twin);
}

#[tokio::test]
async fn a_payment_with_a_mistyped_nonce_does_not_keep_its_money_for_ever() {
    let network = Network::running().await;
    let (too_far, behind_a_gap) = (lost(&network, 20_270_109, "", 9).await, held(&network, 50, "", 8).await);
    wallet(&network, &[&["resend", &too_far]]).await.unwrap_err();
    wallet(&network, &[&["cancel", &behind_a_gap]]).await.unwrap();

    withdraw(&network, "all", &[&["--reference", "close"]]).await.unwrap();
}

#[tokio::test]
async fn a_signed_file_that_cannot_raise_the_fee_of_its_held_row_says_so() {
    let network = Network::running().await;
    sign_rent(&network).await;
    let first = held(&network, 0, "rent", 1).await;

    assert_names(wallet(&network, &[&["submit", "signed.json"]]).await, &first);
}

#[tokio::test]
async fn a_list_goes_on_with_a_row_that_waits_under_a_nonce() {
    let network = Network::running().await;
    sign_rent(&network).await;
    let first = lost(&network, 0, "rent", 1).await;
    withdraw(&network, "1btc", &[&RENT, &HELD]).await.unwrap();

    let rows = wallet(&network, &[&["pay", "list.csv", TOTAL, "--yes", "--wait"], &ENOUGH]).await.unwrap();

    assert_eq!((id_of(&rows[0]), withdrawals_made(&network).await), (first.as_str(), 1));
}
