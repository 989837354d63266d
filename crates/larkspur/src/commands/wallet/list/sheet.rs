//! Reading a list of payments as spreadsheets save it. Whatever could mean two things is refused, with its line.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::Denomination;
use chain::{Action, Reference};
use primitives::{Sats, text};

use super::columns::Columns;
use super::problems::Problems;
use crate::amount::{self, Amount};
use crate::commands::wallet::names;
use crate::commands::wallet::spend::{Payee, check_link};
use crate::output::advise;

/// About what Basalt can pay in six hours.
pub(super) const MAX_ROWS: usize = 100_000;
const DELIMITERS: [u8; 4] = *b",;\t|";
/// How far down the header may be.
const MAX_TITLE_ROWS: usize = 50;

/// A payment, and the line of the file that asks for it. Its maximum fee is still zero.
#[derive(Debug, PartialEq)]
pub(super) struct Row {
    pub(super) line: u64,
    pub(super) reference: Reference,
    pub(super) action: Action,
}

/// A row of the file that is not blank.
struct Record {
    line: u64,
    cells: Vec<String>,
}

pub(super) fn read(text: &str) -> Result<Vec<Row>, api::Error> {
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let (delimiter, header_line, columns) = find_header(&text)?;
    let records = Vec::from_iter(records(&text, delimiter).take(MAX_TITLE_ROWS + MAX_ROWS + 1));
    let (title, body) = records.split_at(records.partition_point(|it| it.line <= header_line));
    if body.len() > MAX_ROWS {
        return Err(advise(
            format!("a list may have at most {MAX_ROWS} rows"),
            "Split it into several files.",
        ));
    }

    let mut problems = Problems::default();
    for record in title.iter().filter(|it| it.cells.iter().any(|cell| names_a_payee(cell))) {
        problems.add(record.line, "this looks like a payment, but it is above the header");
    }
    let marks = decimal_marks(body, &columns, delimiter);
    let mut reader =
        Reader { columns, marks, rows: Vec::new(), unit: None, total: Sats::ZERO, subtotal: Sats::ZERO };
    for record in body {
        if let Err(why) = reader.take(record) {
            problems.add(record.line, why);
        }
    }
    compare_references(&reader.rows, &mut problems);
    problems.into_result()?;
    if reader.rows.is_empty() {
        return Err(advise("the file has a header, but no payments", "Check that it was exported in full."));
    }
    Ok(reader.rows)
}

fn records(text: &str, delimiter: u8) -> impl Iterator<Item = Record> {
    let mut builder = csv::ReaderBuilder::new();
    let reader = builder.has_headers(false).flexible(true).delimiter(delimiter).from_reader(text.as_bytes());
    // A flexible reader of text in memory has no way to fail.
    reader.into_records().flatten().filter_map(move |record| {
        let start = record.position()?;
        let blank_lines = text.get(start.byte() as usize..)?.bytes().take_while(|&it| it == b'\n').count();
        let cells = Vec::from_iter(record.iter().map(|cell| unwrapped(cell).to_owned()));
        cells
            .iter()
            .any(|it| !it.is_empty())
            .then(|| Record { line: start.line() + blank_lines as u64, cells })
    })
}

/// Exports write `="007"` to keep a cell as text, and a quoted cell that follows a space keeps its quotes.
fn unwrapped(cell: &str) -> &str {
    let cell = cell.trim_matches(text::is_blank);
    let quoted = cell.strip_prefix('=').unwrap_or(cell).strip_prefix('"').and_then(|it| it.strip_suffix('"'));
    quoted.unwrap_or(cell)
}

