//! The networks that `testing/golden/released/record-network` packed, unpacked and run by this build.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, Instant};

use lab::cluster::Ports;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::process::{Child, Command};

pub(crate) const NODES: [&str; 7] =
    ["device-1", "device-2", "device-3", "device-4", "producer-1", "producer-2", "follower"];

pub(crate) const ARCHIVES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/golden/released");

/// The ports in the packed settings. A node's are the first three plus its place in [`NODES`].
const PEER_PORT: usize = 11_400;
const API_PORT: usize = 11_410;
const OPERATOR_PORT: usize = 11_420;
const BASALT_PORT: usize = 11_430;

/// Only a test that is going to fail waits this long.
const TIMEOUT: Duration = Duration::from_secs(180);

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

pub(crate) struct Released {
    processes: BTreeMap<&'static str, Child>,
    directory: TempDir,
    /// What stands in for each packed port.
    addresses: BTreeMap<usize, SocketAddr>,
    _ports: Ports,
}

impl Released {
    /// The network of release 0.1.0.
    pub(crate) async fn unpack() -> Self {
        Self::of("0.1.0").await
    }

    /// Unpacks the files and starts Basalt. The settings are the release's, with ports that are free now. Tests that run side by side
    /// have the same keys, so each network also gets a machine's memory of its own.
    pub(crate) async fn of(release: &str) -> Self {
        let archive = format!("{ARCHIVES}/{release}.tar.gz");
        let (directory, mut ports) = (TempDir::new().unwrap(), Ports::default());
        let unpack = Command::new("tar").args(["-xzof", &archive]).current_dir(&directory).status().await;
        assert!(unpack.unwrap().success());
        let of_nodes = [PEER_PORT, API_PORT, OPERATOR_PORT].into_iter().flat_map(|it| it..it + NODES.len());
        let packed = of_nodes.chain([BASALT_PORT, BASALT_PORT + 1]);
        let addresses = packed.map(|port| (port, ports.take().unwrap())).collect();
        let mut network = Self { processes: BTreeMap::new(), directory, addresses, _ports: ports };
        for file in NODES.map(|node| format!("{node}/node.toml")).into_iter().chain(["basalt.toml".into()]) {
            fs::write(network.path(&file), network.with_free_ports(&network.read(&file))).unwrap();
        }
        for file in NODES.map(|node| format!("{node}/node.toml")) {
            let settings =
                format!("testing = true\nfaults.machine_memory = \"memory\"\n{}", network.read(&file));
            fs::write(network.path(&file), settings).unwrap();
        }
        network.start_basalt().await;
        network
    }

    fn with_free_ports(&self, settings: &str) -> String {
        let mut parts = settings.split("127.0.0.1:");
        let first = parts.next().unwrap().to_owned();
        parts.fold(first, |text, part| {
            let (port, rest) = part.split_at(5);
            format!("{text}{}{rest}", self.addresses[&port.parse().unwrap()])
        })
    }

    fn command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_larkspur"));
        command
            .args(arguments)
            .current_dir(&self.directory)
            .kill_on_drop(true)
            .env_remove("LARKSPUR_KEY")
            .envs([
                ("no_proxy", "*".into()),
                ("LARKSPUR_NODE", self.url("follower", API_PORT)),
                ("LARKSPUR_BASALT", self.addresses[&BASALT_PORT].to_string()),
            ]);
        command
    }

    fn spawn(&mut self, name: &'static str, arguments: &[&str]) {
        let log = File::options().create(true).append(true).open(self.path(&format!("{name}.log"))).unwrap();
        let mut command = self.command(arguments);
        command.stdin(Stdio::piped()).stdout(log.try_clone().unwrap()).stderr(log);
        self.processes.insert(name, command.spawn().unwrap());
    }

    pub(crate) fn start(&mut self, node: &'static str) {
        self.spawn(node, &["node", "--exit-with-stdin", "--config", &format!("{node}/node.toml")]);
    }

    /// Returns once it answers.
    pub(crate) async fn start_basalt(&mut self) {
        self.spawn("basalt", &["basalt", "--config", "basalt.toml"]);
        until("Basalt answers", async || self.basalt().rpc::<u32>("getblockcount", json!([])).await.ok())
            .await;
    }

    pub(crate) async fn kill(&mut self, node: &str) {
        self.processes.remove(node).unwrap().kill().await.unwrap();
    }

    /// Follows the runbook's steps for the upgrade, up to the moment at which every node is ready. The devices have no anchors, as after a reboot.
    pub(crate) async fn upgrade(&mut self) {
        NODES.into_iter().for_each(|node| self.start(node));
        for device in &NODES[..3] {
            self.until(device, "status", |status| {
                status["reason"].as_str().is_some_and(|it| it.contains("is cold"))
            })
            .await;
            let (node, data) = (self.url(device, OPERATOR_PORT), format!("{device}/data"));
            assert!(self.run(&["device", "confirm-disk", "--node", &node, "--data-dir", &data]).await.0);
        }
        for node in NODES {
            self.until(node, "status", |status| status["sync_state"] == "ready").await;
        }
    }

    /// Runs `larkspur ARGUMENTS --json`, and again after an error that says to. Returns whether it succeeded, and what it printed last.
    pub(crate) async fn run(&self, arguments: &[&str]) -> (bool, Value) {
        let attempt = async || {
            let output = self.command(arguments).arg("--json").output().await.unwrap();
            let text = String::from_utf8([output.stderr, output.stdout].concat()).unwrap();
            let said: Value = serde_json::from_str(text.lines().last().unwrap_or_default()).expect(&text);
            let is_transient =
                serde_json::from_value(said.clone()).is_ok_and(|it: api::Error| it.is_transient());
            (!is_transient).then_some((output.status.success(), said))
        };
        until(&format!("{arguments:?} gets an answer"), attempt).await
    }

    /// The first answer of `node` to `GET /v1/PATH` that `holds`.
    pub(crate) async fn until(&self, node: &str, path: &str, holds: impl Fn(&Value) -> bool) -> Value {
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let url = format!("{}/v1/{path}", self.url(node, OPERATOR_PORT));
        let ask = async || client.get(&url).send().await.ok()?.error_for_status().ok()?.json().await.ok();
        until(&format!("{node} has the answer to {path}"), async || ask().await.filter(&holds)).await
    }

    pub(crate) async fn metrics(&self, node: &str) -> String {
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        client
            .get(format!("{}/metrics", self.url(node, OPERATOR_PORT)))
            .send()
            .await
            .unwrap()
            .text()
            .await
            .unwrap()
    }

    pub(crate) fn client(&self, node: &str) -> api::Client {
        api::Client::new(self.url(node, OPERATOR_PORT))
    }

    fn url(&self, node: &str, first_port: usize) -> String {
        format!("http://{}", self.addresses[&(first_port + NODES.iter().position(|it| *it == node).unwrap())])
    }

    pub(crate) fn basalt(&self) -> basalt::control::Client {
        basalt::control::Client::new(self.addresses[&BASALT_PORT], "released").unwrap()
    }

    /// One of the answers that the release gave its users.
    pub(crate) fn told(&self, name: &str) -> Value {
        serde_json::from_str(&self.read(&format!("told/{name}.json"))).unwrap()
    }

    pub(crate) fn path(&self, file: &str) -> PathBuf {
        self.directory.path().join(file)
    }

    pub(crate) fn read(&self, file: &str) -> String {
        fs::read_to_string(self.path(file)).unwrap()
    }
}

impl Drop for Released {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!("the network's logs are in {}", self.directory.path().display());
        }
    }
}
