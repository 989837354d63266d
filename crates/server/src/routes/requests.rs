//! Submitting requests, and finding them again.

use std::time::Instant;

use api::schema::SignedRequest;
use api::{BehindQuery, ErrorCode, Lookup, Outcome, Page, PageQuery, RequestQuery, RequestStatus, Submitted};
use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use chain::{Action, Chain, CheckedRequest, Ending, Request, RequestError, duplicate_id};
use futures::StreamExt;
use p2p::inbox::Priority;
use primitives::{Bech32Key, Now, RequestId, Seq};
use replica::{Needs, Replica, Standing, Unready};

use crate::App;
use crate::error::{HttpError, Result};
use crate::limits::ClientQuota;
use crate::signatures::{self, Checked};
use crate::view::need::{BEST_CHAIN, BOTH_CHAINS, LARKSPUR, OnLarkspur};
use crate::view::{Snapshot, Unchecked, or_else_soon};

/// Submit a signed request.
///
/// Sending the same request again, to any node and at any time, changes nothing and gives the same id. A refusal
/// does not mean that the request is dead: until an error has `"final": true`, keep the payment's reference or its nonce.
#[utoipa::path(post, path = "/requests", tag = "requests", request_body = SignedRequest, responses((status = OK, body = Submitted)))]
pub(super) async fn submit(State(app): State<App>, Json(request): Json<Request>) -> Result<Json<Submitted>> {
    let checked = [app.checker.check(request)];
    let mut outcomes = submit_all(&app, Priority::Client, &checked).await?;
    confirm(&app, &checked, &mut outcomes).await;
    outcomes.pop().unwrap_or_else(|| Err(Unready::NoWord.into())).map(Json)
}

/// Submit up to 1,000 signed requests, in order.
///
/// If the whole call fails, some may have been taken. Send them all again.
#[utoipa::path(post, path = "/requests/batch", tag = "requests", request_body = Vec<SignedRequest>, responses((status = OK, body = Vec<Outcome>)))]
pub(super) async fn submit_batch(
    State(app): State<App>,
    Extension(quota): Extension<ClientQuota>,
    Json(requests): Json<Vec<Request>>,
) -> Result<Json<Vec<Outcome>>> {
    quota.spend_on(requests.len())?;
    let (mut checked, mut outcomes, count) = (Vec::new(), Vec::new(), requests.len());
    let mut pieces = app.checker.check_batch(requests);
    while let Some(piece) = pieces.next().await {
        checked.extend(piece.iter().flatten().cloned());
        match async { submit_all(&app, Priority::Requests, &piece?).await }.await {
            Ok(taken) => outcomes.extend(taken),
            // Later nonces would only wait behind a gap, so the rest is refused too.
            Err(HttpError(busy)) if busy.code == ErrorCode::Busy => {
                outcomes.resize_with(count, || Err(busy.clone().into()));
                break;
            }
            Err(failure) => return Err(failure),
        }
    }
    confirm(&app, &checked, &mut outcomes).await;
    let describe = |taken: Result<_>| taken.map_or_else(|no| Outcome::Refused(no.0), Outcome::Submitted);
    Ok(Json(outcomes.into_iter().map(describe).collect()))
}

/// To call a request taken or contested is to say that no saved one has ended it, and that takes a roll call. It comes last, so that it
/// delays the answer and not the request.
///
/// Requests must be recorded while the devices are away, so the node keeps and relays one that it cannot vouch for.
async fn confirm(app: &App, requests: &[Checked], outcomes: &mut [Result<Submitted>]) {
    let is_contested =
        |no: &HttpError| matches!(no.0.code, ErrorCode::NonceContested | ErrorCode::ReferenceContested);
    let open = requests.iter().zip(outcomes).filter(|(_, it)| it.as_ref().err().is_none_or(is_contested));
    let (requests, outcomes): (Vec<_>, Vec<_>) =
        open.filter_map(|(request, it)| Some((request.as_ref().ok()?, it))).unzip();
    if requests.is_empty() {
        return;
    }
    let verdicts = or_else_soon(by_the_seal(app, &requests), by_the_best_chain(app, &requests)).await;
    let verdicts = verdicts.unwrap_or_else(|_| Vec::from_iter(requests.iter().map(|_| Verdict::Unsure)));
    for (outcome, verdict) in outcomes.into_iter().zip(verdicts) {
        match (verdict, &outcome) {
            (Verdict::Open, _) => {}
            (Verdict::Ended(refusal), _) => *outcome = Err(refusal),
            (Verdict::Unsure, Ok(kept)) => *outcome = Err(api::Error::unconfirmed(kept.id).into()),
            (Verdict::Unsure, Err(_)) => *outcome = Err(Unready::NoWord.into()),
        }
    }
}

/// Whether what is final rules a request out.
enum Verdict {
    Open,
    Ended(HttpError),
    Unsure,
}

