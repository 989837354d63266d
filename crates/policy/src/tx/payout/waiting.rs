//! What it takes to pay a withdrawal that one payout cannot: sweeps from old addresses, and steps that gather coins into the baton.

use books::baton::SMALLEST_COIN;
use books::coins::{Address, Holding};
use chain::Withdrawal;
use itertools::Itertools;
use primitives::{FeeRate, Sats, VBytes};
use vault::SpendPath;

use super::{Builder, Draft, Payout, PayoutTerms, at_first, due, usable_coins};
use crate::tx::budget::{self, FeeBudget, half};
use crate::tx::delay::Delay;
use crate::tx::fee_outputs::Planner;
use crate::tx::refusal::Refusal;
use crate::tx::sizes::{EMPTY_SWEEP, batch_len};
use crate::tx::spend::{VAULT_OUTPUT_BYTES, input_size};
use crate::view::chains::View;

/// Work for one withdrawal begins only if it will leave this fraction of the reserve when the withdrawal has been paid.
const KEPT_DIVISOR: u64 = 4;

/// What is still to be done for some withdrawals. It is nothing if the reserve could not pay for all of it.
#[derive(Clone, Copy, Default)]
pub(super) struct Work {
    /// How much must come from old addresses.
    pub(super) to_sweep: Sats,
    /// The fees of it all, by this payout's spend path and at its fee rate.
    pub(super) cost: Sats,
    /// The least that the fee outputs of its sweeps must hold.
    funding: Sats,
}

/// How much the saved withdrawals need from old addresses, if their payouts go by `spend_path` at `rate`. It only says
/// which sweeps are urgent. So it may be a little too much, but it is never zero while the next withdrawal waits for a sweep.
pub fn awaited(view: &View, rate: FeeRate, spend_path: SpendPath) -> Sats {
    let (relies_on, params) = (view.payable(), &view.params());
    let queue = due(view, relies_on).filter(|it| !it.is_empty());
    let Some((queue, home)) = queue.zip(view.home()) else { return Sats::ZERO };
    let highest = budget::highest_market(view.chain.rules_at(relies_on.height), params, rate);
    let cushion = FeeBudget::at_price(view.books, view.loss, params, rate, highest, Sats::ZERO).cushion;
    let needed = queue.iter().map(|it| it.amount + it.fee).sum::<Sats>() + cushion;
    let input_fee = rate.fee_for(input_size(home, spend_path));
    let mut lacking = needed.saturating_sub(view.books.baton().amount);
    for (_, amount) in usable_coins(view, home, input_fee) {
        if lacking == Sats::ZERO {
            break;
        }
        lacking = (lacking + input_fee).saturating_sub(amount);
    }
    // The baton's address may hold enough, but in coins that cost too much, or without its least balance.
    let terms = PayoutTerms {
        relies_on,
        to: view.destination(),
        spend_path,
        rate,
        fee: Sats::ZERO,
        connector_for: None,
    };
    let waits = || match Payout::build(view, &terms) {
        Ok(payout) => payout.delay == Some(Delay::AwaitingSweeps),
        Err(refusal) => refusal == Refusal::Delayed(Delay::AwaitingSweeps),
    };
    if lacking == Sats::ZERO && waits() { SMALLEST_COIN } else { lacking }
}

