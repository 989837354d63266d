//! The node's settings, as an operator writes them in TOML.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::{fs, io};

#[cfg(feature = "faults")]
pub use p2p::Region;
use primitives::{Bech32Key, Key};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use p2p::Config as P2p;

/// A node's settings. Relative paths are resolved against the directory of the file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network's genesis file.
    pub genesis: PathBuf,
    /// Where the node keeps its store and its cookie. Never restore a device's from a backup: an empty one is safer.
    pub data_dir: PathBuf,
    /// Opens the fault controls to whoever has the node's cookie, and lifts the API's limits. `larkspurd` refuses it.
    // It lets a test inject faults and ask at any rate; no gain in speed was measured. It is off because whoever has the cookie
    // could then make the node sign anything. Turn it on only where no real money is held. See journal/daemon.md.
    #[serde(default)]
    pub testing: bool,
    /// Whether a node with an empty disk replays every block, instead of joining by snapshot. One that keeps `api.index` always does.
    // It gains a check of every old signature and state. It is off because five busy years then take hours, and an unpruned Basalt
    // server. Turn it on for a node that is to check the whole history itself. See journal/joining.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub replay_from_genesis: bool,
    /// Whether the node deletes the blocks that are over two weeks old. Its Basalt server may then prune too.
    // It keeps the disk at the size of the state and about 17 days of history. It is off because the node then answers `pruned` about
    // older payments, and because some nodes must keep every block. Turn it on for a signer that serves no clients. See journal/pruning.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub prune: bool,
    /// The keys of devices whose proposals this node will not sign. The status names those that ask for costly payouts.
    // Listing a device stops it from wasting the reserve with this node's signature; the saving was not measured. The list is
    // empty because each entry leaves one coordinator fewer. Add a device that keeps overpaying, as docs/runbook.md says. See
    // journal/operators.md.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub refuse_coordinators: Vec<Bech32Key>,
    /// What to call each device. A name goes with a key, so it never passes to the next holder of a seat.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub device_names: BTreeMap<Bech32Key, DeviceName>,
    /// The key files.
    pub keys: Keys,
    /// The process that holds the signing keys and the rigs in this node's place, if there is one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub signer: Option<Signer>,
    /// The rigs that this node mines with.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rigs: Vec<RigConfig>,
    /// When its members vote to lower the usual rate of elections.
    #[serde(default)]
    pub elections: Elections,
    /// How it finds its peers, and they it.
    #[serde(default)]
    pub p2p: P2p,
    /// The HTTP API and the dashboard. A node with a separate signer needs a replica and a store of its own for them, so without this
    /// section it only relays. Any other node then takes the defaults.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub api: Option<server::Settings>,
    /// The port for health checks, metrics and the operator's routes.
    #[serde(default)]
    pub operator: Operator,
    /// The node's own source of Basalt's blocks and mempool.
    pub basalt: basalt_client::Settings,
    /// Faults that apply from startup. They need `testing`.
    // Each of these harms the node on purpose, so all are off, and only a test should set one. They gain a test its fault, and no
    // speed but for `share_derivations_in`, whose gain was not measured. See journal/daemon.md and journal/deriving-addresses.md.
    #[cfg(feature = "faults")]
    #[serde(default, skip_serializing_if = "Faults::is_none")]
    pub faults: Faults,
}

/// A device's name, which tells an operator whom to call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct DeviceName(String);

/// The key files, each in the format of [`keyfile`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Keys {
    /// The one key by which peers know this node.
    pub identity: PathBuf,
    /// A device's key, or a producer's keys. A node with none only follows.
    #[serde(default)]
    pub signing: Vec<PathBuf>,
    /// The owner keys of the rigs, in any order.
    #[serde(default)]
    pub rig_owners: Vec<PathBuf>,
    /// Lets `larkspurd` hold those two kinds of key itself, with no separate signer.
    // It saves the second process, whose cost is in docs/performance.md. It is off because whoever hacks the process that
    // faces the network could then copy the keys. Turn it on for a test, or to upgrade a node before moving its keys. See
    // journal/keys-apart-by-default.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub in_this_process: bool,
    /// The key of an account that buys a watch for any address of this node's clients whose free watch is crowded out.
    // It lets those addresses outlast this disk during a flood; there is no speed to measure. It is off because it needs an account
    // with money. Set it at a node that serves depositors. See journal/customer-numbers.md.
    pub sponsor: Option<PathBuf>,
}

/// A separate signer. `larkspur-signer` reads the same settings as its node, and alone opens `keys.signing` and `keys.rig_owners`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Signer {
    /// The Unix socket that the node makes, and the signer dials.
    pub socket: PathBuf,
    /// Where the signer keeps its own store, its record, and the socket and the cookie for its operator.
    pub data_dir: PathBuf,
}

