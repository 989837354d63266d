//! Rows whose cells may stand in the wrong columns.
//!
//! A row may leave out its last cells. So one with a comma too many, as in `750,000` or `Smith,John`, or with a cell too few, can
//! still fit under the header. An address shows by its checksum that it is in place, but an amount or a reference does not. A row that
//! could have such a slip is taken as it stands only if the other rows show that its cells are like theirs. If they
//! would be like theirs either way, only a total can show what its amount is.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::Denomination;
use primitives::Sats;

use super::columns::Columns;
use super::gaps::Gaps;
use super::records::Record;
use super::spelling::{could_rewrite, is_digits, shape};
use crate::amount::{self, DecimalMark, is_in_thousands, is_number};
use crate::names;

const MARK_IT: &str = "put quotation marks around it, or write it with a decimal point";
const ADD_A_TOTAL: &str = "end the list with its total";
const QUOTE_IT: &str = "put quotation marks around a cell that has a comma";
const FILL_IT: &str = "give the row a cell for each column, even if that is empty";
/// How many columns from the amount's on are searched for numbers.
const MAX_NUMBERS: usize = 16;
/// The dust limit of the cheapest address.
const LEAST_WITHDRAWAL: Sats = Sats(294);
const HALF_A_CENT: f64 = 0.005;

/// What the payments of a file show about the columns around the amount and the reference.
pub(super) struct Layout<'a> {
    columns: &'a Columns,
    delimiter: u8,
    /// Spreadsheets pad the header with empty cells as they do the rows.
    header_cells: usize,
    rows: usize,
    has_short_rows: bool,
    /// The length of the shortest row whose amount cannot have been cut.
    fewest_uncut_cells: Option<usize>,
    has_digits_in_references: bool,
    /// How many cells of a column are numbers, and how many are empty.
    numbers: BTreeMap<usize, (usize, usize)>,
    /// How many cells of a column have a shape.
    shapes: BTreeMap<(usize, String), usize>,
    /// How the numbers after the amount are [written](form), in the rows whose amount cannot have been cut.
    forms: BTreeSet<(usize, bool)>,
    gaps: Gaps<'a>,
}

/// The count of a number's whole digits, and whether it is padded with zeros.
fn form(number: &str) -> (usize, bool) {
    let digits = number.bytes().take_while(u8::is_ascii_digit).count();
    (digits, digits > 1 && number.starts_with('0'))
}

impl<'a> Layout<'a> {
    pub(super) fn of(payments: &[&Record], columns: &'a Columns, delimiter: u8, header_cells: usize) -> Self {
        let Columns { amount, reference, width, .. } = *columns;
        let mut layout = Self {
            columns,
            delimiter,
            header_cells,
            rows: payments.len(),
            has_short_rows: payments.iter().any(|it| it.cells.len() < width),
            fewest_uncut_cells: None,
            has_digits_in_references: payments.iter().any(|it| shape(it.cell(reference)).contains('9')),
            numbers: BTreeMap::new(),
            shapes: BTreeMap::new(),
            forms: BTreeSet::new(),
            gaps: Gaps::of(payments, columns),
        };
        for record in payments {
            for column in amount.saturating_sub(1)..width.max(amount + 3).min(amount + MAX_NUMBERS) {
                let (numbers, empty) = layout.numbers.entry(column).or_default();
                *numbers += usize::from(is_number(record.cell(column)));
                *empty += usize::from(record.cell(column).is_empty());
            }
            for column in reference.saturating_sub(1)..=reference + 1 {
                *layout.shapes.entry((column, shape(record.cell(column)))).or_default() += 1;
            }
            if is_number(record.cell(amount + 1)) && !layout.may_be_cut(record) {
                layout.forms.insert(form(record.cell(amount + 1)));
            }
        }
        layout.fewest_uncut_cells =
            payments.iter().filter(|it| !layout.may_be_cut(it)).map(|it| it.cells.len()).min();
        layout
    }

