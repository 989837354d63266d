//! A small snapshot, part by part. Signers of two builds agree on a root only if they write the same bytes.

use std::sync::Arc;

use books::commitment::Prices;
use books::step::Step;
use chain::testing::{Network, account, device, producer};
use chain::{Annex, Body, Genesis, Rules, SignedSnapshot, Watch};
use cosign::protocol::context::Action;
use custody::testing::{MARKET_RATE, ScriptedBasalt, commitment, tell, transaction};
use custody::{Custody, Event, snapshots};
use golden::Samples;
use join::SnapshotProof;
use join::message::{self, Answer, Question};
use primitives::{BasaltHeight, Epoch, Sats, Seq};
use snapshot::Commitment;
use store::{MemoryStore, SharedStore, Store};
use vault::testing::derived;
use vault::{AddressTerms, Seat};

use crate::{requests, setup};

/// A node that has made the snapshot of the first election, and has the block that commits to it.
fn made() -> (Network, Arc<MemoryStore>, SignedSnapshot) {
    made_after(|_| ()).0
}

/// The same, if Basalt's history begins with the blocks that `mine` adds.
fn made_after(
    mine: impl FnOnce(&mut ScriptedBasalt),
) -> ((Network, Arc<MemoryStore>, SignedSnapshot), ScriptedBasalt) {
    let mut genesis = Genesis { version: 6, ..setup().genesis() };
    let mut basalt = ScriptedBasalt::found(&mut genesis, &[Sats(5_000_000_000)]);
    mine(&mut basalt);
    let (net, store) = (Network::with(genesis), MemoryStore::shared());
    let (mut chain, mut custody) =
        (net.open(store.clone()), Custody::open(net.genesis.clone(), store.clone(), vec![]));
    let vault = derived(&chain.office().signers);
    let script_pubkey = chain::deposit_memo(&[(account(1).key(), Sats(60_000))]);
    let memo = bitcoin::TxOut { value: bitcoin::Amount::ZERO, script_pubkey };
    let prices = Prices { rate: MARKET_RATE, deposit_fee: Sats(3_000) };
    let payment = bitcoin::TxOut { value: Sats(50_000).into(), script_pubkey: chain::testing::recipient(0) };
    let outputs = vec![vault.output(Sats(10_000)), commitment(Seq(1), Sats(600), prices, &[]), payment];
    basalt.mine(vec![
        transaction(vec![], vec![vault.output(Sats(60_000)), memo]),
        transaction(vec![net.genesis.basalt.baton], outputs),
    ]);
    basalt.idle(5);
    basalt.show(&mut custody, &chain);

    requests(net.id()).into_iter().for_each(|request| _ = chain.submit(request).unwrap());
    let watch = Watch::of(Epoch(0), AddressTerms::numbered(account(3).key(), Sats(4_096), 7));
    chain.add_enrolment(chain.ballot().sign(net.id(), &producer(0)));
    for height in 1..=20 {
        let (ticket, owner) = (net.ticket(0, chain.tip_header().slot), producer(0));
        let block = chain.build_block(ticket, owner.key(), &owner, custody.peg()).unwrap();
        let block = chain.with_address_records(block, &owner, (height == 2).then_some(watch), []);
        chain.add_block(block, Network::LATE, custody.peg()).unwrap();
    }
    chain.add_seal(net.seal(&chain, chain.tip())).unwrap();
    let draft = custody.peg().draft(chain.take_cut().unwrap()).ok().unwrap();
    let commitment = snapshots::make(draft, &*store, &[]).unwrap();
    snapshots::keep(&*store, &commitment);

    let signers =
        (0..3).map(|it| (Seat::Device(it), device(it.into()))).chain([(Seat::Member(0), producer(0))]);
    let signatures = signers.map(|(seat, key)| (seat, key.sign(&commitment.digest(net.id())))).collect();
    let signed = SignedSnapshot { commitment, signatures };
    let body = Body { annex: Annex::with(Rules::THIRD, Some(&signed), &[]), ..Body::default() };
    let carrier = net.block(&chain.tip_header(), 0, body);
    net.feed(&mut chain, [&carrier]);
    ((net, store, signed), basalt)
}

#[test]
fn a_snapshot_and_the_field_that_commits_to_it() {
    let ((net, store, signed), mut samples) = (made(), Samples::default());
    let manifest = snapshots::manifest(&*store, signed.commitment.root).unwrap();
    samples.bytes("network", &net.id().0);
    samples.bytes("field", &borsh::to_vec(&signed).unwrap());
    samples.bytes("what a signer signs", &signed.commitment.digest(net.id()).0);
    samples.bytes("manifest", &borsh::to_vec(&manifest).unwrap());
    for part in manifest.parts() {
        let chunks = part.chunks.iter().flat_map(|chunk| snapshots::chunk(&*store, chunk.digest).unwrap());
        samples.bytes(&format!("part {}", part.name), &Vec::from_iter(chunks));
    }
    samples.compare("snapshot.hex");
}

