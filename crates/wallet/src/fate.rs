//! What has become of a request or a reference. Every command asks here.
//!
//! Neither the node nor the outbox can tell alone. A node forgets what waits when it restarts, and the outbox knows nothing of other
//! machines. A signature stays valid whoever has forgotten it, so a request is open until a sealed block has decided it.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use api::{Account, ErrorCode, MAX_PAGE, RequestQuery, RequestStatus, WatchPriceQuery};
use chain::{Action, Reference, ReferenceKey, Request};
use primitives::{Height, Key, RequestId};

use super::outbox::Filed;
use super::rivals::competes;
use super::{Wallet, with_retries};
use crate::output::{advise, explain};

/// What has become of one request.
#[derive(Debug, PartialEq)]
pub(super) enum Fate {
    /// It waits at the node, or a block records it.
    Known(Box<RequestStatus>),
    /// The node lacks it, but any block may still record it.
    Lost,
    /// It is a watch that offers less than the price. No node keeps it, so its nonce is free, but a reorg could lower the price again.
    Outbid,
    /// A sealed block has reached its last height. Only a new signature can be recorded.
    Expired,
    /// A saved cancellation has used its nonce or its reference.
    Cancelled,
    /// A sealed block has given its nonce to another request.
    Replaced,
}

/// What has become of one of the account's references.
pub(super) enum Use {
    Unused,
    /// The node has this request with it, which may be a cancellation that is not saved.
    Made(Request),
    /// The node lacks this request with it, which this wallet has signed and a block may still record. It may be a cancellation.
    Open(Request),
    /// A saved cancellation has used the reference, or the nonce under which this wallet signed it.
    Cancelled(api::Error),
}

/// The account and the outbox at one moment. What the node says afterwards covers all that they call saved.
pub(super) struct Records {
    pub(super) account: Account,
    sealed: Height,
    filed: Vec<Filed>,
    by_reference: BTreeMap<ReferenceKey, Vec<Request>>,
}

impl Fate {
    /// Whether nothing that was signed for it can change the account any more.
    fn has_ended(&self) -> bool {
        match self {
            Self::Known(status) => status.is_saved(),
            Self::Lost | Self::Outbid => false,
            Self::Expired | Self::Cancelled | Self::Replaced => true,
        }
    }
}

impl Records {
    /// The account's requests in the outbox that are not known to have ended. One may come with several signatures.
    pub(super) fn open(&self) -> impl Iterator<Item = &Request> {
        self.filed.iter().flat_map(|it| &it.requests)
    }

    pub(super) fn files(&self) -> impl Iterator<Item = &PathBuf> {
        self.filed.iter().map(|it| &it.file)
    }

    pub(super) fn holds(&self, reference: &Reference) -> bool {
        !self.open_with(reference).is_empty()
    }

    fn open_with(&self, reference: &Reference) -> &[Request] {
        self.by_reference.get(&reference.key(self.account.key)).map_or(&[], Vec::as_slice)
    }
}

impl Wallet {
    pub(super) async fn records(&self) -> anyhow::Result<Records> {
        let (account, sealed) = (self.own_account().await?, self.first_status().await?.sealed.height);
        let filed = self.outbox().await?.open_requests(account.key)?;
        let mut by_reference = BTreeMap::<_, Vec<_>>::new();
        for request in filed.iter().flat_map(|it| &it.requests) {
            if let Some(key) = request.reference_key() {
                by_reference.entry(key).or_default().push(request.clone());
            }
        }
        Ok(Records { account, sealed, filed, by_reference })
    }

    /// The fates of some of the account's requests, in their order.
    pub(super) async fn fates(&self, records: &Records, requests: &[&Request]) -> anyhow::Result<Vec<Fate>> {
        self.fates_after(&records.account, records.sealed, requests).await
    }

    /// The fate of a request of any account.
    pub(super) async fn fate(&self, request: &Request) -> anyhow::Result<Fate> {
        let sealed = self.first_status().await?.sealed.height;
        let account = with_retries(async || self.node.account(request.account).await).await?;
        Ok(self.fates_after(&account, sealed, &[request]).await?.pop().unwrap_or(Fate::Lost))
    }

