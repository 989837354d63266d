//! Basalt's admission of transactions, with blocks and reorgs in between.
//!
//! Inputs are pointed at coins that exist and that anyone can spend, so that the policy rules get their turn.
//!
//! Oracle: a refusal leaves no trace, no coin has two spenders, the vault is never spent, and no money is made.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use basalt::{Ledger, Rules};
use bitcoin::consensus::{Decodable, serialize};
use bitcoin::opcodes::OP_TRUE;
use bitcoin::{
    Amount, OutPoint, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Witness, absolute, transaction,
};
use primitives::{BasaltHeight, Epoch, Sats, Signature, Weight};
use vault::Tier;
use vault::testing::{Keyring, federation, forge_witness, producer};

use crate::Outcome;

const COIN: u64 = 1_000_000;
const MOST_STEPS: usize = 12;
const MINE: u8 = 1;
const REORG: u8 = 2;

static VAULT: LazyLock<Keyring> = LazyLock::new(|| {
    Keyring::with(Epoch::ZERO, federation(2, 2, 1), [(producer(0), Weight(1))], BasaltHeight(1))
});

fn anyone() -> ScriptBuf {
    ScriptBuf::builder().push_opcode(OP_TRUE).into_script()
}

pub(crate) fn open_coin(sats: u64) -> TxOut {
    TxOut { value: Amount::from_sat(sats), script_pubkey: anyone().to_p2wsh() }
}

pub(crate) fn spend(coin: OutPoint, outputs: &[u64]) -> Transaction {
    let witness = Witness::from_slice(&[anyone()]);
    let input = vec![TxIn { previous_output: coin, sequence: Sequence::ZERO, witness, ..TxIn::default() }];
    let output = outputs.iter().copied().map(open_coin).collect();
    Transaction { version: transaction::Version::TWO, lock_time: absolute::LockTime::ZERO, input, output }
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let coin = |vout| OutPoint { vout, ..OutPoint::null() };
    let mut theft = spend(coin(0), &[COIN / 2]);
    theft.input[0].witness = forge_witness(VAULT.vault().leaf(Tier::Normal), |_| Some(Signature([1; 64])));
    let (parent, child, rival) =
        (spend(coin(1), &[COIN / 2, COIN / 4]), spend(coin(4), &[COIN / 4]), spend(coin(1), &[COIN / 8]));
    let step = |then: u8, tx: &Transaction| [vec![then], serialize(tx)].concat();
    vec![
        step(0, &theft),
        [step(0, &parent), step(0, &child), step(MINE, &rival)].concat(),
        [step(MINE, &parent), step(REORG, &child), step(MINE, &rival)].concat(),
    ]
}

pub(crate) fn run(mut input: &[u8]) -> Outcome {
    let outputs = vec![VAULT.vault().output(Sats(COIN)), open_coin(COIN), open_coin(COIN), open_coin(COIN)];
    let grant = basalt::genesis_block(&outputs).txdata[0].compute_txid();
    // Tight limits, so that short inputs reach them.
    let mut ledger = Ledger::new(Rules { max_cluster_transactions: 4, ..Rules::default() }, outputs);
    let mut coins: Vec<_> = (0..4).map(|vout| OutPoint::new(grant, vout)).collect();
    let mut taken = false;
    for _ in 0..MOST_STEPS {
        let Ok((then, mut tx)) = <(u8, Transaction)>::consensus_decode(&mut input) else { break };
        for input in &mut tx.input {
            input.previous_output =
                *coins.get(input.previous_output.vout as usize).unwrap_or(&input.previous_output);
        }
        let (before, outputs) = (pending(&ledger), tx.output.len() as u32);
        match ledger.submit(tx) {
            Ok(txid) => coins.extend((0..outputs).map(|vout| OutPoint::new(txid, vout))),
            Err(_) => assert_eq!(pending(&ledger), before),
        }
        taken |= pending(&ledger) != before;
        match then % 4 {
            MINE => drop(ledger.mine()),
            REORG => drop(ledger.reorg(1)),
            _ => {}
        }
        audit(&ledger, coins[0]);
    }
    Outcome::taken_if(taken)
}

fn pending(ledger: &Ledger) -> BTreeSet<bitcoin::Txid> {
    ledger.mempool().entries().map(|entry| entry.txid).collect()
}

fn audit(ledger: &Ledger, vault: OutPoint) {
    let mut spent = BTreeSet::new();
    for input in ledger.mempool().entries().flat_map(|entry| &entry.tx.input) {
        let coin = input.previous_output;
        assert!(
            spent.insert(coin)
                && (ledger.coin(&coin).is_some() || ledger.mempool().get(&coin.txid).is_some())
        );
    }
    assert!(ledger.coin(&vault).is_some() && !spent.contains(&vault));
    assert!(ledger.coins().iter().map(|(_, coin)| coin.output.value.to_sat()).sum::<u64>() <= 4 * COIN);
}
