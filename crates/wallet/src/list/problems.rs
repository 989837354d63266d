//! What is wrong with a list, by line, so that its owner can correct all of it at once.

use crate::output::advise;

/// After so many problems, the file is likely the wrong one.
const ENOUGH: usize = 20;

#[derive(Default)]
pub(super) struct Problems {
    lines: Vec<(u64, String)>,
    /// A remedy that is too long to repeat on every line.
    advice: Option<&'static str>,
}

impl Problems {
    /// Line 0 stands for a payment that comes from no line.
    pub(super) fn add(&mut self, line: u64, why: impl ToString) {
        self.lines.push((line, why.to_string()));
    }

    pub(super) fn add_with(&mut self, line: u64, why: impl ToString, advice: &'static str) {
        self.add(line, why);
        self.advice = Some(advice);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    /// Whether to name further lines on suspicion, if it would take a call for each to be sure.
    pub(super) fn are_enough(&self) -> bool {
        self.lines.len() >= ENOUGH
    }

    pub(super) fn into_result(mut self) -> Result<(), api::Error> {
        if self.is_empty() {
            return Ok(());
        }
        self.lines.sort();
        let describe = |(line, why): &(u64, String)| {
            if *line == 0 { why.clone() } else { format!("line {line}: {why}") }
        };
        let lines = Vec::from_iter(self.lines.iter().map(describe));
        let advice = self.advice.unwrap_or("Correct that, and run it again.");
        Err(advise(lines.join(".\n"), format!("This run has signed nothing. {advice}")))
    }
}
