//! The baton: the one vault output that every payout must spend.
//!
//! A payout's outputs are the next baton, the commitment, the payments in queue order, any fee outputs, and any connectors. Two payouts that pay
//! the same withdrawal descend from rival spends of one baton, so Basalt can mine only one of them. This is
//! all that "exactly once" rests on: no signer needs to remember what it has signed.

use bitcoin::{OutPoint, TxOut};
use borsh::{BorshDeserialize, BorshSerialize};
use chain::Genesis;
use primitives::{BlockId, Epoch, Sats, Seq, codec};

use super::coins::Address;
use super::commitment::Commitment;
use super::commitment::Prices;
use crate::basalt::BasaltTx;

/// The index of a payout's first payment, after the baton and the commitment.
pub const FIRST_PAYMENT: u32 = 2;

/// The least that a Taproot output may hold and still be relayed.
pub const SMALLEST_COIN: Sats = Sats(330);

/// A baton that descends from genesis. A look-alike never becomes one: the only way to make a baton is to
/// `pass` its parent.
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
    /// The epoch of that address, as the last handover stated it.
    pub holder: Epoch,
    /// How many payouts lie between it and genesis.
    pub number: u64,
    /// The next withdrawal to pay. All before it are paid.
    pub paid: Seq,
    /// A Larkspur block whose chain records all that is paid.
    pub relies_on: BlockId,
    /// All the fees that users have paid for what is paid, and for the other requests recorded by then.
    pub fees: Sats,
    /// What users pay while it is the newest.
    pub prices: Prices,
    /// Whether it was made by the emergency leaf, so that `relies_on` may never get a seal of its own.
    pub by_emergency: bool,
}

impl Baton {
    /// The baton that genesis names, if `output` can be one.
    pub fn first(outpoint: OutPoint, output: &TxOut, genesis: &Genesis) -> Option<Self> {
        Some(Self {
            outpoint,
            amount: output.value.into(),
            address: Address::of(&output.script_pubkey)?,
            holder: Epoch::ZERO,
            number: 0,
            paid: Seq(0),
            relies_on: genesis.header().id(),
            fees: Sats::ZERO,
            prices: Prices::opening(&genesis.params),
            by_emergency: false,
        })
    }

    /// The baton that `payout` makes from this one, or `None` if it is not a payout that follows it.
    pub fn pass(&self, payout: &BasaltTx) -> Option<Self> {
        let [next, _, rest @ ..] = payout.outputs.as_slice() else { return None };
        let commitment = Commitment::of(payout)?;
        let payments = commitment.paid.0.checked_sub(self.paid.0)?;
        let follows = payout.inputs.first() == Some(&self.outpoint) && payments <= rest.len() as u64;
        follows.then_some(Self {
            outpoint: OutPoint::new(payout.txid, 0),
            amount: next.value.into(),
            address: Address::of(&next.script_pubkey)?,
            holder: commitment.handover.map_or(self.holder, |handover| handover.to),
            number: self.number + 1,
            paid: commitment.paid,
            relies_on: commitment.relies_on,
            fees: commitment.fees,
            prices: commitment.prices,
            by_emergency: payout.time_locked,
        })
    }
}
