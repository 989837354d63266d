//! The answers that a node gives although no roll call succeeds. A route opts in by calling one of these, so this is the whole list.
//!
//! | Route | It answers about | In the middle of a seal | With no device in reach |
//! |---|---|---|---|
//! | `/requests/{id}`, `/requests/lookup` | saved requests other than withdrawals | yes | yes |
//! | `/requests/{id}`, `/withdrawals/{seq}` | a saved withdrawal and its payment | yes | only with `even_if_behind` |
//! | `/requests/lookup`, `/withdrawals` | saved withdrawals and their payments | yes | no |
//! | `/deposits/{txid}` | a transaction whose deposits are all saved | yes | no |
//! | `/accounts/{key}/request` | a saved payment, by its reference or its id | yes | yes |
//! | `/blocks`, `/blocks/raw` | a page of sealed blocks | yes | yes |
//! | `/vault/waypoints` | Basalt alone | yes | only with `even_if_behind` |
//!
//! **Each returns what a current node would, or nothing.** A seal that only absent devices hold may have saved any block of the best
//! chain. So no answer here may show a balance, call anything unsaved or unknown, or end a list that such a seal could lengthen. Only the devices' words show that the
//! node's Basalt server has not stalled, so without them no answer may show a payment.

use api::{BehindQuery, Deposit, DepositState, Page, PageQuery, RequestQuery, RequestStatus, Waypoint};
use bitcoin::Txid;
use chain::{Block, Request};
use primitives::{Height, Key, RequestId, Seq};
use replica::{Needs, Standing, Unready};

use super::{Snapshot, View};
use crate::app::Shared;
use crate::error;
use crate::limits::ClientQuota;

/// What is final in a snapshot.
#[derive(Clone, Copy)]
pub(crate) struct Final<'a> {
    snapshot: &'a Snapshot,
    /// No node will call a block up to here unsaved.
    height: Height,
    may_show_basalt: bool,
}

impl<'a> Final<'a> {
    /// The roll call that lets it show the most.
    pub(super) const ROLL_CALL: Needs = Needs::BOTH_CHAINS.despite_an_open_seal();

    pub(super) fn of(snapshot: &'a Snapshot, standing: &Standing) -> Result<Self, Unready> {
        standing.check(Needs::LARKSPUR.without_a_roll_call())?;
        let chain = &snapshot.chain;
        let mut height = chain.sealed().height;
        // Every roll call meets a signer of each seal, but other nodes may have yet to read the Basalt block that settled one.
        if !standing.meets(Needs::LARKSPUR.despite_an_open_seal()) {
            height = height.min(chain.last_seal().map_or(Height(0), |it| it.statement.block.height));
        }
        Ok(Self { snapshot, height, may_show_basalt: standing.meets(Self::ROLL_CALL) })
    }

    /// A client can ask for payments as this node last saw them, for example to check them against a Basalt server of its own.
    pub(crate) fn as_asked(self, query: BehindQuery) -> Self {
        Self { may_show_basalt: self.may_show_basalt || query.even_if_behind == Some(true), ..self }
    }

    pub(crate) fn request(self, id: RequestId) -> Option<RequestStatus> {
        self.snapshot.queue().request(id).filter(|it| self.may_show(it))
    }

    pub(crate) fn requests(self, ids: &[RequestId]) -> Option<Vec<Option<RequestStatus>>> {
        let queue = self.snapshot.queue();
        ids.iter().map(|&id| queue.request(id).filter(|it| self.may_show(it)).map(Some)).collect()
    }

    pub(crate) fn withdrawal(self, seq: Seq) -> Option<RequestStatus> {
        self.snapshot.queue().withdrawals(seq, 1).pop().filter(|it| self.may_show(it))
    }

    /// The best chain holds every final block whenever a payment may be shown, so no saved withdrawal lies beyond the last page.
    pub(crate) fn withdrawals(self, query: PageQuery) -> Option<Page<RequestStatus>> {
        Some(self.snapshot.queue().page(query))
            .filter(|page| page.items.last().is_some_and(|it| self.may_show(it)))
    }

    /// A later request could have the same terms, and under the first rules a later payment could have a cancelled reference.
    pub(crate) fn signed_request(self, key: Key, query: RequestQuery) -> Option<Request> {
        if query.like.is_some() {
            return None;
        }
        let request = self.snapshot.signed_request(key, query).ok()??;
        let height = self.snapshot.queue().request(request.id())?.height?;
        (request.action.is_payment() && height <= self.height).then_some(request)
    }

    /// The page, and the sealed height.
    pub(crate) fn blocks(self, query: PageQuery) -> Option<(Page<Block>, Height)> {
        let page = self.snapshot.blocks(query).ok()?;
        let is_final = page.next.is_some() && page.items.last()?.header.height <= self.height;
        is_final.then_some((page, self.height))
    }

    pub(crate) fn waypoints(self, query: PageQuery) -> Option<Page<Waypoint>> {
        self.may_show_basalt.then(|| self.snapshot.waypoints(query))
    }

    fn may_show(self, status: &RequestStatus) -> bool {
        status.height.is_some_and(|it| it <= self.height)
            && (self.may_show_basalt || status.withdrawal.is_none())
    }
}

impl Shared {
    /// Only the replica's thread can describe a deposit. Basalt shows each forward before any block credits it, so a deposit that an open
    /// seal has saved is listed here as one that is not.
    pub(crate) async fn final_deposits(&self, txid: Txid, quota: ClientQuota) -> error::Result<Vec<Deposit>> {
        let read = self.run(Final::ROLL_CALL, move |replica, now| {
            View::new(replica, now).deposits().mined(txid).inspect(|found| quota.owe_for(found.len()))
        });
        let found = read.await??;
        if found.is_empty() || !found.iter().all(|it| it.is_final && it.state == DepositState::Saved) {
            return Err(Unready::NoWord.into());
        }
        Ok(found)
    }
}
