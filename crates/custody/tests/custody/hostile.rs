//! Compromised signers steal nothing, and what they can waste is bounded.

use attacks::{AGGREGATED_SPEND_PATHS, Adversary, Attack, loot};
use chain::Params;
use chain::testing::{device, producer};
use cosign::protocol::message::Message;
use policy::tx::payout::PayoutTerms;
use policy::tx::proposal::Terms;
use policy::tx::refusal::Refusal;
use primitives::{Key, Millis, SecretKey};
use vault::{SpendPath, Tier};

use crate::bench::{Bench, COIN, SESSION_TIMEOUT, devices};
use crate::pins::blocks_until_paid;

/// Two members are a quorum, and so are the lightest nineteen.
pub(crate) const POOLS: [u32; 20] =
    [300, 210, 130, 100, 70, 40, 30, 20, 15, 14, 13, 12, 11, 9, 8, 6, 5, 4, 2, 1];

const BY_SCRIPT: SpendPath = SpendPath::Script { tier: Tier::Normal, members: 2 };

fn pools() -> Bench {
    Bench::with_committee(&POOLS, &[10 * COIN; 5], COIN, Params::default())
}

pub(crate) fn compromise(
    bench: &mut Bench,
    secrets: impl IntoIterator<Item = SecretKey>,
    attacks: &[Attack],
) {
    bench
        .adversaries
        .extend(secrets.into_iter().map(|secret| (secret.key(), Adversary::new(vec![secret], attacks))));
}

/// One withdrawal is paid, two are due, and one more is recorded but not sealed. Then the thefts begin, by `spend_path`.
fn robbery(spend_path: SpendPath, thieves: impl IntoIterator<Item = SecretKey>) -> Bench {
    let mut bench = Bench::new(&[COIN; 9]);
    bench.save(&[40_000]);
    bench.mine(1);
    bench.record(&[50_000, 60_000]);
    bench.network.seal_deep(&mut bench.chain);
    bench.record(&[70_000]);
    let adversary = |secret: SecretKey| {
        (secret.key(), Adversary::new(vec![secret], &Attack::THEFTS).stealing_only_by(spend_path))
    };
    bench.adversaries.extend(thieves.into_iter().map(adversary));
    bench.run(Millis(1_200));
    bench.mine(1);
    bench
}

fn every_spend_path() -> impl Iterator<Item = SpendPath> {
    [BY_SCRIPT].into_iter().chain(AGGREGATED_SPEND_PATHS)
}

fn stolen(bench: &Bench) -> u64 {
    let coins = bench.ledger.coins().into_iter().filter(|(_, coin)| coin.output.script_pubkey == loot());
    coins.map(|(_, coin)| coin.output.value.to_sat()).sum()
}

fn assert_each_theft_was_refused(bench: &Bench) {
    let scores = bench.adversaries[&device(0).key()].scores();
    for attack in Attack::THEFTS {
        let reason = match attack {
            Attack::AbsurdFee => Refusal::FeeTooHigh,
            Attack::Unsealed => Refusal::NotSealed,
            Attack::Raid | Attack::Churn => Refusal::Unfunded,
            _ => Refusal::DifferentTransaction,
        };
        assert!(scores[&attack].was_refused(reason), "{attack:?}: {:?}", scores[&attack]);
        assert_eq!(scores[&attack].succeeded, 0);
    }
}

#[test]
fn all_the_devices_with_half_the_weight_move_nothing() {
    for spend_path in every_spend_path() {
        let bench = robbery(spend_path, (0..15).map(device).chain([0, 3].map(producer)));
        assert_each_theft_was_refused(&bench);
        assert_eq!(bench.signed.len(), 1, "only the payout from before");
    }
}

#[test]
fn the_whole_committee_with_ten_devices_moves_nothing() {
    for spend_path in every_spend_path() {
        let bench = robbery(spend_path, (0..10).map(device).chain((0..4).map(producer)));
        assert_each_theft_was_refused(&bench);
        assert_eq!(stolen(&bench), 0);
        assert!(bench.requested.starts_with(&bench.paid()));
    }
}

#[test]
fn a_quorum_of_both_layers_does_rob_the_vault() {
    let bench = robbery(BY_SCRIPT, (0..11).map(device).chain([0, 2].map(producer)));
    assert!(stolen(&bench) > 0);
    for spend_path in AGGREGATED_SPEND_PATHS {
        assert!(
            stolen(&robbery(spend_path, (0..15).map(device).chain((0..4).map(producer)))) > 0,
            "{spend_path:?}"
        );
    }
}

#[test]
fn a_member_cannot_even_propose() {
    let bench = robbery(BY_SCRIPT, [producer(0)]);
    let scores = bench.adversaries[&producer(0).key()].scores();
    assert!(scores[&Attack::Unrecorded].was_refused(Refusal::NotACoordinator));
}

