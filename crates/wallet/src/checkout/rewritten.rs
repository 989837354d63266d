//! Finding the reference that a spreadsheet has rewritten as a date, a time or a rounded number.
//!
//! No list of names can undo that, so the wallet compares the row with every earlier payment that has its recipient and its amount.
//! A plain number is too ordinary for such a search, so only its usual [`originals`] are asked for.

use std::collections::BTreeSet;

use api::{ClientError, PageQuery};
use jiff::ToSpan;
use primitives::Key;

use super::twins::{Source, Terms, plain, terms_of};
use crate::Wallet;
use crate::list::{could_rewrite, is_digits};
use crate::pages::Pages;
use crate::progress::Progress;

/// A spreadsheet replaces a number's further digits with zeros.
const DIGITS_KEPT: usize = 15;
/// A date without its format shows as its number of days since 1900. These are the years 2000 to 2099.
const DAY_NUMBERS: std::ops::Range<u32> = 36_526..73_051;
/// The years 2020 to 2039. Each of these numbers costs about 200 lookups, and an invoice may have it too.
const LIKELY_DAY_NUMBERS: std::ops::Range<i32> = 43_831..51_136;
const DAY_ZERO: jiff::civil::Date = jiff::civil::date(1899, 12, 30);

/// The usual texts that a spreadsheet saves as the plain number `new`, apart from those with more zeros.
pub(super) fn originals(new: &str) -> Vec<String> {
    if !is_digits(new) || could_rewrite(new) {
        return Vec::new();
    }
    let (mut texts, digits) = (Vec::new(), new.trim_end_matches('0').len().max(1));
    for (head, zeros) in (digits..=new.len()).map(|it| new.split_at(it)) {
        texts.extend(['e', 'E'].map(|e| format!("{head}{e}{}", zeros.len())));
    }
    if let Some(days) = new.parse::<i32>().ok().filter(|it| LIKELY_DAY_NUMBERS.contains(it)) {
        texts.extend(spellings_of(DAY_ZERO + days.days()));
    }
    texts
}

/// In digits, or with the month's English name. A spreadsheet fills in a missing year, and takes a missing day for the first.
fn spellings_of(date: jiff::civil::Date) -> BTreeSet<String> {
    let text = |format| date.strftime(format).to_string();
    let in_digits = [("%m", "%d"), ("%-m", "%-d")].map(|(m, d)| (text(m), text(d), &["-", "/", "."][..]));
    let names = [text("%b"), text("%B")].into_iter().chain((date.month() == 9).then(|| "Sept".into()));
    let names = names.flat_map(|it| [it.to_uppercase(), it.to_lowercase(), it]);
    let named = names.flat_map(|m| ["%d", "%-d"].map(|d| (m.clone(), text(d), &["-", ""][..])));
    let (mut all, years) = (BTreeSet::new(), [text("%Y"), text("%y")]);
    for (m, d, separators) in in_digits.into_iter().chain(named) {
        let (m, d) = (m.as_str(), d.as_str());
        let mut layouts = vec![vec![m, d], vec![d, m]];
        for y in years.iter().map(String::as_str) {
            layouts.extend([vec![y, m, d], vec![d, m, y], vec![m, d, y]]);
            layouts.extend([vec![m, y], vec![y, m]].into_iter().filter(|_| date.day() == 1));
        }
        all.extend(layouts.iter().flat_map(|parts| separators.iter().map(|it| parts.join(it))));
    }
    all
}

fn is_a_day_number(text: &str) -> bool {
    text.parse().is_ok_and(|it| DAY_NUMBERS.contains(&it))
}

/// Whether `new` looks like a spreadsheet's work, so that it may be paid only if no earlier payment at all can be its original.
///
/// A whole number is an ordinary reference. It is in doubt only in a file whose references a spreadsheet could harm.
pub(super) fn may_be_a_copy(new: &str, source: Source) -> bool {
    let is_cut = |(_, rest): (_, &str)| !rest.is_empty() && rest.bytes().all(|it| it == b'0');
    let is_round = || new.ends_with("000") || new.split_at_checked(DIGITS_KEPT).is_some_and(is_cut);
    match source {
        Source::CommandLine => false,
        _ if !is_digits(new) => could_rewrite(new),
        Source::File => false,
        Source::ExactFile => !new.starts_with('0') && (is_a_day_number(new) || is_round()),
    }
}

