//! What a deposit address commits to, and the leaf that says it.
//!
//! ```text
//! plain:                     <max_fee> DROP <1008> CHECKSEQUENCEVERIFY DROP <account> CHECKSIG
//! numbered:  <customer> DROP <max_fee> DROP <1008> CHECKSEQUENCEVERIFY DROP <account> CHECKSIG
//! ```
//!
//! The two forms begin with pushes of different lengths, so no script can be read as both, or as two sets of terms.

use bitcoin::opcodes::all::{OP_CHECKSIG, OP_CSV, OP_DROP};
use bitcoin::{Script, ScriptBuf};
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{Key, Sats};

/// A deposit can be reclaimed once it has this many confirmations, which takes about a week.
pub const RECLAIM_AFTER_BLOCKS: u16 = 1_008;

/// The customer number that an account uses for its own deposits.
pub const OWN_NUMBER: u32 = 0;

/// The fee limit that customers' addresses state by default. It does not follow the market, so that one watch covers them all.
pub const CUSTOMER_FEE_LIMIT: Sats = Sats(1 << 15);

/// A payment to a numbered address may be charged one part in this many, if the market asks for it.
const FEE_SHARE: u64 = 1_000;
/// The most that this share comes to. It pays for a forward by the script at 500 sat/vB.
const MAX_FEE_SHARE: Sats = Sats(1_000_000);

/// All that tells one deposit address of a signer set from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct AddressTerms {
    /// Who is credited, and can reclaim.
    pub account: Key,
    /// What any payment may be charged. See [`Self::fee_limit`].
    pub max_fee: Sats,
    /// The account's own number for whoever pays the address. A *plain* address has none.
    pub customer: Option<u32>,
}

impl AddressTerms {
    /// An address with no customer number, whose payments are never charged more than `max_fee`.
    pub fn plain(account: Key, max_fee: Sats) -> Self {
        Self { account, max_fee, customer: None }
    }

    /// The address of one customer of `account`.
    pub fn numbered(account: Key, max_fee: Sats, customer: u32) -> Self {
        Self { account, max_fee, customer: Some(customer) }
    }

    /// The most that a payment of `amount` may be charged. At a numbered address it grows with the amount, so that a rise in fees does
    /// not strand a large payment over a few satoshis.
    pub fn fee_limit(&self, amount: Sats) -> Sats {
        let share = self.customer.map(|_| Sats(amount.0 / FEE_SHARE).min(MAX_FEE_SHARE));
        self.max_fee.max(share.unwrap_or_default())
    }

    /// The leaf by which the account reclaims a payment.
    pub(crate) fn reclaim_script(&self) -> ScriptBuf {
        let number =
            |customer: u32| ScriptBuf::builder().push_slice(customer.to_le_bytes()).push_opcode(OP_DROP);
        self.customer
            .map_or_else(ScriptBuf::builder, number)
            .push_slice(self.max_fee.0.to_le_bytes())
            .push_opcode(OP_DROP)
            .push_int(RECLAIM_AFTER_BLOCKS.into())
            .push_opcode(OP_CSV)
            .push_opcode(OP_DROP)
            .push_slice(self.account.0)
            .push_opcode(OP_CHECKSIG)
            .into_script()
    }

    /// The terms whose reclaim leaf is exactly `script`.
    pub(crate) fn of_reclaim_script(script: &Script) -> Option<Self> {
        let (customer, plain) = match *script.as_bytes() {
            [4, a, b, c, d, _, ref plain @ ..] => (Some(u32::from_le_bytes([a, b, c, d])), plain),
            ref plain => (None, plain),
        };
        let max_fee = Sats(u64::from_le_bytes(*plain.get(1..)?.first_chunk()?));
        let account = Key(*plain.split_last()?.1.last_chunk()?);
        Some(Self { account, max_fee, customer }).filter(|terms| *terms.reclaim_script() == *script)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ACCOUNT: Key = Key([7; 32]);

    #[test]
    fn only_a_numbered_address_lets_the_limit_grow_with_the_amount_and_only_so_far() {
        let limits = |terms: AddressTerms| {
            [1_000, 32_768_999, 32_769_000, 500_000_000, u64::MAX].map(|it| terms.fee_limit(Sats(it)).0)
        };
        assert_eq!(limits(AddressTerms::plain(ACCOUNT, Sats(32_768))), [32_768; 5]);
        assert_eq!(
            limits(AddressTerms::numbered(ACCOUNT, Sats(32_768), 0)),
            [32_768, 32_768, 32_769, 500_000, 1_000_000]
        );
        assert_eq!(limits(AddressTerms::numbered(ACCOUNT, Sats(1 << 21), u32::MAX)), [1 << 21; 5]);
    }

    #[test]
    fn a_leaf_gives_back_its_terms_and_no_other_script_gives_the_same() {
        for customer in [None, Some(0), Some(4), Some(u32::MAX)] {
            let terms = AddressTerms { account: ACCOUNT, max_fee: Sats(4), customer };
            let script = terms.reclaim_script().into_bytes();
            let read = |bytes: &[u8]| AddressTerms::of_reclaim_script(Script::from_bytes(bytes));
            assert_eq!(read(&script), Some(terms));
            for place in 0..script.len() {
                let mut changed = script.clone();
                changed[place] ^= 1;
                assert_ne!(read(&changed), Some(terms));
                assert_eq!(read(&script[..place]), None);
            }
        }
    }
}
