//! How long the wallet's signatures of named requests last, and what renews them.

use serde_json::Value;

use crate::lists::wallet;
use crate::network::{Network, RECIPIENT};
use crate::reruns::withdrawals_made;

const DAY: u64 = 2_880;

async fn tip(network: &Network) -> u64 {
    network.until("device-1", "it answers", |_| true).await.tip.height.0
}

/// The whole days from the height `since` to the last height of the first of these requests.
fn days(requests: &Value, since: u64) -> u64 {
    (requests[0]["last_height"].as_u64().unwrap() + DAY / 2 - since) / DAY
}

/// Prepares the list, lets `change` edit the unsigned file, and returns the requests of `NAME.signed`.
async fn sign_list(network: &Network, name: &str, options: &str, change: impl Fn(&mut Value)) -> Value {
    let (unsigned, signed) = (format!("{name}.unsigned"), format!("{name}.signed"));
    wallet(network, &format!("prepare list.csv --total=# --out {unsigned}{options}")).await.unwrap();
    let mut drafts = serde_json::from_str(&network.read(&unsigned)).unwrap();
    change(&mut drafts);
    network.write(&unsigned, &drafts.to_string());
    wallet(network, &format!("sign {unsigned} --yes --out {signed}")).await.unwrap();
    serde_json::from_str(&network.read(&signed)).unwrap()
}

#[tokio::test]
async fn a_payment_lasts_a_day_and_a_signed_file_a_week_or_as_many_days_as_were_asked() {
    let network = Network::running().await;
    network.write("list.csv", &format!("reference,address,amount\nwages,{RECIPIENT},1btc\nTotal,,1btc\n"));

    for (name, options, expected) in [("usual", "", 7), ("longer", " --days 30", 30)] {
        let since = tip(&network).await;
        assert_eq!(days(&sign_list(&network, name, options, |_| ()).await, since), expected);
    }
    let since = tip(&network).await;
    wallet(&network, "withdraw 2btc @ --reference rent --max-fee 1sat").await.unwrap();
    assert_eq!(days(&wallet(&network, "payments").await.unwrap(), since), 1);
}

#[tokio::test]
async fn expired_payments_are_made_once_when_they_are_run_or_prepared_again() {
    let network = Network::running().await;
    network.write(
        "list.csv",
        &format!("reference,address,amount\nwages,{RECIPIENT},1btc\nrent,{RECIPIENT},2btc\nTotal,,3btc\n"),
    );
    let last = tip(&network).await + 1;
    sign_list(&network, "expired", "", |drafts| drafts["last_height"] = last.into()).await;
    network.until("device-1", "they have expired", |status| status.sealed.height.0 > last).await;

    wallet(&network, "submit expired.signed --wait").await.expect_err("it passed for paid");
    assert_eq!(withdrawals_made(&network).await, 0);

    wallet(&network, "withdraw 2btc @ --reference rent --wait").await.unwrap();
    sign_list(&network, "renewed", "", |_| ()).await;
    wallet(&network, "submit renewed.signed --wait").await.unwrap();
    assert_eq!(withdrawals_made(&network).await, 2);
}
