//! Starting a cluster: Basalt first, then the nodes, and the chains' clocks last.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::SocketAddr;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bitcoin::TxOut;
use chain::Genesis;
use futures::future::try_join_all;
use node::config::{Faults, Operator, P2p, Region};
use primitives::Bech32Key;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;
use vault::MAX_MEMBERS;

use super::age::Aged;
use super::founding::{Founding, HashrateScale, basalt_rules};
use super::layout::{Layout, Site};
use super::managed::{self, GENESIS_FILE, ManagedNode, Wiring};
use super::ports::Ports;
use super::process::Group;
use super::proxy::Proxy;
use super::release::{RELEASES_WITHOUT_NAMED_BLOCKS, genesis_version};
use super::running::ACCEPTANCE_LOG;
use super::service::{DATA_DIR, Program, Service};
use super::{Cluster, Keyring, NodeBinary, NodeId, Options, Past};
use crate::scenario::{Action, FeeMarket, Machines, OPENING_MARKET_RATE, Regions, Scenario};

const BASALT_DIR: &str = "basalt";
const START_TIMEOUT: Duration = Duration::from_secs(300);
/// More than the CPU time that it takes to derive an address.
const DERIVATION: Duration = Duration::from_millis(1_500);
/// How many followers answer clients if the signers' nodes only relay.
const SERVERS: usize = 3;
const POLL: Duration = Duration::from_millis(20);

impl Cluster {
    /// Founds the network that `scenario` describes, and returns once every node answers and both chains have begun.
    /// The scenario's events only size the accounts and the rigs: playing them is up to the caller.
    pub async fn start(scenario: &Scenario, options: &Options) -> anyhow::Result<Self> {
        Self::start_after(None, scenario, options).await
    }

    /// The same, but that both chains go on from a `past` of that network, if there is one.
    pub(crate) async fn start_after(
        past: Option<Past<'_>>,
        scenario: &Scenario,
        options: &Options,
    ) -> anyhow::Result<Self> {
        make_room(&options.dir).with_context(|| format!("preparing {}", options.dir.display()))?;
        let mut cluster = Self::found(scenario, options, None, past).await?;
        let founders = founders(&mut cluster.nodes, scenario, options, &cluster.servers);
        // Each answer waits for a roll call, so asking a thousand nodes in turn would take a minute of the run.
        try_join_all(founders.map(|ManagedNode { id, client, operator_port, service, .. }| async move {
            // A node has a role once its signer has spoken.
            let is_up = async || match scenario.machines.separate_signers {
                true => operator_port.status().await.is_ok_and(|it| it.role.is_some()),
                false => client.status().await.is_ok(),
            };
            wait_until_up(&id.to_string(), service, is_up).await?;
            // No device has signed anything beyond the seals of that past, but none can know that.
            if past.is_some() && matches!(id, NodeId::Device(_)) {
                let (status, plain) = (client.status().await?, api::Vouch::default());
                let vouch = match RELEASES_WITHOUT_NAMED_BLOCKS.contains(&&*status.version.release) {
                    true => api::Vouch { newest_seal: Some(status.seal_number), ..plain },
                    false => api::Vouch { block: Some(status.sealed), without_members: true, ..plain },
                };
                operator_port.as_operator(&service.dir.join(DATA_DIR))?.vouch(vouch).await?;
            }
            anyhow::Ok(())
        }))
        .await?;
        cluster.begin().await?;
        Ok(cluster)
    }

    /// Starts the processes that `layout` gives to this machine. The others are taken on trust: a fault only notes
    /// what they should now be doing. Basalt's machine starts afresh, and returns when the chains begin. Any other
    /// keeps the stores that it finds, and returns at once.
    pub async fn start_share(
        scenario: &Scenario,
        options: &Options,
        layout: &Layout,
    ) -> anyhow::Result<Self> {
        if !layout.has_basalt() {
            return Self::found(scenario, options, Some(layout), None).await;
        }
        make_room(&options.dir).with_context(|| format!("preparing {}", options.dir.display()))?;
        let cluster = Self::found(scenario, options, Some(layout), None).await?;
        cluster.begin().await?;
        Ok(cluster)
    }

