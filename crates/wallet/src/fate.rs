//! What has become of a request or a reference. Every command asks here.
//!
//! Neither the node nor the outbox can tell alone. A node forgets what waits when it restarts, and the outbox knows nothing of other
//! machines. A signature stays valid whoever has forgotten it, so a request is open until a sealed block has decided it.

use api::{ClientError, ErrorCode, MAX_PAGE, RequestQuery, RequestStatus, State};
use chain::{Action, Reference, Request};
use primitives::{Bech32Key, Key, RequestId};

use crate::output::{advise, explain};
use crate::records::Records;
use crate::{Wallet, with_retries};

/// What has become of one request.
#[derive(Debug, PartialEq)]
pub(crate) enum Fate {
    /// It waits at the node, or a block records it.
    Known(Box<RequestStatus>),
    /// The node lacks it, but any block may still record it.
    Lost,
    /// A sealed block has reached its last height. Only a new signature can be recorded.
    Expired,
    /// A saved cancellation has used its nonce or its reference.
    Cancelled,
    /// A sealed block has given its nonce to another request.
    Replaced,
    /// A sealed block has used its nonce or its reference, and the node has pruned that block. It may well have been carried out.
    Pruned,
}

/// What has become of one of the account's references.
pub(crate) enum Use {
    Unused,
    /// The node has this request with it, which may be a cancellation that is not saved.
    Made(Request),
    /// The node lacks this request with it, which this wallet has signed and a block may still record. It may be a cancellation.
    Open(Request),
    /// A saved cancellation has used the reference, or the nonce under which an earlier release signed it.
    Cancelled(api::Error),
}

impl Fate {
    /// Whether nothing that was signed for it can change the account any more.
    pub(crate) fn has_ended(&self) -> bool {
        match self {
            Self::Known(status) => status.is_saved(),
            Self::Lost => false,
            Self::Expired | Self::Cancelled | Self::Replaced | Self::Pruned => true,
        }
    }

    pub(crate) fn is_saved(&self) -> bool {
        matches!(self, Self::Known(status) if status.is_saved()) || *self == Self::Pruned
    }

    pub(crate) fn is_recorded(&self) -> bool {
        matches!(self, Self::Known(status) if status.state > State::Submitted)
    }

    /// The error for `request`, if no later block will record it. That of a pruned one is not final.
    pub(crate) fn death_of(&self, request: &Request) -> Option<api::Error> {
        match self {
            Self::Cancelled if request.nonce().is_some() => Some(api::Error::cancelled()),
            Self::Cancelled => Some(api::Error::reference_cancelled()),
            Self::Replaced => Some(api::Error::new(ErrorCode::NonceUsed, chain::RequestError::NonceUsed)),
            Self::Pruned => {
                let message = "an old block has used this request's nonce or reference, and this node no longer has that block";
                Some(api::Error::new(ErrorCode::Pruned, message))
            }
            Self::Known(_) | Self::Lost | Self::Expired => None,
        }
    }
}

impl Wallet {
    pub(crate) async fn fate(&self, records: &Records, request: &Request) -> anyhow::Result<Fate> {
        Ok(self.fates(records, &[request]).await?.pop().unwrap_or(Fate::Lost))
    }

    /// The fates of some of the account's requests, in their order. The records were read first, so one that is saved meanwhile does
    /// not seem dead.
    pub(crate) async fn fates(&self, records: &Records, requests: &[&Request]) -> anyhow::Result<Vec<Fate>> {
        let (statuses, prunes) = self.statuses(requests.iter().map(|it| it.id())).await?;
        let absent = requests.iter().zip(&statuses).filter(|(_, status)| status.is_none());
        let (cancellations, _) = self.statuses(absent.flat_map(|(it, _)| cancellations_of(it))).await?;
        let mut cancellations =
            cancellations.iter().map(|it| it.as_ref().is_some_and(RequestStatus::is_saved));
        let fate = |(request, status): (&&Request, Option<RequestStatus>)| {
            if let Some(status) = status {
                return Fate::Known(Box::new(status));
            }
            if cancellations.by_ref().take(cancellations_of(request).len()).filter(|it| *it).count() > 0 {
                Fate::Cancelled
            } else if request.nonce().is_some_and(|nonce| nonce < records.account.saved.nonce) {
                if prunes { Fate::Pruned } else { Fate::Replaced }
            } else if request.ends_by(records.sealed) {
                Fate::Expired
            } else {
                Fate::Lost
            }
        };
        let mut fates = Vec::from_iter(requests.iter().zip(statuses).map(fate));
        if prunes {
            self.look_below_the_blocks(records.account.key, requests, &mut fates).await?;
        }
        Ok(fates)
    }

