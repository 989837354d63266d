//! Rows in the order of their keys, and how the rows of several layers become one such walk.

use std::cmp::Ordering::Equal;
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

/// The rows from a full key, which is included, for as long as their keys begin with `within`.
#[derive(Clone, Copy)]
pub(super) struct Span<'a> {
    pub(super) from: &'a [u8],
    /// The start of `from`: its table, and for an upward span perhaps more.
    pub(super) within: &'a [u8],
    pub(super) is_upward: bool,
}

impl<'a> Span<'a> {
    /// The rows of every table.
    pub(super) const ALL: Self = Self { from: &[], within: &[], is_upward: true };

    pub(super) fn of(self, writes: &'a Writes) -> Walk<'a> {
        let row = move |(key, value): (&Shared, &Option<Shared>)| {
            key.starts_with(self.within).then(|| Ok((key.clone(), value.clone())))
        };
        if self.is_upward {
            Box::new(writes.range::<_, [u8]>((Included(self.from), Unbounded)).map_while(row))
        } else {
            Box::new(writes.range::<_, [u8]>((Unbounded, Included(self.from))).rev().map_while(row))
        }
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
                let order =
                    |other: &Row| if self.is_upward { other.0.cmp(&row.0) } else { row.0.cmp(&other.0) };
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
