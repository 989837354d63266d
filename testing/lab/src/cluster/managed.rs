//! One Larkspur node of a cluster: its files, and the faults that it is under.
//!
//! A fault must hold across a restart, and reach a node that is hung when it is set. So it is written to the node's
//! settings, and a task of its own tells the running node until the node has applied it.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::Duration;

use api::Fault;
use chain::RigId;
use node::config::{DeviceName, Elections, Faults, Keys, Operator, P2p, RigConfig, Signer};
use node::{Config, Identity, PeerAddress};
use primitives::{Bech32Key, GenesisHash, Key, SecretKey};
use tokio::sync::watch;
use tokio::task::JoinHandle;

use super::founding::HashrateScale;
use super::layout::Site;
use super::service::{DATA_DIR, FRONT_DIR, Program, Service};
use super::{Keyring, NodeId, release};

pub(super) const GENESIS_FILE: &str = "genesis.json";

/// A call that was given up on could still be obeyed after a later one, once its node is resumed.
const NEVER: Duration = Duration::from_secs(365 * 24 * 3_600);
/// All the lab's clients share one address.
const CALLS_PER_SECOND: NonZeroU32 = NonZeroU32::new(1_000_000).unwrap();
const SIGNING_FILE: &str = "signing.key";
/// Stands in for the memory of the node's machine, in its directory.
const MEMORY_DIR: &str = "memory";
const RETRY: Duration = Duration::from_millis(50);

/// Where a node is, and whom it knows at the start.
pub(super) struct Wiring {
    pub(super) p2p: P2p,
    pub(super) api: Site,
    pub(super) operator: Site,
    pub(super) device_names: BTreeMap<Bech32Key, DeviceName>,
    /// Whether it keeps the search index.
    pub(super) index: bool,
    pub(super) basalt: basalt_client::Settings,
    pub(super) elections: Elections,
    /// Whether it has fault controls.
    pub(super) testing: bool,
    pub(super) faults: Faults,
    pub(super) has_separate_signer: bool,
    pub(super) is_relay: bool,
    pub(super) is_on_release: bool,
}

/// A node as the lab runs it.
pub(super) struct ManagedNode {
    pub(super) id: NodeId,
    pub(super) identity: Identity,
    pub(super) client: api::Client,
    pub(super) operator_port: api::Client,
    pub(super) service: Service,
    is_on_release: bool,
    wanted: watch::Sender<Config>,
    applied: watch::Receiver<Config>,
    /// A node on another machine is told by that machine.
    messenger: Option<JoinHandle<()>>,
}

impl ManagedNode {
    /// Writes the node's own keys, and no other's. `producers` are its producer keys, with their opening shares.
    pub(super) fn new(
        id: NodeId,
        service: Service,
        wiring: Wiring,
        keyring: Keyring,
        (producers, shares): (&[(usize, f64)], HashrateScale),
    ) -> anyhow::Result<Self> {
        let key_file = |name: &str, keys: Vec<SecretKey>| -> anyhow::Result<Vec<PathBuf>> {
            if keys.is_empty() {
                return Ok(Vec::new());
            }
            if service.is_here() {
                write_keys(&service.dir.join(name), &keys, wiring.testing)?;
                if wiring.is_on_release {
                    release::make_private(&service.dir.join(MEMORY_DIR))?;
                }
            }
            Ok(vec![name.into()])
        };
        let signing = match id {
            NodeId::Device(number) => vec![keyring.device(number)],
            _ => producers.iter().map(|&(key, _)| keyring.producer(key)).collect(),
        };
        let rigs = producers.iter().zip(&signing).map(|(&(key, share), signer)| RigConfig {
            index: key as u32,
            target: signer.key(),
            hashrate: Some(shares.hashrate(share).0),
        });
        let rigs: Vec<RigConfig> = rigs.collect();
        let owners = rigs.iter().map(|rig| keyring.rig(RigId(rig.index))).collect();
        let keys = Keys {
            identity: key_file("identity.key", vec![keyring.identity(id)])?.remove(0),
            signing: key_file(SIGNING_FILE, signing)?,
            rig_owners: key_file("rigs.key", owners)?,
            in_this_process: !wiring.testing && !wiring.has_separate_signer,
            sponsor: None,
        };
        let signer = wiring
            .has_separate_signer
            .then(|| Signer { socket: "signer.sock".into(), data_dir: DATA_DIR.into() });
        let config = Config {
            genesis: PathBuf::from("..").join(GENESIS_FILE),
            data_dir: if signer.is_some() { FRONT_DIR } else { DATA_DIR }.into(),
            signer,
            testing: wiring.testing,
            replay_from_genesis: false,
            prune: wiring.faults.prune_depth.is_some(),
            refuse_coordinators: Vec::new(),
            device_names: wiring.device_names,
            keys,
            rigs,
            elections: wiring.elections,
            p2p: wiring.p2p,
            api: (!wiring.is_relay).then(|| server::Settings {
                listen: wiring.api.listen,
                calls_per_second: CALLS_PER_SECOND,
                index: wiring.index,
                ..server::Settings::default()
            }),
            operator: Operator { listen: wiring.operator.listen, ..Operator::default() },
            basalt: wiring.basalt,
            faults: Faults { machine_memory: wiring.testing.then(|| MEMORY_DIR.into()), ..wiring.faults },
        };
        Self::configured(
            id,
            &keyring.identity(id),
            (service, wiring.is_on_release),
            config,
            [wiring.api.address, wiring.operator.address],
        )
    }

