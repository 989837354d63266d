//! JSON-RPC as Bitcoin Core frames it: both dialects, batches, and its HTTP statuses.

mod blocks;
mod call;
mod mempool;
mod transactions;

use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{RawQuery, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde_json::{Value, json};

pub(super) use self::blocks::rest_block;
use self::call::{Answer, Code, FULL_QUEUE, Params, WARMING_UP};
use super::service::Service;
use crate::ClientId;
use crate::control::Condition;

const MAX_BATCH_CALLS: usize = 10_000;
const MAX_BATCH_REPLY_BYTES: usize = 256 << 20;

pub(super) async fn serve(
    State(service): State<Arc<Service>>,
    RawQuery(query): RawQuery,
    body: Bytes,
) -> Response {
    match service.condition() {
        Condition::WrongPassword => return StatusCode::UNAUTHORIZED.into_response(),
        Condition::FullQueue => return (StatusCode::SERVICE_UNAVAILABLE, FULL_QUEUE).into_response(),
        _ => {}
    }
    let client = query.and_then(|query| query.strip_prefix("client=")?.parse().ok()).map(ClientId);
    let reply = match serde_json::from_slice(&body) {
        // Core refuses a whole batch for one call.
        Ok(body) if is_forbidden(&service.condition(), &body) => {
            return StatusCode::FORBIDDEN.into_response();
        }
        Ok(Value::Array(calls)) => return batch(&service, client, calls).await,
        Ok(call) => reply_to(&service, client, call).await,
        Err(_) => Some(legacy_reply(Value::Null, Err(Code::Parse.saying("Parse error")))),
    };
    reply
        .map_or(StatusCode::NO_CONTENT.into_response(), |(status, body)| (status, Json(body)).into_response())
}

fn is_forbidden(condition: &Condition, body: &Value) -> bool {
    let calls = body.as_array().map_or(std::slice::from_ref(body), Vec::as_slice);
    calls.iter().filter_map(|call| call["method"].as_str()).any(|method| condition.forbids(method))
}

async fn batch(service: &Arc<Service>, client: Option<ClientId>, calls: Vec<Value>) -> Response {
    let too_large = || {
        let (status, body) =
            legacy_reply(Value::Null, Err(Code::InvalidRequest.saying("Batch is too large")));
        (status, Json(body)).into_response()
    };
    if calls.len() > MAX_BATCH_CALLS {
        return too_large();
    }
    let (mut replies, mut bytes) = (Vec::new(), 0);
    for call in calls {
        if let Some((_, reply)) = reply_to(service, client, call).await {
            let reply = reply.to_string();
            bytes += reply.len();
            replies.push(reply);
        }
        if bytes > MAX_BATCH_REPLY_BYTES {
            return too_large();
        }
    }
    ([("content-type", "application/json")], format!("[{}]", replies.join(","))).into_response()
}

/// A 2.0 call without an id is a notification, and gets no reply.
async fn reply_to(
    service: &Arc<Service>,
    client: Option<ClientId>,
    call: Value,
) -> Option<(StatusCode, Value)> {
    let answer = match (call["method"].as_str(), &call["params"]) {
        (Some(method), Value::Array(params)) => dispatch(service, client, method, Params(params)).await,
        (Some(method), Value::Null) => dispatch(service, client, method, Params(&[])).await,
        (Some(_), _) => Err(Code::InvalidRequest.saying("Params must be an array")),
        (None, _) => Err(Code::InvalidRequest.saying("Method must be a string")),
    };
    if call["jsonrpc"] != "2.0" {
        return Some(legacy_reply(call["id"].clone(), answer));
    }
    let mut reply = json!({"jsonrpc": "2.0", "id": call.get("id")?});
    match answer {
        Ok(result) => reply["result"] = result,
        Err(failure) => reply["error"] = failure.to_json(),
    }
    Some((StatusCode::OK, reply))
}

/// Before 2.0, a reply has both fields and an error shows in the HTTP status too.
fn legacy_reply(id: Value, answer: Answer) -> (StatusCode, Value) {
    let mut reply = json!({"result": null, "error": null, "id": id});
    match answer {
        Ok(result) => {
            reply["result"] = result;
            (StatusCode::OK, reply)
        }
        Err(failure) => {
            reply["error"] = failure.to_json();
            (failure.http_status(), reply)
        }
    }
}

async fn dispatch(
    service: &Arc<Service>,
    client: Option<ClientId>,
    method: &str,
    params: Params<'_>,
) -> Answer {
    let condition = service.condition();
    match method {
        _ if condition == Condition::WarmingUp => Err(Code::InWarmup.saying(WARMING_UP)),
        "getblockchaininfo" => Ok(blocks::chain_info(&*service.ledger().await, &condition)),
        "getblockcount" => Ok(json!(service.tip().height)),
        "getbestblockhash" => Ok(json!(service.tip().hash)),
        "getblockhash" => blocks::hash_at(service, params).await,
        "getblockheader" => blocks::header(service, params).await,
        "getblock" => blocks::block(service, params).await,
        "getblockstats" => blocks::stats(service, params).await,
        "waitfornewblock" => blocks::wait_for_new_block(service, params).await,
        "waitforblockheight" => blocks::wait_for_height(service, params).await,
        "sendrawtransaction" if condition == Condition::FullMempool => {
            Err(Code::Rejected.saying("mempool full"))
        }
        "sendrawtransaction" => transactions::send(service, client, params).await,
        "testmempoolaccept" => transactions::test_accept(service, params).await,
        "getrawtransaction" => transactions::get(service, client, params).await,
        "gettxout" => transactions::output(service, params).await,
        "gettxspendingprevout" if !condition.is_older_than(24) => {
            mempool::spenders(service, client, params).await
        }
        "getmempoolentry" => mempool::entry(service, client, params).await,
        "getmempoolcluster" => mempool::cluster(service, client, params).await,
        "getrawmempool" => mempool::list(service, client, params).await,
        "getmempoolinfo" => Ok(mempool::info(&*service.ledger().await, &condition)),
        "estimatesmartfee" => mempool::estimate(service, client, params).await,
        _ => Err(Code::MethodNotFound.saying("Method not found")),
    }
}
