//! Who may make a block: a lottery that stands in for proof of work.
//!
//! In each slot each rig draws a number that depends on the network, the rig and the slot alone, so anyone can
//! check it and nobody can grind it. The ticket wins if the number is below a target in proportion to the
//! rig's hashrate. Other nodes check it against the rig's ceiling; a throttled rig uses a lower target, and so
//! passes over some tickets that would have been accepted.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bitcoin::hashes::{Hash, HashEngine, sha256};
use primitives::{GenesisHash, Key, SecretKey, Slot};

use crate::types::{Annex, Block, Body, Genesis, Hashrate, Header, Rig, RigId, Rules, Ticket};

/// One network's lottery. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Lottery {
    network: GenesisHash,
    first_rules: Rules,
    block_seconds: u64,
    rigs: Arc<[Rig]>,
}

impl Lottery {
    /// The lottery of `genesis`. It costs a [`Genesis::hash`].
    pub fn new(genesis: &Genesis) -> Self {
        let rigs = genesis.rigs.as_slice().into();
        Self {
            network: genesis.hash(),
            first_rules: genesis.first_rules(),
            block_seconds: genesis.params.block_seconds,
            rigs,
        }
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
    pub fn tie_break(&self, ticket: Ticket) -> u64 {
        self.draw(ticket).1
    }

    /// An empty block on any `parent`, with no need for the chain's state. It is valid if `ticket` wins and is
    /// later than the parent's, `owner` owns its rig, `producer` is advertised, and the rules are still those of genesis.
    pub fn mine(&self, parent: &Header, ticket: Ticket, producer: Key, owner: &SecretKey) -> Block {
        self.mine_under(self.first_rules, parent, ticket, producer, owner)
    }

    /// The same, if these `rules` are in force after `parent`.
    pub fn mine_under(
        &self,
        rules: Rules,
        parent: &Header,
        ticket: Ticket,
        producer: Key,
        owner: &SecretKey,
    ) -> Block {
        self.mine_with(Annex::under(rules), parent, ticket, producer, owner)
    }

    /// The same with this `annex`.
    pub fn mine_with(
        &self,
        annex: Option<Box<Annex>>,
        parent: &Header,
        ticket: Ticket,
        producer: Key,
        owner: &SecretKey,
    ) -> Block {
        let body = Body { annex, ..Body::default() };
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
