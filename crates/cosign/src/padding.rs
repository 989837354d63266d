//! Catches a coordinator that pads the witness of a payout or a sweep until Basalt will not mine it.
//!
//! A spend by the script is priced for a smallest quorum, but whoever gathers the signatures can put in all of them. The
//! fee is signed and the witness is not, so the fee rate falls. A signer cannot prevent that, but it knows who asked for
//! its signature, and signs nothing more by the script for them. Spends by aggregated keys cannot be padded.
//!
//! Bound: each hostile device makes one payout or one round of sweeps stuck in [`BAN_BLOCKS`], unless signers restart or its
//! ban is suspended.

use std::collections::BTreeMap;

use bitcoin::{BlockHash, OutPoint, Txid};
use vault::{BasaltHeight, Key, VBytes, Way};

use crate::message::Terms;
use crate::refusal::{Refusal, require};
use crate::spend::Spend;
use crate::view::View;

/// Two weeks.
const BAN_BLOCKS: u32 = 2_016;
/// How many transactions that could still be mined are remembered for each coordinator. An honest one asks for about 60 a block.
const MOST_REMEMBERED: usize = 4_096;

#[derive(Default)]
pub(crate) struct Padding {
    signed: BTreeMap<Key, BTreeMap<Txid, Signed>>,
    banned_until: BTreeMap<Key, BasaltHeight>,
    /// The Basalt block of the last look.
    block: Option<BlockHash>,
}

struct Signed {
    priced_for: VBytes,
    spends: Spends,
}

/// Once this is spent, the transaction can no longer be mined.
enum Spends {
    /// The baton of this number, or an earlier one.
    Baton(u64),
    Coin(OutPoint),
}

impl Spends {
    fn is_unspent(&self, view: &View) -> bool {
        match self {
            Self::Baton(number) => *number >= view.books.baton().number,
            Self::Coin(coin) => view.books.coin(coin).is_some(),
        }
    }
}

impl Padding {
    /// Refuses a spend by the script if `coordinator` is banned, and otherwise remembers that it was given a signature.
    ///
    /// A hostile device can get an honest one banned along with itself, by asking for the same spend. So that this can never
    /// stop payments, a ban does not hold while nobody else is making them.
    pub(crate) fn judge(
        &mut self,
        view: &View,
        coordinator: Key,
        terms: &Terms,
        spend: &Spend,
    ) -> Result<(), Refusal> {
        if !matches!(spend.way, Way::Script { .. }) {
            return Ok(());
        }
        let signed = self.signed.entry(coordinator).or_default();
        let has_room = signed.len() < MOST_REMEMBERED;
        let is_banned = self.banned_until.get(&coordinator).is_some_and(|&until| view.books.height() < until);
        let is_needed = view.missed.blocks > 0 || view.missed.found_no_payout;
        require((has_room && !is_banned) || is_needed, Refusal::PaddedBefore)?;
        if has_room {
            let spends = match (terms, spend.coins().next()) {
                (Terms::Sweep(_), Some((coin, _))) => Spends::Coin(coin),
                _ => Spends::Baton(view.newest_baton().number),
            };
            let new = Signed { priced_for: spend.size, spends };
            let known = signed.entry(spend.txid).or_insert(new);
            known.priced_for = known.priced_for.min(spend.size);
        }
        Ok(())
    }

    /// Bans those who asked for a pending transaction that is stuck and larger than they said.
    pub(crate) fn look(&mut self, view: &View) {
        if self.block.replace(view.books.block()) != Some(view.books.block()) {
            self.signed.values_mut().for_each(|signed| signed.retain(|_, it| it.spends.is_unspent(view)));
        }
        let payouts = view.pending.iter().map(|(it, _)| (it.tx.txid, it.own, view.survey.urgent_rate));
        let sweeps = view.survey.sweeps.iter().map(|it| (it.txid, it.own, view.survey.patient_rate));
        for (txid, own, _) in payouts.chain(sweeps).filter(|(_, own, market)| own.rate() < *market) {
            for (&coordinator, signed) in &mut self.signed {
                if signed.get(&txid).is_some_and(|it| it.priced_for < own.size) {
                    tracing::warn!(%coordinator, %txid, "a transaction that it asked for was padded");
                    signed.remove(&txid);
                    let until = BasaltHeight(view.books.height().0.saturating_add(BAN_BLOCKS));
                    self.banned_until.insert(coordinator, until);
                }
            }
        }
    }
}
