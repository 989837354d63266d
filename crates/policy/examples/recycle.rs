//! What a recycle costs one signer in its books, its store and its builders, without the signatures and the network.
//!
//! `cargo run --release -p policy --example recycle -- 1000000 [270]` moves that many coins to a new address. The second number is
//! the size of an input in vB, which is about 270 with signers down. Sweeps are signed at once, and mined as blocks have room.

use std::collections::{HashSet, VecDeque};
use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, OutPoint, Txid};
use books::basalt::{BasaltBlock, BasaltTx, Fetched, Request};
use books::follower::Follower;
use chain::testing::{Network, Setup};
use chain::{Chain, Params, SAVED_DEPTH};
use policy::tx::payout::{Payout, PayoutTerms};
use policy::tx::sweep::{self, Sweep, SweepTerms};
use policy::view::chains::View;
use policy::view::vaults::Vaults;
use primitives::{BasaltHeight, Epoch, Millis, Sats, VBytes};
use store::MemoryStore;
use vault::testing::derived;
use vault::{SpendPath, Vault};

const EPOCH_BLOCKS: u64 = 200;
/// What payments leave of a block at the peak load.
const ROOM: VBytes = VBytes(980_000);
const BY_KEY_PATH: u64 = 58;

fn main() -> Result<(), Box<dyn Error>> {
    let coins: u64 = std::env::args().nth(1).ok_or("give the number of coins")?.parse()?;
    let input = std::env::args().nth(2).map_or(Ok(BY_KEY_PATH), |it| it.parse())?;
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
    let (mut transactions, mut height, mut mempool) = (vec![opening(old, coins)], 0, Mempool::default());
    while follower.books().is_none_or(|it| it.at(old.into()).largest_first().len() > 0) {
        mine(&mut follower, height, transactions)?;
        let books = follower.books().ok_or("the books did not open")?;
        vaults.update(&chain, books);
        sets.iter().for_each(|vault| vaults.derived(Millis::ZERO, vault.clone()));
        let genesis = &network.genesis;
        let view =
            View { genesis, chain: &chain, books, vaults: &vaults, loss: Sats::ZERO, is_halted: false };
        mempool.add_sweeps(&view, old, input);
        (transactions, height) = (mempool.take_block(), height + 1);
        transactions.extend(payout(&view, &chain));
    }
    let status = std::fs::read_to_string("/proc/self/status")?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default().trim();
    let (blocks, ideal) = (height - 1, 1 + mempool.mined.0.div_ceil(ROOM.0));
    println!("{coins} coins, {blocks} blocks ({ideal} at best): {:.2?}, {peak} at the peak", began.elapsed());
    Ok(())
}

/// It is small enough for any target.
fn hash_at(height: u32) -> BlockHash {
    let mut bytes = [0; 32];
    bytes[..4].copy_from_slice(&height.to_le_bytes());
    BlockHash::from_byte_array(bytes)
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
    let block = Arc::new(BasaltBlock {
        hash: tip_hash,
        parent: hash_at(height.wrapping_sub(1)),
        time: height,
        bits: bitcoin::Target::MAX.to_compact_lossy(),
        signature: None,
        transactions,
    });
    follower.handle_block(Fetched::Block { block, tip, tip_hash }, Network::LATE)?;
    follower.take_connected();
    Ok(())
}

#[derive(Default)]
struct Mempool {
    sweeps: VecDeque<(BasaltTx, VBytes)>,
    spent: HashSet<OutPoint>,
    mined: VBytes,
}

impl Mempool {
    /// Sweeps each batch that no pending sweep touches, as far as its fee output pays for inputs of `input` vB.
    fn add_sweeps(&mut self, view: &View, from: &Vault, input: u64) {
        let rate = view.books.baton().prices.rate;
        let size = |inputs: usize| {
            sweep::size(from, SpendPath::KeyPath, inputs)
                + VBytes(input.saturating_sub(BY_KEY_PATH) * inputs as u64)
        };
        for (number, batch) in (0..).zip(sweep::batches(view, from)) {
            if batch.fee_outputs.iter().chain(&batch.coins).any(|(coin, _)| self.spent.contains(coin)) {
                continue;
            }
            let (from, spend_path, fee) = (from.epoch(), SpendPath::KeyPath, Sats::ZERO);
            let terms = SweepTerms { from, batch: number, spend_path, fee, leaves_spares: false };
            let Ok(mut sweep) = Sweep::build(view, &terms) else {
                continue;
            };
            while rate.scaled(7, 5).fee_for(size(sweep.inputs.len())) > sweep.most_fee
                && sweep.inputs.len() > batch.fee_outputs.len()
            {
                sweep.inputs.pop();
            }
            let size = size(sweep.inputs.len());
            let Ok(spend) = sweep.with_fee(rate.fee_for(size)) else { continue };
            self.spent.extend(sweep.inputs.iter().map(|&(coin, _)| coin));
            self.sweeps.push_back((BasaltTx::from(&spend.tx), size));
        }
    }

    fn take_block(&mut self) -> Vec<BasaltTx> {
        let (mut block, full) = (Vec::new(), self.mined + ROOM);
        while let Some((tx, size)) = self.sweeps.pop_front_if(|(_, size)| self.mined + *size <= full) {
            self.mined += size;
            tx.inputs.iter().for_each(|coin| _ = self.spent.remove(coin));
            block.push(tx);
        }
        block
    }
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
