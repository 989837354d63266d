//! A file's `traffic`: a few numbers in place of thousands of events, so that a scenario shows only what it is about.

use serde::Deserialize;

use super::Scale;
use super::load::vault_for;
use super::traffic::{HOUR, Traffic};
use crate::scenario::{BadScenario, Event, Scenario, Via};

/// Of events, and of coins.
const MOST: f64 = 1e6;

/// Steady, uneven traffic from the start of a run, and a vault that can pay for it.
#[derive(Clone, Copy, Debug, Deserialize)]
pub(crate) struct Background {
    until: u32,
    withdrawals_per_hour: u32,
    #[serde(default)]
    deposits_per_hour: u32,
    #[serde(default)]
    address_deposits_per_hour: u32,
    vault_outputs: u32,
    #[serde(default)]
    seed: u64,
}

impl Background {
    /// Adds the coins to `scenario`, and returns the events.
    pub(crate) fn draw(self, scenario: &mut Scenario) -> Result<Vec<Event>, BadScenario> {
        let span = 0.0..f64::from(self.until);
        let (withdrawals, deposits) =
            (f64::from(self.withdrawals_per_hour), f64::from(self.deposits_per_hour));
        let by_address = f64::from(self.address_deposits_per_hour);
        if (withdrawals + deposits + by_address) * span.end / HOUR > MOST
            || f64::from(self.vault_outputs) > MOST
        {
            return Err(BadScenario::at("traffic", format!("at most {MOST} events, and as many coins")));
        }
        let mut traffic = Traffic::new(self.seed, Scale::default().accounts);
        traffic.withdrawals(span.clone(), withdrawals);
        traffic.deposits(span.clone(), deposits);
        // Even no arrivals take a draw, which would change the coins of a file that has none.
        if by_address > 0.0 {
            traffic.deposits_via(Via::Address, span, by_address);
        }
        let drawn = Scenario { events: traffic.take_events(), ..scenario.clone() };
        scenario.vault_outputs.extend(vault_for(&drawn, self.vault_outputs as usize, &mut traffic));
        Ok(drawn.events)
    }
}
