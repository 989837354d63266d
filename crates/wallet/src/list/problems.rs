//! What is wrong with a list, by line, so that its owner can correct all of it at once.

use crate::output::advise;

/// After so many problems, the file is likely the wrong one.
const ENOUGH: usize = 20;

#[derive(Default)]
pub(super) struct Problems(Vec<(u64, String)>);

impl Problems {
    /// Line 0 stands for a payment that comes from no line.
    pub(super) fn add(&mut self, line: u64, why: impl ToString) {
        self.0.push((line, why.to_string()));
    }

    /// Whether to name further lines on suspicion, if it would take a call for each to be sure.
    pub(super) fn are_enough(&self) -> bool {
        self.0.len() >= ENOUGH
    }

    pub(super) fn into_result(mut self) -> Result<(), api::Error> {
        if self.0.is_empty() {
            return Ok(());
        }
        self.0.sort();
        let describe = |(line, why): &(u64, String)| {
            if *line == 0 { why.clone() } else { format!("line {line}: {why}") }
        };
        let lines = Vec::from_iter(self.0.iter().map(describe));
        Err(advise(lines.join(".\n"), "This run has paid nothing. Correct that, and run it again."))
    }
}
