//! Rows whose cells may stand in the wrong columns.
//!
//! A row may leave out its last cells. So one with a comma too many, as in `750,000` or `Smith,John`, or with a cell too few, can
//! still fit under the header. An address shows by its checksum that it is in place, but an amount or a reference does not.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::Denomination;

use super::columns::Columns;
use super::records::Record;
use super::spelling::{is_digits, shape};
use crate::amount::{self, DecimalMark};
use crate::commands::wallet::names;

const QUOTE_IT: &str = "put quotation marks around a cell that has a comma";

/// What the payments of a file show about the columns beside the amount, and about its references.
pub(super) struct Layout<'a> {
    columns: &'a Columns,
    delimiter: u8,
    /// The columns near the amount that have a number in every row.
    numeric: BTreeSet<usize>,
    /// How many references have each shape.
    shapes: BTreeMap<String, usize>,
}

impl<'a> Layout<'a> {
    pub(super) fn of(payments: &[&Record], columns: &'a Columns, delimiter: u8) -> Self {
        let is_numeric = |&column: &usize| payments.iter().all(|it| amount::is_number(it.cell(column)));
        let numeric = (columns.amount.saturating_sub(1)..=columns.amount + 2).filter(is_numeric).collect();
        let mut layout = Self { columns, delimiter, numeric, shapes: BTreeMap::new() };
        let after = columns.amount + 1;
        // Every row may have the same slip, so it takes one that cannot, or a heading, to show that the column is one of numbers.
        let is_shown = payments.iter().any(|it| !layout.may_be_cut(it))
            || columns.has_number_after_amount && payments.iter().all(|it| it.cell(after) != "000");
        if !is_shown {
            layout.numeric.remove(&after);
        }
        for it in payments {
            *layout.shapes.entry(shape(it.cell(columns.reference))).or_default() += 1;
        }
        layout
    }

    pub(super) fn check(&self, record: &Record) -> Result<(), String> {
        let Columns { amount, reference, width, .. } = *self.columns;
        let pair = |column| format!("`{:.40}` or `{:.40}`", record.cell(column), record.cell(column + 1));
        if record.cells.iter().skip(width).any(|it| !it.is_empty()) {
            return Err(format!("it has more cells than the header; {QUOTE_IT}"));
        }
        // Had a cell been cut in two, the number of the next column would stand one further on.
        let has_its_number = self.numeric.contains(&(amount + 1)) && !self.has_moved(record, amount + 2);
        let has_no_other_reference =
            reference == amount + 1 && names::reference(record.cell(amount + 2)).is_err();
        let is_in_place = self.columns.address > amount || has_its_number || has_no_other_reference;
        if self.may_be_cut(record) && !is_in_place {
            let (whole, rest) = (record.cell(amount), record.cell(amount + 1));
            return Err(format!(
                "the amount could be `{whole}` or `{whole},{rest}`, which would give the row more cells than it should have; put quotation marks around it"
            ));
        }
        if self.may_be_pushed(record) && !is_in_place {
            return Err(format!("the amount could be {}; {QUOTE_IT}", pair(amount)));
        }
        let is_short = record.cells.len() < width;
        if is_short && self.can_shift(amount) && self.has_moved(record, amount - 1) {
            return Err(format!("a cell is missing, so the amount could be {}", pair(amount - 1)));
        }
        if self.can_shift(reference) {
            if self.is_likelier(record, reference + 1) && record.runs_on(reference - 1, self.delimiter) {
                return Err(format!("the reference could be {}; {QUOTE_IT}", pair(reference)));
            }
            if is_short && self.is_likelier(record, reference - 1) {
                return Err(format!("a cell is missing, so the reference could be {}", pair(reference - 1)));
            }
        }
        Ok(())
    }

    /// Whether the amount and the next cell are one amount that a comma has cut in two.
    fn may_be_cut(&self, record: &Record) -> bool {
        let column = self.columns.amount;
        let (head, tail) = (record.cell(column), record.cell(column + 1));
        let unit = self.columns.unit(record).unwrap_or(Some(Denomination::Bitcoin));
        let read = |text: &str, mark| amount::in_cell(text, unit, DecimalMark::Shown(mark)).ok();
        let is_another =
            |mark| read(&format!("{head},{tail}"), mark).is_some_and(|it| Some(it) != read(head, mark));
        self.delimiter == b','
            && tail.starts_with(|it: char| it.is_ascii_digit())
            && (is_digits(head) && tail == "000" || is_another('.') || is_another(','))
            && record.runs_on(column, self.delimiter)
    }

    /// Whether the amount is the end of a number in the column before it, and the next cell is the amount.
    fn may_be_pushed(&self, record: &Record) -> bool {
        let column = self.columns.amount;
        self.delimiter == b','
            && self.can_shift(column)
            && record.cell(column - 1).ends_with(|it: char| it.is_ascii_digit())
            && !record.cell(column).starts_with("0.")
            && amount::is_number(record.cell(column + 1))
            && record.runs_on(column - 1, self.delimiter)
    }

    /// Whether the row has a number in a column of text.
    fn has_moved(&self, record: &Record, column: usize) -> bool {
        !self.numeric.contains(&column) && amount::is_number(record.cell(column))
    }

    /// Whether a slip in the cell before `column` would leave the address in place.
    fn can_shift(&self, column: usize) -> bool {
        column > self.columns.address + 1 && !self.columns.is_read(column - 1)
    }

    /// Whether the cell in `column` looks more like a reference of this file than the row's reference does.
    fn is_likelier(&self, record: &Record, column: usize) -> bool {
        let [own, other] = [self.columns.reference, column].map(|it| shape(record.cell(it)));
        let count = |shape| self.shapes.get(shape).copied().unwrap_or_default();
        !self.columns.is_read(column)
            && names::reference(record.cell(column)).is_ok()
            && own != other
            && (!own.contains('9') && other.contains('9') || count(&own) == 1 && count(&other) > 0)
    }
}
