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
    /// The balance that is kept for undoing each write of this account is off by so many satoshis.
    UndoIsOff(Key, i64),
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
        Some(Bug::BalanceIsOff(of, by)) if of == key => off(right, by),
        _ => right,
    }
}

pub(super) fn kept_for_undoing(right: Account, key: Key) -> Account {
    match planted() {
        Some(Bug::UndoIsOff(of, by)) if of == key => off(right, by),
        _ => right,
    }
}

fn off(right: Account, by: i64) -> Account {
    Account { balance: Sats(right.balance.0.saturating_add_signed(by)), ..right }
}

pub(super) fn advance(right: Sats) -> Sats {
    if planted() == Some(Bug::AdvanceIsForgotten) { Sats::ZERO } else { right }
}
