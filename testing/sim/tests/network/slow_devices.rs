//! Devices whose keys are as slow as hardware modules. These run at real speed, since a hurry would make every timeout too generous.

use primitives::Millis;
use replica::Purpose;
use sim::{Cluster, FederationSize, HostId, Topology};

use crate::seconds;

fn slow(federation: FederationSize) -> Topology {
    Topology { federation, at_real_speed: true, device_operation_ms: 100, ..Topology::default() }
}

#[test]
fn a_device_measures_its_key_and_gets_at_most_ten_operations_from_it_in_a_second() {
    let mut cluster = Cluster::new(slow(FederationSize::FIVE), 0);
    cluster.run_for(seconds(20));

    let [device, member] = [0, 5].map(|host| cluster.replica(HostId(host)).unwrap());
    assert_eq!([device.key_operation_time(), member.key_operation_time()], [Millis(100), Millis::ZERO]);
    assert_eq!(device.key_operations()[&Purpose::Presence], 1);
    assert!((2..=200).contains(&device.key_operations().values().sum::<u64>()));
}
