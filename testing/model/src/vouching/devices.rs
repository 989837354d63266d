//! Every interleaving of power cuts, restored disks and hidden seals with the devices' recovery.
//!
//! A seal is one step, after which its signers are locked and nobody holds it. Any device may be shown it at any later time, or never. The
//! rounds within one seal are left to the other models. Members attest any block at any time, rivals too, and a vouch means what
//! `members.rs` has checked. A power cut can come between any two steps, without end.

use super::device::{Device, Seal, Trust};
use super::outcome::{Outcome, Promise, System, search};
use super::tree::{Block, Blocks, ROOT, Tree};

/// What a device does once the members have vouched.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Voting {
    /// The rule. A quorum takes one floor, and then signs a recovery seal of it, with the highest number that the block allows.
    RecoverySeal,
    /// The first design. It votes beside the warm devices, under the usual numbers, for the block's ancestors and descendants.
    AlongTheBlock,
    /// The same, for the block and its descendants alone.
    AboveTheBlock,
}

/// A condition that can be taken out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeviceCondition {
    /// A floor extends the block that the members have vouched for.
    Vouch,
    /// A floor extends all that the device's own disk holds.
    OwnDisk,
    /// The floor is on the disk, and binds the device after a reboot too.
    FloorOnDisk,
    /// A quorum has the floor at one moment.
    OneMoment,
    /// A device with a floor casts no usual vote for a statement.
    NoUsualVotes,
    /// It is no witness.
    NoWitness,
    /// It gives no word in a roll call.
    NoWord,
    /// It signs no emergency payout for a rival of the floor.
    NoRivalPayout,
    /// The recovery seal has the highest number that its block allows.
    HighestNumber,
    /// It seats the newest election.
    Seating,
    /// A usual seal of the floor itself does not lift it.
    StrictlyAbove,
    /// Warm devices take the floor too.
    WarmJoin,
}

