//! The operator's override, which takes effect only once the device has heard all that could contradict it.
//!
//! Saved withdrawals can be lost if the device goes on below a block that is final somewhere. So the operator's name for the newest such
//! block is never the evidence: it only adds a bound. The evidence is that the members vouch for the device's chain, that every other device
//! has answered and holds nothing later, and that no payout on Basalt relies on more. Only an operator who spells out whom or what to do without can get past that.

use std::collections::BTreeSet;

use books::baton::Baton;
use borsh::{BorshDeserialize, BorshSerialize};
use chain::Lookup::Found;
use chain::Relation;
use primitives::{BlockId, Height, Millis, Now, SealNumber};
use signer::{Act, Newest, Unaccounted, Wait};

use super::sealing::Sealing;
use crate::SyncState;
use crate::context::Context;
use crate::hindrance::Hindrance;
use crate::peers::Peer;
use crate::timeouts::OVERRIDE_WAIT;

/// An operator's override.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Order {
    /// The newest block that is final at any node, running or not.
    pub newest: Newest,
    /// The seats of the devices to do without if they are silent. The operator vouches that none of them holds a later block as final.
    pub absent: BTreeSet<u8>,
    /// Whether to go on although the members object or cannot be heard.
    pub is_without_members: bool,
    /// Whether the record is to be discarded.
    pub discards_record: bool,
    /// Whether to go on whatever the peers and Basalt show, and whoever is silent or objects. That drops a floor too.
    pub is_forced: bool,
}

/// What shows that an operator is wrong about its device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Contradiction {
    /// The operator has missed a seal, and may have missed more.
    #[error("this node or one of its peers holds the later seal {}", .0.0)]
    Seal(SealNumber),
    /// The same, of an operator who has named a block.
    #[error("this node or one of its peers holds the later {} as final", Newest::Block(*.0))]
    Final(BlockId),
    /// The name is mistyped, or is that of a block which has lost.
    #[error("the named block is not on one chain with {}, which is final here", Newest::Block(*.0))]
    Rival(BlockId),
    /// Whoever signed that payout had more than this device and its peers have.
    #[error("a payout in Basalt's blocks or mempool relies on Larkspur {}, for which this device has neither a seal nor a lock", Newest::Block(*.0))]
    Payout(BlockId),
    /// The device may have helped to seal that block.
    #[error("this device has taken {} as its floor, whose seal may exist, and only `force` drops a floor", Newest::Block(*.0))]
    Floor(BlockId),
    /// The record was to be discarded, but the device is signing by it.
    #[error("this device is warm and holds all that its record names, so it keeps that record")]
    RecordInUse,
}

/// How the last override, or confirmation of the disk, stands.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Override {
    /// There was none, or it has taken effect.
    #[default]
    None,
    /// The device has yet to get what is named, to hear the other devices, or to read Basalt.
    Waiting {
        /// What the operator has ordered.
        order: Order,
        /// Whether the device could use its record when the order came.
        was_record_in_use: bool,
        /// The steady time at which it stops waiting for the devices that it may do without.
        patient_until: Millis,
    },
    /// The disk is confirmed, and the device has yet to look at Basalt.
    Confirming {
        /// The steady time at which it stops waiting for a peer with the seal of a payout there.
        patient_until: Millis,
    },
    /// It was dropped.
    Refused(Contradiction),
}

impl Order {
    /// The override that does without nothing.
    pub fn naming(newest: impl Into<Newest>) -> Self {
        Self {
            newest: newest.into(),
            absent: BTreeSet::new(),
            is_without_members: false,
            discards_record: false,
            is_forced: false,
        }
    }

    pub(crate) fn block(&self) -> Option<BlockId> {
        let Newest::Block(block) = self.newest else { return None };
        Some(block)
    }

    /// The devices that it waits for. One that answers is not absent, whatever the operator says: it may hold the only lock on a saved
    /// block, which no status shows.
    pub(crate) fn awaited(&self, cx: &Context) -> Unaccounted {
        if self.is_forced {
            return Unaccounted::default();
        }
        let mut awaited = cx.keys.signer.unaccounted_for(&cx.chain);
        awaited.silent.retain(|seat| !self.absent.contains(seat));
        awaited
    }

