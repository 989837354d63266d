//! Operators who follow the runbook after a reboot, or after a deep reorg of Basalt has undone a credit.

use chain::BURIED_DEPTH;
use chain::testing::Kept;
use custody::Awaits;
use primitives::{Millis, Sats, Weight};
use replica::{Order, Override};
use signer::{Absence, Objection, Obstacle, Wait};
use vault::Federation;

use crate::{Cluster, HostId, Users};

/// What they pay beyond the deficit, to have a reserve again.
const NEW_RESERVE: Sats = Sats(1_000_000_000);

/// They no longer wait for a device that has been down for this long, which no random fault lasts.
const GIVEN_UP_AFTER: Millis = Millis(60_000);

/// How long they let an override wait for the device to catch up with those that answer.
const CATCHING_UP: Millis = Millis(10_000);

/// If `host` is a cold device that asks for it, its operator confirms the disk, but never falsely.
///
/// An operator would hide a recovery that hangs. So none acts while the members should bring the devices back, and the override is used only
/// where the rules leave the device no other way.
pub(crate) fn attend_cold_device(cluster: &mut Cluster, host: HostId, refusers: &[HostId]) {
    let Some(replica) = cluster.replica(host) else { return };
    let Some(absence) = replica.signers().absence().filter(|it| it.needs_operator) else { return };
    if should_recover_alone(cluster, replica.chain().federation()) {
        return;
    }
    if absence.is_cold && absence.has_record && !cluster.is_restored(host) {
        cluster.call(host, |replica, _| replica.operator().confirm_disk());
        return;
    }
    // A restored disk asks for its operator at once, who gives the payout its time.
    let is_early =
        absence.wait == Wait::BuriedPayout && absence.has_record && cluster.time_up(host) < GIVEN_UP_AFTER;
    // They have asked every node, running or not, and first get the device the newest seal.
    let chain = replica.chain();
    if !is_early
        && chain.last_seal_number() >= cluster.newest_seal()
        && has_no_other_way(cluster, chain.federation(), &absence, refusers)
    {
        tracing::info!(at = cluster.now().0, host = host.0, ?absence, "override");
        let order = Order {
            absent: absence.unheard.into_iter().collect(),
            is_without_members: !absence.is_vouched,
            ..Order::naming(chain.sealed())
        };
        // A device that stays ahead lies, or names a block that nobody has.
        let is_held_up = !replica.signers().awaited_by_override().ahead.is_empty();
        let overriding = replica.signers().overriding();
        let held_up_at = is_held_up.then(|| cluster.call(host, |_, now| now.steady)).flatten();
        let order = match overriding {
            // So a contradiction means that the seal is lost, that a peer lies, or that a floor is in the way.
            Override::Refused(_) => Order { is_forced: true, ..order },
            Override::Waiting { patient_until, .. } if held_up_at >= Some(patient_until + CATCHING_UP) => {
                Order { is_forced: true, ..order }
            }
            Override::Waiting { order: given, .. }
                if given.is_forced
                    || (given.newest == order.newest
                        && given.is_without_members >= order.is_without_members
                        && given.absent.is_superset(&order.absent)) =>
            {
                return;
            }
            _ => order,
        };
        cluster.call(host, |replica, _| _ = replica.operator().order_override(order));
    }
}

/// Whether the host follows the rule on vouches and floors, and runs or soon will.
fn helps_to_recover(cluster: &Cluster, host: HostId) -> bool {
    !cluster.is_hostile(host)
        && !cluster.runs_without_vouching(host)
        && cluster.time_down(host) < GIVEN_UP_AFTER
}

fn can_make_a_recovery_seal(cluster: &Cluster, federation: &Federation) -> bool {
    let is_seated = |host| cluster.keys(host).iter().any(|key| federation.index_of(key).is_some());
    cluster.devices().filter(|&host| is_seated(host) && helps_to_recover(cluster, host)).count()
        >= federation.threshold()
}

