//! Both layers change the fee settings and the rules of a network that goes on paying.

use chain::testing::{Network, account};
use chain::{Amended, Amendment, Chain, FeeSettings, Hashrate, Params, Request, Rules};
use primitives::{FeeRate, Height, Millis, Sats, Seq, Slot};
use rayon::prelude::*;
use replica::{Needs, Read, Unapprovable, Unready};
use sim::{Cluster, FederationSize, HostId, Topology, Trial};

use crate::replacing::{observer, work_until};
use crate::{await_answer, busy_network, chain, seconds};

/// The next amendment, with the normal quorums. It takes the fee settings that `change` leaves.
fn of_fees(cluster: &Cluster, change: impl FnOnce(&mut Params)) -> Amendment {
    let chain = chain(cluster, observer(cluster));
    let mut params = chain.params_at(Height::MAX);
    change(&mut params);
    let Params { fee_cap, daily_fee_limit, reserve_target, .. } = params;
    Amendment {
        number: chain.next_amendment(),
        last_height: Height::MAX,
        devices: cluster.topology().federation.threshold as u8,
        weight_percent: 50,
        change: Amended::Fees(FeeSettings { fee_cap, daily_fee_limit, reserve_target }),
    }
}

pub(crate) fn approve(cluster: &mut Cluster, amendment: Amendment, hosts: impl IntoIterator<Item = HostId>) {
    for host in hosts {
        cluster
            .call(host, |replica, _| replica.operator().approve_amendment(Some(amendment)))
            .unwrap()
            .unwrap();
    }
}

pub(crate) fn approved(cluster: &Cluster) -> usize {
    chain(cluster, observer(cluster)).amendments().count()
}

fn pass(trial: &mut Trial, amendment: Amendment) {
    let signers = Vec::from_iter(trial.cluster.devices().chain(trial.cluster.producers()));
    approve(&mut trial.cluster, amendment, signers);
    work_until(trial, |cluster| {
        let chain = chain(cluster, observer(cluster));
        let it = chain.amendments().find(|it| it.amendment == amendment);
        it.and_then(|it| it.in_force_at).is_some_and(|height| height <= chain.sealed().height)
    });
}

pub(crate) fn paid(cluster: &Cluster) -> Seq {
    cluster.replica(observer(cluster)).unwrap().custody().basalt().baton().unwrap().paid
}

#[test]
fn a_market_above_the_cap_holds_up_no_payment() {
    let mut trial = busy_network(Topology::default());
    trial.takes_deposits = false;
    trial.cluster.set_market_rate(1_500);
    trial.work_for(seconds(25)).unwrap();

    let saved = trial.cluster.saved();
    work_until(&mut trial, |cluster| paid(cluster) >= saved);
    trial.cluster.set_market_rate(2);
    trial.finish().unwrap();
}

#[test]
fn a_daily_limit_that_holds_payments_is_raised_and_then_lowered_and_the_audit_passes() {
    let mut trial = busy_network(Topology { daily_fee_limit: Sats(400_000), ..Topology::default() });
    trial.takes_deposits = false;
    // Users pay the old price, which leaves the reserve more for each payout than the old limit could ever give.
    trial.cluster.set_market_rate(900);
    trial.work_for(seconds(10)).unwrap();
    let stuck = paid(&trial.cluster);
    trial.work_for(seconds(10)).unwrap();
    assert!(stuck == paid(&trial.cluster) && stuck < trial.cluster.saved());

    for (limit, market) in [(Sats(500_000_000), 900), (Sats(20_000_000), 2)] {
        trial.cluster.set_market_rate(market);
        let amendment = of_fees(&trial.cluster, |it| {
            (it.daily_fee_limit, it.reserve_target) = (limit, Sats(3_000_000_000))
        });
        pass(&mut trial, amendment);
        trial.work_for(seconds(2)).unwrap();
        let saved = trial.cluster.saved();
        work_until(&mut trial, |cluster| paid(cluster) >= saved);
    }
    trial.finish().unwrap();
    assert_eq!(trial.cluster.audit_at(observer(&trial.cluster), 0).unwrap().unwrap().amendments.len(), 2);
}

