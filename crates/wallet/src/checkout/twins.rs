//! Refusing a new reference that is a *twin* of a used one: the same name in another spelling. No flag lifts this.
//!
//! The chain compares references byte by byte. It would pay `7` after `007`, and cancelling `Order-4` would not stop `order-4`.

use std::collections::{BTreeMap, BTreeSet};

use api::{AccountRequest, ClientError, ErrorCode, MAX_PAGE, PageQuery, RequestsQuery};
use chain::{Action, Reference};
use primitives::{Key, Sats};

use super::Row;
use super::rewritten::{may_be_a_copy, may_be_made_of, originals};
use crate::calls::briefly;
use crate::fate::old_use;
use crate::list::{could_rewrite, is_digits};
use crate::pages::Pages;
use crate::problems::Problems;
use crate::progress::Progress;
use crate::records::Records;
use crate::spend::Payee;
use crate::{Wallet, with_retries};

/// A node's rate limit charges about as much for looking up this many references as for two pages of requests.
const SPELLINGS_PER_PAGE: usize = 20_000;
/// A single payment reads only so many, since a script makes many of those.
const NEWEST_FOR_ONE: usize = 100;
/// Each word triples the spellings.
const MOST_WORDS: usize = 3;
/// A spreadsheet strips any padding. A program that changes its own pads to no more digits than a 64-bit number has.
const USUAL_WIDTH: usize = 20;
/// A phone number has no more digits.
const SIGNED_WIDTH: usize = 15;
/// A program writes a whole number with no more decimal places than BTC has.
const MOST_DECIMALS: usize = 8;

const ADVICE: &str = "If the two name the same payment, put the earlier spelling back. If this is another payment, give it a reference \
    that differs by more, such as order-1017.";

const IN_ONE_LIST_ADVICE: &str = "If the two name the same payment, delete one. Otherwise give one a reference that differs by more, \
    such as order-1017.";

const PRUNED_ADVICE: &str = "Ask a node that keeps all blocks. If no run has ever had such a row, you can instead give it a reference such as \
    order-1017.";

/// Where the references come from.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Source {
    CommandLine,
    File,
    /// A file whose new references may have any spelling.
    ExactFile,
}

/// The recipient and the amount.
pub(super) type Terms = (Option<String>, Sats);

pub(super) fn terms_of(action: &Action) -> Terms {
    (Payee::of(action).name(), action.amount())
}

fn with_terms(request: AccountRequest) -> Option<(String, Terms)> {
    Some((request.reference?, (request.to, request.amount)))
}

/// The digits of a whole number, without what a spreadsheet drops. Data frames write `1017.0`, and phone numbers have a plus.
fn number_in(reference: &str) -> Option<&str> {
    let digits = reference.strip_prefix('+').unwrap_or(reference);
    let whole = digits.split_once('.').filter(|(_, decimals)| decimals.bytes().all(|it| it == b'0'));
    let digits = whole.map_or(digits, |it| it.0);
    is_digits(digits).then(|| Some(digits.trim_start_matches('0')).filter(|it| !it.is_empty()).unwrap_or("0"))
}

/// Twins by their zeros, their sign or their letter case agree in this.
pub(super) fn plain(reference: &str) -> String {
    number_in(reference).unwrap_or(reference).to_ascii_lowercase()
}

/// With each word in small letters, in capitals or capitalized. A hash has too many words for that, and is one word here.
///
/// Those in mixed case are for requests from before version 4 of the rules, which left no [`case_mark`].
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

/// The name that is used once any spelling of `reference` in mixed case is, unless that was under older rules.
fn case_mark(reference: &str) -> Option<String> {
    let has_a_choice = reference.bytes().filter(u8::is_ascii_alphabetic).count() > 1;
    Some(reference.parse::<Reference>().ok().filter(|_| has_a_choice)?.case_mark().to_string())
}

/// The twins that are worth asking a node for by name.
pub(crate) fn other_spellings(reference: &str) -> Vec<String> {
    let mut spellings = match number_in(reference) {
        Some(number) => {
            let widest = if could_rewrite(reference) { USUAL_WIDTH } else { Reference::MAX_BYTES };
            let padded = |widest: usize| {
                (number.len()..=widest.max(number.len())).map(move |width| format!("{number:0>width$}"))
            };
            let signed = padded(SIGNED_WIDTH).map(|it| format!("+{it}"));
            let with_decimals = (0..=MOST_DECIMALS).map(|zeros| format!("{number}.{}", "0".repeat(zeros)));
            Vec::from_iter(padded(widest).chain(signed).chain(with_decimals))
        }
        None => casings(reference),
    };
    spellings.sort();
    spellings.dedup();
    spellings.retain(|it| it != reference && it.len() <= Reference::MAX_BYTES);
    spellings
}

