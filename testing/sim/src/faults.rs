//! What goes wrong, drawn at random.
//!
//! Faults overlap freely, within the limits of `docs/security.md`: any lost disks that leave one signer of each seal
//! its memory (old ones only one at a time if a deadline is in reach), or else one gang of hostile processes with no more devices than a seal can do without, and no Basalt reorg as deep as a buried block
//! unless the run has no deposits.
//! Devices that are hostile throughout use up that allowance. Retired devices count in it, since they guard old addresses.
//! In a run with reboots, any number of disks may be old or empty, and as many machines may be restored whole as leave enough witnesses.

use std::collections::BTreeMap;
use std::sync::Arc;

use adversary::{Hostile, Lie};
use basalt::Rate;
use chain::{BURIED_DEPTH, Hashrate};
use primitives::Millis;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use store::MemoryStore;

use crate::permanent_faults::{PermanentFaults, draw_devices, draw_lags};
use crate::{Cluster, FederationSize, HostId, LinkConditions, SeededRng, Users, forgery};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Crash,
    /// Every host crashes.
    Blackout,
    /// One device's machine loses its memory.
    Reboot,
    /// Some or all machines do.
    PowerCut,
    /// Most or all devices do, and any of them come back with old or empty disks.
    FederationCut,
    /// Several devices come back with old or empty disks and no anchor, cut off from some or all of those that know better.
    Restore,
    /// A layer may fall below quorum, and for long.
    Outage,
    Pause,
    Wipe,
    OldDisk,
    /// Many devices come back with old or empty disks, cut off from some or all of those that know better.
    Amnesia,
    /// The same with empty disks only, which must be safe after a deadline too.
    EmptyDisks,
    /// Some producers go on attesting and sign nothing, for long. They may have any weight.
    Refusal,
    Partition,
    Storm,
    Skew,
    Compromise,
    Heckle,
    HideBasalt,
    SlowBlocks,
    BasaltReorg,
    /// One that changes buried commitments, and so the prices of Larkspur's newest blocks.
    DeepBasaltReorg,
    /// The same, after which some depositors take their money back.
    DoubleSpend,
    LarkspurReorg,
    FeeJump,
    /// The market rises for good during a reorg, so that some of what was mined never is again.
    Squeeze,
    /// At any rate, and half the time the market then rises above the payout.
    Pin,
    /// Strangers outbid the vault for a few blocks.
    Fill,
    /// Miners take only what pays far more than the estimate.
    HiddenFill,
    ForgeBaton,
    /// A rig changes its hashrate, and perhaps its key.
    Steer,
    /// Some operators force a vote for the rate of the last election.
    Vote,
    /// A producer holds its blocks back.
    Withhold,
    /// The devices keep back some or all of what is signed.
    KeepBack,
    /// Operators approve a spare device, often for the seat of a hostile one. A few approve it for another seat.
    ReplaceDevice,
}

/// Each kind, and how often it is drawn.
const KINDS: &[(Kind, u32)] = &[
    (Kind::Crash, 8),
    (Kind::Blackout, 1),
    (Kind::Outage, 1),
    (Kind::Pause, 5),
    (Kind::Wipe, 3),
    (Kind::OldDisk, 3),
    (Kind::Amnesia, 3),
    (Kind::Partition, 5),
    (Kind::Storm, 3),
    (Kind::Skew, 2),
    (Kind::Compromise, 4),
    (Kind::Heckle, 2),
    (Kind::HideBasalt, 2),
    (Kind::SlowBlocks, 5),
    (Kind::BasaltReorg, 4),
    (Kind::LarkspurReorg, 5),
    (Kind::FeeJump, 4),
    (Kind::Squeeze, 2),
    (Kind::Pin, 4),
    (Kind::Fill, 2),
    (Kind::HiddenFill, 2),
    (Kind::ForgeBaton, 2),
    (Kind::Steer, 3),
    (Kind::Vote, 2),
    (Kind::Withhold, 1),
    (Kind::KeepBack, 5),
];

