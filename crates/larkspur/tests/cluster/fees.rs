//! What Basalt charges changes, or cannot be met.

use std::collections::BTreeMap;

use api::DelayCause::{self, AwaitingSeal, CommitteeBelowQuorum, DevicesBelowQuorum};
use api::{BumpCause, Status};
use basalt::Rate;
use bitcoin::{OutPoint, Txid};
use lab::scenario::LEAST_MAX_FEE;
use lab::scenario::Limit;
use primitives::Sats;
use serde_json::json;

use crate::stage::{Accepted, COIN, Play, Stage, UNAFFORDABLE_MARKET, devices, is_well};

/// Without these, a coin is swept by a leaf with two keys, which takes four times the space of the key path.
const DOWN: [usize; 4] = [1, 4, 6, 9];

async fn is_pending(stage: &Stage, txid: Txid) -> bool {
    stage.cluster().basalt().rpc::<Vec<Txid>>("getrawmempool", json!([])).await.unwrap().contains(&txid)
}

async fn coins_left_behind(stage: &Stage) -> usize {
    let vault = stage.ask(async || stage.witness().vault().await).await;
    vault
        .addresses
        .iter()
        .filter(|address| address.role == api::AddressRole::Retired)
        .map(|it| it.coins)
        .sum()
}

/// Of the payouts that spend one baton, only the last counts.
fn fees_of_payouts(stage: &Stage) -> Sats {
    let by_baton = stage.payouts().into_iter().map(|payout| (payout.tx.input[0].previous_output, payout.fee));
    BTreeMap::from_iter(by_baton).into_values().sum()
}

/// A bump is what keeps a payout from being late, so the status must show it with no delay while Basalt stands still.
///
/// A busy machine can stall signers for seconds, and the status is right to say so until they are back. Any other
/// reason is false, even for a moment: every withdrawal is in a payout that the next block will take.
async fn until_bumped(stage: &Stage, cause: BumpCause) {
    let says_so = |status: &Status| {
        let delay = status.delay.as_ref().map(|delay| delay.cause);
        let may_be_true =
            matches!(delay, None | Some(DevicesBelowQuorum | CommitteeBelowQuorum | AwaitingSeal));
        assert!(may_be_true, "{status:#?}");
        is_well(status) && status.bump.as_ref().is_some_and(|bump| bump.cause == cause)
    };
    stage.until_status("the status explains the bump, and shows no delay", says_so).await;
}

/// Whether the fee is for `sat_per_vb`, or less than 1 more.
///
/// Slow signers make a coordinator use the script. It may then pay for the signatures of more of the `members` than it comes to need.
fn is_priced_at(payout: &Accepted, sat_per_vb: u64, members: usize) -> bool {
    const SIGNATURE_VBYTES: usize = 16;
    const MOST_ITEMS_WITH_AGGREGATE_KEYS: usize = 4;
    let inputs = &payout.tx.input;
    let is_by_script = inputs[0].witness.len() > MOST_ITEMS_WITH_AGGREGATE_KEYS;
    (0..if is_by_script { members } else { 1 }).any(|unused| {
        let size = payout.tx.vsize() + unused * SIGNATURE_VBYTES * inputs.len();
        payout.fee.0 / size as u64 == sat_per_vb
    })
}

