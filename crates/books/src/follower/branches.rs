//! Which of a server's blocks the books take, and when they leave their own branch for another.

use std::sync::Arc;

use basalt_headers::{Proof, Refusal, Tip};
use bitcoin::{BlockHash, Work};
use primitives::{BasaltHeight, Key, Millis};

use super::inquiry::{Branch, Inquiry, Outcome, Standard};
use super::{Follower, Winner, headers};
use crate::basalt::BasaltBlock;
use crate::checked::CheckedBlock;
use crate::ledger::Books;

impl Follower {
    /// What each block must prove.
    pub fn proof(&self) -> &Proof {
        &self.proof
    }

    /// From now on each block must take 2 to the power of so many hashes, unless genesis asks for more.
    pub fn require_work(&mut self, bits: u8) {
        self.proof.min_work_bits = self.proof.min_work_bits.max(bits);
    }

    /// From now on the blocks from height `from` must be signed by `key`, unless genesis names a key.
    pub fn require_signatures(&mut self, key: Key, from: BasaltHeight) {
        if self.proof.block_key.is_none() {
            (self.proof.block_key, self.signed_from) = (Some(key), from);
            let first_signed = from.max(self.genesis.basalt.height.plus(1));
            self.awaits_signature = self.books().is_some_and(|it| it.height() >= first_signed);
        }
    }

    /// Whether a block whose signature this node has checked vouches for `books`, if any must.
    pub(super) fn is_signed(&self, books: &Books) -> bool {
        books.height() >= self.signed_from && !self.awaits_signature
    }

    /// Takes the books' newest block, which the server has sent again.
    pub(super) fn check_stored_tip(&mut self, block: &BasaltBlock) {
        if let Some(height) = self.books().map(Books::height).filter(|_| self.awaits_signature) {
            let fault = self.proof.check_signature(block.signature.as_ref()).err();
            (self.awaits_signature, self.refusal) =
                (fault.is_some(), fault.map(|fault| Refusal { height, fault }));
        }
    }

    /// Why the server's newest blocks are not followed, if they break the rules for headers.
    pub fn refusal(&self) -> Option<Refusal> {
        self.refusal
    }

    /// Reads all of Basalt again, and until then takes no branch that the present books would not. Returns false, and does nothing, if
    /// the node prunes, since its server may lack the old blocks.
    pub fn read_again(&mut self) -> bool {
        let Some(books) = self.books().filter(|_| self.checkpoints.oldest().is_none()) else { return false };
        let (height, hash) = (books.height(), books.block());
        let winner = self.winner.filter(|_| !self.is_no_loser(height, hash));
        let work = self.work_to_match.or(headers::get(&*self.store, height, hash).map(|it| it.work()));
        self.start_over();
        self.set_winner(winner.or(Some(Winner { height, hash })));
        self.set_work_to_match(work);
        true
    }

    fn standard(&self, now: Millis) -> Option<Standard<'_>> {
        let (store, books) = (&*self.store, self.books.as_ref()?);
        Some(Standard {
            store,
            books,
            start: self.genesis.basalt,
            proof: &self.proof,
            signed_from: self.signed_from,
            now,
        })
    }

    /// Keeps the header of the vault's first block. If its check needs earlier ones, the first inquiry fetches them.
    pub(super) fn begin_headers(&mut self, block: &BasaltBlock) {
        let height = self.genesis.basalt.height;
        if headers::get(&*self.store, height, block.hash).is_none() {
            self.clear_headers();
            Tip::trusted(height, &[block.header()]).inspect(|tip| headers::put(&*self.store, tip));
        }
    }

    fn clear_headers(&mut self) {
        headers::clear(&*self.store);
        self.set_work_to_match(None);
    }

    /// Keeps the header of the block that the books have just connected.
    pub(super) fn keep_header(&mut self, tip: &Tip) {
        headers::put(&*self.store, tip);
        if self.work_to_match.is_some_and(|work| work <= tip.work()) {
            self.set_work_to_match(None);
        }
    }

    pub(super) fn set_work_to_match(&mut self, work: Option<Work>) {
        self.work_to_match = work;
        headers::put_work_to_match(&*self.store, work);
    }

    /// From now on the books are not current until they have caught up with `branch`, whatever becomes of the server that showed it.
    ///
    /// Work counts only if it `compares` with that of the books' headers.
    fn note_winner(&mut self, branch: &Branch, compares: bool) {
        let (height, hash, work) = (branch.end.height(), branch.end.hash(), branch.end.work());
        if compares && self.work_to_match > Some(work) {
            return;
        }
        self.set_winner(Some(Winner { height, hash }));
        if compares {
            self.set_work_to_match(Some(work));
        }
    }

    /// Checks the block that the books or their `inquiry` asked for, and returns it if the books can connect it.
    pub(super) fn check(
        &mut self,
        block: Arc<BasaltBlock>,
        servers_tip: BasaltHeight,
        inquiry: Option<Inquiry>,
        now: Millis,
    ) -> Result<Option<(CheckedBlock, Tip)>, Refusal> {
        let Some(standard) = self.standard(now) else { return Ok(None) };
        let (height, own) = (standard.books.height(), standard.books.block());
        if let Some(parent) =
            standard.header(height, own).filter(|_| inquiry.is_none() && block.parent == own)
        {
            return CheckedBlock::new(block, &parent, &standard.proof_at(height.plus(1)), now).map(Some);
        }
        match inquiry.unwrap_or(Inquiry::from(height.plus(1))).read(&block, servers_tip, &standard)? {
            Outcome::Open(inquiry) => {
                if let Some(branch) = inquiry.leader(&standard) {
                    self.note_winner(branch, !branch.begins_anew);
                }
                self.inquiry = Some(inquiry);
            }
            Outcome::Loses(tip) => self.weighed = Some(tip),
            Outcome::Wins(branch) => self.adopt(&branch),
            Outcome::Undecided => {}
        }
        Ok(None)
    }

    /// A server's chain ends no higher than the books'. Where the target changes it can still have more work, so each such tip is weighed once.
    pub(super) fn weigh_shorter(&mut self, height: BasaltHeight, hash: BlockHash, now: Millis) {
        let Some(standard) = self.standard(now) else { return };
        let own = standard.header(standard.books.height(), standard.books.block());
        let may_be_heavier = own.is_some_and(|own| own.retargets() && height <= own.height())
            && height > standard.start.height
            && standard.header(height, hash).is_none();
        if may_be_heavier && self.weighed != Some(hash) {
            self.inquiry = Some(Inquiry::from(height));
        }
    }

    /// Takes the books back to where `branch` leaves them. They then read its blocks one by one.
    fn adopt(&mut self, branch: &Branch) {
        if branch.begins_anew {
            self.clear_headers();
        }
        if self.books().is_some_and(|books| !branch.includes(books)) {
            self.note_winner(branch, true);
        }
        // A checkpoint can lie below the fork.
        let fork = branch.tips.first().map(Tip::height);
        while self.books().is_some_and(|books| !branch.includes(books) && Some(books.height()) >= fork) {
            self.step_back();
        }
        self.weighed = None;
        branch.tips.iter().for_each(|tip| headers::put(&*self.store, tip));
    }
}
