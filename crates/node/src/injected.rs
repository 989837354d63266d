//! Keeping a test node's faults when it starts over, as after a join. Its settings alone would bring back a partition that has healed.

use api::Fault;
use server::Injected;

use crate::Config;

/// The settings under which a node would start with the faults that it has now.
pub(crate) fn settings(mut config: Config, injected: &Injected) -> Config {
    for fault in injected.all() {
        let (faults, is_silent) = (&mut config.faults, matches!(fault, Fault::SilentCut { .. }));
        match fault {
            Fault::Partition { blocked } | Fault::SilentCut { blocked } => {
                if let Ok(peers) = blocked.iter().map(|peer| peer.parse()).collect() {
                    (faults.cut_off, faults.cut_is_silent) = (peers, is_silent);
                }
            }
            Fault::Steer { rig, hashrate, target } => {
                for own in config.rigs.iter_mut().filter(|it| it.index == rig) {
                    (own.hashrate, own.target) = (hashrate.or(own.hashrate), target.unwrap_or(own.target));
                }
            }
            Fault::SkewClock { millis } => faults.clock_offset_ms = millis,
            Fault::Compromise => faults.compromised = true,
            Fault::Withhold => faults.withholding = true,
        }
    }
    config
}
