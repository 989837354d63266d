//! Compromised processes. Their own logs show that each attack was made, and Basalt's shows what came of it.

use std::collections::BTreeSet;

use attacks::{Attack, loot};
use basalt::log::Event;
use bitcoin::{OutPoint, Transaction};
use chain::BURIED_DEPTH;
use lab::cluster::NodeId;
use lab::run::Outcome;
use lab::scenario::OPENING_MARKET_RATE;
use primitives::{FeeRate, Sats, VBytes};
use vault::{Tier, Vault};

use crate::stage::{COIN, Play, Stage, devices, pools};

pub(crate) async fn compromise(stage: &mut Stage, nodes: impl IntoIterator<Item = NodeId>) {
    nodes.into_iter().for_each(|node| stage.faults().compromise(node).unwrap());
    stage.cluster().faults_in_force().await;
}

/// The transactions that Basalt has accepted and that pay the thieves.
pub(crate) fn thefts(stage: &Stage) -> Vec<Transaction> {
    let records = basalt::log::read(&stage.cluster().acceptance_log()).unwrap().map_while(Result::ok);
    let accepted = records.filter_map(|record| match record.event {
        Event::Accepted { tx, .. } => Some(tx),
        _ => None,
    });
    accepted.filter(|tx| tx.output.iter().any(|output| output.script_pubkey == loot())).collect()
}

fn refusal_for(attack: Attack) -> &'static str {
    match attack {
        Attack::AbsurdFee => "FeeTooHigh",
        Attack::Unsealed => "NotSealed",
        Attack::Raid | Attack::Churn => "Unfunded",
        _ => "DifferentTransaction",
    }
}

