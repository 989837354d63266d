//! A network's past on disk, from which a cluster can go on.

use std::fs;
use std::path::{Path, PathBuf};

use basalt::server::Archive;
use bitcoin::TxOut;
use chain::Genesis;
use disk::DataDir;

use super::managed::GENESIS_FILE;
use super::service::{DATA_DIR, Service, copy_dir};

/// A directory with a genesis file, one node's data and Basalt's. A cluster changes none of them.
#[derive(Clone, Copy)]
pub(crate) struct Past<'a>(pub(crate) &'a Path);

impl Past<'_> {
    pub(crate) fn genesis_file(self) -> PathBuf {
        self.0.join(GENESIS_FILE)
    }

    pub(crate) fn node_dir(self) -> PathBuf {
        self.0.join("node")
    }

    /// A node's data before the first block, if that is not empty.
    pub(crate) fn aged_dir(self) -> PathBuf {
        self.0.join("aged")
    }

    pub(crate) fn basalt_dir(self) -> PathBuf {
        self.0.join("basalt")
    }

    pub(super) fn genesis(self) -> anyhow::Result<Genesis> {
        Ok(serde_json::from_slice(&fs::read(self.genesis_file())?)?)
    }

    /// Returns the outputs of Basalt's block 0, which another build may have drawn otherwise than this one.
    pub(super) fn give_to_basalt(self, basalt: &Service) -> anyhow::Result<Vec<TxOut>> {
        copy_dir(&self.basalt_dir(), &basalt.dir.join(DATA_DIR))?;
        Ok(Archive::genesis_outputs(&basalt.dir.join(DATA_DIR))?)
    }

    /// The node's data in this build's format. What the first release wrote is converted once, in a copy.
    pub(crate) fn current_node_dir(self) -> anyhow::Result<PathBuf> {
        let [draft, converted] = ["node.converting", "node.converted"].map(|name| self.0.join(name));
        if !self.node_dir().join("store/tree.redb").try_exists()? {
            return Ok(self.node_dir());
        }
        if !converted.try_exists()? {
            _ = fs::remove_dir_all(&draft);
            copy_dir(&self.node_dir(), &draft)?;
            DataDir::lock(&draft)?.open(self.genesis()?.hash())?;
            fs::rename(draft, &converted)?;
        }
        Ok(converted)
    }

    /// The nodes share the segments, since a copy of a year for each would fill the disk.
    pub(super) fn give_to_node(self, node: &Service) -> anyhow::Result<()> {
        Ok(disk::share(&self.current_node_dir()?, &node.dir.join(DATA_DIR))?)
    }
}
