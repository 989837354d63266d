//! The header, which decides how a list is read: its separator, its columns and its unit.

use bitcoin::Denomination;

use super::headings::{is_in_another_unit, may_name_a_unit};
use super::numbers::{is_number, may_be_an_amount};
use super::options::Options;
use super::records::{Record, records, shown, words};
use crate::amount::unit_named;
use crate::output::advise;
use crate::problems::Problems;

const SEPARATORS: [u8; 4] = *b",;\t|";
/// How far down the header may be.
pub(super) const MAX_TITLE_LINES: usize = 50;
/// A column is harmless if its heading has no other words. `status` and `fee` are missing on purpose.
const HARMLESS: [&str; 22] = [
    "note",
    "notes",
    "comment",
    "comments",
    "remark",
    "remarks",
    "memo",
    "description",
    "label",
    "name",
    "first",
    "last",
    "customer",
    "client",
    "user",
    "recipient",
    "payee",
    "email",
    "date",
    "id",
    "no",
    "number",
];
/// A column gives each row's unit if its heading has one of these words.
const OF_UNITS: [&str; 7] = ["unit", "currency", "ccy", "asset", "coin", "token", "denomination"];
const OTHER_MONEY: [&str; 7] = ["usd", "eur", "gbp", "chf", "jpy", "cad", "aud"];

/// What a column is for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Role {
    Reference,
    Address,
    Amount,
    Unit,
    /// What the amount is worth in other money.
    Worth,
    Harmless,
    /// The owner has named it to be ignored.
    Ignored,
    /// It has no heading, so it must be empty.
    Nameless,
}

/// The columns that every list has, and their usual headings.
const NEEDED: [(Role, &str); 3] =
    [(Role::Reference, "reference"), (Role::Address, "address"), (Role::Amount, "amount")];

pub(super) struct Columns {
    pub(super) separator: u8,
    pub(super) line: u64,
    pub(super) headings: Vec<String>,
    pub(super) roles: Vec<Role>,
    pub(super) reference: usize,
    pub(super) address: usize,
    pub(super) amount: usize,
    /// That of the whole list.
    pub(super) unit: Option<Denomination>,
}

pub(super) fn names_other_money(text: &str) -> bool {
    text.contains(['$', '€', '£', '¥']) || words(text).iter().any(|it| OTHER_MONEY.contains(&it.as_str()))
}

/// `None` if the wallet does not understand the column.
fn role_of(heading: &str, options: &Options) -> Option<Role> {
    let words = words(heading);
    let is_named = |name: &String| self::words(name) == words;
    let named = [&options.reference_column, &options.address_column, &options.amount_column];
    if let Some(place) = named.iter().position(|it| it.as_ref().is_some_and(is_named)) {
        return Some(NEEDED[place].0);
    }
    let [has_reference, has_address, has_amount] = named.map(Option::is_some);
    let is_of_worth = |it: &String| names_other_money(it) || ["amount", "value", "in"].contains(&it.as_str());
    match words.concat().as_str() {
        _ if options.ignore_column.iter().any(is_named) => Some(Role::Ignored),
        "" => Some(Role::Nameless),
        "reference" | "ref" if !has_reference => Some(Role::Reference),
        "address" if !has_address => Some(Role::Address),
        joined if !has_amount && (joined == "amount" || unit_beside_amount(joined).is_some()) => {
            Some(Role::Amount)
        }
        _ if words.iter().any(|it| OF_UNITS.contains(&it.as_str())) => Some(Role::Unit),
        _ if names_other_money(heading) && words.iter().all(is_of_worth) => Some(Role::Worth),
        _ if words.iter().all(|it| HARMLESS.contains(&it.as_str())) => Some(Role::Harmless),
        _ => None,
    }
}

/// As in `amountbtc`, `amountinsats` and `btcamount`.
fn unit_beside_amount(joined: &str) -> Option<Denomination> {
    let name = joined.strip_prefix("amountin").or(joined.strip_prefix("amount"));
    unit_named(name.or(joined.strip_suffix("amount"))?)
}

fn units_in(heading: &str) -> Vec<Denomination> {
    let words = words(heading);
    words.iter().filter_map(|it| unit_named(it)).chain(unit_beside_amount(&words.concat())).collect()
}

/// How many of the needed columns this line names.
pub(super) fn likeness_to_a_header(record: &Record, options: &Options) -> usize {
    let has = |role| record.cells.iter().any(|it| role_of(it, options) == Some(role));
    NEEDED.iter().filter(|(role, _)| has(*role)).count()
}

