//! Coins that reach an address after the baton has left it.

use std::collections::BTreeSet;

use api::{Committee, PageQuery};
use bitcoin::OutPoint;
use chain::BURIED_DEPTH;
use lab::cluster::NodeId;
use primitives::{Epoch, Sats};

use crate::stage::{COIN, Play, Stage, devices, pools};

/// Hands the vault to `pool`, and its mining to `next`, which thereby earns the next election.
async fn pass_to(stage: &mut Stage, pool: usize, next: usize) -> Committee {
    let epoch = stage.elect(&stage.keys_of(pool), next).await;
    stage.hand_over(epoch).await
}

async fn listed(stage: &Stage, epoch: Epoch) -> BTreeSet<OutPoint> {
    let (mut coins, mut next) = (BTreeSet::new(), Some(0));
    while let Some(from) = next {
        let page = stage.ask(async || stage.witness().coins(epoch, PageQuery::starting_at(from)).await).await;
        coins.extend(page.items.iter().map(|coin| coin.outpoint));
        next = page.next;
    }
    coins
}

/// The bystander's balance, once Larkspur has recorded all that Basalt has buried.
async fn balance(stage: &Stage) -> Sats {
    let buried = (stage.basalt_height().await.0 + 1).saturating_sub(BURIED_DEPTH);
    let is_recorded = async || {
        (stage.header(stage.until_grown(1).await.tip.height).await.basalt_height.0 >= buried).then_some(())
    };
    stage.until("Larkspur records the buried height", is_recorded).await;
    stage.ask(async || stage.witness().account(stage.bystander()).await).await.latest.balance
}