/// What to do with one of the genesis file's rigs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RigConfig {
    /// Its place in the genesis file's list.
    pub index: u32,
    /// The key that its blocks earn weight for.
    #[serde(with = "primitives::as_bech32")]
    pub target: Key,
    /// The hashrate to use. Without one, the rig runs at its ceiling.
    pub hashrate: Option<u64>,
}

/// The vote that a member's node casts by itself, so that elections resume after hashrate has left for good.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Elections {
    /// Whether the node votes by itself. If not, only the operator votes.
    pub self_vote: bool,
    /// How long elections must have been void first, in chain time. An attacker who can silence other producers for
    /// this long gains weight, so do not shorten it on a network that holds money.
    pub self_vote_seconds: u64,
}

/// The operator's port. It has no rate limit, so the public must not be able to reach it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Operator {
    /// Where to serve it.
    pub listen: SocketAddr,
    /// The names by which it may be called, besides IP addresses and `localhost`.
    // It lets monitoring call the port by name; there is no gain to measure. It is empty so that a web page cannot reach the port
    // by rebinding a name of its own. List a name that your monitoring uses. See
    // journal/bugs/small-faults-of-the-api-and-the-wallet.md.
    pub hosts: Vec<String>,
}

/// The faults that a test has injected into this node.
#[cfg(feature = "faults")]
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Faults {
    /// The peers on the other side of a partition.
    pub cut_off: Vec<p2p::Identity>,
    /// Whether their packets vanish, so that no socket closes.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub cut_is_silent: bool,
    /// Which peers are near, and how far away the others are.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub region: Option<Region>,
    /// How many milliseconds longer each sync of the disk takes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disk_sync_ms: Option<u32>,
    /// How many milliseconds of chain time each use of a signing key takes, one at a time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub device_operation_ms: Option<u32>,
    /// How far the node's wall clock is ahead, or behind if negative.
    pub clock_offset_ms: i64,
    /// Whether the node is hostile.
    pub compromised: bool,
    /// Whether it holds its blocks back.
    pub withholding: bool,
    /// Whether it goes without the blocks below the snapshot from which it has started.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub fetches_no_old_blocks: bool,
    /// How many Basalt blocks a node that prunes takes for two weeks.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub prune_depth: Option<u32>,
    /// How much longer it takes to derive each address but that of genesis.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub derive_seconds: Option<u64>,
    /// A directory in which the nodes of one machine leave each other the addresses that they have derived.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub share_derivations_in: Option<PathBuf>,
    /// A directory that stands in for this machine's memory, with its anchors and founding marks. Removing it is a reboot.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub machine_memory: Option<PathBuf>,
}

/// Why a configuration file cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("configuration {}: {problem}", path.display())]
pub struct ConfigError {
    /// The file.
    pub path: PathBuf,
    /// What is wrong with it.
    pub problem: ConfigProblem,
}

/// What is wrong with a configuration file.
#[derive(Debug, thiserror::Error)]
pub enum ConfigProblem {
    /// It cannot be read.
    #[error("{0}")]
    Io(#[from] io::Error),
    /// It is not TOML, or a setting is missing, unknown or of the wrong kind.
    #[error("line {0}: {1}")]
    Syntax(usize, String),
    /// It holds a secret key, which a later error could quote.
    #[error("line {0} holds a secret key; put that in a key file, and name the file here")]
    SecretKey(usize),
    /// The node could rewrite its signer's chain.
    #[error("`signer.data_dir` must differ from `data_dir`")]
    SharedDataDir,
    /// It says both that the node holds the keys and that its signer does.
    #[error("`keys.in_this_process = true` contradicts the section `signer`; remove one of the two")]
    KeysInBothProcesses,
    /// The index lists every block's entries.
    #[error(
        "`prune = true` contradicts `api.index = true`, since the index needs every block; remove one of the two"
    )]
    PrunedIndex,
    /// It asks for faults on a node that is not for tests.
    #[cfg(feature = "faults")]
    #[error("[faults] needs `testing = true`")]
    FaultsWithoutTesting,
}

