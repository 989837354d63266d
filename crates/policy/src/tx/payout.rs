//! Builds the one payout that follows from a few terms.
//!
//! A coordinator chooses only the terms. The payments, the inputs, the fee outputs and the change follow from them and from the
//! two chains, so every honest node builds the same bytes and a coordinator has no way to say "pay someone else", "skip this one"
//! or "add that input". A payout always spends the mined baton, so nothing here reads the mempool.

mod choice;
mod connectors;
mod income;
mod waiting;

use bitcoin::{OutPoint, TxOut};
use books::baton::{FIRST_PAYMENT, SMALLEST_COIN};
use books::coins::CONNECTOR;
use books::commitment::{Commitment, Handover, Skipped};
use books::limit::Limit;
use borsh::{BorshDeserialize, BorshSerialize};
use chain::Lookup::Found;
use chain::{Params, Queue, Rules, Withdrawal};
use primitives::{BasaltHeight, BlockId, Epoch, FeeRate, Sats, Seq, VBytes};
use vault::{SignerSet, SpendPath, Vault};

use self::choice::Choice;
pub use self::waiting::awaited;
use super::budget::{self, FeeBudget, half};
use super::delay::Delay;
use super::fee_outputs::{Planned, Planner, total};
use super::prices;
use super::refusal::{Refusal, require};
use super::spend::{Spend, VAULT_OUTPUT_BYTES, input_size, spend_size};
use crate::view::chains::View;

/// The serialized size of the smallest payment, to a P2WPKH recipient.
const SMALLEST_PAYMENT_BYTES: u64 = 31;
/// A handover takes large coins along until the baton holds this fraction of the vault, so that payments go on
/// until the first sweeps are mined.
const FLOAT_DIVISOR: u64 = 10;
/// A payout takes at most this many coins that no payment needs, since each is signed again whenever it is replaced.
const SPARE_COINS: usize = 48;
/// So many payments are added at once, where none of them calls for a choice.
const PRICED_TOGETHER: usize = 32;

/// What a coordinator chooses about a payout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PayoutTerms {
    /// Pay what is recorded up to this block.
    pub relies_on: BlockId,
    /// Where the next baton goes. If that is not where the mined one is, the payout is a handover.
    pub to: Epoch,
    /// How it is to be signed. The fee is signed too, so the size must be fixed before anyone signs.
    pub spend_path: SpendPath,
    /// The coordinator's estimate of the market fee rate. It sets the price for users, and the least fee.
    pub rate: FeeRate,
    /// What it pays the miner, if that is more than `rate` comes to. It changes the baton's amount and nothing else.
    pub fee: Sats,
    /// A set that is to get a connector on request. Only release 0.3.0 asks for that, and version 3 of the rules refuses it.
    pub connector_for: Option<Epoch>,
}

/// A payout whose fee is still open.
pub struct Payout<'a> {
    from: &'a Vault,
    to: &'a Vault,
    spend_path: SpendPath,
    pub inputs: Vec<(OutPoint, Sats)>,
    /// All but the baton.
    outputs: Vec<TxOut>,
    /// What is left for the baton and the fee together.
    remainder: Sats,
    pub size: VBytes,
    least_fee: Sats,
    pub most_fee: Sats,
    /// What keeps its fee from being more than that.
    pub bound: Delay,
    /// The next withdrawal after its payments.
    pub paid: Seq,
    pub fee_outputs: usize,
    /// What its fee outputs hold, if they are at the expense of top-ups that have yet to arrive.
    pub for_fetching: Option<Sats>,
    /// Whether all that it does is to settle its block.
    pub only_settles: bool,
    /// Whether it is [a halted vault's](View::may_post_in_a_halt).
    only_posts: bool,
    /// Why it does not pay the next withdrawal too, if one is due.
    pub delay: Option<Delay>,
}

