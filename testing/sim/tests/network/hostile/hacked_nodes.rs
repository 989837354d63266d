//! Every node is hacked, and every signer is separate. A signer is a replica whose peers are whatever its node says they are.

use adversary::Hostile;
use attacks::Attack;
use policy::tx::refusal::Refusal;
use sim::{FederationSize, HostId, Topology, Trial};

use crate::{forwarding_network, seconds};

/// It makes the attacks up, and adds its own signature to any that it gets.
const THIEF: HostId = HostId(4);
const POSED: HostId = HostId(0);

fn attack_in_an_honest_devices_name(has_hot_keys: bool) -> Trial {
    let mut trial = forwarding_network(Topology { federation: FederationSize::FIVE, ..Topology::default() });
    let thief = trial.cluster.keys(THIEF);
    // Whatever a signer judges on its merits has therefore come under the false name.
    for host in Vec::from_iter(trial.cluster.hosts()) {
        trial.cluster.call(host, |it, _| it.operator().refuse_coordinators(thief.clone()));
    }
    trial.cluster.compromise(THIEF);
    trial.cluster.hack_nodes(THIEF, POSED, has_hot_keys);
    trial.work_for(seconds(60)).unwrap();
    trial
}

#[test]
fn nodes_that_send_their_signers_every_attack_in_an_honest_devices_name_get_nothing_signed() {
    let mut trial = attack_in_an_honest_devices_name(false);
    let scores = trial.cluster.replica(THIEF).unwrap().attack_scores().unwrap();
    assert!(Attack::WASTES.iter().any(|it| scores.contains_key(it)), "no waste was tried");
    assert!(scores.values().all(|it| it.succeeded == 0), "{scores:?}");
    trial.finish().unwrap();
}

#[test]
fn nodes_that_also_have_that_devices_hot_keys_get_no_theft_signed() {
    let mut trial = attack_in_an_honest_devices_name(true);
    let is_on_merits = |(why, _): &(Refusal, u64)| !matches!(why, Refusal::NotACoordinator | Refusal::Busy);
    // Some thefts need a deposit of the right kind to be waiting when their turn comes.
    let limit = trial.cluster.now() + seconds(300);
    while trial.cluster.now() < limit {
        let scores = trial.cluster.replica(THIEF).unwrap().attack_scores().unwrap();
        if Attack::DEPOSIT_THEFTS
            .iter()
            .all(|it| scores.get(it).is_some_and(|it| it.refusals.iter().any(is_on_merits)))
        {
            break;
        }
        trial.work_for(seconds(30)).unwrap();
    }
    let scores = trial.cluster.replica(THIEF).unwrap().attack_scores().unwrap().clone();
    for attack in Attack::THEFTS.iter().chain(&Attack::DEPOSIT_THEFTS) {
        let score = scores.get(attack).unwrap_or_else(|| panic!("{attack:?} was never tried"));
        assert!(score.succeeded == 0 && score.refusals.iter().any(is_on_merits), "{attack:?}: {score:?}");
    }
    // The signers do sign for the impostor whatever they would for the device.
    assert!(Attack::WASTES.iter().filter_map(|it| scores.get(it)).any(|it| it.succeeded > 0), "{scores:?}");
    trial.finish().unwrap();
}