async fn by_the_seal(app: &App, requests: &[&CheckedRequest]) -> Result<Vec<Verdict>> {
    let judge = |view: &OnLarkspur<&Snapshot>, request| match view.chain().sealed_refusal(request) {
        Some(refusal)
            if needs_history(view.chain(), request, &refusal)
                && let Err(lack) = view.check_history() =>
        {
            Verdict::Ended(lack)
        }
        Some(refusal) => Verdict::Ended(explain(view.chain(), request, refusal)),
        None => Verdict::Open,
    };
    app.look(LARKSPUR, |view| requests.iter().map(|it| judge(&view, it.request())).collect()).await
}

/// For when the devices have stopped in the middle of a seal.
async fn by_the_best_chain(app: &App, requests: &[&CheckedRequest]) -> Result<Vec<Verdict>> {
    let judge = |is_open| if is_open { Verdict::Open } else { Verdict::Unsure };
    app.look(BEST_CHAIN, |view| requests.iter().map(|it| judge(view.is_open(it.request()))).collect()).await
}

/// Taking a withdrawal to a Taproot address may need a roll call, and most refusals do. The first
/// such request waits for one, and so do those after it, since their order matters.
async fn submit_all(app: &App, priority: Priority, requests: &[Checked]) -> Result<Vec<Result<Submitted>>> {
    if !app.node.inbox.accepts(Priority::Requests, Instant::now()) {
        return Err(signatures::busy());
    }
    let in_sync = Needs::LARKSPUR.without_a_roll_call();
    let all = requests.to_vec();
    let sure = app.attempt(priority, in_sync, move |replica, now, standing| {
        standing.check(in_sync)?;
        let outcomes = all.into_iter().map(|it| submit_one(replica, it, standing, now));
        let sure = outcomes.take_while(|it| !it.as_ref().is_err_and(|no| no.0.code == ErrorCode::NotReady));
        Ok(Vec::from_iter(sure))
    });
    let mut outcomes = sure.await?.if_current()?;
    let rest = Vec::from_iter(requests.iter().skip(outcomes.len()).cloned());
    if !rest.is_empty() {
        let answer = app.attempt(priority, Needs::LARKSPUR, move |replica, now, standing| {
            standing.check(in_sync)?;
            Ok::<_, Unready>(Vec::from_iter(
                rest.into_iter().map(|it| submit_one(replica, it, standing, now)),
            ))
        });
        let answer = answer.await?;
        let (is_current, more) = (answer.is_current(), answer.value);
        let withhold = |no: HttpError| if no.0.is_final && !is_current { Unready::NoWord.into() } else { no };
        outcomes.extend(more?.into_iter().map(|outcome| outcome.map_err(withhold)));
    }
    Ok(outcomes)
}

fn submit_one(replica: &mut Replica, checked: Checked, standing: &Standing, now: Now) -> Result<Submitted> {
    let checked = checked?;
    let (id, request) = (checked.id(), checked.request().clone());
    // One that this node already holds came from a peer. It will be paid, so refusing it would mislead its sender.
    if let Action::Withdraw { script, .. } = &request.action
        && let Err(failure) = Unchecked::new(replica, now).check_recipient(script, standing)
        && replica.chain().request_status(id).is_none()
    {
        return Err(failure);
    }
    let outcome = replica.submit_checked(checked);
    let chain = replica.chain();
    let repeat = chain.repeats_reference(&request);
    let refusal = match (outcome, repeat) {
        (Ok(_), None) => return Ok(Submitted { id }),
        // The node has taken it only to have its nonce used up.
        (Ok(_), Some(repeat)) => repeat,
        (Err(RequestError::NonceContested), Some(repeat))
            if chain.request_status(duplicate_id(id)).is_some() =>
        {
            repeat
        }
        (Err(refusal), _) => refusal,
    };
    if needs_history(chain, &request, &refusal) {
        standing.check(Needs::NOTHING.and_history())?;
    }
    standing.check_refusal(&request, &refusal)?;
    Err(explain(chain, &request, refusal))
}

/// Whether an old block may record this very request, whose sender would then pay again under the next nonce.
fn needs_history(chain: &Chain, request: &Request, refusal: &RequestError) -> bool {
    *refusal == RequestError::NonceUsed && !chain.is_cancelled(request)
}

fn explain(chain: &Chain, request: &Request, refusal: RequestError) -> HttpError {
    let is_cancelled = || chain.is_cancelled(request);
    let is_repeat = || chain.repeats_reference(request) == Some(RequestError::ReferenceUsed);
    let HttpError(plain) = refusal.into();
    HttpError(match refusal {
        RequestError::NonceUsed if is_cancelled() => api::Error::cancelled(),
        RequestError::NonceUsed if is_repeat() => api::Error::duplicate(),
        // To its sender, "final" means that the nonce is used, and that it is time to sign under the next.
        RequestError::ReferenceUsed if request.nonce().is_some() => api::Error { is_final: false, ..plain },
        RequestError::ReferenceUsed if is_cancelled() => api::Error::reference_cancelled(),
        _ => plain,
    })
}