impl<'a> Payout<'a> {
    /// It does not read `terms.fee`.
    pub fn build(view: &View<'a>, terms: &PayoutTerms) -> Result<Self, Refusal> {
        // Signers differ in their newest seal, so all read the settings at the block that the terms name.
        let (baton, params) = (view.books.baton(), &view.chain.params_at(terms.relies_on.height));
        let is_posted = view.books.limit_under(params.daily_fee_limit) == *view.books.limit();
        let from = view.vault_at(baton.address).ok_or(Refusal::UnknownEpoch)?;
        let to = view.vault_of(terms.to).ok_or(Refusal::UnknownEpoch)?;
        let connectors = connectors::outputs(view, terms, from, to)?;
        let queue = due(view, terms.relies_on).ok_or(Refusal::NotSealed)?;
        // The loss may exceed the reserve until this payout lets the deposits come back, so it is left out of that one's budget.
        let view = &View { loss: if view.is_halted { Sats::ZERO } else { view.loss }, ..*view };
        let commitment = Commitment {
            paid: baton.paid,
            relies_on: terms.relies_on,
            fees: baton.fees,
            prices: prices::at(prices::with_margin(view, params, terms.rate), to, params),
            daily_fee_limit: (!is_posted).then_some(params.daily_fee_limit),
            rules: rules_to_post(view, terms.relies_on),
            handover: handover(view, from, to, terms.relies_on)?,
        };

        let builder = Builder::new(view, params, terms, (from, to), connectors, &commitment);
        let planner = Planner {
            genesis: view.genesis,
            books: view.books,
            to: to.into(),
            posted: commitment.prices.rate,
            taken: 0,
        };
        let Choice { draft, fee_outputs, delay, bound, fee_budget, is_fetch } =
            builder.choose(planner, &queue)?;
        let does_something = draft.payments > 0
            || builder.refills_reserve(delay)
            || !fee_outputs.is_empty()
            || (delay == Some(Delay::Gathering) && draft.inputs > 1)
            || !builder.connectors.is_empty()
            || commitment.handover.is_some()
            || commitment.rules.is_some()
            || prices::is_stale(baton.prices.rate, commitment.prices.rate);
        // Nobody answers while devices are locked on a seal that cannot be decided, or disagree on a settlement. No wallet can then make
        // the withdrawal that would settle that block. So a payout may do just that, once the last one's block is final.
        let sealed = view.chain.sealed().height;
        let settles = delay.is_none() && baton.relies_on.height <= sealed && sealed < terms.relies_on.height;
        let delay = bound.or(delay);
        require(does_something || settles, delay.map_or(Refusal::NothingNew, Refusal::Delayed))?;

        let paid = baton.paid.plus(draft.payments as u64);
        let Found(fees) = view.chain.fees_earned(terms.relies_on, paid) else {
            return Err(Refusal::NotSealed);
        };
        let mut outputs = vec![Commitment { paid, fees, ..commitment }.output()];
        outputs.extend(queue.iter().take(draft.payments).map(payment));
        outputs.extend(fee_outputs.iter().map(Planned::output).chain(builder.connectors.clone()));
        let (least_fee, change) = (builder.fee(draft), builder.change(draft));
        let by_change = least_fee + half(change).min(change.saturating_sub(SMALLEST_COIN));
        let by_budget = fee_budget + draft.user_fees;
        Ok(Self {
            from,
            to,
            spend_path: terms.spend_path,
            inputs: builder.inputs.iter().take(draft.inputs).copied().collect(),
            outputs,
            remainder: least_fee + change,
            size: builder.size(draft),
            least_fee,
            most_fee: by_change.min(by_budget),
            bound: match by_change < by_budget {
                true => builder.bound_on_cushion(),
                false => budget::shortage(fee_budget, builder.limit.left_for_payouts()),
            },
            paid,
            fee_outputs: fee_outputs.len(),
            for_fetching: is_fetch.then_some(draft.in_fee_outputs),
            only_settles: !does_something,
            only_posts: view.is_halted,
            delay,
        })
    }

    /// Users' money is lost, or the daily limit passed, if the fee is more than the budget.
    pub fn with_fee(&self, fee: Sats) -> Result<Spend, Refusal> {
        let fee = fee.max(self.least_fee);
        require(fee <= self.most_fee, Refusal::OverBudget)?;
        let baton = self.to.output(self.remainder.saturating_sub(fee));
        let outputs = [baton].into_iter().chain(self.outputs.iter().cloned()).collect();
        let mut spend = Spend::new(self.from, self.spend_path, &self.inputs, outputs);
        spend.only_posts = self.only_posts;
        Ok(spend)
    }
}

/// The unpaid withdrawals up to `relies_on`, as far as one payout can look: one more than fit.
fn due(view: &View, relies_on: BlockId) -> Option<Queue> {
    let more_than_fit = view.genesis.params.max_tx_size.0 / SMALLEST_PAYMENT_BYTES + 1;
    view.chain.queue(view.books.baton().paid, relies_on, more_than_fit as usize)
}

/// The rules in force at `relies_on`, if the books, which read only Basalt, have yet to learn them from a payout.
pub fn rules_to_post(view: &View, relies_on: BlockId) -> Option<Rules> {
    Some(view.chain.rules_at(relies_on.height)).filter(|&rules| !view.books.rules().includes(rules))
}

