//! Devices whose keys are as slow as hardware modules. These run at real speed, since a hurry would make every timeout too generous.

use std::collections::{BTreeMap, VecDeque};

use chain::Hashrate;
use chain::testing::Kept;
use cosign::protocol::message::{Message, NonceRequest, SessionId};
use policy::tx::payout::PayoutTerms;
use policy::tx::proposal::Terms;
use primitives::{Digest, Epoch, FeeRate, Millis, Sats, VBytes};
use replica::Replica;
use signer::Purpose;
use sim::{Cluster, FederationSize, HostId, Topology, Trial};
use vault::{SpendPath, Tier};

use crate::{answers, chain, seconds};

/// How often the waits are read. A withdrawal in every 36 of these makes 2,500 an hour.
const BEAT: Millis = Millis(40);

fn slow(federation: FederationSize) -> Topology {
    Topology { federation, at_real_speed: true, device_operation_ms: 100, ..Topology::default() }
}

#[test]
fn a_device_measures_its_key_and_gets_at_most_ten_operations_from_it_in_a_second() {
    let mut cluster = Cluster::new(slow(FederationSize::FIVE), 0);
    cluster.run_for(seconds(20));

    let [device, member] = [0, 5].map(|host| cluster.replica(HostId(host)).unwrap());
    assert_eq!(
        [device.signers().key_operation_time(), member.signers().key_operation_time()],
        [Millis(100), Millis::ZERO]
    );
    assert_eq!(device.signers().key_operations()[&Purpose::Presence], 1);
    assert!((2..=200).contains(&device.signers().key_operations().values().sum::<u64>()));
}

#[test]
fn a_client_that_never_stops_reading_uses_no_devices_key() {
    let mut cluster = Cluster::new(slow(FederationSize::FIVE), 0);
    cluster.run_for(seconds(15));
    let operations =
        |cluster: &Cluster| Vec::from_iter(devices(cluster).map(|it| it.signers().key_operations()));
    let before = operations(&cluster);

    for host in Vec::from_iter(cluster.hosts()).repeat(20) {
        assert!(answers(&mut cluster, host));
    }
    assert_eq!(operations(&cluster), before);
}

fn devices(cluster: &Cluster) -> impl Iterator<Item = &Replica> {
    cluster.devices().filter_map(|host| cluster.replica(host))
}

/// The highest `figure` of any device.
fn most(cluster: &Cluster, figure: impl Fn(&Replica) -> Option<u64>) -> u64 {
    devices(cluster).filter_map(figure).max().unwrap_or(0)
}

/// A network that takes 2,500 withdrawals an hour, and how long they have waited.
struct Hour {
    trial: Trial,
    /// When each withdrawal that Basalt has yet to accept was 12 deep, and Basalt's height then.
    unsent: VecDeque<(Millis, u32)>,
    /// From then until Basalt accepted it, and whether a Basalt block came in between.
    waits: Vec<(Millis, bool)>,
}

impl Hour {
    /// The rigs hurry through the first 56 blocks. The `dead` devices stop after the founding.
    fn begin(topology: Topology, seed: u64, dead: &[u8]) -> Self {
        let mut trial = Trial::new(Topology { followers: 0, ..topology }, seed);
        let steer = |it: &mut Cluster, rate| it.producers().for_each(|host| it.steer(host, Some(rate), None));
        steer(&mut trial.cluster, Hashrate::NETWORK);
        trial.cluster.run_for(seconds(20));
        dead.iter().for_each(|&host| trial.cluster.crash(HostId(host)));
        let mut hour = Self { trial, unsent: VecDeque::new(), waits: Vec::new() };
        hour.run_until(seconds(900), |it| chain(it, HostId(0)).sealed().height.0 >= 44);
        steer(&mut hour.trial.cluster, Hashrate::from_share(0.25));
        hour
    }

