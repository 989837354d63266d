//! The key that signs the simulated Basalt's blocks. Only whoever runs that Basalt has its secret half.

use std::path::{Path, PathBuf};

use basalt::server::Config;
use primitives::{Bech32Key, Key, SecretKey};
use serde::Deserialize;

/// The `[basalt]` part of a plan.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct PlannedBasalt {
    block_key: Option<Bech32Key>,
    /// Leaves the blocks unsigned unless there is a `block_key`, so that a test can mine its own. It is off because whoever answers for the
    /// signers' Basalt servers could then make up deposits. See journal/checking-headers.md.
    #[serde(default)]
    pub(super) test_network: bool,
}

pub(super) enum BlockKey {
    /// It was just made, and belongs in this file.
    New(SecretKey, PathBuf),
    Own(SecretKey),
    /// Another party runs Basalt.
    Named(Key),
    None,
}

impl BlockKey {
    /// The key that the plan names, or else the one in `file`, or else a new one. It writes nothing.
    pub(super) fn of(plan: &PlannedBasalt, file: &Path) -> anyhow::Result<Self> {
        let own = if file.try_exists()? { Some(keyfile::read_one(file)?) } else { None };
        Ok(match (plan.block_key, own) {
            (Some(Bech32Key(named)), Some(own)) if own.key() == named => Self::Own(own),
            (Some(Bech32Key(named)), _) => Self::Named(named),
            (None, _) if plan.test_network => Self::None,
            (None, Some(own)) => Self::Own(own),
            (None, None) => Self::New(keyfile::generate(), file.into()),
        })
    }

    pub(super) fn public(&self) -> Option<Key> {
        match self {
            Self::New(key, _) | Self::Own(key) => Some(key.key()),
            Self::Named(key) => Some(*key),
            Self::None => None,
        }
    }

    pub(super) fn save(&self) -> anyhow::Result<()> {
        if let Self::New(key, file) = self {
            keyfile::write(file, std::slice::from_ref(key))?;
        }
        Ok(())
    }

    /// `None` if this party cannot run Basalt.
    pub(super) fn add_to(&self, settings: Config) -> Option<Config> {
        match self {
            Self::New(key, _) | Self::Own(key) => Some(settings.signed_by(key)),
            Self::Named(_) => None,
            Self::None => Some(settings),
        }
    }

    pub(super) fn describe(&self) -> String {
        match self {
            Self::New(key, _) | Self::Own(key) => {
                format!("{}  (the other parties' plans need it as `basalt.block_key`)", Bech32Key(key.key()))
            }
            Self::Named(key) => format!(
                "{}  (whoever has it in basalt.key gets basalt.toml, and runs Basalt)",
                Bech32Key(*key)
            ),
            Self::None => "none, so anyone can forge this test network's Basalt blocks".into(),
        }
    }
}
