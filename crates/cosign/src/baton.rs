//! The baton: the one vault output that every payout must spend, and the mark that travels with it.
//!
//! A payout's outputs are the next baton, the mark, and then the payments in queue order. Two payouts that pay
//! the same withdrawal descend from rival spends of one baton, so Basalt can mine only one of them. This is
//! all that "exactly once" rests on: no signer needs to remember what it has signed.

use bitcoin::opcodes::all::OP_RETURN;
use bitcoin::{Amount, OutPoint, ScriptBuf, TxOut};
use borsh::{BorshDeserialize, BorshSerialize};
use chain::{BlockId, Seq, codec};
use vault::Sats;

use crate::basalt::BasaltTx;
use crate::coins::Address;

/// The index of a payout's first payment, after the baton and the mark.
pub(crate) const FIRST_PAYMENT: u32 = 2;

/// The least that a Taproot output may hold and still be relayed.
pub(crate) const SMALLEST_COIN: Sats = Sats(330);

/// A baton that descends from genesis. A look-alike never becomes one: the only way to make a baton is to
/// [`pass`](Baton::pass) its parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[non_exhaustive]
pub struct Baton {
    /// Where it is on Basalt.
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub outpoint: OutPoint,
    /// What it holds.
    pub amount: Sats,
    /// Whose signatures spend it.
    pub address: Address,
    /// How many payouts lie between it and genesis.
    pub number: u64,
    /// The next withdrawal to pay. All before it are paid.
    pub paid: Seq,
    /// A Larkspur block whose chain records all that is paid.
    pub relies_on: BlockId,
    /// Whether it was made by the emergency leaf, so that `relies_on` may never get a seal of its own.
    pub by_emergency: bool,
}

impl Baton {
    /// The baton that genesis names, if `output` can be one.
    pub(crate) fn first(outpoint: OutPoint, output: &TxOut, genesis: BlockId) -> Option<Self> {
        Some(Self {
            outpoint,
            amount: output.value.into(),
            address: Address::of(&output.script_pubkey)?,
            number: 0,
            paid: Seq(0),
            relies_on: genesis,
            by_emergency: false,
        })
    }

    /// The baton that `payout` makes from this one, or `None` if it is not a payout that follows it.
    pub(crate) fn pass(&self, payout: &BasaltTx) -> Option<Self> {
        let [next, mark, payments @ ..] = payout.outputs.as_slice() else { return None };
        let mark = Mark::read(mark)?;
        let follows = payout.inputs.first() == Some(&self.outpoint)
            && self.paid.0.checked_add(payments.len() as u64) == Some(mark.paid.0);
        follows.then_some(Self {
            outpoint: OutPoint::new(payout.txid, 0),
            amount: next.value.into(),
            address: Address::of(&next.script_pubkey)?,
            number: self.number + 1,
            paid: mark.paid,
            relies_on: mark.relies_on,
            by_emergency: payout.time_locked,
        })
    }
}

/// What a payout records in its `OP_RETURN`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Mark {
    pub(crate) paid: Seq,
    pub(crate) relies_on: BlockId,
}

impl Mark {
    const TAG: [u8; 3] = *b"LKB";
    /// The tag, the count, the height and the hash.
    const DATA_BYTES: u8 = 3 + 8 + 8 + 32;
    const PREFIX: [u8; 5] = [OP_RETURN.to_u8(), Self::DATA_BYTES, Self::TAG[0], Self::TAG[1], Self::TAG[2]];

    pub(crate) fn output(&self) -> TxOut {
        let mut script = Self::PREFIX.to_vec();
        script.extend(self.paid.0.to_le_bytes());
        script.extend(self.relies_on.height.0.to_le_bytes());
        script.extend(self.relies_on.hash.0);
        TxOut { value: Amount::ZERO, script_pubkey: ScriptBuf::from_bytes(script) }
    }

    fn read(output: &TxOut) -> Option<Self> {
        borsh::from_slice(output.script_pubkey.as_bytes().strip_prefix(&Self::PREFIX)?).ok()
    }
}