    /// Returns how long it took.
    #[track_caller]
    fn run_until(&mut self, limit: Millis, mut done: impl FnMut(&mut Cluster) -> bool) -> Millis {
        let Self { trial: Trial { cluster, users, checker, .. }, unsent, waits } = self;
        let began = cluster.now();
        while !done(cluster) {
            assert!(
                cluster.now() < began + limit,
                "{:?}",
                cluster.replica(HostId(0)).unwrap().signers().key_operations()
            );
            let beat = (cluster.now().0 / BEAT.0) as usize;
            if beat.is_multiple_of(36) {
                users.withdraw(cluster, HostId(0), beat / 36 % 4, Sats(10_000));
                checker.ask(cluster, HostId(0)).unwrap();
            }
            cluster.run_for(BEAT);
            let (now, height) = (cluster.now(), cluster.ledger().height());
            let deep = most(cluster, |it| Some(it.chain().recorded_at(it.chain().deep()).kept()?.0));
            unsent.extend((waits.len() + unsent.len()..deep as usize).map(|_| (now, height)));
            if !unsent.is_empty() {
                let baton = |it: &Replica| {
                    it.custody().payouts().pending_baton().or(it.custody().basalt().baton().copied())
                };
                let sent = (most(cluster, |it| Some(baton(it)?.paid.0)) as usize).saturating_sub(waits.len());
                waits.extend(unsent.drain(..sent).map(|(then, below)| (now.since(then), height > below)));
            }
        }
        cluster.now().since(began)
    }

    fn await_handover(&mut self) {
        let has_handed_over =
            |it: &Replica| it.custody().addresses().home().is_some_and(|it| it.epoch() > Epoch::ZERO);
        let is_handing_over = |it: &Replica| {
            it.custody()
                .payouts()
                .pending_baton()
                .zip(it.custody().basalt().baton())
                .is_some_and(|(a, b)| a.address != b.address)
        };
        self.run_until(seconds(1_800), |it| devices(it).any(|it| is_handing_over(it) || has_handed_over(it)));
    }

    /// Has the first handover mined. Returns how long it then took to sign for every coin that was left behind, and the mean wait meanwhile.
    fn recycle(&mut self, mut meddle: impl FnMut(&mut Cluster)) -> (Millis, Millis) {
        self.await_handover();
        self.trial.cluster.mine_mempool();
        let earlier = self.waits.len() + self.unsent.len();
        let took = self.run_until(seconds(3_600), |cluster| {
            cluster.now().0.is_multiple_of(2_000) && {
                meddle(cluster);
                is_swept(cluster)
            }
        });
        let waits = &self.waits[earlier..];
        let mean = Millis(waits.iter().map(|it| it.0.0).sum::<u64>() / waits.len() as u64);
        let (late, longest) = (waits.iter().filter(|it| it.1).count(), waits.iter().max().unwrap().0);
        println!(
            "swept in {took}; {} waits, mean {mean}, longest {longest}, {late} missed a block",
            waits.len()
        );
        println!("longest wait before that: {}", self.waits[..earlier].iter().max().unwrap().0);
        println!("{:?}", self.trial.cluster.replica(HostId(0)).unwrap().signers().key_operations());
        (took, mean)
    }

    /// Has the checker judge all that was paid.
    fn audit(mut self) {
        let all = self.trial.cluster.now().0 / BEAT.times(36).0;
        for _ in 0..20 {
            self.trial.cluster.run_for(seconds(30));
            self.trial.cluster.mine_mempool();
        }
        assert!(self.trial.finish().unwrap().withdrawals as u64 + 20 > all);
    }
}

/// Whether each coin of genesis is spent, in a block or in the mempool.
fn is_swept(cluster: &Cluster) -> bool {
    let (ledger, grant) = (cluster.ledger(), cluster.genesis().basalt.baton.txid);
    let mut coins = (1..=cluster.topology().coins as u32).map(|vout| bitcoin::OutPoint::new(grant, vout));
    coins.all(|coin| ledger.confirmed(&coin).is_none() || ledger.mempool().spender(&coin).is_some())
}

fn recycling(federation: FederationSize, coins: u64) -> Topology {
    Topology { coins, epoch_blocks: 50, ..slow(federation) }
}

#[test]
#[ignore = "a measurement: run it with --ignored --nocapture"]
fn the_hard_hour_with_8_000_coins() {
    let topology = Topology { epoch_blocks: 80, ..recycling(FederationSize::FIFTEEN, 8_000) };
    Hour::begin(topology, 0, &[1, 4, 7, 10]).recycle(|_| ());
}

