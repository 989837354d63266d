//! The rows of a list that state a sum, and what the payments above them add up to.

use primitives::Sats;

use super::columns::Columns;
use super::records::{Record, may_name_a_payee};
use crate::amount::{Amount, is_in_thousands, is_number, unit_named};

const COUNTED: [&str; 8] =
    ["payments", "payouts", "rows", "lines", "items", "count", "recipients", "transactions"];
const CURRENCIES: [&str; 4] = ["usd", "eur", "gbp", "chf"];
const FEES: [&str; 2] = ["fee", "fees"];
/// With one of these before the fees, a label means the payments alone.
const WITHOUT: [&str; 8] = ["without", "before", "no", "not", "ex", "excl", "excluding", "exclusive"];
/// A number after one of these is a sum.
const ANNOUNCING: [&str; 11] =
    ["amount", "sum", "of", "is", "paid", "due", "pay", "payout", "payable", "value", "sent"];

/// Which rows a sum covers.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Label {
    /// Those since the last sum of any kind.
    Subtotal,
    /// Those since the last total that was checked, since a file may be several lists in a row.
    Total,
    GrandTotal,
}

impl Label {
    /// The label that a cell begins with, and the rest of the cell.
    pub(super) fn of(cell: &str) -> Option<(Self, &str)> {
        let names = [
            (Self::Subtotal, &["subtotal", "sub-total", "sub total"][..]),
            (Self::GrandTotal, &["grand total", "grand-total", "grandtotal", "overall total"]),
            (Self::Total, &["total", "sum"]),
        ];
        let rest_after = |name: &&str| {
            let (_, rest) = cell.split_at_checked(name.len()).filter(|it| it.0.eq_ignore_ascii_case(name))?;
            let rest = rest.strip_prefix(['s', 'S']).unwrap_or(rest);
            rest.chars().next().is_none_or(|it| it.is_whitespace() || ":=(".contains(it)).then_some(rest)
        };
        names.into_iter().find_map(|(label, names)| Some((label, names.iter().find_map(rest_after)?)))
    }
}

/// A row that states a sum.
pub(super) struct Total {
    label: Label,
    /// What stands in the column for amounts. If that is empty, all else in the row that may be the sum.
    figures: Vec<String>,
    /// Whether its label is like `Total payments`, which may be their count.
    may_count: bool,
    is_in_the_amounts_column: bool,
}

impl Total {
    pub(super) fn stated_by(record: &Record, columns: &Columns) -> Option<Self> {
        let (column, (label, rest)) =
            record.cells.iter().enumerate().find_map(|(column, cell)| Some((column, Label::of(cell)?)))?;
        // A payment that lacks its address may have a note that begins like a label.
        let has_reference = !record.cell(columns.reference).is_empty()
            && ![columns.reference, columns.address, 0].contains(&column);
        if has_reference || may_name_a_payee(record.text) {
            return None;
        }
        let name = rest.split(|it: char| it.is_ascii_digit()).next().unwrap_or_default();
        let is_in_the_amounts_column = column != columns.amount && !record.cell(columns.amount).is_empty();
        let figures = match record.cell(columns.amount) {
            amount if is_in_the_amounts_column => vec![amount.into()],
            _ if names_other_money(name) => Vec::new(),
            _ => {
                let others =
                    record.cells.iter().enumerate().filter(|it| it.0 != column).map(|it| it.1.as_str());
                others.chain([rest]).flat_map(figures_in).collect()
            }
        };
        Some(Self { label, figures, may_count: has_word(name, &COUNTED), is_in_the_amounts_column })
    }

    /// The sum or the count of all the payments, if a row above the header states it. `Totals 2027` and `Total last month: 3` do not.
    pub(super) fn in_title(record: &Record) -> Option<Self> {
        let (first, others) = record.cells.split_first()?;
        let (_, rest) = Label::of(first).filter(|it| it.0 != Label::Subtotal)?;
        let text = [rest, &others.join(" ")].join(" ").to_lowercase();
        let is_plain = |word: &str| ["", "amount", "to", "pay"].contains(&word) || unit_named(word).is_some();
        if text.contains(['$', '€', '£', '¥']) || !text.split(|it: char| !it.is_alphabetic()).all(is_plain)
        {
            return None;
        }
        let stated = rest.split_once([':', '=']).map(|it| it.1);
        let mut figures =
            Vec::from_iter(stated.into_iter().chain(others.iter().map(String::as_str)).flat_map(figures_in));
        // `31.01.2027` is a date.
        figures.retain(|it| it.matches('.').count() < 2 || is_in_thousands(it.split('.')));
        Some(Self { label: Label::GrandTotal, figures, may_count: true, is_in_the_amounts_column: false })
    }
}

