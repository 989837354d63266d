//! How a cold device becomes warm, and what it may sign on the way.

use std::sync::Arc;

use chain::testing::{Network, Setup, device, federation};
use primitives::{BasaltHeight, Digest, Millis, SealNumber};
use signer::{
    Act, Assurance, Awaited, Choice, Frontier, LEASE, Phase, Remedy, Signer, Testimony, Unconfirmable, Wait,
};

use crate::bench::{Bench, CHALLENGE, PAYOUT, pledge};

#[test]
fn five_witnesses_let_it_take_part_and_eight_that_were_asked_a_lease_later_make_it_warm() {
    let mut bench = Bench::cold();
    assert!(!bench.hear(1..=4, &bench.witness()).may_have_signed);
    assert_eq!(
        (bench.permits(Act::TakePart), bench.word()),
        (Err(Wait::Witnesses { heard: 4, needed: 8 }), None)
    );
    assert!(bench.hear([5], &bench.witness()).may_have_signed);
    assert_eq!((bench.permits(Act::TakePart), bench.word()), (Ok(()), Some(Assurance::Seals)));

    bench.now = LEASE + Millis(79);
    assert!(bench.hear(1..=14, &bench.witness()).is_cold);
    bench.now = LEASE + Millis(80);
    assert!(bench.hear(1..=7, &bench.witness()).is_cold);
    assert!(!bench.hear([8], &bench.witness()).is_asking);
    assert!(!bench.restart().is_cold);
}

#[test]
fn a_device_is_no_witness_if_it_is_cold_or_ahead_or_was_asked_long_ago_or_cannot_prove_its_lock() {
    let mut bench = Bench::cold();
    let (mut unattested, mut forged) = (bench.lock(0), bench.lock(0));
    Arc::make_mut(&mut unattested).candidate.attestations.clear();
    Arc::make_mut(&mut forged).polka.round = 1;
    bench.hear(1..=4, &bench.witness());
    for testimony in [
        Testimony { is_warm: false, ..bench.witness() },
        Testimony { basalt: BasaltHeight(1), ..bench.witness() },
        Testimony { seal: (bench.chain.office().epoch(), SealNumber(1)), ..bench.witness() },
        Testimony { lock: Some(unattested), ..bench.witness() },
        Testimony { lock: Some(forged), ..bench.witness() },
    ] {
        assert!(bench.hear([5, 5], &testimony).is_absent, "{testimony:?}");
    }
    bench.outwait_old_words();
    assert!(bench.hear([5], &bench.witness()).is_absent);
}

#[test]
fn a_witness_that_has_proved_one_lock_must_prove_the_next() {
    let mut bench = Bench::cold();
    let mut lock = bench.lock(0);
    bench.hear(1..=4, &Testimony { lock: Some(lock.clone()), ..bench.witness() });
    Arc::make_mut(&mut lock).polka.round = 1;
    bench.hear([4], &Testimony { lock: Some(lock), ..bench.witness() });

    assert!(bench.hear([5], &bench.witness()).is_absent);
}

#[test]
fn a_witness_stops_counting_if_the_block_of_its_lock_is_lost_unless_that_seal_is_decided() {
    for is_decided in [false, true] {
        let mut bench = Bench::cold();
        bench.network.grow(&mut bench.chain, [0; 12]);
        let lock = Some(bench.lock(0));
        bench.hear(1..=4, &Testimony { lock, ..bench.witness() });
        bench.chain = bench.network.chain();
        if is_decided {
            bench.seal();
        }

        assert_eq!(bench.hear([5], &bench.witness()).is_absent, !is_decided);
    }
}