/// What puts a fault right.
#[derive(Debug)]
enum Repair {
    Start(Vec<HostId>),
    Resume(HostId),
    Reinstall(Vec<HostId>),
    Heal,
    Clear,
    SetClock(HostId),
    ShowBasalt,
    SpeedUpBlocks,
    LowerFees,
    EndHiddenFill,
    StopKeepingBack,
    Agree(Vec<HostId>),
}

pub(crate) struct Faults {
    rng: SeededRng,
    permanent: PermanentFaults,
    /// Each run leaves some kinds out, so that the others get room to meet in odd ways.
    kinds: Vec<(Kind, u32)>,
    mean_gap: Millis,
    next_at: Millis,
    repairs: Vec<(Millis, Repair)>,
    backups: BTreeMap<HostId, Arc<MemoryStore>>,
    /// The hosts that have lost their memory, or their honesty, and not yet recovered.
    unsound: Vec<HostId>,
    has_reboots: bool,
    pub(crate) count: usize,
}

impl Faults {
    /// Draws the run's permanent faults too, and imposes them.
    pub(crate) fn new(mut rng: SeededRng, cluster: &mut Cluster) -> Self {
        let permanent = PermanentFaults::draw(&mut rng, cluster);
        tracing::info!(?permanent);
        permanent.impose(cluster);
        let mut kinds: Vec<_> = KINDS.iter().copied().filter(|_| rng.random_ratio(2, 3)).collect();
        // Long outages are then common, so that the emergency comes.
        kinds.extend(cluster.topology().has_deadline_in_reach().then_some((Kind::Outage, 6)));
        kinds.extend((cluster.topology().spare_devices > 0).then_some((Kind::ReplaceDevice, 20)));
        let mean_gap = Millis(rng.random_range(500..=3_000));
        let (repairs, backups) = (Vec::new(), BTreeMap::new());
        Self {
            rng,
            permanent,
            kinds,
            mean_gap,
            next_at: mean_gap,
            repairs,
            backups,
            unsound: Vec::new(),
            has_reboots: false,
            count: 0,
        }
    }

    /// Adds reorgs of buried Basalt blocks. They halt a network that takes deposits, as they should.
    pub(crate) fn allow_deep_reorgs(&mut self) {
        self.kinds.extend([(Kind::DeepBasaltReorg, 8), (Kind::FeeJump, 4)]);
    }

    /// Adds deep reorgs in which deposits are lost.
    pub(crate) fn allow_double_spends(&mut self) {
        self.kinds.push((Kind::DoubleSpend, 12));
    }

    /// Adds members that refuse to sign, and several lost disks at once although a deadline is in reach.
    pub(crate) fn allow_refusals_and_empty_disks(&mut self) {
        self.kinds.extend([(Kind::Refusal, 8), (Kind::EmptyDisks, 12)]);
    }

    /// Makes lost disks the commonest faults.
    pub(crate) fn allow_many_wipes(&mut self) {
        self.kinds.extend([(Kind::Wipe, 30), (Kind::EmptyDisks, 5)]);
    }

    /// Adds the faults that erase anchors, and lets the faults of old disks meet a deadline.
    pub(crate) fn allow_reboots(&mut self) {
        self.kinds.extend([(Kind::Reboot, 8), (Kind::PowerCut, 3), (Kind::Restore, 8)]);
        self.has_reboots = true;
    }

    /// Adds frequent power cuts at the devices, in which any number of disks are lost. The members are then all that remembers.
    pub(crate) fn allow_federation_cuts(&mut self) {
        self.kinds.push((Kind::FederationCut, 25));
    }

    /// As many devices as the emergency leaf can do without refuse to sign, for good. Those that are hostile throughout are among them.
    pub(crate) fn add_refusers(&mut self, cluster: &mut Cluster) -> Vec<HostId> {
        let FederationSize { devices, emergency_threshold, .. } = cluster.topology().federation;
        let hostile = &self.permanent.adversaries;
        let honest = cluster.devices().filter(|host| !hostile.contains(host));
        let mut refusers =
            honest.choose_multiple(&mut self.rng, devices - emergency_threshold - hostile.len());
        refusers.extend(hostile);
        refusers.iter().for_each(|&host| cluster.refuse_to_sign(host));
        refusers
    }