    /// `account` and `sealed` must have been read before, or a request that was saved in between would seem dead.
    async fn fates_after(
        &self,
        account: &Account,
        sealed: Height,
        requests: &[&Request],
    ) -> anyhow::Result<Vec<Fate>> {
        // The price is read first, or a watch that was recorded in between could seem to have outbid itself.
        let mut outbid = BTreeSet::new();
        for request in requests.iter().filter(|it| it.nonce() >= Some(account.latest.nonce)) {
            if self.is_underpaid(&request.action).await? {
                outbid.insert(request.id());
            }
        }
        let statuses = self.statuses(requests.iter().map(|it| it.id())).await?;
        let absent = requests.iter().zip(&statuses).filter(|(_, status)| status.is_none());
        let cancellations = self.statuses(absent.flat_map(|(it, _)| cancellations_of(it))).await?;
        let mut cancellations =
            cancellations.iter().map(|it| it.as_ref().is_some_and(RequestStatus::is_saved));
        let fate = |(request, status): (&&Request, Option<RequestStatus>)| {
            if let Some(status) = status {
                return Fate::Known(Box::new(status));
            }
            if cancellations.by_ref().take(cancellations_of(request).len()).filter(|it| *it).count() > 0 {
                Fate::Cancelled
            } else if request.nonce().is_some_and(|nonce| nonce < account.saved.nonce) {
                Fate::Replaced
            } else if request.ends_by(sealed) {
                Fate::Expired
            } else if outbid.contains(&request.id()) {
                Fate::Outbid
            } else {
                Fate::Lost
            }
        };
        Ok(requests.iter().zip(statuses).map(fate).collect())
    }

    /// Whether it is a watch that offers less than the present price.
    async fn is_underpaid(&self, action: &Action) -> anyhow::Result<bool> {
        let Action::Watch { watch, fee } = action else { return Ok(false) };
        let query = WatchPriceQuery { addresses: watch.addresses(), epoch: Some(watch.epoch) };
        match with_retries(async || self.node.watch_price(query).await).await {
            // After a reorg, its epoch may be too far ahead to have a price.
            Err(error) if error.code() == Some(ErrorCode::InvalidRequest) => Ok(false),
            price => Ok(*fee < price?.fee),
        }
    }

    async fn statuses(
        &self,
        ids: impl Iterator<Item = RequestId>,
    ) -> anyhow::Result<Vec<Option<RequestStatus>>> {
        let mut statuses = Vec::new();
        for batch in Vec::from_iter(ids).chunks(MAX_PAGE) {
            let answers = with_retries(async || self.node.requests(batch.to_vec()).await).await?;
            anyhow::ensure!(answers.len() == batch.len(), "the node has answered for other requests");
            statuses.extend(answers);
        }
        Ok(statuses)
    }

