//! What each credit and request of a sealed block cost its account, for the index.
//!
//! A block states only the sum of its fees. The rest follows from which accounts exist and what they owe, so this
//! keeps that much of the state as it reads the chain from genesis.

use chain::{Action, Block, Genesis, Params, Tariff};
use primitives::{Key, Sats};
use store::{Store, Table};

/// The accounts that exist.
const OPEN: Table<[u8; 32], bool> = Table::new("index/open");
const ADVANCES: Table<[u8; 32], Sats> = Table::new("index/advances");

/// Call it before the first block.
pub(super) fn begin(store: &dyn Store, genesis: &Genesis) {
    genesis.accounts.iter().for_each(|&(key, _)| open(store, key));
}

/// What each credit repaid of an advance, and then the fee of each request. Call it once for each block, in order.
pub(super) fn of(store: &dyn Store, block: &Block, params: &Params) -> Vec<Sats> {
    let advance = |key: Key| ADVANCES.get(store, &key.0).unwrap_or_default();
    for undone in block.body.rewind.iter().flat_map(|rewind| &rewind.undone) {
        ADVANCES.put(store, &undone.account.0, &(advance(undone.account) + undone.amount));
    }
    let mut charges = Vec::new();
    for credit in &block.body.credits {
        let owed = advance(credit.account);
        if owed > Sats::ZERO {
            ADVANCES.put(store, &credit.account.0, &owed.saturating_sub(credit.amount));
        }
        if credit.amount > owed {
            open(store, credit.account);
        }
        charges.push(owed.min(credit.amount));
    }
    let mut tariff = Tariff::opening(block);
    for (place, request) in block.body.requests.iter().enumerate() {
        let is_free = place == 0 && request.advertises(block.header.producer);
        let fee = tariff.fee(params, &request.action, |to| OPEN.get(store, &to.0).is_some());
        charges.push(if is_free { Sats::ZERO } else { fee });
        open(store, request.account);
        match request.action {
            Action::Transfer { to, .. } => open(store, to),
            Action::Withdraw { .. } => tariff = tariff.next(),
            _ => {}
        }
    }
    charges
}

fn open(store: &dyn Store, account: Key) {
    if OPEN.get(store, &account.0).is_none() {
        OPEN.put(store, &account.0, &true);
    }
}