    pub(super) fn check(&self, record: &Record) -> Result<(), String> {
        self.check_length(record)?;
        if self.columns.amount > self.columns.address {
            self.check_amount(record)?;
        }
        if self.follows_an_ignored_column(self.columns.reference) {
            self.check_reference(record)?;
        }
        if self.may_lack_its_reference(record) {
            let cell = record.cell(self.columns.reference);
            return Err(format!(
                "a cell is missing, so the reference `{cell:.40}` could belong to the next column; {FILL_IT}"
            ));
        }
        Ok(())
    }

    /// Why a row that has passed the [check](Self::check) may still have another amount: it is just as sound if one of its commas
    /// belongs to a number and it leaves out its last cell, or if it [lacks an earlier cell](Gaps).
    pub(super) fn doubt(&self, record: &Record) -> Option<String> {
        let Columns { address, amount, reference, .. } = *self.columns;
        if self.gaps.may_move_the_amount(record, reference) {
            let readings = either(record, amount - 1);
            return Some(format!(
                "a cell is missing, so the amount could be {readings}; {FILL_IT}, or {ADD_A_TOTAL}"
            ));
        }
        if self.gaps.may_move_the_amount(record, amount) {
            let cell = record.cell(amount);
            return Some(format!(
                "a cell is missing, so the amount `{cell:.40}` could belong to the next column; {FILL_IT}, or {ADD_A_TOTAL}"
            ));
        }
        let is_text = |column: &usize| !record.cell(*column).is_empty() && !is_number(record.cell(*column));
        let cannot_move_left = address > amount
            || reference > amount && names::reference(record.cell(reference + 1)).is_err()
            || (amount + 2..record.cells.len())
                .filter(is_text)
                .any(|it| is_number(record.cell(it - 1)) && self.is_for_numbers(it - 1));
        let (readings, remedy) = if cannot_move_left {
            return None;
        } else if self.may_be_cut(record) {
            (cut_or_whole(record, amount), MARK_IT)
        } else if self.may_end_a_number(record, amount) || self.may_end_a_text(record) {
            (either(record, amount), "put quotation marks around it and around a cell that has a comma")
        } else {
            return None;
        };
        Some(format!("the amount could be {readings}; {remedy}, or {ADD_A_TOTAL}"))
    }

    /// A total may have a remark after it, or the sum of the next column, but nothing else that could be the rest of its amount.
    /// Returns whether it can bear out its rows. With such a sum it cannot, since rows that are cut add up column by column too.
    pub(super) fn check_total(&self, record: &Record, above: &[&Record]) -> Result<bool, String> {
        if !self.may_be_cut(record) {
            return Ok(true);
        }
        self.check_length(record)?;
        let next = |it: &Record| it.cell(self.columns.amount + 1).parse::<f64>().ok();
        let (stated, mut sum) = (next(record), 0.0);
        for row in above.iter().rev() {
            sum += next(row).unwrap_or_default();
            if stated.is_some_and(|it| (it - sum).abs() < HALF_A_CENT) {
                return Ok(false);
            }
        }
        Err(format!("the total could be {}; {MARK_IT}", cut_or_whole(record, self.columns.amount)))
    }

    /// An empty cell beyond the header does no harm, unless a stray comma before it may have cut or moved what is read.
    fn check_length(&self, record: &Record) -> Result<(), String> {
        let Columns { amount, reference, width, .. } = *self.columns;
        let may_have_moved = [amount, reference].into_iter().any(|it| self.follows_an_ignored_column(it));
        if record.cells.iter().skip(width).any(|it| !it.is_empty())
            || record.cells.len() > self.header_cells && may_have_moved
            || record.cells.len() > width.max(self.fewest_uncut_cells.unwrap_or_default())
                && (may_have_moved || self.may_be_cut(record))
        {
            return Err(format!("it has more cells than the header; {QUOTE_IT}"));
        }
        Ok(())
    }

