//! What an operator's pause stops, and for how long.

use chain::DAY_SLOTS;
use chain::testing::{device, producer};
use primitives::{Digest, Millis, StatementId};
use signer::{Assurance, BelievedTime, Choice, Signer, Storage};
use store::{MemoryStore, Store};

use crate::bench::Bench;

const OTHER: StatementId = StatementId(Digest([9; 32]).0);

fn prevote(bench: &Bench, round: u32, statement: StatementId) -> Option<StatementId> {
    bench.signer.vote(&bench.chain, round, Choice::Prevote(statement)).unwrap().statement
}

#[test]
fn a_paused_device_votes_nil_but_still_answers_roll_calls() {
    let mut bench = Bench::warm();
    let lock = bench.lock(0);
    bench.signer.pause(&bench.chain);

    assert_eq!(prevote(&bench, 0, lock.candidate.statement.id()), None);
    assert_eq!(bench.signer.vote(&bench.chain, 0, Choice::Precommit(lock)).unwrap().statement, None);
    assert!(bench.signer.votes().unwrap().lock.is_none());
    assert_eq!(bench.word(), Some(Assurance::Full));

    bench.signer.unpause();
    assert_eq!(prevote(&bench, 1, OTHER), Some(OTHER));
}

#[test]
fn it_still_votes_for_what_it_had_precommitted_and_for_nothing_else() {
    let mut bench = Bench::warm();
    let lock = bench.lock(0);
    let locked = lock.candidate.statement.id();
    bench.signer.vote(&bench.chain, 0, Choice::Precommit(lock)).unwrap();
    bench.signer.pause(&bench.chain);

    assert_eq!([prevote(&bench, 1, locked), prevote(&bench, 2, OTHER)], [Some(locked), None]);
}

/// Tells the signer the time, in hours, and says whether it is then paused.
fn is_paused_at(bench: &Bench, earliest: u64, latest: u64, steady: u64) -> bool {
    let hours = |hours| bench.chain.genesis().real_time(3_600).times(hours);
    let now = BelievedTime { earliest: hours(earliest), latest: hours(latest), steady: hours(steady) };
    bench.signer.set_time(&bench.chain, now);
    bench.step();
    bench.signer.is_paused()
}

fn pause(bench: &Bench) {
    bench.signer.pause(&bench.chain);
    bench.step();
}

#[test]
fn a_paused_member_attests_nothing_until_three_days_after_its_last_renewal() {
    let (chain, key) = (Bench::cold().chain, producer(0).key());
    let (member, day) = (Signer::from(vec![producer(0)]), chain.genesis().real_time(DAY_SLOTS));
    let attests_at = |time| {
        member.set_time(&chain, BelievedTime { earliest: time, latest: time, steady: time });
        member.attest(&chain, key, chain.tip()).is_some()
    };

    assert!(attests_at(day));
    member.pause(&chain);
    assert!(!attests_at(day.times(2)));
    member.pause(&chain);
    assert!(!attests_at(day.times(5).since(Millis(1))) && attests_at(day.times(5)));
}

/// The node cannot tell this from an outage of 400 hours.
#[test]
fn a_pause_that_was_ordered_while_the_clock_and_the_chain_were_behind_lasts_three_days_through_a_restart() {
    let mut bench = Bench::warm();
    is_paused_at(&bench, 100, 100, 0);
    pause(&bench);
    assert!(is_paused_at(&bench, 101, 101, 1));

    bench.restart();
    assert!(is_paused_at(&bench, 501, 501, 0));
    assert!(is_paused_at(&bench, 571, 571, 70) && !is_paused_at(&bench, 572, 572, 71));
    bench.restart();
    assert!(!is_paused_at(&bench, 100, 100, 0), "a clock that goes back does not revive it");
}

