//! Reading a list of payments as spreadsheets save it. Whatever could mean two things is refused, with its line.

use std::collections::BTreeMap;

use bitcoin::Denomination;
use chain::{Action, Reference};
use primitives::{Sats, text};

use super::columns::Columns;
use super::problems::Problems;
use super::records::{Record, may_name_a_payee, names_a_payee, records};
use super::shifts::Layout;
use super::spelling::is_digits;
use super::totals::{Label, Sums, Total};
use crate::amount::{self, DecimalMark};
use crate::names;
use crate::output::advise;
use crate::spend::{Payee, check_link};

/// About what Basalt can pay in six hours.
pub(super) const MAX_ROWS: usize = 100_000;
const DELIMITERS: [u8; 4] = *b",;\t|";
/// How far down the header may be.
const MAX_TITLE_ROWS: usize = 50;
/// What people put before a line to comment it out.
const COMMENT_MARKS: [&str; 8] = ["#", "//", "/*", "<!--", "--", ";", "%", "REM "];

/// A payment, and the line of the file that asks for it. Its maximum fee is still zero.
#[derive(Debug, PartialEq)]
pub(super) struct Row {
    pub(super) line: u64,
    pub(super) reference: Reference,
    pub(super) action: Action,
}

/// What a row below the header is.
enum Kind {
    Payment,
    Total(Total),
    /// A note, or the header once more.
    Ignored,
}

pub(super) fn read(text: &str) -> Result<Vec<Row>, api::Error> {
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let (delimiter, header_line, columns) = find_header(&text)?;
    let records = Vec::from_iter(records(&text, delimiter).take(MAX_TITLE_ROWS + 2 * MAX_ROWS + 1));
    let (title, body) = records.split_at(records.partition_point(|it| it.line <= header_line));
    let kinds = Vec::from_iter(body.iter().map(|it| (it, kind_of(it, &columns, delimiter))));
    let payments = Vec::from_iter(kinds.iter().filter(|it| matches!(it.1, Ok(Kind::Payment))).map(|it| it.0));
    if payments.len() > MAX_ROWS || body.len() > 2 * MAX_ROWS {
        return Err(advise(
            format!("a list may have at most {MAX_ROWS} rows"),
            "Split it into several files.",
        ));
    }

    let mut problems = Problems::default();
    for record in title {
        // A title's own quotation marks do no harm.
        if record.text.contains('\n')
            && let Err(why) = check_quotes(record, &columns, delimiter)
        {
            problems.add(record.line, why);
        } else if names_a_payee(record.text)
            || is_like_a_payment(record, &columns) && may_name_a_payee(record.text)
        {
            problems.add(record.line, "this looks like a payment, but it is above the header");
        }
    }
    let amounts = body.iter().filter_map(|it| Some((it.cell(columns.amount), columns.unit(it).ok()?)));
    let mut reader = Reader {
        columns: &columns,
        payments: &payments,
        layout: Layout::of(&payments, &columns, delimiter, title.last().map_or(0, |it| it.cells.len())),
        mark: DecimalMark::of(
            amounts.filter(|it| amount::is_number(it.0)),
            if delimiter == b';' { ',' } else { '.' },
        ),
        rows: Vec::new(),
        unit: None,
        sums: Sums::default(),
        doubts: BTreeMap::new(),
    };
    for (record, kind) in kinds {
        if let Err(why) = kind.and_then(|kind| reader.take(record, kind)) {
            problems.add(record.line, why);
        }
    }
    for record in title {
        if let Some(total) = Total::in_title(record).filter(|_| record.line < header_line)
            && let Err(why) = reader.check_sum(&total, None)
        {
            problems.add(record.line, why);
        }
    }
    reader.doubts.into_values().for_each(|(line, why)| problems.add(line, why));
    find_comments(&payments, &columns, &mut problems);
    find_repeats(&reader.rows, &mut problems);
    problems.into_result()?;
    if reader.rows.is_empty() {
        return Err(advise("the file has a header, but no payments", "Check that it was exported in full."));
    }
    Ok(reader.rows)
}

/// The delimiter is the one that makes a header of some row.
fn find_header(text: &str) -> Result<(u8, u64, Columns), api::Error> {
    for delimiter in DELIMITERS {
        for Record { line, cells, .. } in records(text, delimiter).take(MAX_TITLE_ROWS) {
            if let Some(columns) = Columns::named_by(&cells) {
                let refuse = |why| advise(format!("line {line}: {why}"), "Correct the header.");
                return columns.map(|it| (delimiter, line, it)).map_err(refuse);
            }
        }
    }
    let problem = if text.trim().is_empty() {
        "the file is empty"
    } else {
        "the file has no header that names the columns reference, address and amount"
    };
    Err(advise(problem, "Begin it with a line such as `reference,address,amount (BTC)`."))
}

