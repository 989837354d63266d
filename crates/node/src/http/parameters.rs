//! Refuses a query parameter that the OpenAPI document does not list for the route. A misspelt filter or cursor would
//! otherwise be ignored, and the client would take the answer to another question for its own.

use std::sync::Arc;

use api::ErrorCode;
use axum::extract::{MatchedPath, Query, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use serde_json::Value;

use super::error::{HttpError, Result};

pub(super) async fn refuse_unknown(
    State(document): State<Arc<Value>>,
    route: MatchedPath,
    Query(given): Query<Vec<(String, String)>>,
    request: Request,
    next: Next,
) -> Result<Response> {
    let method = if request.method() == Method::POST { "post" } else { "get" };
    let listed = document["paths"][route.as_str()][method]["parameters"].as_array().into_iter().flatten();
    let known: Vec<_> =
        listed.filter(|it| it["in"] == "query").filter_map(|it| it["name"].as_str()).collect();
    if let Some((name, _)) = given.iter().find(|(name, _)| !known.contains(&name.as_str())) {
        let known = if known.is_empty() { "none".into() } else { known.join(", ") };
        let message = format!("unknown query parameter `{name:.64}`: this route takes {known}");
        return Err(HttpError::new(ErrorCode::Malformed, message));
    }
    Ok(next.run(request).await)
}
