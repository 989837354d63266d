//! Keeps web pages out of the operator's port.
//!
//! A page can point its own domain at 127.0.0.1, which is called DNS rebinding, and then read whatever needs no cookie, such as
//! which member this node is. The browser still sends that domain as the `Host`.

use std::net::IpAddr;
use std::sync::Arc;

use api::ErrorCode;
use axum::extract::{Request, State};
use axum::http::header::HOST;
use axum::http::uri::Authority;
use axum::middleware::Next;
use axum::response::Response;

use super::error::{HttpError, Result};

/// Refuses a call unless it is for an IP address, for `localhost` or for one of `names`. Every browser sends a `Host`.
pub(crate) async fn require(
    State(names): State<Arc<[String]>>,
    request: Request,
    next: Next,
) -> Result<Response> {
    let is_ours = |host: Authority| {
        let name = host.host().trim_matches(['[', ']']);
        let mut known = names.iter().map(String::as_str).chain(["localhost"]);
        name.parse::<IpAddr>().is_ok() || known.any(|it| it.eq_ignore_ascii_case(name))
    };
    if request
        .headers()
        .get(HOST)
        .is_some_and(|host| !Authority::try_from(host.as_bytes()).is_ok_and(is_ours))
    {
        let advice = "Call it by its IP address, or add the name to `operator.hosts` in the node's settings.";
        return Err(HttpError::advise(
            ErrorCode::Unauthorized,
            "the operator's port does not go by that name",
            advice,
        ));
    }
    Ok(next.run(request).await)
}
