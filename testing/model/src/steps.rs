//! All that can happen next.

use stateright::{Model, Property};

use crate::device::{SignRequest, View};
use crate::state::{Block, Clock, Device, Disk, Lineage, Motion, Payout, Set, State, Tenure};
use crate::{Bounds, Protocol, properties};

/// One thing that happens. A number is a place in the sorted list of devices, so it may change at each step.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Basalt reaches the first set's deadline.
    Deadline,
    /// Basalt mines a signed payout that spends the baton.
    Mine(Payout),
    /// Basalt takes its newest payout back.
    Reorg,
    /// The oldest shallow payout is buried.
    Bury,
    /// A device catches up with Basalt.
    Read(usize),
    /// A device is asked to sign, at a moment when it finds the payout's fork the heaviest.
    Sign(usize, SignRequest),
    /// Enough devices prevote a motion.
    Polka(Motion),
    /// A device precommits the newest polka, and is locked.
    Precommit(usize),
    /// A device hears of a seal.
    Learn(usize, Motion),
}

impl Protocol {
    /// How many honest devices a seal, or a payout on the normal leaf, takes.
    pub(crate) fn quorum(&self) -> usize {
        self.bounds.federation.1.saturating_sub(self.bounds.liars)
    }

    pub(crate) fn signers_of(&self, payout: Payout) -> usize {
        if payout.by_emergency {
            self.bounds.federation.2.saturating_sub(self.bounds.liars)
        } else {
            self.quorum()
        }
    }

    fn sign(&self, state: &mut State, index: usize, ask: SignRequest) -> Option<()> {
        let (device, mut baton) = (&mut state.devices[index], state.basalt.mined.clone());
        if !device.sits_in(baton.last().map_or(Set::First, |parent| parent.to)) {
            return None;
        }
        let view = View { heaviest: ask.relies_on.fork(), ..View::of(&device.disk, &state.basalt) };
        let (disk, payout) = self.rules.sign(view, ask)?;
        baton.push(payout);
        device.update(disk);
        device.signed.insert(baton.clone());
        let shares = state.devices.iter().filter(|device| device.signed.contains(&baton)).count();
        let is_complete = state.payouts.entry(baton.clone()).or_default();
        *is_complete |= shares >= self.signers_of(payout);
        if *is_complete {
            state.devices.iter_mut().for_each(|device| _ = device.signed.remove(&baton));
        }
        (state.payouts.len() <= self.bounds.payouts).then_some(())
    }

    fn votes_for(&self, device: &Device, motion: Motion) -> bool {
        device.sits_in(motion.sitting) && self.rules.read(View::blind(&device.disk)).votes.contains(&motion)
    }

    fn precommit(&self, state: &mut State, index: usize) -> Option<()> {
        let motion =
            state.polkas.last().copied().filter(|&polka| self.votes_for(&state.devices[index], polka))?;
        state.devices[index].lock = Some(motion);
        if state.devices.iter().filter(|device| device.lock == Some(motion)).count() >= self.quorum() {
            state.decided.insert(motion);
        }
        Some(())
    }

    fn device_steps(&self, state: &State, index: usize, steps: &mut Vec<Step>) {
        let device = &state.devices[index];
        steps.extend([Step::Read(index), Step::Precommit(index)]);
        steps.extend(state.decided.iter().map(|&seal| Step::Learn(index, seal)));

        // It may or may not have heard of a polka that overrides its lock.
        let later = device.lock.into_iter().flat_map(|lock| state.polkas_after(lock));
        for lock in later.map(Some).chain([device.lock]).map(|lock| lock.map(|motion| motion.block)) {
            let is_in_bounds = |&block: &Block| {
                let is_it = |baton: &Lineage| {
                    baton
                        .split_last()
                        .is_some_and(|(last, rest)| last.relies_on == block && rest == state.basalt.mined)
                };
                state.payouts.len() < self.bounds.payouts || state.payouts.keys().any(is_it)
            };
            let ask = |relies_on| Step::Sign(index, SignRequest { relies_on, lock });
            steps.extend(Block::ALL.into_iter().filter(is_in_bounds).map(ask));
        }
    }
}

impl Device {
    /// A lock ends with its seal number, or once its block is ruled out.
    pub(crate) fn update(&mut self, disk: Disk) {
        self.lock.take_if(|lock| !disk.is_open_to(*lock));
        self.disk = disk;
    }
}

impl Disk {
    pub(crate) fn is_open_to(&self, motion: Motion) -> bool {
        usize::from(motion.number) > self.seals.len()
            && self.sealed.is_none_or(|sealed| sealed.agrees_with(motion.block))
    }
}

impl Model for Protocol {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let Bounds { federation: (seats, ..), liars, replaced, .. } = self.bounds;
        let tenures = [
            (Tenure::Throughout, seats - liars - replaced),
            (Tenure::Retiring, replaced),
            (Tenure::Incoming, replaced),
        ];
        let devices = tenures
            .into_iter()
            .flat_map(|(tenure, count)| vec![Device { tenure, ..Device::default() }; count]);
        vec![State { devices: devices.collect(), ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let basalt = &state.basalt;
        steps.extend((basalt.clock == Clock::Early).then_some(Step::Deadline));
        if basalt.buried < basalt.mined.len() {
            steps.extend([Step::Bury, Step::Reorg]);
        }
        let signed =
            state.payouts.iter().filter(|(_, signed)| **signed).filter_map(|(baton, _)| baton.split_last());
        steps.extend(
            signed.filter(|(_, parent)| *parent == basalt.mined).map(|(&payout, _)| Step::Mine(payout)),
        );

        let mut prevotes = std::collections::BTreeMap::<_, usize>::new();
        for (index, device) in state.devices.iter().enumerate() {
            if !state.devices[..index].ends_with(std::slice::from_ref(device)) {
                self.device_steps(state, index, steps);
            }
            let votes = &self.rules.read(View::blind(&device.disk)).votes;
            votes
                .iter()
                .filter(|&&motion| device.sits_in(motion.sitting) && state.lock_allows(device, motion))
                .for_each(|&motion| *prevotes.entry(motion).or_default() += 1);
        }
        prevotes.retain(|motion, votes| *votes >= self.quorum() && state.polkas.last() != Some(motion));
        if state.polkas.len() < self.bounds.polkas.into() {
            steps.extend(prevotes.into_keys().map(Step::Polka));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Deadline => state.basalt.clock = Clock::Late,
            Step::Mine(payout) => state.basalt.mined.push(payout),
            Step::Reorg => _ = state.basalt.mined.pop(),
            Step::Bury => state.basalt.buried += 1,
            Step::Read(index) => {
                let device = &mut state.devices[index];
                device.update(self.rules.read(View::of(&device.disk, &state.basalt)).disk.clone());
            }
            Step::Sign(index, ask) => self.sign(&mut state, index, ask)?,
            Step::Polka(motion) => state.polkas.push(motion),
            Step::Precommit(index) => self.precommit(&mut state, index)?,
            Step::Learn(index, seal) => {
                let device = &mut state.devices[index];
                device.update(self.rules.learn(&device.disk, seal)?);
            }
        }
        state.devices.sort();
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties::all()
    }
}
