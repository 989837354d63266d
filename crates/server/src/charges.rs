//! What each credit and request of a sealed block cost its account and left it with, for the index.
//!
//! A block states only the sum of its fees. The rest follows from which accounts exist and what they owe, so this
//! keeps that much of the state as it reads the chain from genesis.

use borsh::{BorshDeserialize, BorshSerialize};
use chain::{Action, Block, Genesis, Params, Tariff};
use primitives::{Key, Sats};
use store::{Store, Table};

/// The accounts that exist.
const BALANCES: Table<[u8; 32], Sats> = Table::index("index/balances");
const ADVANCES: Table<[u8; 32], Sats> = Table::index("index/advances");

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Charge {
    /// What a credit repaid of an advance, or a request paid as its fee.
    pub(crate) amount: Sats,
    /// What its account then held.
    pub(crate) balance: Sats,
    /// What the recipient of a transfer held after that.
    pub(crate) recipients_balance: Option<Sats>,
}

/// Call it before the first block.
pub(crate) fn begin(store: &dyn Store, genesis: &Genesis) {
    genesis.accounts.iter().for_each(|&(key, amount)| _ = change(store, key, amount, Sats::ZERO));
}

/// The charge of each credit, and then of each request. Call it once for each block, in order.
pub(crate) fn of(store: &dyn Store, block: &Block, params: &Params) -> Vec<Charge> {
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
        let amount = owed.min(credit.amount);
        let balance = if credit.amount > owed {
            change(store, credit.account, credit.amount, amount)
        } else {
            BALANCES.get(store, &credit.account.0).unwrap_or_default()
        };
        charges.push(Charge { amount, balance, recipients_balance: None });
    }
    let mut tariff = Tariff::opening(block);
    for (place, request) in block.body.requests.iter().enumerate() {
        let is_free = place == 0 && request.advertises(block.header.producer);
        let fee = tariff.fee(params, &request.action, |to| BALANCES.get(store, &to.0).is_some());
        let amount = if is_free { Sats::ZERO } else { fee };
        let balance = change(store, request.account, Sats::ZERO, request.action.amount() + amount);
        let recipients_balance = match request.action {
            Action::Transfer { to, amount } => Some(change(store, to, amount, Sats::ZERO)),
            _ => None,
        };
        charges.push(Charge { amount, balance, recipients_balance });
        if request.is_withdrawal() {
            tariff = tariff.next();
        }
    }
    charges
}

/// Opens the account if it is new, and returns its balance after the change.
fn change(store: &dyn Store, account: Key, gets: Sats, pays: Sats) -> Sats {
    let balance =
        BALANCES.get(store, &account.0).unwrap_or_default().saturating_add(gets).saturating_sub(pays);
    BALANCES.put(store, &account.0, &balance);
    balance
}
