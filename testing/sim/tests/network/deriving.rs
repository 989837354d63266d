//! However long the next address takes to derive, withdrawals are paid meanwhile.

use primitives::{Epoch, Millis, Seq};
use sim::{Cluster, FederationSize, HostId, Topology};

use crate::{busy_network, chain, seconds};

/// Long enough for a seal and a payout, or for a Basalt block if the pending payout is full.
const STEP: Millis = Millis(2_000);

/// How many withdrawals Basalt has, mined or pending, by the device that is furthest along.
fn sent(cluster: &Cluster) -> Seq {
    let custodies = cluster.devices().map(|host| cluster.replica(host).unwrap().custody());
    custodies
        .filter_map(|it| it.payouts().pending_baton().or(it.basalt().baton().copied()))
        .map(|it| it.paid)
        .max()
        .unwrap()
}

/// Derivations take `times`, host by host. Returns how long after its election the next set took office.
fn pay_across_a_boundary(times: impl Fn(HostId) -> u64) -> Millis {
    let topology = Topology { federation: FederationSize::SEVEN, epoch_blocks: 300, ..Topology::default() };
    let mut trial = busy_network(topology);
    trial.cluster.hosts().for_each(|host| trial.cluster.slow_derivations(host, seconds(times(host))));
    let (mut elected, mut seated) = (None, None);
    while trial
        .cluster
        .replica(HostId(6))
        .unwrap()
        .custody()
        .addresses()
        .home()
        .is_none_or(|it| it.epoch() == Epoch::ZERO)
    {
        let saved = trial.cluster.saved();
        trial.work_for(STEP).unwrap();
        let (chain, now) = (chain(&trial.cluster, HostId(6)), trial.cluster.now());
        assert!(sent(&trial.cluster) >= saved, "withdrawals were kept waiting at {now}");
        assert!(now < seconds(300), "the baton was never handed over");
        elected = elected.or(chain.turnout(Epoch(1)).map(|_| now));
        seated = seated.or((chain.office().epoch() == Epoch(1)).then_some(now));
    }
    assert!(sent(&trial.cluster) > Seq(50));
    seated.unwrap().since(elected.unwrap())
}

#[test]
fn no_payout_waits_while_signers_finish_deriving_one_after_another() {
    // Half-way through, neither those with the address nor those without it are a quorum.
    let took = pay_across_a_boundary(|host| if host.0 % 2 == 0 { 20 } else { 60 });
    assert!(took > seconds(55));
}

#[test]
fn a_slow_leader_and_a_slow_member_hold_up_neither_the_new_set_nor_a_payout() {
    let took = pay_across_a_boundary(|host| if [0, 10].contains(&host.0) { 600 } else { 10 });
    assert!(took < seconds(20));
}
