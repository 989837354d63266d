//! Two round trips between nodes take longer than a read may wait, and one does not.

use primitives::Millis;
use replica::{Needs, Read};
use sim::{FederationSize, LinkConditions, Topology};

use crate::lost_disks::quiet_network;
use crate::{await_answer, seconds};

#[test]
fn a_member_and_a_follower_answer_by_calling_the_devices_themselves() {
    for federation in [FederationSize::FOUR, FederationSize::FIVE] {
        let cluster = &mut quiet_network(Topology { federation, ..Topology::default() }).cluster;
        let height = cluster.ledger().height();
        cluster.hosts().for_each(|host| cluster.hold_server_at(host, Some(height)));
        cluster.producers().for_each(|host| cluster.steer(host, Some(chain::Hashrate::ZERO), None));
        cluster.run_for(seconds(3));
        cluster.set_conditions(LinkConditions { delay: Millis(1_250), ..LinkConditions::FAIR });
        cluster.run_for(seconds(20));

        for host in [cluster.producers().next().unwrap(), cluster.followers().next().unwrap()] {
            let ask = |_| await_answer(cluster, host, Read::of(Needs::LARKSPUR, |_, _| ())).err();
            assert_eq!(Vec::from_iter((0..40).filter_map(ask)), [], "{host} has refused calls");
        }
    }
}
