//! Starting a cluster: Basalt first, then the nodes, and the chains' clocks last.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::num::NonZero;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bitcoin::TxOut;
use chain::Genesis;
use node::config::P2p;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;

use super::founding::{Founding, Shares};
use super::host::{self, Host, Wiring};
use super::process::Group;
use super::service::{DATA_DIR, Service};
use super::{ACCEPTANCE_LOG, CREDENTIAL, Cluster, GENESIS_FILE, Keyring, NodeId, Options, Ports};
use crate::scenario::{OPENING_MARKET_RATE, Scenario};

const BASALT_DIR: &str = "basalt";
const START_TIMEOUT: Duration = Duration::from_secs(300);
const POLL: Duration = Duration::from_millis(20);

impl Cluster {
    /// Founds the network that `scenario` describes, and returns once every node answers and both chains have begun.
    /// The scenario's events only size the accounts and the rigs: playing them is up to the caller.
    pub async fn start(scenario: &Scenario, options: &Options) -> anyhow::Result<Self> {
        scenario.validate()?;
        ensure!(options.nodes > 0, "a cluster needs at least one producer process");
        allow_many_sockets();
        let dir = std::path::absolute(&options.dir)?;
        make_room(&dir).with_context(|| format!("preparing {}", dir.display()))?;

        let keyring = Keyring { seed: options.seed };
        let Founding { mut genesis, basalt_outputs } = Founding::new(scenario, keyring, options.speed)?;
        let group = Arc::new(Group::new().context("starting /bin/sh")?);
        let service =
            |subcommand, name: &str| Service::new(group.clone(), &options.binary, subcommand, dir.join(name));
        let mut ports = Ports::default();

        let mut basalt = service("basalt", BASALT_DIR)?;
        let mut settings =
            basalt_settings(&basalt.dir, ports.take()?, basalt_outputs, &genesis, options.seed)?;
        let control = basalt::control::Client::new(settings.listen, CREDENTIAL)?;
        basalt.configure(&toml::to_string(&settings)?)?;
        basalt.start().with_context(|| format!("starting {}", options.binary.display()))?;
        let answers = async || control.rpc::<u32>("getblockcount", json!([])).await.is_ok();
        wait_until_up("Basalt", &mut basalt, answers).await?;
        settings.start_paused = false;
        basalt.configure(&toml::to_string(&settings)?)?;

        let shares = Shares::of(scenario);
        let mut hosts = Vec::new();
        for (id, wiring) in wire(scenario, options, keyring, &mut ports, settings.listen)? {
            let keys = scenario.producers.iter().copied().enumerate();
            let keys: Vec<_> = keys.filter(|(key, _)| id == NodeId::Producer(key % options.nodes)).collect();
            let service = service("node", &host::dir_name(id))?;
            hosts.push(Host::new(id, service, wiring, keyring, (&keys, shares))?);
        }
        genesis.start_ms = crate::now() + time_to_start(scenario, &genesis, hosts.len()).into();
        node::keys::write(&dir.join("bystander.key"), &[keyring.bystander()])?;
        fs::write(dir.join(GENESIS_FILE), serde_json::to_vec(&genesis)?)?;

        let genesis = Arc::new(genesis);
        let mut cluster = Self {
            genesis,
            keyring,
            shares,
            hosts,
            basalt,
            basalt_address: settings.listen,
            control,
            sides: Vec::new(),
            replaced: BTreeMap::new(),
            ports,
        };
        cluster.start_nodes().await?;
        Ok(cluster)
    }

    async fn start_nodes(&mut self) -> anyhow::Result<()> {
        for host in &mut self.hosts {
            host.service.start()?;
        }
        for Host { id, client, service, .. } in &mut self.hosts {
            wait_until_up(&id.to_string(), service, async || client.status().await.is_ok()).await?;
        }
        tokio::time::sleep(self.genesis.start_ms.since(crate::now()).into()).await;
        Ok(self.control.resume().await?)
    }
}

fn basalt_settings(
    dir: &Path,
    listen: SocketAddr,
    genesis_outputs: Vec<TxOut>,
    genesis: &Genesis,
    seed: u64,
) -> anyhow::Result<basalt::server::Config> {
    Ok(basalt::server::Config {
        listen,
        data_dir: dir.join(DATA_DIR),
        credential: CREDENTIAL.into(),
        block_interval_ms: Some(genesis.real_time(genesis.params.basalt_block_seconds).0),
        start_paused: true,
        // TOML's integers are signed.
        seed: seed & (u64::MAX >> 1),
        market_rate: OPENING_MARKET_RATE.try_into().map_err(anyhow::Error::msg)?,
        acceptance_log: Some(dir.join(ACCEPTANCE_LOG)),
        rules: basalt::Rules::default(),
        genesis_outputs,
    })
}

fn wire(
    scenario: &Scenario,
    options: &Options,
    keyring: Keyring,
    ports: &mut Ports,
    basalt: SocketAddr,
) -> anyhow::Result<Vec<(NodeId, Wiring)>> {
    let ids = (0..scenario.federation.n).map(NodeId::Device).chain((0..options.nodes).map(NodeId::Producer));
    let mut front_door = options.front_door.filter(|&address| ports.reserve(address));
    let sockets = ids
        .map(|id| Ok((id, front_door.take().map_or_else(|| ports.take(), Ok)?, ports.take()?)))
        .collect::<anyhow::Result<Vec<_>>>()?;
    let devices = sockets.iter().take(scenario.federation.n);
    let federation: Vec<_> =
        devices.map(|&(id, _, listen)| node::keys::peer_address(&keyring.identity(id), listen)).collect();
    let wiring = |(place, (id, api, listen))| {
        let p2p =
            P2p { listen, bootstrap: host::bootstrap(place, &federation), federation: federation.clone() };
        (id, Wiring { p2p, api, basalt })
    };
    Ok(sockets.into_iter().enumerate().map(wiring).collect())
}

/// Genesis names the time of slot 0 and the nodes need genesis to start, so that time is a guess. It is on the
/// long side: each node must read every account and coin and find its peers.
fn time_to_start(scenario: &Scenario, genesis: &Genesis, nodes: usize) -> Duration {
    let items = scenario.vault_outputs.len() + genesis.accounts.len() + 4 * genesis.rigs.len();
    let each = Duration::from_millis(150) + Duration::from_micros(10).mul_f64(items as f64);
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    Duration::from_secs(2) + each.mul_f64((nodes as f64 / cores as f64).max(1.0))
}

async fn wait_until_up(
    name: &str,
    service: &mut Service,
    answers: impl AsyncFn() -> bool,
) -> anyhow::Result<()> {
    let began = Instant::now();
    while !answers().await {
        if let Some((status, last_words)) = service.crash() {
            bail!("{name} did not start ({status}): {last_words}");
        }
        ensure!(began.elapsed() < START_TIMEOUT, "{name} does not answer; see {}", service.dir.display());
        tokio::time::sleep(POLL).await;
    }
    Ok(())
}

/// Deletes an earlier cluster's files, and nobody else's.
fn make_room(dir: &Path) -> anyhow::Result<()> {
    if dir.join(BASALT_DIR).is_dir() {
        fs::remove_dir_all(dir)?;
    }
    fs::create_dir_all(dir)?;
    ensure!(fs::read_dir(dir)?.next().is_none(), "it holds files that are not a cluster's");
    Ok(())
}

/// The usual limit of 1,024 is too few for the lab and for Basalt, which each talk to every node.
fn allow_many_sockets() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}
