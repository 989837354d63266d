//! Amounts as spreadsheets write them: with either decimal mark, in groups, and with the unit in the cell or elsewhere.

use std::collections::BTreeSet;

use bitcoin::Denomination;
use primitives::Sats;

use super::records::shown;
use crate::amount::{Amount, is_in_thousands, unit_named};

/// What is known of a list's decimal mark. It matters only for a number such as `1,500`.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Mark {
    /// The owner has named it.
    Named(char),
    /// Some amounts can be read in one way only, and they agree.
    Shown(char),
    /// Nothing shows it, but commas separate the cells. So a point in BTC is read as on the command line.
    PointInBtc,
    Unknown,
}

impl Mark {
    pub(super) fn of<'a>(cells: impl Iterator<Item = &'a str>, separator: u8) -> Self {
        let marks =
            BTreeSet::from_iter(cells.filter(|it| is_number(it)).filter_map(|it| shown_by(split(it).0)));
        match Vec::from_iter(marks)[..] {
            [mark] => Self::Shown(mark),
            [] if separator == b',' => Self::PointInBtc,
            _ => Self::Unknown,
        }
    }

    /// The decimal mark of a number that has one point or comma, with three digits after it.
    fn settle(self, number: &str, unit: Denomination) -> Option<char> {
        let is_btc = unit == Denomination::Bitcoin;
        match self {
            Self::Named(mark) => Some(mark),
            // Other rows never make thousands of BTC of this one, since it may have been typed by hand.
            Self::Shown(mark) if !is_btc || number.contains(mark) => Some(mark),
            Self::PointInBtc if is_btc && number.contains('.') => Some('.'),
            _ => None,
        }
    }
}

fn other(mark: char) -> char {
    if mark == '.' { ',' } else { '.' }
}

/// In thousands, or as India writes `12,50,000`.
fn is_grouped(whole: &str, mark: char) -> bool {
    let lengths = Vec::from_iter(whole.split(mark).map(str::len));
    let is_in_lakhs = matches!(&lengths[..], [1 | 2, pairs @ .., 3] if pairs.iter().all(|&it| it == 2));
    is_in_thousands(whole.split(mark)) || mark == ',' && is_in_lakhs && !whole.starts_with('0')
}

/// The decimal mark that the writer must be using for this to be a number.
fn shown_by(number: &str) -> Option<char> {
    let last = number.chars().rfind(|it| ".,".contains(*it))?;
    if number.contains(other(last)) || !is_grouped(number, last) {
        return Some(last);
    }
    // No number has two decimal marks.
    (number.matches(last).count() > 1).then(|| other(last))
}

/// A cell's number, and the letters around it. `₿` names no unit, since some write it before a number of satoshis.
fn split(cell: &str) -> (&str, String) {
    let cell = cell.trim_matches('₿').trim();
    let number = cell.trim_matches(char::is_alphabetic);
    (number.trim(), cell.replacen(number, "", 1))
}

/// Whether a cell holds nothing but digits, their marks, and perhaps a unit.
pub(super) fn is_number(cell: &str) -> bool {
    let (number, name) = split(cell);
    (name.is_empty() || unit_named(&name).is_some())
        && number.contains(|it: char| it.is_ascii_digit())
        && number.chars().all(|it| it.is_ascii_digit() || it.is_whitespace() || ".,'’_".contains(it))
}

/// The unit that a cell names itself.
pub(super) fn unit_in(cell: &str) -> Option<Denomination> {
    unit_named(&split(cell).1)
}

/// Reads a cell whose column or row may have given a unit.
pub(super) fn read(cell: &str, given: Option<Denomination>, mark: Mark) -> Result<Sats, String> {
    if cell.is_empty() {
        return Err("the amount is missing; fill it in, or delete the row".into());
    }
    value(cell, given, mark).map_err(|why| format!("the amount is {}: {why}", shown(cell)))
}

/// With either decimal mark.
pub(super) fn may_be_an_amount(cell: &str, given: Option<Denomination>) -> bool {
    ['.', ','].into_iter().any(|mark| value(cell, given, Mark::Named(mark)).is_ok())
}

fn value(cell: &str, given: Option<Denomination>, mark: Mark) -> Result<Sats, String> {
    let (number, name) = split(cell);
    if number.contains(['e', 'E']) && is_number(&cell.replace(['e', 'E', '+', '-'], "")) {
        let exact = without_exponent(number)
            .ok_or("a spreadsheet may have rounded that; format the column to show every digit")?;
        return value(&(exact + &name), given, Mark::Named('.'));
    }
    if cell.contains(char::REPLACEMENT_CHARACTER) {
        return Err("that is not UTF-8 text; save the file as UTF-8".into());
    }
    if !is_number(cell) {
        return Err("that is not a number of BTC or sat; write one such as 0.05".into());
    }
    let unit = match (unit_named(&name), given) {
        (Some(own), Some(given)) if own != given => {
            return Err("its column has another unit; convert it".into());
        }
        (own, given) => {
            own.or(given).ok_or("give the unit, as in the heading `amount (BTC)`, or with --unit")?
        }
    };
    let mark = match (shown_by(number), mark) {
        (Some(own), Mark::Named(named)) if own != named => {
            return Err("that has another decimal mark than --decimal-mark names".into());
        }
        (Some(own), _) => own,
        (None, _) if !number.contains(['.', ',']) => '.',
        (None, _) => mark.settle(number, unit).ok_or(
            "that is ambiguous, since the mark may be for thousands or for decimals; say which marks decimals with --decimal-mark",
        )?,
    };
    let (whole, fraction) = number.split_once(mark).unwrap_or((number, "0"));
    if whole.contains(other(mark)) && !is_grouped(whole, other(mark)) || fraction.contains(['.', ',']) {
        return Err("the digits are not in groups of three; write it without marks for thousands".into());
    }
    // The mark is beyond doubt here, so zeros at the end mean nothing.
    let is_clear = shown_by(number).is_some() && fraction.bytes().all(|it| it == b'0');
    let fraction = if is_clear { "0" } else { fraction };
    let name = if unit == Denomination::Bitcoin { "btc" } else { "sat" };
    format!("{}.{fraction}{name}", whole.replace(other(mark), "")).parse().map(|Amount(it)| it)
}

/// Spreadsheets and Python write 0.00005 as `5E-05` unasked, and exactly. A column that is formatted so has only three digits,
/// which is too few from 0.00001 up. Java writes 0.0005 as `5.0E-4`, with no zero in the exponent, and rounds nothing.
fn without_exponent(number: &str) -> Option<String> {
    let (mantissa, exponent) = number.split_once(['e', 'E'])?;
    let (whole, fraction) = mantissa.split_once(['.', ',']).unwrap_or((mantissa, ""));
    let place = exponent.strip_prefix('-')?.parse::<usize>().ok().filter(|it| (1..=8).contains(it))?;
    let is_unasked = match exponent.starts_with("-0") {
        true => place > 5 || place == 5 && (fraction.len() != 2 || number.contains('e')),
        false => place > 3,
    };
    let may_be_rounded = !is_unasked && place + fraction.len() < 8;
    (whole.len() == 1 && !may_be_rounded).then(|| format!("0.{whole:0>place$}{fraction}"))
}
