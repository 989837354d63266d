//! Operators who follow the runbook after a deep reorg of Basalt has undone a credit.

use cosign::Awaits;
use primitives::{Millis, Sats};

use crate::{Cluster, HostId, Users};

/// What they pay beyond the deficit, to have a reserve again.
const NEW_RESERVE: Sats = Sats(1_000_000_000);

/// They give a top-up, and the deposits that are mined again, about 12 Basalt blocks to be buried.
const TOP_UP_EVERY: Millis = Millis(18_000);

/// All the hosts' operators.
#[derive(Default)]
pub struct Operators {
    topped_up_at: Option<Millis>,
}

impl Operators {
    /// A device that loses its disk in an emergency may find too few others to rejoin. Its operator then names the newest seal.
    fn vouch(cluster: &mut Cluster, host: HostId) {
        let Some(replica) = cluster.replica(host) else { return };
        if replica.is_emergency() && replica.absence().is_some_and(|it| !it.new_disks.is_empty()) {
            let newest = cluster.newest_seal;
            cluster.call(host, |replica, _| replica.vouch_for_seal(newest));
        }
    }

    /// The operator of `host` does what its node waits for.
    pub fn attend(&mut self, cluster: &mut Cluster, users: &mut Users, host: HostId) {
        Self::vouch(cluster, host);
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
        let may_top_up = self.topped_up_at.is_none_or(|at| cluster.now() >= at + TOP_UP_EVERY);
        match (awaits, custody.home()) {
            (Awaits::TopUp, Some(home)) if may_top_up => {
                let (home, amount) = (home.clone(), deficit + NEW_RESERVE);
                users.top_up(cluster, &home, amount);
                self.topped_up_at = Some(cluster.now());
            }
            (Awaits::Operator, _) => {
                cluster.call(host, |replica, _| replica.accept_loss(replica.custody().loss(replica.chain())));
            }
            _ => {}
        }
    }
}