/// Whether no device is in one of the cases that are left to operators. A member that is merely silent or out of step will come round.
fn should_recover_alone(cluster: &Cluster, federation: &Federation) -> bool {
    let has_all_members = cluster.producers().all(|host| helps_to_recover(cluster, host));
    let is_left_to_operators = |absence: Absence| {
        let lacks_members = absence.members.is_some_and(|it| {
            let out_of_step = it.objecting.get(&Objection::OutOfStep).copied().unwrap_or_default();
            it.vouching + out_of_step + if has_all_members { it.silent } else { Weight::ZERO } < it.needed
        });
        lacks_members || matches!(absence.obstacle, Some(Obstacle::Deadline | Obstacle::Fork))
    };
    let mut absences = cluster.devices().filter_map(|host| cluster.replica(host)?.signers().absence());
    can_make_a_recovery_seal(cluster, federation) && !absences.any(is_left_to_operators)
}

/// Whether too few devices have kept their records to end this absence, even once all of those are back and confirmed.
fn has_no_other_way(
    cluster: &Cluster,
    federation: &Federation,
    absence: &Absence,
    refusers: &[HostId],
) -> bool {
    let wait_of = |host| Some(cluster.replica(host)?.signers().absence()?.wait);
    let has_floor = |host| matches!(wait_of(host), Some(Wait::Floor(_)));
    let kept = Vec::from_iter(cluster.devices().filter(|&host| {
        let seat = cluster.keys(host).iter().find_map(|key| federation.index_of(key));
        seat.is_some_and(|seat| !absence.new_disks.contains(&seat))
            && !cluster.is_restored(host)
            && !has_floor(host)
            && cluster.time_down(host) < GIVEN_UP_AFTER
    }));
    let honest = Vec::from_iter(kept.iter().copied().filter(|&host| !cluster.is_hostile(host)));
    let running = || honest.iter().filter_map(|&host| cluster.replica(host));
    let meets_every_seal = cluster.topology().federation.spare() + 1;
    match absence.wait {
        Wait::Witnesses { needed, .. } => kept.len() < needed,
        Wait::Seal(_) => kept.len() <= federation.devices().len() - federation.emergency_threshold(),
        // Such a device keeps its floor through the override, and can then help to seal it.
        Wait::Floor(_) if absence.is_cold && !absence.is_vouched => true,
        Wait::Floor(_) => {
            absence.obstacle == Some(Obstacle::Fork) || !can_make_a_recovery_seal(cluster, federation)
        }
        // A seal ends this wait too, unless a pledge stops it. A cold device signs only a payout that enough witnesses have signed.
        Wait::BuriedPayout => {
            let can_seal = honest.len() >= federation.threshold()
                && running().all(|it| {
                    it.custody()
                        .finality()
                        .must_agree(it.chain())
                        .iter()
                        .all(|&block| it.chain().on_best_chain(block).at_hand().is_some())
                });
            !can_seal && honest.iter().filter(|host| !refusers.contains(host)).count() < meets_every_seal
        }
        // Only a witness that knows its own frontier can show another device one.
        Wait::Rounds if !absence.is_cold => {
            let unsure = running()
                .filter_map(|it| it.signers().absence())
                .filter(|it| !it.is_cold && it.wait == Wait::Rounds);
            honest.len() - unsure.count() < meets_every_seal
        }
        _ => false,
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
            None if custody.reserve().loss(chain) > Sats::ZERO && custody.reserve().is_at_floor(chain) => {
                (Awaits::TopUp, Sats::ZERO)
            }
            None => return,
        };
        // They wait for the deposits that are mined again, and read the figures at a node that is at Basalt's tip.
        let may_top_up = !self.has_topped_up
            && height >= self.undone.1 + BURIED_DEPTH
            && custody.basalt().block() == Some(cluster.ledger().tip());
        match (awaits, custody.addresses().home()) {
            (Awaits::TopUp, Some(home)) if may_top_up => {
                let (home, amount) = (home.clone(), deficit + NEW_RESERVE);
                users.top_up(cluster, &home, amount);
                self.has_topped_up = true;
            }
            (Awaits::Operator, _) => {
                cluster.call(host, |replica, _| {
                    let loss = replica.custody().reserve().loss(replica.chain());
                    replica.operator().accept_loss(loss)
                });
            }
            _ => {}
        }
    }
}
