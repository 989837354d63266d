//! Scenarios drawn from a seed: the runs that the project is measured by.

mod background;
mod hard;
mod load;
mod presets;
mod random_faults;
mod scale;
mod spam;
mod stress;
mod traffic;

pub(crate) use background::Background;
pub use presets::{Generated, Preset, generate};
pub use scale::Scale;
