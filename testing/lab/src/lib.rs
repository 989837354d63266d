//! The laboratory: whole networks of real processes, on one machine or [spread](cluster::Layout) over several.
//!
//! A [`Scenario`] comes from a file or from [`generate`]. [`run`](run::run) starts a [`Cluster`] for it, plays its
//! events against the public API, gathers the [evidence](evidence::Evidence), has the [`oracle`] check the promises against the
//! two chains and writes the [report]. A test that wants to steer by hand uses a [`Cluster`] directly.

pub mod cluster;
pub mod evidence;
pub mod generate;
pub mod report;
pub mod run;
pub mod scenario;

pub use cluster::Cluster;
pub use scenario::Scenario;

/// Unix time. Every process of a cluster reads this same clock.
fn now() -> chain::Millis {
    std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().into()
}
