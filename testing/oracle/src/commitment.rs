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
    /// The version of the rules that it posts, if any.
    #[borsh(skip)]
    pub rules: Option<u32>,
}

/// The bytes after the tag that come before a handover's skipped addresses.
const BEFORE_SKIPPED: usize = 64 + 8;

impl Commitment {
    /// The commitment in the second output, if there is one.
    pub fn of(payout: &Transaction) -> Option<Self> {
        let (rules, daily_fee_limit, mut data) = data(payout)?;
        Some(Self { daily_fee_limit, rules, ..borsh::BorshDeserialize::deserialize(&mut data).ok()? })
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

/// The version of the rules and the limit that it posts, and the bytes after that.
fn data(payout: &Transaction) -> Option<(Option<u32>, Option<Sats>, &[u8])> {
    let push = payout.output.get(1)?.script_pubkey.instructions().nth(1)?.ok()?;
    let bitcoin::script::Instruction::PushBytes(data) = push else { return None };
    let (rules, data) = match data.as_bytes() {
        [b'L', b'K', b'2', rest @ ..] => (Some(2), rest),
        &[b'L', b'K', b'R', a, b, c, d, ref rest @ ..] => (Some(u32::from_le_bytes([a, b, c, d])), rest),
        all => (None, all),
    };
    let Some(rest) = data.strip_prefix(b"LKL") else {
        return Some((rules, None, data.strip_prefix(b"LKB")?));
    };
    rest.split_first_chunk().map(|(limit, rest)| (rules, Some(Sats(u64::from_le_bytes(*limit))), rest))
}
