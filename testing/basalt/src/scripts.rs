//! Script evaluation by Bitcoin Core's interpreter: in parallel across inputs, once per transaction.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use bitcoin::consensus::serialize;
use bitcoin::{Transaction, TxIn, TxOut, Witness, Wtxid};
use bitcoinconsensus::Utxo;
use rayon::prelude::*;

use crate::Reject;

/// A transaction with no more inputs than this is checked on its caller's thread. The thread pool serves
/// first come first, so a payout sent there would wait for every sweep ahead of it.
pub(crate) const MAX_INLINE_INPUTS: usize = 16;

const MAX_VERDICTS: usize = 50_000;

/// Whether input `index` of `tx` satisfies its script. `spent` are the outputs that all its inputs spend.
///
/// They are required because without them the interpreter skips Taproot, and accepts an unsigned spend.
pub fn verify_input(tx: &Transaction, spent: &[TxOut], index: usize) -> bool {
    let Some(output) = spent.get(index) else { return false };
    let utxos: Vec<Utxo> = spent.iter().map(borrow_as_utxo).collect();
    let encoded = serialize(&with_one_witness(tx, index));
    let script = output.script_pubkey.as_bytes();
    bitcoinconsensus::verify(script, output.value.to_sat(), &encoded, Some(&utxos), index).is_ok()
}

/// The interpreter parses and hashes the whole transaction anew for each input. No script or signature can
/// see another input's witness, and witnesses are nearly all of a sweep's bytes, so we leave those out.
fn with_one_witness(tx: &Transaction, index: usize) -> Transaction {
    let input = tx.input.iter().enumerate().map(|(i, input)| TxIn {
        previous_output: input.previous_output,
        script_sig: input.script_sig.clone(),
        sequence: input.sequence,
        witness: if i == index { input.witness.clone() } else { Witness::new() },
    });
    Transaction { input: input.collect(), output: tx.output.clone(), ..*tx }
}

fn borrow_as_utxo(output: &TxOut) -> Utxo {
    Utxo {
        script_pubkey: output.script_pubkey.as_bytes().as_ptr(),
        script_pubkey_len: output.script_pubkey.len() as u32,
        value: output.value.to_sat() as i64,
    }
}

/// The first input that fails, if any; empty while the first caller is still working it out.
type Verdict = Arc<OnceLock<Option<usize>>>;

/// Remembers the newest verdicts. A wtxid commits to the witnesses and, through the outpoints, to the spent
/// outputs, so a verdict holds on every branch.
#[derive(Debug, Default)]
pub(crate) struct ScriptChecker(Mutex<Verdicts>);

#[derive(Debug, Default)]
struct Verdicts {
    by_wtxid: HashMap<Wtxid, Verdict>,
    oldest_first: VecDeque<Wtxid>,
}

impl ScriptChecker {
    /// Checks every input. Callers that bring the same transaction at the same time share the work.
    pub(crate) fn check(&self, wtxid: Wtxid, tx: &Transaction, spent: &[TxOut]) -> Result<(), Reject> {
        let fails = |index: &usize| !verify_input(tx, spent, *index);
        let failure = *self.verdict(wtxid).get_or_init(|| match tx.input.len() {
            inputs @ ..=MAX_INLINE_INPUTS => (0..inputs).find(fails),
            inputs => (0..inputs).into_par_iter().find_first(fails),
        });
        failure.map_or(Ok(()), |input| Err(Reject::Script { input }))
    }

    fn verdict(&self, wtxid: Wtxid) -> Verdict {
        let mut verdicts = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(known) = verdicts.by_wtxid.get(&wtxid) {
            return known.clone();
        }
        if verdicts.oldest_first.len() >= MAX_VERDICTS
            && let Some(oldest) = verdicts.oldest_first.pop_front()
        {
            verdicts.by_wtxid.remove(&oldest);
        }
        verdicts.oldest_first.push_back(wtxid);
        verdicts.by_wtxid.entry(wtxid).or_default().clone()
    }
}