/// New rules may be just what ends such a stop.
#[test]
fn new_rules_are_approved_although_a_stop_of_payouts_has_outlasted_an_election() {
    let mut trial = busy_network(Topology { daily_fee_limit: Sats(400_000), ..Topology::default() });
    trial.takes_deposits = false;
    trial.cluster.set_market_rate(900);
    trial.work_for(seconds(10)).unwrap();
    let holder = |cluster: &Cluster| {
        cluster.replica(observer(cluster)).unwrap().custody().basalt().baton().unwrap().holder
    };
    let stuck = holder(&trial.cluster);
    let office = |cluster: &Cluster| chain(cluster, observer(cluster)).office().epoch();
    work_until(&mut trial, |cluster| office(cluster) > stuck);

    let amendment = Amendment { change: Amended::Rules(2), ..of_fees(&trial.cluster, |_| ()) };
    let signers = Vec::from_iter(trial.cluster.devices().chain(trial.cluster.producers()));
    approve(&mut trial.cluster, amendment, signers);
    let last = office(&trial.cluster).next().next();
    work_until(&mut trial, |cluster| approved(cluster) == 1 || office(cluster) > last);

    assert_eq!(holder(&trial.cluster), stuck);
    assert_eq!(approved(&trial.cluster), 1, "the rules wait for a handover that cannot be paid for");
    trial.cluster.set_market_rate(2);
    trial.finish().unwrap();
}

#[test]
fn every_promise_is_kept_through_faults_while_the_fee_settings_keep_changing() {
    let seeds = (0..6).into_par_iter().map(|seed| sim::FIRST_SEED_WITH_REBOOTS + seed);
    assert!(seeds.map(|seed| sim::amend_the_fees(seed).unwrap()).sum::<usize>() >= 6);
}

#[test]
fn neither_layer_can_amend_alone() {
    for by_devices in [true, false] {
        let mut trial = busy_network(Topology::default());
        let (devices, producers) =
            (Vec::from_iter(trial.cluster.devices()), Vec::from_iter(trial.cluster.producers()));
        let (willing, others) = if by_devices { (devices, producers) } else { (producers, devices) };
        let amendment = of_fees(&trial.cluster, |it| it.daily_fee_limit = Sats(5_000_000_000));
        approve(&mut trial.cluster, amendment, willing);
        trial.work_for(seconds(30)).unwrap();
        assert_eq!(approved(&trial.cluster), 0);

        approve(&mut trial.cluster, amendment, others);
        work_until(&mut trial, |cluster| approved(cluster) == 1);
    }
}

#[test]
fn a_node_approves_neither_rules_that_it_lacks_nor_settings_that_would_freeze_the_vault() {
    let cluster = &mut busy_network(Topology::default()).cluster;
    let frozen = of_fees(cluster, |it| it.daily_fee_limit = Sats(10_000));
    let future = Rules::NEWEST.version() + 1;
    let [unsound, unknown] = [frozen, Amendment { change: Amended::Rules(future), ..frozen }].map(|it| {
        cluster.call(HostId(0), |replica, _| replica.operator().approve_amendment(Some(it))).unwrap()
    });
    assert!(matches!(unsound, Err(Unapprovable::Unsound(_))), "{unsound:?}");
    assert_eq!(unknown, Err(Unapprovable::UnknownRules(future)));
}

/// Works until `done`. No saved withdrawal may meanwhile miss more than the Basalt block that was already being mined.
fn pay_promptly_until(trial: &mut Trial, done: impl Fn(&Cluster) -> bool) {
    let (limit, mut waiting) = (trial.cluster.now() + seconds(120), Vec::new());
    while !done(&trial.cluster) {
        assert!(trial.cluster.now() < limit, "it never happened");
        trial.work_for(Millis(50)).unwrap();
        let cluster = &trial.cluster;
        let paid = sim::Checker::paid(cluster, &trial.users);
        waiting.push((cluster.saved(), cluster.now(), cluster.ledger().height()));
        waiting.retain(|&(saved, ..)| saved > paid);
        let is_late = |&(_, at, height): &(_, Millis, u32)| {
            cluster.now() > at + seconds(1) && cluster.ledger().height() > height + 2
        };
        assert!(!waiting.first().is_some_and(is_late), "payments paused at {}", cluster.now());
        assert!(
            chain_height(cluster).since(trial.checker.final_height()) < 24,
            "seals paused at {}",
            cluster.now()
        );
    }
}