async fn is_credited_only_once_its_sweep_is_buried(stage: &Stage, deposit: OutPoint, fee: Sats) {
    let before = balance(stage).await;
    // A payout may first have to send its address a fee output.
    let is_swept = async || {
        stage.until_grown(10).await;
        stage.mine_basalt(1).await;
        (!stage.is_unspent(deposit).await).then_some(())
    };
    stage.until("the deposit is swept", is_swept).await;
    stage.mine_basalt(BURIED_DEPTH - 2).await;
    assert_eq!(balance(stage).await, before);

    stage.mine_basalt(1).await;
    assert_eq!(balance(stage).await + fee, before + COIN);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_deposit_waits_for_its_own_signers_holds_up_nothing_and_is_credited_after_its_sweep() {
    let shares = vec![vec![0.2; 5], vec![0.0; 5], vec![0.0; 5]];
    let play = Play { pools: shares, coins: vec![COIN], epoch_blocks: Play::SHORT_EPOCH, ..Play::default() };
    let mut stage = Stage::open(play).await;
    stage.set_hashrates(&[(1, 1.0)]).await;
    pass_to(&mut stage, 1, 2).await;
    pass_to(&mut stage, 2, 2).await;
    stage.kill(pools([0, 1]));
    pass_to(&mut stage, 2, 2).await;

    // One deposit each to the addresses of three and two epochs ago, and one to the present address.
    let (committees, before) = (stage.committees().await, balance(&stage).await);
    let fee = stage.ask(async || stage.witness().vault().await).await.deposit_fee;
    let mut late = Vec::new();
    for committee in [&committees[0], &committees[1], &committees[3]] {
        late.push(stage.deposit(&committee.script, Some(stage.bystander()), COIN).await);
    }
    stage.mine_basalt(2 * BURIED_DEPTH).await;
    assert_eq!(balance(&stage).await + fee, before + COIN);

    // With both old committees gone, payments and a whole recycle go on.
    stage.pays(20).await;
    pass_to(&mut stage, 2, 2).await;
    stage.pays(20).await;
    for (epoch, deposit) in (0..2).map(Epoch).zip(late.clone()) {
        let is_fee_output = |coin: &OutPoint| stage.payouts().iter().any(|payout| payout.txid == coin.txid);
        assert!(listed(&stage, epoch).await.into_iter().filter(|coin| !is_fee_output(coin)).eq([deposit]));
        assert!(stage.accepted().iter().all(|spend| !spend.spends(deposit)));
    }

    // The oldest committee returns with nothing but its keys, and so do devices that a quorum cannot do without.
    for node in [devices(1..5), pools([0])].concat() {
        stage.kill([node]);
        stage.faults().wipe(node).unwrap();
        stage.revive([node]);
    }
    stage.kill(devices(11..15));
    is_credited_only_once_its_sweep_is_buried(&stage, late[0], fee).await;
    assert!(stage.is_unspent(late[1]).await);

    stage.revive([NodeId::Producer(1)]);
    is_credited_only_once_its_sweep_is_buried(&stage, late[1], fee).await;
    stage.close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_address_is_shown_for_top_ups_until_the_last_handover_is_buried() {
    let mut stage =
        Stage::open(Play { coins: vec![COIN], epoch_blocks: Play::SHORT_EPOCH, ..Play::default() }).await;
    let epoch = stage.elect(&[stage.keys_of(0), stage.keys_of(1)].concat(), 0).await;
    let new = stage.hand_over(epoch).await;
    let operator = stage.cluster().operator(stage.running()[0]).unwrap();

    stage.mine_basalt(BURIED_DEPTH - 2).await;
    assert_eq!(stage.ask(async || operator.recovery().await).await.script, None);
    stage.mine_basalt(1).await;
    assert_eq!(stage.ask(async || operator.recovery().await).await.script, Some(new.script));
    stage.close().await;
}

/// Operators would otherwise top up by too little, or by nothing, and get no alert.
#[tokio::test(flavor = "multi_thread")]
async fn a_gift_to_signers_that_are_gone_is_not_shown_as_left_for_fees() {
    let shares = vec![vec![0.2; 5], vec![0.0; 5]];
    let play = Play { pools: shares, coins: vec![COIN], epoch_blocks: Play::SHORT_EPOCH, ..Play::default() };
    let mut stage = Stage::open(play).await;
    stage.set_hashrates(&[(1, 1.0)]).await;
    pass_to(&mut stage, 1, 1).await;
    stage.kill(pools([0]));

    let gift = COIN.saturating_mul(30);
    stage.deposit(&stage.committees().await[0].script, None, gift).await;
    stage.mine_basalt(BURIED_DEPTH).await;
    let holds_it = |vault: &api::VaultSummary| vault.addresses.iter().any(|it| it.value >= gift);
    let has_read_it = async || stage.witness().vault().await.ok().filter(holds_it);
    let vault = stage.until("the gift is in the books", has_read_it).await;
    assert_eq!(vault.secure_reserve, vault.reserve.saturating_sub(gift));

    stage.revive(pools([0]));
    stage.close().await;
}

/// Requires that the node lists just those of `dust` that Basalt has not seen spent, and returns how many they are.
async fn still_listed(stage: &Stage, dust: &[OutPoint]) -> usize {
    let listed = listed(stage, Epoch::ZERO).await;
    for coin in dust {
        assert_eq!(listed.contains(coin), stage.is_unspent(*coin).await, "{coin}");
    }
    dust.iter().filter(|coin| listed.contains(coin)).count()
}

#[tokio::test(flavor = "multi_thread")]
async fn thousands_of_dust_deposits_neither_drain_the_reserve_nor_delay_a_payment_and_stay_listed_until_swept()
 {
    const DUST: Sats = Sats(330);
    const WAVE: usize = 1_500;
    let mut stage =
        Stage::open(Play { coins: vec![COIN; 40], epoch_blocks: Play::SHORT_EPOCH, ..Play::default() }).await;
    let address = stage.committees().await.remove(0).script;
    stage.set_market(100).await;
    let mut dust = Vec::new();
    let mut spray = async |stage: &Stage| {
        for _ in 0..WAVE {
            dust.push(stage.deposit(&address, Some(stage.bystander()), DUST).await);
        }
        stage.mine_basalt(1).await;
    };

    // One wave while the address is current, and one after it has retired.
    spray(&stage).await;
    assert_eq!(stage.pays(20).await.tx.input.len(), 1);
    let reserve = stage.ask(async || stage.witness().vault().await).await.reserve;
    let epoch = stage.elect(&[stage.keys_of(0), stage.keys_of(1)].concat(), 0).await;
    stage.hand_over(epoch).await;
    spray(&stage).await;
    // A real deposit behind all the dust.
    let real = stage.deposit(&address, Some(stage.bystander()), COIN).await;
    stage.mine_basalt(1).await;
    for _ in 0..4 {
        stage.pays(20).await;
    }
    stage
        .until("the real deposit is swept", async || {
            stage.sweeps().into_iter().find(|sweep| sweep.spends(real))
        })
        .await;
    stage.mine_basalt(1).await;

    // Sweeping all of it would lose two coins. The payouts and the real coins cost under 5,000,000 sats.
    let lost = reserve.saturating_sub(stage.ask(async || stage.witness().vault().await).await.reserve);
    let budget = stage.cluster().genesis().params.dust_budget;
    assert!(lost <= budget + Sats(5_000_000), "{lost}");
    // No input is smaller than 57 vB.
    let swept = (dust.len() - still_listed(&stage, &dust).await) as u64;
    assert!(Sats(swept * (57 * 100 - DUST.0)) <= budget, "{swept} were swept");

    // Once it pays its way, it goes.
    stage.cluster().basalt().set_market_rate(basalt::Rate::from_sat_per_kvb(100)).await.unwrap();
    let is_swept = async || {
        stage.mine_basalt(1).await;
        stage.until_grown(10).await;
        (still_listed(&stage, &dust).await == 0).then_some(())
    };
    stage.until("all the dust is swept", is_swept).await;
    stage.close().await;
}
