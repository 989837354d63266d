//! Fee outputs: how the reserve pays for sweeps.
//!
//! A payout sends one small output to a retired address for each batch of coins there, and a sweep may burn nothing else. An output
//! can be spent once, so Basalt itself bounds what sweeps cost, however many are signed and whenever they are broadcast.
//!
//! Fee outputs are not among a payout's terms, because one coordinator can win every payout and would then leave them out. They
//! follow from the books and the posted price. They need no derived address, so every signer gets the same ones.

use std::cmp::Reverse;

use bitcoin::TxOut;
use books::baton::SMALLEST_COIN;
use books::coins::{Address, CONNECTOR, Holding, connectors_of_a_set};
use books::fetches::{unmarked_at_least, unmarked_at_most};
use books::ledger::Books;
use chain::Genesis;
use itertools::Itertools;
use primitives::{FeeRate, Sats, VBytes};

use super::funding::{self, Need};
use super::sizes::{EMPTY_SWEEP, batch_len, largest_input};
use super::spend::VAULT_OUTPUT_BYTES;

/// The most in one payout, and the most that wait to move the coins of one address. They take a sixth of a payout, and their sweeps
/// fill over two blocks even by the key path.
const MAX_FEE_OUTPUTS: u64 = 384;
/// The budget is shared among at most this many batches of an address, so that the first payout leaves some for the next.
const BATCHES_IN_SIGHT: usize = 512;
/// One place in this many is left empty in each batch, for the deposits that are mined in the same block as the fee outputs.
const ROOM_DIVISOR: usize = 32;
/// An input by the key path.
pub(crate) const SMALLEST_INPUT: VBytes = VBytes(58);
/// A sweep of one fee output by aggregated keys is no larger.
const LONE_SWEEP: VBytes = VBytes(400);
/// A coin at a lapsed set's address is dust unless it is worth more than this many of its own sweeps by the script.
const LAPSED_DUST_SWEEPS: u64 = 20;
/// A batch that follows others gets this many times what they have cost, since a sweep must be paid for at over the market fee rate.
const COST_FACTOR: u64 = 2;

/// How many coins of a batch a payout knows of. Sweeps fill their batches from the first, so the empty places end up in the last ones.
fn known_len(genesis: &Genesis) -> usize {
    batch_len(genesis) - batch_len(genesis) / ROOM_DIVISOR
}

/// The fee rate that fee outputs are reckoned at. A posted price is at least 3/4 of the market fee rate, so a sweep that burns all
/// that it may pays more than the market asks, and one that pays too little can be replaced.
pub(crate) fn planned_rate(posted: FeeRate) -> FeeRate {
    posted.scaled(7, 5)
}

/// What a sweep must leave of a fee output, so that this can replace it by going home alone.
pub(crate) fn left_for_replacing(genesis: &Genesis) -> Sats {
    SMALLEST_COIN + genesis.params.replacement_rate.fee_for(LONE_SWEEP)
}

/// A fee output that a payout is to make.
#[derive(Clone, Copy)]
pub struct Planned {
    pub address: Address,
    /// How many coins of the address are larger than those of its batch.
    pub(crate) coins_before: usize,
    pub amount: Sats,
}

impl Planned {
    pub fn output(&self) -> TxOut {
        TxOut { value: self.amount.into(), script_pubkey: self.address.script_pubkey() }
    }
}

pub(crate) fn total(outputs: &[Planned]) -> Sats {
    outputs.iter().map(|it| it.amount).sum()
}

/// What one payout has for fee outputs. Whatever it spends comes out of both budgets.
#[derive(Clone, Copy)]
pub(crate) struct Means {
    /// How much saved withdrawals wait for.
    pub(crate) awaited: Sats,
    /// The budget for moving that.
    pub(crate) urgent: Sats,
    /// The budget for the other coins.
    pub(crate) ordinary: Sats,
}

impl Means {
    pub(crate) fn less(self, spent: Sats) -> Self {
        Self {
            urgent: self.urgent.saturating_sub(spent),
            ordinary: self.ordinary.saturating_sub(spent),
            ..self
        }
    }
}

/// Works out the fee outputs of one payout.
#[derive(Clone, Copy)]
pub struct Planner<'a> {
    pub genesis: &'a Genesis,
    pub books: &'a Books,
    /// Where the payout sends the baton.
    pub to: Address,
    pub(crate) posted: FeeRate,
    /// How many of the largest coins beside the baton the payout spends itself.
    pub(crate) taken: usize,
}

