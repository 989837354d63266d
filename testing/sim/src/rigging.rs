//! A run in which every device is hostile, and tries to get a mining accomplice elected.
//!
//! The compromised processes make the decoy seals, the late seals and the choice of elections by themselves. This file
//! adds what their hosts can do to the network, with a new tactic for each epoch.

use chain::SAVED_DEPTH;
use chain::testing::BITCOIN_POOLS;
use primitives::{Epoch, Millis};
use rand::Rng;
use rand::seq::IndexedRandom;
use vault::Tier;

use crate::check::Accomplice;
use crate::trial::TICK;
use crate::{Cluster, FederationSize, HostId, SeededRng, Topology, Trial, Violation, faults};

/// How long the members are left in peace after each election, to attest it.
const PEACE: Millis = Millis(8_000);

/// A way to keep honest blocks out of an election.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tactic {
    /// Nothing but the decoy seals.
    Decoys,
    /// A pool is not heard around each slot that it wins.
    Mute,
    /// A pool has no peers but the federation's hosts.
    Surround,
    /// A pool is flooded until it hangs.
    Flood,
    /// A deep reorg orphans a block that the members have attested, which the devices then seal.
    LateSeal,
}

/// A network whose devices and first producer are hostile.
pub struct Rigging {
    /// The network, its users and its checker, which holds every committee to the bound on hostile weight.
    pub trial: Trial,
    /// The accomplice's machine.
    pub accomplice: HostId,
    /// Whether an honest pool has gone over to the branch of a [`Tactic::LateSeal`].
    pub has_reorganized: bool,
    rng: SeededRng,
}

impl Tactic {
    /// Every tactic.
    pub const ALL: [Self; 5] = [Self::Decoys, Self::Mute, Self::Surround, Self::Flood, Self::LateSeal];
}

impl Rigging {
    /// The accomplice has `percent` of the hashrate. The rest belongs to the first `pools` of Bitcoin's pools and to one
    /// more producer that stands for all the others.
    pub fn new(federation: FederationSize, pools: usize, epoch_blocks: u64, percent: u32, seed: u64) -> Self {
        let named = &BITCOIN_POOLS[..pools];
        let honest = named.iter().copied().chain([1.0 - named.iter().sum::<f64>()]);
        let honest = honest.map(|share| (share * f64::from(100 - percent) * 100.0).round() as u32);
        let producers: Vec<_> = [percent * 100].into_iter().chain(honest).collect();
        let committee_size = producers.len().min(20);
        let topology =
            Topology { federation, producers, committee_size, epoch_blocks, ..Topology::default() };

        let mut trial = Trial::new(topology, seed);
        let accomplice = HostId(federation.devices as u8);
        trial.cluster.connect_to_all(accomplice);
        trial.checker.set_accomplice(Accomplice { keys: trial.cluster.keys(accomplice), percent });
        trial.cluster.devices().chain([accomplice]).for_each(|host| trial.cluster.compromise(host));
        Self { trial, accomplice, has_reorganized: false, rng: crate::trial::stream(seed, 3) }
    }

    /// The short run that a seed stands for.
    pub(crate) fn play(seed: u64) -> Result<(), (Millis, Violation)> {
        let mut rng = crate::trial::stream(seed, 4);
        let federation = if rng.random_ratio(1, 4) { FederationSize::FIFTEEN } else { FederationSize::FOUR };
        let percent = [5, 19, 19, 32, 32, 32][rng.random_range(0..6)];
        let mut rigging = Self::new(federation, 5, rng.random_range(60..=100), percent, seed);
        let mut attacks =
            (0..2).map(|_| (*Tactic::ALL.choose(&mut rng).expect("there are tactics"), rng.random()));
        let outcome = attacks.try_for_each(|(tactic, reach)| rigging.attack(tactic, reach).map(drop));
        let outcome = outcome.and_then(|()| rigging.finish());
        rigging.allow_for_luck(outcome).map_err(|violation| (rigging.trial.cluster.now(), violation))
    }

    /// In so short an epoch a large accomplice can win a majority by luck, and then robs the vault. All that is promised
    /// of such a run is that no void election took office, and that the others stayed within the bound.
    fn allow_for_luck(&mut self, outcome: Result<(), Violation>) -> Result<(), Violation> {
        let Trial { cluster, checker, .. } = &mut self.trial;
        let keys = cluster.keys(self.accomplice);
        let is_theirs = |office: &chain::Office| {
            let set = &office.signers;
            set.weight_of(keys.iter().filter_map(|key| set.seat_of(key))) >= set.weight_needed(Tier::Normal)
        };
        // The accomplice itself may have lost the seal when it was restarted.
        let mut chains = cluster.producers().filter_map(|host| Some((host, cluster.replica(host)?.chain())));
        let witness = chains.find(|(_, chain)| chain.offices().iter().any(is_theirs));
        witness.map_or(outcome, |(host, chain)| checker.observe(host, chain))
    }

