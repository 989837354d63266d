//! The rule by which members vouch for rebooted devices, its bound on liars, and what breaks without each of its conditions.
//!
//! With `--nocapture` each test prints its state counts and counterexamples.

#![cfg(test)]

use model::vouching::Member::{Honest, Liar, Released};
use model::vouching::Promise::{GoesOn, NobodyStranded, NothingDenied, OneHistory, VouchCoversAll};
use model::vouching::{
    DeviceCondition, Devices, Member, MemberCondition, Members, Outcome, Promise, RivalRule, Rivals, Tree,
    Voting,
};

const ALL: [Promise; 4] = [OneHistory, NothingDenied, NobodyStranded, GoesOn];

#[track_caller]
fn expect(holds: bool, what: impl std::fmt::Debug, outcome: Outcome) {
    println!("{what:?}: {outcome}");
    assert_eq!(outcome.counterexample.is_none(), holds, "{what:?}");
}

fn members(set: &[Member]) -> Members {
    Members::of(set.to_vec())
}

fn three_members() -> Members {
    Members { tree: Tree::fork(), ..members(&[Honest(1); 3]) }
}

fn with_a_cold_start() -> Members {
    Members { cold_starts: 1, tree: Tree::fork(), ..members(&[Honest(2), Honest(1)]) }
}

fn with_two_sets() -> Members {
    Members { sets: vec![vec![Honest(1)], vec![Honest(2), Honest(1)]], ..three_members() }
}

fn with_a_lagging_server() -> Members {
    Members { has_deadline: true, server_may_lag: true, ..members(&[Honest(1); 3]) }
}

fn with_a_liar_after_the_deadline() -> Members {
    Members { has_deadline: true, ..members(&[Honest(3), Honest(2), Liar(1)]) }
}

#[test]
fn a_vouch_covers_every_block_that_may_be_final() {
    let mixed = Members { tree: Tree::fork(), ..members(&[Honest(2), Honest(2), Released(2)]) };
    for (name, members) in [
        ("three members", three_members()),
        ("cold starts", with_a_cold_start()),
        ("two sets", with_two_sets()),
        ("a lagging server", with_a_lagging_server()),
        ("a liar after the deadline", with_a_liar_after_the_deadline()),
        ("a third on 0.3.0", mixed),
    ] {
        expect(true, name, members.check(&[VouchCoversAll]));
    }
}

#[test]
fn each_condition_on_a_vouch_is_needed() {
    for (condition, members) in [
        (MemberCondition::RecordFirst, three_members()),
        (MemberCondition::AllTips, three_members()),
        (MemberCondition::LastSeal, three_members()),
        (MemberCondition::Doubt, with_a_cold_start()),
        (MemberCondition::ProvedYouth, with_a_cold_start()),
        (MemberCondition::FreshChallenge, three_members()),
        (MemberCondition::EverySet, with_two_sets()),
        (MemberCondition::MembersDeadline, with_a_lagging_server()),
        (MemberCondition::OwnDeadline, with_a_liar_after_the_deadline()),
    ] {
        expect(false, condition, Members { without: Some(condition), ..members }.check(&[VouchCoversAll]));
    }
}

/// Of a weight of 6, a seal needs 4.
#[test]
fn liars_mislead_a_device_exactly_if_they_fill_the_overlap_of_a_seal_and_a_vouch() {
    for needed in 2..=5 {
        let overlap = needed + 4 - 6;
        for liars in [overlap.max(1) - 1, overlap] {
            let members = Members { needed: (needed, 6), ..Members::equals(6, liars) };
            expect(liars < overlap, (needed, liars), members.check(&[VouchCoversAll]));
        }
    }
}

#[test]
fn a_lagging_server_hides_an_emergency_payout_from_less_than_two_thirds_or_with_one_liar() {
    let half = Members { needed: (1, 2), sets: vec![vec![Honest(1); 2]], ..with_a_lagging_server() };
    expect(false, "half", half.check(&[VouchCoversAll]));
    expect(
        false,
        "a liar",
        Members { server_may_lag: true, ..with_a_liar_after_the_deadline() }.check(&[VouchCoversAll]),
    );
}

#[test]
fn members_vouch_unless_over_a_third_are_cold_run_the_release_or_hold_rival_tips() {
    let on_one_chain = |set: &[Member]| Members { tree: Tree::of(&[0, 1]), ..members(set) };
    let three = || on_one_chain(&[Honest(1); 3]);
    for (holds, name, members) in [
        (true, "one cold", Members { cold_starts: 1, ..three() }),
        (true, "one on 0.3.0", on_one_chain(&[Honest(1), Honest(1), Released(1)])),
        (false, "two cold", Members { cold_starts: 2, ..three() }),
        (false, "two on 0.3.0", on_one_chain(&[Honest(1), Released(1), Released(1)])),
        (false, "rival tips", three_members()),
    ] {
        expect(holds, name, members.check(&[GoesOn]));
    }
}

/// As with 15, the devices outside the overlap of two seals are enough to be a cold one's witnesses.
fn four_devices() -> Devices {
    Devices::of((4, 3, 3))
}

fn with_an_election() -> Devices {
    Devices { has_election: true, ..Devices::of((3, 3, 2)) }
}

