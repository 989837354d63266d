//! Asking for withdrawals, and seeing them paid or held.

use api::{DelayCause, Status, SyncState};
use chain::SAVED_DEPTH;
use lab::cluster::NodeId;

use super::Stage;
use super::basalt::Accepted;

/// A payout takes a small part of one block's time. This many without one is no accident.
const BLOCKS_WATCHED: u64 = 20;

/// A node that is not ready names no delay at all, which proves nothing.
pub(crate) fn is_well(status: &Status) -> bool {
    status.sync_state == SyncState::Ready && status.delay.is_none() && status.alarms.is_empty()
}

impl Stage {
    /// Clients submit this many more, each to any node, and keep at it in the background.
    pub(crate) fn withdraw(&mut self, count: u64) {
        self.asked += count;
        assert!(self.asked <= self.play.withdrawals, "the accounts have run dry");
        self.session.fire(count as usize);
    }

    /// The same, but each client also hands its request to every one of `nodes`.
    pub(crate) async fn withdraw_through(&mut self, count: u64, nodes: &[NodeId]) {
        let numbers = self.asked..self.asked + count;
        self.withdraw(count);
        for request in numbers.map(|number| self.play.signed(number, self.cluster())) {
            for &node in nodes {
                self.ask(async || self.api(node).relay(&request).await).await;
            }
        }
    }

    pub(crate) async fn until_all_is_well(&self) {
        self.until_status("all is well", is_well).await;
    }

    pub(crate) async fn until_recorded(&self) -> Status {
        self.until_status("all is recorded", |status| status.withdrawals.recorded == self.asked).await
    }

    /// Waits for the payout that takes the queue to its end.
    pub(crate) async fn until_accepted(&self) -> Accepted {
        self.until_status("all is accepted", |status| status.withdrawals.accepted == self.asked).await;
        let is_last = |payout: &Accepted| payout.paid == Some(self.asked);
        self.until("Basalt has the last payout", async || self.payouts().pop().filter(is_last)).await
    }

    /// Requires that all that was asked for is signed with Basalt standing still, and is in its very next block.
    pub(crate) async fn pays_in_the_next_block(&self) -> Accepted {
        let payout = self.until_accepted().await;
        self.mine_basalt(1).await;
        assert_eq!(self.status().await.withdrawals.paid, self.asked);
        payout
    }

    /// Asks for `count` more, and requires that they are in Basalt's next block.
    pub(crate) async fn pays(&mut self, count: u64) -> Accepted {
        self.withdraw(count);
        self.pays_in_the_next_block().await
    }

    /// Asks for `count` more, and requires that they go far past depth 12 with no spend of the vault reaching
    /// Basalt, and that the status blames `cause`. Returns the status.
    pub(crate) async fn holds(&mut self, count: u64, cause: DelayCause) -> Status {
        let before = self.accepted().len();
        self.withdraw(count);
        self.until_recorded().await;
        self.until_grown(SAVED_DEPTH + BLOCKS_WATCHED).await;
        let blames = |status: &Status| status.delay.as_ref().is_some_and(|delay| delay.cause == cause);
        let status = self.until_status(&format!("the status says {cause:?}"), blames).await;
        assert_eq!(self.accepted().len(), before, "a spend reached Basalt in spite of {cause:?}");
        status
    }
}
