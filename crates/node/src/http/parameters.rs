//! Refuses a query parameter that the OpenAPI document does not list for the route. A misspelt filter or cursor would
//! otherwise be ignored, and the client would take the answer to another question for its own.

use api::ErrorCode;
use axum::extract::{MatchedPath, Query, Request};
use axum::http::Method;
use axum::response::{IntoResponse, Response};
use serde_json::Value;

use super::error::HttpError;

/// Routes that are not in the document, such as the dashboard's, take any parameter.
pub(super) fn refusal(document: &Value, request: &Request) -> Option<Response> {
    request.uri().query()?;
    let route = document["paths"].get(request.extensions().get::<MatchedPath>()?.as_str())?;
    let given = match Query::<Vec<(String, String)>>::try_from_uri(request.uri()) {
        Ok(given) => given,
        Err(rejection) => return Some(rejection.into_response()),
    };
    let method = if request.method() == Method::POST { "post" } else { "get" };
    let listed = route[method]["parameters"].as_array().into_iter().flatten();
    let known: Vec<_> =
        listed.filter(|it| it["in"] == "query").filter_map(|it| it["name"].as_str()).collect();
    let (name, _) = given.iter().find(|(name, _)| !known.contains(&name.as_str()))?;
    let known = if known.is_empty() { "none".into() } else { known.join(", ") };
    let message = format!("unknown query parameter `{name:.64}`: this route takes {known}");
    Some(HttpError::new(ErrorCode::Malformed, message).into_response())
}
