//! Builds the one payout that follows from a few terms.
//!
//! A coordinator chooses only the terms. The payments, the inputs and the change follow from them and from the
//! builder's own view of the two chains, so every honest node builds the same bytes and a coordinator has no way
//! to say "pay someone else", "skip this one" or "add that input".

use std::collections::BTreeSet;

use bitcoin::{OutPoint, TxOut};
use borsh::{BorshDeserialize, BorshSerialize};
use chain::{BlockId, Seq, Withdrawal, codec};
use vault::{BasaltHeight, Epoch, FeeRate, Sats, VBytes, Vault, Way};

use crate::basalt::Load;
use crate::baton::{Baton, FIRST_PAYMENT, SMALLEST_COIN};
use crate::coins::Address;
use crate::mark::{Handover, Mark};
use crate::prices::{self, Prices};
use crate::refusal::Refusal;
use crate::reserve;
use crate::spend::{Price, Spend, VAULT_OUTPUT_BYTES, input_size, spend_size};
use crate::status::Delay;
use crate::subsidy::Subsidies;
use crate::sweep::SweptCoin;
use crate::view::View;

/// The serialized size of the smallest payment, to a P2WPKH recipient.
const SMALLEST_PAYMENT_BYTES: u64 = 31;
/// A handover takes large coins along until the baton holds this fraction of the vault, so that payments go on
/// until the first sweeps are mined.
const FLOAT_DIVISOR: u64 = 10;
/// But no more than this many, since every input is signed again each time the handover is replaced.
const FLOAT_COINS: usize = 48;

/// What a coordinator chooses about a payout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PayoutTerms {
    /// The baton to spend: the mined one, or a pending payout's.
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub parent: OutPoint,
    /// Pay what is recorded up to this block.
    pub relies_on: BlockId,
    /// Where the next baton goes. If that is not where the parent is, the payout is a handover.
    pub to: Epoch,
    /// Use only the coins that come before this one, which a pending sweep holds. After a reorg, a handover can so avoid
    /// paying for any number of sweeps.
    pub stop_at: Option<SweptCoin>,
    /// How it is to be signed. The fee is signed too, so the size must be fixed before anyone signs.
    pub way: Way,
    /// Its fee.
    pub price: Price,
    /// The price for users that its mark posts.
    pub posted: FeeRate,
    /// What it sends to old addresses to pay for sweeping their dust, if it is a handover.
    pub subsidies: Subsidies,
}

pub(crate) struct Payout {
    pub(crate) spend: Spend,
    /// How many pending payouts it builds on. It replaces the others.
    pub(crate) kept: usize,
    /// The next withdrawal after its payments.
    pub(crate) paid: Seq,
    pub(crate) to: Address,
}

impl Payout {
    pub(crate) fn build(view: &View, terms: &PayoutTerms) -> Result<Self, Refusal> {
        let kept = (0..=view.pending.len())
            .find(|&kept| view.baton_after(kept).outpoint == terms.parent)
            .ok_or(Refusal::UnknownBaton)?;
        let parent = view.baton_after(kept);
        let from = view.vault_at(parent.address).ok_or(Refusal::UnknownEpoch)?;
        let to = view.vault_of(terms.to).ok_or(Refusal::UnknownEpoch)?;
        let recorded = view.chain.recorded_at(terms.relies_on).ok_or(Refusal::NotSealed)?;

        let mark = Mark {
            paid: parent.paid,
            relies_on: terms.relies_on,
            fees: parent.fees,
            prices: Prices::at(terms.posted, to, &view.genesis.params),
            handover: handover(view, from, to)?,
        };
        let subsidies = terms.subsidies.outputs(view, from, to)?;
        let builder = Builder::new(view, terms, kept, from, &mark, &subsidies);
        let due = recorded.since(parent.paid).min(builder.room.0 / SMALLEST_PAYMENT_BYTES + 1);
        let queue = view.chain.withdrawals(parent.paid, due as usize);
        let is_handover = from.epoch() != to.epoch();
        let draft = match builder.pay(&queue) {
            Ok(draft) => draft,
            Err(Some(Delay::Gathering)) => builder.gather().ok_or(Refusal::Delayed(Delay::ReserveEmpty))?,
            Err(_) if is_handover || prices::is_worth_a_payout(view, kept, terms.posted) => {
                builder.empty().map_err(Refusal::Delayed)?
            }
            Err(delay) => return Err(delay.map_or(Refusal::NothingNew, Refusal::Delayed)),
        };
        let draft = if is_handover { builder.add_float(draft) } else { draft };

        let paid = parent.paid.plus(draft.payments as u64);
        let fees = view.chain.fees_earned(terms.relies_on, paid).ok_or(Refusal::NotSealed)?;
        let mark = Mark { paid, fees, ..mark };
        let mut outputs = vec![to.output(builder.change(draft).unwrap_or_default()), mark.output()];
        outputs.extend(queue.iter().take(draft.payments).map(payment));
        outputs.extend_from_slice(&subsidies);
        let coins: Vec<_> = builder.inputs.iter().take(draft.inputs).copied().collect();
        Ok(Self { spend: Spend::new(from, terms.way, &coins, outputs), kept, paid, to: to.into() })
    }