struct Batch {
    address: Address,
    coins_before: usize,
    coins: usize,
    /// How many of them are dust.
    dust: usize,
    /// The value of those of its coins that are not dust.
    value: Sats,
    largest_coin: Sats,
    round: Round,
}

/// What one payout's batches at one address have in common.
#[derive(Clone, Copy)]
struct Round {
    /// How many coins earlier fee outputs are to move.
    funded: usize,
    /// Twice the largest fee output that the address already holds, so that a stuck sweep can be replaced.
    doubled: Sats,
    /// What the last sweeps show a whole batch to need. A budget that is short funds fewer batches rather than give less.
    proven: Sats,
    /// A larger share would leave too little for later batches, or make spare a fee output whose sweep is pending.
    largest_share: Sats,
}

impl Round {
    const FIRST: Self = Self { funded: 0, doubled: Sats::ZERO, proven: Sats::ZERO, largest_share: Sats::MAX };
}

impl<'a> Planner<'a> {
    /// For a payout that leaves the baton where it is, and the price as it is.
    pub fn as_posted(genesis: &'a Genesis, books: &'a Books) -> Self {
        Self { genesis, books, to: books.baton().address, posted: books.baton().prices.rate, taken: 0 }
    }

    /// A coin of up to this much at `address` is dust: it is worth no more than its input.
    ///
    /// The limit is far higher where the winners may never have taken office. Nobody is meant to pay there, and they may well not sign.
    ///
    /// Retired connectors are dust in any market. Their own value would have the script sweep them one or two at a time.
    pub fn dust_limit(&self, address: Address) -> Sats {
        match self.books.has_lapsed(address) {
            true => self.by_script(1).saturating_mul(LAPSED_DUST_SWEEPS),
            false if self.books.rules().funds_all_retired_connectors() => {
                self.smallest_input_fee().max(CONNECTOR)
            }
            false => self.smallest_input_fee(),
        }
    }

    fn smallest_input_fee(&self) -> Sats {
        planned_rate(self.posted).fee_for(SMALLEST_INPUT)
    }

    /// The fee outputs that `budget` buys while no withdrawal waits.
    pub fn plan(&self, budget: Sats) -> Vec<Planned> {
        self.plan_within(Means { awaited: Sats::ZERO, urgent: Sats::ZERO, ordinary: budget })
    }

    /// Whether some old address has a coin that is worth sweeping, and `budget` buys it no fee output.
    pub fn is_beyond(&self, budget: Sats) -> bool {
        self.plan(budget).is_empty() && !self.plan(Sats::MAX).is_empty()
    }

    /// One output for each batch until the budgets are used up. What is awaited is brought by the batches with the largest coins, which
    /// is the cheapest way. The others follow, the most valuable first.
    pub(crate) fn plan_within(&self, mut means: Means) -> Vec<Planned> {
        let mut for_dust = if self.pays_for_dust() { self.genesis.params.dust_budget } else { Sats::ZERO };
        let holdings = self.books.holdings_before(self.to);
        let mut batches = Vec::from_iter(holdings.flat_map(|it| self.batches(it, means.ordinary)));
        let sharing = batches.iter().filter(|batch| batch.value > Sats::ZERO).count().max(1) as u64;
        let (urgent_share, share) = (Sats(means.urgent.0 / sharing), Sats(means.ordinary.0 / sharing));
        batches.sort_by_key(|batch| Reverse(batch.value));

        let mut amounts = vec![None; batches.len()];
        let mut room = self.most_outputs();
        // The coins of a batch that follows others may not be needed once those have come.
        let may_be_awaited = |&(_, it): &(usize, &Batch)| it.value > Sats::ZERO && it.round.funded == 0;
        let awaited = batches.iter().enumerate().filter(may_be_awaited);
        let awaited = awaited.sorted_by_key(|(_, it)| Reverse(it.largest_coin)).map(|it| (it, true));
        for ((place, batch), is_awaited) in awaited.chain(batches.iter().enumerate().map(|it| (it, false))) {
            if room == 0 || amounts[place].is_some() || (is_awaited && means.awaited == Sats::ZERO) {
                continue;
            }
            let (budget, share) =
                if is_awaited { (means.urgent, urgent_share) } else { (means.ordinary, share) };
            amounts[place] = self.amount_for(batch, share, budget, for_dust);
            if let Some(amount) = amounts[place] {
                means = Means { awaited: means.awaited.saturating_sub(batch.value), ..means.less(amount) };
                for_dust = for_dust.saturating_sub(self.on_dust(batch, amount));
                room -= 1;
            }
        }
        let planned = |(Batch { address, coins_before, .. }, amount): (_, Option<_>)| {
            Some(Planned { address, coins_before, amount: amount? })
        };
        batches.into_iter().zip(amounts).filter_map(planned).collect()
    }

