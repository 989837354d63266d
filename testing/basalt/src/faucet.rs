//! A wallet that pays whatever a test asks for, in ordinary transactions through the mempool.
//!
//! It holds many coins and spends them in turn, so its unconfirmed chains stay far below the cluster limits,
//! even when a reorg returns a few blocks of them. It saves nothing: the ledger says which coins it has.
//!
//! A rise of the market can leave a payment waiting on every coin. So it keeps spares that never pay, and splits one when it runs dry.
//! A reorg that undoes a split joins all the payments from it in one cluster, and drops those that do not fit.

use std::collections::VecDeque;

use bitcoin::opcodes::OP_TRUE;
use bitcoin::opcodes::all::OP_DROP;
use bitcoin::script::Builder;
use bitcoin::{
    Amount, OutPoint, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Txid, Witness, absolute, transaction,
};

use crate::{Entry, Ledger, Rate, mining, standard};

const COINS: usize = 1024;
const SPARES: usize = 128;
const COINS_FROM_A_SPARE: u64 = 1_000;
const COIN_VALUE: Amount = Amount::from_int_btc(10_000);
const MIN_CHANGE: Amount = Amount::from_sat(10_000);
/// More than one of its inputs takes.
const INPUT_VBYTES: u64 = 50;
/// Far more than anybody else pays.
const OUTBIDDING_FEE: Amount = Amount::from_int_btc(10);
/// What the faucet bids above the market when it is given no rate.
const PREMIUM_SAT_PER_KVB: u64 = 100;

/// The faucet's coins. The server creates them in block 1, unless they are among the genesis outputs.
pub fn endowment() -> Vec<TxOut> {
    let coins =
        |script: ScriptBuf, count| vec![TxOut { value: COIN_VALUE, script_pubkey: script.to_p2wsh() }; count];
    [coins(script(), COINS), coins(spare_script(), SPARES)].concat()
}

/// A rival of one of the faucet's payments, which takes the money back. It outbids the payment and all that can descend from it.
pub fn double_spend(payment: &Transaction) -> Transaction {
    let value = standard::total_value(&payment.output).unwrap_or_default().checked_sub(OUTBIDDING_FEE);
    let output = vec![TxOut { value: value.unwrap_or_default(), script_pubkey: script().to_p2wsh() }];
    Transaction { output, ..payment.clone() }
}

/// Anyone can satisfy it; the tag only keeps the faucet's coins apart from others of that kind.
fn script() -> ScriptBuf {
    Builder::new().push_slice(b"faucet").push_opcode(OP_DROP).push_opcode(OP_TRUE).into_script()
}

fn spare_script() -> ScriptBuf {
    Builder::new().push_slice(b"faucet's spare").push_opcode(OP_DROP).push_opcode(OP_TRUE).into_script()
}

/// The faucet's coins do not cover a payment, or all wait behind transactions that are not mined.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the faucet cannot fund this payment")]
pub struct InsufficientFunds;

/// Builds payments from the [`endowment`].
#[derive(Clone, Debug, Default)]
pub struct Faucet {
    /// The coins that have not had their turn. When they run out, the ledger is searched again.
    unused: VecDeque<OutPoint>,
    last_split: Option<Txid>,
}

impl Faucet {
    /// A transaction with `outputs`, in order, and then change. It pays `rate`, or just above the market.
    /// Submit it before asking for the next.
    pub fn pay(
        &mut self,
        ledger: &Ledger,
        outputs: &[TxOut],
        rate: Option<Rate>,
    ) -> Result<Transaction, InsufficientFunds> {
        let market = ledger.market_rate().max(ledger.mempool().entry_rate(ledger.rules()));
        let rate =
            rate.unwrap_or(Rate::from_sat_per_kvb(market.sat_per_kvb().saturating_add(PREMIUM_SAT_PER_KVB)));
        let payment = self.fund(ledger, outputs, rate).or_else(|| {
            self.unused = find_coins(ledger);
            self.fund(ledger, outputs, rate)
        });
        payment.ok_or(InsufficientFunds)
    }

