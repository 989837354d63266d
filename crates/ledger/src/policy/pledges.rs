//! The one thing that a signer remembers: the unsealed blocks that it has signed emergency payouts for.
//!
//! Such a payout may be mined at any later time and then settles its block. If the devices regained their quorum
//! meanwhile and sealed a rival block, Basalt would pay one history while Larkspur kept another. So a device that
//! has signed one votes for no rival until Basalt has buried some spend of that baton. A payout needs more devices
//! than a seal can do without, so one of the two always fails.
//!
//! A device that has lost its disk cannot learn what it has signed, so it makes a [`BlankPledge`] instead. So does one that
//! has started with a disk that may be old, but it may take that back once every other device has said what it has pledged.

use borsh::{BorshDeserialize, BorshSerialize};
use chain::{Chain, Office, Relation};
use primitives::{BlockId, Epoch, Height};
use store::{SharedStore, Table};

use crate::books::baton::Baton;

const PLEDGES: Table<(), Vec<Pledge>> = Table::new("pledges");
const BLANK: Table<(), Option<BlankPledge>> = Table::new("blank_pledge");
/// Whether the disk [lacks the past](Pledges::lacks_the_past).
const NEW_DISK: Table<(), bool> = Table::new("new_disk");

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pledge {
    /// The block that the payout relies on.
    pub block: BlockId,
    /// The number of the baton that the payout makes.
    pub baton: u64,
    /// The address that the payout spends from.
    pub from: Epoch,
}

impl Pledge {
    /// No buried baton reaches this number. Such a pledge lasts until its block or a rival is final, or a handover is buried.
    pub const UNKNOWN_BATON: u64 = u64::MAX;
}

/// Stands for any payout that a lost disk may have signed, and so forbids a vote for any block.
///
/// The other devices cannot say which those are. A coordinator may hold this device's signature, and get theirs only later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlankPledge {
    /// A payout that relies on a higher block was signed after the loss, so none from before can follow it.
    pub up_to: Height,
    /// The newest address that such a payout can spend from.
    pub from: Epoch,
}

pub struct Pledges {
    store: SharedStore,
    /// At most one for each fork.
    open: Vec<Pledge>,
    blank: Option<BlankPledge>,
    /// The blank pledge for a disk that may be old. Every start makes its own, so it is not stored.
    pub doubt: Option<BlankPledge>,
    /// Whether the disk has lacked the past at any time since the start.
    was_new: bool,
    /// A block that records a stamp of this process, and so was made after its start.
    pub stamped: Option<BlockId>,
}

impl Pledges {
    pub fn open(store: SharedStore) -> Self {
        let (open, blank) =
            (PLEDGES.get(&*store, &()).unwrap_or_default(), BLANK.get(&*store, &()).flatten());
        let was_new = NEW_DISK.get(&*store, &()).unwrap_or_default();
        Self { store, open, blank, doubt: None, was_new, stamped: None }
    }

    pub fn blank(&self) -> Option<BlankPledge> {
        self.blank.into_iter().chain(self.doubt).max_by_key(|blank| blank.up_to)
    }

    /// A payout that relies on a higher block would end the blank pledge. None would while no block has the stamp.
    pub fn blank_up_to(&self) -> Option<Height> {
        Some(self.blank()?.up_to.max(self.stamped?.height.minus(1)))
    }

    /// The blank pledge of a new disk, leaving any doubt aside.
    pub fn for_lost_disk(&self) -> Option<BlankPledge> {
        self.blank
    }

    pub fn set_blank(&mut self, blank: Option<BlankPledge>) {
        self.blank = blank;
        BLANK.put(&*self.store, &(), &blank);
    }

    pub fn note_new_disk(&mut self) {
        self.was_new = true;
        NEW_DISK.put(&*self.store, &(), &true);
    }