impl Columns {
    /// The header is the first line that names the most of the needed columns, with whichever separator.
    pub(super) fn find(text: &str, options: &Options) -> Result<Self, api::Error> {
        let mut best = None::<(usize, u8, Record)>;
        for separator in SEPARATORS {
            for record in records(text, separator).take(MAX_TITLE_LINES) {
                let likeness = likeness_to_a_header(&record, options);
                if record.cells.len() > 1 && likeness > best.as_ref().map_or(0, |it| it.0) {
                    best = Some((likeness, separator, record));
                }
                if likeness == NEEDED.len() {
                    break;
                }
            }
        }
        let Some((_, separator, header)) = best else {
            let problem = match text.trim() {
                "" => "the file is empty",
                _ => "the file has no header that names the columns reference, address and amount",
            };
            let advice = "Begin it with a line such as `reference,address,amount (BTC)`, or name your own headings with --reference-column, --address-column and --amount-column.";
            return Err(advise(problem, advice));
        };
        let mut problems = Problems::default();
        let columns = Self::named_by(&header, separator, options, |why| problems.add(header.line, why));
        problems.into_result().map(|()| columns)
    }

    /// The result means nothing if it has called `refuse`.
    fn named_by(header: &Record, separator: u8, options: &Options, mut refuse: impl FnMut(String)) -> Self {
        let headings = header.cells.clone();
        let mut roles = Vec::from_iter(headings.iter().map(|it| role_of(it, options)));
        // Data frames and spreadsheets number their rows in a first column without a heading.
        if let Some(first @ Some(Role::Nameless)) = roles.first_mut() {
            *first = Some(Role::Harmless);
        }
        let [reference, address, amount] = NEEDED.map(|(role, name)| {
            let places = Vec::from_iter((0..roles.len()).filter(|&it| roles[it] == Some(role)));
            match places[..] {
                [_] => {}
                [] => refuse(format!("no column gives the {name}; name its heading with --{name}-column")),
                _ => refuse(format!(
                    "two columns give the {name}; delete one, or name it with --ignore-column"
                )),
            }
            places.first().copied().unwrap_or_default()
        });
        for (heading, _) in headings.iter().zip(&roles).filter(|(_, role)| role.is_none()) {
            let heading = shown(heading);
            refuse(format!(
                "the wallet does not know the column {heading}; if it has no bearing on what is paid, name it with --ignore-column"
            ));
        }
        for name in &options.ignore_column {
            let is_it = |(it, role): (&String, &Option<Role>)| {
                words(it) == words(name) && *role == Some(Role::Ignored)
            };
            if !headings.iter().zip(&roles).any(is_it) {
                refuse(format!("there is no column {} to ignore; check its spelling", shown(name)));
            }
        }
        let heading = header.cell(amount);
        let mut units = units_in(heading);
        let borrows_its_unit =
            units.is_empty() && (options.unit.is_some() || roles.contains(&Some(Role::Unit)));
        units.extend(options.unit);
        units.dedup();
        let has_amounts = roles.get(amount) == Some(&Some(Role::Amount));
        if has_amounts && (units.len() > 1 || names_other_money(heading) || is_in_another_unit(heading)) {
            refuse(format!(
                "the column {} may be in another unit; pay a column in BTC or in sat, whose heading names nothing else",
                shown(heading)
            ));
        } else if has_amounts && borrows_its_unit && may_name_a_unit(heading) {
            refuse(format!(
                "the column {} may be in another unit; if it is not, put its unit into its heading, as in `amount (BTC)`",
                shown(heading)
            ));
        }
        header.check_quotes().unwrap_or_else(&mut refuse);
        let (roles, unit) = (roles.into_iter().flatten().collect(), units.pop());
        Self { separator, line: header.line, headings, roles, reference, address, amount, unit }
    }

    pub(super) fn role(&self, column: usize) -> Role {
        self.roles.get(column).copied().unwrap_or(Role::Nameless)
    }

    /// The headings of the columns that are not read.
    pub(super) fn ignored(&self) -> Vec<String> {
        let is_ignored = |role: Role| matches!(role, Role::Worth | Role::Harmless | Role::Ignored);
        self.headings.iter().zip(&self.roles).filter(|it| is_ignored(*it.1)).map(|it| shown(it.0)).collect()
    }

    /// Whether a cell too few or too many can do no worse than change the amount into a note, which the control total shows.
    /// Otherwise it could change the reference, which nothing would show, or put dollars in the amount's place.
    fn has_only_notes_at_the_end(&self) -> bool {
        self.amount == 2
            && self.reference.max(self.address) == 1
            && self.roles[3..].iter().all(|it| matches!(it, Role::Harmless | Role::Nameless))
    }

    /// The last column that has a heading.
    pub(super) fn last(&self) -> usize {
        self.roles.iter().rposition(|it| *it != Role::Nameless).unwrap_or_default()
    }

