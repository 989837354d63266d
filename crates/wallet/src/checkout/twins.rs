//! Refusing a new reference that is a *twin* of a used one: the same name in another spelling. No flag lifts this.
//!
//! The chain compares references byte by byte. It would pay `7` after `007`, and cancelling `Order-4` would not stop `order-4`.

use std::collections::{BTreeMap, BTreeSet};

use api::{MAX_PAGE, PageQuery, RequestsQuery};
use chain::{Action, Reference};
use primitives::Sats;

use super::Row;
use crate::calls::briefly;
use crate::list::{could_rewrite, is_digits};
use crate::pages::Pages;
use crate::problems::Problems;
use crate::progress::Progress;
use crate::records::Records;
use crate::spend::Payee;
use crate::{Wallet, with_retries};

/// A node's rate limit charges about as much for looking up this many references as for two pages of requests.
const SPELLINGS_PER_PAGE: usize = 20_000;
/// How far back the account's requests are searched for what a date or the like was made of.
const PAGES_FOR_VALUES: usize = 100;
/// A single payment reads only so many, since a script makes many of those.
const NEWEST_FOR_ONE: usize = 100;
/// Each word triples the spellings.
const MOST_WORDS: usize = 3;
/// A spreadsheet strips any padding. A program that changes its own pads to no more digits than a 64-bit number has.
const USUAL_WIDTH: usize = 20;
/// A spreadsheet replaces a number's further digits with zeros.
const DIGITS_KEPT: usize = 15;
/// A date without its format shows as its number of days since 1900. These are the years 2000 to 2099.
const DAY_NUMBERS: std::ops::Range<u32> = 36_526..73_051;

const ADVICE: &str = "If the two name the same payment, put the earlier spelling back. If this is another payment, give it a reference \
    that differs by more, such as order-1017.";

/// Where the references come from.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Source {
    CommandLine,
    File,
}

/// The recipient and the amount.
type Terms = (Option<String>, Sats);

fn terms_of(action: &Action) -> Terms {
    (Payee::of(action).name(), action.amount())
}

/// The digits of a whole number, without what a spreadsheet drops. Data frames write `1017.0`, and phone numbers have a plus.
fn number_in(reference: &str) -> Option<&str> {
    let digits = reference.strip_prefix('+').unwrap_or(reference);
    let digits = digits.strip_suffix(".0").or(digits.strip_suffix(".00")).unwrap_or(digits);
    is_digits(digits).then(|| Some(digits.trim_start_matches('0')).filter(|it| !it.is_empty()).unwrap_or("0"))
}

/// Twins by their zeros, their sign or their letter case agree in this.
fn plain(reference: &str) -> String {
    number_in(reference).unwrap_or(reference).to_ascii_lowercase()
}

/// With each word in small letters, in capitals or capitalized. A hash has too many words for that, and is one word here.
fn casings(reference: &str) -> Vec<String> {
    let with_first = |text: &str, change: fn(&str) -> String| {
        text.split_at_checked(1).map(|(first, rest)| change(first) + rest).unwrap_or_default()
    };
    let of_word = |word: &str| {
        let small = word.to_ascii_lowercase();
        BTreeSet::from([with_first(&small, str::to_ascii_uppercase), word.to_ascii_uppercase(), small])
    };
    let runs = reference.as_bytes().chunk_by(|a, b| a.is_ascii_alphabetic() == b.is_ascii_alphabetic());
    let mut runs = Vec::from_iter(runs.map(|it| of_word(&String::from_utf8_lossy(it))));
    if runs.iter().filter(|it| it.len() > 1).count() > MOST_WORDS {
        runs = vec![of_word(reference)];
    }
    let mut all = runs.iter().fold(vec![String::new()], |heads, run| {
        heads.iter().flat_map(|head| run.iter().map(move |it| format!("{head}{it}"))).collect()
    });
    all.extend([str::to_ascii_uppercase, str::to_ascii_lowercase].map(|it| with_first(reference, it)));
    all
}

/// The twins that are worth asking a node for by name.
pub(crate) fn other_spellings(reference: &str) -> Vec<String> {
    let mut spellings = match number_in(reference) {
        Some(number) => {
            let widest = if could_rewrite(reference) { USUAL_WIDTH } else { Reference::MAX_BYTES };
            let padded = (number.len() + 1..=widest).map(|width| format!("{number:0>width$}"));
            let others = [number.into(), format!("+{number}"), format!("{number}.0"), format!("{number}.00")];
            Vec::from_iter(padded.chain(others))
        }
        None => casings(reference),
    };
    spellings.sort();
    spellings.dedup();
    spellings.retain(|it| it != reference && it.len() <= Reference::MAX_BYTES);
    spellings
}

