//! The error for a file that is not a scenario.

/// Why a file is not a scenario.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{place}: {problem}")]
pub struct BadScenario {
    /// The path to the value at fault, such as `events[12].sats`.
    pub place: String,
    /// What is wrong with it.
    pub problem: String,
}

impl BadScenario {
    pub(crate) fn at(place: impl ToString, problem: impl ToString) -> Self {
        Self { place: place.to_string(), problem: problem.to_string() }
    }
}
