//! Transactions with which a test fills blocks, by their size or by their signature operations.

use bitcoin::opcodes::all::{OP_CHECKMULTISIG, OP_ENDIF, OP_IF, OP_RETURN};
use bitcoin::script::Builder;
use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Txid, Witness, absolute, transaction};

use crate::Rate;

/// This many transactions of [`heavy_spend`] use all of a block's signature operations.
pub const HEAVY_SPENDS_IN_A_BLOCK: u32 = 5;
/// What one of them counts for. It is under 500 vB long.
pub const HEAVY_SPEND_VBYTES: u64 = 80_000;

const HEAVY_INPUTS: u32 = 5;
/// Each counts as 20 signature operations, and a script may have 201 opcodes.
const MULTISIGS_IN_A_SCRIPT: usize = 160;
/// Enough for an output that is not dust.
const SPARE: Amount = Amount::from_sat(1_000);

/// An `OP_RETURN` output that adds about `vbytes` to a transaction.
pub fn padding(vbytes: u64) -> TxOut {
    let mut script = vec![0; vbytes.max(1) as usize];
    script[0] = OP_RETURN.to_u8();
    TxOut { value: Amount::ZERO, script_pubkey: script.into() }
}

/// The coins for one [`heavy_spend`] at `rate`. They must be the first outputs of a transaction.
pub fn heavy_coins(rate: Rate) -> Vec<TxOut> {
    vec![heavy_output(coin_value(rate)); HEAVY_INPUTS as usize]
}

/// Spends the [`heavy_coins`] that `funding` made, with as many signature operations as a transaction may have.
pub fn heavy_spend(funding: Txid, rate: Rate) -> Transaction {
    let input = |vout| TxIn {
        previous_output: OutPoint::new(funding, vout),
        witness: Witness::from_slice(&[heavy_script()]),
        ..TxIn::default()
    };
    Transaction {
        version: transaction::Version::TWO,
        lock_time: absolute::LockTime::ZERO,
        input: (0..HEAVY_INPUTS).map(input).collect(),
        output: vec![heavy_output(coin_value(rate) * u64::from(HEAVY_INPUTS) - rate.fee(HEAVY_SPEND_VBYTES))],
    }
}

fn coin_value(rate: Rate) -> Amount {
    rate.fee(HEAVY_SPEND_VBYTES) / u64::from(HEAVY_INPUTS) + SPARE
}

fn heavy_output(value: Amount) -> TxOut {
    TxOut { value, script_pubkey: heavy_script().to_p2wsh() }
}

/// The signature operations count although the branch that holds them never runs.
fn heavy_script() -> ScriptBuf {
    let opening = Builder::new().push_int(0).push_opcode(OP_IF);
    let unused = (0..MULTISIGS_IN_A_SCRIPT).fold(opening, |script, _| script.push_opcode(OP_CHECKMULTISIG));
    unused.push_opcode(OP_ENDIF).push_int(1).into_script()
}
