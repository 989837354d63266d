//! Compares Larkspur, once it is replayed, with the vault's history on Basalt.

use books::baton::Baton;
use books::coins::Address;
use books::rescan::Rescan;
use borsh::{BorshDeserialize, BorshSerialize};
use chain::Lookup::{Absent, Found, NotKept};
use chain::{Amendment, Chain, Credit, Peg, Rules};
use primitives::{BasaltHeight, BlockId, Epoch, Height, Sats, Seq};
use rayon::prelude::*;
use serde::Serialize;
use store::{SharedStore, Table};
use vault::{SignerSet, Vault};

use crate::addresses::Addresses;
use crate::snapshots::Commitments;
use crate::vault_history::{Payout, Summary};
use crate::{DepositPayments, Finding, VaultHistory, vaults};

/// What the blocks show that is judged at the end. Only a deep reorg of Basalt explains the first three.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Remarks {
    pub(crate) other_prices: Vec<Height>,
    pub(crate) undone_credits: usize,
    /// The first block with a credit that Basalt does not show, until a rewind has undone all such credits.
    pub(crate) unbacked: Option<BlockId>,
    pub(crate) snapshots: Commitments,
}

/// It counts only payouts that are buried and rely on final blocks, so that no later audit needs to look at them.
const CHECKED: Table<(), Checked> = Table::state("audit/checked");

/// Larkspur, as far as it was [replayed](crate::Replay).
pub struct Replayed {
    pub(crate) chain: Chain,
    pub(crate) store: SharedStore,
    /// The pruned vault of each set that was elected up to the one in office, seated or not.
    pub(crate) vaults: Vec<Vault>,
    pub(crate) remarks: Remarks,
    /// The newest sealed block that the node has shown to this audit.
    pub(crate) shown: Option<BlockId>,
}

/// How many payouts are in order, and what they have posted.
#[derive(BorshSerialize, BorshDeserialize)]
struct Checked {
    payouts: u64,
    limit: Sats,
    rules: Rules,
}

/// The figures of an audit that passed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Report {
    /// The last Larkspur block that was replayed.
    pub larkspur: BlockId,
    /// The Basalt height at which the books were closed.
    pub basalt: BasaltHeight,
    /// The deposits that have earned a credit.
    pub deposits: u64,
    /// The payments that forwards brought in from deposit addresses. An account's payments in one forward earn one credit.
    pub forwarded: usize,
    /// The payouts that paid somebody.
    pub payouts: usize,
    /// The withdrawals that were paid, each once, exactly, and in order.
    pub paid: Seq,
    /// The withdrawals that are recorded and not yet paid.
    pub waiting: u64,
    /// What the vault holds.
    pub holdings: Sats,
    /// What Larkspur owes.
    pub owed: Sats,
    /// The difference, less what is stuck.
    pub reserve: Sats,
    /// The undone deposits that lie at an old address whose signers do not sweep them.
    pub stuck: Sats,
    /// The snapshots that blocks commit to and that hold the true state. Those of Basalt blocks that a reorg has undone do not count.
    pub snapshots: u64,
    /// The blocks at which those others stand. If Basalt has had no reorg of six blocks or more, both layers have signed a false one.
    pub unjudged_snapshots: Vec<BlockId>,
    /// The elections that were void, and so seated none of their winners.
    pub void_elections: Vec<Epoch>,
    /// The elections that have closed since that of the set in office, if the first of them should long have been seated.
    pub unseated_elections: Vec<Epoch>,
    /// The amendments that are in force, oldest first.
    pub amendments: Vec<Amendment>,
    /// The blocks that brought in another price than Basalt shows at their height. Each must be explained by a reorg of
    /// Basalt, six or more blocks deep, that came after the block was sealed. Its chain keeps no trace of that.
    pub other_prices: Vec<Height>,
    /// The credits that Larkspur has undone. Only such a reorg explains them either.
    pub undone_credits: usize,
    /// What those gave to accounts, and no deposit has made good. It is part of `owed`.
    pub loss: Sats,
}

impl Replayed {
    /// The vaults of the committees that were elected up to the one in office, oldest first. A handover names each. It derives them
    /// again, with all their leaves.
    pub fn whole_vaults(&self) -> Vec<Vault> {
        self.vaults.par_iter().map(|it| Vault::new(it.signers().clone())).collect()
    }

