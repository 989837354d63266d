//! What a pool can learn at its own node: how its keys stand in the open election, and whether its signatures reach the devices.
//!
//! It is for operators. Nothing that signs or votes reads it.

use std::collections::BTreeSet;

use primitives::{Epoch, Height, Key, Millis, Weight};
use vault::Tier;

use crate::context::Context;
use crate::peers::Peer;
use crate::timeouts::{MISSED_TURNS_COUNT_AFTER, STATUS_MAX_AGE};
use crate::{Hindrance, Rig};

/// A member misses a block that is sealed before it has attested, but hardly this many in a row.
const MISSED_BLOCKS: u32 = 6;

/// A node with more keys shows only its heaviest.
const MAX_KEYS_SHOWN: usize = 32;

/// How a node with a producer's keys or with rigs stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pool {
    /// The epoch that is being elected.
    pub epoch: Epoch,
    /// The weight of the lightest key that would win if the election closed now. It is zero while a seat is free.
    pub last_seat: Weight,
    /// The keys that it holds or mines for, heaviest first.
    pub keys: Vec<PoolKey>,
    /// `None` unless it holds the key of a member in office.
    pub delivery: Option<Delivery>,
}

/// One key in the open election.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PoolKey {
    /// The key.
    pub key: Key,
    /// Its blocks so far.
    pub weight: Weight,
    /// Its place among the eligible keys, from 1, or the one that it would have as one of them. It has none without a block.
    pub rank: Option<usize>,
    /// Why the election could not seat it as things stand.
    pub bar: Option<Bar>,
}

/// What keeps a key from being elected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Bar {
    /// No block can count for it.
    #[error("the key has not been advertised")]
    Unadvertised,
    /// It needs one, and its signer then enrols it.
    #[error("the key has no block in this election yet")]
    NoBlock,
    /// It mines, and has shown no signer.
    #[error("no block of this election has the key's enrolment; its signer must run, and have peers")]
    Unenrolled,
}

/// Whether a member's attestations get to the devices. A seal holds only those of the heaviest members, so the chain cannot tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Delivery {
    /// The devices that know its keys, and have lately acknowledged its messages.
    pub devices: usize,
    /// How many that takes. It is the emergency threshold, so that a few devices which are down alert no pool.
    pub devices_needed: usize,
    /// Why it attests nothing, if it does not.
    pub hindrance: Option<Hindrance>,
}

/// The blocks that have reached depth 12 since a member last attested.
#[derive(Default)]
pub(crate) struct MissedBlocks {
    deep: Height,
    /// How many, and when the first did.
    missed: Option<(u32, Millis)>,
}

impl MissedBlocks {
    pub(crate) fn step(&mut self, cx: &Context, has_attested: bool, now: Millis) {
        let is_new = std::mem::replace(&mut self.deep, cx.chain.deep().height) < self.deep;
        if has_attested || (is_new && !is_member(cx)) {
            self.missed = None;
        } else if is_new {
            let (blocks, _) = self.missed.get_or_insert((0, now));
            *blocks = blocks.saturating_add(1);
        }
    }

    fn are_many(&self, now: Millis) -> bool {
        self.missed.is_some_and(|(blocks, since)| {
            blocks >= MISSED_BLOCKS && now.since(since) >= MISSED_TURNS_COUNT_AFTER
        })
    }
}

fn is_member(cx: &Context) -> bool {
    cx.chain.office().signers.members().iter().any(|member| cx.keys.owns(&member.key))
}

impl Pool {
    /// `None` at a node that has neither rigs nor keys, and at a device.
    pub(crate) fn of(
        cx: &Context,
        rigs: &[Rig],
        hindrance: Option<Hindrance>,
        missed: &MissedBlocks,
        now: Millis,
    ) -> Option<Self> {
        let chain = &cx.chain;
        let held = cx.keys.public().iter().copied().filter(|&key| !chain.is_device_key(key));
        // The blocks of a replaced key count for its successor.
        let own =
            held.chain(rigs.iter().map(|rig| rig.target)).map(|key| chain.current_key(key).unwrap_or(key));
        let own = Some(BTreeSet::from_iter(own)).filter(|own| !own.is_empty())?;

        let (mut keys, mut eligible) = (Vec::new(), Vec::new());
        for member in chain.tally() {
            let bar = chain.lacks_enrolment(member.key).then_some(Bar::Unenrolled);
            if own.contains(&member.key) {
                keys.push(PoolKey {
                    key: member.key,
                    weight: member.weight,
                    rank: Some(eligible.len() + 1),
                    bar,
                });
            }
            eligible.extend(bar.is_none().then_some(member.weight));
        }
        keys.truncate(MAX_KEYS_SHOWN);
        for key in own {
            if keys.len() < MAX_KEYS_SHOWN && keys.iter().all(|it| it.key != key) {
                let bar = if chain.candidacy(key).is_some() { Bar::NoBlock } else { Bar::Unadvertised };
                keys.push(PoolKey { key, weight: Weight::ZERO, rank: None, bar: Some(bar) });
            }
        }
        let last_seat = eligible.get(cx.genesis.params.committee_size.saturating_sub(1));
        let acknowledges = |peer: &&Peer| {
            peer.status.is_some_and(|it| it.knows_keys)
                && peer.echoed.is_some_and(|at| now.since(at) < STATUS_MAX_AGE)
        };
        let delivery = is_member(cx).then(|| Delivery {
            devices: BTreeSet::from_iter(cx.peers.values().filter(acknowledges).filter_map(|it| it.device))
                .len(),
            devices_needed: chain.office().signers.devices_needed(Tier::Emergency),
            hindrance: hindrance.or(missed.are_many(now).then_some(Hindrance::NotVoting)),
        });
        Some(Self {
            epoch: chain.open_election(),
            last_seat: last_seat.copied().unwrap_or_default(),
            keys,
            delivery,
        })
    }
}

impl Delivery {
    /// Whether it attests, and enough devices get what it sends.
    pub fn arrives(&self) -> bool {
        self.hindrance.is_none() && self.devices >= self.devices_needed
    }
}
