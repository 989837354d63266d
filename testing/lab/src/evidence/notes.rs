//! What the lab notes down while a run goes on.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use oracle::AddressDeposit;
use primitives::{Height, Millis};
use serde::Serialize;

/// What the report says of a run besides what the chains show.
#[derive(Clone, Debug, Default)]
pub struct Notes {
    /// Each fault, and what came of it.
    pub faults: Vec<(Millis, String)>,
    /// What went wrong that is no broken promise.
    pub warnings: Vec<String>,
    /// Answers of nodes that were seen to be wrong during the run.
    pub wrong_answers: Vec<String>,
    /// The output that each event last paid to the vault or to a deposit address.
    pub deposits: BTreeMap<usize, OutPoint>,
    /// Those of them that paid a deposit address.
    pub address_deposits: BTreeMap<OutPoint, AddressDeposit>,
    /// Those of them that their clients announced.
    pub announced: BTreeSet<OutPoint>,
    /// How many payments Basalt dropped, so that their depositors paid again.
    pub dropped_deposits: usize,
    /// When a node was first seen with each new sealed height.
    pub sealed: BTreeMap<Height, Millis>,
    /// The round that decided each seal that was read, by the height of its block.
    pub seal_rounds: BTreeMap<Height, u32>,
    /// How often an operator confirmed a disk or overrode.
    pub operator_actions: usize,
    /// How the nodes held up.
    pub service: Availability,
}

/// How the nodes held up under their load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Availability {
    /// How many times a request was answered `busy`.
    pub busy_answers: u64,
    /// How many times a node was asked for its status. Every node is asked in turn, about once a second.
    pub polls: u64,
    /// How many of those it answered in time, and was ready.
    pub ready_polls: u64,
    /// The number of the last seal.
    pub seals: u64,
    /// The most blocks by which a ready node's seal was behind its tip. It is 11 just after a prompt seal.
    pub max_seal_lag_blocks: u64,
}
