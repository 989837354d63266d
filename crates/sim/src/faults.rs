//! What goes wrong, drawn at random.
//!
//! Faults overlap freely, within the limits of `docs/security.md`: one lost disk at a time, or else one gang of
//! hostile processes with no more devices than a seal can do without, and no Basalt reorg as deep as a buried block.

use std::collections::BTreeMap;
use std::sync::Arc;

use chain::{BURIED_DEPTH, Hashrate, Millis};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use store::MemoryStore;

use crate::{Cluster, Dice, HostId, Users, Weather};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Crash,
    Blackout,
    Outage,
    Pause,
    Wipe,
    OldDisk,
    Partition,
    Storm,
    Skew,
    Compromise,
    Heckle,
    HideBasalt,
    BasaltReorg,
    LarkspurReorg,
    FeeJump,
    Pin,
    Steer,
}

/// Each kind, and how often it is drawn.
const KINDS: [(Kind, u32); 17] = [
    (Kind::Crash, 8),
    (Kind::Blackout, 1),
    (Kind::Outage, 1),
    (Kind::Pause, 5),
    (Kind::Wipe, 3),
    (Kind::OldDisk, 3),
    (Kind::Partition, 5),
    (Kind::Storm, 3),
    (Kind::Skew, 2),
    (Kind::Compromise, 4),
    (Kind::Heckle, 2),
    (Kind::HideBasalt, 2),
    (Kind::BasaltReorg, 4),
    (Kind::LarkspurReorg, 5),
    (Kind::FeeJump, 4),
    (Kind::Pin, 2),
    (Kind::Steer, 3),
];

/// What puts a fault right.
#[derive(Debug)]
enum Remedy {
    Start(Vec<HostId>),
    Resume(HostId),
    Reinstall(Vec<HostId>),
    Heal,
    Clear,
    SetClock(HostId),
    ShowBasalt,
    LowerFees,
}

pub(crate) struct Faults {
    dice: Dice,
    /// Each run leaves some kinds out, so that the others get room to meet in odd ways.
    kinds: Vec<(Kind, u32)>,
    mean_gap: Millis,
    next_at: Millis,
    remedies: Vec<(Millis, Remedy)>,
    backups: BTreeMap<HostId, Arc<MemoryStore>>,
    /// The hosts that have lost their memory, or their honesty, and not yet recovered.
    unsound: Vec<HostId>,
    pub(crate) count: usize,
}

impl Faults {
    /// With `deadline_in_reach`, long outages are common, so that the emergency comes.
    pub(crate) fn new(mut dice: Dice, deadline_in_reach: bool) -> Self {
        let mut kinds: Vec<_> = KINDS.into_iter().filter(|_| dice.random_ratio(2, 3)).collect();
        kinds.extend(deadline_in_reach.then_some((Kind::Outage, 6)));
        let mean_gap = Millis(dice.random_range(500..=3_000));
        let (remedies, backups) = (Vec::new(), BTreeMap::new());
        Self { dice, kinds, mean_gap, next_at: mean_gap, remedies, backups, unsound: Vec::new(), count: 0 }
    }

    /// Causes and ends the faults that are due.
    pub(crate) fn act(&mut self, cluster: &mut Cluster, users: &Users) {
        let now = cluster.now();
        self.remedies.extract_if(.., |(at, _)| *at <= now).for_each(|(_, remedy)| apply(cluster, remedy));
        self.unsound.retain(|&host| !cluster.is_ready(host) || cluster.is_hostile(host));
        if now < self.next_at {
            return;
        }
        self.next_at = now + Millis(self.dice.random_range(0..=2 * self.mean_gap.0));
        let Ok(&(kind, _)) = self.kinds.choose_weighted(&mut self.dice, |&(_, weight)| weight) else {
            return;
        };
        let host = cluster.hosts().choose(&mut self.dice).unwrap_or(HostId(0));
        self.count += 1;
        let remedy = self.cause(kind, host, cluster, users);
        let longest =
            if kind == Kind::Outage { 45_000 } else { [300, 3_000, 15_000][self.dice.random_range(0..3)] };
        let until = now + Millis(self.dice.random_range(longest / 4..=longest));
        tracing::info!(at = now.0, ?kind, host = host.0, ?remedy, until = until.0, "fault");
        self.remedies.extend(remedy.map(|remedy| (until, remedy)));
    }

    /// Ends every fault.
    pub(crate) fn relent(&mut self, cluster: &mut Cluster) {
        self.remedies.drain(..).for_each(|(_, remedy)| apply(cluster, remedy));
    }