    /// Corrects the fates of the requests whose references the node's deleted blocks have used.
    async fn look_below_the_blocks(
        &self,
        account: Key,
        requests: &[&Request],
        fates: &mut [Fate],
    ) -> anyhow::Result<()> {
        let absent = requests.iter().zip(fates).filter(|(_, it)| matches!(it, Fate::Lost | Fate::Expired));
        for batch in Vec::from_iter(absent.filter(|(it, _)| !it.reference.is_empty())).chunks_mut(MAX_PAGE) {
            let references = Vec::from_iter(batch.iter().map(|(it, _)| it.reference.clone()));
            let used = with_retries(async || self.node.used_references(account, references.clone()).await);
            for ((request, fate), _) in batch.iter_mut().zip(used.await?).filter(|(_, is_used)| *is_used) {
                let Err(error) = self.request_with(account, &request.reference).await else { continue };
                match old_use(&error).ok_or(error)? {
                    // It still has a nonce to use up.
                    _ if request.nonce().is_some() => {}
                    old if old.cancelled => **fate = Fate::Cancelled,
                    _ => **fate = Fate::Pruned,
                }
            }
        }
        Ok(())
    }

    /// Also says whether the node prunes, in which case a deleted block may record a request that it does not know.
    pub(crate) async fn statuses(
        &self,
        ids: impl Iterator<Item = RequestId>,
    ) -> anyhow::Result<(Vec<Option<RequestStatus>>, bool)> {
        let (mut statuses, mut prunes) = (Vec::new(), false);
        for batch in Vec::from_iter(ids).chunks(MAX_PAGE) {
            let answers = match with_retries(async || self.node.requests(batch.to_vec()).await).await {
                Err(error) if error.code() == Some(ErrorCode::Pruned) => {
                    prunes = true;
                    with_retries(async || self.node.recent_requests(batch.to_vec()).await).await?
                }
                answers => answers?,
            };
            anyhow::ensure!(answers.len() == batch.len(), "the node has answered for other requests");
            statuses.extend(answers);
        }
        Ok((statuses, prunes))
    }

    pub(crate) async fn use_of(&self, records: &Records, reference: &Reference) -> anyhow::Result<Use> {
        let kept =
            records.with_reference(reference).filter(|it| !it.has_ended || it.request.nonce().is_some());
        let (kept, have_ended): (Vec<_>, Vec<_>) = kept.map(|it| (&it.request, it.has_ended)).unzip();
        let fates = self.fates(records, &kept).await?;
        // The node is asked last, so that it also shows a request which was made after a cancellation of a nonce.
        let found = self.request_with(records.account.key, reference).await;
        if let Some(old) = found.as_ref().err().and_then(old_use).filter(|it| it.cancelled) {
            return Ok(Use::Cancelled(old));
        }
        match found? {
            Some(it) if it.action == Action::Cancel && self.fate(records, &it).await?.has_ended() => {
                return Ok(Use::Cancelled(cancelled(reference, true)));
            }
            Some(it) => return Ok(Use::Made(it)),
            None => {}
        }
        // No block says which reference a cancelled nonce was for.
        let numbered =
            kept.iter().zip(&fates).filter(|(it, _)| it.nonce().is_some() && it.action.is_payment());
        if let Some((request, Fate::Cancelled)) = numbered.max_by_key(|(it, _)| it.nonce()) {
            return Ok(Use::Cancelled(cancelled(&request.reference, false)));
        }
        let all = kept.into_iter().zip(fates).zip(have_ended);
        let open =
            all.filter(|((_, fate), has_ended)| !has_ended && matches!(fate, Fate::Lost | Fate::Known(_)));
        // A cancellation of a nonce may be on its way, and a named request would escape that.
        let weight = |it: &&Request| (it.action == Action::Cancel, it.nonce(), it.last_height());
        Ok(open.map(|((it, _), _)| it).max_by_key(weight).cloned().map_or(Use::Unused, Use::Open))
    }

