//! Which copy of the record counts after a start, and what it binds the device to.

use chain::testing::{Network, Setup, device};
use chain::{CHAIN_VERSION, Genesis};
use primitives::{BasaltHeight, Epoch, GenesisHash, Height, Millis, SealNumber};
use signer::{
    Act, Assurance, Choice, Medium, Phase, Signer, Storage, Unconfirmable, Vote, Wait, only_pauses,
};
use store::{MemoryStore, SharedStore, Store};

use crate::bench::Bench;

fn prevotes_nil(bench: &Bench, round: u32) -> bool {
    let vote = bench.signer.vote(&bench.chain, round, Choice::Nil(Phase::Prevote));
    bench.step();
    vote.is_some()
}

/// What a device signs that prevoted for a block and is asked for that round's prevote again, once it has rebooted and is informed.
fn second_prevote_after_a_reboot(keeps_its_disk: bool, choice: Choice) -> Option<Vote> {
    let mut bench = Bench::warm();
    let id = bench.lock(3).candidate.statement.id();
    assert_eq!(bench.signer.vote(&bench.chain, 3, Choice::Prevote(id)).unwrap().statement, Some(id));
    bench.step();
    if !keeps_its_disk {
        bench.disk = MemoryStore::shared();
    }
    bench.reboot();
    bench.hear(1..=5, &bench.voter(3, Phase::Prevote));
    assert_eq!(bench.permits(Act::TakePart), Ok(()));
    bench.signer.vote(&bench.chain, 3, choice)
}

#[test]
fn a_rebooted_device_does_not_vote_nil_where_it_has_voted_for_a_block() {
    assert!(second_prevote_after_a_reboot(true, Choice::Nil(Phase::Prevote)).is_none());
}

/// It would need a way to end a round that is no vote.
#[test]
#[should_panic(expected = "it signed two prevotes in one round")]
fn a_device_that_has_lost_its_disk_too_does_not_vote_nil_where_it_has_voted_for_a_block() {
    let second = second_prevote_after_a_reboot(false, Choice::Nil(Phase::Prevote));
    assert!(second.is_none(), "it signed two prevotes in one round");
}

/// No seal rests on a nil vote. If such devices kept silent, five reboots at once would stop seals for good.
#[test]
fn a_device_that_has_lost_its_disk_too_votes_only_nil_in_a_round_that_it_may_have_forgotten() {
    let rival = Bench::warm().lock(3).candidate.statement.clone();
    let rival = chain::Statement { number: rival.number.next(), ..rival }.id();
    for choice in [Choice::Nil(Phase::Prevote), Choice::Prevote(rival)] {
        assert_eq!(second_prevote_after_a_reboot(false, choice).unwrap().statement, None);
    }
}

#[test]
fn the_anchor_overrules_an_old_disk_and_an_empty_one() {
    let mut bench = Bench::warm();
    let old = bench.disk.after_crash();
    assert!(prevotes_nil(&bench, 3));
    for disk in [old, MemoryStore::shared()] {
        bench.disk = disk;
        assert!(!bench.restart().is_cold && !prevotes_nil(&bench, 3));
    }

    assert!(bench.reboot().is_cold);
    bench.signer.confirm_disk().unwrap();
    assert!(!prevotes_nil(&bench, 3) && prevotes_nil(&bench, 4));
}

#[test]
fn the_anchor_overrules_a_disk_of_which_only_an_old_pause_is_left() {
    let mut bench = Bench::warm();
    bench.signer.pause(&bench.chain);
    bench.signer.unpause();
    assert!(prevotes_nil(&bench, 3));

    let left = only_pauses([Medium::read(&mut (bench.disk.clone() as SharedStore)).unwrap().as_slice()]);
    assert!(!left.is_empty());
    Medium::write(&mut (bench.disk.clone() as SharedStore), &left).unwrap();

    assert!(!bench.restart().is_cold && !prevotes_nil(&bench, 3));
}

#[test]
fn an_anchor_that_has_missed_writes_does_not_overrule_the_disk() {
    let mut bench = Bench::warm();
    let stale = bench.anchor.after_crash();
    assert!(prevotes_nil(&bench, 3));
    bench.anchor = stale.after_crash();
    assert!(!bench.restart().is_cold && !prevotes_nil(&bench, 3));

    // The key and its disk move to another machine, and back.
    bench.reboot();
    bench.signer.confirm_disk().unwrap();
    bench.step();
    bench.anchor = stale;
    assert!(bench.restart().is_cold);
    bench.disk = MemoryStore::shared();
    assert!(bench.restart().is_cold);
}

/// The key leaves without its disk, votes on another machine before it is warm there, and comes back with that machine's disk.
#[test]
fn an_anchor_does_not_overrule_what_a_cold_device_has_signed_elsewhere() {
    let (mut home, elsewhere) = (Bench::warm(), Bench::cold());
    elsewhere.hear(1..=5, &elsewhere.witness());
    assert!(prevotes_nil(&elsewhere, 3));

    home.disk = elsewhere.disk;
    assert!(home.restart().is_cold);
}

