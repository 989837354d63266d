//! A layer stays below quorum until the deadline. No operator does anything in these stories.

use api::DelayCause::{self, CommitteeBelowQuorum, DevicesBelowQuorum};
use api::{ErrorCode, PageQuery, RequestStatus, State};
use chain::{Action, BURIED_DEPTH, Request, SAVED_DEPTH};
use lab::scenario::AccountId;
use primitives::{BasaltHeight, Epoch, Sats};

use crate::stage::{Play, Stage, UNAFFORDABLE_MARKET, devices, pools};

const DEADLINE: BasaltHeight = BasaltHeight(30);

/// A seal goes by the Basalt height that its block records, which is a buried one.
const DEADLINE_BURIED: BasaltHeight = BasaltHeight(DEADLINE.0 + BURIED_DEPTH - 1);

/// The pools have 58%, 14% and 28% of the weight.
fn three_pools() -> Play {
    Play {
        pools: vec![vec![0.29; 2], vec![0.035; 4], vec![0.02; 14]],
        emergency_delay_blocks: DEADLINE.0,
        ..Play::default()
    }
}

async fn lose_the_heaviest_pool(stage: &mut Stage) {
    stage.set_hashrates(&[(2, 1.0)]).await;
    stage.kill(pools([0]));
    assert!((0.34..0.5).contains(&stage.weight_up().await));
}

/// Leaves a backlog of `count`, with Basalt exactly at the deadline.
async fn nothing_moves_before_the_deadline(stage: &mut Stage, count: u64, cause: DelayCause) {
    let before = stage.accepted().len();
    stage.mine_basalt_to(BasaltHeight(DEADLINE.0 - 1)).await;
    let status = stage.holds(count, cause).await;
    assert_eq!((stage.accepted().len(), status.alarms), (before, Vec::new()));
    stage.mine_basalt(1).await;
    stage
        .until_status("the alarm is raised", |status| status.alarms.iter().any(|it| it.name == "emergency"))
        .await;
}

async fn newest_payment(stage: &Stage) -> RequestStatus {
    let status = stage.until_status("all is paid", |it| it.withdrawals.paid == it.withdrawals.recorded).await;
    let last = PageQuery { from: Some(status.withdrawals.paid - 1), limit: Some(1) };
    stage.witness().withdrawals(last).await.unwrap().items.remove(0)
}

