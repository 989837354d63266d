//! Reading the stale Basalt blocks of undone credits, for a node that never saw them on the best chain.
//!
//! A credit names a forward, and only the forward names the payments that were saved with it. After a deep reorg it is on neither chain,
//! but a Basalt server keeps the stale blocks that it once had. The credit's block hash, which is sealed, vouches for what it sends.

use std::collections::BTreeMap;

use bitcoin::BlockHash;
use chain::{Chain, Credit};
use primitives::{BasaltHeight, BlockId, Millis};

use super::records::{Records, Source};
use crate::basalt::{BasaltBlock, Request};
use crate::timeouts;
use crate::timer::Timer;

/// What a node knows of the deposits whose sealed credits were undone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum UndoneDeposits {
    /// It knows them all. That is so at once unless it has lost its disk since, or was down during the reorg.
    Known,
    /// Its Basalt server did not send some of their blocks. Any transaction that it does not know may have been a saved deposit.
    Missing,
    /// It is about to find out.
    Reading,
}

/// The credits of one block whose deposits have yet to be found. One that waited for a sweep lies in an earlier block.
struct Search {
    credits: Vec<Credit>,
    next: Source,
    /// It is set once the server has failed to send `next`.
    retry: Option<Timer>,
}

#[derive(Default)]
pub(crate) struct Undone {
    /// The sealed block up to which every undone credit is known or searched for.
    sealed: Option<BlockId>,
    /// By the block of their credits.
    searches: BTreeMap<BlockHash, Search>,
    /// The search whose request is outstanding.
    asked: Option<BlockHash>,
}

impl Undone {
    pub(crate) fn follow_seals(&mut self, chain: &Chain, records: &Records) {
        if self.sealed.replace(chain.sealed()) == Some(chain.sealed()) {
            return;
        }
        self.searches.values_mut().for_each(|search| search.credits.clear());
        for credit in chain.all_undone_credits().filter(|it| !records.has_read(it)) {
            let next = Source { height: credit.basalt_height, block: credit.basalt_block };
            let search =
                self.searches.entry(next.block).or_insert(Search { credits: Vec::new(), next, retry: None });
            search.credits.push(credit);
        }
        self.searches.retain(|_, search| !search.credits.is_empty());
    }

    pub(crate) fn state(&self) -> UndoneDeposits {
        let state =
            |it: &Search| it.retry.as_ref().map_or(UndoneDeposits::Reading, |_| UndoneDeposits::Missing);
        self.searches.values().map(state).max().unwrap_or(UndoneDeposits::Known)
    }

    /// The next request, unless one is outstanding.
    pub(crate) fn ask(&mut self, now: Millis) -> Option<Request> {
        let is_due = |search: &Search| search.retry.as_ref().is_none_or(|it| !it.is_running(now));
        let (&key, search) = self.searches.iter().find(|it| self.asked.is_none() && is_due(it.1))?;
        self.asked = Some(key);
        Some(Request::StaleBlock(search.next.block))
    }

    /// Takes Basalt's answer.
    pub(crate) fn handle_block(
        &mut self,
        block: Option<&BasaltBlock>,
        records: &Records,
        is_on_best_chain: impl Fn(Source) -> bool,
        now: Millis,
    ) {
        let Some((key, mut search)) = self.asked.take().and_then(|key| self.searches.remove_entry(&key))
        else {
            return;
        };
        if let Some(block) = block.filter(|it| it.hash == search.next.block) {
            let by_txid = BTreeMap::from_iter(block.transactions.iter().map(|tx| (tx.txid, tx)));
            let parent =
                Source { height: BasaltHeight(search.next.height.0.saturating_sub(1)), block: block.parent };
            for credit in &search.credits {
                let tx = by_txid.get(&credit.deposit.txid);
                tx.iter().for_each(|tx| records.add_undone(credit, tx, search.next));
                // What lies below the fork, this node has read on the best chain.
                if tx.is_some() || is_on_best_chain(parent) {
                    records.add_credit_number(credit);
                }
            }
            search.credits.retain(|credit| !records.has_read(credit));
            (search.next, search.retry) = (parent, None);
        } else {
            search.retry = Some(Timer::started(now, timeouts::STALE_BLOCK_RETRY_AFTER));
        }
        self.searches.extend((!search.credits.is_empty()).then_some((key, search)));
    }
}