    /// This wallet's requests that a block may still record, each once. No later command asks about the others.
    pub(super) async fn still_open<'a>(
        &self,
        records: &'a Records,
    ) -> anyhow::Result<Vec<(&'a Request, Fate)>> {
        let (outbox, open) = (self.outbox().await?, Vec::from_iter(records.open()));
        let fates = self.fates(records, &open).await?;
        let mut have_ended = fates.iter().map(Fate::has_ended);
        for filed in &records.filed {
            // If this fails, the next command only asks again.
            _ = outbox.prune(filed, &Vec::from_iter(have_ended.by_ref().take(filed.requests.len())));
        }
        let open = open.into_iter().zip(fates).filter(|(_, fate)| !fate.has_ended());
        Ok(BTreeMap::from_iter(open.map(|it| (it.0.id(), it))).into_values().collect())
    }

    /// The request `id`, if this wallet has signed it by itself, or as an open row of a list.
    pub(super) async fn kept(&self, id: RequestId) -> anyhow::Result<Option<Request>> {
        let outbox = self.outbox().await?;
        if let Some(request) = outbox.find(id)? {
            return Ok(Some(request));
        }
        let Some(account) = self.account()? else { return Ok(None) };
        let rows = outbox.open_requests(account)?.into_iter().flat_map(|it| it.requests);
        Ok(rows.filter(|it| it.id() == id).max_by_key(|it| (it.last_height(), it.action.max_fee())))
    }

    /// The open cancellations that this wallet has signed for `request`. One names only a nonce or a reference, so it may be a rival's.
    pub(super) async fn own_cancellations_of(&self, request: &Request) -> anyhow::Result<Vec<Request>> {
        let (outbox, mut found) = (self.outbox().await?, Vec::new());
        for id in cancellations_of(request).into_iter().filter(|&id| id != request.id()) {
            if !outbox.is_given_up(id)? {
                found.extend(outbox.find(id)?);
            }
        }
        if !found.is_empty() && !outbox.is_unwanted(request.id())? {
            for other in outbox.open_requests(request.account)?.into_iter().flat_map(|it| it.requests) {
                if other.action != Action::Cancel && competes(&other, request) {
                    found.retain(|it| !cancellations_of(&other).contains(&it.id()));
                }
            }
        }
        Ok(found)
    }

    /// Whether the outbox may give `reference` to a request other than `id`. It calls no node.
    pub(super) async fn has_signed_another(
        &self,
        records: &Records,
        reference: &Reference,
        id: RequestId,
    ) -> anyhow::Result<bool> {
        Ok(records.open_with(reference).iter().any(|it| it.id() != id)
            || self.outbox().await?.numbered_with(records.account.key, reference)?.is_some())
    }

    /// `nonce` is one that the owner has named.
    pub(super) async fn use_of(
        &self,
        records: &Records,
        reference: &Reference,
        nonce: Option<u64>,
    ) -> anyhow::Result<Use> {
        let account = &records.account;
        let numbered = self.outbox().await?.numbered_with(account.key, reference)?;
        let kept = Vec::from_iter(numbered.iter().chain(records.open_with(reference)));
        let fates = self.fates(records, &kept).await?;
        // The node is asked last, so that it also shows a request which was made after a cancellation of a nonce.
        match self.request_with(account.key, reference).await? {
            Some(it) if it.action == Action::Cancel && self.is_saved(it.id()).await? => {
                return Ok(Use::Cancelled(cancelled(&it, account)));
            }
            Some(it) => return Ok(Use::Made(it)),
            None => {}
        }
        // No block says which reference a cancelled nonce was for. A retry must not undo the cancellation, so the owner has to name a
        // later nonce.
        if let Some(kept) = numbered.as_ref().filter(|it| nonce <= it.nonce())
            && fates.first() == Some(&Fate::Cancelled)
        {
            return Ok(Use::Cancelled(cancelled(kept, account)));
        }
        let open =
            kept.into_iter().zip(fates).filter(|(_, fate)| matches!(fate, Fate::Lost | Fate::Known(_)));
        // A cancellation of a nonce may be on its way, and a named request would escape that.
        let weight = |it: &&Request| (it.action == Action::Cancel, it.nonce(), it.last_height());
        Ok(open.map(|(it, _)| it).max_by_key(weight).cloned().map_or(Use::Unused, Use::Open))
    }

    /// Another request that may be the same payment as `request`, and that a block records or may yet record.
    ///
    /// Without a reference, that is one like it under the same nonce or a later one.
    pub(super) async fn twin_of(&self, request: &Request) -> anyhow::Result<Option<Request>> {
        let (Request { account, reference, .. }, terms) = (request, self.terms_of(request).await?);
        let is_twin = |it: &Request| {
            let is_like = || it.terms().contains(&terms) && it.nonce() >= request.nonce();
            it.action != Action::Cancel
                && it.reference == *reference
                && (!reference.is_empty() || is_like())
                && it.id() != request.id()
        };
        let filed = self.outbox().await?.open_requests(*account)?.into_iter().flat_map(|it| it.requests);
        let mut lost = None;
        for kept in filed.filter(is_twin) {
            if matches!(self.fate(&kept).await?, Fate::Lost | Fate::Known(_)) {
                lost = Some(kept);
            }
        }
        let at_the_node = match reference.is_empty() {
            true => self.newest_like(*account, terms, u64::MAX).await?,
            false => self.request_with(*account, reference).await?,
        };
        Ok(at_the_node.filter(is_twin).or(lost))
    }

    /// What to tell the owner if `error` says that `request` will never be recorded, and the payment may have been made all the same.
    pub(super) async fn despite(
        &self,
        error: &anyhow::Error,
        request: &Request,
    ) -> anyhow::Result<Option<api::Error>> {
        let error = explain(error);
        let Some(twin) = (if error.is_final { self.twin_of(request).await? } else { None }) else {
            return Ok(None);
        };
        let (id, twin) = (request.id(), twin.id());
        let (likeness, cancelled) = match &request.reference {
            none if none.is_empty() => ("is like it, and may be the same payment".into(), error.cancelled),
            reference => (format!("has its reference {reference}"), false),
        };
        Ok(Some(api::Error {
            message: format!("no block will record {id}, but the account's request {twin} {likeness}"),
            what_to_do: format!("Before you pay again or refund, see `larkspur wallet status {twin}`."),
            cancelled,
            ..error
        }))
    }

    /// What all runs of the command that made `request` have in common.
    async fn terms_of(&self, request: &Request) -> anyhow::Result<RequestId> {
        let is_all = self.has_key_of(request.account)? && self.was_for_all(request).await?;
        Ok(terms_of(&request.action, request.account, is_all))
    }

    /// The account's newest request with these [terms](chain::Action::terms), up to a nonce.
    pub(super) async fn newest_like(
        &self,
        account: Key,
        terms: RequestId,
        last_nonce: u64,
    ) -> anyhow::Result<Option<Request>> {
        let query =
            RequestQuery { like: Some(terms), last_nonce: Some(last_nonce), ..RequestQuery::default() };
        self.signed_at_node(account, &query).await
    }

    pub(super) async fn request_with(
        &self,
        account: Key,
        reference: &Reference,
    ) -> anyhow::Result<Option<Request>> {
        let query = RequestQuery { reference: Some(reference.clone()), ..RequestQuery::default() };
        self.signed_at_node(account, &query).await
    }

    async fn is_saved(&self, id: RequestId) -> anyhow::Result<bool> {
        Ok(with_retries(async || self.node.request(id).await).await?.is_some_and(|it| it.is_saved()))
    }

    /// Money is lost if the wallet signs again what a node has made up, so it must carry the account's signature for this network.
    pub(super) async fn signed_at_node(
        &self,
        account: Key,
        query: &RequestQuery,
    ) -> anyhow::Result<Option<Request>> {
        let find = async || self.node.signed_request(account, query).await;
        let Some(request) = with_retries(find).await? else { return Ok(None) };
        let is_genuine = request.account == account
            && query.id.is_none_or(|id| id == request.id())
            && query.reference.as_ref().is_none_or(|it| *it == request.reference)
            && query.like.is_none_or(|terms| request.terms().contains(&terms))
            && query.last_nonce.is_none_or(|last| request.nonce() <= Some(last))
            && request.clone().check(self.outbox().await?.network).is_ok();
        if !is_genuine {
            let problem = "the node answered with a request that you did not sign, or did not ask for";
            return Err(advise(problem, "Do not use this node. Name another with --node.").into());
        }
        Ok(Some(request))
    }
}

