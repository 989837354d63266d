//! Cutting a list's text into rows and cells.

use primitives::text;

use crate::names;

/// A row of the file that is not blank.
pub(super) struct Record<'a> {
    pub(super) line: u64,
    /// As the file has it, with its quotation marks. It has several lines if a cell has.
    pub(super) text: &'a str,
    pub(super) cells: Vec<String>,
}

pub(super) fn records(text: &str, delimiter: u8) -> impl Iterator<Item = Record<'_>> {
    let mut builder = csv::ReaderBuilder::new();
    builder.has_headers(false).flexible(true).delimiter(delimiter);
    let (mut reader, mut record) = (builder.from_reader(text.as_bytes()), csv::StringRecord::new());
    let next = move || {
        let start = reader.position().clone();
        // A flexible reader of text in memory has no way to fail.
        reader.read_record(&mut record).ok().filter(|&has_one| has_one)?;
        let read = text.get(start.byte() as usize..reader.position().byte() as usize)?;
        let blank_lines = read.bytes().take_while(|&it| it == b'\n').count();
        let cells = record.iter().map(|cell| unwrapped(cell).to_owned()).collect();
        Some(Record { line: start.line() + blank_lines as u64, text: read.trim_matches('\n'), cells })
    };
    std::iter::from_fn(next).filter(|it| it.cells.iter().any(|cell| !cell.is_empty()))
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

    /// Whether no quotation mark keeps this cell apart from the next, so that the two may be one that has the delimiter in it.
    pub(super) fn runs_on(&self, column: usize, delimiter: u8) -> bool {
        let tight = |text: &str| text.replace(' ', "");
        let both = format!("{}{}{}", self.cell(column), char::from(delimiter), self.cell(column + 1));
        tight(self.text).contains(&tight(&both))
    }
}

/// Whether it has an address or an account, or the beginning of one that is mistyped or written in groups.
pub(super) fn names_a_payee(text: &str) -> bool {
    words(text).any(|word| {
        let lower = word.to_ascii_lowercase();
        ["bcrt1", "bc1q", "bc1p", "tb1q", "tb1p", "lark1"].iter().any(|it| lower.starts_with(it))
            || word.len() >= 26 && (api::script_of(word).is_ok() || names::account(word).is_ok())
    })
}

/// Whether it has that, or any word as long as an address.
pub(super) fn may_name_a_payee(text: &str) -> bool {
    words(text).any(|word| word.len() >= 26) || names_a_payee(text)
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_ascii_alphanumeric())
}
