//! Deposits as Larkspur sees them: a numbered log that Basalt's chain alone determines.
//!
//! A block records the next few entries of that log. Each number is recorded once, so each deposit is
//! credited once, and no node keeps a set of the deposits it has seen.

use bitcoin::opcodes::all::{OP_PUSHBYTES_36, OP_RETURN};
use bitcoin::{OutPoint, Script, ScriptBuf, TxOut};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use vault::{BasaltHeight, Digest, FeeRate, Key, Sats};

use crate::{Seq, codec};

/// Tells a deposit's memo from any other `OP_RETURN`.
const MEMO_TAG: [u8; 4] = *b"LKSD";

/// One entry of the log.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Credit {
    /// Its place in the log, from 0.
    pub number: u64,
    /// The [`digest`](Self::digest) of the entry before it, or zeros. A node that finds one entry in its own log
    /// thereby knows that all the earlier ones are true too, whoever sealed them.
    pub previous: Digest,
    /// Who is credited.
    #[serde(with = "vault::as_bech32")]
    pub account: Key,
    /// What the account gets: the deposit less the deposit fee.
    pub amount: Sats,
    /// The output that paid the vault.
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub deposit: OutPoint,
    /// The height of the Basalt block in which the deposit earned its credit.
    pub basalt_height: BasaltHeight,
    /// That block. A reorg that removes it has undone the credit.
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub basalt_block: bitcoin::BlockHash,
}

impl Credit {
    /// What the first entry has as its `previous`.
    pub const NO_PREVIOUS: Digest = Digest([0; 32]);

    /// Commits to this entry and to all before it.
    pub fn digest(&self) -> Digest {
        Digest::of("credit", self)
    }
}

/// What a node's own connection to Basalt vouches for.
pub trait Peg {
    /// The height of the newest buried Basalt block, if any is known.
    fn buried(&self) -> Option<BasaltHeight>;

    /// Entry `number` of the log, once it is buried.
    fn credit(&self, number: u64) -> Option<Credit>;

    /// The price in the newest baton at `height`, and how many withdrawals it has paid, once that height is buried.
    fn price(&self, height: BasaltHeight) -> Option<(FeeRate, Seq)>;
}

/// The script of the output that names the account to credit for a transaction's payments to the vault.
pub fn deposit_memo(account: Key) -> ScriptBuf {
    ScriptBuf::from_bytes([memo_prefix().as_slice(), &account.0].concat())
}

/// The account that `script` names, if it is exactly a [`deposit_memo`].
pub fn memo_account(script: &Script) -> Option<Key> {
    script.as_bytes().strip_prefix(&memo_prefix())?.try_into().ok().map(Key)
}

/// For each of a transaction's outputs, the account to credit if it pays the vault.
///
/// One memo stands for the whole transaction wherever it is, since wallets sort or shuffle their outputs. If there are
/// several, an output takes the first memo after it, or else the last.
pub fn depositors(outputs: &[TxOut]) -> Vec<Option<Key>> {
    let mut accounts: Vec<_> = outputs.iter().map(|output| memo_account(&output.script_pubkey)).collect();
    let mut next = accounts.iter().rev().find_map(|&account| account);
    for account in accounts.iter_mut().rev() {
        next = account.or(next);
        *account = next;
    }
    accounts
}

fn memo_prefix() -> [u8; 6] {
    let [a, b, c, d] = MEMO_TAG;
    [OP_RETURN.to_u8(), OP_PUSHBYTES_36.to_u8(), a, b, c, d]
}
