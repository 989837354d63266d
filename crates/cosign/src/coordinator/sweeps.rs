//! Keeps Basalt's mempool stocked with sweeps while any retired address has coins worth moving.
//!
//! It works in passes. Each starts from a survey of what is already pending, so it does not matter who made the
//! earlier sweeps, or what became of them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bitcoin::{OutPoint, Transaction, Txid};
use chain::Millis;
use vault::{Epoch, FeeRate, Key, Sats, VBytes, Vault, Way};

use super::collection::{Collection, Progress};
use super::roster::Roster;
use super::session::Session;
use super::stalls::Stalls;
use super::stock::Stock;
use super::turn;
use crate::basalt::Request;
use crate::context::Context;
use crate::custody::Action;
use crate::message::Terms;
use crate::refusal::Refusal;
use crate::reserve::{self, Sweepable};
use crate::spend::{Price, Spend, input_size};
use crate::surveyor::Ticket;
use crate::sweep::{self, SweepTerms, SweptCoin};
use crate::timer::Timer;
use crate::view::View;
use crate::{fees, policy, replacement};

/// Over three blocks' worth. More would not be mined sooner, and would all have to be signed again if fees rose. It is
/// not a count, which a hostile coordinator could fill with sweeps of one coin. Stuck sweeps take none of it, since one whose
/// coins cannot pay for a replacement stays for as long as the market does.
const MAX_PENDING: VBytes = VBytes(3_200_000);
/// How many sweeps are being signed or broadcast at once.
const MAX_UNDER_WAY: usize = 6;
/// A spoiled session is done again from the start, and one worker thread does each of its steps, so it is kept short. The rest of
/// the transaction then adds 0.2 vB to each coin.
const MAX_SESSION_COINS: usize = 256;
/// A sweep by the script is in no hurry and takes a signature for each coin, so at first only one quorum is asked. After this
/// long, everyone is.
const ASK_EVERYONE_AFTER: Millis = Millis(500);
/// How long to wait for the members that a sweep was priced for, once others would do, and how long in all.
const OVERSIZE_TIMEOUT: Millis = Millis(1_500);
const TIMEOUT: Millis = Millis(5_000);
/// The time between passes for the device that goes first, and how much longer each later one waits.
const REST: Millis = Millis(500);
const PATIENCE: Millis = Millis(3_000);
/// After a pass that found nothing to do, only a Basalt block or the market can bring more.
const IDLE_REST: Millis = Millis(3_000);
/// How long a device that had to step in goes on without waiting again.
const STAND_IN_FOR: Millis = Millis(30_000);

#[derive(Default)]
pub(super) struct Sweeps {
    survey: Option<Ticket>,
    /// The Basalt block that the present pass was planned at.
    planned_at: Option<bitcoin::BlockHash>,
    to_do: VecDeque<Batch>,
    pub(super) sessions: Vec<Session>,
    stalls: Stalls,
    /// The sweeps by the script.
    collections: Vec<Collection>,
    broadcasting: BTreeSet<Txid>,
    rest: Timer,
    /// What was left to do when we last looked and it was not our turn.
    overdue: BTreeSet<OutPoint>,
    standing_in: Timer,
}

/// The coins of one sweep, largest first.
struct Batch {
    from: Epoch,
    coins: Vec<(OutPoint, Sats)>,
    /// What it takes to replace the stuck sweep that holds these coins, if one does.
    least: Price,
}

impl Sweeps {
    pub(super) fn collection(&mut self, txid: Txid) -> Option<&mut Collection> {
        self.collections.iter_mut().find(|collection| collection.spend.txid == txid)
    }

    pub(super) fn broadcast_done(&mut self, txid: Txid) {
        self.broadcasting.remove(&txid);
    }

    pub(super) fn step(&mut self, cx: &mut Context, view: &View, own_key: Key, roster: &mut Roster) {
        if self.planned_at.take_if(|block| *block != view.books.block()).is_some() {
            self.to_do.clear();
            self.sessions.clear();
            self.collections.clear();
            self.rest.stop();
        }
        if self.survey.take_if(|ticket| cx.surveyor.has(*ticket)).is_some() {
            self.begin_pass(cx, view, own_key, roster);
        }
        self.collect(cx, roster);
        self.advance_sessions(cx);
        while self.under_way() < MAX_UNDER_WAY
            && let Some(batch) = self.to_do.pop_front()
        {
            self.propose(cx, view, own_key, roster, &batch);
        }
        let is_idle = self.under_way() == 0 && self.survey.is_none();
        if is_idle && !self.rest.is_running(cx.now) {
            self.rest.start(cx.now, REST + PATIENCE.times(self.rank(cx, view, own_key)));
            let coins = coins_to_survey(view, self.reachable(cx, view, roster));
            self.survey = (!coins.is_empty()).then(|| cx.surveyor.refresh_with_sweeps(coins));
        }
    }

