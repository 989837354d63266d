//! The two ways in which a device can come back with another disk.

use primitives::Millis;
use sim::{Cluster, HostId};
use store::MemoryStore;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Loss {
    /// The machine stays up, and keeps the anchor.
    Disk,
    /// The machine is replaced, or restored whole.
    Machine,
}

impl Loss {
    /// Stops the host, and leaves it with `disk`.
    pub(crate) fn strike(self, cluster: &mut Cluster, host: HostId, disk: &MemoryStore) {
        cluster.swap_disk(host, disk);
        if self == Self::Machine {
            cluster.reboot(host);
        }
    }
}

/// Makes two tests of a function that takes a [`Loss`].
macro_rules! for_each_loss {
    ($test:ident) => {
        mod $test {
            #[test]
            fn disk() {
                super::$test(crate::loss::Loss::Disk);
            }

            #[test]
            fn machine() {
                super::$test(crate::loss::Loss::Machine);
            }
        }
    };
}
pub(crate) use for_each_loss;

/// Whether the device is up to date, and has a say in roll calls.
pub(crate) fn is_back(cluster: &Cluster, host: HostId) -> bool {
    cluster.is_ready(host) && cluster.replica(host).unwrap().signers().absence().is_none()
}

/// Runs until the devices are back, or for longer than that would take if the rules allowed it.
pub(crate) fn let_them_try(cluster: &mut Cluster, devices: &[HostId]) {
    let limit = cluster.now() + crate::seconds(15);
    while cluster.now() < limit && !devices.iter().all(|&host| is_back(cluster, host)) {
        cluster.run_for(Millis(1));
    }
}
