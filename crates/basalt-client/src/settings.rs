//! The `[basalt]` part of a node's settings.

use std::path::{Path, PathBuf};

use primitives::{BasaltHeight, Key};
use serde::{Deserialize, Serialize};

/// The Basalt servers that this node's operator trusts. A list of cookie files or ports is in the order of the URLs, with `""` for none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// The RPC URLs, the preferred one first, such as `http://127.0.0.1:8332`. Each may include `user:password@`.
    pub url: PerServer<String>,
    /// Bitcoin Core's `.cookie`, in place of a password. It is read for each call, since Core replaces it at every start.
    #[serde(default, skip_serializing_if = "PerServer::is_empty")]
    pub cookie_file: PerServer<PathBuf>,
    /// A PEM file with the only certificate authorities to trust for `https://` URLs. The default is the system's.
    pub ca_cert: Option<PathBuf>,
    /// The user who runs the server, if it is on this machine. The default is `bitcoin`. Over plain HTTP, a separate signer believes only
    /// that user, root and its own.
    #[serde(default, skip_serializing_if = "PerServer::is_empty")]
    pub user: PerServer<String>,
    /// The same server's `HOST:PORT` for peers. Blocks are fetched there without their witnesses, which is far quicker.
    // With sites 80 ms apart, it cut a full block's fetch from 397-584 ms to 82-84 ms, and the p99 signing wait from 943-1,198 ms
    // to 489-633 ms. The wait in blocks did not improve. It is off because it needs a second port, and has never met a real
    // Bitcoin Core. Set it, as deploy/node.toml does, above all if the server is far away. See journal/three-sites.md.
    #[serde(default, skip_serializing_if = "PerServer::is_empty")]
    pub p2p: PerServer<String>,
    /// Vouches that nobody else can read or alter the plain HTTP to a server on another machine. A process with keys refuses that otherwise.
    // It saves setting up TLS on a link that is private already, such as WireGuard's. It is off because anyone on the way could stop
    // the signer, and on a network whose blocks cost nothing to forge, show it false deposits. See journal/checking-headers.md.
    #[serde(default, skip_serializing_if = "PerServer::is_empty")]
    pub trust_link: PerServer<bool>,
    /// Each block must take 2 to the power of this many hashes. It serves a network whose genesis names no minimum, or a lower one.
    pub min_work_bits: Option<u8>,
    /// The key that has signed Basalt's blocks since some height. It serves a network whose genesis names none.
    pub signed_blocks: Option<SignedBlocks>,
    /// Lets a process with signing keys run although it can check neither a signature nor real work in Basalt's blocks.
    // It saves giving an older network's Basalt a block key. It is off because whoever answers for the servers could then invent deposits,
    // and empty the vault. Turn it on only where nothing of value is held. See journal/bugs/older-networks-trusted-their-server.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub trust_blocks: bool,
}

/// See [`Settings::signed_blocks`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedBlocks {
    /// The key.
    #[serde(with = "primitives::as_bech32")]
    pub key: Key,
    /// The height from which every block has its signature. That block vouches for all before it.
    pub from: BasaltHeight,
}

/// A setting that each server has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged, expecting = "expected one value, or a list with one for each server")]
pub enum PerServer<T> {
    /// The first server's.
    One(T),
    /// One for each server, in order.
    Each(Vec<T>),
}

impl Settings {
    /// One server at `url`, whose port for peers is `p2p`.
    pub fn one(url: impl Into<String>, p2p: Option<std::net::SocketAddr>) -> Self {
        let p2p = p2p.map(|it| it.to_string().into()).unwrap_or_default();
        let (cookie_file, user, trust_link) = Default::default();
        Self {
            url: PerServer::One(url.into()),
            cookie_file,
            ca_cert: None,
            user,
            p2p,
            trust_link,
            min_work_bits: None,
            signed_blocks: None,
            trust_blocks: false,
        }
    }

    /// Resolves its relative paths against `directory`.
    pub fn resolve(&mut self, directory: &Path) {
        let cookies = match &mut self.cookie_file {
            PerServer::One(path) => std::slice::from_mut(path),
            PerServer::Each(paths) => paths,
        };
        for path in cookies.iter_mut().chain(&mut self.ca_cert).filter(|it| !it.as_os_str().is_empty()) {
            *path = directory.join(&*path);
        }
    }
}

impl<T> PerServer<T> {
    /// The values, in the order of the servers.
    pub fn all(&self) -> &[T] {
        match self {
            Self::One(value) => std::slice::from_ref(value),
            Self::Each(values) => values,
        }
    }

    fn is_empty(&self) -> bool {
        self.all().is_empty()
    }
}

impl<T: Clone + Default + PartialEq> PerServer<T> {
    /// The value for the server at `place`, unless it has none.
    pub(super) fn of(&self, place: usize) -> Option<T> {
        self.all().get(place).filter(|&it| *it != T::default()).cloned()
    }
}

impl<T> Default for PerServer<T> {
    fn default() -> Self {
        Self::Each(Vec::new())
    }
}

impl<T> From<T> for PerServer<T> {
    fn from(value: T) -> Self {
        Self::One(value)
    }
}
