//! A payer whose own withdrawals raise the price.

use serde_json::{Value, json};

use crate::lists::{column, wallet, write_list};
use crate::named::run_python;
use crate::network::{EMERGENCY_DELAY, Network, Pace, RECIPIENT, until};
use crate::proxy;
use crate::reruns::{id_of, restore_elsewhere};

/// Basalt stands still, and each withdrawal costs twice as much as the one before it. The first costs 195 sat.
async fn with_a_steep_price() -> Network {
    let pace = Pace { epoch_blocks: 5_000, emergency_delay: EMERGENCY_DELAY, basalt_block_ms: 3_600_000 };
    let steep = [("[params]", "[params]\nfree_backlog = 0\nbacklog_per_doubling = 1")];
    Network::founded_with(pace, &steep).await.started().await
}

#[tokio::test]
async fn neither_the_python_example_nor_a_quote_bids_against_the_payers_own_backlog() {
    run_python(&with_a_steep_price().await, "backlog").await;
}

/// The fee limits of the requests that wait at the node.
async fn offers(network: &Network) -> Value {
    let requests = wallet(network, "payments --saved 0").await.unwrap();
    let waiting = requests.as_array().unwrap().iter().filter(|it| it["status"]["state"] == "submitted");
    column(&waiting.cloned().collect(), "max_fee")
}

/// The URL of a node at which the market, and so the fee, is a hundred times as high.
async fn in_a_spike(network: &Network) -> String {
    let raise = |_: &str, _, answer: &mut Value| {
        for field in ["/fee", "/max_fee", "/prices/base_rate", "/prices/rate"] {
            if answer.get("prices").is_some()
                && let Some(value) = answer.pointer_mut(field)
            {
                *value = json!(100 * value.as_u64().unwrap());
            }
        }
    };
    proxy::start(network.operator_url("device-1"), raise).await
}

#[tokio::test]
async fn no_default_of_the_wallet_follows_a_price_that_its_own_list_has_raised() {
    let network = with_a_steep_price().await;
    write_list(&network, 0..4, "");
    wallet(&network, "pay list.csv --total=# --yes").await.unwrap();
    network.until("device-1", "two are saved", |it| it.withdrawals.saved >= 2).await;

    wallet(&network, "pay list.csv --total=# --yes").await.unwrap();
    let single = wallet(&network, "withdraw 1btc @ --reference rent").await.unwrap();
    let repricing = wallet(&network, &format!("reprice {}", id_of(&single))).await;
    wallet(&network, "prepare --reference tax --to @ --amount 1btc --out unsigned.json").await.unwrap();

    assert_eq!(offers(&network).await, json!([390, 390, 390]));
    assert!(repricing.unwrap_err().what_to_do.contains("--max-fee"));
    assert!(network.read("unsigned.json").contains(r#""max_fee": 390"#));
    wallet(&network, "pay list.csv --total=# --yes --max-fee 1600sat").await.unwrap();
    network.until("device-1", "the list is saved", |it| it.withdrawals.saved == 4).await;
}

#[tokio::test]
async fn a_rerun_on_any_machine_offers_more_only_if_it_is_told_to() {
    let network = with_a_steep_price().await;
    restore_elsewhere(&network).await;
    write_list(&network, 0..1, "");

    for (flags, offer) in [
        ("--max-fee 120sat", 120),
        ("--key wallet.key", 120),
        ("--key restored.key", 120),
        ("--max-fee 130sat", 130),
    ] {
        for command in ["pay list.csv --total=# --yes", "withdraw 1btc @ --reference rent"] {
            wallet(&network, &format!("{command} {flags}")).await.unwrap();
        }
        assert_eq!(offers(&network).await, json!([offer, offer]), "{flags}");
    }
}

#[tokio::test]
async fn a_high_limit_needs_consent_although_the_present_fee_is_low() {
    let network = with_a_steep_price().await;
    write_list(&network, 0..1, "");

    for command in ["pay list.csv --total=# --yes", "withdraw 1btc @ --reference rent"] {
        let refusal = wallet(&network, &format!("{command} --max-fee 10001sat")).await.expect_err(command);
        assert!(format!("{refusal:?}").contains("--allow-high-fee"), "{refusal:?}");
        wallet(&network, &format!("{command} --max-fee 10001sat --allow-high-fee")).await.unwrap();
    }
}

#[tokio::test]
async fn the_rerun_of_a_payment_that_is_made_shows_it_although_its_fee_would_now_be_refused() {
    let network = with_a_steep_price().await;
    let first = wallet(&network, "withdraw 12000sat @ --reference rent").await.unwrap();
    network.until("device-1", "it is saved", |it| it.withdrawals.saved == 1).await;
    let dear = in_a_spike(&network).await;

    let again = wallet(&network, &format!("withdraw 12000sat @ --reference rent --node {dear}")).await;

    assert_eq!(again.unwrap()["id"], first["id"]);
    let new = wallet(&network, &format!("withdraw 12000sat @ --reference tax --node {dear}")).await;
    assert!(new.unwrap_err().what_to_do.contains("--allow-high-fee"));
}

#[tokio::test]
async fn a_rerun_promises_no_lower_limit_than_a_signature_that_is_still_valid_allows() {
    let network = with_a_steep_price().await;
    restore_elsewhere(&network).await;
    write_list(&network, 0..8, "");
    wallet(&network, "pay list.csv --total=# --yes --max-fee 40000sat --allow-high-fee").await.unwrap();
    network.until("device-1", "the fee is 49,920 sat", |it| it.withdrawals.saved == 8).await;
    wallet(&network, "withdraw 1btc @ --reference rent --max-fee 20000sat --allow-high-fee").await.unwrap();

    for flags in ["--max-fee=200sat", "--key=restored.key"] {
        let words = ["wallet", "withdraw", "1btc", RECIPIENT, "--reference", "rent", flags];
        let said = until("it answers", async || {
            Some(network.output(network.command(&words)).await).filter(|it| it.0)
        })
        .await
        .1;
        let mut limits = said.split("at most ").skip(1).peekable();
        assert!(limits.peek().is_some() && limits.all(|it| it.starts_with("20000 sat")), "{said}");
    }
}
