//! The limits on each client.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::num::{NonZeroU32, NonZeroU64};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use api::{ErrorCode, MAX_PAGE};
use axum::extract::Request;
use axum::response::Response;
use p2p::connection_limiter::{Limits, subscriber};
use primitives::RateLimiter;
use rustix::process::{Resource, getrlimit};

use super::error::{HttpError, Result};
use crate::timeouts;

/// The largest block, in hex.
pub(crate) const MAX_BODY_BYTES: usize = 2 * chain::MAX_BLOCK_BYTES + 1024;
/// The limit on a request's headers. It is also the size of a connection's read and write buffers.
pub(crate) const MAX_HEAD_BYTES: usize = 16 << 10;

/// The memory for all request bodies, responses and unsent events together.
const MAX_MEMORY_BYTES: usize = 64 << 20;
const MAX_CONNECTIONS: usize = 2048;
/// A test cluster simulates thousands of clients from one address.
const MAX_TEST_CONNECTIONS: usize = 4096;

/// What the streams for single accounts may hold together, besides that.
const STREAM_LIMITS: Limits = Limits { connections: 12_000, bytes: 32 << 20 };
/// The events that streams of both kinds share, besides that. It holds all three events of a full payout.
pub(crate) const SHARED_EVENT_BYTES: usize = 8 << 20;
/// The file descriptors that are kept for peers, the operator, the store and Basalt.
const OTHER_DESCRIPTORS: usize = 1_536;

/// What all the connections to the operator's port may hold together.
pub(crate) const OPERATOR_LIMITS: Limits = Limits { connections: 64, bytes: 16 << 20 };

/// By default Linux buffers several megabytes for each socket whose other end does not read. The kernel doubles this
/// figure.
pub(crate) const SOCKET_BUFFER_BYTES: u32 = 32 << 10;
/// The same for a stream for a single account, which mostly carries one status at a time.
pub(crate) const STREAM_SOCKET_BUFFER_BYTES: usize = 8 << 10;
/// A client acknowledges a lone TCP segment only after 40 ms, so either buffer must hold several. On the loopback interface, where
/// a reverse proxy connects, one segment could otherwise fill it.
pub(crate) const SEGMENT_BYTES: u32 = STREAM_SOCKET_BUFFER_BYTES as u32 / 2;

/// How many long responses may be under construction, and so not yet charged to a connection. As many pages of streams may be.
pub(crate) const LONG_ANSWERS_AT_ONCE: usize = 16;

/// A page or a batch costs one more call for every so many items.
const ITEMS_PER_CALL: usize = 20;
/// To look a reference up takes one read of the store, and its answer is one word.
const REFERENCES_PER_CALL: usize = 250;
/// However low the rate, a client that has been quiet can afford the largest page.
const MIN_BURST: NonZeroU32 = NonZeroU32::new(2 * (MAX_PAGE / ITEMS_PER_CALL) as u32).unwrap();

/// The rate limit of each client address. A test node has none, and nor has the operator's port.
pub(crate) struct ClientRateLimits {
    per_second: Option<NonZeroU32>,
    clients: Mutex<BTreeMap<(IpAddr, Allowance), RateLimiter>>,
    started: Instant,
}

/// Each address has two of the same size. A stream that is behind spends all that it can, which would get its client's calls refused.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Allowance {
    Calls,
    Streams,
}

/// One client's quota in the [`ClientRateLimits`], for routes whose cost depends on what is asked.
#[derive(Clone)]
pub(crate) struct ClientQuota {
    rates: Arc<ClientRateLimits>,
    client: (IpAddr, Allowance),
}

impl ClientRateLimits {
    pub(crate) fn new(per_second: Option<NonZeroU32>) -> Self {
        Self { per_second, clients: Mutex::default(), started: Instant::now() }
    }

    /// Keeps the table as small as the number of recent clients.
    pub(crate) async fn prune_idle(&self) {
        while self.per_second.is_some() {
            tokio::time::sleep(timeouts::RATE_LIMIT_PRUNE_INTERVAL).await;
            let now = self.started.elapsed();
            self.clients().retain(|_, limiter| limiter.debt(now) > 0);
        }
    }

    /// Charges a client for these calls, unless that would take it over its limit.
    fn try_charge(&self, client: (IpAddr, Allowance), calls: u32, now: Duration) -> bool {
        let Some(rate) = self.per_second.filter(|_| calls > 0) else { return true };
        let burst = rate.max(MIN_BURST).get();
        self.clients().entry(client).or_insert(limiter(rate)).try_charge(calls.into(), burst.into(), now)
    }

    fn clients(&self) -> MutexGuard<'_, BTreeMap<(IpAddr, Allowance), RateLimiter>> {
        self.clients.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn limiter(per_second: NonZeroU32) -> RateLimiter {
    RateLimiter::new(Duration::from_nanos(1_000_000_000 / NonZeroU64::from(per_second)))
}

impl ClientQuota {
    /// Charges for a page or a batch of this many items.
    pub(crate) fn spend_on(&self, items: usize) -> Result<()> {
        self.spend_on_batch(items, ITEMS_PER_CALL)
    }

    pub(crate) fn spend_on_references(&self, references: usize) -> Result<()> {
        self.spend_on_batch(references, REFERENCES_PER_CALL)
    }

