//! Operators amend a running network with the commands of the runbook.

use serde_json::json;

use crate::network::{NODES, Network, RECIPIENT, until};

#[tokio::test]
async fn operators_raise_the_fee_limits_and_an_outsider_sees_it() {
    let network = Network::running().await;
    let at = network.operator_url("device-1");
    let amend = async |args: &[&str]| network.run(&[&["amendment"], args, &["--node", &at]].concat()).await;
    let propose = async || amend(&["propose", "--fee-cap", "2000", "--daily-fee-limit", "8btc"]).await.ok();
    let proposal = until("it is proposed", propose).await["proposal"].as_str().unwrap().to_owned();

    let mistyped = proposal[..proposal.len() - 2].to_owned() + "01";
    assert!(amend(&["inspect", &mistyped]).await.unwrap_err().message.contains("mistyped"));
    let uninvited = network.client("device-1").at(&at).approve_amendment(None).await.unwrap_err();
    assert_eq!(uninvited.code(), Some(api::ErrorCode::Unauthorized));
    for node in NODES {
        let approve =
            ["amendment", "approve", &proposal, "--node", &network.operator_url(node), "--data-dir", node];
        until("the node approves", async || network.run(&approve).await.ok()).await;
    }
    let is_sealed = async || {
        let height = amend(&["inspect", &proposal]).await.ok()?["approved"]["in_force_at"].as_u64()?;
        network.client("device-1").status().await.ok().filter(|it| it.sealed.height.0 >= height)
    };
    let fees = until("it is in force", is_sealed).await.fees.unwrap();
    assert_eq!((fees.fee_cap.sat_per_kvb(), fees.daily_fee_limit.0), (2_000_000, 800_000_000));

    network.run(&["wallet", "withdraw", "0.01btc", RECIPIENT, "--new", "--wait"]).await.unwrap();
    let is_posted = async || {
        network.client("device-1").vault().await.ok().filter(|it| it.limit_left_for_payouts.0 > 250_000_000)
    };
    until("a payout has posted the limit", is_posted).await;
    let audit = network.run(&["audit"]).await.unwrap();
    assert_eq!(audit["figures"]["amendments"][0]["change"]["fees"]["fee_cap"], json!(2_000_000), "{audit}");
}