    /// Another machine with this one's settings and keys, but for its identity and its sockets.
    pub(super) fn twin(
        &self,
        id: NodeId,
        identity: &SecretKey,
        [api, p2p, operator]: [SocketAddr; 3],
    ) -> anyhow::Result<Self> {
        let (service, mut config) = (self.service.sibling(&dir_name(id))?, self.wanted.borrow().clone());
        for file in config.keys.signing.iter().chain(&config.keys.rig_owners) {
            fs::copy(self.service.dir.join(file), service.dir.join(file))?;
        }
        keyfile::write(&service.dir.join(&config.keys.identity), std::slice::from_ref(identity))?;
        (config.p2p.listen, config.operator.listen) = (p2p, operator);
        config.api.iter_mut().for_each(|it| it.listen = api);
        Self::configured(id, identity, (service, self.is_on_release), config, [api, operator])
    }

    fn configured(
        id: NodeId,
        identity: &SecretKey,
        (service, is_on_release): (Service, bool),
        config: Config,
        [api, operator]: [SocketAddr; 2],
    ) -> anyhow::Result<Self> {
        let client =
            api::Client::new(format!("http://{}", if config.api.is_some() { api } else { operator }));
        let operator_port = client.at(&operator.to_string());
        let ((wanted, news), (told, applied)) = (watch::channel(config.clone()), watch::channel(config));
        let telling =
            keep_telling(operator_port.clone().with_timeout(NEVER), service.dir.clone(), news, told);
        let messenger = service.is_here().then(|| tokio::spawn(telling));
        let node = Self {
            id,
            is_on_release,
            identity: Identity::of(identity),
            client,
            operator_port,
            service,
            wanted,
            applied,
            messenger,
        };
        node.write_settings()?;
        Ok(node)
    }

    fn write_settings(&self) -> anyhow::Result<()> {
        let config = self.wanted.borrow();
        let text = if self.is_on_release { release::settings(&config)? } else { config.to_toml()? };
        Ok(self.service.configure(&text)?)
    }

    /// From its next start, the node runs `program`, which is the build under test.
    pub(super) fn upgrade(&mut self, program: Program) -> anyhow::Result<()> {
        self.is_on_release = false;
        self.service.install(program);
        self.write_settings()
    }

    /// Changes the node's faults or rigs, now and for its later lives.
    pub(super) fn change(&mut self, change: impl FnOnce(&mut Config)) -> anyhow::Result<()> {
        self.wanted.send_modify(change);
        self.write_settings()
    }

    /// From its next start, the node has `new` and no longer `old`.
    pub(super) fn replace_key(&mut self, old: Key, new: &SecretKey) -> anyhow::Result<()> {
        let file = self.service.dir.join(SIGNING_FILE);
        let mut keys = keyfile::read(&file)?;
        keys.iter_mut().filter(|key| key.key() == old).for_each(|key| *key = new.clone());
        write_keys(&file, &keys, self.wanted.borrow().testing)?;
        self.change(|config| {
            config.rigs.iter_mut().filter(|rig| rig.target == old).for_each(|rig| rig.target = new.key())
        })
    }

    /// From its next start, the node lacks the signing key `key`. Its rigs still mine for that key.
    pub(super) fn remove_key(&mut self, key: Key) -> anyhow::Result<()> {
        if !self.service.is_here() || self.wanted.borrow().keys.signing.is_empty() {
            return Ok(());
        }
        let file = self.service.dir.join(SIGNING_FILE);
        let mut keys = keyfile::read(&file)?;
        keys.retain(|secret| secret.key() != key);
        if keys.is_empty() {
            return self.change(|config| config.keys.signing.clear());
        }
        write_keys(&file, &keys, self.wanted.borrow().testing)
    }

    /// Deletes the anchors and the founding marks of a dead node. A `larkspurd` keeps them in this machine's real memory.
    pub(super) fn clear_memory(&self, network: GenesisHash) -> anyhow::Result<()> {
        if !self.service.is_here() {
            return Ok(());
        }
        let (config, dir) = (self.wanted.borrow(), &self.service.dir);
        let memory = node::Memory::simulated(config.faults.machine_memory.as_ref().map(|it| dir.join(it)));
        for file in &config.keys.signing {
            keyfile::read(&dir.join(file))?
                .iter()
                .try_for_each(|secret| memory.forget(secret.key(), network))?;
        }
        Ok(())
    }

