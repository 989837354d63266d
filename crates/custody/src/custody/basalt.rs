//! What Basalt shows, and how far this node has read it.

use bitcoin::BlockHash;
use books::baton::Baton;
use books::ledger::Books;
use chain::Chain;
use policy::tx::forward::ForwardFees;
use policy::view::places;
use primitives::{BasaltHeight, FeeRate, Key, Millis, Now};
use store::Table;

use super::Custody;

/// See [`Basalt::time`].
pub(super) const TIME: Table<(), Millis> = Table::state("books/time");

/// Basalt, as far as this node has read it.
#[derive(Clone, Copy)]
pub struct Basalt<'a> {
    custody: &'a Custody,
}

impl Custody {
    /// Basalt, as far as this node has read it.
    pub fn basalt(&self) -> Basalt<'_> {
        Basalt { custody: self }
    }

    /// From now on each Basalt block must take 2 to the power of so many hashes, unless genesis asks for more.
    pub fn require_basalt_work(&mut self, bits: u8) {
        self.follower.require_work(bits);
    }

    /// From now on Basalt's blocks from height `from` must be signed by `key`, unless genesis names a key.
    pub fn require_basalt_signatures(&mut self, key: Key, from: BasaltHeight) {
        self.follower.require_signatures(key, from);
    }
}

impl<'a> Basalt<'a> {
    /// Whether Basalt has lately confirmed that this node is at its tip.
    pub fn is_followed(self, now: Now) -> bool {
        self.custody.follower.current(now.steady).is_some()
    }

    /// Whether it has confirmed that at any time since this node started.
    pub fn was_followed(self) -> bool {
        self.custody.has_reached_tip
    }

    /// Whether the Basalt server failed to answer when it was last asked for a block.
    pub fn is_unreachable(self) -> bool {
        self.custody.follower.is_unreachable
    }

    /// Why its newest blocks are not followed, if they break the rules for headers.
    pub fn refusal(self) -> Option<books::basalt::RefusedBlock> {
        self.custody.follower.refusal()
    }

    /// Whether it answered, but lacked the branch that this node has read.
    pub fn is_ahead_of_server(self) -> bool {
        self.custody.follower.is_ahead_of_server()
    }

    /// The height of the newest Basalt block that this node has read.
    pub fn height(self) -> Option<BasaltHeight> {
        self.custody.follower.books().map(Books::height)
    }

    /// The hash of that block.
    pub fn block(self) -> Option<BlockHash> {
        self.custody.follower.books().map(Books::block)
    }

    /// The time in that block's header. `None` until the node has read a block after the vault's first.
    pub fn time(self) -> Option<Millis> {
        self.custody.follower.newest_time
    }

    /// The block at `height` of Basalt's best chain, as this node has read it.
    pub fn block_at(self, height: BasaltHeight) -> Option<BlockHash> {
        self.custody
            .tracker
            .records
            .source_at(self.custody.follower.books()?, height)
            .map(|source| source.block)
    }

    /// The height at which `outpoint` has 100 confirmations, if it is a coinbase's and that is still ahead or was only lately.
    pub fn mature_at(self, outpoint: &bitcoin::OutPoint) -> Option<BasaltHeight> {
        self.custody.follower.books()?.mature_at(outpoint)
    }

    /// What each of Basalt's blocks must prove.
    pub fn proof(self) -> basalt_headers::Proof {
        *self.custody.follower.proof()
    }

    /// The newest height that is buried, and the baton there.
    pub fn buried_baton(self) -> Option<(BasaltHeight, &'a Baton)> {
        let follower = &self.custody.follower;
        chain::Peg::buried(follower).zip(follower.buried_baton())
    }

    /// The newest mined baton.
    pub fn baton(self) -> Option<&'a Baton> {
        self.custody.follower.books().map(Books::baton)
    }

    /// How many deposits Basalt's blocks entitle Larkspur to credit, buried or not.
    pub fn credits(self) -> u64 {
        self.custody.follower.books().map_or(0, Books::credits)
    }

    /// Whether Basalt, as far as this node has read it, bears out every credit on `chain`, at its tip and at its sealed block.
    ///
    /// The two differ until a rewind is sealed. A sealed credit's number then belongs to another deposit in Basalt's log.
    pub fn backs_credits(self, chain: &Chain) -> bool {
        self.custody.follower.backs(chain) && self.custody.follower.holds(chain.last_sealed_credit())
    }

    /// Whether Basalt shows the baton at an office that `chain` has yet to hear of.
    pub fn has_missed_an_office(self, chain: &Chain) -> bool {
        self.custody.follower.books().is_some_and(|books| places::has_missed_an_office(chain, books))
    }

    /// Whether the deadline of the set in office has passed, and Basalt shows no later set.
    pub fn is_emergency(self, chain: &Chain) -> bool {
        self.custody.follower.books().is_some_and(|books| places::is_emergency(chain, books))
    }

    /// The rate that it takes to get into Basalt's next block, if this node has an estimate.
    pub fn market_rate(self) -> Option<FeeRate> {
        self.custody.mempool.view(self.custody.follower.books()?)?.estimate
    }

    /// What a deposit would be charged for its forward now.
    pub fn forward_fees(self, chain: &Chain) -> Option<ForwardFees> {
        let (view, mempool) = self.custody.view(chain)?;
        Some(ForwardFees::at(&view, view.home()?, mempool.market.urgent))
    }
}
