//! Members decline an election that is much slower than usual, and no other. Holding blocks back gains no weight.

use std::fs;
use std::sync::Arc;

use api::{ErrorCode, Status};
use chain::{Genesis, Lottery, RigId, SAVED_DEPTH, Slot, Ticket};
use lab::Scenario;
use lab::cluster::NodeId;
use lab::report::Report;
use lab::scenario::FederationSize;
use serde_json::{Value, json};
use tempfile::TempDir;
use vault::Epoch;

use crate::stage::{COIN, Play, Stage, pools, wait_for_turn};

/// Such an epoch is declined at 1.8 times its usual length, which luck brings about once in a million.
const EPOCH_BLOCKS: u32 = 60;

/// Takes away three quarters of the hashrate, and returns once a declined election is sealed.
async fn decline() -> (Stage, Status) {
    let federation = FederationSize { n: 4, m: 3 };
    // A smaller vault would have an alarm for its reserve as well.
    let play = Play { federation, coins: vec![COIN; 5], epoch_blocks: EPOCH_BLOCKS, ..Play::default() };
    let mut stage = Stage::open(play).await;
    stage.set_hashrates(&[(0, 0.125), (1, 0.125)]).await;
    let is_sealed =
        |status: &Status| status.sealed.height.0 > u64::from(EPOCH_BLOCKS * (status.pace.open.epoch.0 - 1));
    let status =
        stage.until_status("a declined election is sealed", |it| it.pace.declined && is_sealed(it)).await;
    (stage, status)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_declined_election_stops_no_payment_and_its_winners_take_office_once_the_pace_is_accepted() {
    let (mut stage, declined) = decline().await;
    let (slow, member) = (declined.pace.closed.unwrap(), NodeId::Producer(0));
    assert!(
        slow.block_seconds > slow.limit_block_seconds && slow.limit_block_seconds > slow.usual_block_seconds
    );

    stage.pays(10).await;
    let status = stage.until_at(member, "the alarm is raised", |status| !status.alarms.is_empty()).await;
    let alarm = &status.alarms[0];
    assert_eq!(
        (status.office, alarm.name.as_str(), alarm.stops_signing),
        (declined.office, "election_declined", false)
    );
    assert!(
        stage
            .ask(async || stage.api(member).election().await)
            .await
            .message
            .unwrap()
            .contains("Payments go on")
    );
    assert!(stage.api(member).metrics().await.unwrap().contains("\nlarkspur_election_declined 1"));
    assert_eq!(stage.log_of(member).matches(&format!("declines the election of {},", slow.epoch)).count(), 1);

    // One member is away when the operators decide, and the other then loses its disk.
    stage.kill(pools([1]));
    stage.accept_pace();
    let accepted =
        stage.until_at(member, "it accepts", |it| it.pace.accepted.is_some()).await.pace.accepted.unwrap();
    stage.revive(pools([1]));
    let seated = stage.until_status("the winners take office", |status| status.office >= slow.epoch).await;
    assert!(seated.alarms.is_empty() && seated.pace.hashrate_of_majority.is_some());
    stage.kill([member]);
    stage.faults().wipe(member).unwrap();
    stage.revive([member]);
    let agrees =
        |status: &Status| status.pace.accepted.is_some_and(|it| it.block_seconds == accepted.block_seconds);
    stage.until_all("every node has the same pace", agrees).await;

    stage.set_hashrates(&[(0, 0.5), (1, 0.5)]).await;
    stage.close_for_the_checker().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_declined_election_the_next_at_the_usual_pace_takes_office_by_itself() {
    let (mut stage, declined) = decline().await;
    let slow = declined.pace.closed.unwrap().epoch;

    stage.set_hashrates(&[(0, 0.5), (1, 0.5)]).await;
    let status = stage.until_status("a later set takes office", |status| status.office > slow).await;
    assert_eq!((status.pace.declined, status.pace.accepted), (false, None));

    let elections = stage.close().await.report.figures.elections;
    let outcome = |epoch| elections.iter().find(|it| it.epoch == epoch).map(|it| (it.declined, it.seated));
    assert_eq!([outcome(slow), outcome(status.office)], [Some((true, false)), Some((false, true))]);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_operator_can_accept_a_pace_and_a_crash_does_not_undo_it() {
    let mut stage = Stage::open(Play { federation: FederationSize { n: 4, m: 3 }, ..Play::default() }).await;
    let node = NodeId::Producer(0);
    let operator = stage.cluster().operator(node).unwrap();

    assert_eq!(stage.api(node).accept_pace(50).await.unwrap_err().code(), Some(ErrorCode::Unauthorized));
    for absurd in [0, 3_001] {
        assert_eq!(operator.accept_pace(absurd).await.unwrap_err().code(), Some(ErrorCode::Malformed));
    }
    assert_eq!(stage.ask(async || operator.accept_pace(50).await).await.open.usual_block_seconds, 50.0);
    stage.kill([node]);
    stage.revive([node]);

    assert_eq!(stage.until_at(node, "it answers", |_| true).await.pace.open.usual_block_seconds, 50.0);
    stage.close().await;
}

/// Plays `events` on four pools with four devices, and requires that every promise held.
async fn play(dir: &TempDir, shares: [f64; 4], epoch_blocks: u64, events: Value) -> Report {
    let file = json!({
        "vault_outputs": [COIN],
        "producers": shares,
        "federation": {"n": 4, "m": 3},
        "epoch_blocks": epoch_blocks,
        "events": events,
    });
    let scenario = Arc::new(Scenario::parse(file.to_string().as_bytes()).unwrap().scenario);
    let options = lab::run::Options {
        binary: env!("CARGO_BIN_EXE_larkspur").into(),
        node_binary: None,
        out: dir.path().into(),
        nodes: shares.len(),
        speed: crate::stage::speed(),
        seed: 1,
        front_door: None,
        measured: None,
    };
    let _turn = tokio::task::block_in_place(wait_for_turn);
    let report =
        lab::run::run(scenario, &options, None, Default::default(), std::future::pending()).await.unwrap();
    assert!(report.passed, "{}\n{:#?}", report.headline(), report.promises);
    report
}

async fn ordinary_faults_decline_nothing(epoch_blocks: u64) {
    // Events follow the height, and 5/24 of an epoch's time at 60% of the hashrate is an eighth of its blocks.
    let (at, outage) = (|height: u64| 30 * height, epoch_blocks / 8);
    let events = json!([
        {"at": at(outage), "do": "kill", "who": "producer:0"},
        {"at": at(2 * outage), "do": "restart", "who": "producer:0"},
        {"at": at(epoch_blocks), "do": "reorg", "chain": "larkspur", "depth": 5},
        {"at": at(epoch_blocks + 6), "do": "reorg", "chain": "larkspur", "depth": 9},
    ]);

    let report = play(&TempDir::new().unwrap(), [0.4, 0.25, 0.2, 0.15], epoch_blocks, events).await;

    let first = report.figures.elections[0];
    println!("{first:?}");
    assert_eq!((first.epoch, first.declined, first.seated), (Epoch(1), false, true));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outage_of_two_fifths_of_the_hashrate_and_reorgs_at_the_boundary_decline_nothing() {
    ordinary_faults_decline_nothing(240).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "six minutes; a whole day's epoch has no allowance for luck"]
async fn nor_do_they_in_an_epoch_of_a_whole_day() {
    ordinary_faults_decline_nothing(2_880).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_does_not_wait_for_a_declined_election_and_does_for_one_whose_pace_its_last_event_accepts() {
    let slow = json!({"at": 0, "do": "hashrate", "producer": 0, "share": 0.1});
    let sealed = 30 * (30 + SAVED_DEPTH + 2);
    for (last, seated) in [("heal", false), ("accept_pace", true)] {
        let events = json!([slow, {"at": sealed, "do": last}]);

        let figures = play(&TempDir::new().unwrap(), [0.91, 0.03, 0.03, 0.03], 30, events).await.figures;

        assert_eq!((figures.elections[0].declined, figures.elections[0].seated), (!seated, seated));
        assert_eq!(figures.recycles.is_empty(), !seated);
    }
}

/// The pool's weight is held against the tickets that it won, so that luck plays no part.
#[tokio::test(flavor = "multi_thread")]
async fn a_pool_of_34_percent_that_withholds_gains_at_most_three_points_of_the_weight() {
    let (dir, epoch_blocks) = (TempDir::new().unwrap(), 300);
    let events = json!([
        {"at": 0, "do": "withhold", "producer": 0},
        {"at": 30 * (epoch_blocks + SAVED_DEPTH), "do": "heal"},
    ]);

    let election = play(&dir, [0.34, 0.26, 0.2, 0.2], epoch_blocks, events).await.figures.elections[0];

    let read = |name| fs::read_to_string(dir.path().join(name)).unwrap();
    let lines = |name| Vec::from_iter(read(name).lines().map(|line| line.parse::<Value>().unwrap()));
    let genesis: Genesis = serde_json::from_str(&read("cluster/genesis.json")).unwrap();
    let (chain, pool) =
        (&lines("larkspur-blocks.jsonl")[..epoch_blocks as usize], json!(genesis.advertised[0]));
    let slots = chain[0]["slot"].as_u64().unwrap()..=chain.last().unwrap()["slot"].as_u64().unwrap();
    let lottery = Lottery::new(&genesis);
    let won = [0, 1, 2, 3].map(|rig| {
        let (rig, hashrate) = (RigId(rig), genesis.rigs[rig as usize].ceiling);
        slots.clone().filter(|&slot| lottery.wins(Ticket { slot: Slot(slot), rig }, hashrate)).count() as f64
    });
    let committee = lines("committees.jsonl").into_iter().find(|line| line["epoch"] == 1).unwrap();
    let seat = committee["members"].as_array().unwrap().iter().find(|member| member[0] == pool).unwrap();

    let produced = won[0] / won.iter().sum::<f64>();
    let on_chain = chain.iter().filter(|block| block["producer"] == pool).count() as f64 / chain.len() as f64;
    let weight = seat[1].as_f64().unwrap() / election.blocks as f64;
    println!(
        "it produced {produced:.3} of the blocks, has {on_chain:.3} of the chain and {weight:.3} of the weight"
    );
    assert!(election.blocks > chain.len() + chain.len() / 10, "too few blocks were pushed off the chain");
    assert!(weight <= produced + 0.03);
}
