//! The quorum is lost in the middle of a change of office, and the survivors go on after the deadline.

use std::fs;
use std::time::{Duration, Instant};

use api::{ErrorCode, PageQuery, Status, SyncState};
use primitives::Epoch;

use crate::network::{EMERGENCY_DELAY, NODES, Network, Pace, RECIPIENT, TIMEOUT, until};

const SURVIVOR: &str = "device-1";
const SLOW: &str = "device-3";
const ABSENT: &str = "device-4";

/// Whether a device's record holds a statement in which `sitting` leaves office. No route shows a device's lock.
fn has_recorded_a_seating(network: &Network, device: &str, sitting: Epoch) -> bool {
    let record = fs::read(network.path(device).join("record")).unwrap();
    let order_length = 4_u32.to_le_bytes();
    record.windows(16).filter(|it| it[8..12] == order_length).any(|bytes| {
        let (before, after, mut order): (Epoch, Epoch, Vec<u8>) = borsh::from_slice(bytes).unwrap();
        order.sort_unstable();
        before == sitting && after > before && order == [0, 1, 2, 3]
    })
}

/// Freezes the slow device between its two votes on a seating. If it was too quick, the next election brings another chance.
async fn lose_the_quorum_during_a_seating(network: &Network) -> Epoch {
    let began = Instant::now();
    loop {
        let office = network.until(SURVIVOR, "it has a seal", |it| it.seal_number.0 > 0).await.office;
        // One of the two may only have proposed it.
        while ![SURVIVOR, "device-2"].iter().all(|it| has_recorded_a_seating(network, it, office)) {
            assert!(began.elapsed() < TIMEOUT, "no seating was left undecided");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        network.signal(SLOW, "STOP");
        let is_known = |it: &Status| it.office > office || it.sync_state == SyncState::CutOff;
        if network.until(SURVIVOR, "that seal is decided or stuck", is_known).await.office == office {
            return office;
        }
        network.signal(SLOW, "CONT");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn survivors_of_an_undecided_seating_deny_it_on_no_route_and_still_pay() {
    let pace = Pace { epoch_blocks: 60, emergency_delay: EMERGENCY_DELAY, basalt_block_ms: 500 };
    let mut network = Network::founded_at(pace).await;
    network
        .configure(SLOW, |config| (config.testing, config.faults.device_operation_ms) = (true, Some(40_000)));
    NODES.into_iter().filter(|&node| node != ABSENT).for_each(|node| network.start(node));
    let office = lose_the_quorum_during_a_seating(&network).await;
    network.kill(SLOW);
    network.basalt().mine(EMERGENCY_DELAY).await.unwrap();

    let has_alarm = |it: &Status| it.alarms.iter().any(|alarm| alarm.name == "seating_undecided");
    let blames_the_seating = |message: &str| message.contains("in the middle of a change of office");
    for node in [SURVIVOR, "producer-1"] {
        network.until(node, "it raises the alarm", has_alarm).await;
        let next_coins = format!("vault/{}/coins", office.0 + 1_000);
        for route in ["committees", "federation", &next_coins, "vault", "seals/raw"] {
            until("it names the seating", async || {
                let answer = reqwest::get(format!("{}/v1/{route}", network.url(node))).await.ok()?;
                assert!(!answer.status().is_success(), "/{route} at {node} shows the old set");
                let error: api::Error = serde_json::from_slice(&answer.bytes().await.ok()?).unwrap();
                (error.code == ErrorCode::NotReady && blames_the_seating(&error.message)).then_some(())
            })
            .await;
        }
        let gives_the_reason = |it: &Status| {
            assert_ne!(it.sync_state, SyncState::Ready, "the status of {node} vouches for the old set");
            it.reason.as_deref().is_some_and(blames_the_seating)
        };
        network.until(node, "its status names the seating", gives_the_reason).await;

        let client = network.client(node).even_if_behind();
        until("it shows its own books", async || client.vault().await.ok()).await;
        until("it shows its own seals", async || client.raw_seals(PageQuery::default()).await.ok()).await;
        let readiness = format!("{}/readyz", network.operator_url(node));
        until("a balancer keeps it", async || reqwest::get(&readiness).await.ok()?.error_for_status().ok())
            .await;
    }

    network.run(&["wallet", "withdraw", "1btc", RECIPIENT, "--new", "--wait"]).await.unwrap();
    network.until(SURVIVOR, "it is saved", |it| it.withdrawals.saved == 1).await;
}
