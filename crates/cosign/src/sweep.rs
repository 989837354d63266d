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
use crate::refusal::Refusal;
use crate::spend::{Price, Spend, VAULT_OUTPUT_BYTES, input_size, spend_size};
use crate::view::View;
use crate::{fees, subsidy};

/// More than fit a standard transaction, however small the signer set.
const MAX_SWEEP_COINS: usize = 2_000;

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

/// How many coins fit in a sweep of at most `largest`.
pub(crate) fn capacity(view: &View, from: &Vault, way: Way, largest: VBytes) -> usize {
    let room = largest.min(view.genesis.params.max_tx_size).saturating_sub(size(from, way, 0));
    ((room.0 / input_size(from, way).0.max(1)) as usize).clamp(1, MAX_SWEEP_COINS)
}

/// Cuts `coins`, which come largest first, into sweeps of at most `largest`: the coins that pay their way, and then each
/// subsidy with as much dust as it pays for. Subsidies that are left over go home too, unless `keeps_subsidies`.
pub(crate) fn batches(
    view: &View,
    from: &Vault,
    way: Way,
    largest: VBytes,
    coins: Vec<(OutPoint, Sats)>,
    keeps_subsidies: bool,
) -> impl Iterator<Item = Vec<(OutPoint, Sats)>> {
    let (rate, capacity) = (fees::highest_sweep_rate(view.survey), capacity(view, from, way, largest));
    let input_fee = rate.fee_for(input_size(from, way));
    let pays_for = |funds: Sats, coins| funds >= rate.fee_for(size(from, way, coins)) + SMALLEST_COIN;
    let is_whole =
        |batch: &&[(OutPoint, Sats)]| pays_for(batch.iter().map(|&(_, amount)| amount).sum(), batch.len());
    let (subsidies, coins): (Vec<_>, Vec<_>) =
        coins.into_iter().partition(|(coin, _)| subsidy::is_one(view, coin));

    let (paying, _) = coins.split_at(coins.partition_point(|&(_, amount)| amount > input_fee));
    let mut batches: Vec<_> = paying.chunks(capacity).take_while(is_whole).map(<[_]>::to_vec).collect();
    let mut dust = coins.into_iter().skip(batches.iter().map(Vec::len).sum()).peekable();
    let mut left_over = Vec::new();
    for subsidy in subsidies {
        // Only what no depositor is waiting for pays the fee.
        let (mut batch, mut spare) = (vec![subsidy], subsidy.1);
        while batch.len() < capacity
            && let Some(rider) =
                dust.next_if(|(coin, _)| pays_for(spare + unclaimed(view, coin), batch.len() + 1))
        {
            spare += unclaimed(view, &rider.0);
            batch.push(rider);
        }
        if batch.len() > 1 {
            batches.push(batch);
        } else if !keeps_subsidies {
            left_over.push(subsidy);
        }
    }
    batches.extend(left_over.chunks(capacity).filter(is_whole).map(<[_]>::to_vec));
    batches.into_iter()
}

/// Whether `coins` has dust that a subsidy could carry. The address then still needs its subsidies, since the reserve may let only
/// part of its dust be swept in this block.
pub(crate) fn needs_subsidies(view: &View, from: &Vault, way: Way, coins: &[(OutPoint, Sats)]) -> bool {
    let rate = fees::highest_sweep_rate(view.survey);
    let largest_dust = coins.iter().find(|&&(_, amount)| amount <= rate.fee_for(input_size(from, way)));
    let least = rate.fee_for(size(from, way, 2)) + SMALLEST_COIN;
    largest_dust.is_some_and(|(coin, _)| subsidy::amount(view) + unclaimed(view, coin) >= least)
}