    async fn found(
        scenario: &Scenario,
        options: &Options,
        layout: Option<&Layout>,
        past: Option<Past<'_>>,
    ) -> anyhow::Result<Self> {
        let dir = prepare(scenario, options)?;
        let keyring = Keyring { seed: options.seed };
        let Founding { mut genesis, basalt_outputs } = founding(scenario, keyring, options)?;
        let group = Arc::new(Group::new().context("starting /bin/sh")?);
        let service = |program, name: &str, site| service(&group, program, (&dir, name), site, layout);
        let mut ports = Ports::default();

        let sockets @ [site, for_peers] = match layout {
            Some(layout) => layout.basalt()?,
            None => [ports.take()?, ports.take()?].map(Site::loopback),
        };
        let mut basalt = service(subcommand(&options.binary, "basalt"), BASALT_DIR, site)?;
        let basalt_outputs = past.map_or(Ok(basalt_outputs), |past| past.give_to_basalt(&basalt))?;
        let settings = basalt::server::Config {
            divergence: divergence(scenario, options.speed),
            ..basalt_settings(&basalt.dir, sockets, basalt_outputs, &genesis, options.seed)?
                .signed_by(&keyring.basalt_miner())
        };
        let control = basalt::control::Client::new(site.address, &settings.credential)?;
        start_basalt(&mut basalt, settings, &control).await?;

        let (shares, servers) = (HashrateScale::of(scenario), servers(scenario, options, layout));
        let (program, testing, p2p) = node_program(options, for_peers.address);
        let release = release_program(scenario, options)?;
        let source = basalt_source(site, p2p, layout);
        let faults = if testing { opening_faults(scenario, options)? } else { Faults::default() };
        let mut nodes = Vec::new();
        let sites = sites(scenario, options, &servers, layout, &mut ports)?;
        let proxy = proxy(scenario, &mut ports).await.context("starting the proxy")?;
        let wirings = wire(scenario, options, &sites, keyring, (&source, proxy.as_ref()), testing, &faults);
        for (id, at, wiring) in wirings {
            let keys = scenario.producers.iter().copied().enumerate();
            let keys: Vec<_> = keys.filter(|(key, _)| id == NodeId::Producer(key % options.nodes)).collect();
            let program = release.as_ref().filter(|_| wiring.is_on_release).unwrap_or(&program);
            let service =
                service(program.clone(), &managed::dir_name(id), at)?.with_signer(wiring.has_separate_signer);
            past.map(|past| past.give_to_node(&service)).transpose()?;
            nodes.push(ManagedNode::new(id, service, wiring, keyring, (&keys, shares))?);
        }
        let aged = Aged::write(&dir, scenario.aged_days, founders(&mut nodes, scenario, options, &servers))?;
        let soon = crate::time::now() + time_to_start(scenario, options, &genesis, nodes.len()).into();
        genesis.start_ms = layout.map_or(soon, |layout| layout.start);
        let genesis = past.map_or(Ok(genesis), Past::genesis)?;
        aged.map(|aged| aged.hand_out(genesis.hash())).transpose()?;
        if basalt.is_here() {
            write_for_clients(&dir, keyring, &nodes, &servers)?;
        }
        fs::write(dir.join(GENESIS_FILE), serde_json::to_vec(&genesis)?)?;
        founders(&mut nodes, scenario, options, &servers).try_for_each(|managed| managed.service.start())?;

        Ok(Self {
            genesis: Arc::new(genesis),
            keyring,
            devices: keyring.device_keys(scenario.federation.n + scenario.replacements()),
            shares,
            nodes,
            program,
            joined: 0,
            servers,
            without_signer: BTreeSet::new(),
            basalt,
            basalt_address: site.address,
            control,
            sides: Vec::new(),
            cut_is_silent: false,
            replaced: BTreeMap::new(),
            _proxy: proxy,
            ports,
        })
    }

    async fn begin(&self) -> anyhow::Result<()> {
        tokio::time::sleep(self.genesis.start_ms.since(crate::time::now()).into()).await;
        Ok(self.control.resume().await?)
    }
}

/// Checks that the cluster can start, and returns its directory.
fn prepare(scenario: &Scenario, options: &Options) -> anyhow::Result<PathBuf> {
    scenario.validate()?;
    ensure!(options.nodes > 0, "a cluster needs at least one producer process");
    allow_many_sockets();
    let dir = std::path::absolute(&options.dir)?;
    fs::create_dir_all(&dir).with_context(|| format!("creating {}", dir.display()))?;
    Ok(dir)
}

/// The nodes that run from the start.
fn founders<'a>(
    nodes: &'a mut [ManagedNode],
    scenario: &Scenario,
    options: &Options,
    servers: &[NodeId],
) -> impl Iterator<Item = &'a mut ManagedNode> {
    let signers = scenario.federation.n + options.nodes;
    nodes
        .iter_mut()
        .enumerate()
        .filter(move |(place, it)| *place < signers || servers.contains(&it.id))
        .map(|(_, it)| it)
}