fn kind_of(record: &Record, columns: &Columns, delimiter: u8) -> Result<Kind, String> {
    check_quotes(record, columns, delimiter)?;
    if let Some(again) = Columns::named_by(&record.cells) {
        let is_same = again? == *columns && !may_name_a_payee(record.text);
        return if is_same { Ok(Kind::Ignored) } else { Err("this header differs from the first".into()) };
    }
    if let Some(total) = Total::stated_by(record, columns) {
        return Ok(Kind::Total(total));
    }
    for (mark, end) in [("/*", "*/"), ("<!--", "-->")] {
        if record.cell(0).starts_with(mark) && !record.text.contains(end) {
            return Err(format!(
                "it begins with {mark}, so the rows after it may be commented out; delete them or the mark"
            ));
        }
    }
    Ok(if is_note(record) { Kind::Ignored } else { Kind::Payment })
}

/// A cell may have several lines. But one whose quotation mark is not closed runs on to the next such mark, with the rows between.
fn check_quotes(record: &Record, columns: &Columns, delimiter: u8) -> Result<(), String> {
    // A mark in the middle of a cell ends its quoted part and vanishes, so the cell is no longer what the file shows.
    let (shown, is_open) = (record.text.replace("\"\"", "\""), has_open_quote(record.text));
    let is_garbled = |(column, cell): (usize, &String)| {
        let is_as_shown = shown.contains(cell) || record.text.contains(cell);
        match columns.is_read(column) {
            true => !is_as_shown || is_open && cell.contains(char::from(delimiter)),
            false => !is_as_shown && is_open,
        }
    };
    let is_a_row = |&(place, line): &(usize, &str)| {
        let open = if place == 0 { line.rsplit_once('"') } else { line.split_once('"') };
        let bare =
            open.filter(|_| has_open_quote(line)).map_or(line.into(), |(head, tail)| [head, tail].concat());
        let is_total = |it: &Record| it.cells.len() > 1 && Total::stated_by(it, columns).is_some();
        let is_payment = |it: &Record| it.cells.len() >= columns.width && is_like_a_payment(it, columns);
        names_a_payee(line) || records(&bare, delimiter).any(|it| is_total(&it) || is_payment(&it))
    };
    if record.text.contains('\n') && (is_open || record.text.lines().enumerate().filter(is_a_row).count() > 1)
    {
        return Err("a quotation mark is not closed, so one cell has swallowed the next rows".into());
    }
    if record.cells.iter().enumerate().any(is_garbled) {
        return Err("a quotation mark is not closed at the end of its cell".into());
    }
    Ok(())
}

fn has_open_quote(text: &str) -> bool {
    text.matches('"').count() % 2 == 1
}

fn is_like_a_payment(record: &Record, columns: &Columns) -> bool {
    names::reference(record.cell(columns.reference)).is_ok() && amount::is_number(record.cell(columns.amount))
}

/// Text on a line of its own. A lone word may be a reference whose other cells were lost.
fn is_note(record: &Record) -> bool {
    let Some((first, rest)) = record.cells.split_first() else { return false };
    let is_alone = first.starts_with("# ") || first.contains(' ') && rest.iter().all(String::is_empty);
    is_alone && !has_open_quote(record.text) && !may_name_a_payee(record.text)
}

/// Reads the rows by what has been settled for the whole file.
struct Reader<'a> {
    columns: &'a Columns,
    payments: &'a [&'a Record<'a>],
    layout: Layout<'a>,
    mark: DecimalMark,
    rows: Vec<Row>,
    /// That of the last payment. A total is rarely given one in the column for units.
    unit: Option<Denomination>,
    sums: Sums,
    /// The lines whose amounts no total has borne out yet, and why they need one, by how many payments come before them.
    doubts: BTreeMap<usize, (u64, String)>,
}

