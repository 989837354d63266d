//! What the mined payouts' marks say about money, read as docs/formats.md describes them.

use bitcoin::Transaction;
use chain::Params;
use vault::{BasaltHeight, Sats};

use super::{Audit, Coin, Evidence, Trail};

/// The part of a mark that the judge does not work out from Basalt by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshDeserialize)]
pub struct Mark {
    paid: u64,
    relies_on: (u64, [u8; 32]),
    /// The users' fees that are no longer owed.
    pub fees: Sats,
    price: u32,
    deposit_fee: u32,
}

impl Mark {
    pub(super) fn of(payout: &Transaction) -> Option<Self> {
        let push = payout.output.get(1)?.script_pubkey.instructions().nth(1)?.ok()?;
        borsh::BorshDeserialize::deserialize(&mut push.push_bytes()?.as_bytes().strip_prefix(b"LKB")?).ok()
    }
}

impl Trail {
    /// The users' fees that the newest baton at `height` counts as earned.
    pub fn fees_earned(&self, height: BasaltHeight) -> Sats {
        self.mark_below(height.plus(1)).map_or(Sats::ZERO, |mark| mark.fees)
    }

    /// What a deposit pays: the fee in the newest mark below its block, or below the handover that names its address.
    pub(super) fn deposit_fee(&self, coin: &Coin, params: &Params) -> Sats {
        let named = || self.spends.iter().find(|spend| spend.baton_to >= Some(coin.epoch));
        let height = match coin.epoch > coin.baton_then {
            true => named().map_or(BasaltHeight(u32::MAX), |handover| handover.height),
            false => coin.made,
        };
        self.mark_below(height).map_or(params.opening_deposit_fee, |mark| Sats(mark.deposit_fee.into()))
    }

    fn mark_below(&self, height: BasaltHeight) -> Option<Mark> {
        let below = self.spends.partition_point(|spend| spend.height < height);
        self.spends.iter().take(below).rev().find_map(|spend| spend.mark)
    }
}

/// The payouts whose marks misstate the users' fees. A payout has earned those of every block, up to the one that it
/// relies on, whose withdrawals are all paid, and those of the paid withdrawals of the next block.
pub(super) fn miscounts(audit: &Audit, evidence: &Evidence) -> Vec<String> {
    let due = |mark: Mark| {
        let blocks = evidence.larkspur.get(..usize::try_from(mark.relies_on.0).ok()?)?;
        let whole =
            blocks.iter().take(blocks.partition_point(|block| block.withdrawals <= mark.paid)).next_back();
        let (first, fees) = whole.map_or((0, Sats::ZERO), |block| (block.withdrawals, block.fees));
        let rest = (first..mark.paid).map(|seq| audit.queued(seq as usize)?.fee);
        Some(fees + rest.sum::<Option<Sats>>()?)
    };
    let wrong = audit.trail.spends.iter().filter_map(|spend| {
        let (stated, due) = (spend.mark?.fees, due(spend.mark?)?);
        (stated != due).then(|| format!("payout {} counts {stated} of fees as earned, not {due}", spend.txid))
    });
    wrong.collect()
}
