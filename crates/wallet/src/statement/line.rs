//! One line of a statement: what an entry of the history did to the account's balance.

use api::{Entry, EntryKind};
use bitcoin::OutPoint;
use primitives::{Bech32Key, Height, Key, RequestId, Sats};
use serde::Serialize;

use super::range::in_utc;

/// It changes the balance by `amount`, less `fee` and `repaid`.
#[derive(Clone, Serialize)]
pub(super) struct Line {
    pub(super) time: String,
    pub(super) height: Height,
    pub(super) kind: EntryKind,
    pub(super) reference: Option<String>,
    pub(super) customer: Option<u32>,
    /// What was paid in, or with a minus sign what the recipient got.
    pub(super) amount: i128,
    pub(super) fee: Sats,
    /// The part of a deposit that repaid an advance.
    pub(super) repaid: Sats,
    pub(super) balance: i128,
    /// The address or the account at the other end, or the spender that is appointed or revoked.
    pub(super) party: Option<String>,
    /// The Basalt output of a deposit, or of a withdrawal that is mined.
    pub(super) output: Option<OutPoint>,
    pub(super) id: Option<RequestId>,
    /// The key that signed one of the account's own requests.
    pub(super) signer: Option<Bech32Key>,
}

impl Line {
    /// Its balance is yet to be filled in.
    pub(super) fn new(account: Key, entry: Entry) -> Self {
        let is_own = entry.account.0 == account;
        let is_in = entry.kind == EntryKind::Deposit || entry.to.is_some_and(|to| to.0 == account);
        let is_out = is_own && !matches!(entry.kind, EntryKind::Deposit | EntryKind::Opening);
        let withdrawal = entry.request.as_ref().and_then(|it| it.withdrawal.as_ref());
        let payment = withdrawal.and_then(|it| it.payment).filter(|it| it.basalt_height.is_some());
        let party = match entry.kind {
            EntryKind::Transfer => {
                entry.to.filter(|_| is_own).or(Some(entry.account)).map(|it| it.to_string())
            }
            EntryKind::Appoint | EntryKind::Revoke => entry.appointment.map(|it| it.spender.to_string()),
            _ => withdrawal.and_then(|it| it.address.clone()),
        };
        Self {
            time: in_utc(entry.time_ms),
            height: entry.height,
            kind: entry.kind,
            customer: None,
            amount: i128::from(entry.amount.0) * (i128::from(is_in) - i128::from(is_out)),
            fee: if is_own { entry.fee } else { Sats::ZERO },
            repaid: entry.repaid,
            balance: 0,
            party,
            output: entry.payment.or(entry.deposit).or(payment.map(|it| OutPoint::new(it.txid, it.vout))),
            id: entry.request.map(|it| it.id),
            reference: entry.reference,
            signer: entry.signer.filter(|_| is_own),
        }
    }

    pub(super) fn change(&self) -> i128 {
        self.amount - i128::from(self.fee.0) - i128::from(self.repaid.0)
    }
}
