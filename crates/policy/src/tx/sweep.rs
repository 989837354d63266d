//! Sweeps: moving the coins of a retired address to the baton's.
//!
//! A sweep pays only the vault, so it needs no baton and many can be pending side by side. Two rules make it harmless to sign, even
//! if it is kept back for a year:
//!
//! - Its fee is at most its [fee outputs](crate::tx::fee_outputs), so every other coin arrives whole.
//! - It pays the address that its newest fee output was made for. Once that is spent, nothing that was signed can bring coins there.
//!
//! The books say which coins go with which fee output. A coordinator that could choose would spend each on one small coin.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use bitcoin::{OutPoint, TxOut};
use books::baton::SMALLEST_COIN;
use books::coins::{Address, CONNECTOR};
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{Epoch, Sats, VBytes};
use vault::{SpendPath, Vault};

use super::fee_outputs::Planner;
use super::refusal::{Refusal, require};
use super::sizes::batch_len;
use super::spend::{Spend, VAULT_OUTPUT_BYTES, fullest_script, spend_size};
use super::{fee_outputs, funding, late_deposits, top_ups};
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
    /// Largest first, after any [top-ups](top_ups) and [late deposits](late_deposits).
    pub coins: Vec<(OutPoint, Sats)>,
    to: Address,
    is_fresh: bool,
}

/// The fee outputs at `from` take its coins in order of size. Those that are spare, or left over, go home with no coins.
///
/// Dust is left out unless the dust budget has paid for it. It would otherwise use up what a fee output had for the script.
///
/// A young coinbase is left out of its batch only after the coins are divided, so that the other batches are those of release 0.3.0. A
/// batch with nothing else gives its fee output to the next, and the one that is then left over waits for it.
pub fn batches(view: &View, from: &Vault) -> Vec<Batch> {
    let (holding, len) = (view.books.at(from.into()), batch_len(view.genesis));
    let dust = Planner::as_posted(view.genesis, view.books).dust_limit(from.into());
    let mut coins = in_order(view, from.into()).peekable();
    let ((movers, mut spare), mut batches) =
        (funding::sort_out(holding, view.books.baton().address), Vec::new());
    let mut young_batches = 0;
    for (outpoint, amount, output) in movers {
        let may_move = |&(_, coin): &(OutPoint, Sats)| coin > dust || output.moves_dust;
        let coins = loop {
            let mut batch = Vec::from_iter(std::iter::from_fn(|| coins.next_if(may_move)).take(len));
            let young = batch.extract_if(.., |(coin, _)| !view.books.is_mature(coin)).count();
            if young == 0 || !batch.is_empty() {
                break batch;
            }
            young_batches += 1;
        };
        if coins.is_empty() && young_batches > 0 {
            young_batches -= 1;
        } else if coins.is_empty() {
            spare.push((outpoint, amount, output));
        } else {
            let (to, is_fresh) = (output.made_for, funding::is_fresh(view.books, &output));
            batches.push(Batch { fee_outputs: vec![(outpoint, amount)], coins, to, is_fresh });
        }
    }
    // They go together to where the newest was made for, so that it can pay for those that the market has outgrown.
    spare.sort_by_key(|&(outpoint, _, output)| (Reverse(output.height), outpoint));
    batches.extend(spare.chunks(len).filter_map(|outputs| {
        let fee_outputs = outputs.iter().map(|&(outpoint, amount, _)| (outpoint, amount)).collect();
        Some(Batch { fee_outputs, coins: Vec::new(), to: outputs.first()?.2.made_for, is_fresh: false })
    }));
    batches
}

/// The coins at `address` in the order in which sweeps take them: the top-ups, the late deposits, and then the others by size.
fn in_order(view: &View, address: Address) -> impl Iterator<Item = (OutPoint, Sats)> {
    let mut first = top_ups::coins(view.genesis, view.books, address);
    first.extend(late_deposits::at(&Planner::as_posted(view.genesis, view.books), address));
    let mut taken = BTreeSet::new();
    first.retain(|&(coin, _)| taken.insert(coin));
    first
        .into_iter()
        .chain(view.books.at(address).largest_first().filter(move |(coin, _)| !taken.contains(coin)))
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
        let batch = batches(view, from).into_iter().nth(batch.into()).ok_or(Refusal::Unfunded)?;
        let Batch { fee_outputs: mut inputs, mut coins, to, is_fresh } = batch;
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
        let least = if is_fresh && spend_path != SpendPath::KeyPath {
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
