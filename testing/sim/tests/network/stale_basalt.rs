//! A node's own Basalt server can be behind, and yet answer as if it were at the tip.

use primitives::Millis;
use sim::{Cluster, HostId, Topology};
use store::MemoryStore;

use crate::{busy_network, chain, seconds};

/// Whether the node takes its books to be current, so that it may answer from them and sign on them.
fn trusts_its_books(cluster: &mut Cluster, host: HostId) -> bool {
    cluster.is_ready(host)
        && cluster.call(host, |replica, now| replica.custody().follows_basalt(now)).unwrap()
}

#[test]
fn a_wiped_node_whose_basalt_server_is_still_syncing_gives_out_no_address_that_is_safe_to_forget() {
    let mut trial = busy_network(Topology::default());
    let (host, early) = (trial.cluster.followers().next().unwrap(), trial.cluster.ledger().height());
    while trial.checker.forgotten().count() < 2 {
        assert!(trial.cluster.now() < seconds(600), "no set became safe to forget");
        trial.watch_for(seconds(1)).unwrap();
    }

    // The machine has lost its disk, and its Basalt server has got only this far.
    trial.cluster.swap_disk(host, &MemoryStore::default());
    trial.cluster.hold_server_at(host, Some(early));
    trial.cluster.start(host);
    for _ in 0..600 {
        trial.cluster.run_for(Millis(50));
        let shown = trial.cluster.replica(host).unwrap().custody().home().map(vault::Vault::epoch);
        if let Some(shown) = shown.filter(|_| trusts_its_books(&mut trial.cluster, host)) {
            assert!(
                trial.checker.forgotten().all(|epoch| epoch != shown),
                "{host} is ready at Basalt height {early} of {}, and sends deposits to {shown}, which is safe to forget; {} is in office",
                trial.cluster.ledger().height(),
                chain(&trial.cluster, host).office().epoch(),
            );
        }
    }

    trial.cluster.hold_server_at(host, None);
    trial.finish().unwrap();
}
