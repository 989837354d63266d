//! How much one client may take. Every answer costs time on the replica's thread, which signing needs too.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use api::{ErrorCode, MAX_PAGE};
use axum::extract::{ConnectInfo, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use governor::{DefaultKeyedRateLimiter, Quota};
use p2p::connection_limiter::{Limits, subscriber};

use super::failure::{Failure, Result};

/// The largest block, in hex.
pub(super) const MAX_BODY_BYTES: usize = 2 * chain::MAX_BLOCK_BYTES + 1024;
/// It is also the size of a connection's buffers for reading and for writing.
pub(super) const MAX_HEAD_BYTES: usize = 16 << 10;

/// For all request bodies, answers and unsent events together.
const MEMORY_BUDGET: usize = 64 << 20;
const MAX_CONNECTIONS: usize = 512;
/// A lab plays thousands of clients from one address.
const MAX_TEST_CONNECTIONS: usize = 4096;

/// Left to itself, Linux keeps several megabytes for each socket whose other end does not read. It doubles this figure.
pub(super) const SOCKET_BUFFER_BYTES: u32 = 128 << 10;

/// How many long answers may be in the making, and so not yet charged to the budget.
pub(super) const LONG_ANSWERS_AT_ONCE: usize = 16;

/// How long the node waits for a client: for its next request's head, for that request's body, and for it to read on.
pub(super) const CLIENT_TIMEOUT: Duration = Duration::from_secs(10);

/// From the request's head to the answer's. It covers the longest long poll.
const DEADLINE: Duration = Duration::from_secs(40);

/// A page or a batch costs one more call for every so many items.
const ITEMS_PER_CALL: usize = 20;
/// However low the rate, a client that has been quiet can afford the largest page.
const LEAST_BURST: NonZeroU32 = NonZeroU32::new(2 * (MAX_PAGE / ITEMS_PER_CALL) as u32).unwrap();
const FORGET_EVERY: Duration = Duration::from_secs(5);

/// Each client's rate of calls.
pub(super) struct Rates(Option<DefaultKeyedRateLimiter<IpAddr>>);

/// The caller's share of the [`Rates`], for routes whose cost depends on what is asked.
#[derive(Clone)]
pub(super) struct Allowance {
    rates: Arc<Rates>,
    client: IpAddr,
}

impl Rates {
    pub(super) fn new(per_second: Option<NonZeroU32>) -> Self {
        let quota = |rate: NonZeroU32| Quota::per_second(rate).allow_burst(rate.max(LEAST_BURST));
        Self(per_second.map(quota).map(DefaultKeyedRateLimiter::keyed))
    }

    /// Keeps the table as small as the number of recent clients.
    pub(super) async fn forget_idle(&self) {
        while let Some(limiter) = &self.0 {
            tokio::time::sleep(FORGET_EVERY).await;
            limiter.retain_recent();
            limiter.shrink_to_fit();
        }
    }
}

impl Allowance {
    /// Pays for a page or a batch.
    pub(super) fn spend_on(&self, items: usize) -> Result<()> {
        if items > MAX_PAGE {
            return Err(Failure::new(ErrorCode::TooLarge, format!("a batch holds at most {MAX_PAGE} items")));
        }
        self.spend((items / ITEMS_PER_CALL) as u32)
    }

    fn spend(&self, calls: u32) -> Result<()> {
        let (Some(limiter), Some(calls)) = (&self.rates.0, NonZeroU32::new(calls)) else { return Ok(()) };
        match limiter.check_key_n(&self.client, calls) {
            Ok(Ok(())) => Ok(()),
            _ => Err(Failure::new(ErrorCode::RateLimited, "this address has made too many calls")),
        }
    }
}

pub(super) async fn admit(
    State(rates): State<Arc<Rates>>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    mut request: Request,
    next: Next,
) -> Result<Response> {
    let allowance = Allowance { rates, client: subscriber(client.ip()) };
    allowance.spend(1)?;
    request.extensions_mut().insert(allowance);
    let answer = tokio::time::timeout(DEADLINE, next.run(request)).await;
    answer.map_err(|_| Failure::new(ErrorCode::Busy, "the call took too long"))
}

/// What all clients may hold together.
pub(super) fn limits(testing: bool) -> Limits {
    Limits { connections: if testing { MAX_TEST_CONNECTIONS } else { MAX_CONNECTIONS }, bytes: MEMORY_BUDGET }
}