/// The sums in such as `1.25`, `for May: 1.25` and `1.25 BTC in 3 payments`. Dates, counts and the like of `week 5` are none.
fn figures_in(text: &str) -> Vec<String> {
    let bare = |it: &str| {
        it.trim_matches(|it: char| it.is_whitespace() || "():=;-₿".contains(it))
            .trim_end_matches(['.', ','])
            .to_owned()
    };
    let last = bare(text.rsplit([':', '=']).next().unwrap_or_default());
    if is_number(&last) {
        return vec![last];
    }
    let words = Vec::from_iter(text.split_whitespace());
    let figure = |(place, word): (usize, &&str)| {
        let before = place.checked_sub(1).map_or("", |it| words[it]);
        let after = words.get(place + 1).copied().unwrap_or_default();
        let is_announced = before.is_empty()
            || before.ends_with([':', '=', ')'])
            || unit_named(before).is_some()
            || ANNOUNCING.contains(&before.to_lowercase().as_str());
        let number = Some(bare(word)).filter(|it| is_number(it))?;
        match unit_named(&bare(after)) {
            Some(_) => Some(format!("{number} {}", bare(after))),
            None if number.ends_with(char::is_alphabetic) => Some(number),
            None => {
                (is_announced && !has_word(after, &COUNTED) && !names_other_money(after)).then_some(number)
            }
        }
    };
    words.iter().enumerate().filter_map(figure).collect()
}

fn names_other_money(text: &str) -> bool {
    let leaves_them_out = text.to_lowercase().split("fee").next().is_some_and(|it| has_word(it, &WITHOUT));
    has_word(text, &CURRENCIES) || has_word(text, &FEES) && !leaves_them_out
}

fn has_word(text: &str, words: &[&str]) -> bool {
    text.split(|it: char| !it.is_alphabetic()).any(|word| words.contains(&word.to_lowercase().as_str()))
}

/// What some payments in a row add up to.
#[derive(Clone, Copy, Default)]
struct Sum {
    amount: Sats,
    count: usize,
}

/// The sums of the payments so far, for each kind of label.
#[derive(Default)]
pub(super) struct Sums {
    subtotal: Sum,
    total: Sum,
    grand_total: Sum,
}

impl Sums {
    pub(super) fn add(&mut self, amount: Sats) {
        for sum in [&mut self.subtotal, &mut self.total, &mut self.grand_total] {
            *sum = Sum { amount: sum.amount.saturating_add(amount), count: sum.count + 1 };
        }
    }

    /// How many payments there have been.
    pub(super) fn count(&self) -> usize {
        self.grand_total.count
    }

    /// Ends the section that `total` covers, and returns how many of the last payments it bears out. One of its figures must be right,
    /// since the others may be counts or fees.
    pub(super) fn check(
        &mut self,
        total: &Total,
        read: impl Fn(&str) -> Result<Sats, String>,
    ) -> Result<usize, String> {
        if total.may_count && total.figures == [self.count().to_string()] {
            return Ok(0);
        }
        let subtotal = std::mem::take(&mut self.subtotal);
        let Some(first) = total.figures.first() else { return Ok(0) };
        let sum = match total.label {
            Label::Subtotal => subtotal,
            Label::Total => std::mem::take(&mut self.total),
            Label::GrandTotal => {
                self.total = Sum::default();
                self.grand_total
            }
        };
        let is_stated = |sum: &Sum| total.figures.iter().any(|it| read(it) == Ok(sum.amount));
        if let Some(stated) = [self.grand_total, sum].into_iter().find(is_stated) {
            let is_like_a_count = [self.grand_total, sum].iter().any(|it| *first == it.count.to_string());
            let may_count = is_like_a_count && (total.may_count || !total.is_in_the_amounts_column);
            return Ok(if total.figures.len() == 1 && !may_count { stated.count } else { 0 });
        }
        let sum = if sum.amount == Sats::ZERO { self.grand_total.amount } else { sum.amount };
        Err(format!("the total is {}, but its rows add up to {}", Amount(read(first)?), Amount(sum)))
    }
}