    /// Whether it waits for the members to vouch for a block that extends the named one. None can before the first seal.
    pub(crate) fn awaits_members(&self, cx: &Context) -> bool {
        let Context { chain, keys, .. } = cx;
        let is_vouched = || {
            let (named, vouched) = (self.newest.block(chain), keys.signer.vouched_block());
            named.zip(vouched).is_some_and(|(named, it)| matches!(chain.descends(it, named), Found(())))
        };
        !self.is_forced && !self.is_without_members && chain.sealed().height > Height::ZERO && !is_vouched()
    }

    /// What shows that some node holds more as final than it names.
    fn contradiction(&self, cx: &Context) -> Option<Contradiction> {
        let sealed = cx.chain.sealed();
        if self.block().is_some_and(|block| cx.chain.relation(block, sealed) == Relation::Conflicting) {
            return Some(Contradiction::Rival(sealed));
        }
        // An order that leaves the floor in place is of use only to a device that has something left to learn.
        let is_useless = !self.is_forced && !self.discards_record && !cx.keys.signer.is_asking();
        if let Some(floor) = cx.keys.signer.floor().filter(|_| is_useless) {
            return Some(Contradiction::Floor(floor));
        }
        if self.is_forced || are_enough_at_work(cx) {
            return None;
        }
        match (self.newest, newest_shown(cx)) {
            (Newest::Seal(named), (shown, _)) if shown > named => Some(Contradiction::Seal(shown)),
            (Newest::Block(named), (_, shown)) if shown.height > named.height => {
                Some(Contradiction::Final(shown))
            }
            // Until the device holds what is named, that may be the payout's block.
            _ => unsealed_payout(cx, self.newest.block(&cx.chain)?),
        }
    }

    /// Whether the device has all that it needs to obey, and has seen all that could contradict it.
    fn is_due(&self, cx: &Context, is_patient: bool) -> bool {
        let Some(floor) = self.newest.block(&cx.chain) else { return false };
        let is_below_marks =
            matches!(cx.keys.signer.permits(&cx.chain, Act::GiveWord), Err(Wait::BelowMarks(_)));
        let has_looked_around = || {
            has_cleared_basalt(cx, floor)
                && (self.discards_record || !self.awaits_members(cx))
                && self.awaited(cx) == Unaccounted::default()
                && (!is_patient || unasked(cx).is_empty())
        };
        (self.discards_record || !is_below_marks) && (self.is_forced || has_looked_around())
    }
}

impl Override {
    /// Refuses at once what is contradicted already.
    pub(crate) fn of(cx: &Context, order: Order, now: Now) -> Self {
        if let Some(contradiction) = order.contradiction(cx) {
            return Self::Refused(contradiction);
        }
        Self::Waiting {
            order,
            was_record_in_use: is_record_in_use(cx),
            patient_until: now.steady + OVERRIDE_WAIT,
        }
    }

    /// The override that waits, if any.
    pub fn order(&self) -> Option<&Order> {
        let Self::Waiting { order, .. } = self else { return None };
        Some(order)
    }

    pub(crate) fn confirmation(now: Now) -> Self {
        Self::Confirming { patient_until: now.steady + OVERRIDE_WAIT }
    }

    /// Passes the order on to the signer, or drops it, once the device has seen all that it can.
    pub(crate) fn step(&mut self, cx: &Context, sealing: &mut Sealing, is_caught_up: bool, now: Now) {
        if let Some(contradiction) = self.contradiction(cx, is_caught_up, now) {
            tracing::warn!("the operator's word is refused, because {contradiction}");
            *self = Self::Refused(contradiction);
        }
        let signer = &cx.keys.signer;
        match &*self {
            Self::Confirming { .. } if has_cleared_basalt(cx, cx.chain.sealed()) => {
                if let Err(error) = signer.confirm_disk() {
                    tracing::warn!("the disk is not confirmed, because {error}");
                }
                *self = Self::None;
            }
            Self::Waiting { order, patient_until, .. }
                if is_caught_up && order.is_due(cx, now.steady < *patient_until) =>
            {
                tracing::warn!(seats_not_asked = ?unasked(cx), "the override with {} takes effect", order.newest);
                if order.discards_record {
                    signer.discard_record();
                    sealing.reload();
                    // The members could not be asked about a block that extends the record.
                    if order.awaits_members(cx) {
                        return *self = Self::of(cx, Order { discards_record: false, ..order.clone() }, now);
                    }
                }
                if order.is_forced {
                    signer.drop_floor();
                }
                signer.vouch_for(order.newest);
                *self = Self::None;
            }
            _ => {}
        }
    }

