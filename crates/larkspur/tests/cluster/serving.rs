//! The benchmark of serving, at a small size. It fails on any wrong answer.

use std::collections::BTreeMap;
use std::time::Duration;

use lab::cluster::Derivation;
use lab::serving::{self, Part, Trial};

use crate::stage::wait_for_turn;

const STREAMS: usize = 300;
/// More than one block has room to sight.
const DEPOSITS: u32 = 600;

async fn measure(part: Part) -> BTreeMap<String, f64> {
    let _turn = tokio::task::block_in_place(wait_for_turn);
    let dir = tempfile::tempdir().unwrap();
    let trial = Trial {
        binary: env!("CARGO_BIN_EXE_larkspur").into(),
        node_binary: None,
        release_binary: None,
        dir: dir.path().into(),
        history: None,
        speed: Some(if part == Part::Burst { 100 } else { 50 }),
        nodes: Some(1),
        cores: Vec::new(),
        connections: 20,
        streams: STREAMS,
        customers: 5_000,
        deposits: DEPOSITS,
        duration: Duration::from_secs(2),
        derivation: Derivation::SHARED,
    };
    serving::measure(part, &trial).await.unwrap().into_iter().collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_followers_answers_stay_right_while_the_devices_that_it_asks_fail() {
    assert!(measure(Part::Reads).await["reads_hung_device_per_second"] > 0.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn every_stream_brings_each_event_of_its_account_once() {
    assert_eq!(measure(Part::Streams).await["streams_held"], STREAMS as f64);
}

#[tokio::test(flavor = "multi_thread")]
async fn each_deposit_of_a_burst_is_credited_once_to_its_customer_although_the_exchanges_node_is_wiped() {
    assert_eq!(measure(Part::Burst).await["burst_credited"], f64::from(DEPOSITS));
}
