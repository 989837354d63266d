//! Honest devices seat one set twice, because the first recovery seal is lost in a power cut.

use chain::testing::device;
use chain::{Office, Seal, Statement, precommit_digest};
use custody::snapshots;
use primitives::{Epoch, Height};
use sim::{Cluster, FederationSize, HostId, Topology, Trial};
use store::Table;

use crate::lost_disks::{expect_another_seal, hosts};
use crate::power_cuts::{await_end_of_doubt, cut_the_power, start};
use crate::snapshots::{assert_all_made, await_next_snapshot, await_snapshot, work_until};
use crate::{chain, run_until};

const SPARE: HostId = HostId(4);

fn network() -> Trial {
    let topology = Topology { federation: FederationSize::FIVE, signs_blocks: true, ..Topology::default() };
    let mut trial = Trial::new(topology, 0);
    trial.takes_deposits = false;
    await_snapshot(&mut trial, Height::ZERO);
    await_end_of_doubt(&mut trial.cluster);
    trial
}

fn office(cluster: &Cluster, host: HostId) -> &Office {
    chain(cluster, host).office()
}

#[test]
fn a_device_that_alone_holds_the_first_takes_the_second_completes_a_bare_quorum_and_makes_the_same_snapshots()
{
    let mut trial = network();
    let (cluster, quorum) = (&mut trial.cluster, hosts(0..4));
    let watcher = cluster.followers().next().unwrap();
    cut_the_power(cluster);
    run_until(cluster, |it| {
        let chain = chain(it, watcher);
        chain.newest_election(chain.deep()).unwrap().epoch() > chain.office().epoch()
    });
    let sitting = office(cluster, watcher).epoch();
    let has_seated = |it: &Cluster, host| office(it, host).epoch() > sitting;

    let backups = Vec::from_iter(quorum.iter().map(|&host| (host, cluster.backup(host))));
    start(cluster, quorum.clone());
    run_until(cluster, |it| quorum.iter().any(|&host| has_seated(it, host)));
    let holder = *quorum.iter().find(|&&host| has_seated(cluster, host)).unwrap();
    let (hidden, others) =
        (office(cluster, holder).clone(), Vec::from_iter(quorum.iter().copied().filter(|&it| it != holder)));
    cut_the_power(cluster);
    backups
        .iter()
        .filter(|(host, _)| *host != holder)
        .for_each(|(host, disk)| cluster.swap_disk(*host, disk));
    run_until(cluster, |it| chain(it, watcher).deep().height > hidden.block.height);

    start(cluster, others.iter().copied().chain([SPARE]));
    run_until(cluster, |it| others.iter().all(|&host| has_seated(it, host)));
    cluster.reboot(SPARE);
    let twin = office(cluster, others[0]).clone();
    assert!(twin.epoch() == hidden.epoch() && twin.seal > hidden.seal);

    cluster.start(holder);
    expect_another_seal(cluster, &quorum);
    cluster.start(SPARE);
    let signed = await_next_snapshot(&mut trial);
    assert_all_made(&trial.cluster, &signed);
    trial.finish().unwrap();
}

/// Gives the hosts another seating of the set of `epoch`, as release 0.4.0 would have kept it. Its Basalt height is `step` away.
fn give_a_twin(cluster: &mut Cluster, hosts: &[HostId], epoch: Epoch, step: i32) {
    const OFFICES: Table<Epoch, Office> = Table::state("chain/offices");
    const SEALS: Table<(Epoch, primitives::SealNumber), Seal> = Table::history("chain/seals");
    for &host in hosts {
        cluster.call(host, |replica, _| {
            let chain = replica.chain();
            let own = chain.office_of(epoch).unwrap().clone();
            let seal = chain.seal_of(epoch, own.seal).unwrap();
            let basalt_height = primitives::BasaltHeight(own.basalt_height.0.strict_add_signed(step));
            let statement = Statement { basalt_height, ..seal.statement };
            let digest = precommit_digest(chain.network(), own.seal, seal.round, statement.id());
            let commit = (0..4).map(|seat| (seat, device(seat.into()).sign(&digest))).collect();
            SEALS.put(chain.store(), &(epoch, own.seal), &Seal { statement, commit, ..seal });
            OFFICES.put(chain.store(), &epoch, &Office { basalt_height, ..own });
            replica.sync().unwrap();
        });
        cluster.crash(host);
        cluster.start(host);
    }
}

#[test]
fn a_node_that_has_kept_another_twin_than_the_signed_snapshots_gets_theirs_whichever_is_later() {
    for step in [-1, 1] {
        let (mut trial, stray) = (network(), HostId(0));
        await_next_snapshot(&mut trial);
        let seated = chain(&trial.cluster, stray).offices()[1].clone();
        give_a_twin(&mut trial.cluster, &[stray], seated.epoch(), step);

        let signed = await_next_snapshot(&mut trial);

        assert_all_made(&trial.cluster, &signed);
        let chain = chain(&trial.cluster, stray);
        let seating = chain.seal_of(seated.epoch(), seated.seal).unwrap();
        assert_eq!((&chain.offices()[1], seating.statement.basalt_height), (&seated, seated.basalt_height));
        assert!(snapshots::manifest(chain.store(), signed.root).is_some());
    }
}

#[test]
fn signers_that_are_split_too_evenly_to_sign_a_snapshot_agree_on_the_later_twin() {
    let mut trial = network();
    let sitting = office(&trial.cluster, SPARE).epoch();
    let is_well_seated = |it: &Cluster, host| {
        office(it, host).epoch() > sitting && chain(it, host).last_seal_number() > office(it, host).seal
    };
    work_until(&mut trial, |it| it.hosts().all(|host| is_well_seated(it, host)));
    let seated = office(&trial.cluster, SPARE).clone();
    give_a_twin(&mut trial.cluster, &hosts(0..2), seated.epoch(), 1);

    let signed = await_snapshot(&mut trial, seated.block.height);

    assert_all_made(&trial.cluster, &signed);
    let agreed = chain(&trial.cluster, SPARE).office_of(seated.epoch()).unwrap();
    assert_eq!(agreed.basalt_height, seated.basalt_height.plus(1));
}