    fn under_way(&self) -> usize {
        self.sessions.len() + self.collections.len() + self.broadcasting.len()
    }

    /// The cheapest way that the next sweep of `from` can be expected to get signed by.
    fn way(&self, cx: &Context, view: &View, roster: &Roster, from: &Vault) -> Option<Way> {
        self.stalls.way(cx, from).or_else(|| roster.script(cx, from, view.open_paths(from)))
    }

    /// The coins that may be swept at each retired address whose signers are there.
    fn reachable<'a>(&self, cx: &Context, view: &View<'a>, roster: &Roster) -> Reachable<'a> {
        let with_way = |(from, coins)| Some((from, self.way(cx, view, roster, from)?, coins));
        reserve::all_sweepable(view).filter_map(with_way).collect()
    }

    fn propose(&mut self, cx: &mut Context, view: &View, own_key: Key, roster: &Roster, batch: &Batch) {
        let Some(from) = view.vault_of(batch.from) else { return };
        let way = self.way(cx, view, roster, from);
        let Some((spend, terms)) = way.and_then(|way| batch.build(view, from, way)) else { return };
        if !matches!(spend.way, Way::Script { .. }) {
            self.sessions.push(Session::start(cx, view, own_key, spend, terms, &mut Stock::default()));
        } else if let Some((_, quorum)) = roster.quorum(cx, from, view.open_paths(from)) {
            let mut collection = Collection::new(cx, view, own_key, spend, terms);
            collection.ask(cx, |seat| quorum.contains(seat));
            self.collections.push(collection);
        }
    }

    fn advance_sessions(&mut self, cx: &mut Context) {
        self.sessions.retain_mut(|session| {
            match session.advance(cx) {
                None => return true,
                Some(Ok(tx)) => {
                    _ = self.broadcasting.insert(broadcast(cx, &session.spend, session.started, tx))
                }
                // The next way has another size, so the coins are cut into batches again.
                Some(Err(culprits)) => {
                    self.stalls.spoiled(cx, session, culprits);
                    self.to_do.retain(|batch| batch.from != session.spend.vault.epoch());
                }
            }
            false
        });
    }

    /// The devices go from the last to the first, so that the one that is busy with payouts is seldom asked.
    fn rank(&self, cx: &Context, view: &View, own_key: Key) -> u64 {
        let devices = view.genesis.federation.devices();
        let is_free = |key: &&Key| cx.live.contains(key) && turn::rank(cx, devices, **key) > 0;
        let before_us = devices.iter().rev().filter(is_free).take_while(|&&key| key != own_key).count();
        if self.standing_in.is_running(cx.now) { 0 } else { before_us as u64 }
    }

    fn begin_pass(&mut self, cx: &Context, view: &View, own_key: Key, roster: &Roster) {
        let batches = plan(view, self.reachable(cx, view, roster));
        let coins: BTreeSet<_> =
            batches.iter().flat_map(|batch| &batch.coins).map(|&(coin, _)| coin).collect();
        if self.rank(cx, view, own_key) > 0 {
            let neglected = coins.intersection(&self.overdue).count() * 2 > self.overdue.len();
            if !neglected {
                self.overdue = coins;
                return;
            }
            tracing::info!("Basalt shows no progress on sweeps; stepping in");
            self.standing_in.start(cx.now, STAND_IN_FOR);
            self.rest.stop();
        }
        if batches.is_empty() {
            self.rest.start(cx.now, IDLE_REST);
        }
        self.overdue.clear();
        (self.to_do, self.planned_at) = (batches.into(), Some(view.books.block()));
    }

    fn collect(&mut self, cx: &mut Context, roster: &mut Roster) {
        self.collections.retain_mut(|collection| {
            let age = cx.now.since(collection.started);
            let progress = collection.advance(cx);
            if age >= ASK_EVERYONE_AFTER && collection.could_use_more() {
                roster.doubt(cx, collection.absent());
                collection.ask(cx, |_| true);
            }
            match progress {
                Progress::Signed(tx) => {
                    self.broadcasting.insert(broadcast(cx, &collection.spend, collection.started, tx));
                }
                Progress::Waiting if age < TIMEOUT => return true,
                Progress::Oversize { .. } if age < OVERSIZE_TIMEOUT => return true,
                Progress::Waiting | Progress::Oversize { .. } => roster.doubt(cx, collection.absent()),
                Progress::Hopeless => {
                    self.stalls.script_refused();
                    self.to_do.retain(|batch| batch.from != collection.spend.vault.epoch());
                }
            }
            false
        });
    }
}

