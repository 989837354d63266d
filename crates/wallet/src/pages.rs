//! The one loop that reads a node's lists.

use std::time::Duration;

use api::{ClientError, Page, Trail};
use serde::Serialize;

use super::with_retries;

/// How long the nodes get to agree on their tip once a list has started over.
const AFTER_A_RESTART: Duration = Duration::from_millis(250);

/// A place in a list.
pub(super) struct Pages {
    from: Option<u64>,
    trail: Trail,
    has_ended: bool,
}

impl Pages {
    pub(super) fn new() -> Self {
        Self::starting_at(None)
    }

    pub(super) fn starting_at(from: Option<u64>) -> Self {
        Self { from, trail: Trail::starting_at(from), has_ended: false }
    }

    /// For an account's requests. That list can start over.
    pub(super) fn of_requests() -> Self {
        Self { trail: Trail::with_restarts(), ..Self::new() }
    }

    /// For an account's deposits, which start over in the same way.
    pub(super) fn of_deposits() -> Self {
        Self::of_requests()
    }

    pub(super) fn has_ended(&self) -> bool {
        self.has_ended
    }

    /// The next page's items, or `None` after the last. It fails if the list is getting nowhere.
    ///
    /// Each page is tried again by itself, because a node's rate limit may never let them all through at once.
    pub(super) async fn next<T: Serialize>(
        &mut self,
        read: impl AsyncFn(Option<u64>) -> Result<Page<T>, ClientError>,
    ) -> Result<Option<Vec<T>>, ClientError> {
        if self.has_ended {
            return Ok(None);
        }
        let page = with_retries(async || read(self.from).await).await?;
        if self.trail.add(&page)? {
            tokio::time::sleep(AFTER_A_RESTART).await;
        }
        (self.has_ended, self.from) = (page.next.is_none(), page.next);
        Ok(Some(page.items))
    }
}

/// The error for a list whose cursor does not advance.
pub(super) fn repeated() -> api::Error {
    api::Error::repeated_page()
}
