//! The winners of a slow election can take office and then lose the quorum for their handover. That must stop no payment.

use chain::{Hashrate, Height};
use sim::{Blueprint, Cluster, HostId, Trial};
use vault::Epoch;

use crate::{chain, run_until, seconds};

const POOLS: [u32; 5] = [35, 19, 20, 14, 12];
const LARGEST_POOL: HostId = HostId(4);
const WITNESS: HostId = HostId(0);
const USUAL_BLOCK_SECONDS: u32 = 30;
const SLOW_BLOCK_SECONDS: u32 = 75;

fn accept_pace(cluster: &mut Cluster, host: HostId, block_seconds: u32) {
    cluster.call(host, |replica, _| {
        replica.accept_pace(block_seconds);
        replica.sync().unwrap();
    });
}

/// Stops in the millisecond in which the winners take office. Pools with 69% of the weight have accepted the pace.
fn seat_a_slow_committee() -> Trial {
    let blueprint =
        Blueprint { producers: POOLS.to_vec(), committee_size: 5, epoch_blocks: 60, ..Blueprint::default() };
    let mut trial = Trial::new(blueprint, 0);
    let cluster = &mut trial.cluster;
    for (host, percent) in cluster.producers().zip(POOLS) {
        cluster.steer(host, Some(Hashrate::from_share(0.4 * f64::from(percent) / 100.0)), None);
    }
    cluster.run_for(seconds(30));
    run_until(cluster, |cluster| chain(cluster, WITNESS).sealed().height > Height(60));
    for host in [LARGEST_POOL, HostId(6), HostId(7)] {
        accept_pace(cluster, host, SLOW_BLOCK_SECONDS);
    }
    trial.checker.note_accepted_pace(SLOW_BLOCK_SECONDS.into());
    run_until(cluster, |it| it.hosts().any(|host| chain(it, host).office().epoch() == Epoch(1)));
    trial
}

fn has_handed_over(cluster: &Cluster) -> bool {
    cluster.replica(WITNESS).unwrap().custody().home().is_some_and(|home| home.epoch() > Epoch::ZERO)
}

/// Goes on for long enough that the coordinators try the handover again in between.
fn pay_in_place(trial: &mut Trial) {
    let paid = |cluster: &Cluster| cluster.replica(WITNESS).unwrap().custody().baton().map(|it| it.paid);
    for _ in 0..2 {
        trial.work_for(seconds(25)).unwrap();
        let known = chain(&trial.cluster, WITNESS);
        let recorded = known.recorded_at(known.sealed());
        assert!(recorded > Some(chain::Seq(0)));
        run_until(&mut trial.cluster, |cluster| paid(cluster) >= recorded);
        assert!(!has_handed_over(&trial.cluster));
    }
}

#[test]
fn payments_go_on_while_a_member_that_accepted_the_pace_is_down_and_the_handover_follows_its_return() {
    let mut trial = seat_a_slow_committee();

    trial.cluster.crash(LARGEST_POOL);
    pay_in_place(&mut trial);

    trial.cluster.start(LARGEST_POOL);
    run_until(&mut trial.cluster, has_handed_over);
    trial.finish().unwrap();
}

#[test]
fn payments_go_on_while_an_acceptance_is_taken_back_and_the_handover_follows_that_of_others() {
    let mut trial = seat_a_slow_committee();

    accept_pace(&mut trial.cluster, LARGEST_POOL, USUAL_BLOCK_SECONDS);
    pay_in_place(&mut trial);

    // The largest pool goes on refusing, which holds nothing back once the others are a quorum.
    for host in [HostId(5), HostId(8)] {
        accept_pace(&mut trial.cluster, host, SLOW_BLOCK_SECONDS);
    }
    run_until(&mut trial.cluster, has_handed_over);
    trial.finish().unwrap();
}