fn alarms(status: &Status) -> Vec<&str> {
    status.alarms.iter().map(|alarm| alarm.name.as_str()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn when_the_market_jumps_from_5_to_450_in_mid_recycle_payouts_and_sweeps_are_bumped() {
    // More than one Basalt block can sweep, with four devices down.
    let play = Play { coins: vec![COIN; 5_500], epoch_blocks: Play::SHORT_EPOCH, ..Play::default() };
    let mut stage = Stage::open(play).await;
    let members = [stage.keys_of(0), stage.keys_of(1)].concat();
    let epoch = stage.elect(&members, 0).await;
    stage.kill(devices(DOWN));
    stage.hand_over(epoch).await;
    let coins = coins_left_behind(&stage).await;
    let swept = |stage: &Stage| stage.sweeps().iter().map(|sweep| sweep.tx.input.len()).sum::<usize>();
    stage.until("every coin is in a sweep", async || (swept(&stage) >= coins).then_some(())).await;
    stage.pays(10).await;
    assert!((1..coins).contains(&coins_left_behind(&stage).await));
    stage.revive(devices(DOWN));
    stage.until_all_is_well().await;

    stage.withdraw(20);
    let cheap = stage.until_accepted().await;
    stage.set_market(450).await;
    let market = Rate::from_sat_per_vb(450);
    let bumped =
        stage.until("it is bumped", async || stage.payouts().pop().filter(|it| it.rate >= market)).await;
    assert!(cheap.rate < Rate::from_sat_per_vb(10), "{:?}", cheap.rate);
    // A device that steps in for a slow leader may replace the leader's bump with the higher bid.
    let payment = async || stage.witness().withdrawal(primitives::Seq(29)).await.ok()??.withdrawal?.payment;
    let named = async || {
        let txid = payment().await?.txid;
        stage.payouts().pop().filter(|newest| newest.txid == txid)
    };
    let newest = stage.until("the status names the new payout", named).await;
    // A coordinator bids a fiftieth over the market. If it has already heard the others' new estimates, the sweeps that are left go a
    // sixth ahead, and the payout just beats those.
    let bids = [450 * 51 / 50, 450 * 7 / 6];
    for payout in [bumped, newest] {
        assert!(bids.into_iter().any(|bid| is_priced_at(&payout, bid, members.len())), "{payout:?}");
        assert!(payout.replaces(&cheap) && payout.paid == cheap.paid);
    }
    until_bumped(&stage, BumpCause::MarketRose).await;
    stage.pays_in_the_next_block().await;
    stage.withdraw(20);
    stage.until_accepted().await;
    assert_eq!(stage.status().await.bump, None);
    stage.pays_in_the_next_block().await;

    // The market stays where it is, so the sweeps that were left have to be bumped too.
    stage.close_with_every_coin_at(epoch).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_market_above_the_cap_delays_payments_only_if_the_reserve_cannot_pay() {
    let mut stage = Stage::open(Play::default()).await;
    stage.pays(10).await;

    stage.set_market(1_200).await;
    stage.pays(10).await;

    stage.set_market(UNAFFORDABLE_MARKET).await;
    let status = stage.holds(30, DelayCause::ReserveEmpty).await;
    assert_eq!((alarms(&status), status.withdrawals.saved), (vec!["reserve_empty", "fee_limit_low"], 50));

    stage.set_market(450).await;
    stage.pays_in_the_next_block().await;

    // The reserve of 0.2 BTC could not evict a pin in this market. A quarter of it pays for one at 49 sat/vB.
    let only_warns = |status: &Status| status.delay.is_none() && alarms(status) == ["reserve_low"];
    stage.until_status("only the reserve is amiss", only_warns).await;
    stage.set_market(40).await;
    stage.until_all_is_well().await;
    stage.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_alarm_says_that_an_overdue_withdrawal_keeps_the_baton_from_the_set_in_office() {
    // A withdrawal is overdue after a quarter of the blocks until the deadline.
    let federation = lab::scenario::FederationSize { n: 4, m: 3 };
    let play =
        Play { federation, epoch_blocks: Play::SHORT_EPOCH, emergency_delay_blocks: 80, ..Play::default() };
    let mut stage = Stage::open(play).await;
    let overdue = |status: &Status| status.alarms.iter().find(|it| it.name == "withdrawal_overdue").cloned();
    stage.set_market(UNAFFORDABLE_MARKET).await;
    let status = stage.holds(5, DelayCause::ReserveEmpty).await;
    assert!(!alarms(&status).contains(&"payment_late"));
    stage.mine_basalt(20).await;
    stage
        .until_all("every node says that it is late", |status| alarms(status).contains(&"payment_late"))
        .await;
    assert_eq!(overdue(&stage.status().await), None, "no other set is in office yet");

    let epoch = stage.elect(&stage.keys_of(1), 1).await;
    stage.until_all("every node raises the alarm", |status| overdue(status).is_some()).await;
    let status = stage.until_status("the witness raises it", |status| overdue(status).is_some()).await;
    let alarm = overdue(&status).unwrap();
    assert!(!alarm.stops_signing && alarm.message.contains("Basalt height 80"), "{alarm:?}");
    assert!(status.office == epoch && stage.baton_epoch().await < epoch);

    stage.set_market(5).await;
    stage.pays_in_the_next_block().await;
    stage.hand_over(epoch).await;
    stage
        .until_all("the alarm ends", |status| {
            overdue(status).is_none() && !alarms(status).contains(&"payment_late")
        })
        .await;
    stage.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pin_holds_later_withdrawals_for_one_block_and_in_a_rising_market_until_the_allowance_pays_for_it()
{
    let mut stage = Stage::open(Play { amount: Sats(10_000_000), withdrawals: 100, ..Play::default() }).await;

    stage.withdraw(10);
    let pinned = stage.until_accepted().await;
    stage.pin(1).await;
    stage.holds(10, DelayCause::Pinned).await;
    stage.mine_basalt(1).await;
    let next = stage.pays_in_the_next_block().await;
    assert!(next.spends(OutPoint::new(pinned.txid, 0)));

    // Evicting 100,000 vB at 40 sat/vB takes the allowance of two missed blocks.
    stage.set_market(100).await;
    stage.withdraw(10);
    let pinned = stage.until_accepted().await;
    let child = stage.pin(40).await;
    stage.set_market(109).await;
    stage.mine_basalt(1).await;
    stage.holds(10, DelayCause::Pinned).await;
    stage.mine_basalt(1).await;
    assert!(stage.until_accepted().await.replaces(&pinned));
    assert!(!is_pending(&stage, child).await);
    stage
        .until_status("the bump is explained", |it| {
            it.bump.as_ref().is_some_and(|it| it.cause == BumpCause::Pinned)
        })
        .await;
    stage.pays_in_the_next_block().await;
    stage.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payout_is_bumped_past_strangers_who_fill_blocks_and_also_when_no_estimate_shows_them() {
    // The reserve of 0.4 BTC could evict a pin at any of these rates, so no alarm is raised.
    let mut stage = Stage::open(Play { coins: vec![COIN; 40], ..Play::default() }).await;
    // A node tells how many blocks a withdrawal has waited from the buried height, which is 0 until then.
    stage.mine_basalt(chain::BURIED_DEPTH).await;
    for (by, sat_per_vb) in [(Limit::Size, 20), (Limit::Sigops, 60)] {
        // Two of these go to P2PKH scripts, which have a signature operation.
        stage.withdraw(10);
        stage.until_accepted().await;
        stage.fill(by, sat_per_vb, 1).await;
        let outbids = |payout: &Accepted| payout.rate > Rate::from_sat_per_vb(sat_per_vb);
        stage.until("it outbids the strangers", async || stage.payouts().pop().filter(outbids)).await;
        until_bumped(&stage, BumpCause::MarketRose).await;
        stage.pays_in_the_next_block().await;
        stage.mine_basalt(1).await;
    }

    stage.withdraw(10);
    let first = stage.until_accepted().await;
    stage.mine_empty_block().await;
    stage.mine_empty_block().await;
    // That is over three times the market fee rate. The first may itself have paid more, to replace one that posted a price.
    let is_raised = |payout: &Accepted| payout.replaces(&first) && payout.rate > Rate::from_sat_per_vb(16);
    stage.until("it is bumped", async || stage.payouts().pop().filter(is_raised)).await;
    let says_why = |status: &Status| {
        status.delay.as_ref().is_some_and(|delay| delay.cause == DelayCause::PassedOver)
            && status.bump.as_ref().is_some_and(|bump| bump.cause == BumpCause::PassedOver)
    };
    stage.until_status("the status says that it was passed over", says_why).await;
    stage.pays_in_the_next_block().await;
    stage.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recycle_that_the_reserve_cannot_pay_for_stops_at_the_floor_and_payouts_go_on() {
    // The reserve is 0.01 BTC, and with four devices down sweeping these coins costs about 0.018.
    let play = Play {
        coins: vec![Sats(200_000); 500],
        epoch_blocks: Play::SHORT_EPOCH,
        withdrawals: 20,
        ..Play::default()
    };
    let mut stage = Stage::open(play).await;
    stage.set_market(15).await;
    let epoch = stage.elect(&[stage.keys_of(0), stage.keys_of(1)].concat(), 0).await;
    stage.kill(devices(DOWN));
    stage.hand_over(epoch).await;
    let at_the_floor = async || {
        stage.mine_basalt(1).await;
        alarms(&stage.status().await).contains(&"reserve_floor").then_some(())
    };
    stage.until("sweeps stop at the floor", at_the_floor).await;
    let target = stage.cluster().genesis().params.reserve_target.0;
    let floor = target / 4;
    let reserve = stage.ask(async || stage.witness().vault().await).await.reserve;
    // The floor does not bind payouts' own fees. They take more than the half that fee outputs leave them only if a late
    // signer has made the handover go by the script.
    let excess = fees_of_payouts(&stage).0.saturating_sub((target - floor) / 2);
    assert!(reserve.0 + excess >= floor && coins_left_behind(&stage).await > 100, "{reserve}");
    stage.revive(devices(DOWN));
    stage.pays(10).await;

    stage.deposit(&stage.committees().await[1].script, None, COIN).await;
    stage.close_with_every_coin_at(epoch).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_reserve_delays_payments_until_anyone_tops_it_up() {
    // The vault holds just what it owes, and at this market the withdrawals' own fees do not cover a payout.
    let (withdrawals, amount) = (100, Sats(1_000_000));
    let owed = (0..withdrawals).map(|number| amount + Sats(number) + LEAST_MAX_FEE).sum();
    let mut stage = Stage::open(Play { coins: vec![owed], withdrawals, amount, ..Play::default() }).await;
    stage.set_market(100).await;

    let status = stage.holds(30, DelayCause::ReserveEmpty).await;
    assert_eq!((alarms(&status), status.withdrawals.saved), (vec!["reserve_empty"], 30));
    stage.mine_basalt(2).await;
    stage.holds(10, DelayCause::ReserveEmpty).await;

    // A reorg could undo the top-up and leave valid a payout that had spent it, so it counts only once it is buried.
    stage.deposit(&stage.committees().await[0].script, None, Sats(50_000_000)).await;
    stage.mine_basalt(chain::BURIED_DEPTH - 1).await;
    stage.holds(10, DelayCause::ReserveEmpty).await;
    stage.mine_basalt(1).await;
    stage.pays_in_the_next_block().await;
    stage.until_all_is_well().await;
    stage.pays(10).await;
    stage.close().await;
}