impl Config {
    /// Reads and checks a file, and resolves its paths.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let read = || Self::parse(&read_text(path)?, path.parent().unwrap_or(Path::new("")));
        read().map_err(|problem| ConfigError { path: path.into(), problem })
    }

    /// The text of a file with these settings. Fails on a path that is not Unicode.
    pub fn to_toml(&self) -> Result<String, toml::ser::Error> {
        toml::to_string_pretty(self)
    }

    /// Whether the process that faces the network would hold a signing key or a rig's.
    pub fn exposes_keys(&self) -> bool {
        self.signer.is_none() && !(self.keys.signing.is_empty() && self.keys.rig_owners.is_empty())
    }

    pub(crate) fn keeps_index(&self) -> bool {
        self.api.as_ref().is_some_and(|it| it.index)
    }

    /// How deep in Basalt a snapshot must be before the node deletes what lies below it, if it prunes.
    pub(crate) fn prune_depth(&self) -> Option<u32> {
        let depth = self.prune.then_some(chain::PRUNE_DEPTH);
        #[cfg(feature = "faults")]
        let depth = depth.and(self.faults.prune_depth).or(depth);
        depth
    }

    /// What is left for a node whose signer is separate: no secret but its identity and its sponsor's key.
    pub(crate) fn without_keys(&self) -> Self {
        let keys = Keys { signing: Vec::new(), rig_owners: Vec::new(), ..self.keys.clone() };
        #[cfg(feature = "faults")]
        let faults = Faults { compromised: false, withholding: false, ..self.faults.clone() };
        Self {
            keys,
            #[cfg(feature = "faults")]
            faults,
            ..self.clone()
        }
    }

    fn parse(text: &str, directory: &Path) -> Result<Self, ConfigProblem> {
        let mut config: Self = parse_toml(text)?;
        #[cfg(feature = "faults")]
        if !config.testing && !config.faults.is_none() {
            return Err(ConfigProblem::FaultsWithoutTesting);
        }
        config.basalt.resolve(directory);
        let Keys { identity, signing, rig_owners, sponsor, .. } = &mut config.keys;
        let fixed = [&mut config.genesis, &mut config.data_dir, identity];
        let of_signer = config.signer.iter_mut().flat_map(|it| [&mut it.socket, &mut it.data_dir]);
        for path in fixed.into_iter().chain(of_signer).chain(signing).chain(rig_owners).chain(sponsor) {
            *path = directory.join(&*path);
        }
        if config.signer.as_ref().is_some_and(|it| it.data_dir == config.data_dir) {
            return Err(ConfigProblem::SharedDataDir);
        }
        if config.signer.is_some() && config.keys.in_this_process {
            return Err(ConfigProblem::KeysInBothProcesses);
        }
        if config.prune && config.keeps_index() {
            return Err(ConfigProblem::PrunedIndex);
        }
        #[cfg(feature = "faults")]
        config.faults.machine_memory.iter_mut().for_each(|path| *path = directory.join(&*path));
        Ok(config)
    }
}

/// The text of a file that a person may have edited or saved, on any system.
pub fn read_text(path: &Path) -> std::io::Result<String> {
    Ok(primitives::text::decode(&fs::read(path)?)?.into_owned())
}

/// The first line that holds a secret key. Ask before parsing a file that should hold none, since a parser's error quotes its input.
pub fn line_of_secret_key(text: &str) -> Option<usize> {
    text.to_ascii_lowercase().lines().position(|line| line.contains("larksecret1")).map(|index| index + 1)
}

/// Parses settings that may hold a password. No error quotes a line or a string of theirs, since it ends up in a log.
pub fn parse_toml<T: DeserializeOwned>(text: &str) -> Result<T, ConfigProblem> {
    let line_at = |offset| 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
    if let Some(line) = line_of_secret_key(text) {
        return Err(ConfigProblem::SecretKey(line));
    }
    toml::from_str(text).map_err(|error| {
        // Serde quotes a string that stands where something else was expected.
        let quoting = error.message().split_once("string \"");
        let around = quoting.and_then(|(before, rest)| Some((before, rest.rsplit_once('"')?.1)));
        let message =
            around.map_or(error.message().into(), |(before, after)| format!("{before}string{after}"));
        ConfigProblem::Syntax(line_at(error.span().unwrap_or_default().start), without_values(&message))
    })
}

/// Serde puts numbers and unknown keys in backticks. Of what stands there, this keeps only names and single signs.
fn without_values(message: &str) -> String {
    let is_name = |text: &str| {
        text.starts_with(|it: char| it.is_ascii_lowercase())
            && text.chars().all(|it| it.is_ascii_alphanumeric() || it == '_')
    };
    let is_sign = |text: &str| text.len() <= 3 && !text.contains(char::is_alphanumeric);
    let parts = message.split('`').enumerate();
    let kept =
        parts.map(|(place, part)| if place % 2 == 0 || is_name(part) || is_sign(part) { part } else { "…" });
    Vec::from_iter(kept).join("`")
}

impl TryFrom<String> for DeviceName {
    type Error = &'static str;

