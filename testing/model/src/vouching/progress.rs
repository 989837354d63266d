//! When devices take floors, and whether an honest network always gets on.
//!
//! `devices.rs` lets a device take a floor at any time, which is right for safety and hides every way of getting stuck. Here a device takes
//! one only by the rule in `replica/src/signing/muster.rs`. Machines lose power, Basalt or their headers, seals stay hidden, and an
//! operator forces an override whenever it can. There is one chain, so a block is its height, and nobody lies. In place of locks, a
//! number that has been decided as usual can only be decided the same way again.

use super::outcome::{Outcome, Promise, System, search};

/// Enough to draw level, to recover, and to seal as usual.
const CALM_BLOCKS: u8 = 4;

/// A rule that release 0.4.0 lacked, and that can be taken out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProgressRule {
    /// Nobody takes a floor while the witnesses can bring the others back.
    AwaitWitnesses,
    /// A device counts only those that offer the very same block.
    SameOffer,
    /// A device whose floor was dropped by force offers none, until a device comes that was missing then.
    ForcedRejoin,
    /// A later twin of the last seal takes its place.
    LaterTwin,
    /// So does a recovery seal of the last seal's own block.
    SameBlock,
    /// A quorum takes floors in the end, even if each says that it can vote.
    LastResort,
    /// A final block whose header a device lacks is no rival.
    NotKeptIsNoRival,
    /// A founder that has signed states the deadline like any other device.
    SpentMark,
}