#[test]
fn it_waits_for_the_end_of_the_open_round_and_takes_on_its_lock() {
    let mut bench = Bench::cold();
    let lock = bench.lock(2);
    bench.outwait_old_words();
    bench.hear(1..=8, &bench.voter(2, Phase::Prevote));
    bench.hear(1..=4, &bench.voter(3, Phase::Prevote));
    assert_eq!(bench.permits(Act::GiveWord), Err(Wait::Rounds));

    let standing =
        bench.hear([8], &Testimony { lock: Some(lock.clone()), ..bench.voter(2, Phase::Precommit) });
    assert!(standing.has_new_votes && !standing.is_cold);
    bench.restart();
    let testimony = bench.signer.testify(&bench.chain);
    assert_eq!((testimony.lock, testimony.voted), (Some(lock.clone()), Some((2, Phase::Precommit))));
    assert_eq!(testimony.frontier, Some(Frontier { number: SealNumber(1), round: Some(3) }));
    assert!(testimony.may_be_a_seal_ahead);

    // It may have been one round ahead, or one seal.
    let id = lock.candidate.statement.id();
    let prevote = |round| bench.signer.vote(&bench.chain, round, Choice::Prevote(id)).unwrap().statement;
    assert_eq!([3, 4].map(prevote), [None, Some(id)]);
    assert_eq!(
        [0, 1].map(|round| bench.permits(Act::Vote(SealNumber(2), round))),
        [Err(Wait::Rounds), Ok(())]
    );
    assert_eq!(bench.permits(Act::Vote(SealNumber(3), 0)), Ok(()));
}

#[test]
fn it_proposes_in_no_round_in_which_it_may_have_proposed_before() {
    let mut bench = Bench::cold();
    let candidate = bench.lock(0).candidate.clone();
    let proposes =
        |bench: &Bench, round| bench.signer.propose(&bench.chain, round, candidate.clone(), None).is_some();
    assert!(bench.hear(1..=8, &bench.voter(0, Phase::Precommit)).may_have_signed && !proposes(&bench, 0));

    bench.outwait_old_words();
    bench.hear(1..=8, &bench.voter(0, Phase::Precommit));
    assert_eq!([0, 1, 2].map(|round| proposes(&bench, round)), [false, false, true]);
}

#[test]
fn a_new_device_does_not_count_among_the_warm_ones_that_spare_its_operator() {
    let mut bench = Bench::cold();
    bench.network.replace_device(&mut bench.chain, 3, 20);
    bench.outwait_old_words();
    bench.hear([1, 2, 20, 4, 5, 6, 7, 8], &bench.witness());
    assert!(bench.signer.absence(&bench.chain, bench.now).unwrap().needs_operator);
}

#[test]
fn devices_that_claim_a_late_round_hold_it_up_only_until_five_others_answer() {
    let mut bench = Bench::cold();
    bench.outwait_old_words();
    bench.hear(1..=4, &bench.voter(u32::MAX, Phase::Prevote));
    assert!(bench.hear(5..=8, &bench.witness()).is_cold);
    bench.hear([9], &bench.witness());
    assert_eq!(bench.permits(Act::Vote(SealNumber(1), 1)), Ok(()));
}

#[test]
fn the_seal_of_that_round_ends_the_wait_too() {
    let mut bench = Bench::cold();
    bench.outwait_old_words();
    assert!(bench.hear(1..=8, &bench.voter(0, Phase::Prevote)).is_cold);
    bench.seal();
    assert!(!bench.step().is_cold);
}

#[test]
fn beside_a_witness_that_may_be_a_seal_ahead_it_helps_to_decide_only_the_open_seal() {
    let mut bench = Bench::cold();
    let lock = Some(bench.lock(0));
    bench.outwait_old_words();
    bench.hear(1..=4, &bench.voter(0, Phase::Precommit));
    let ahead = Testimony { may_be_a_seal_ahead: true, lock, ..bench.voter(0, Phase::Precommit) };
    assert!(bench.hear(5..=8, &ahead).is_cold);
    let may_vote = |(number, round)| bench.permits(Act::Vote(SealNumber(number), round)).is_ok();
    assert_eq!([(1, 1), (1, 2), (2, 2)].map(may_vote), [false, true, false]);

    bench.seal();
    assert!(bench.step().is_cold && !bench.hear(1..=8, &bench.voter(0, Phase::Precommit)).is_cold);
}

#[test]
fn it_helps_with_the_next_seal_too_if_they_still_may_be_ahead() {
    let mut bench = Bench::cold();
    bench.outwait_old_words();
    for number in [1, 2].map(SealNumber) {
        let lock = Some(bench.lock(0));
        bench.hear(1..=8, &Testimony { may_be_a_seal_ahead: true, lock, ..bench.witness() });
        assert_eq!([0, 1].map(|round| bench.permits(Act::Vote(number, round)).is_ok()), [false, true]);
        bench.seal();
    }
}

