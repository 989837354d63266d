//! The list of sealed references is the same however a node came by it, and is all that a node needs in order to refuse one.

use std::sync::Arc;

use chain::reference_list::{self as list, PART};
use chain::testing::{Network, Setup, account};
use chain::{
    Action, Body, Chain, Genesis, InvalidBlock, Once, ReferenceUse, Request, RequestError, Rules, Submitted,
};
use primitives::{Digest, Height};
use snapshot::{Chunk, Part, SnapshotError};
use store::{MemoryStore, RUN_COUNT, RUN_ENTRIES, RunEntry, Store};

use crate::references::{NAMED, mine, seal_tip, sign, withdraw};

const EPOCH: u64 = 20;

fn network(version: u32) -> Network {
    Network::with(Genesis { version, ..Setup::default().genesis() })
}

fn body(requests: Vec<Request>) -> Body {
    Body { requests, ..Body::under(Rules::NEWEST) }
}

fn entry(request: &Request) -> RunEntry {
    [request.reference_key().unwrap(), request.id().0].map(|hash| *hash.first_chunk().unwrap())
}

fn strangers(count: usize) -> Vec<RunEntry> {
    (0..count as u64).map(|it| [*Digest::of("stranger", &it).0.first_chunk().unwrap(), [1; 16]]).collect()
}

fn part_of(entries: &[RunEntry]) -> Part {
    let chunks = entries.chunks(RUN_ENTRIES).map(|run| Chunk::of(run.as_flattened().as_flattened()));
    Part { name: PART.into(), chunks: chunks.collect() }
}

fn reader(entries: &[RunEntry]) -> impl Fn(Chunk) -> Option<Vec<u8>> {
    let chunks = || entries.chunks(RUN_ENTRIES).map(|run| run.as_flattened().as_flattened());
    move |chunk| chunks().find(|bytes| chunk.matches(bytes)).map(Vec::from)
}

/// A store that has these entries and none of their blocks.
fn joined(entries: &[RunEntry]) -> Arc<MemoryStore> {
    let store = MemoryStore::shared();
    list::load(&*store, &part_of(entries), Height::ZERO, reader(entries)).unwrap();
    store
}

fn seal_epoch(net: &Network, chain: &mut Chain) {
    net.grow(chain, vec![0; (EPOCH - chain.tip().height.0 % EPOCH) as usize]);
    seal_tip(net, chain);
}

#[test]
fn a_node_without_old_blocks_refuses_their_references_and_tells_paid_from_cancelled() {
    let net = network(chain::CHAIN_VERSION);
    let named = |reference, action| sign(&net, NAMED, reference, action);
    let [rent, tax, wage] = ["rent", "tax", "wage"].map(|it| named(it, withdraw(9_000)));
    let cancelled = |request| [entry(request)[0], [0; 16]];
    // Release 0.1.0 could pay a reference after its cancellation.
    let old = [entry(&rent), cancelled(&tax), cancelled(&wage), entry(&wage)];
    for later in [0, RUN_ENTRIES] {
        let mut chain = net.open(joined(&[&old, &strangers(later)[..]].concat()));
        let other_rent = named("rent", withdraw(9_001));

        assert_eq!(chain.submit(rent.clone()), Ok(Submitted::Known));
        assert_eq!((chain.sealed_refusal(&rent), chain.repeats_reference(&rent)), (None, None));
        for refused in [&other_rent, &tax] {
            assert_eq!(chain.submit(refused.clone()), Err(RequestError::ReferenceUsed));
        }
        assert_eq!([&other_rent, &tax, &wage].map(|it| chain.is_cancelled(it)), [false, true, false]);
        let uses =
            ["rent", "tax", "new"].map(|it| chain.use_without_block(account(0).key(), &it.parse().unwrap()));
        assert_eq!(uses, [Some(ReferenceUse::CarriedOut), Some(ReferenceUse::Cancelled), None]);

        let block =
            net.block(&chain.tip_header(), 1, body(vec![named("new", withdraw(9_000)), rent.clone()]));
        let checked = chain.prechecker().check(block).unwrap();
        let refusal = InvalidBlock::Request(rent.id(), RequestError::ReferenceContested);
        assert_eq!(chain.add_prechecked(checked, Network::LATE, &net.peg), Err(refusal.into()));
    }
}