    fn check_amount(&self, record: &Record) -> Result<(), String> {
        let Columns { address, amount, width, .. } = *self.columns;
        if self.may_be_cut(record) && !self.is_next_cell_in_place(record) {
            return Err(format!(
                "the amount could be {}, which would give the row more cells than it should have; {MARK_IT}",
                cut_or_whole(record, amount)
            ));
        }
        let is_stray = |column| is_number(record.cell(column)) && !self.is_numeric(column);
        if self.may_end_a_number(record, amount) && (is_stray(amount + 1) || is_stray(amount + 2)) {
            return Err(format!("the amount could be {}; {QUOTE_IT}", either(record, amount)));
        }
        let lacks_its_number = self.rows > 1 && self.numbers[&(amount + 1)] == (self.rows - 1, 1);
        let has_moved = lacks_its_number && record.cell(amount + 1).is_empty()
            || self.follows_an_ignored_column(amount) && is_stray(amount - 1);
        let can_lack_a_cell = (address + 1..amount).any(|it| !self.columns.is_read(it));
        if record.cells.len() < width && can_lack_a_cell && has_moved && is_number(record.cell(amount - 1)) {
            return Err(format!("a cell is missing, so the amount could be {}", either(record, amount - 1)));
        }
        Ok(())
    }

    fn check_reference(&self, record: &Record) -> Result<(), String> {
        let Columns { amount, reference, width, .. } = *self.columns;
        // If the reference has moved into the amount's column, so has the amount into the next.
        let has_room = !self.columns.is_read(reference + 1)
            || reference + 1 == amount && is_number(record.cell(amount + 1));
        let is_likelier = self.is_likelier(record, reference + 1)
            || self.may_end_a_number(record, reference) && !self.is_usual(record, reference + 1);
        if has_room && is_likelier && record.runs_on(reference - 1, self.delimiter) {
            return Err(format!("the reference could be {}; {QUOTE_IT}", either(record, reference)));
        }
        if record.cells.len() < width && self.is_likelier(record, reference - 1) {
            return Err(format!(
                "a cell is missing, so the reference could be {}",
                either(record, reference - 1)
            ));
        }
        Ok(())
    }

    /// Whether a short row alone has another kind of reference than all the others. A gap before the amount is for [`Gaps`] to find.
    fn may_lack_its_reference(&self, record: &Record) -> bool {
        let Columns { address, amount, reference, .. } = *self.columns;
        let own = shape(record.cell(reference));
        let shapes = self.shapes.range((reference, String::new())..(reference + 1, String::new()));
        (address.max(amount) + 1..record.cells.len()).contains(&reference)
            && self.gaps.is_unusually_short(record)
            && self.count(reference, &own) == 1
            && shapes.take(3).count() == 2
            && (!own.contains('9') || self.count(reference + 1, &own) > 0)
    }

    /// Whether the amount and the next cell could be one amount that a comma has cut in two.
    fn may_be_cut(&self, record: &Record) -> bool {
        let column = self.columns.amount;
        let (head, tail) = (record.cell(column), record.cell(column + 1));
        let unit = self.columns.unit(record).unwrap_or(Some(Denomination::Bitcoin));
        let read = |text: &str, mark| amount::in_cell(text, unit, DecimalMark::Shown(mark)).ok();
        let is_another =
            |mark| read(&format!("{head},{tail}"), mark).is_some_and(|it| Some(it) != read(head, mark));
        self.delimiter == b','
            && tail.starts_with(|it: char| it.is_ascii_digit())
            && (is_digits(head) && tail.split(' ').next() == Some("000")
                || is_another('.')
                || is_another(','))
            && record.runs_on(column, self.delimiter)
    }

    /// Whether the number after the amount belongs to its column. Every row may have the same slip, so a column of numbers is not enough.
    fn is_next_cell_in_place(&self, record: &Record) -> bool {
        let column = self.columns.amount + 1;
        let (beyond, (digits, is_padded)) = (record.cell(column + 1), form(record.cell(column)));
        let is_reference = column == self.columns.reference;
        if is_reference && names::reference(beyond).is_err() {
            return true;
        }
        // Whole amounts of BTC are common, so less will do for them than for an amount under 1,000 sat.
        let is_in_btc = self.columns.unit(record) != Ok(Some(Denomination::Satoshi));
        let is_alike = |&(other, is_other_padded): &(usize, bool)| {
            other.abs_diff(digits) <= is_in_btc.into() && (is_other_padded || !is_padded)
        };
        let is_named = self.columns.has_id_after_amount && !is_padded
            || is_reference && self.rows > 1 && !shape(beyond).contains('9');
        // Had the amount been cut, this column's number would stand one further on.
        let has_moved = is_number(beyond) && !self.is_numeric(column + 1);
        self.is_for_numbers(column)
            && !has_moved
            && (self.forms.iter().any(is_alike) || is_in_btc && is_named)
    }

