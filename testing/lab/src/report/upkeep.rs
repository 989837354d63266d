//! What was done to keep a network going: restarts, new nodes, repeated deposits, operators' words and new rules.

use serde::Serialize;

use crate::cluster::NodeId;
use crate::evidence::{Analysis, Evidence, Recovery};
use crate::scenario::Scenario;

/// The figures on that.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Upkeep {
    /// One for each restart.
    #[serde(rename = "comebacks")]
    pub recoveries: Vec<Recovery>,
    /// For each follower, the real seconds from its `join` until it was ready, if it ever was.
    pub joins: Vec<Option<f64>>,
    /// How many payments Basalt dropped, so that their depositors paid again.
    pub dropped_deposits: usize,
    /// How often an operator confirmed a disk or overrode.
    pub operator_actions: usize,
    /// The version of the rules that is in force on the final chain.
    pub rules: u32,
}

impl Upkeep {
    pub(super) fn of(scenario: &Scenario, evidence: &Evidence, analysis: &Analysis) -> Self {
        Self {
            recoveries: Vec::from_iter(
                evidence.recoveries.iter().filter(|it| !matches!(it.node, NodeId::Follower(_))).copied(),
            ),
            joins: (0..scenario.joins()).map(|number| seconds_to_join(evidence, number)).collect(),
            dropped_deposits: evidence.notes.dropped_deposits,
            operator_actions: evidence.notes.operator_actions,
            rules: analysis.audit.rules.values().copied().max().unwrap_or_default(),
        }
    }
}

fn seconds_to_join(evidence: &Evidence, follower: usize) -> Option<f64> {
    let start = evidence.recoveries.iter().find(|it| it.node == NodeId::Follower(follower))?;
    Some(start.ready_ms as f64 / 1000.0)
}