    fn spend_on_batch(&self, items: usize, per_call: usize) -> Result<()> {
        if items > MAX_PAGE {
            return Err(HttpError::new(
                ErrorCode::TooLarge,
                format!("a batch holds at most {MAX_PAGE} items"),
            ));
        }
        self.spend(items.checked_div(per_call).unwrap_or(items) as u32)
    }

    /// Waits until the client can afford this many items of a stream. It pays a page at a time, since it could never afford more.
    pub(crate) async fn pay_for(&self, items: usize) {
        let streams = Self { rates: self.rates.clone(), client: (self.client.0, Allowance::Streams) };
        for paid in (0..items).step_by(MAX_PAGE) {
            while streams.spend_on(items.saturating_sub(paid).min(MAX_PAGE)).is_err() {
                tokio::time::sleep(timeouts::EVENT_STREAM_RETRY).await;
            }
        }
    }

    /// Charges for this many items even beyond the limit, so the client's next calls are refused until it has paid them off.
    pub(crate) fn owe_for(&self, items: usize) {
        let Some(rate) = self.rates.per_second else { return };
        let (calls, now) = ((items / ITEMS_PER_CALL) as u64, self.rates.started.elapsed());
        self.rates.clients().entry(self.client).or_insert(limiter(rate)).charge(calls, now);
    }

    fn spend(&self, calls: u32) -> Result<()> {
        if self.rates.try_charge(self.client, calls, self.rates.started.elapsed()) {
            return Ok(());
        }
        Err(HttpError::new(ErrorCode::RateLimited, "this address has made too many calls"))
    }
}

pub(crate) async fn admit<F: Future<Output = Result<Response>>>(
    rates: &Arc<ClientRateLimits>,
    mut request: Request,
    next: impl FnOnce(Request) -> F,
) -> Result<Response> {
    let client = request.extensions().get::<SocketAddr>().expect("the listener names the client");
    let quota = ClientQuota { rates: rates.clone(), client: (subscriber(client.ip()), Allowance::Calls) };
    quota.spend(1)?;
    request.extensions_mut().insert(quota);
    let answer = tokio::time::timeout(timeouts::HTTP_CALL, next(request)).await;
    answer.map_err(|_| HttpError::new(ErrorCode::Busy, "the call took too long"))?
}

/// What all clients of the public port may hold together.
pub(crate) fn limits(testing: bool) -> Limits {
    Limits {
        connections: if testing { MAX_TEST_CONNECTIONS } else { MAX_CONNECTIONS },
        bytes: MAX_MEMORY_BYTES,
    }
}

/// Streams for single accounts get the file descriptors that are left.
pub(crate) fn stream_limits() -> Limits {
    let descriptors = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
    let left = descriptors.saturating_sub(OTHER_DESCRIPTORS + MAX_CONNECTIONS);
    Limits { connections: STREAM_LIMITS.connections.min(left), ..STREAM_LIMITS }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn host(number: u8) -> (IpAddr, Allowance) {
        ([10, 0, 0, number].into(), Allowance::Calls)
    }

    #[test]
    fn a_client_that_owes_more_than_its_burst_is_refused() {
        let rates = Arc::new(ClientRateLimits::new(NonZeroU32::new(1)));
        let quota = ClientQuota { rates, client: host(1) };

        quota.owe_for(1_000 * MAX_PAGE);

        assert!(quota.spend(1).is_err());
    }

    #[test]
    fn one_burst_pays_for_looking_up_twenty_thousand_references() {
        let rates = Arc::new(ClientRateLimits::new(NonZeroU32::new(100)));
        let quota = ClientQuota { rates, client: host(1) };

        assert!((0..20).all(|_| quota.spend(1).and(quota.spend_on_references(MAX_PAGE)).is_ok()));
        assert!(quota.spend_on_references(MAX_PAGE + 1).is_err());
    }

    #[test]
    fn each_client_has_a_burst_of_its_own_which_refills_at_the_configured_rate() {
        let limits = ClientRateLimits::new(NonZeroU32::new(1_000));
        let charge = |number, calls, at| limits.try_charge(host(number), calls, Duration::from_millis(at));

        assert!(charge(1, 1_000, 0) && !charge(1, 1, 0));
        assert!(charge(2, 1, 0));
        assert!(!charge(1, 6, 5) && charge(1, 5, 5));
    }

    #[tokio::test(start_paused = true)]
    async fn a_stream_can_pay_for_more_than_a_page() {
        let rates = Arc::new(ClientRateLimits::new(NonZeroU32::new(100)));
        let quota = ClientQuota { rates, client: host(1) };

        let paid = tokio::time::timeout(Duration::from_secs(60), quota.pay_for(MAX_PAGE + 1)).await;

        assert!(paid.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_stream_that_has_spent_all_it_may_waits_and_leaves_its_client_a_whole_burst_of_calls() {
        let rates = Arc::new(ClientRateLimits::new(NonZeroU32::new(1)));
        let quota = ClientQuota { rates, client: host(1) };

        let paid = tokio::time::timeout(Duration::from_secs(1), quota.pay_for(100 * MAX_PAGE)).await;

        assert!(paid.is_err());
        assert!(quota.spend_on(MAX_PAGE).and(quota.spend_on(MAX_PAGE)).is_ok());
    }
}
