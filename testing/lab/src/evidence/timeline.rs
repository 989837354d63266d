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
        let mut timeline = Self { accepted: vec![None; queue.len()], ..Self::default() };
        let mut mined = HashMap::<BlockHash, Moment>::new();
        // How far the queue is paid at each baton that Basalt ever accepted.
        let mut batons = HashMap::from([(evidence.records.genesis.basalt.baton, 0)]);
        let (mut payout, mut payout_id, mut reorg_tip) = (None::<Payout>, None, None);
        for record in basalt::log::read(&evidence.acceptance_log)? {
            let Record { ms, event } = record?;
            match event {
                Event::Started { height, hash } | Event::Connected { height, hash } => {
                    timeline.tips.push((Millis(ms), BasaltHeight(height)));
                    mined.entry(hash).or_insert(Moment {
                        at: Millis(ms),
                        market: timeline.market.unwrap_or(Rate::from_sat_per_vb(0)),
                        is_from_reorg: reorg_tip.is_some_and(|tip| height <= tip),
                        follows_reorg: reorg_tip.is_some_and(|tip| height == tip + 1),
                        payouts: timeline.payouts,
                        payout,
                    });
                    payout = payout.map(|it| Payout { is_new: false, ..it });
                }
                Event::MarketRate { sat_per_vb } => timeline.market = Some(sat_per_vb),
                Event::Accepted { txid, tx, vsize, fee } => {
                    if let Some(&first) = tx.input.first().and_then(|it| batons.get(&it.previous_output)) {
                        let rate = Rate::from_sat_per_kvb(fee.to_sat().saturating_mul(1_000) / vsize.max(1));
                        let accepted = timeline.accept(Millis(ms), (&tx, rate), history, queue, first);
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
        timeline.blocks =
            evidence.records.basalt.iter().map(|block| mined.get(&block.block_hash()).copied()).collect();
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
        history: &VaultHistory,
        queue: &[Option<TxOut>],
        first: usize,
    ) -> Payout {
        let (mut seq, mut payment_vbytes) = (first, 0);
        for payment in transaction.output.iter().filter(|output| history.is_payment(output)) {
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
