//! The order in which a payout's wants are met.
//!
//! 1. It pays the next withdrawal, if the baton's address can. No fee output stands in the way of that.
//! 2. It funds the sweep of a [top-up](top_ups).
//! 3. It funds the sweeps that saved withdrawals [wait for](super::waiting), and sets aside what the rest of that work will cost.
//! 4. It funds the sweep of [deposits](late_deposits) at old addresses.
//! 5. It funds the other sweeps, from what is left above the floor, unless the market is over `fee_cap`.
//! 6. It funds [consolidations](consolidation), with the room and the budget that are left.
//!
//! No step asks whether a later one has found something to do, or a few satoshis of income could switch it off.

use books::baton::SMALLEST_COIN;
use chain::Withdrawal;
use primitives::Sats;
use vault::{SpendPath, Tier};

use super::waiting::Work;
use super::{Builder, Draft};
use crate::tx::budget::half;
use crate::tx::delay::Delay;
use crate::tx::fee_outputs::{Means, Planned, Planner, total};
use crate::tx::refusal::{Refusal, require};
use crate::tx::{consolidation, late_deposits, top_ups};

/// Sweeps that nobody waits for leave this many times what the work for the next withdrawal will cost.
const SET_ASIDE_FACTOR: u64 = 2;

/// All that a payout does.
pub(super) struct Choice {
    pub(super) draft: Draft,
    pub(super) fee_outputs: Vec<Planned>,
    /// Why it pays no more of the queue.
    pub(super) delay: Option<Delay>,
    /// What keeps it from funding the sweeps, if the next withdrawal waits for some.
    pub(super) bound: Option<Delay>,
    /// What its fee may be, beyond what its users have paid.
    pub(super) fee_budget: Sats,
    pub(super) is_fetch: bool,
}

