//! Which of a server's blocks the books take, and when they leave their own branch for another.

use std::sync::Arc;

use basalt_headers::{Proof, Refusal, Tip};
use bitcoin::BlockHash;
use primitives::{BasaltHeight, Millis};

use super::inquiry::{Branch, Inquiry, Outcome, Standard};
use super::{Follower, headers};
use crate::basalt::BasaltBlock;
use crate::checked::CheckedBlock;

impl Follower {
    /// What each block must prove.
    pub fn proof(&self) -> &Proof {
        &self.proof
    }

    /// From now on each block must take 2 to the power of so many hashes, unless genesis asks for more.
    pub fn require_work(&mut self, bits: u8) {
        self.proof.min_work_bits = self.proof.min_work_bits.max(bits);
    }

    /// Why the server's newest blocks are not followed, if they break the rules for headers.
    pub fn refusal(&self) -> Option<Refusal> {
        self.refusal
    }

    fn standard(&self, now: Millis) -> Option<Standard<'_>> {
        let (store, books) = (&*self.store, self.books.as_ref()?);
        Some(Standard { store, books, start: self.genesis.basalt, proof: &self.proof, now })
    }

    /// Keeps the header of the vault's first block. If its check needs earlier ones, the first inquiry fetches them.
    pub(super) fn begin_headers(&self, block: &BasaltBlock) {
        let (store, height) = (&*self.store, self.genesis.basalt.height);
        if headers::get(store, height, block.hash).is_none() {
            headers::clear(store);
            Tip::trusted(height, &[block.header()]).inspect(|tip| headers::put(store, tip));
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
            return CheckedBlock::new(block, &parent, &self.proof, now).map(Some);
        }
        match inquiry.unwrap_or(Inquiry::from(height.plus(1))).read(&block, servers_tip, &standard)? {
            Outcome::Open(inquiry) => self.inquiry = Some(inquiry),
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
            (self.weighed, self.inquiry) = (Some(hash), Some(Inquiry::from(height)));
        }
    }

    /// Takes the books back to where `branch` leaves them. They then read its blocks one by one.
    fn adopt(&mut self, branch: &Branch) {
        if self.books().is_some_and(|books| !branch.includes(books)) {
            self.set_winner(Some(super::Winner { height: branch.end.height(), hash: branch.end.hash() }));
        }
        while self.books().is_some_and(|books| !branch.includes(books)) {
            self.step_back();
        }
        self.weighed = None;
        if branch.begins_anew {
            headers::clear(&*self.store);
        }
        branch.tips.iter().for_each(|tip| headers::put(&*self.store, tip));
    }
}
