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
    /// The daily fee limit that it posts, if any.
    #[borsh(skip)]
    pub daily_fee_limit: Option<Sats>,
    /// Whether it posts version 2 of the rules.
    #[borsh(skip)]
    pub posts_second_rules: bool,
}

/// The bytes after the tag that come before a handover's skipped addresses.
const BEFORE_SKIPPED: usize = 64 + 8;

impl Commitment {
    /// The commitment in the second output, if there is one.
    pub fn of(payout: &Transaction) -> Option<Self> {
        let (posts_second_rules, daily_fee_limit, mut data) = data(payout)?;
        Some(Self {
            daily_fee_limit,
            posts_second_rules,
            ..borsh::BorshDeserialize::deserialize(&mut data).ok()?
        })
    }

    /// The output keys of the addresses that it lists as skipped, each with whether it says that the set has lapsed.
    pub(crate) fn skipped(payout: &Transaction) -> Vec<([u8; 32], bool)> {
        let entries = data(payout).and_then(|(.., data)| data.get(BEFORE_SKIPPED..)).unwrap_or_default();
        entries
            .chunks(32 + 1)
            .filter_map(|entry| Some((*entry.first_chunk()?, entry.get(32) == Some(&1))))
            .collect()
    }
}

/// Whether it posts the second rules, the limit that it posts, and the bytes after that.
fn data(payout: &Transaction) -> Option<(bool, Option<Sats>, &[u8])> {
    let push = payout.output.get(1)?.script_pubkey.instructions().nth(1)?.ok()?;
    let bitcoin::script::Instruction::PushBytes(data) = push else { return None };
    let (rules, data) =
        data.as_bytes().strip_prefix(b"LK2").map_or((false, data.as_bytes()), |it| (true, it));
    let Some(rest) = data.strip_prefix(b"LKL") else {
        return Some((rules, None, data.strip_prefix(b"LKB")?));
    };
    rest.split_first_chunk().map(|(limit, rest)| (rules, Some(Sats(u64::from_le_bytes(*limit))), rest))
}
