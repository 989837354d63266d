//! A member vouches only for a block that extends all that it may have attested.

use std::sync::Arc;

use chain::testing::Kept;
use chain::testing::{Network, Setup, producer};
use chain::{Block, Chain, Params};
use primitives::{BlockId, Epoch, Millis};
use signer::{Basalt, Objection, Signer, Storage};
use store::{MemoryStore, Store};

use crate::bench::CHALLENGE;

/// A network in which no election closes.
pub(crate) fn one_epoch() -> Network {
    Network::new(&Setup { params: Params { epoch_blocks: 1_000, ..Params::default() }, ..Setup::default() })
}

/// Producer 0, on a machine that a test can restart or reboot.
struct Member {
    network: Network,
    chain: Chain,
    basalt: Basalt,
    disk: Arc<MemoryStore>,
    anchor: Arc<MemoryStore>,
    signer: Signer,
    starts: u8,
}

impl Member {
    /// One that has attested the first block with its founding mark.
    fn founder() -> Self {
        let network = one_epoch();
        let mut member = Self {
            chain: network.chain(),
            network,
            basalt: Basalt { buried_office: Some(Epoch::ZERO), ..Basalt::default() },
            disk: MemoryStore::shared(),
            anchor: MemoryStore::shared(),
            signer: vec![].into(),
            starts: 0,
        };
        member.restart();
        member.signer.allow_founding();
        let first = member.grow(1)[0].id();
        member.attest(first);
        member
    }

    fn restart(&mut self) {
        self.starts += 1;
        let storage = Storage::in_stores(self.disk.clone(), self.anchor.clone());
        self.signer =
            Signer::open(self.network.id(), vec![producer(0)], storage, [self.starts; 32], Millis::ZERO)
                .unwrap();
    }

    fn reboot(&mut self) {
        self.anchor = MemoryStore::shared();
        self.restart();
    }

    fn grow(&mut self, count: usize) -> Vec<Block> {
        self.network.grow(&mut self.chain, vec![0; count])
    }

    /// A rival of the child of `parent` on the best chain.
    fn fork(&mut self, parent: BlockId) -> BlockId {
        let rival = self.network.branch(&self.chain.header(parent).unwrap(), [1]);
        self.network.feed(&mut self.chain, &rival);
        rival[0].id()
    }

    fn attest(&self, block: BlockId) {
        self.signer.attest(&self.chain, producer(0).key(), block).unwrap();
    }

    fn seal(&mut self, block: BlockId) {
        self.chain.add_seal(self.network.seal(&self.chain, block)).unwrap();
        self.signer.follow_seals(&self.chain);
    }

    fn vouches(&self, block: BlockId) -> Result<usize, Objection> {
        self.signer.vouch(&self.chain, self.basalt, CHALLENGE, block).map(|vouches| vouches.len())
    }
}

#[test]
fn it_vouches_for_its_tip_and_above_and_remembers_that_tip_without_its_disk() {
    let mut member = Member::founder();
    let blocks = Vec::from_iter(member.grow(3).iter().map(Block::id));
    let rival = member.fork(blocks[0]);
    member.attest(blocks[1]);
    assert!(!member.signer.must_commit() && member.disk.get("signer/record", &[]).is_none());

    member.restart();
    assert_eq!([blocks[1], blocks[2]].map(|block| member.vouches(block)), [Ok(1), Ok(1)]);
    assert_eq!(member.vouches(blocks[0]), Err(Objection::OutOfStep));
    assert_eq!(member.vouches(rival), Err(Objection::Rival));
}

#[test]
fn once_it_has_attested_two_rivals_it_vouches_for_neither_until_one_is_final() {
    let mut member = Member::founder();
    let blocks = Vec::from_iter(member.grow(3).iter().map(Block::id));
    let rival = member.fork(blocks[0]);
    [rival, blocks[1]].into_iter().for_each(|block| member.attest(block));
    assert_eq!([rival, blocks[2]].map(|block| member.vouches(block)), [Err(Objection::Rival); 2]);

    member.seal(blocks[1]);
    assert_eq!(member.vouches(blocks[2]), Ok(1));
}

