//! The device that gathers signatures dies or hangs while it has work in hand.

use api::PageQuery;
use lab::cluster::NodeId;

use crate::stage::{Play, Stage, TIMEOUT};

/// The first running device in the newest seal's order.
async fn coordinator(stage: &Stage) -> NodeId {
    let newest = async || stage.witness().raw_seals(PageQuery::starting_at(0)).await.ok()?.items.pop();
    let proposer_order = stage.until("there is a seal", newest).await.statement.proposer_order;
    let mut devices = proposer_order.into_iter().map(|number| NodeId::Device(number.into()));
    devices.find(|&device| stage.cluster().is_working(device)).unwrap()
}

/// Keeps withdrawals coming until the coordinator has signed a payout, and has saved ones that Basalt has yet to see.
async fn busy_coordinator(stage: &mut Stage) -> NodeId {
    loop {
        stage.withdraw(2);
        let device = coordinator(stage).await;
        let has_signed = stage.log_of(device).contains("signed a payout");
        let tip = stage.api(device).status().await.unwrap().tip;
        // The window is a few milliseconds wide, so there is no pause between looks.
        while let Ok(status) = stage.api(device).status().await
            && status.tip == tip
        {
            if has_signed && status.withdrawals.saved > status.withdrawals.accepted {
                return device;
            }
        }
    }
}

/// Four in a row is all that the federation can spare. None of them comes back.
async fn survives_four_coordinators(strike: fn(&mut Stage, [NodeId; 1])) {
    let mut stage = Stage::open(Play { withdrawals: 4_000, ..Play::default() }).await;
    for _ in 0..4 {
        let device = tokio::time::timeout(TIMEOUT, busy_coordinator(&mut stage)).await.unwrap();
        strike(&mut stage, [device]);
        stage.pays(10).await;
    }
    stage.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn when_the_coordinator_is_killed_in_mid_traffic_another_finishes_before_basalts_next_block() {
    survives_four_coordinators(Stage::kill).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn when_the_coordinator_hangs_in_mid_traffic_another_finishes_before_basalts_next_block() {
    survives_four_coordinators(Stage::hang).await;
}
