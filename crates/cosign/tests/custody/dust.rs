//! Coins that are worth less than their inputs, and the subsidies that pay for sweeping them.

use chain::{Millis, Params};
use cosign::{Refusal, SweepTerms, SweptCoin, Terms};
use vault::{Epoch, FeeRate, Sats, Way};

use crate::bench::{Bench, COIN, members};
use crate::recycling::finish;

fn budget() -> u64 {
    Params::default().dust_budget.0
}

/// A vault that has left its first address empty, with the market at 10 sat/vB.
fn after_one_recycle() -> Bench {
    let mut bench = Bench::with(&[COIN; 3], 2 * COIN, Params::default());
    bench.set_market(10);
    next_epoch(&mut bench);
    bench
}

fn next_epoch(bench: &mut Bench) {
    bench.elect();
    finish(bench);
}

fn spray(bench: &mut Bench, epoch: usize, amounts: impl IntoIterator<Item = u64>) {
    let vault = bench.vault(epoch);
    let outputs: Vec<_> = amounts.into_iter().map(|sats| vault.output(Sats(sats))).collect();
    outputs.chunks(1_000).for_each(|outputs| _ = bench.send(outputs));
    bench.mine(1);
}

fn reserve(bench: &Bench) -> u64 {
    bench.witness().balance(&bench.chain).unwrap().reserve.0
}

/// The verdict on the first handover that was proposed after `since` proposals, with other subsidies.
fn judge_subsidies(bench: &Bench, since: usize, epochs: &[u32]) -> Result<(), Refusal> {
    let Terms::Payout(mut terms) = bench.proposals[since].terms.clone() else { panic!("it is a payout") };
    terms.subsidies = epochs.iter().copied().map(Epoch).collect();
    cosign::testing::draft(bench.witness(), &bench.chain, Terms::Payout(terms)).map(drop)
}

#[test]
fn late_dust_with_no_coin_beside_it_is_swept_after_the_next_handover_within_the_budget() {
    let mixed = (0..3_000).map(|index| 330 + index * 670 / 2_999).collect();
    for amounts in [vec![330; 3_000], mixed, vec![700]] {
        let mut bench = after_one_recycle();
        let before = reserve(&bench);
        spray(&mut bench, 0, amounts);
        finish(&mut bench);
        assert!(!bench.coins_at(0).is_empty());

        next_epoch(&mut bench);
        assert_eq!(bench.coins_at(0), [0; 0]);
        assert!(reserve(&bench) + budget() > before, "{} is left of {before}", reserve(&bench));
    }
}

#[test]
fn dust_at_several_addresses_shares_the_budget_and_is_gone_in_the_end() {
    let mut bench = after_one_recycle();
    spray(&mut bench, 0, [330; 3_000]);
    spray(&mut bench, 1, [330; 3_000]);
    let without_dust = |bench: &Bench| {
        reserve(bench)
            - (0..2).flat_map(|epoch| bench.coins_at(epoch)).filter(|&sats| sats == 330).sum::<u64>()
    };
    for left in [1..3_000, 0..1] {
        let before = without_dust(&bench);
        next_epoch(&mut bench);
        assert!([0, 1].iter().all(|&epoch| left.contains(&bench.coins_at(epoch).len())));
        assert!(without_dust(&bench) + budget() > before);
    }
}

#[test]
fn no_coin_but_a_subsidy_pays_for_dust() {
    let mut bench = after_one_recycle();
    bench.unsweepable = Some(Epoch::ZERO);
    spray(&mut bench, 0, [COIN, 560]);
    let coins: Vec<_> = bench.witness().coins(&bench.vault(0)).map(|(coin, _)| SweptCoin(coin)).collect();
    let judge = |coins: &[SweptCoin]| {
        let price = cosign::Price { rate: FeeRate::from_sat_per_vb(11), evicts: Sats::ZERO };
        let terms = SweepTerms { from: Epoch::ZERO, coins: coins.to_vec(), way: Way::KeyPath, price };
        let draft = cosign::testing::draft(bench.witness(), &bench.chain, Terms::Sweep(terms))?;
        cosign::testing::judge(bench.witness(), &bench.chain, None, &draft.proposal).map(drop)
    };
    assert_eq!((judge(&coins[..1]), judge(&coins)), (Ok(()), Err(Refusal::OverSweepBudget)));
}

#[test]
fn only_a_handover_subsidizes_and_only_an_old_address_that_has_no_subsidy() {
    let mut bench = after_one_recycle();
    bench.unsweepable = Some(Epoch::ZERO);
    spray(&mut bench, 0, [330]);
    let since = bench.proposals.len();
    bench.save(&[70_000]);
    assert_eq!(judge_subsidies(&bench, since, &[0]), Err(Refusal::NeedlessSubsidy));
    bench.mine(1);

    let handover = |bench: &mut Bench| {
        let since = bench.proposals.len();
        bench.elect();
        bench.run(Millis(50));
        since
    };
    let since = handover(&mut bench);
    assert_eq!(judge_subsidies(&bench, since, &[0, 0]), Ok(()));
    assert_eq!(judge_subsidies(&bench, since, &[2]), Err(Refusal::NeedlessSubsidy), "it is in office");
    bench.mine(1);
    assert_eq!(bench.coins_at(0).len(), 2);

    let since = handover(&mut bench);
    assert_eq!(judge_subsidies(&bench, since, &[0]), Err(Refusal::NeedlessSubsidy), "it has one");
}

#[test]
fn a_reserve_at_its_floor_subsidizes_nothing() {
    let params = Params { reserve_target: Sats(4 * COIN), ..Params::default() };
    let mut bench = Bench::with(&[COIN; 3], COIN / 2, params);
    bench.set_market(10);
    spray(&mut bench, 0, [330]);
    let since = bench.proposals.len();
    bench.elect();
    bench.run(Millis(50));
    assert_eq!(judge_subsidies(&bench, since, &[0]), Err(Refusal::OverSweepBudget));
}

#[test]
fn an_address_whose_members_are_gone_is_not_subsidized() {
    // The heaviest member of the first committee never produces a block.
    let mut bench = Bench::with_committee(&[1, 1, 1, 1, 9], &[COIN; 3], 2 * COIN, Params::default());
    bench.set_market(10);
    next_epoch(&mut bench);
    spray(&mut bench, 0, [330; 10]);
    bench.down = members([4]);
    next_epoch(&mut bench);
    assert_eq!((bench.witness().home(), bench.coins_at(0)), (Some(&bench.vault(2)), vec![330; 10]));
}
