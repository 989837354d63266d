//! Why a deposit is late, although nothing is wrong with the deposit itself.

use std::collections::BTreeMap;
use std::sync::Arc;

use api::{Delay, DelayCause, DepositState};
use bitcoin::OutPoint;
use books::coins::Address;
use custody::LateSweeps;
use primitives::{BasaltHeight, Epoch};

use super::View;
use super::delay::BLOCKS_OF_GRACE;

/// What holds deposits up, worked out once for all those of one answer.
pub(super) struct DepositDelays {
    of_seals: Option<Delay>,
    /// In an emergency, seals may have stopped while forwards and credits go on.
    of_credits: Option<Delay>,
    of_forwards: BTreeMap<Epoch, Delay>,
    late_sweeps: Arc<LateSweeps>,
    of_sweeps: BTreeMap<Address, Delay>,
    /// Whether this is a device that proposes no forward, for want of a fee estimate.
    lacks_estimate: bool,
}

impl View<'_> {
    /// Why some deposit is late, if one is. It is what that deposit's own entry says.
    pub(super) fn deposit_delay(&self) -> Option<Delay> {
        let delays = DepositDelays::new(self);
        let of_a_forward = || {
            let mut waits = self.custody.forward_waits(self.chain).into_iter();
            waits.find_map(|(set, confirmations)| delays.of(DepositState::Received, confirmations, Some(set)))
        };
        let of_a_credit = || {
            let saved = self.chain.last_sealed_credit().map_or(0, |it| it.number.saturating_add(1));
            delays.of_seals.clone().filter(|_| self.custody.basalt().credits() > saved)
        };
        let stalled = delays.of_forwards.values().next().cloned();
        let of_a_sweep = || delays.of_sweeps.values().next().cloned();
        stalled
            .or_else(of_a_forward)
            .or_else(|| self.unsaved_credits())
            .or_else(of_a_credit)
            .or_else(of_a_sweep)
    }
}

impl DepositDelays {
    pub(super) fn new(view: &View) -> Self {
        let late_sweeps = view.custody.late_sweeps();
        Self {
            of_sweeps: late_sweeps
                .addresses
                .iter()
                .map(|&it| (it, unswept(view.sweep_obstacle(it))))
                .collect(),
            late_sweeps,
            of_seals: view.missing_quorum().or_else(|| view.missing_seal()).or_else(|| view.missing_blocks()),
            of_credits: view.late_seal(),
            of_forwards: view.stalled_forwards().collect(),
            lacks_estimate: view.replica.is_device() && view.custody.basalt().market_rate().is_none(),
        }
    }

    /// For a deposit that has been in `state` for `confirmations` blocks. `set` must sign its forward, if it can have one.
    pub(super) fn of(&self, state: DepositState, confirmations: u32, set: Option<Epoch>) -> Option<Delay> {
        let own = match state {
            DepositState::Unconfirmed | DepositState::Received => {
                set.and_then(|set| self.of_forward(set, confirmations))
            }
            DepositState::Confirming => None,
            DepositState::Credited => self.of_credits.clone(),
            _ => return None,
        };
        self.of_seals.clone().or(own)
    }

    /// For a deposit that came to the vault in `output`, if its sweep is late.
    pub(super) fn of_sweep(&self, output: OutPoint) -> Option<Delay> {
        let address = self.late_sweeps.deposits.get(&output)?;
        Some(self.of_sweeps.get(address).cloned().unwrap_or_else(|| unswept(None)))
    }

    /// Any node can see that a forward is late, although only a device can see why.
    fn of_forward(&self, set: Epoch, confirmations: u32) -> Option<Delay> {
        let missed = confirmations.saturating_sub(1);
        let late = || {
            let (cause, why) = if self.lacks_estimate {
                (DelayCause::NoEstimate, "and this device proposes none without a fee estimate".into())
            } else {
                (DelayCause::AwaitingSignatures, format!("which the signers of {set} must make"))
            };
            Delay { cause, message: format!("{missed} Basalt blocks have come without its forward, {why}") }
        };
        self.of_forwards.get(&set).cloned().or_else(|| (missed >= BLOCKS_OF_GRACE).then(late))
    }
}

/// For a deposit from a coinbase that has its hundredth confirmation at `height`.
pub(super) fn immature(height: BasaltHeight) -> Delay {
    let message = format!("it comes from a coinbase, which nobody can spend until {height} is mined");
    Delay { cause: DelayCause::ImmatureCoinbase, message }
}

fn unswept(obstacle: Option<Delay>) -> Delay {
    let Delay { cause, message } = obstacle.unwrap_or_else(|| Delay {
        cause: DelayCause::AwaitingCoins,
        message: "that address's signers may be offline, or Basalt may be leaving their sweep out".into(),
    });
    Delay { cause, message: format!("the sweep of a deposit from an old address is late; {message}") }
}