    /// It is enough for the key path, and for the script if the budget allows. It is no larger than its batch, so a stranger who pays
    /// an address whose signers are gone loses about as much as the reserve does. Only the dust budget makes up the difference.
    fn amount_for(&self, batch: &Batch, share: Sats, budget: Sats, for_dust: Sats) -> Option<Sats> {
        let amount = unmarked_at_most(self.wanted(batch, share).min(self.most(batch, for_dust)).min(budget));
        let is_enough = amount >= self.by_key_path(1).max(batch.round.doubled);
        (is_enough && budget >= batch.round.proven).then_some(amount)
    }

    /// They leave most of the payout to payments.
    pub(crate) fn most_outputs(&self) -> usize {
        (self.genesis.params.max_tx_size.0 / 4 / VAULT_OUTPUT_BYTES).clamp(1, MAX_FEE_OUTPUTS) as usize
    }

    /// What `batch` should get, given its `share` of the budget.
    fn wanted(&self, &Batch { coins, dust, value, round, .. }: &Batch, share: Sats) -> Sats {
        let share = share.min(round.largest_share).max(round.proven);
        // A batch that is worth little, such as a week-old connector, should not have to wait for the signers of the key path.
        let rules = self.books.rules();
        let few =
            if rules.funds_all_retired_connectors() { coins.clamp(1, connectors_of_a_set(rules)) } else { 1 };
        let offer = share.min(value.max(self.by_script(few)));
        let enough =
            self.by_script((coins - dust).max(few)) + self.smallest_input_fee().saturating_mul(dust as u64);
        offer.min(enough).clamp(self.by_key_path(coins), self.by_script(coins)).max(round.doubled)
    }

    /// How much of a fee output of `amount` comes out of the dust budget: what it has beyond its batch's value, or else what a sweep
    /// could burn on the dust in that batch.
    fn on_dust(&self, batch: &Batch, amount: Sats) -> Sats {
        let spare = amount.saturating_sub(self.by_key_path(batch.coins - batch.dust));
        amount.saturating_sub(batch.value).max(spare.min(self.most_on_dust(batch)))
    }

    /// The largest amount for which [that](Self::on_dust) is within `for_dust`.
    fn most(&self, batch: &Batch, for_dust: Sats) -> Sats {
        let for_others = self.by_key_path(batch.coins - batch.dust);
        for_dust + if self.most_on_dust(batch) > for_dust { batch.value.min(for_others) } else { batch.value }
    }

    fn most_on_dust(&self, batch: &Batch) -> Sats {
        self.by_script(batch.dust).saturating_sub(self.by_script(0))
    }

    /// What it takes to sweep `coins` whichever signers are left.
    pub fn by_script(&self, coins: usize) -> Sats {
        self.cost(largest_input(self.genesis), coins)
    }

    /// The least that sweeps them.
    pub(crate) fn by_key_path(&self, coins: usize) -> Sats {
        self.cost(SMALLEST_INPUT, coins)
    }

    fn batches(&self, (address, holding): (Address, &Holding), budget: Sats) -> Vec<Batch> {
        match Need::of(self.genesis, self.books, address, self.to) {
            Need::Nothing if self.on_the_way_to(address).is_empty() => {
                self.dust_passed_over(address, holding)
            }
            Need::Nothing | Need::Afresh => self.afresh(address, holding),
            Need::More { waiting, smallest, cost } => {
                let (len, room) = (batch_len(self.genesis), self.most_outputs().saturating_sub(waiting));
                let (funded, proven) = (waiting * len, cost.saturating_mul(COST_FACTOR));
                let left = holding.largest_first().len().saturating_sub(funded).div_ceil(len);
                let largest_share = smallest.min(Sats(budget.0 / left.max(1) as u64));
                let amounts =
                    holding.amounts_up_to(Sats::MAX).skip(funded).take(room * known_len(self.genesis));
                self.divide(address, amounts, Round { funded, proven, largest_share, ..Round::FIRST })
            }
        }
    }

