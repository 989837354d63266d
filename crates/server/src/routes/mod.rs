//! The routes. Each is declared once, and the OpenAPI document is made from those declarations.

mod amendments;
mod blocks;
mod customers;
mod dashboard;
mod deposits;
mod document;
mod events;
#[cfg(feature = "faults")]
pub(crate) mod faults;
mod feed;
pub(crate) mod metrics;
mod money;
mod operator;
mod proofs;
pub(crate) mod questions;
mod rejoining;
mod requests;
mod search;
mod signers;
mod spenders;
mod status;

use std::sync::Arc;

use axum::routing::get;
use axum::{Json, Router, middleware};
use tokio::sync::Semaphore;
use utoipa::OpenApi;
use utoipa_axum::router::{OpenApiRouter, UtoipaMethodRouter};

use super::limits::LONG_ANSWERS_AT_ONCE;
use super::{App, Port, memory};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Larkspur",
        version = "1",
        description = "Amounts are whole satoshis. Every call may be repeated safely. An unknown query parameter is an error. A node that is not up to date answers 503. A signed request is dead only once an error says `\"final\": true`."
    ),
    components(schemas(api::Error))
)]
struct Document;

/// One path's handlers, under `/v1`. Nesting a router there would add two layers to every call.
macro_rules! routes {
    ($($handler:tt)*) => { under_v1(utoipa_axum::routes!($($handler)*)) };
}

fn under_v1((schemas, mut paths, handlers): UtoipaMethodRouter<App>) -> UtoipaMethodRouter<App> {
    paths.paths = paths.paths.into_iter().map(|(path, item)| (format!("/v1{path}"), item)).collect();
    (schemas, paths, handlers)
}

/// The routes under `/v1`, and the document that describes them.
fn v1(port: Port) -> (Router<App>, serde_json::Value) {
    let permits = Arc::new(Semaphore::new(LONG_ANSWERS_AT_ONCE));
    let long_answers = OpenApiRouter::new()
        .routes(routes!(requests::lookup))
        .routes(routes!(requests::signed_request))
        .routes(routes!(requests::withdrawals))
        .routes(routes!(search::search))
        .routes(routes!(search::account_history))
        .routes(routes!(search::account_requests))
        .routes(routes!(search::used_references))
        .routes(routes!(deposits::account_deposits))
        .routes(routes!(deposits::deposits))
        .routes(routes!(deposits::announce))
        .routes(routes!(customers::deposit_addresses))
        .routes(routes!(feed::deposit_feed))
        .routes(routes!(spenders::spenders))
        .routes(routes!(money::coins))
        .routes(routes!(money::waypoints))
        .routes(routes!(proofs::account_proof))
        .routes(routes!(proofs::walk))
        .routes(routes!(signers::committees))
        .routes(routes!(signers::election))
        .routes(routes!(signers::federation))
        .routes(routes!(amendments::amendments))
        .routes(routes!(blocks::blocks, blocks::submit_block))
        .routes(routes!(blocks::raw_blocks))
        .routes(routes!(blocks::raw_seals))
        .routes(routes!(blocks::raw_roll_calls))
        .route_layer(middleware::from_fn_with_state(permits, memory::limit_concurrency));
    let v1 = OpenApiRouter::new()
        .merge(long_answers)
        .routes(routes!(status::status))
        .routes(routes!(status::history))
        .routes(routes!(status::genesis))
        .routes(routes!(requests::submit))
        .routes(routes!(requests::submit_batch))
        .routes(routes!(requests::request))
        .routes(routes!(requests::withdrawal))
        .routes(routes!(events::events))
        .routes(routes!(money::account))
        .routes(routes!(spenders::spender))
        .routes(routes!(deposits::deposit_address))
        .routes(routes!(customers::owner))
        .routes(routes!(customers::watch_price))
        .routes(routes!(feed::deposit_feed_stream))
        .routes(routes!(money::quote))
        .routes(routes!(money::vault))
        .routes(routes!(signers::signers));
    let v1 = if port == Port::Operator { v1.merge(operator_routes()) } else { v1 };
    let (router, declared) = OpenApiRouter::with_openapi(Document::openapi()).merge(v1).split_for_parts();
    (router, document::complete(serde_json::to_value(declared).expect("the document has a JSON form")))
}

/// The routes of a port, and the document that describes those under `/v1`.
pub(crate) fn all(port: Port, testing: bool) -> (Router<App>, Arc<serde_json::Value>) {
    let (router, document) = v1(port);
    let document = Arc::new(document);
    let shown = document.clone();
    let router = router
        .route("/v1/openapi.json", get(async move || Json(shown)))
        .route("/v1/accounts/{key}/deposit-memo", get(deposits::refuse_memo))
        .merge(dashboard::files());
    (if port == Port::Public { router } else { with_checks(router, testing) }, document)
}

/// Adds what only the operator's port has outside `/v1`.
fn with_checks(router: Router<App>, testing: bool) -> Router<App> {
    let router = router
        .route("/healthz", get(status::health))
        .route("/readyz", get(status::readiness))
        .route("/metrics", get(metrics::metrics));
    match testing {
        #[cfg(feature = "faults")]
        true => router.route("/test/fault", axum::routing::post(faults::inject)),
        _ => router,
    }
}

/// The routes under `/v1/operator/`, which only the operator's port serves.
fn operator_routes() -> OpenApiRouter<App> {
    OpenApiRouter::new()
        .routes(routes!(operator::vote))
        .routes(routes!(operator::approval, operator::approve))
        .routes(routes!(amendments::approved_amendment, amendments::approve_amendment))
        .routes(routes!(operator::recovery, operator::accept_loss))
        .routes(routes!(rejoining::rejoining, rejoining::vouch))
        .routes(routes!(rejoining::confirm_disk))
        .routes(routes!(operator::pause, operator::set_pause))
}

#[cfg(test)]
mod golden_api {
    use serde_json::Value;

    use super::*;

    /// The wording may change.
    fn remove_prose(value: &mut Value) {
        match value {
            Value::Array(items) => items.iter_mut().for_each(remove_prose),
            Value::Object(fields) => {
                fields.retain(|name, it| {
                    !(it.is_string() && matches!(&**name, "description" | "summary" | "operationId"))
                });
                fields.values_mut().for_each(remove_prose);
            }
            _ => {}
        }
    }

    #[test]
    fn every_route_and_schema() {
        let (mut document, mut samples) = (v1(Port::Operator).1, golden::Samples::default());
        remove_prose(&mut document);
        document.sort_all_objects();
        samples.text("version", &document["info"]["version"]);
        for part in [&document["paths"], &document["components"]["schemas"]] {
            part.as_object().unwrap().iter().for_each(|(name, shape)| samples.text(name, shape));
        }
        samples.compare("api.txt");
    }
}