    /// Fails if sending `request` again would undo its cancellation, or push aside another request, whose command may have succeeded.
    pub(crate) async fn rule_out_rivals(&self, records: &Records, request: &Request) -> anyhow::Result<()> {
        let fate = self.fate(records, request).await?;
        if fate.is_recorded() || fate.death_of(request).is_some() {
            return Ok(());
        }
        let mut targets = Vec::new();
        if request.action == Action::Cancel {
            targets.extend(records.open().map(Request::id));
        } else if let Some(id) = cancellations_of(request)
            .into_iter()
            .find(|&id| records.entry(id).is_some_and(|it| !it.has_ended))
        {
            return Err(ClientError::Api(being_cancelled(&request.reference, request.id(), id)).into());
        }
        if matches!(fate, Fate::Known(_)) {
            return Ok(());
        }
        let mut rival =
            self.holder_of_nonce(records, request).await?.map(|id| (id, ErrorCode::NonceContested));
        if rival.is_none()
            && !request.reference.is_empty()
            && let Some(other) = self.request_with(request.account, &request.reference).await?
            && other.id() != request.id()
            && !self.fate(records, &other).await?.is_recorded()
        {
            rival = Some((other.id(), ErrorCode::ReferenceContested));
        }
        // A cancellation of a reference is meant for whatever has it, but one of a nonce only for what this wallet has signed.
        let is_target = |(id, code): &(RequestId, ErrorCode)| {
            request.action == Action::Cancel
                && (*code == ErrorCode::ReferenceContested || targets.contains(id))
        };
        let Some((id, code)) = rival.filter(|it| !is_target(it)) else { return Ok(()) };
        let problem =
            format!("the account's request {id} has the same nonce or reference, and is not saved yet");
        let what_to_do = format!("Nothing was sent. See `larkspur wallet status {id}`.");
        Err(ClientError::Api(api::Error { what_to_do, ..api::Error::new(code, problem) }).into())
    }

    /// Another request that waits at the node with the nonce of this one.
    pub(crate) async fn holder_of_nonce(
        &self,
        records: &Records,
        request: &Request,
    ) -> anyhow::Result<Option<RequestId>> {
        let Some(nonce) = request.nonce() else { return Ok(None) };
        let own = [request.id(), Action::Cancel.id(request.account, nonce)];
        let mut waiting = self.waiting(records).await?.into_iter();
        Ok(waiting.find(|it| it.nonce == Some(nonce) && !own.contains(&it.id)).map(|it| it.id))
    }

    /// Fails if an earlier release has signed a payment other than `except` with this nonce, and the node has lost it.
    pub(crate) async fn rule_out_lost_payments(
        &self,
        records: &Records,
        nonce: u64,
        except: Option<RequestId>,
    ) -> anyhow::Result<()> {
        let has_it =
            |it: &&Request| it.nonce() == Some(nonce) && it.action.is_payment() && Some(it.id()) != except;
        for other in records.open().filter(has_it) {
            if self.fate(records, other).await? == Fate::Lost {
                let id = other.id();
                let problem = format!(
                    "nonce {nonce} belongs to the account's request {id}, which this node lacks, although a block may still record it"
                );
                let advice = format!(
                    "Nothing was signed. Send it again with `larkspur wallet resend {id}`. You can then take it back with `larkspur wallet cancel {id}`."
                );
                return Err(api::Error { code: ErrorCode::NonceContested, ..advise(problem, advice) }.into());
            }
        }
        Ok(())
    }

    /// What to tell the owner if `error` says that `request` will never be recorded, and the payment may have been made all the same.
    ///
    /// Without a reference, that may be by a request like it under a later nonce.
    pub(crate) async fn despite(
        &self,
        error: &anyhow::Error,
        request: &Request,
    ) -> anyhow::Result<Option<api::Error>> {
        let (error, id) = (explain(error), request.id());
        if !error.is_final || self.account()? != Some(request.account) {
            return Ok(None);
        }
        let (twin, likeness) = if request.reference.is_empty() {
            let is_all = self.has_key_of(request.account)? && self.was_for_all(request).await?;
            let like = Some(terms_of(&request.action, request.account, is_all));
            let query = RequestQuery { like, last_nonce: Some(u64::MAX), ..RequestQuery::default() };
            let twin = self.signed_at_node(request.account, &query).await?;
            (
                twin.filter(|it| it.nonce() >= request.nonce()),
                "is like it, and may be the same payment".into(),
            )
        } else {
            let twin = match self.use_of(&self.records().await?, &request.reference).await? {
                Use::Made(it) | Use::Open(it) => Some(it),
                Use::Unused | Use::Cancelled(_) => None,
            };
            (twin, format!("has its reference {}", request.reference))
        };
        let Some(twin) = twin.filter(|it| it.id() != id && it.action != Action::Cancel).map(|it| it.id())
        else {
            return Ok(None);
        };
        Ok(Some(api::Error {
            message: format!("no block will record {id}, but the account's request {twin} {likeness}"),
            what_to_do: format!("Before you pay again or refund, see `larkspur wallet status {twin}`."),
            cancelled: error.cancelled && request.reference.is_empty(),
            ..error
        }))
    }

