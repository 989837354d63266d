//! Signing with aggregated keys uses no nonce twice, whatever happens between the two rounds. The bench watches every nonce.

use attacks::Attack;
use chain::Params;
use chain::testing::{device, producer};
use cosign::protocol::message::{Message, SessionProposal};
use policy::tx::proposal::{Proposal, Terms};
use policy::tx::refusal::Refusal;
use primitives::{Key, Millis};
use store::MemoryStore;
use vault::musig::AggregateNonce;
use vault::{SpendPath, Tier};

use crate::bench::{Bench, COIN, devices, members};
use crate::hostile::{POOLS, compromise};
use crate::recycling::finish;

fn is_second_round(_: Key, message: &Message) -> bool {
    matches!(message, Message::SessionProposal(_))
}

/// A recycle whose one sweep has been through the first round, and whose second round has not been delivered.
fn between_the_rounds() -> Bench {
    let mut bench = Bench::new(&[COIN; 40]);
    bench.elect();
    bench.run(Millis(50));
    bench.intercepts = Box::new(is_second_round);
    bench.mine(1);
    bench.run(Millis(600));
    assert_eq!((bench.intercepted.len(), bench.mempool_len()), (1, 0));
    bench.intercepts = Box::new(|_, _| false);
    bench.answers.clear();
    bench
}

fn release(bench: &mut Bench) {
    for (from, to, message) in bench.intercepted.clone() {
        bench.post(from, &to, &message);
    }
    bench.run(Millis(50));
}

fn assert_the_recycle_ends(bench: &mut Bench) {
    bench.run(Millis(3_000));
    finish(bench);
    assert_eq!(bench.coins_at(0), [0; 0]);
}

fn answers_of(bench: &Bench, signer: Key) -> Vec<Result<(), Refusal>> {
    bench.answers.iter().filter(|(from, _)| *from == signer).map(|(_, answer)| *answer).collect()
}

#[test]
fn each_outage_is_met_with_the_cheapest_spend_path_that_is_left() {
    let is_key_path = (|spend_path| spend_path == SpendPath::KeyPath) as fn(SpendPath) -> bool;
    let cases = [
        (devices([]), is_key_path),
        (&devices(11..14) | &members([2, 3]), is_key_path),
        (devices([3]), |spend_path| matches!(spend_path, SpendPath::OneKey(_))),
        (&devices([1, 4, 6, 9]) | &members([0]), |spend_path| {
            matches!(spend_path, SpendPath::TwoKeys { .. })
        }),
    ];
    for (down, is_expected) in cases {
        let mut bench = Bench::new(&[COIN; 300]);
        bench.down = down;
        bench.save(&[50_000]);
        bench.hand_over();
        finish(&mut bench);
        assert_eq!((bench.paid(), bench.coins_at(0)), (bench.requested.clone(), vec![]));
        let spend_paths: Vec<_> = bench.signed.iter().map(|tx| bench.spend_path_of(0, tx)).collect();
        assert!(spend_paths.len() >= 3 && spend_paths.iter().copied().all(is_expected), "{spend_paths:?}");
    }
}

#[test]
fn a_payout_takes_one_round_trip_because_its_nonces_were_sent_ahead() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.run(Millis(200));
    bench.intercepts = Box::new(|_, message| matches!(message, Message::NonceRequest(_)));
    bench.save(&[50_000]);
    assert_eq!(bench.spend_path_of(0, &bench.signed[0]), SpendPath::KeyPath);
}

#[test]
fn the_replacement_of_a_payout_with_as_many_inputs_as_a_handover_takes_one_round_trip() {
    let mut bench = Bench::new(&[COIN; 60]);
    bench.save(&[45 * COIN]);
    bench.run(Millis(200));
    bench.intercepts = Box::new(|_, message| matches!(message, Message::NonceRequest(_)));
    bench.save(&[50_000; 20]);
    let [_, replacement] = &bench.signed[..] else { panic!("{} were signed", bench.signed.len()) };
    assert!(replacement.input.len() > 40);
    assert_eq!(bench.spend_path_of(0, replacement), SpendPath::KeyPath);
}

#[test]
fn the_next_nonces_are_asked_for_before_the_payout_is_signed() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.run(Millis(200));
    bench.intercepts = Box::new(|_, it| matches!(it, Message::NonceRequest(_) | Message::SessionProposal(_)));
    bench.save(&[50_000]);
    assert!(matches!(
        bench.intercepted[..],
        [(_, _, Message::NonceRequest(_)), (_, _, Message::SessionProposal(_))]
    ));
}

