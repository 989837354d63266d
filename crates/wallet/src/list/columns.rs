//! Which cell of a row is which, as a list's header says.

use bitcoin::Denomination;

use super::records::Record;
use crate::amount::unit_named;

#[derive(PartialEq)]
pub(super) struct Columns {
    pub(super) reference: usize,
    pub(super) address: usize,
    pub(super) amount: usize,
    /// The unit that the amounts' heading names.
    unit: Option<Denomination>,
    /// A column that gives each row's unit. To ignore it would pay a row of another currency in BTC.
    currency: Option<usize>,
    /// A column such as `units`, which may give the unit too, or else a quantity.
    denomination: Option<usize>,
    /// Up to the last heading that is not empty.
    pub(super) width: usize,
    /// Whether the heading after the amount's is that of an id, such as `customer id`.
    pub(super) has_id_after_amount: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Heading {
    Reference,
    Address,
    Amount,
    Currency,
}

fn words(heading: &str) -> Vec<String> {
    let is_gap = |it: char| it.is_whitespace() || "_-()[]/:,.*#".contains(it);
    heading.split(is_gap).filter(|it| !it.is_empty()).map(str::to_lowercase).collect()
}

/// What a heading stands for, and the words that go with `amount`.
fn heading(cell: &str) -> Option<(Heading, String)> {
    let words = words(cell).concat();
    match words.as_str() {
        "reference" | "ref" => Some((Heading::Reference, String::new())),
        "address" => Some((Heading::Address, String::new())),
        "unit" | "currency" | "asset" | "coin" => Some((Heading::Currency, String::new())),
        _ => {
            let rest = words.strip_prefix("amount").or(words.strip_suffix("amount"))?;
            let unit = words.strip_prefix("amountin").filter(|it| unit_named(it).is_some());
            Some((Heading::Amount, unit.unwrap_or(rest).into()))
        }
    }
}

/// `amount in BTC` names a unit, but beside a column for what goes out it names what came in.
fn check_direction(cells: &[String], amount: &str) -> Result<(), String> {
    let is_outgoing = |cell: &&String| {
        let words = words(cell);
        words.iter().any(|it| ["out", "outgoing"].contains(&it.as_str()))
            || words.concat().contains("amountout")
            || words.concat().starts_with("payoutamount")
    };
    match cells.iter().find(is_outgoing).filter(|_| words(amount).concat().starts_with("amountin")) {
        Some(other) => {
            Err(format!("`{amount}` or `{other}` could be what to pay; name that column `amount`"))
        }
        None => Ok(()),
    }
}

impl Columns {
    /// `None` unless the row is a header, which it is if it has two headings that we know.
    pub(super) fn named_by(cells: &[String]) -> Option<Result<Self, String>> {
        let headings = Vec::from_iter(cells.iter().map(|cell| heading(cell)));
        (headings.iter().flatten().count() >= 2).then(|| Self::new(cells, &headings))
    }

    fn new(cells: &[String], headings: &[Option<(Heading, String)>]) -> Result<Self, String> {
        let find = |wanted, name| {
            let mut found = headings.iter().enumerate().filter_map(|(column, heading)| {
                let (_, unit) = heading.as_ref().filter(|it| it.0 == wanted)?;
                (unit.is_empty() || unit_named(unit).is_some()).then(|| (column, unit_named(unit)))
            });
            let first = found.next();
            found.next().map_or(Ok(first), |_| Err(format!("two columns give the {name}")))
        };
        let missing = |name| format!("no column is named {name}");
        let (reference, _) = find(Heading::Reference, "reference")?.ok_or_else(|| missing("`reference`"))?;
        let (address, _) = find(Heading::Address, "address")?.ok_or_else(|| missing("`address`"))?;
        let (amount, unit) = find(Heading::Amount, "amount")?
            .ok_or_else(|| missing("`amount`, `amount (BTC)` or `amount (sat)`"))?;
        let currency = find(Heading::Currency, "unit")?.map(|(column, _)| column);
        let width = cells.iter().rposition(|it| !it.is_empty()).map_or(0, |last| last + 1);
        check_direction(cells, &cells[amount])?;
        let is_id = |it: &String| ["id", "no", "nr", "number"].contains(&it.as_str());
        let has_id_after_amount = cells.get(amount + 1).is_some_and(|it| words(it).iter().any(is_id));
        let denomination = cells
            .iter()
            .position(|it| ["units", "denomination", "denom"].contains(&words(it).concat().as_str()));
        Ok(Self { reference, address, amount, unit, currency, denomination, width, has_id_after_amount })
    }

    pub(super) fn is_read(&self, column: usize) -> bool {
        [self.reference, self.address, self.amount].contains(&column) || self.currency == Some(column)
    }

    /// The row's unit, unless only its amount's own cell can say.
    pub(super) fn unit(&self, record: &Record) -> Result<Option<Denomination>, String> {
        let unit = self.stated_unit(record)?;
        let name = self.denomination.map_or("", |column| record.cell(column));
        let is_money = ["btc", "sat", "bit"].iter().any(|it| name.to_lowercase().contains(it));
        if is_money && unit.is_some() && unit_named(name) != unit {
            return Err(format!("it also names another unit, {name:.40}"));
        }
        Ok(unit)
    }

    fn stated_unit(&self, record: &Record) -> Result<Option<Denomination>, String> {
        let Some(name) = self.currency.map(|column| record.cell(column)).filter(|it| !it.is_empty()) else {
            return Ok(self.unit);
        };
        match (unit_named(name), self.unit) {
            (None, _) => Err(format!("its unit is {name:?}, and not BTC or sat")),
            (Some(Denomination::Satoshi), Some(Denomination::Bitcoin)) => {
                Err("its unit is sat, but the header says BTC".into())
            }
            // BTC is also the name of the currency whose amounts a header gives in sat.
            (own, heading) => Ok(heading.or(own)),
        }
    }
}
