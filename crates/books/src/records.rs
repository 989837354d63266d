//! What the books report: the payouts that they have seen, and the balance sheet.

use bitcoin::{OutPoint, Txid};
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{BasaltHeight, Sats, Seq, codec};

use super::baton::FIRST_PAYMENT;

/// A payout that Basalt has mined or holds in its mempool.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PayoutRecord {
    /// The transaction.
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub txid: Txid,
    /// The first withdrawal that it pays.
    pub first: Seq,
    /// The first withdrawal after those that it pays.
    pub end: Seq,
    /// The block that holds it, or `None` while it is pending and may yet be replaced.
    pub mined_at: Option<BasaltHeight>,
}

impl PayoutRecord {
    /// The output that pays withdrawal `seq`, if this payout does.
    pub fn payment(&self, seq: Seq) -> Option<OutPoint> {
        let index = u32::try_from(seq.0.checked_sub(self.first.0)?).ok().filter(|_| seq < self.end)?;
        Some(OutPoint::new(self.txid, index.checked_add(FIRST_PAYMENT)?))
    }
}

/// The vault's balance sheet at the newest Basalt block: `held = owed + uncredited + fee_outputs + reserve - shortfall`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Balance {
    /// The baton and all coins at the addresses that have been in office.
    pub held: Sats,
    /// Larkspur's accounts, its unpaid withdrawals with their fees, and credits on their way to it.
    pub owed: Sats,
    /// Late deposits that will be owed once they are swept.
    pub uncredited: Sats,
    /// Unspent fee outputs. They have left the reserve, since a sweep that burns them may have been signed.
    pub fee_outputs: Sats,
    /// What is left to pay Basalt's fees.
    pub reserve: Sats,
    /// What is missing. Only a theft, or a deposit that a deep reorg has undone, makes this more than zero.
    pub shortfall: Sats,
}