    /// Causes and ends the faults that are due.
    pub(crate) fn act(&mut self, cluster: &mut Cluster, users: &mut Users) {
        let now = cluster.now();
        self.repair(cluster, now);

        self.unsound.retain(|&host| !cluster.is_ready(host) || cluster.is_hostile(host));
        if now < self.next_at {
            return;
        }
        self.next_at = now + Millis(self.rng.random_range(0..=2 * self.mean_gap.0));
        let Ok(&(kind, _)) = self.kinds.choose_weighted(&mut self.rng, |&(_, weight)| weight) else {
            return;
        };
        let host = cluster.hosts().choose(&mut self.rng).unwrap_or(HostId(0));
        self.count += 1;
        let repair = self.cause(kind, host, cluster, users);
        let longest = if matches!(kind, Kind::Outage | Kind::Refusal) {
            45_000
        } else {
            [300, 3_000, 15_000][self.rng.random_range(0..3)]
        };
        let until = now + Millis(self.rng.random_range(longest / 4..=longest));
        tracing::info!(at = now.0, ?kind, host = host.0, ?repair, until = until.0, "fault");
        self.repairs.extend(repair.map(|repair| (until, repair)));
    }

    /// Ends every fault.
    pub(crate) fn heal_all(&mut self, cluster: &mut Cluster) {
        self.repair(cluster, Millis::MAX);
        cluster.hosts().for_each(|host| cluster.lie_to_joiners(host, None));
    }

    /// Ends the faults that were to last no longer than `until`.
    fn repair(&mut self, cluster: &mut Cluster, until: Millis) {
        for (_, repair) in self.repairs.extract_if(.., |(at, _)| *at <= until) {
            repair.apply(cluster, &self.permanent);
        }
        self.permanent.adversaries.iter().for_each(|&host| cluster.compromise(host));
    }

    fn cause(
        &mut self,
        kind: Kind,
        host: HostId,
        cluster: &mut Cluster,
        users: &mut Users,
    ) -> Option<Repair> {
        let rng = &mut self.rng;
        let some_hosts: Vec<_> =
            cluster.hosts().filter(|&other| other == host || rng.random_ratio(1, 3)).collect();
        match kind {
            Kind::Crash => return Some(crash(cluster, vec![host])),
            Kind::Blackout => return Some(crash(cluster, cluster.hosts().collect())),
            Kind::Reboot | Kind::PowerCut => return self.reboot(kind, some_hosts, cluster),
            Kind::FederationCut => return Some(self.cut_federation(host, cluster)),
            // One at a time, or there would never be enough signers left for the emergency leaf.
            Kind::Outage if cluster.hosts().filter(|&host| cluster.replica(host).is_none()).count() > 1 => {}
            Kind::Outage => return Some(cause_outage(rng, cluster)),
            Kind::Pause => {
                cluster.pause(host);
                return Some(Repair::Resume(host));
            }
            Kind::Wipe | Kind::OldDisk | Kind::Compromise => return self.unsettle(kind, host, cluster),
            Kind::Amnesia | Kind::EmptyDisks | Kind::Restore => {
                return self.cause_amnesia(kind, host, some_hosts, cluster);
            }
            Kind::Refusal => return Some(refuse(cluster, rng)),
            Kind::Partition => {
                cluster.cut_off(&some_hosts, rng.random_ratio(2, 3));
                tracing::info!(?some_hosts, "cut off");
                return Some(Repair::Heal);
            }
            Kind::Storm => {
                cluster.set_conditions(draw_storm(rng));
                return Some(Repair::Clear);
            }
            Kind::Skew => {
                let most = if rng.random() { 500 } else { 15_000 };
                cluster.skew_clock(host, rng.random_range(-most..=most));
                return Some(Repair::SetClock(host));
            }
            Kind::HideBasalt => {
                cluster.hide_basalt(&if rng.random() { some_hosts } else { cluster.hosts().collect() });
                return Some(Repair::ShowBasalt);
            }
            Kind::SlowBlocks => {
                let longest = Millis([300, 1_500, 8_000][rng.random_range(0..3)]);
                cluster.slow_blocks(&draw_lags(rng, cluster, longest));
                return Some(Repair::SpeedUpBlocks);
            }
            Kind::FeeJump => {
                cluster.set_market_rate([1, 5, 30, 200, 1_500][rng.random_range(0..5)]);
                return Some(Repair::LowerFees);
            }
            Kind::Squeeze => self.squeeze(cluster),
            Kind::Vote => self.vote(cluster),
            Kind::ReplaceDevice => self.replace_device(cluster),
            Kind::Withhold => {
                cluster.call(host, |replica, _| replica.withhold());
                return Some(Repair::Reinstall(vec![host]));
            }
            Kind::KeepBack => {
                cluster.keep_back(if rng.random() { 1.0 } else { rng.random() });
                return Some(Repair::StopKeepingBack);
            }
            Kind::Heckle => cluster.heckle(host, 100),
            Kind::BasaltReorg => cluster.reorg_basalt(rng.random_range(1..BURIED_DEPTH)),
            Kind::DeepBasaltReorg => cluster.reorg_basalt(rng.random_range(BURIED_DEPTH..2 * BURIED_DEPTH)),
            Kind::DoubleSpend => double_spend(cluster, users, rng),
            Kind::LarkspurReorg => note(kind, fork(cluster, host, rng.random_range(1..=16), rng).is_some()),
            Kind::Pin => self.pin(cluster, users),
            Kind::Fill | Kind::HiddenFill => return self.fill(kind, cluster, users),
            Kind::ForgeBaton => note(kind, users.forge_baton(cluster)),
            Kind::Steer => steer(cluster, host, rng),
        }
        None
    }