    /// An address gets no more once it has about enough for the script. What it lacks then is signers.
    fn afresh(&self, address: Address, holding: &Holding) -> Vec<Batch> {
        let len = batch_len(self.genesis);
        let held = holding.largest_fee_output();
        // Fee outputs that are too small to go home are dust like any other, once there is nothing else to move.
        let left_over =
            if holding.largest_first().len() == 0 { holding.fee_outputs.len().min(len) } else { 0 };
        let by_script = self.by_script(len.min(holding.largest_first().len() + left_over));
        if held.saturating_mul(5) >= by_script.saturating_mul(4) && held >= self.by_script(1) {
            return Vec::new();
        }
        let taken = if address == self.books.baton().address { self.taken } else { 0 };
        let amounts = holding.amounts_up_to(Sats::MAX).skip(taken);
        let amounts = amounts.merge_by(self.on_the_way_to(address), Sats::ge).take(BATCHES_IN_SIGHT * len);
        let amounts = amounts.chain(std::iter::repeat_n(Sats::ZERO, left_over));
        self.divide(address, amounts, Round { doubled: held.saturating_mul(2), ..Round::FIRST })
    }

    /// What the sweeps that are funded will each bring to `address`, if the baton is about to leave it. The largest comes first.
    ///
    /// Basalt is likely to mine them together with the handover. If their coins then waited for another payout, the next handover could
    /// overtake them in the same way.
    pub(crate) fn on_the_way_to(&self, address: Address) -> Vec<Sats> {
        if address != self.books.baton().address || address == self.to {
            return Vec::new();
        }
        let mut amounts = Vec::new();
        for (from, holding) in self.books.holdings_before(address) {
            let (movers, _) = funding::sort_out(holding, address);
            let dust = self.dust_limit(from);
            let mut coins = holding.amounts_up_to(Sats::MAX).take_while(|&amount| amount > dust);
            let fresh = movers.iter().filter(|(.., output)| funding::is_fresh(self.books, output));
            amounts.extend(fresh.map(|_| coins.by_ref().take(batch_len(self.genesis)).sum::<Sats>()));
        }
        amounts.into_iter().filter(|&it| it > Sats::ZERO).sorted_by_key(|&it| Reverse(it)).collect()
    }

    /// The dust at an address whose fee outputs are for its other coins alone. It cannot wait for those, or a stranger could keep
    /// every dust budget from it with one deposit at the right moment.
    fn dust_passed_over(&self, address: Address, holding: &Holding) -> Vec<Batch> {
        let newest = holding.fee_outputs.values().map(|(_, output)| output).max_by_key(|it| it.height);
        if newest.is_none_or(|it| it.moves_dust) {
            return Vec::new();
        }
        let dust = holding.amounts_up_to(self.dust_limit(address));
        self.divide(address, dust.take(BATCHES_IN_SIGHT * batch_len(self.genesis)), Round::FIRST)
    }

    /// Makes batches of `amounts`, which come largest first. Only the dust budget makes any of dust.
    fn divide(&self, address: Address, amounts: impl Iterator<Item = Sats>, round: Round) -> Vec<Batch> {
        let (len, known, dust) = (batch_len(self.genesis), known_len(self.genesis), self.dust_limit(address));
        let amounts = Vec::from_iter(amounts.take_while(|&amount| amount > dust || self.pays_for_dust()));
        let batch = |(index, coins): (usize, &[Sats])| Batch {
            address,
            coins_before: round.funded + index * known,
            coins: coins.len() * len / known,
            dust: coins.iter().filter(|&&amount| amount <= dust).count() * len / known,
            value: coins.iter().filter(|&&amount| amount > dust).sum(),
            largest_coin: coins.first().copied().unwrap_or_default(),
            round,
        };
        amounts.chunks(known).enumerate().map(batch).collect()
    }

    fn cost(&self, input: VBytes, coins: usize) -> Sats {
        let fee = planned_rate(self.posted).fee_for(EMPTY_SWEEP + VBytes(input.0 * (coins as u64 + 1)));
        unmarked_at_least(fee + left_for_replacing(self.genesis))
    }

    fn pays_for_dust(&self) -> bool {
        self.books.pays_for_dust(self.to)
    }
}
