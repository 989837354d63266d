//! Honest nodes make the same snapshot of the same two blocks, whatever each has been through, and blocks commit to no other.

use std::collections::BTreeMap;

use super::Violation;
use crate::Cluster;

pub(super) fn check(cluster: &Cluster) -> Result<(), Violation> {
    let mut roots = BTreeMap::new();
    for (host, replica) in cluster.honest_hosts().filter_map(|host| Some((host, cluster.replica(host)?))) {
        let committed = replica.chain().commitments().map(|(_, commitment)| commitment);
        for it in custody::snapshots::kept(replica.chain().store()).into_iter().chain(committed) {
            if *roots.entry((it.block, it.basalt_block)).or_insert(it.root) != it.root {
                return Err(Violation::SplitSnapshot(host, it.block.height));
            }
        }
    }
    Ok(())
}
