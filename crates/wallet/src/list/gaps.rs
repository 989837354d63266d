//! Short rows that may lack their reference or their amount, and not their last cell.
//!
//! All cells after the gap then stand one column too far left. Only the longer rows can show where they belong.

use std::collections::BTreeMap;

use super::columns::Columns;
use super::records::Record;
use crate::amount::is_number;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Look {
    Text,
    Number,
    /// A number with so many digits after its last mark, or in all if it has none.
    Written {
        has_mark: bool,
        digits: usize,
    },
}

impl Look {
    fn of(number: &str) -> Self {
        let last = number.rsplit(['.', ',']).next().unwrap_or_default();
        Self::Written { has_mark: last != number, digits: last.bytes().filter(u8::is_ascii_digit).count() }
    }
}

pub(super) struct Gaps<'a> {
    columns: &'a Columns,
    /// The length of the longest row that has such a cell in that column.
    longest: BTreeMap<(usize, Look), usize>,
    /// Over half of the rows have at least so many cells.
    usual_length: usize,
    /// Whether the amounts of the longer rows are all fractions, such as `0.002`.
    are_amounts_below_one: bool,
}

impl<'a> Gaps<'a> {
    pub(super) fn of(payments: &[&Record], columns: &'a Columns) -> Self {
        let length = |record: &&Record| record.cells.len().min(columns.width);
        let mut lengths = Vec::from_iter(payments.iter().map(length));
        lengths.sort_unstable();
        let mut longest = BTreeMap::new();
        for record in payments.iter().filter(|it| length(it) > lengths[0]) {
            for (column, cell) in
                record.cells.iter().enumerate().take(columns.width).filter(|it| !it.1.is_empty())
            {
                let looks =
                    if is_number(cell) { vec![Look::Number, Look::of(cell)] } else { vec![Look::Text] };
                for look in looks {
                    let most = longest.entry((column, look)).or_default();
                    *most = length(record).max(*most);
                }
            }
        }
        let usual_length = lengths.get(lengths.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        let are_amounts_below_one = payments
            .iter()
            .filter(|it| length(it) > lengths[0])
            .all(|it| is_below_one(it.cell(columns.amount)));
        Self { columns, longest, usual_length, are_amounts_below_one }
    }

    pub(super) fn is_unusually_short(&self, record: &Record) -> bool {
        record.cells.len() < self.usual_length
    }

    /// Whether the row's amount may belong to the next column, because the cell in `gap` is missing.
    pub(super) fn may_move_the_amount(&self, record: &Record, gap: usize) -> bool {
        let (Columns { address, amount, .. }, length) = (self.columns, record.cells.len());
        let has = |column, look| self.longest.get(&(column, look)).is_some_and(|&it| it > length);
        let fits = |cell: &str, column| match cell {
            "" => true,
            _ if is_number(cell) => has(column, Look::Number),
            _ => has(column, Look::Text) || !has(column, Look::Number),
        };
        let all_fit = |shift| (gap..length).all(|column| fits(record.cell(column), column + shift));
        (address + 1..=*amount).contains(&gap)
            && has(amount + 1, Look::Number)
            && all_fit(1)
            && (!all_fit(0)
                || self.are_amounts_below_one && is_ten_or_more(record.cell(*amount))
                || self.is_unusually_short(record) && has(amount + 1, Look::of(record.cell(*amount))))
    }
}

fn is_below_one(number: &str) -> bool {
    number.starts_with(['0', '.', ','])
}

fn is_ten_or_more(number: &str) -> bool {
    number.bytes().take_while(u8::is_ascii_digit).count() > 1
}
