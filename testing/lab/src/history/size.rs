//! How long a history is, and the network that lives it.

use std::fs;
use std::path::Path;

use anyhow::Context;
use primitives::Sats;
use serde::{Deserialize, Serialize};

use crate::cluster::Keyring;
use crate::scenario::Scenario;
use crate::scenario::generate::{Preset, Scale, generate};

const FILE: &str = "size.json";

/// Twenty pools and a few small producers. Each costs a hash for every second of the history.
const PRODUCER_KEYS: usize = 32;
/// The vault opens with as many UTXOs as a day's deposits make, so that the first recycle is like the last.
const COINS: usize = 144;
const COIN: Sats = Sats(20_000_000_000);

/// How long a history is, and how much happens in each of its blocks.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Size {
    /// The history ends with the block that closes this many elections.
    pub epochs: u32,
    /// Larkspur blocks in an epoch.
    pub epoch_blocks: u32,
    /// The accounts, which take turns to withdraw and to deposit.
    pub accounts: u64,
    /// Whether a day has 100,000 withdrawals with references and 20,000 deposits by address. Otherwise it has 15,000 with nonces and 5,500 by memo.
    #[serde(default)]
    pub busy: bool,
    /// Whether the network is under the last release's rules, so that its nodes can go on from the history too.
    #[serde(default)]
    pub released_rules: bool,
    /// The state begins with the references and the accounts of so many busy days, which no block has made.
    #[serde(default)]
    pub aged_days: u32,
    /// Whether the node's store is pruned as the history is written.
    #[serde(default)]
    pub prune: bool,
}

impl Size {
    pub(crate) const KEYRING: Keyring = Keyring { seed: 1 };
    /// Of the cluster that goes on from the history. Genesis fixes it.
    pub(crate) const SPEED: u32 = 100;

    pub(crate) fn blocks(self) -> u64 {
        u64::from(self.epochs) * u64::from(self.epoch_blocks)
    }

    /// The network, without events.
    pub(crate) fn scenario(self) -> Scenario {
        let scale = Scale { keys: PRODUCER_KEYS, epoch_blocks: self.epoch_blocks, ..Scale::default() };
        let quiet = generate(Preset::Quiet, scale, Self::KEYRING.seed).scenario;
        let (vault_outputs, from_release) = (vec![COIN; COINS], self.released_rules);
        Scenario { name: "history".into(), vault_outputs, events: Vec::new(), from_release, ..quiet }
    }

    /// Marks the history in `dir` as complete.
    pub(super) fn save(self, dir: &Path) -> anyhow::Result<()> {
        Ok(fs::write(dir.join(FILE), serde_json::to_vec(&self)?)?)
    }

    pub(crate) fn load(dir: &Path) -> anyhow::Result<Self> {
        let bytes = fs::read(dir.join(FILE));
        Ok(serde_json::from_slice(&bytes.with_context(|| format!("{} holds no history", dir.display()))?)?)
    }
}
