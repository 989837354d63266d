//! A new pool joins, sees where it stands and fails over, by the commands of `docs/pools.md` and nothing else.

use std::fs;

use api::{Client, Pool, Status, SyncState};
use primitives::{Bech32Key, Key};

use crate::alerts::until_firing;
use crate::network::{NODES, Network, Process, RECIPIENT, free_port, repository, until};

/// The daemons are the test's own binary, and end when the shell's input does.
const PRELUDE: &str = r#"
exec 3<&0
larkspur() { "$LARKSPUR" "$@"; }
larkspurd() { exec "$LARKSPUR" node --exit-with-stdin "$@" <&3; }
larkspur-signer() { exec "$LARKSPUR" node-signer --exit-with-stdin "$@" <&3; }
"#;

/// One of the pool's machines: a directory, with ports and a memory of its own.
struct Machine {
    name: &'static str,
    ports: [u16; 3],
    shell: Option<Process>,
}

/// The guide's block of commands that has these words.
fn block(words: &str) -> String {
    let guide = fs::read_to_string(repository("docs/pools.md")).unwrap();
    let mut blocks = guide.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    blocks.find(|block| block.contains(words)).expect(words).into()
}

impl Machine {
    fn new(network: &Network, name: &'static str) -> Self {
        fs::create_dir(network.path(name)).unwrap();
        network.write(&format!("{name}/genesis.json"), &network.read("genesis.json"));
        Self { name, ports: [(); 3].map(|()| free_port()), shell: None }
    }

    fn bash(&self, network: &Network, commands: &str) -> std::process::Command {
        let [p2p, api, operator] = self.ports;
        let commands = commands
            .replace("0.0.0.0:7700", &format!("127.0.0.1:{p2p}"))
            .replace(":7780", &format!(":{api}"))
            .replace(":7790", &format!(":{operator}"))
            .replace(":8332", &format!(":{}", network.basalt_port))
            .replace("\nEND\n", "\ntesting = true\nfaults = { machine_memory = \"memory\" }\nEND\n");
        let config: node::Config = toml::from_str(&network.read("device-1.toml")).unwrap();
        let hosts = Vec::from_iter(config.p2p.federation.iter().map(|host| format!("\"{host}\"")));
        let mut bash = network.program("bash");
        bash.current_dir(network.path(self.name)).args(["-ec", &format!("{PRELUDE}{commands}")]).envs([
            ("LARKSPUR", env!("CARGO_BIN_EXE_larkspur").into()),
            ("FEDERATION", hosts.join(", ")),
            ("RIG_NODE", network.url("producer-1")),
            ("ADDRESS", RECIPIENT.into()),
        ]);
        bash
    }

    fn start(&mut self, network: &Network, commands: &str) {
        let mut bash = self.bash(network, &format!("{commands}wait"));
        self.shell = Some(Process::start(&mut bash, &network.path(&format!("{}.log", self.name))));
    }

    async fn run(&self, network: &Network, commands: &str) -> String {
        let (succeeded, said) = network.output(self.bash(network, commands)).await;
        assert!(succeeded, "{said}");
        said
    }

    async fn stop(&mut self) {
        self.shell.take().unwrap().close_input().await;
    }

    async fn power_off(&mut self, network: &Network) {
        self.stop().await;
        fs::remove_dir_all(network.path(self.name).join("memory")).unwrap();
    }

    async fn until(&self, what: &str, holds: impl Fn(&Status) -> bool) {
        let client = Client::new(format!("http://127.0.0.1:{}", self.ports[2]));
        until(&format!("{} says {what}", self.name), async || client.status().await.ok().filter(&holds))
            .await;
    }

    async fn until_pool(&self, what: &str, holds: impl Fn(&Pool) -> bool) {
        self.until(what, |status| pool(status).is_some_and(&holds)).await;
    }
}

fn pool(status: &Status) -> Option<&Pool> {
    status.role.as_ref()?.pool.as_ref()
}

fn arrive(pool: &Pool) -> bool {
    pool.signatures.as_ref().is_some_and(|it| it.arrive)
}

fn point_rig(network: &mut Network, producer: &'static str, target: Key) {
    network.configure(producer, |it| it.rigs[0].target = target);
    network.kill(producer);
    network.start(producer);
}

async fn until_own_pool(network: &Network, node: &str, what: &str, holds: impl Fn(&Pool) -> bool) {
    let client = Client::new(network.operator_url(node));
    until(what, async || client.status().await.ok().filter(|it| pool(it).is_some_and(&holds))).await;
}

