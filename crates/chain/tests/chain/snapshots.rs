//! Which snapshots a block may commit to, and when a producer does.

use bitcoin::hashes::Hash;
use chain::testing::Kept;
use chain::testing::{Network, Setup, device, producer};
use chain::{
    Annex, BlockError, Body, CHAIN_VERSION, Chain, Genesis, InvalidBlock, Loader, Pooled, Rules,
    SignedSnapshot, SnapshotSignature,
};
use primitives::{Digest, Height};
use snapshot::Commitment;
use store::{SharedStore, Store};
use vault::Seat;

use crate::watches::watch;
use crate::{offer, run};

const UNSIGNED: Result<(), BlockError> = Err(BlockError::Invalid(InvalidBlock::UnsignedSnapshot));

/// A chain just past its first election. The members of genesis weigh 8, 6, 4 and 2.
fn closed() -> (Network, Chain) {
    let net = Network::with(Genesis { version: CHAIN_VERSION, ..Setup::default().genesis() });
    let mut chain = net.chain();
    net.grow(&mut chain, run(0, 22));
    (net, chain)
}

pub(crate) fn commitment(chain: &Chain, height: u64) -> Commitment {
    let header = chain.header_at(Height(height)).unwrap();
    let (basalt_block, root) = (bitcoin::BlockHash::all_zeros(), Digest([1; 32]));
    Commitment { block: header.id(), basalt_height: header.basalt_height, basalt_block, root }
}

/// A node that has started from the snapshot at the sealed block of `chain`, which must close an election.
pub(crate) fn joined(net: &Network, chain: &mut Chain, store: SharedStore) -> Chain {
    let (block, shelf) = (chain.sealed(), store.shelf());
    let mut writer = snapshot::Writer::new(Some(&*shelf));
    chain.take_cut().unwrap().write(&mut writer, primitives::Seq::ZERO, block, 0).unwrap();
    let manifest = writer.finish().unwrap();
    let commitment = Commitment { root: manifest.root(), ..commitment(chain, block.height.0) };
    let loader = Loader::begin(&*store, snapshot::Reader::new(&manifest, &*shelf), commitment).unwrap();
    loader.unwrap().finish(&net.genesis).unwrap();
    net.open(store)
}

fn signed(net: &Network, commitment: Commitment, devices: u8, members: &[u8]) -> SignedSnapshot {
    let digest = commitment.digest(net.id());
    let devices = (0..devices).map(|it| (Seat::Device(it), device(it.into()).sign(&digest)));
    let members = members.iter().map(|&it| (Seat::Member(it), producer(it.into()).sign(&digest)));
    SignedSnapshot { commitment, signatures: devices.chain(members).collect() }
}

fn carry(net: &Network, chain: &mut Chain, snapshot: &SignedSnapshot) -> Result<(), BlockError> {
    let body = Body { annex: Annex::with(Rules::NEWEST, Some(snapshot), &[]), ..Body::default() };
    offer(net, chain, &net.block(&chain.tip_header(), 0, body)).map(drop)
}

fn pool(chain: &mut Chain, snapshot: &SignedSnapshot) -> Vec<Pooled> {
    let commitment = snapshot.commitment;
    let each = snapshot.signatures.iter().map(|&(seat, signature)| SnapshotSignature {
        commitment,
        seat,
        signature,
    });
    each.map(|it| chain.add_snapshot_signature(it)).collect()
}

#[test]
fn a_snapshot_needs_the_threshold_of_devices_and_over_half_the_weight() {
    let (net, mut chain) = closed();
    let it = commitment(&chain, 20);
    let good = signed(&net, it, 11, &[0, 2]);
    let mut repeated = signed(&net, it, 10, &[0, 1]);
    repeated.signatures.insert(0, repeated.signatures[0]);
    let forged = SignedSnapshot { commitment: Commitment { root: Digest([2; 32]), ..it }, ..good.clone() };

    for bad in [signed(&net, it, 10, &[0, 1, 2, 3]), signed(&net, it, 15, &[0, 3]), repeated, forged] {
        assert_eq!(carry(&net, &mut chain, &bad), UNSIGNED);
    }
    assert_eq!(carry(&net, &mut chain, &good), Ok(()));
    assert_eq!(chain.commitment_at(Height(20)), Some(it));
}

#[test]
fn a_snapshot_stands_at_the_close_of_one_of_the_last_two_elections() {
    let (net, mut chain) = closed();
    let it = commitment(&chain, 20);
    let elsewhere = Commitment { basalt_height: it.basalt_height.plus(1), ..it };
    for bad in [commitment(&chain, 21), commitment(&chain, 0), elsewhere] {
        assert_eq!(carry(&net, &mut chain, &signed(&net, bad, 11, &[0, 1])), UNSIGNED);
    }
    net.grow(&mut chain, run(0, 37));
    assert_eq!(carry(&net, &mut chain, &signed(&net, it, 11, &[0, 1])), Ok(()));
    assert_eq!(chain.tip().height, Height(60));
    assert_eq!(carry(&net, &mut chain, &signed(&net, it, 11, &[0, 1])), UNSIGNED);
}