    /// Whether the cell in `column` could be the end of a number that begins in the one before, and the next cell a number too.
    fn may_end_a_number(&self, record: &Record, column: usize) -> bool {
        self.delimiter == b',' && self.follows_an_ignored_column(column) && {
            let (head, tail) = (record.cell(column - 1), record.cell(column));
            let group = tail.split('.').next().unwrap_or_default();
            let is_one_number =
                is_in_thousands([head, group].into_iter()) || is_digits(tail) && tail.len() < 3;
            is_digits(head)
                && is_one_number
                && is_number(record.cell(column + 1))
                && record.runs_on(column - 1, self.delimiter)
        }
    }

    /// Whether the amount could be the end of a text such as `Main St, 12`, and the next cell the true amount. Any row with a text
    /// before its amount and a number after it could be read so. It takes a space that the row's other cells lack, or a next cell that
    /// the other rows leave out.
    fn may_end_a_text(&self, record: &Record) -> bool {
        let Columns { address, amount: column, reference, .. } = *self.columns;
        let (amount, next) = (record.cell(column), record.cell(column + 1));
        let unit = self.columns.unit(record).unwrap_or_default();
        self.delimiter == b','
            && (self.follows_an_ignored_column(column) || address < reference && reference + 1 == column)
            && record.cell(column - 1).contains(char::is_alphabetic)
            && is_digits(amount)
            && amount::in_cell(next, unit, DecimalMark::Shown('.')).is_ok_and(|it| it >= LEAST_WITHDRAWAL)
            && record.runs_on(column - 1, self.delimiter)
            && (record.text.contains(&format!(", {amount},{next}"))
                || self.rows > 1 && self.numbers[&(column + 1)].0 == 1 && self.has_short_rows)
    }

    /// Whether a slip in the cell before `column` would leave the address in place.
    fn follows_an_ignored_column(&self, column: usize) -> bool {
        column > self.columns.address + 1 && !self.columns.is_read(column - 1)
    }

    fn is_for_numbers(&self, column: usize) -> bool {
        self.numbers.get(&column).is_some_and(|&(numbers, empty)| {
            numbers == self.rows || numbers + empty == self.rows && !self.has_short_rows
        })
    }

    fn is_numeric(&self, column: usize) -> bool {
        self.numbers[&column].0 == self.rows
    }

    /// Whether the cell in `column` looks more like a reference of this file than the row's reference does.
    fn is_likelier(&self, record: &Record, column: usize) -> bool {
        let reference = self.columns.reference;
        let [own, other] = [reference, column].map(|it| shape(record.cell(it)));
        let is_a_word = own.chars().all(|it| it.is_ascii_alphabetic());
        let is_likelier = is_a_word && other.contains('9')
            || self.count(reference, &own) == 1 && 2 * self.count(reference, &other) >= self.rows;
        // If every row has the same slip, no reference has a digit. Then only a column of dates shows that they have none.
        let is_in_place = column != self.columns.amount
            && self.is_usual(record, column)
            && (self.has_digits_in_references || could_rewrite(record.cell(column)));
        is_likelier && own != other && !is_in_place && names::reference(record.cell(column)).is_ok()
    }

    /// Whether most of the column's cells have the shape of this row's.
    fn is_usual(&self, record: &Record, column: usize) -> bool {
        2 * self.count(column, &shape(record.cell(column))) > self.rows
    }

    fn count(&self, column: usize, shape: &str) -> usize {
        self.shapes.get(&(column, shape.into())).copied().unwrap_or_default()
    }
}

/// The cell in `column`, alone or joined to the next, for a message.
fn cut_or_whole(record: &Record, column: usize) -> String {
    format!("`{0}` or `{0},{1}`", record.cell(column), record.cell(column + 1))
}

/// The cell in `column` or the next, for a message.
fn either(record: &Record, column: usize) -> String {
    format!("`{:.40}` or `{:.40}`", record.cell(column), record.cell(column + 1))
}
