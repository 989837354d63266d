//! How much each key has signed, over all the signer sets in which it had a seat.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use primitives::Key;
use serde::Serialize;
use vault::{Seat, SignerSet};

use crate::signers::Signed;

/// One key's part in the vault's mined transactions. A transaction needs only a quorum, so a low count is no proof of a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct SignerTotal {
    /// The key.
    pub key: Key,
    /// `device` or `member`.
    pub layer: &'static str,
    /// The transactions of the sets in which it had a seat.
    pub seated_for: usize,
    /// Those of them that it signed.
    pub transactions: usize,
    /// The inputs that it signed.
    pub inputs: usize,
}

/// The total of every key that has a seat in one of `sets`: the devices first, and in each layer those that signed most.
pub fn signer_totals<'a>(
    entries: &[Signed],
    sets: impl IntoIterator<Item = &'a SignerSet>,
) -> Vec<SignerTotal> {
    let sets = BTreeMap::from_iter(sets.into_iter().map(|set| (set.epoch(), set)));
    let mut totals = BTreeMap::new();
    for (layer, key) in sets.values().flat_map(|set| holders(set)).map(|(_, holder)| holder) {
        totals.insert((layer, key), SignerTotal { key, layer, seated_for: 0, transactions: 0, inputs: 0 });
    }
    for transaction in entries.chunk_by(|one, next| one.txid == next.txid) {
        let mut inputs = BTreeMap::<_, usize>::new();
        for entry in transaction {
            for (seat, holder) in sets.get(&entry.epoch).into_iter().flat_map(|set| holders(set)) {
                *inputs.entry(holder).or_default() +=
                    if entry.seats.contains(&seat) { entry.inputs.len() } else { 0 };
            }
        }
        for (holder, inputs) in inputs {
            totals.entry(holder).and_modify(|total| {
                total.seated_for += 1;
                total.transactions += usize::from(inputs > 0);
                total.inputs += inputs;
            });
        }
    }
    let mut totals = Vec::from_iter(totals.into_values());
    totals.sort_by_key(|it| (it.layer, Reverse(it.transactions)));
    totals
}

fn holders(set: &SignerSet) -> impl Iterator<Item = (Seat, (&'static str, Key))> {
    let layer = |seat| if matches!(seat, Seat::Device(_)) { "device" } else { "member" };
    set.seats().filter_map(move |seat| Some((seat, (layer(seat), set.key_at(seat)?))))
}

#[cfg(test)]
mod tests {
    use bitcoin::Txid;
    use bitcoin::hashes::Hash;
    use primitives::{BasaltHeight, Epoch, Weight};
    use vault::SpendPath;
    use vault::testing::{Keyring, federation, producer};

    use super::*;

    #[test]
    fn a_key_is_followed_from_seat_to_seat_and_counted_once_for_each_transaction() {
        let sets = [(1, [0, 1, 2]), (2, [1, 0, 3])].map(|(epoch, ranking)| {
            let members = ranking.map(producer).into_iter().zip([5, 4, 3].map(Weight));
            Keyring::with(Epoch(epoch), federation(4, 3, 2), members, BasaltHeight(100))
        });
        let signed = |txid, epoch, members: [_; 2]| Signed {
            height: BasaltHeight(7),
            txid: Txid::from_byte_array([txid; 32]),
            inputs: vec![0, 1],
            epoch: Epoch(epoch),
            spend_path: SpendPath::KeyPath,
            seats: members.map(Seat::Member).into(),
        };
        let entries =
            [signed(1, 1, [0, 1]), signed(2, 2, [0, 2]), signed(3, 1, [0, 1]), signed(3, 2, [0, 1])];

        let totals = signer_totals(&entries, sets.iter().map(|it| it.vault().signers()));
        let of = |number| {
            let total = totals.iter().find(|it| it.key == producer(number).key()).unwrap();
            (total.transactions, total.seated_for, total.inputs)
        };
        assert_eq!([0, 1, 2, 3].map(of), [(2, 3, 6), (3, 3, 8), (0, 2, 0), (1, 2, 2)]);
    }
}