    fn vote(&mut self, cluster: &mut Cluster) {
        for host in cluster.producers().filter(|_| self.rng.random_ratio(3, 4)) {
            cluster.call(host, |replica, _| {
                let last = replica.chain().turnouts().next_back()?.epoch;
                replica.vote_to_keep(last, true).ok()
            });
        }
    }

    fn replace_device(&mut self, cluster: &mut Cluster) {
        let seats = cluster.topology().federation.devices as u8;
        let hostile = cluster.hosts().take(seats.into()).filter(|&host| cluster.is_hostile(host));
        let [any, other] = [(); 2].map(|()| self.rng.random_range(0..seats));
        let seat = hostile.choose(&mut self.rng).map_or(any, |host| host.0);
        let (most, few): (Vec<_>, Vec<_>) = cluster.hosts().partition(|_| self.rng.random_ratio(9, 10));
        note(Kind::ReplaceDevice, cluster.approve_spare(seat, most) && cluster.approve_spare(other, few));
    }

    fn squeeze(&mut self, cluster: &mut Cluster) {
        self.permanent.market_rate += self.rng.random_range(2..=10);
        cluster.set_market_rate(self.permanent.market_rate);
        cluster.reorg_basalt(self.rng.random_range(1..BURIED_DEPTH));
    }

    fn pin(&mut self, cluster: &mut Cluster, users: &Users) {
        let market = cluster.ledger().market_rate().sat_per_kvb();
        let rate = Rate::from_sat_per_kvb(self.rng.random_range(100..=market * 3 / 2));
        note(Kind::Pin, users.pin(cluster, rate));
        if self.rng.random() {
            self.permanent.market_rate += 1;
            cluster.set_market_rate(self.permanent.market_rate);
        }
    }

    fn fill(&mut self, kind: Kind, cluster: &mut Cluster, users: &mut Users) -> Option<Repair> {
        let times_market = |times: u64| Rate::from_sat_per_vb(self.permanent.market_rate * times);
        if kind == Kind::HiddenFill {
            cluster.fill_unseen(Some(times_market(self.rng.random_range(2..=100))));
            return Some(Repair::EndHiddenFill);
        }
        let rate = times_market(self.rng.random_range(1..=10));
        note(kind, users.fill(cluster, rate, self.rng.random_range(1..=4)));
        None
    }