#[tokio::test]
async fn a_new_pool_joins_by_its_guide_sees_that_it_is_elected_and_fails_over_to_its_standby() {
    let mut network = Network::running().await;
    let (mut first, mut standby) = (Machine::new(&network, "first"), Machine::new(&network, "standby"));
    first.start(&network, &block("keygen"));
    standby.start(&network, &block("keygen").replace(r#"["signing.key"]"#, "[]"));
    first
        .until_pool("its key is unknown", |it| it.keys[0].reason.iter().any(|it| it.contains("advertised")))
        .await;

    // It gets three quarters of the hashrate, so that nothing is sealed without it.
    let key = network.key("first/signing");
    ["producer-1", "producer-2"].into_iter().for_each(|rig| point_rig(&mut network, rig, key));
    network.until("producer-1", "it is ready", |it| it.sync_state == SyncState::Ready).await;
    first.run(&network, &block("advertise")).await;
    first.until_pool("it leads", |it| it.keys[0].eligible && it.keys[0].rank == Some(1)).await;
    let has_most = |it: &Status| it.role.iter().flat_map(|it| &it.seats).any(|it| it.weight.0 > 60);
    first.until("it has most of the weight", |it| has_most(it) && pool(it).is_some_and(arrive)).await;
    let metrics = async || {
        let said = network.output(first.bash(&network, &block("metrics"))).await.1;
        let eligible = format!("larkspur_pool_eligible{{key=\"{}\"}} 1", Bech32Key(key));
        (said.contains(&eligible) && said.contains("larkspur_pool_signatures_arrive 1")).then_some(())
    };
    until("its metrics say so", metrics).await;

    standby.until("it is ready", |it| it.sync_state == SyncState::Ready).await;
    first.power_off(&network).await;
    standby.stop().await;
    fs::copy(network.path("first/signing.key"), network.path("standby/signing.key")).unwrap();
    standby.start(&network, &block("sed -i"));
    network.run(&["wallet", "withdraw", "1btc", RECIPIENT, "--new", "--wait"]).await.unwrap();
    let vouches =
        |it: &Pool| it.signatures.as_ref().is_some_and(|it| it.arrive && it.can_vouch && !it.runs_twice);
    standby.until_pool("it signs and vouches", vouches).await;

    // By mistake, the old machine comes back with the key.
    first.start(&network, &block("sed -i"));
    for machine in [&first, &standby] {
        let has_stopped = |it: &Pool| it.signatures.as_ref().is_some_and(|it| it.runs_twice && !it.can_vouch);
        machine.until_pool("it has stopped vouching", has_stopped).await;
    }
    first.stop().await;
    standby.stop().await;
}

#[tokio::test]
async fn a_pool_is_alerted_when_its_signatures_stop_and_when_it_mines_for_a_key_without_a_signer() {
    let mut network = crate::alerts::quiet_network().await;
    let (at, absent) =
        (network.operator_url("producer-3"), network.run(&["keygen", "absent.key"]).await.unwrap());
    let lost = |words: &'static str| {
        move |it: &Pool| it.signatures.iter().flat_map(|it| &it.reason).any(|it| it.contains(words))
    };
    // Its weight is in no seal, since the other two make a quorum.
    until_own_pool(&network, "producer-3", "its signatures arrive", arrive).await;

    network.run(&["signer", "pause", "--node", &at, "--data-dir", "producer-3"]).await.unwrap();
    until_own_pool(&network, "producer-3", "it is paused", lost("paused")).await;
    network.run(&["signer", "resume", "--node", &at, "--data-dir", "producer-3"]).await.unwrap();
    until_own_pool(&network, "producer-3", "its signatures arrive again", arrive).await;

    network.configure("producer-3", |it| it.p2p.federation.truncate(1));
    let absent = absent["key"].as_str().unwrap().parse::<Bech32Key>().unwrap().0;
    point_rig(&mut network, "producer-3", absent);
    network.until(NODES[6], "it has peers", |it| it.peers > 0).await;
    network.run(&["wallet", "advertise", "--key", "absent.key", "--node", &at, "--wait"]).await.unwrap();
    until_own_pool(&network, "producer-3", "it reaches too few devices", lost("too few devices")).await;
    until_firing(&network, &["SignaturesLost", "PoolNotEligible"]).await;
    let election = crate::http::answer(async || network.client("device-1").election().await).await.unwrap();
    assert_eq!(Vec::from_iter(election.unenrolled.iter().map(|it| it.key)), [absent]);
    assert!(election.leaders.iter().all(|it| it.key != absent));
}
