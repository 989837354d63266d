//! What a recycle costs Basalt: 8,000 vault inputs validated, beside the bare cost of their signatures.
//!
//! Run it with `cargo bench -p basalt --bench vault_inputs`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use basalt::{Ledger, Rules};
use bitcoin::{OutPoint, Transaction, TxOut};
use cpu_time::ProcessTime;
use primitives::{BasaltHeight, Digest, Epoch, Key, Sats, Signature, VBytes};
use rayon::prelude::*;
use vault::Tier;
use vault::testing::{self, EQUAL_WEIGHTS, Keyring, POOL_WEIGHTS};

const INPUTS: usize = 8_000;
const COIN: Sats = Sats(1_000_000);
/// The median round is reported.
const ROUNDS: usize = 3;

/// Every coin of a vault, swept in transactions as large as Basalt allows.
struct Recycle {
    coins: Vec<TxOut>,
    sweeps: Vec<Transaction>,
    /// Each signature in those sweeps, with what it takes to check it.
    signatures: Vec<(Key, Digest, Signature)>,
}

impl Recycle {
    fn new(weights: &[u32]) -> Result<Self> {
        let keyring = Keyring::new(Epoch(1), weights, BasaltHeight(4032));
        let leaf = keyring.vault().leaf(Tier::Normal);
        let quorum = leaf.smallest_quorum(keyring.signers().seats()).context("no quorum")?;
        let coins = vec![keyring.vault().output(COIN); INPUTS];
        let outpoints: Vec<OutPoint> =
            Ledger::new(Rules::default(), coins.clone()).coins().iter().map(|(coin, _)| *coin).collect();
        let size = |inputs| leaf.spend_size(inputs, quorum.members(), 1, coins[0].size() as u64);
        let per_sweep = (1..).take_while(|&n| size(n) <= VBytes(Rules::default().max_tx_vbytes)).count();

        let (mut sweeps, mut signatures) = (Vec::new(), Vec::new());
        for batch in outpoints.chunks(per_sweep) {
            let swept = COIN.saturating_mul(batch.len() as u64).saturating_sub(Sats(2 * size(batch.len()).0));
            let mut sweep = testing::spend(leaf, batch.to_vec(), vec![keyring.vault().output(swept)]);
            let sighashes = leaf.sighashes(&sweep, &coins[..batch.len()])?;
            for (input, sighash) in sweep.input.iter_mut().zip(sighashes) {
                let signers = quorum.seats().map(|seat| keyring.secret(seat));
                let signed: Vec<_> =
                    signers.map(|secret| (secret.key(), sighash, secret.sign(&sighash))).collect();
                let signature_of =
                    |seat| quorum.seats().zip(&signed).find(|(s, _)| *s == seat).map(|(_, s)| s.2);
                input.witness = leaf.witness(&quorum, signature_of).context("a signature is missing")?;
                signatures.extend(signed);
            }
            sweeps.push(sweep);
        }
        Ok(Self { coins, sweeps, signatures })
    }

    fn check_signatures(&self) -> Result<Cost> {
        Cost::of(|| {
            let valid =
                self.signatures.par_iter().all(|(key, sighash, signature)| key.verify(sighash, signature));
            ensure!(valid, "a signature is invalid");
            Ok(())
        })
    }

    /// Submits the sweeps one after another to a ledger that has never seen them, and mines them all.
    fn validate(&self) -> Result<Cost> {
        let (mut ledger, sweeps) = (Ledger::new(Rules::default(), self.coins.clone()), self.sweeps.clone());
        let cost = Cost::of(|| {
            for sweep in sweeps {
                ledger.submit(sweep)?;
            }
            while ledger.mine().txdata.len() > 1 {}
            Ok(())
        })?;
        ensure!(
            self.sweeps.iter().all(|sweep| ledger.locate(&sweep.compute_txid()).is_some()),
            "a sweep was not mined"
        );
        Ok(cost)
    }
}

#[derive(Clone, Copy)]
struct Cost {
    wall: Duration,
    /// Of all threads together.
    cpu: Duration,
}

impl Cost {
    fn of(work: impl FnOnce() -> Result<()>) -> Result<Self> {
        let (wall, cpu) = (Instant::now(), ProcessTime::now());
        work()?;
        Ok(Self { wall: wall.elapsed(), cpu: cpu.elapsed() })
    }

    fn median(mut rounds: Vec<Self>) -> Self {
        rounds.sort_by_key(|cost| cost.wall);
        rounds[rounds.len() / 2]
    }
}

fn main() -> Result<()> {
    for (committee, weights) in [("pool shares", POOL_WEIGHTS), ("20 equal members", EQUAL_WEIGHTS)] {
        let recycle = Recycle::new(&weights)?;
        let vbytes: usize = recycle.sweeps.iter().map(Transaction::vsize).sum();
        let (sweeps, signatures) = (recycle.sweeps.len(), recycle.signatures.len());
        println!("\n{committee}: {INPUTS} inputs, {signatures} signatures, {sweeps} sweeps, {vbytes} vB");
        println!("threads   Basalt wall      CPU   signatures wall      CPU   CPU ratio");
        for threads in [1, std::thread::available_parallelism()?.get()] {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build()?;
            // The two take turns, so that whatever else the machine is doing weighs on both.
            let round = |_| pool.install(|| Ok((recycle.validate()?, recycle.check_signatures()?)));
            let (basalt, bare) = (0..ROUNDS).map(round).collect::<Result<_>>()?;
            let (basalt, bare) = (Cost::median(basalt), Cost::median(bare));
            println!(
                "{threads:>7} {:>13.2?} {:>8.2?} {:>17.2?} {:>8.2?} {:>11.2}",
                basalt.wall,
                basalt.cpu,
                bare.wall,
                bare.cpu,
                basalt.cpu.div_duration_f64(bare.cpu)
            );
        }
    }
    Ok(())
}
