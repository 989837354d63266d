//! Recognizing the deposit addresses of watches, in 16 bytes for each.

use std::collections::BTreeMap;

use bitcoin::Script;
use books::coins::Address;
use chain::Watch;
use primitives::Epoch;
use vault::{AddressTerms, DepositAddresses};

/// Some watched addresses.
#[derive(Default)]
pub(crate) struct AddressIndex {
    watches: Vec<(Watch, DepositAddresses)>,
    /// Sorted by prefix.
    entries: Vec<Entry>,
}

struct Entry {
    /// The start of the output key. Anyone can pay another key that starts so, so a match is derived again.
    prefix: [u8; 8],
    /// The place of its watch.
    watch: u32,
    /// Its number, unless that watch is of a plain address.
    customer: u32,
}

fn prefix(key: [u8; 32]) -> [u8; 8] {
    std::array::from_fn(|at| key[at])
}

impl AddressIndex {
    /// Derives the addresses of those `watches` whose epochs have `sets`, at most `limit` at a time.
    pub(crate) fn in_parts(
        mut watches: impl Iterator<Item = Watch>,
        sets: BTreeMap<Epoch, DepositAddresses>,
        limit: u32,
    ) -> impl Iterator<Item = Self> {
        let mut rest = None;
        std::iter::from_fn(move || {
            let mut index = Self::default();
            while let room @ 1.. = limit.saturating_sub(index.entries.len() as u32)
                && let Some(watch) = rest.take().or_else(|| watches.next())
            {
                let Some(&set) = sets.get(&watch.epoch) else { continue };
                let part;
                (part, rest) = watch.split(room);
                index.add(part, set);
            }
            index.entries.sort_unstable_by_key(|it| it.prefix);
            (!index.entries.is_empty()).then_some(index)
        })
    }

    fn add(&mut self, watch: Watch, set: DepositAddresses) {
        let place = self.watches.len() as u32;
        self.watches.push((watch, set));
        self.entries.extend(watch.terms().map(|terms| Entry {
            prefix: prefix(set.output_key(terms)),
            watch: place,
            customer: terms.customer.unwrap_or_default(),
        }));
    }

    /// The terms of the address that `script` pays, if it is one of these.
    pub(crate) fn terms_of(&self, script: &Script) -> Option<AddressTerms> {
        let Address(key) = Address::of(script)?;
        let wanted = prefix(key);
        let from = self.entries.partition_point(|it| it.prefix < wanted);
        self.entries[from..].iter().take_while(|it| it.prefix == wanted).find_map(|entry| {
            let (Watch { account, max_fee, customers, .. }, set) = self.watches[entry.watch as usize];
            let terms = AddressTerms { account, max_fee, customer: customers.map(|_| entry.customer) };
            (set.output_key(terms) == key).then_some(terms)
        })
    }
}

#[cfg(test)]
mod tests {
    use chain::testing::{Setup, account};
    use primitives::Sats;

    use super::*;

    fn set() -> DepositAddresses {
        vault::testing::derived(&Setup::default().genesis().first_signers().unwrap()).deposit_addresses()
    }

    fn plain() -> Watch {
        Watch::of(Epoch::ZERO, AddressTerms::plain(account(0).key(), Sats(256)))
    }

    #[test]
    fn each_watched_address_is_in_one_part_and_no_part_is_over_the_limit() {
        let numbered = Watch { customers: Some((0..=9).into()), ..plain() };
        let without_a_set = Watch { epoch: Epoch(9), ..numbered };
        let (set, watches) = (set(), [plain(), without_a_set, numbered].into_iter());

        let parts = Vec::from_iter(AddressIndex::in_parts(watches, [(Epoch::ZERO, set)].into(), 4));

        assert_eq!(Vec::from_iter(parts.iter().map(|it| it.entries.len())), [4, 4, 3]);
        for terms in plain().terms().chain(numbered.terms()) {
            let found = parts.iter().filter_map(|it| it.terms_of(&set.script_of(terms)));
            assert_eq!(Vec::from_iter(found), [terms]);
        }
    }

    #[test]
    fn a_key_that_only_starts_like_a_watched_one_is_nobodys() {
        let (set, mut index) = (set(), AddressIndex::default());
        index.add(plain(), set);
        let mut key = set.output_key(plain().terms().next().unwrap());
        assert!(index.terms_of(&Address(key).script_pubkey()).is_some());

        key[31] ^= 1;

        assert_eq!(index.terms_of(&Address(key).script_pubkey()), None);
    }
}
