//! Larkspur's blocks and seals.

use api::{BehindQuery, BlockRef, BlockSummary, Encoded, ErrorCode, Page, PageQuery};
use axum::extract::{Query, State};
use axum::{Extension, Json};
use chain::Block;
use primitives::Height;

use crate::App;
use crate::error::{HttpError, Result};
use crate::limits::ClientQuota;
use crate::view::need::LARKSPUR;

/// The best chain's headers and request ids, by height from 1.
#[utoipa::path(get, path = "/blocks", tag = "blocks", params(PageQuery, BehindQuery), responses((status = OK, body = Page<BlockSummary>)))]
pub(super) async fn blocks(
    State(app): State<App>,
    Extension(quota): Extension<ClientQuota>,
    Query(page): Query<PageQuery>,
    Query(query): Query<BehindQuery>,
) -> Result<Json<Page<BlockSummary>>> {
    quota.spend_on(page.length())?;
    let (blocks, sealed) = read_page(&app, page, query).await?;
    Ok(Json(blocks.map(|block| BlockSummary::of(&block, app.node.genesis(), sealed))))
}

/// The best chain's whole blocks, by height from 1.
#[utoipa::path(get, path = "/blocks/raw", tag = "blocks", params(PageQuery, BehindQuery), responses((status = OK, body = Page<Encoded>)))]
pub(super) async fn raw_blocks(
    State(app): State<App>,
    Extension(quota): Extension<ClientQuota>,
    Query(page): Query<PageQuery>,
    Query(query): Query<BehindQuery>,
) -> Result<Json<Page<Encoded>>> {
    quota.spend_on(page.length())?;
    Ok(Json(read_page(&app, page, query).await?.0.map(|block| Encoded::of(&block))))
}

/// The blocks, and the sealed height.
async fn read_page(app: &App, page: PageQuery, query: BehindQuery) -> Result<(Page<Block>, Height)> {
    let need = LARKSPUR.unless_waived(query.even_if_behind);
    app.look_or_final(need, |view| Ok((view.blocks(page)?, view.sealed())), |view| view.blocks(page).map(Ok))
        .await?
}

/// The seals that changed the office, then the newest.
#[utoipa::path(get, path = "/seals/raw", tag = "blocks", params(PageQuery, BehindQuery), responses((status = OK, body = Page<Encoded>)))]
pub(super) async fn raw_seals(
    State(app): State<App>,
    Extension(quota): Extension<ClientQuota>,
    Query(page): Query<PageQuery>,
    Query(query): Query<BehindQuery>,
) -> Result<Json<Page<Encoded>>> {
    quota.spend_on(page.length())?;
    Ok(Json(
        app.look(LARKSPUR.and_the_office().unless_waived(query.even_if_behind), move |view| view.seals(page))
            .await??
            .map(|seal| Encoded::of(&seal)),
    ))
}

/// In an emergency, the devices' signed words from this node's last roll call.
///
/// They tell an audit what is final while no seal can. At other times the list is empty.
#[utoipa::path(get, path = "/roll-calls/raw", tag = "blocks", responses((status = OK, body = Vec<Encoded>)))]
pub(super) async fn raw_roll_calls(State(app): State<App>) -> Result<Json<Vec<Encoded>>> {
    Ok(Json(Vec::from_iter(app.read(LARKSPUR, |view| view.emergency_words()).await?)))
}

/// Hand the node a block, as a peer would.
///
/// Success means that the block is not invalid, not that it is on the best chain.
#[utoipa::path(post, path = "/blocks", tag = "blocks", request_body = Encoded, responses((status = OK, body = BlockRef)))]
pub(super) async fn submit_block(
    State(app): State<App>,
    Extension(quota): Extension<ClientQuota>,
    Json(block): Json<Encoded>,
) -> Result<Json<BlockRef>> {
    let block: Block = block.decode().map_err(|why| HttpError::new(ErrorCode::Malformed, why))?;
    quota.spend_on(block.body.requests.len().min(api::MAX_PAGE))?;
    let id = block.id();
    app.node.call(|replica, now| replica.submit_block(block, now)).await??;
    Ok(Json(id.into()))
}
