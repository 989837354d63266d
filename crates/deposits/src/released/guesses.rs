//! Clients' announcements of payments that were forwarded already. Each is kept until a trace has checked it.

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use policy::tx::deposit::Deposit;
use policy::view::announcement::Announcement;
use primitives::{Digest, Epoch, Key, Sats, codec};
use store::{Store, Table};

const GUESSES: Table<GuessId, Guess> = Table::new("deposits/guesses");

pub(crate) type GuessId = [u8; 32];

/// The addresses that one announcement can mean.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Guess {
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub outpoint: OutPoint,
    pub account: Key,
    pub epochs: Vec<Epoch>,
    /// Fee limits, each with a customer number.
    pub terms: Vec<(Sats, Option<u32>)>,
}

impl Guess {
    pub(crate) fn id(&self) -> GuessId {
        Digest::of("guess", self).0
    }

    /// Their amounts are zero.
    pub(crate) fn announcements(&self) -> impl Iterator<Item = Announcement> {
        let (outpoint, account, amount) = (self.outpoint, self.account, Sats::ZERO);
        self.epochs.iter().flat_map(move |&epoch| {
            self.terms.iter().map(move |&(max_fee, customer)| Announcement {
                epoch,
                deposit: Deposit { outpoint, amount, account, max_fee, customer },
            })
        })
    }
}

pub(crate) fn add(store: &dyn Store, guess: &Guess) {
    GUESSES.put(store, &guess.id(), guess);
}

pub(crate) fn all(store: &dyn Store) -> impl Iterator<Item = Guess> {
    GUESSES.under(store, ())
}

pub(crate) fn remove(store: &dyn Store, id: &GuessId) {
    GUESSES.remove(store, id);
}