/// Either would be refused once the other is sent. Both may be cancelled.
fn rule_out_twins_among(rows: &[Row], new: &[(&Row, String)], problems: &mut Problems) {
    let mut first = BTreeMap::new();
    for row in rows {
        first.entry(plain(&row.reference.to_string())).or_insert(row.reference);
    }
    for (row, new) in new.iter().filter(|it| it.0.action.is_payment()) {
        if let Some(other) = first.get(&plain(new)).filter(|&&it| it != row.reference) {
            let why = format!("the reference {new} is another spelling of {other}, which the list has too");
            problems.add_with(row.line, why, IN_ONE_LIST_ADVICE);
        }
    }
}

impl Wallet {
    /// `listed` has all the references of the rows' list, also those that are saved.
    pub(crate) async fn rule_out_twins(
        &self,
        records: &Records,
        rows: &[Row<'_>],
        (source, listed): (Source, &BTreeSet<String>),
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
        rule_out_twins_among(rows, &new, problems);
        let copies = Vec::from_iter(new.iter().filter(|it| may_be_a_copy(&it.1, source)));
        let references = Vec::from_iter(new.iter().map(|it| it.1.as_str()));
        let (mut used, are_all) = self.used_spellings(records, &references, source).await?;
        if !are_all && !copies.is_empty() {
            used.extend(self.waiting(records).await?.into_iter().filter_map(with_terms));
            let wanted = BTreeSet::from_iter(copies.iter().map(|it| terms_of(it.0.subject)));
            match self.rewritable_in_blocks(records.account.key, &wanted).await {
                Err(ClientError::Api(error)) if error.code == ErrorCode::Pruned => {
                    for (row, new) in copies {
                        let why = format!(
                            "a spreadsheet may have made the reference {new} of one in a block that this node has pruned"
                        );
                        problems.add_with(row.line, why, PRUNED_ADVICE);
                    }
                    return Ok(());
                }
                found => used.extend(found?),
            }
        }
        if !are_all && source == Source::File {
            used.extend(self.used_originals(records, &new).await?);
        }
        let by_name = BTreeMap::from_iter(used.iter().map(|it| (plain(&it.0), &it.0)));
        let names = BTreeSet::from_iter(used.iter().map(|it| &it.0));
        // One that the list still has was not rewritten.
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
            let by_mark = || {
                case_mark(new).filter(|it| names.contains(it))?;
                Some(format!("the account has used the reference {new} in another letter case"))
            };
            if let Some(why) = by_name.or_else(by_mark).or_else(by_terms) {
                problems.add_with(row.line, why, ADVICE);
            }
        }
        Ok(())
    }

    /// The account's references of which a spreadsheet may have made the plain numbers among `new`, with their terms. One whose block the
    /// node has pruned may have any terms, so it gets those of the row.
    async fn used_originals(
        &self,
        records: &Records,
        new: &[(&Row<'_>, String)],
    ) -> anyhow::Result<Vec<(String, Terms)>> {
        // `JAN-03` may be the original of a day in any year.
        let mut rows = BTreeMap::<_, Vec<_>>::new();
        for (row, new) in new {
            originals(new).into_iter().for_each(|it| rows.entry(it).or_default().push(row.subject));
        }
        let mut found = Vec::new();
        for old in self.used_among(records, rows.keys().cloned()).await? {
            match self.request_with(records.account.key, &old.parse()?).await {
                Ok(Some(request)) => found.push((old, terms_of(&request.action))),
                Err(error) if old_use(&error).is_none() => return Err(error),
                _ => found.extend(rows[&old].iter().map(|it| (old.clone(), terms_of(it)))),
            }
        }
        Ok(found)
    }

    /// The account's references that may be twins of these, with their terms as far as they are known.
    /// Also says whether the node has listed all of the account's requests.
    async fn used_spellings(
        &self,
        records: &Records,
        references: &[&str],
        source: Source,
    ) -> anyhow::Result<(Vec<(String, Terms)>, bool)> {
        let names = |&it: &&str| other_spellings(it).into_iter().chain([it.into()]).chain(case_mark(it));
        let spellings = || references.iter().flat_map(names);
        let pages = spellings().count() / SPELLINGS_PER_PAGE;
        let (pages, limit) = match source {
            Source::CommandLine => (1, NEWEST_FOR_ONE),
            _ if references.iter().any(|it| may_be_a_copy(it, source)) => (usize::MAX, MAX_PAGE),
            _ => (pages.max(1), MAX_PAGE),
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
        Ok((used, are_all))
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
            references.extend(requests.into_iter().filter_map(with_terms));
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
        self.are_used_by(records.account.key, references).await
    }

    pub(super) async fn are_used_by(
        &self,
        account: Key,
        references: &[Reference],
    ) -> anyhow::Result<Vec<bool>> {
        let ask = async || self.node.used_references(account, references.to_vec()).await;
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
            ["+0049171", "49171"],
            ["1236.000", "1236"],
            ["1237.", "1237"],
            ["1a2b3c4d", "1A2B3C4D"],
        ] {
            for [new, old] in [pair, [pair[1], pair[0]]] {
                assert!(other_spellings(new).contains(&old.into()), "{new}");
            }
        }
    }
}
