//! Floods of the cheapest requests, which pay their fees.

use std::ops::Range;

use primitives::Sats;

use super::Scale;
use super::load::{PEAK_PER_HOUR, USUAL_PER_HOUR};
use super::traffic::{HOUR, Traffic};
use crate::scenario::{AccountId, Action};

/// Blocks hold 120,000 requests an hour.
const SPAM_PER_HOUR: f64 = 150_000.0;
/// More than the pool has places for them, so that taking turns does not help anyone.
const SPAMMERS: u64 = 10_000;
/// The flood has filled the pool by the time that the withdrawals begin.
const HEAD_START: f64 = 600.0;
const NEW_ACCOUNTS: f64 = 1e6;
const NEW_ACCOUNTS_PER_HOUR: f64 = 100_000.0;
const MAKERS: u64 = 100;

/// Each spammer advertises its key once, and otherwise pays its neighbour. An exchange makes half of the withdrawals.
pub(super) fn spam(traffic: &mut Traffic, scale: Scale) -> Range<f64> {
    let (span, per_second) = (HEAD_START..HEAD_START + HOUR, SPAM_PER_HOUR * scale.load / HOUR);
    let exchange = AccountId(scale.accounts);
    let spammer = |number: u64| AccountId(exchange.0.saturating_add(1 + number % SPAMMERS));
    let count = (span.end * per_second) as u64;
    let rounds = count.div_ceil(SPAMMERS);
    for number in 0..count {
        let account = spammer(number);
        let action = if number / SPAMMERS == number % SPAMMERS % rounds {
            Action::Advertise { account }
        } else {
            Action::Transfer { account, to: spammer(number + 1), sats: Sats(1) }
        };
        traffic.event(number as f64 / per_second, action);
    }
    traffic.withdrawals(span.clone(), PEAK_PER_HOUR / 2.0);
    traffic.withdrawals_by(exchange, span.clone(), PEAK_PER_HOUR / 2.0);
    span
}

/// The cheapest way to open an account is a transfer of 1 sat.
pub(super) fn new_accounts(traffic: &mut Traffic, scale: Scale) -> Range<f64> {
    let count = NEW_ACCOUNTS * scale.load;
    let account = |number: u64| AccountId(scale.accounts.saturating_add(number));
    for number in 0..count as u64 {
        let transfer = Action::Transfer {
            account: account(number % MAKERS),
            to: account(MAKERS + number),
            sats: Sats(1),
        };
        traffic.event(number as f64 / NEW_ACCOUNTS_PER_HOUR * HOUR, transfer);
    }
    let span = 0.0..count / NEW_ACCOUNTS_PER_HOUR * HOUR;
    traffic.withdrawals(span.clone(), USUAL_PER_HOUR);
    span
}
