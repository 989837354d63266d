//! One function for each promise.

mod books;
mod committees;
mod fees;
mod forwards;
mod layers;
mod payments;

pub use books::{balanced, nothing_stranded};
pub use committees::one_committee;
pub use fees::{from_the_reserve, peak_limit_use};
pub use forwards::forwarded_in_full;
pub use layers::both_layers;
pub use payments::{exactly_once, in_order, no_wrong_answer};

use crate::{Audit, Promise, Records};

/// The README's six promises, the books, the guarantees on fees, and the forwards.
pub fn all(audit: &Audit, records: &Records) -> Vec<Promise> {
    vec![
        exactly_once(audit, records),
        both_layers(&audit.history, records),
        one_committee(audit, records),
        nothing_stranded(audit, records),
        in_order(audit),
        no_wrong_answer(audit, records),
        balanced(audit, records),
        from_the_reserve(audit, records),
        forwarded_in_full(audit, records),
    ]
}