fn broadcast(cx: &mut Context, spend: &Spend, started: Millis, tx: Transaction) -> Txid {
    let (txid, inputs, took_ms) = (spend.txid, tx.input.len(), cx.now.since(started).0);
    tracing::info!(%txid, way = ?spend.way, inputs, took_ms, "signed a sweep");
    cx.actions.push(Action::Basalt(Request::Broadcast(Arc::new(tx))));
    txid
}

impl Batch {
    fn build(&self, view: &View, from: &Vault, way: Way) -> Option<(Spend, Terms)> {
        let rate = fees::sweep_rate(view.survey, self.coins.first()?.1);
        let price = self.least.max(Price::at(rate));
        let without = |dust: Option<Sats>| {
            let coins = self
                .coins
                .iter()
                .filter(|&&(_, amount)| Some(amount) > dust)
                .map(|&(coin, _)| SweptCoin(coin));
            let terms = SweepTerms { from: self.from, coins: coins.collect(), way, price };
            policy::judge_sweep(view, &terms).map(|spend| (spend, terms))
        };
        // A replacement costs more than its batch was cut for, and may then have to leave the dust behind.
        let (spend, terms) = match without(None) {
            Err(Refusal::DustOnDeposit | Refusal::OverSweepBudget) => {
                let highest = fees::highest_fair(view.survey.patient_rate);
                without(Some(highest.fee_for(input_size(from, way)))).ok()?
            }
            verdict => verdict.ok()?,
        };
        Some((spend, Terms::Sweep(terms)))
    }
}

type Reachable<'a> = Vec<(&'a Vault, Way, Sweepable)>;

/// Leaves out the addresses that hold nothing but dust, so that they cost no traffic.
fn coins_to_survey(view: &View, reachable: Reachable) -> Vec<OutPoint> {
    let worthwhile = |(from, way, Sweepable { coins, .. })| {
        sweep::batches(view, from, way, view.genesis.params.sweep_size, coins.clone(), false)
            .next()
            .map(|_| coins)
    };
    reachable.into_iter().filter_map(worthwhile).flatten().map(|(coin, _)| coin).collect()
}

/// New sweeps for the coins that have none, and replacements for those that are stuck.
fn plan(view: &View, reachable: Reachable) -> Vec<Batch> {
    let mut planned = Vec::new();
    for (from, way, sweepable) in reachable {
        let longest = sweep::size(from, way, MAX_SESSION_COINS);
        let batch = |coins, least| Batch { from: from.epoch(), coins, least };
        let keeps_subsidies = sweep::needs_subsidies(view, from, way, &sweepable.coins);
        let mut free: BTreeMap<_, _> = sweepable.coins.into_iter().collect();
        let mut room = MAX_PENDING;
        for sweep in &view.survey.sweeps {
            let coins = largest_first(sweep.coins.iter().filter_map(|coin| free.remove_entry(coin)));
            if view.is_stuck_sweep(sweep) {
                // Each replacement has one rival, so that it pays for one. Coins that no longer fit wait for the next pass.
                let coins = sweep::batches(view, from, way, longest, coins, false).next();
                let least = replacement::of_sweep(sweep);
                planned.extend(coins.map(|coins| batch(coins, least)));
            } else if !coins.is_empty() {
                room = room.saturating_sub(sweep.own.size);
            }
        }
        let size = size(view, from, way);
        let fresh = sweep::batches(view, from, way, size, largest_first(free), keeps_subsidies);
        let fresh = fresh.take(room.0.div_ceil(size.0.max(1)) as usize);
        planned.extend(fresh.map(|coins| batch(coins, Price::at(FeeRate::ZERO))));
    }
    planned.sort_by_key(|batch| std::cmp::Reverse(batch.coins.first().map(|&(_, amount)| amount)));
    planned
}

/// The size that new sweeps are cut to.
pub(super) fn size(view: &View, from: &Vault, way: Way) -> VBytes {
    view.genesis.params.sweep_size.min(sweep::size(from, way, MAX_SESSION_COINS))
}

fn largest_first(coins: impl IntoIterator<Item = (OutPoint, Sats)>) -> Vec<(OutPoint, Sats)> {
    let mut coins: Vec<_> = coins.into_iter().collect();
    coins.sort_by_key(|&(outpoint, amount)| (std::cmp::Reverse(amount), outpoint));
    coins
}