    /// Plays `tactic` until the open election has closed, and returns its epoch. The victims are the largest pools that
    /// have no more than `reach` of the honest hashrate together, and as many smaller ones as still fit.
    pub fn attack(&mut self, tactic: Tactic, reach: f64) -> Result<Epoch, Violation> {
        let (victims, epoch) = (self.victims(reach), self.read(chain::Chain::open_election));
        tracing::info!(at = self.trial.cluster.now().0, ?tactic, ?victims, %epoch, "rigging");
        match tactic {
            Tactic::Decoys | Tactic::Mute => {}
            Tactic::Surround => victims.iter().for_each(|&host| self.trial.cluster.surround(host)),
            Tactic::Flood => victims.iter().for_each(|&host| self.trial.cluster.pause(host)),
            Tactic::LateSeal => self.orphan_attested_blocks(epoch)?,
        }
        while self.read(chain::Chain::open_election) <= epoch {
            if tactic == Tactic::Mute {
                mute_winners(&mut self.trial.cluster, &victims);
            }
            self.trial.watch_for(TICK)?;
        }
        self.trial.cluster.heal();
        victims.iter().for_each(|&host| self.trial.cluster.resume(host));
        self.trial.work_for(PEACE)?;
        Ok(epoch)
    }

    /// Makes everyone honest again, and requires that all the work then gets done.
    pub fn finish(&mut self) -> Result<(), Violation> {
        for host in self.trial.cluster.devices().chain([self.accomplice]) {
            self.trial.cluster.crash(host);
            self.trial.cluster.start(host);
        }
        self.trial.finish().map(drop)
    }

    /// Replaces the epoch's first blocks, or as many of them as are not sealed, once some have been attested.
    fn orphan_attested_blocks(&mut self, epoch: Epoch) -> Result<(), Violation> {
        let opened = self.trial.cluster.genesis().params.closing_height(Epoch(epoch.0 - 1));
        let depth = |chain: &chain::Chain| chain.tip().height.since(chain.sealed().height.max(opened));
        while self.read(depth) < SAVED_DEPTH + 8 {
            self.trial.watch_for(TICK)?;
        }
        let (pool, cluster) = (HostId(self.accomplice.0 + 1), &mut self.trial.cluster);
        let depth = cluster.replica(pool).map_or(0, |replica| depth(replica.chain()));
        faults::fork(cluster, pool, depth, &mut self.rng);
        let (spare, _) = cluster.topology().spare_rig();
        self.has_reorganized |= cluster.replica(pool).is_some_and(|it| it.chain().tip_header().rig == spare);
        Ok(())
    }

    fn read<T>(&self, ask: impl Fn(&chain::Chain) -> T) -> T {
        ask(self.trial.cluster.replica(self.accomplice).expect("the accomplice runs").chain())
    }

    fn victims(&self, reach: f64) -> Vec<HostId> {
        let cluster = &self.trial.cluster;
        let honest = cluster.producers().zip(&cluster.topology().producers).skip(1);
        let mut left = (reach * f64::from(cluster.topology().producers[1..].iter().sum::<u32>())) as u32;
        let fits = |(host, &share): (HostId, &u32)| {
            left = left.checked_sub(share)?;
            Some(host)
        };
        honest.filter_map(fits).collect()
    }
}

/// Until the next beat, loses all that is sent by the `pools` that win a slot by then.
fn mute_winners(cluster: &mut Cluster, pools: &[HostId]) {
    let (genesis, wall) = (cluster.genesis().clone(), cluster.genesis().start_ms + cluster.now());
    let slots = genesis.slot_at(wall)..=genesis.slot_at(wall + TICK);
    let wins = |host: &HostId| {
        let Some(pool) = cluster.replica(*host) else { return false };
        pool.rigs()
            .iter()
            .any(|rig| pool.chain().lottery().next_win(rig.id, rig.throttle, slots.clone()).is_some())
    };
    let winners: Vec<_> = pools.iter().copied().filter(wins).collect();
    cluster.heal();
    cluster.cut_off(&winners, false);
}
