//! A node that comes back with its own disk, an old one or none.

use api::{Account, BlockRef, Committee, Counts, PageQuery, RequestStatus, SyncState, VaultSummary};
use chain::{BURIED_DEPTH, SAVED_DEPTH};
use lab::cluster::{NodeId, Snapshot};

use crate::stage::{COIN, Play, Stage, devices, pools};

/// All that a user can learn from a node.
#[derive(Debug, PartialEq)]
struct State {
    tip: BlockRef,
    sealed: BlockRef,
    counts: Counts,
    committees: Vec<Committee>,
    vault: VaultSummary,
    depositor: Account,
    withdrawals: Vec<RequestStatus>,
}

async fn state_of(stage: &Stage, node: NodeId) -> Option<State> {
    let api = stage.api(node);
    let status = api.status().await.ok().filter(|status| status.sync_state == SyncState::Ready)?;
    Some(State {
        tip: status.tip,
        sealed: status.sealed,
        counts: status.withdrawals,
        committees: api.committees().await.ok()?,
        vault: api.vault().await.ok()?,
        depositor: api.account(stage.bystander()).await.ok()?,
        withdrawals: api.withdrawals(PageQuery::starting_at(0)).await.ok()?.items,
    })
}

/// Payments, a deposit and a change of office, in which pools 0 to 3 get a quarter of the weight each.
async fn make_history(stage: &mut Stage) {
    stage.pays(20).await;
    let address = stage.committees().await.pop().unwrap().script;
    stage.deposit(&address, Some(stage.bystander()), COIN).await;
    stage.mine_basalt(BURIED_DEPTH).await;
    let epoch = stage.elect(&(0..4).flat_map(|pool| stage.keys_of(pool)).collect::<Vec<_>>(), 0).await;
    stage.hand_over(epoch).await;
    stage.pays(20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn devices_and_members_that_were_killed_wiped_or_given_an_old_disk_rejoin_with_the_same_state() {
    let play = Play {
        pools: vec![vec![0.05; 5]; 4],
        coins: vec![COIN],
        epoch_blocks: Play::SHORT_EPOCH,
        ..Play::default()
    };
    let mut stage = Stage::open(play).await;
    let [killed, wiped, stale] = [1, 2, 3].map(|number| [NodeId::Device(number), NodeId::Producer(number)]);
    stage.pays(10).await;
    stale.iter().for_each(|&node| stage.faults().snapshot(node, Snapshot(0)).unwrap());
    stage.kill(killed);
    make_history(&mut stage).await;

    stage.stop_mining().await;
    stage
        .until_all("depth 12 is sealed", |status| status.tip.height.since(status.sealed.height) < SAVED_DEPTH)
        .await;
    let present =
        stage.until("the witness answers", async || state_of(&stage, NodeId::Device(0)).await).await;
    stage.kill([wiped, stale].concat());
    wiped.iter().for_each(|&node| stage.faults().wipe(node).unwrap());
    stale.iter().for_each(|&node| stage.faults().stale_disk(node, Snapshot(0)).unwrap());

    for node in [killed, wiped, stale].concat() {
        stage.revive([node]);
        // Its very first answer is compared: it may decline for as long as it likes, but never speak of the past.
        let first_answer = stage.until("it answers again", async || state_of(&stage, node).await).await;
        assert_eq!(first_answer, present, "{node}");
    }

    // With these gone, nothing is sealed or paid unless all six do their part.
    stage.kill([devices(11..15), pools([0])].concat());
    stage.set_hashrates(&[(1, 1.0)]).await;
    stage.pays(20).await;
    stage.close().await;
}
