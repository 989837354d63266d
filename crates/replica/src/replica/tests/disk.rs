//! What a vote waits for, and what a failed read lets out.

use super::*;

/// A device whose record has a file of its own, as in a real node.
fn device_with_its_record() -> (Harness, Arc<MemoryStore>) {
    let (mut harness, record) = (Harness::new(vec![]), MemoryStore::shared());
    harness.replica = open_device(&harness, harness.store.clone(), record.clone());
    harness.replica.operator().vouch_for(SealNumber::ZERO);
    harness.step(Event::Connected(PEER));
    harness.meet_devices(1..=5);
    (harness, record)
}

fn open_device(harness: &Harness, store: Arc<MemoryStore>, record: Arc<MemoryStore>) -> Replica {
    let (genesis, id, keys) = (harness.network.genesis.clone(), PeerId([0; 32]), vec![device(0)]);
    let config = Config { genesis, id, keys, rigs: vec![], self_vote_seconds: None, entropy: [0; 32] };
    let storage = signer::Storage::in_stores(record, MemoryStore::shared());
    Replica::open(config, store, storage, harness.now).unwrap()
}

fn attestations(harness: &Harness) -> [Direct; 2] {
    let sign =
        |it| Attestation::sign(harness.network.id(), &producer(it), harness.theirs.deep(), SealNumber(0));
    [0, 1].map(|member| Direct::Sealing(seal::Message::Attestation(sign(member))))
}

fn has_vote(actions: &[Action]) -> bool {
    sent(actions).iter().any(|(_, it)| matches!(it, Direct::Sealing(seal::Message::Vote(_))))
}

#[test]
fn a_vote_waits_for_the_store_only_if_its_block_is_not_on_disk_yet() {
    // The vote is for the block at height 4.
    for (synced, on_disk) in [(3, 15), (4, 4)] {
        let (mut harness, record) = device_with_its_record();
        let mut blocks = harness.grow(15);
        let later = blocks.split_off(synced);
        harness.feed(blocks);
        assert!(harness.replica.start_sync().unwrap().is_none() && !harness.replica.wants_sync());
        harness.feed(later);
        assert!(harness.replica.wants_sync());
        let before = record.rows();

        assert!(attestations(&harness).iter().any(|it| has_vote(&harness.direct(PEER, it))));

        assert_ne!(record.after_crash().rows(), before);
        assert_eq!(harness.network.open(harness.store.after_crash()).tip().height.0, on_disk);
    }
}

#[test]
fn whichever_read_fails_nothing_leaves_the_device_and_its_record_stays_as_it_was() {
    for reads in 0.. {
        let (mut harness, record) = device_with_its_record();
        let mut messages = Vec::from_iter(harness.grow(12).into_iter().map(Direct::Block));
        messages.extend(attestations(&harness));
        messages.push(Direct::Seal(harness.network.seal_deep(&mut harness.theirs)));
        harness.store.fail_after(reads);

        let mut actions = Vec::new();
        let stop = messages.iter().find_map(|message| {
            let before = record.rows();
            harness.replica.handle(Event::Direct { from: PEER, bytes: message.encode() }, harness.now);
            let outcome = harness.replica.flush(harness.now).map(|it| actions.extend(it));
            assert_eq!(outcome, harness.store.health());
            // As a device does between two blocks, so that the vote finds its block on disk.
            outcome.and_then(|()| harness.replica.start_sync().map(drop)).err().map(|_| before)
        });

        let Some(before) = stop else {
            assert!(reads > 12 && has_vote(&actions) && harness.replica.chain().sealed().height.0 == 1);
            return;
        };
        assert!(harness.replica.sync().is_err() && harness.replica.start_sync().is_err());
        assert_eq!(record.rows(), before, "after {reads} reads");
    }
}

#[test]
fn after_a_power_cut_a_device_gets_back_to_the_seal_that_it_stated_with_nobodys_help() {
    for is_sync_of_a_fork in [false, true] {
        let (mut harness, record) = device_with_its_record();
        let fork = harness.network.branch(&harness.theirs.tip_header(), [1; 13]);
        let blocks = harness.grow(13);
        harness.feed(if is_sync_of_a_fork { fork } else { blocks.clone() });
        harness.replica.start_sync().unwrap();
        harness.feed(blocks);
        for _ in 0..3 {
            let next = harness.grow(1);
            harness.feed(next);
            let seal = harness.network.seal_deep(&mut harness.theirs);
            harness.direct(PEER, &Direct::Seal(seal));
        }
        let asker = harness.replica.cx.peers.devices()[0];
        let answers = sent(&harness.direct(asker, &Direct::RollCall(RollCall::Call(Digest([7; 32])))));
        assert!(answers.iter().any(
            |(_, it)| matches!(it, Direct::RollCall(RollCall::Word { word, .. }) if word.seal == SealNumber(3))
        ));

        let store = harness.store.after_crash();
        let has_seals = harness.network.open(store.clone()).last_seal().is_some();
        assert_eq!(has_seals, is_sync_of_a_fork);
        let mut replica = open_device(&harness, store, record.after_crash());
        replica.flush(harness.now).unwrap();
        assert_eq!(replica.chain().last_seal(), harness.theirs.last_seal());
    }
}
