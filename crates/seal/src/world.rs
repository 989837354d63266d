//! What a device knows besides the votes, and how it validates a candidate against that.

use chain::Lookup::Found;
use chain::{Chain, Relation, SealError, Statement};
use primitives::{BasaltHeight, BlockId, Epoch, Height, Now, SealNumber};
use signer::Candidate;
use vault::SignerSet;

/// The rest of the node, at one moment.
#[derive(Clone, Copy)]
pub struct World<'a> {
    /// The node's own chain.
    pub chain: &'a Chain,
    /// The time.
    pub now: Now,
    /// Whether the node has caught up and has no alarm. Until then the device only listens.
    pub ready: bool,
    /// Blocks on which this device's payouts rely. It proposes and votes only for blocks known to be on one
    /// chain with each of them; otherwise a seal could orphan a withdrawal that Basalt has already paid.
    pub must_agree: &'a [BlockId],
    /// Whether enough signers have derived the address of an elected set. Until then this device neither proposes to seat it, nor
    /// expects a leader to.
    pub is_derived: &'a dyn Fn(&SignerSet) -> bool,
    /// Whether an elected set could go on signing under the rules that are on their way. If not, this device neither proposes to seat it
    /// nor starts a vote on that.
    pub may_seat: &'a dyn Fn(&SignerSet) -> bool,
    /// Basalt's tip, which a statement records for information.
    pub basalt_height: BasaltHeight,
}

/// How much a seal achieves. A change of office outranks any number of blocks, which the next seal can take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Progress {
    pub(crate) office: Epoch,
    pub(crate) height: Height,
}

impl Progress {
    pub(crate) fn of(statement: &Statement) -> Self {
        Self { office: statement.office, height: statement.block.height }
    }

    /// That of the last seal, which the next must exceed.
    pub(crate) fn so_far(chain: &Chain) -> Self {
        Self { office: chain.office().epoch(), height: last_agreed(chain).height }
    }
}

#[derive(PartialEq, Eq)]
pub(crate) enum Validity {
    Valid,
    NotYet,
    Never,
}

impl World<'_> {
    /// Whether `must_agree` lets the device propose or vote for `block`.
    pub fn allows(&self, block: BlockId) -> bool {
        self.must_agree.iter().all(|&other| self.chain.relation(block, other) == Relation::Compatible)
    }

    /// Whether this device would start a vote on `block`: it is at depth 12 of its own best chain, or
    /// its payouts rely on it.
    ///
    /// The members' attestations are not enough, or a hostile committee could have a short private fork sealed. That would
    /// undo withdrawals at depth 12, and let it elect itself for ever with no more hashrate.
    pub(crate) fn finds_deep(&self, block: BlockId) -> bool {
        let is_relied_on = |&other: &BlockId| matches!(self.chain.descends(other, block), Found(()));
        (matches!(self.chain.on_best_chain(block), Found(())) && block.height <= self.chain.deep().height)
            || self.must_agree.iter().any(is_relied_on)
    }

    /// Whether `statement` seats a set that this device would rather not.
    pub(crate) fn objects_to_seating(&self, statement: &Statement) -> bool {
        incoming(self.chain, statement.block)
            .is_some_and(|set| set.epoch() == statement.office && !(self.may_seat)(set))
    }

    /// Whether `block` can never be sealed, because Basalt has settled another branch.
    pub(crate) fn has_ruled_out(&self, block: BlockId) -> bool {
        self.chain.relation(block, self.chain.sealed()) == Relation::Conflicting
    }

    pub(crate) fn validate(
        &self,
        Candidate { statement, attestations }: &Candidate,
        has_polka: bool,
    ) -> Validity {
        if !self.allows(statement.block) {
            return Validity::NotYet;
        }
        let check = if has_polka { Chain::check_prevoted_statement } else { Chain::check_statement };
        match check(self.chain, statement, attestations) {
            Ok(()) => Validity::Valid,
            Err(SealError::NotYet(_)) => Validity::NotYet,
            Err(error) => {
                tracing::warn!(%error, number = %statement.number, "a candidate for the next seal is invalid");
                Validity::Never
            }
        }
    }
}

pub(crate) fn next_number(chain: &Chain) -> SealNumber {
    chain.last_seal_number().next()
}

/// The block of the last seal that the devices agreed on. Basalt may since have settled a higher one.
pub(crate) fn last_agreed(chain: &Chain) -> BlockId {
    chain.last_seal().map_or(chain.office().block, |seal| seal.block())
}

/// The set that could take office in a seal of `block`.
pub(crate) fn incoming(chain: &Chain, block: BlockId) -> Option<&SignerSet> {
    let elected = chain.newest_election(block)?;
    (elected.epoch() > chain.office().epoch()).then_some(elected)
}
