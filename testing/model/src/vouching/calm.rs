//! Whether the devices can go on by themselves from a state.
//!
//! Being stuck is the lack of a way out. So from every state, for every fork that may win and every group of survivors, a scripted calm must
//! end with a new usual seal that every survivor holds, warm. A seal that no survivor holds stays hidden.
//!
//! Operators are left three cases, in which no calm is tried: the deadline has passed, a rival of the winning fork has enough attestations
//! and some survivor cannot be shown that it has lost, or so many devices are dead that no seal could be made anyway.

use super::device::{Device, Seal, Trust};
use super::devices::{Devices, World};
use super::tree::Block;

/// Enough to finish a locked seal, to recover, and to seal as usual.
const BLOCKS: usize = 3;

impl Devices {
    pub(super) fn goes_on(&self, world: &World) -> bool {
        let everyone = (1u32 << world.devices.len()) - 1;
        let survivors = |group: u32| {
            Vec::from_iter(
                (0..).zip(&world.devices).filter(|(place, _)| group >> place & 1 == 1).map(|(_, it)| *it),
            )
        };
        // A device of 0.3.0 helps to make no recovery seal, so it is not counted on unless there are too many to do without.
        let counts = |it: &&Device| !it.runs_release || self.released > self.federation.0 - self.federation.1;
        let mut groups =
            (0..=everyone).map(survivors).filter(|it| it.iter().filter(counts).count() >= self.quorum());
        world.is_late
            || groups.all(|devices| {
                let mut calm = world.clone();
                calm.devices = devices;
                self.catch_up(&mut calm);
                let held = calm.devices.iter().map(|it| it.sealed).min().into_iter().collect();
                let mut winners =
                    self.tree.leaves().filter(|&leaf| self.tree.covers(leaf, world.attested, held));
                winners.all(|leaf| self.seals_again(calm.clone(), leaf))
            })
    }

    /// Mines a few blocks on `leaf`. The devices seal each as usual if they can, and otherwise recover.
    fn seals_again(mut self, mut world: World, leaf: Block) -> bool {
        let mut block = leaf;
        (0..BLOCKS).any(|_| {
            block = self.tree.mine(block);
            world.attested = world.attested.with(block);
            let sealed = self.usual_seal(&world, block);
            match sealed {
                Some(seal) => self.show(&mut world, seal),
                None => self.recover(&mut world, block),
            }
            let is_done =
                |it: &Device| Some(it.last) == sealed && it.last.block == block && self.is_witness(it);
            let witnesses = world.devices.iter().filter(|it| self.is_witness(it)).count();
            if witnesses >= self.witnesses_needed()
                && world.devices.iter().all(|it| it.last == world.devices[0].last)
            {
                world.devices.iter_mut().for_each(|it| it.trust = Trust::Warm);
            }
            world.devices.iter().all(is_done)
        })
    }

    /// What a quorum would decide: a statement on which some are locked, or one for `block`.
    fn usual_seal(&self, world: &World, block: Block) -> Option<Seal> {
        let locks = world.devices.iter().filter_map(|it| it.lock);
        let next = |it: &Device| Seal { number: it.last.number + 1, block, is_seating: false, ..it.last };
        let mut statements = locks.chain(world.devices.iter().map(next));
        statements
            .find(|&seal| world.devices.iter().filter(|it| self.may_vote(it, seal)).count() >= self.quorum())
    }

    /// Each device gets the others' newest seals, and a seating if any holds one.
    fn catch_up(&self, world: &mut World) {
        let is_seated = world.devices.iter().any(|it| it.last.office > 0);
        let seating = world.seals.iter().copied().find(|it| it.is_seating && is_seated);
        let mut held = Vec::from_iter(world.devices.iter().map(|it| it.last));
        held.sort();
        seating.into_iter().chain(held).for_each(|seal| self.show(world, seal));
    }

    fn show(&self, world: &mut World, seal: Seal) {
        world.devices.iter_mut().for_each(|it| *it = self.learn(*it, seal).unwrap_or(*it));
    }

    fn recover(&self, world: &mut World, block: Block) {
        let bind = |&device: &Device| {
            let device = self.be_vouched_for(world, device, block).unwrap_or(device);
            self.take_floor(world, device, block).unwrap_or(device)
        };
        world.devices = world.devices.iter().map(bind).collect();
        let bound = || world.devices.iter().filter(|it| it.floor == Some(block));
        let signed = Vec::from_iter(bound().map(|it| self.recovery_seal(it, block)));
        let has_quorum = |seal: &&Seal| signed.iter().filter(|it| it == seal).count() >= self.quorum();
        if let Some(&seal) = signed.iter().find(has_quorum) {
            self.show(world, seal);
        }
    }
}