fn chain_height(cluster: &Cluster) -> Height {
    cluster.hosts().filter_map(|host| Some(cluster.replica(host)?.chain().tip().height)).max().unwrap()
}

#[test]
fn new_rules_come_node_by_node_with_no_pause_in_payments_and_stragglers_stop_and_say_why() {
    let topology =
        Topology { federation: FederationSize::SEVEN, producers: vec![8, 7, 4, 1], ..Topology::default() };
    let mut trial = busy_network(topology);
    trial.takes_deposits = false;
    trial.cluster.run_the_last_release();
    let cluster = &trial.cluster;
    let stragglers = [HostId(6), cluster.producers().last().unwrap(), cluster.followers().next().unwrap()];
    let (seer, rules) = (observer(cluster), Amended::Rules(Rules::NEWEST.version()));
    let amendment = Amendment { devices: 6, weight_percent: 85, change: rules, ..of_fees(cluster, |_| ()) };

    for host in trial.cluster.hosts().filter(|host| !stragglers.contains(host)) {
        trial.cluster.upgrade(host);
        pay_promptly_until(&mut trial, |cluster| cluster.is_ready(host));
        if !trial.cluster.keys(host).is_empty() {
            trial.cluster.call(host, |replica, _| replica.operator().approve_amendment(Some(amendment)));
        }
    }
    pay_promptly_until(&mut trial, |cluster| {
        stragglers.iter().all(|&it| chain(cluster, it).approved_unknown_rules().is_some())
    });
    assert!(
        stragglers.iter().all(|&host| trial.cluster.is_ready(host)),
        "they work on until the rules change"
    );
    pay_promptly_until(&mut trial, |cluster| {
        let chain = chain(cluster, seer);
        chain.amendments().any(|it| it.in_force_at.is_some_and(|height| height < chain.sealed().height))
    });

    let (office, before) = (chain(&trial.cluster, seer).office().epoch(), paid(&trial.cluster));
    pay_promptly_until(&mut trial, |cluster| {
        chain(cluster, seer).office().epoch() > office.next() && paid(cluster) > before
    });

    for host in stragglers {
        let answer = await_answer(&mut trial.cluster, host, Read::of(Needs::LARKSPUR, |_, _| ()));
        let says_why = |why: &str| why.contains(&Rules::NEWEST.to_string()) && why.contains("upgrade");
        assert!(matches!(&answer, Err(Unready::Halted(why)) if says_why(why)), "{answer:?}");
        assert_eq!(
            chain(&trial.cluster, host).tip().height,
            chain(&trial.cluster, host).unknown_rules().unwrap().after
        );
        trial.cluster.upgrade(host);
        pay_promptly_until(&mut trial, |cluster| cluster.is_ready(host));
    }
    trial.finish().unwrap();
}

#[test]
fn a_network_takes_the_second_rules_while_it_pays_and_the_audit_passes() {
    let mut trial = crate::forwarding_network(Topology::default());
    let (seer, change) = (observer(&trial.cluster), Amended::Rules(2));
    assert_eq!(chain(&trial.cluster, seer).rules(), Rules::FIRST);

    let amendment = Amendment { change, ..of_fees(&trial.cluster, |_| ()) };
    pass(&mut trial, amendment);
    trial.work_for(seconds(20)).unwrap();

    trial.finish().unwrap();
    let ledger = trial.cluster.ledger();
    let mined = (0..=ledger.height()).flat_map(|height| &ledger.block_at(height).unwrap().txdata);
    let commitments = mined.filter_map(|tx| books::commitment::Commitment::among(&tx.output));
    assert_eq!(Vec::from_iter(commitments.filter_map(|it| it.rules)), [Rules::SECOND]);
    assert_eq!(trial.cluster.audit_at(seer, 0).unwrap().unwrap().amendments.len(), 1);
}