/// Whether a spreadsheet may have made `new` of `old`, by reading that as a date, a time or a long number. A program keeps to one
/// layout and counts on, while a spreadsheet changes the layout, or keeps the numbers.
fn may_be_made_of(new: &str, old: &str) -> bool {
    if let (Ok(value), Ok(was)) = (new.parse::<f64>(), old.parse::<f64>()) {
        return match new.split_at_checked(DIGITS_KEPT) {
            // Its format may show as few as three digits.
            _ if new.contains("E+") => (value / was - 1.0).abs() < 0.005,
            Some((kept, rest)) if is_digits(new) && is_digits(old) => {
                new.len() == old.len() && old.starts_with(kept) && rest.bytes().all(|it| it == b'0')
            }
            _ => value.total_cmp(&was).is_eq(),
        };
    }
    let parts =
        |text: &str| BTreeSet::from_iter(text.split(|it: char| !it.is_ascii_alphanumeric()).map(plain));
    let layout = |text: &str| {
        let kind = |it: char| {
            if it.is_ascii_digit() {
                '0'
            } else if it.is_ascii_alphabetic() {
                'a'
            } else {
                it
            }
        };
        let mut kinds = Vec::from_iter(text.chars().map(kind));
        kinds.dedup();
        kinds
    };
    let (parts, old_parts) = (parts(new), parts(old));
    if is_digits(new) {
        return old_parts.len() > 1 && new.parse().is_ok_and(|it| DAY_NUMBERS.contains(&it));
    }
    parts == old_parts || !is_digits(old) && layout(new) != layout(old) && !parts.is_disjoint(&old_parts)
}

