//! Rows in the order of their keys, and how the rows of several layers become one such walk.

use std::ops::Bound::{Included, Unbounded};
use std::sync::Arc;

use store::StoreError;

pub(super) type Shared = Arc<[u8]>;
/// A full key and its value, with `None` for a removal, which hides the value of an older layer.
pub(super) type Row = (Shared, Option<Shared>);
/// Rows in memory. A clone shares all its memory.
pub(super) type Writes = imbl::OrdMap<Shared, Option<Shared>>;
pub(super) type Walk<'a> = Box<dyn Iterator<Item = Result<Row, StoreError>> + 'a>;

/// All tables share one order, under keys of the form `table, 0, key`. No table's name contains a zero byte, so each
/// table's keys stay together and in order.
pub(super) fn full_key(table: &str, key: &[u8]) -> Vec<u8> {
    [table.as_bytes(), &[0], key].concat()
}

/// What all the full keys of that table begin with.
pub(super) fn table_of(full_key: &[u8]) -> &[u8] {
    full_key.split_inclusive(|&byte| byte == 0).next().unwrap_or_default()
}

/// The rows from a full key, which is included, to one end of its table.
#[derive(Clone, Copy)]
pub(super) struct Span<'a> {
    pub(super) from: &'a [u8],
    pub(super) is_upward: bool,
}

impl<'a> Span<'a> {
    /// The rows of every table.
    pub(super) const ALL: Self = Self { from: &[], is_upward: true };

    pub(super) fn is_in_table(self, full_key: &[u8]) -> bool {
        full_key.starts_with(table_of(self.from))
    }

    pub(super) fn of(self, writes: &'a Writes) -> Walk<'a> {
        let row = move |(key, value): (&Shared, &Option<Shared>)| {
            self.is_in_table(key).then(|| Ok((key.clone(), value.clone())))
        };
        if self.is_upward {
            Box::new(writes.range::<_, [u8]>((Included(self.from), Unbounded)).map_while(row))
        } else {
            Box::new(writes.range::<_, [u8]>((Unbounded, Included(self.from))).rev().map_while(row))
        }
    }

    /// Gives each key once, with the row of the newest layer that has it. `layers` are this span's walks, oldest first.
    pub(super) fn newest(self, layers: impl IntoIterator<Item = Walk<'a>>) -> Walk<'a> {
        let mut layers = Vec::from_iter(layers.into_iter().map(Iterator::peekable));
        Box::new(std::iter::from_fn(move || {
            let mut first: Option<&Row> = None;
            for head in layers.iter_mut().filter_map(|layer| layer.peek()) {
                let Ok(row) = head else { return Some(head.clone()) };
                if first.is_none_or(|first| if self.is_upward { row.0 <= first.0 } else { row.0 >= first.0 })
                {
                    first = Some(row);
                }
            }
            let row = first?.clone();
            for layer in &mut layers {
                layer.next_if(|head| head.as_ref().is_ok_and(|(key, _)| *key == row.0));
            }
            Some(Ok(row))
        }))
    }
}
