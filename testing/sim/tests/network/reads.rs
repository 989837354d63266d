//! Clients read at every host all the time, by the same rules as over HTTP. None may be told less than one before it.

use primitives::{BasaltHeight, Height, Millis};
use replica::{Needs, Progress, Read, Unready};
use sim::{Cluster, FederationSize, HostId, Topology};

use crate::{await_answer, busy_network, run_until, seconds};

/// The final height on Larkspur, and the height on Basalt.
type Heights = (Height, Option<BasaltHeight>);

fn read_heights() -> Read<Result<Heights, Unready>> {
    Read::of(Needs::BOTH_CHAINS, |replica, _| {
        (replica.chain().sealed().height, replica.custody().basalt().height())
    })
}

pub(crate) fn basalt_height(cluster: &Cluster, host: HostId) -> Option<BasaltHeight> {
    cluster.replica(host).unwrap().custody().basalt().height()
}

pub(crate) fn begin<T>(cluster: &mut Cluster, host: HostId, read: Read<T>) -> Read<T> {
    let Some(Progress::Waits(read, _)) = cluster.call(host, |replica, now| read.advance(replica, now)) else {
        panic!("{host} holds no roll call")
    };
    read
}

/// Stops every Basalt server where Basalt is now, and returns that height once Basalt has gone on.
pub(crate) fn hold_all_servers(cluster: &mut Cluster) -> u32 {
    let mut hold = || {
        let height = cluster.ledger().height();
        cluster.hosts().for_each(|host| cluster.hold_server_at(host, Some(height)));
        cluster.run_for(seconds(2));
        height
    };
    // A poll that was open already can still bring the next block.
    hold();
    let height = hold();
    run_until(cluster, |it| it.ledger().height() > height);
    height
}

#[test]
fn an_answer_from_a_block_that_came_during_the_call_is_given_only_if_the_devices_have_it_too() {
    for devices_have_it in [false, true] {
        let cluster = &mut busy_network(Topology::default()).cluster;
        let (host, height) = (cluster.followers().next().unwrap(), hold_all_servers(cluster));
        let read = begin(cluster, host, read_heights());
        cluster.run_for(seconds(1));

        let released = cluster.hosts().filter(|&it| it == host || devices_have_it);
        released.for_each(|it| cluster.hold_server_at(it, Some(height + 1)));
        let next = Some(BasaltHeight(height + 1));
        run_until(cluster, |it| basalt_height(it, host) == next);

        let answer = await_answer(cluster, host, read).map(|(_, basalt)| basalt);
        assert_eq!(answer, if devices_have_it { Ok(next) } else { Err(Unready::NoWord) });
    }
}

#[test]
fn there_is_no_second_roll_call_without_a_new_block_or_after_the_first_has_failed() {
    // A change of office would call for one too.
    let cluster = &mut busy_network(Topology { epoch_blocks: 10_000, ..Topology::default() }).cluster;
    let (host, height) = (cluster.followers().next().unwrap(), hold_all_servers(cluster));
    let is_current_at_once = |cluster: &mut Cluster, read: Read<_>| {
        cluster.run_for(replica::ROLL_CALL_PATIENCE);
        match cluster.call(host, |replica, now| read.advance(replica, now)).unwrap() {
            Progress::Done(answer) => Some(answer.is_current()),
            Progress::Waits(..) => None,
        }
    };
    let read = begin(cluster, host, read_heights());
    assert_eq!(is_current_at_once(cluster, read), Some(true));

    cluster.cut_off(&[host], true);
    let read = begin(cluster, host, read_heights());
    cluster.hold_server_at(host, Some(height + 1));
    assert_eq!(is_current_at_once(cluster, read), Some(false));
    assert_eq!(basalt_height(cluster, host), Some(BasaltHeight(height + 1)));
}