    fn contradiction(&self, cx: &Context, is_caught_up: bool, now: Now) -> Option<Contradiction> {
        match self {
            // The order would otherwise strike at any later time, and take votes and pledges that its operator never saw.
            Self::Waiting { order, was_record_in_use, patient_until }
                if order.discards_record
                    && is_record_in_use(cx)
                    && (!was_record_in_use || now.steady >= *patient_until + OVERRIDE_WAIT) =>
            {
                Some(Contradiction::RecordInUse)
            }
            Self::Waiting { order, .. } => order.contradiction(cx),
            // A true disk may only be behind its peers.
            Self::Confirming { patient_until } => unsealed_payout(cx, cx.chain.sealed()).filter(|_| {
                is_caught_up
                    || now.steady >= *patient_until && newest_shown(cx).0 == cx.chain.last_seal_number()
            }),
            Self::None | Self::Refused(_) => None,
        }
    }

    /// Drops an order that a device with nothing left to learn no longer needs.
    pub(crate) fn drop_if_needless(&mut self) {
        if matches!(
            self,
            Self::Confirming { .. } | Self::Waiting { order: Order { discards_record: false, .. }, .. }
        ) {
            *self = Self::None;
        }
    }
}

/// Whether the device is warm and at its marks, so that nothing in its record holds it up.
fn is_record_in_use(cx: &Context) -> bool {
    matches!(cx.keys.signer.permits(&cx.chain, Act::GiveWord), Ok(()) | Err(Wait::CatchingUp))
}

/// With five devices at work every name is soon out of date, and their answers stand in for it. A cold device's do not, even if it is ready.
fn are_enough_at_work(cx: &Context) -> bool {
    let works = |peer: &&Peer| peer.sync_state() == SyncState::Ready && Hindrance::told_by(peer).is_none();
    let at_work = cx.peers.values().filter(works).filter_map(|peer| peer.device);
    BTreeSet::from_iter(at_work).len() >= cx.devices_that_meet_every_seal()
}

/// The newest seal and the newest final block. A stranger's claim counts only once its seal has been downloaded, or anyone could block
/// the override.
fn newest_shown(cx: &Context) -> (SealNumber, BlockId) {
    let known = cx.peers.values().filter(|peer| peer.device.is_some() || peer.is_listed);
    let own = (cx.chain.last_seal_number(), cx.chain.sealed());
    known
        .filter_map(|peer| peer.status)
        .fold(own, |(seal, block), it| (seal.max(it.seal), block.max(it.sealed)))
}

fn has_cleared_basalt(cx: &Context, floor: BlockId) -> bool {
    cx.custody.payouts().newest_baton().is_some() && unsealed_payout(cx, floor).is_none()
}

/// The newest payout whose block this device might help to undo, although it votes only along `floor`.
///
/// A lock will do for a seal, since a power cut can take the newest seal from every disk, and the devices then decide it again.
fn unsealed_payout(cx: &Context, floor: BlockId) -> Option<Contradiction> {
    let Context { chain, custody, keys, .. } = cx;
    let is_covered = |baton: &Baton| {
        let block = baton.relies_on;
        let is_below = |kept| matches!(chain.descends(kept, block), Found(()));
        block.height <= chain.sealed().height
            || (baton.by_emergency && !cx.lacks(block))
            || keys.signer.locked_blocks(chain).into_iter().chain([floor]).any(is_below)
    };
    let mut batons = custody.payouts().pending_baton().into_iter().chain(custody.basalt().baton().copied());
    batons.find(|baton| !is_covered(baton)).map(|baton| Contradiction::Payout(baton.relies_on))
}

/// The seats of the other devices that have told this one nothing.
pub(crate) fn unasked(cx: &Context) -> Vec<u8> {
    let has_spoken = |seat| cx.peers.values().any(|peer| peer.device == Some(seat) && peer.status.is_some());
    let seats = (0..).take(cx.chain.federation().devices().len());
    seats.filter(|&seat| cx.keys.device().is_some_and(|own| own != seat) && !has_spoken(seat)).collect()
}
