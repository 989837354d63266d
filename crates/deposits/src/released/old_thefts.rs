//! Finding the thefts of unswept deposits that release 0.2.0 had read, and not recorded.
//!
//! Such a deposit has neither a credit nor a claim in the books. Only books can tell which transaction dropped its claim, so a node that has
//! one reads Basalt again from genesis. Its store may have passed through any later release since.

use std::collections::BTreeSet;

use books::follower::Follower;
use chain::{Genesis, Rules};
use store::Table;

use crate::log::DepositLog;
use crate::pending;
use crate::records::Records;

/// It is there once the books have been sent back, which happens only once.
const READ_AGAIN: Table<(), ()> = Table::state("deposits/read-again-for-thefts");

/// Call it as the node starts.
pub fn look_for_them(genesis: &Genesis, follower: &mut Follower, log: &DepositLog, records: &Records) {
    // A node that has joined or pruned lists no such deposit.
    let may_have_any = !genesis.first_rules().includes(Rules::SECOND)
        && !log.has_joined_or_pruned()
        && READ_AGAIN.get(&*records.store, &()).is_none();
    if may_have_any && has_one_vanished(follower, records) && follower.read_again() {
        READ_AGAIN.put(&*records.store, &(), &());
    }
}

fn has_one_vanished(follower: &Follower, records: &Records) -> bool {
    let Some(books) = follower.books() else { return false };
    let claimed = BTreeSet::from_iter(books.claims().map(|it| (it.deposit, it.account)));
    let arrivals = pending::all(&*records.store).flat_map(|(account, it)| records.arrivals(it, account));
    arrivals
        .filter(|it| it.payment.is_none() && records.is_on_best_chain(books, it.mined))
        .filter_map(|it| Some((it.output, it.credited_account()?)))
        .any(|(output, account)| {
            !claimed.contains(&(output, account))
                && records.logged_credit(follower, output, account).is_none()
                && records.theft_of(books, output, account).is_none()
        })
}
