//! Every list is read in bounded pages.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The most items in a page or a batch.
pub const MAX_PAGE: usize = 1000;

const DEFAULT_PAGE: usize = 100;

/// Which part of a list to read.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PageQuery {
    /// The height, `seq` or index of the first item. The default is the start of the list.
    pub from: Option<u64>,
    /// At most this many items: 100 by default, and never more than 1,000. A page may be shorter.
    pub limit: Option<usize>,
}

/// A part of a list.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Page<T> {
    /// In the list's order.
    pub items: Vec<T>,
    /// The `from` of the next page, or null at the end of the list.
    pub next: Option<u64>,
}

impl PageQuery {
    /// The longest page that starts at `from`.
    pub const fn starting_at(from: u64) -> Self {
        Self { from: Some(from), limit: Some(MAX_PAGE) }
    }

    /// Where the page starts.
    pub fn start(&self) -> u64 {
        self.from.unwrap_or(0)
    }

    /// How many items it may hold.
    pub fn length(&self) -> usize {
        self.limit.unwrap_or(DEFAULT_PAGE).clamp(1, MAX_PAGE)
    }
}

impl<T> Page<T> {
    /// The `items` numbered from `start`, in a list whose numbers stay below `end`.
    pub fn new(items: Vec<T>, start: u64, end: u64) -> Self {
        let after = start.saturating_add(items.len() as u64);
        Self { next: (!items.is_empty() && after < end).then_some(after), items }
    }

    /// Cuts the page that `query` asks for out of a whole list.
    pub fn cut(list: impl Iterator<Item = T>, query: PageQuery) -> Self {
        let mut rest = list.skip(usize::try_from(query.start()).unwrap_or(usize::MAX));
        let items = rest.by_ref().take(query.length()).collect();
        Self::new(items, query.start(), if rest.next().is_some() { u64::MAX } else { 0 })
    }

    /// The same page, with each item changed.
    pub fn map<U>(self, change: impl FnMut(T) -> U) -> Page<U> {
        Page { items: self.items.into_iter().map(change).collect(), next: self.next }
    }
}
