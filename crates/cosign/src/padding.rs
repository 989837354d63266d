//! Catches a coordinator that pads a payout's witness until Basalt will not mine it.
//!
//! A spend by the script is priced for a smallest quorum, but whoever gathers the signatures can put in all of them. The
//! fee is signed and the witness is not, so the fee rate falls. A signer cannot prevent that, but it knows who asked for
//! its signature, and signs no more payouts by the script for them. Spends by aggregated keys cannot be padded.
//!
//! Bound: each hostile device makes one payout stuck in [`BAN_BLOCKS`], unless signers restart or its ban is suspended.

use std::collections::BTreeMap;

use bitcoin::Txid;
use vault::{BasaltHeight, Key, VBytes, Way};

use crate::message::Terms;
use crate::refusal::{Refusal, require};
use crate::spend::Spend;
use crate::view::View;

/// Two weeks.
const BAN_BLOCKS: u32 = 2_016;
/// How many payouts that could still be mined are remembered for each coordinator. An honest one asks for about 60 a block.
const MOST_REMEMBERED: usize = 4_096;

#[derive(Default)]
pub(crate) struct Padding {
    signed: BTreeMap<Key, BTreeMap<Txid, Signed>>,
    banned_until: BTreeMap<Key, BasaltHeight>,
    /// The number of the mined baton at the last look.
    baton: u64,
}

struct Signed {
    priced_for: VBytes,
    /// It spends this baton or an earlier one.
    baton: u64,
}

impl Padding {
    /// Refuses a payout by the script if `coordinator` is banned, and otherwise remembers that it was given a signature.
    ///
    /// A hostile device can get an honest one banned along with itself, by asking for the same payout. So that this can never
    /// stop payments, a ban does not hold while nobody else is making them.
    pub(crate) fn judge(
        &mut self,
        view: &View,
        coordinator: Key,
        terms: &Terms,
        spend: &Spend,
    ) -> Result<(), Refusal> {
        if !matches!((terms, spend.way), (Terms::Payout(_), Way::Script { .. })) {
            return Ok(());
        }
        let signed = self.signed.entry(coordinator).or_default();
        let has_room = signed.len() < MOST_REMEMBERED;
        let is_banned = self.banned_until.get(&coordinator).is_some_and(|&until| view.books.height() < until);
        let is_needed = view.missed.blocks > 0 || view.missed.found_no_payout;
        require((has_room && !is_banned) || is_needed, Refusal::PaddedBefore)?;
        if has_room {
            let new = Signed { priced_for: spend.size, baton: view.newest_baton().number };
            let known = signed.entry(spend.txid).or_insert(new);
            known.priced_for = known.priced_for.min(spend.size);
        }
        Ok(())
    }

    /// Bans those who asked for a pending payout that is stuck and larger than they said.
    pub(crate) fn look(&mut self, view: &View) {
        let mined = view.books.baton().number;
        if std::mem::replace(&mut self.baton, mined) != mined {
            self.signed.values_mut().for_each(|signed| signed.retain(|_, it| it.baton >= mined));
        }
        let underpaid = view.pending.iter().filter(|(it, _)| it.own.rate() < view.survey.urgent_rate);
        for (payout, _) in underpaid {
            for (&coordinator, signed) in &mut self.signed {
                if signed.get(&payout.tx.txid).is_some_and(|it| it.priced_for < payout.own.size) {
                    tracing::warn!(%coordinator, txid = %payout.tx.txid, "a payout that it asked for was padded");
                    signed.remove(&payout.tx.txid);
                    let until = BasaltHeight(view.books.height().0.saturating_add(BAN_BLOCKS));
                    self.banned_until.insert(coordinator, until);
                }
            }
        }
    }
}