    /// Whether the final block, or that of the `buried` baton, is younger than this process.
    ///
    /// Every payout from before the start is then decided. Its block is final or has lost, or the baton that it spends is gone.
    fn is_past_the_start(&self, buried: Option<BlockId>, chain: &Chain) -> bool {
        buried.into_iter().chain([chain.sealed()]).any(|block| self.is_young(block, chain))
    }

    /// Whether the disk is new, and the chains are not yet [past the start](Self::is_past_the_start).
    ///
    /// The lost disk may have held a settlement. Any block that both layers sign for later comes after that one, if anyone knows of it.
    pub fn lacks_the_past(&self, buried: Option<BlockId>, chain: &Chain) -> bool {
        self.was_new && !self.is_past_the_start(buried, chain)
    }

    /// Stores whether it still does, so that a restart changes nothing.
    pub fn review_new_disk(&self, buried: Option<BlockId>, chain: &Chain) {
        let lacks = self.lacks_the_past(buried, chain);
        if self.was_new && NEW_DISK.get(&*self.store, &()) != Some(lacks) {
            NEW_DISK.put(&*self.store, &(), &lacks);
        }
    }

    /// Whether `block` is known to be younger than this process. No clock is asked, since one that is behind would make old blocks look young.
    pub fn is_young(&self, block: BlockId, chain: &Chain) -> bool {
        self.stamped.is_some_and(|stamped| chain.ancestor(block, stamped.height) == Some(stamped))
    }

    /// Keeps a payout that relies on `block` from ending a blank pledge, unless that block is known to be younger than this process.
    ///
    /// A device that was behind on both chains made its pledge up to a stale tip, and then reads payouts from before its start.
    pub fn discount_if_old(&mut self, block: BlockId, chain: &Chain) {
        if self.blank().is_none() || self.is_young(block, chain) {
            return;
        }
        let raise = |blank: BlankPledge| BlankPledge { up_to: blank.up_to.max(block.height), ..blank };
        self.doubt = self.doubt.map(raise);
        if self.blank != self.blank.map(raise) {
            self.set_blank(self.blank.map(raise));
        }
    }

    /// Records `pledge`. The store must be synced before the signature leaves.
    pub fn add(&mut self, mut pledge: Pledge, chain: &Chain) {
        self.open.retain(|earlier| {
            let same_fork = chain.relation(earlier.block, pledge.block) == Relation::Compatible;
            if same_fork {
                pledge.baton = pledge.baton.max(earlier.baton);
                pledge.from = pledge.from.max(earlier.from);
                pledge.block = std::cmp::max_by_key(pledge.block, earlier.block, |block| block.height);
            }
            !same_fork
        });
        self.open.push(pledge);
        PLEDGES.put(&*self.store, &(), &self.open);
    }

    /// Forgets the pledges that Basalt or a seal has decided. `home` is the office that has the `buried` baton.
    ///
    /// The baton's number alone would not do. A handover can beat the parent of a pledged payout, and the new set has
    /// no emergency in which to make the next baton, so the pledge would hold up seals until its deadline.
    pub fn release(&mut self, buried: &Baton, home: Option<&Office>, chain: &Chain) {
        let (before, sealed) = (self.open.len(), chain.sealed());
        self.open.retain(|pledge| {
            pledge.baton > buried.number
                && home.is_none_or(|home| home.epoch() <= pledge.from)
                && pledge.block.height > sealed.height
                && chain.relation(pledge.block, sealed) != Relation::Conflicting
        });
        if self.open.len() < before {
            PLEDGES.put(&*self.store, &(), &self.open);
        }
        let is_over = |BlankPledge { up_to, from }| {
            buried.relies_on.height > up_to || home.is_some_and(|home| home.epoch() > from)
        };
        self.doubt.take_if(|doubt| is_over(*doubt));
        if self.blank.is_some_and(is_over) {
            tracing::info!("no payout that the lost disk may have signed can be mined any more");
            self.set_blank(None);
        }
    }

    pub fn blocks(&self) -> impl Iterator<Item = BlockId> + '_ {
        self.open.iter().map(|pledge| pledge.block)
    }
}
