//! How current the node is. The [reads](super::reads) rest on this.

use primitives::{Key, Now};

use super::Replica;
use crate::SyncState;
use crate::sync::Ticket;

impl Replica {
    /// Whether the node is in sync. A pause shows here even before the node has taken a step after it.
    pub fn sync_state(&self, now: Now) -> SyncState {
        match self.tracker.state(&self.cx) {
            SyncState::Ready if self.was_paused(now) => SyncState::CatchingUp,
            // Whoever waits for this device before rebooting the next must wait on.
            SyncState::Ready if self.signers().is_cold() => SyncState::CatchingUp,
            state => state,
        }
    }

    /// Why the node is [halted](SyncState::Halted), if it is.
    pub fn halt_reason(&self) -> Option<String> {
        let conflict = self.cx.chain.conflict().map(ToString::to_string);
        // Whatever else a node makes of a network whose rules it lacks is beside the point.
        let unknown = self.cx.chain.unknown_rules().map(|it| it.to_string());
        conflict.or(unknown).or_else(|| self.alarm().map(ToString::to_string))
    }

    /// The alarm of custody's that halts the node. Show this one, since custody raises old ones again while the node syncs.
    pub fn alarm(&self) -> Option<&books::alarm::Alarm> {
        self.tracker.alarm(&self.cx)
    }

    /// Asks the devices whether this node lacks a seal. See [`confirmed`](Self::confirmed).
    pub fn call_roll(&mut self, now: Now) -> Ticket {
        self.roll_calls.issue_ticket(now)
    }

    /// The newest ticket that the devices have confirmed. The node holds every seal that was decided before it was
    /// [issued](Self::call_roll), so only then may its client be told that something is unknown or unsaved.
    pub fn confirmed(&self) -> Ticket {
        self.roll_calls.confirmed()
    }

    /// Whether a roll call of the devices has lately succeeded. Seals may have been decided since.
    pub fn has_lease(&self, now: Now) -> bool {
        self.roll_calls.has_lease(now)
    }

    /// Whether a later set could have taken office by `now`, in seals that this node has missed.
    ///
    /// Money is lost if the wall clock alone rules that out. A machine can boot with the time of its shutdown, and a clock can be put back.
    pub fn may_have_missed_an_office(&self, now: Now) -> bool {
        let chain = &self.cx.chain;
        let by = |wall| chain.may_have_missed_an_office(chain.genesis().slot_at(wall));
        by(now.wall) || self.roll_calls.reckon_wall(now).is_none_or(by)
    }

    /// Whether the survivors of an emergency are locked on a change of office, which devices out of their reach may have decided.
    /// Roll calls then vouch for everything else, so **no client must be told that a set has not taken office.**
    pub fn is_seating_undecided(&self) -> bool {
        self.roll_calls.doubted_office() == Some(self.cx.chain.office().epoch())
    }

    /// Whether what custody says of a [recovery](custody::Custody::recovery) is no older than `ticket`. A halted node can be sure of that, although
    /// its sync state does not show it.
    pub fn knows_the_recovery(&self, ticket: Ticket, now: Now) -> bool {
        self.tracker.is_caught_up()
            && !self.was_paused(now)
            && self.cx.custody.reserve().knows_its_loss(&self.cx.chain, now)
            && self.roll_calls.abreast() >= ticket
    }

    /// Whether the deadline of the set in office has passed, so that Basalt can make blocks final with no seal.
    pub fn is_emergency(&self) -> bool {
        self.cx.is_emergency()
    }

    /// Whether this node has, since it started, caught up on the sealed watches and sightings and on the transactions of undone credits.
    pub fn has_read_deposits(&self) -> bool {
        self.has_read_deposits
    }

    /// Whether it may say that `account` has no more deposits than it knows, apart from provisional ones.
    pub fn may_list_deposits(&self, account: Key) -> bool {
        self.cx.custody.deposits().has_judged_account(&self.cx.chain, account)
    }

    /// The same for the outputs of a transaction.
    pub fn may_list_outputs(&self, txid: bitcoin::Txid) -> bool {
        self.cx.custody.deposits().has_judged_transaction(&self.cx.chain, txid)
    }
}
