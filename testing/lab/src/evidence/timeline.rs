//! When things happened on Basalt, from its acceptance log.

use std::collections::HashMap;
use std::io;

use basalt::Rate;
use basalt::log::{Event, Record};
use bitcoin::{BlockHash, OutPoint, Transaction, TxOut, Txid};
use oracle::VaultHistory;
use primitives::{BasaltHeight, Millis};

use super::Evidence;

/// Basalt's side of a run, in time.
#[derive(Clone, Debug, Default)]
pub struct Timeline {
    /// Each change of the tip.
    tips: Vec<(Millis, BasaltHeight)>,
    /// When each block of the final chain was mined, and the market rate then.
    blocks: Vec<Option<(Millis, Rate)>>,
    /// When Basalt first accepted a transaction that pays each withdrawal, by `seq`.
    accepted: Vec<Option<Millis>>,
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
        let mut mined = HashMap::<BlockHash, (Millis, Rate)>::new();
        // How far the queue is paid at each baton that Basalt ever accepted.
        let mut batons = HashMap::from([(evidence.records.genesis.basalt.baton, 0)]);
        for record in basalt::log::read(&evidence.acceptance_log)? {
            let Record { ms, event } = record?;
            match event {
                Event::Started { height, hash } | Event::Connected { height, hash } => {
                    timeline.tips.push((Millis(ms), BasaltHeight(height)));
                    mined
                        .entry(hash)
                        .or_insert((Millis(ms), timeline.market.unwrap_or(Rate::from_sat_per_vb(0))));
                }
                Event::MarketRate { sat_per_vb } => timeline.market = Some(sat_per_vb),
                Event::Accepted { txid, tx, .. } => {
                    timeline.accept(Millis(ms), (txid, &tx), history, queue, &mut batons)
                }
                Event::Disconnected { .. } => {}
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
        *self.blocks.get(height.0 as usize)?
    }

    pub(super) fn first_accepted(&self, seq: usize) -> Option<Millis> {
        *self.accepted.get(seq)?
    }

    fn accept(
        &mut self,
        time: Millis,
        (txid, transaction): (Txid, &Transaction),
        history: &VaultHistory,
        queue: &[Option<TxOut>],
        batons: &mut HashMap<OutPoint, usize>,
    ) {
        let Some(&first) = transaction.input.first().and_then(|input| batons.get(&input.previous_output))
        else {
            return;
        };
        let mut seq = first;
        for payment in transaction.output.iter().filter(|output| history.is_payment(output)) {
            if let (Some(Some(owed)), Some(accepted)) = (queue.get(seq), self.accepted.get_mut(seq))
                && owed == payment
            {
                accepted.get_or_insert(time);
            }
            seq += 1;
        }
        batons.insert(OutPoint::new(txid, 0), seq);
    }
}
