//! What a member must remember in order to vouch: every block that its attestations may still help to make final.
//!
//! It lives in the anchor alone. A member that has lost its anchor would not believe its disk, so no attestation waits for one.

use borsh::{BorshDeserialize, BorshSerialize};
use chain::Lookup::Found;
use chain::{Chain, Relation};
use primitives::{BasaltHeight, BlockId, codec};

/// A member that has attested more forks than this forgets them, and is in doubt.
pub(crate) const MAX_TIPS: usize = 16;

/// **Saved withdrawals can be lost if a member vouches by an old copy of this.**
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tips {
    /// The newest final block that it has seen.
    sealed: Option<BlockId>,
    /// The highest block that it has attested on each fork above that.
    #[borsh(deserialize_with = "codec::bounded::<MAX_TIPS, _, _>")]
    blocks: Vec<BlockId>,
    /// The greatest Basalt height on which a signature of its own has rested.
    pub(crate) basalt: BasaltHeight,
}

/// Whether `block` is `base` or descends from it.
pub(crate) fn extends(chain: &Chain, block: BlockId, base: BlockId) -> bool {
    matches!(chain.descends(block, base), Found(()))
}

/// Whether a rival of `block` is final.
pub(crate) fn has_lost(chain: &Chain, block: BlockId) -> bool {
    chain.relation(block, chain.sealed()) == Relation::Conflicting
}

impl Tips {
    /// Adds `block`, and says whether there was room for it.
    fn add(&mut self, chain: &Chain, block: BlockId) -> bool {
        if block.height <= chain.sealed().height || self.blocks.iter().any(|&tip| extends(chain, tip, block))
        {
            return true;
        }
        self.blocks.retain(|&tip| !extends(chain, block, tip));
        if self.blocks.len() == MAX_TIPS {
            return false;
        }
        self.blocks.push(block);
        true
    }

    /// Drops the tips that are final or have lost. One that an old store lacks stays.
    fn follow(&mut self, chain: &Chain) {
        let sealed = chain.sealed();
        if self.sealed.is_none_or(|it| it.height < sealed.height) {
            self.sealed = Some(sealed);
        }
        // A tip can also lose to a seal that the member has seen before, if it was attested from an old store.
        self.blocks.retain(|&tip| tip.height > sealed.height && !has_lost(chain, tip));
    }

    /// The blocks that one which the member vouches for must extend.
    pub(crate) fn bases(&self) -> impl Iterator<Item = BlockId> {
        self.sealed.into_iter().chain(self.blocks.iter().copied())
    }
}

/// A member's tips, and whether they are all of them.
pub(crate) struct Attested {
    tips: Tips,
    pub(crate) doubt: Option<Doubt>,
    /// How often it has forgotten its tips.
    pub(crate) overflows: u64,
    /// Whether this process has attested anything.
    pub(crate) has_attested: bool,
    /// What the anchor holds.
    pub(crate) anchored: Option<Tips>,
}

/// The member may have attested blocks that it has forgotten. Each of those is final or has lost once a younger block is final.
#[derive(Default)]
pub(crate) struct Doubt {
    /// A block that cannot have existed when the doubt began.
    pub(crate) young: Option<BlockId>,
}

impl Attested {
    pub(crate) fn new(anchored: Option<Tips>) -> Self {
        let doubt = if anchored.is_some() { None } else { Some(Doubt::default()) };
        Self {
            tips: anchored.clone().unwrap_or_default(),
            doubt,
            overflows: 0,
            has_attested: false,
            anchored,
        }
    }

    /// Its tips, unless it is in doubt.
    pub(crate) fn whole(&self) -> Option<&Tips> {
        if self.doubt.is_some() { None } else { Some(&self.tips) }
    }

    pub(crate) fn follow(&mut self, chain: &Chain) {
        self.tips.follow(chain);
        if let Some(Doubt { young: Some(young) }) = self.doubt
            && extends(chain, chain.sealed(), young)
        {
            tracing::info!("this signer can vouch for rebooted devices from now on");
            self.doubt = None;
        }
    }

    /// Notes an attestation. A block that names a deadline needs only a third of the weight, so its Basalt height counts too.
    pub(crate) fn attest(&mut self, chain: &Chain, block: BlockId) {
        self.has_attested = true;
        self.follow(chain);
        if let Found(header) = chain.header(block) {
            self.reach(header.basalt_height);
        }
        if !self.tips.add(chain, block) {
            self.forget();
        }
    }

    /// Begins a new doubt.
    pub(crate) fn forget(&mut self) {
        self.tips.blocks.clear();
        (self.doubt, self.overflows) = (Some(Doubt::default()), self.overflows + 1);
    }

    pub(crate) fn reach(&mut self, basalt: BasaltHeight) {
        self.tips.basalt = self.tips.basalt.max(basalt);
    }
}