/// What the commitment says about a move of the baton from one address to another, if it moves or makes way for that.
fn handover(view: &View, from: &Vault, to: &Vault, relies_on: BlockId) -> Result<Option<Handover>, Refusal> {
    let skipped = match from == to {
        true if !view.lists_in_parts() => return Ok(None),
        true => Vec::from_iter(view.unnamed().take(view.most_skipped())),
        false => Vec::from_iter(view.unnamed().take_while(|set| set.epoch() < to.epoch())),
    };
    // An auditor must find every listed set's election in the blocks that the payout relies on.
    let is_elected = |set: &&SignerSet| view.genesis.params.closing_height(set.epoch()) <= relies_on.height;
    require(skipped.last().is_none_or(is_elected), Refusal::StaleSeal)?;
    let deadline = skipped.first().map_or(to.signers().deadline(), |first| first.deadline());
    // Funds are lost if a set is left out for want of its seating. The devices may have kept that back, after its address was given out.
    let skipped = skipped.into_iter().map(SignerSet::epoch).map(|epoch| {
        let has_lapsed = view.chain.office_of(epoch).is_none();
        Some(Skipped { address: view.vault_of(epoch)?.into(), has_lapsed })
    });
    Ok(Some(Handover {
        to: to.epoch(),
        elected_at: BasaltHeight(deadline.0.saturating_sub(view.genesis.params.emergency_delay_blocks)),
        skipped: skipped.collect::<Option<_>>().ok_or(Refusal::UnknownEpoch)?,
    }))
}

pub fn payment(withdrawal: &Withdrawal) -> TxOut {
    TxOut { value: withdrawal.amount.to_amount(), script_pubkey: withdrawal.script.clone() }
}

/// A payout in the making, as counts: the first `inputs` of the builder's inputs and the first `payments` that are due.
#[derive(Clone, Copy)]
struct Draft {
    inputs: usize,
    funds: Sats,
    payments: usize,
    /// What the payments hold, what their users have paid for them, and their serialized size.
    paying: Sats,
    user_fees: Sats,
    payment_bytes: u64,
    fee_outputs: usize,
    in_fee_outputs: Sats,
}

impl Draft {
    fn with_payment(self, withdrawal: &Withdrawal) -> Self {
        Self {
            payments: self.payments + 1,
            paying: self.paying + withdrawal.amount,
            user_fees: self.user_fees + withdrawal.fee,
            // An amount, a length, and a script that is standard and therefore short.
            payment_bytes: self.payment_bytes + 8 + 1 + withdrawal.script.len() as u64,
            ..self
        }
    }

    fn with_fee_outputs(self, outputs: &[Planned]) -> Self {
        Self { fee_outputs: outputs.len(), in_fee_outputs: total(outputs), ..self }
    }
}

/// Chooses a payout's payments and inputs.
#[derive(Clone)]
struct Builder<'a> {
    view: &'a View<'a>,
    terms: &'a PayoutTerms,
    from: &'a Vault,
    rules: Rules,
    budget: FeeBudget,
    /// See [`income`].
    income: Sats,
    /// See [`budget::highest_market`].
    highest_market: FeeRate,
    /// What its payments leave in the baton if the reserve can pay for the sweeps that make up for it. See [`budget::least_balance`].
    least_balance: Sats,
    limit: Limit,
    /// The baton, then the coins beside it that pay for their inputs, largest first: more than can fit.
    inputs: Vec<(OutPoint, Sats)>,
    input_fee: Sats,
    commitment_bytes: u64,
    connectors: Vec<TxOut>,
}

