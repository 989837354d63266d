//! Refuses a method or a query parameter that the OpenAPI document does not list for the route. A misspelt filter or cursor would
//! otherwise be ignored, and the client would take the answer to another question for its own.

use api::ErrorCode;
use axum::extract::{MatchedPath, Query, Request};
use axum::http::header::ALLOW;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use serde_json::Value;

use super::error::HttpError;

/// Routes that are not in the document, such as the dashboard's, take any parameter.
pub(crate) fn refusal(document: &Value, request: &Request) -> Option<Response> {
    let route = document["paths"].get(request.extensions().get::<MatchedPath>()?.as_str())?;
    let operation = match *request.method() {
        Method::GET | Method::HEAD => route.get("get"),
        Method::POST => route.get("post"),
        _ => None,
    };
    let Some(operation) = operation else { return Some(wrong_method(route)) };
    request.uri().query()?;
    let given = match Query::<Vec<(String, String)>>::try_from_uri(request.uri()) {
        Ok(given) => given,
        Err(rejection) => return Some(rejection.into_response()),
    };
    let listed = operation["parameters"].as_array().into_iter().flatten();
    let known: Vec<_> =
        listed.filter(|it| it["in"] == "query").filter_map(|it| it["name"].as_str()).collect();
    let (name, _) = given.iter().find(|(name, _)| !known.contains(&name.as_str()))?;
    let known = if known.is_empty() { "none".into() } else { known.join(", ") };
    let message = format!("unknown query parameter `{name:.64}`: this route takes {known}");
    Some(HttpError::new(ErrorCode::Malformed, message).into_response())
}

fn wrong_method(route: &Value) -> Response {
    let allowed = [("get", "GET, HEAD"), ("post", "POST")].map(|(it, names)| route.get(it).and(Some(names)));
    let allowed = Vec::from_iter(allowed.into_iter().flatten()).join(", ");
    let refusal = HttpError::new(ErrorCode::NoSuchRoute, format!("this path takes only {allowed}"));
    (StatusCode::METHOD_NOT_ALLOWED, [(ALLOW, allowed)], refusal).into_response()
}
