//! The announcements of other nodes, while they wait for Basalt to confirm them.
//!
//! A false announcement costs nothing to make, and can be sent faster than Basalt answers. So each sender has a queue, the senders take
//! turns, and the longest queue pays for an overflow. A flood then crowds out only itself.

use std::collections::{BTreeSet, VecDeque};

use primitives::{Sats, Sender};

use super::announcement::Announcement;

/// The most that wait, from all senders together.
const MAX_WAITING: usize = 16_384;

/// An honest node also passes on a stranger's real dust, so those that can pay most go first, and are dropped last.
type Queue = BTreeSet<(Sats, Announcement)>;

#[derive(Default)]
pub(super) struct Unchecked {
    /// In the order of their turns. None is empty.
    queues: VecDeque<(Sender, Queue)>,
}

impl Unchecked {
    pub(super) fn add(&mut self, from: Sender, announcements: impl IntoIterator<Item = Announcement>) {
        let new = announcements.into_iter().map(|it| (it.deposit.affordable_fee(), it));
        match self.queues.iter_mut().find(|(sender, _)| *sender == from) {
            Some((_, queue)) => queue.extend(new),
            None => self.queues.push_back((from, new.collect())),
        }
        let mut excess =
            self.queues.iter().map(|(_, it)| it.len()).sum::<usize>().saturating_sub(MAX_WAITING);
        while excess > 0
            && let Some((_, longest)) = self.queues.iter_mut().max_by_key(|(_, queue)| queue.len())
        {
            let dropped = excess.min(longest.len().div_ceil(2));
            (0..dropped).for_each(|_| _ = longest.pop_first());
            excess -= dropped;
        }
        self.queues.retain(|(_, queue)| !queue.is_empty());
    }

    pub(super) fn pop(&mut self) -> Option<Announcement> {
        let (sender, mut queue) = self.queues.pop_front()?;
        let (_, announcement) = queue.pop_last()?;
        self.queues.extend((!queue.is_empty()).then_some((sender, queue)));
        Some(announcement)
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::OutPoint;
    use primitives::{Epoch, Key};

    use super::*;
    use crate::tx::deposit::Deposit;

    fn announcement(vout: u32, max_fee: Sats) -> Announcement {
        let outpoint = OutPoint { vout, ..OutPoint::null() };
        Announcement {
            epoch: Epoch(0),
            deposit: Deposit { outpoint, amount: Sats::MAX, account: Key([0; 32]), max_fee, customer: None },
        }
    }

    #[test]
    fn a_deposit_waits_one_turn_behind_other_senders_lies_and_none_behind_its_own_senders_dust() {
        let (mut unchecked, deposit) = (Unchecked::default(), announcement(0, Sats(30_000)));
        let many = |max_fee| (1..=1_000).map(move |vout| announcement(vout, max_fee));
        (1..=100).for_each(|liar| unchecked.add(Sender([liar; 32]), many(Sats::MAX)));
        unchecked.add(Sender([0; 32]), many(Sats(330)).chain([deposit]));
        (101..=200).for_each(|liar| unchecked.add(Sender([liar; 32]), many(Sats::MAX)));

        let order = Vec::from_iter(std::iter::from_fn(|| unchecked.pop()));
        assert_eq!((order.iter().position(|it| *it == deposit), order.len()), (Some(100), MAX_WAITING));
    }
}