#[test]
fn any_power_cuts_and_restored_disks_lose_nothing_and_need_no_operator() {
    expect(true, "four devices", four_devices().check(&ALL));
}

#[test]
fn a_lost_seating_loses_nothing_and_needs_no_operator() {
    expect(true, "an election", with_an_election().check(&ALL));
}

#[test]
fn a_deadline_during_the_recovery_loses_nothing() {
    expect(true, "a deadline", Devices { has_deadline: true, ..Devices::of((3, 3, 2)) }.check(&ALL));
}

#[test]
fn devices_of_the_last_release_lose_nothing_and_need_operators_only_if_a_seal_needs_them() {
    let one = Devices { released: 1, tree: Tree::of(&[0, 1]), ..four_devices() };
    expect(true, "one on 0.3.0", one.check(&ALL));
    let two = Devices { released: 2, ..four_devices() };
    expect(true, "two on 0.3.0", two.check(&[OneHistory, NothingDenied, NobodyStranded]));
    expect(false, "two on 0.3.0 go on", two.check(&[GoesOn]));
}

#[test]
fn voting_under_the_usual_numbers_makes_two_histories_final_with_no_liar() {
    for voting in [Voting::AlongTheBlock, Voting::AboveTheBlock] {
        expect(false, voting, Devices { voting, ..four_devices() }.check(&[OneHistory]));
    }
}

#[test]
fn each_condition_on_a_device_is_needed() {
    let among_liars = Devices { members_lie: true, restores: Some(0), ..four_devices() };
    for (condition, devices, promise) in [
        (DeviceCondition::Vouch, four_devices(), OneHistory),
        (DeviceCondition::OwnDisk, among_liars, OneHistory),
        (DeviceCondition::FloorOnDisk, among_liars, OneHistory),
        (DeviceCondition::OneMoment, four_devices(), OneHistory),
        (DeviceCondition::NoUsualVotes, four_devices(), OneHistory),
        (DeviceCondition::NoWitness, four_devices(), OneHistory),
        (DeviceCondition::NoWord, four_devices(), NothingDenied),
        (DeviceCondition::NoRivalPayout, Devices { has_deadline: true, ..four_devices() }, OneHistory),
        (DeviceCondition::HighestNumber, four_devices(), GoesOn),
        (DeviceCondition::Seating, with_an_election(), OneHistory),
        (
            DeviceCondition::StrictlyAbove,
            Devices { tree: Tree::of(&[0, 1, 2]), ..four_devices() },
            NobodyStranded,
        ),
        (DeviceCondition::WarmJoin, four_devices(), GoesOn),
    ] {
        expect(false, condition, Devices { without: Some(condition), ..devices }.check(&[promise]));
    }
}

/// Two seals of four devices share two.
#[test]
fn lying_members_do_harm_only_if_lying_and_restored_devices_fill_the_overlap_of_two_seals() {
    for (liars, restores) in [(0, 1), (1, 0), (0, 2), (1, 1)] {
        let devices = Devices {
            members_lie: true,
            liars,
            restores: Some(restores),
            tree: Tree::rivals(),
            ..four_devices()
        };
        expect(liars + usize::from(restores) < 2, (liars, restores), devices.check(&[OneHistory]));
    }
}

#[test]
fn no_rule_against_rivals_both_stops_hostile_devices_and_heals_every_split() {
    let rivals = |rule, may_be_away| Rivals { weights: vec![2, 2, 1, 1], unbound: 0, may_be_away, rule };
    for (rule, stops_them, heals_with_all, heals_with_a_majority) in [
        (RivalRule::Always, false, true, true),
        (RivalRule::Never, true, false, false),
        (RivalRule::OnceRenounced, true, true, false),
    ] {
        expect(stops_them, (rule, "hostile devices"), rivals(rule, false).check(&[OneHistory]));
        expect(heals_with_all, (rule, "all are there"), rivals(rule, false).check(&[GoesOn]));
        expect(heals_with_a_majority, (rule, "one is away"), rivals(rule, true).check(&[GoesOn]));
    }
    let one_liar = Rivals { weights: vec![1; 4], unbound: 1, ..rivals(RivalRule::OnceRenounced, false) };
    expect(false, "one liar", one_liar.check(&[OneHistory]));
}

/// The models take these rules of the real chain for granted.
#[test]
fn a_chain_takes_a_seal_with_the_highest_number_and_then_none_of_an_earlier_block() {
    let network = chain::testing::Network::default();
    let mut chain = network.chain();
    let blocks = network.grow(&mut chain, [0; 20]);
    let seal = |chain: &chain::Chain, place: usize, number| {
        let statement = chain::Statement {
            number: primitives::SealNumber(number),
            ..network.statement(chain, blocks[place].id())
        };
        network.commit(statement.clone(), network.attest(&statement, [0, 1]))
    };
    let (hidden, too_high, recovery) = (seal(&chain, 2, 3), seal(&chain, 4, 6), seal(&chain, 4, 5));

    assert!(chain.add_seal(too_high).is_err());
    chain.add_seal(recovery).unwrap();
    assert!(chain.add_seal(hidden).is_err());
    chain.add_seal(seal(&chain, 5, 6)).unwrap();
}
