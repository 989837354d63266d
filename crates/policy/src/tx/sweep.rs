//! Sweeps: moving the coins of a retired address to the baton's.
//!
//! A sweep pays only the vault, so it needs no baton and many can be pending side by side. Two rules make it harmless to sign, even
//! if it is kept back for a year:
//!
//! - Its fee is at most its [fee outputs](crate::tx::fee_outputs), so every other coin arrives whole.
//! - It pays the address that its newest fee output was made for. Once that is spent, nothing that was signed can bring coins there.
//!
//! A sweep of the baton's own address is a consolidation.
//!
//! The books say which coins go with which fee output. A coordinator that could choose would spend each on one small coin.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use bitcoin::{OutPoint, TxOut};
use books::baton::SMALLEST_COIN;
use books::coins::{Address, CONNECTOR};
use books::ledger::Books;
use borsh::{BorshDeserialize, BorshSerialize};
use chain::Genesis;
use itertools::Itertools;
use primitives::{Epoch, Sats, VBytes};
use vault::{SpendPath, Vault};

use super::fee_outputs::Planner;
use super::funding::Need;
use super::refusal::{Refusal, require};
use super::sizes::batch_len;
use super::spend::{Spend, VAULT_OUTPUT_BYTES, fullest_script, spend_size};
use super::{consolidation, fee_outputs, funding, late_deposits, payout, top_ups};
use crate::view::chains::View;

/// What a coordinator chooses about a sweep. Its one output is not among the choices, and nor is any coin that is worth more than a connector.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SweepTerms {
    /// The address to sweep.
    pub from: Epoch,
    /// Which of that address's batches.
    pub batch: u16,
    /// How it is to be signed.
    pub spend_path: SpendPath,
    /// What it pays the miner.
    pub fee: Sats,
    /// Whether it leaves out the coins that could have been connectors. A pending forward of one would otherwise hold up the whole batch.
    pub leaves_spares: bool,
}

/// What one sweep may spend.
pub struct Batch {
    pub fee_outputs: Vec<(OutPoint, Sats)>,
    /// Largest first, after any [top-ups](top_ups) and [late deposits](late_deposits). A consolidation's begin with the smallest.
    pub coins: Vec<(OutPoint, Sats)>,
    /// Whether it begins with a top-up or a late deposit.
    pub is_awaited: bool,
    to: Address,
    is_fresh: bool,
}

/// The batches at `from`, in the order in which terms number them. Each is made only when it is asked for.
pub fn batches<'a>(view: &View<'a>, from: &Vault) -> Box<dyn Iterator<Item = Batch> + 'a> {
    let planner = Planner::as_posted(view.genesis, view.books);
    match from.into() {
        address if address == planner.to => Box::new(consolidations(planner)),
        address => {
            let view = *view;
            Box::new(of_retired(planner, address).map(move |it| without_riders(&view, address, it)))
        }
    }
}

/// Over the cap, a top-up or a late deposit takes no other coin along. One small deposit in each block would otherwise move the whole recycle
/// at the spike's price.
///
/// The batch stays whole while withdrawals wait for sweeps, or such deposits could take every fee output that was sent for those.
fn without_riders(view: &View, address: Address, mut batch: Batch) -> Batch {
    let price = view.books.baton().prices.rate;
    if batch.is_awaited
        && view.books.rules().sweeps_latecomers_alone()
        && price > view.params().fee_cap
        && payout::awaited(view, price, SpendPath::KeyPath) == Sats::ZERO
    {
        let awaited = awaited(&Planner::as_posted(view.genesis, view.books), address);
        batch.coins.retain(|coin| awaited.contains(coin));
    }
    batch
}

fn consolidations(planner: Planner) -> impl Iterator<Item = Batch> {
    let (len, mut coins) = (batch_len(planner.genesis), consolidation::coins(&planner));
    consolidation::fee_outputs(&planner).into_iter().map_while(move |(outpoint, amount, output)| {
        let (fee_outputs, coins) = (vec![(outpoint, amount)], Vec::from_iter(coins.by_ref().take(len)));
        let batch = Batch { fee_outputs, coins, to: output.made_for, is_fresh: false, is_awaited: false };
        (batch.coins.len() == len).then_some(batch)
    })
}

