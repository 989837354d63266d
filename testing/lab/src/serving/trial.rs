//! What to measure, and with what.

use std::path::PathBuf;
use std::time::Duration;

use crate::cluster::{Derivation, NodeBinary};

/// Each figure's name and value.
pub type Figures = Vec<(String, f64)>;

/// One measurement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    /// Fresh reads at a follower, also while the device that it asks hangs or dies.
    Reads,
    /// A follower's event streams for single accounts.
    Streams,
    /// Signed requests at a follower, one in each call.
    Submissions,
    /// The same in full batches.
    Batches,
    /// One account's 6,000 withdrawals, and the wait of other accounts meanwhile.
    Payroll,
    /// The signing wait, with and without a flood of readers at the leading device.
    Seals,
    /// What nodes spend when idle, with an eager reader at each, and with full mempools.
    Network,
    /// An exchange's addresses for all its customers, under a paid watch.
    Customers,
    /// A burst of its customers' deposits, through two wipes of its node.
    Burst,
    /// How quickly such a burst is credited, and what readers and withdrawals meet meanwhile.
    Inflow,
}

impl Part {
    /// A part that has to wait for many blocks runs faster than real time.
    pub(super) fn speed(self) -> u32 {
        match self {
            Self::Reads | Self::Submissions | Self::Batches | Self::Network => 1,
            Self::Payroll => 10,
            Self::Streams | Self::Seals | Self::Customers => 25,
            Self::Burst => 50,
            Self::Inflow => 100,
        }
    }

    pub(super) fn nodes(self) -> usize {
        if self == Self::Network { 24 } else { 6 }
    }
}

/// The settings of all parts.
#[derive(Clone, Debug)]
pub struct Trial {
    /// The `larkspur` binary.
    pub binary: PathBuf,
    /// Another program, for the nodes alone.
    pub node_binary: Option<NodeBinary>,
    /// The `larkspur` of the last release, if the devices and the producers are to run that, under its rules.
    pub release_binary: Option<PathBuf>,
    /// Where the processes keep their files.
    pub dir: PathBuf,
    /// A [written history](crate::history::write) to go on from. It fixes the speed and the accounts.
    pub history: Option<PathBuf>,
    /// In place of each part's own speed.
    pub speed: Option<u32>,
    /// In place of each part's own number of producer processes.
    pub nodes: Option<usize>,
    /// The cores of the node that is measured. If there are none, it shares the caller's.
    pub cores: Vec<usize>,
    /// How many clients read at once.
    pub connections: usize,
    /// How many accounts open a stream.
    pub streams: usize,
    /// How many customers an exchange has.
    pub customers: u32,
    /// How many deposits they make at once.
    pub deposits: u32,
    /// How long each rate is measured.
    pub duration: Duration,
    /// How the nodes derive addresses.
    pub derivation: Derivation,
}
