//! One device's state, and what it does with a seal. The rules on seals are those of `chain/seals.rs` and `chain/twins.rs`.

use super::tree::{Block, Blocks, ROOT, Tree};

/// A seal, or the statement in it. There are two epochs, and `office` tells whether the second is in office.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Seal {
    pub(super) office: u8,
    pub(super) number: u8,
    pub(super) block: Block,
    pub(super) is_seating: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Trust {
    #[default]
    Warm,
    Cold,
    /// It is cold, and the members have vouched for this block since its start.
    Vouched(Block),
}

/// All but `runs_release`, `trust` and `announced` is on its disk.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Device {
    /// It runs release 0.3.0, which neither asks the members nor takes a floor.
    pub(super) runs_release: bool,
    pub(super) trust: Trust,
    pub(super) last: Seal,
    /// A late seating can leave this above the last seal's block.
    pub(super) sealed: Block,
    pub(super) lock: Option<Seal>,
    pub(super) floor: Option<Block>,
    pub(super) pledge: Block,
    /// The floors that it has ever had, if those count for ever.
    pub(super) announced: Blocks,
}

impl Device {
    pub(super) fn decision(&self) -> (u8, u8) {
        (self.last.office, self.last.number)
    }

    /// Whether its chain takes `seal`.
    pub(super) fn accepts(&self, tree: &Tree, seal: Seal) -> bool {
        let is_highest = seal.number == tree.height(seal.block) + seal.office;
        let renumbers = seal.block == self.last.block && is_highest && !self.runs_release;
        let is_next = || {
            !seal.is_seating
                && seal.office == self.last.office
                && seal.number > self.last.number
                && (tree.is_above(seal.block, self.last.block) || renumbers)
        };
        let is_later_twin = self.last.is_seating
            && seal.number > self.last.number
            && tree.extends(seal.block, self.last.block);
        // A seating never goes stale.
        let seats = seal.is_seating && (self.last.office == 0 || (is_later_twin && !self.runs_release));
        !tree.are_rivals(seal.block, self.sealed) && (seats || is_next())
    }

    /// Any seal that it takes ends its lock, whatever that was on.
    pub(super) fn with_seal(self, tree: &Tree, seal: Seal) -> Self {
        let sealed = self.sealed.max(seal.block);
        let pledge = if tree.is_above(self.pledge, sealed) { self.pledge } else { ROOT };
        Self { last: seal, sealed, lock: None, pledge, ..self }
    }

    /// The blocks that its own record forbids it to undo.
    pub(super) fn remembered(&self) -> impl Iterator<Item = Block> {
        [self.sealed, self.pledge].into_iter().chain(self.lock.map(|it| it.block)).chain(self.floor)
    }

    pub(super) fn on_an_empty_disk(self) -> Self {
        Self {
            runs_release: self.runs_release,
            trust: Trust::Cold,
            announced: self.announced,
            ..Self::default()
        }
    }
}

impl std::fmt::Debug for Seal {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let office = [["", ""], [" by set 1", " seating set 1"]][usize::from(self.office)]
            [usize::from(self.is_seating)];
        write!(f, "#{} of block {}{office}", self.number, self.block)
    }
}

impl std::fmt::Debug for Device {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}{:?} at {:?}", if self.runs_release { "0.3.0 " } else { "" }, self.trust, self.last)?;
        self.lock.iter().try_for_each(|lock| write!(f, " locked on {lock:?}"))?;
        self.floor.iter().try_for_each(|floor| write!(f, " with floor {floor}"))?;
        if self.pledge == ROOT { Ok(()) } else { write!(f, " pledged to {}", self.pledge) }
    }
}