#[test]
fn in_an_emergency_an_answer_has_every_block_of_the_nodes_own_server_although_no_device_has_read_it() {
    let topology = Topology { emergency_delay_blocks: 10, epoch_blocks: 10_000, ..Topology::default() };
    let cluster = &mut busy_network(topology).cluster;
    let host = cluster.followers().next().unwrap();
    run_until(cluster, |it| it.replica(host).unwrap().is_emergency());
    cluster.run_for(seconds(20));
    let height = hold_all_servers(cluster);

    cluster.slow_blocks(&vec![seconds(1); cluster.hosts().count()]);
    cluster.hosts().for_each(|it| cluster.hold_server_at(it, Some(height + 1)));

    let answer = await_answer(cluster, host, read_heights()).map(|(_, basalt)| basalt);
    assert_eq!(answer, Ok(Some(BasaltHeight(height + 1))));
}

/// That is promised only where a roll call takes a majority of the devices, as four of seven are.
#[test]
fn no_answer_lacks_what_an_earlier_one_had_while_hosts_lag_hang_and_are_cut_off() {
    let cluster =
        &mut busy_network(Topology { federation: FederationSize::SEVEN, ..Topology::default() }).cluster;
    let hosts = Vec::from_iter(cluster.hosts());
    cluster.slow_blocks(&Vec::from_iter((0..hosts.len() as u64).map(|place| Millis(40 * place))));
    let (mut said, mut answered) = (Heights::default(), vec![0; hosts.len()]);
    let mut open = Vec::from_iter(hosts.iter().map(|_| None));

    for (turn, &victim) in hosts.iter().enumerate() {
        if turn % 2 == 0 {
            cluster.cut_off(&[victim], true)
        } else {
            cluster.pause(victim)
        }
        for step in 0..300 {
            if step == 100 {
                cluster.heal();
                cluster.resume(victim);
            }
            for (place, &host) in hosts.iter().enumerate() {
                let advance = |replica: &mut _, now| {
                    let (read, before) = open[place].take().unwrap_or((read_heights(), said));
                    (read.advance(replica, now), before)
                };
                match cluster.call(host, advance) {
                    Some((Progress::Waits(read, _), before)) => open[place] = Some((read, before)),
                    Some((Progress::Done(answer), before)) => {
                        let Ok((sealed, basalt)) = answer.if_current() else { continue };
                        assert!(sealed >= before.0 && basalt >= before.1, "{host} went back on {before:?}");
                        said = (said.0.max(sealed), said.1.max(basalt));
                        answered[place] += 1;
                    }
                    None => {}
                }
            }
            cluster.run_for(Millis(10));
        }
    }
    assert!(answered.iter().all(|&count| count > 20), "{answered:?}");
}

#[test]
fn a_later_client_can_share_a_read_only_until_its_roll_call_has_begun() {
    let cluster = &mut busy_network(Topology::default()).cluster;
    let host = cluster.followers().next().unwrap();
    let Some(Progress::Waits(_, awaited)) =
        cluster.call(host, |replica, now| read_heights().advance(replica, now))
    else {
        panic!("{host} holds no roll call")
    };
    let so_far = |cluster: &Cluster| cluster.replica(host).unwrap().confirmations();
    assert!(awaited.is_yet_to_begin(so_far(cluster)));

    run_until(cluster, |it| !awaited.is_yet_to_begin(so_far(it)));

    assert!(!awaited.has_ended(so_far(cluster)), "a client could join after the devices had spoken");
}

#[test]
fn a_node_that_loses_its_server_during_a_call_gives_no_answer_from_a_block_that_the_devices_lack() {
    let cluster = &mut busy_network(Topology { epoch_blocks: 10_000, ..Topology::default() }).cluster;
    let (host, height) = (cluster.followers().next().unwrap(), hold_all_servers(cluster));
    let of_basalt = begin(cluster, host, read_heights());
    let of_larkspur = begin(cluster, host, Read::of(Needs::LARKSPUR, |_, _| ()));
    cluster.run_for(seconds(1));
    cluster.hold_server_at(host, Some(height + 1));
    run_until(cluster, |it| basalt_height(it, host) == Some(BasaltHeight(height + 1)));

    // Both answers are made now, and wait for a second roll call.
    let (of_basalt, of_larkspur) = (begin(cluster, host, of_basalt), begin(cluster, host, of_larkspur));
    cluster.hide_basalt(&[host]);

    assert_eq!(await_answer(cluster, host, of_larkspur), Ok(()));
    assert_eq!(await_answer(cluster, host, of_basalt), Err(Unready::NoWord));
}
