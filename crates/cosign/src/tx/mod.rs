//! Building a [`payout`] or a [`sweep`] from a few terms. Every signer builds the same transaction, and none is ever sent.

pub(crate) mod budget;
pub(crate) mod delay;
pub(crate) mod deposit;
pub(crate) mod fee_outputs;
pub(crate) mod forward;
pub(crate) mod joint;
pub(crate) mod payout;
pub(crate) mod prices;
pub(crate) mod refusal;
pub(crate) mod settings;
pub(crate) mod spend;
pub(crate) mod sweep;
pub(crate) mod top_ups;