/// Keeps withdrawals coming, so that there are payments to tamper with, until honest signers have refused every theft
/// for the right reason.
async fn until_every_theft_is_refused(stage: &mut Stage, thief: NodeId) {
    let is_missing =
        |log: &str, attack| !log.contains(&format!("{attack:?} was refused as {}", refusal_for(attack)));
    for _ in 0..100 {
        let log = stage.log_of(thief);
        if !Attack::THEFTS.into_iter().any(|attack| is_missing(&log, attack)) {
            return;
        }
        stage.withdraw(4);
        stage.until_grown(4).await;
    }
    let log = stage.log_of(thief);
    panic!(
        "never refused: {:?}",
        Vec::from_iter(Attack::THEFTS.into_iter().filter(|&it| is_missing(&log, it)))
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn all_fifteen_devices_try_every_theft_and_get_nothing() {
    let mut stage = Stage::open(Play::default()).await;
    stage.pays(3).await;
    compromise(&mut stage, devices(0..15)).await;

    until_every_theft_is_refused(&mut stage, NodeId::Device(0)).await;
    assert_eq!(thefts(&stage), []);
    stage.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_whole_committee_and_a_coordinator_try_every_theft_and_get_nothing() {
    let mut stage = Stage::open(Play::default()).await;
    stage.pays(3).await;
    compromise(&mut stage, [pools(0..2), devices([0])].concat()).await;

    until_every_theft_is_refused(&mut stage, NodeId::Device(0)).await;
    assert!(stage.log_of(NodeId::Producer(0)).contains("was refused as NotACoordinator"));
    assert_eq!(thefts(&stage), []);
    // The check also fails if the members' early attestations got anything paid before depth 12.
    stage.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn with_both_layers_compromised_the_same_attacks_do_rob_the_vault() {
    let mut stage = Stage::open(Play::default()).await;
    compromise(&mut stage, [devices(0..11), pools(0..2)].concat()).await;
    stage.until("Basalt accepts a theft", async || thefts(&stage).pop()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn whoever_controls_a_retired_address_gets_back_its_own_deposits_and_no_credit_for_them() {
    let shares = vec![vec![0.2; 5], vec![0.0; 5], vec![0.0; 5]];
    let play = Play { pools: shares, coins: vec![COIN], epoch_blocks: Play::SHORT_EPOCH, ..Play::default() };
    let mut stage = Stage::open(play).await;
    stage.set_hashrates(&[(1, 1.0)]).await;
    let epoch = stage.elect(&stage.keys_of(1), 1).await;
    stage.hand_over(epoch).await;
    compromise(&mut stage, [devices(0..15), pools([0])].concat()).await;

    let balance =
        async || stage.ask(async || stage.witness().account(stage.bystander()).await).await.latest.balance;
    let (retired, before) = (stage.committees().await.remove(0).script, balance().await);
    let mut deposits = Vec::new();
    for _ in 0..2 {
        deposits.push(stage.deposit(&retired, Some(stage.bystander()), COIN).await);
        stage.mine_basalt(1).await;
        let is_back = async || (thefts(&stage).len() == deposits.len()).then_some(());
        stage.until("they take the deposit back", is_back).await;
    }
    stage.mine_basalt(BURIED_DEPTH + 1).await;
    stage.until_grown(5).await;

    assert_eq!(balance().await, before);
    let stolen = thefts(&stage).into_iter().flat_map(|tx| tx.input).map(|input| input.previous_output);
    assert_eq!(stolen.collect::<Vec<OutPoint>>(), deposits);
}

#[tokio::test(flavor = "multi_thread")]
async fn hostile_coordinators_and_two_fifths_of_the_weight_stop_neither_payouts_nor_a_recycle() {
    let shares = vec![vec![0.3, 0.15, 0.1, 0.05], vec![0.2, 0.1, 0.06, 0.04]];
    let mut stage =
        Stage::open(Play { pools: shares, epoch_blocks: Play::SHORT_EPOCH, ..Play::default() }).await;
    let epoch = stage.elect(&[stage.keys_of(0), stage.keys_of(1)[..3].to_vec()].concat(), 0).await;
    compromise(&mut stage, [devices(0..4), pools([1])].concat()).await;

    stage.withdraw(60);
    stage.until_status("the elected set takes office", |status| status.office == epoch).await;
    stage.until_accepted().await;
    assert!(stage.log_of(NodeId::Device(0)).contains("hostile: tried"));
    assert_fees_are_within_the_bound(&stage.close().await);
}

/// The bound of `docs/security.md`: the top of the band on what had to be sent, on one empty payout a seal, and on each
/// payout's allowance.
fn assert_fees_are_within_the_bound(Outcome { analysis, .. }: &Outcome) {
    let (history, outcomes) = (&analysis.audit.history, &analysis.outcomes);
    let top_of_band = FeeRate::from_sat_per_kvb((OPENING_MARKET_RATE * 1_250.0) as u64 + 1_000);
    let size = |vault: &Vault, inputs, outputs: usize| {
        let leaf = vault.leaf(Tier::Normal);
        leaf.spend_size(inputs, leaf.most_members(), outputs, 43 * outputs as u64)
    };
    let largest =
        |inputs, outputs| history.vaults.values().map(|it| size(it, inputs, outputs)).max().unwrap();
    // Only a seal that saves a withdrawal or changes the office gives cause for a payout.
    let saving: BTreeSet<_> = outcomes.iter().filter_map(|outcome| Some(outcome.recorded?.1)).collect();
    let causes = (saving.len() + history.vaults.len() - 1) as u64;
    let by_payout = |spend: usize| history.spends[spend].baton_to.is_some();
    let payouts = (0..history.spends.len()).filter(|&spend| by_payout(spend)).count();
    let moved = history.coins.values().filter(|coin| coin.spent_by.is_some_and(by_payout)).count();

    let empty_payout = largest(1, 3);
    let allowed = largest(moved - payouts, outcomes.len()) + VBytes(empty_payout.0 * causes);
    let fees: Sats = history.spends.iter().filter(|it| it.baton_to.is_some()).map(|it| it.fee).sum();
    let heights = history.spends.iter().filter(|it| it.baton_to.is_some()).map(|it| it.height.0);
    let allowances = heights.scan(0, |last, height| {
        let blocks_without = (height - 1).saturating_sub(std::mem::replace(last, height));
        Some((25_250 * u64::from(blocks_without.min(4))).max(2_500))
    });
    let bound = top_of_band.fee_for(allowed + VBytes(allowances.sum()));
    assert!(fees <= bound, "{payouts} payouts for {causes} causes cost {fees} of {bound}");
}