/// The fee outputs at `address` take its coins [in order](in_order). Those that are spare, or left over, go home with no coins.
///
/// Dust is left out unless the dust budget has paid for it. It would otherwise use up what a fee output had for the script.
///
/// A young coinbase is left out of its batch only after the coins are divided, so that the other batches are those of release 0.3.0. A
/// batch with nothing else gives its fee output to the next, and the one that is then left over waits for it.
fn of_retired(planner: Planner, address: Address) -> impl Iterator<Item = Batch> {
    let (books, len, dust) = (planner.books, batch_len(planner.genesis), planner.dust_limit(address));
    let (movers, mut spare) = funding::sort_out(books.at(address), planner.to);
    let awaited = awaited(&planner, address);
    let mut coins = in_order(planner, address, awaited.clone(), movers.len()).peekable();
    let (mut movers, mut young_batches) = (movers.into_iter(), 0);
    std::iter::from_fn(move || {
        for (outpoint, amount, output) in movers.by_ref() {
            let may_move = |&(_, coin): &(OutPoint, Sats)| coin > dust || output.moves_dust;
            let coins = loop {
                let mut batch = Vec::from_iter(std::iter::from_fn(|| coins.next_if(may_move)).take(len));
                let young = batch.extract_if(.., |(coin, _)| !books.is_mature(coin)).count();
                if young == 0 || !batch.is_empty() {
                    break batch;
                }
                young_batches += 1;
            };
            if let Some(first) = coins.first() {
                let (to, is_fresh) = (output.made_for, funding::is_fresh(books, &output));
                let (fee_outputs, is_awaited) = (vec![(outpoint, amount)], awaited.contains(first));
                return Some(Batch { fee_outputs, coins, to, is_fresh, is_awaited });
            } else if young_batches > 0 {
                young_batches -= 1;
            } else {
                spare.push((outpoint, amount, output));
            }
        }
        // They go together to where the newest was made for, so that it can pay for those that the market has outgrown.
        spare.sort_by_key(|&(outpoint, _, output)| (Reverse(output.height), outpoint));
        let to = spare.first()?.2.made_for;
        let fee_outputs =
            spare.drain(..len.min(spare.len())).map(|(coin, amount, _)| (coin, amount)).collect();
        Some(Batch { fee_outputs, coins: Vec::new(), to, is_fresh: false, is_awaited: false })
    })
}

/// The top-ups and then the late deposits at `address`.
fn awaited(planner: &Planner, address: Address) -> Vec<(OutPoint, Sats)> {
    let top_ups = top_ups::coins(planner.genesis, planner.books, address);
    top_ups.into_iter().chain(late_deposits::at(planner, address)).unique().collect()
}

/// The coins at `address` in the order in which so many `fee_outputs` take them: the `awaited` ones, and then the others by size.
///
/// Each coin that came late would then move the bounds of every batch, and each replacement would have to pay for two pending sweeps. So
/// from version 3 of the rules that order begins only with the last whole batch. Those before it have only coins that met the baton there.
fn in_order(
    planner: Planner,
    address: Address,
    awaited: Vec<(OutPoint, Sats)>,
    fee_outputs: usize,
) -> impl Iterator<Item = (OutPoint, Sats)> {
    let (books, len, dust) = (planner.books, batch_len(planner.genesis), planner.dust_limit(address));
    let holding = books.at(address);
    let late =
        BTreeSet::from_iter(books.latecomers(address).filter(|it| it.amount > dust).map(|it| it.outpoint));
    let funded = if books.rules().keeps_batches_in_place() { fee_outputs * len + late.len() } else { 0 };
    let funded = holding.amounts_up_to(Sats::MAX).take(funded).take_while(|&it| it > dust).count();
    let in_place = (funded.saturating_sub(late.len()) / len).saturating_sub(1) * len;

    let (taken, is_late) = (BTreeSet::from_iter(awaited.iter().map(|&(coin, _)| coin)), late.clone());
    let mut place = 0..;
    let rest = holding.largest_first().filter(move |(coin, _)| {
        (is_late.contains(coin) || place.next() >= Some(in_place)) && !taken.contains(coin)
    });
    let first = holding.largest_first().filter(move |(coin, _)| !late.contains(coin)).take(in_place);
    first.chain(awaited).chain(rest)
}

