//! Building a [`payout`] or a [`sweep`] from a few terms. Every signer builds the same transaction, and none is ever sent.

pub mod budget;
mod consolidation;
pub mod delay;
pub mod deposit;
pub mod fee_outputs;
pub mod forward;
pub mod funding;
pub mod joint;
pub mod late_deposits;
pub mod load;
pub mod payout;
pub mod prices;
pub mod proposal;
pub mod refusal;
pub mod settings;
mod sizes;
pub mod spend;
pub mod sweep;
pub mod top_ups;
