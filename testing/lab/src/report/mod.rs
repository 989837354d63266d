//! The verdict and the figures of a run, for programs and for people.

mod costs;
mod deposits;
mod figures;
mod files;
mod html;
mod lateness;
mod network;
mod plot;
mod recycles;
mod reserve;
mod roles;
mod stats;
mod summary;
mod upkeep;

pub use costs::{RecycleCpu, Term};
pub use deposits::AddressDeposits;
pub use figures::{Figures, Waits};
pub(crate) use files::{committee_line, write};
pub use lateness::Lateness;
pub use network::NetworkFigures;
pub use recycles::Recycle;
pub use reserve::Reserve;
pub use roles::RoleUsage;
pub use stats::Percentiles;
pub use summary::{Extent, Report};
pub use upkeep::Upkeep;
