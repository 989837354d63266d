//! The work that does not depend on the chains' state, done an epoch ahead on other threads: drawing the lottery, signing and
//! checking requests, and deriving the address of whoever will win the election.

use anyhow::Context;
use chain::{BURIED_DEPTH, CheckedRequest, Genesis, Hashrate, Lottery, RigId, Ticket};
use primitives::{BasaltHeight, Epoch, Height, Slot};
use rayon::prelude::*;
use vault::SignerSet;

use super::traffic::Users;

/// One block to be.
pub(super) struct PlannedBlock {
    pub(super) ticket: Ticket,
    pub(super) requests: Vec<CheckedRequest>,
}

pub(super) struct Planner<'a> {
    genesis: &'a Genesis,
    users: &'a Users,
    lottery: Lottery,
    /// Of the last block that was planned.
    slot: Slot,
}

/// Basalt's height in a slot. In a history its blocks come at even intervals.
pub(super) fn basalt_height_at(genesis: &Genesis, slot: Slot) -> u32 {
    (slot.0 / genesis.params.basalt_block_seconds) as u32
}

impl<'a> Planner<'a> {
    pub(super) fn new(genesis: &'a Genesis, users: &'a Users) -> Self {
        Self { genesis, users, lottery: Lottery::new(genesis), slot: Slot::ZERO }
    }

    /// The blocks that elect `epoch`. Call it for each epoch in turn.
    pub(super) fn election_of(&mut self, epoch: Epoch) -> anyhow::Result<Vec<PlannedBlock>> {
        let (params, network) = (&self.genesis.params, self.lottery.network());
        let tickets = self.draw(params.epoch_blocks as usize);
        let before = Height(params.closing_height(epoch).0 - params.epoch_blocks);
        let plan = |(place, &ticket): (usize, &Ticket)| {
            let numbers = self.users.withdrawals_at(before.plus(1 + place as u64));
            let requests = numbers.map(|number| self.users.withdrawal(network, number).check(network));
            Ok(PlannedBlock { ticket, requests: requests.collect::<Result<_, _>>()? })
        };
        // `derived` keeps its result. If this forecast were wrong, the history would only take longer to write.
        let winners = self.forecast(epoch, &tickets)?;
        rayon::join(
            || vault::testing::derived(&winners),
            || tickets.par_iter().enumerate().map(plan).collect(),
        )
        .1
    }

    /// The next winning tickets, at most one in a slot, so that there are no forks.
    fn draw(&mut self, count: usize) -> Vec<Ticket> {
        let rigs = 0..self.genesis.advertised.len() as u32;
        let slots_at_once = self.genesis.params.block_seconds * (count as u64).div_ceil(8);
        let (mut tickets, mut drawn) = (Vec::new(), self.slot);
        while tickets.len() < count {
            let winner = |slot| {
                let mut tickets = rigs.clone().map(|rig| Ticket { slot: Slot(slot), rig: RigId(rig) });
                tickets.find(|&ticket| self.lottery.wins(ticket, Hashrate::MAX))
            };
            tickets.par_extend((drawn.0 + 1..=drawn.0 + slots_at_once).into_par_iter().filter_map(winner));
            drawn = drawn.plus(slots_at_once);
        }
        tickets.truncate(count);
        self.slot = tickets.last().map_or(self.slot, |ticket| ticket.slot);
        tickets
    }

    fn forecast(&self, epoch: Epoch, tickets: &[Ticket]) -> anyhow::Result<SignerSet> {
        let Genesis { params, advertised, federation, .. } = self.genesis;
        let members = oracle::elect(tickets.iter().map(|ticket| advertised[ticket.rig.0 as usize]), params);
        let buried = basalt_height_at(self.genesis, self.slot).saturating_sub(BURIED_DEPTH - 1);
        let deadline = BasaltHeight(buried).plus(params.emergency_delay_blocks);
        SignerSet::new(epoch, federation.clone(), members, deadline).context("forecasting an election")
    }
}