#[test]
fn even_under_the_first_rules_no_mempool_takes_a_withdrawal_to_the_vault() {
    let cluster = &mut busy_network(Topology::default()).cluster;
    let vault = cluster.genesis().first_vault().unwrap().script_pubkey().to_owned();
    let network = cluster.genesis().hash();
    for host in cluster.hosts() {
        let nonce = chain(cluster, host).next_nonce(account(0).key());
        let request = Request::withdraw(network, &account(0), nonce, vault.clone(), Sats(50_000));
        let outcome = cluster.call(host, |replica, _| replica.submit(request)).unwrap();
        assert_eq!(outcome, Err(chain::RequestError::RecipientIsVault));
    }
}

/// So that no honest block competes with a hostile miner's.
pub(crate) fn rest_the_producers(cluster: &mut Cluster) {
    cluster.producers().for_each(|host| cluster.steer(host, Some(Hashrate::ZERO), None));
    cluster.run_for(Millis(200));
}

/// Hands `seer` a block that holds `request`, which an honest node might have left out.
pub(crate) fn mine_with_own_software(cluster: &mut Cluster, seer: HostId, request: &Request) {
    let (ours, (rig, owner)) = (chain(cluster, seer), cluster.topology().spare_rig());
    let ticket =
        ours.lottery().next_win(rig, Hashrate::MAX, ours.tip_header().slot.next()..=Slot::MAX).unwrap();
    let mut own_software = Chain::open(cluster.genesis().clone(), store::MemoryStore::shared()).unwrap();
    let peg = cluster.replica(seer).unwrap().custody().peg();
    ours.blocks_from(Height(1)).for_each(|it| _ = own_software.add_block(it, Network::LATE, peg).unwrap());
    own_software.submit(request.clone()).unwrap();
    let block = own_software.build_block(ticket, cluster.genesis().advertised[0], &owner, peg).unwrap();
    assert_eq!(block.body.requests, std::slice::from_ref(request));
    cluster.call(seer, |replica, now| replica.submit_block(block, now).unwrap());
}

#[test]
fn under_the_second_rules_no_miner_gets_a_withdrawal_to_a_new_address_of_the_vault_saved() {
    let mut trial = busy_network(Topology::default());
    let (seer, change) = (observer(&trial.cluster), Amended::Rules(2));
    let amendment = Amendment { change, ..of_fees(&trial.cluster, |_| ()) };
    pass(&mut trial, amendment);
    let cluster = &mut trial.cluster;
    let before = chain(cluster, seer).office().epoch();
    crate::run_until(cluster, |cluster| chain(cluster, seer).office().epoch() > before);

    rest_the_producers(cluster);
    let ours = chain(cluster, seer);
    let (parent, network) = (ours.tip_header(), ours.network());
    assert!(parent.holder < ours.office().epoch());
    let vault = vault::testing::derived(&ours.office().signers).script_pubkey().to_owned();
    let nonce = ours.account(account(0).key()).nonce;
    let request = Request::withdraw(network, &account(0), nonce, vault, Sats(50_000));
    mine_with_own_software(cluster, seer, &request);
    cluster.run_for(seconds(1));
    cluster.producers().for_each(|host| cluster.steer(host, Some(Hashrate::from_share(0.25)), None));

    crate::run_until(cluster, |cluster| chain(cluster, seer).sealed().height > parent.height);
    assert!(!chain(cluster, seer).is_saved(request.id()), "its owner loses it to the reserve");
    trial.finish().unwrap();
}