/// The rows of that node, and of one that loads the snapshot.
pub(crate) fn rows() -> Vec<(&'static str, Vec<u8>, Vec<u8>)> {
    let (net, source, SignedSnapshot { commitment, .. }) = made();
    let (manifest, store) = (snapshots::manifest(&*source, commitment.root).unwrap(), MemoryStore::shared());
    let load =
        || snapshots::load(&net.genesis, &(store.clone() as SharedStore), &commitment, &manifest, None);
    load().unwrap_err();
    let half_loaded = store.rows();
    for chunk in manifest.chunks() {
        store.shelf().put(chunk.digest, &snapshots::chunk(&*source, chunk.digest).unwrap()).unwrap();
    }
    load().unwrap();
    let own = ["chain/commitments", "chain/history-after", "chain/loading", "snapshots/kept"];
    [source.rows(), half_loaded, store.rows()]
        .concat()
        .into_iter()
        .filter(|(table, ..)| own.contains(table))
        .collect()
}

/// The rows of a join, and of the search for payments that follows it.
pub(crate) fn joining_rows() -> Vec<(&'static str, Vec<u8>, Vec<u8>)> {
    let ((net, source, SignedSnapshot { commitment, .. }), basalt) = made_after(|basalt| {
        let script_pubkey = chain::deposit_memo(&[(account(1).key(), Sats(9_000))]);
        let memo = bitcoin::TxOut { value: bitcoin::Amount::ZERO, script_pubkey };
        let outputs = vec![derived(&setup().genesis().first_signers().unwrap()).output(Sats(9_000)), memo];
        let inputs = |count| vec![bitcoin::OutPoint::null(); count];
        basalt.idle(1);
        // The first is a coinbase, whose deposit waits. The second has the form of a forward.
        basalt.mine(vec![transaction(inputs(1), outputs.clone()), transaction(inputs(2), outputs)]);
    });
    let (manifest, store) = (snapshots::manifest(&*source, commitment.root).unwrap(), MemoryStore::shared());
    for chunk in manifest.chunks() {
        store.shelf().put(chunk.digest, &snapshots::chunk(&*source, chunk.digest).unwrap()).unwrap();
    }
    let shared: SharedStore = store.clone();
    snapshots::load(&net.genesis, &shared, &commitment, &manifest, None).unwrap();
    join::write_sample_rows(&net.genesis, commitment, &shared);

    let (chain, mut custody) = (net.open(store.clone()), Custody::open(net.genesis.clone(), shared, vec![]));
    let (mut events, mut rows) = (Vec::from_iter((0..8).map(|_| Event::Tick)), Vec::new());
    while let Some(event) = events.pop() {
        for action in tell(&mut custody, &chain, None, event) {
            match action {
                Action::Basalt(request) => events.extend(basalt.serve(&request).map(Event::Basalt)),
                Action::Work(job) => events.push(Event::Done(custody::testing::run(job, [0; 32]))),
                _ => {}
            }
        }
        rows.extend(store.rows());
    }
    let own =
        ["deposits/before-snapshot", "deposits/inherited-claims", "deposits/spends", "deposits/unbooked"];
    rows.retain(|(table, ..)| table.starts_with("join/") || own.contains(table));
    rows
}

#[test]
fn the_messages_of_joining() {
    let ((net, store, signed), mut samples) = (made(), Samples::default());
    let Commitment { block, root, .. } = signed.commitment;
    let questions = [
        Question::Offer,
        Question::Steps(BasaltHeight(9)),
        Question::Snapshot(block),
        Question::Manifest(root),
        Question::Chunk(root),
        Question::Blocks(block),
        Question::Prunes,
    ];
    let basalt = bitcoin::constants::genesis_block(bitcoin::Network::Regtest);
    let proof = SnapshotProof { headers: vec![net.genesis.header()], body: Body::default() };
    let answers = [
        Answer::Lacks,
        Answer::Offer,
        Answer::Steps(Vec::from_iter(Step::new(BasaltHeight(9), &basalt, &basalt.txdata[0], None))),
        Answer::Snapshot(proof.into()),
        Answer::Manifest(snapshots::manifest(&*store, root).unwrap()),
        Answer::Chunk(vec![7; 3]),
        Answer::Blocks(vec![0; 4]),
        Answer::Ancestors(join::Ancestors { headers: Vec::new() }),
        Answer::Prunes,
    ];
    samples.bytes("a question with its number", &message::question(5, Question::Offer));
    samples.bytes("an answer with its number", &message::answer(5, &Answer::Lacks));
    samples.variants("question", &questions);
    samples.variants("answer", &answers);
    samples.compare("wire-joining.hex");
}
