//! The few blocks, seals and payouts that can exist, by name, and the state that is made of them.

use std::collections::{BTreeMap, BTreeSet};

/// A Larkspur block that records one withdrawal. An election closes at `A1` and at `B1`, with different winners.
///
/// ```text
///         ┌─ A1 (x) ─┬─ A2 (y)
/// trunk ──┤          └─ C2 (z)
///         └─ B1 (y)
/// ```
///
/// Withdrawal `y` has a different place in two queues, so mixing their histories would pay it twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[expect(missing_docs, reason = "the picture names them")]
pub enum Block {
    A1,
    A2,
    C2,
    B1,
}

impl Block {
    pub(crate) const ALL: [Self; 4] = [Self::A1, Self::A2, Self::C2, Self::B1];
    pub(crate) const FORKS: [Self; 3] = [Self::A2, Self::C2, Self::B1];

    pub(crate) fn parent(self) -> Option<Self> {
        matches!(self, Self::A2 | Self::C2).then_some(Self::A1)
    }

    pub(crate) fn agrees_with(self, other: Self) -> bool {
        self == other || self.parent() == Some(other) || other.parent() == Some(self)
    }

    /// A fork that holds it.
    pub(crate) fn fork(self) -> Self {
        if self == Self::A1 { Self::A2 } else { self }
    }

    /// The withdrawals recorded up to it, each as the number of its account.
    pub(crate) fn queue(self) -> &'static [usize] {
        match self {
            Self::A1 => &[0],
            Self::A2 => &[0, 1],
            Self::C2 => &[0, 2],
            Self::B1 => &[1],
        }
    }

    pub(crate) fn elected(self) -> Set {
        if self == Self::B1 { Set::ElectedOnB } else { Set::ElectedOnA }
    }
}

/// A signer set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Set {
    /// That of epoch 0.
    #[default]
    First,
    /// Epoch 1 according to `A1`.
    ElectedOnA,
    /// Epoch 1 according to `B1`.
    ElectedOnB,
}

/// What devices may agree on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Motion {
    pub(crate) number: u8,
    pub(crate) block: Block,
    pub(crate) sitting: Set,
    pub(crate) office: Set,
}

/// A payout's terms. With those of its ancestors they fix the transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Payout {
    pub(crate) relies_on: Block,
    pub(crate) to: Set,
    pub(crate) by_emergency: bool,
}

/// A baton, named by the payouts that lead to it from genesis.
pub(crate) type Lineage = Vec<Payout>;

/// Which deadlines Basalt has reached.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Clock {
    /// None.
    #[default]
    Early,
    /// The first set's.
    Late,
    /// The elected sets' too.
    Later,
}

/// Basalt's best chain.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Basalt {
    pub(crate) mined: Lineage,
    pub(crate) buried: usize,
    pub(crate) clock: Clock,
}

/// What the real code keeps on a device's disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Disk {
    pub(crate) seals: Vec<Motion>,
    /// The final block, by seal or by settling.
    pub(crate) sealed: Option<Block>,
    /// As custody wrote them.
    pub(crate) pledges: Option<Vec<u8>>,
}

impl Disk {
    pub(crate) fn office(&self) -> Set {
        self.seals.last().map_or(Set::First, |seal| seal.office)
    }

    /// The next seal on `block`, without a change of office and with one.
    pub(crate) fn motions(&self, block: Block) -> impl Iterator<Item = Motion> + use<> {
        let (number, sitting) = (self.seals.len() as u8 + 1, self.office());
        let offices = [sitting].into_iter().chain((sitting == Set::First).then(|| block.elected()));
        offices.map(move |office| Motion { number, block, sitting, office })
    }
}

/// The signer sets in which a device has a seat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Tenure {
    #[default]
    Throughout,
    Retiring,
    Incoming,
}

/// An honest device.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Device {
    pub(crate) tenure: Tenure,
    pub(crate) disk: Disk,
    pub(crate) lock: Option<Motion>,
    /// Its shares of payouts that still lack others.
    pub(crate) signed: BTreeSet<Lineage>,
}

impl Device {
    pub(crate) fn sits_in(&self, set: Set) -> bool {
        self.tenure != if set == Set::First { Tenure::Incoming } else { Tenure::Retiring }
    }
}

/// The whole system at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// Sorted, since those of one tenure are interchangeable.
    pub(crate) devices: Vec<Device>,
    pub(crate) basalt: Basalt,
    /// Every payout that an honest device has signed, and whether enough have.
    pub(crate) payouts: BTreeMap<Lineage, bool>,
    /// Every polka, oldest first.
    pub(crate) polkas: Vec<Motion>,
    /// The motions that have a commit, whether or not anyone has put it together.
    pub(crate) decided: BTreeSet<Motion>,
}

impl State {
    /// The motions whose polka came after that of `lock`, and so override it.
    pub(crate) fn polkas_after(&self, lock: Motion) -> impl Iterator<Item = Motion> {
        let later = self.polkas.iter().rev().take_while(move |&&polka| polka != lock);
        later.copied().filter(move |polka| polka.number == lock.number)
    }

    /// Tendermint's rule on prevotes.
    pub(crate) fn lock_allows(&self, device: &Device, motion: Motion) -> bool {
        device.lock.is_none_or(|lock| lock == motion || self.polkas_after(lock).any(|polka| polka == motion))
    }
}
