//! Signers that go away, come back, move or multiply in mid-epoch.

use api::{DelayCause, SyncState};
use lab::cluster::NodeId;
use primitives::Key;

use crate::stage::{Play, Stage, devices, pools};

/// Twenty members, each in a process of its own, with shares like those of Bitcoin's pools.
fn twenty_members() -> Play {
    let shares = [0.26, 0.19, 0.13, 0.10].into_iter().chain([0.02; 16]);
    Play { pools: shares.map(|share| vec![share]).collect(), ..Play::default() }
}

async fn is_live(stage: &Stage, key: Key) -> bool {
    let signers = stage.ask(async || stage.witness().signers().await).await;
    signers.members.signers.iter().any(|signer| signer.key == key && signer.live)
}

#[tokio::test(flavor = "multi_thread")]
async fn payments_go_on_without_the_16_lightest_members_and_stop_without_the_3_heaviest() {
    let mut stage = Stage::open(twenty_members()).await;
    let members = stage.committees().await.remove(0).members;
    let by_rank: Vec<_> =
        members.iter().map(|member| stage.cluster().holder_of(&member.key).unwrap()).collect();
    assert_eq!(by_rank.len(), 20);

    stage.kill(by_rank[4..12].to_vec());
    stage.hang(by_rank[12..].to_vec());
    stage.pays(20).await;
    stage.revive(by_rank[4..].to_vec());
    stage.until_all("the light members are back", |status| status.sync_state == SyncState::Ready).await;

    stage.kill(by_rank[..2].to_vec());
    stage.hang([by_rank[2]]);
    stage.set_hashrates(&[(3, 1.0)]).await;
    let status = stage.holds(60, DelayCause::CommitteeBelowQuorum).await;
    assert_eq!(status.withdrawals.saved, 20);

    stage.revive([by_rank[2]]);
    stage.pays_in_the_next_block().await;
    stage.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn payments_go_on_without_4_devices_and_stop_without_5_until_one_returns() {
    let mut stage = Stage::open(Play::default()).await;
    stage.kill(devices(0..2));
    stage.hang(devices(2..4));
    stage.pays(20).await;

    // Quorum returns first by a device that was dead, and then by one that was hung.
    for (lost, back) in [(4, 0), (5, 2)] {
        stage.kill(devices([lost]));
        let status = stage.holds(60, DelayCause::DevicesBelowQuorum).await;
        assert_eq!(status.withdrawals.saved, status.withdrawals.paid);
        stage.revive(devices([back]));
        stage.pays_in_the_next_block().await;
    }
    stage.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_live_copies_of_a_key_do_no_harm_and_the_new_machine_carries_on_alone() {
    // Nothing is paid without the first pool's key, nor, with four devices down, without device 1.
    let mut stage = Stage::open(Play { pools: vec![vec![0.6], vec![0.04; 10]], ..Play::default() }).await;
    let originals = [NodeId::Producer(0), NodeId::Device(1)];
    stage.pays(10).await;

    let twins = originals.map(|node| stage.faults().add_twin(node).unwrap());
    // A device's twin stays cold while the original answers, unless its operator overrides that.
    let is_kept_out =
        |status: &api::Status| status.reason.as_ref().is_some_and(|it| it.contains("holds its key"));
    stage.until_at(twins[1], "the twin is kept out", is_kept_out).await;
    let vouch = api::Vouch { block: Some(stage.status().await.sealed), force: true, ..api::Vouch::default() };
    stage.cluster().operator(twins[1]).unwrap().vouch(vouch).await.unwrap();
    stage.until_all("the twins have caught up", |status| status.sync_state == SyncState::Ready).await;
    stage.pays(20).await;
    stage.kill(devices(11..15));
    stage.pays(20).await;

    stage.revive(devices([11]));
    stage.kill(originals);
    stage.pays(20).await;
    stage.kill([twins[0]]);
    stage.holds(10, DelayCause::CommitteeBelowQuorum).await;
    stage.revive([twins[0]]);
    stage.pays_in_the_next_block().await;
    stage.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_key_is_absent_from_its_address_and_the_new_key_earns_the_next_seat() {
    let shares = vec![vec![0.3], vec![0.3], vec![0.04; 10]];
    let mut stage =
        Stage::open(Play { pools: shares, epoch_blocks: Play::SHORT_EPOCH, ..Play::default() }).await;
    let (old, sitting) = (stage.keys_of(0)[0], stage.committees().await);
    stage.pays(10).await;

    let new = stage.replace_key(0).await;
    let leads =
        async || stage.witness().election().await.ok()?.leaders.iter().any(|it| it.key == new).then_some(());
    stage.until("the new key mines", leads).await;
    stage.pays(10).await;
    assert!(!is_live(&stage, old).await);
    assert_eq!(stage.committees().await, sitting);

    // The new key has no say at the old address: without another 30% there is no quorum.
    stage.kill(pools([1]));
    stage.holds(10, DelayCause::CommitteeBelowQuorum).await;
    stage.revive(pools([1]));
    stage.pays_in_the_next_block().await;

    // The old key is given as many blocks as the new one, and they count for nothing.
    let epoch = stage.elect(&[old, new], 2).await;
    let elected = stage.hand_over(epoch).await.members;
    assert!(elected[0].key == new && elected.iter().all(|member| member.key != old));
    stage.kill(pools([1]));
    stage.pays(10).await;
    stage.revive(pools([1]));
    stage.close_for_the_checker().await;
}