#[test]
fn five_witnesses_that_have_ended_the_round_with_no_lock_show_that_nobody_was_a_seal_ahead() {
    let mut bench = Bench::cold();
    bench.outwait_old_words();
    assert!(
        !bench
            .hear(1..=8, &Testimony { may_be_a_seal_ahead: true, ..bench.voter(1, Phase::Precommit) })
            .is_cold
    );
}

#[test]
fn a_reboot_in_a_late_round_costs_only_the_first_round_of_the_next_seal() {
    for may_be_a_seal_ahead in [false, true] {
        let mut bench = Bench::cold();
        bench.outwait_old_words();
        bench.hear(1..=8, &Testimony { may_be_a_seal_ahead, ..bench.voter(500, Phase::Precommit) });
        assert_eq!(bench.permits(Act::Vote(SealNumber(2), 1)), Ok(()));
    }
}

#[test]
fn beside_a_lock_it_waits_until_five_witnesses_abstain_in_both_seals() {
    let (mut bench, mut witness) = (Bench::cold(), Bench::warm());
    let lock = bench.lock(0);
    witness.lock(0);
    witness.signer.vote(&witness.chain, 0, Choice::Precommit(lock.clone())).unwrap();
    let round = |round| Frontier { number: SealNumber(1), round: Some(round) };
    let rebooted = Testimony {
        may_be_a_seal_ahead: true,
        rounds_ahead: 1,
        frontier: Some(round(2)),
        lock: Some(lock),
        ..bench.witness()
    };
    bench.outwait_old_words();
    bench.hear(1..=4, &rebooted);
    let standing = bench.hear(5..=8, &witness.signer.testify(&witness.chain));
    let awaited = Awaited { open: round(2), ahead: Some(1) };
    assert_eq!((standing.is_cold, standing.awaited), (true, Some(awaited)));

    witness.signer.abstain(&witness.chain, awaited);
    assert!(witness.signer.must_commit());
    witness.step();
    witness.restart();
    assert!(!bench.hear([5], &witness.signer.testify(&witness.chain)).is_asking);
    assert!(bench.signer.votes().unwrap().lock.is_some());
    let first_rounds = |bench: &Bench| {
        [1, 2]
            .map(|number| (0..).find(|&it| bench.permits(Act::Vote(SealNumber(number), it)).is_ok()).unwrap())
    };
    assert_eq!([&witness, &bench].map(first_rounds), [[3, 2], [4, 3]]);
}

#[test]
fn a_witness_that_lacks_the_last_seal_may_have_voted_on_the_open_one() {
    let mut bench = Bench::cold();
    let frontier = Some(Frontier { number: SealNumber(1), round: Some(3) });
    let lagging = Testimony { may_be_a_seal_ahead: true, rounds_ahead: 2, frontier, ..bench.witness() };
    bench.seal();
    bench.outwait_old_words();
    bench.hear(1..=4, &lagging);
    bench.hear(5..=8, &bench.witness());
    assert_eq!(bench.permits(Act::Vote(SealNumber(2), 1)), Err(Wait::Rounds));
}

#[test]
fn a_hostile_device_can_make_a_witness_give_up_only_64_rounds_of_a_seal() {
    let bench = Bench::warm();
    let ask = |round| {
        bench.signer.abstain(
            &bench.chain,
            Awaited { open: Frontier { number: SealNumber(1), round: Some(round) }, ahead: Some(round) },
        )
    };
    ask(u32::MAX);
    let has_a_say = |round| {
        ask(round);
        let has_a_say = bench.permits(Act::Vote(SealNumber(1), round)).is_ok();
        bench.signer.vote(&bench.chain, round, Choice::Nil(Phase::Precommit)).unwrap();
        has_a_say
    };
    assert_eq!((0..100).position(has_a_say), Some(65));
    assert_eq!(bench.permits(Act::Vote(SealNumber(2), 65)), Ok(()));
}

