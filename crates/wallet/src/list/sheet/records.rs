//! Cutting a list's text into lines and cells.

use primitives::text;

use crate::names;

/// A line of the file that is not blank.
pub(super) struct Record<'a> {
    pub(super) line: u64,
    /// As the file has it, with its quotation marks. It has several lines if a cell has.
    pub(super) text: &'a str,
    pub(super) cells: Vec<String>,
    /// Whether each cell that begins with a quotation mark also ends with one.
    is_well_quoted: bool,
    separator: char,
}

pub(super) fn records(text: &str, separator: u8) -> impl Iterator<Item = Record<'_>> {
    let mut builder = csv::ReaderBuilder::new();
    builder.has_headers(false).flexible(true).delimiter(separator);
    let (mut reader, mut record) = (builder.from_reader(text.as_bytes()), csv::StringRecord::new());
    let next = move || {
        let start = reader.position().clone();
        // A flexible reader of text in memory has no way to fail.
        reader.read_record(&mut record).ok().filter(|&has_one| has_one)?;
        let read = text.get(start.byte() as usize..reader.position().byte() as usize)?;
        let blank_lines = read.bytes().take_while(|&it| it == b'\n').count();
        let (text, separator) = (read.trim_matches('\n'), char::from(separator));
        Some(Record {
            line: start.line() + blank_lines as u64,
            text,
            cells: record.iter().map(|cell| unwrapped(cell).to_owned()).collect(),
            is_well_quoted: is_spelled_by(text, &record, separator) && !record.iter().any(has_swallowed_rows),
            separator,
        })
    };
    std::iter::from_fn(next).filter(|it| it.cells.iter().any(|cell| !cell.is_empty()))
}

/// The library accepts any text. It reads `"1"5` as 15, and lets a cell whose quotation mark is not closed swallow the next rows.
fn is_spelled_by(text: &str, cells: &csv::StringRecord, separator: char) -> bool {
    let take = |rest: &'_ str, cell: &str| -> Option<usize> {
        if !rest.starts_with('"') {
            return Some(cell.len());
        }
        // Spaces after the closing mark count as part of the cell.
        [cell, cell.trim_end_matches(' ')].into_iter().find_map(|inner| {
            let spelled = format!("\"{}\"{}", inner.replace('"', "\"\""), &cell[inner.len()..]);
            rest.starts_with(&spelled).then_some(spelled.len())
        })
    };
    let rest = cells.iter().try_fold(text, |rest, cell| {
        let rest = rest.get(take(rest, cell)?..)?;
        Some(rest.strip_prefix(separator).unwrap_or(rest))
    });
    rest == Some("")
}

/// A cell may have several lines. But two stray quotation marks also make one cell of the rows between them.
fn has_swallowed_rows(cell: &str) -> bool {
    cell.contains('\n') && names_a_payee(cell)
}

/// Exports write `="007"` to keep a cell as text, and a quoted cell that follows a space keeps its quotes.
fn unwrapped(cell: &str) -> &str {
    let cell = cell.trim_matches(text::is_blank);
    let quoted = cell.strip_prefix('=').unwrap_or(cell).strip_prefix('"').and_then(|it| it.strip_suffix('"'));
    quoted.unwrap_or(cell)
}

impl Record<'_> {
    pub(super) fn cell(&self, column: usize) -> &str {
        self.cells.get(column).map_or("", String::as_str)
    }

    pub(super) fn check_quotes(&self) -> Result<(), String> {
        if !self.is_well_quoted {
            return Err(
                "a quotation mark is not closed at the end of its cell; close it, or delete it".into()
            );
        }
        Ok(())
    }

    /// This cell and the next as one text, if only a bare comma stands between them.
    pub(super) fn joined_with_next(&self, column: usize) -> Option<String> {
        let both = format!("{},{}", self.cell(column), self.cell(column + 1));
        let is_next_a_number = self.cell(column + 1).starts_with(|it: char| it.is_ascii_digit());
        (self.separator == ',' && is_next_a_number && self.text.contains(&both)).then_some(both)
    }
}

/// Whether it has an address or an account, or the beginning of one that is mistyped or written in groups.
pub(super) fn names_a_payee(text: &str) -> bool {
    text.split(|it: char| !it.is_ascii_alphanumeric()).any(|word| {
        let begins_with = |it: &str| word.get(..it.len()).is_some_and(|head| head.eq_ignore_ascii_case(it));
        ["bcrt1", "bc1q", "bc1p", "tb1q", "tb1p", "lark1"].into_iter().any(begins_with)
            || word.len() >= 26 && (api::script_of(word).is_ok() || names::account(word).is_ok())
    })
}

/// The words of a heading or a label, in small letters. Signs such as `$` are kept.
pub(super) fn words(text: &str) -> Vec<String> {
    let is_gap = |it: char| text::is_blank(it) || "_-()[]/:=,.*#（）".contains(it);
    text.split(is_gap).filter(|it| !it.is_empty()).map(str::to_lowercase).collect()
}

/// Some of a file's text, short and fit for a terminal.
pub(super) fn shown(text: &str) -> String {
    const LONGEST: usize = 70;
    let is_unfit = |it: char| it.is_control() || text::is_blank(it);
    let head = String::from_iter(text.chars().take(LONGEST).map(|it| if is_unfit(it) { ' ' } else { it }));
    format!("`{head}{}`", if text.chars().nth(LONGEST).is_some() { "…" } else { "" })
}
