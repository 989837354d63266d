//! What a recycle costs one signer in its books, its store and its builders, without the signatures and the network.
//!
//! `cargo run --release -p ledger --example recycle -- 1000000` moves that many coins to a new address.

use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, OutPoint, Txid};
use chain::testing::{Network, Setup};
use chain::{Chain, Params, SAVED_DEPTH};
use ledger::basalt::{BasaltBlock, BasaltTx, Fetched, Request};
use ledger::books::follower::Follower;
use ledger::tx::payout::{Payout, PayoutTerms};
use ledger::tx::sweep::{self, Sweep};
use ledger::view::chains::View;
use ledger::view::vaults::Vaults;
use primitives::{BasaltHeight, Epoch, Millis, Sats};
use store::MemoryStore;
use vault::testing::derived;
use vault::{SpendPath, Vault};

const EPOCH_BLOCKS: u64 = 200;

fn main() -> Result<(), Box<dyn Error>> {
    let coins: u64 = std::env::args().nth(1).ok_or("give the number of coins")?.parse()?;
    let params = Params { epoch_blocks: EPOCH_BLOCKS, ..Params::default() };
    let mut genesis = Setup { params, ..Setup::default() }.genesis();
    (genesis.basalt.block, genesis.basalt.baton) = (hash_at(0), OutPoint::new(Txid::all_zeros(), 0));
    let network = Network::with(genesis);
    let mut chain = network.chain();
    network.grow(&mut chain, (0..4).cycle().take((EPOCH_BLOCKS + SAVED_DEPTH) as usize));
    network.seal_deep(&mut chain);
    let sets = Vec::from_iter(chain.offices().iter().map(|office| derived(&office.signers)));
    let old = sets.first().ok_or("no set is in office")?;

    let store = MemoryStore::shared();
    let mut follower = Follower::open(network.genesis.clone(), store.clone());
    let mut vaults = Vaults::open(store, Vec::new());
    let began = Instant::now();
    let (mut transactions, mut height, mut sweeps) = (vec![opening(old, coins)], 0, 0);
    while !transactions.is_empty()
        || follower.books().is_some_and(|it| it.at(old.into()).largest_first().len() > 0)
    {
        mine(&mut follower, height, transactions)?;
        let books = follower.books().ok_or("the books did not open")?;
        vaults.update(&chain, books);
        sets.iter().for_each(|vault| vaults.derived(Millis::ZERO, vault.clone()));
        let genesis = &network.genesis;
        let view =
            View { genesis, chain: &chain, books, vaults: &vaults, loss: Sats::ZERO, is_halted: false };
        transactions = all_sweeps(&view, old);
        (sweeps, height) = (sweeps + transactions.len(), height + 1);
        transactions.extend(payout(&view, &chain));
    }
    let status = std::fs::read_to_string("/proc/self/status")?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default().trim();
    println!("{coins} coins, {sweeps} sweeps, {height} blocks: {:.2?}, {peak} at the peak", began.elapsed());
    Ok(())
}

fn hash_at(height: u32) -> BlockHash {
    BlockHash::hash(&height.to_le_bytes())
}

/// The baton, and `coins` others of 0.001 to 0.1 BTC.
fn opening(vault: &Vault, coins: u64) -> BasaltTx {
    let outputs =
        (0..=coins).map(|number| vault.output(Sats(10_000_000 - number * 7_654_321 % 9_900_000))).collect();
    let (time_locked, first_witness, may_reclaim, inputs) = Default::default();
    BasaltTx { txid: Txid::all_zeros(), time_locked, first_witness, may_reclaim, inputs, outputs }
}

fn mine(follower: &mut Follower, height: u32, transactions: Vec<BasaltTx>) -> Result<(), Box<dyn Error>> {
    let (tip, tip_hash) = (BasaltHeight(height), hash_at(height));
    if !matches!(follower.ask(Millis::ZERO), Some(Request::Block { height, .. }) if height == tip) {
        return Err("the books ask for another block".into());
    }
    let block =
        Arc::new(BasaltBlock { hash: tip_hash, parent: hash_at(height.wrapping_sub(1)), transactions });
    follower.handle_block(Fetched::Block { block, tip, tip_hash }, Millis::ZERO)?;
    follower.take_connected();
    Ok(())
}

fn all_sweeps(view: &View, from: &Vault) -> Vec<BasaltTx> {
    let build = |batch| {
        let sweep = Sweep::build(view, from.epoch(), batch, SpendPath::KeyPath).ok()?;
        let spend = sweep.with_fee(view.books.baton().prices.rate.fee_for(sweep.size)).ok()?;
        Some(BasaltTx::from(&spend.tx))
    };
    (0..).take(sweep::batches(view, from).len()).filter_map(build).collect()
}

/// The handover, and later the payouts that send fee outputs.
fn payout(view: &View, chain: &Chain) -> Option<BasaltTx> {
    let terms = PayoutTerms {
        relies_on: chain.sealed(),
        to: Epoch(1),
        spend_path: SpendPath::KeyPath,
        rate: view.books.baton().prices.rate,
        fee: Sats::ZERO,
        connector_for: None,
    };
    Some(BasaltTx::from(&Payout::build(view, &terms).ok()?.with_fee(Sats::ZERO).ok()?.tx))
}
