//! Bugs that a test can plant in the executor, to see that the check of the supply finds them.
//!
//! A bug holds only on the thread that planted it, and nothing that a node receives can plant one.

use std::cell::Cell;

use primitives::{Key, Sats};

use crate::state::{Account, State};

/// A mistake that makes or destroys money.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// A transfer to oneself reads the payee's balance from before the debit.
    SelfTransferMints,
    /// Every write of this account's balance is off by so many satoshis.
    BalanceIsOff(Key, i64),
    /// A credit does not see its account's advance.
    AdvanceIsForgotten,
}

thread_local! {
    static BUG: Cell<Option<Bug>> = const { Cell::new(None) };
}

/// Gives every chain on this thread `bug`, or mends it.
pub fn plant(bug: Option<Bug>) {
    BUG.set(bug);
}

/// The bug that this thread has.
pub fn planted() -> Option<Bug> {
    BUG.get()
}

pub(super) fn payee(right: Account, state: &State, to: &Key) -> Account {
    let is_planted = planted() == Some(Bug::SelfTransferMints);
    if is_planted { Account { balance: state.account(to).balance, ..right } } else { right }
}

pub(super) fn account(right: Account, key: Key) -> Account {
    match planted() {
        Some(Bug::BalanceIsOff(of, by)) if of == key => {
            Account { balance: Sats(right.balance.0.saturating_add_signed(by)), ..right }
        }
        _ => right,
    }
}

pub(super) fn advance(right: Sats) -> Sats {
    if planted() == Some(Bug::AdvanceIsForgotten) { Sats::ZERO } else { right }
}