/// The followers that answer clients, if the signers' nodes only relay. An older build has no relays, and a layout no room for followers.
fn servers(scenario: &Scenario, options: &Options, layout: Option<&Layout>) -> Vec<NodeId> {
    let is_older = scenario.from_release || matches!(options.node_binary, Some(NodeBinary::Larkspur(_)));
    let Machines { separate_signers, signers_answer_clients, .. } = scenario.machines;
    let has_relays = separate_signers && !signers_answer_clients && !is_older && layout.is_none();
    (scenario.joins()..).take(if has_relays { SERVERS } else { 0 }).map(NodeId::Follower).collect()
}

/// The process that has the directory `name` in `dir`, if its `site` is on this machine.
fn service(
    group: &Arc<Group>,
    program: Program,
    (dir, name): (&Path, &str),
    site: Site,
    layout: Option<&Layout>,
) -> anyhow::Result<Service> {
    if !site.is_here {
        return Ok(Service::elsewhere(group.clone(), dir.join(name)));
    }
    let service = Service::new(group.clone(), program, dir.join(name))?;
    let Some(layout) = layout else { return Ok(service) };
    Ok(service.with_log(layout.logs.join(name).with_extension("log")))
}

/// What runs the nodes, whether it has fault controls, and Basalt's port for peers if it can use that.
fn node_program(options: &Options, for_peers: SocketAddr) -> (Program, bool, Option<SocketAddr>) {
    match &options.node_binary {
        None => (subcommand(&options.binary, "node"), true, Some(for_peers)),
        // An older build would refuse the setting for Basalt's port for peers.
        Some(NodeBinary::Larkspur(binary)) => (subcommand(binary, "node"), true, None),
        Some(NodeBinary::Daemon(binary)) => {
            (Program { binary: binary.clone(), subcommand: None }, false, Some(for_peers))
        }
    }
}

/// A network that starts from a release is founded as that release would.
fn founding(scenario: &Scenario, keyring: Keyring, options: &Options) -> anyhow::Result<Founding> {
    match options.release_binary.as_deref().filter(|_| scenario.from_release) {
        Some(binary) => Founding::of_version(genesis_version(binary)?, scenario, keyring, options.speed),
        None => Founding::new(scenario, keyring, options.speed),
    }
}

/// What runs a node until it is upgraded, if the scenario starts from the release.
fn release_program(scenario: &Scenario, options: &Options) -> anyhow::Result<Option<Program>> {
    let binary = || options.release_binary.as_deref().context("`from_release` needs the release's binary");
    Ok(scenario.from_release.then(binary).transpose()?.map(|binary| subcommand(binary, "node")))
}

/// No event can name a spare device before it has its seat, so in a scenario that upgrades it is installed new.
fn starts_on_release(scenario: &Scenario, node: NodeId) -> bool {
    let upgrades = || scenario.events.iter().any(|event| matches!(event.action, Action::Upgrade { .. }));
    match node {
        NodeId::Follower(_) => false,
        NodeId::Device(number) if number >= scenario.federation.n => scenario.from_release && !upgrades(),
        _ => scenario.from_release,
    }
}

/// The proxy of this machine's producers, if they have one.
async fn proxy(scenario: &Scenario, ports: &mut Ports) -> std::io::Result<Option<Proxy>> {
    let Some(millis) = scenario.machines.proxy_delay_ms else { return Ok(None) };
    Proxy::start(ports.take()?, Duration::from_millis(millis.into())).await.map(Some)
}

fn basalt_source(
    rpc: Site,
    p2p: Option<std::net::SocketAddr>,
    layout: Option<&Layout>,
) -> basalt_client::Settings {
    // The machines of a layout, and the links between them, are the lab's own.
    let trust_link = layout.map(|_| true.into()).unwrap_or_default();
    basalt_client::Settings {
        trust_link,
        ..basalt_client::Settings::one(format!("http://{}", rpc.address), p2p)
    }
}

fn subcommand(binary: &Path, name: &'static str) -> Program {
    Program { binary: binary.into(), subcommand: Some(name) }
}

/// It starts with its miner paused, but only the first time.
async fn start_basalt(
    basalt: &mut Service,
    mut settings: basalt::server::Config,
    control: &basalt::control::Client,
) -> anyhow::Result<()> {
    basalt.configure(&toml::to_string(&settings)?)?;
    basalt.start().context("starting Basalt")?;
    if basalt.is_here() {
        let answers = async || control.rpc::<u32>("getblockcount", json!([])).await.is_ok();
        wait_until_up("Basalt", basalt, answers).await?;
    }
    settings.start_paused = false;
    Ok(basalt.configure(&toml::to_string(&settings)?)?)
}