impl Wallet {
    pub(super) async fn rule_out_twins(
        &self,
        records: &Records,
        rows: &[Row<'_>],
        source: Source,
        problems: &mut Problems,
    ) -> anyhow::Result<()> {
        let faulty = problems.lines();
        let is_new = |it: &&Row| {
            let is_named =
                (it.action.is_payment() || *it.action == Action::Cancel) && !it.reference.is_empty();
            is_named && it.status.is_none() && !records.holds(it.reference) && !faulty.contains(&it.line)
        };
        let new = Vec::from_iter(rows.iter().filter(is_new).map(|it| (it, it.reference.to_string())));
        if new.is_empty() {
            return Ok(());
        }
        let used =
            self.used_spellings(records, &Vec::from_iter(new.iter().map(|it| it.1.as_str())), source).await?;
        let by_name = BTreeMap::from_iter(used.iter().map(|it| (plain(&it.0), &it.0)));
        let names = BTreeSet::from_iter(used.iter().map(|it| &it.0));
        // One that the list still has was not rewritten.
        let listed = BTreeSet::from_iter(rows.iter().map(|it| it.reference.to_string()));
        let values = used.iter().filter(|it| could_rewrite(&it.0) && !listed.contains(&it.0));
        let mut by_terms = BTreeMap::<_, Vec<_>>::new();
        values.filter(|it| it.1.0.is_some()).for_each(|it| by_terms.entry(&it.1).or_default().push(&it.0));

        for (row, new) in new.iter().filter(|it| !names.contains(&it.1)) {
            let by_name = by_name.get(&plain(new)).map(|old| {
                let change = match number_in(new) {
                    None => "changed its letter case",
                    Some(number) if number != new => "gained zeros or a sign",
                    Some(_) if old.starts_with('+') => "lost its sign",
                    Some(_) => "lost its zeros",
                };
                format!("the reference {new} may have {change}, since the account has used {old}")
            });
            let by_terms = || {
                let alike =
                    by_terms.get(&terms_of(row.subject)).filter(|_| is_digits(new) || could_rewrite(new))?;
                let old = alike.iter().take(MAX_PAGE).find(|old| may_be_made_of(new, old))?;
                Some(format!(
                    "a spreadsheet may have made the reference {new} of {old}, which has the same recipient and amount"
                ))
            };
            if let Some(why) = by_name.or_else(by_terms) {
                problems.add_with(row.line, why, ADVICE);
            }
        }
        Ok(())
    }

    /// The account's references that may be twins of these, with their terms as far as they are known.
    async fn used_spellings(
        &self,
        records: &Records,
        references: &[&str],
        source: Source,
    ) -> anyhow::Result<Vec<(String, Terms)>> {
        let spellings =
            || references.iter().flat_map(|&it| other_spellings(it).into_iter().chain([it.into()]));
        let pages = spellings().count() / SPELLINGS_PER_PAGE;
        let (pages, limit) = match source {
            Source::CommandLine => (1, NEWEST_FOR_ONE),
            Source::File if references.iter().any(|it| could_rewrite(it)) => {
                (pages.max(PAGES_FOR_VALUES), MAX_PAGE)
            }
            Source::File => (pages.max(1), MAX_PAGE),
        };
        let (mut used, are_all) = self.newest_references(records, pages, limit).await;
        if !are_all {
            used.extend(
                self.used_among(records, spellings()).await?.into_iter().map(|it| (it, Terms::default())),
            );
        }
        used.extend(
            records.entries().map(|it| (it.request.reference.to_string(), terms_of(&it.request.action))),
        );
        used.retain(|it| !it.0.is_empty());
        Ok(used)
    }

    /// Also says whether those are all. They are not if the account's requests fill more pages, or the node keeps no index.
    async fn newest_references(
        &self,
        records: &Records,
        most_pages: usize,
        limit: usize,
    ) -> (Vec<(String, Terms)>, bool) {
        let read = async |from| {
            let page = PageQuery { from, limit: Some(limit) };
            briefly(async || {
                self.node.account_requests(records.account.key, RequestsQuery::default(), page).await
            })
            .await
        };
        let (mut pages, mut references) = (Pages::of_requests(), Vec::new());
        for _ in 0..most_pages {
            let Ok(Some(requests)) = pages.next(&read).await else { break };
            references
                .extend(requests.into_iter().filter_map(|it| Some((it.reference?, (it.to, it.amount)))));
        }
        (references, pages.has_ended())
    }

    async fn used_among(
        &self,
        records: &Records,
        spellings: impl Iterator<Item = String>,
    ) -> anyhow::Result<Vec<String>> {
        let (mut spellings, mut used, mut progress) =
            (spellings.map(Reference::try_from), Vec::new(), Progress::new());
        for count in (0..).step_by(MAX_PAGE) {
            let batch: Vec<_> = spellings.by_ref().take(MAX_PAGE).collect::<Result<_, _>>()?;
            if batch.is_empty() {
                break;
            }
            progress.live(format!("looked for {count} other spellings of the references"));
            let are_used = self.are_used(records, &batch).await?;
            used.extend(batch.iter().zip(are_used).filter(|it| it.1).map(|it| it.0.to_string()));
        }
        Ok(used)
    }

    /// Whether a request that is recorded or waits has each of up to [`MAX_PAGE`] references.
    pub(crate) async fn are_used(
        &self,
        records: &Records,
        references: &[Reference],
    ) -> anyhow::Result<Vec<bool>> {
        let ask = async || self.node.used_references(records.account.key, references.to_vec()).await;
        let answers = with_retries(ask).await?;
        anyhow::ensure!(answers.len() == references.len(), "the node has answered for other references");
        Ok(answers)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_usual_spelling_is_asked_for_by_name() {
        for pair in [
            ["PO-12a", "PO-12A"],
            ["INV-2027-Jan", "inv-2027-JAN"],
            ["007", "07"],
            ["7.0", "+7"],
            ["1a2b3c4d", "1A2B3C4D"],
        ] {
            for [new, old] in [pair, [pair[1], pair[0]]] {
                assert!(other_spellings(new).contains(&old.into()), "{new}");
            }
        }
    }

    #[test]
    fn a_rewritten_value_is_told_from_the_next_of_its_series() {
        for (old, rewritten, next) in [
            ("JAN-01", "2027/01/01", "FEB-01"),
            ("2027-03-05", "05-03-2027", "2027-04-05"),
            ("2027-03-05", "46451", "2028-03-05"),
            ("701456789012345678", "701456789012345000", "701456789012345679"),
            ("701456789012345678", "7.01457E+17", "701456789012346000"),
            ("2027.0150", "2027.015", "2027.0151"),
            ("5e3", "5000", "5e4"),
            ("JAN-01", "01-Jan", "1"),
        ] {
            assert!(may_be_made_of(rewritten, old) && !may_be_made_of(next, old), "{old}");
        }
    }
}
