//! What makes a well-formed file a scenario that can be played.

use std::collections::BTreeSet;

use primitives::Sats;
use vault::{MAX_DEVICES, MAX_MEMBERS};

use super::{
    AccountId, Action, BadScenario, ChainTime, Event, FeeMarket, LEAST_MAX_FEE, Ledger, Scenario, Who,
};

/// Basalt's mempool holds 75 blocks' worth.
const MAX_FILLED_BLOCKS: u32 = 50;
/// All the coins that Basalt can ever have.
const MAX_MONEY: Sats = Sats(21_000_000 * 100_000_000);
/// About thirty years. Any later time is a mistake, and this one keeps all arithmetic on times in range.
const MAX_TIME: ChainTime = ChainTime(1e9);
/// Bounds the warm-up draw, and keeps a deadline a height rather than a date.
const MAX_BLOCKS: u32 = 10_000_000;
/// The lab mines a reorg's branch in one go.
const MAX_REORG_DEPTH: u32 = 10_000;
/// A minute. Every timeout of a node is shorter.
const MAX_DELAY_MS: u32 = 60_000;
/// Basalt's faucet pays every deposit, and needs the rest of its money for fees.
const MAX_DEPOSITED: Sats = Sats(10_000_000 * 100_000_000);
/// Each follower has its ports and its directory from the start.
const MAX_JOINS: usize = 1_000;
/// A hundred years.
const MAX_AGED_DAYS: u32 = 36_500;