const SEALS: u64 = 16;

/// What the vault pays Basalt for [`SEALS`] seals of `each` withdrawals within one block, when the first coordinator
/// plays `attacks`, and in how many blocks.
fn fees_for_a_block(each: usize, attacks: &[Attack]) -> (u64, u64) {
    let mut bench = pools();
    if !attacks.is_empty() {
        compromise(&mut bench, [device(0)], attacks);
    }
    for _ in 0..SEALS {
        bench.save(&vec![50_000; each]);
        bench.run(Millis(600));
    }
    let blocks = blocks_until_paid(&mut bench);
    (50 * COIN - bench.coins_at(0).iter().sum::<u64>() - 50_000 * bench.requested.len() as u64, blocks)
}

#[test]
fn a_coordinator_wastes_at_most_the_band_and_the_allowance_and_delays_withdrawals_by_one_block() {
    // The largest payout without payments and the least allowance, at the top of the band around 5 sat/vB.
    const MOST_EXTRA: u64 = (1_020 + 2_500) * 725 / 100;
    for each in [1, 20] {
        let (honest, _) = fees_for_a_block(each, &[]);
        for attack in [Attack::Pad, Attack::Underpay] {
            let (hostile, blocks) = fees_for_a_block(each, &[attack]);
            println!(
                "{each} a seal: {honest} sats when honest, {hostile} in {blocks} blocks with {attack:?}"
            );
            assert!(blocks <= 2 && hostile <= honest * 3 / 2 + blocks * MOST_EXTRA);
        }
    }
}

#[test]
fn members_that_take_turns_to_withhold_cannot_fail_a_round() {
    // Each signs until the fee counts on it. Together they have 48% of the weight.
    fn withholds(key: Key, nth: usize) -> bool {
        [1, 2, 3, 5].into_iter().take(nth).any(|rank| producer(rank).key() == key)
    }
    let mut bench = pools();
    bench.withholds = withholds;
    bench.stall_every_session();
    bench.save(&[50_000]);
    bench.run(SESSION_TIMEOUT.times(2));
    let scripts =
        bench.proposals.iter().filter(|it| matches!(it.terms.spend_path(), SpendPath::Script { .. }));
    assert_eq!((bench.mempool_len(), scripts.count()), (1, 2));
}

#[test]
fn a_coordinator_cannot_keep_a_signer_building_transactions() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.save(&[50_000]);
    let terms = Terms::Payout(PayoutTerms { spend_path: BY_SCRIPT, ..bench.payout_terms() });
    let draft = custody::testing::draft(bench.witness(), &bench.chain, terms).unwrap();
    let (proposal, judge) = (Message::Proposal(draft.proposal), device(7).key());
    bench.mine(1);
    bench.answers.clear();
    (0..1_000).for_each(|_| bench.post(device(3).key(), &[judge], &proposal));
    bench.run(Millis(50));
    let judged = bench.answers.iter().filter(|(_, answer)| *answer != Err(Refusal::Busy));
    assert_eq!(judged.count(), 200);

    bench.answers.clear();
    bench.save(&[50_000]);
    assert!(bench.answers.contains(&(judge, Ok(()))), "other coordinators are still served");
}

/// A recycle of `coins` whose first sweeper plays `attack`, up to the moment when the others have stepped in.
fn spoilt_recycle(coins: usize, attack: Attack, head_start: Millis) -> Bench {
    let mut bench = Bench::with_committee(&POOLS, &vec![COIN; coins], COIN, Params::default());
    bench.set_market(20);
    bench.elect();
    bench.run(Millis(50));
    compromise(&mut bench, [device(14)], &[attack]);
    bench.mute = devices(0..14);
    bench.mine(1);
    bench.run(head_start);
    assert!(bench.adversaries[&device(14).key()].scores()[&attack].succeeded > 0);
    bench.mute.clear();
    bench.adversaries.clear();
    bench.down = devices([14]);
    bench.run(Millis(8_000));
    bench
}

#[test]
fn sweeps_at_the_lowest_fee_do_not_keep_their_coins_waiting() {
    let mut bench = spoilt_recycle(300, Attack::UnderpaySweep, Millis(1_000));
    bench.mine(1);
    assert_eq!(bench.coins_at(0).len(), 0);
}

#[test]
fn sweeps_that_were_padded_until_basalt_would_not_mine_them_are_all_replaced_at_once() {
    let mut bench = spoilt_recycle(300, Attack::PadSweep, Millis(1_000));
    bench.mine(1);
    assert_eq!(bench.coins_at(0).len(), 0);
}