    /// If so, a row with a cell too few lacks what it needs, and one with a cell too many has that under no heading.
    fn ends_with_a_needed_column(&self) -> bool {
        [self.reference, self.address, self.amount].contains(&self.last())
    }

    /// Fails unless each cell of a payment stands under its own heading.
    pub(super) fn check_cells(&self, record: &Record) -> Result<(), String> {
        let (count, wanted) = (record.cells.len(), self.headings.len());
        let is_stray =
            |(column, cell): (usize, &String)| self.role(column) == Role::Nameless && !cell.is_empty();
        if record.cells.iter().enumerate().any(is_stray) {
            return Err("it has more cells than the header has headings; put quotation marks around a cell that has the separator in it, or give the column a heading".into());
        }
        if count != wanted && !self.has_only_notes_at_the_end() && !self.ends_with_a_needed_column() {
            return Err(format!(
                "it has {count} cells and the header has {wanted}, so they may have moved; give it one for each column"
            ));
        }
        let has_a_figure = |column| super::has_a_digit(record.cell(column));
        match (0..wanted).find(|&it| self.role(it) == Role::Worth && !has_a_figure(it)) {
            Some(column) => Err(format!(
                "it has no figure under {}, so that may have moved to the amount; fill it in, or name the column with --ignore-column",
                shown(&self.headings[column])
            )),
            None => Ok(()),
        }
    }

    /// Says which rows may have moved, if any. A spreadsheet pads a row in which a cell was deleted or inserted, so that it is as long
    /// as the others. If another number has taken the amount's place, the row's run of numbers from there on is longer or shorter.
    pub(super) fn find_moved_cells(&self, payments: &[&Record]) -> Option<String> {
        // Where only notes follow the amount, it can change only if a cell is deleted or a comma cuts it in two.
        let is_short_or_cut = |it: &&Record| {
            let both = format!("{},{}", it.cell(self.amount), it.cell(self.amount + 1));
            it.cell(self.last()).is_empty() || may_be_an_amount(&both, self.unit_of(it).ok().flatten())
        };
        if self.ends_with_a_needed_column()
            || self.has_only_notes_at_the_end() && !payments.iter().any(is_short_or_cut)
        {
            return None;
        }
        for column in self.amount + 1..self.headings.len() {
            let first = |has_one| payments.iter().find(|it| is_number(it.cell(column)) == has_one);
            let with = first(true)?.line;
            let Some(without) = first(false).map(|it| it.line) else { continue };
            let heading = shown(&self.headings[column]);
            return Some(format!(
                "line {with} has a number under {heading} and line {without} has none, so a cell may have moved into the amounts and their sum"
            ));
        }
        None
    }

    /// The unit of a line, unless only its amount's own cell can say.
    pub(super) fn unit_of(&self, record: &Record) -> Result<Option<Denomination>, String> {
        let named_under = |role| record.cells.iter().enumerate().filter(move |it| self.role(it.0) == role);
        let mut unit = self.unit;
        for (column, name) in named_under(Role::Unit).filter(|it| !it.1.is_empty()) {
            unit = match unit_named(name) {
                Some(Denomination::Bitcoin) if self.unit != Some(Denomination::Satoshi) => {
                    unit.or(Some(Denomination::Bitcoin))
                }
                Some(Denomination::Bitcoin) if self.may_name_the_currency(column) => unit,
                Some(sat @ Denomination::Satoshi) if self.unit != Some(Denomination::Bitcoin) => Some(sat),
                _ => return Err(self.other_unit(column, name)),
            };
        }
        let is_foreign = |name: &str| {
            OTHER_MONEY.contains(&name.to_lowercase().as_str())
                || unit == Some(Denomination::Bitcoin) && unit_named(name) == Some(Denomination::Satoshi)
        };
        // People are called Aud and Sat.
        let is_of_names = |column: usize| words(&self.headings[column]).iter().any(|it| it == "name");
        let foreign = named_under(Role::Harmless).find(|it| is_foreign(it.1) && !is_of_names(it.0));
        foreign.map_or(Ok(unit), |(column, name)| Err(self.other_unit(column, name)))
    }

    /// BTC is also the name of the currency whose amounts are given in sat. Only the file's own headings can say that it means that.
    fn may_name_the_currency(&self, column: usize) -> bool {
        let is_of_units = words(&self.headings[column]).iter().any(|it| it == "unit" || it == "denomination");
        !is_of_units && !units_in(&self.headings[self.amount]).is_empty()
    }

    fn other_unit(&self, column: usize, name: &str) -> String {
        format!(
            "it names another unit, {}, under {}; convert or delete the row, or name that column with --ignore-column",
            shown(name),
            shown(&self.headings[column])
        )
    }
}
