//! Forwards: moving payments from accounts' deposit addresses into the vault.
//!
//! ```text
//! connector ──┐             ┌─▶ one UTXO at the set's own address
//! deposit ────┼─▶ forward ──┼─▶ the next connector
//! deposit ────┘             └─▶ a memo with each deposit's address and amount
//! ```
//!
//! The books make a credit of each entry. Three things make it harmless to sign, even if it is kept back for a year:
//!
//! - A signature commits to the amount and the script of every input, and a deposit address commits to its account, customer and fee limit.
//!   So signers need not look the deposits up. A coordinator that lies about one gets an invalid transaction, so the memo cannot misname a customer.
//! - The deposits pay for it, each within its own limit, and the memo says what is left. Nothing is deducted later.
//! - It spends one of its set's connectors, which the books follow. The set is not safe to forget until all of those are spent,
//!   and then no forward that was ever signed is still valid.

use bitcoin::{Amount, OutPoint, TxOut};
use books::coins::CONNECTOR;
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{Epoch, FeeRate, Sats, VBytes, codec};
use vault::{SpendPath, Tier, Vault};

use super::deposit::Deposit;
use super::load::{Load, naming_memo};
use super::refusal::{Refusal, require};
use super::spend::{IMPOSSIBLE, Spend, VAULT_OUTPUT_BYTES};
use crate::view::chains::View;

/// More deposits than a standard transaction can forward, even by the key path.
pub const MAX_DEPOSITS: usize = 1_024;

/// An address outlasts the market in which it was made. This pays for a lone forward by the key path at about 80 sat/vB.
const LEAST_SUGGESTED_LIMIT: Sats = Sats(1 << 15);

/// What a coordinator chooses about a forward.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ForwardTerms {
    /// The set whose deposit addresses were paid.
    pub from: Epoch,
    /// The payments.
    #[borsh(deserialize_with = "codec::bounded::<MAX_DEPOSITS, _, _>")]
    pub deposits: Vec<Deposit>,
    /// How it is to be signed.
    pub spend_path: SpendPath,
    /// What it pays the miner.
    pub fee: Sats,
    /// The connector that it spends, unless that is the set's first.
    pub connector: Option<Connector>,
}

/// One of [a set's connectors](books::ledger::Books::connectors_for).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Connector(
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")] pub OutPoint,
);

/// What a deposit is charged for its forward, at one market fee rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ForwardFees {
    /// In a large forward by the key path. A deposit that cannot pay this has to wait for the market to fall.
    pub least: Sats,
    /// Alone in a forward by the key path.
    pub alone: Sats,
    /// A limit to put in a new address. It pays for a forward of its own by the script, at twice the fee rate. It is a power of two, so
    /// that an account's address seldom changes, and can be found again from the account's key alone.
    pub suggested_limit: Sats,
}

impl ForwardFees {
    pub fn at(view: &View, from: &Vault, rate: FeeRate) -> Self {
        let each = |rate: FeeRate, spend_path, count| {
            let load = Load::typical(view, from.epoch(), count);
            charge(view, count, rate.fee_for(size(from, spend_path, load)))
        };
        let generous = each(rate.scaled(2, 1), largest_spend_path(from), 1).max(LEAST_SUGGESTED_LIMIT);
        Self {
            least: each(rate, SpendPath::KeyPath, MAX_DEPOSITS),
            alone: each(rate, SpendPath::KeyPath, 1),
            suggested_limit: Sats(generous.0.checked_next_power_of_two().unwrap_or(u64::MAX)),
        }
    }
}

pub fn build(view: &View, terms: &ForwardTerms) -> Result<Spend, Refusal> {
    build_into(view, view.vault_of(terms.from).ok_or(Refusal::UnknownEpoch)?, terms)
}

/// The forward that spends a connector of `to`, and pays its address. Users' money is lost if a deposit is charged more than its address allows.
pub(super) fn build_into(view: &View, to: &Vault, terms: &ForwardTerms) -> Result<Spend, Refusal> {
    let ForwardTerms { deposits, spend_path, fee, connector, .. } = terms;
    let is_named = |coin: &OutPoint| connector.is_none_or(|Connector(named)| named == *coin);
    let connector =
        view.books.connectors_for(to.into()).into_iter().find(is_named).ok_or(Refusal::NoConnector)?;
    require(may_go_by(view, terms.from, &connector), Refusal::NoConnector)?;
    require(!deposits.is_empty(), Refusal::NothingNew)?;
    require(deposits.iter().all(|it| view.books.is_mature(&it.outpoint)), Refusal::NotReady)?;
    let charge = charge(view, deposits.len(), *fee);
    // The script is many times larger than the other spend paths, and signers who stall those can leave no choice. So it never
    // costs a deposit more than its address states.
    let limit = match spend_path {
        SpendPath::Script { .. } => Deposit::affordable_above_market,
        _ => Deposit::affordable_fee,
    };
    require(deposits.iter().all(|deposit| charge <= limit(deposit)), Refusal::OverBudget)?;

    let memo = match naming_memo(view, terms.from, deposits, charge) {
        Some(memo) => memo.script(),
        None => chain::deposit_memo(&Vec::from_iter(
            deposits.iter().map(|it| (it.account, it.amount.saturating_sub(charge))),
        )),
    };
    let value = deposits.iter().map(|deposit| deposit.amount).sum::<Sats>().saturating_sub(*fee);
    let outputs =
        vec![to.output(value), to.output(CONNECTOR), TxOut { value: Amount::ZERO, script_pubkey: memo }];
    let size = size(to, *spend_path, Load::of(view, terms.from, deposits));
    Ok(Spend::forward(to, *spend_path, (connector, CONNECTOR), deposits, outputs, size))
}

/// Whether the books would read the memo of the set `from` behind `connector`. Its deposits would otherwise go to the reserve.
pub fn may_go_by(view: &View, from: Epoch, connector: &OutPoint) -> bool {
    !view.chain.rules_of_set(from).names_payments() || view.books.names_payments(connector)
}

/// What each of `deposits` pays: the fee for an account, and an equal share of the miner's `fee` and of one posted deposit fee.
///
/// The deposit fee pays for spending the forward's output later. It counts as at least a connector's amount, so that this output is
/// always the larger of the two, which is the one that backs the memo.
pub fn charge(view: &View, deposits: usize, fee: Sats) -> Sats {
    let shared = fee + view.books.baton().prices.deposit_fee.max(CONNECTOR);
    Sats(shared.0.div_ceil(deposits.max(1) as u64)) + view.genesis.params.account_fee
}

/// The size of a forward of `load` that `from` signs by `spend_path`.
pub fn size(from: &Vault, spend_path: SpendPath, load: Load) -> VBytes {
    let outputs = 2 * VAULT_OUTPUT_BYTES + load.memo_bytes();
    from.forward_size(spend_path, load.deposits, 3, outputs).unwrap_or(IMPOSSIBLE)
}

/// The normal leaf, with the most signatures that it can need.
pub fn largest_spend_path(from: &Vault) -> SpendPath {
    SpendPath::Script { tier: Tier::Normal, members: from.leaf(Tier::Normal).most_members() as u8 }
}
