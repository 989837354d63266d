//! The commitment: what a payout records in its `OP_RETURN`, so that the books can be kept from Basalt alone.

use bitcoin::opcodes::all::OP_RETURN;
use bitcoin::script::{Instruction, PushBytesBuf};
use bitcoin::{Amount, ScriptBuf, TxOut};
use borsh::{BorshDeserialize, BorshSerialize};
use chain::{Params, Rules};
use primitives::{BasaltHeight, BlockId, Epoch, FeeRate, Sats, Seq};

use super::coins::Address;
use crate::basalt::BasaltTx;

const TAG: [u8; 3] = *b"LKB";
/// That of a commitment which posts a daily fee limit. The limit follows it.
const TAG_WITH_LIMIT: [u8; 3] = *b"LKL";
/// It comes before either of those in the commitment that posts the second rules.
const SECOND_RULES_PREFIX: [u8; 3] = *b"LK2";
/// The same for later rules, whose version follows it. Release 0.3.0 cannot read it, so its books stop just where they would go wrong.
const LATER_RULES_PREFIX: [u8; 3] = *b"LKR";

/// A payout's second output.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Commitment {
    pub paid: Seq,
    pub relies_on: BlockId,
    /// All the fees that users have paid and that are no longer owed. See [`chain::Chain::fees_earned`].
    pub fees: Sats,
    pub prices: Prices,
    pub handover: Option<Handover>,
    /// An amended limit, if the books still have another. It holds from this payout on.
    pub daily_fee_limit: Option<Sats>,
    /// Amended rules, if the books still have older ones. They hold from the next Basalt block on.
    pub rules: Option<Rules>,
}

/// The prices in one baton.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Prices {
    /// What users pay for the size that they cause. Larkspur's headers repeat it once it is buried.
    pub rate: FeeRate,
    /// What is kept back from each deposit, from the next Basalt block on.
    pub deposit_fee: Sats,
}

impl Prices {
    /// Those of the first baton, which has no commitment.
    pub(crate) fn opening(params: &Params) -> Self {
        Self { rate: params.opening_price, deposit_fee: params.opening_deposit_fee }
    }
}

/// What the books need to find every coin at the addresses that were elected since the last handover.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Handover {
    /// The epoch whose address the baton goes to. It stays where it is if the payout only lists a part of the skipped sets.
    pub to: Epoch,
    /// The Basalt height that was buried when the first of them was elected. Nobody knew any of them before.
    pub elected_at: BasaltHeight,
    /// Those that the baton goes past, oldest first. Usually there is none.
    pub skipped: Vec<Skipped>,
}

/// The address of a set that was elected, and that the baton goes past.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshDeserialize)]
pub struct Skipped {
    pub address: Address,
    /// Whether the signers knew of no seal that seated it. The devices may have kept one back, so the address is the vault's all the same.
    pub has_lapsed: bool,
}

impl Skipped {
    pub const BYTES: usize = 32 + 1;
}

impl Commitment {
    pub fn output(&self) -> TxOut {
        let mut data = match self.rules {
            None => Vec::new(),
            Some(Rules::SECOND) => SECOND_RULES_PREFIX.to_vec(),
            Some(later) => [&LATER_RULES_PREFIX[..], &later.version().to_le_bytes()].concat(),
        };
        match self.daily_fee_limit {
            Some(limit) => data.extend(TAG_WITH_LIMIT.into_iter().chain(limit.0.to_le_bytes())),
            None => data.extend(TAG),
        }
        data.extend(self.paid.0.to_le_bytes());
        data.extend(self.relies_on.height.0.to_le_bytes());
        data.extend(self.relies_on.hash.0);
        data.extend(self.fees.0.to_le_bytes());
        // Four bytes reach 4 million sat/vB and 42 BTC, and every payout saves eight.
        for price in [self.prices.rate.sat_per_kvb(), self.prices.deposit_fee.0] {
            data.extend(u32::try_from(price).unwrap_or(u32::MAX).to_le_bytes());
        }
        if let Some(Handover { to, elected_at, skipped }) = &self.handover {
            data.extend(to.0.to_le_bytes());
            data.extend(elected_at.0.to_le_bytes());
            data.extend(skipped.iter().flat_map(|it| it.address.0.into_iter().chain([it.has_lapsed.into()])));
        }
        // Only 4 GB or more cannot be pushed.
        let data = PushBytesBuf::try_from(data).unwrap_or_default();
        TxOut { value: Amount::ZERO, script_pubkey: ScriptBuf::new_op_return(data) }
    }

    /// The commitment that `tx` has in a payout's place for it.
    pub fn of(tx: &BasaltTx) -> Option<Self> {
        Self::among(&tx.outputs)
    }

    /// The same, given only its outputs.
    pub fn among(outputs: &[TxOut]) -> Option<Self> {
        let mut script = outputs.get(1)?.script_pubkey.instructions();
        let (Some(Ok(Instruction::Op(OP_RETURN))), Some(Ok(Instruction::PushBytes(data))), None) =
            (script.next(), script.next(), script.next())
        else {
            return None;
        };
        let (rules, data) = match data.as_bytes().split_first_chunk()? {
            (&SECOND_RULES_PREFIX, rest) => (Some(Rules::SECOND), rest),
            (&LATER_RULES_PREFIX, mut rest) => (Some(Rules::deserialize(&mut rest).ok()?), rest),
            _ => (None, data.as_bytes()),
        };
        let (&tag, mut data) = data.split_first_chunk()?;
        let daily_fee_limit = match tag {
            TAG => None,
            TAG_WITH_LIMIT => Some(Sats::deserialize(&mut data).ok()?),
            _ => return None,
        };
        let (paid, relies_on, fees) = BorshDeserialize::deserialize(&mut data).ok()?;
        let [rate, deposit_fee] = <[u32; 2]>::deserialize(&mut data).ok()?.map(u64::from);
        let prices = Prices { rate: FeeRate::from_sat_per_kvb(rate), deposit_fee: Sats(deposit_fee) };
        let handover = if data.is_empty() { None } else { Some(Handover::read(data)?) };
        Some(Self { paid, relies_on, fees, prices, handover, daily_fee_limit, rules })
    }
}

impl BasaltTx {
    /// Whether it has the lock time and the commitment of an emergency payout. Anyone can make such a transaction, but no wallet does.
    pub fn may_settle(&self) -> bool {
        self.time_locked && Commitment::of(self).is_some()
    }
}

impl Handover {
    fn read(mut data: &[u8]) -> Option<Self> {
        let (to, elected_at) = BorshDeserialize::deserialize(&mut data).ok()?;
        let skipped =
            data.chunks(Skipped::BYTES).map(|it| borsh::from_slice(it).ok()).collect::<Option<_>>()?;
        Some(Self { to, elected_at, skipped })
    }
}