#[test]
fn a_reference_that_enters_a_run_after_a_block_was_prechecked_still_refuses_it() {
    let net = network(chain::CHAIN_VERSION);
    let (store, rent) = (joined(&strangers(2 * RUN_ENTRIES - 1)), sign(&net, NAMED, "rent", withdraw(9_000)));
    let mut chain = net.open(store.clone());
    chain.submit(rent.clone()).unwrap();
    mine(&net, &mut chain);
    let checked = chain.prechecker().check(net.block(&chain.tip_header(), 1, body(vec![rent.clone()])));

    seal_tip(&net, &mut chain);

    assert_eq!(RUN_COUNT.get(&*store, &()), Some(2));
    let refusal = InvalidBlock::Request(rent.id(), RequestError::ReferenceContested);
    assert_eq!(chain.add_prechecked(checked.unwrap(), Network::LATE, &net.peg), Err(refusal.into()));
}

#[test]
fn a_seal_that_fills_a_run_leaves_each_reference_as_used_and_as_final_as_its_block() {
    let net = network(chain::CHAIN_VERSION);
    let cancel = |reference: &str| sign(&net, NAMED, reference, Action::Cancel);
    for full_blocks in [0, RUN_ENTRIES / 1_000 + 1] {
        let mut chain = net.open(joined(&strangers(RUN_ENTRIES - 1)));
        let add = |chain: &mut Chain, requests| {
            let block = net.block(&chain.tip_header(), 0, body(requests));
            net.feed(chain, [&block]);
            block.header
        };
        let sealed = add(&mut chain, vec![cancel("in-the-run"), cancel("in-the-tail")]);
        add(&mut chain, vec![cancel("unsealed")]);
        for block in 0..full_blocks {
            add(&mut chain, (0..1_000).map(|it| cancel(&format!("{block}-{it}"))).collect());
        }
        let refusals = |chain: &Chain| {
            let payments =
                ["in-the-run", "in-the-tail", "unsealed"].map(|it| sign(&net, NAMED, it, withdraw(9_000)));
            payments.map(|it| chain.repeats_reference(&it))
        };
        let (used, contested) = (Some(RequestError::ReferenceUsed), Some(RequestError::ReferenceContested));

        chain.add_seal(net.seal(&chain, sealed.id())).unwrap();

        assert_eq!(refusals(&chain), [used, used, contested]);
        chain.forget_unsealed();
        assert_eq!(refusals(&chain), [used, used, None]);
    }
}

#[test]
fn from_version_4_on_a_reference_in_mixed_case_cancels_its_mark_on_every_branch_and_in_the_list() {
    // As docs/formats.md gives it.
    let mark = "case-5f03ccfb986dd93dce856cdb4652d407";
    for (version, is_marked) in [(6, false), (7, true)] {
        let (net, store) = (network(version), MemoryStore::shared());
        let mut chain = net.open(store.clone());
        let [mixed, small, of_mark] =
            ["PayPal-7", "rent", mark].map(|it| sign(&net, NAMED, it, withdraw(9_000)));
        let body = |requests: &[&Request]| Body {
            requests: requests.iter().copied().cloned().collect(),
            ..Body::under(chain.rules())
        };
        let (both, first, second) = (body(&[&mixed, &of_mark]), body(&[&mixed]), body(&[&of_mark]));
        let is_refused = |chain: &mut Chain, block| crate::offer(&net, chain, &block).is_err();
        let start = chain.tip_header();
        [&mixed, &small].into_iter().for_each(|it| _ = chain.submit(it.clone()).unwrap());
        net.grow(&mut chain, [0, 0, 0]);

        let rival = net.block(&start, 1, first);
        assert!(!is_refused(&mut chain, rival.clone()));
        assert_eq!(is_refused(&mut chain, net.block(&rival.header, 1, second)), is_marked);
        assert_eq!(is_refused(&mut chain, net.block(&start, 2, both)), is_marked);
        assert_eq!(chain.records_reference(account(0).key(), &of_mark.reference), is_marked);

        seal_epoch(&net, &mut chain);
        let marks = is_marked.then(|| [entry(&of_mark)[0], [0; 16]]);
        let entries = Vec::from_iter([entry(&mixed)].into_iter().chain(marks).chain([entry(&small)]));
        assert_eq!(list::part(&*store, Height(EPOCH)).unwrap().0, part_of(&entries));
    }
}

