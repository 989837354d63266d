//! What the last day's blocks have withdrawn. A bank run looks like a theft, so this only feeds an alert.

use std::collections::VecDeque;

use chain::Lookup::Found;
use chain::{Chain, DAY_SLOTS};
use primitives::{BlockId, Millis, Sats, Slot};

use super::Snapshot;

/// The best chain's blocks of the day up to its tip, oldest first, each with what it withdraws. Each is read only once.
#[derive(Default)]
pub(crate) struct Outflow(VecDeque<(BlockId, Slot, Sats)>);

impl Snapshot {
    /// Unsaved withdrawals count too, since an operator can act only until they are saved.
    pub(crate) fn withdrawn_in_a_day(&self, outflow: &mut Outflow) -> Sats {
        outflow.in_the_day_before(self.chain_time, &self.chain)
    }
}

impl Outflow {
    fn in_the_day_before(&mut self, now: Millis, chain: &Chain) -> Sats {
        // `now` goes back when the node learns that the chain's time lags, so the tip decides what is kept.
        let (now, tip) = (chain.genesis().slot_at(now), chain.tip_header().slot);
        let is_recent = |slot: Slot| tip.since(slot) < DAY_SLOTS;
        while self.0.pop_back_if(|(block, ..)| !matches!(chain.on_best_chain(*block), Found(()))).is_some() {}
        let known = self.0.back().map(|(block, ..)| block.height).unwrap_or_default();
        let (mut header, mut new) = (chain.tip_header(), Vec::new());
        while header.height > known
            && is_recent(header.slot)
            && let Found(parent) = chain.header_at(header.height.minus(1))
        {
            let count = header.withdrawals.since(parent.withdrawals) as usize;
            let withdrawn = chain.withdrawals(parent.withdrawals, count).iter().map(|it| it.amount).sum();
            new.push((header.id(), header.slot, withdrawn));
            header = parent;
        }
        self.0.extend(new.into_iter().rev());
        self.0.retain(|&(_, slot, _)| is_recent(slot));
        self.0
            .iter()
            .filter(|&&(_, slot, _)| now.since(slot) < DAY_SLOTS)
            .map(|&(.., withdrawn)| withdrawn)
            .sum()
    }
}

#[cfg(test)]
mod tests {
    use chain::Body;
    use chain::testing::Network;

    use super::*;

    #[test]
    fn a_withdrawal_counts_from_its_block_until_a_reorg_or_a_day_takes_it_away() {
        let net = Network::default();
        let (mut chain, mut outflow) = (net.chain(), Outflow::default());
        let mut record = |chain: &mut Chain, from, amount| {
            let body = Body { requests: vec![net.withdrawal(from, 0, Sats(amount))], ..Body::default() };
            let block = net.block(&chain.tip_header(), 0, body);
            net.feed(chain, [&block]);
            (block.header, outflow.in_the_day_before(net.time_of(block.header.slot).wall, chain))
        };
        let (first, _) = record(&mut chain, 0, 1_000);
        assert_eq!(record(&mut chain, 1, 20_000).1, Sats(21_000));
        net.feed(&mut chain, &net.branch(&first, [1, 1]));
        assert_eq!(record(&mut chain, 2, 300_000).1, Sats(301_000));

        for (later, withdrawn) in [(DAY_SLOTS - 1, 301_000), (DAY_SLOTS, 300_000), (2 * DAY_SLOTS, 0)] {
            let now = net.time_of(first.slot.plus(later)).wall;
            assert_eq!(outflow.in_the_day_before(now, &chain), Sats(withdrawn));
            assert_eq!(Outflow::default().in_the_day_before(now, &chain), Sats(withdrawn));
        }
    }
}
