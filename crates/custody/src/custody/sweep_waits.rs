//! Which deposits have waited too long for a sweep. Any node can tell, since it needs only Basalt's blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::{BlockHash, OutPoint};
use books::basalt::PATIENT_TARGET;
use books::coins::{Address, Claim};
use books::ledger::Books;
use policy::tx::fee_outputs::Planner;
use primitives::BasaltHeight;

use super::Custody;

/// The deposits at old addresses that are worth a sweep, and have waited for longer than a sweep's fee aims at.
#[derive(Debug, Default)]
pub struct LateSweeps {
    /// Basalt's tip when they were found. Every status asks for them, and that takes a pass over all claims.
    at: Option<BlockHash>,
    /// Where each lies, by the output that brought it to the vault.
    pub deposits: BTreeMap<OutPoint, Address>,
    /// Those addresses whose signers should still be running. Anyone could keep an alert firing for ever by paying another.
    pub addresses: BTreeSet<Address>,
}

impl Custody {
    /// See [`LateSweeps`].
    pub fn late_sweeps(&self) -> Arc<LateSweeps> {
        let Some(books) = self.follower.books() else { return Arc::default() };
        let mut known = self.late_sweeps.borrow_mut();
        if known.at != Some(books.block()) {
            *known = Arc::new(self.find_late_sweeps(books));
        }
        known.clone()
    }

    fn find_late_sweeps(&self, books: &Books) -> LateSweeps {
        let least = Planner::as_posted(&self.genesis, books).by_script(1);
        let mut late = LateSweeps { at: Some(books.block()), ..LateSweeps::default() };
        for coin in books.claimed_coins().filter(|coin| coin.amount >= least) {
            let is_late = |height| books.spendable_for(&coin.outpoint, height) > u32::from(PATIENT_TARGET);
            for claim in coin.claims.iter().filter(|it| self.arrival_of(books, it).is_some_and(is_late)) {
                late.deposits.insert(claim.deposit, coin.address);
                late.addresses.insert(coin.address);
            }
        }
        late.addresses.retain(|&address| books.forwards(address));
        late
    }

    fn arrival_of(&self, books: &Books, claim: &Claim) -> Option<BasaltHeight> {
        // Only a claim of the first rules does not say.
        if claim.arrived_at.is_some() {
            return claim.arrived_at;
        }
        let records = &self.tracker.records;
        let deposit = records.shares().of(claim.account, claim.deposit).next()?;
        let mut blocks = records.arrivals(deposit, claim.account).into_iter().map(|it| it.mined);
        blocks.find(|&it| records.is_on_best_chain(books, it)).map(|it| it.height)
    }
}
