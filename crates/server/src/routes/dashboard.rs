//! The dashboard's files, which are part of the binary.

use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::routing::get;

use crate::App;

/// The content security policy, with which the browser refuses to load anything from another origin.
const POLICY: &str = "default-src 'self'; base-uri 'none'; frame-ancestors 'none'";

macro_rules! asset {
    ($name:literal, $kind:literal) => {
        (concat!("/dashboard/", $name), $kind, include_str!(concat!("../../dashboard/", $name)))
    };
}

const FILES: [(&str, &str, &str); 16] = [
    ("/", "text/html", include_str!("../../dashboard/index.html")),
    asset!("style.css", "text/css"),
    asset!("logo.svg", "image/svg+xml"),
    asset!("account.js", "text/javascript"),
    asset!("app.js", "text/javascript"),
    asset!("chart.js", "text/javascript"),
    asset!("deposit.js", "text/javascript"),
    asset!("dom.js", "text/javascript"),
    asset!("election.js", "text/javascript"),
    asset!("federation.js", "text/javascript"),
    asset!("format.js", "text/javascript"),
    asset!("overview.js", "text/javascript"),
    asset!("search.js", "text/javascript"),
    asset!("signers.js", "text/javascript"),
    asset!("vault.js", "text/javascript"),
    asset!("withdrawal.js", "text/javascript"),
];

pub(super) fn files() -> Router<App> {
    FILES.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        let headers = [
            (CONTENT_TYPE, kind),
            (CONTENT_SECURITY_POLICY, POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(async move || (headers.clone(), text)))
    })
}
