//! Reading a scenario file, with errors that name the place.

use std::path::Path;

use primitives::Sats;
use serde::Deserialize;

use super::generate::Background;
use super::who::Several;
use super::{
    AccountId, Action, BadScenario, ChainTime, DEFAULT_EMERGENCY_DELAY_BLOCKS, DEFAULT_EPOCH_BLOCKS, Event,
    FederationSize, FeeMarket, Kind, Ledger, Limit, Machines, Recipient, Regions, Scenario, Via, Who,
};

/// So that a file with a comment on every event does not bury the terminal.
const MAX_IGNORED: usize = 5;

/// A valid scenario, and what else its file held.
#[derive(Debug)]
pub struct Parsed {
    /// The scenario.
    pub scenario: Scenario,
    /// The first few fields that mean nothing to us. They may be comments, or they may be typing errors.
    pub ignored: Vec<String>,
}

impl Scenario {
    /// Reads and validates a file.
    pub fn read(path: &Path) -> Result<Parsed, BadScenario> {
        let text =
            node::config::read_text(path).map_err(|error| BadScenario::at("cannot read the file", error))?;
        Self::parse(text.as_bytes())
    }

    /// Parses and validates the text of a file.
    pub fn parse(json: &[u8]) -> Result<Parsed, BadScenario> {
        let mut ignored = Vec::new();
        let mut note = |path: serde_ignored::Path| {
            if ignored.len() < MAX_IGNORED {
                ignored.push(path.to_string());
            }
        };
        let mut reader = serde_json::Deserializer::from_slice(json);
        let file: File =
            serde_path_to_error::deserialize(serde_ignored::Deserializer::new(&mut reader, &mut note))
                .map_err(|error| match error.path().iter().next() {
                    Some(_) => BadScenario::at(error.path(), error.inner()),
                    None => BadScenario::at("the top level", error.inner()),
                })?;
        reader.end().map_err(|error| BadScenario::at("after the scenario", error))?;

        let origins =
            file.events.iter().enumerate().flat_map(|(index, entry)| entry.0.iter().map(move |_| index));
        let origins: Vec<usize> = origins.collect();
        let mut scenario = Self {
            name: file.name.unwrap_or_else(|| "unnamed".into()),
            vault_outputs: file.vault_outputs,
            reserve: file.reserve,
            producers: file.producers,
            federation: file.federation.unwrap_or_default(),
            epoch_blocks: file.epoch_blocks.unwrap_or(DEFAULT_EPOCH_BLOCKS),
            emergency_delay_blocks: file.emergency_delay_blocks.unwrap_or(DEFAULT_EMERGENCY_DELAY_BLOCKS),
            min_rate_percent: file.min_rate_percent.unwrap_or(chain::Params::default().min_rate_percent),
            self_vote_seconds: file.self_vote_seconds.unwrap_or(chain::SELF_VOTE_SECONDS),
            basalt_limits: file.basalt_limits.unwrap_or(1),
            ends_with_recycle: file.ends_with_recycle.unwrap_or_default(),
            consolidation: file.consolidation.unwrap_or(true),
            operators: file.operators.unwrap_or(true),
            references: file.references.unwrap_or_default(),
            from_release: file.from_release.unwrap_or_default(),
            aged_days: file.aged_days.unwrap_or_default(),
            has_spare_rig: true,
            fee_market: FeeMarket {
                estimate_spread: file.estimate_spread.unwrap_or_default(),
                mempool_lag: file.mempool_lag.unwrap_or_default(),
                eager_recipients: file.eager_recipients.unwrap_or_default(),
                daily_fee_limit: file.daily_fee_limit,
            },
            machines: Machines {
                disk_sync_ms: file.disk_sync_ms.unwrap_or_default(),
                device_operation_ms: file.device_operation_ms.unwrap_or_default(),
                separate_signers: file.separate_signers.unwrap_or_default(),
                signers_answer_clients: file.signers_answer_clients.unwrap_or_default(),
                proxy_delay_ms: file.proxy_delay_ms,
                prune_depth: file.prune_depth,
                regions: file.regions,
            },
            events: file.events.into_iter().flat_map(|entry| entry.0).collect(),
        };
        // The file's own events are validated before the traffic comes between them, so that an error names its entry.
        let traffic = file.traffic.map(|traffic| traffic.draw(&mut scenario)).transpose()?;
        scenario.validate_entries(|index| origins.get(index).copied().unwrap_or(index))?;
        if let Some(traffic) = traffic {
            scenario.events.extend(traffic);
            scenario.events.sort_by(|a, b| a.at.0.total_cmp(&b.at.0));
            scenario.validate()?;
        }
        Ok(Parsed { scenario, ignored })
    }
}