#[test]
fn a_warm_device_pledges_only_once_eight_have_stated_the_deadline_in_one_roll_call() {
    let mut bench = Bench::warm();
    assert!(!bench.step().needs_roll_call);
    bench.pass_deadline();
    let late = Vec::from_iter((0..8).map(|seat| bench.word_of(seat, bench.basalt.height)));
    for eighth in [late[0], bench.word_of(7, BasaltHeight(bench.basalt.height.0 - 1))] {
        bench.signer.hear_words(&bench.chain, CHALLENGE, &[&late[..7], &[eighth]].concat());
    }
    bench.signer.hear_words(&bench.chain, Digest([2; 32]), &late);
    assert!(bench.step().needs_roll_call && bench.permits(pledge()) == Err(Wait::Deadline));

    bench.signer.hear_words(&bench.chain, CHALLENGE, &late);
    assert!(!bench.step().needs_roll_call && bench.permits(pledge()).is_ok());
}

#[test]
fn after_the_deadline_a_cold_device_states_its_height_and_signs_only_what_five_witnesses_have() {
    let mut bench = Bench::cold();
    bench.pass_deadline();
    bench.outwait_old_words();
    assert_eq!(bench.word(), Some(Assurance::BasaltHeight));
    bench.hear(1..=14, &Testimony { signed: vec![[8; 32]], ..bench.witness() });
    let signer = Testimony { signed: vec![PAYOUT], ..bench.witness() };
    bench.hear(1..=4, &signer);
    assert_eq!(bench.permits(pledge()), Err(Wait::BuriedPayout));
    assert!(bench.hear([5], &signer).is_cold);
    assert_eq!(bench.permits(pledge()), Ok(()));
}

/// After the deadline, five witnesses have spoken and the second block has the stamp.
fn stamped() -> (Bench, Vec<primitives::BlockId>) {
    let mut bench = Bench::cold();
    bench.hear(1..=5, &bench.voter(0, Phase::Prevote));
    assert!(bench.signer.stamp(&bench.chain).is_none());
    bench.pass_deadline();
    bench.step();
    let mut blocks = bench.network.grow(&mut bench.chain, [0]);
    bench.chain.submit(bench.signer.stamp(&bench.chain).unwrap()).unwrap();
    blocks.extend(bench.network.grow(&mut bench.chain, [0; 12]));
    assert!(bench.step().stamped == Some(blocks[1].id()) && bench.signer.stamp(&bench.chain).is_none());
    bench.outwait_old_words();
    (bench, blocks.iter().map(chain::Block::id).collect())
}

#[test]
fn it_becomes_warm_once_its_stamp_is_sealed_and_eight_have_spoken() {
    let (mut bench, blocks) = stamped();
    for (block, is_cold) in [(blocks[0], true), (blocks[1], false)] {
        bench.chain.add_seal(bench.network.seal(&bench.chain, block)).unwrap();
        assert_eq!(bench.hear(1..=8, &bench.witness()).is_cold, is_cold);
    }
}

#[test]
fn or_once_a_payout_from_its_stamp_is_buried_but_it_votes_only_beyond_its_frontier() {
    let (mut bench, blocks) = stamped();
    for (paid_from, settled, is_cold) in [(0, 0, true), (1, 0, true), (1, 1, false)] {
        bench.basalt.paid_from = Some(blocks[paid_from]);
        bench.chain.settle(blocks[settled]).unwrap();
        assert_eq!(bench.hear(1..=5, &bench.voter(0, Phase::Prevote)).is_cold, is_cold);
    }
    let vote = Act::Vote(SealNumber(1), 2);
    assert!(bench.restart().is_asking && bench.permits(vote) == Err(Wait::Rounds));
    assert!(!bench.hear(1..=5, &bench.voter(0, Phase::Precommit)).is_asking && bench.permits(vote).is_ok());
}

#[test]
fn it_keeps_the_frontier_of_witnesses_that_are_gone_before_that_burial_and_asks_for_the_override_if_it_has_none()
 {
    for phase in [Phase::Precommit, Phase::Prevote] {
        let (mut bench, blocks) = stamped();
        bench.hear(1..=5, &bench.voter(0, phase));
        bench.now += Millis(60_000);
        bench.basalt.paid_from = Some(blocks[1]);
        bench.chain.settle(blocks[1]).unwrap();
        for (others, is_quorum) in [(9, false), (10, true)] {
            assert!(!bench.hear(1..=others, &Testimony { frontier: None, ..bench.witness() }).is_cold);
            let asks =
                bench.signer.absence(&bench.chain, bench.now).map(|it| it.to_string().contains("override"));
            assert_eq!(asks, (phase == Phase::Prevote).then_some(is_quorum));
        }
    }
}

