//! Uneven traffic: a few very busy accounts, heavy-tailed amounts, and the same amounts and recipients again and
//! again. Even traffic would hide the bugs that confuse two identical withdrawals.

use std::ops::Range;

use chain::testing::BITCOIN_POOLS;
use primitives::Sats;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp1, StandardNormal};

use crate::scenario::{AccountId, Action, ChainTime, Event, Kind, Recipient, Via};

pub(super) const HOUR: f64 = 3_600.0;
const COIN: f64 = 1e8;
/// What people type.
const ROUND_AMOUNTS: [u64; 6] = [100_000, 500_000, 1_000_000, 5_000_000, 10_000_000, 100_000_000];
/// The exchanges, and the part of all withdrawals that each makes.
const BUSY_ACCOUNTS: [f64; 3] = [0.30, 0.15, 0.08];

/// The hashrates of `keys` producers: the pools, then a long tail that shares what they leave.
pub(super) fn producers(keys: usize, flat: bool) -> Vec<f64> {
    let tail = BITCOIN_POOLS.len()..keys;
    let left = 1.0 - BITCOIN_POOLS.iter().sum::<f64>();
    let harmonic: f64 = tail.clone().map(|rank| 1.0 / rank as f64).sum();
    let tail = tail.map(|rank| ((left / harmonic / rank as f64).min(0.003) * 1e9).round() / 1e9);
    let even = ((1.0 - left) / BITCOIN_POOLS.len() as f64 * 1e9).floor() / 1e9;
    BITCOIN_POOLS.into_iter().map(|share| if flat { even } else { share }).take(keys).chain(tail).collect()
}

/// Draws events and coins from one seed.
pub(super) struct Traffic {
    rng: ChaCha8Rng,
    accounts: u64,
    events: Vec<Event>,
}

impl Traffic {
    pub(super) fn new(seed: u64, accounts: u64) -> Self {
        Self { rng: ChaCha8Rng::seed_from_u64(seed), accounts: accounts.max(1), events: Vec::new() }
    }

    pub(super) fn event(&mut self, at: f64, action: Action) {
        self.events.push(Event { at: ChainTime(at.max(0.0).floor()), action });
    }

    pub(super) fn withdrawals(&mut self, span: Range<f64>, per_hour: f64) {
        let mut last = None;
        for at in self.arrivals(span, per_hour) {
            let repeated = last.filter(|_| self.rng.random_bool(0.03));
            let action = repeated.unwrap_or_else(|| Action::Withdraw {
                account: self.account(),
                recipient: self.recipient(),
                sats: self.amount(0.02),
            });
            last = Some(action.clone());
            self.event(at, action);
        }
    }

    /// Withdrawals that are all made by `account`.
    pub(super) fn withdrawals_by(&mut self, account: AccountId, span: Range<f64>, per_hour: f64) {
        for at in self.arrivals(span, per_hour) {
            let action = Action::Withdraw { account, recipient: self.recipient(), sats: self.amount(0.02) };
            self.event(at, action);
        }
    }

    /// One deposit in thirty goes to an address that its sender saved an epoch or two ago.
    pub(super) fn deposits(&mut self, span: Range<f64>, per_hour: f64) {
        self.deposits_via(Via::Memo, span, per_hour);
    }

    pub(super) fn deposits_via(&mut self, via: Via, span: Range<f64>, per_hour: f64) {
        for at in self.arrivals(span, per_hour) {
            let epoch_lag = if self.rng.random_ratio(1, 30) { self.rng.random_range(1..=2) } else { 0 };
            let action = Action::Deposit {
                account: self.account(),
                sats: self.amount(0.05),
                epoch_lag,
                via,
                coinbase: false,
            };
            self.event(at, action);
        }
    }

    /// Sends every deposit so far to the current address. Otherwise an old one would always have something to sweep.
    pub(super) fn forget_old_addresses(&mut self) {
        for event in &mut self.events {
            if let Action::Deposit { epoch_lag, .. } = &mut event.action {
                *epoch_lag = 0;
            }
        }
    }

    /// Sends every second deposit so far to its account's own address.
    pub(super) fn mix_in_addresses(&mut self) {
        let vias = self.events.iter_mut().filter_map(|event| match &mut event.action {
            Action::Deposit { via, .. } => Some(via),
            _ => None,
        });
        vias.step_by(2).for_each(|via| *via = Via::Address);
    }

    /// `count` heavy-tailed coins that add up to about `total`.
    pub(super) fn coins(&mut self, count: usize, total: Sats) -> Vec<Sats> {
        let draws: Vec<f64> = (0..count).map(|_| self.log_normal(1.0, 2.0)).collect();
        let scale = total.0 as f64 / draws.iter().sum::<f64>();
        draws.into_iter().map(|draw| Sats(((draw * scale) as u64).max(50_000))).collect()
    }

    /// The events so far, in order of time.
    pub(super) fn take_events(&mut self) -> Vec<Event> {
        self.events.sort_by(|a, b| a.at.0.total_cmp(&b.at.0));
        std::mem::take(&mut self.events)
    }

    fn arrivals(&mut self, span: Range<f64>, per_hour: f64) -> Vec<f64> {
        let next = |at: &f64| Some(at + self.rng.sample::<f64, _>(Exp1) * HOUR / per_hour);
        std::iter::successors(Some(span.start), next).skip(1).take_while(|at| span.contains(at)).collect()
    }

    fn account(&mut self) -> AccountId {
        let mut draw: f64 = self.rng.random();
        let busy = BUSY_ACCOUNTS.iter().position(|share| {
            draw -= share;
            draw < 0.0
        });
        let anyone = self.skewed(self.accounts);
        AccountId(busy.map_or(anyone, |busy| busy as u64 % self.accounts))
    }

    /// A recipient keeps to one kind of address, and half of them use the commonest.
    fn recipient(&mut self) -> Recipient {
        let to = self.skewed(self.accounts.saturating_mul(2));
        let kind = match to % 20 {
            0..10 => Kind::P2wpkh,
            10..13 => Kind::P2tr,
            13..16 => Kind::P2sh,
            16..19 => Kind::P2pkh,
            _ => Kind::P2wsh,
        };
        Recipient { to, kind }
    }

    fn amount(&mut self, median_coins: f64) -> Sats {
        let drawn = self.log_normal(median_coins * COIN, 2.0).clamp(20_000.0, 200.0 * COIN) as u64;
        let round = ROUND_AMOUNTS.choose(&mut self.rng).copied().filter(|_| self.rng.random_bool(0.3));
        Sats(round.unwrap_or(drawn))
    }

    /// A number below `limit`. Small ones come up far more often.
    fn skewed(&mut self, limit: u64) -> u64 {
        (self.rng.random::<f64>().powi(3) * limit as f64) as u64
    }

    fn log_normal(&mut self, median: f64, sigma: f64) -> f64 {
        median * (sigma * self.rng.sample::<f64, _>(StandardNormal)).exp()
    }
}