#[test]
fn a_producer_carries_a_quorum_once_and_again_after_a_reorg_whatever_a_liar_signs() {
    let (net, mut chain) = closed();
    let it = commitment(&chain, 20);
    let carried = |chain: &mut Chain| net.grow(chain, [1])[0].body.annex.as_ref().unwrap().snapshot();
    let lie = signed(&net, Commitment { root: Digest([0; 32]), ..it }, 4, &[3]);
    assert_eq!(pool(&mut chain, &SignedSnapshot { commitment: it, ..lie.clone() }), [Pooled::Forged; 5]);
    assert_eq!(pool(&mut chain, &lie), [Pooled::New; 5]);
    pool(&mut chain, &signed(&net, it, 14, &[0, 1]));
    assert_eq!(carried(&mut chain), None, "four of those seats are used up");

    pool(&mut chain, &signed(&net, it, 15, &[]));
    let fork = chain.tip_header();
    assert_eq!([carried(&mut chain), carried(&mut chain)], [Some(it), None]);
    assert_eq!(chain.commitments().count(), 0, "it is not sealed");

    net.feed(&mut chain, &net.branch(&fork, run(2, 3)));
    assert_eq!(carried(&mut chain), Some(it));
    let carrier = chain.tip();
    chain.add_seal(net.seal(&chain, carrier)).unwrap();
    assert_eq!(Vec::from_iter(chain.commitments()), [(carrier, it)]);
}

fn root(chain: &mut Chain) -> Digest {
    let (cut, mut writer) = (chain.take_cut().unwrap(), snapshot::Writer::new(None));
    cut.write(&mut writer, primitives::Seq::ZERO, chain.genesis().header().id(), 0).unwrap();
    writer.finish().unwrap().root()
}

#[test]
fn a_snapshot_under_the_fourth_rules_has_a_part_that_a_build_of_the_third_refuses() {
    let [third, fourth] = [6, 7].map(|version| {
        let net = Network::with(Genesis { version, ..Setup::default().genesis() });
        let (mut chain, mut writer) = (net.chain(), snapshot::Writer::new(None));
        net.grow(&mut chain, run(0, 22));
        chain.add_seal(net.seal(&chain, chain.tip())).unwrap();
        chain
            .take_cut()
            .unwrap()
            .write(&mut writer, primitives::Seq::ZERO, net.genesis.header().id(), 0)
            .unwrap();
        Vec::from_iter(writer.finish().unwrap().parts().iter().map(|it| it.name.clone()))
    });

    assert_eq!(Vec::from_iter(fourth.iter().filter(|it| !third.contains(it))), ["rules-4"]);
}

#[test]
fn a_cut_is_made_only_of_a_sealed_block_and_later_seals_leave_it_alone() {
    let [(net, mut early), (_, mut late)] = [closed(), closed()];
    assert!(early.take_cut().is_none());
    early.add_seal(net.seal(&early, early.id_at(Height(20)).unwrap())).unwrap();

    late.submit(net.withdrawal(0, 0, primitives::Sats(50_000))).unwrap();
    net.grow(&mut late, [0]);
    late.add_seal(net.seal(&late, late.tip())).unwrap();
    assert_eq!(late.sealed_account(chain::testing::account(0).key()).nonce, 1);
    assert_eq!(root(&mut early), root(&mut late));
}

#[test]
fn a_cut_of_a_settled_block_waits_for_a_seal_and_has_a_seating_that_came_meanwhile() {
    let [(net, mut settled), (_, mut sealed)] = [closed(), closed()];
    net.feed(&mut sealed, &net.grow(&mut settled, run(0, 20)));
    settled.settle(settled.id_at(Height(40)).unwrap()).unwrap();
    for height in [30, 41] {
        assert!(settled.take_cut().is_none());
        let seal = net.seal(&sealed, sealed.id_at(Height(height)).unwrap());
        sealed.add_seal(seal.clone()).unwrap();
        settled.add_seal(seal).unwrap();
    }
    assert_eq!(root(&mut settled), root(&mut sealed));
}

#[test]
fn no_later_twin_takes_the_place_of_a_seating_that_is_in_a_signed_snapshot() {
    let (net, mut chain) = closed();
    net.grow(&mut chain, run(0, 20));
    let [earlier, later] = [21, 22].map(|height| {
        let seal = net.seal(&chain, chain.id_at(Height(height)).unwrap());
        net.commit(
            chain::Statement { number: primitives::SealNumber(height), ..seal.statement },
            seal.attestations,
        )
    });
    chain.add_seal(earlier.clone()).unwrap();
    chain.add_seal(net.seal(&chain, chain.id_at(Height(41)).unwrap())).unwrap();
    let snapshot = signed(&net, commitment(&chain, 40), 11, &[0, 1]);
    carry(&net, &mut chain, &snapshot).unwrap();

    assert!(chain.add_seal(later).is_err());
    assert_eq!(chain.offices()[1].block, earlier.block());
}

/// Release 0.3.0 follows a reorg without touching the rows of watches that this build has written.
#[test]
fn the_watches_of_a_block_that_lost_a_reorg_under_the_last_release_are_in_no_snapshot() {
    let root_if = |has_gone_back: bool| {
        let net = Network::with(Genesis { version: CHAIN_VERSION, ..Setup::default().genesis() });
        let store = store::MemoryStore::shared();
        let mut chain = net.open(store.clone());
        let action = chain::Action::Watch { watch: watch(0, 1..=1), fee: primitives::Sats(10_000) };
        chain.submit(chain::Request::sign(net.id(), &chain::testing::account(0), 0, action)).unwrap();
        net.grow(&mut chain, run(0, 22));
        let (key, _) = store.scan("chain/watches", &[], 1).pop().unwrap();
        if has_gone_back {
            let of_the_loser = (primitives::BasaltHeight::ZERO, vec![watch(0, 2..=2)]);
            store.put("chain/watches", key, Some(borsh::to_vec(&of_the_loser).unwrap()));
        }
        chain.add_seal(net.seal(&chain, chain.tip())).unwrap();
        root(&mut chain)
    };

    assert_eq!(root_if(true), root_if(false));
}