/// What tells one payment from another. That leaves out the amount of `withdraw all` and the price of a watch, which differ between runs.
pub(super) fn terms_of(action: &Action, account: Key, is_all: bool) -> RequestId {
    let varies = is_all || matches!(action, Action::Watch { .. });
    action.terms_of_any_amount(account).filter(|_| varies).unwrap_or_else(|| action.terms(account))
}

/// Whether `request` has the recipient and the amount of `action`.
pub(super) fn asks_for(request: &Request, action: &Action) -> bool {
    terms_of(&request.action, request.account, false) == terms_of(action, request.account, false)
}

/// The ids of the cancellations that would stop `request`: that of its nonce, and that of its reference.
fn cancellations_of(request: &Request) -> Vec<RequestId> {
    let Request { account, reference, .. } = request;
    let of_nonce = request.nonce().map(|nonce| Action::Cancel.id(*account, nonce));
    let of_reference = (!reference.is_empty()).then(|| Action::Cancel.named_id(*account, reference));
    of_nonce.into_iter().chain(of_reference).collect()
}

/// The error for a request with this fate, if no block will ever record it.
pub(super) fn death_of(request: &Request, fate: &Fate) -> Option<api::Error> {
    match fate {
        Fate::Cancelled if request.nonce().is_some() => Some(api::Error::cancelled()),
        Fate::Cancelled => Some(api::Error::reference_cancelled()),
        Fate::Replaced => Some(api::Error::new(ErrorCode::NonceUsed, chain::RequestError::NonceUsed)),
        Fate::Known(_) | Fate::Lost | Fate::Outbid | Fate::Expired => None,
    }
}

/// The refusal of a payment whose reference `other` has.
pub(super) fn taken_by(other: &Request) -> api::Error {
    let (reference, id) = (&other.reference, other.id());
    if other.action == Action::Cancel {
        let problem = format!("the reference {reference} is being cancelled by {id}");
        let advice = format!("Nothing was signed. See it through with `larkspur wallet resend {id} --wait`.");
        return api::Error { code: ErrorCode::ReferenceContested, ..advise(problem, advice) };
    }
    let advice = format!("Nothing was signed. See `larkspur wallet status {id}`.");
    advise(format!("the reference {reference} already names another payment, {id}"), advice)
}

/// `request` is the cancellation of its reference, or else a request whose nonce was cancelled.
fn cancelled(request: &Request, account: &Account) -> api::Error {
    let reference = &request.reference;
    let message = format!("the request with the reference {reference} was cancelled");
    let (kind, or_else) = match request.action {
        Action::Cancel => (api::Error::reference_cancelled(), String::new()),
        _ => (
            api::Error::cancelled(),
            format!(
                ", or add `--nonce {}`. Only its nonce is used up, so before a refund run `larkspur wallet cancel --reference {reference} --wait`",
                account.next_nonce
            ),
        ),
    };
    let what_to_do = format!("To pay it after all, give a new --reference{or_else}.");
    api::Error { message, what_to_do, ..kind }
}
