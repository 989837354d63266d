//! Which references a list may be the first to use.
//!
//! One that is in use is accepted as it stands, so that any list can be finished. A new one must survive a spreadsheet, and must be
//! in its own cell beyond doubt. Any row, from a list or not, is also refused if it has a used twin.

use std::collections::BTreeSet;

use super::payment::Payment;
use super::sheet::is_a_word_for_total;
use super::spelling::could_rewrite;
use crate::problems::Problems;

const ADVICE: &str = "If an earlier run had such a row in another spelling, put that spelling back. If no spreadsheet has ever saved this \
    file, and none will, add --exact-references. Otherwise give those rows references such as order-1017, but first cancel the old \
    ones if any run may have signed them, with `larkspur wallet cancel --reference`. Rename no other row.";

/// An address can be filled down into a total, and a total's label moves up into the last row if a reference is deleted.
const MAY_BE_A_SUM: &str = "it may be a sum, although it has an address; delete the address if so, and otherwise put the row's own \
    reference back, and check that those above it have not moved";

const MOVED_ADVICE: &str = "Check each such reference against your own records. Then fill in the row's empty cells, delete an unused \
    column, or move the references into the first column, where no other cell can take their place.";

/// Why no row may be the first to use this reference.
pub(super) fn fault_of_new(reference: &str) -> Option<String> {
    if !reference.starts_with(|it: char| it.is_ascii_alphanumeric()) {
        return Some(format!("the new reference {reference} does not begin with a letter or a digit"));
    }
    could_rewrite(reference)
        .then(|| format!("a spreadsheet could rewrite the new reference {reference}, or may have done so"))
}

/// It needs a survey of the payments. `is_exact` waives only the spelling.
pub(super) fn check_new_references(
    payments: &[Payment],
    is_exact: bool,
    moved: &BTreeSet<u64>,
    problems: &mut Problems,
) {
    for Payment { line, reference, .. } in payments.iter().filter(|it| it.is_new) {
        let reference = reference.to_string();
        if *line > 0 && is_a_word_for_total(&reference) {
            problems.add(*line, MAY_BE_A_SUM);
        } else if moved.contains(line) {
            let why = format!(
                "it has an empty cell, so the reference {reference} may have moved there from another column"
            );
            problems.add_with(*line, why, MOVED_ADVICE);
        } else if let Some(why) = fault_of_new(&reference).filter(|_| !is_exact) {
            problems.add_with(*line, why, ADVICE);
        }
    }
}
