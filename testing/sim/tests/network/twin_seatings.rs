//! Honest devices seat one set twice, because the first recovery seal is lost in a power cut.

use audit::Finding;
use chain::testing::{Kept, Network, device};
use chain::{Chain, Hashrate, Office, Seal, Statement, precommit_digest};
use custody::snapshots;
use primitives::{Epoch, Height, Millis};
use sim::{Cluster, FederationSize, HostId, Topology, Trial};
use store::{MemoryStore, SharedStore, Table};

use crate::lost_disks::{expect_another_seal, hosts};
use crate::power_cuts::{await_end_of_doubt, cut_the_power, start};
use crate::snapshots::{assert_all_made, await_next_snapshot, await_snapshot, work_until};
use crate::stranded::first_seating;
use crate::{chain, run_until, seconds};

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

/// A device that is needed for a quorum returns with a seating that the others have lost and made again, and perhaps with the next seal.
fn return_with_a_hidden_seating(has_the_next_seal: bool) {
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
    run_until(cluster, |it| {
        chain(it, watcher).deep().height > hidden.block.height.plus(3 * u64::from(has_the_next_seal))
    });

    start(cluster, others.iter().copied().chain([SPARE]));
    run_until(cluster, |it| others.iter().all(|&host| has_seated(it, host)));
    cluster.reboot(SPARE);
    let twin = office(cluster, others[0]).clone();
    assert!(twin.epoch() == hidden.epoch() && twin.seal > hidden.seal);

    cluster.start(holder);
    if has_the_next_seal {
        let net = Network::with((**cluster.genesis()).clone());
        let block = chain(cluster, watcher).id_at(hidden.block.height.next()).unwrap();
        let statement = net.statement(chain(cluster, holder), block);
        let seal = net.commit(statement.clone(), net.attest(&statement, 0..3));
        cluster.call(holder, |replica, _| replica.add_seal(seal).unwrap());
        cluster.run_for(seconds(60));
        assert!(
            chain(cluster, holder).last_seal_number() > twin.seal,
            "the device refuses the second seating"
        );
    }
    expect_another_seal(cluster, &quorum);
    cluster.start(SPARE);
    let signed = await_next_snapshot(&mut trial);
    assert_all_made(&trial.cluster, &signed);
    trial.finish().unwrap();
}

#[test]
fn a_device_that_alone_holds_the_first_takes_the_second_completes_a_bare_quorum_and_makes_the_same_snapshots()
{
    return_with_a_hidden_seating(false);
}

/// A twin takes the place of the last seal only if that is the other twin.
#[test]
#[should_panic(expected = "the device refuses the second seating")]
fn a_device_that_holds_a_lost_seating_and_the_seal_after_it_completes_a_bare_quorum() {
    return_with_a_hidden_seating(true);
}

/// Another seating of the set of `epoch`, whose Basalt height is `step` away.
fn twin_of(chain: &Chain, epoch: Epoch, step: i32) -> Seal {
    let seal = chain.seal_of(epoch, chain.office_of(epoch).unwrap().seal).unwrap();
    let basalt_height = primitives::BasaltHeight(seal.statement.basalt_height.0.strict_add_signed(step));
    let statement = Statement { basalt_height, ..seal.statement };
    let digest = precommit_digest(chain.network(), statement.number, seal.round, statement.id());
    let commit = (0..4).map(|seat| (seat, device(seat.into()).sign(&digest))).collect();
    Seal { statement, commit, ..seal }
}