/// If six such devices helped five founders to a payout, none could found any more, and five are too few to make them warm.
#[test]
fn a_device_that_is_late_for_the_founding_signs_nothing_that_would_end_it() {
    let mut bench = Bench::cold();
    bench.signer.allow_founding();
    bench.hear(1..=5, &bench.witness());
    assert_eq!(bench.permits(Act::TakePart), Err(Wait::Founders));

    bench.seal();
    bench.hear(1..=5, &bench.witness());
    assert_eq!(bench.permits(Act::TakePart), Ok(()));
}

#[test]
fn a_founding_mark_counts_only_beside_a_quorum_and_while_neither_chain_shows_a_signature() {
    let founds = |others, spoil: fn(&mut Bench)| {
        let mut bench = Bench::cold();
        spoil(&mut bench);
        bench.signer.allow_founding();
        !bench.hear(1..=others, &Testimony { is_warm: false, ..bench.witness() }).is_cold
    };
    assert!(founds(10, |_| {}) && !founds(9, |_| {}));
    assert!(!founds(10, Bench::seal));
    assert!(!founds(10, |bench| bench.basalt.is_untouched = false));
    assert!(!founds(10, |bench| {
        *bench = Bench::warm();
        bench.reboot();
    }));
}

#[test]
fn a_founder_that_is_informed_after_a_deadline_founds_once_it_has_read_basalts_mempool() {
    let mut bench = Bench::cold();
    bench.signer.allow_founding();
    bench.basalt.is_untouched = false;
    bench.pass_deadline();
    assert!(bench.hear(1..=10, &bench.witness()).is_cold);

    bench.basalt.is_untouched = true;

    assert!(!bench.hear(1..=10, &bench.witness()).is_cold);
}

#[test]
fn it_stays_cold_while_another_process_answers_with_its_key() {
    let mut bench = Bench::warm();
    bench.reboot();
    bench.hear(1..=5, &bench.witness());
    bench.outwait_old_words();
    assert!(bench.hear(0..=14, &bench.witness()).is_cold);
    assert_eq!(bench.permits(Act::TakePart), Err(Wait::KeyInUse));
    assert_eq!(bench.signer.confirm_disk(), Err(Unconfirmable::KeyInUse));

    bench.outwait_old_words();
    assert!(!bench.hear(1..=14, &bench.witness()).is_cold);
}

#[test]
fn an_override_beside_another_holder_of_its_key_takes_effect_although_the_seal_comes_after_the_order() {
    let mut bench = Bench::cold();
    let named = bench.network.grow(&mut bench.chain, [0; 12])[0].id();
    bench.hear(0..=14, &bench.witness());
    bench.signer.vouch_for(named);
    for _ in 0..2 {
        bench.step();
        assert_eq!(bench.permits(Act::TakePart), Err(Wait::KeyInUse));
    }

    bench.network.seal_deep(&mut bench.chain);

    assert!(!bench.step().is_cold);
}

#[test]
fn it_stays_cold_while_five_devices_say_that_its_key_runs_twice() {
    let mut bench = Bench::warm();
    bench.reboot();
    for seat in 1..=5 {
        assert_ne!(bench.permits(Act::TakePart), Err(Wait::KeyInUse));
        bench.signer.hear_of_a_copy(device(seat).key(), bench.now);
        bench.step();
    }
    assert_eq!(bench.permits(Act::TakePart), Err(Wait::KeyInUse));
    assert_eq!(bench.signer.confirm_disk(), Err(Unconfirmable::KeyInUse));

    bench.outwait_old_words();
    assert!(!bench.hear(1..=14, &bench.witness()).is_cold);
}

#[test]
fn it_asks_for_its_operator_only_while_too_few_devices_are_warm_or_its_round_never_ends() {
    let mut bench = Bench::warm();
    let absence = |bench: &Bench| bench.signer.absence(&bench.chain, bench.now);
    assert_eq!(absence(&bench), None);
    bench.reboot();
    assert!(!absence(&bench).unwrap().needs_operator);
    bench.outwait_old_words();
    bench.hear(1..=7, &bench.voter(0, Phase::Prevote));
    bench.hear(8..=12, &Testimony { is_warm: false, ..bench.witness() });
    bench.hear([13], &Testimony { is_warm: false, has_record: false, ..bench.witness() });
    let waiting = absence(&bench).unwrap();
    assert!(waiting.needs_operator && waiting.to_string().contains("run `larkspur device confirm-disk`"));
    assert_eq!((waiting.unheard, waiting.new_disks), (vec![14], vec![13]));

    bench.hear([8], &bench.voter(0, Phase::Prevote));
    assert!(!absence(&bench).unwrap().to_string().contains("confirm-disk"));
    bench.now += Millis(60_000);
    bench.hear(1..=8, &bench.voter(0, Phase::Prevote));
    assert!(absence(&bench).unwrap().needs_operator);
}