/// What a client outside the lab needs: an account with money, and where the nodes are. A relay's clients go to a follower.
fn write_for_clients(
    dir: &Path,
    keyring: Keyring,
    nodes: &[ManagedNode],
    servers: &[NodeId],
) -> anyhow::Result<()> {
    keyfile::write(&dir.join("bystander.key"), &[keyring.bystander()])?;
    let mut servers = nodes.iter().filter(|it| servers.contains(&it.id)).cycle();
    let line = |node: &ManagedNode| {
        let server = if node.is_relay() { servers.next() } else { None };
        format!("{}={}\n", node.id, server.unwrap_or(node).client.url())
    };
    let urls: String = nodes.iter().map(line).collect();
    Ok(fs::write(dir.join("nodes.txt"), urls)?)
}

fn basalt_settings(
    dir: &Path,
    [rpc, p2p]: [Site; 2],
    genesis_outputs: Vec<TxOut>,
    genesis: &Genesis,
    seed: u64,
) -> anyhow::Result<basalt::server::Config> {
    Ok(basalt::server::Config {
        listen: rpc.listen,
        p2p_listen: Some(p2p.listen),
        data_dir: dir.join(DATA_DIR),
        // Not from the seed, which is no secret. Only the machine that runs Basalt uses its controls.
        credential: format!("{:032x}", rand::random::<u128>()),
        block_interval_ms: Some(genesis.real_time(genesis.params.basalt_block_seconds).0),
        start_paused: true,
        // TOML's integers are signed.
        seed: seed & (u64::MAX >> 1),
        market_rate: OPENING_MARKET_RATE.try_into().map_err(anyhow::Error::msg)?,
        acceptance_log: Some(dir.join(ACCEPTANCE_LOG)),
        rules: basalt_rules(&genesis.params),
        genesis_outputs,
        ..Default::default()
    })
}

fn divergence(scenario: &Scenario, speed: u32) -> basalt::Divergence {
    let FeeMarket { estimate_spread, mempool_lag, .. } = scenario.fee_market;
    basalt::Divergence { estimate_spread, mempool_lag_ms: (mempool_lag.0 * 1000.0 / f64::from(speed)) as u64 }
}

/// Each node, with the sites of its API, its socket for peers and its operator's port.
fn sites(
    scenario: &Scenario,
    options: &Options,
    servers: &[NodeId],
    layout: Option<&Layout>,
    ports: &mut Ports,
) -> anyhow::Result<Vec<(NodeId, [Site; 3])>> {
    let ids = (0..scenario.federation.n).map(NodeId::Device).chain((0..options.nodes).map(NodeId::Producer));
    let ids = ids.chain((scenario.federation.n..).take(scenario.replacements()).map(NodeId::Device));
    let ids = ids.chain((0..scenario.joins()).map(NodeId::Follower)).chain(servers.iter().copied());
    if let Some(layout) = layout {
        return ids.enumerate().map(|(place, id)| Ok((id, layout.node(place)?))).collect();
    }
    let mut api_address = options.api_address.filter(|&address| ports.reserve(address));
    let mut operator_address =
        api_address.map(|_| Operator::default().listen).filter(|&address| ports.reserve(address));
    ids.map(|id| {
        let api = api_address.take().map_or_else(|| ports.take(), Ok)?;
        let operator = operator_address.take().map_or_else(|| ports.take(), Ok)?;
        Ok((id, [api, ports.take()?, operator].map(Site::loopback)))
    })
    .collect()
}

fn opening_faults(scenario: &Scenario, Options { derivation, dir, .. }: &Options) -> std::io::Result<Faults> {
    let shared_dir = derivation.shared.then(|| std::path::absolute(dir.join("addresses"))).transpose()?;
    Ok(Faults {
        derive_seconds: derivation.extra_seconds,
        share_derivations_in: shared_dir,
        disk_sync_ms: Some(scenario.machines.disk_sync_ms).filter(|&millis| millis > 0),
        ..Faults::default()
    })
}