    /// For a faucet that has run dry: a transaction that outbids the mempool, and gives it more coins once it is mined.
    /// There is none while the last one waits, or if no spare is left.
    pub fn split_spare(&mut self, ledger: &Ledger) -> Option<Transaction> {
        if self.last_split.is_some_and(|txid| ledger.mempool().get(&txid).is_some()) {
            return None;
        }
        let spare = spare_script().to_p2wsh();
        let mut spares = ledger.coins_where(|coin| coin.output.script_pubkey == spare).into_iter();
        let (outpoint, coin) = spares.find(|(outpoint, _)| ledger.mempool().spender(outpoint).is_none())?;
        let split = |value| Transaction {
            input: vec![input(outpoint, spare_script())],
            ..unfunded(vec![TxOut { value, script_pubkey: script().to_p2wsh() }; COINS_FROM_A_SPARE as usize])
        };
        let rate = mining::estimate(ledger.mempool(), ledger.market_rate(), ledger.rules(), 1);
        let fee = rate.fee(split(Amount::ZERO).vsize() as u64).max(OUTBIDDING_FEE);
        let tx = split(coin.output.value.checked_sub(fee)? / COINS_FROM_A_SPARE);
        self.last_split = Some(tx.compute_txid());
        Some(tx)
    }

    fn fund(&mut self, ledger: &Ledger, outputs: &[TxOut], rate: Rate) -> Option<Transaction> {
        let owed = standard::total_value(outputs)?;
        let change = TxOut { value: Amount::ZERO, script_pubkey: script().to_p2wsh() };
        let mut tx = unfunded(outputs.iter().cloned().chain([change]).collect());
        let (mut funds, mut cluster) = (Amount::ZERO, Vec::new());
        loop {
            let previous_output = self.unused.pop_front()?;
            let Some(coin) = ledger.spendable_coin(&previous_output) else { continue };
            let joined = [cluster.as_slice(), &ledger.mempool().cluster(previous_output.txid)].concat();
            if is_held_up(ledger, &joined, tx.vsize() as u64 + INPUT_VBYTES) {
                continue;
            }
            cluster = joined;
            funds = funds.checked_add(coin.output.value)?;
            tx.input.push(input(previous_output, script()));
            let left = funds.checked_sub(owed).and_then(|left| left.checked_sub(rate.fee(tx.vsize() as u64)));
            if let Some(left) = left.filter(|left| *left >= MIN_CHANGE) {
                tx.output.last_mut()?.value = left;
                return Some(tx);
            }
        }
    }
}

fn unfunded(output: Vec<TxOut>) -> Transaction {
    Transaction {
        version: transaction::Version::TWO,
        lock_time: absolute::LockTime::ZERO,
        input: Vec::new(),
        output,
    }
}

fn input(previous_output: OutPoint, script: ScriptBuf) -> TxIn {
    TxIn {
        previous_output,
        sequence: Sequence::MAX,
        witness: Witness::from_slice(&[script]),
        ..TxIn::default()
    }
}

/// Whether a payment of `vbytes` would wait behind a transaction below the market if it joined `cluster`, or crowd that.
fn is_held_up(ledger: &Ledger, cluster: &[&Entry], vbytes: u64) -> bool {
    let (taken, rules) = (cluster.iter().map(|entry| entry.vbytes).sum::<u64>(), ledger.rules());
    cluster.len() > rules.max_cluster_transactions / 2
        || taken > (rules.max_cluster_vbytes / 2).min(rules.max_cluster_vbytes.saturating_sub(vbytes))
        || cluster.iter().any(|entry| entry.rate() < ledger.market_rate())
}

/// The faucet's unspent coins, the mined ones first.
pub(crate) fn find_coins(ledger: &Ledger) -> VecDeque<OutPoint> {
    let ours = script().to_p2wsh();
    let mined = ledger.coins_where(|coin| coin.output.script_pubkey == ours);
    let mined = mined.into_iter().map(|(outpoint, coin)| (outpoint, &coin.output));
    let pending = ledger.mempool().entries().flat_map(|entry| {
        (0..).zip(&entry.tx.output).map(|(vout, output)| (OutPoint::new(entry.txid, vout), output))
    });
    mined
        .chain(pending)
        .filter(|(outpoint, output)| {
            output.script_pubkey == ours && ledger.mempool().spender(outpoint).is_none()
        })
        .map(|(outpoint, _)| outpoint)
        .collect()
}
