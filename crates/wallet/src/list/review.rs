//! A list as its file has it, and what its owner is shown of it before anything is signed.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::path::Path;

use primitives::{Sats, text};

use super::sheet::{self, Control, Findings, Options, Row};
use crate::amount::Amount;
use crate::checkout::Source;
use crate::files::read_list;
use crate::spend::Payee;

/// A slip of the unit or of the decimal mark makes one of these.
const LARGEST_SHOWN: usize = 5;
/// More would push the total off the screen.
const IGNORED_SHOWN: usize = 30;

pub(super) struct List {
    pub(super) rows: Vec<Row>,
    /// Why a person must confirm the sum of all rows. It is `None` if the command line vouches for that.
    pub(super) unconfirmed: Option<String>,
    pub(super) source: Source,
    /// The lines whose references may have moved there from another column.
    pub(super) moved: BTreeSet<u64>,
}

impl List {
    /// Reads the file, and shows what it has.
    pub(super) fn read(file: &Path, options: &Options) -> anyhow::Result<Self> {
        // Every cell that is paid by is ASCII, so a name in an old code page does no harm.
        let text = read_list(file, |bytes| Ok(text::decode_lossy(bytes).into_owned()))?;
        let (rows, findings) = sheet::read(&text, options)?;
        eprint!("{}", summary(&rows, &findings));
        // A spreadsheet that rounds or misreads the amounts does the same to their sum.
        let unconfirmed = match findings.control {
            Some(Control::CommandLine) => None,
            Some(Control::Line(line)) => {
                Some(format!("the total on line {line} would repeat any mistake of its column"))
            }
            None => Some(findings.doubt.unwrap_or("the list has no control total".into())),
        };
        let source = if options.exact_references { Source::ExactFile } else { Source::File };
        Ok(Self { rows, unconfirmed, source, moved: findings.moved })
    }

    /// One row from the command line, which no spreadsheet has seen and which is its own total.
    pub(super) fn of(row: Row) -> Self {
        Self { rows: vec![row], unconfirmed: None, source: Source::CommandLine, moved: BTreeSet::new() }
    }
}

fn summary(
    rows: &[Row],
    Findings { control, doubt, ignored_columns, ignored_lines, .. }: &Findings,
) -> String {
    let mut lines = Vec::new();
    if !ignored_columns.is_empty() {
        lines.push(("ignored", format!("the columns {}", ignored_columns.join(", "))));
    }
    lines.extend(
        ignored_lines
            .iter()
            .take(IGNORED_SHOWN)
            .map(|(line, text)| ("ignored", format!("line {line}: {text}"))),
    );
    if let Some((line, _)) = ignored_lines.get(IGNORED_SHOWN) {
        lines.push((
            "ignored",
            format!("{} more lines of text, from line {line}", ignored_lines.len() - IGNORED_SHOWN),
        ));
    }
    lines.extend(doubt.clone().map(|it| ("check", it)));
    let mut largest = Vec::from_iter(rows);
    largest.sort_by_key(|it| Reverse(it.action.amount()));
    for Row { line, reference, action } in largest.into_iter().take(LARGEST_SHOWN) {
        let to = Payee::of(action).name().unwrap_or_default();
        lines.push(("largest", format!("line {line}: {reference}, {} to {to}", Amount(action.amount()))));
    }
    let total = Amount(rows.iter().map(|it| it.action.amount()).fold(Sats::ZERO, Sats::saturating_add));
    let source = match control {
        Some(Control::Line(line)) => format!("as line {line} says: compare it with your own records"),
        Some(Control::CommandLine) => "as --total says".into(),
        None => "which nothing confirms: compare it with your own records".into(),
    };
    lines.extend([("rows", rows.len().to_string()), ("total", format!("{total}, {source}"))]);
    lines.into_iter().map(|(label, text)| format!("{label:11}{text}\n")).collect()
}
