//! A statement for people, and for their spreadsheets.

use std::io::{self, Write};

use primitives::{Bech32Key, Height, Sats};
use serde::Serialize;

use super::line::Line;
use crate::amount::Amount;
use crate::list::could_rewrite;
use crate::output::{name_of, table};

const COLUMNS: [&str; 13] = [
    "time",
    "height",
    "kind",
    "reference",
    "customer",
    "amount_sat",
    "fee_sat",
    "repaid_sat",
    "balance_sat",
    "party",
    "output",
    "id",
    "signer",
];

#[derive(Serialize)]
pub(super) struct Statement {
    pub(super) account: Bech32Key,
    pub(super) first_height: Height,
    pub(super) last_height: Height,
    /// False if a later statement for the same range may have more entries, or name more customers.
    pub(super) complete: bool,
    /// False if the range reaches beyond the newest saved block.
    #[serde(skip)]
    pub(super) is_closed: bool,
    pub(super) opening_balance: Sats,
    pub(super) entries: Vec<Line>,
    pub(super) closing_balance: Sats,
}

impl Statement {
    pub(super) fn write_text(&self, mut out: impl Write) -> io::Result<()> {
        let so_far = if self.is_closed { "" } else { ", which is the newest that is saved" };
        writeln!(out, "account          {}", self.account)?;
        writeln!(out, "blocks           {} to {}{so_far}", self.first_height.0, self.last_height.0)?;
        writeln!(out, "opening balance  {}\n", Amount(self.opening_balance))?;
        let row = |line: &Line| {
            let [
                time,
                height,
                kind,
                reference,
                customer,
                amount,
                fee,
                repaid,
                balance,
                party,
                output,
                _,
                signer,
            ] = cells(line);
            let party = if party.is_empty() { output } else { party };
            let signer = if line.signer == Some(self.account) { "own key".into() } else { signer };
            [time, height, kind, reference, customer, amount, fee, repaid, balance, party, signer]
        };
        let columns = [
            "time",
            "height",
            "kind",
            "reference",
            "customer",
            "amount",
            "fee",
            "repaid",
            "balance",
            "to or from",
            "signed by",
        ];
        table(&mut out, columns, self.entries.iter().map(row))?;
        let sum = |part: fn(&Line) -> i128| self.entries.iter().map(part).sum::<i128>();
        writeln!(out, "\npaid in          {} sat", sum(|it| it.amount.max(0)))?;
        writeln!(out, "paid out         {} sat", -sum(|it| it.amount.min(0)))?;
        writeln!(out, "fees             {} sat", sum(|it| it.fee.0.into()))?;
        writeln!(out, "advances repaid  {} sat", sum(|it| it.repaid.0.into()))?;
        writeln!(out, "closing balance  {}", Amount(self.closing_balance))
    }

    pub(super) fn write_csv(&self, mut file: impl Write) -> csv::Result<()> {
        let balance = |kind: &str, height: Height, balance: Sats| {
            COLUMNS.map(|column| match column {
                "height" => height.0.to_string(),
                "kind" => kind.into(),
                "balance_sat" => balance.0.to_string(),
                _ => String::new(),
            })
        };
        let mut out = Vec::new();
        write_row(&mut out, &COLUMNS.map(String::from))?;
        write_row(&mut out, &balance("opening_balance", self.first_height, self.opening_balance))?;
        for line in &self.entries {
            write_row(
                &mut out,
                &cells(&Line { reference: line.reference.as_deref().map(as_text), ..line.clone() }),
            )?;
        }
        write_row(&mut out, &balance("closing_balance", self.last_height, self.closing_balance))?;
        Ok(file.write_all(&out).and_then(|()| file.flush())?)
    }
}

/// Some spreadsheets begin a new cell at every bare semicolon, which would put a row's amounts under the wrong headings.
fn write_row(out: &mut Vec<u8>, cells: &[String]) -> csv::Result<()> {
    let has_a_semicolon = cells.iter().any(|it| it.contains(';'));
    let style = if has_a_semicolon { csv::QuoteStyle::NonNumeric } else { csv::QuoteStyle::Necessary };
    let mut row = csv::WriterBuilder::new().quote_style(style).buffer_capacity(512).from_writer(out);
    row.write_record(cells)?;
    Ok(row.flush()?)
}

fn cells(line: &Line) -> [String; COLUMNS.len()] {
    fn or_empty(value: Option<impl ToString>) -> String {
        value.map(|it| it.to_string()).unwrap_or_default()
    }
    [
        line.time.clone(),
        line.height.0.to_string(),
        name_of(line.kind),
        or_empty(line.reference.as_ref()),
        or_empty(line.customer),
        line.amount.to_string(),
        line.fee.0.to_string(),
        line.repaid.0.to_string(),
        line.balance.to_string(),
        or_empty(line.party.as_ref()),
        or_empty(line.output),
        or_empty(line.id),
        or_empty(line.signer),
    ]
}

/// Any stranger can put a reference into a statement, by a transfer. An apostrophe keeps a spreadsheet from running it as a formula, or
/// from rewriting it as a number or a date. One also follows each semicolon, at which some spreadsheets begin a new cell.
fn as_text(reference: &str) -> String {
    format!("{}{}", if could_rewrite(reference) { "'" } else { "" }, reference.replace(';', ";'"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_semicolon_begins_no_new_cell() {
        let mut out = Vec::new();
        for reference in ["a-1", "a;'b"] {
            write_row(&mut out, &[reference.into(), "-5".into()]).unwrap();
        }
        assert_eq!(out, b"a-1,-5\n\"a;'b\",-5\n");
    }

    #[test]
    fn a_reference_stays_text_in_a_spreadsheet() {
        for kept in ["order-17", "1001", "3f2a-77c1"] {
            assert_eq!(as_text(kept), kept);
        }
        for marked in ["=1+1", "+A1", "-2", "@SUM(A1)", "\"=1\"", "007", "1e5", "1-2", "123456789012345678"] {
            assert_eq!(as_text(marked), format!("'{marked}"));
        }
        for marked in ["JAN-01", "1Jan", "SEPT2", "true", "9pm", "2027-01-05T10:00"] {
            assert_eq!(as_text(marked), format!("'{marked}"));
        }
        assert_eq!(as_text("a;=1+1"), "a;'=1+1");
    }
}
