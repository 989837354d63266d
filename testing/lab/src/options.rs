//! The settings of a run.

use std::net::SocketAddr;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::Context;

use crate::cluster;
use crate::scenario::{BLOCK_SECONDS, ChainTime, Scenario};

/// How to run a scenario.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `larkspur` binary.
    pub binary: PathBuf,
    /// Another program, for the nodes alone.
    pub node_binary: Option<cluster::NodeBinary>,
    /// The last release's `larkspur`, for a scenario that starts from it.
    pub release_binary: Option<PathBuf>,
    /// Where the results go. The processes' settings and logs go in `cluster` inside it.
    pub out: PathBuf,
    /// How many producer processes share the producer keys.
    pub nodes: usize,
    /// Seconds of chain time in a real second.
    pub speed: u32,
    /// Seeds whatever the lab draws. Real processes never run the same way twice.
    pub seed: u64,
    /// Where the first device should serve its API, if that port is free.
    pub api_address: Option<SocketAddr>,
    /// How the nodes derive addresses.
    pub derivation: cluster::Derivation,
    /// The figures on withdrawals are for those in this span. The promises are checked for all.
    pub measured: Option<Range<ChainTime>>,
}

impl Options {
    pub(crate) fn save(&self, scenario: &Scenario) -> anyhow::Result<()> {
        let file = std::fs::File::create(self.out.join("scenario.json")).map(std::io::BufWriter::new);
        file.and_then(|file| scenario.write(file)).context("writing scenario.json")
    }

    /// Leaves out the withdrawals that may not have reached depth 12 by `end`, from when both chains were hurried.
    pub(crate) fn stop_measuring(&mut self, end: ChainTime) {
        let end = ChainTime(end.0 - ((chain::SAVED_DEPTH + 1) * BLOCK_SECONDS) as f64);
        self.measured = Some(self.measured.take().unwrap_or_default().start..end);
    }

    pub(crate) fn for_cluster(&self, dir: PathBuf) -> cluster::Options {
        let &Self { nodes, speed, seed, api_address, derivation, .. } = self;
        let (binary, node_binary) = (self.binary.clone(), self.node_binary.clone());
        let release_binary = self.release_binary.clone();
        cluster::Options {
            binary,
            node_binary,
            release_binary,
            dir,
            nodes,
            speed,
            seed,
            api_address,
            derivation,
        }
    }
}
