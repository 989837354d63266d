//! What the fuzz targets need of the readers of lists.

use chain::{Action, Reference};

use super::cold::Unsigned;
use super::sheet;
use crate::spend::Consent;

/// The payments of a list, as `wallet pay` reads it.
pub fn read_list(text: &str) -> Result<Vec<(Reference, Action)>, api::Error> {
    Ok(sheet::read(text, &sheet::Options::default())?
        .0
        .into_iter()
        .map(|row| (row.reference, row.action))
        .collect())
}

/// Whether `wallet sign` would offer to sign this file.
pub fn is_signable(text: &str) -> bool {
    serde_json::from_str(text)
        .is_ok_and(|file: Unsigned| file.payments.iter().all(|it| it.check(Consent::default()).is_ok()))
}