#[tokio::test(flavor = "multi_thread")]
async fn between_a_third_and_a_half_the_survivors_pay_and_hand_the_vault_to_a_new_committee() {
    let mut stage = Stage::open(Play { epoch_blocks: Play::SHORT_EPOCH, ..three_pools() }).await;
    assert!(!stage.pays(10).await.is_emergency());
    lose_the_heaviest_pool(&mut stage).await;

    nothing_moves_before_the_deadline(&mut stage, 50, CommitteeBelowQuorum).await;
    assert!(stage.pays_in_the_next_block().await.is_emergency());
    assert!(stage.pays(10).await.is_emergency());

    let epoch = stage.elect(&[stage.keys_of(1), stage.keys_of(2)].concat(), 2).await;
    stage.mine_basalt_to(DEADLINE_BURIED).await;
    stage.hand_over(epoch).await;
    assert!(!stage.pays(10).await.is_emergency());
    stage.until_all_is_well().await;

    stage.close_with_every_coin_at(epoch).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_committee_elected_during_the_outage_takes_office_once_the_deadline_is_buried_and_not_before() {
    let mut stage = Stage::open(Play { epoch_blocks: Play::SHORT_EPOCH, ..three_pools() }).await;
    lose_the_heaviest_pool(&mut stage).await;
    stage.mine_basalt(2 * BURIED_DEPTH).await;
    stage.until_grown(3).await;
    let epoch = stage.elect(&stage.keys_of(2), 2).await;

    stage.mine_basalt_to(BasaltHeight(DEADLINE.0 - 1)).await;
    assert_eq!(stage.holds(50, CommitteeBelowQuorum).await.office, Epoch::ZERO);

    stage.mine_basalt_to(BasaltHeight(DEADLINE_BURIED.0 - 1)).await;
    assert_eq!(stage.until_grown(3 * SAVED_DEPTH).await.office, Epoch::ZERO);
    stage.mine_basalt(1).await;
    stage.hand_over(epoch).await;
    assert!(!stage.pays(10).await.is_emergency());
    stage.close_with_every_coin_at(epoch).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn with_8_to_10_devices_left_for_good_the_backlog_and_all_later_withdrawals_are_paid_at_full_speed() {
    // More than one transaction can hold.
    const BACKLOG: u64 = 3_500;
    let mut stage =
        Stage::open(Play { withdrawals: BACKLOG + 500, amount: Sats(50_000), ..three_pools() }).await;
    stage.pays(10).await;
    stage.kill(devices(10..13));
    stage.hang(devices(13..15));

    nothing_moves_before_the_deadline(&mut stage, BACKLOG, DevicesBelowQuorum).await;
    let seal = stage.status().await.seal_number;
    stage.until_status("a full payout is accepted", |status| status.withdrawals.accepted > 2_000).await;
    stage.mine_basalt(1).await;
    assert!(stage.pays_in_the_next_block().await.is_emergency());

    // The reasons for a delay are still given.
    stage.set_market(UNAFFORDABLE_MARKET).await;
    stage.holds(10, DelayCause::ReserveEmpty).await;
    stage.set_market(5).await;

    for lost in [None, Some(0), Some(1)] {
        stage.kill(devices(lost));
        for _ in 0..3 {
            assert!(stage.pays(25).await.is_emergency());
        }
    }

    // No seal was made: it is the buried payouts that make their withdrawals final.
    let early = newest_payment(&stage).await;
    assert_eq!((early.state, early.is_saved()), (State::Paid, false));
    stage.mine_basalt(BURIED_DEPTH).await;
    stage.until_all("all is saved", |status| status.withdrawals.saved == status.withdrawals.recorded).await;
    assert!(newest_payment(&stage).await.is_saved());
    assert_eq!(stage.status().await.seal_number, seal);
    stage.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn with_both_layers_reduced_payments_go_on_and_with_either_reduced_further_nothing_moves() {
    let mut stage = Stage::open(three_pools()).await;
    lose_the_heaviest_pool(&mut stage).await;
    stage.kill(devices(8..15));

    nothing_moves_before_the_deadline(&mut stage, 50, DevicesBelowQuorum).await;
    assert!(stage.pays_in_the_next_block().await.is_emergency());
    for _ in 0..3 {
        assert!(stage.pays(10).await.is_emergency());
    }

    for (one_too_many, cause) in [(pools([1]), CommitteeBelowQuorum), (devices([7]), DevicesBelowQuorum)] {
        stage.kill(one_too_many.clone());
        stage.holds(20, cause).await;
        stage.revive(one_too_many);
        assert!(stage.pays_in_the_next_block().await.is_emergency());
    }

    // Those who return know nothing of the emergency, and seal on top of what it paid.
    let paid_at = stage.status().await.tip.height;
    stage.revive([devices(8..15), pools([0])].concat());
    stage.until_all("seals are made again", |status| status.sealed.height > paid_at).await;
    stage.pays(10).await;
    stage.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_nonce_that_only_basalt_has_settled_is_called_used_only_while_eight_devices_bear_that_out() {
    let mut stage = Stage::open(three_pools()).await;
    stage.stop_mining().await;
    stage.until_all("depth 12 is sealed", |it| it.tip.height.since(it.sealed.height) < SAVED_DEPTH).await;
    stage.kill(devices(8..15));
    stage.set_hashrates(&[(0, 1.0)]).await;
    stage.mine_basalt_to(DEADLINE).await;
    assert!(stage.pays(1).await.is_emergency());
    stage.mine_basalt(BURIED_DEPTH).await;
    let (network, secret) =
        (stage.cluster().genesis().hash(), stage.cluster().keyring().account(AccountId(0)));
    let rival = Request::sign(network, &secret, 0, Action::Cancel);
    let refusal = async |stage: &Stage| stage.witness().submit(&rival).await.err()?.code();
    stage.until_status("it is saved", |status| status.withdrawals.saved == 1).await;
    let is_used = async || refusal(&stage).await.filter(|&code| code == ErrorCode::NonceUsed);
    stage.until("the nonce is called used", is_used).await;

    // The witness's lease lasts for some seconds more.
    stage.kill(devices([7]));
    assert_eq!(stage.until("it answers", async || refusal(&stage).await).await, ErrorCode::NotReady);

    stage.revive(devices(7..15));
    stage.close().await;
}