impl Reader<'_> {
    /// Returns how many of the last payments `total` bears out.
    fn check_sum(&mut self, total: &Total, unit: Option<Denomination>) -> Result<usize, String> {
        let (unit, mark) = (unit.or(self.unit), self.mark);
        // A total may name a unit of its own.
        self.sums.check(total, |it| amount_in(it, None, mark).or_else(|_| amount_in(it, unit, mark)))
    }

    fn take(&mut self, record: &Record, kind: Kind) -> Result<(), String> {
        let (columns, mark) = (self.columns, self.mark);
        match kind {
            Kind::Ignored => Ok(()),
            Kind::Total(total) => {
                let above = &self.payments[..self.payments.partition_point(|it| it.line < record.line)];
                let can_bear_out = self.layout.check_total(record, above)?;
                let borne_out = self.check_sum(&total, columns.unit(record)?)?;
                if can_bear_out {
                    self.doubts.split_off(&(self.sums.count() - borne_out));
                }
                Ok(())
            }
            Kind::Payment => {
                self.layout.check(record)?;
                self.unit = columns.unit(record)?;
                let amount = amount_in(record.cell(columns.amount), self.unit, mark)?;
                if let Some(why) = self.layout.doubt(record) {
                    self.doubts.insert(self.sums.count(), (record.line, why));
                }
                self.sums.add(amount);
                self.rows.push(Row {
                    line: record.line,
                    reference: unmangled(record.cell(columns.reference))?,
                    action: payment(record.cell(columns.address), amount)?,
                });
                Ok(())
            }
        }
    }
}

fn amount_in(cell: &str, unit: Option<Denomination>, mark: DecimalMark) -> Result<Sats, String> {
    if cell.is_empty() {
        return Err("the amount is missing".into());
    }
    amount::in_cell(cell, unit, mark)
        .map_err(|why| format!("the amount is `{:.40}`: {why}", cell.escape_debug().to_string()))
}

/// A reference has no checksum. If a spreadsheet has rewritten it as a number, paying it would repeat the original's payment.
fn unmangled(cell: &str) -> Result<Reference, String> {
    let reference = names::reference(cell)?;
    let lower = cell.to_lowercase();
    let is_numeric = lower.chars().all(|it| it.is_ascii_digit() || ".,e+".contains(it));
    let is_grouped = cell.contains(',') || cell.contains('.') && amount::is_in_thousands(cell.split('.'));
    if is_numeric && (is_grouped || cell.trim_end_matches('0').ends_with('.') || lower.contains("e+")) {
        return Err(format!("the reference {cell} was formatted as a number; export that column as text"));
    }
    let is_void =
        ["nan", "inf", "infinity", "null", "none", "na", "n/a", "#n/a", "-"].contains(&lower.as_str());
    if is_void || cell.starts_with('#') && cell.ends_with(['!', '?', '#']) {
        return Err(format!("the reference is {cell}, which stands for an error or a missing value"));
    }
    if Label::of(cell).is_some_and(|(_, rest)| !rest.contains(char::is_alphanumeric)) {
        return Err(format!(
            "the reference is {cell}, so this may be a sum and no payment; delete its address"
        ));
    }
    if cell.starts_with(['\'', '=']) {
        return Err(format!(
            "the reference {cell} begins with a spreadsheet's mark for text or for a formula"
        ));
    }
    Ok(reference)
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

/// Shops number their orders as `#1001`, but only quotation marks or a column before it tell that from a comment. A mark that every
/// reference has is none either, unless it begins the line.
fn find_comments(payments: &[&Record], columns: &Columns, problems: &mut Problems) {
    let mark_of = |cell: &str| COMMENT_MARKS.into_iter().find(|it| cell.starts_with(it));
    let filled = Vec::from_iter(payments.iter().map(|it| it.cell(0)).filter(|it| !it.is_empty()));
    let are_numbered = 2 * filled.len() >= payments.len()
        && filled.iter().all(|it| it.strip_prefix('#').is_some_and(is_digits));
    let are_all_marked = payments.iter().all(|it| mark_of(it.cell(columns.reference)).is_some());
    for record in payments {
        let (first, reference) = (record.cell(0), record.cell(columns.reference));
        let is_an_order = are_numbered && record.text.split('#').next().is_some_and(|it| it.contains('"'));
        let mark = mark_of(first).filter(|_| !is_an_order).or(mark_of(reference).filter(|_| !are_all_marked));
        if let Some(mark) = mark.map(str::trim) {
            let remedy = if are_numbered && !is_an_order {
                "delete the row, or if the mark belongs to the cell, put quotation marks around that or a column before it"
            } else if are_all_marked {
                "delete the row, or put a column before it if the mark belongs to the cell"
            } else {
                "delete the row or the mark"
            };
            problems.add(record.line, format!("it begins with {mark}, so it may be commented out; {remedy}"));
        }
    }
}

fn find_repeats(rows: &[Row], problems: &mut Problems) {
    let mut lines = BTreeMap::new();
    for Row { line, reference, .. } in rows {
        if let Some(first) = lines.insert(reference.to_string(), line) {
            problems.add(
                *line,
                format!("the reference {reference} is also on line {first}, and can be paid only once"),
            );
        }
    }
}
