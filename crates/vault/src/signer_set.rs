//! Both layers of one epoch: the federation, the elected members, and what a quorum of them is.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use bitcoin::absolute::LOCK_TIME_THRESHOLD;
use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use primitives::{BasaltHeight, Epoch, Key, Weight};
use serde::{Deserialize, Serialize};

use crate::{Federation, Tier};

/// The most members a committee can have.
pub const MAX_MEMBERS: usize = 20;

/// The script adds weights up, and its arithmetic takes signed 32-bit operands.
const MAX_TOTAL_WEIGHT: Weight = Weight(i32::MAX as u32);

/// An elected producer.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Member {
    /// The key that it advertised.
    pub key: Key,
    /// The blocks that the key produced.
    pub weight: Weight,
}

/// A signer's place in one signer set.
#[derive(
    Clone,
    Copy,
    Debug,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Seat {
    /// A device, by its number in the federation.
    #[display("device:{_0}")]
    Device(u8),
    /// A member, by rank: 0 is the heaviest.
    #[display("member:{_0}")]
    Member(u8),
}

/// Everything that decides who can spend one epoch's UTXOs. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, Serialize, Deserialize)]
#[serde(try_from = "Unchecked")]
pub struct SignerSet {
    epoch: Epoch,
    federation: Federation,
    members: Arc<[Member]>,
    deadline: BasaltHeight,
}

/// Why some members do not make a signer set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SignerSetError {
    /// There would be no second layer.
    #[error("a signer set needs at least one member")]
    NoMembers,
    /// More than [`MAX_MEMBERS`].
    #[error("a signer set has at most {MAX_MEMBERS} members, not {0}")]
    TooManyMembers(usize),
    /// The seat would cost bytes in every spend and count for nothing.
    #[error("member {0} has no weight")]
    ZeroWeight(Key),
    /// The script could not add the weights up.
    #[error("the members' weights add up to more than {}", MAX_TOTAL_WEIGHT.0)]
    TooMuchWeight,
    /// Nobody could sign in that seat.
    #[error("member key {0} is not a point on the curve")]
    InvalidKey(Key),
    /// One signature would count twice.
    #[error("member key {0} is listed twice")]
    DuplicateKey(Key),
    /// One signature would count in both layers.
    #[error("key {0} is both a device and a member")]
    KeyInBothLayers(Key),
    /// Basalt would read the deadline as a date long past, and open the emergency leaf at once.
    #[error("the deadline must be below height {LOCK_TIME_THRESHOLD}")]
    DeadlineNotAHeight,
    /// Only from decoding: a signer set has one encoding, so that its hash names it.
    #[error("the members are not listed heaviest first, with ties by ascending key")]
    OutOfOrder,
}

impl Member {
    /// Sorts members by rank: heaviest first, and ties by ascending key.
    pub fn rank_order(&self) -> impl Ord + use<> {
        (Reverse(self.weight), self.key)
    }
}

impl SignerSet {
    /// Checks and ranks `members`, which may come in any order.
    pub fn new(
        epoch: Epoch,
        federation: Federation,
        mut members: Vec<Member>,
        deadline: BasaltHeight,
    ) -> Result<Self, SignerSetError> {
        if members.is_empty() {
            return Err(SignerSetError::NoMembers);
        }
        if members.len() > MAX_MEMBERS {
            return Err(SignerSetError::TooManyMembers(members.len()));
        }
        if deadline.0 >= LOCK_TIME_THRESHOLD {
            return Err(SignerSetError::DeadlineNotAHeight);
        }
        members.sort_by_key(Member::rank_order);
        let mut seen = BTreeSet::new();
        for &Member { key, weight } in &members {
            if weight == Weight::ZERO {
                return Err(SignerSetError::ZeroWeight(key));
            }
            if !key.is_valid() {
                return Err(SignerSetError::InvalidKey(key));
            }
            if !seen.insert(key) {
                return Err(SignerSetError::DuplicateKey(key));
            }
            if federation.index_of(&key).is_some() {
                return Err(SignerSetError::KeyInBothLayers(key));
            }
        }
        let set = Self { epoch, federation, members: members.into(), deadline };
        if set.total_weight() > MAX_TOTAL_WEIGHT {
            return Err(SignerSetError::TooMuchWeight);
        }
        Ok(set)
    }

