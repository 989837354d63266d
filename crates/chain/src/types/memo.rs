//! The memo: an `OP_RETURN` that says whom a payment to the vault is for.

use std::collections::BTreeMap;

use bitcoin::hex::FromHex;
use bitcoin::opcodes::all::OP_RETURN;
use bitcoin::script::{Instruction, PushBytesBuf};
use bitcoin::{Script, ScriptBuf, TxOut};
use primitives::{Key, Sats};

use super::rules::Rules;

/// Tells a deposit's memo from any other `OP_RETURN`.
const MEMO_TAG: [u8; 4] = *b"LKSD";
/// An account's key and an amount.
const MEMO_ENTRY_BYTES: usize = 32 + 8;

/// Whose the outputs are that one transaction pays to the vault.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Memo {
    /// Each is this account's in full, whatever amount the memo names.
    Whole(Key),
    /// The largest is shared out in these amounts, if it covers them all.
    Shared(BTreeMap<Key, Sats>),
    /// The same, and otherwise in their proportions.
    AtMost(BTreeMap<Key, Sats>),
}

impl Memo {
    /// What the memos among a transaction's outputs mean under `rules`.
    pub fn of(outputs: &[TxOut], rules: Rules) -> Self {
        let mut amounts = memo_amounts(outputs);
        if !rules.credits_whole_memo() || has_form_of_forward(outputs) {
            return Self::Shared(amounts);
        }
        for (account, amount) in
            outputs.iter().filter_map(|it| read_wrapped_memo(&it.script_pubkey)).flatten()
        {
            *amounts.entry(account).or_default() += amount;
        }
        match amounts.first_key_value() {
            Some((&account, _)) if amounts.len() == 1 => Self::Whole(account),
            _ if rules.shares_short_memos() => Self::AtMost(amounts),
            _ => Self::Shared(amounts),
        }
    }

    /// What each account is to have of an output that holds `value`, before the deposit fee. It may add up to more than that.
    pub fn shares(&self, value: Sats, is_largest: bool) -> BTreeMap<Key, Sats> {
        match self {
            &Self::Whole(account) => [(account, value)].into(),
            _ if !is_largest => BTreeMap::new(),
            Self::Shared(amounts) => amounts.clone(),
            Self::AtMost(amounts) => {
                let named: u128 = amounts.values().map(|it| u128::from(it.0)).sum();
                let (paid, named) = (named.min(value.0.into()), named.max(1));
                let share = |amount: &Sats| Sats((u128::from(amount.0) * paid / named) as u64);
                amounts.iter().map(|(&account, amount)| (account, share(amount))).collect()
            }
        }
    }
}

/// The script of the output that says whom a payment to the vault is for, and how much of it.
pub fn deposit_memo(amounts: &[(Key, Sats)]) -> ScriptBuf {
    let mut data = MEMO_TAG.to_vec();
    for (account, amount) in amounts {
        data.extend(account.0);
        data.extend(amount.0.to_le_bytes());
    }
    // Only 4 GB or more cannot be pushed.
    ScriptBuf::new_op_return(PushBytesBuf::try_from(data).unwrap_or_default())
}

/// The length of what that script pushes for this many amounts.
pub fn deposit_memo_data_len(amounts: usize) -> usize {
    MEMO_TAG.len() + amounts * MEMO_ENTRY_BYTES
}

/// What the memos among a transaction's outputs name for each account, before the deposit fee.
///
/// Several memos count as one, and the amounts of an account that is named twice add up. So a wallet may sort or
/// shuffle its outputs, and each account pays one fee.
pub fn memo_amounts(outputs: &[TxOut]) -> BTreeMap<Key, Sats> {
    let mut amounts = BTreeMap::new();
    for (account, amount) in memo_entries(outputs) {
        *amounts.entry(account).or_default() += amount;
    }
    amounts
}

/// The entries of the memos among a transaction's outputs, in their order.
pub fn memo_entries(outputs: &[TxOut]) -> impl Iterator<Item = (Key, Sats)> {
    outputs.iter().filter_map(|output| read_memo(&output.script_pubkey)).flatten()
}

fn read_memo(script: &Script) -> Option<Vec<(Key, Sats)>> {
    read_entries(data_in(script)?)
}

fn read_entries(data: &[u8]) -> Option<Vec<(Key, Sats)>> {
    let entries = data.strip_prefix(&MEMO_TAG)?.chunks(MEMO_ENTRY_BYTES);
    entries.map(|entry| borsh::from_slice(entry).ok()).collect()
}

/// What a wallet makes if it is given a memo's whole script as data, or takes the hex of either for text.
fn read_wrapped_memo(script: &Script) -> Option<Vec<(Key, Sats)>> {
    let data = data_in(script)?;
    let decoded = str::from_utf8(data).ok().and_then(|text| Vec::from_hex(text).ok());
    let data = decoded.as_deref().unwrap_or(data);
    read_entries(data_in(Script::from_bytes(data)).or(decoded.as_deref())?)
}

pub(super) fn data_in(script: &Script) -> Option<&[u8]> {
    let mut script = script.instructions();
    match (script.next(), script.next(), script.next()) {
        (Some(Ok(Instruction::Op(OP_RETURN))), Some(Ok(Instruction::PushBytes(data))), None) => {
            Some(data.as_bytes())
        }
        _ => None,
    }
}

/// A forward holds more than its memo names. A node that has only the transaction must not take a deposit for one.
fn has_form_of_forward(outputs: &[TxOut]) -> bool {
    matches!(outputs, [merged, connector, _]
        if merged.script_pubkey == connector.script_pubkey && connector.value == connector.script_pubkey.minimal_non_dust())
}
