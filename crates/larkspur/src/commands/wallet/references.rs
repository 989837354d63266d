//! Requests that have a reference. The chain records each reference once, so signing one again is always safe, and the wallet
//! looks for an earlier request only in order to report it.

use api::{Account, ErrorCode, RequestQuery};
use chain::{Action, DEFAULT_LIFETIME_BLOCKS, Once, Reference, Request};
use primitives::{Height, Key, RequestId};

use super::order::Order;
use super::send::{GOING_ON, with_next_step};
use super::{Wallet, with_retries};
use crate::output::{advise, explain};

/// What has become of one of the account's references.
pub(super) enum Use {
    Unused,
    /// The node has this request with it, which may be a cancellation that is not saved.
    Made(Request),
    /// This wallet has signed it with a nonce that is not saved, and the node lacks that request. A cancellation of the nonce may be
    /// on its way, and a named request would escape that.
    Open(Request),
    /// A saved cancellation has used the reference, or the nonce under which this wallet signed it.
    Cancelled(api::Error),
}

impl Wallet {
    pub(super) async fn send_with_reference(
        &self,
        order: &Order,
        reference: &Reference,
    ) -> anyhow::Result<()> {
        let mut dead = None;
        loop {
            let account = self.own_account().await?;
            let earlier = self.earlier_use(order, &account, reference).await?;
            let fresh = match order.options.nonce {
                None if order.is_payment() => Once::Named { last_height: self.last_height().await? },
                nonce => Once::Nonce(nonce.unwrap_or(account.next_nonce)),
            };
            let request = self.sign_order(order, &account, earlier.as_ref(), fresh).await?;
            let request = self.outbox().await?.keep(request)?;
            if earlier.is_some() {
                eprintln!("{GOING_ON}");
            }
            let Err(error) = self.deliver(&request, order.options.wait).await else { return Ok(()) };
            // The request that has won may be this very payment, which the owner must not take for one that was not made.
            if !explain(&error).is_final || dead.replace(request.id()) == Some(request.id()) {
                return Err(with_next_step(&error, &request));
            }
        }
    }

    /// The request to go on with. It fails if the reference is cancelled, or names another payment.
    async fn earlier_use(
        &self,
        order: &Order,
        account: &Account,
        reference: &Reference,
    ) -> anyhow::Result<Option<Request>> {
        let is_same = async |it: &Request| {
            anyhow::Ok(asks_for(it, &order.repeating(it)) && (!order.is_all || self.was_for_all(it).await?))
        };
        match self.use_of(account, reference, order.options.nonce).await? {
            Use::Made(it) | Use::Open(it) if is_same(&it).await? => Ok(Some(it)),
            Use::Made(other) => Err(taken_by(&other).into()),
            Use::Unused | Use::Open(_) => Ok(None),
            Use::Cancelled(error) => Err(error.into()),
        }
    }

    /// `account` must have been read before this call. `nonce` is one that the owner has named.
    pub(super) async fn use_of(
        &self,
        account: &Account,
        reference: &Reference,
        nonce: Option<u64>,
    ) -> anyhow::Result<Use> {
        // No block says which reference a cancelled nonce was for. A retry must not undo the cancellation, so the owner has to name a
        // later nonce.
        let kept = self.outbox().await?.numbered_with(account.key, reference)?;
        let by_the_outbox = match kept.filter(|it| nonce <= it.nonce()) {
            Some(kept) if self.is_saved(kept.cancellation_id()).await? => {
                Use::Cancelled(cancelled(&kept, account))
            }
            Some(kept) if kept.nonce() >= Some(account.saved.nonce) && nonce.is_none() => Use::Open(kept),
            _ => Use::Unused,
        };
        // The node is asked last, so that it also shows a request which was made after that cancellation.
        Ok(match self.request_with(account.key, reference).await? {
            Some(it) if it.action == Action::Cancel && self.is_saved(it.id()).await? => {
                Use::Cancelled(cancelled(&it, account))
            }
            Some(it) => Use::Made(it),
            None => by_the_outbox,
        })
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

    /// The last height for a named request. A node that is catching up gives a status too, so ask it something else first.
    pub(super) async fn last_height(&self) -> anyhow::Result<Height> {
        Ok(with_retries(async || self.node.status().await).await?.tip.height.plus(DEFAULT_LIFETIME_BLOCKS))
    }

    /// How to sign `earlier` again, or its cancellation: with its nonce, or else for no less time than either it or a new request has.
    pub(super) async fn renewed(&self, earlier: &Request) -> anyhow::Result<Once> {
        let Some(signed) = earlier.last_height() else { return Ok(earlier.once) };
        Ok(Once::Named { last_height: signed.max(self.last_height().await?) })
    }
}

/// Whether `request` has the recipient and the amount of `action`.
pub(super) fn asks_for(request: &Request, action: &Action) -> bool {
    request.action.terms(request.account) == action.terms(request.account)
}

/// The refusal of a payment whose reference `other` has.
pub(super) fn taken_by(other: &Request) -> api::Error {
    let (reference, id) = (&other.reference, other.id());
    let advice = format!("Nothing was signed. See `larkspur wallet status {id}`.");
    if other.action == Action::Cancel {
        let problem = format!("the reference {reference} is being cancelled by {id}");
        return api::Error { code: ErrorCode::ReferenceContested, ..advise(problem, advice) };
    }
    advise(format!("the reference {reference} already names another payment, {id}"), advice)
}

/// `request` is the cancellation of its reference, or else a request whose nonce was cancelled.
fn cancelled(request: &Request, account: &Account) -> api::Error {
    let message = format!("the request with the reference {} was cancelled", request.reference);
    let (kind, or_else) = match request.action {
        Action::Cancel => (api::Error::reference_cancelled(), String::new()),
        _ => (api::Error::cancelled(), format!(", or add `--nonce {}`", account.next_nonce)),
    };
    let what_to_do = format!("To pay it after all, give a new --reference{or_else}.");
    api::Error { message, what_to_do, ..kind }
}
