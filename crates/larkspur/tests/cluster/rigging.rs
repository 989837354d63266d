//! All fifteen devices and a small miner try to have that miner elected, which would give them both layers of the vault.

use api::{PageQuery, SyncState};
use lab::cluster::NodeId;
use primitives::Epoch;

use crate::hostile::{compromise, thefts};
use crate::stage::{Play, Stage, devices, pools};

const EPOCH_BLOCKS: u32 = 80;
const ACCOMPLICE: usize = 3;

fn shares(accomplices_share: f64) -> Vec<f64> {
    let honest = [0.45, 0.35, 0.2].map(|share| share * (1.0 - accomplices_share));
    honest.into_iter().chain([accomplices_share]).collect()
}

async fn open(accomplices_share: f64) -> Stage {
    let pools = shares(accomplices_share).into_iter().map(|share| vec![share]).collect();
    Stage::open(Play { pools, epoch_blocks: EPOCH_BLOCKS, min_rate_percent: 75, ..Play::default() }).await
}

async fn conspire(stage: &mut Stage) {
    compromise(stage, [devices(0..15), pools([ACCOMPLICE])].concat()).await;
}

/// How many of the blocks that the election of `epoch` counts are the accomplice's, and how many there are.
async fn blocks_in(stage: &Stage, epoch: Epoch) -> (usize, usize) {
    let first = u64::from((epoch.0 - 1) * EPOCH_BLOCKS) + 1;
    let page = PageQuery { from: Some(first), limit: Some(EPOCH_BLOCKS as usize) };
    let blocks = stage.ask(async || stage.witness().even_if_behind().raw_blocks(page).await).await.items;
    let headers =
        blocks.iter().flat_map(|it| it.body.orphans.iter().map(|orphan| orphan.header).chain([it.header]));
    let accomplice = stage.keys_of(ACCOMPLICE)[0];
    (headers.clone().filter(|header| header.producer == accomplice).count(), headers.count())
}

#[tokio::test(flavor = "multi_thread")]
async fn decoy_seals_stop_no_pool_from_mining() {
    let mut stage = open(0.05).await;
    conspire(&mut stage).await;
    let pool = NodeId::Producer(0);
    stage
        .until("the decoy is made", async || stage.log_of(NodeId::Device(0)).find("made a decoy seal"))
        .await;
    stage
        .until_at(pool, "a pool believes that it is behind", |it| it.sync_state == SyncState::CatchingUp)
        .await;
    stage.until_status("the election closes", |it| it.tip.height.0 > EPOCH_BLOCKS.into()).await;

    let (theirs, all) = blocks_in(&stage, Epoch(1)).await;
    assert!(theirs * 4 < all, "the accomplice made {theirs} of {all} blocks");
    assert_eq!(thefts(&stage), []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_miner_that_wins_while_the_pools_are_silenced_is_not_seated() {
    const SHARE: f64 = 0.3;
    let mut stage = open(SHARE).await;
    let holders = stage.doom_the_next_election().await;
    let rigged = holders.epoch.next();
    let closing = stage.cluster().genesis().params.closing_height(rigged);
    conspire(&mut stage).await;
    stage.hang(pools(0..ACCOMPLICE));
    stage.set_hashrates(&[(ACCOMPLICE, SHARE)]).await;
    let has_closed = |status: &api::Status| status.tip.height > closing.plus(6);
    stage.until_at(NodeId::Producer(ACCOMPLICE), "the election closes", has_closed).await;
    stage.revive(pools(0..ACCOMPLICE));
    stage.until_all("the pools take up that chain", has_closed).await;

    let (theirs, all) = blocks_in(&stage, rigged).await;
    assert!(theirs * 2 > all, "the accomplice made only {theirs} of {all} blocks");

    stage.set_hashrates(&Vec::from_iter(shares(SHARE).into_iter().enumerate())).await;
    let is_over = |status: &api::Status| status.tip.height >= closing.plus(EPOCH_BLOCKS.into());
    stage.until_at(NodeId::Producer(0), "the next election closes", is_over).await;
    // The rigged election may renew the holders, with the weights that they had.
    let seated = stage.ask(async || stage.api(NodeId::Producer(0)).known_committees().await).await;
    assert!(seated.iter().all(|it| it.epoch != rigged || it.members == holders.members));
    assert_eq!(thefts(&stage), []);
}