    fn cause_amnesia(
        &mut self,
        kind: Kind,
        host: HostId,
        mut side: Vec<HostId>,
        cluster: &mut Cluster,
    ) -> Option<Repair> {
        self.take_backups(host, cluster);
        let is_anyone_hostile = cluster.hosts().any(|host| cluster.is_hostile(host));
        if !self.unsound.is_empty()
            || is_anyone_hostile
            || !self.permanent.adversaries.is_empty()
            || (kind == Kind::Amnesia && cluster.topology().has_deadline_in_reach() && !self.has_reboots)
        {
            return None;
        }
        let FederationSize { threshold, emergency_threshold, .. } = cluster.topology().federation;
        let too_many = if kind == Kind::Restore { emergency_threshold } else { threshold };
        let count = self.rng.random_range(1..too_many.max(2));
        self.unsound = draw_devices(&mut self.rng, cluster, count);
        side.extend(&self.unsound);
        cluster.cut_off(&side, true);
        for &device in &self.unsound {
            let backup =
                self.backups.get(&device).filter(|_| kind != Kind::EmptyDisks && self.rng.random()).cloned();
            cluster.swap_disk(device, &backup.unwrap_or_default());
            if kind == Kind::Restore {
                cluster.reboot(device);
            }
            cluster.start(device);
        }
        Some(Repair::Heal)
    }

    /// A disk that has been swapped counts as restored if its anchor goes too. The machines that have one are spared, to stay within the limits.
    fn reboot(&mut self, kind: Kind, some_hosts: Vec<HostId>, cluster: &mut Cluster) -> Option<Repair> {
        let mut hosts = match kind {
            Kind::Reboot => draw_devices(&mut self.rng, cluster, 1),
            _ if self.rng.random() => some_hosts,
            _ => cluster.hosts().collect(),
        };
        hosts.retain(|&host| !cluster.is_restored(host) || self.unsound.len() <= 1);
        hosts.iter().for_each(|&host| cluster.reboot(host));
        Some(Repair::Start(hosts))
    }

    /// Disks are lost only while nobody lies, since a false vouch and enough lost disks together can undo a seal.
    fn cut_federation(&mut self, host: HostId, cluster: &mut Cluster) -> Repair {
        self.take_backups(host, cluster);
        let is_honest =
            self.permanent.adversaries.is_empty() && cluster.hosts().all(|it| !cluster.is_hostile(it));
        let losses = if is_honest { self.rng.random_range(0.0..=1.0) } else { 0.0 };
        let devices = Vec::from_iter(cluster.devices().filter(|_| self.rng.random_ratio(9, 10)));
        for &device in &devices {
            if self.rng.random_bool(losses) {
                let backup = self.backups.get(&device).filter(|_| self.rng.random()).cloned();
                cluster.swap_disk(device, &backup.unwrap_or_default());
                self.unsound.push(device);
            }
            cluster.reboot(device);
        }
        Repair::Start(devices)
    }

    fn take_backups(&mut self, host: HostId, cluster: &Cluster) {
        for other in cluster.hosts() {
            if !self.backups.contains_key(&other) || (other != host && self.rng.random()) {
                self.backups.insert(other, cluster.backup(other));
            }
        }
    }

    /// The faults after which a host cannot be held to what it said before.
    fn unsettle(&mut self, kind: Kind, host: HostId, cluster: &mut Cluster) -> Option<Repair> {
        self.take_backups(host, cluster);
        let is_one_device_too_many = kind != Kind::Compromise
            && !self.permanent.adversaries.is_empty()
            && cluster.devices().any(|device| device == host);
        if !self.unsound.is_empty() || is_one_device_too_many {
            return None;
        }
        self.unsound = if kind == Kind::Compromise { self.gang(cluster) } else { vec![host] };
        match kind {
            Kind::Compromise => self.unsound.iter().for_each(|&host| cluster.compromise(host)),
            Kind::OldDisk => cluster.swap_disk(host, self.backups.get(&host)?),
            _ => {
                cluster.swap_disk(host, &MemoryStore::default());
                // About half of its peers lie to it. They take no draw, which leaves a seed's other faults as they were.
                for peer in cluster.hosts() {
                    let place = (self.count + 3 * usize::from(peer.0)) % (2 * Lie::ALL.len());
                    cluster.lie_to_joiners(peer, Lie::ALL.get(place).copied());
                }
            }
        }
        Some(Repair::Reinstall(self.unsound.clone()))
    }

