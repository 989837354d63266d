//! What a scenario holds: a network, and the events that happen to it.

use std::io::{self, Write};
use std::num::NonZeroUsize;

use primitives::Sats;
use serde::{Deserialize, Serialize};

use super::{Recipient, Who};

/// Seconds of chain time between Larkspur blocks, on average.
pub const BLOCK_SECONDS: u64 = 30;
/// Basalt's market rate in sat/vB, until an event changes it.
pub const OPENING_MARKET_RATE: f64 = 5.0;
/// The length of an epoch in Larkspur blocks, unless the file says otherwise.
pub const DEFAULT_EPOCH_BLOCKS: u32 = 2_880;
/// The emergency delay in Basalt blocks, unless the file says otherwise.
pub const DEFAULT_EMERGENCY_DELAY_BLOCKS: u32 = 4_032;

/// A network's starting point, and what then happens to it.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Scenario {
    /// The title of the report.
    pub name: String,
    /// The vault's coins at the start.
    pub vault_outputs: Vec<Sats>,
    /// The opening fee reserve, which is also its target. Without it, one percent of the vault.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reserve: Option<Sats>,
    /// The relative hashrate of each producer key.
    pub producers: Vec<f64>,
    /// The devices.
    pub federation: FederationSize,
    /// The length of an epoch, in Larkspur blocks.
    pub epoch_blocks: u32,
    /// Basalt blocks from an election to its deadline.
    pub emergency_delay_blocks: u32,
    /// An election under this percentage of the usual rate is void. Short epochs lower it further.
    pub min_rate_percent: u8,
    /// How long elections must have been void before members vote by themselves.
    pub self_vote_seconds: u64,
    /// Multiplies the largest block, transaction and cluster that Basalt takes. With 1 they are Bitcoin's.
    pub basalt_limits: u64,
    /// Whether the events that are left when the first recycle is over are dropped.
    pub ends_with_recycle: bool,
    /// Whether the vault merges its small UTXOs before the recycle.
    pub consolidation: bool,
    /// Whether the lab's operators confirm disks and override. They approve what an event asks for in any case.
    pub operators: bool,
    /// Whether every withdrawal is a named request with a reference.
    pub references: bool,
    /// Whether the last release founds the network, and runs each node until that is upgraded.
    pub from_release: bool,
    /// The founders' stores begin with the references and the empty accounts of so many busy days, which no block has made.
    pub aged_days: u32,
    /// Whether genesis has the rig that staged forks need. It has 30 times the hashrate, which shortens the time for which nodes
    /// call a deposit address good.
    #[serde(skip)]
    pub has_spare_rig: bool,
    /// What makes fees harder to get right.
    #[serde(flatten)]
    pub fee_market: FeeMarket,
    /// What makes the machines slower than the lab's own.
    #[serde(flatten)]
    pub machines: Machines,
    /// In the order in which they fire.
    #[serde(skip)]
    pub events: Vec<Event>,
}

/// The conditions under which the vault pays its fees. By default all nodes see the same, and recipients wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct FeeMarket {
    /// Each node's fee estimates are off by a factor of its own, within 1 ± this.
    pub estimate_spread: f64,
    /// Each node sees transactions that it did not broadcast up to this late.
    pub mempool_lag: ChainTime,
    /// The share of payments that their recipients spend as soon as they see them in the mempool.
    pub eager_recipients: f64,
    /// Genesis's limit, if it is not the usual one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub daily_fee_limit: Option<Sats>,
}

/// The machines that the nodes run on. By default they are as fast and as close together as the lab's processes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Machines {
    /// Each sync of a node's disk takes this many real milliseconds longer.
    pub disk_sync_ms: u32,
    /// Each nonce and each signature by a device's key takes this many milliseconds of chain time, one at a time.
    pub device_operation_ms: u32,
    /// Whether each device and each producer process has its keys in a signer process of its own. A fault hits both.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub separate_signers: bool,
    /// Whether the nodes of those signers answer clients, each from a second replica. If not they only relay, and followers answer.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub signers_answer_clients: bool,
    /// If there is one, every producer reaches its peers through a SOCKS5 proxy that adds this many real milliseconds each way.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub proxy_delay_ms: Option<u32>,
    /// If there is one, every device, producer process and follower with an odd number prunes what is so many Basalt blocks deep.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub prune_depth: Option<u32>,
    /// Where the machines are, if not all in one place.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub regions: Option<Regions>,
}

/// Device I and producer process I are in region I mod `count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Regions {
    /// How many regions there are.
    pub count: NonZeroUsize,
    /// How far apart peers in different regions are, in real milliseconds.
    pub round_trip_ms: u32,
}