/// How much is explored.
#[derive(Clone, Copy, Debug)]
pub struct Devices {
    /// How many devices there are, how many a seal needs, and how many an emergency payout.
    pub federation: (usize, usize, usize),
    /// How many of them sign and say anything.
    pub liars: usize,
    /// How many of the others run release 0.3.0.
    pub released: usize,
    /// How often a machine comes back with an empty disk, which is no better than an old one. `None` is without end.
    pub restores: Option<u8>,
    /// Whether so many members lie that any block is vouched for.
    pub members_lie: bool,
    /// The blocks.
    pub tree: Tree,
    /// Whether an election closes at block 1.
    pub has_election: bool,
    /// Whether the deadline may pass.
    pub has_deadline: bool,
    /// The design.
    pub voting: Voting,
    /// A condition to do without.
    pub without: Option<DeviceCondition>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct World {
    /// The honest ones, sorted, since they are alike.
    pub(super) devices: Vec<Device>,
    /// The blocks that over half the weight has attested.
    pub(super) attested: Blocks,
    /// Every seal that was ever signed, sorted.
    pub(super) seals: Vec<Seal>,
    /// The blocks of the emergency payouts that were.
    paid: Blocks,
    pub(super) is_late: bool,
    restores_left: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Step {
    Attest(Block),
    PassDeadline,
    Seal(Seal),
    RecoverySeal(Seal),
    EmergencyPayout(Block),
    Learn(Seal),
    Reboot,
    Restore,
    HearWitnesses,
    BeVouchedFor(Block),
    TakeFloor(Block),
}

impl World {
    fn final_ones(&self) -> Blocks {
        self.seals.iter().map(|it| it.block).chain(self.paid.iter()).collect()
    }

    fn with_seal(mut self, seal: Seal) -> Self {
        if let Err(place) = self.seals.binary_search(&seal) {
            self.seals.insert(place, seal);
        }
        self
    }

    /// The same world after `change` to each device whose place is in the set `group`.
    fn changing(&self, group: u32, change: impl Fn(Device) -> Device) -> Self {
        let mut after = self.clone();
        (0..)
            .zip(&mut after.devices)
            .filter(|(place, _)| group >> place & 1 == 1)
            .for_each(|(_, it)| *it = change(*it));
        after.devices.sort();
        after
    }

    /// Every set of `size` devices that all `qualify`, by their places.
    fn groups(&self, size: usize, qualify: impl Fn(&Device) -> bool) -> impl Iterator<Item = u32> {
        let able: u32 = (0..).zip(&self.devices).map(|(place, it)| u32::from(qualify(it)) << place).sum();
        (0..=able).filter(move |group| group & !able == 0 && group.count_ones() as usize == size)
    }
}

/// What one device does.
impl Devices {
    pub(super) fn has(&self, condition: DeviceCondition) -> bool {
        self.without != Some(condition)
    }

    fn elected_at(&self, block: Block) -> u8 {
        u8::from(self.has_election && self.tree.extends(block, 1))
    }

    /// The statement that a device signs for `floor`.
    pub(super) fn recovery_seal(&self, device: &Device, floor: Block) -> Seal {
        let office =
            if self.has(DeviceCondition::Seating) { self.elected_at(floor) } else { device.last.office };
        let highest = self.tree.height(floor) + office;
        let number = if self.has(DeviceCondition::HighestNumber) { highest } else { device.last.number + 1 };
        Seal { office, number, block: floor, is_seating: office > device.last.office }
    }

    /// Whether it holds a seal that leaves nothing open at or below `block`: one of a higher block, or that block's recovery seal.
    fn is_past(&self, device: &Device, block: Block) -> bool {
        let Seal { office, number, .. } = self.recovery_seal(device, block);
        let is_enough = self.voting != Voting::RecoverySeal
            || [DeviceCondition::StrictlyAbove, DeviceCondition::HighestNumber]
                .iter()
                .any(|&it| !self.has(it))
            || device.decision() >= (office, number);
        self.tree.is_above(device.sealed, block) || (device.sealed == block && is_enough)
    }

    /// Takes the transitions that its seals allow.
    fn settle(&self, mut device: Device) -> Device {
        let has_lost = |block| self.tree.are_rivals(block, device.sealed);
        let floor = device.floor.filter(|&floor| !self.is_past(&device, floor) && !has_lost(floor));
        device.trust = match device.trust {
            Trust::Vouched(block) if self.is_past(&device, block) => Trust::Warm,
            Trust::Vouched(block) if has_lost(block) => Trust::Cold,
            trust => trust,
        };
        Device { floor, ..device }
    }

    pub(super) fn learn(&self, device: Device, seal: Seal) -> Option<Device> {
        device.accepts(&self.tree, seal).then(|| self.settle(device.with_seal(&self.tree, seal)))
    }

    /// A cold device's state once the members have vouched for `block`, which extends what its disk holds.
    pub(super) fn be_vouched_for(&self, world: &World, device: Device, block: Block) -> Option<Device> {
        let is_vouched = self.members_lie
            || !self.has(DeviceCondition::Vouch)
            || self.tree.covers(block, world.attested, world.final_ones());
        let may_ask = device.trust != Trust::Warm && !device.runs_release && !world.is_late;
        (may_ask && is_vouched && self.extends_own_disk(&device, block))
            .then(|| self.settle(Device { trust: Trust::Vouched(block), ..device }))
    }

    fn extends_own_disk(&self, device: &Device, block: Block) -> bool {
        let is_trusted = device.trust == Trust::Warm || self.has(DeviceCondition::OwnDisk);
        self.tree.extends(block, device.sealed)
            && (!is_trusted || device.remembered().all(|it| self.tree.extends(block, it)))
    }

    pub(super) fn take_floor(&self, world: &World, device: Device, floor: Block) -> Option<Device> {
        let may_join = match device.trust {
            Trust::Warm => self.has(DeviceCondition::WarmJoin),
            Trust::Vouched(block) => self.tree.extends(floor, block),
            Trust::Cold => false,
        };
        let is_due = self.voting == Voting::RecoverySeal
            && !device.runs_release
            && world.attested.has(floor)
            && floor != device.sealed;
        let announced = if self.has(DeviceCondition::OneMoment) {
            device.announced
        } else {
            device.announced.with(floor)
        };
        (may_join && is_due && self.extends_own_disk(&device, floor)).then_some(Device {
            floor: Some(floor),
            announced,
            ..device
        })
    }

    pub(super) fn is_witness(&self, device: &Device) -> bool {
        device.trust == Trust::Warm && (device.floor.is_none() || !self.has(DeviceCondition::NoWitness))
    }

    pub(super) fn witnesses_needed(&self) -> usize {
        (self.federation.0 - self.federation.2 + 1).saturating_sub(self.liars)
    }

    pub(super) fn may_vote(&self, device: &Device, seal: Seal) -> bool {
        let is_trusted = match (device.trust, self.voting) {
            (Trust::Warm, _) => true,
            (Trust::Vouched(block), Voting::AlongTheBlock) => !self.tree.are_rivals(seal.block, block),
            (Trust::Vouched(block), Voting::AboveTheBlock) => self.tree.extends(seal.block, block),
            _ => false,
        };
        is_trusted
            && (device.floor.is_none() || !self.has(DeviceCondition::NoUsualVotes))
            && device.decision() == (seal.office - u8::from(seal.is_seating), seal.number - 1)
            && self.tree.extends(seal.block, device.last.block)
            && (seal.is_seating || seal.block != device.last.block)
            && device.accepts(&self.tree, seal)
            && device.lock.is_none_or(|lock| lock == seal)
            && device.remembered().all(|it| !self.tree.are_rivals(it, seal.block))
    }
}

/// What happens in the network.
impl Devices {
    /// The whole rule, for honest devices of this build and a fork above one block, with no election and no deadline.
    pub fn of(federation: (usize, usize, usize)) -> Self {
        Self {
            federation,
            liars: 0,
            released: 0,
            restores: None,
            members_lie: false,
            tree: Tree::fork(),
            has_election: false,
            has_deadline: false,
            voting: Voting::RecoverySeal,
            without: None,
        }
    }

    /// Tries to break any of `promises`.
    pub fn check(self, promises: &[Promise]) -> Outcome {
        search(self, promises)
    }

    pub(super) fn quorum(&self) -> usize {
        self.federation.1 - self.liars
    }

    fn own_steps(&self, world: &World, place: usize, next: &mut Vec<(Step, World)>) {
        let device = world.devices[place];
        let mut push = |step, changed: Option<Device>| {
            next.extend(
                changed.filter(|it| *it != device).map(|it| (step, world.changing(1 << place, |_| it))),
            );
        };
        world.seals.iter().for_each(|&seal| push(Step::Learn(seal), self.learn(device, seal)));
        for block in self.tree.blocks() {
            push(Step::BeVouchedFor(block), self.be_vouched_for(world, device, block));
            push(Step::TakeFloor(block), self.take_floor(world, device, block));
        }
        let floor = device.floor.filter(|_| self.has(DeviceCondition::FloorOnDisk));
        push(Step::Reboot, Some(Device { trust: Trust::Cold, floor, ..device }));
        if device.trust != Trust::Warm && !world.is_late {
            let is_reached = |it: &Device| self.is_witness(it) && it.decision() <= device.decision();
            for group in world.groups(self.witnesses_needed(), is_reached) {
                let heard = (0..).zip(&world.devices).filter(|(place, _)| group >> place & 1 == 1);
                let locks =
                    heard.filter(|(_, it)| it.decision() == device.decision()).filter_map(|(_, it)| it.lock);
                push(
                    Step::HearWitnesses,
                    Some(Device { trust: Trust::Warm, lock: device.lock.or(locks.max()), ..device }),
                );
            }
        }
        if world.restores_left != Some(0) {
            let after = world.changing(1 << place, Device::on_an_empty_disk);
            next.push((
                Step::Restore,
                World { restores_left: world.restores_left.map(|left| left - 1), ..after },
            ));
        }
    }

    fn joint_steps(&self, world: &World, block: Block, next: &mut Vec<(Step, World)>) {
        let mut decisions = Vec::from_iter(world.devices.iter().map(Device::decision));
        decisions.sort_unstable();
        decisions.dedup();
        for (sitting, last) in decisions {
            for office in sitting..=self.elected_at(block) {
                let seal = Seal { office, number: last + 1, block, is_seating: office > sitting };
                for group in world.groups(self.quorum(), |it| self.may_vote(it, seal)) {
                    let after = world.changing(group, |it| Device { lock: Some(seal), ..it });
                    next.push((Step::Seal(seal), after.with_seal(seal)));
                }
            }
        }
        // Only a device that has the floor, and is warm or vouched for, says so or signs.
        let is_bound = |it: &Device| it.floor == Some(block) && it.trust != Trust::Cold;
        for seal in world.devices.iter().filter(|it| is_bound(it)).map(|it| self.recovery_seal(it, block)) {
            let signs = |it: &&Device| {
                it.announced.has(block) || (is_bound(it) && self.recovery_seal(it, block) == seal)
            };
            if world.devices.iter().filter(signs).count() >= self.quorum() {
                next.push((Step::RecoverySeal(seal), world.clone().with_seal(seal)));
            }
        }
    }

    fn may_pledge(&self, device: &Device, block: Block) -> bool {
        let floor = device.floor.filter(|_| self.has(DeviceCondition::NoRivalPayout));
        device.trust == Trust::Warm
            && self.tree.is_above(block, device.sealed)
            && Device { floor, ..*device }.remembered().all(|it| !self.tree.are_rivals(it, block))
    }

    /// Whether a roll call can succeed at a node that lacks the final block `saved`.
    fn denies(&self, world: &World, saved: Block) -> bool {
        let denies = |it: &&Device| {
            let lock = it.lock.map_or(ROOT, |lock| lock.block);
            it.trust == Trust::Warm
                && (it.floor.is_none() || !self.has(DeviceCondition::NoWord))
                && self.tree.height(it.sealed).max(self.tree.height(lock)) < self.tree.height(saved)
        };
        self.liars + world.devices.iter().filter(denies).count() >= self.federation.2
    }
}

impl System for Devices {
    type World = World;
    type Step = Step;

    fn start(&self) -> World {
        let honest = self.federation.0 - self.liars;
        let device = |place| Device { runs_release: place >= honest - self.released, ..Device::default() };
        World {
            devices: (0..honest).map(device).collect(),
            attested: Blocks::default(),
            seals: Vec::new(),
            paid: Blocks::default(),
            is_late: false,
            restores_left: self.restores,
        }
    }

    fn steps(&self, world: &World, next: &mut Vec<(Step, World)>) {
        for place in
            (0..world.devices.len()).filter(|&it| it == 0 || world.devices[it - 1] != world.devices[it])
        {
            self.own_steps(world, place, next);
        }
        for block in self.tree.blocks() {
            if world.attested.has(block) {
                self.joint_steps(world, block, next);
            } else {
                next.push((
                    Step::Attest(block),
                    World { attested: world.attested.with(block), ..world.clone() },
                ));
            }
            // Basalt mines only one of two rival payouts, which the first model checks.
            if world.is_late && world.paid == Blocks::default() {
                for group in world.groups(self.federation.2 - self.liars, |it| self.may_pledge(it, block)) {
                    let after = world.changing(group, |it| Device { pledge: block, ..it });
                    next.push((
                        Step::EmergencyPayout(block),
                        World { paid: world.paid.with(block), ..after },
                    ));
                }
            }
        }
        if self.has_deadline {
            next.push((Step::PassDeadline, World { is_late: true, ..world.clone() }));
        }
    }

    fn keeps(&self, promise: Promise, world: &World) -> bool {
        let (final_ones, seals) = (world.final_ones(), || world.seals.iter());
        match promise {
            Promise::OneHistory => {
                final_ones.iter().all(|a| final_ones.iter().all(|b| !self.tree.are_rivals(a, b)))
            }
            Promise::NothingDenied => seals().all(|it| !self.denies(world, it.block)),
            Promise::NobodyStranded => seals().all(|low| {
                seals().all(|high| {
                    low.office != high.office
                        || !self.tree.is_above(high.block, low.block)
                        || low.number < high.number
                })
            }),
            Promise::GoesOn => self.goes_on(world),
            _ => true,
        }
    }
}
