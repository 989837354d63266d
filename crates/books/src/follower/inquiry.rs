//! Checking a server's branch before the books give up a single block for it.
//!
//! An inquiry reads the branch back to where it leaves the books' own, checks it from there, and reads on to see whether it has more work.
//! So a false server can withhold blocks, but cannot undo any. Where the books have no checked header, as in a store of an earlier release,
//! it goes on back through their own blocks until it has the history that the next header's check needs.

use basalt_headers::{Fault, Header, Proof, Refusal, Tip};
use bitcoin::BlockHash;
use chain::BasaltStart;
use primitives::{BasaltHeight, Millis};
use store::Store;

use super::headers;
use crate::basalt::BasaltBlock;
use crate::filters;
use crate::ledger::Books;

/// A winner is checked to its tip, or this far past the books, so that a loser which has grown a little does not take them back.
const LEAD_CHECKED: u32 = 24;

/// What a branch is judged against.
pub(super) struct Standard<'a> {
    pub(super) store: &'a dyn Store,
    pub(super) books: &'a Books,
    pub(super) start: BasaltStart,
    pub(super) proof: &'a Proof,
    /// The first block that needs the signature which the proof asks for.
    pub(super) signed_from: BasaltHeight,
    /// The Unix time.
    pub(super) now: Millis,
}

pub(super) struct Inquiry {
    /// The height at which it began.
    top: BasaltHeight,
    /// The branch from there down.
    trail: Vec<Header>,
    /// The place in `trail` of the newest block that the books hold without a checked header.
    own: Option<usize>,
    /// Set once the trail is checked.
    branch: Option<Branch>,
}

/// A branch that meets the rules.
pub(super) struct Branch {
    /// From a block of the books up to where the inquiry began.
    pub(super) tips: Vec<Tip>,
    /// The newest block that was read.
    pub(super) end: Tip,
    /// Whether its first block had no checked header, so that its work counts from there.
    pub(super) begins_anew: bool,
}

pub(super) enum Outcome {
    /// It wants another block.
    Open(Inquiry),
    /// The branch has more work than the books'.
    Wins(Branch),
    /// The branch ends at this block, with no more work than the books' and no more blocks.
    Loses(BlockHash),
    /// The server has moved to another branch.
    Undecided,
}

impl Inquiry {
    pub(super) fn from(top: BasaltHeight) -> Self {
        Self { top, trail: Vec::new(), own: None, branch: None }
    }

    /// The height of the next block to [`read`](Self::read).
    pub(super) fn wanted(&self) -> BasaltHeight {
        match &self.branch {
            Some(branch) => branch.end.height().plus(1),
            None => BasaltHeight(self.top.0.saturating_sub(self.trail.len() as u32)),
        }
    }

    /// Reads the block that is [`wanted`](Self::wanted), from a server that claims a tip at `servers_tip`.
    pub(super) fn read(
        mut self,
        block: &BasaltBlock,
        servers_tip: BasaltHeight,
        standard: &Standard,
    ) -> Result<Outcome, Refusal> {
        let (height, header) = (self.wanted(), block.header());
        let is_linked = match &self.branch {
            Some(branch) => header.parent == branch.end.hash(),
            None => self.trail.last().is_none_or(|child| child.parent == header.hash),
        };
        if !is_linked {
            return Ok(Outcome::Undecided);
        }
        if self.own.is_none() && self.branch.is_none() && standard.holds(height, header.hash) {
            self.own = Some(self.trail.len());
        }
        // The books' own block vouches for those before it, which may be older than the network.
        if self.own.is_none() || self.branch.is_some() {
            let fault = if height <= standard.start.height {
                Err(Fault::OtherNetwork)
            } else {
                standard.proof_at(height).check(&header, block.signature.as_ref())
            };
            fault.map_err(|fault| Refusal { height, fault })?;
        }
        let branch = match self.branch.take() {
            Some(branch) => {
                Branch { end: branch.end.extend(&header, standard.proof, standard.now)?, ..branch }
            }
            None => {
                self.trail.push(header);
                let Some(branch) = self.check_trail(standard)? else {
                    return Ok(if height == BasaltHeight::ZERO {
                        Outcome::Undecided
                    } else {
                        Outcome::Open(self)
                    });
                };
                branch
            }
        };
        let end = branch.end.height();
        let is_read =
            end >= servers_tip || end >= self.top.plus(LEAD_CHECKED) || branch.includes(standard.books);
        if is_read && standard.is_beaten_by(&branch) {
            Ok(Outcome::Wins(branch))
        } else if end < servers_tip {
            Ok(Outcome::Open(Self { branch: Some(branch), ..self }))
        } else if end > standard.books.height() {
            Err(Refusal { height: end, fault: Fault::LighterBranch })
        } else {
            Ok(Outcome::Loses(branch.end.hash()))
        }
    }

    /// What it has checked so far, if that already has more work than the books.
    pub(super) fn leader(&self, standard: &Standard) -> Option<&Branch> {
        self.branch.as_ref().filter(|branch| standard.is_beaten_by(branch))
    }

    /// `None` until the trail goes back far enough.
    fn check_trail(&self, standard: &Standard) -> Result<Option<Branch>, Refusal> {
        let (first, later) = match self.own {
            Some(place) => {
                let height = BasaltHeight(self.top.0 - place as u32);
                (Tip::trusted(height, &self.trail[place..]), &self.trail[..place])
            }
            None => {
                (self.trail.last().and_then(|it| standard.header(self.wanted(), it.parent)), &self.trail[..])
            }
        };
        let Some(mut end) = first else { return Ok(None) };
        let mut tips = vec![end.clone()];
        for header in later.iter().rev() {
            end = end.extend(header, standard.proof, standard.now)?;
            tips.push(end.clone());
        }
        Ok(Some(Branch { tips, end, begins_anew: self.own.is_some() }))
    }
}

impl Branch {
    /// Whether it has the newest block of `books`.
    pub(super) fn includes(&self, books: &Books) -> bool {
        let place = self.tips.first().and_then(|first| books.height().0.checked_sub(first.height().0));
        place.and_then(|it| self.tips.get(it as usize)).is_some_and(|tip| tip.hash() == books.block())
    }
}

impl Standard<'_> {
    /// What the block at `height` must prove.
    pub(super) fn proof_at(&self, height: BasaltHeight) -> Proof {
        Proof { block_key: self.proof.block_key.filter(|_| height >= self.signed_from), ..*self.proof }
    }

    /// The checked header of one of the books' blocks.
    pub(super) fn header(&self, height: BasaltHeight, hash: BlockHash) -> Option<Tip> {
        headers::get(self.store, height, hash).filter(|_| height <= self.books.height())
    }

    /// Whether the books are known to hold this block.
    pub(super) fn holds(&self, height: BasaltHeight, hash: BlockHash) -> bool {
        let (start, books) = (self.start, self.books);
        [(start.height, start.block), (books.height(), books.block())].contains(&(height, hash))
            || (height <= books.height()
                && filters::get(self.store, height).is_some_and(|it| it.block == hash))
    }

    /// Nothing tells the work of blocks that an earlier release connected, so against those the longer branch wins.
    fn is_beaten_by(&self, branch: &Branch) -> bool {
        match self.header(self.books.height(), self.books.block()).filter(|_| !branch.begins_anew) {
            Some(own) => branch.end.work() > own.work(),
            None => branch.end.height() > self.books.height(),
        }
    }
}