/// A field, and what is wrong with it.
type FieldError = (&'static str, String);

fn require(holds: bool, field: &'static str, problem: impl FnOnce() -> String) -> Result<(), FieldError> {
    if holds { Ok(()) } else { Err((field, problem())) }
}

impl Scenario {
    /// Checks everything that can be known before the run.
    pub fn validate(&self) -> Result<(), BadScenario> {
        self.validate_entries(|index| index)
    }

    /// `entry` says where in the file each event came from.
    pub(super) fn validate_entries(&self, entry: impl Fn(usize) -> usize) -> Result<(), BadScenario> {
        if let Some(index) = self.vault_outputs.iter().position(|&sats| sats == Sats::ZERO) {
            return Err(BadScenario::at(format!("vault_outputs[{index}]"), "a coin cannot be empty"));
        }
        if let Some(index) = self.producers.iter().position(|&share| !is_amount(share)) {
            return Err(BadScenario::at(format!("producers[{index}]"), "a hashrate cannot be negative"));
        }
        self.validate_network().map_err(|(field, problem)| BadScenario::at(field, problem))?;

        let unspoken_for =
            self.vault_outputs.iter().sum::<Sats>().saturating_sub(self.reserve.unwrap_or_default());
        let mut so_far = SoFar { unspoken_for, ..SoFar::default() };
        for (index, event) in self.events.iter().enumerate() {
            self.validate_event(event, &mut so_far).map_err(|(field, problem)| {
                BadScenario::at(format!("events[{}].{field}", entry(index)), problem)
            })?;
        }
        Ok(())
    }

    fn validate_network(&self) -> Result<(), FieldError> {
        let vault: Sats = self.vault_outputs.iter().sum();
        require(vault > Sats::ZERO, "vault_outputs", || "the vault needs at least one coin".into())?;
        require(vault <= MAX_MONEY, "vault_outputs", || "they add up to more than 21 million coins".into())?;
        require(self.reserve <= Some(vault), "reserve", || "it is more than `vault_outputs` hold".into())?;
        let hashrate: f64 = self.producers.iter().sum();
        require(hashrate.is_normal(), "producers", || "at least one key must have some hashrate".into())?;

        let (n, m) = (self.federation.n, self.federation.m);
        require((2..=MAX_DEVICES).contains(&n), "federation.n", || format!("must be 2 to {MAX_DEVICES}"))?;
        require((2..=n).contains(&m), "federation.m", || {
            format!("must be 2 to {n}, since no single device may move anything")
        })?;
        require(m + self.federation.emergency() > n, "federation.m", || {
            format!(
                "must be at least {}, or a seal and an emergency payout could have no device in common",
                n / 2 + 1 + n % 2
            )
        })?;
        require((1..=10).contains(&self.basalt_limits), "basalt_limits", || "must be 1 to 10".into())?;
        require(self.aged_days <= MAX_AGED_DAYS, "aged_days", || format!("must be 0 to {MAX_AGED_DAYS}"))?;
        self.fee_market.validate()?;
        let delay = || format!("must be 0 to {MAX_DELAY_MS}");
        require(self.machines.disk_sync_ms <= MAX_DELAY_MS, "disk_sync_ms", delay)?;
        require(self.machines.device_operation_ms <= MAX_DELAY_MS, "device_operation_ms", delay)?;
        require(self.machines.proxy_delay_ms <= Some(MAX_DELAY_MS), "proxy_delay_ms", delay)?;
        let round_trip_ms = self.machines.regions.map_or(0, |regions| regions.round_trip_ms);
        require(round_trip_ms <= MAX_DELAY_MS, "regions.round_trip_ms", delay)?;
        require(self.min_rate_percent <= 100, "min_rate_percent", || "must be 0 to 100".into())?;
        let blocks = || format!("must be 1 to {MAX_BLOCKS}");
        require((1..=MAX_BLOCKS).contains(&self.epoch_blocks), "epoch_blocks", blocks)?;
        require((1..=MAX_BLOCKS).contains(&self.emergency_delay_blocks), "emergency_delay_blocks", blocks)
    }

    fn validate_event(&self, Event { at, action }: &Event, so_far: &mut SoFar) -> Result<(), FieldError> {
        require(is_amount(at.0) && *at <= MAX_TIME, "at", || format!("must be 0 to {} seconds", MAX_TIME.0))?;
        require(*at >= so_far.time, "at", || {
            format!("events must be in order, but {} comes after {}", at.0, so_far.time.0)
        })?;
        so_far.time = *at;
        match action {
            Action::Withdraw { .. } => so_far.spend(action),
            Action::Transfer { sats, .. } => {
                require(*sats > Sats::ZERO, "sats", || "a transfer must move something".into())?;
                so_far.spend(action)
            }
            Action::Advertise { account } => {
                require(so_far.advertised.insert(*account), "account", || "a key is advertised once".into())?;
                so_far.spend(action)
            }
            Action::Deposit { sats, .. } | Action::TopUp { sats } => so_far.deposit(*sats),
            Action::Hashrate { producer, share } => {
                self.validate_who(Who::Producer(*producer), "producer")?;
                require(is_amount(*share), "share", || "a hashrate cannot be negative".into())
            }
            Action::Withhold { producer } | Action::NoSigner { producer } => {
                self.validate_who(Who::Producer(*producer), "producer")
            }
            Action::Feerate { sat_per_vb } => validate_rate(*sat_per_vb),
            Action::Pin { sat_per_vb, .. } => sat_per_vb.map_or(Ok(()), validate_rate),
            Action::Fill { sat_per_vb, blocks, .. } => {
                require((1..=MAX_FILLED_BLOCKS).contains(blocks), "blocks", || {
                    format!("from 1 to {MAX_FILLED_BLOCKS}")
                })?;
                validate_rate(*sat_per_vb)
            }
            Action::Kill { who } | Action::Stop { who } => {
                so_far.killed.insert(*who);
                self.validate_who(*who, "who")
            }
            Action::Restart { who } => {
                so_far.killed.remove(who);
                self.validate_who(*who, "who")
            }
            Action::Pause { who } | Action::Resume { who } => self.validate_who(*who, "who"),
            Action::Reboot { who }
            | Action::Wipe { who }
            | Action::Corrupt { who }
            | Action::Upgrade { who } => self.validate_node(*who, "who").and(so_far.require_killed(*who)),
            Action::StaleDisk { who, from } => {
                require(is_amount(from.0) && from <= at, "from", || format!("must be 0 to {}", at.0))?;
                self.validate_node(*who, "who").and(so_far.require_killed(*who))
            }
            Action::Partition { sides, .. } => self.validate_sides(sides),
            Action::Reorg { chain: Ledger::Larkspur, lost_deposits: Some(_), .. } => {
                require(false, "lost_deposits", || "only a reorg of Basalt can lose deposits".into())
            }
            Action::Reorg { depth, .. } => require((1..=MAX_REORG_DEPTH).contains(depth), "depth", || {
                format!("must be 1 to {MAX_REORG_DEPTH}")
            }),
            Action::Compromise { who } | Action::FillDisk { who } | Action::SkewClock { who, .. } => {
                self.validate_node(*who, "who")
            }
            Action::ReplaceDevice { who } => {
                require(matches!(who, Who::Device(_)), "who", || "expected `device:I`".into())?;
                self.validate_who(*who, "who")
            }
            Action::Join => so_far.join(),
            Action::Heal | Action::AcceptPace | Action::AcceptLoss | Action::AmendRules => Ok(()),
        }
    }

    fn validate_sides(&self, sides: &[Vec<Who>]) -> Result<(), FieldError> {
        require(!sides.is_empty(), "sides", || "a partition needs sides".into())?;
        for (index, side) in sides.iter().enumerate() {
            for who in side {
                self.validate_node(*who, "sides")?;
                let twice = sides.iter().take(index).any(|earlier| earlier.contains(who));
                require(!twice, "sides", || format!("{who} is on two sides"))?;
            }
        }
        Ok(())
    }

    fn validate_node(&self, who: Who, field: &'static str) -> Result<(), FieldError> {
        require(who != Who::Basalt, field, || {
            "Basalt can only be killed, stopped, restarted, paused or resumed".into()
        })?;
        self.validate_who(who, field)
    }

    fn validate_who(&self, who: Who, field: &'static str) -> Result<(), FieldError> {
        let (number, count) = match who {
            Who::Device(number) => (number, self.federation.n),
            Who::Producer(number) => (number, self.producers.len()),
            Who::Member(rank) => (rank, MAX_MEMBERS),
            Who::Leader | Who::Basalt => return Ok(()),
        };
        require(number < count, field, || format!("there is no {who}: there are {count}, numbered from 0"))
    }
}

impl FeeMarket {
    fn validate(&self) -> Result<(), FieldError> {
        let share = || "must be 0 to 1".into();
        require((0.0..=1.0).contains(&self.estimate_spread), "estimate_spread", share)?;
        require((0.0..=1.0).contains(&self.eager_recipients), "eager_recipients", share)?;
        require((0.0..=MAX_TIME.0).contains(&self.mempool_lag.0), "mempool_lag", || {
            format!("must be 0 to {} seconds", MAX_TIME.0)
        })?;
        require(
            self.daily_fee_limit.is_none_or(|it| Sats::ZERO < it && it <= MAX_MONEY),
            "daily_fee_limit",
            || "must be from one satoshi to 21 million coins".into(),
        )
    }
}

/// What the events before this one have done.
#[derive(Default)]
struct SoFar {
    time: ChainTime,
    unspoken_for: Sats,
    deposited: Sats,
    joins: usize,
    killed: BTreeSet<Who>,
    advertised: BTreeSet<AccountId>,
}

impl SoFar {
    fn spend(&mut self, action: &Action) -> Result<(), FieldError> {
        let cost = action.cost(LEAST_MAX_FEE).map_or(Sats::ZERO, |(_, cost)| cost);
        self.unspoken_for = self.unspoken_for.checked_sub(cost).ok_or_else(|| {
            let fees = format!("with {LEAST_MAX_FEE} for each withdrawal's fee");
            ("sats", format!("the requests up to here, {fees}, come to more than `vault_outputs`"))
        })?;
        Ok(())
    }

    fn deposit(&mut self, sats: Sats) -> Result<(), FieldError> {
        self.deposited += sats;
        require(self.deposited <= MAX_DEPOSITED, "sats", || {
            "the deposits and top-ups up to here come to more than 10 million coins".into()
        })
    }

    fn join(&mut self) -> Result<(), FieldError> {
        self.joins += 1;
        require(self.joins <= MAX_JOINS, "do", || format!("at most {MAX_JOINS} followers can join"))
    }

    /// Many names can mean one producer's process, and which do is known only in the run.
    fn require_killed(&self, who: Who) -> Result<(), FieldError> {
        let is_producer = |who: &Who| matches!(who, Who::Producer(_) | Who::Member(_));
        let may_be_dead =
            self.killed.contains(&who) || is_producer(&who) && self.killed.iter().any(is_producer);
        require(may_be_dead, "who", || {
            format!("{who} must be killed or stopped before its disk, its memory or its program is changed")
        })
    }
}

fn is_amount(number: f64) -> bool {
    number.is_finite() && number >= 0.0
}

fn validate_rate(sat_per_vb: f64) -> Result<(), FieldError> {
    basalt::Rate::try_from(sat_per_vb).map(drop).map_err(|problem| ("sat_per_vb", problem))
}
