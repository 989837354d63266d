//! A forward's memo, which names every payment that the forward takes into the vault. `docs/formats.md` gives its bytes.
//!
//! It holds all that each payment's address commits to. So a credit can name its customer, and anyone can check the memo against the
//! outputs that were spent.

use std::collections::BTreeMap;

use bitcoin::script::PushBytesBuf;
use bitcoin::{OutPoint, Script, ScriptBuf, TxOut};
use borsh::BorshDeserialize;
use primitives::{Epoch, Key, Sats};
use vault::AddressTerms;

use super::credit::{PaidAddress, Payment};
use super::memo::{data_in, memo_entries};

/// Tells it from a depositor's memo, and from any other `OP_RETURN`.
const TAG: [u8; 4] = *b"LKSF";
/// In place of an account's number or of a fee limit's bit, this says that the value itself follows.
const SPELLED_OUT: u64 = 0;

/// What a forward says of its payments.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ForwardMemo {
    /// The signer set of their addresses.
    pub epoch: Epoch,
    /// What each pays for the forward. It has a fixed width, so that the forward's size does not depend on its fee.
    pub charge: Sats,
    /// The address and the amount of each input after the connector, in order.
    pub entries: Vec<(AddressTerms, Sats)>,
}

impl ForwardMemo {
    /// What its [data](Self::data) holds ahead of the entries: the tag, the epoch and the charge.
    pub const HEADER_BYTES: usize = TAG.len() + 4 + 8;

    /// The memo among the `outputs` of a transaction that has the form of a forward. Anyone can write one, so only the books can say
    /// whether it counts.
    pub fn of(outputs: &[TxOut]) -> Option<Self> {
        let [_, _, memo] = outputs else { return None };
        Self::read(&memo.script_pubkey)
    }

    /// Each payment with its account, if the memo has one entry for each of the forward's `inputs` after the first.
    pub fn payments(&self, inputs: &[OutPoint]) -> Option<Vec<(Key, Payment)>> {
        let (_connector, spent) = inputs.split_first()?;
        if spent.len() != self.entries.len() {
            return None;
        }
        let payments = spent.iter().zip(&self.entries).map(|(&outpoint, &(terms, paid))| {
            let AddressTerms { account, max_fee, customer } = terms;
            let address = Some(PaidAddress { epoch: self.epoch, max_fee, customer });
            (account, Payment { outpoint, paid, address })
        });
        Some(payments.collect())
    }

    /// The script of its output.
    pub fn script(&self) -> ScriptBuf {
        // Only 4 GB or more cannot be pushed.
        ScriptBuf::new_op_return(PushBytesBuf::try_from(self.data()).unwrap_or_default())
    }

    /// What that script pushes.
    pub fn data(&self) -> Vec<u8> {
        let mut data = [&TAG[..], &self.epoch.0.to_le_bytes(), &self.charge.0.to_le_bytes()].concat();
        let mut numbers = BTreeMap::new();
        for &(terms, paid) in &self.entries {
            if let Some(&number) = numbers.get(&terms.account) {
                write_number(&mut data, number);
            } else {
                numbers.insert(terms.account, numbers.len() as u64 + 1);
                write_number(&mut data, SPELLED_OUT);
                data.extend(terms.account.0);
            }
            write_after_account(&mut data, terms, paid);
        }
        data
    }

    /// The most that this entry takes in a memo of so many `accounts`, apart from its account's key.
    pub fn most_entry_bytes(accounts: usize, terms: AddressTerms, paid: Sats) -> usize {
        let mut data = Vec::new();
        write_number(&mut data, accounts as u64);
        write_after_account(&mut data, terms, paid);
        data.len()
    }

    /// The memo whose [`script`](Self::script) is exactly this one. No other spelling counts, so every reader agrees on what does.
    pub fn read(script: &Script) -> Option<Self> {
        let data = &mut data_in(script)?.strip_prefix(&TAG)?;
        let (epoch, charge) = BorshDeserialize::deserialize(data).ok()?;
        let (mut accounts, mut entries) = (Vec::new(), Vec::new());
        while !data.is_empty() {
            entries.push(read_entry(data, &mut accounts)?);
        }
        Some(Self { epoch, charge, entries }).filter(|memo| *memo.script() == *script)
    }
}

/// The account of each input after the connector and what it is to get, whichever memo the forward with these `outputs` has.
pub fn forward_entries(outputs: &[TxOut]) -> Vec<(Key, Sats)> {
    let Some(memo) = ForwardMemo::of(outputs) else { return memo_entries(outputs).collect() };
    memo.entries.iter().map(|(terms, paid)| (terms.account, paid.saturating_sub(memo.charge))).collect()
}

/// `accounts` are those that earlier entries have spelled out.
fn read_entry(data: &mut &[u8], accounts: &mut Vec<Key>) -> Option<(AddressTerms, Sats)> {
    let account = match read_number(data)? {
        SPELLED_OUT => {
            let account = Key::deserialize(data).ok()?;
            accounts.push(account);
            account
        }
        number => *accounts.get(usize::try_from(number - 1).ok()?)?,
    };
    let max_fee = match read_number(data)? {
        SPELLED_OUT => read_number(data)?,
        bit => 1u64.checked_shl(u32::try_from(bit - 1).ok()?)?,
    };
    let customer = read_number(data)?.checked_sub(1).map(u32::try_from).transpose().ok()?;
    Some((AddressTerms { account, max_fee: Sats(max_fee), customer }, Sats(read_number(data)?)))
}

fn write_after_account(data: &mut Vec<u8>, AddressTerms { max_fee, customer, .. }: AddressTerms, paid: Sats) {
    if max_fee.0.is_power_of_two() {
        write_number(data, u64::from(max_fee.0.ilog2()) + 1);
    } else {
        write_number(data, SPELLED_OUT);
        write_number(data, max_fee.0);
    }
    write_number(data, customer.map_or(0, |it| u64::from(it) + 1));
    write_number(data, paid.0);
}

fn write_number(data: &mut Vec<u8>, number: u64) {
    data.extend(unsigned_varint::encode::u64(number, &mut unsigned_varint::encode::u64_buffer()));
}

fn read_number(data: &mut &[u8]) -> Option<u64> {
    let (number, rest) = unsigned_varint::decode::u64(data).ok()?;
    *data = rest;
    Some(number)
}
