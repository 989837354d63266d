//! Finding the rows in which another cell may have taken the reference's place.
//!
//! A spreadsheet that deletes a cell moves the next ones left and leaves the last empty. One that inserts a cell moves them right.
//! If only cells after the address and the amount move, no total shows it, and a row that was paid is paid again under a new name.

use std::collections::BTreeSet;

use super::columns::Columns;
use super::records::Record;

/// Shorter texts are hexadecimal by chance.
const SHORTEST_HASH: usize = 16;

/// Their lines. A row with an empty cell is in doubt, unless its reference has a pattern that whole rows have only there.
pub(super) fn references(columns: &Columns, payments: &[&Record]) -> BTreeSet<u64> {
    let (first, place, last) = (columns.address.max(columns.amount) + 1, columns.reference, columns.last());
    if !(first..last).contains(&place) {
        return BTreeSet::new();
    }
    let has_a_gap = |it: &&&Record| (first..place).chain([last]).any(|column| it.cell(column).is_empty());
    let (gapped, whole): (Vec<&&Record>, Vec<_>) = payments.iter().partition(has_a_gap);
    let mut patterns = BTreeSet::from_iter(whole.iter().filter_map(|it| pattern(it.cell(place))));
    for record in &whole {
        for other in (first..=last).filter(|&it| it != place).filter_map(|it| pattern(record.cell(it))) {
            patterns.remove(&other);
        }
    }
    let is_in_doubt = |it: &&&Record| pattern(it.cell(place)).is_none_or(|it| !patterns.contains(&it));
    gapped.into_iter().filter(is_in_doubt).map(|it| it.line).collect()
}

/// What `order-17` and `order-1018` share, or two UUIDs. A bare number or word has none, since any column can hold those.
fn pattern(cell: &str) -> Option<String> {
    if cell.len() >= SHORTEST_HASH && cell.chars().all(|it| it.is_ascii_hexdigit() || it == '-') {
        return Some(cell.replace(|it: char| it.is_ascii_hexdigit(), " "));
    }
    let mut marks = Vec::from_iter(cell.chars().map(|it| if it.is_ascii_digit() { '0' } else { it }));
    marks.dedup_by(|next, last| *next == '0' && *last == '0');
    (marks.contains(&'0') && marks.iter().any(char::is_ascii_alphabetic)).then(|| String::from_iter(marks))
}
