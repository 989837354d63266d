//! A small snapshot, part by part. Signers of two builds agree on a root only if they write the same bytes.

use std::sync::Arc;

use books::commitment::Prices;
use chain::testing::{Network, account, device, producer};
use chain::{Annex, Body, CHAIN_VERSION, Genesis, Rules, SignedSnapshot, Watch};
use custody::testing::{MARKET_RATE, ScriptedBasalt, commitment, transaction};
use custody::{Custody, snapshots};
use golden::Samples;
use primitives::{Epoch, Sats, Seq};
use store::{MemoryStore, SharedStore, Store};
use vault::testing::derived;
use vault::{AddressTerms, Seat};

use crate::{requests, setup};

/// A node that has made the snapshot of the first election, and has the block that commits to it.
fn made() -> (Network, Arc<MemoryStore>, SignedSnapshot) {
    let mut genesis = Genesis { version: CHAIN_VERSION, ..setup().genesis() };
    let mut basalt = ScriptedBasalt::found(&mut genesis, &[Sats(5_000_000_000)]);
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
    let body = Body { annex: Annex::with(Rules::THIRD, Some(&signed)), ..Body::default() };
    let carrier = net.block(&chain.tip_header(), 0, body);
    net.feed(&mut chain, [&carrier]);
    (net, store, signed)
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
