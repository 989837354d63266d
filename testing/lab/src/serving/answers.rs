//! What makes an answer right. The types here have only the fields that are checked, so they fit every build.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use anyhow::{Context, ensure};
use api::{Balance, BlockRef, Counts, RequestStatus, SyncState};
use chain::{Action, SAVED_DEPTH};
use primitives::{BasaltHeight, Height, Key, Sats};
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::users::Order;
use crate::history::traffic::DEPOSIT;

/// The furthest that any node has said the network to be. No call that begins later may be told less, but for the tip.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Progress {
    pub(super) tip: Height,
    pub(super) sealed: Height,
    pub(super) basalt: Option<BasaltHeight>,
    pub(super) saved: u64,
    pub(super) paid: u64,
}

/// The [`Progress`] that all clients share.
#[derive(Clone, Default)]
pub(super) struct Said(Arc<Mutex<Progress>>);

#[derive(Debug, Deserialize)]
pub(super) struct Status {
    pub(super) sync_state: SyncState,
    pub(super) tip: BlockRef,
    pub(super) sealed: BlockRef,
    pub(super) leader: u8,
    pub(super) basalt_height: Option<BasaltHeight>,
    pub(super) withdrawals: Counts,
}

#[derive(Debug, Deserialize)]
pub(super) struct Account {
    #[serde(with = "primitives::as_bech32")]
    key: Key,
    pub(super) latest: Balance,
}

#[derive(Debug, Deserialize)]
pub(super) struct Quote {
    amount: Sats,
    fee: Sats,
    total: Sats,
}

#[derive(Debug, Deserialize)]
pub(super) struct Vault {
    holdings: Sats,
    owed: Sats,
}

#[derive(Debug, Deserialize)]
pub(super) struct Signers {
    devices: Layer,
}

#[derive(Debug, Deserialize)]
struct Layer {
    signers: Vec<IgnoredAny>,
}

#[derive(Debug, Deserialize)]
pub(super) struct Deposits {
    items: Vec<api::Deposit>,
}

impl Said {
    pub(super) fn so_far(&self) -> Progress {
        *self.lock()
    }

    /// `before` is what had been said when the call began. Returns false if the node is not ready.
    pub(super) fn check_status(&self, status: &Status, before: Progress) -> anyhow::Result<bool> {
        let &Status { sync_state, tip, sealed, basalt_height, withdrawals, .. } = status;
        if sync_state != SyncState::Ready {
            return Ok(false);
        }
        ensure!(
            sealed.height >= before.sealed
                && basalt_height >= before.basalt
                && withdrawals.saved >= before.saved
                && withdrawals.paid >= before.paid,
            "{status:?} came after {before:?}"
        );
        let mut said = self.lock();
        *said = Progress {
            tip: said.tip.max(tip.height),
            sealed: said.sealed.max(sealed.height),
            basalt: said.basalt.max(basalt_height),
            saved: said.saved.max(withdrawals.saved),
            paid: said.paid.max(withdrawals.paid),
        };
        Ok(true)
    }

    fn lock(&self) -> MutexGuard<'_, Progress> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub(super) fn check_request(status: &RequestStatus, order: &Order, before: Progress) -> anyhow::Result<()> {
    ensure!(status.id == order.id, "asked for {} and got {status:?}", order.id);
    ensure!((status.depth >= SAVED_DEPTH) == status.is_saved(), "the depth is wrong in {status:?}");
    let Some(height) = status.height else { return Ok(()) };
    let withdrawal = status.withdrawal.as_ref().with_context(|| format!("{status:?} is no withdrawal"))?;
    let has_its_terms = matches!(&order.request.action, Action::Withdraw { script, amount, .. }
        if (script, amount) == (&withdrawal.script, &withdrawal.amount));
    ensure!(
        has_its_terms && withdrawal.account == order.request.account,
        "{status:?} is not what was signed"
    );
    let is_stale = (height <= before.sealed && !status.is_saved())
        || (withdrawal.seq.0 < before.paid && status.state != api::State::Paid);
    ensure!(!is_stale, "{status:?} came after {before:?}");
    Ok(())
}

impl Account {
    /// The last deposits of a history are credited while the benchmark runs.
    pub(super) fn check(&self, key: Key, expected: Balance) -> anyhow::Result<()> {
        let credited = self.latest.balance.checked_sub(expected.balance);
        let is_right =
            credited.is_some_and(|it| it.0 % DEPOSIT.0 == 0) && self.latest.nonce == expected.nonce;
        ensure!(self.key == key && is_right, "expected {expected:?} and got {self:?}");
        Ok(())
    }
}

impl Quote {
    pub(super) fn check(&self, amount: Sats) -> anyhow::Result<()> {
        let adds_up = self.amount == amount && self.fee > Sats::ZERO && self.total == amount + self.fee;
        ensure!(adds_up, "asked for {amount} and got {self:?}");
        Ok(())
    }
}

impl Vault {
    pub(super) fn check(&self) -> anyhow::Result<()> {
        ensure!(self.holdings >= self.owed && self.owed > Sats::ZERO, "the vault is {self:?}");
        Ok(())
    }
}

impl Signers {
    pub(super) fn check(&self, devices: usize) -> anyhow::Result<()> {
        ensure!(self.devices.signers.len() == devices, "expected {devices} devices and got {self:?}");
        Ok(())
    }
}

impl Deposits {
    pub(super) fn check(&self, key: Key) -> anyhow::Result<()> {
        ensure!(
            self.items.iter().all(|it| it.account == Some(primitives::Bech32Key(key))),
            "{key} got {self:?}"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use chain::Request;
    use chain::testing::{account, recipient};
    use primitives::{Bech32Key, BlockHash, GenesisHash};
    use serde_json::json;

    use super::*;

    fn status(sync_state: SyncState, sealed: u64) -> Status {
        let block = BlockRef { height: Height(sealed), hash: BlockHash([0; 32]) };
        let withdrawals = Counts::default();
        Status { sync_state, tip: block, sealed: block, leader: 0, basalt_height: None, withdrawals }
    }

    #[test]
    fn a_ready_status_may_lack_only_what_was_said_after_its_call_began() {
        let said = Said::default();
        let earlier = said.so_far();
        assert!(said.check_status(&status(SyncState::Ready, 5), earlier).unwrap());

        assert!(said.check_status(&status(SyncState::Ready, 4), earlier).unwrap());
        assert!(said.check_status(&status(SyncState::Ready, 4), said.so_far()).is_err());
        assert!(!said.check_status(&status(SyncState::CutOff, 4), said.so_far()).unwrap());
    }

    #[test]
    fn a_request_is_wrong_if_it_is_stale_or_has_other_terms() {
        let order =
            Order::from(Request::withdraw(GenesisHash([0; 32]), &account(0), 0, recipient(0), Sats(900)));
        let recorded = |amount: u64| {
            let withdrawal = json!({
                "seq": 0, "account": Bech32Key(account(0).key()), "script": recipient(0), "amount": amount, "fee": 1
            });
            let status = json!({"id": order.id, "state": "recorded", "provisional": false, "height": 7, "depth": 11, "withdrawal": withdrawal});
            serde_json::from_value(status).unwrap()
        };
        let sealed = |height| Progress { sealed: Height(height), ..Progress::default() };

        assert!(check_request(&recorded(900), &order, sealed(6)).is_ok());
        assert!(check_request(&recorded(900), &order, sealed(7)).is_err());
        assert!(check_request(&recorded(901), &order, sealed(6)).is_err());
    }
}