#[test]
fn the_record_of_another_key_or_network_counts_for_nothing() {
    let bench = Bench::warm();
    for (network, seat) in [(bench.network.id(), 1), (GenesisHash([3; 32]), 0)] {
        let storage = Storage::in_stores(bench.disk.after_crash(), bench.anchor.after_crash());
        let other = Signer::open(network, vec![device(seat)], storage, [9; 32], Millis::ZERO).unwrap();
        assert_eq!(other.confirm_disk(), Err(Unconfirmable::NoRecord));
    }
}

/// A client's answer took eight words, so one of eight witnesses would have reached the mark. Without this rule, a false branch would keep
/// the device out until its operator came.
#[test]
fn a_device_lowers_its_basalt_mark_only_once_eight_witnesses_are_below_it() {
    let mut bench = Bench::warm();
    bench.basalt.height = BasaltHeight(5);
    assert_eq!(bench.word(), Some(Assurance::Full));
    bench.basalt.height = BasaltHeight(4);
    bench.restart();
    bench.outwait_old_words();

    assert!(bench.hear(1..=7, &bench.witness()).is_absent, "seven witnesses were enough");
    assert_eq!(bench.word(), None);
    bench.hear([8], &bench.witness());
    assert_eq!(bench.word(), Some(Assurance::Full));
}

/// It lowers its mark instead, so that a false branch does not keep it out until its operator comes.
#[test]
#[should_panic(expected = "it goes on below the height that it has stated")]
fn a_device_waits_for_its_basalt_mark_although_eight_witnesses_are_below_it() {
    assert_eq!(word_below_a_signed_mark(10), None, "it goes on below the height that it has stated");
}

/// The word of a device that has stated the height `mark` where blocks are signed, once it and all the others are at height 4.
fn word_below_a_signed_mark(mark: u32) -> Option<Assurance> {
    let mut genesis = Genesis { version: CHAIN_VERSION, ..Setup::default().genesis() };
    genesis.extensions.basalt_block_key = Some(device(20).key());
    let mut bench = Bench::warm_on(Network::with(genesis));
    bench.basalt.height = BasaltHeight(mark);
    assert_eq!(bench.word(), Some(Assurance::Full));
    bench.basalt.height = BasaltHeight(4);
    bench.restart();
    bench.outwait_old_words();
    bench.hear(1..=14, &bench.witness());
    bench.word()
}

/// No server can make up a signed block. One that is further ahead may be of another Basalt with the same key.
#[test]
fn where_blocks_are_signed_it_waits_for_a_mark_that_is_under_six_blocks_ahead() {
    assert_eq!(word_below_a_signed_mark(9), None);
}

#[test]
fn a_device_does_nothing_until_it_is_back_at_what_it_has_stated() {
    let mut bench = Bench::warm();
    bench.seal();
    bench.basalt.height = BasaltHeight(5);
    assert_eq!(bench.word(), Some(Assurance::Full));

    let newest = std::mem::replace(&mut bench.chain, bench.network.chain());
    assert!(bench.restart().is_absent && bench.word().is_none());
    let lost = bench.signer.lost(&bench.chain);
    assert_eq!(
        (lost.seal.as_ref(), lost.settled, lost.blocks),
        (newest.last_seal(), None, vec![newest.sealed()])
    );

    (bench.chain, bench.basalt.height) = (newest, BasaltHeight(4));
    assert!(bench.step().is_absent && bench.signer.lost(&bench.chain).seal.is_none());
    assert!(matches!(bench.permits(Act::TakePart), Err(Wait::BelowMarks(_))));
    bench.basalt.height = BasaltHeight(5);
    assert_eq!(bench.word(), Some(Assurance::Full));

    // In the middle of a reorg, only its word waits.
    bench.basalt.height = BasaltHeight(4);
    assert!(bench.word().is_none() && !bench.step().is_absent && !bench.signer.testify(&bench.chain).is_warm);
}

#[test]
fn a_warm_device_waits_for_its_peers_and_a_word_that_says_nothing_new_waits_for_no_disk() {
    let bench = Bench::warm();
    let storage = Storage::in_stores(bench.disk.clone(), bench.anchor.clone());
    let signer = Signer::open(bench.network.id(), vec![device(0)], storage, [9; 32], Millis::ZERO).unwrap();
    for is_caught_up in [false, true] {
        assert_eq!(
            signer.follow(&bench.chain, bench.basalt, is_caught_up, Millis::ZERO).is_absent,
            !is_caught_up
        );
    }
    signer.word(&bench.chain, crate::bench::CHALLENGE, None, Assurance::Full).unwrap();
    assert!(!signer.must_commit());
}