fn time_for(operations: u64) -> Millis {
    Millis(100).times(operations)
}

fn operations(cluster: &Cluster, purpose: Purpose) -> u64 {
    most(cluster, |it| it.signers().key_operations().get(&purpose).copied())
}

/// The sweeps may take a ninth longer than this many operations for each input do. A withdrawal needs four, and may find the key busy.
fn expect_a_brisk_recycle(hour: &mut Hour, for_each_input: u64) {
    let (took, mean_wait) = hour.recycle(|_| ());
    let signed = operations(&hour.trial.cluster, Purpose::Sweep);
    assert!((800..=1_020).contains(&signed), "each input is signed once");
    assert!(took.times(27) <= time_for(for_each_input * signed).times(30) + seconds(10));
    assert!(mean_wait < time_for(6));
    assert_eq!(hour.trial.cluster.blocking_jobs(), 0);
}

fn small_recycle() -> Hour {
    Hour::begin(recycling(FederationSize::FIVE, 1_000), 0, &[])
}

#[test]
fn withdrawals_wait_half_a_second_while_sweeps_take_the_rest_of_the_devices_time() {
    let mut hour = small_recycle();
    expect_a_brisk_recycle(&mut hour, 1);
    hour.audit();
}

#[test]
fn so_they_do_if_a_quick_device_leads_slow_ones() {
    let topology = Topology { quick_devices: 1, ..recycling(FederationSize::FIVE, 1_000) };
    expect_a_brisk_recycle(&mut Hour::begin(topology, 0, &[]), 1);
}

fn lose_spare_nonces(cluster: &mut Cluster) {
    cluster.crash(HostId(1));
    cluster.start(HostId(1));
}

#[test]
fn so_they_do_if_a_device_has_just_lost_its_spare_nonces() {
    let mut hour = small_recycle();
    hour.await_handover();
    lose_spare_nonces(&mut hour.trial.cluster);
    let then = hour.trial.cluster.now() + seconds(3);
    hour.run_until(seconds(4), |it| it.now() >= then);
    expect_a_brisk_recycle(&mut hour, 2);
    assert!(
        hour.trial.cluster.replica(HostId(1)).unwrap().signers().key_operations()[&Purpose::Sweep] >= 800
    );
}

fn leader(cluster: &Cluster) -> HostId {
    HostId(chain(cluster, HostId(0)).proposer_order()[0])
}

/// They are never used.
fn order_nonces(cluster: &mut Cluster, from: HostId) {
    let signers = chain(cluster, from).federation().devices().to_vec();
    for count in [8, 64, 2_048] {
        let request = NonceRequest { session: SessionId(Digest([0; 32])), signers: signers.clone(), count };
        cluster.pester(from, Message::NonceRequest(request));
    }
}

/// It also takes the spare nonces of so small a vault.
#[test]
fn a_device_that_orders_nonces_without_end_delays_no_payout_and_takes_half_from_the_sweeps() {
    let (took, mean_wait) = small_recycle().recycle(|it| order_nonces(it, HostId(2)));
    assert!(took > time_for(3_000), "the orders were not served");
    assert!(took <= time_for(4_200) && mean_wait <= seconds(1));
}

#[test]
fn the_leader_takes_no_more_by_that() {
    let (took, _) = small_recycle().recycle(|it| order_nonces(it, leader(it)));
    assert!((time_for(3_000)..=time_for(4_200)).contains(&took));
}

#[test]
fn a_leader_that_proposes_payouts_without_end_slows_a_recycle_only_so_far() {
    let mut hour = small_recycle();
    let (took, _) = hour.recycle(|cluster| {
        let it = cluster.replica(leader(cluster)).unwrap();
        let members = it.custody().addresses().home().unwrap().leaf(Tier::Normal).fewest_members() as u8;
        let terms = PayoutTerms {
            relies_on: it.chain().sealed(),
            to: custody::testing::destination(it.custody(), it.chain()).unwrap(),
            spend_path: SpendPath::Script { tier: Tier::Normal, members },
            rate: FeeRate::of(cluster.ledger().market_rate().fee(1_000).into(), VBytes(1_000)),
            fee: Sats::ZERO,
            connector_for: None,
        };
        if let Ok(draft) = custody::testing::draft(it.custody(), it.chain(), Terms::Payout(terms)) {
            (0..24).for_each(|_| cluster.pester(leader(cluster), Message::Proposal(draft.proposal.clone())));
        }
    });
    assert!(operations(&hour.trial.cluster, Purpose::Payout) > 500, "the payouts were not signed");
    assert!(took <= time_for(2_300));
}

