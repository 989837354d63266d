//! Finding the rows that repeat a payment under another spelling of its reference.

use std::collections::{BTreeMap, BTreeSet};

use primitives::Sats;

use super::history::{Place, Used};
use super::payment::Payment;
use super::problems::Problems;
use super::spelling::{Spellings, is_unpredictable, shape};
use super::words::{has_running_number, names_a_month_of};
use crate::Wallet;
use crate::fate::Records;

impl Wallet {
    /// Compares every row that is not recorded, and that a spreadsheet could have rewritten, with every reference of the account.
    pub(super) async fn find_twins(
        &self,
        records: &Records,
        payments: &[Payment],
        problems: &mut Problems,
    ) -> anyhow::Result<()> {
        let mut twins = Twins::among(payments);
        if !twins.spellings.is_empty() {
            self.each_use(records, |it, place| twins.compare(it, place)).await?;
        }
        twins.report(problems);
        Ok(())
    }
}

pub(super) struct Twins<'a> {
    payments: &'a [Payment],
    listed: BTreeSet<String>,
    /// The shapes that the list has with a running number.
    series: BTreeSet<String>,
    /// Those of the payments that this run could still make.
    spellings: Spellings,
    /// Their places, by recipient and amount, and then by the shape of the reference.
    by_terms: BTreeMap<(String, Sats), BTreeMap<String, Vec<usize>>>,
    /// The uses that may be twins. A later one can still show that they belong to a series.
    suspects: Vec<(Used, Place)>,
    /// What is wrong, by the payment's place.
    found: BTreeMap<usize, String>,
}

impl<'a> Twins<'a> {
    pub(super) fn among(payments: &'a [Payment]) -> Self {
        let listed = BTreeSet::from_iter(payments.iter().map(|it| it.reference.to_string()));
        let mut spellings = Spellings::default();
        listed.iter().for_each(|it| spellings.note(it, true));
        let mut by_terms = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
        for (place, it) in payments.iter().enumerate().filter(|(_, it)| it.is_open() && !it.is_recorded()) {
            spellings.add(place, &it.reference.to_string());
            if spellings.has(place)
                && let Some(Used { reference, payment: Some(terms) }) = Used::by(&it.reference, &it.action)
            {
                by_terms.entry(terms).or_default().entry(shape(&reference)).or_default().push(place);
            }
        }
        let series = listed.iter().filter(|it| has_running_number(it)).map(|it| shape(it)).collect();
        Self { payments, listed, series, spellings, by_terms, suspects: Vec::new(), found: BTreeMap::new() }
    }

    pub(super) fn compare(&mut self, used: &Used, found_in: Place) {
        let (other, is_listed) = (&used.reference, self.listed.contains(&used.reference));
        self.spellings.note(other, false);
        if is_unpredictable(other) || !self.spellings.twins_of(other, is_listed).is_empty() {
            self.suspects.push((used.clone(), found_in));
        }
    }

    fn judge(&mut self, Used { reference: other, payment: earlier }: &Used, found_in: Place) {
        let is_listed = self.listed.contains(other);
        let mut places = self.spellings.twins_of(other, is_listed);
        // If we cannot say what becomes of a reference, any value could be it. Only one of its own shape is the next of a series.
        if let Some(shapes) = earlier.as_ref().and_then(|it| self.by_terms.get_mut(it))
            && !is_listed
            && is_unpredictable(other)
        {
            let own = shape(other);
            places.extend(shapes.extract_if(.., |shape, _| *shape != own).flat_map(|(_, places)| places));
        }
        for place in places {
            let row = &self.payments[place];
            let Some(Used { reference, payment: Some((to, amount)) }) = Used::by(&row.reference, &row.action)
            else {
                continue;
            };
            // A cancellation has no recipient to bear out a guess, and one of `3-17` must not stop every hundredth order for good.
            let is_far_fetched = || {
                !self.spellings.has(place)
                    && self.series.contains(&shape(&reference))
                    && !other.contains(char::is_alphabetic)
                    && !names_a_month_of(&reference, other)
            };
            let fact = match (earlier, found_in) {
                (Some((payee, paid)), _) if *payee != to || !is_same_or_rounded(*paid, amount) => continue,
                (Some(_), Place::Block) => format!("the same payment was made as {other}"),
                (Some(_), Place::Mempool) => format!("the same payment waits as {other}"),
                (Some(_), Place::Outbox) => format!("this wallet has signed the same payment as {other}"),
                (Some(_), Place::Line(0)) => format!("the file also has the same payment as {other}"),
                (Some(_), Place::Line(line)) => format!("line {line} has the same payment as {other}"),
                (None, _) if is_far_fetched() => continue,
                (None, _) => format!("{other} was cancelled"),
            };
            let why = "a spreadsheet may have rewritten it. Restore it, or give a new payment a reference such as order-1001";
            self.found
                .entry(place)
                .or_insert_with(|| format!("the reference is {reference}, and {fact}; {why}"));
        }
    }

    /// It also compares the rows with each other, since a sheet may hold a row both as it was exported and as it was saved.
    pub(super) fn report(mut self, problems: &mut Problems) {
        for (used, found_in) in std::mem::take(&mut self.suspects) {
            self.judge(&used, found_in);
        }
        for row in self.payments.iter().filter(|it| it.is_open()) {
            Used::by(&row.reference, &row.action).inspect(|it| self.judge(it, Place::Line(row.line)));
        }
        self.found.into_iter().for_each(|(place, why)| problems.add(self.payments[place].line, why));
    }
}

/// The spreadsheet that rewrote a reference may also have saved its amount with fewer decimals.
fn is_same_or_rounded(Sats(one): Sats, Sats(other): Sats) -> bool {
    let rounds_to = |exact: u64, shown: u64| {
        (0..=8)
            .map(|it| 10u64.pow(it))
            .any(|step| shown.is_multiple_of(step) && shown.abs_diff(exact) <= step / 2)
    };
    rounds_to(one, other) || rounds_to(other, one)
}