    /// Whether it pays more withdrawals than the pending payouts do, or hands over where they do not.
    pub(crate) fn adds_something(&self, view: &View) -> bool {
        let newest = view.newest_baton();
        view.pending.is_empty()
            || self.paid > newest.paid
            || (self.paid == newest.paid && self.to != newest.address)
    }
}

/// What the mark says about a move of the baton from one address to another, if it moves.
fn handover(view: &View, from: &Vault, to: &Vault) -> Result<Option<Handover>, Refusal> {
    let later = || view.chain.offices().iter().filter(|office| office.epoch() > from.epoch());
    let Some(first) = later().find(|office| office.epoch() <= to.epoch()) else { return Ok(None) };
    let delay = view.genesis.params.emergency_delay_blocks;
    let skipped = later().filter(|office| office.epoch() < to.epoch());
    let skipped = skipped.map(|office| view.vault_of(office.epoch()).map(Address::from));
    Ok(Some(Handover {
        elected_at: BasaltHeight(first.signers.deadline().0.saturating_sub(delay)),
        skipped: skipped.collect::<Option<_>>().ok_or(Refusal::UnknownEpoch)?,
    }))
}

pub(crate) fn payment(withdrawal: &Withdrawal) -> TxOut {
    TxOut { value: withdrawal.amount.to_amount(), script_pubkey: withdrawal.script.clone() }
}

/// A payout in the making, as counts: the first `inputs` of the builder's inputs and the first `payments` that are due.
#[derive(Clone, Copy)]
struct Draft {
    inputs: usize,
    funds: Sats,
    payments: usize,
    paying: Sats,
    /// What the users have paid for those payments.
    earning: Sats,
    output_bytes: u64,
}

struct Builder<'a> {
    view: &'a View<'a>,
    terms: &'a PayoutTerms,
    from: &'a Vault,
    parent: &'a Baton,
    /// The parent baton, then the coins beside it, largest first: one more than can fit.
    inputs: Vec<(OutPoint, Sats)>,
    /// The pending payouts that this one builds on.
    kept: Load,
    room: VBytes,
    reserve: Sats,
    mark_bytes: u64,
    subsidies: &'a [TxOut],
}

impl<'a> Builder<'a> {
    fn new(
        view: &'a View<'a>,
        terms: &'a PayoutTerms,
        kept: usize,
        from: &'a Vault,
        mark: &Mark,
        subsidies: &'a [TxOut],
    ) -> Self {
        let params = &view.genesis.params;
        let parent = view.baton_after(kept);
        let ancestors = || view.pending.iter().take(kept).map(|(payout, _)| payout);
        let spent: BTreeSet<&OutPoint> = ancestors().flat_map(|payout| &payout.tx.inputs).collect();
        let kept: Load = ancestors().map(|payout| payout.own).sum();
        let room = params.max_tx_size.min(params.max_cluster_size.saturating_sub(kept.size));

        let input_size = input_size(from, terms.way);
        let input_fee = terms.price.rate.fee_for(input_size);
        let unspent = view.books.at(parent.address).largest_first().filter(|(coin, _)| !spent.contains(coin));
        let usable = unspent
            .take_while(|&(coin, amount)| amount > input_fee && Some(SweptCoin(coin)) != terms.stop_at);
        let mut inputs = vec![(parent.outpoint, parent.amount)];
        inputs.extend(usable.take((room.0 / input_size.0.max(1)) as usize + 1));
        let mark_bytes = mark.output().size() as u64;
        Self {
            view,
            terms,
            from,
            parent,
            inputs,
            kept,
            room,
            reserve: reserve::for_payouts(view),
            mark_bytes,
            subsidies,
        }
    }

    /// The longest run of `queue` that fits, is funded and can be afforded. If that is none: why, unless none is due.
    fn pay(&self, queue: &[Withdrawal]) -> Result<Draft, Option<Delay>> {
        let (mut draft, mut best) = (self.bare(), Err(None));
        for withdrawal in queue {
            draft.payments += 1;
            draft.paying += withdrawal.amount;
            draft.earning += withdrawal.fee;
            draft.output_bytes += payment_bytes(withdrawal);
            draft = match self.fund(draft) {
                Ok(funded) => funded,
                Err(delay) => return best.map_err(|earlier| earlier.or(Some(delay))),
            };
            // Each withdrawal brings its own fee, so a longer run can be affordable where a shorter one is not.
            best = if self.can_afford(draft) { Ok(draft) } else { best.or(Err(Some(Delay::ReserveEmpty))) };
        }
        best
    }