/// Returns the wait of a payout of over 720 inputs, while Basalt finds blocks. `meddle` is called a block before the payout is due.
fn sign_a_large_payout(meddle: fn(&mut Cluster)) -> Millis {
    longest_wait_up_to_a_large_payout(0, true, meddle)
}

/// Unless that payout `is_alone`, earlier ones stay pending until the next block, and their waits count too.
fn longest_wait_up_to_a_large_payout(seed: u64, is_alone: bool, meddle: fn(&mut Cluster)) -> Millis {
    let topology = Topology { coins: 8_000, epoch_blocks: 2_880, ..slow(FederationSize::FIVE) };
    let mut hour = Hour::begin(topology, seed, &[]);
    let Trial { cluster, users, .. } = &mut hour.trial;
    for account in [4, 5] {
        users.withdraw(cluster, HostId(0), account, Sats(1_437_400_000)).unwrap();
    }
    let almost_due = chain(cluster, HostId(0)).tip().height;
    hour.run_until(seconds(1_200), |it| chain(it, HostId(0)).deep().height >= almost_due);
    meddle(&mut hour.trial.cluster);
    let earlier = if is_alone { hour.waits.len() + hour.unsent.len() } else { 0 };
    let pending = |it: &Cluster| {
        let baton = it.replica(HostId(0))?.custody().basalt().baton()?.outpoint;
        Some(it.ledger().mempool().spender(&baton)?.tx.input.len())
    };
    let large = |it: &Cluster| pending(it).filter(|&inputs| inputs > 720);
    hour.run_until(seconds(1_200), |it| {
        // An earlier payout that was mined any later would void the signatures so far.
        if it.now().0.is_multiple_of(50_000) || (is_alone && pending(it) != large(it)) {
            it.mine_mempool();
        }
        large(it).is_some()
    });
    let inputs = large(&hour.trial.cluster);
    let then = hour.trial.cluster.now();
    hour.run_until(seconds(2), |it| it.now() >= then + seconds(1));

    let longest = hour.waits[earlier..].iter().max().unwrap().0;
    println!("{inputs:?} inputs waited {longest}");
    longest
}

#[test]
fn a_payout_of_over_720_inputs_is_signed_in_80_s() {
    assert!((time_for(721)..=seconds(80)).contains(&sign_a_large_payout(|_| ())));
}

/// The expected failures below would not notice if every draw came to miss its limit.
#[test]
fn some_draws_keep_every_wait_within_its_limit_although_earlier_payouts_stay_pending() {
    let some_keep = |limit, meddle| {
        (0..6).any(|seed| longest_wait_up_to_a_large_payout(seed, false, meddle) <= seconds(limit))
    };
    assert!(some_keep(80, (|_| ()) as fn(&mut Cluster)));
    assert!(some_keep(190, lose_spare_nonces));
}

/// About half of all draws miss it.
#[test]
#[should_panic(expected = "a withdrawal waited")]
fn no_withdrawal_waits_longer_although_earlier_payouts_stay_pending() {
    expect_no_wait_over(seconds(80), |_| ());
}

#[test]
#[should_panic(expected = "a withdrawal waited")]
fn no_withdrawal_waits_over_190_s_beside_earlier_payouts_and_lost_spare_nonces() {
    expect_no_wait_over(seconds(190), lose_spare_nonces);
}

/// A backup that had stepped in beside the leader would ignore its word, and have the keys sign this payout a second time.
#[test]
fn a_large_payout_that_is_alone_is_signed_in_80_s_under_every_draw() {
    let play = |seed| assert!(longest_wait_up_to_a_large_payout(seed, true, |_| ()) <= seconds(80), "{seed}");
    std::thread::scope(|scope| (1..7).for_each(|seed| _ = scope.spawn(move || play(seed))));
}

