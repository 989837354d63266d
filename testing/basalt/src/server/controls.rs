//! `POST /control`: mining, reorgs, the market rate, the faucet, coinbases and Core's conditions, for whoever holds the credential.

use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, StatusCode};
use serde_json::{Value, json};

use super::Error;
use super::service::Service;
use crate::control::Command;

const MAX_BLOCKS_AT_ONCE: u32 = 100_000;

pub(super) async fn serve(
    State(service): State<Arc<Service>>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Json<Value>, (StatusCode, String)> {
    let offered = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.strip_prefix("Bearer "));
    if !offered.is_some_and(|offered| service.is_credential(offered)) {
        return Err((StatusCode::UNAUTHORIZED, "the test controls need the credential".into()));
    }
    let command =
        serde_json::from_slice(&body).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
    if matches!(command, Command::Mine { blocks } if blocks > MAX_BLOCKS_AT_ONCE) {
        return Err((StatusCode::BAD_REQUEST, format!("at most {MAX_BLOCKS_AT_ONCE} blocks at once")));
    }
    obey(&service, command).await.map(Json).map_err(|error| match error {
        Error::Chain(_) | Error::Rejected(_) | Error::Faucet(_) => (StatusCode::CONFLICT, error.to_string()),
        _ => (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()),
    })
}

async fn obey(service: &Arc<Service>, command: Command) -> Result<Value, Error> {
    Ok(match command {
        Command::Play { condition } => json!(service.play(condition)),
        Command::Pause => json!(service.set_paused(true).await),
        Command::Resume => json!(service.set_paused(false).await),
        Command::Mine { blocks } => json!(service.blocking(move |s| s.mine(blocks)).await?),
        Command::Reorg { depth } => json!(service.blocking(move |s| s.reorg(depth)).await?),
        Command::MarketRate { sat_per_vb } => {
            json!(service.blocking(move |s| s.set_market_rate(sat_per_vb)).await?)
        }
        Command::Coinbase { outputs } => json!(service.blocking(move |s| s.pay_by_coinbase(&outputs)).await?),
        Command::Faucet { outputs, sat_per_vb } => {
            json!(service.blocking(move |s| s.pay(&outputs, sat_per_vb)).await?)
        }
    })
}
