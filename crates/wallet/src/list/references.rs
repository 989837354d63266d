//! Keeping a row from being paid again after a spreadsheet has saved its list.
//!
//! A reference that is in use is accepted as it stands, so that any list can be finished. A new one must survive a spreadsheet. What a
//! spreadsheet makes of an old one is then refused in its turn, unless it is a plain number, and those are looked up.

use std::collections::BTreeMap;

use api::{MAX_PAGE, PageQuery, RequestsQuery};
use chain::Reference;

use super::payment::Payment;
use super::problems::Problems;
use super::sheet::is_a_word_for_total;
use super::spelling::{could_rewrite, is_digits};
use crate::pages::Pages;
use crate::progress::Progress;
use crate::records::Records;
use crate::{Wallet, with_retries};

/// A node's rate limit charges about as much for looking up this many references as for two pages of requests.
const FORMS_PER_PAGE: usize = 20_000;

const ADVICE: &str = "If an earlier run had such a row in another spelling, put that spelling back. If no spreadsheet has ever saved this \
    file, and none will, add --exact-references. Otherwise give those rows references such as order-1017, but first cancel the old \
    ones if any run may have signed them, with `larkspur wallet cancel --reference`. Rename no other row.";

/// An address can be filled down into a total, and a total's label moves up into the last row if a reference is deleted.
const MAY_BE_A_SUM: &str = "it may be a sum, although it has an address; delete the address if so, and otherwise put the row's own \
    reference back, and check that those above it have not moved";

/// Why no row may be the first to use this reference.
pub(super) fn fault_of_new(reference: &str) -> Option<String> {
    if !reference.starts_with(|it: char| it.is_ascii_alphanumeric()) {
        return Some(format!("the new reference {reference} does not begin with a letter or a digit"));
    }
    could_rewrite(reference)
        .then(|| format!("a spreadsheet could rewrite the new reference {reference}, or may have done so"))
}

/// What a plain number may have been before a spreadsheet dropped its zeros or its sign. Data frames write `1017.0`, and phone numbers
/// have a plus.
pub(super) fn padded_forms(reference: &str) -> impl Iterator<Item = String> {
    let number = Some(reference).filter(|it| is_digits(it) && !could_rewrite(it));
    number.into_iter().flat_map(|number| {
        let with_zeros =
            (number.len() + 1..=Reference::MAX_BYTES).map(move |width| format!("{number:0>width$}"));
        with_zeros.chain([format!("+{number}"), format!("{number}.0"), format!("{number}.00")])
    })
}

/// The plain number of which this is a [padded form](padded_forms).
fn unpadded(form: &str) -> Option<String> {
    let number = form.split('.').next()?.parse::<u64>().ok()?.to_string();
    let is_a_form = number != form && padded_forms(&number).any(|it| it == form);
    is_a_form.then_some(number)
}

impl Wallet {
    /// It needs a [survey](Self::survey) of the payments.
    pub(super) async fn check_new_references(
        &self,
        records: &Records,
        payments: &[Payment],
        problems: &mut Problems,
    ) -> anyhow::Result<()> {
        let new = Vec::from_iter(
            payments.iter().filter(|it| it.is_new).map(|it| (it.line, it.reference.to_string())),
        );
        let used = self.used_with_zeros(records, &Vec::from_iter(new.iter().map(|it| it.1.as_str()))).await?;
        for (line, reference) in &new {
            let lost_zeros = || {
                let padded = used.get(reference)?;
                let lost = if padded.starts_with('+') { "sign" } else { "zeros" };
                Some(format!(
                    "the reference {reference} may have lost its {lost}, since the account has used {padded}"
                ))
            };
            if is_a_word_for_total(reference) {
                problems.add(*line, MAY_BE_A_SUM);
            } else if let Some(why) = fault_of_new(reference).or_else(lost_zeros) {
                problems.add_with(*line, why, ADVICE);
            }
        }
        Ok(())
    }

    /// The padded forms of these references that are in use, and perhaps others, by their number.
    async fn used_with_zeros(
        &self,
        records: &Records,
        references: &[&str],
    ) -> anyhow::Result<BTreeMap<String, String>> {
        let forms = || references.iter().flat_map(|it| padded_forms(it));
        let listed = self.all_references(records, forms().count() / FORMS_PER_PAGE).await;
        let used = match listed {
            Some(listed) => listed,
            None => self.used_among(records, forms()).await?,
        };
        let used = used.into_iter().chain(records.entries().map(|it| it.request.reference.to_string()));
        Ok(used.filter_map(|it| Some((unpadded(&it)?, it))).collect())
    }

    /// A shortcut for a long list of numbers. `None` if the account's requests fill more pages, or the node cannot list them, as without an index.
    async fn all_references(&self, records: &Records, most_pages: usize) -> Option<Vec<String>> {
        let read = async |from| {
            let page = PageQuery { from, limit: Some(MAX_PAGE) };
            self.node.account_requests(records.account.key, RequestsQuery::default(), page).await
        };
        let (mut pages, mut references) = (Pages::of_requests(), Vec::new());
        for _ in 0..most_pages {
            match pages.next(&read).await {
                Ok(Some(requests)) => references.extend(requests.into_iter().filter_map(|it| it.reference)),
                Ok(None) => return Some(references),
                Err(_) => break,
            }
        }
        None
    }

    async fn used_among(
        &self,
        records: &Records,
        forms: impl Iterator<Item = String>,
    ) -> anyhow::Result<Vec<String>> {
        let (mut forms, mut used, mut progress) =
            (forms.map(Reference::try_from), Vec::new(), Progress::new());
        for count in (0..).step_by(MAX_PAGE) {
            let batch: Vec<_> = forms.by_ref().take(MAX_PAGE).collect::<Result<_, _>>()?;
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
    pub(super) async fn are_used(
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
