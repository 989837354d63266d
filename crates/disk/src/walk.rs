//! Rows in the order of their keys, and how the rows of several layers become one such walk.

use std::cmp::Ordering::Equal;
use std::sync::Arc;

use store::StoreError;

use super::page::{Page, PageEntry, compare};

pub(super) type Walk<'a> = Box<dyn Iterator<Item = Result<Row, StoreError>> + 'a>;

/// A key with its value, or with its removal, which hides the value of an older layer.
pub(super) struct Row {
    pub(super) page: Arc<Page>,
    pub(super) index: usize,
}

impl Row {
    pub(super) fn key(&self) -> &[u8] {
        self.page.key(self.index)
    }

    pub(super) fn entry(&self) -> PageEntry<'_> {
        self.page.entry(self.index)
    }
}

/// The rows of one table from a key, which is included, for as long as their keys begin with `within`.
#[derive(Clone, Copy)]
pub(super) struct Span<'a> {
    pub(super) from: &'a [u8],
    /// The start of `from`. It is empty for a downward span.
    pub(super) within: &'a [u8],
    pub(super) is_upward: bool,
    /// A merge reads everything once, which would only empty the cache.
    pub(super) is_cached: bool,
}

impl<'a> Span<'a> {
    pub(super) const ALL: Self = Self { from: &[], within: &[], is_upward: true, is_cached: false };

    pub(super) fn covers(self, key: &[u8]) -> bool {
        self.within.is_empty() || key.starts_with(self.within)
    }

    /// Gives each key once, with the row of the newest layer that has it. `layers` are this span's walks, oldest first.
    pub(super) fn newest(self, layers: impl IntoIterator<Item = Walk<'a>>) -> Walk<'a> {
        let mut layers = Vec::from_iter(layers);
        // Each layer is among `due`, or has its next row among `heads`, or has ended. The last head goes first.
        let (mut due, mut heads) = (Vec::from_iter(0..layers.len()), Vec::<(Row, usize)>::new());
        Box::new(std::iter::from_fn(move || {
            while let Some(layer) = due.pop() {
                let row = match layers[layer].next() {
                    Some(Ok(row)) => row,
                    Some(error) => return Some(error),
                    None => continue,
                };
                let order = |other: &Row| {
                    if self.is_upward {
                        compare(other.key(), row.key())
                    } else {
                        compare(row.key(), other.key())
                    }
                };
                // Rows come in runs from one layer, so the first comparison mostly decides.
                match heads.iter().enumerate().map(|(at, it)| (at, order(&it.0))).rfind(|it| it.1.is_ge()) {
                    Some((at, Equal)) if heads[at].1 > layer => due.push(layer),
                    Some((at, Equal)) => due.push(std::mem::replace(&mut heads[at], (row, layer)).1),
                    later => heads.insert(later.map_or(0, |(at, _)| at + 1), (row, layer)),
                }
            }
            let (row, layer) = heads.pop()?;
            due.push(layer);
            Some(Ok(row))
        }))
    }
}