#[test]
fn with_an_empty_store_it_vouches_for_no_rival_of_a_block_that_it_has_seen_sealed() {
    let mut member = Member::founder();
    let (parent, sealed) = (member.chain.tip(), member.grow(1)[0].id());
    member.seal(sealed);

    member.chain = member.network.chain();
    member.restart();
    assert_eq!(member.grow(1)[0].id(), parent);
    let rival = member.fork(parent);
    assert_eq!(member.vouches(rival), Err(Objection::Rival));
}

#[test]
fn a_rival_that_it_attested_with_an_empty_store_stops_no_vouch_once_it_has_its_old_seal_again() {
    let mut member = Member::founder();
    let (parent, blocks) = (member.chain.tip(), member.grow(2));
    member.seal(blocks[0].id());

    member.chain = member.network.chain();
    member.restart();
    member.grow(1);
    let rival = member.fork(parent);
    let rival = member.fork(rival);
    member.attest(rival);
    member.network.feed(&mut member.chain, &blocks);
    assert_eq!(member.vouches(blocks[1].id()), Err(Objection::Rival));

    member.seal(blocks[0].id());
    assert_eq!(member.vouches(blocks[1].id()), Ok(1));
}

#[test]
fn after_a_reboot_no_seal_ends_its_doubt_but_one_at_or_above_a_block_with_a_new_proof_of_youth() {
    let mut member = Member::founder();
    member.reboot();
    let earlier_proof = member.signer.proof_of_youth(&member.chain).unwrap();
    member.restart();
    assert_ne!(member.signer.proof_of_youth(&member.chain).unwrap(), earlier_proof);
    let blocks = Vec::from_iter(member.grow(4).iter().map(Block::id));
    let orphan = member.fork(blocks[0]);

    member.signer.note_young_block(orphan);
    member.seal(blocks[1]);
    assert_eq!(member.vouches(blocks[3]), Err(Objection::Doubt));
    assert!(member.signer.proof_of_youth(&member.chain).is_some());

    member.signer.note_young_block(blocks[2]);
    assert_eq!(member.vouches(blocks[3]), Err(Objection::Doubt));
    member.seal(blocks[3]);
    member.restart();
    assert_eq!(member.vouches(blocks[3]), Ok(1));
}

#[test]
fn a_founding_mark_ends_no_doubt_after_the_first_seal() {
    let mut member = Member::founder();
    let blocks = Vec::from_iter(member.grow(2).iter().map(Block::id));
    member.seal(blocks[0]);
    member.reboot();
    member.signer.allow_founding();
    member.attest(blocks[1]);
    assert_eq!(member.vouches(blocks[1]), Err(Objection::Doubt));
}

#[test]
fn a_seventeenth_fork_puts_it_in_doubt_through_a_restart() {
    let mut member = Member::founder();
    let blocks = Vec::from_iter(member.grow(18).iter().map(Block::id));
    for (attested, &parent) in blocks[..17].iter().enumerate() {
        assert!(!member.signer.is_in_doubt(), "after {attested} forks");
        let rival = member.fork(parent);
        member.attest(rival);
    }
    member.restart();
    assert_eq!(member.vouches(blocks[17]), Err(Objection::Doubt));
}

#[test]
fn it_vouches_for_nothing_from_the_deadline_on_nor_behind_a_stalled_server_once_it_has_attested_beyond_it() {
    let mut member = Member::founder();
    let (before, deadline) = (member.basalt, member.chain.office().signers.deadline());
    member.basalt.height = deadline;
    assert_eq!(member.vouches(member.chain.tip()), Err(Objection::Deadline));

    member.network = member.network.buried_at(deadline.0);
    let late = member.grow(1)[0].id();
    member.basalt = before;
    assert_eq!(member.vouches(late), Ok(1));
    member.attest(late);
    member.restart();
    assert_eq!(member.vouches(late), Err(Objection::Deadline));
}