/// Where a request is.
///
/// If this node remembers that it was cancelled, the answer is the error `nonce_used` or `reference_used`, with `"cancelled": true`.
/// One that a sealed block has recorded as a duplicate gets a plain `nonce_used`.
#[utoipa::path(get, path = "/requests/{id}", tag = "requests", params(("id" = String, Path), BehindQuery), responses((status = OK, body = RequestStatus)))]
pub(super) async fn request(
    State(app): State<App>,
    Path(id): Path<RequestId>,
    Query(query): Query<BehindQuery>,
) -> Result<Json<RequestStatus>> {
    let status = app.look_or_final(
        BOTH_CHAINS,
        move |view| match view.queue().request(id) {
            Some(status) => Ok(Json(status)),
            None => Err(HttpError(match view.ending(id) {
                Some(Ending::NonceCancelled) => api::Error::cancelled(),
                Some(Ending::ReferenceCancelled) => api::Error::reference_cancelled(),
                Some(Ending::Duplicate) => api::Error::duplicate(),
                None if let Err(lack) = view.check_history() => return Err(lack),
                None => api::Error::new(ErrorCode::NotFound, "this node knows no such request"),
            })),
        },
        |view| view.as_asked(query).request(id).map(|it| Ok(Json(it))),
    );
    status.await?
}

/// Where up to 1,000 requests are.
///
/// The answers come in the order asked, with null for a request that this node does not know. Such a request may
/// still be recorded: submit it again to learn more.
#[utoipa::path(post, path = "/requests/lookup", tag = "requests", request_body = Lookup, responses((status = OK, body = Vec<Option<RequestStatus>>)))]
pub(super) async fn lookup(
    State(app): State<App>,
    Extension(quota): Extension<ClientQuota>,
    Json(Lookup { ids, even_if_pruned }): Json<Lookup>,
) -> Result<Json<Vec<Option<RequestStatus>>>> {
    quota.spend_on(ids.len())?;
    let statuses = app.look_or_final(
        BOTH_CHAINS,
        |view| {
            let queue = view.queue();
            let statuses = Vec::from_iter(ids.iter().map(|&id| queue.request(id)));
            match view.check_history() {
                Err(lack) if even_if_pruned && lack.0.code == ErrorCode::Pruned => Ok(statuses),
                Err(lack) if statuses.iter().any(Option::is_none) => Err(lack),
                _ => Ok(statuses),
            }
        },
        |view| view.requests(&ids).map(Ok),
    );
    statuses.await?.map(Json)
}

/// One of an account's requests as it was signed, by its reference, its id or its terms.
///
/// It needs no index. The answer is null unless the request is recorded or waits in this node's mempool, so another node may
/// still hold one.
#[utoipa::path(get, path = "/accounts/{key}/request", tag = "requests", params(("key" = String, Path), RequestQuery), responses((status = OK, body = Option<SignedRequest>)))]
pub(super) async fn signed_request(
    State(app): State<App>,
    Extension(quota): Extension<ClientQuota>,
    Path(Bech32Key(key)): Path<Bech32Key>,
    Query(query): Query<RequestQuery>,
) -> Result<Json<Option<Request>>> {
    // It may read a whole block.
    quota.spend_on(PageQuery::default().length())?;
    let request = app.look_or_final(
        LARKSPUR,
        |view| view.signed_request(key, query.clone()),
        |view| view.signed_request(key, query.clone()).map(|it| Ok(Some(it))),
    );
    request.await?.map(Json)
}

/// The withdrawal at one place in the queue.
#[utoipa::path(get, path = "/withdrawals/{seq}", tag = "requests", params(("seq" = u64, Path), BehindQuery), responses((status = OK, body = RequestStatus)))]
pub(super) async fn withdrawal(
    State(app): State<App>,
    Path(seq): Path<Seq>,
    Query(query): Query<BehindQuery>,
) -> Result<Json<RequestStatus>> {
    let status = app.look_or_final(
        BOTH_CHAINS,
        |view| view.check_queue_from(seq).map(|()| view.queue().withdrawals(seq, 1).pop()),
        |view| view.as_asked(query).withdrawal(seq).map(Some).map(Ok),
    );
    status.await??.map(Json).ok_or_else(|| HttpError::new(ErrorCode::NotFound, "the queue is not that long"))
}

/// The queue, by `seq`.
#[utoipa::path(get, path = "/withdrawals", tag = "requests", params(PageQuery), responses((status = OK, body = Page<RequestStatus>)))]
pub(super) async fn withdrawals(
    State(app): State<App>,
    Extension(quota): Extension<ClientQuota>,
    Query(page): Query<PageQuery>,
) -> Result<Json<Page<RequestStatus>>> {
    quota.spend_on(page.length())?;
    let found = app.look_or_final(
        BOTH_CHAINS,
        |view| view.check_queue_from(Seq(page.start())).map(|()| view.queue().page(page)),
        |view| view.withdrawals(page).map(Ok),
    );
    found.await?.map(Json)
}