/// The delimiter is the one that makes a header of some row.
fn find_header(text: &str) -> Result<(u8, u64, Columns), api::Error> {
    for delimiter in DELIMITERS {
        for Record { line, cells } in records(text, delimiter).take(MAX_TITLE_ROWS) {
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

/// The decimal marks that the amounts show. Semicolons suggest a comma, so such a file that shows neither may have either.
fn decimal_marks(body: &[Record], columns: &Columns, delimiter: u8) -> BTreeSet<char> {
    let mark = |it: &Record| amount::decimal_mark(columns.amount(&it.cells), columns.unit(&it.cells).ok()?);
    let shown = BTreeSet::from_iter(body.iter().filter_map(mark));
    if shown.is_empty() && delimiter == b';' { ['.', ','].into() } else { shown }
}

struct Reader {
    columns: Columns,
    marks: BTreeSet<char>,
    rows: Vec<Row>,
    /// That of the last payment. A total is rarely given one in the column for units.
    unit: Option<Denomination>,
    total: Sats,
    /// What the rows since the last total add up to.
    subtotal: Sats,
}

impl Reader {
    fn take(&mut self, Record { line, cells }: &Record) -> Result<(), String> {
        if cells.iter().any(|cell| cell.lines().skip(1).any(names_a_payee)) {
            return Err("a quotation mark is not closed, so one cell has swallowed the next rows".into());
        }
        if let Some(again) = Columns::named_by(cells) {
            return if again? == self.columns {
                Ok(())
            } else {
                Err("this header differs from the first".into())
            };
        }
        let (reference, address) = (self.columns.reference(cells), self.columns.address(cells));
        if is_total(cells) {
            return self.check_total(cells);
        }
        if is_note(cells) {
            return Ok(());
        }
        self.columns.check_width(cells)?;
        self.unit = self.columns.unit(cells)?;
        let amount = self.amount(cells)?;
        (self.total, self.subtotal) =
            (self.total.saturating_add(amount), self.subtotal.saturating_add(amount));
        self.rows.push(Row {
            line: *line,
            reference: unmangled(reference)?,
            action: payment(address, amount)?,
        });
        Ok(())
    }

    fn amount(&self, cells: &[String]) -> Result<Sats, String> {
        let cell = self.columns.amount(cells);
        if cell.is_empty() {
            return Err("the amount is missing".into());
        }
        amount::in_cell(cell, self.columns.unit(cells)?.or(self.unit), &self.marks)
            .map_err(|why| format!("the amount is `{:.40}`: {why}", cell.escape_debug().to_string()))
    }

    fn check_total(&mut self, cells: &[String]) -> Result<(), String> {
        let subtotal = std::mem::take(&mut self.subtotal);
        if self.columns.amount(cells).is_empty() {
            return Ok(());
        }
        match self.amount(cells)? {
            stated if stated == self.total || stated == subtotal => Ok(()),
            stated => Err(format!(
                "the total is {}, but the rows above add up to {}",
                Amount(stated),
                Amount(self.total)
            )),
        }
    }
}

fn names_a_payee(text: &str) -> bool {
    let mut words = text.split(|it: char| !it.is_ascii_alphanumeric());
    words.any(|word| api::script_of(word).is_ok() || names::account(word).is_ok())
}

fn is_total(cells: &[String]) -> bool {
    let is_label = |cell: &String| {
        let label = cell.trim_end_matches(':').to_lowercase();
        ["total", "totals", "subtotal", "grand total", "sum"].contains(&label.as_str())
    };
    cells.iter().any(is_label) && !cells.iter().any(|cell| may_name_a_payee(cell))
}

/// Text on a line of its own. A lone word may be a reference whose other cells were lost.
fn is_note(cells: &[String]) -> bool {
    let Some((first, rest)) = cells.split_first() else { return false };
    let is_alone = first.starts_with("# ") || first.contains(' ') && rest.iter().all(String::is_empty);
    is_alone && !cells.iter().any(|cell| may_name_a_payee(cell))
}

/// Whether it has a word as long as an address, which may be a mistyped one.
fn may_name_a_payee(text: &str) -> bool {
    text.split(|it: char| !it.is_ascii_alphanumeric()).any(|word| word.len() >= 26)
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

fn compare_references(rows: &[Row], problems: &mut Problems) {
    let has_hash = |row: &Row| row.reference.to_string().starts_with('#');
    let (mut lines, all_have_one) = (BTreeMap::new(), rows.iter().all(has_hash));
    for row @ Row { line, reference, .. } in rows {
        if let Some(first) = lines.insert(reference.to_string(), line) {
            problems.add(
                *line,
                format!("the reference {reference} is also on line {first}, and can be paid only once"),
            );
        }
        if has_hash(row) && !all_have_one {
            problems.add(*line, "it begins with #, so it may be commented out; delete the row or the #");
        }
    }
}
