//! A day in the life of the network, as a file describes it. The format is in `docs/scenarios.md`.

mod error;
mod funding;
pub mod generate;
mod parse;
mod pools;
mod recipient;
#[cfg(test)]
mod tests;
mod types;
mod validate;
mod who;

pub use error::BadScenario;
pub(crate) use funding::LONE_FORWARD;
pub use funding::{Funding, LEAST_MAX_FEE};
pub use parse::Parsed;
pub use recipient::{Kind, Recipient};
pub use types::{
    AccountId, Action, BLOCK_SECONDS, ChainTime, DEFAULT_EMERGENCY_DELAY_BLOCKS, DEFAULT_EPOCH_BLOCKS, Event,
    FederationSize, FeeMarket, Ledger, Limit, Machines, OPENING_MARKET_RATE, Order, Regions, Scenario, Via,
};
pub use who::Who;
