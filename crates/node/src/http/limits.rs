//! How much one client may take. Every answer costs time on the replica's thread, which signing needs too.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::num::NonZeroU32;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use api::{ErrorCode, MAX_PAGE};
use axum::extract::{ConnectInfo, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use governor::{DefaultKeyedRateLimiter, Quota};

use super::failure::{Failure, Result};

/// The largest block, in hex.
pub(super) const MAX_BODY_BYTES: usize = 2 * chain::MAX_BLOCK_BYTES + 1024;
pub(super) const MAX_HEAD_BYTES: usize = 64 << 10;

const MAX_CONNECTIONS: usize = 512;
const MAX_CONNECTIONS_EACH: usize = 64;
/// A lab plays thousands of clients from one address.
const MAX_TEST_CONNECTIONS: usize = 4096;

/// From the request's head to the answer's. It covers a slow body and the longest long poll.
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

/// Counts open connections, in all and by client.
pub(super) struct Doors {
    open: Arc<Mutex<BTreeMap<IpAddr, usize>>>,
    most: usize,
    most_each: usize,
}

/// One open connection.
pub(super) struct Place {
    open: Arc<Mutex<BTreeMap<IpAddr, usize>>>,
    client: IpAddr,
}

impl Doors {
    pub(super) fn new(testing: bool) -> Self {
        let (most, most_each) = if testing {
            (MAX_TEST_CONNECTIONS, MAX_TEST_CONNECTIONS)
        } else {
            (MAX_CONNECTIONS, MAX_CONNECTIONS_EACH)
        };
        Self { open: Arc::default(), most, most_each }
    }

    pub(super) fn enter(&self, client: IpAddr) -> Option<Place> {
        let (client, mut open) = (subscriber(client), lock(&self.open));
        let has_room = open.values().sum::<usize>() < self.most && open.get(&client) < Some(&self.most_each);
        has_room.then(|| {
            *open.entry(client).or_default() += 1;
            Place { open: self.open.clone(), client }
        })
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut open = lock(&self.open);
        if let Some(others @ 1..) = open.remove(&self.client).map(|count| count - 1) {
            open.insert(self.client, others);
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Whoever has one IPv6 address has its whole /64.
fn subscriber(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_that_takes_all_its_connections_leaves_room_for_others_and_gets_one_back_by_closing_one() {
        let doors = Doors::new(false);
        let greedy = |host: usize| IpAddr::from([0x2001, 0xdb8, 0, 0, 0, 0, 0, host as u16]);
        let mut held: Vec<_> =
            (0..MAX_CONNECTIONS_EACH).map(|host| doors.enter(greedy(host)).unwrap()).collect();

        assert!(doors.enter(greedy(999)).is_none());
        assert!(doors.enter([192, 0, 2, 1].into()).is_some());
        held.pop();
        assert!(doors.enter(greedy(999)).is_some());
    }
}
