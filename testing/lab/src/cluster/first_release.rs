//! Founding a network as release 0.1.0 did, so that this lab's clients can measure that release's nodes.

use std::fs;
use std::process::Command;

use anyhow::Context;
use chain::Genesis;

use super::managed::ManagedNode;
use super::{NodeBinary, Options};

/// Changes nothing unless the nodes run that release. Later builds name their commit too.
pub(super) fn adapt(
    options: &Options,
    genesis: &mut Genesis,
    nodes: &mut [ManagedNode],
) -> anyhow::Result<()> {
    let Some(NodeBinary::Larkspur(binary) | NodeBinary::Daemon(binary)) = &options.node_binary else {
        return Ok(());
    };
    let version = Command::new(binary).arg("--version").output();
    if !version.with_context(|| format!("running {}", binary.display()))?.stdout.ends_with(b" 0.1.0\n") {
        return Ok(());
    }
    genesis.version = chain::OLDEST_CHAIN_VERSION;
    for node in nodes.iter_mut().filter(|node| node.service.is_here()) {
        fs::write(node.service.dir.join("signing.key.founding"), "")?;
        node.change(|config| config.faults.machine_memory = None)?;
    }
    Ok(())
}
