//! A network's past on disk, from which a cluster can go on.

use std::path::{Path, PathBuf};
use std::{fs, io};

use chain::Genesis;

use super::managed::GENESIS_FILE;
use super::service::{DATA_DIR, Service, copy_dir};

/// A directory with a genesis file, one node's data and Basalt's. A cluster only reads it.
#[derive(Clone, Copy)]
pub(crate) struct Past<'a>(pub(crate) &'a Path);

impl Past<'_> {
    pub(crate) fn genesis_file(self) -> PathBuf {
        self.0.join(GENESIS_FILE)
    }

    pub(crate) fn node_dir(self) -> PathBuf {
        self.0.join("node")
    }

    pub(crate) fn basalt_dir(self) -> PathBuf {
        self.0.join("basalt")
    }

    pub(super) fn genesis(self) -> anyhow::Result<Genesis> {
        Ok(serde_json::from_slice(&fs::read(self.genesis_file())?)?)
    }

    pub(super) fn give_to_basalt(self, basalt: &Service) -> io::Result<()> {
        copy_dir(&self.basalt_dir(), &basalt.dir.join(DATA_DIR))
    }

    /// The nodes share the segments, since a copy of a year for each would fill the disk.
    pub(super) fn give_to_node(self, node: &Service) -> io::Result<()> {
        node::disk::share(&self.node_dir(), &node.dir.join(DATA_DIR))
    }
}
