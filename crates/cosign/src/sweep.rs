//! Sweeps: moving the coins of a retired address to the baton's.
//!
//! A sweep pays only the vault, so it needs no baton and many can be pending side by side. It spends from an
//! address that the mined baton has left, and payouts spend only mined coins beside the baton, so the two never
//! share a coin or an unconfirmed cluster.

use std::collections::BTreeSet;

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use chain::codec;
use vault::{Epoch, FeeRate, Sats, VBytes, Vault, Way};

use crate::baton::SMALLEST_COIN;
use crate::fees;
use crate::refusal::Refusal;
use crate::spend::{Price, Spend, VAULT_OUTPUT_BYTES, input_size, spend_size};
use crate::view::View;

/// More than fit a standard transaction, however small the signer set.
const MAX_SWEEP_COINS: usize = 2_000;
/// While there are coins that pay their way, dust takes at most this fraction of a sweep's inputs.
const DUST_DIVISOR: usize = 8;

/// What a coordinator chooses about a sweep. Its one output is not among the choices.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SweepTerms {
    /// The address to sweep.
    pub from: Epoch,
    /// The coins to move.
    #[borsh(deserialize_with = "codec::bounded::<MAX_SWEEP_COINS, _, _>")]
    pub coins: Vec<SweptCoin>,
    /// How it is to be signed. The fee is signed too, so the size must be fixed before anyone signs.
    pub way: Way,
    /// Its fee.
    pub price: Price,
}

/// A coin that a sweep moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SweptCoin(
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")] pub OutPoint,
);

/// Builds the sweep of `terms`, to the address of the mined baton.
pub(crate) fn build(view: &View, terms: &SweepTerms) -> Result<Spend, Refusal> {
    let from = view.vault_of(terms.from).ok_or(Refusal::UnknownEpoch)?;
    let to = view.vault_at(view.books.baton().address).ok_or(Refusal::UnknownEpoch)?;
    if from.epoch() >= to.epoch() {
        return Err(Refusal::NotRetired);
    }
    let mut seen = BTreeSet::new();
    let look_up = |&SweptCoin(outpoint): &SweptCoin| {
        let coin = view.books.coin(&outpoint).filter(|coin| coin.address == from.into());
        coin.filter(|_| seen.insert(outpoint)).map(|coin| (outpoint, coin.amount)).ok_or(Refusal::UnknownCoin)
    };
    let coins: Vec<_> = terms.coins.iter().map(look_up).collect::<Result<_, _>>()?;

    let size = size(from, terms.way, coins.len());
    if size > view.genesis.params.max_tx_size {
        return Err(Refusal::TooLarge);
    }
    let fee = terms.price.fee_for(size, &view.genesis.params);
    let swept = coins.iter().map(|&(_, amount)| amount).sum::<Sats>().saturating_sub(fee);
    if swept < SMALLEST_COIN {
        return Err(Refusal::FeeEatsCoins);
    }
    Ok(Spend::new(from, terms.way, &coins, vec![to.output(swept)]))
}

pub(crate) fn size(from: &Vault, way: Way, coins: usize) -> VBytes {
    spend_size(from, way, coins, 1, VAULT_OUTPUT_BYTES)
}

/// A coin that holds no more than this does not pay for its own input.
pub(crate) fn dust_limit(view: &View, from: &Vault, way: Way) -> Sats {
    view.survey.patient_rate.fee_for(input_size(from, way))
}

/// The part of a coin that no depositor is waiting to be credited with.
pub(crate) fn unclaimed(view: &View, coin: &OutPoint) -> Sats {
    view.books.coin(coin).map_or(Sats::ZERO, |coin| coin.amount.saturating_sub(coin.claimed()))
}

/// The least that a coin must hold to pay for a sweep of its own.
pub(crate) fn worth_sweeping(from: &Vault, way: Way, rate: FeeRate) -> Sats {
    rate.fee_for(size(from, way, 1)) + SMALLEST_COIN
}

/// Cuts `coins`, which come largest first, into sweeps of at most `largest`.
///
/// Dust cannot pay for a transaction and no other address may chip in, so it rides with the coins that can, as long as
/// the vault and not a late depositor pays for it.
pub(crate) fn batches(
    view: &View,
    from: &Vault,
    way: Way,
    largest: VBytes,
    coins: Vec<(OutPoint, Sats)>,
) -> impl Iterator<Item = Vec<(OutPoint, Sats)>> {
    let rate = fees::highest_sweep_rate(view.survey);
    let room = largest.min(view.genesis.params.max_tx_size).saturating_sub(size(from, way, 0));
    let capacity = ((room.0 / input_size(from, way).0.max(1)) as usize).clamp(1, MAX_SWEEP_COINS);
    let input_fee = rate.fee_for(input_size(from, way));
    let (paying, dust): (Vec<_>, Vec<_>) = coins.into_iter().partition(|&(_, amount)| amount > input_fee);
    let (mut paying, mut dust) = (paying.into_iter(), dust.into_iter().peekable());
    let pays_for = move |funds: Sats, coins| funds >= rate.fee_for(size(from, way, coins)) + SMALLEST_COIN;

    std::iter::from_fn(move || {
        let mut batch: Vec<_> =
            paying.by_ref().take(capacity - dust.len().min(capacity / DUST_DIVISOR)).collect();
        let mut spare: Sats = batch.iter().map(|(coin, _)| unclaimed(view, coin)).sum();
        while batch.len() < capacity
            && let Some(rider) =
                dust.next_if(|(coin, _)| pays_for(spare + unclaimed(view, coin), batch.len() + 1))
        {
            spare += unclaimed(view, &rider.0);
            batch.push(rider);
        }
        pays_for(batch.iter().map(|&(_, amount)| amount).sum(), batch.len()).then_some(batch)
    })
}