#[test]
fn a_pause_that_was_ordered_on_a_clock_that_is_ahead_ends_after_three_days_of_running() {
    let mut bench = Bench::warm();
    is_paused_at(&bench, 100, 90_000, 0);
    pause(&bench);
    for day in 0..3 {
        bench.restart();
        let hour = 100 + 24 * day;
        assert!(is_paused_at(&bench, hour, hour, 0));
        assert_eq!(is_paused_at(&bench, hour + 24, hour + 24, 24), day < 2);
    }
}

#[test]
fn no_backup_undoes_a_pause_or_its_end_while_the_machine_stays_up() {
    for (has_rebooted, is_warm) in [(false, true), (true, true), (true, false)] {
        let mut bench = Bench::warm();
        let before = bench.disk.after_crash();
        if has_rebooted {
            bench.reboot();
        }
        if is_warm {
            bench.signer.confirm_disk().unwrap();
        }
        pause(&bench);
        for disk in [before.after_crash(), MemoryStore::shared()] {
            bench.disk = disk;
            bench.restart();
            assert!(bench.signer.is_paused());
        }
        bench.reboot();
        assert!(bench.signer.is_paused());

        let paused = bench.disk.after_crash();
        bench.signer.unpause();
        bench.step();
        bench.disk = paused;
        bench.restart();
        assert!(!bench.signer.is_paused());
    }
}

#[test]
fn the_end_of_one_pause_does_not_end_another_that_was_ordered_elsewhere() {
    let (mut home, mut elsewhere) = (Bench::warm(), Bench::cold());
    elsewhere.restart();
    pause(&elsewhere);
    pause(&home);
    home.signer.unpause();
    home.step();

    home.disk = elsewhere.disk;
    home.restart();
    assert!(home.signer.is_paused());
}

#[test]
fn a_pause_outlasts_the_removal_of_the_key_whose_record_held_it() {
    let bench = Bench::warm();
    pause(&bench);
    let storage = Storage::in_stores(bench.disk.clone(), MemoryStore::shared());
    let signer = Signer::open(bench.network.id(), vec![device(20)], storage, [9; 32], Millis::ZERO).unwrap();
    assert!(signer.is_paused() && signer.confirm_disk().is_err());
}

#[test]
fn a_pause_outlasts_the_return_of_a_released_store() {
    let (mut bench, store) = (Bench::warm(), MemoryStore::default());
    pause(&bench);
    store.put("seal/begun", vec![], Some(vec![1]));
    bench.signer.take_over_released(&store, &bench.chain).unwrap();
    bench.reboot();
    assert!(bench.signer.is_paused());
}

#[test]
fn a_record_of_version_1_keeps_its_votes_and_its_pause() {
    let mut bench = Bench::warm();
    prevote(&bench, 3, OTHER);
    bench.step();
    // It ended with a time, where the fields that version 2 has in its place take twelve bytes.
    let current = bench.disk.get("signer/record", &[]).unwrap();
    let until = bench.chain.genesis().real_time(3_600).times(50);
    let old = [&[1], &current[1..current.len() - 12], &until.0.to_le_bytes()].concat();
    [&bench.disk, &bench.anchor].iter().for_each(|it| it.put("signer/record", vec![], Some(old.clone())));

    assert!(!bench.restart().is_cold);
    assert_eq!(bench.signer.votes().unwrap().prevote.unwrap().statement, Some(OTHER));
    assert!(is_paused_at(&bench, 49, 49, 0) && !is_paused_at(&bench, 50, 50, 1));
}

#[test]
fn a_pause_outlasts_a_restart_a_reboot_a_lost_disk_and_a_discarded_record() {
    let mut bench = Bench::warm();
    bench.signer.pause(&bench.chain);
    assert!(bench.signer.must_commit());
    bench.step();

    bench.disk = MemoryStore::shared();
    bench.restart();
    bench.signer.discard_record();
    bench.step();
    bench.reboot();
    assert!(bench.signer.attest(&bench.chain, device(0).key(), bench.chain.tip()).is_none());
}
