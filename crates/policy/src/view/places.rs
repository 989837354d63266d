//! Which signer set has each place in the books' list of addresses.
//!
//! A handover names every set that was elected between its two addresses, seated or not. The devices can keep back the seal that seated
//! one until the baton has gone past it, and its address may have been given out. So places count elections, which no seal can shift.

use books::baton::Baton;
use books::ledger::Books;
use chain::{Chain, Office};
use primitives::Epoch;
use vault::SignerSet;

/// `None` while the chain lags behind the books.
pub fn set_at(chain: &Chain, place: usize) -> Option<&SignerSet> {
    chain.elected_from(place).next()
}

/// The office that holds `baton`, if `chain` has its seating.
pub fn holder<'a>(chain: &'a Chain, books: &Books, baton: &Baton) -> Option<&'a Office> {
    chain.office_of(set_at(chain, books.place_of(baton))?.epoch())
}

/// The oldest set that Basalt shows to have taken office, and whose seating `chain` has gone round.
pub(crate) fn missing_seating(chain: &Chain, books: &Books) -> Option<Epoch> {
    let seated = chain.elected_from(0).zip(books.addresses()).filter(|&(_, it)| !books.has_lapsed(it));
    seated.map(|(set, _)| set.epoch()).find(|&epoch| chain.office_of(epoch).is_none())
}

/// Whether the baton is with a set that was elected after the one in office. The places then show nothing until its seating has come.
pub fn awaits_seating(chain: &Chain, books: &Books) -> bool {
    let baton = books.baton();
    let newest_elected = chain.genesis().params.epoch_closed_by(baton.relies_on.height);
    chain.office().epoch() < baton.holder && baton.holder <= newest_elected
}

/// Whether Basalt shows the baton at an office that `chain` has yet to hear of.
pub fn has_missed_an_office(chain: &Chain, books: &Books) -> bool {
    awaits_seating(chain, books) || holder(chain, books, books.baton()).is_none()
}

/// Whether the deadline of the set in office has passed, and Basalt shows no later set.
pub fn is_emergency(chain: &Chain, books: &Books) -> bool {
    books.height() >= chain.office().signers.deadline() && !has_missed_an_office(chain, books)
}