    /// Those of them that took office, pruned.
    pub fn offices(&self) -> impl Iterator<Item = &Vault> {
        self.vaults.iter().filter(|vault| self.chain.office_of(vault.epoch()).is_some())
    }

    fn vault_of(&self, set: &SignerSet) -> Vault {
        vaults::kept_or_derived(&*self.store, set)
    }

    /// The payments to the deposit addresses that the blocks name, to be followed through the blocks of `basalt`. It derives the
    /// addresses that are new, and tells `progress` how many are done.
    pub fn deposit_payments<'a>(
        &self,
        basalt: &'a VaultHistory,
        progress: impl Fn(u64),
    ) -> DepositPayments<'a> {
        let newest = self.vaults.last().map(Vault::epoch);
        let incoming = self.unseated().filter(|it| Some(it.epoch()) > newest).map(|it| self.vault_of(it));
        let (store, genesis) = (self.store.clone(), self.chain.genesis());
        let addresses = Addresses::derive(store, genesis, &self.vaults, &Vec::from_iter(incoming), progress);
        DepositPayments::open(self.store.clone(), addresses, basalt)
    }

    /// Says which blocks must be read again before [`reconcile`](Self::reconcile). A deep reorg can undo a handover and leave the
    /// deposits that followed it, which repay advances although the books do not show them.
    pub fn rescan_for(&self, basalt: &VaultHistory) -> Rescan {
        basalt.rescan_ahead(self.offices().take_while(|_| self.chain.advances().next().is_some()))
    }

    /// Compares `basalt` with the chain, once its rescan wants nothing more. It must have been read before the seals were, or it may
    /// show a handover that they do not.
    pub fn reconcile(&self, basalt: &VaultHistory, rescan: &Rescan) -> Result<Report, Finding> {
        // What is certain comes first, as far as it does not rest on what is not.
        self.check_payouts(basalt)?;
        self.check_addresses(basalt)?;
        self.check_order(basalt)?;
        let snapshot = self.remarks.snapshots.finding();
        snapshot.clone().filter(Finding::is_conclusive).map_or(Ok(()), Err)?;
        if let Some(block) = self.remarks.unbacked {
            return Err(Finding::Unbacked(block));
        }
        let balance = basalt.books.balance_at(&self.vaults, self.chain.advanced());
        let claimed = self.claims(basalt);
        if claimed != balance.owed {
            return Err(Finding::Unbalanced { basalt: balance.owed, larkspur: claimed });
        }
        // The part of the advances that deposits in the vault will repay is owed once, not twice.
        let loss = basalt.books.loss(&self.chain, self.on_the_way(basalt), rescan, |_| true);
        let balance = basalt.books.balance_at(&self.vaults, loss);
        if balance.shortfall > Sats::ZERO {
            let unseated = self.may_repay_advances(basalt).filter(|_| balance.shortfall <= loss);
            let unless = |epoch| Finding::ShortUnlessSeated(balance.shortfall, epoch);
            return Err(unseated.map_or(Finding::Shortfall(balance.shortfall), unless));
        }
        basalt.theft().map_or(Ok(()), Err)?;
        snapshot.map_or(Ok(()), Err)?;
        basalt.over_budget().map_or(Ok(()), Err)?;
        self.check_seats(basalt)?;
        let paid = basalt.books.baton().paid;
        let stuck = self.loss_with_stuck(basalt, rescan).saturating_sub(loss);
        Ok(Report {
            larkspur: self.chain.tip(),
            basalt: basalt.height(),
            deposits: basalt.books.credits(),
            forwarded: basalt.summary.forwarded,
            payouts: basalt.summary.payouts,
            paid,
            waiting: self.chain.tip_header().withdrawals.since(paid),
            holdings: balance.held,
            owed: balance.owed + balance.uncredited,
            reserve: balance.reserve.saturating_sub(stuck),
            stuck,
            snapshots: self.remarks.snapshots.confirmed,
            unjudged_snapshots: self.remarks.snapshots.unjudged.clone(),
            void_elections: self.chain.turnouts().filter(|it| it.is_void()).map(|it| it.epoch).collect(),
            unseated_elections: self
                .chain
                .turnouts()
                .map(|it| it.epoch)
                .filter(|&it| self.chain.long_unseated().is_some_and(|first| it >= first))
                .collect(),
            amendments: self
                .chain
                .amendments()
                .filter(|it| it.in_force_at.is_some())
                .map(|it| it.amendment)
                .collect(),
            other_prices: self.remarks.other_prices.clone(),
            undone_credits: self.remarks.undone_credits,
            loss,
        })
    }

    /// The loss if stuck deposits repay nothing. Neither chain shows when a halt ended, so signers may look silent who have only just
    /// been allowed to sign. No finding may rest on this.
    fn loss_with_stuck(&self, basalt: &VaultHistory, rescan: &Rescan) -> Sats {
        let will_sweep = |it| !custody::is_stuck(self.chain.genesis(), &basalt.books, it, BasaltHeight::ZERO);
        basalt.books.loss(&self.chain, self.on_the_way(basalt), rescan, will_sweep)
    }

    /// Each baton counts on from its parent, so the payouts cover the queue with no gap and no overlap.
    fn check_payouts(&self, basalt: &VaultHistory) -> Result<(), Finding> {
        let mut checked = CHECKED.get(&*self.store, &()).unwrap_or(Checked {
            payouts: 0,
            limit: self.chain.genesis().params.daily_fee_limit,
            rules: self.chain.rules_at(Height::ZERO),
        });
        basalt.rest_on(basalt.buried_height());
        let mut is_settled = true;
        for payout in basalt.payouts_from(checked.payouts) {
            checked = Checked {
                payouts: checked.payouts + 1,
                limit: payout.limit.unwrap_or(checked.limit),
                rules: payout.rules.map_or(checked.rules, |it| checked.rules.or_newer(it)),
            };
            self.check_baton(&payout.baton, &checked)?;
            self.check_payments(&payout)?;
            is_settled &= payout.height <= basalt.buried_height()
                && payout.baton.relies_on.height <= self.chain.sealed().height;
            if is_settled {
                CHECKED.put(&*self.store, &(), &checked);
                crate::relieve(&*self.store);
            }
        }
        Ok(())
    }

    fn check_baton(&self, baton: &Baton, posted: &Checked) -> Result<(), Finding> {
        let (txid, relies_on) = (baton.outpoint.txid, baton.relies_on);
        let sealed = self.chain.last_seal().map_or(Height::ZERO, |seal| seal.block().height);
        match self.chain.recorded_at(relies_on) {
            Found(recorded) if recorded >= baton.paid => {}
            NotKept => return Err(Finding::BlockMissing(txid, relies_on)),
            Absent if relies_on.height > sealed => return Err(Finding::BlockMissing(txid, relies_on)),
            Found(_) | Absent => return Err(Finding::Unfounded(txid, relies_on)),
        }
        match self.chain.fees_earned(relies_on, baton.paid) {
            Found(fees) if fees == baton.fees => {}
            Found(_) => return Err(Finding::WrongFees(txid)),
            Absent | NotKept => return Err(Finding::BlockMissing(txid, relies_on)),
        }
        // The books hold each payout to the last limit that was posted. They keep only its halves.
        if posted.limit.0 / 2 != self.chain.params_at(relies_on.height).daily_fee_limit.0 / 2 {
            return Err(Finding::WrongLimit(txid));
        }
        if posted.rules != self.chain.rules_at(relies_on.height) {
            return Err(Finding::WrongRules(txid));
        }
        Ok(())
    }

    fn check_payments(&self, payout: &Payout) -> Result<(), Finding> {
        let mut recorded = self.chain.withdrawals(payout.first, payout.payments.len()).into_iter();
        for (index, payment) in (0..).zip(&payout.payments) {
            let asked = recorded.next().map(|withdrawal| (withdrawal.script, withdrawal.amount));
            if asked != Some((payment.script_pubkey.clone(), payment.value.into())) {
                return Err(Finding::WrongPayment(payout.baton.outpoint.txid, payout.first.plus(index)));
            }
        }
        Ok(())
    }

    /// A skipped address counts too, since sweeps and fee outputs may pay any address that a handover has named. It needs a seating,
    /// unless it was named as lapsed.
    fn check_addresses(&self, basalt: &VaultHistory) -> Result<(), Finding> {
        let Summary { moves, named, .. } = &basalt.summary;
        let is_founded = |address| {
            self.office_at(address).is_some()
                || (basalt.books.has_lapsed(address)
                    && self.vaults.iter().any(|it| Address::from(it) == address))
        };
        let mut named = moves.iter().take(1).chain(named);
        let Some(&(height, address)) = named.find(|&&(_, it)| !is_founded(it)) else { return Ok(()) };
        // An honest handover relies on a block after its set's election. So the node can hide that set's seal, but not the election.
        let unseated = self.unseated().find(|&it| Address::from(&self.vault_of(it)) == address);
        Err(unseated.map_or(Finding::Usurped(height), |it| Finding::SealMissing(it.epoch())))
    }

    /// The sets that the blocks elect, and of which the node shows no seating.
    fn unseated(&self) -> impl Iterator<Item = &SignerSet> {
        let params = &self.chain.genesis().params;
        let epochs = (1..=params.epoch_closed_by(self.chain.tip().height).0).map(Epoch);
        epochs.filter(|&epoch| self.chain.office_of(epoch).is_none()).filter_map(|epoch| {
            self.chain
                .election_by(self.chain.tip(), params.closing_height(epoch))
                .filter(|set| set.epoch() == epoch)
        })
    }

    /// One of those at whose address a deposit may wait. It would count against the loss if the node showed that seating.
    fn may_repay_advances(&self, basalt: &VaultHistory) -> Option<Epoch> {
        let holder = basalt.buried().and_then(|buried| basalt.holder(buried));
        self.unseated().map(SignerSet::epoch).find(|&epoch| {
            let vault = self.vaults.iter().find(|vault| vault.epoch() == epoch);
            Some(epoch) > holder || basalt.books.balance_at(vault, Sats::ZERO).uncredited > Sats::ZERO
        })
    }

    /// Handovers name every elected set in turn, and never go back. A deposit to one that is left out would be lost.
    fn check_order(&self, basalt: &VaultHistory) -> Result<(), Finding> {
        let Summary { moves, named, .. } = &basalt.summary;
        let elected = || self.vaults.iter().map(Address::from);
        let misplaced = std::iter::zip(named, elected().skip(1)).find(|((_, it), due)| it != due);
        let place = |address| elected().position(|it| it == address);
        let back = std::iter::zip(moves, moves.iter().skip(1)).find(|(from, to)| place(to.1) < place(from.1));
        let height = misplaced.map(|(named, _)| named.0).or(back.map(|(_, to)| to.0));
        height.map_or(Ok(()), |height| Err(Finding::WrongHandover(height)))
    }

    fn check_seats(&self, basalt: &VaultHistory) -> Result<(), Finding> {
        let mut devices = self.chain.genesis().federation.devices();
        for &(height, address) in &basalt.summary.moves {
            let next = self.office_at(address).ok_or(Finding::Usurped(height))?.signers().devices();
            if std::iter::zip(std::mem::replace(&mut devices, next), next).filter(|(a, b)| a != b).count() > 1
            {
                return Err(Finding::SeatsChangedAtOnce(height));
            }
        }
        Ok(())
    }

    fn office_at(&self, address: Address) -> Option<&Vault> {
        let mut there = self.vaults.iter().filter(|vault| Address::from(*vault) == address);
        there.find(|vault| self.chain.office_of(vault.epoch()).is_some())
    }

    /// The debt by Larkspur's own accounts and queue, as of the deposits and payments that `basalt` shows.
    fn claims(&self, basalt: &VaultHistory) -> Sats {
        let balances = self.chain.total_balance();
        let paid = basalt.books.baton().paid;
        // Basalt's books count a fee as owed until a payout shows that it was earned.
        let earned = basalt.books.baton().fees;
        let unpaid = self.chain.withdrawals(paid, usize::MAX);
        let queued = unpaid.iter().map(|withdrawal| withdrawal.amount).sum::<Sats>()
            + self.chain.tip_header().fees.saturating_sub(earned);

        let on_the_way: Sats = self.on_the_way(basalt).map(|credit| credit.amount).sum();
        (balances + queued + on_the_way).saturating_sub(self.credited_since(basalt))
    }

    /// The credits that Larkspur has yet to record.
    fn on_the_way(&self, basalt: &VaultHistory) -> impl Iterator<Item = Credit> {
        basalt.credits_from(self.chain.last_credit().map_or(0, |credit| credit.number.saturating_add(1)))
    }

    /// What Larkspur has credited from Basalt blocks that came after the end of the vault history.
    fn credited_since(&self, basalt: &VaultHistory) -> Sats {
        let newest_first = self.chain.blocks_down_from(self.chain.tip().height);
        let recent = newest_first.take_while(|block| block.header.basalt_height > basalt.height());
        let credits = recent.flat_map(|block| block.body.credits);
        credits.filter(|credit| credit.basalt_height > basalt.height()).map(|credit| credit.amount).sum()
    }
}
