//! Following Basalt through a reorg that undoes credits.
//!
//! An unsealed block with such a credit is parked, like any other that disagrees with Basalt. A sealed one is final, so the next
//! blocks [rewind](Rewind) the log past it. Producers do that by themselves. It takes operators to seal it.

use bitcoin::{OutPoint, Txid};
use primitives::{BlockId, Height, Key, Sats};

use super::Chain;
use crate::state::{UndoneCredit, advances};
use crate::types::{Credit, MAX_UNDONE_CREDITS, Peg, Rewind};

impl Chain {
    /// Whether Basalt has undone the newest credit at the sealed block, at an endorsed one or at the tip.
    pub(super) fn has_undone_credit(&self, peg: &dyn Peg) -> bool {
        let newest = [self.last_sealed_credit(), self.last_firm_credit(), self.last_credit()];
        newest.into_iter().flatten().any(|credit| peg.has_undone(credit))
    }

    /// The accounts that have an advance at the tip, with its amount.
    pub fn advances(&self) -> impl Iterator<Item = (Key, Sats)> {
        self.tip_state.advances.iter().map(|(&key, &advance)| (key, advance))
    }

    /// One account's advance at the tip.
    pub fn advance(&self, key: Key) -> Sats {
        self.tip_state.advance(&key)
    }

    /// The same at the sealed block.
    pub fn sealed_advance(&self, key: Key) -> Sats {
        self.sealed_state.advance(&key)
    }

    /// The sum of the advances, which is what Larkspur owes beyond the deposits that Basalt shows.
    pub fn advanced(&self) -> Sats {
        self.tip_state.advances.values().sum()
    }

    /// The first credit for `account`'s part of the output `origin` that a sealed rewind has undone. See [`Credit::origin`].
    pub fn undone_credit(&self, origin: OutPoint, account: Key) -> Option<UndoneCredit> {
        advances::undone_credit(&*self.store, origin, account)
    }

    /// The same for every output of a transaction, and every account.
    pub fn undone_credits_of(&self, txid: Txid) -> impl Iterator<Item = UndoneCredit> {
        advances::undone_credits_of(&*self.store, txid)
    }

    /// Whether an earlier block has credited the same payment as `credit`, which the sealed block at `height` holds.
    ///
    /// A branch of Basalt spends a payment once. So the log names it again only after a rewind has undone its first credit, whichever
    /// forward spends it then. A customer would be paid twice for a repeat.
    pub fn is_repeat(&self, credit: &Credit, height: Height) -> bool {
        self.undone_credit(credit.origin(), credit.account).is_some_and(|it| it.undone_at <= height)
    }

    /// The same for every deposit and account.
    pub fn all_undone_credits(&self) -> impl Iterator<Item = Credit> {
        advances::all_undone_credits(&*self.store).into_iter().map(|it| it.credit)
    }

    /// Whether there is any such credit.
    pub fn has_undone_any_credit(&self) -> bool {
        advances::has_undone_any(&*self.store)
    }

    /// The part of a sealed credit that has repaid an advance, and so added nothing to a balance.
    pub fn repaid_by(&self, credit: &Credit) -> Sats {
        advances::repaid_by(&*self.store, credit)
    }

    /// The same for a credit that names its payment, as the sealed block at `height` recorded it. No later block changes that.
    pub fn repaid_in(&self, credit: &Credit, height: Height) -> Sats {
        advances::repaid_in(&*self.store, credit, height)
    }

    /// A node accepts a rewind only while a sealed or [endorsed](Self::endorse) credit is undone. It has then raised its alarm, so it attests no such block,
    /// and votes for none, until its operator says so.
    pub(super) fn vouches_for_rewind(&self, rewind: &Rewind, parent: BlockId, peg: &dyn Peg) -> bool {
        self.firm_credit_at(parent).is_some_and(|credit| peg.has_undone(credit))
            && rewind.undone.iter().all(|credit| peg.has_undone(credit))
    }

    /// What the next block should undo, if anything.
    pub(super) fn next_rewind(&self, peg: &dyn Peg) -> Option<Rewind> {
        let newest = self.tip_state.last_credit.clone().filter(|credit| peg.has_undone(credit))?;
        let blocks = self.blocks_down_from(self.tip().height);
        let mut recorded = blocks.flat_map(|block| block.body.credits.into_iter().rev());
        let mut rewind = Rewind { undone: Vec::new(), kept: Some(newest) };
        while rewind.undone.len() < MAX_UNDONE_CREDITS
            && let Some(credit) = rewind.kept.take_if(|credit| peg.has_undone(credit))
        {
            // Basalt is asked first, because the last credit that stands may lie months back.
            rewind.kept = credit.number.checked_sub(1).and_then(|number| {
                let mut candidates = peg.credit(number).into_iter().chain(&mut recorded);
                candidates.find(|candidate| candidate.digest() == credit.previous)
            });
            rewind.undone.push(credit);
        }
        self.vouches_for_rewind(&rewind, self.tip(), peg).then_some(rewind)
    }
}
