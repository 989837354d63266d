//! A payout's commitment, read as docs/formats.md describes it.

use bitcoin::Transaction;
use primitives::Sats;

/// What a payout commits to in its `OP_RETURN`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshDeserialize)]
pub struct Commitment {
    /// How many withdrawals are paid with it.
    pub paid: u64,
    /// The height and hash of the Larkspur block that it relies on.
    pub relies_on: (u64, [u8; 32]),
    /// The users' fees that are no longer owed.
    pub fees: Sats,
    /// The fee rate that users pay from now on, in satoshis per 1,000 vB.
    pub price: u32,
    /// What a deposit pays from now on, in satoshis.
    pub deposit_fee: u32,
}

impl Commitment {
    /// The commitment in the second output, if there is one.
    pub fn of(payout: &Transaction) -> Option<Self> {
        let push = payout.output.get(1)?.script_pubkey.instructions().nth(1)?.ok()?;
        borsh::BorshDeserialize::deserialize(&mut push.push_bytes()?.as_bytes().strip_prefix(b"LKB")?).ok()
    }
}
