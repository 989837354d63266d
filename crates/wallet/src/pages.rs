//! The one loop that reads a node's lists.

use std::collections::BTreeSet;
use std::time::Duration;

use api::{ClientError, Page};

use super::with_retries;

/// How often a list of requests or deposits may start over, and how long the nodes then get to agree on their tip.
const RESTARTS: usize = 20;
const AFTER_A_RESTART: Duration = Duration::from_millis(250);

/// A place in a list.
pub(super) struct Pages {
    from: Option<u64>,
    followed: BTreeSet<u64>,
    has_ended: bool,
    restarts_left: usize,
}

impl Pages {
    pub(super) fn new() -> Self {
        Self::starting_at(None)
    }

    pub(super) fn starting_at(from: Option<u64>) -> Self {
        Self { from, followed: BTreeSet::from_iter(from), has_ended: false, restarts_left: 0 }
    }

    /// For an account's requests. That list starts over at a node that lacks its cursor's block, as one behind a load balancer may.
    pub(super) fn of_requests() -> Self {
        Self { restarts_left: RESTARTS, ..Self::new() }
    }

    /// For an account's deposits, which start over in the same way.
    pub(super) fn of_deposits() -> Self {
        Self::of_requests()
    }

    /// The next page's items, or `None` after the last. It fails if the list comes back to an earlier page more often than it may.
    ///
    /// Each page is tried again by itself, because a node's rate limit may never let them all through at once.
    pub(super) async fn next<T>(
        &mut self,
        read: impl AsyncFn(Option<u64>) -> Result<Page<T>, ClientError>,
    ) -> Result<Option<Vec<T>>, ClientError> {
        if self.has_ended {
            return Ok(None);
        }
        let Page { items, next } = with_retries(async || read(self.from).await).await?;
        if next.is_some_and(|it| !self.followed.insert(it)) {
            self.restarts_left = self.restarts_left.checked_sub(1).ok_or_else(repeated)?;
            self.followed = BTreeSet::from_iter(next);
            tokio::time::sleep(AFTER_A_RESTART).await;
        }
        (self.has_ended, self.from) = (next.is_none(), next);
        Ok(Some(items))
    }
}

/// The error for a list whose cursor does not advance.
pub(super) fn repeated() -> api::Error {
    api::Error::repeated_page()
}
