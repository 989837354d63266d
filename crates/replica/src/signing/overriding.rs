//! The operator's override, which takes effect only once nothing that the device can see contradicts it.
//!
//! Saved withdrawals can be lost if the operator names too low a seal. The device cannot prove the number right, since the node with a
//! later seal may be down. But its peers state their seals, and a payout on Basalt shows that the block on which it relies was sealed.

use std::collections::BTreeSet;

use books::baton::Baton;
use primitives::{Height, Millis, Now, SealNumber};
use signer::{Act, Wait};

use super::sealing::Sealing;
use crate::SyncState;
use crate::context::Context;
use crate::timeouts::OVERRIDE_WAIT;

/// What shows that an operator is wrong about its device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Contradiction {
    /// The operator has missed a seal, and may have missed more.
    #[error("this node or one of its peers holds the later seal {}", .0.0)]
    Seal(SealNumber),
    /// Whoever signed that payout had more than this device and its peers have.
    #[error("a payout in Basalt's blocks or mempool relies on Larkspur block {}, for which this device has neither a seal nor a lock", .0.0)]
    Payout(Height),
    /// The record was to be discarded, but the device is signing by it.
    #[error("this device is warm and holds all that its record names, so it keeps that record")]
    RecordInUse,
}

/// How the last override, or confirmation of the disk, stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Override {
    /// There was none, or it has taken effect.
    #[default]
    None,
    /// The device has yet to get that seal, or to look at its peers and at Basalt.
    Waiting {
        /// The seal that the operator has named.
        newest: SealNumber,
        /// Whether the record is then to be discarded.
        discards_record: bool,
        /// Whether the device could use its record when the order came.
        was_record_in_use: bool,
        /// The steady time at which it stops waiting for the devices that have not answered.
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

impl Override {
    /// Refuses at once what is contradicted already.
    pub(crate) fn order(cx: &Context, newest: SealNumber, discards_record: bool, now: Now) -> Self {
        let waiting = Self::Waiting {
            newest,
            discards_record,
            was_record_in_use: is_record_in_use(cx),
            patient_until: now.steady + OVERRIDE_WAIT,
        };
        contradiction(cx, newest).map_or(waiting, Self::Refused)
    }

    pub(crate) fn confirmation(now: Now) -> Self {
        Self::Confirming { patient_until: now.steady + OVERRIDE_WAIT }
    }

    /// Passes the order on to the signer, or drops it, once the device has seen all that it can.
    pub(crate) fn step(&mut self, cx: &Context, sealing: &mut Sealing, is_caught_up: bool, now: Now) {
        let signer = &cx.keys.signer;
        let has_cleared_basalt =
            || cx.custody.payouts().newest_baton().is_some() && unsealed_payout(cx).is_none();
        let found = match *self {
            // The order would otherwise strike at any later time, and take votes and pledges that its operator never saw.
            Self::Waiting { discards_record: true, was_record_in_use, patient_until, .. }
                if is_record_in_use(cx)
                    && (!was_record_in_use || now.steady >= patient_until + OVERRIDE_WAIT) =>
            {
                Some(Contradiction::RecordInUse)
            }
            Self::Waiting { newest, .. } => contradiction(cx, newest),
            // A true disk may only be behind its peers.
            Self::Confirming { patient_until } => unsealed_payout(cx).filter(|_| {
                is_caught_up || now.steady >= patient_until && newest_shown(cx) == cx.chain.last_seal_number()
            }),
            Self::None | Self::Refused(_) => return,
        };
        match (*self, found) {
            (_, Some(contradiction)) => {
                tracing::warn!("the operator's word is refused, because {contradiction}");
                *self = Self::Refused(contradiction);
            }
            (Self::Confirming { .. }, _) if has_cleared_basalt() => {
                if let Err(error) = signer.confirm_disk() {
                    tracing::warn!("the disk is not confirmed, because {error}");
                }
                *self = Self::None;
            }
            (Self::Waiting { newest, discards_record, patient_until, .. }, _)
                if is_caught_up
                    && newest <= cx.chain.last_seal_number()
                    && has_cleared_basalt()
                    && (discards_record
                        || !matches!(signer.permits(&cx.chain, Act::GiveWord), Err(Wait::BelowMarks(_))))
                    && (now.steady >= patient_until || unasked(cx).is_empty()) =>
            {
                tracing::warn!(%newest, seats_not_asked = ?unasked(cx), "nothing that this device can see contradicts the override");
                if discards_record {
                    signer.discard_record();
                    sealing.reload();
                }
                signer.vouch_for_seal(newest);
                *self = Self::None;
            }
            _ => {}
        }
    }

    /// Drops an order that a device with nothing left to learn no longer needs.
    pub(crate) fn drop_if_needless(&mut self) {
        if matches!(self, Self::Confirming { .. } | Self::Waiting { discards_record: false, .. }) {
            *self = Self::None;
        }
    }
}

/// Whether the device is warm and at its marks, so that nothing in its record holds it up.
fn is_record_in_use(cx: &Context) -> bool {
    matches!(cx.keys.signer.permits(&cx.chain, Act::GiveWord), Ok(()) | Err(Wait::CatchingUp))
}

/// What shows that some node holds a later seal than `newest`.
fn contradiction(cx: &Context, newest: SealNumber) -> Option<Contradiction> {
    let (own, federation) = (cx.chain.last_seal_number(), cx.chain.federation());
    // With so many devices at work, every number is soon out of date, and one of them has signed every seal.
    let at_work =
        cx.peers.values().filter(|peer| peer.sync_state() == SyncState::Ready).filter_map(|peer| peer.device);
    if BTreeSet::from_iter(at_work).len() > federation.devices().len() - federation.threshold() {
        return None;
    }
    let shown = newest_shown(cx);
    if shown > newest {
        return Some(Contradiction::Seal(shown));
    }
    // The seal that it still lacks may be that payout's.
    unsealed_payout(cx).filter(|_| own == newest)
}

/// A stranger's claim counts only once its seal has been downloaded, or anyone could block the override.
fn newest_shown(cx: &Context) -> SealNumber {
    let known = cx.peers.values().filter(|peer| peer.device.is_some() || peer.is_listed);
    known.filter_map(|peer| peer.status).map(|status| status.seal).fold(cx.chain.last_seal_number(), Ord::max)
}

/// The newest payout whose block this device might help to undo.
///
/// A lock will do for a seal, since a power cut can take the newest seal from every disk, and the devices then decide it again.
fn unsealed_payout(cx: &Context) -> Option<Contradiction> {
    let Context { chain, custody, keys, .. } = cx;
    let is_covered = |baton: &Baton| {
        let block = baton.relies_on;
        let is_locked = |lock| chain.ancestor(lock, block.height) == Some(block);
        block.height <= chain.sealed().height
            || (baton.by_emergency && !cx.lacks(block))
            || keys.signer.locked_blocks(chain).into_iter().any(is_locked)
    };
    let mut batons = custody.payouts().pending_baton().into_iter().chain(custody.basalt().baton().copied());
    batons.find(|baton| !is_covered(baton)).map(|baton| Contradiction::Payout(baton.relies_on.height))
}

/// The seats of the other devices that have told this one nothing.
pub(crate) fn unasked(cx: &Context) -> Vec<u8> {
    let has_spoken = |seat| cx.peers.values().any(|peer| peer.device == Some(seat) && peer.status.is_some());
    let seats = (0..).take(cx.chain.federation().devices().len());
    seats.filter(|&seat| cx.keys.device().is_some_and(|own| own != seat) && !has_spoken(seat)).collect()
}
