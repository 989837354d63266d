//! Four devices, three producers and a Basalt, made from the files in `deploy/` with the operator's own commands.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use api::{Client, Status, SyncState};
use lab::cluster::Ports;
use serde_json::Value;
use tempfile::TempDir;

pub(crate) const NODES: [&str; 7] =
    ["device-1", "device-2", "device-3", "device-4", "producer-1", "producer-2", "producer-3"];
pub(crate) const RECIPIENT: &str = "bcrt1qzyg3zyg3zyg3zyg3zyg3zyg3zyg3zyg3lgth6c";
/// Outlasts any test that does not mine its way there.
pub(crate) const EMERGENCY_DELAY: u32 = 500;
/// Stands for `--total` with the sum on the last line of the command's list.
pub(crate) const TOTAL: &str = "--total=#";
const CREDENTIAL: &str = "open sesame";

/// Only a test that is going to fail waits this long.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(180);

pub(crate) fn repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

pub(crate) async fn until<T>(what: &str, mut check: impl AsyncFnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = check().await {
            return found;
        }
        assert!(start.elapsed() < TIMEOUT, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Dropping it sends SIGKILL.
pub(crate) struct Process(Child);

impl Process {
    pub(crate) fn start(command: &mut Command, log: &Path) -> Self {
        let log = File::options().create(true).append(true).open(log).unwrap();
        let child = command.stdin(Stdio::piped()).stdout(log.try_clone().unwrap()).stderr(log).spawn();
        Self(child.unwrap_or_else(|error| {
            panic!("{command:?}: {error}; scripts/test installs what the tests need")
        }))
    }

    /// Sends the signal with this name, such as `STOP`.
    pub(crate) fn signal(&self, name: &str) {
        let kill = format!("kill -{name} {}", self.0.id());
        assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success());
    }

    /// Waits for a process that ends when its input does.
    pub(crate) async fn close_input(mut self) {
        self.0.stdin.take();
        self.succeeds().await;
    }

    pub(crate) fn has_ended(&mut self) -> bool {
        self.0.try_wait().unwrap().is_some()
    }

    pub(crate) async fn succeeds(&mut self) -> bool {
        until("a command ends", async || self.0.try_wait().unwrap()).await.success()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

/// How soon a network's elections, deadlines and Basalt blocks come.
#[derive(Clone, Copy)]
pub(crate) struct Pace {
    pub(crate) epoch_blocks: u64,
    pub(crate) emergency_delay: u32,
    pub(crate) basalt_block_ms: u64,
}

pub(crate) struct Network {
    processes: BTreeMap<&'static str, Process>,
    pub(crate) directory: TempDir,
    pub(crate) basalt_port: u16,
    basalt_p2p: std::net::SocketAddr,
    api_ports: BTreeMap<&'static str, u16>,
    operator_ports: BTreeMap<&'static str, u16>,
}

impl Network {
    /// A running network, with 10 BTC in the account of `wallet.key`.
    pub(crate) async fn running() -> Self {
        Self::founded().await.started().await
    }

    pub(crate) async fn started(mut self) -> Self {
        NODES.into_iter().for_each(|node| self.start(node));
        for node in NODES {
            self.until(node, "it is ready", |status| status.sync_state == SyncState::Ready).await;
        }
        self
    }

    /// The files of a network as release 0.3.0 founded it, whose sets need sightings.
    pub(crate) async fn released() -> Self {
        Self::founded().await.under_released_rules()
    }

    /// The same network under that release's rules.
    pub(crate) fn under_released_rules(self) -> Self {
        let genesis: chain::Genesis = serde_json::from_str(&self.read("genesis.json")).unwrap();
        let genesis = chain::Genesis { version: 5, extensions: Default::default(), ..genesis };
        self.write("genesis.json", &serde_json::to_string(&genesis).unwrap());
        NODES.into_iter().for_each(|node| self.configure(node, |it| it.basalt.trust_blocks = true));
        self
    }

    /// The files of a network, with only its Basalt running.
    pub(crate) async fn founded() -> Self {
        Self::founded_at(Pace { epoch_blocks: 100, emergency_delay: EMERGENCY_DELAY, basalt_block_ms: 500 })
            .await
    }

    pub(crate) async fn founded_at(pace: Pace) -> Self {
        Self::founded_with(pace, &[]).await
    }

    /// The same, with these texts of the plan replaced.
    pub(crate) async fn founded_with(pace: Pace, changes: &[(&str, &str)]) -> Self {
        let api_ports = NODES.map(|node| (node, free_port())).into();
        let mut network = Self {
            processes: BTreeMap::new(),
            directory: TempDir::new().unwrap(),
            basalt_port: free_port(),
            basalt_p2p: ([127, 0, 0, 1], free_port()).into(),
            api_ports,
            operator_ports: NODES.map(|node| (node, free_port())).into(),
        };
        let keys = network.write_genesis(pace, changes).await;
        network.write_configs(&keys).await;

        let mut basalt: basalt::server::Config = toml::from_str(&network.read("basalt.toml")).unwrap();
        basalt.listen.set_port(network.basalt_port);
        basalt.p2p_listen = Some(network.basalt_p2p);
        (basalt.credential, basalt.block_interval_ms) = (CREDENTIAL.into(), Some(pace.basalt_block_ms));
        network.write("basalt.toml", &toml::to_string(&basalt).unwrap());
        let process = Process::start(
            &mut network.command(&["basalt", "--config", "basalt.toml"]),
            &network.path("basalt.log"),
        );
        network.processes.insert("basalt", process);
        let height =
            async || network.basalt().rpc::<u32>("getblockcount", Value::Array(Vec::new())).await.ok();
        until("Basalt answers", height).await;
        network
    }

    async fn write_genesis(
        &self,
        Pace { epoch_blocks, emergency_delay, .. }: Pace,
        changes: &[(&str, &str)],
    ) -> BTreeMap<&'static str, String> {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis().to_string();
        let mut plan = fs::read_to_string(repository("deploy/network.toml")).unwrap().replace("<now>", &now);
        plan = plan
            .replace("speed = 1 ", "speed = 200 ")
            .replace("epoch_blocks = 2880", &format!("epoch_blocks = {epoch_blocks}"));
        plan = plan
            .replace("<account>", self.run(&["wallet", "new"]).await.unwrap()["account"].as_str().unwrap());
        plan = plan.replace("delay_blocks = 4032", &format!("delay_blocks = {emergency_delay}"));
        plan = plan.replace("delay_seconds = 604800", "delay_seconds = 300");
        // Four devices are the fewest that survive a loss, and networks that release 0.1.0 founded have these thresholds.
        plan = plan.replace(r#", "<device-5>""#, "").replace("threshold = 3", "threshold = 2");
        plan = plan.replace("threshold = 4", "emergency_minority = true\nthreshold = 3");
        plan = changes.iter().fold(plan, |plan, (old, new)| plan.replace(old, new));
        let mut keys = BTreeMap::new();
        for name in NODES.into_iter().chain(["rig-1", "rig-2", "rig-3"]) {
            keys.insert(name, self.keygen(&format!("{name}.key"), "key").await);
            plan = plan.replace(&format!("<{name}>"), &keys[name]);
        }
        self.write("network.toml", &plan);
        self.run(&["genesis", "network.toml"]).await.unwrap();
        keys
    }

    async fn write_configs(&self, keys: &BTreeMap<&str, String>) {
        let mut addresses = Vec::<node::PeerAddress>::new();
        for node in NODES {
            let identity = self.keygen(&format!("{node}.identity"), "identity").await;
            addresses.push(format!("{identity}@127.0.0.1:{}", free_port()).parse().unwrap());
        }
        for (node, address) in NODES.into_iter().zip(&addresses) {
            let mut config: node::Config =
                toml::from_str(&fs::read_to_string(repository("deploy/node.toml")).unwrap()).unwrap();
            (config.data_dir, config.keys.identity) = (node.into(), format!("{node}.identity").into());
            config.keys.signing = vec![format!("{node}.key").into()];
            if let Some(number) = node.strip_prefix("producer-") {
                let (index, target) = (
                    number.parse::<u32>().unwrap() - 1,
                    keys[node].parse::<primitives::Bech32Key>().unwrap().0,
                );
                config.keys.rig_owners = vec![format!("rig-{number}.key").into()];
                config.rigs = vec![node::config::RigConfig { index, target, hashrate: None }];
            }
            (config.p2p.federation, config.p2p.bootstrap) =
                (addresses[..4].to_vec(), addresses[..2].to_vec());
            let name =
                |device: &&str| (keys[device].parse().unwrap(), device.to_string().try_into().unwrap());
            config.device_names = NODES[..4].iter().map(name).collect();
            config.p2p.listen.set_port(address.port);
            config.api.get_or_insert_default().listen.set_port(self.api_ports[node]);
            config.operator.listen.set_port(self.operator_ports[node]);
            config.basalt.url = format!("http://127.0.0.1:{}", self.basalt_port).into();
            config.basalt.p2p = self.basalt_p2p.to_string().into();
            self.write(&format!("{node}.toml"), &config.to_toml().unwrap());
        }
    }

    /// Changes a node's settings, for its next start.
    pub(crate) fn configure(&self, node: &str, change: impl FnOnce(&mut node::Config)) {
        let file = format!("{node}.toml");
        let mut config = toml::from_str(&self.read(&file)).unwrap();
        change(&mut config);
        self.write(&file, &config.to_toml().unwrap());
    }

    pub(crate) fn key(&self, name: &str) -> primitives::Key {
        keyfile::read_one(&self.path(&format!("{name}.key"))).unwrap().key()
    }

    async fn keygen(&self, file: &str, field: &str) -> String {
        self.run(&["keygen", file]).await.unwrap()[field].as_str().unwrap().to_owned()
    }

    pub(crate) fn start(&mut self, node: &'static str) {
        let mut command = self.command(&["node", "--exit-with-stdin", "--config", &format!("{node}.toml")]);
        self.processes.insert(node, Process::start(&mut command, &self.path(&format!("{node}.log"))));
    }

    pub(crate) fn kill(&mut self, node: &str) {
        self.processes.remove(node).unwrap();
    }

    /// Deletes the anchors and the founding marks of this network's keys, as a reboot does.
    pub(crate) fn clear_memory(&self) {
        let files = |directory: &std::path::Path| {
            fs::read_dir(directory).into_iter().flatten().flatten().map(|it| it.path())
        };
        let key_files = files(self.directory.path())
            .filter(|it| it.extension().is_some_and(|it| it == "key" || it == "identity"));
        for secret in key_files.flat_map(|file| keyfile::read(&file)).flatten() {
            let prefix = format!("/dev/shm/larkspur-{}.", secret.key());
            files("/dev/shm".as_ref())
                .filter(|it| it.to_string_lossy().starts_with(&prefix))
                .for_each(|it| _ = fs::remove_file(it));
        }
    }

    /// If the quorum went in the middle of a seal, the other devices could not tell whether that seal exists, and would show no account.
    pub(crate) async fn kill_between_seals(&mut self, devices: [&str; 2]) {
        let restart_miners = |network: &mut Self, hashrate| {
            for &miner in &NODES[4..] {
                network.configure(miner, |config| config.rigs[0].hashrate = hashrate);
                network.kill(miner);
                network.start(miner);
            }
        };
        self.until(NODES[0], "there is a seal", |status| status.seal_number.0 > 0).await;
        restart_miners(self, Some(0));
        let is_idle = async || {
            let mut states = BTreeSet::new();
            for node in NODES {
                let status = self.client(node).status().await.ok()?;
                let is_sealed = status.tip.height < status.sealed.height.plus(chain::SAVED_DEPTH);
                states.insert(is_sealed.then_some((status.tip.hash, status.seal_number))?);
            }
            (states.len() == 1).then_some(())
        };
        until("nothing is left to seal", is_idle).await;
        devices.into_iter().for_each(|device| self.kill(device));
        restart_miners(self, None);
    }

    pub(crate) fn signal(&self, node: &str, name: &str) {
        self.processes[node].signal(name);
    }

    pub(crate) fn peak_mib(&self, node: &str) -> u64 {
        server::Usage::of(self.processes[node].0.id()).unwrap().peak_kib / 1024
    }

    pub(crate) fn url(&self, node: &str) -> String {
        format!("http://127.0.0.1:{}", self.api_ports[node])
    }

    pub(crate) fn operator_url(&self, node: &str) -> String {
        format!("http://127.0.0.1:{}", self.operator_ports[node])
    }

    pub(crate) fn client(&self, node: &str) -> Client {
        Client::new(self.url(node))
    }

    pub(crate) fn basalt(&self) -> basalt::control::Client {
        basalt::control::Client::new(([127, 0, 0, 1], self.basalt_port).into(), CREDENTIAL).unwrap()
    }

    /// Starts a Basalt server that has the present blocks, and never gets another. Returns its address.
    pub(crate) async fn stalled_basalt(&mut self) -> String {
        let mut config: basalt::server::Config = toml::from_str(&self.read("basalt.toml")).unwrap();
        self.signal("basalt", "STOP");
        assert!(
            self.program("cp").arg("-r").arg(&config.data_dir).arg("stalled").status().unwrap().success()
        );
        self.signal("basalt", "CONT");
        config.listen.set_port(free_port());
        (config.data_dir, config.p2p_listen, config.block_interval_ms) = ("stalled".into(), None, None);
        self.write("stalled.toml", &toml::to_string(&config).unwrap());
        let mut command = self.command(&["basalt", "--config", "stalled.toml"]);
        self.processes.insert("stalled", Process::start(&mut command, &self.path("stalled.log")));
        let server = basalt::control::Client::new(config.listen, CREDENTIAL).unwrap();
        until("it answers", async || server.rpc::<u32>("getblockcount", Value::Array(Vec::new())).await.ok())
            .await;
        config.listen.to_string()
    }

    pub(crate) async fn until(&self, node: &str, what: &str, holds: impl Fn(&Status) -> bool) -> Status {
        let client = self.client(node);
        until(&format!("{node} says {what}"), async || client.status().await.ok().filter(&holds)).await
    }

    /// Any program, in the network's directory and with the variables that the demo prints.
    pub(crate) fn program(&self, program: impl AsRef<Path>) -> Command {
        let mut command = Command::new(program.as_ref());
        command.current_dir(&self.directory).env_remove("LARKSPUR_KEY").env("no_proxy", "*").envs([
            ("LARKSPUR_NODE", self.url(NODES[0])),
            ("LARKSPUR_BASALT", format!("127.0.0.1:{}", self.basalt_port)),
            ("LARKSPUR_BASALT_CREDENTIAL", CREDENTIAL.into()),
            ("XDG_CACHE_HOME", self.path("cache").display().to_string()),
        ]);
        command
    }

    pub(crate) fn command(&self, arguments: &[&str]) -> Command {
        let mut command = self.program(env!("CARGO_BIN_EXE_larkspur"));
        command
            .args(arguments.iter().map(|&it| if it == TOTAL { self.total_of(arguments) } else { it.into() }));
        command
    }

    fn total_of(&self, arguments: &[&str]) -> String {
        let list = self.read(arguments.iter().find(|it| it.ends_with(".csv")).unwrap());
        let total = list.trim_end().rsplit_once("Total,,").unwrap().1;
        format!("--total={total}{}", if total.parse::<u64>().is_ok() { "sat" } else { "" })
    }

    /// Whether the command succeeded, and all that it printed.
    pub(crate) async fn output(&self, mut command: Command) -> (bool, String) {
        let log = tempfile::NamedTempFile::new_in(&self.directory).unwrap();
        let succeeded = Process::start(&mut command, log.path()).succeeds().await;
        (succeeded, fs::read_to_string(log).unwrap())
    }

    /// Runs `larkspur ARGUMENTS --json`, and again after an error that says to, as a user would.
    pub(crate) async fn run(&self, arguments: &[&str]) -> Result<Value, api::Error> {
        let attempt = async || {
            let (succeeded, text) = self.output(self.command(&[arguments, &["--json"]].concat())).await;
            let json: Value = serde_json::from_str(text.lines().last().unwrap_or_default()).expect(&text);
            let outcome = if succeeded {
                Ok(json)
            } else {
                Err(serde_json::from_value::<api::Error>(json).expect(&text))
            };
            outcome.as_ref().err().is_none_or(|error| !error.is_transient()).then_some(outcome)
        };
        until(&format!("{arguments:?} gets an answer"), attempt).await
    }

    pub(crate) fn path(&self, file: &str) -> PathBuf {
        self.directory.path().join(file)
    }

    pub(crate) fn read(&self, file: &str) -> String {
        fs::read_to_string(self.path(file)).unwrap()
    }

    pub(crate) fn write(&self, file: &str, text: &str) {
        fs::write(self.path(file), text).unwrap();
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.processes.clear();
        self.clear_memory();
        if std::thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!("the network's logs are in {}", self.directory.path().display());
        }
    }
}

/// One that no other test takes, even while the node that listens on it is stopped.
pub(crate) fn free_port() -> u16 {
    static PORTS: LazyLock<Mutex<Ports>> = LazyLock::new(Mutex::default);
    PORTS.lock().unwrap().take().unwrap().port()
}