#[test]
fn until_its_handover_is_buried_a_new_device_is_no_witness_and_among_four_it_votes_nil() {
    let mut bench = Bench::on(Network::new(&Setup { federation: federation(4, 3, 2), ..Setup::default() }));
    bench.network.replace_device(&mut bench.chain, 3, 20);
    let new = Signer::from(vec![device(20)]);
    for (buried_office, wait) in
        [(bench.basalt.buried_office, Some(Wait::Handover)), (Some(bench.chain.office().epoch()), None)]
    {
        bench.basalt.buried_office = buried_office;
        assert_eq!(bench.hear([1, 20], &bench.witness()).is_absent, wait.is_some());
        new.follow(&bench.chain, bench.basalt, true, bench.now);
        assert_eq!(new.permits(&bench.chain, Act::Vote(SealNumber(99), 0)).err(), wait);
    }
}

#[test]
fn among_four_devices_only_an_unused_key_can_do_without_one_of_the_others() {
    for is_unused in [false, true] {
        let mut bench =
            Bench::on(Network::new(&Setup { federation: federation(4, 3, 2), ..Setup::default() }));
        bench.seal();
        bench.outwait_old_words();
        if is_unused {
            bench.signer.allow_founding();
        }
        assert_eq!(bench.hear(1..=2, &bench.witness()).is_cold, !is_unused);
    }
}

#[test]
fn a_founder_that_discards_its_record_waits_for_its_old_words_like_any_other_device() {
    let mut bench = Bench::cold();
    bench.signer.allow_founding();
    assert!(!bench.hear(1..=10, &Testimony { is_warm: false, ..bench.witness() }).is_cold);
    bench.seal();
    bench.outwait_old_words();
    assert_eq!(bench.word(), Some(Assurance::Full));

    bench.signer.discard_record();
    assert!(bench.hear(1..=8, &bench.witness()).is_cold);
    bench.outwait_old_words();
    assert!(!bench.hear(1..=8, &bench.witness()).is_cold);
}

#[test]
fn each_status_names_one_command_and_only_the_last_resort_waives_a_safeguard() {
    let remedy = |bench: &mut Bench, recorded: usize| {
        bench.now += Millis(100_000);
        bench.hear(1..=recorded, &Testimony { is_warm: false, ..bench.witness() });
        let absence = bench.signer.absence(&bench.chain, bench.now).unwrap();
        let text = absence.to_string();
        let (if_intact, if_restored) = text.split_once("if it has been,").unwrap_or((&text, ""));
        assert_eq!(if_intact.matches("`larkspur ").count(), 1, "{text}");
        assert_eq!(if_restored.contains("device override"), absence.is_cold && absence.has_record, "{text}");
        assert!(!text.contains("--without-members"), "{text}");
        assert_eq!(text.contains("--force"), text.contains("can lose saved withdrawals"), "{text}");
        absence.remedy().unwrap()
    };
    let mut bench = Bench::cold();
    assert_eq!(remedy(&mut bench, 0), Remedy::FoundAnew);
    bench.seal();
    assert_eq!(remedy(&mut bench, 8), Remedy::ConfirmOtherDisks);
    assert_eq!(remedy(&mut bench, 7), Remedy::Override, "silent devices confirm nothing");

    bench.signer.vouch_for(bench.chain.sealed());
    bench.step();
    bench.network.grow(&mut bench.chain, [0]);
    bench.signer.take_floor(&bench.chain, bench.chain.deep());
    bench.step();
    assert_eq!(remedy(&mut bench, 0), Remedy::Force);
    bench.reboot();
    assert_eq!(remedy(&mut bench, 0), Remedy::ConfirmDisk);
}