#[derive(Deserialize)]
#[serde(expecting = "a scenario")]
struct File {
    name: Option<String>,
    #[serde(default)]
    vault_outputs: Vec<Sats>,
    reserve: Option<Sats>,
    producers: Vec<f64>,
    federation: Option<FederationSize>,
    epoch_blocks: Option<u32>,
    emergency_delay_blocks: Option<u32>,
    min_rate_percent: Option<u8>,
    self_vote_seconds: Option<u64>,
    basalt_limits: Option<u64>,
    ends_with_recycle: Option<bool>,
    consolidation: Option<bool>,
    operators: Option<bool>,
    references: Option<bool>,
    from_release: Option<bool>,
    aged_days: Option<u32>,
    estimate_spread: Option<f64>,
    mempool_lag: Option<ChainTime>,
    eager_recipients: Option<f64>,
    daily_fee_limit: Option<Sats>,
    disk_sync_ms: Option<u32>,
    device_operation_ms: Option<u32>,
    separate_signers: Option<bool>,
    signers_answer_clients: Option<bool>,
    proxy_delay_ms: Option<u32>,
    prune_depth: Option<u32>,
    regions: Option<Regions>,
    traffic: Option<Background>,
    events: Vec<Entry>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Verb {
    Withdraw,
    Transfer,
    Advertise,
    Deposit,
    TopUp,
    Hashrate,
    Feerate,
    Kill,
    Stop,
    Upgrade,
    Restart,
    Pause,
    Resume,
    Reboot,
    Wipe,
    StaleDisk,
    Corrupt,
    FillDisk,
    SkewClock,
    Partition,
    Heal,
    Reorg,
    Pin,
    Fill,
    Compromise,
    Withhold,
    AcceptPace,
    ReplaceDevice,
    AcceptLoss,
    AmendRules,
    NoSigner,
    Join,
}

/// Every field that any event can have. Serde reads a tagged enum through a buffer, which loses the name of a
/// bad field; a flat struct keeps it.
#[derive(Deserialize)]
#[serde(expecting = "an event")]
struct Fields {
    at: ChainTime,
    #[serde(rename = "do")]
    verb: Verb,
    account: Option<AccountId>,
    to: Option<u64>,
    kind: Option<Kind>,
    sats: Option<Sats>,
    epoch_lag: Option<u32>,
    via: Option<Via>,
    coinbase: Option<bool>,
    producer: Option<usize>,
    share: Option<f64>,
    sat_per_vb: Option<f64>,
    who: Option<Several>,
    millis: Option<i64>,
    from: Option<ChainTime>,
    sides: Option<Vec<Vec<Who>>>,
    silent: Option<bool>,
    chain: Option<Ledger>,
    depth: Option<u32>,
    lost_deposits: Option<usize>,
    by: Option<Limit>,
    blocks: Option<u32>,
    times: Option<u16>,
}

impl Fields {
    /// The action, or the name of a field that it lacks.
    fn action(&self, who: Option<Who>) -> Result<Action, &'static str> {
        let (account, sats, who) = (self.account.ok_or("account"), self.sats.ok_or("sats"), who.ok_or("who"));
        Ok(match self.verb {
            Verb::Withdraw => Action::Withdraw {
                account: account?,
                recipient: Recipient { to: self.to.ok_or("to")?, kind: self.kind.ok_or("kind")? },
                sats: sats?,
            },
            Verb::Transfer => {
                Action::Transfer { account: account?, to: AccountId(self.to.ok_or("to")?), sats: sats? }
            }
            Verb::Advertise => Action::Advertise { account: account? },
            Verb::Deposit => Action::Deposit {
                account: account?,
                sats: sats?,
                epoch_lag: self.epoch_lag.unwrap_or(0),
                via: self.via.unwrap_or_default(),
                coinbase: self.coinbase.unwrap_or_default(),
            },
            Verb::TopUp => Action::TopUp { sats: sats? },
            Verb::Hashrate => Action::Hashrate {
                producer: self.producer.ok_or("producer")?,
                share: self.share.ok_or("share")?,
            },
            Verb::Feerate => Action::Feerate { sat_per_vb: self.sat_per_vb.ok_or("sat_per_vb")? },
            Verb::Kill => Action::Kill { who: who? },
            Verb::Stop => Action::Stop { who: who? },
            Verb::Upgrade => Action::Upgrade { who: who? },
            Verb::Restart => Action::Restart { who: who? },
            Verb::Pause => Action::Pause { who: who? },
            Verb::Resume => Action::Resume { who: who? },
            Verb::Reboot => Action::Reboot { who: who? },
            Verb::Wipe => Action::Wipe { who: who? },
            Verb::StaleDisk => Action::StaleDisk { who: who?, from: self.from.ok_or("from")? },
            Verb::Corrupt => Action::Corrupt { who: who? },
            Verb::FillDisk => Action::FillDisk { who: who? },
            Verb::SkewClock => Action::SkewClock { who: who?, millis: self.millis.ok_or("millis")? },
            Verb::Partition => Action::Partition {
                sides: self.sides.clone().ok_or("sides")?,
                silent: self.silent.unwrap_or(false),
            },
            Verb::Heal => Action::Heal,
            Verb::Reorg => Action::Reorg {
                chain: self.chain.ok_or("chain")?,
                depth: self.depth.ok_or("depth")?,
                lost_deposits: self.lost_deposits,
            },
            Verb::Withhold => Action::Withhold { producer: self.producer.ok_or("producer")? },
            Verb::AcceptPace => Action::AcceptPace,
            Verb::ReplaceDevice => Action::ReplaceDevice { who: who? },
            Verb::AcceptLoss => Action::AcceptLoss,
            Verb::AmendRules => Action::AmendRules,
            Verb::NoSigner => Action::NoSigner { producer: self.producer.ok_or("producer")? },
            Verb::Join => Action::Join,
            Verb::Pin => Action::Pin { sat_per_vb: self.sat_per_vb, blocks: self.blocks },
            Verb::Fill => Action::Fill {
                by: self.by.ok_or("by")?,
                sat_per_vb: self.sat_per_vb.ok_or("sat_per_vb")?,
                blocks: self.blocks.ok_or("blocks")?,
            },
            Verb::Compromise => Action::Compromise { who: who? },
        })
    }
}

/// An entry of `events`: one event, the same one several `times`, or one for each process of a range.
struct Entry(Vec<Event>);

impl<'de> Deserialize<'de> for Entry {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let fields = Fields::deserialize(deserializer)?;
        let event = |who| Ok(Event { at: fields.at, action: fields.action(who)? });
        let events = match &fields.who {
            Some(Several(several)) => several.iter().copied().map(Some).map(event).collect(),
            None => event(None).map(|event| vec![event; fields.times.unwrap_or(1).into()]),
        };
        events.map(Self).map_err(serde::de::Error::missing_field)
    }
}
