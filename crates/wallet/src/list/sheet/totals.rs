//! The totals that a file states, and whether they are right.
//!
//! The column makes a line a total, and not its words. Words can only make the wallet check more: a line of text that says "total" and
//! ends with an amount must be right too. A line that this misses is merely shown, and the list needs its control total all the same.

use bitcoin::Denomination;
use primitives::Sats;

use super::columns::{Columns, Role, names_other_money};
use super::numbers::{self, Mark, is_number, unit_in};
use super::records::{Record, shown, words};
use crate::amount::Amount;

/// A line that states a sum.
pub(super) struct Total {
    amount: Sats,
    /// Whether it calls itself the grand total.
    is_grand: bool,
    /// Whether it calls itself a subtotal. A file that ends there may have been cut short.
    is_partial: bool,
    /// Whether a comma may have cut it short, as it may have cut the payments.
    may_be_cut: bool,
    /// Whether it is a bare number in a text, which may be a count or a year instead.
    number: Option<usize>,
}

pub(super) fn says_total(text: &str) -> bool {
    const WORDS: &str = "total totals subtotal grandtotal totale totaal totalt sum suma summa summe somme zwischensumme gesamt \
        gesamtsumme gesamtergebnis razem celkem toplam";
    words(text).iter().any(|it| WORDS.split(' ').any(|word| word == it))
}

pub(in crate::list) fn is_a_word_for_total(text: &str) -> bool {
    words(text).len() == 1 && says_total(text)
}

/// The amount that a cell and the next would make together, if a comma for thousands or decimals may have split them.
pub(super) fn uncut(record: &Record, column: usize, unit: Option<Denomination>) -> Option<String> {
    record.joined_with_next(column).filter(|it| numbers::may_be_an_amount(it, unit))
}

impl Total {
    /// `figure` stands in the cell `column`. It may name a unit of its own.
    fn new(
        record: &Record,
        column: usize,
        figure: &str,
        unit: Option<Denomination>,
        mark: Mark,
    ) -> Result<Self, String> {
        let unit = unit_in(figure).or(unit);
        let says =
            |any: &[&str]| record.cells.iter().flat_map(|it| words(it)).any(|it| any.contains(&it.as_str()));
        Ok(Self {
            amount: numbers::read(figure, unit, mark)?,
            is_grand: says(&["grand", "grandtotal"]),
            is_partial: says(&["sub", "subtotal", "zwischensumme"]),
            may_be_cut: uncut(record, column, unit).is_some(),
            number: None,
        })
    }

    /// A line without an address that has something in the amount's column.
    pub(super) fn in_column(
        record: &Record,
        columns: &Columns,
        unit: Option<Denomination>,
        mark: Mark,
    ) -> Result<Self, String> {
        Self::new(record, columns.amount, record.cell(columns.amount), unit, mark)
            .map_err(|why| format!("it has no address, so it must be a total, but {why}, or delete the line"))
    }

    /// A line such as `Total for January 1.5`. One of other money or of fees states no sum of the payments.
    pub(super) fn in_text(
        record: &Record,
        columns: &Columns,
        unit: Option<Denomination>,
        mark: Mark,
    ) -> Option<Self> {
        let label = record.cells.iter().position(|it| says_total(it))?;
        let last = columns.amount.max(columns.reference).max(columns.address);
        let is_read = |column| {
            column == label || column <= last && !matches!(columns.role(column), Role::Worth | Role::Ignored)
        };
        let cells =
            Vec::from_iter(record.cells.iter().enumerate().filter(|it| it.0 >= label && is_read(it.0)));
        let is_of_fees =
            |it: &str| words(it).windows(2).any(|pair| says_total(&pair[0]) && pair[1].starts_with("fee"));
        if cells.iter().any(|(_, it)| names_other_money(it) || is_of_fees(it)) {
            return None;
        }
        cells.iter().rev().find_map(|&(column, cell)| {
            figures_in(cell).iter().find_map(|figure| {
                let total = Self::new(record, column, figure, unit, mark).ok()?;
                Some(Self { number: figure.parse().ok(), ..total })
            })
        })
    }
}

/// The ways to read the amount at the end of a text, or its first one with a unit. The longest comes first, since it may have spaces.
fn figures_in(text: &str) -> Vec<String> {
    let bare = |word: &str| {
        let unlabelled = word.split_once([':', '=']).filter(|it| !is_number(it.0) || it.1.is_empty());
        unlabelled.map_or(word, |it| it.1).trim_matches(['(', ')']).trim_end_matches(['.', ',']).to_owned()
    };
    let words = Vec::from_iter(text.split_whitespace().map(bare));
    let ending_at = |end: usize| {
        let figures = (end.saturating_sub(6)..end).map(|start| words[start..end].join(" ").trim().to_owned());
        Vec::from_iter(figures.filter(|it| is_number(it)))
    };
    let has_unit = |&end: &usize| unit_in(&words[end - 1]).is_some() && !ending_at(end).is_empty();
    ending_at((1..words.len()).find(has_unit).unwrap_or(words.len()))
}

/// What some payments in a row add up to.
#[derive(Clone, Copy, Default)]
pub(super) struct Sum {
    pub(super) amount: Sats,
    pub(super) count: usize,
}

impl Sum {
    pub(super) fn add(&mut self, amount: Sats) {
        *self = Self { amount: self.amount.saturating_add(amount), count: self.count + 1 };
    }
}

/// What a line that is not wrong has turned out to be.
#[derive(PartialEq)]
pub(super) enum Verdict {
    /// The sum of every payment in the file.
    Control,
    Subtotal,
    /// A count or a year.
    Text,
}

impl Total {
    /// It must be the sum of the payments `above` it, or of those `since` the last total.
    pub(super) fn judge(&self, record: &Record, above: Sum, since: Sum, all: Sum) -> Result<Verdict, String> {
        let sums = if self.is_grand { [all, all] } else { [above, since] };
        if self.number.is_some_and(|it| sums.iter().any(|sum| sum.count == it)) {
            return Ok(Verdict::Text);
        }
        if sums.iter().any(|it| it.amount == self.amount) {
            let is_control = self.amount == all.amount && !self.may_be_cut && !self.is_partial;
            return Ok(if is_control { Verdict::Control } else { Verdict::Subtotal });
        }
        if self.number.is_some_and(|it| (2000..2100).contains(&it)) {
            return Ok(Verdict::Text);
        }
        let section = match sums {
            [above, since] if since.count == 0 || since.count == above.count => String::new(),
            [_, since] => format!(", and those since the last total to {}", Amount(since.amount)),
        };
        Err(format!(
            "{} states a total of {}, but the payments add up to {}{section}; correct the amounts, or delete the line if it is no sum of theirs",
            shown(record.text),
            Amount(self.amount),
            Amount(sums[0].amount)
        ))
    }
}
