//! No answers from the past: a ready host holds every seal that two other hosts held a few seconds ago.
//!
//! It can be no stronger than that. Hosts that are cut off together cannot tell that others have gone on.

use std::collections::VecDeque;

use primitives::{Millis, SealNumber};

use super::{Checker, Violation};
use crate::{Cluster, HostId};

/// How long ago "a few seconds" is.
const WINDOW: Millis = Millis(6_000);

/// Each running host's newest seal, at each of the last moments when someone looked.
#[derive(Default)]
pub(super) struct History(VecDeque<(Millis, Vec<Option<SealNumber>>)>);

impl Checker {
    /// Lets `span` pass under watch. Time that passes in any other way starts the watch afresh.
    pub fn watch(&mut self, cluster: &mut Cluster, span: Millis) -> Result<(), Violation> {
        let hostile = cluster.hosts().filter(|&host| cluster.is_hostile(host));
        self.compromised.extend(hostile.flat_map(|host| cluster.keys(host)));
        let History(history) = &mut self.history;
        if history.back().is_some_and(|&(at, _)| at + span < cluster.now()) {
            history.clear();
        }
        let seals: Vec<_> = cluster.hosts().map(|host| seal_of(cluster, host)).collect();
        history.push_back((cluster.now(), seals));
        if history.front().is_some_and(|&(at, _)| cluster.now().since(at) >= WINDOW) {
            let least =
                |host: HostId| history.iter().filter_map(|(_, seals)| seals[usize::from(host.0)]).min();
            let least: Vec<_> = cluster.hosts().filter_map(|host| Some((host, least(host)?))).collect();
            for host in cluster.hosts().filter(|&host| cluster.is_ready(host)) {
                let matched = least
                    .iter()
                    .filter(|&&(other, seal)| other != host && Some(seal) <= seal_of(cluster, host));
                if matched.count() < 2 {
                    return Err(Violation::Stale(host));
                }
            }
            history.pop_front();
        }
        cluster.run_for(span);
        Ok(())
    }
}

fn seal_of(cluster: &Cluster, host: HostId) -> Option<SealNumber> {
    cluster.replica(host).map(|replica| replica.chain().last_seal_number())
}