#[test]
fn after_a_quick_payout_the_next_is_proposed_alone_and_the_rest_follows_even_if_it_stalls() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.save(&[50_000]);
    bench.run(Millis(600));
    bench.intercepts = Box::new(|from, _| from == device(0).key());
    bench.save(&[50_000]);
    assert!(matches!(bench.intercepted[..], [(_, _, Message::SessionProposal(_))]));

    bench.run(Millis(100));
    assert!(matches!(
        bench.intercepted[1..],
        [(_, _, Message::NonceRequest(_)), (_, _, Message::Report(report))] if report.signing == Some(1)
    ));
}

#[test]
fn a_withdrawal_that_needs_more_inputs_than_the_script_has_room_for_is_paid_in_one_block() {
    let mut bench = Bench::new(&[COIN; 600]);
    bench.save(&[500 * COIN]);
    bench.mine(1);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn a_signer_that_is_killed_or_wiped_between_the_rounds_has_forgotten_its_nonces() {
    for is_wiped in [false, true] {
        let (mut bench, victim) = (between_the_rounds(), device(3).key());
        let disk = if is_wiped { MemoryStore::shared() } else { bench.stores[&victim].after_crash() };
        bench.restart(device(3), disk);
        bench.run(Millis(200));
        release(&mut bench);
        assert_eq!(answers_of(&bench, victim), [Err(Refusal::UnknownNonces)]);
        assert_the_recycle_ends(&mut bench);
    }
}

#[test]
fn a_coordinator_that_is_killed_between_the_rounds_starts_again() {
    let mut bench = between_the_rounds();
    bench.restart(device(14), MemoryStore::shared());
    release(&mut bench);
    assert_the_recycle_ends(&mut bench);
}

#[test]
fn a_signer_that_is_paused_between_the_rounds_is_left_out_and_then_finds_its_nonces_expired() {
    let (mut bench, victim) = (between_the_rounds(), producer(0).key());
    bench.hung.insert(victim);
    release(&mut bench);
    bench.run(Millis(3_000));
    assert_eq!(bench.mempool_len(), 1);

    bench.run(Millis(60_000));
    bench.hung.clear();
    release(&mut bench);
    assert_eq!(answers_of(&bench, victim), [Err(Refusal::UnknownNonces)]);
    assert_the_recycle_ends(&mut bench);
}

#[test]
fn a_twin_that_is_started_between_the_rounds_does_not_sign_and_spoils_nothing() {
    let mut bench = between_the_rounds();
    bench.add_twin(device(3));
    bench.run(Millis(200));
    release(&mut bench);
    assert_eq!(answers_of(&bench, device(3).key()), [Err(Refusal::UnknownNonces), Ok(())]);
    assert_eq!(bench.spend_path_of(0, bench.signed.last().unwrap()), SpendPath::KeyPath);
    assert_eq!(bench.mempool_len(), 1);
}

#[test]
fn twins_that_both_send_nonces_cost_nothing() {
    let mut bench = Bench::new(&[COIN; 300]);
    [device(3), producer(0)].into_iter().for_each(|secret| bench.add_twin(secret));
    bench.save(&[50_000]);
    bench.hand_over();
    assert_eq!(finish(&mut bench), 1);
    assert!(bench.signed.iter().all(|tx| bench.spend_path_of(0, tx) == SpendPath::KeyPath));
}

#[test]
fn a_second_round_that_is_replayed_is_signed_once() {
    let mut bench = between_the_rounds();
    bench.intercepted.push(bench.intercepted[0].clone());
    release(&mut bench);
    assert_eq!(answers_of(&bench, device(3).key()), [Err(Refusal::UnknownNonces), Ok(())]);
    assert_eq!(bench.mempool_len(), 1);
}

#[test]
fn a_hostile_coordinator_gets_one_signature_for_each_nonce() {
    let mut bench = Bench::new(&[COIN; 5]);
    compromise(&mut bench, [device(0)], &[Attack::ReuseNonces]);
    bench.save(&[50_000]);
    let score = &bench.adversaries[&device(0).key()].scores()[&Attack::ReuseNonces];
    assert!(score.succeeded == 1 && score.was_refused(Refusal::UnknownNonces), "{score:?}");
}

#[test]
fn old_messages_of_sessions_in_any_order_change_nothing() {
    let mut bench = Bench::new(&[COIN; 600]);
    bench.intercepts =
        Box::new(|_, message| !matches!(message, Message::Proposal(_) | Message::Answer { .. }));
    bench.elect();
    for step in 0..24 {
        if step % 6 == 5 {
            bench.mine(1);
            bench.save(&[50_000]);
        }
        // Each new message arrives among recent ones, and the later before the earlier.
        let recent = bench.intercepted.iter().rev().take(150).cloned().collect::<Vec<_>>();
        let once = |(_, _, message): &&(_, _, Message)| {
            !matches!(message, Message::NonceRequest(_)) || step % 3 == 0
        };
        recent.iter().filter(once).for_each(|(from, to, message)| bench.post(*from, to, message));
        bench.run(Millis(100));
    }
    assert!(bench.nonces.uses() > 0);
    bench.intercepts = Box::new(|_, _| false);
    assert_the_recycle_ends(&mut bench);
    assert_eq!(bench.paid(), bench.requested);
}

/// A coordinator, a signer, and a sweep by the key path that the signer would sign.
struct ByHand {
    bench: Bench,
    coordinator: Key,
    signer: Key,
    honest: Proposal,
}

impl ByHand {
    fn new() -> Self {
        let mut bench = between_the_rounds();
        let Some((_, _, Message::SessionProposal(held))) = bench.intercepted.pop() else { unreachable!() };
        bench.mute = devices(0..15);
        Self { bench, coordinator: device(1).key(), signer: device(7).key(), honest: held.proposal }
    }

    fn second_round(&mut self) -> SessionProposal {
        self.bench.second_round(self.coordinator, self.signer, &self.honest)
    }

    fn send(&mut self, from: Key, message: &Message) -> Vec<Result<(), Refusal>> {
        self.bench.answers.clear();
        self.bench.post(from, &[self.signer], message);
        self.bench.run(Millis(50));
        answers_of(&self.bench, self.signer)
    }

    fn bent(&mut self, bend: impl FnOnce(&mut SessionProposal)) -> Vec<Result<(), Refusal>> {
        let mut message = self.second_round();
        bend(&mut message);
        self.send(self.coordinator, &Message::SessionProposal(message))
    }
}

fn set_spend_path(message: &mut SessionProposal, spend_path: SpendPath) {
    let Terms::Sweep(terms) = &mut message.proposal.terms else { unreachable!() };
    terms.spend_path = spend_path;
}

#[test]
fn a_second_round_that_does_not_fit_its_nonces_or_its_spend_path_is_not_signed() {
    let mut case = ByHand::new();
    assert_eq!(case.bent(|_| {}), [Ok(())]);
    assert_eq!(case.bent(|it| it.sums.truncate(1)), [Err(Refusal::UnknownNonces)]);
    assert_eq!(case.bent(|it| it.nonces.clear()), [Err(Refusal::UnknownNonces)]);
    assert_eq!(case.bent(|it| it.sums[3] = AggregateNonce([0xff; 66])), []);
    for spend_path in [
        SpendPath::OneKey(u16::MAX),
        SpendPath::TwoKeys { devices: 1_365, members: 0 },
        SpendPath::Script { tier: Tier::Normal, members: 2 },
    ] {
        assert_eq!(case.bent(|it| set_spend_path(it, spend_path)), [Err(Refusal::ImpossibleWitness)]);
    }
    let too_few = case.bench.first_round(case.coordinator, case.signer, 2).unwrap();
    assert_eq!(case.bent(|it| it.nonces = vec![too_few.id()]), [Err(Refusal::UnknownNonces)]);
    let in_one_round = Message::Proposal(case.honest.clone());
    assert_eq!(case.send(case.coordinator, &in_one_round), [Err(Refusal::ImpossibleWitness)]);

    case.signer = device(12).key();
    assert_eq!(case.bent(|_| {}), [Err(Refusal::UnknownNonces)], "the key path does not have this device");
}

#[test]
fn nonces_are_for_the_coordinator_that_asked_and_only_devices_get_any() {
    let mut case = ByHand::new();
    let message = Message::SessionProposal(case.second_round());
    assert_eq!(case.send(device(2).key(), &message), [Err(Refusal::UnknownNonces)]);
    assert_eq!(case.send(case.coordinator, &message), [Ok(())]);
    assert_eq!(case.bench.first_round(producer(0).key(), case.signer, 1), None);
}

#[test]
fn a_coordinator_that_hoards_nonces_loses_its_own_oldest_and_is_then_made_to_wait() {
    for (sessions, nonces_each) in [(32, 1), (2, 2_048)] {
        let mut case = ByHand::new();
        let (hoarder, other) = (case.coordinator, device(2).key());
        let oldest = Message::SessionProposal(case.second_round());
        let of_other = Message::SessionProposal(case.bench.second_round(other, case.signer, &case.honest));
        (0..sessions).for_each(|_| drop(case.bench.first_round(hoarder, case.signer, nonces_each).unwrap()));
        assert_eq!(case.send(hoarder, &oldest), [Err(Refusal::UnknownNonces)]);
        assert_eq!(case.send(other, &of_other), [Ok(())]);
    }
    let ByHand { mut bench, coordinator, signer, .. } = ByHand::new();
    assert_eq!(bench.first_round(coordinator, signer, 2_049), None);
    assert_eq!((0..100).map_while(|_| bench.first_round(coordinator, signer, 2_048)).count(), 16);
}

#[test]
fn the_policy_is_applied_in_the_second_round_whatever_held_in_the_first() {
    let mut case = ByHand::new();
    let message = Message::SessionProposal(case.second_round());
    case.bench.mine(1);
    assert_eq!(case.send(case.coordinator, &message), [Err(Refusal::BehindOnBasalt)]);
}

#[test]
fn a_signer_that_stops_being_ready_while_a_worker_signs_sends_nothing() {
    let mut case = ByHand::new();
    let message = Message::SessionProposal(case.second_round());
    let used = case.bench.nonces.uses();
    case.bench.unready_after_work = Some(case.signer);
    assert_eq!(case.send(case.coordinator, &message), []);
    assert_eq!(case.bench.nonces.uses(), used + 1);
}

/// A withdrawal is saved, and the vault's coins pay for inputs by the key path but not by the script.
fn with_coins_too_small_for_the_script(prepare: impl FnOnce(&mut Bench)) -> Bench {
    let mut bench = Bench::with_committee(&POOLS, &[3_000; 1_000], 1_000_000, Params::default());
    prepare(&mut bench);
    bench.save(&[20_000]);
    bench
}

#[test]
fn a_withdrawal_that_only_aggregated_keys_can_fund_is_paid_in_the_next_block() {
    let mut bench = with_coins_too_small_for_the_script(|_| {});
    bench.run(Millis(500));
    bench.mine(1);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn a_session_that_runs_alone_is_tried_again_without_the_signer_that_spoiled_it() {
    let mut bench = with_coins_too_small_for_the_script(|bench| bench.hung = members([19]));
    bench.run(Millis(6_000));
    bench.mine(1);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn those_who_sign_with_two_keys_are_not_shown_as_withholding() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.down = &devices([1, 4, 6, 9]) | &members([0]);
    bench.save(&[50_000]);
    bench.run(Millis(5_000));

    assert!(matches!(bench.spend_path_of(0, bench.signed.last().unwrap()), SpendPath::TwoKeys { .. }));
    let answers = Vec::from_iter(bench.nodes[&device(0).key()].coordination().last_answers(bench.now));
    assert!(answers.len() > 11 && answers.iter().all(|it| !it.withholds), "{answers:?}");
}

#[test]
fn a_member_that_was_late_once_is_asked_again_if_no_aggregate_key_does_without_it() {
    let mut bench = Bench::with_committee(&POOLS, &[COIN; 400], COIN, Params::default());
    bench.down = members([1, 3, 5, 7, 8, 10]);
    bench.elect();
    bench.run(Millis(50));
    bench.hung = members([4]);
    bench.mine(1);
    bench.run(Millis(1_000));
    bench.hung.clear();
    bench.run(Millis(4_000));
    let sweeps = Vec::from_iter(bench.signed.iter().skip(1).map(|tx| bench.spend_path_of(0, tx)));
    let by_script = sweeps.iter().filter(|it| matches!(it, SpendPath::Script { .. })).count();
    assert_eq!((sweeps.len(), by_script), (4, 1), "{sweeps:?}");
}