fn wire(
    scenario: &Scenario,
    options: &Options,
    sites: &[(NodeId, [Site; 3])],
    keyring: Keyring,
    (basalt, proxy): (&basalt_client::Settings, Option<&Proxy>),
    testing: bool,
    faults: &Faults,
) -> Vec<(NodeId, Site, Wiring)> {
    let address =
        |&(id, [_, p2p, _]): &(NodeId, [Site; 3])| node::PeerAddress::of(&keyring.identity(id), p2p.address);
    let mut founders: Vec<_> =
        sites.iter().filter(|(id, _)| !matches!(id, NodeId::Follower(_))).map(address).collect();
    let spares = founders.split_off(scenario.federation.n + options.nodes);
    let producers = founders.split_off(scenario.federation.n);
    // Operators list a new device's host before they approve it. Here they have done so from the start.
    let federation = [founders.as_slice(), &spares].concat();
    let name = |number| {
        Some((
            Bech32Key(keyring.device(number).key()),
            managed::dir_name(NodeId::Device(number)).try_into().ok()?,
        ))
    };
    let device_names: BTreeMap<_, _> = (0..federation.len()).filter_map(name).collect();
    let regions = regions(scenario, sites.iter().map(|&(id, _)| id), keyring);
    let has_servers = sites.iter().any(|(id, _)| *id == NodeId::Follower(scenario.joins()));
    let wiring = |(place, &(id, [api, p2p, operator])): (usize, &(NodeId, [Site; 3]))| {
        let device_operation_ms = Some(scenario.machines.device_operation_ms)
            .filter(|&millis| millis > 0 && matches!(id, NodeId::Device(_)));
        // The dashboard that people are sent to needs the index for its search.
        let has_dashboard = place == 0 && options.api_address.is_some();
        let (NodeId::Device(number)
        | NodeId::Producer(number)
        | NodeId::Twin(number)
        | NodeId::Follower(number)) = id;
        let prune_depth = scenario.machines.prune_depth.filter(|_| number % 2 == 1);
        let bootstrap = managed::bootstrap(place, &founders, &producers);
        let proxy = proxy.filter(|_| matches!(id, NodeId::Producer(_))).map(|it| it.address);
        let p2p =
            P2p { listen: p2p.listen, bootstrap, federation: federation.clone(), proxy, ..P2p::default() };
        let basalt = basalt_client::Settings {
            url: format!("{}/?client={place}", basalt.url.all()[0]).into(),
            ..basalt.clone()
        };
        let elections =
            node::config::Elections { self_vote: true, self_vote_seconds: scenario.self_vote_seconds };
        (
            id,
            api,
            Wiring {
                p2p,
                api,
                operator,
                device_names: device_names.clone(),
                index: has_dashboard,
                basalt,
                elections,
                testing,
                has_separate_signer: scenario.machines.separate_signers && !matches!(id, NodeId::Follower(_)),
                is_relay: has_servers && !matches!(id, NodeId::Follower(_)) && !has_dashboard,
                is_on_release: starts_on_release(scenario, id),
                faults: Faults {
                    region: regions.get(&id).cloned(),
                    device_operation_ms,
                    prune_depth,
                    ..faults.clone()
                },
            },
        )
    };
    sites.iter().enumerate().map(wiring).collect()
}

/// The region of each node, if the scenario has any.
fn regions(
    scenario: &Scenario,
    nodes: impl Iterator<Item = NodeId>,
    keyring: Keyring,
) -> BTreeMap<NodeId, Region> {
    let Some(Regions { count, round_trip_ms }) = scenario.machines.regions else { return BTreeMap::new() };
    let mut by_region = BTreeMap::<usize, Vec<NodeId>>::new();
    for id in nodes {
        if let NodeId::Device(number) | NodeId::Producer(number) | NodeId::Follower(number) = id {
            by_region.entry(number % count).or_default().push(id);
        }
    }
    let of_each = |nodes: Vec<NodeId>| {
        let peers = nodes.iter().map(|&id| node::Identity::of(&keyring.identity(id))).collect();
        nodes.into_iter().zip(std::iter::repeat(Region { peers, round_trip_ms }))
    };
    by_region.into_values().flat_map(of_each).collect()
}

/// Genesis names the time of slot 0 and the nodes need genesis to start, so that time is a guess. It is on the
/// long side: each node must read every account and coin and find its peers. The signers must also derive the first
/// address, or a run would measure that wait as if its first faults had caused it.
fn time_to_start(scenario: &Scenario, options: &Options, genesis: &Genesis, nodes: usize) -> Duration {
    let items = scenario.vault_outputs.len() + genesis.accounts.len() + 4 * genesis.rigs.len();
    let processes = if scenario.machines.separate_signers { 2 } else { 1 };
    let each = Duration::from_millis(150) + Duration::from_micros(10).mul_f64(items as f64);
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let deriving = if options.derivation.shared { 0 } else { nodes.min(scenario.federation.n + MAX_MEMBERS) };
    Duration::from_secs(2)
        + each.mul_f64(((processes * nodes) as f64 / cores as f64).max(1.0))
        + DERIVATION.mul_f64(deriving as f64 / cores as f64)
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
    if dir.join(BASALT_DIR).try_exists()? {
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
