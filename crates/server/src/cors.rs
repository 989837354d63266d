//! Lets web pages from the configured origins call the public API.

use axum::Router;
use axum::http::Method;
use axum::http::header::{CONTENT_TYPE, HeaderName, RETRY_AFTER};
use tower_http::cors::{AllowOrigin, CorsLayer};

/// Apply this last, so that a page can read errors too.
pub(crate) fn allow(router: Router, origins: Vec<String>) -> Router {
    if origins.is_empty() {
        return router;
    }
    let seen = HeaderName::from_static("larkspur-seen");
    let origins = AllowOrigin::predicate(move |origin, _| {
        origins.iter().any(|allowed| allowed == "*" || origin == allowed)
    });
    router.layer(
        CorsLayer::new()
            .allow_origin(origins)
            .allow_methods([Method::GET, Method::POST])
            .allow_headers([CONTENT_TYPE, HeaderName::from_static("last-event-id"), seen.clone()])
            .expose_headers([RETRY_AFTER, seen]),
    )
}
