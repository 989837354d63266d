//! Devices whose keys are as slow as hardware modules. These run at real speed, since a hurry would make every timeout too generous.

use std::collections::VecDeque;

use chain::Hashrate;
use primitives::{Epoch, Millis, Sats};
use replica::{Purpose, Replica};
use sim::{Cluster, FederationSize, HostId, Topology, Trial};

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
    assert_eq!([device.key_operation_time(), member.key_operation_time()], [Millis(100), Millis::ZERO]);
    assert_eq!(device.key_operations()[&Purpose::Presence], 1);
    assert!((2..=200).contains(&device.key_operations().values().sum::<u64>()));
}

#[test]
fn a_client_that_never_stops_reading_uses_no_devices_key() {
    let mut cluster = Cluster::new(slow(FederationSize::FIVE), 0);
    cluster.run_for(seconds(15));
    let operations = |cluster: &Cluster| Vec::from_iter(devices(cluster).map(Replica::key_operations));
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
                cluster.replica(HostId(0)).unwrap().key_operations()
            );
            let beat = (cluster.now().0 / BEAT.0) as usize;
            if beat.is_multiple_of(36) {
                users.withdraw(cluster, HostId(0), beat / 36 % 4, Sats(10_000));
                checker.ask(cluster, HostId(0)).unwrap();
            }
            cluster.run_for(BEAT);
            let (now, height) = (cluster.now(), cluster.ledger().height());
            let deep = most(cluster, |it| Some(it.chain().recorded_at(it.chain().deep())?.0));
            unsent.extend((waits.len() + unsent.len()..deep as usize).map(|_| (now, height)));
            if !unsent.is_empty() {
                let baton = |it: &Replica| it.custody().pending_baton().or(it.custody().baton().copied());
                let sent = (most(cluster, |it| Some(baton(it)?.paid.0)) as usize).saturating_sub(waits.len());
                waits.extend(unsent.drain(..sent).map(|(then, below)| (now.since(then), height > below)));
            }
        }
        cluster.now().since(began)
    }

    /// Has the first handover mined. Returns how long it then took to sign for every coin that was left behind, and the mean wait meanwhile.
    fn recycle(&mut self, mut meddle: impl FnMut(&mut Cluster)) -> (Millis, Millis) {
        let has_handed_over = |it: &Replica| it.custody().home().is_some_and(|it| it.epoch() > Epoch::ZERO);
        let is_handing_over = |it: &Replica| {
            it.custody()
                .pending_baton()
                .zip(it.custody().baton())
                .is_some_and(|(a, b)| a.address != b.address)
        };
        self.run_until(seconds(1_800), |it| devices(it).any(|it| is_handing_over(it) || has_handed_over(it)));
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
        println!("{:?}", self.trial.cluster.replica(HostId(0)).unwrap().key_operations());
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

#[test]
#[ignore = "a measurement: run it with --ignored --nocapture"]
fn a_small_recycle() {
    let mut hour = Hour::begin(recycling(FederationSize::FIVE, 1_000), 0, &[]);
    hour.recycle(|_| ());
    hour.audit();
}