/// How long the large payout takes from a block that has mined its small rival ten seconds into the signing, if it had one then.
fn wait_after_a_void_payout(seed: u64) -> Option<Millis> {
    let topology = Topology { coins: 8_000, epoch_blocks: 2_880, ..slow(FederationSize::FIVE) };
    let mut hour = Hour::begin(topology, seed, &[]);
    let Trial { cluster, users, .. } = &mut hour.trial;
    for account in [4, 5] {
        users.withdraw(cluster, HostId(0), account, Sats(1_437_400_000)).unwrap();
    }
    let pending = |it: &Cluster| {
        let baton = it.replica(HostId(0))?.custody().basalt().baton()?.outpoint;
        it.ledger().mempool().spender(&baton).map(|it| (it.txid, it.tx.input.len()))
    };
    let (mut last, mut signed) = (None, 0);
    hour.run_until(seconds(1_200), |it| {
        if std::mem::replace(&mut last, pending(it)) != pending(it) {
            signed = operations(it, Purpose::Payout);
        }
        operations(it, Purpose::Payout) > signed + 100
    });
    last?;
    hour.trial.cluster.mine_mempool();
    Some(hour.run_until(seconds(1_200), |it| pending(it).is_some_and(|(_, inputs)| inputs > 720)))
}

#[test]
fn the_keys_do_not_finish_a_large_payout_that_a_block_has_made_void() {
    let took = (0..6).find_map(wait_after_a_void_payout).unwrap();
    assert!(took <= seconds(80), "{took}");
}

fn expect_no_wait_over(limit: Millis, meddle: fn(&mut Cluster)) {
    for seed in 0..24 {
        let longest = longest_wait_up_to_a_large_payout(seed, false, meddle);
        assert!(longest <= limit, "a withdrawal waited {longest}");
    }
}

#[test]
fn it_takes_under_190_s_if_a_device_has_just_lost_its_spare_nonces() {
    assert!((seconds(100)..=seconds(190)).contains(&sign_a_large_payout(lose_spare_nonces)));
}

#[test]
fn slow_devices_keep_every_promise_under_faults() {
    for seed in (sim::FIRST_SEED_WITH_REBOOTS..).take(12) {
        sim::slow_the_devices(seed).unwrap();
    }
}

/// With four devices dead, the pending payout is too large for one by the key path to replace it.
#[test]
fn no_device_steps_in_while_the_leader_replaces_a_payout_of_sixty_inputs() {
    let topology = Topology { coins: 8_000, epoch_blocks: 2_880, ..slow(FederationSize::FIFTEEN) };
    let mut hour = Hour::begin(topology, 0, &[1, 4, 7, 10]);
    hour.trial.cluster.run_for(seconds(2));
    hour.trial.cluster.mine_mempool();
    let Trial { cluster, users, .. } = &mut hour.trial;
    for account in [4, 5] {
        users.withdraw(cluster, HostId(0), account, Sats(942_000_000)).unwrap();
    }
    let (before, end) = (operations(cluster, Purpose::Payout), cluster.now() + seconds(900));
    let mut inputs = BTreeMap::<bitcoin::Txid, u64>::new();
    let (mut last_baton, mut was_cut_short, mut voided) = (None, false, 0);
    hour.run_until(seconds(901), |it| {
        let baton = it.replica(HostId(0)).unwrap().custody().basalt().baton().unwrap().outpoint;
        let unseen = operations(it, Purpose::Payout) - before - voided - inputs.values().sum::<u64>();
        // A block that spends the baton voids the one payout that is being signed, which is no larger than the next.
        was_cut_short |= last_baton.replace(baton).is_some_and(|it| it != baton) && unseen > 0;
        if let Some(pending) = it.ledger().mempool().spender(&baton) {
            let count = pending.tx.input.len() as u64;
            if inputs.insert(pending.txid, count).is_none() && std::mem::take(&mut was_cut_short) {
                voided += unseen.saturating_sub(count).min(count);
            }
        }
        it.now() >= end || inputs.values().filter(|&&count| count > 50).count() == 4
    });

    assert!(inputs.values().filter(|&&count| count > 50).count() >= 2, "{inputs:?}");
    assert_eq!(
        operations(&hour.trial.cluster, Purpose::Payout) - before,
        inputs.values().sum::<u64>() + voided
    );
}
