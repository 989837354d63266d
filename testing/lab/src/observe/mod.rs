//! Watching a running cluster through its public API, and writing down what it says.

pub(crate) mod front;
pub(crate) mod history;
pub(crate) mod leader;
pub(crate) mod metrics;
pub(crate) mod network;
pub(crate) mod recovery;
pub(crate) mod usage;
pub(crate) mod watcher;
