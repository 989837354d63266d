//! Reading a list of payments as spreadsheets save it.
//!
//! The header decides how the file is read. Each line below it is a whole payment, a total or plain text. Nothing here tries to tell a
//! wrong amount from a right one: a control total does that.

mod columns;
#[cfg(test)]
mod damage_tests;
mod headings;
mod moved;
mod numbers;
mod options;
mod records;
#[cfg(test)]
mod tests;
mod totals;

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::Denomination;
use chain::{Action, Reference};
use primitives::{Sats, text};

use self::columns::{Columns, MAX_TITLE_LINES, likeness_to_a_header};
use self::numbers::{Mark, is_number, unit_in};
pub(super) use self::options::Options;
use self::records::{Record, names_a_payee, records, shown};
pub(super) use self::totals::is_a_word_for_total;
use self::totals::{Sum, Total, Verdict, says_total, uncut};
use super::spelling::{could_rewrite, is_digits};
use crate::amount::Amount;
use crate::names;
use crate::output::advise;
use crate::problems::Problems;
use crate::spend::{Payee, check_link};

/// About what Basalt can pay in six hours.
const MAX_ROWS: usize = 100_000;
/// Room for a subtotal after every row.
const MAX_LINES: usize = 2 * (MAX_ROWS + MAX_TITLE_LINES);
/// What people put before a line to comment it out.
const COMMENT_MARKS: [&str; 8] = ["#", "//", "/*", "<!--", "--", ";", "%", "REM "];
/// What people put around several lines.
const COMMENT_BRACKETS: [(&str, &str); 2] = [("/*", "*/"), ("<!--", "-->")];

/// A payment, and the line of the file that asks for it. Its maximum fee is still zero.
#[derive(Debug, PartialEq)]
pub(super) struct Row {
    pub(super) line: u64,
    pub(super) reference: Reference,
    pub(super) action: Action,
}

/// What vouches for the sum of all rows.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Control {
    Line(u64),
    CommandLine,
}

/// What the owner should know of a file besides its payments.
#[derive(Debug, Default)]
pub(super) struct Findings {
    pub(super) control: Option<Control>,
    /// Why the total that the file states is no control total.
    pub(super) doubt: Option<String>,
    /// The lines whose references may have moved there from another column.
    pub(super) moved: BTreeSet<u64>,
    pub(super) ignored_columns: Vec<String>,
    pub(super) ignored_lines: Vec<(u64, String)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Payment,
    Total,
    Text,
    /// The header once more, as on each page of a report.
    Header,
}

pub(super) fn read(text: &str, options: &Options) -> Result<(Vec<Row>, Findings), api::Error> {
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let columns = Columns::find(&text, options)?;
    let records = Vec::from_iter(records(&text, columns.separator).take(MAX_LINES + 1));
    let too_long =
        || advise(format!("a list may have at most {MAX_ROWS} rows"), "Split it into several files.");
    if records.len() > MAX_LINES {
        return Err(too_long());
    }
    let (mut lines, mut problems) = (Vec::new(), Problems::default());
    for record in records.iter().filter(|it| it.line != columns.line) {
        match kind_of(record, &columns, options) {
            Ok(kind) => lines.push((record, kind)),
            Err(why) => problems.add(record.line, why),
        }
    }
    let payments = Vec::from_iter(lines.iter().filter(|it| it.1 == Kind::Payment).map(|it| it.0));
    if payments.len() > MAX_ROWS {
        return Err(too_long());
    }

    let amounts = lines.iter().filter(|it| it.1 != Kind::Text).map(|it| it.0.cell(columns.amount));
    let mark = options.decimal_mark.map_or_else(|| Mark::of(amounts, columns.separator), Mark::Named);
    let reader = Reader { columns, mark, payments };
    let rows = reader.rows(&mut problems);
    // No total can be judged before every payment is read.
    problems.into_result()?;
    if rows.is_empty() {
        return Err(advise("the file has a header, but no payments", "Check that it was exported in full."));
    }
    let findings = reader.check_totals(&lines, &rows, options.total)?;
    Ok((rows, Findings { moved: moved::references(&reader.columns, &reader.payments), ..findings }))
}

fn kind_of(record: &Record, columns: &Columns, options: &Options) -> Result<Kind, String> {
    let [reference, address, amount] =
        [columns.reference, columns.address, columns.amount].map(|it| record.cell(it));
    // An address can be too badly mistyped to be recognised.
    let has_address =
        names_a_payee(record.text) || address.len() >= 26 && !address.contains(' ') && is_number(amount);
    if has_address || record.text.contains('\n') {
        record.check_quotes()?;
    }
    let is_open =
        |(start, end): &(&str, &str)| record.cell(0).starts_with(start) && !record.text.contains(end);
    if let Some((start, _)) = COMMENT_BRACKETS.into_iter().find(is_open) {
        return Err(format!(
            "it begins with {start}, so the next rows may be commented out; delete them or the mark"
        ));
    }
    if record.line < columns.line {
        // A title may name the paying account.
        let is_a_title =
            record.text.to_lowercase().contains("lark1") && !record.cells.iter().any(|it| is_number(it));
        return match has_address && !is_a_title {
            true => Err("it has an address, but it is above the header; move it below, or delete it".into()),
            false => Ok(Kind::Text),
        };
    }
    // Text begins in the first column, whatever that is for.
    let has_amount = !amount.is_empty()
        && (columns.amount > 0 || !amount.contains(char::is_alphabetic) || is_number(amount));
    let is_a_reference = names::reference(reference).is_ok() && has_a_digit(reference);
    if has_address || is_a_reference && (has_amount || !could_rewrite(reference) && !says_total(reference)) {
        Ok(Kind::Payment)
    } else if record.cells == columns.headings {
        Ok(Kind::Header)
    } else if likeness_to_a_header(record, options) > 1 {
        Err("this header differs from the first; make a file of each list".into())
    } else {
        Ok(if has_amount { Kind::Total } else { Kind::Text })
    }
}

