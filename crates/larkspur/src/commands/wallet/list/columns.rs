//! Which cell of a row is which, as a list's header says.

use bitcoin::Denomination;

use crate::amount::unit_named;

#[derive(PartialEq)]
pub(super) struct Columns {
    reference: usize,
    address: usize,
    amount: usize,
    /// The unit that the amounts' heading names.
    unit: Option<Denomination>,
    /// A column that gives each row's unit. To ignore it would pay a row of another currency in BTC.
    currency: Option<usize>,
    /// Up to the last heading that is not empty.
    width: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Heading {
    Reference,
    Address,
    Amount,
    Currency,
}

/// What a heading stands for, and the words that follow `amount`.
fn heading(cell: &str) -> Option<(Heading, String)> {
    let cell = cell.to_lowercase();
    let is_gap = |it: char| it.is_whitespace() || "_-()[]/:,.*#".contains(it);
    let words = Vec::from_iter(cell.split(is_gap).filter(|it| !it.is_empty() && *it != "in")).concat();
    match words.as_str() {
        "reference" | "ref" => Some((Heading::Reference, String::new())),
        "address" => Some((Heading::Address, String::new())),
        "unit" | "currency" | "asset" | "coin" => Some((Heading::Currency, String::new())),
        _ => Some((Heading::Amount, words.strip_prefix("amount").or(words.strip_suffix("amount"))?.into())),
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
        Ok(Self { reference, address, amount, unit, currency, width })
    }

    pub(super) fn reference<'a>(&self, cells: &'a [String]) -> &'a str {
        cell(cells, self.reference)
    }

    pub(super) fn address<'a>(&self, cells: &'a [String]) -> &'a str {
        cell(cells, self.address)
    }

    pub(super) fn amount<'a>(&self, cells: &'a [String]) -> &'a str {
        cell(cells, self.amount)
    }

    /// The row's unit, unless only its amount's own cell can say.
    pub(super) fn unit(&self, cells: &[String]) -> Result<Option<Denomination>, String> {
        let Some(name) = self.currency.map(|column| cell(cells, column)).filter(|it| !it.is_empty()) else {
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

    /// An amount such as 1,500 that is not quoted falls into two cells, and its first part would pass for the whole.
    pub(super) fn check_width(&self, cells: &[String]) -> Result<(), String> {
        let is_split = cells.len() > self.width
            && cell(cells, self.amount + 1).starts_with(|it: char| it.is_ascii_digit());
        if is_split || cells.iter().skip(self.width).any(|it| !it.is_empty()) {
            return Err(
                "it has more cells than the header; put quotation marks around a cell that has a comma"
                    .into(),
            );
        }
        Ok(())
    }
}

fn cell(cells: &[String], column: usize) -> &str {
    cells.get(column).map_or("", String::as_str)
}