#[test]
fn its_own_mark_proves_a_settlement() {
    let mut bench = Bench::warm();
    let blocks = bench.network.grow(&mut bench.chain, [0; 13]);
    bench.chain.settle(blocks[1].id()).unwrap();
    bench.word();
    assert_eq!(bench.signer.lost(&bench.chain).settled, None);

    bench.chain = bench.network.chain();
    bench.network.feed(&mut bench.chain, &blocks);
    bench.restart();
    let lost = bench.signer.lost(&bench.chain);
    assert_eq!((lost.settled, lost.blocks), (Some(blocks[1].id()), vec![]));
}

#[test]
fn the_override_keeps_the_record_unless_it_is_discarded() {
    let mut bench = Bench::warm();
    bench.seal();
    bench.word();
    bench.chain = bench.network.chain();
    bench.reboot();
    bench.signer.vouch_for(SealNumber::ZERO);
    assert!(bench.step().is_absent);

    bench.signer.discard_record();
    bench.signer.vouch_for(SealNumber(1));
    assert!(bench.step().is_cold);
    bench.signer.vouch_for(SealNumber::ZERO);
    assert_eq!(bench.word(), Some(Assurance::Full));
}

#[test]
fn a_device_that_is_overridden_with_an_unsealed_block_votes_only_beyond_a_later_seal_and_forgets_that_at_a_restart()
 {
    let mut bench = Bench::cold();
    let named = bench.network.grow(&mut bench.chain, [0; 12])[0].id();
    let waits = Err(signer::Wait::Seal(named));
    bench.signer.vouch_for(named);
    assert!(bench.step().is_cold);
    assert_eq!(bench.permits(signer::Act::TakePart), Ok(()));
    assert_eq!(bench.permits(signer::Act::Vote(SealNumber(1), 0)), waits);
    assert_eq!((bench.word(), bench.permits(crate::bench::pledge())), (Some(Assurance::Seals), waits));

    bench.restart();
    assert!(bench.permits(signer::Act::TakePart).is_err());

    bench.signer.vouch_for(named);
    bench.step();
    bench.network.grow(&mut bench.chain, [0]);
    bench.network.seal_deep(&mut bench.chain);
    bench.step();
    assert_eq!(bench.permits(signer::Act::Vote(SealNumber(2), 0)), Ok(()));
}

/// A store of release 0.1.0 whose device has prevoted in round 3, with one more row.
fn released_store(table: &'static str, row: &impl borsh::BorshSerialize) -> MemoryStore {
    let (store, earlier) = (MemoryStore::default(), Bench::warm());
    prevotes_nil(&earlier, 3);
    store.put("seal/record", vec![], borsh::to_vec(&earlier.signer.votes().unwrap()).ok());
    store.put("seal/begun", vec![], Some(vec![1]));
    store.put(table, vec![], borsh::to_vec(row).ok());
    store.sync().unwrap();
    store
}

#[test]
fn a_released_record_is_taken_over_cold_even_if_that_is_cut_short() {
    let mut bench = Bench::warm();
    let pledged = bench.network.grow(&mut bench.chain, [0])[0].id();
    let store = released_store("pledges", &vec![(pledged, 1u64, Epoch::ZERO)]);
    // The first process is killed once it has written the record, and before the rows are gone.
    for store in [&*store.after_crash(), &store, &store] {
        bench.signer.take_over_released(store, &bench.chain).unwrap();
        assert!(bench.step().is_cold && bench.restart().is_cold);
    }
    assert!(store.after_crash().rows().is_empty());

    bench.signer.confirm_disk().unwrap();
    assert!(!prevotes_nil(&bench, 3) && prevotes_nil(&bench, 4));
    assert_eq!(bench.signer.pledged(&bench.chain), [pledged]);
}

#[test]
fn a_released_disk_that_may_lack_a_pledge_cannot_be_confirmed() {
    let blank = released_store("blank_pledge", &Some((Height(5), Epoch::ZERO)));
    for store in [blank, released_store("new_disk", &true), released_store("seal/begun", &false)] {
        let bench = Bench::cold();
        bench.signer.take_over_released(&store, &bench.chain).unwrap();
        assert_eq!(bench.signer.confirm_disk(), Err(Unconfirmable::NoRecord));
    }
}

#[test]
fn a_process_without_its_key_leaves_a_released_record_where_it_is() {
    let (bench, store) = (Bench::cold(), released_store("new_disk", &false));
    for keys in [vec![], vec![device(1)]] {
        let other =
            Signer::open(bench.network.id(), keys, Storage::default(), [9; 32], Millis::ZERO).unwrap();
        other.take_over_released(&store, &bench.chain).unwrap();
    }
    bench.signer.take_over_released(&store, &bench.chain).unwrap();
    bench.signer.confirm_disk().unwrap();
}

#[test]
fn a_released_store_that_comes_back_does_not_replace_a_later_record() {
    let bench = Bench::warm();
    assert!(prevotes_nil(&bench, 5));
    bench.signer.take_over_released(&released_store("new_disk", &false), &bench.chain).unwrap();
    assert!(bench.step().is_cold);
    bench.signer.confirm_disk().unwrap();
    assert!(!prevotes_nil(&bench, 5));
}