impl Machines {
    /// The first field with which a node has to play along, as `larkspurd` cannot.
    pub fn needs_fault_controls(self) -> Option<&'static str> {
        (self.disk_sync_ms > 0)
            .then_some("disk_sync_ms")
            .or((self.device_operation_ms > 0).then_some("device_operation_ms"))
            .or(self.regions.map(|_| "regions"))
            .or(self.prune_depth.map(|_| "prune_depth"))
    }
}

/// `m` of `n` devices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FederationSize {
    /// How many devices there are.
    pub n: usize,
    /// How many of them a seal and a normal spend need.
    pub m: usize,
}

impl FederationSize {
    /// How many devices a spend needs after the deadline: a majority (8 of 15), but always fewer than `m`.
    pub fn emergency(self) -> usize {
        (self.n / 2 + 1).min(self.m.saturating_sub(1))
    }
}

impl Default for FederationSize {
    fn default() -> Self {
        Self { n: 15, m: 11 }
    }
}

/// Seconds of chain time since genesis.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd, Deserialize)]
#[serde(transparent)]
pub struct ChainTime(pub f64);

impl ChainTime {
    /// The Larkspur height at which this time begins, and the seconds left to wait from there.
    pub fn split(self) -> (u64, f64) {
        ((self.0 / BLOCK_SECONDS as f64) as u64, self.0 % BLOCK_SECONDS as f64)
    }
}

impl Serialize for ChainTime {
    /// Whole seconds are written as integers, as people write them.
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.0.fract() == 0.0 {
            serializer.serialize_u64(self.0 as u64)
        } else {
            serializer.serialize_f64(self.0)
        }
    }
}

/// A client's account, by the number that the file gives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct AccountId(pub u64);

/// Something that happens, and when.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Event {
    /// When it fires.
    pub at: ChainTime,
    /// What happens.
    #[serde(flatten)]
    pub action: Action,
}

/// What an event does.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(tag = "do", rename_all = "snake_case")]
#[expect(missing_docs, reason = "the fields are those of the file, and each variant's line explains them")]
pub enum Action {
    /// `account` asks for `sats` to be paid to a recipient on Basalt.
    Withdraw {
        account: AccountId,
        #[serde(flatten)]
        recipient: Recipient,
        sats: Sats,
    },
    /// `account` pays `sats` to account number `to`, which need not exist yet.
    Transfer { account: AccountId, to: AccountId, sats: Sats },
    /// `account` pays to advertise its key, which mines nothing.
    Advertise { account: AccountId },
    /// A Basalt payment for `account`, to the address of `epoch_lag` epochs ago. The next block's `coinbase` may make it.
    Deposit {
        account: AccountId,
        sats: Sats,
        epoch_lag: u32,
        #[serde(skip_serializing_if = "Via::is_memo")]
        via: Via,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        coinbase: bool,
    },
    /// A plain Basalt payment to the vault, which feeds the fee reserve.
    TopUp { sats: Sats },
    /// The hashrate of key `producer` becomes `share`.
    Hashrate { producer: usize, share: f64 },
    /// Basalt mines nothing that pays less from now on.
    Feerate { sat_per_vb: f64 },
    /// SIGKILL.
    Kill { who: Who },
    /// SIGTERM, and a wait for the exit.
    Stop { who: Who },
    /// A dead node runs the build under test from its next start.
    Upgrade { who: Who },
    /// Starts a killed process again.
    Restart { who: Who },
    /// SIGSTOP.
    Pause { who: Who },
    /// SIGCONT.
    Resume { who: Who },
    /// Empties the memory of a killed node's machine, and with it the anchor.
    Reboot { who: Who },
    /// Deletes everything but a killed process's keys and settings.
    Wipe { who: Who },
    /// Puts back a killed process's disk as it was at `from`.
    StaleDisk { who: Who, from: ChainTime },
    /// Damages a killed node's store.
    Corrupt { who: Who },
    /// A running node's store can no longer be written, until its process ends.
    FillDisk { who: Who },
    /// A node's wall clock is `millis` real milliseconds ahead from now on, or behind if that is negative.
    SkewClock { who: Who, millis: i64 },
    /// Splits the network. Nodes on no side join the first. If it is `silent`, packets vanish and no socket closes.
    Partition {
        sides: Vec<Vec<Who>>,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        silent: bool,
    },
    /// Ends the partition.
    Heal,
    /// A longer branch replaces the newest `depth` blocks of `chain`. On Basalt, the senders of the oldest `lost_deposits`
    /// deposits in those blocks then take their money back.
    Reorg {
        chain: Ledger,
        depth: u32,
        #[serde(skip_serializing_if = "Option::is_none")]
        lost_deposits: Option<usize>,
    },
    /// A recipient of the pending payout hangs a large child on it, which is cheap unless it pays `sat_per_vb`. With
    /// `blocks`, every payout is pinned until Basalt has mined that many.
    Pin {
        #[serde(skip_serializing_if = "Option::is_none")]
        sat_per_vb: Option<f64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        blocks: Option<u32>,
    },
    /// Strangers send enough to fill `blocks` Basalt blocks up to the limit `by`, paying `sat_per_vb`.
    Fill { by: Limit, sat_per_vb: f64, blocks: u32 },
    /// The process turns hostile for good.
    Compromise { who: Who },
    /// The process of key `producer` holds its blocks back from now on. It signs honestly.
    Withhold { producer: usize },
    /// Every member's operator votes for the present rate of blocks.
    AcceptPace,
    /// A new key on a new process is proposed for a device's seat, and every operator approves.
    ReplaceDevice { who: Who },
    /// The operator of every node that an undone credit has halted accepts the loss.
    AcceptLoss,
    /// Every operator approves the newest rules.
    AmendRules,
    /// Key `producer` signs nothing from now on, and its hashrate goes on mining.
    NoSigner { producer: usize },
    /// A new follower starts on the build under test, with an empty disk.
    Join,
}