impl Builder<'_> {
    pub(super) fn choose(&self, planner: Planner, queue: &[Withdrawal]) -> Result<Choice, Refusal> {
        if self.view.is_halted {
            return self.only_post();
        }
        if self.view.is_short() {
            return self.fetch_top_ups(planner);
        }
        let mut choice = self.choose_within_reserve(planner, queue);
        // A withdrawal does not wait for the sake of later ones, unless the reserve can end that wait.
        if self.least_balance > self.budget.cushion && self.is_out_of_means(&choice) {
            choice = Self { least_balance: Sats::ZERO, ..self.clone() }.choose_within_reserve(planner, queue);
        }
        if self.is_reserve_spent(planner, &choice) { self.fetch_top_ups(planner).or(choice) } else { choice }
    }

    /// Whether a payout that leaves the next withdrawal waiting for that reason helps it all the same, by booking fees that double the reserve.
    pub(super) fn refills_reserve(&self, delay: Option<Delay>) -> bool {
        matches!(delay, Some(Delay::ReserveEmpty | Delay::AwaitingSweeps))
            && self.income > half(self.reserve())
    }

    /// Whether `choice` does nothing for the next withdrawal, because the reserve cannot.
    fn is_out_of_means(&self, choice: &Result<Choice, Refusal>) -> bool {
        match choice {
            Ok(Choice { draft, delay, bound, .. }) => {
                draft.payments == 0
                    && bound.or(*delay) == Some(Delay::ReserveEmpty)
                    && !self.refills_reserve(*delay)
            }
            Err(refusal) => *refusal == Refusal::Delayed(Delay::ReserveEmpty),
        }
    }

    /// Whether the reserve can do no more for the queue, or for any sweep. Only then does a vault that is not short spend against a
    /// top-up, since that leaves it short for good if the signers there are gone.
    fn is_reserve_spent(&self, planner: Planner, choice: &Result<Choice, Refusal>) -> bool {
        match choice {
            Ok(it) if it.draft.payments > 0 || !it.fee_outputs.is_empty() => false,
            // A coordinator may decline the fetch, which must not hold up anything else.
            Ok(_) if self.has_other_business() => false,
            Ok(Choice { delay: None, .. }) => half(self.reserve()) < planner.by_key_path(1),
            Ok(Choice { delay: Some(delay), .. }) => {
                matches!(delay, Delay::ReserveEmpty | Delay::AwaitingSweeps)
            }
            Err(refusal) => *refusal == Refusal::Delayed(Delay::ReserveEmpty) && self.may_go_now(),
        }
    }

    /// Whether it hands the baton over, makes a connector or settles a block.
    fn has_other_business(&self) -> bool {
        let is_unsealed = self.terms.relies_on.height > self.view.chain.sealed().height;
        self.terms.to != self.from.epoch() || !self.connectors.is_empty() || is_unsealed
    }

    fn fee_cap(&self) -> primitives::FeeRate {
        self.view.chain.params_at(self.terms.relies_on.height).fee_cap
    }

    /// The payout of [a halted vault](crate::view::chains::View::may_post_in_a_halt), which pays nobody and funds nothing.
    fn only_post(&self) -> Result<Choice, Refusal> {
        require(self.view.may_post_in_a_halt(), Refusal::NotReady)?;
        let draft = self.add(self.bare(), &[]).map_err(Refusal::Delayed)?;
        let fee_budget = self.budget.fee;
        Ok(Choice { draft, fee_outputs: Vec::new(), delay: None, bound: None, fee_budget, is_fetch: false })
    }

    /// A payout that pays nobody, and funds the sweep of the [top-ups](top_ups) at their own expense.
    fn fetch_top_ups(&self, planner: Planner) -> Result<Choice, Refusal> {
        let budget = top_ups::budget_within(self.view, self.limit).ok_or(Refusal::BooksDoNotBalance)?;
        let cash = budget.urgent_sweeps.min(self.cash_for_fee_outputs());
        let fee_outputs = top_ups::plan(&planner, cash, true, self.highest_market);
        require(!fee_outputs.is_empty(), Refusal::Delayed(Delay::AwaitingSweeps))?;
        let builder = Self { budget, income: Sats::ZERO, ..self.clone() };
        let draft = builder.add(self.bare(), &fee_outputs).map_err(Refusal::Delayed)?;
        Ok(Choice {
            draft,
            fee_outputs,
            delay: Some(Delay::AwaitingSweeps),
            bound: None,
            fee_budget: budget.fee,
            is_fetch: true,
        })
    }

    fn choose_within_reserve(&self, planner: Planner, queue: &[Withdrawal]) -> Result<Choice, Refusal> {
        let (mut work, mut cash) = (self.work_for_queue(planner, queue), self.cash_for_fee_outputs());
        let mut fee_outputs = self.fee_outputs(planner, work, cash);
        let (mut draft, mut delay) = self.pay_beside_float(self.bare().with_fee_outputs(&fee_outputs), queue);
        if draft.payments == 0 && !fee_outputs.is_empty() {
            (draft, delay) = self.pay(self.bare(), queue);
            // The cushion then pays for them. If they had to wait, withdrawals of the right size could hold up a recycle for ever.
            if draft.payments > 0 {
                cash = half(self.budget.cushion.max(self.least_balance));
                fee_outputs = self.fee_outputs(planner, work, cash);
                match self.add(draft, &fee_outputs) {
                    Ok(with_fee_outputs) => draft = with_fee_outputs,
                    Err(_) => fee_outputs.clear(),
                }
            }
        }
        let next = queue.get(draft.payments);
        delay = next.zip(delay).map(|(next, delay)| self.why_it_waits(planner, draft, next, delay));
        let mut bound = None;
        if draft.payments == 0 {
            if let Some((next, why)) = next.zip(delay.as_mut()) {
                let for_next;
                (for_next, *why) = self.work_for(planner, next, *why);
                work = if work.to_sweep > for_next.to_sweep { work } else { for_next };
                fee_outputs = self.fee_outputs(planner, work, cash);
                bound = (*why == Delay::AwaitingSweeps)
                    .then(|| self.bound_on_sweeps(planner, for_next, cash))
                    .flatten();
            }
            // No sweep can refill a baton that cannot even pay for this payout, but a top-up can.
            let drained = |why| if why == Delay::AwaitingSweeps { Delay::ReserveEmpty } else { why };
            draft = self.add(self.bare(), &fee_outputs).map_err(|why| Refusal::Delayed(drained(why)))?;
        }
        draft = match delay.zip(next) {
            Some((Delay::Gathering, next)) if self.may_go_now() => {
                self.add_coins_while(draft, |it| self.missing(it, next) > Sats::ZERO)
            }
            // Any other payout would start the wait again, so a stranger who caused one in each block could prolong it for ever. That
            // goes for a spend path that cannot afford to gather too, since a cheaper one may be waiting for its turn.
            Some((delay, next))
                if draft.payments == 0 && !self.may_go_now() && self.at_home() > next.amount =>
            {
                return Err(Refusal::Delayed(delay));
            }
            _ => self.add_spare_coins(draft),
        };
        let mut fee_outputs = self.less_for_coins_taken(planner, work, draft, fee_outputs);
        draft = draft.with_fee_outputs(&fee_outputs);
        if draft.payments > 0 || delay.is_none() {
            draft = self.add_for_consolidations(planner, draft, &mut fee_outputs);
        }
        Ok(Choice { draft, fee_outputs, delay, bound, fee_budget: self.budget.fee, is_fetch: false })
    }

    /// Adds as many fee outputs for consolidations as fit beside all that `draft` does, and leave the baton its cushion.
    fn add_for_consolidations(&self, planner: Planner, mut draft: Draft, all: &mut Vec<Planned>) -> Draft {
        let budget = self.budget.sweeps.saturating_sub(total(all));
        let room = planner.most_outputs().saturating_sub(all.len());
        for output in consolidation::plan(&planner, budget, self.fee_cap()).into_iter().take(room) {
            all.push(output);
            let Ok(more) =
                self.fund(draft.with_fee_outputs(all), self.cushion()).and_then(|it| self.afford(it))
            else {
                all.pop();
                break;
            };
            draft = more;
        }
        draft
    }

    /// The fee outputs for top-ups, for `work`, for deposits and for the rest, in that order. Together they hold at most `cash`.
    fn fee_outputs(&self, planner: Planner, work: Work, cash: Sats) -> Vec<Planned> {
        let to_spare = half(self.reserve().saturating_sub(work.cost.saturating_mul(SET_ASIDE_FACTOR)));
        let (urgent, ordinary) =
            (self.budget.urgent_sweeps.min(cash), self.budget.sweeps.min(cash).min(to_spare));
        // A recycle that nobody waits for would spend on a spike what the withdrawals need to get through it.
        let ordinary = if self.terms.rate > self.fee_cap() { Sats::ZERO } else { ordinary };
        let means = Means { awaited: work.to_sweep, urgent, ordinary };
        // Sweeps take top-ups and deposits first, so an address needs no fee output of their own if it gets one that is large enough.
        let mut all = planner.plan_within(means);
        let mut first = top_ups::plan(&planner, urgent, false, self.highest_market);
        first.retain(|top_up| {
            !all.iter().any(|it| it.address == top_up.address && it.amount >= top_up.amount)
        });
        if !first.is_empty() {
            let mut rest = planner.plan_within(means.less(total(&first)));
            rest.retain(|it| first.iter().all(|top_up| top_up.address != it.address));
            all = [first, rest].concat();
        }

        let budget = late_deposits::budget(self.view.books, self.view.loss).min(to_spare);
        let for_deposits =
            late_deposits::plan(&planner, &all, budget.min(urgent.saturating_sub(total(&all))));
        all.retain(|it| for_deposits.iter().all(|larger| larger.address != it.address));
        all.into_iter().chain(for_deposits).take(planner.most_outputs()).collect()
    }

    /// The coins that a handover takes along need no sweep. The result holds no more than `planned`, so `draft` can still pay for it.
    fn less_for_coins_taken(
        &self,
        planner: Planner,
        work: Work,
        draft: Draft,
        mut planned: Vec<Planned>,
    ) -> Vec<Planned> {
        let (address, taken) = (self.from.into(), draft.inputs - 1);
        let holding = self.view.books.at(address);
        let has_dust = holding.amounts_up_to(planner.dust_limit(address)).next().is_some();
        // The fee outputs that were meant for those coins would sweep dust in their place, beyond the dust budget.
        if taken > 0 && has_dust && planned.iter().any(|it| it.address == address) {
            let again = self.fee_outputs(Planner { taken, ..planner }, work, total(&planned));
            return again.into_iter().take(planned.len()).collect();
        }
        let coins = holding.largest_first().len() + planner.on_the_way_to(address).len();
        planned.retain(|it| it.address != address || it.coins_before + taken < coins);
        planned
    }

    /// Gives `draft` these fee outputs, which may come out of the cushion.
    fn add(&self, draft: Draft, fee_outputs: &[Planned]) -> Result<Draft, Delay> {
        self.fund(draft.with_fee_outputs(fee_outputs), SMALLEST_COIN).and_then(|it| self.afford(it))
    }

    pub(super) fn at_home(&self) -> Sats {
        self.view.books.baton().amount + self.view.books.at(self.from.into()).value
    }

    /// Whether it need not leave this block to a cheaper spend path. A handover never does.
    fn may_go_now(&self) -> bool {
        self.terms.to != self.from.epoch() || self.has_turn_to_gather()
    }

    /// Each kind of spend path leaves the cheaper ones a block to gather in. One hostile device could otherwise win every payout, and
    /// take a hundred coins at a time by the script.
    ///
    /// The emergency leaf leaves them none. Devices that have stopped sealing could start its wait again for ever, with payouts that
    /// rely on the last seal and know nothing of the withdrawal.
    fn has_turn_to_gather(&self) -> bool {
        let wait = match self.terms.spend_path {
            SpendPath::KeyPath | SpendPath::Script { tier: Tier::Emergency, .. } => 0,
            SpendPath::OneKey(_) => 1,
            SpendPath::TwoKeys { .. } => 2,
            SpendPath::Script { .. } => 3,
        };
        self.view.books.blocks_since_payout() >= wait
    }
}