/// To the hosts, clocks that stay ahead are just what a late first start or an outage leaves. Blocks then come at double speed.
#[test]
fn approvals_wait_while_the_chains_time_lags_so_that_the_whole_delay_is_public() {
    let mut trial = busy_network(Topology { epoch_blocks: 10_000, spare_devices: 1, ..Topology::default() });
    let cluster = &mut trial.cluster;
    for host in cluster.hosts() {
        cluster.crash(host);
        cluster.skew_clock(host, 120_000);
    }
    cluster.hosts().for_each(|host| cluster.start(host));
    let signers = Vec::from_iter(cluster.devices().chain(cluster.producers()));
    crate::run_until(cluster, |cluster| signers.iter().all(|&host| cluster.is_ready(host)));
    let amendment = of_fees(cluster, |it| it.fee_cap = FeeRate::from_sat_per_vb(3_000));
    approve(cluster, amendment, signers);
    assert!(cluster.approve_spare(0, cluster.hosts()));
    let has_change = |cluster: &Cluster| chain(cluster, observer(cluster)).incoming_device().is_some();

    work_until(&mut trial, |cluster| approved(cluster) == 1 || has_change(cluster));

    let lag = |replica: &mut replica::Replica, now: primitives::Now| {
        now.wall.since(replica.chain().genesis().start_of(replica.chain().tip_header().slot))
    };
    let lag = trial.cluster.call(observer(&trial.cluster), lag).unwrap();
    assert!(lag <= chain::MAX_CLOCK_SKEW + seconds(1), "the notice is short by {lag}");
    work_until(&mut trial, |cluster| approved(cluster) == 1 && has_change(cluster));
    trial.finish().unwrap();
}

#[test]
fn a_device_that_saves_the_last_approval_for_a_lag_does_not_shorten_the_notice() {
    expect_the_whole_notice(|cluster, host, last| {
        _ = cluster.call(host, |replica, _| replica.submit(last)).unwrap().unwrap()
    });
}

/// No node can tell later when a block was made, so only its own miner can keep an approval out of one that lags.
#[test]
#[should_panic(expected = "the notice is short")]
fn nor_does_a_miner_that_records_that_approval_itself() {
    expect_the_whole_notice(|cluster, host, last| {
        rest_the_producers(cluster);
        mine_with_own_software(cluster, host, &last);
    });
}

/// The honest approvals are recorded before the lag, and lack one device. Its approval then goes to `send`.
fn expect_the_whole_notice(send: fn(&mut Cluster, HostId, Request)) {
    let mut trial = busy_network(Topology { epoch_blocks: 10_000, ..Topology::default() });
    let cluster = &mut trial.cluster;
    let amendment = of_fees(cluster, |it| it.fee_cap = FeeRate::from_sat_per_vb(3_000));
    let (host, hostile) = (observer(cluster), usize::from(amendment.devices) - 1);
    let honest = Vec::from_iter(
        cluster.devices().take(hostile).chain(cluster.producers().take(cluster.topology().committee_size)),
    );
    approve(cluster, amendment, honest.clone());
    let has_them_all =
        |it: &Chain| it.proposed_amendments().iter().any(|(_, seats)| seats.len() >= honest.len());
    crate::run_until(cluster, |cluster| has_them_all(chain(cluster, host)));
    cluster.run_for(seconds(10));
    for host in cluster.hosts() {
        cluster.crash(host);
        cluster.skew_clock(host, 120_000);
    }
    cluster.hosts().for_each(|host| cluster.start(host));
    crate::run_until(cluster, |cluster| cluster.is_ready(host));

    let last = chain(cluster, host).sign_amendment(&chain::testing::device(hostile), amendment).unwrap();
    let sent_at = cluster.call(host, |_, now| now.wall).unwrap();
    send(cluster, host, last);
    crate::run_until(cluster, |cluster| approved(cluster) == 1);

    let (chain, genesis) = (chain(cluster, host), chain(cluster, host).genesis());
    let promised = sent_at + genesis.real_time(genesis.params.device_change_delay_seconds);
    let lacking = promised.since(genesis.start_of(chain.incoming_amendment().unwrap().due_at));
    assert!(lacking <= chain::MAX_CLOCK_SKEW + seconds(1), "the notice is short by {lacking}");
}
