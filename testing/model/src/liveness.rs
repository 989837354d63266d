//! "Late, never stuck": from any state, a calm network pays everything.
//!
//! In the calm any devices may be gone for good, so long as an emergency quorum is left, and any fork may be the
//! heaviest. Payouts that were held back are never mined. Only a network that cannot seal may wait for a deadline.

use crate::Protocol;
use crate::device::{SignRequest, View};
use crate::state::{Basalt, Block, Clock, Device, Motion, State};

struct FaultFreeRun<'a> {
    model: &'a Protocol,
    state: State,
    heaviest: Block,
}

impl Protocol {
    pub(crate) fn can_recover(&self, state: &State) -> bool {
        let mut state = self.quieted(state);
        state.devices.sort();
        self.recoveries.ask(state, |state| {
            let groups = (0..1u32 << state.devices.len())
                .filter(|group| group.count_ones() as usize >= self.bounds.federation.2);
            groups.into_iter().all(|group| {
                let mut state = state.clone();
                let mut members = (0..).map(|index| group >> index & 1 == 1);
                state.devices.retain(|_| members.next() == Some(true));
                if state.devices.len() < self.quorum() {
                    state.basalt.clock = Clock::Later;
                }
                Block::FORKS
                    .into_iter()
                    .all(|heaviest| FaultFreeRun { model: self, state: state.clone(), heaviest }.pays_all())
            })
        })
    }

    /// Basalt has buried what it mined, and every seal that any device has put together has reached all the others.
    fn quieted(&self, state: &State) -> State {
        let seals = state.devices.iter().map(|device| &device.disk.seals).max_by_key(|seals| seals.len());
        let catch_up = |device: &Device| {
            let mut device = Device { disk: device.disk.clone(), lock: device.lock, ..Device::default() };
            for &seal in seals.into_iter().flatten().skip(device.disk.seals.len()) {
                self.learn(&mut device, seal);
            }
            device
        };
        let devices: Vec<_> = state.devices.iter().map(catch_up).collect();
        let is_held = |polka: &Motion| devices.iter().any(|device| device.lock == Some(*polka));
        let polkas = state.polkas.iter().copied().filter(is_held).collect();
        let basalt = Basalt { buried: state.basalt.mined.len(), ..state.basalt.clone() };
        State { devices, basalt, polkas, ..State::default() }
    }

    fn learn(&self, device: &mut Device, seal: Motion) {
        if let Some(disk) = self.rules.learn(&device.disk, seal) {
            device.update(disk);
        }
    }
}

impl FaultFreeRun<'_> {
    /// Ends with all that the winning fork records paid, and final on every device.
    fn pays_all(mut self) -> bool {
        loop {
            self.catch_up();
            let is_final = |device: &Device| device.disk.sealed == Some(self.heaviest);
            if self.model.paid(&self.state) == self.heaviest.queue()
                && self.state.devices.iter().all(is_final)
            {
                return true;
            }
            if !self.seal() && !self.pay() {
                return false;
            }
        }
    }

    fn catch_up(&mut self) {
        let (rules, State { devices, basalt, .. }) = (&self.model.rules, &mut self.state);
        devices
            .iter_mut()
            .for_each(|device| device.update(rules.read(View::of(&device.disk, basalt)).disk.clone()));
        // Producers follow the same fork choice as devices do, and their choice soon grows 12 deep.
        self.heaviest = rules.read(self.view(&self.state.devices[0])).best;
    }

    /// The newest polka that a device which is still there can tell of.
    fn polka(&self) -> Option<Motion> {
        let State { devices, polkas, .. } = &self.state;
        polkas.iter().copied().rfind(|&polka| devices.iter().any(|device| device.lock == Some(polka)))
    }

    fn view(&self, device: &Device) -> View {
        View { heaviest: self.heaviest, polka: self.polka(), ..View::of(&device.disk, &self.state.basalt) }
    }

    fn seal(&mut self) -> bool {
        let (model, polka) = (self.model, self.polka());
        let votes = |device: &Device, motion| {
            (device.lock.is_none() || polka == Some(motion))
                && model.rules.read(self.view(device)).votes.contains(&motion)
        };
        let passes = |&motion: &Motion| {
            self.state.devices.iter().filter(|device| votes(device, motion)).count() >= model.quorum()
        };
        let fresh = self.state.devices[0].disk.motions(self.heaviest).take(1);
        let Some(seal) = polka.into_iter().chain(fresh).find(passes) else { return false };
        self.state.devices.iter_mut().for_each(|device| model.learn(device, seal));
        true
    }

    fn pay(&mut self) -> bool {
        let signed = |relies_on| {
            let share = |device: &Device| {
                let lock = device.lock.and(self.polka()).map(|polka| polka.block);
                self.model.rules.sign(self.view(device), SignRequest { relies_on, lock })
            };
            let shares: Vec<_> = self.state.devices.iter().filter_map(share).collect();
            shares
                .first()
                .map(|&(_, payout)| payout)
                .filter(|&payout| shares.len() >= self.model.signers_of(payout))
        };
        let Some(payout) =
            [self.heaviest].into_iter().chain(self.state.devices[0].disk.sealed).find_map(signed)
        else {
            return false;
        };
        self.state.basalt.mined.push(payout);
        self.state.basalt.buried += 1;
        true
    }
}
