//! How current the node is. The [reads](super::reads) rest on this.

use primitives::Now;

use super::Replica;
use crate::needs::{Proof, Scope};
use crate::{Standing, SyncState, Unready};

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

    /// What the devices last said in a roll call, if there is an emergency. No seal may then show an auditor that the node hides nothing.
    pub fn emergency_words(&self) -> Option<&signer::Words> {
        self.roll_calls.last_words().filter(|_| self.cx.is_emergency())
    }

    /// What the node can show without a roll call.
    pub fn standing(&self, now: Now) -> Standing {
        let Self { cx, roll_calls, .. } = self;
        Standing {
            on_larkspur: self.check_sync(Scope::Larkspur, now),
            on_both_chains: self.check_sync(Scope::BothChains, now),
            has_lease: roll_calls.has_lease(now),
            hears_devices: roll_calls.hears_devices(now),
            is_seating_undecided: roll_calls.doubted_office() == Some(cx.chain.office().epoch()),
            may_have_missed_an_office: self.may_have_missed_an_office(now),
            has_read_deposits: self.has_read_deposits,
            is_backfilling: self.joining.join.is_backfilling(),
            pruned: cx.chain.pruned_height(),
            knows_its_loss: self.tracker.is_caught_up()
                && !self.was_paused(now)
                && cx.custody.reserve().knows_its_loss(&cx.chain, now),
            is_emergency: cx.is_emergency(),
            proved: (Proof::None, Scope::Node),
        }
    }

    /// A replica that has lost Basalt or the devices stays [ready](SyncState::Ready), so that Larkspur goes on recording requests.
    /// After a start or a pause it is not ready without Basalt, but is still in sync with Larkspur.
    fn check_sync(&self, scope: Scope, now: Now) -> Result<(), Unready> {
        let is_behind_basalt = !self.custody().basalt().is_followed(now);
        match (scope, self.sync_state(now)) {
            (Scope::Node, _) | (Scope::Larkspur, SyncState::Ready) => Ok(()),
            (_, SyncState::Halted) => Err(Unready::Halted(self.halt_reason().unwrap_or_default())),
            (Scope::Larkspur, _) if self.lacks_only_basalt(now) => Ok(()),
            // Once it has stopped believing their claims, it would seem to be cut off.
            (_, state) if state != SyncState::Ready && self.have_peers_pruned() => {
                Err(Unready::PeersHavePruned)
            }
            (_, SyncState::CutOff) => Err(Unready::CutOff),
            _ if is_behind_basalt => Err(Unready::BehindBasalt),
            (_, SyncState::Ready) => Ok(()),
            (_, SyncState::CatchingUp | SyncState::Behind) => Err(self
                .signers()
                .absence()
                .map_or(Unready::CatchingUp, |why| Unready::Absent(why.to_string()))),
        }
    }

    /// It rests on the peers' word, so it only explains a delay, and strangers alone cannot advise a wipe. A join needs no old block.
    pub(super) fn have_peers_pruned(&self) -> bool {
        let tip = self.cx.chain.tip().height;
        let ahead = || {
            self.cx.peers.values().filter(|it| it.status.as_ref().is_some_and(|it| it.sealed.height > tip))
        };
        ahead().any(|it| it.is_known())
            && ahead().all(|it| it.download.sent_nothing_above == Some(tip))
            && self.join_progress().is_none()
    }

    fn lacks_only_basalt(&self, now: Now) -> bool {
        self.tracker.lacks_only_basalt(&self.cx) && !self.was_paused(now) && !self.signers().is_cold()
    }

    /// Whether a later set could have taken office by `now`, in seals that this node has missed.
    ///
    /// Money is lost if the wall clock alone rules that out. A machine can boot with the time of its shutdown, and a clock can be put back.
    fn may_have_missed_an_office(&self, now: Now) -> bool {
        let chain = &self.cx.chain;
        let by = |wall| chain.may_have_missed_an_office(chain.genesis().slot_at(wall));
        by(now.wall) || self.roll_calls.reckon_wall(now).is_none_or(by)
    }
}
