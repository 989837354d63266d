//! The checks that need no chain: is a transaction well formed, and would Bitcoin Core relay its shape?

use std::collections::HashSet;

use bitcoin::opcodes::{Class, ClassifyContext};
use bitcoin::script::Instruction;
use bitcoin::taproot::{TAPROOT_LEAF_MASK, TAPROOT_LEAF_TAPSCRIPT};
use bitcoin::{Amount, FeeRate, Script, Transaction, TxIn, TxOut, Witness};

use crate::Reject::{Invalid, NonStandard};
use crate::reject::require;
use crate::{Reject, Rules};

// These carry the values of the like-named constants in Core's `policy/policy.h`.
const MIN_NONWITNESS_BYTES: usize = 65;
const MAX_SCRIPTSIG_BYTES: usize = 1650;
const MAX_P2WSH_SCRIPT_BYTES: usize = 3600;
const MAX_P2WSH_STACK_ITEMS: usize = 100;
const MAX_STACK_ITEM_BYTES: usize = 80;

/// The sum of these outputs, unless it is more than can exist.
pub(crate) fn total_value<'a>(outputs: impl IntoIterator<Item = &'a TxOut>) -> Option<Amount> {
    let sum = outputs.into_iter().try_fold(Amount::ZERO, |sum, output| sum.checked_add(output.value));
    sum.filter(|sum| *sum <= Amount::MAX_MONEY)
}

/// Checks all that can be decided from the transaction alone.
pub(crate) fn check_transaction(tx: &Transaction, rules: &Rules) -> Result<(), Reject> {
    require(!tx.input.is_empty(), Invalid("bad-txns-vin-empty"))?;
    require(!tx.output.is_empty(), Invalid("bad-txns-vout-empty"))?;
    require(tx.output.iter().all(|out| out.value <= Amount::MAX_MONEY), Invalid("bad-txns-vout-toolarge"))?;
    require(total_value(&tx.output).is_some(), Invalid("bad-txns-txouttotal-toolarge"))?;
    let mut seen = HashSet::new();
    require(tx.input.iter().all(|i| seen.insert(i.previous_output)), Invalid("bad-txns-inputs-duplicate"))?;
    require(!tx.is_coinbase(), Invalid("coinbase"))?;
    require(tx.input.iter().all(|i| !i.previous_output.is_null()), Invalid("bad-txns-prevout-null"))?;

    require(matches!(tx.version.0, 1 | 2), NonStandard("version"))?;
    require(tx.vsize() as u64 <= rules.max_tx_vbytes, NonStandard("tx-size"))?;
    for input in &tx.input {
        require(input.script_sig.len() <= MAX_SCRIPTSIG_BYTES, NonStandard("scriptsig-size"))?;
        require(input.script_sig.is_push_only(), NonStandard("scriptsig-not-pushonly"))?;
    }
    check_outputs(&tx.output, rules)?;
    require(tx.base_size() >= MIN_NONWITNESS_BYTES, NonStandard("tx-size-small"))
}

fn check_outputs(outputs: &[TxOut], rules: &Rules) -> Result<(), Reject> {
    let dust_rate = FeeRate::from_sat_per_kwu(rules.dust_rate.sat_per_kvb().min(u32::MAX.into()) / 4);
    let mut data_bytes = 0;
    for TxOut { value, script_pubkey: script } in outputs {
        if let [0x6a, data @ ..] = script.as_bytes() {
            require(Script::from_bytes(data).is_push_only(), NonStandard("scriptpubkey"))?;
            data_bytes += script.len();
        } else {
            require(is_known_template(script) || is_future_witness(script), NonStandard("scriptpubkey"))?;
            require(*value >= script.minimal_non_dust_custom(dust_rate), NonStandard("dust"))?;
        }
    }
    require(data_bytes <= rules.max_op_return_bytes, NonStandard("datacarrier"))
}

fn is_known_template(script: &Script) -> bool {
    script.is_p2tr()
        || script.is_p2wpkh()
        || script.is_p2wsh()
        || script.is_p2pkh()
        || script.is_p2sh()
        || script.is_p2pk()
}

/// Anyone may pay to a witness version that has no meaning yet, but a spend from one is not relayed.
fn is_future_witness(script: &Script) -> bool {
    script.witness_version().is_some_and(|version| version.to_num() > 0)
}

/// Checks that an input spends `spent` in a way that Core relays.
///
/// The interpreter applies consensus rules only, and those let anything through that is reserved for upgrades.
pub(crate) fn check_input(input: &TxIn, spent: &TxOut) -> Result<(), Reject> {
    let script = &spent.script_pubkey;
    require(is_known_template(script), NonStandard("bad-txns-nonstandard-inputs"))?;
    let standard = if script.is_p2tr() {
        is_standard_taproot(&input.witness)
    } else {
        !script.is_p2wsh() || is_standard_p2wsh(&input.witness)
    };
    require(standard, NonStandard("bad-witness-nonstandard"))
}

fn is_standard_p2wsh(witness: &Witness) -> bool {
    let arguments = witness.len().saturating_sub(1);
    witness.last().is_none_or(|script| script.len() <= MAX_P2WSH_SCRIPT_BYTES)
        && arguments <= MAX_P2WSH_STACK_ITEMS
        && witness.iter().take(arguments).all(|item| item.len() <= MAX_STACK_ITEM_BYTES)
}

fn is_standard_taproot(witness: &Witness) -> bool {
    let (Some(leaf), Some(control)) = (witness.second_to_last(), witness.last()) else {
        return true;
    };
    let always_succeeds = Script::from_bytes(leaf).instructions().map_while(Result::ok).any(|step| {
        matches!(step, Instruction::Op(op) if op.classify(ClassifyContext::TapScript) == Class::SuccessOp)
    });
    // An annex would stand where the control block is, and its first byte is no leaf version.
    control.first().is_some_and(|byte| byte & TAPROOT_LEAF_MASK == TAPROOT_LEAF_TAPSCRIPT)
        && !always_succeeds
        && witness.iter().take(witness.len() - 2).all(|item| item.len() <= MAX_STACK_ITEM_BYTES)
}
