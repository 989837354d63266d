//! Who may make a block: a lottery that stands in for proof of work.
//!
//! In each slot each rig draws a number that depends on the network, the rig and the slot alone, so anyone can
//! check it and nobody can grind it. The ticket wins if the number is below a target in proportion to the
//! rig's hashrate. Other nodes check it against the rig's ceiling; a throttled rig uses a lower target, and so
//! passes over some tickets that would have been accepted.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bitcoin::hashes::{Hash, HashEngine, sha256};
use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use serde::{Deserialize, Serialize};
use vault::{Key, SecretKey};

use crate::{Block, Body, Genesis, GenesisHash, Header, Slot};

/// Mining power, in billionths of [`Hashrate::NETWORK`].
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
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
#[serde(transparent)]
pub struct Hashrate(pub u64);

/// A rig's index in the genesis file.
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
#[display("rig {_0}")]
#[serde(transparent)]
pub struct RigId(pub u32);

/// A piece of mining hardware.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rig {
    /// The key that signs its blocks, and so chooses which producer key they count for.
    pub owner: Key,
    /// Its hashrate when it runs flat out.
    pub ceiling: Hashrate,
}

/// One rig's draw in one slot. Ordered by slot first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Ticket {
    /// When.
    pub slot: Slot,
    /// Whose.
    pub rig: RigId,
}

/// One network's lottery. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Lottery {
    network: GenesisHash,
    block_seconds: u64,
    rigs: Arc<[Rig]>,
}

impl Hashrate {
    /// An idle rig.
    pub const ZERO: Self = Self(0);
    /// What wins one ticket in every `block_seconds`, on average.
    pub const NETWORK: Self = Self(1_000_000_000);
    /// As a throttle: whatever the rig's ceiling is.
    pub const MAX: Self = Self(u64::MAX);

    /// That fraction of [`NETWORK`](Self::NETWORK). Anything that is not a positive number gives zero.
    pub fn from_share(share: f64) -> Self {
        Self((share * Self::NETWORK.0 as f64).round() as u64)
    }

    /// This as a fraction of [`NETWORK`](Self::NETWORK).
    pub fn share(self) -> f64 {
        self.0 as f64 / Self::NETWORK.0 as f64
    }
}

impl Lottery {
    /// The lottery of `genesis`. It costs a [`Genesis::hash`].
    pub fn new(genesis: &Genesis) -> Self {
        let rigs = genesis.rigs.as_slice().into();
        Self { network: genesis.hash(), block_seconds: genesis.params.block_seconds, rigs }
    }

    /// The network that it belongs to.
    pub fn network(&self) -> GenesisHash {
        self.network
    }

    /// The rig with that number.
    pub fn rig(&self, id: RigId) -> Option<&Rig> {
        self.rigs.get(usize::try_from(id.0).ok()?)
    }

    /// Whether `ticket` wins with its rig at `throttle`, or at its ceiling if that is lower.
    pub fn wins(&self, ticket: Ticket, throttle: Hashrate) -> bool {
        self.next_win(ticket.rig, throttle, ticket.slot..=ticket.slot).is_some()
    }

    /// The first of `slots` that `rig` wins at `throttle`. It costs a hash a slot, and a small rig can lose
    /// millions in a row, so look only a little way ahead.
    pub fn next_win(&self, rig: RigId, throttle: Hashrate, slots: RangeInclusive<Slot>) -> Option<Ticket> {
        let hashrate = throttle.min(self.rig(rig)?.ceiling);
        let certainty = u128::from(Hashrate::NETWORK.0) * u128::from(self.block_seconds);
        let target = (u128::from(hashrate.0) << 64).checked_div(certainty).filter(|&target| target > 0)?;
        let mut tickets = (slots.start().0..=slots.end().0).map(|slot| Ticket { slot: Slot(slot), rig });
        tickets.find(|&ticket| u128::from(self.draw(ticket).0) < target)
    }

    /// Every one of `slots` that `rig` wins at `throttle`. It costs a hash a slot.
    pub fn all_wins(
        &self,
        rig: RigId,
        throttle: Hashrate,
        slots: RangeInclusive<Slot>,
    ) -> impl Iterator<Item = Ticket> {
        let (first, last) = slots.into_inner();
        let from = move |slot| self.next_win(rig, throttle, slot..=last);
        std::iter::successors(from(first), move |won| from(won.slot.next()))
    }

    /// Settles a tie between two winners of one slot. It is independent of the number that won, which is
    /// lower for a small rig than for a large one.
    pub fn coin_toss(&self, ticket: Ticket) -> u64 {
        self.draw(ticket).1
    }

    /// An empty block on any `parent`, with no need for the chain's state. It is valid if `ticket` wins and is
    /// later than the parent's, `owner` owns its rig, and `producer` is advertised.
    pub fn mine(&self, parent: &Header, ticket: Ticket, producer: Key, owner: &SecretKey) -> Block {
        let body = Body::default();
        Block::sign(self.network, parent.child(ticket, producer, parent.basalt_height, &body), body, owner)
    }

    /// Two independent numbers. The input is kept to one round of SHA-256, since every rig draws in every slot.
    fn draw(&self, ticket: Ticket) -> (u64, u64) {
        let mut engine = sha256::Hash::engine();
        engine.input(&self.network.0);
        engine.input(&ticket.rig.0.to_le_bytes());
        engine.input(&ticket.slot.0.to_le_bytes());
        let hash = sha256::Hash::from_engine(engine).to_byte_array();
        let word = |at: usize| u64::from_le_bytes(std::array::from_fn(|index| hash[at + index]));
        (word(0), word(8))
    }
}