    fn cause(&mut self, kind: Kind, host: HostId, cluster: &mut Cluster, users: &Users) -> Option<Remedy> {
        let dice = &mut self.dice;
        let some_hosts: Vec<_> =
            cluster.hosts().filter(|&other| other == host || dice.random_ratio(1, 3)).collect();
        match kind {
            Kind::Crash => return Some(crash(cluster, vec![host])),
            Kind::Blackout => return Some(crash(cluster, cluster.hosts().collect())),
            // One at a time, or there would never be enough signers left for the emergency leaf.
            Kind::Outage if cluster.hosts().filter(|&host| cluster.replica(host).is_none()).count() > 1 => {}
            Kind::Outage => {
                let (devices, _, emergency) = cluster.blueprint().federation;
                let members = cluster.producers().choose_multiple(dice, cluster.producers().count() / 2);
                let down = if dice.random() {
                    cluster.devices().choose_multiple(dice, devices - emergency)
                } else {
                    members
                };
                return Some(crash(cluster, down));
            }
            Kind::Pause => {
                cluster.pause(host);
                return Some(Remedy::Resume(host));
            }
            Kind::Wipe | Kind::OldDisk | Kind::Compromise => return self.unsettle(kind, host, cluster),
            Kind::Partition => {
                cluster.cut_off(&some_hosts, dice.random_ratio(2, 3));
                tracing::info!(?some_hosts, "cut off");
                return Some(Remedy::Heal);
            }
            Kind::Storm => {
                let mut share = || dice.random_range(0.0..0.3);
                let (loss, duplication, reordering) = (share(), share(), share());
                cluster.set_weather(Weather {
                    delay: Millis(dice.random_range(5..=400)),
                    loss,
                    duplication,
                    reordering,
                });
                return Some(Remedy::Clear);
            }
            Kind::Skew => {
                let most = if dice.random() { 500 } else { 15_000 };
                cluster.skew_clock(host, dice.random_range(-most..=most));
                return Some(Remedy::SetClock(host));
            }
            Kind::HideBasalt => {
                cluster.hide_basalt(&if dice.random() { some_hosts } else { cluster.hosts().collect() });
                return Some(Remedy::ShowBasalt);
            }
            Kind::FeeJump => {
                cluster.set_market_rate([5, 30, 200, 1_500][dice.random_range(0..4)]);
                return Some(Remedy::LowerFees);
            }
            Kind::Heckle => cluster.heckle(host, 100),
            Kind::BasaltReorg => cluster.reorg_basalt(dice.random_range(1..BURIED_DEPTH)),
            Kind::LarkspurReorg => _ = fork(cluster, host, dice.random_range(1..=16), dice),
            Kind::Pin => _ = users.pin(cluster),
            Kind::Steer => {
                let (throttle, target) =
                    (dice.random_range(0.1..0.6), cluster.keys(host).choose(dice).copied());
                cluster.steer(host, Some(Hashrate::from_share(throttle)), target);
            }
        }
        None
    }

    /// The faults after which a host cannot be held to what it said before.
    fn unsettle(&mut self, kind: Kind, host: HostId, cluster: &mut Cluster) -> Option<Remedy> {
        for other in cluster.hosts() {
            if !self.backups.contains_key(&other) || (other != host && self.dice.random()) {
                self.backups.insert(other, cluster.backup(other));
            }
        }
        if !self.unsound.is_empty() {
            return None;
        }
        self.unsound = if kind == Kind::Compromise { self.gang(cluster) } else { vec![host] };
        match kind {
            Kind::Compromise => self.unsound.iter().for_each(|&host| cluster.compromise(host)),
            Kind::OldDisk => cluster.swap_disk(host, self.backups.get(&host)?),
            _ => cluster.swap_disk(host, &MemoryStore::default()),
        }
        Some(Remedy::Reinstall(self.unsound.clone()))
    }

    /// A minority of the devices, often those that lead, with any number of producers: at times the whole committee.
    fn gang(&mut self, cluster: &Cluster) -> Vec<HostId> {
        let (dice, (devices, threshold, _)) = (&mut self.dice, cluster.blueprint().federation);
        let count = dice.random_range(0..=devices - threshold);
        let mut gang = if dice.random() {
            cluster.devices().take(count).collect()
        } else {
            cluster.devices().choose_multiple(dice, count)
        };
        let share = dice.random_range(0.0..=1.0);
        gang.extend(cluster.producers().filter(|_| dice.random_bool(share)));
        gang
    }
}

fn crash(cluster: &mut Cluster, hosts: Vec<HostId>) -> Remedy {
    hosts.iter().for_each(|&host| cluster.crash(host));
    Remedy::Start(hosts)
}

fn apply(cluster: &mut Cluster, remedy: Remedy) {
    match remedy {
        Remedy::Start(hosts) => hosts.into_iter().for_each(|host| cluster.start(host)),
        Remedy::Resume(host) => cluster.resume(host),
        Remedy::Reinstall(hosts) => {
            let restart = crash(cluster, hosts);
            apply(cluster, restart);
        }
        Remedy::Heal => cluster.heal(),
        Remedy::Clear => cluster.set_weather(Weather::FAIR),
        Remedy::SetClock(host) => cluster.skew_clock(host, 0),
        Remedy::ShowBasalt => cluster.hide_basalt(&[]),
        Remedy::LowerFees => cluster.set_market_rate(1),
    }
}

/// Offers `host` a longer branch in place of its newest `depth` blocks, with freshly drawn producers.
fn fork(cluster: &mut Cluster, host: HostId, depth: u64, dice: &mut Dice) -> Option<()> {
    let (genesis, (rig, owner)) = (cluster.genesis().clone(), cluster.blueprint().spare_rig());
    cluster.call(host, |replica, now| {
        let (chain, lottery) = (replica.chain(), replica.chain().lottery().clone());
        let mut parent = chain.header_at(chain.tip().height.minus(depth))?;
        for _ in 0..=depth {
            let ticket =
                lottery.next_win(rig, Hashrate::MAX, parent.slot.next()..=genesis.slot_at(now.wall))?;
            let block = lottery.mine(&parent, ticket, *genesis.advertised.choose(dice)?, &owner);
            parent = block.header;
            replica.submit_block(block, now).ok()?;
        }
        Some(())
    })?
}