    /// A payout that only moves the baton.
    fn empty(&self) -> Result<Draft, Delay> {
        let draft = self.fund(self.bare())?;
        self.can_afford(draft).then_some(draft).ok_or(Delay::ReserveEmpty)
    }

    /// A payout that only moves as many coins into the baton as it can.
    fn gather(&self) -> Option<Draft> {
        let draft = self.add_coins_while(self.empty().ok()?, |_| true);
        (draft.inputs > 1).then_some(draft)
    }

    /// No withdrawal needs these coins yet, so like a sweep they leave the reserve its floor.
    fn add_float(&self, draft: Draft) -> Draft {
        let float = Sats(self.view.balance().held.0 / FLOAT_DIVISOR);
        let budget = self.fee(draft) + reserve::for_recycling(self.view);
        let is_affordable = |draft: Draft| self.fee(Draft { inputs: draft.inputs + 1, ..draft }) <= budget;
        self.add_coins_while(draft, |draft| {
            draft.inputs <= FLOAT_COINS && self.change(draft) < Some(float) && is_affordable(draft)
        })
    }

    fn add_coins_while(&self, mut draft: Draft, wanted: impl Fn(Draft) -> bool) -> Draft {
        let works = |&next: &Draft| self.fits(next) && self.can_afford(next) && self.change(next).is_some();
        while let Some(next) = self.with_next_coin(draft).filter(|next| wanted(draft) && works(next)) {
            draft = next;
        }
        draft
    }

    /// Adds coins until the draft pays for itself, and not one more.
    fn fund(&self, mut draft: Draft) -> Result<Draft, Delay> {
        let needed = draft.paying + self.fee(Draft { inputs: 1, ..draft }) + SMALLEST_COIN;
        while self.change(draft).is_none() && self.fits(draft) {
            draft = self.with_next_coin(draft).ok_or(Delay::AwaitingSweeps)?;
        }
        match (self.fits(draft), draft.payments == 1 && self.kept.count == 0) {
            (true, _) => Ok(draft),
            (false, false) => Err(Delay::Full),
            (false, true) if self.attainable() >= needed => Err(Delay::Gathering),
            (false, true) => Err(Delay::AwaitingSweeps),
        }
    }

    /// What all coins at the address would bring, after paying for their own inputs.
    fn attainable(&self) -> Sats {
        let input_fee = self.terms.price.rate.fee_for(input_size(self.from, self.terms.way));
        let coins = self.view.books.at(self.parent.address).largest_first();
        self.parent.amount + coins.map(|(_, amount)| amount.saturating_sub(input_fee)).sum()
    }

    fn bare(&self) -> Draft {
        let output_bytes = VAULT_OUTPUT_BYTES * (1 + self.subsidies.len() as u64) + self.mark_bytes;
        Draft {
            inputs: 1,
            funds: self.parent.amount,
            payments: 0,
            paying: self.subsidies.iter().map(|output| Sats::from(output.value)).sum(),
            earning: Sats::ZERO,
            output_bytes,
        }
    }

    fn with_next_coin(&self, draft: Draft) -> Option<Draft> {
        let &(_, amount) = self.inputs.get(draft.inputs)?;
        Some(Draft { inputs: draft.inputs + 1, funds: draft.funds + amount, ..draft })
    }

    fn size(&self, draft: Draft) -> VBytes {
        let outputs = FIRST_PAYMENT as usize + draft.payments + self.subsidies.len();
        spend_size(self.from, self.terms.way, draft.inputs, outputs, draft.output_bytes)
    }

    fn fits(&self, draft: Draft) -> bool {
        self.size(draft) <= self.room
    }

    fn fee(&self, draft: Draft) -> Sats {
        self.terms.price.fee_for(self.size(draft), &self.view.genesis.params)
    }

    /// What is left for the next baton, if that is enough to make one.
    fn change(&self, draft: Draft) -> Option<Sats> {
        draft.funds.checked_sub(draft.paying + self.fee(draft)).filter(|&change| change >= SMALLEST_COIN)
    }

    /// Whether the vault will still hold all that Larkspur owes once this payout and those before it are mined.
    fn can_afford(&self, draft: Draft) -> bool {
        let earned = self.parent.fees.saturating_sub(self.view.books.baton().fees) + draft.earning;
        self.kept.fee + self.fee(draft) <= self.reserve + earned
    }
}

/// An amount, a length, and a script that is standard and therefore short.
fn payment_bytes(withdrawal: &Withdrawal) -> u64 {
    8 + 1 + withdrawal.script.len() as u64
}
