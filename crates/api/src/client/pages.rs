//! Reading a whole list from a node that limits its clients' rate, or that never lets the list end.

use std::collections::BTreeSet;
use std::time::Duration;

use primitives::Digest;
use serde::Serialize;

use super::error::Result;
use crate::{Error, ErrorCode, Page};

const PAUSE: Duration = Duration::from_millis(250);
/// At the lowest rate, the largest page takes 51 s to afford.
const MOST_PAUSES: usize = 240;

/// How often a list that can start over may come back to an earlier page.
const RESTARTS: usize = 20;
/// A sound list may have an empty page, but not so many in a row.
const MOST_IDLE_PAGES: usize = 500;

/// The pages of a list so far, by which a reader tells that the list is getting nowhere.
#[derive(Default)]
pub struct Trail {
    cursors: BTreeSet<u64>,
    contents: BTreeSet<Digest>,
    idle_pages: usize,
    restarts_left: usize,
}

impl Trail {
    /// For a list that is read from this cursor, and never goes back.
    pub fn starting_at(from: Option<u64>) -> Self {
        Self { cursors: BTreeSet::from_iter(from), ..Self::default() }
    }

    /// For a list that starts over at a node that lacks its cursor's block, as one behind a load balancer may.
    pub fn with_restarts() -> Self {
        Self { restarts_left: RESTARTS, ..Self::default() }
    }

    /// Says whether the list has started over. It fails if that happens too often, or if new cursors bring nothing new.
    pub fn add<T: Serialize>(&mut self, page: &Page<T>) -> std::result::Result<bool, Error> {
        let contents = Digest::of("page", &serde_json::to_vec(&page.items).unwrap_or_default());
        self.idle_pages = if self.contents.insert(contents) { 0 } else { self.idle_pages + 1 };
        if self.idle_pages > MOST_IDLE_PAGES {
            return Err(Error::repeated_page());
        }
        let has_restarted = page.next.is_some_and(|it| !self.cursors.insert(it));
        if has_restarted {
            self.restarts_left = self.restarts_left.checked_sub(1).ok_or_else(Error::repeated_page)?;
            (self.cursors, self.contents) = (BTreeSet::from_iter(page.next), BTreeSet::new());
        }
        Ok(has_restarted)
    }
}

/// Waits out the rate limit, unless the page `is_first`. The caller could only start over, and a long list would be refused again.
pub(super) async fn next_page<T, F: Future<Output = Result<T>>>(
    is_first: bool,
    call: impl Fn() -> F,
) -> Result<T> {
    for _ in 0..MOST_PAUSES {
        match call().await {
            Err(error) if !is_first && error.code() == Some(ErrorCode::RateLimited) => {}
            answer => return answer,
        }
        tokio::time::sleep(PAUSE).await;
    }
    call().await
}