/// How much is explored.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// How many devices there are, how many a seal needs, and how many an emergency payout.
    pub federation: (usize, usize, usize),
    /// How many faults strike. One can cut the power of all.
    pub faults: u8,
    /// How many blocks become deep meanwhile.
    pub blocks: u8,
    /// Whether an election closes at the first of them.
    pub has_election: bool,
    /// A rule to do without.
    pub without: Option<ProgressRule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Seal {
    is_seated: bool,
    number: u8,
    block: u8,
    is_seating: bool,
    /// It orders the leaders differently from a usual seal.
    is_recovery: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Trust {
    /// It is warm, and has had no fault since the founding.
    #[default]
    Founder,
    Warm,
    Down,
    Cold,
    Vouched(u8),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Device {
    trust: Trust,
    last: Seal,
    floor: Option<u8>,
    /// It has lost Basalt, so that no block after this one gets deep at it.
    stuck_at: Option<u8>,
    /// Its record names a final block whose header it lacks.
    has_old_record: bool,
    /// The floor that its operator has dropped.
    given_up: Option<u8>,
    /// Whether it ran when an operator last did that.
    was_among_them: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct World {
    /// Sorted, since they are alike.
    devices: Vec<Device>,
    deep: u8,
    /// The last usual seal that was signed.
    decided: Option<Seal>,
    faults_left: u8,
    /// Whether a fault has struck while some device had a floor.
    is_disturbed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Step {
    Mine,
    Boot,
    CatchUp,
    TakeFloor,
    Seal(Seal),
    CutPower,
    CutAllPower,
    LoseBasalt,
    RestoreAndPrune,
    Force,
}

impl Device {
    fn is_warm(&self) -> bool {
        matches!(self.trust, Trust::Founder | Trust::Warm)
    }

    fn can_vote(&self) -> bool {
        self.is_warm() && self.floor.is_none()
    }

    fn decision(&self) -> (bool, u8) {
        (self.last.is_seated, self.last.number)
    }

    fn without_power(self) -> Self {
        Self { trust: Trust::Down, given_up: None, stuck_at: None, ..self }
    }
}

impl World {
    fn running(&self) -> impl Iterator<Item = &Device> {
        self.devices.iter().filter(|it| it.trust != Trust::Down)
    }

    fn with(&self, place: usize, device: Device) -> Self {
        let mut after = self.clone();
        after.devices[place] = device;
        after
    }
}

/// What one device does.
impl Progress {
    fn has(&self, rule: ProgressRule) -> bool {
        self.without != Some(rule)
    }

    fn quorum(&self) -> usize {
        self.federation.1
    }

    fn witnesses_needed(&self) -> usize {
        self.federation.0 - self.federation.2 + 1
    }

    fn recovery_seal(&self, device: &Device, block: u8) -> Seal {
        let (is_seated, is_seating) = (self.has_election, self.has_election && !device.last.is_seated);
        Seal { is_seated, number: block + u8::from(is_seated), block, is_seating, is_recovery: true }
    }

    fn usual_seal(&self, world: &World, last: Seal) -> Seal {
        let (is_seated, is_seating) = (self.has_election, self.has_election && !last.is_seated);
        let new =
            Seal { is_seated, number: last.number + 1, block: world.deep, is_seating, is_recovery: false };
        world.decided.filter(|it| (it.number, it.is_seating) == (new.number, is_seating)).unwrap_or(new)
    }

    /// A peer brings the seating along with a later seal.
    fn accepts(&self, Device { last, .. }: &Device, seal: Seal) -> bool {
        let renumbers = seal.block == last.block && seal.is_recovery && self.has(ProgressRule::SameBlock);
        let is_next = seal.number > last.number && (seal.block > last.block || renumbers);
        let is_later_twin = self.has(ProgressRule::LaterTwin)
            && last.is_seating
            && seal.number > last.number
            && seal.block >= last.block;
        match (last.is_seated, seal.is_seated, seal.is_seating) {
            (false, true, _) => true,
            (true, false, _) => false,
            (true, true, true) => is_later_twin,
            _ => is_next,
        }
    }

    fn learn(&self, device: Device, seal: Seal) -> Device {
        let device = Device { last: if self.accepts(&device, seal) { seal } else { device.last }, ..device };
        let is_past = |block| {
            let highest = self.recovery_seal(&device, block);
            device.last.block > block
                || (device.last.block == block && device.decision() >= (highest.is_seated, highest.number))
        };
        let has_passed = matches!(device.trust, Trust::Vouched(block) if is_past(block));
        Device {
            trust: if has_passed { Trust::Warm } else { device.trust },
            floor: device.floor.filter(|&it| !is_past(it)),
            given_up: device.given_up.filter(|&it| !is_past(it)),
            has_old_record: device.has_old_record && !has_passed,
            ..device
        }
    }

    /// It is not ready while a peer claims a seal that it lacks.
    fn is_level(world: &World, device: &Device) -> bool {
        device.trust != Trust::Down && world.running().all(|it| it.decision() <= device.decision())
    }

    /// It takes its peers' seals, and asks the members.
    fn catch_up(&self, world: &World, device: Device) -> Device {
        let mut seals = Vec::from_iter(world.running().map(|it| it.last));
        seals.sort();
        let device = seals.into_iter().fold(device, |device, seal| self.learn(device, seal));
        let is_vouched = device.trust == Trust::Cold
            && device.stuck_at.is_none()
            && Self::is_level(world, &device)
            && (!device.has_old_record || self.has(ProgressRule::NotKeptIsNoRival));
        if is_vouched {
            self.learn(Device { trust: Trust::Vouched(world.deep), ..device }, device.last)
        } else {
            device
        }
    }

    fn hear_witnesses(&self, world: &World, device: Device) -> Device {
        let is_told = !device.is_warm()
            && device.stuck_at.is_none()
            && Self::is_level(world, &device)
            && world.running().filter(|it| it.can_vote()).count() >= self.witnesses_needed();
        if is_told { Device { trust: Trust::Warm, has_old_record: false, ..device } } else { device }
    }

    fn may_recover(world: &World, device: &Device) -> bool {
        Self::is_level(world, device) && device.trust != Trust::Cold
    }

    /// The block that it would take as its floor, or has.
    fn offer(&self, world: &World, device: &Device) -> Option<u8> {
        let is_newcomer = |it: &Device| Self::may_recover(world, it) && !it.was_among_them;
        let is_barred = device.given_up.is_some()
            && !(self.has(ProgressRule::ForcedRejoin) && world.running().any(is_newcomer));
        let block = device.stuck_at.unwrap_or(world.deep);
        (Self::may_recover(world, device) && !is_barred && block > device.last.block).then_some(block)
    }

    /// `has_waited` says that the witnesses and the voters have had their time.
    fn take_floor(&self, world: &World, device: Device, has_waited: bool) -> Device {
        let Some(block) = self.offer(world, &device) else { return device };
        let counts = |it: &&Device| match self.offer(world, it) {
            _ if it.given_up.is_some() && !self.has(ProgressRule::ForcedRejoin) => true,
            _ if !self.has(ProgressRule::SameOffer) => Self::may_recover(world, it),
            offer => offer == Some(block),
        };
        let (able, voters) =
            (world.running().filter(counts).count(), world.running().filter(|it| it.can_vote()).count());
        let enough =
            if self.has(ProgressRule::AwaitWitnesses) { self.witnesses_needed() } else { usize::MAX };
        let is_due = voters < enough.min(self.quorum())
            || (has_waited && (voters < able || self.has(ProgressRule::LastResort)));
        if able >= self.quorum() && is_due {
            Device { floor: Some(block), given_up: None, ..device }
        } else {
            device
        }
    }

    /// The usual seal and the recovery seal that a quorum could sign, if `device` is one of them.
    fn seals(&self, world: &World, device: &Device) -> [Option<Seal>; 2] {
        let has_quorum = |signs: &dyn Fn(&Device) -> bool| {
            signs(device) && world.running().filter(|it| signs(it)).count() >= self.quorum()
        };
        let votes = |it: &Device| {
            it.can_vote() && it.last == device.last && it.stuck_at.is_none_or(|at| at == world.deep)
        };
        let signs = |it: &Device| {
            Self::may_recover(world, it)
                && (it.floor, it.last.is_seated) == (device.floor, device.last.is_seated)
        };
        [
            (world.deep > device.last.block && has_quorum(&votes))
                .then(|| self.usual_seal(world, device.last)),
            device.floor.filter(|_| has_quorum(&signs)).map(|floor| self.recovery_seal(device, floor)),
        ]
    }
}

/// What happens in the network.
impl Progress {
    /// Tries to break any of `promises`.
    pub fn check(self, promises: &[Promise]) -> Outcome {
        search(self, promises)
    }

    fn apply_to_all(world: &mut World, change: impl Fn(&World, Device) -> Device) {
        for place in 0..world.devices.len() {
            if world.devices[place].trust != Trust::Down {
                world.devices[place] = change(world, world.devices[place]);
            }
        }
    }

    /// Whether time alone would change nothing.
    fn has_waited(&self, world: &World) -> bool {
        world.running().all(|it| {
            self.hear_witnesses(world, self.catch_up(world, *it)) == *it && self.seals(world, it)[0].is_none()
        })
    }

    /// Whether the devices that run make a seal that `is_wanted`, with no fault and no operator.
    fn seals_in_a_calm(&self, mut world: World, is_wanted: fn(Seal) -> bool) -> bool {
        (0..CALM_BLOCKS).any(|_| {
            world.deep += 1;
            let made =
                |world: &World, kind: usize| world.running().find_map(|it| self.seals(world, it)[kind]);
            for _ in 0..2 {
                Self::apply_to_all(&mut world, |world, it| {
                    self.hear_witnesses(world, self.catch_up(world, it))
                });
            }
            if made(&world, 0).is_none() {
                Self::apply_to_all(&mut world, |world, it| self.take_floor(world, it, true));
            }
            let Some(seal) = made(&world, 0).or(made(&world, 1)) else { return false };
            Self::apply_to_all(&mut world, |_, it| self.learn(it, seal));
            seal.block == world.deep && is_wanted(seal)
        })
    }

    /// Any quorum is started and given Basalt, and the rest stay down. Operators who have begun to force an override must finish that,
    /// unless a device comes that was missing then.
    fn goes_on(&self, world: &World) -> bool {
        let groups = (0..1u32 << world.devices.len()).filter(|it| it.count_ones() as usize >= self.quorum());
        groups.into_iter().all(|group| {
            let mend = |(place, it): (usize, &Device)| match (group >> place & 1, it.trust) {
                (0, _) => it.without_power(),
                (_, Trust::Down) => Device { trust: Trust::Cold, ..*it },
                _ => Device { stuck_at: None, ..*it },
            };
            let calm = World { devices: world.devices.iter().enumerate().map(mend).collect(), ..*world };
            let is_left_to_operators =
                calm.running().any(|it| it.given_up.is_some()) && calm.running().all(|it| it.was_among_them);
            is_left_to_operators || self.seals_in_a_calm(calm, |seal| !seal.is_recovery)
        })
    }

    fn faults(&self, world: &World, place: usize) -> Vec<(Step, World)> {
        let device = world.devices[place];
        let restored = Device { has_old_record: true, floor: None, ..device.without_power() };
        let mut faults = vec![(Step::RestoreAndPrune, world.with(place, restored))];
        if device.trust != Trust::Down {
            let trust = if device.is_warm() { Trust::Warm } else { device.trust };
            let stuck_at = device.stuck_at.or(Some(world.deep));
            faults.push((Step::CutPower, world.with(place, device.without_power())));
            faults.push((Step::LoseBasalt, world.with(place, Device { trust, stuck_at, ..device })));
        }
        if device.trust != Trust::Down && device.floor.is_some() {
            let forced = Device { trust: Trust::Warm, floor: None, given_up: device.floor, ..device };
            let mut after = world.with(place, forced);
            after.devices.iter_mut().for_each(|it| it.was_among_them |= it.trust != Trust::Down);
            faults.push((Step::Force, after));
        }
        faults
    }
}

impl System for Progress {
    type World = World;
    type Step = Step;

    fn start(&self) -> World {
        let devices = vec![Device::default(); self.federation.0];
        World { devices, deep: 1, decided: None, faults_left: self.faults, is_disturbed: false }
    }

    fn steps(&self, world: &World, next: &mut Vec<(Step, World)>) {
        let cut = World { devices: world.devices.iter().map(|it| it.without_power()).collect(), ..*world };
        let (mut faults, has_waited) = (vec![(Step::CutAllPower, cut)], self.has_waited(world));
        for (place, &device) in world.devices.iter().enumerate() {
            faults.extend(self.faults(world, place));
            let mut push = |step, device| next.push((step, world.with(place, device)));
            if device.trust == Trust::Down {
                push(Step::Boot, Device { trust: Trust::Cold, ..device });
                continue;
            }
            push(Step::CatchUp, self.catch_up(world, device));
            push(Step::CatchUp, self.hear_witnesses(world, device));
            push(Step::TakeFloor, self.take_floor(world, device, has_waited));
            // This device assembles it, and the others may never hear of it.
            for seal in self.seals(world, &device).into_iter().flatten() {
                let decided = if seal.is_recovery { world.decided } else { Some(seal) };
                next.push((
                    Step::Seal(seal),
                    World { decided, ..world.with(place, self.learn(device, seal)) },
                ));
            }
        }
        if world.deep < self.blocks {
            next.push((Step::Mine, World { deep: world.deep + 1, ..world.clone() }));
        }
        if let Some(faults_left) = world.faults_left.checked_sub(1) {
            let is_disturbed = world.is_disturbed || world.devices.iter().any(|it| it.floor.is_some());
            next.extend(
                faults.into_iter().map(|(step, it)| (step, World { faults_left, is_disturbed, ..it })),
            );
        }
        next.iter_mut().for_each(|(_, it)| it.devices.sort());
    }

    fn keeps(&self, promise: Promise, world: &World) -> bool {
        let needed = self.federation.2;
        match promise {
            Promise::GoesOn => self.goes_on(world),
            Promise::KeepsAnswering => {
                let founders = Vec::from_iter(world.running().filter(|it| it.trust == Trust::Founder));
                let has_no_quorum = world.running().count() < self.quorum();
                let is_split = world.devices.iter().any(|it| it.last != world.devices[0].last);
                founders.len() < needed
                    || !has_no_quorum
                    || is_split
                    || founders.iter().filter(|it| it.floor.is_none()).count() >= needed
            }
            Promise::KeepsEmergencyPath => {
                let able = || world.running().filter(|it| it.is_warm() && it.stuck_at.is_none());
                let states_the_deadline = |it: &&Device| {
                    it.floor.is_none() || it.trust != Trust::Founder || self.has(ProgressRule::SpentMark)
                };
                able().count() < needed || able().filter(states_the_deadline).count() >= needed
            }
            Promise::FinishesWhatItBegins => {
                world.is_disturbed
                    || world.running().any(|it| it.stuck_at == Some(world.deep))
                    || world.running().all(|it| it.floor.is_none_or(|floor| floor < world.deep))
                    || self.seals_in_a_calm(world.clone(), |_| true)
            }
            _ => true,
        }
    }
}