/// Reads the lines by what has been settled for the whole file.
struct Reader<'a> {
    columns: Columns,
    mark: Mark,
    payments: Vec<&'a Record<'a>>,
}

impl Reader<'_> {
    fn rows(&self, problems: &mut Problems) -> Vec<Row> {
        let (mut rows, mut lines) = (Vec::new(), BTreeMap::new());
        for record in &self.payments {
            let (line, reference) = (record.line, record.cell(self.columns.reference));
            match (self.row(record), *lines.entry(reference).or_insert(line)) {
                (Err(why), _) => problems.add(line, why),
                (Ok(row), first) if first == line => rows.push(row),
                (Ok(_), first) => problems.add(
                    line,
                    format!("the reference {reference} is also on line {first}; give each payment its own"),
                ),
            }
        }
        rows
    }

    fn row(&self, record: &Record) -> Result<Row, String> {
        let (columns, first) = (&self.columns, record.cell(0));
        // Shops number their orders as `#1001`, and only quotation marks tell that from a comment.
        let is_an_order =
            first.strip_prefix('#').is_some_and(is_digits) && !record.text.trim_start().starts_with('#');
        if let Some(mark) = COMMENT_MARKS.into_iter().find(|it| first.starts_with(it) && !is_an_order) {
            return Err(format!(
                "it begins with {}, so it may be commented out; delete the row or the mark",
                mark.trim()
            ));
        }
        columns.check_cells(record)?;
        let address = record.cell(columns.address);
        if address.is_empty() && names_a_payee(record.text) {
            return Err("the address is not in its column; separate the cells as the header does".into());
        } else if address.is_empty() {
            return Err(LOST_ADDRESS.into());
        }
        let amount = numbers::read(record.cell(columns.amount), columns.unit_of(record)?, self.mark)?;
        let action = payment(address, amount)?;
        Ok(Row { line: record.line, reference: names::reference(record.cell(columns.reference))?, action })
    }

    /// A total is rarely given a unit, so it has that of the payments if they agree.
    fn common_unit(&self) -> Option<Denomination> {
        let unit_of =
            |it: &&Record| self.columns.unit_of(it).ok().flatten().or(unit_in(it.cell(self.columns.amount)));
        let mut units = self.payments.iter().map(unit_of);
        let first = units.next().flatten();
        first.filter(|_| units.all(|it| it == first))
    }

    fn check_totals(
        &self,
        lines: &[(&Record, Kind)],
        rows: &[Row],
        given: Option<Amount>,
    ) -> Result<Findings, api::Error> {
        let (columns, common, mut problems) = (&self.columns, self.common_unit(), Problems::default());
        let mut findings = Findings { ignored_columns: columns.ignored(), ..Findings::default() };
        let (mut all, mut above, mut since) = Default::default();
        rows.iter().for_each(|it| Sum::add(&mut all, it.action.amount()));
        let has_bare_words = rows.iter().any(|it| !has_a_digit(&it.reference.to_string()));
        let (mut amounts, mut last_total) = (rows.iter().map(|it| it.action.amount()), None);
        for &(record, kind) in lines {
            let total = match kind {
                Kind::Header => continue,
                Kind::Payment => {
                    let amount = amounts.next().unwrap_or_default();
                    [&mut above, &mut since].into_iter().for_each(|it| Sum::add(it, amount));
                    continue;
                }
                // A payment that has lost its address must not pass for a total, although its amount happens to be one.
                Kind::Total if (has_bare_words || since.count == 1) && self.may_have_a_reference(record) => {
                    Err(LOST_ADDRESS.into())
                }
                Kind::Total => columns
                    .unit_of(record)
                    .and_then(|unit| Total::in_column(record, columns, unit.or(common), self.mark))
                    .map(Some),
                Kind::Text => Ok(Total::in_text(record, columns, common, self.mark)),
            };
            let sums = if record.line < columns.line { (all, all) } else { (above, since) };
            match total
                .and_then(|it| it.map_or(Ok(Verdict::Text), |it| it.judge(record, sums.0, sums.1, all)))
            {
                Err(why) => problems.add(record.line, why),
                Ok(Verdict::Text) => findings.ignored_lines.push((record.line, shown(record.text))),
                Ok(verdict) => {
                    match verdict {
                        Verdict::Control if kind == Kind::Total && self.may_have_a_reference(record) => {
                            findings.doubt = Some(format!(
                                "line {} may be a payment that has lost its address, since its label could be a reference",
                                record.line
                            ));
                        }
                        Verdict::Control => _ = findings.control.get_or_insert(Control::Line(record.line)),
                        _ => {}
                    }
                    last_total = Some(record.line).filter(|&it| it > columns.line);
                    since = Sum::default();
                }
            }
        }
        if let Some(given) = given {
            check_given_total(given, all.amount).unwrap_or_else(|why| problems.add(0, why));
            (findings.control, findings.doubt) = (Some(Control::CommandLine), None);
        }
        if findings.control.is_none() && problems.is_empty() {
            self.find_doubts(last_total, &mut problems);
        }
        if let Some(Control::Line(total)) = findings.control {
            findings.doubt = columns
                .find_moved_cells(&self.payments)
                .or_else(|| self.find_lost_payment(lines, total))
                .or_else(|| self.find_misread_marks(rows));
            findings.control = findings.control.filter(|_| findings.doubt.is_none());
        }
        problems.into_result().map(|()| findings)
    }

    /// A row whose address was deleted has its amount further left. It then looks like text, and a formula leaves it out too.
    fn find_lost_payment(&self, lines: &[(&Record, Kind)], total: u64) -> Option<String> {
        let rows = self.columns.line..if total > self.columns.line { total } else { u64::MAX };
        let (record, _) = lines.iter().find(|(record, kind)| {
            let filled = Vec::from_iter(record.cells.iter().filter(|it| !it.is_empty()));
            let is_like_a_row = filled.len() > 1
                && record.cells.iter().take(self.columns.amount).any(|it| is_number(it))
                && !filled.iter().any(|it| says_total(it));
            *kind == Kind::Text && rows.contains(&record.line) && is_like_a_row
        })?;
        Some(format!(
            "line {} has a number and no address, so it may be a payment that the sum leaves out",
            record.line
        ))
    }

    /// A spreadsheet with the other decimal mark opens `0.005` BTC as 5 and `750,000` sat as 750, and the total likewise. One amount
    /// that it cannot have made so is enough, since the total would then be wrong. It takes a cell with a unit for text.
    fn find_misread_marks(&self, rows: &[Row]) -> Option<String> {
        let may_be_misread = |(record, row): (&&Record, &Row)| {
            let sats = row.action.amount().0;
            unit_in(record.cell(self.columns.amount)).is_none()
                && match self.columns.unit_of(record) {
                    Ok(Some(Denomination::Bitcoin)) => sats % bitcoin::Amount::ONE_BTC.to_sat() == 0,
                    _ => sats < 1_000,
                }
        };
        self.payments.iter().zip(rows).all(may_be_misread).then(|| {
            "a spreadsheet with another decimal mark may have made every amount, as it makes 5 BTC of 0.005 and 750 sat of 750,000".into()
        })
    }

    fn may_have_a_reference(&self, record: &Record) -> bool {
        let cell = record.cell(self.columns.reference);
        names::reference(cell).is_ok() && !says_total(cell) && !cell.ends_with(':')
    }

    /// Finds what a glance at the prompt would miss, so that only a stated total can settle it.
    fn find_doubts(&self, last_total: Option<u64>, problems: &mut Problems) {
        const REMEDY: &str = "if it is right, give the sum of all rows with --total";
        let column = self.columns.amount;
        for record in &self.payments {
            if let Some(line) = last_total.filter(|&it| it < record.line) {
                problems
                    .add(record.line, format!("it stands below the last total, on line {line}; {REMEDY}"));
            } else if let Some(both) = uncut(record, column, self.columns.unit_of(record).ok().flatten()) {
                let (cell, both) = (shown(record.cell(column)), shown(&both));
                problems.add(
                    record.line,
                    format!("the amount is {cell}, but a comma may have cut {both}; {REMEDY}"),
                );
            }
        }
    }
}

fn has_a_digit(text: &str) -> bool {
    text.contains(|it: char| it.is_ascii_digit())
}

const LOST_ADDRESS: &str = "the address is missing; fill it in, write `Total` for the reference if this is a sum, or delete the line";

pub(super) fn check_given_total(given: Amount, sum: Sats) -> Result<(), String> {
    if given.0 != sum {
        return Err(format!("--total is {given}, but the payments add up to {}", Amount(sum)));
    }
    Ok(())
}

/// A withdrawal to an address or a link, or a transfer to an account.
pub(super) fn payment(payee: &str, amount: Sats) -> Result<Action, String> {
    let action = if text::trim(payee).to_lowercase().starts_with("lark1") {
        Action::Transfer { to: names::account(payee)?.0, amount }
    } else {
        let to = payee.parse().and_then(|to| check_link(&to, Some(amount)).map(|()| to));
        Action::Withdraw { script: to.map_err(|it| it.message)?.script, amount, max_fee: Sats::ZERO }
    };
    Payee::of(&action).check_amount(amount).map_err(|it| it.message)?;
    Ok(action)
}