    /// The epoch that this set was elected for.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The devices and their thresholds.
    pub fn federation(&self) -> &Federation {
        &self.federation
    }

    /// The devices' keys, by number.
    pub fn devices(&self) -> &[Key] {
        self.federation.devices()
    }

    /// The members, by rank.
    pub fn members(&self) -> &[Member] {
        &self.members
    }

    /// An emergency spend can be mined in any Basalt block above this height.
    pub fn deadline(&self) -> BasaltHeight {
        self.deadline
    }

    /// The weight of all the members.
    pub fn total_weight(&self) -> Weight {
        self.members.iter().map(|member| member.weight).sum()
    }

    /// The least weight that is enough for `tier`.
    pub fn weight_needed(&self, tier: Tier) -> Weight {
        let divisor = match tier {
            Tier::Normal => 2,
            Tier::Emergency => 3,
        };
        Weight(self.total_weight().0 / divisor + 1)
    }

    /// How few members have that weight.
    pub fn fewest_members(&self, tier: Tier) -> usize {
        self.members_until_enough(tier, self.members.iter())
    }

    /// How many members have it, whichever they are.
    pub fn most_members(&self, tier: Tier) -> usize {
        self.members_until_enough(tier, self.members.iter().rev())
    }

    fn members_until_enough<'a>(&self, tier: Tier, members: impl Iterator<Item = &'a Member>) -> usize {
        let needed = self.weight_needed(tier);
        let sums_before =
            members.scan(Weight::ZERO, |sum, it| Some(std::mem::replace(sum, *sum + it.weight)));
        sums_before.take_while(|&sum| sum < needed).count()
    }

    /// The fewest devices that are enough for `tier`.
    pub fn devices_needed(&self, tier: Tier) -> usize {
        self.federation.devices_needed(tier)
    }

    /// Every seat, in order: the devices by number, then the members by rank.
    pub fn seats(&self) -> impl DoubleEndedIterator<Item = Seat> + Clone + use<> {
        // The constructors bound both counts.
        let (devices, members) = (self.devices().len() as u8, self.members.len() as u8);
        (0..devices).map(Seat::Device).chain((0..members).map(Seat::Member))
    }

    /// The seat that `key` holds. No key holds two.
    pub fn seat_of(&self, key: &Key) -> Option<Seat> {
        self.seats().find(|&seat| self.key_at(seat).as_ref() == Some(key))
    }

    /// The key in `seat`, if this set has such a seat.
    pub fn key_at(&self, seat: Seat) -> Option<Key> {
        match seat {
            Seat::Device(index) => self.devices().get(usize::from(index)).copied(),
            Seat::Member(rank) => self.members.get(usize::from(rank)).map(|member| member.key),
        }
    }

    /// The weight of the member in `seat`: zero for a device, or a seat that this set lacks.
    pub fn weight_at(&self, seat: Seat) -> Weight {
        match seat {
            Seat::Device(_) => Weight::ZERO,
            Seat::Member(rank) => {
                self.members.get(usize::from(rank)).map_or(Weight::ZERO, |member| member.weight)
            }
        }
    }

    /// The weight of the members among `seats`. A seat that is named twice counts once.
    pub fn weight_of(&self, seats: impl IntoIterator<Item = Seat>) -> Weight {
        BTreeSet::from_iter(seats).into_iter().map(|seat| self.weight_at(seat)).sum()
    }
}

/// A signer set as it arrives from a file or the network.
#[derive(BorshDeserialize, Deserialize)]
struct Unchecked {
    epoch: Epoch,
    federation: Federation,
    members: Vec<Member>,
    deadline: BasaltHeight,
}

impl TryFrom<Unchecked> for SignerSet {
    type Error = SignerSetError;

    fn try_from(raw: Unchecked) -> Result<Self, Self::Error> {
        if !raw.members.is_sorted_by_key(Member::rank_order) {
            return Err(SignerSetError::OutOfOrder);
        }
        Self::new(raw.epoch, raw.federation, raw.members, raw.deadline)
    }
}

impl BorshDeserialize for SignerSet {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Self::try_from(Unchecked::deserialize_reader(reader)?)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}
