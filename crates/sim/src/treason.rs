//! The last act of a run: both layers sign a seal whose block does not descend from the last seal's.
//!
//! No fault can bring that about, since an honest device votes only on its own best chain and every seal needs one.
//! It is beyond what the promises assume, and it ends the network, so it comes after the audit. What is promised even
//! then is that a node keeps what it has sealed, and stops signing if the two seals conflict.

use chain::Height;
use rand::Rng;
use replica::Standing;

use crate::{Cluster, Dice, HostId, Violation, forgery};

/// How far below the sealed block the treason reaches.
const DEEPEST: u64 = 30;

/// Shows each honest host such a seal, one of its own.
pub(crate) fn commit(cluster: &mut Cluster, dice: &mut Dice) -> Result<(), Violation> {
    let is_rival: bool = dice.random();
    for host in cluster.honest_hosts().collect::<Vec<_>>() {
        let depth = dice.random_range(1..=DEEPEST);
        let verdict = if is_rival {
            seal_a_rival(cluster, host, depth, dice)
        } else {
            seal_an_ancestor(cluster, host, depth)
        };
        verdict.unwrap_or(Ok(()))?;
    }
    Ok(())
}

/// `None` if the host has no seal to betray.
fn seal_an_ancestor(cluster: &mut Cluster, host: HostId, depth: u64) -> Option<Result<(), Violation>> {
    let blueprint = cluster.blueprint().clone();
    cluster.call(host, |replica, _| {
        let (chain, last) = (replica.chain(), replica.chain().last_seal()?.clone());
        let seal = forgery::seal(&blueprint, chain, chain.id_at(last.block().height.minus(depth))?);
        _ = replica.add_seal(seal);
        Some((replica.chain().last_seal() == Some(&last)).then_some(()).ok_or(Violation::SealWentBack(host)))
    })?
}

/// The rival may be shorter than the sealed chain or longer. `None` if the host has sealed nothing.
fn seal_a_rival(
    cluster: &mut Cluster,
    host: HostId,
    depth: u64,
    dice: &mut Dice,
) -> Option<Result<(), Violation>> {
    let blueprint = cluster.blueprint().clone();
    cluster.call(host, |replica, now| {
        let told = Some(replica.chain().sealed()).filter(|sealed| sealed.height > Height::ZERO)?;
        let shape = (told.height.minus(depth), dice.random_range(1..=2 * depth));
        let branch = forgery::branch(&blueprint, replica.chain(), shape, now, dice)?;
        // The spare rig may have mined these very blocks before, in a fork that won.
        branch.first().filter(|first| !replica.chain().on_best_chain(first.id()))?;
        let theirs = branch.last()?.id();
        let seal = forgery::seal(&blueprint, replica.chain(), theirs);
        branch.into_iter().for_each(|block| _ = replica.submit_block(block, now));
        _ = replica.add_seal(seal);
        Some(match replica.standing(now) {
            _ if replica.chain().sealed() != told => Err(Violation::SavedTakenBack { host, theirs, told }),
            Standing::Halted(_) => Ok(()),
            _ => Err(Violation::IgnoredConflict(host)),
        })
    })?
}
