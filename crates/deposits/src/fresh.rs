//! The Basalt blocks that are so new that a peer's sighting of a payment in them may still be on its way.
//!
//! Until an address's watch is sealed, only the node that gave it out finds its payments. The others must not deny those meanwhile.

use std::collections::VecDeque;
use std::sync::Arc;

use bitcoin::Txid;
use books::basalt::BasaltBlock;
use books::coins::Address;
use books::ledger::Books;
use chain::BURIED_DEPTH;
use primitives::{Millis, Timer};

use crate::timeouts::SIGHTING_SPREADS;

#[derive(Default)]
pub struct FreshBlocks(VecDeque<(Timer, Arc<BasaltBlock>)>);

impl FreshBlocks {
    pub fn add(&mut self, block: Arc<BasaltBlock>, now: Millis) {
        self.0.push_front((Timer::started(now, SIGHTING_SPREADS), block));
        self.0.truncate(BURIED_DEPTH as usize);
    }

    pub fn expire(&mut self, now: Millis) {
        self.0.retain(|(timer, _)| timer.is_running(now));
    }

    /// Whether one of them has that transaction, and it pays what could be a deposit address.
    pub fn may_hold_a_payment(&self, books: &Books, txid: Txid) -> bool {
        let mined = self.0.iter().flat_map(|(_, block)| &block.transactions).filter(|tx| tx.txid == txid);
        let mut addresses = mined.flat_map(|tx| &tx.outputs).filter_map(|it| Address::of(&it.script_pubkey));
        addresses.any(|it| !books.has_named(it))
    }
}
