//! So many devices are lost for good that the rest are only an emergency quorum.

use primitives::Sats;
use sim::{FederationSize, HostId, Topology, Trial};

use crate::lost_disks::is_saved_at;
use crate::{busy_network, chain, run_until, seconds};

#[test]
#[should_panic(expected = "no set takes office again")]
fn the_vault_moves_on_although_two_of_five_devices_are_lost() {
    let topology =
        Topology { federation: FederationSize::FIVE, emergency_delay_blocks: 20, ..Topology::default() };
    let (Trial { cluster, users, .. }, survivor) = (&mut busy_network(topology), HostId(0));
    [3, 4].map(HostId).into_iter().for_each(|host| cluster.crash(host));
    cluster.run_for(seconds(60));
    let office = chain(cluster, survivor).office().epoch();

    let id = users.withdraw(cluster, survivor, 0, Sats(50_000)).unwrap().id();
    run_until(cluster, |it| is_saved_at(it, survivor, id));
    cluster.run_for(seconds(60));

    assert!(chain(cluster, survivor).office().epoch() > office, "no set takes office again");
}