#[test]
fn before_version_3_a_key_that_only_begins_like_a_used_one_is_new() {
    let net = network(chain::OLDEST_CHAIN_VERSION);
    let rent = sign(&net, NAMED, "rent", withdraw(9_000));
    let mut chain = net.open(joined(&[[entry(&rent)[0], [1; 16]]]));

    chain.submit(rent.clone()).unwrap();

    assert_eq!(mine(&net, &mut chain), [rent]);
}

#[test]
fn each_closing_block_keeps_its_part_as_the_list_grows_and_an_upgraded_store_has_the_same() {
    let (net, mut entries) = (network(chain::CHAIN_VERSION), strangers(RUN_ENTRIES - 4));
    let (store, before) = (joined(&entries), joined(&entries));
    let (mut chain, mut parts) = (net.open(store.clone()), Vec::new());
    for epoch in 1..=2 {
        for (reference, action) in [("a", withdraw(9_000)), ("b", Action::Cancel), ("c", withdraw(9_000))] {
            let request = sign(&net, NAMED, &format!("{reference}{epoch}"), action);
            let [key, id] = entry(&request);
            entries.push([key, if request.action == Action::Cancel { [0; 16] } else { id }]);
            chain.submit(request).unwrap();
            mine(&net, &mut chain);
        }
        chain.submit(sign(&net, Once::Nonce(epoch - 1), "a1", withdraw(9_000))).unwrap();
        assert!(mine(&net, &mut chain)[0].is_duplicate());
        seal_epoch(&net, &mut chain);
        let last = entries.chunks(RUN_ENTRIES).next_back().unwrap().as_flattened().as_flattened();
        parts.push(Some((part_of(&entries), last.to_vec())));
    }
    // An earlier release has sealed these blocks, and left the list where it was.
    let is_of_the_list =
        |table: &str| table.starts_with("chain/references-") || table.starts_with("store/run");
    for (table, key, value) in store.rows().into_iter().filter(|row| !is_of_the_list(row.0)) {
        before.put(table, key, Some(value));
    }
    net.open(before.clone());

    for store in [store, before] {
        assert!([EPOCH, 2 * EPOCH].map(|closing| list::part(&*store, Height(closing))) == *parts);
        let run = part_of(&entries).chunks[0];
        assert!(run.matches(&list::chunk(&*store, run.digest).unwrap()));
    }
}

#[test]
fn a_load_resumes_and_may_turn_to_a_longer_list_but_not_to_another() {
    let (store, entries) = (MemoryStore::shared(), strangers(2 * RUN_ENTRIES + 5));
    let (shorter, whole) = (part_of(&entries[..RUN_ENTRIES + 1]), part_of(&entries));
    list::import(&*store, &shorter, &reader(&entries)(shorter.chunks[0]).unwrap()).unwrap();

    let other = list::load(&*store, &part_of(&entries[1..]), Height(EPOCH), reader(&entries[1..]));
    assert!(matches!(other, Err(SnapshotError::Unusable(_))));
    list::load(&*store, &whole, Height(EPOCH), reader(&entries[RUN_ENTRIES..])).unwrap();

    assert_eq!(list::part(&*store, Height(EPOCH)).unwrap().0, whole);
}
