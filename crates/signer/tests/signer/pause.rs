//! What an operator's pause stops, and for how long.

use chain::DAY_SLOTS;
use chain::testing::{device, producer};
use primitives::{Digest, Millis, StatementId};
use signer::{Assurance, Choice, Signer};
use store::MemoryStore;

use crate::bench::Bench;

const OTHER: StatementId = StatementId(Digest([9; 32]).0);

fn prevote(bench: &Bench, round: u32, statement: StatementId) -> Option<StatementId> {
    bench.signer.vote(&bench.chain, round, Choice::Prevote(statement)).unwrap().statement
}

#[test]
fn a_paused_device_votes_nil_but_still_answers_roll_calls() {
    let mut bench = Bench::warm();
    let lock = bench.lock(0);
    bench.signer.pause(&bench.chain, Millis::ZERO);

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
    bench.signer.pause(&bench.chain, Millis::ZERO);

    assert_eq!([prevote(&bench, 1, locked), prevote(&bench, 2, OTHER)], [Some(locked), None]);
}

#[test]
fn a_paused_member_attests_nothing_until_three_days_after_its_last_renewal() {
    let (chain, key) = (Bench::cold().chain, producer(0).key());
    let (member, day) = (Signer::from(vec![producer(0)]), chain.genesis().real_time(DAY_SLOTS));
    let attests_at = |wall| {
        member.set_wall_time(wall);
        member.attest(&chain, key, chain.tip()).is_some()
    };

    member.pause(&chain, day);
    member.pause(&chain, day.times(2));
    assert!(!attests_at(day.times(5).since(Millis(1))) && attests_at(day.times(5)));
    // A clock that had jumped ahead, and is put right, has not ended it.
    assert!(!attests_at(day.times(3)));
}

#[test]
fn a_pause_outlasts_a_restart_a_reboot_a_lost_disk_and_a_discarded_record() {
    let mut bench = Bench::warm();
    bench.signer.pause(&bench.chain, Millis::ZERO);
    assert!(bench.signer.must_commit());
    bench.step();

    bench.disk = MemoryStore::shared();
    bench.restart();
    bench.signer.discard_record();
    bench.step();
    bench.reboot();
    assert!(bench.signer.attest(&bench.chain, device(0).key(), bench.chain.tip()).is_none());
}
