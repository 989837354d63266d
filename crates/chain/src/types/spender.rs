//! A key that may pay from another key's account, up to a daily limit.
//!
//! The limit bounds what the spender's requests take, amounts and fees together, in **any** 24 hours of the blocks' slots. A day with a
//! midnight, or an allowance that refills, would let a thief take it twice within one day.

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{Sats, Slot};

use super::params::DAY_SLOTS;

/// A slot is a second of chain time.
pub const HOUR_SLOTS: u64 = DAY_SLOTS / 24;

/// What is spent counts in its own hour and in the next 24, so for no less than a day.
const HOURS: usize = 25;

/// What the chain knows of one spender of one account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Spender {
    /// The most that it may take in a day.
    pub daily_limit: Sats,
    /// Whether it has lost its authority, which is for good.
    pub is_revoked: bool,
    /// The last hour in which it has spent.
    hour: u64,
    /// What it spent in that hour, and in each one before.
    spent: [Sats; HOURS],
}

impl Spender {
    /// What counts against its limit at `slot`.
    pub fn spent(&self, slot: Slot) -> Sats {
        self.spent.iter().take(HOURS - self.hours_until(slot)).copied().sum()
    }

    /// Whether a block has ever recorded a request of its own. Each costs a fee, and the newest hour is never forgotten.
    pub(crate) fn has_spent(&self) -> bool {
        self.spent[0] > Sats::ZERO
    }

    /// What it may still take at `slot`.
    pub fn left(&self, slot: Slot) -> Sats {
        self.daily_limit.saturating_sub(self.spent(slot))
    }

    /// The same spender, once it has taken `cost` at `slot`.
    #[must_use]
    pub(crate) fn charged(mut self, slot: Slot, cost: Sats) -> Self {
        let passed = self.hours_until(slot);
        self.spent.rotate_right(passed);
        self.spent[..passed].fill(Sats::ZERO);
        self.spent[0] = self.spent[0].saturating_add(cost);
        Self { hour: self.hour.max(slot.0 / HOUR_SLOTS), ..self }
    }

    /// The start of the first hour after that of `slot` in which it may take `cost`, if it takes nothing else. `None` if that exceeds its limit.
    pub(crate) fn next_room_for(&self, slot: Slot, cost: Sats) -> Option<Slot> {
        let start = |later: u64| Slot((slot.0 / HOUR_SLOTS + later).saturating_mul(HOUR_SLOTS));
        (1..=HOURS as u64).map(start).find(|&it| self.left(it) >= cost)
    }

    fn hours_until(&self, slot: Slot) -> usize {
        (slot.0 / HOUR_SLOTS).saturating_sub(self.hour).min(HOURS as u64) as usize
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn no_24_hours_exceed_the_limit_and_a_refusal_names_the_first_hour_with_room(
            attempts in prop::collection::vec((0..DAY_SLOTS / 2, 1..1_200_u64), 1..60),
        ) {
            let mut spender = Spender { daily_limit: Sats(1_000), ..Spender::default() };
            let (mut now, mut taken) = (Slot::ZERO, Vec::<(Slot, u64)>::new());
            for (pause, cost) in attempts {
                now = now.plus(pause);
                let within = |slots, end: Slot| -> u64 {
                    taken.iter().filter(|it| end.since(it.0) <= slots).map(|it| it.1).sum()
                };
                if spender.left(now) >= Sats(cost) {
                    prop_assert!(within(DAY_SLOTS, now) + cost <= 1_000);
                    spender = spender.charged(now, Sats(cost));
                    taken.push((now, cost));
                } else {
                    prop_assert!(within(DAY_SLOTS + HOUR_SLOTS - 1, now) + cost > 1_000);
                    let room = spender.next_room_for(now, Sats(cost));
                    let is_first = |it: Slot| spender.left(it.minus(1)).0 < cost && spender.left(it).0 >= cost;
                    prop_assert!(room.map_or(cost > 1_000, is_first));
                }
            }
        }
    }
}
