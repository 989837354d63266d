//! The rules on spenders. A limit is judged as it is promised, over any 24 hours, and not by the chain's own hourly sums.

use std::collections::{BTreeMap, BTreeSet};

use api::{Appointment, Recorded};
use primitives::{Key, Sats, Slot};

const DAY: u64 = 24 * 60 * 60;

/// What the requests so far have made of each account and spender.
#[derive(Default)]
pub(crate) struct Spenders {
    limits: BTreeMap<(Key, Key), Sats>,
    revoked: BTreeSet<(Key, Key)>,
    taken: BTreeMap<(Key, Key), Vec<(Slot, Sats)>>,
}

impl Spenders {
    /// Takes the next request, which cost its account `cost`, and says what is wrong with it.
    pub(crate) fn breach(&mut self, request: &Recorded, slot: Slot, cost: Sats) -> Option<&'static str> {
        match (request.spender, request.appointment) {
            (None, None) => None,
            (None, Some(Appointment { spender, daily_limit })) => {
                let pair = (request.account, spender.0);
                let is_sound = !self.revoked.contains(&pair)
                    && (daily_limit.is_some() || self.limits.contains_key(&pair));
                match daily_limit {
                    Some(limit) => _ = self.limits.insert(pair, limit),
                    None => _ = self.revoked.insert(pair),
                }
                (!is_sound).then_some("revives a spender, or revokes a key that is none")
            }
            (Some(spender), appointment) => {
                let pair = (request.account, spender.0);
                let taken = self.taken.entry(pair).or_default();
                taken.retain(|&(earlier, _)| slot.since(earlier) <= DAY);
                taken.push((slot, cost));
                match self.limits.get(&pair).filter(|_| !self.revoked.contains(&pair)) {
                    None => Some("is signed by a key without authority"),
                    Some(_) if appointment.is_some() || request.last_height.is_none() => {
                        Some("is not for a spender to sign")
                    }
                    Some(&limit) => (taken.iter().map(|it| it.1).sum::<Sats>() > limit)
                        .then_some("exceeds its spender's limit"),
                }
            }
        }
    }
}