/// A sweep whose fee is still open.
pub struct Sweep<'a> {
    from: &'a Vault,
    spend_path: SpendPath,
    to: Address,
    pub inputs: Vec<(OutPoint, Sats)>,
    pub size: VBytes,
    pub most_fee: Sats,
}

impl<'a> Sweep<'a> {
    /// Takes as many of the batch's coins as its fee output pays for, at the posted price. It does not read `terms.fee`.
    pub fn build(view: &View<'a>, terms: &SweepTerms) -> Result<Self, Refusal> {
        let SweepTerms { from, batch, spend_path, leaves_spares, .. } = *terms;
        let from = view.vault_of(from).ok_or(Refusal::UnknownEpoch)?;
        let batch = batches(view, from).nth(batch.into()).ok_or(Refusal::Unfunded)?;
        let Batch { fee_outputs: mut inputs, mut coins, to, is_fresh, .. } = batch;
        let is_consolidation = to == from.into();
        require(!is_consolidation || spend_path == SpendPath::KeyPath, Refusal::Unfunded)?;
        if leaves_spares {
            coins.retain(|&(_, amount)| amount != CONNECTOR);
            require(!coins.is_empty(), Refusal::Unfunded)?;
        }
        let is_by_script = matches!(spend_path, SpendPath::Script { .. });
        // A fee output that has no coins left gets no other to help it, so no larger sweep may be able to hold it in the mempool for good.
        let left = match coins.is_empty() && !is_by_script {
            true => SMALLEST_COIN,
            false => fee_outputs::left_for_replacing(view.genesis).saturating_mul(inputs.len() as u64),
        };
        let most_fee = total(&inputs).saturating_sub(left);
        // The witness is not signed, so whoever gathers the signatures for the script can fill every seat.
        let at_worst = if is_by_script { fullest_script(from) } else { spend_path };
        let rate = fee_outputs::planned_rate(view.books.baton().prices.rate);
        let is_paid_for = |&count: &usize| rate.fee_for(size(from, at_worst, count + 1)) <= most_fee;
        let count = (1..=coins.len()).rev().find(is_paid_for).unwrap_or(0);
        // One hostile coordinator could otherwise spend on the script what was sent for a cheaper spend path.
        let least = if is_consolidation {
            coins.len()
        } else if is_fresh && spend_path != SpendPath::KeyPath {
            // A coin need not wait for the dust beside it.
            let dust = Planner::as_posted(view.genesis, view.books).dust_limit(from.into());
            let others = coins.partition_point(|&(_, amount)| amount > dust);
            if others > 0 { others } else { coins.len() }.div_ceil(2)
        } else {
            coins.len().min(1)
        };
        require(count >= least, Refusal::Unfunded)?;

        inputs.extend(coins.into_iter().take(count));
        Ok(Self { from, spend_path, to, size: size(from, spend_path, inputs.len()), inputs, most_fee })
    }

    /// Users' money is lost if the fee is more than the fee outputs.
    pub fn with_fee(&self, fee: Sats) -> Result<Spend, Refusal> {
        require(fee <= self.most_fee, Refusal::OverBudget)?;
        let value = total(&self.inputs).saturating_sub(fee).into();
        let output = TxOut { value, script_pubkey: self.to.script_pubkey() };
        Ok(Spend::new(self.from, self.spend_path, &self.inputs, vec![output]))
    }
}

pub fn size(from: &Vault, spend_path: SpendPath, inputs: usize) -> VBytes {
    spend_size(from, spend_path, inputs, 1, VAULT_OUTPUT_BYTES)
}

fn total(coins: &[(OutPoint, Sats)]) -> Sats {
    coins.iter().map(|&(_, amount)| amount).sum()
}

/// Whether a payout that sends the baton `to` that address may have fee outputs to make.
pub fn needs_fee_outputs(genesis: &Genesis, books: &Books, to: Address) -> bool {
    books
        .holdings_before(to)
        .any(|(address, _)| !matches!(Need::of(genesis, books, address, to), Need::Nothing))
        || consolidation::unfunded(&Planner { to, ..Planner::as_posted(genesis, books) }) > 0
}