/// Whether a spreadsheet may have made `new` of `old`, by reading that as a date, a time or a long number. A program keeps to one
/// layout and counts on, while a spreadsheet changes the layout, or keeps the numbers.
pub(super) fn may_be_made_of(new: &str, old: &str) -> bool {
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
    // A year can gain or lose its century.
    let part = |text: &str| plain(text.strip_prefix("20").filter(|it| it.len() == 2).unwrap_or(text));
    let parts = |text: &str| {
        let mut parts = Vec::from_iter(text.split(|it: char| !it.is_ascii_alphanumeric()).map(part));
        parts.sort();
        parts
    };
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
    if is_digits(new) {
        return is_a_day_number(new);
    }
    parts(new) == parts(old) || !is_digits(old) && layout(new) != layout(old)
}

impl Wallet {
    /// The account's recorded payments with any of `wanted` terms and a reference that a spreadsheet could rewrite, newest first.
    /// It is for a node without the index, and reads every block.
    pub(super) async fn rewritable_in_blocks(
        &self,
        account: Key,
        wanted: &BTreeSet<Terms>,
    ) -> Result<Vec<(String, Terms)>, ClientError> {
        let read =
            async |from: Option<u64>| self.node.raw_blocks(PageQuery::starting_at(from.unwrap_or(1))).await;
        let (mut pages, mut found, mut progress) = (Pages::new(), Vec::new(), Progress::new());
        while let Some(blocks) = pages.next(&read).await? {
            for block in blocks {
                let height = block.header.height;
                progress.live(format!(
                    "comparing the references with block {height}; a node with the index is faster"
                ));
                let own = block.body.requests.into_iter().filter(|it| it.account == account);
                let own = own.map(|it| (it.reference.to_string(), terms_of(&it.action)));
                found.extend(own.filter(|it| wanted.contains(&it.1) && could_rewrite(&it.0)));
            }
        }
        found.reverse();
        Ok(found)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_usual_originals_of_a_plain_number_are_asked_for() {
        for (new, old) in [
            ("46390", "JAN-03 jan3 03Jan27 January-3-2027 2027-01-03 3.1.2027 01/03/27 1/3"),
            ("46388", "2027-01 JAN-27 1/2027"),
            ("46632", "SEPT2"),
            ("1200", "12e2 12E2 120e1 1200e0"),
        ] {
            for old in old.split(' ') {
                assert!(originals(new).contains(&old.into()) && may_be_made_of(new, old), "{old}");
            }
        }
        assert!(originals("1017").len() == 2 && originals("order-1017").is_empty());
    }

    #[test]
    fn a_rewritten_value_is_told_from_the_next_of_its_series() {
        for (old, rewritten, next) in [
            ("JAN-01", "2027/01/01", "FEB-01"),
            ("2027-03-05", "05-03-2027", "2027-04-05"),
            ("2027-01-01", "1/1/2027", "2027-01-27"),
            ("2027-03-05", "46451", "2028-03-05"),
            ("701456789012345678", "701456789012345000", "701456789012345679"),
            ("701456789012345678", "7.01457E+17", "701456789012346000"),
            ("2027.0150", "2027.015", "2027.0151"),
            ("5e3", "5000", "5e4"),
            ("JAN-01", "01-Jan", "1"),
            ("SEPT2", "02-Sep", "OCT2"),
            ("SEPT2", "46632", "OCT2"),
            ("01/05/27", "1/5/2027", "02/05/27"),
        ] {
            assert!(may_be_made_of(rewritten, old) && !may_be_made_of(next, old), "{old}");
            assert!(may_be_a_copy(rewritten, Source::ExactFile), "{rewritten}");
        }
    }
}