impl<'a> Builder<'a> {
    fn new(
        view: &'a View<'a>,
        params: &Params,
        terms: &'a PayoutTerms,
        (from, to): (&'a Vault, &Vault),
        connectors: Vec<TxOut>,
        commitment: &Commitment,
    ) -> Self {
        let (baton, limit) = (view.books.baton(), view.books.limit_under(params.daily_fee_limit));
        let input_size = input_size(from, terms.spend_path);
        let input_fee = terms.rate.fee_for(input_size);
        let coins = usable_coins(view, from, input_fee);
        // An input's size is rounded up, and the transaction's only once.
        let most = params.max_tx_size.0 / input_size.0.saturating_sub(1).max(1) + 1;
        let inputs = [(baton.outpoint, baton.amount)].into_iter().chain(coins.take(most as usize)).collect();
        let rules = view.chain.rules_at(terms.relies_on.height);
        let (price, highest_market) =
            (commitment.prices.rate, budget::highest_market(rules, params, terms.rate));
        let income =
            if rules.spends_sealed_fees() { income::least(view, terms.relies_on) } else { Sats::ZERO };
        Self {
            view,
            terms,
            from,
            rules,
            budget: FeeBudget::at_price(view.books, view.loss, params, price, highest_market, income),
            income,
            highest_market,
            least_balance: match rules.cushions_any_market() {
                true => budget::least_balance(view.books, view.loss, to.into(), highest_market),
                false => Sats::ZERO,
            },
            limit,
            inputs,
            input_fee,
            commitment_bytes: commitment.output().size() as u64,
            connectors,
        }
    }

    /// What its payments must leave in the baton.
    fn cushion(&self) -> Sats {
        self.budget.cushion.max(self.least_balance).max(SMALLEST_COIN)
    }

    /// What keeps the cushion from paying a higher fee.
    fn bound_on_cushion(&self) -> Delay {
        match self.budget.cushion < half(self.reserve()) {
            true if self.rules.cushions_any_market() => Delay::Pinned,
            true => Delay::SmallCushion,
            false => Delay::ReserveEmpty,
        }
    }

    /// What the inputs of `draft` lack for paying `next` as well.
    fn missing(&self, draft: Draft, next: &Withdrawal) -> Sats {
        let with_next = draft.with_payment(next);
        (self.outlay(with_next) + self.cushion()).saturating_sub(draft.funds)
    }

    /// Half of what a few inputs bring, so that the fee outputs can always be funded and leave room for payments.
    fn cash_for_fee_outputs(&self) -> Sats {
        let fit =
            self.view.genesis.params.max_tx_size.0 / input_size(self.from, self.terms.spend_path).0.max(1);
        let few = self.inputs.iter().take((fit as usize / 3).clamp(1, SPARE_COINS));
        half(few.map(|(_, amount)| amount.saturating_sub(self.input_fee)).sum())
    }

    /// A backlog would leave a handover no room for its float, just when the next payouts need it most. The float then goes first, unless
    /// it would displace over a quarter of the payments.
    fn pay_beside_float(&self, bare: Draft, queue: &[Withdrawal]) -> (Draft, Option<Delay>) {
        let (full, delay) = self.pay(bare, queue);
        (delay == Some(Delay::Full) && self.terms.to != self.from.epoch())
            .then(|| self.pay(self.add_spare_coins(bare), queue))
            .filter(|(it, _)| 4 * it.payments >= 3 * full.payments)
            .unwrap_or((full, delay))
    }

    /// Adds the longest run of `queue` that fits, is funded and can be afforded, and says why that is not all of it.
    fn pay(&self, mut draft: Draft, queue: &[Withdrawal]) -> (Draft, Option<Delay>) {
        let (mut best, mut delay) = (draft, None);
        for run in queue.chunks(PRICED_TOGETHER) {
            // Each payment only adds to the size and the outlay, so if the last needs no further coin, none before it does.
            let with_run = run.iter().fold(draft, Draft::with_payment);
            let is_funded = self.change(with_run) >= self.cushion();
            if is_funded && self.fits(with_run) && self.afford(with_run).is_ok() {
                (draft, best, delay) = (with_run, with_run, None);
                continue;
            }
            for withdrawal in run {
                draft = match self.fund(draft.with_payment(withdrawal), self.cushion()) {
                    Ok(funded) => funded,
                    Err(reason) => return (best, delay.or(Some(reason))),
                };
                // Each withdrawal brings its own fee, so a longer run can be affordable where a shorter one is not.
                (best, delay) =
                    self.afford(draft).map_or_else(|why| (best, Some(why)), |draft| (draft, None));
            }
        }
        (best, delay)
    }

    /// Adds coins until the draft pays for itself and leaves `change`, and not one more.
    fn fund(&self, mut draft: Draft, change: Sats) -> Result<Draft, Delay> {
        if !self.fits(draft) {
            return Err(Delay::Full);
        }
        let change = change.max(SMALLEST_COIN);
        while self.change(draft) < change {
            draft = self.with_next_coin(draft).ok_or(Delay::AwaitingSweeps)?;
            if !self.fits(draft) {
                let funds = draft.funds + self.left_at_home(draft);
                let is_at_hand = self.change(Draft { funds, ..draft }) >= change;
                return Err(if is_at_hand { Delay::Gathering } else { Delay::AwaitingSweeps });
            }
        }
        Ok(draft)
    }

    /// What the coins beside the baton that `draft` does not spend would bring in.
    fn left_at_home(&self, draft: Draft) -> Sats {
        let rest = usable_coins(self.view, self.from, self.input_fee).skip(draft.inputs - 1);
        rest.map(|(_, amount)| amount.saturating_sub(self.input_fee)).sum()
    }

    fn afford(&self, draft: Draft) -> Result<Draft, Delay> {
        let loss = self.fee(draft).saturating_sub(draft.user_fees);
        let budget = self.budget.fee;
        let shortage = budget::shortage(budget, self.limit.left_for_payouts());
        (loss <= at_first(budget)).then_some(draft).ok_or(shortage)
    }

    /// Fills the baton's cushion, and in a handover its float. Like a sweep, the float leaves the reserve its floor.
    fn add_spare_coins(&self, draft: Draft) -> Draft {
        let is_handover = self.terms.to != self.from.epoch();
        let float = if is_handover { Sats(self.view.balance().held.0 / FLOAT_DIVISOR) } else { Sats::ZERO };
        let most_fee = self.budget.sweeps + draft.user_fees;
        self.add_coins_while(draft, |draft| {
            let wants_float = self.change(draft) < float && self.fee(draft) + self.input_fee <= most_fee;
            draft.inputs <= SPARE_COINS
                && (wants_float || self.change(draft) < self.budget.cushion.max(self.least_balance))
        })
    }

    fn add_coins_while(&self, mut draft: Draft, wanted: impl Fn(Draft) -> bool) -> Draft {
        let works = |&next: &Draft| {
            self.fits(next) && self.afford(next).is_ok() && self.change(next) >= SMALLEST_COIN
        };
        while let Some(next) = self.with_next_coin(draft).filter(|next| wanted(draft) && works(next)) {
            draft = next;
        }
        draft
    }

    fn bare(&self) -> Draft {
        Draft {
            inputs: 1,
            funds: self.view.books.baton().amount,
            payments: 0,
            paying: Sats::ZERO,
            user_fees: Sats::ZERO,
            payment_bytes: 0,
            fee_outputs: 0,
            in_fee_outputs: Sats::ZERO,
        }
    }

    fn with_next_coin(&self, draft: Draft) -> Option<Draft> {
        let &(_, amount) = self.inputs.get(draft.inputs)?;
        Some(Draft { inputs: draft.inputs + 1, funds: draft.funds + amount, ..draft })
    }

    fn size(&self, draft: Draft) -> VBytes {
        let to_vault = draft.fee_outputs + self.connectors.len();
        let outputs = FIRST_PAYMENT as usize + draft.payments + to_vault;
        let bytes = VAULT_OUTPUT_BYTES * (1 + to_vault as u64) + self.commitment_bytes + draft.payment_bytes;
        spend_size(self.from, self.terms.spend_path, draft.inputs, outputs, bytes)
    }

    fn fits(&self, draft: Draft) -> bool {
        self.size(draft) <= self.view.genesis.params.max_tx_size
    }

    fn fee(&self, draft: Draft) -> Sats {
        self.terms.rate.fee_for(self.size(draft))
    }

    /// What is left for the next baton.
    fn change(&self, draft: Draft) -> Sats {
        draft.funds.saturating_sub(self.outlay(draft))
    }

    /// The fee, and every output but the baton.
    fn outlay(&self, draft: Draft) -> Sats {
        let connectors = CONNECTOR.saturating_mul(self.connectors.len() as u64);
        draft.paying + draft.in_fee_outputs + connectors + self.fee(draft)
    }
}

/// The coins beside the baton at `home` that pay for their inputs, largest first.
///
/// Basalt would refuse a payout that spends a young coinbase, or a coin that a forward or a consolidation is spending. So young coinbases
/// and fee outputs are left out, and so is any coin that is worth no more than a connector.
fn usable_coins<'a>(
    view: &View<'a>,
    home: &Vault,
    input_fee: Sats,
) -> impl Iterator<Item = (OutPoint, Sats)> + use<'a> {
    let (books, least) = (view.books, input_fee.max(CONNECTOR));
    let coins = books.at(home.into()).largest_first().take_while(move |&(_, amount)| amount > least);
    coins.filter(|(coin, _)| books.may_spend_beside_baton(coin))
}

/// What a payout may plan to spend of `budget`. A quarter is held back, because a replacement must pay more than what it replaces.
fn at_first(budget: Sats) -> Sats {
    Sats(budget.0.saturating_mul(3) / 4)
}
