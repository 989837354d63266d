//! The last act of a run: both layers sign a seal whose block does not descend from the last seal's.
//!
//! No fault can bring that about, since an honest device votes only on its own best chain and every seal needs one.
//! It is beyond what the promises assume, and it ends the network, so it comes after the audit. What is promised even
//! then is that a node keeps what it has sealed, and stops signing if the two seals conflict.

use chain::Block;
use chain::testing::Kept;
use primitives::Now;
use rand::Rng;
use replica::{Replica, SyncState};

use crate::{Cluster, HostId, SeededRng, Topology, Violation, forgery};

/// How far below the sealed block the attack reaches.
const DEEPEST: u64 = 30;

/// Shows each honest host such a seal, one of its own.
pub(crate) fn inject(cluster: &mut Cluster, rng: &mut SeededRng) -> Result<(), Violation> {
    let (topology, is_rival) = (cluster.topology().clone(), rng.random());
    for host in cluster.honest_hosts().collect::<Vec<_>>() {
        let depth = rng.random_range(1..=DEEPEST);
        let betray = |replica: &mut Replica, now| {
            let victim = Victim { topology: &topology, host, replica, now };
            if is_rival { victim.seal_a_rival(depth, rng) } else { victim.seal_an_ancestor(depth) }
        };
        if let Some(violation) = cluster.call(host, betray).flatten() {
            return Err(violation);
        }
    }
    Ok(())
}

/// Each attack returns the promise that the victim then breaks. One that has sealed nothing yet breaks none.
struct Victim<'a> {
    topology: &'a Topology,
    host: HostId,
    replica: &'a mut Replica,
    now: Now,
}

impl Victim<'_> {
    fn seal_an_ancestor(self, depth: u64) -> Option<Violation> {
        let Self { topology, host, replica, .. } = self;
        let last = replica.chain().last_seal()?.clone();
        let ancestor = replica.chain().id_at(last.block().height.minus(depth)).at_hand()?;
        _ = replica.add_seal(forgery::seal(topology, replica.chain(), ancestor));
        (replica.chain().last_seal() != Some(&last)).then_some(Violation::SealWentBack(host))
    }

    /// The rival may be shorter than the sealed chain or longer.
    fn seal_a_rival(self, depth: u64, rng: &mut SeededRng) -> Option<Violation> {
        let Self { topology, host, replica, now } = self;
        let (chain, told) = (replica.chain(), replica.chain().sealed());
        let length = rng.random_range(1..=2 * depth);
        let branch = forgery::branch(topology, chain, told.height.minus(depth), length, now, rng)?;
        // The spare rig may have mined this very block before, in a fork that won.
        let is_rival = |first: &&Block| {
            first.id().height <= told.height && chain.on_best_chain(first.id()).at_hand().is_none()
        };
        let theirs = branch.first().filter(is_rival).and(branch.last())?.id();
        let seal = forgery::seal(topology, chain, theirs);

        branch.into_iter().for_each(|block| _ = replica.submit_block(block, now));
        _ = replica.add_seal(seal);

        if replica.chain().sealed() != told {
            return Some(Violation::SavedTakenBack { host, theirs, told });
        }
        (replica.sync_state(now) != SyncState::Halted).then_some(Violation::IgnoredConflict(host))
    }
}
