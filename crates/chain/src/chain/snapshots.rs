//! Gathering the signatures on a snapshot, and finding the blocks that commit to one. `state/cut.rs` has the snapshot's contents.

use std::collections::BTreeMap;

use primitives::{BlockId, Height};
use snapshot::Commitment;
use vault::{Seat, SignerSet};

use super::Chain;
use super::Lookup::Found;
use crate::rules::snapshots;
use crate::state::tables::{COMMITMENTS, HISTORY_AFTER};
use crate::state::{Cut, State};
use crate::types::{Block, InvalidBlock, SignedSnapshot, SnapshotSignature};

/// The first signature of each seat on each snapshot that a block may still commit to. A liar thus wastes only its own seat.
#[derive(Default)]
pub(super) struct SignaturePool(BTreeMap<(BlockId, Seat), SnapshotSignature>);

/// What became of a [`SnapshotSignature`] or an [`Enrolment`](crate::Enrolment).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pooled {
    /// It is kept.
    New,
    /// It was here already.
    Known,
    /// No block on this node's tip needs it. An honest peer may have sent it.
    Needless,
    /// It is not that seat's.
    Forged,
}

impl Chain {
    /// The chain's part of a snapshot at the newest sealed block that closes an election, unless it has been taken since the node passed it.
    /// An [audit](Self::serve_an_audit) gets them all, oldest first, even if one seal passes several.
    ///
    /// A node gets it only once a seal covers its block. After a settlement, a seating below that block may still come.
    pub fn take_cut(&mut self) -> Option<Cut> {
        let covered = self.last_seal().map(|seal| seal.block().height);
        let cut =
            self.cuts.pop_front_if(|cut| self.serves_an_audit || Some(cut.header().height) <= covered)?;
        Some(cut.with_offices(self.offices()))
    }

    /// Call it when the store holds exactly the state of the sealed block.
    pub(super) fn note_cut(&mut self) {
        let closes = self.sealed_state.turnouts.back().is_some_and(|it| it.closing == self.sealed());
        if closes && self.sealed_state.rules().commits_to_snapshots() {
            let (store, header) = (self.store.snapshot(), *self.tree.root_header());
            let cut = Cut::new(self.genesis.clone(), store, header, &self.sealed_state);
            self.cuts.retain(|_| self.serves_an_audit);
            self.cuts.push_back(cut);
        }
    }

    /// The set that signs a snapshot at `block`, while the best chain could still commit to one and has not.
    pub fn snapshot_signers(&self, block: BlockId) -> Option<&SignerSet> {
        if !snapshots::is_open(&self.tip_state, block)
            || COMMITMENTS.get(&*self.store, &block.height).is_some()
        {
            return None;
        }
        let Found(closing) = self.header(block) else { return None };
        snapshots::signers(&self.tip_state, &closing)
    }

    /// Whether a block may yet commit to a snapshot at the sealed `block`, and no sealed one has.
    pub fn may_yet_commit_at(&self, block: BlockId) -> bool {
        let carrier = COMMITMENTS.get(&*self.store, &block.height).map(|(carrier, _)| carrier);
        snapshots::is_open(&self.sealed_state, block)
            && carrier.is_none_or(|it| it.height > self.sealed().height)
    }

    /// Keeps a signature for the blocks that this node builds.
    pub fn add_snapshot_signature(&mut self, signed: SnapshotSignature) -> Pooled {
        let SnapshotSignature { commitment, seat, signature } = signed;
        let Some(set) = self.snapshot_signers(commitment.block) else { return Pooled::Needless };
        match self.signatures.0.get(&(commitment.block, seat)) {
            Some(known) if *known == signed => return Pooled::Known,
            Some(_) => return Pooled::Needless,
            None => {}
        }
        if !set.key_at(seat).is_some_and(|key| key.verify(&commitment.digest(self.network()), &signature)) {
            return Pooled::Forged;
        }
        self.signatures.0.retain(|&(block, _), _| snapshots::is_open(&self.tip_state, block));
        self.signatures.0.insert((commitment.block, seat), signed);
        Pooled::New
    }

    /// Whether a signer has signed another root for the same two blocks, while no block commits to either.
    pub fn is_signed_otherwise(&self, own: &Commitment) -> bool {
        let is_rival = |it: Commitment| it != *own && Commitment { root: own.root, ..it } == *own;
        self.signatures.0.values().any(|it| is_rival(it.commitment))
            && self.snapshot_signers(own.block).is_some()
    }

    /// The snapshot that the next block should commit to, if both layers have signed one.
    pub(super) fn next_snapshot(&self) -> Option<SignedSnapshot> {
        let mut by_snapshot = BTreeMap::new();
        for &SnapshotSignature { commitment, seat, signature } in self.signatures.0.values() {
            let empty = SignedSnapshot { commitment, signatures: Vec::new() };
            let key = (commitment.block, commitment.digest(self.network()));
            by_snapshot.entry(key).or_insert(empty).signatures.push((seat, signature));
        }
        by_snapshot.into_values().find(|snapshot| {
            self.snapshot_signers(snapshot.commitment.block).is_some()
                && self.may_carry(snapshot, &self.tip_state)
        })
    }

    /// `state` is that of the block's parent.
    pub(super) fn check_snapshot(&self, block: &Block, state: &State) -> Result<(), InvalidBlock> {
        match block.body.annex.as_ref().and_then(|annex| annex.signed_snapshot()) {
            Some(snapshot) if !self.may_carry(&snapshot, state) => Err(InvalidBlock::UnsignedSnapshot),
            _ => Ok(()),
        }
    }

    fn may_carry(&self, snapshot: &SignedSnapshot, state: &State) -> bool {
        let Found(closing) = self.header(snapshot.commitment.block) else { return false };
        snapshots::is_signed(self.network(), state, &closing, snapshot)
    }

    /// The snapshots that sealed blocks commit to, newest first, each with the first block that carries it.
    pub fn commitments(&self) -> impl Iterator<Item = (BlockId, Commitment)> {
        let up_to = |height: Height| COMMITMENTS.floor(&*self.store, &height);
        let all = std::iter::successors(up_to(Height::MAX), move |(_, it)| up_to(it.block.height.minus(1)));
        all.filter(|(carrier, _)| carrier.height <= self.sealed().height)
    }

    /// What the best chain, sealed or not, commits to for the block at `height`.
    pub fn commitment_at(&self, height: Height) -> Option<Commitment> {
        COMMITMENTS.get(&*self.store, &height).map(|(_, commitment)| commitment)
    }

    /// It holds every block above this height. That is zero unless it has started from a snapshot, or has pruned.
    ///
    /// **While it is not zero, a request, a credit or a withdrawal that this node cannot find may still be recorded.**
    pub fn first_height(&self) -> Height {
        HISTORY_AFTER.get(&*self.store, &()).unwrap_or_default()
    }
}