    pub(crate) async fn request_with(
        &self,
        account: Key,
        reference: &Reference,
    ) -> anyhow::Result<Option<Request>> {
        let query = RequestQuery { reference: Some(reference.clone()), ..RequestQuery::default() };
        self.signed_at_node(account, &query).await
    }

    /// Money is lost if the wallet signs again what a node has made up, so it must carry a signature for this network. If that is
    /// another spender's, it [proves nothing](Self::trusts).
    pub(crate) async fn signed_at_node(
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

/// The node's word that a block which it lacks has used a reference, if `error` is that.
pub(crate) fn old_use(error: &anyhow::Error) -> Option<api::Error> {
    Some(explain(error)).filter(|it| it.code == ErrorCode::ReferenceUsed)
}

/// What tells one payment from another. That leaves out the amount of `withdraw all` and the price of a watch, which differ between runs.
pub(crate) fn terms_of(action: &Action, account: Key, is_all: bool) -> RequestId {
    let varies = is_all || matches!(action, Action::Watch { .. });
    action.terms_of_any_amount(account).filter(|_| varies).unwrap_or_else(|| action.terms(account))
}

/// Whether `request` has the recipient and the amount of `action`.
pub(crate) fn asks_for(request: &Request, action: &Action) -> bool {
    terms_of(&request.action, request.account, false) == terms_of(action, request.account, false)
}

/// The ids of the cancellations that would stop `request`: that of its nonce, and that of its reference.
fn cancellations_of(request: &Request) -> Vec<RequestId> {
    let Request { account, reference, .. } = request;
    let of_nonce = request.nonce().map(|nonce| Action::Cancel.id(*account, nonce));
    let of_reference = (!reference.is_empty()).then(|| Action::Cancel.named_id(*account, reference));
    of_nonce.into_iter().chain(of_reference).collect()
}

/// The refusal of a payment whose reference `other` has.
pub(crate) fn taken_by(other: &Request) -> api::Error {
    let (reference, id) = (&other.reference, other.id());
    if other.action == Action::Cancel {
        return will_be_cancelled(reference, id);
    }
    let advice = format!("Nothing was signed. See `larkspur wallet status {id}`.");
    let by =
        other.spender.map(|it| format!(", which the spender {} signed", Bech32Key(it))).unwrap_or_default();
    advise(format!("the reference {reference} already names another payment, {id}{by}"), advice)
}

/// The refusal of a payment whose reference has a cancellation that is not saved yet.
pub(crate) fn will_be_cancelled(reference: &Reference, by: RequestId) -> api::Error {
    api::Error { retryable: false, ..being_cancelled(reference, by, by) }
}

fn being_cancelled(reference: &Reference, id: RequestId, by: RequestId) -> api::Error {
    let (code, name) = match reference {
        none if none.is_empty() => (ErrorCode::NonceContested, format!("the request {id}")),
        reference => (ErrorCode::ReferenceContested, format!("the reference {reference}")),
    };
    let what_to_do = format!("Nothing was signed. See it through with `larkspur wallet resend {by} --wait`.");
    api::Error { what_to_do, ..api::Error::new(code, format!("{name} is being cancelled by {by}")) }
}

/// The refusal of a payment that was cancelled `by_reference`, or else by its nonce.
pub(crate) fn cancelled(reference: &Reference, by_reference: bool) -> api::Error {
    let message = format!("the request with the reference {reference} was cancelled");
    let (kind, caveat) = match by_reference {
        true => (api::Error::reference_cancelled(), String::new()),
        false => (
            api::Error::cancelled(),
            format!(
                " Only its nonce is used up, so first run `larkspur wallet cancel --reference {reference} --wait`, as before a refund."
            ),
        ),
    };
    api::Error {
        message,
        what_to_do: format!("To pay it after all, give a new --reference.{caveat}"),
        ..kind
    }
}
