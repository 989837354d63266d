//! The signatures of requests that were signed more than once.
//!
//! Each has its own maximum fee and last height. One that offers less than another is still needed if it lasts longer, and
//! all are needed until the request is sealed, since a reorg may leave the recorded one too cheap or too old. One key's signature
//! never stands in for another's, since that key may be revoked.

use std::collections::BTreeMap;
use std::sync::Arc;

use primitives::{Height, RequestId};

use super::entry::{MAX_PENDING_OTHERS, MAX_PENDING_WITHDRAWALS};
use crate::rules::{Admission, spenders};
use crate::types::{CheckedRequest, Request, RequestError};

/// How many of one key's signatures of a request are kept, of which none both offers as much and lasts as long as another.
const MAX_PER_SIGNER: usize = 16;

/// How many are kept of all keys together.
const MAX_PER_REQUEST: usize = 4 * MAX_PER_SIGNER;

/// How many are kept in all. Requests that are already recorded can add to only the first half.
const MAX_SIGNATURES: usize = 3 * (MAX_PENDING_WITHDRAWALS + MAX_PENDING_OTHERS);

#[derive(Default)]
pub(super) struct Signatures {
    by_request: BTreeMap<RequestId, Signed>,
    count: usize,
}

#[derive(Default)]
struct Signed {
    all: Vec<Arc<CheckedRequest>>,
    /// The height of an unsealed block that has recorded the request.
    recorded_at: Option<Height>,
}

impl Signatures {
    /// Keeps `new` beside the signature that the mempool has, unless one of them makes the other needless.
    pub(super) fn add(
        &mut self,
        new: &Arc<CheckedRequest>,
        waiting: Option<&Arc<CheckedRequest>>,
    ) -> Result<(), RequestError> {
        let mut all = self.by_request.get(&new.id()).map(|it| it.all.clone()).unwrap_or_default();
        let before = all.len();
        for signature in waiting.into_iter().chain([new]) {
            if !all.iter().any(|it| covers(it.request(), signature.request())) {
                all.retain(|it| !covers(signature.request(), it.request()));
                all.push(signature.clone());
            }
        }
        if before == 0 && all.len() == 1 && waiting.is_some() {
            return Ok(());
        }
        let count = self.count + all.len() - before;
        let own = all.iter().filter(|it| it.request().signer() == new.request().signer());
        if own.count() > MAX_PER_SIGNER || all.len() > MAX_PER_REQUEST {
            return Err(RequestError::TooManySignatures);
        }
        if count > MAX_SIGNATURES {
            return Err(RequestError::MempoolFull);
        }
        self.count = count;
        self.by_request.entry(new.id()).or_default().all = all;
        Ok(())
    }

    /// Keeps a signature of a request that an unsealed block records, if there is room.
    pub(super) fn add_recorded(&mut self, new: CheckedRequest, height: Height) {
        let id = new.id();
        if self.count < MAX_SIGNATURES / 2 {
            _ = self.add(&new.into(), None);
        }
        self.keep_until_sealed(id, height);
    }

    /// A block has `recorded` a request in the place of one that was `waiting`. Its producer may have had only a worse signature.
    pub(super) fn recorded(&mut self, waiting: &Arc<CheckedRequest>, recorded: &Request, height: Height) {
        if !covers(recorded, waiting.request()) && waiting.id() == recorded.signed_id() {
            _ = self.add(waiting, None);
        }
        self.keep_until_sealed(waiting.id(), height);
    }

    fn keep_until_sealed(&mut self, id: RequestId, height: Height) {
        if let Some(signed) = self.by_request.get_mut(&id) {
            signed.recorded_at = Some(height);
        }
    }

    /// The highest offer for the same request as `like` that the next block may record. It is by the same key, if any is.
    pub(super) fn best(&self, like: &CheckedRequest, tip: Admission<'_>) -> Option<Arc<CheckedRequest>> {
        let is_valid =
            |it: &Request| !it.ends_by(tip.height.minus(1)) && !spenders::is_revoked(tip.state, it);
        let valid = self.by_request.get(&like.id())?.all.iter().filter(|it| is_valid(it.request()));
        let rank = |it: &Request| (it.signer() == like.request().signer(), it.action.max_fee());
        valid.max_by_key(|it| rank(it.request())).cloned()
    }

    /// Another key's signature that the next block could record, if it could not record the one that is `waiting`.
    pub(super) fn stand_in(
        &self,
        waiting: &CheckedRequest,
        tip: Admission<'_>,
    ) -> Option<Arc<CheckedRequest>> {
        let (all, waiting) = (&self.by_request.get(&waiting.id())?.all, waiting.request());
        let balance = tip.state.account(&waiting.account).balance;
        let can_pay = |it: &Request| tip.admit(it, balance).is_ok();
        if can_pay(waiting) {
            return None;
        }
        all.iter().find(|it| it.request().signer() != waiting.signer() && can_pay(it.request())).cloned()
    }

    /// The requests of which it has any.
    pub(super) fn requests(&self) -> impl Iterator<Item = RequestId> {
        self.by_request.keys().copied()
    }

    pub(super) fn sealed(&mut self, height: Height) {
        for signed in self.by_request.values_mut().filter(|it| it.recorded_at <= Some(height)) {
            signed.recorded_at = None;
        }
    }

    /// Forgets those that ended by the height `tip`, and those whose requests neither wait nor can return.
    pub(super) fn prune(&mut self, tip: Height, is_waiting: impl Fn(RequestId) -> bool) {
        self.by_request.retain(|&id, signed| {
            signed.all.retain(|it| !it.request().ends_by(tip));
            !signed.all.is_empty() && (signed.recorded_at.is_some() || is_waiting(id))
        });
        self.count = self.by_request.values().map(|it| it.all.len()).sum();
    }
}

/// Whether any block that could record `other` could record `one`.
fn covers(one: &Request, other: &Request) -> bool {
    one.signer() == other.signer() && !other.outbids(one) && !other.outlasts(one)
}
