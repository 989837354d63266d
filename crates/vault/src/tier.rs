//! Normal or emergency: the choice of thresholds, which both layers share.

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use serde::{Deserialize, Serialize};

/// Which of its two sets of thresholds a signer set must meet. Each needs both layers.
#[derive(
    Clone,
    Copy,
    Debug,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Tier {
    /// At any time: the federation's threshold, and more than half the weight.
    #[display("normal")]
    Normal,
    /// After the deadline: the federation's emergency threshold, and more than a third of the weight.
    #[display("emergency")]
    Emergency,
}
