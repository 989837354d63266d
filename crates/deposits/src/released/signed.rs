//! The payments that this node first heard of when it signed their forward.
//!
//! Only their addresses' terms say whose they were, and the node that announced them may lose its disk. So a signer keeps the terms until
//! it knows the payments. They are only a coordinator's word, which a [trace](super::traces) checks once the forward is mined.

use bitcoin::Txid;
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{Key, codec};
use store::{Store, Table};

use policy::view::announcement::Announcement;

/// By coordinator and number.
const SIGNED: Table<([u8; 32], u64), Signed> = Table::state("deposits/signed");

/// Anything can be proposed for signing, so each coordinator has room for this many forwards. An honest one has a few for each set.
const MOST_KEPT: u64 = 32;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Signed {
    coordinator: Key,
    number: u64,
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub(crate) forward: Txid,
    pub(crate) payments: Vec<Announcement>,
}

/// Returns whether it has written anything.
pub(crate) fn add(store: &dyn Store, coordinator: Key, forward: Txid, payments: Vec<Announcement>) -> bool {
    if payments.is_empty() {
        return false;
    }
    let last = SIGNED.floor(store, &(coordinator.0, u64::MAX)).filter(|it| it.coordinator == coordinator);
    if last.as_ref().is_some_and(|it| it.forward == forward && it.payments == payments) {
        return false;
    }
    let number = last.map_or(0, |it| it.number + 1);
    SIGNED.put(store, &(coordinator.0, number), &Signed { coordinator, number, forward, payments });
    if let Some(oldest) = number.checked_sub(MOST_KEPT) {
        SIGNED.remove(store, &(coordinator.0, oldest));
    }
    true
}

pub(crate) fn all(store: &dyn Store) -> impl Iterator<Item = Signed> {
    SIGNED.under(store, ())
}

pub(crate) fn remove(store: &dyn Store, signed: &Signed) {
    SIGNED.remove(store, &(signed.coordinator.0, signed.number));
}

#[cfg(test)]
mod tests {
    use bitcoin::OutPoint;
    use bitcoin::hashes::Hash;
    use policy::tx::deposit::Deposit;
    use primitives::{Epoch, Sats};
    use store::MemoryStore;
    use vault::AddressTerms;

    use super::*;

    #[test]
    fn a_coordinators_flood_pushes_out_only_its_own_forwards() {
        let deposit = Deposit::new(OutPoint::null(), Sats(1), AddressTerms::plain(Key([0; 32]), Sats(1)));
        let (store, honest, hostile) = (MemoryStore::default(), Key([1; 32]), Key([2; 32]));
        let sign = |coordinator, byte| {
            let payments = vec![Announcement { epoch: Epoch(0), deposit }];
            add(&store, coordinator, Txid::from_byte_array([byte; 32]), payments)
        };

        assert_eq!([sign(honest, 0), sign(honest, 0)], [true, false]);
        assert!((0..=u8::MAX).all(|byte| sign(hostile, byte)));

        let kept = |coordinator| all(&store).filter(|it| it.coordinator == coordinator).count() as u64;
        assert_eq!((kept(honest), kept(hostile)), (1, MOST_KEPT));
    }
}
