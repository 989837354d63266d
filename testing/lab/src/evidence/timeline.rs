//! When things happened on Basalt, from its acceptance log.

use std::collections::HashMap;
use std::io;

use basalt::Rate;
use basalt::log::{Event, Record};
use bitcoin::{BlockHash, OutPoint, Transaction, TxOut};
use oracle::{Commitment, VaultHistory};
use primitives::{BasaltHeight, Height, Millis};

use super::Evidence;
use super::ideal::{Moment, Payout};

/// Basalt's side of a run, in time.
#[derive(Clone, Debug, Default)]
pub struct Timeline {
    /// Each change of the tip.
    tips: Vec<(Millis, BasaltHeight)>,
    /// How things stood when each block of the final chain was mined.
    pub(super) blocks: Vec<Option<Moment>>,
    /// When Basalt first accepted a transaction that pays each withdrawal, by `seq`, and how many payouts came before that.
    accepted: Vec<Option<(Millis, usize)>>,
    /// How many payouts Basalt accepted.
    payouts: usize,
    /// The market rate at the end.
    pub market: Option<Rate>,
}

impl Timeline {
    /// `queue` is what each withdrawal should pay, by `seq`.
    pub(super) fn read(
        evidence: &Evidence,
        history: &VaultHistory,
        queue: &[Option<TxOut>],
    ) -> io::Result<Self> {
        let (log, records) = (basalt::log::read(&evidence.acceptance_log)?, &evidence.records);
        let chain = records.basalt.iter().map(|block| block.block_hash());
        Self::follow(log, chain, records.genesis.basalt.baton, |output| history.is_payment(output), queue)
    }

    fn follow(
        log: impl Iterator<Item = io::Result<Record>>,
        final_chain: impl Iterator<Item = BlockHash>,
        first_baton: OutPoint,
        is_payment: impl Fn(&TxOut) -> bool,
        queue: &[Option<TxOut>],
    ) -> io::Result<Self> {
        let mut timeline = Self { accepted: vec![None; queue.len()], ..Self::default() };
        let mut mined = HashMap::<BlockHash, Moment>::new();
        // How far the queue is paid at each baton that Basalt ever accepted.
        let mut batons = HashMap::from([(first_baton, 0)]);
        let (mut payout, mut payout_id, mut reorg_tip) = (None::<Payout>, None, None);
        // The payouts that the miner had to choose from.
        let mut offered = None;
        for record in log {
            let Record { ms, event } = record?;
            match event {
                Event::Filled => offered = Some((timeline.payouts, payout)),
                Event::Started { height, hash } | Event::Connected { height, hash } => {
                    let offered = offered.take().unwrap_or((timeline.payouts, payout));
                    timeline.tips.push((Millis(ms), BasaltHeight(height)));
                    mined.entry(hash).or_insert(Moment {
                        at: Millis(ms),
                        market: timeline.market.unwrap_or(Rate::from_sat_per_vb(0)),
                        is_from_reorg: reorg_tip.is_some_and(|tip| height <= tip),
                        follows_reorg: reorg_tip.is_some_and(|tip| height == tip + 1),
                        payouts: offered.0,
                        payout: offered.1,
                    });
                    payout = payout.map(|it| Payout { is_new: false, ..it });
                }
                Event::MarketRate { sat_per_vb } => timeline.market = Some(sat_per_vb),
                Event::Accepted { txid, tx, vsize, fee } => {
                    if let Some(&first) = tx.input.first().and_then(|it| batons.get(&it.previous_output)) {
                        let rate = Rate::from_sat_per_kvb(fee.to_sat().saturating_mul(1_000) / vsize.max(1));
                        let accepted = timeline.accept(Millis(ms), (&tx, rate), &is_payment, queue, first);
                        batons.insert(OutPoint::new(txid, 0), accepted.paid);
                        (payout, payout_id) = (Some(accepted), Some(txid));
                    } else if tx.input.iter().any(|it| Some(it.previous_output.txid) == payout_id) {
                        payout = payout.map(|it| Payout { has_children: true, ..it });
                    }
                }
                // The new branch is one block longer than the old.
                Event::Disconnected { height, .. } => reorg_tip = reorg_tip.max(Some(height + 1)),
            }
        }
        timeline.blocks = final_chain.map(|hash| mined.get(&hash).copied()).collect();
        Ok(timeline)
    }

    /// Basalt's height at a moment.
    pub fn height_at(&self, time: Millis) -> BasaltHeight {
        let before = self.tips.partition_point(|&(since, _)| since <= time);
        before.checked_sub(1).and_then(|last| self.tips.get(last)).map_or(BasaltHeight::ZERO, |tip| tip.1)
    }

    /// When a block of the final chain was mined, and the market rate then.
    pub fn mined(&self, height: BasaltHeight) -> Option<(Millis, Rate)> {
        self.blocks.get(height.0 as usize)?.map(|moment| (moment.at, moment.market))
    }

    pub(super) fn first_accepted(&self, seq: usize) -> Option<(Millis, usize)> {
        *self.accepted.get(seq)?
    }

    /// Notes a payout whose payments begin with withdrawal number `first`.
    fn accept(
        &mut self,
        time: Millis,
        (transaction, rate): (&Transaction, Rate),
        is_payment: impl Fn(&TxOut) -> bool,
        queue: &[Option<TxOut>],
        first: usize,
    ) -> Payout {
        let (mut seq, mut payment_vbytes) = (first, 0);
        for payment in transaction.output.iter().filter(|output| is_payment(output)) {
            if let (Some(Some(owed)), Some(accepted)) = (queue.get(seq), self.accepted.get_mut(seq))
                && owed == payment
            {
                accepted.get_or_insert((time, self.payouts));
            }
            seq += 1;
            payment_vbytes += payment.size() as u64;
        }
        self.payouts += 1;
        let relies_on = Height(Commitment::of(transaction).map_or(0, |it| it.relies_on.0));
        let vbytes = transaction.vsize() as u64;
        Payout { paid: seq, relies_on, rate, vbytes, payment_vbytes, has_children: false, is_new: true }
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::hashes::Hash;
    use bitcoin::{Amount, TxIn, absolute, transaction};

    use super::*;

    #[test]
    fn a_payout_that_is_accepted_while_a_block_is_saved_was_not_offered_to_that_block() {
        let tx = Transaction {
            version: transaction::Version::TWO,
            lock_time: absolute::LockTime::ZERO,
            input: vec![TxIn::default()],
            output: vec![TxOut::NULL],
        };
        let payout = Event::Accepted { txid: tx.compute_txid(), vsize: 100, fee: Amount::ZERO, tx };
        let offered = |events: [Event; 2]| {
            let hash = BlockHash::all_zeros();
            let log = events.into_iter().chain([Event::Connected { height: 0, hash }]);
            let log = log.map(|event| Ok(Record { ms: 0, event }));
            let timeline = Timeline::follow(log, [hash].into_iter(), OutPoint::null(), |_| true, &[]);
            let block = timeline.unwrap().blocks[0].unwrap();
            (block.payouts, block.payout.map(|it| it.paid))
        };

        assert_eq!(offered([payout.clone(), Event::Filled]), (1, Some(1)));
        assert_eq!(offered([Event::Filled, payout]), (0, None));
    }
}