/// Gives the hosts such a twin, as release 0.4.0 would have kept it.
fn give_a_twin(cluster: &mut Cluster, hosts: &[HostId], epoch: Epoch, step: i32) {
    const OFFICES: Table<Epoch, Office> = Table::state("chain/offices");
    const SEALS: Table<(Epoch, primitives::SealNumber), Seal> = Table::history("chain/seals");
    for &host in hosts {
        cluster.call(host, |replica, _| {
            let chain = replica.chain();
            let own = chain.office_of(epoch).unwrap().clone();
            let twin = twin_of(chain, epoch, step);
            SEALS.put(chain.store(), &(epoch, own.seal), &twin);
            OFFICES.put(
                chain.store(),
                &epoch,
                &Office { basalt_height: twin.statement.basalt_height, ..own },
            );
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

/// No peer has the signed one any more, since all have taken the later.
#[test]
fn a_later_twin_that_reaches_every_node_just_before_a_snapshot_is_committed_gives_way_again() {
    let mut trial = network();
    let made = |it: &Cluster, host| *snapshots::kept(chain(it, host).store()).last().unwrap();
    let cluster = &mut trial.cluster;
    let closing = cluster.genesis().params.closing_height(office(cluster, SPARE).epoch().next().next());
    run_until(cluster, |it| chain(it, SPARE).deep().height >= closing);
    cluster.producers().for_each(|host| cluster.steer(host, Some(Hashrate::ZERO), None));
    run_until(cluster, |it| it.hosts().all(|host| made(it, host).block.height == closing));
    cluster.run_for(seconds(1));
    let seated =
        chain(cluster, SPARE).offices().iter().rfind(|it| it.block.height < closing).unwrap().clone();
    let twin = twin_of(chain(cluster, SPARE), seated.epoch(), 1);
    for host in cluster.hosts() {
        cluster.call(host, |replica, _| {
            replica.add_seal(twin.clone()).unwrap();
            replica.sync().unwrap();
        });
        cluster.crash(host);
    }
    start(cluster, cluster.hosts());
    cluster.producers().for_each(|host| cluster.steer(host, Some(Hashrate::from_share(0.3)), None));

    let signed = await_snapshot(&mut trial, closing.minus(1));
    assert_eq!(signed, made(&trial.cluster, SPARE));
    await_next_snapshot(&mut trial);

    assert_eq!(trial.cluster.audit_at(SPARE, 0).unwrap().err(), None);
    assert!(
        trial.cluster.hosts().all(|it| chain(&trial.cluster, it).office_of(seated.epoch()) == Some(&seated))
    );
}

fn with_epochs_of_sixty_blocks() -> Trial {
    let topology =
        Topology { epoch_blocks: 60, committee_size: 4, signs_blocks: true, ..Topology::default() };
    let mut trial = Trial::new(topology, 0);
    trial.takes_deposits = false;
    trial
}

/// Once a snapshot above block 100 is signed without it, a host is shown the seating of the first election.
fn reveal_the_first_seating(trial: &mut Trial, host: HostId) {
    await_snapshot(trial, Height(100));
    assert_eq!(chain(&trial.cluster, host).office_of(Epoch(1)), None);
    let hidden = first_seating(chain(&trial.cluster, host), 60);
    trial.cluster.call(host, |replica, _| replica.add_seal(hidden).unwrap());
}

fn after_a_seating_that_was_gone_round_has_come_to_light() -> (Cluster, HostId) {
    let mut trial = with_epochs_of_sixty_blocks();
    let cluster = &mut trial.cluster;
    let (devices, producer) = (Vec::from_iter(cluster.devices()), cluster.producers().next().unwrap());
    cluster.cut_off(&devices, true);
    run_until(cluster, |it| chain(it, producer).tip().height >= Height(135));
    cluster.heal();
    await_snapshot(&mut trial, Height(135));
    reveal_the_first_seating(&mut trial, producer);
    await_next_snapshot(&mut trial);
    (trial.cluster, producer)
}

#[test]
fn an_audit_passes_a_snapshot_from_before_a_seating_that_the_network_had_gone_round_came_to_light() {
    let (cluster, host) = after_a_seating_that_was_gone_round_has_come_to_light();
    let snapshots = cluster.audit_at(host, 0).unwrap().map(|report| report.snapshots);
    assert!(snapshots.as_ref().is_ok_and(|&confirmed| confirmed >= 2), "{snapshots:?}");
}

fn expect_no_accusation<T>(verdict: Result<T, Finding>) {
    assert!(!verdict.is_err_and(|it| matches!(it, Finding::FalseSnapshot(_))), "it accuses honest signers");
}

/// The later snapshots have it, and no seal shows that it is missing.
#[test]
#[should_panic(expected = "it accuses honest signers")]
fn a_node_that_withholds_such_a_seating_gets_no_snapshot_called_false() {
    let (cluster, host) = after_a_seating_that_was_gone_round_has_come_to_light();
    let hide = |seals: &mut Vec<(Epoch, _)>| seals.retain(|&(office, _)| office != Epoch(1));
    expect_no_accusation(
        cluster.audit_choosing(&mut (MemoryStore::shared() as SharedStore), host, hide).unwrap(),
    );
}

/// Only hostile devices go on sealing once they have made a seating, so here nobody has derived the winners' address.
#[test]
#[should_panic(expected = "it accuses honest signers")]
fn nor_does_a_seating_that_was_kept_back_for_an_epoch_and_that_the_network_goes_on_from() {
    let (mut trial, host) = (with_epochs_of_sixty_blocks(), HostId(0));
    run_until(&mut trial.cluster, |it| chain(it, host).sealed().height >= Height(20));
    trial.cluster.hosts().for_each(|host| trial.cluster.slow_derivations(host, seconds(30)));
    reveal_the_first_seating(&mut trial, host);
    let cluster = &mut trial.cluster;
    cluster.hosts().for_each(|host| cluster.slow_derivations(host, Millis(1)));
    let tip = chain(cluster, host).tip().height;
    run_until(cluster, |it| chain(it, host).sealed().height > tip);
    expect_no_accusation(trial.cluster.audit_at(host, 0).unwrap());
}
