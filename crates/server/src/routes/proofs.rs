//! What a client needs in order to prove a balance. It checks all of it against Basalt, so it may ask a node that is behind.

use std::sync::Arc;

use api::{AccountProof, BehindQuery, Encoded, ErrorCode, Page, PageQuery, ProofQuery};
use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use chain::{ACCOUNT_ROWS, Chain};
use join::SnapshotProof;
use primitives::{BasaltHeight, Bech32Key, BlockId, Key};
use snapshot::RowProof;

use crate::App;
use crate::error::{HttpError, Result};
use crate::handle::Stopped;
use crate::limits::ClientQuota;
use crate::view::need::{BOTH_CHAINS, NOTHING};

/// An account's row in the newest snapshot that a buried payout vouches for, or the proof that it has none.
///
/// Together with `/vault/walk` and Basalt's headers, it proves the balance to someone who has only genesis. It costs as much as the longest
/// page. The answer is `not_found` until the network has such a snapshot, and `not_ready` from a node that lacks it.
#[utoipa::path(get, path = "/accounts/{key}/proof", tag = "accounts", params(("key" = String, Path), ProofQuery, BehindQuery), responses((status = OK, body = AccountProof)))]
pub(super) async fn account_proof(
    State(app): State<App>,
    Extension(quota): Extension<ClientQuota>,
    Path(Bech32Key(key)): Path<Bech32Key>,
    Query(page): Query<ProofQuery>,
    Query(query): Query<BehindQuery>,
) -> Result<Json<AccountProof>> {
    quota.spend_on(api::MAX_PAGE)?;
    let (chain, anchor) = to_prove_from(&app, query).await?;
    let proof =
        off_thread(chain, move |chain| anchor.map_or(Ok(None), |anchor| prove(chain, anchor, key, page)));
    if let Some(proof) = proof.await?? {
        return Ok(Json(proof));
    }
    app.read(BOTH_CHAINS, |_| ()).await?;
    Err(HttpError::advise(
        ErrorCode::NotFound,
        "no buried payout vouches for a snapshot yet",
        "Ask again after the next election. Snapshots begin with version 3 of the rules.",
    ))
}

/// The steps of a walk of the baton from genesis, oldest first.
///
/// There is about one for each epoch, and each has the proof that it was mined. `from` is a Basalt height. A page holds a block's steps whole.
#[utoipa::path(get, path = "/vault/walk", tag = "vault", params(PageQuery, BehindQuery), responses((status = OK, body = Page<Encoded>)))]
pub(super) async fn walk(
    State(app): State<App>,
    Extension(quota): Extension<ClientQuota>,
    Query(page): Query<PageQuery>,
    Query(query): Query<BehindQuery>,
) -> Result<Json<Page<Encoded>>> {
    let from = BasaltHeight(page.from.unwrap_or_default().try_into().unwrap_or(u32::MAX));
    quota.spend_on(page.length())?;
    let (chain, _) = to_prove_from(&app, query).await?;
    let (steps, next) =
        off_thread(chain, move |chain| join::kept_steps(chain.store(), from, page.length())).await?;
    Ok(Json(Page { items: steps.iter().map(Encoded::of).collect(), next: next.map(|it| it.0.into()) }))
}

async fn to_prove_from(
    app: &App,
    query: BehindQuery,
) -> Result<(Arc<Chain>, Option<(BasaltHeight, BlockId)>)> {
    if query.even_if_behind != Some(true) {
        app.read(BOTH_CHAINS, |_| ()).await?;
    }
    app.read(NOTHING, |view| view.to_prove_from()).await
}

/// `None` if no block up to the one that the `buried` baton `relies_on` commits to a snapshot.
fn prove(
    chain: &Chain,
    (buried, relies_on): (BasaltHeight, BlockId),
    key: Key,
    page: ProofQuery,
) -> Result<Option<AccountProof>> {
    if !chain.commitments().any(|(carrier, _)| carrier.height <= relies_on.height) {
        return Ok(None);
    }
    let lacks = |why: &dyn std::fmt::Display| {
        let advice = "Ask another node, or this one after the next election.";
        HttpError::advise(ErrorCode::NotReady, format!("this node can prove no balance: {why}"), advice)
    };
    let (store, not_kept) =
        (chain.store(), || lacks(&"it keeps no snapshot that a buried payout vouches for"));
    let (SnapshotProof { headers, body }, next) =
        SnapshotProof::page(chain, relies_on, page.from.unwrap_or_default()).ok_or_else(not_kept)?;
    if page.from.is_none() && next.is_some() {
        let problem = "the newest snapshot is too far back for one page of headers";
        return Err(HttpError::advise(
            ErrorCode::NotReady,
            problem,
            "Ask for it in pages, beginning with from=0.",
        ));
    }
    let manifest =
        body.annex.as_ref().and_then(|it| custody::snapshots::manifest(store, it.snapshot()?.root));
    let rows = RowProof::of(manifest.ok_or_else(not_kept)?, &*store.shelf(), ACCOUNT_ROWS, &key.0);
    let walked = join::last_kept_step(store).unwrap_or(chain.genesis().basalt.height);
    Ok(Some(AccountProof {
        rows: Encoded::of(&rows.map_err(|why| lacks(&why))?),
        body: Encoded::of(&body),
        headers: headers.iter().map(Encoded::of).collect(),
        buried,
        waypoints: books::waypoints::waypoints(store, walked, buried).collect(),
        next,
    }))
}

/// These read megabytes. A row that could not be read looks like a missing one, so nothing is given out after a failure.
async fn off_thread<T: Send + 'static>(
    chain: Arc<Chain>,
    read: impl FnOnce(&Chain) -> T + Send + 'static,
) -> Result<T> {
    let read = move || Some(read(&chain)).filter(|_| chain.store().health().is_ok());
    Ok(tokio::task::spawn_blocking(read).await.ok().flatten().ok_or(Stopped)?)
}
