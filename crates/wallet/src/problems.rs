//! What is wrong with a list, by line, so that its owner can correct all of it at once.

use std::collections::BTreeSet;

use crate::output::advise;

/// After so many problems, the file is likely the wrong one.
const ENOUGH: usize = 20;

#[derive(Default)]
pub(crate) struct Problems {
    lines: Vec<(u64, String)>,
    /// The remedies that are too long to repeat on every line.
    advice: Vec<&'static str>,
    /// That of a single payment, which keeps its code and its advice.
    refusal: Option<api::Error>,
}

impl Problems {
    /// Line 0 stands for a payment that comes from no line.
    pub(crate) fn add(&mut self, line: u64, why: impl ToString) {
        self.lines.push((line, why.to_string()));
    }

    pub(crate) fn add_with(&mut self, line: u64, why: impl ToString, advice: &'static str) {
        self.add(line, why);
        if !self.advice.contains(&advice) {
            self.advice.push(advice);
        }
    }

    pub(crate) fn refuse(&mut self, line: u64, refusal: api::Error) {
        let remedy = refusal.what_to_do.trim_start_matches("Nothing was signed. ").trim_end_matches('.');
        self.add(line, format!("{}. {remedy}", refusal.message));
        self.refusal = Some(refusal).filter(|_| line == 0);
    }

    /// The lines that have a problem.
    pub(crate) fn lines(&self) -> BTreeSet<u64> {
        self.lines.iter().map(|it| it.0).collect()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    /// Whether to name further lines on suspicion, if it would take a call for each to be sure.
    pub(crate) fn are_enough(&self) -> bool {
        self.lines.len() >= ENOUGH
    }

    pub(crate) fn into_result(mut self) -> Result<(), api::Error> {
        if self.is_empty() {
            return Ok(());
        }
        if let Some(refusal) = self.refusal.filter(|_| self.lines.len() == 1) {
            return Err(refusal);
        }
        self.lines.sort();
        let describe = |(line, why): &(u64, String)| {
            if *line == 0 { why.clone() } else { format!("line {line}: {why}") }
        };
        let lines = Vec::from_iter(self.lines.iter().map(describe));
        let advice = if self.advice.is_empty() {
            "Correct that, and run it again.".into()
        } else {
            self.advice.join(" ")
        };
        Err(advise(lines.join(".\n"), format!("This run has signed nothing. {advice}")))
    }
}
