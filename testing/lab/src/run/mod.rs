//! One run of a scenario, from an empty directory to a report.

mod clock;
mod early_end;
mod ending;
mod final_state;
mod gather;
mod player;
mod progress;
mod runner;
mod session;
mod spread;
mod tasks;

pub use progress::{Phase, Progress};
pub use runner::{Outcome, run};
pub use session::Session;
pub use spread::{host, playable_apart};

pub use crate::options::Options;