    /// A minority of the devices, often those that lead, with any number of producers: at times the whole committee.
    fn gang(&mut self, cluster: &Cluster) -> Vec<HostId> {
        let rng = &mut self.rng;
        let count =
            rng.random_range(0..=cluster.topology().federation.spare() - self.permanent.adversaries.len());
        let mut gang = draw_devices(rng, cluster, count);
        let share = rng.random_range(0.0..=1.0);
        gang.extend(cluster.producers().filter(|_| rng.random_bool(share)));
        gang
    }
}

/// As many devices as the emergency leaf can do without, or half the producers.
fn cause_outage(rng: &mut SeededRng, cluster: &mut Cluster) -> Repair {
    let FederationSize { devices, emergency_threshold, .. } = cluster.topology().federation;
    let down = if rng.random() {
        cluster.devices().choose_multiple(rng, devices - emergency_threshold)
    } else {
        cluster.producers().choose_multiple(rng, cluster.producers().count() / 2)
    };
    crash(cluster, down)
}

fn draw_storm(rng: &mut SeededRng) -> LinkConditions {
    let [loss, duplication, reordering] = std::array::from_fn(|_| rng.random_range(0.0..0.3));
    LinkConditions { delay: Millis(rng.random_range(5..=400)), loss, duplication, reordering }
}

/// For the faults that need the right moment.
fn note(kind: Kind, took_effect: bool) {
    tracing::info!(?kind, took_effect);
}

fn double_spend(cluster: &mut Cluster, users: &Users, rng: &mut SeededRng) {
    let depth = rng.random_range(BURIED_DEPTH..4 * BURIED_DEPTH);
    cluster.reorg_basalt(depth.min(cluster.ledger().height().saturating_sub(1)));
    users.double_spend(cluster, rng.random_range(0..4));
}

fn steer(cluster: &mut Cluster, host: HostId, rng: &mut SeededRng) {
    let (throttle, target) = (rng.random_range(0.1..0.6), cluster.keys(host).choose(rng).copied());
    cluster.steer(host, Some(Hashrate::from_share(throttle)), target);
}

fn refuse(cluster: &mut Cluster, rng: &mut SeededRng) -> Repair {
    let refusers: Vec<_> = cluster.producers().filter(|_| rng.random()).collect();
    refusers.iter().for_each(|&host| cluster.refuse_to_sign(host));
    Repair::Agree(refusers)
}

fn crash(cluster: &mut Cluster, hosts: Vec<HostId>) -> Repair {
    hosts.iter().for_each(|&host| cluster.crash(host));
    Repair::Start(hosts)
}

impl Repair {
    fn apply(self, cluster: &mut Cluster, permanent: &PermanentFaults) {
        match self {
            Self::Start(hosts) => hosts.into_iter().for_each(|host| cluster.start(host)),
            Self::Resume(host) => cluster.resume(host),
            Self::Reinstall(hosts) => crash(cluster, hosts).apply(cluster, permanent),
            Self::Heal => cluster.heal(),
            Self::Clear => cluster.set_conditions(LinkConditions::FAIR),
            Self::SetClock(host) => cluster.skew_clock(host, 0),
            Self::ShowBasalt => cluster.hide_basalt(&[]),
            Self::SpeedUpBlocks => cluster.slow_blocks(&permanent.block_lags),
            Self::EndHiddenFill => cluster.fill_unseen(None),
            Self::StopKeepingBack => cluster.keep_back(0.0),
            Self::Agree(hosts) => hosts.into_iter().for_each(|host| cluster.agree_to_sign(host)),
            Self::LowerFees => cluster.set_market_rate(permanent.market_rate),
        }
    }
}

/// Offers `host` a longer branch in place of its newest `depth` blocks, with freshly drawn producers.
pub(crate) fn fork(cluster: &mut Cluster, host: HostId, depth: u64, rng: &mut SeededRng) -> Option<()> {
    let topology = cluster.topology().clone();
    cluster.call(host, |replica, now| {
        let base = replica.chain().tip().height.minus(depth);
        let branch = forgery::branch(&topology, replica.chain(), base, depth + 1, now, rng)?;
        branch.into_iter().try_for_each(|block| replica.submit_block(block, now).ok())
    })?
}
