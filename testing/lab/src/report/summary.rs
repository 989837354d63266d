//! The contents of `report.json`.

use serde::Serialize;

use super::Figures;
use crate::evidence::{Analysis, Evidence, WithdrawalOutcome};
use crate::options::Options;
use crate::scenario::Scenario;
use oracle::{Promise, Verdict};
use primitives::Millis;

/// The contents of `report.json`.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The scenario's name.
    pub name: String,
    /// Whether the run finished with every promise held.
    pub passed: bool,
    /// Why it did not finish, if it did not.
    pub unfinished: Option<String>,
    /// The verdict on each.
    pub promises: Vec<Promise>,
    /// What went wrong that breaks no promise, such as a process that ended by itself.
    pub warnings: Vec<String>,
    /// How large the run was.
    pub run: Extent,
    /// How fast and how cheaply it paid.
    pub figures: Figures,
}

/// How large a run was.
#[derive(Clone, Debug, Serialize)]
pub struct Extent {
    /// Devices.
    pub devices: usize,
    /// Producer processes.
    pub nodes: usize,
    /// Producer keys.
    pub keys: usize,
    /// The vault's coins at the start.
    pub vault_outputs: usize,
    /// The scenario's events.
    pub events: usize,
    /// Seconds of chain time in a real second.
    pub speed: u32,
    /// The seed.
    pub seed: u64,
    /// When chain time began.
    pub start_ms: Millis,
    /// When the run ended.
    pub end_ms: Millis,
    /// The height of Larkspur's final chain.
    pub larkspur_height: usize,
    /// The height of Basalt's.
    pub basalt_height: usize,
}

impl Report {
    pub(crate) fn new(
        scenario: &Scenario,
        options: &Options,
        evidence: &Evidence,
        analysis: &Analysis,
    ) -> Self {
        let promises = oracle::promises::all(&analysis.audit, &evidence.records);
        let is_measured = |outcome: &WithdrawalOutcome| {
            let event = scenario.events.get(outcome.event);
            options.measured.as_ref().is_none_or(|span| event.is_some_and(|event| span.contains(&event.at)))
        };
        let early = analysis
            .outcomes
            .iter()
            .filter(|outcome| outcome.signing_wait_ms().is_some_and(|wait| wait < 0))
            .count();
        let early =
            (early > 0).then(|| format!("{early} payments were accepted before they were seen at depth 12"));
        let unfinished = evidence.records.unfinished.clone().or(analysis.gap.clone());
        Self {
            name: scenario.name.clone(),
            passed: unfinished.is_none() && promises.iter().all(|promise| promise.verdict == Verdict::Held),
            unfinished,
            promises,
            warnings: evidence.notes.warnings.iter().cloned().chain(early).collect(),
            run: Extent {
                devices: scenario.federation.n,
                nodes: options.nodes,
                keys: scenario.producers.len(),
                vault_outputs: scenario.vault_outputs.len(),
                events: scenario.events.len(),
                speed: options.speed,
                seed: options.seed,
                start_ms: evidence.records.genesis.start_ms,
                end_ms: evidence.ended,
                larkspur_height: evidence.records.larkspur.len(),
                basalt_height: evidence.records.basalt.len().saturating_sub(1),
            },
            figures: Figures::of(scenario, evidence, analysis, options.nodes, is_measured),
        }
    }

    /// The verdict on the whole run, in a sentence.
    pub fn headline(&self) -> String {
        let broken = self.promises.iter().filter(|promise| promise.verdict == Verdict::Broken).count();
        match (&self.unfinished, broken) {
            (_, 1..) => format!("{broken} of {} checks failed.", self.promises.len()),
            (Some(reason), 0) => format!(
                "Nothing was paid wrongly, but the run did not finish: {}.",
                reason.trim_end_matches('.')
            ),
            (None, 0) => "Every promise held.".into(),
        }
    }
}