impl Builder<'_> {
    /// Decides whether coins are gathered for `next`, which `draft` leaves unpaid because of `delay`.
    ///
    /// They are if its inputs are too many for one payout, by size or by cost, and the reserve can pay for every step. Otherwise the
    /// reserve would be gone, at a fee rate that may not last, and the withdrawal still unpaid.
    pub(super) fn why_it_waits(
        &self,
        planner: Planner,
        draft: Draft,
        next: &Withdrawal,
        delay: Delay,
    ) -> Delay {
        // The market has outgrown coins that it needs, and no sweep will change that.
        if delay == Delay::AwaitingSweeps && !self.is_on_its_way(planner, draft, next) {
            return Delay::ReserveEmpty;
        }
        let is_too_costly = matches!(delay, Delay::ReserveEmpty | Delay::FeeLimit) && draft.payments == 0;
        if delay != Delay::Gathering && !is_too_costly {
            return delay;
        }
        match self.coins_to_gather(draft, next) {
            0 => delay,
            coins if self.can_gather(coins, next, self.budget.fee) => Delay::Gathering,
            coins if self.can_gather(coins, next, Sats::MAX) => Delay::FeeLimit,
            _ => Delay::ReserveEmpty,
        }
    }

    /// Plays through the payouts that would take `coins` more inputs and pay `next`, if none may spend more than `most`.
    fn can_gather(&self, mut coins: u64, next: &Withdrawal, most: Sats) -> bool {
        let bare = self.bare().with_payment(next);
        let room = self.view.genesis.params.max_tx_size.saturating_sub(self.size(bare));
        let fit = (room.0 / input_size(self.from, self.terms.spend_path).0.max(1)).max(1);
        let mut reserve = self.reserve();
        while coins > 0 {
            let for_inputs = at_first(half(reserve).min(most)).saturating_sub(self.fee(bare));
            let taken = (for_inputs.0 / self.input_fee.0.max(1)).min(fit).min(coins);
            if taken == 0 {
                return false;
            }
            reserve = reserve.saturating_sub(self.fee(bare) + self.input_fee.saturating_mul(taken));
            coins -= taken;
        }
        self.is_enough_left(reserve)
    }

    /// The work for `next`, which is first in the queue and [waits](Self::why_it_waits) for that reason, and the reason in view of it.
    pub(super) fn work_for(&self, planner: Planner, next: &Withdrawal, delay: Delay) -> (Work, Delay) {
        if !matches!(delay, Delay::AwaitingSweeps | Delay::ReserveEmpty) {
            let cost = self.input_fee.saturating_mul(self.coins_to_gather(self.bare(), next));
            return (Work { cost, ..Work::default() }, delay);
        }
        // Even if the baton's address holds enough, a few large coins from elsewhere may cost less than its many small ones.
        match self.fewest_sweeps_for(planner, next, self.fee(self.bare().with_payment(next))) {
            Some(work) => (work, Delay::AwaitingSweeps),
            // The reserve is in the fee outputs of sweeps that are under way.
            None if planner.plan(Sats::MAX).is_empty() => (Work::default(), delay),
            None => (Work::default(), Delay::ReserveEmpty),
        }
    }

    /// The work for the longest run of `queue` that needs sweeps and that the reserve can pay for.
    ///
    /// If only the first withdrawal counted, a recycle that is paused would let the queue move by one batch in three blocks.
    pub(super) fn work_for_queue(&self, planner: Planner, queue: &[Withdrawal]) -> Work {
        let Some(first) = queue.first().filter(|_| self.rules.funds_sweeps_for_the_queue()) else {
            return Work::default();
        };
        let runs = queue.iter().scan(self.bare(), |run, next| {
            *run = run.with_payment(next);
            Some(*run)
        });
        let runs =
            Vec::from_iter(runs.skip_while(|&run| self.outlay(run) + self.cushion() <= self.at_home()));
        let work = |run: &Draft| {
            let together = Withdrawal { amount: run.paying, fee: run.user_fees, ..first.clone() };
            self.fewest_sweeps_for(planner, &together, self.fee(*run))
        };
        let payable = runs.partition_point(|run| work(run).is_some());
        runs[..payable].last().and_then(work).unwrap_or_default()
    }

    /// What keeps the sweeps of `work` from being funded, if the baton's address has `cash` for that.
    pub(super) fn bound_on_sweeps(&self, planner: Planner, work: Work, cash: Sats) -> Option<Delay> {
        let budget = self.budget.urgent_sweeps.min(cash);
        let bound = budget::shortage(budget, self.limit.left_for_sweeps());
        let funded: Sats = self.old_holdings().map(|(_, holding)| holding.in_fee_outputs()).sum();
        // The reserve is known to pay for all of the work, a part in each payout. The limit is restored far more slowly.
        let is_too_little = bound == Delay::FeeLimit && funded + budget < work.funding;
        (is_too_little || planner.is_beyond(budget)).then_some(bound)
    }

    /// The work that takes the fewest coins from old addresses, of all that the reserve can pay for. Their signers may be gone, or need
    /// a dearer spend path. A payout of `next` from the baton alone would cost `bare_fee`.
    fn fewest_sweeps_for(&self, planner: Planner, next: &Withdrawal, bare_fee: Sats) -> Option<Work> {
        let (reserve, bare) = (self.reserve(), self.bare());
        let most_coins = (reserve.0 / self.input_fee.0.max(1)) as usize;
        let beside =
            usable_coins(self.view, self.from, self.input_fee).map(|(_, amount)| amount).take(most_coins);
        let from_home = Vec::from_iter(running_totals([bare.funds].into_iter().chain(beside)));

        let (funding, paying) = (self.fee(bare), bare_fee + self.input_fee);
        // Each sweep has a fee output, which is made and then spent, and an output of its own, which is spent too.
        let for_each_sweep = self.terms.rate.fee_for(EMPTY_SWEEP + VBytes(VAULT_OUTPUT_BYTES))
            + self.input_fee.saturating_mul(2);
        running_totals(self.old_coins(planner).take(most_coins)).find_map(|(swept, to_sweep)| {
            let sweeps = swept.div_ceil(batch_len(self.view.genesis) as u64);
            // The baton is among the inputs from home, and `paying` has it and the first sweep's output.
            let cost = |inputs: u64| {
                let coins = self.input_fee.saturating_mul(swept + inputs - 2);
                funding + for_each_sweep.saturating_mul(sweeps) + coins + paying
            };
            let is_too_little = |&(inputs, funds): &(u64, Sats)| {
                let cushion = self.budget.cushion.min(half(reserve.saturating_sub(cost(inputs))));
                funds + to_sweep
                    < next.amount + cost(inputs) + cushion.max(self.least_balance).max(SMALLEST_COIN)
            };
            let cost = cost(from_home.get(from_home.partition_point(is_too_little))?.0);
            let left = reserve.saturating_sub(cost);
            let can_pay = paying <= at_first(half(left + paying)) + next.fee;
            (can_pay && self.is_enough_left(left)).then(|| {
                let funding = planner.by_key_path(swept as usize);
                Work { to_sweep, cost, funding }
            })
        })
    }

    /// Whether young coinbases and the old addresses hold what the baton's address lacks for `next`.
    fn is_on_its_way(&self, planner: Planner, draft: Draft, next: &Withdrawal) -> bool {
        // Fee outputs come back, and so may those that `draft` makes.
        let missing =
            self.missing(draft.with_fee_outputs(&[]), next).saturating_sub(self.left_at_home(draft));
        let in_fee_outputs = self.old_holdings().map(|(_, holding)| holding.in_fee_outputs());
        let books = self.view.books;
        let young = books.at(self.from.into()).largest_first().filter(|(coin, _)| !books.is_mature(coin));
        let coming = young.map(|(_, amount)| amount).chain(in_fee_outputs).chain(self.old_coins(planner));
        running_totals(coming).any(|(_, total)| total >= missing)
    }

    /// The amounts of the coins at old addresses that are not dust, largest first.
    fn old_coins(&self, planner: Planner) -> impl Iterator<Item = Sats> {
        let at_each = self.old_holdings().map(|(address, holding)| {
            let dust = planner.dust_limit(address);
            holding.amounts_up_to(Sats::MAX).take_while(move |&amount| amount > dust)
        });
        Vec::from_iter(at_each).into_iter().kmerge_by(|a, b| a > b)
    }

    fn old_holdings(&self) -> impl Iterator<Item = (Address, &Holding)> {
        self.view.books.holdings().filter(|&(address, _)| address != self.from.into())
    }

    fn coins_to_gather(&self, draft: Draft, next: &Withdrawal) -> u64 {
        let coins = usable_coins(self.view, self.from, self.input_fee).skip(draft.inputs - 1);
        coins_for(self.missing(draft, next), coins.map(|(_, amount)| amount), self.input_fee)
    }

    /// What it may spend of the reserve, with the fees that it books even if it pays nobody.
    pub(super) fn reserve(&self) -> Sats {
        self.view.books.spendable_reserve(self.view.loss) + self.income
    }

    fn is_enough_left(&self, left: Sats) -> bool {
        left.saturating_mul(KEPT_DIVISOR) >= self.reserve()
    }
}

/// How many of `amounts` there have been so far, and their sum.
fn running_totals(amounts: impl Iterator<Item = Sats>) -> impl Iterator<Item = (u64, Sats)> {
    (1..).zip(amounts.scan(Sats::ZERO, |total, amount| {
        *total += amount;
        Some(*total)
    }))
}

/// How many of `amounts` it takes to bring in `missing`, or else how many of them pay for their inputs.
fn coins_for(mut missing: Sats, amounts: impl Iterator<Item = Sats>, input_fee: Sats) -> u64 {
    let is_needed = |&amount: &Sats| {
        let still_missing = (missing + input_fee).saturating_sub(amount);
        amount > input_fee && std::mem::replace(&mut missing, still_missing) > Sats::ZERO
    };
    amounts.take_while(is_needed).count() as u64
}