/// How a deposit says whose it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Via {
    /// It pays the vault, and has a memo.
    #[default]
    Memo,
    /// It pays the account's own deposit address.
    Address,
}

impl Via {
    fn is_memo(&self) -> bool {
        *self == Self::Memo
    }
}

/// One of the two limits on a Basalt block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    /// Its size.
    Size,
    /// Its signature operations.
    Sigops,
}

/// One of the two chains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::Display)]
#[serde(rename_all = "snake_case")]
pub enum Ledger {
    /// The sidechain.
    Larkspur,
    /// The chain that holds the vault.
    Basalt,
}

/// One `withdraw` event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Order {
    /// Its index in the file's events.
    pub event: usize,
    /// Who pays.
    pub account: AccountId,
    /// Who is paid.
    pub recipient: Recipient,
    /// What the recipient gets.
    pub sats: Sats,
}

impl Action {
    /// Whether a node has to play along, which `larkspurd` cannot.
    pub fn needs_fault_controls(&self) -> bool {
        use Action::{Compromise, Hashrate, Heal, Partition, SkewClock, Withhold};
        matches!(
            self,
            Hashrate { .. }
                | SkewClock { .. }
                | Partition { .. }
                | Heal
                | Compromise { .. }
                | Withhold { .. }
        )
    }

    /// The processes that a fault names.
    pub(crate) fn targets(&self) -> Vec<Who> {
        match *self {
            Self::Kill { who }
            | Self::Stop { who }
            | Self::Upgrade { who }
            | Self::Restart { who }
            | Self::Pause { who }
            | Self::Resume { who }
            | Self::Reboot { who }
            | Self::Wipe { who }
            | Self::StaleDisk { who, .. }
            | Self::Corrupt { who }
            | Self::FillDisk { who }
            | Self::Compromise { who }
            | Self::SkewClock { who, .. } => vec![who],
            Self::Partition { ref sides, .. } => sides.concat(),
            _ => Vec::new(),
        }
    }
}

impl Scenario {
    /// The `withdraw` events, in order.
    pub fn orders(&self) -> impl Iterator<Item = Order> + '_ {
        self.events.iter().enumerate().filter_map(|(event, Event { action, .. })| match *action {
            Action::Withdraw { account, recipient, sats } => Some(Order { event, account, recipient, sats }),
            _ => None,
        })
    }

    /// How many devices will be replaced.
    pub fn replacements(&self) -> usize {
        self.events.iter().filter(|event| matches!(event.action, Action::ReplaceDevice { .. })).count()
    }

    /// How many followers will join.
    pub fn joins(&self) -> usize {
        self.events.iter().filter(|event| event.action == Action::Join).count()
    }

    /// Each key's highest share at any time.
    pub fn highest_shares(&self) -> Vec<f64> {
        let mut highest = self.producers.clone();
        for event in &self.events {
            if let Action::Hashrate { producer, share } = event.action
                && let Some(highest) = highest.get_mut(producer)
            {
                *highest = highest.max(share);
            }
        }
        highest
    }

    /// Writes the file, one event a line so that it can be read, searched and diffed.
    pub fn write(&self, mut out: impl Write) -> io::Result<()> {
        let head = serde_json::to_string(self)?;
        write!(out, "{},\n\"events\":[", head.strip_suffix('}').unwrap_or(&head))?;
        for (index, event) in self.events.iter().enumerate() {
            out.write_all(if index == 0 { b"\n" } else { b",\n" })?;
            serde_json::to_writer(&mut out, event)?;
        }
        out.write_all(b"\n]}\n")?;
        out.flush()
    }
}