    /// The metrics library does not escape a label, so one bad name would spoil the whole scrape.
    fn try_from(name: String) -> Result<Self, Self::Error> {
        if name.is_empty() || name.contains(|it: char| it.is_control() || it == '"' || it == '\\') {
            return Err(
                "a device's name must not be empty, or hold a double quote, a backslash or a line break",
            );
        }
        Ok(Self(name))
    }
}

impl From<DeviceName> for String {
    fn from(name: DeviceName) -> Self {
        name.0
    }
}

#[cfg(feature = "faults")]
impl Faults {
    fn is_none(&self) -> bool {
        *self == Self::default()
    }

    pub(crate) fn of_links(&self) -> p2p::Faults {
        let cut = p2p::Cut { peers: self.cut_off.iter().copied().collect(), is_silent: self.cut_is_silent };
        p2p::Faults { cut, region: self.region.clone().unwrap_or_default() }
    }
}

impl Default for Elections {
    fn default() -> Self {
        Self { self_vote: true, self_vote_seconds: chain::SELF_VOTE_SECONDS }
    }
}

impl Default for Operator {
    fn default() -> Self {
        Self { listen: (Ipv4Addr::LOCALHOST, 7790).into(), hosts: Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SMALLEST: &str = r#"
        genesis = "genesis.json"
        data_dir = "/var/lib/larkspur"
        keys.identity = "identity.key"
        basalt.url = "http://127.0.0.1:8332"
    "#;

    fn parse(extra: &str) -> Result<Config, ConfigProblem> {
        Config::parse(&format!("{SMALLEST}{extra}"), Path::new("/etc/larkspur"))
    }

    #[test]
    fn a_node_that_is_told_nothing_listens_on_loopback_and_has_no_fault_controls() {
        let config = parse("").unwrap();

        for address in [config.p2p.listen, config.api.unwrap_or_default().listen, config.operator.listen] {
            assert!(address.ip().is_loopback());
        }
        assert!(!config.testing);
    }

    #[test]
    fn relative_paths_start_from_the_file() {
        let config = parse("").unwrap();

        assert_eq!(config.keys.identity, Path::new("/etc/larkspur/identity.key"));
        assert_eq!(config.data_dir, Path::new("/var/lib/larkspur"));
    }

    #[test]
    fn a_node_prunes_only_if_it_is_told_to_and_keeps_no_index() {
        assert_eq!(parse("").unwrap().prune_depth(), None);
        let parse = |first: &str| Config::parse(&format!("{first}\n{SMALLEST}"), Path::new(""));
        assert_eq!(parse("prune = true").unwrap().prune_depth(), Some(2_016));
        assert!(matches!(parse("prune = true\napi.index = true"), Err(ConfigProblem::PrunedIndex)));
    }

    #[test]
    fn a_misspelt_setting_is_refused_by_name() {
        assert!(parse("p2p.bootsrap = []").unwrap_err().to_string().contains("unknown field `bootsrap`"));
    }

    #[test]
    fn an_error_names_the_line_but_quotes_no_secret() {
        let (url, key) = ("http://user:hunter2@127.0.0.1:8332", keyfile::generate().to_bech32());
        for mistake in [
            format!("basalt.url = \"{url}"),
            format!("basalt.url = {url}"),
            format!("basalt.uri = \"{url}\""),
            format!("basalt = \"{url}\""),
            format!("basalt.\"{url}\" = 1"),
            "basalt.url = 987654321".into(),
            format!("basalt = {{ url = \"{url}\", p2p = 8333 }}"),
            format!("keys.identity = \"{}\"", key.as_str()),
        ] {
            let error = Config::parse(&format!("# A node\n{mistake}"), Path::new("")).unwrap_err();
            let text = format!("{error} {error:?}");
            assert!(!text.contains("hunter2") && !text.contains(key.as_str()), "{text}");
            assert!(!text.contains("987654321"), "{text}");
            assert!(text.starts_with("line 2"), "{text}");
        }
    }

    #[test]
    fn a_name_that_would_break_out_of_a_metrics_label_is_refused() {
        let named = |name| parse(&format!("device_names.{} = '{name}'", Bech32Key(Key([7; 32]))));

        assert!(named("Zürich & Co., +41 00").is_ok());
        for name in ["", "a\"b", "a\\", "a\tb"] {
            assert!(named(name).unwrap_err().to_string().contains("a device's name"), "{name}");
        }
    }

    #[test]
    fn faults_need_testing() {
        assert!(matches!(parse("faults.compromised = true"), Err(ConfigProblem::FaultsWithoutTesting)));

        let config = parse("faults.compromised = true\ntesting = true").unwrap();
        assert_eq!(Config::parse(&config.to_toml().unwrap(), Path::new("")).unwrap(), config);
    }
}
