//! What a check concludes.

use serde::Serialize;

use crate::Records;

/// A report names the first few breaches of a promise, and counts the rest.
const MAX_BREACHES_SHOWN: usize = 10;

/// What a run shows of one promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Promise {
    /// Its name.
    pub name: &'static str,
    /// Whether it held.
    pub verdict: Verdict,
    /// What was looked at.
    pub evidence: String,
    /// How many times it was broken.
    pub breach_count: usize,
    /// The first few of them.
    pub breaches: Vec<String>,
}

/// Whether one promise was kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, derive_more::Display)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// Nothing speaks against it.
    #[display("held")]
    Held,
    /// Something went wrong that no waiting can repair.
    #[display("broken")]
    Broken,
    /// Nothing went wrong, but the run ended before the promise was kept.
    #[display("unfinished")]
    Unfinished,
}

impl Promise {
    pub(crate) fn new(name: &'static str, evidence: String, mut breaches: Vec<String>) -> Self {
        let breach_count = breaches.len();
        breaches.truncate(MAX_BREACHES_SHOWN);
        let verdict = if breach_count == 0 { Verdict::Held } else { Verdict::Broken };
        Self { name, verdict, evidence, breach_count, breaches }
    }

    /// Work that is left over breaks the promise if the nodes said that there was none.
    pub(crate) fn with_leftover(mut self, leftover: Option<String>, records: &Records) -> Self {
        let Some(leftover) = leftover else { return self };
        if records.unfinished.is_none() {
            (self.verdict, self.breach_count) = (Verdict::Broken, self.breach_count + 1);
            self.breaches.push(leftover);
        } else if self.verdict == Verdict::Held {
            (self.verdict, self.evidence) = (Verdict::Unfinished, format!("{}; {leftover}", self.evidence));
        }
        self
    }
}
