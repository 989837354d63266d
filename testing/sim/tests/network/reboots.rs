//! Devices that have lost their anchors get back to work, or else call their operators.

use primitives::Sats;
use sim::{FederationSize, HostId, Topology, Trial};
use store::MemoryStore;

use crate::loss::{Loss, is_back};
use crate::lost_disks::{expect_another_seal, hosts, is_saved_at, quiet_network};
use crate::run_until;

fn in_an_emergency(federation: FederationSize, survivors: usize) -> Trial {
    let mut trial = quiet_network(Topology { federation, emergency_delay_blocks: 20, ..Topology::default() });
    trial.cluster.devices().skip(survivors).for_each(|host| trial.cluster.crash(host));
    run_until(&mut trial.cluster, |cluster| cluster.replica(HostId(0)).unwrap().is_emergency());
    trial
}

#[test]
fn seven_machines_that_reboot_at_once_need_no_operator_and_nor_do_the_next_seven() {
    let mut trial = quiet_network(Topology { federation: FederationSize::FIFTEEN, ..Topology::default() });
    let cluster = &mut trial.cluster;
    for group in [hosts(0..7), hosts(7..14)] {
        group.iter().for_each(|&host| cluster.reboot(host));
        group.iter().for_each(|&host| cluster.start(host));
        run_until(cluster, |cluster| group.iter().all(|&host| is_back(cluster, host)));
    }
    expect_another_seal(cluster, &hosts(0..15));
}

/// Five witnesses are left each time, and those of the second time include the first three.
#[test]
fn three_of_the_last_eight_machines_are_replaced_and_then_three_more_and_they_pay_with_no_operator() {
    let Trial { cluster, users, .. } = &mut in_an_emergency(FederationSize::FIFTEEN, 8);
    for group in [hosts(0..3), hosts(3..6)] {
        group.iter().for_each(|&host| Loss::Machine.strike(cluster, host, &MemoryStore::default()));
        group.iter().for_each(|&host| cluster.start(host));
        run_until(cluster, |cluster| group.iter().all(|&host| cluster.is_ready(host)));
    }
    let id = users.withdraw(cluster, HostId(0), 0, Sats(50_000)).unwrap().id();
    run_until(cluster, |cluster| is_saved_at(cluster, HostId(5), id));
}
