//! Operators who follow the runbook after a reboot, or after a deep reorg of Basalt has undone a credit.

use chain::BURIED_DEPTH;
use cosign::Awaits;
use primitives::{Millis, Sats};
use replica::Wait;

use crate::{Cluster, HostId, Users};

/// What they pay beyond the deficit, to have a reserve again.
const NEW_RESERVE: Sats = Sats(1_000_000_000);

/// They no longer wait for a device that has been down for this long, which no random fault lasts.
const GIVEN_UP_AFTER: Millis = Millis(60_000);

/// If `host` is a cold device that asks for it, its operator confirms the disk, but never falsely.
///
/// The override is the last resort, for when the disks that can be confirmed are too few to tell the others what they have signed.
pub(crate) fn attend_cold_device(cluster: &mut Cluster, host: HostId) {
    let Some(replica) = cluster.replica(host) else { return };
    let Some(absence) = replica.absence().filter(|it| it.needs_operator) else { return };
    let newest = cluster.newest_seal;
    let can_confirm = absence.has_record && !cluster.is_restored(host);
    // A restored disk asks for its operator at once, who gives the payout its time.
    let is_overdue = absence.wait == Wait::BuriedPayout
        && !can_confirm
        && (!absence.has_record || cluster.time_up(host) >= GIVEN_UP_AFTER);
    if !absence.is_cold || is_overdue {
        cluster.call(host, |replica, _| replica.vouch_for_seal(newest));
    } else if can_confirm {
        cluster.call(host, |replica, _| replica.confirm_disk());
    } else if let Wait::Witnesses { needed, .. } = absence.wait {
        let seat_of =
            |host| cluster.keys(host).iter().find_map(|key| replica.chain().federation().index_of(key));
        let kept = cluster
            .devices()
            .filter(|&host| !cluster.is_restored(host) && cluster.time_down(host) < GIVEN_UP_AFTER)
            .filter_map(seat_of);
        if kept.filter(|seat| !absence.new_disks.contains(seat)).count() < needed {
            cluster.call(host, |replica, _| replica.vouch_for_seal(newest));
        }
    }
}

/// All the hosts' operators.
#[derive(Default)]
pub struct Operators {
    /// How many buried blocks reorgs had undone when they last looked, and Basalt's height when that last changed.
    undone: (usize, u32),
    /// They pay once for each deep reorg, as the runbook says. A recovery that needs more never ends.
    has_topped_up: bool,
}

impl Operators {
    /// The operator of `host` does what its node waits for.
    pub fn attend(&mut self, cluster: &mut Cluster, users: &mut Users, host: HostId) {
        let (undone, height) = (cluster.unburied().len(), cluster.ledger().height());
        if undone != self.undone.0 {
            (self.undone, self.has_topped_up) = ((undone, height), false);
        }
        let Some(replica) = cluster.replica(host) else { return };
        let (custody, chain) = (replica.custody(), replica.chain());
        let (awaits, deficit) = match custody.recovery() {
            Some(recovery) => (recovery.awaits, recovery.deficit),
            // A loss that the reserve can bear may still leave it at its floor, where sweeps stop and an alarm asks for a top-up.
            None if custody.loss(chain) > Sats::ZERO && custody.is_at_floor(chain) => {
                (Awaits::TopUp, Sats::ZERO)
            }
            None => return,
        };
        // They wait for the deposits that are mined again, and read the figures at a node that is at Basalt's tip.
        let may_top_up = !self.has_topped_up
            && height >= self.undone.1 + BURIED_DEPTH
            && custody.basalt_block() == Some(cluster.ledger().tip());
        match (awaits, custody.home()) {
            (Awaits::TopUp, Some(home)) if may_top_up => {
                let (home, amount) = (home.clone(), deficit + NEW_RESERVE);
                users.top_up(cluster, &home, amount);
                self.has_topped_up = true;
            }
            (Awaits::Operator, _) => {
                cluster.call(host, |replica, _| replica.accept_loss(replica.custody().loss(replica.chain())));
            }
            _ => {}
        }
    }
}