    /// The data directories that hold a chain. A node that answers clients has one beside its separate signer's.
    pub(super) fn store_dirs(&self) -> Vec<PathBuf> {
        let config = self.wanted.borrow();
        let own = config.api.as_ref().map(|_| &config.data_dir);
        let dirs = own.into_iter().chain(config.signer.as_ref().map(|it| &it.data_dir));
        dirs.map(|dir| self.service.dir.join(dir)).collect()
    }

    pub(super) fn is_relay(&self) -> bool {
        self.wanted.borrow().api.is_none()
    }

    pub(super) fn is_compromised(&self) -> bool {
        self.wanted.borrow().faults.compromised
    }

    /// Waits until the running node has applied every change.
    pub(super) async fn has_heard(&self) {
        let wanted = self.wanted.borrow().clone();
        let _ = self.applied.clone().wait_for(|applied| *applied == wanted).await;
    }
}

impl Drop for ManagedNode {
    fn drop(&mut self) {
        self.messenger.iter().for_each(JoinHandle::abort);
    }
}

/// A cluster's keys follow from its seed, so nothing is lost with a file that is replaced.
fn write_keys(file: &Path, keys: &[SecretKey], testing: bool) -> anyhow::Result<()> {
    // Keys that were here before may have signed.
    if file.try_exists()? {
        fs::remove_file(file)?;
    } else if file.ends_with(SIGNING_FILE)
        && let [secret] = keys
    {
        node::Memory::simulated(testing.then(|| file.with_file_name(MEMORY_DIR))).mark_unused(secret)?;
    }
    Ok(keyfile::write(file, keys)?)
}

/// Where in the cluster's directory a node keeps its files.
pub(super) fn dir_name(node: NodeId) -> String {
    node.to_string().replace(':', "-")
}

/// Three devices, which differ from node to node so that no one of them is needed. A producer also has its two
/// neighbours in a ring of all the producers, as operators who know each other would list each other.
pub(super) fn bootstrap(
    place: usize,
    federation: &[PeerAddress],
    producers: &[PeerAddress],
) -> Vec<PeerAddress> {
    let devices = federation.iter().cycle().skip(place + 1).take(federation.len().min(3));
    let steps = [1, producers.len().saturating_sub(1)].into_iter().take(producers.len().saturating_sub(1));
    let neighbour = |step| producers.get((place.checked_sub(federation.len())? + step) % producers.len());
    devices.chain(steps.filter_map(neighbour)).cloned().collect()
}

async fn keep_telling(
    client: api::Client,
    dir: PathBuf,
    mut wanted: watch::Receiver<Config>,
    applied: watch::Sender<Config>,
) {
    // Once a call has failed, the node may have restarted from any settings since those it last applied.
    let mut unsure = false;
    while unsure || wanted.changed().await.is_ok() {
        let config = wanted.borrow_and_update().clone();
        let known = if unsure { Vec::new() } else { as_faults(&applied.borrow()) };
        unsure = false;
        for fault in as_faults(&config).iter().filter(|fault| !known.contains(fault)) {
            if inject(&client, &dir, &config, fault).await.is_err() {
                unsure = true;
                break;
            }
        }
        if unsure {
            tokio::time::sleep(RETRY).await;
        } else {
            applied.send_replace(config);
        }
    }
}

/// The cookie is read for each call, since the node may have restarted.
async fn inject(client: &api::Client, dir: &Path, config: &Config, fault: &Fault) -> anyhow::Result<()> {
    let (node, signer) = (&config.data_dir, config.signer.as_ref().map(|it| &it.data_dir));
    let targets = match fault {
        Fault::Partition { .. } | Fault::SilentCut { .. } => [Some(node), None],
        Fault::SkewClock { .. } => [Some(node), signer],
        _ => [signer.or(Some(node)), None],
    };
    for data_dir in targets.into_iter().flatten() {
        client.as_operator(&dir.join(data_dir))?.inject(fault).await?;
    }
    Ok(())
}

fn as_faults(config: &Config) -> Vec<Fault> {
    if !config.testing {
        return Vec::new();
    }
    let Faults { cut_off, cut_is_silent, clock_offset_ms, compromised, withholding, .. } = &config.faults;
    let steer = |rig: &RigConfig| Fault::Steer { rig: rig.index, hashrate: rig.hashrate, target: None };
    let blocked = cut_off.iter().map(ToString::to_string).collect();
    let always = [
        if *cut_is_silent { Fault::SilentCut { blocked } } else { Fault::Partition { blocked } },
        Fault::SkewClock { millis: *clock_offset_ms },
    ];
    always
        .into_iter()
        .chain(compromised.then_some(Fault::Compromise))
        .chain(withholding.then_some(Fault::Withhold))
        .chain(config.rigs.iter().map(steer))
        .collect()
}
