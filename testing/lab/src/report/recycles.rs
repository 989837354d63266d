//! How long each recycle took.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use crate::cluster::founding::basalt_rules;
use crate::evidence::{Analysis, Evidence};
use oracle::VaultHistory;
use primitives::{BasaltHeight, Epoch, Millis, Sats};

/// The move of the coins that older addresses held when a signer set took office. Spans are in Basalt blocks from
/// then, and are missing if the run ended first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Recycle {
    /// The set that took office.
    pub epoch: Epoch,
    /// Basalt's height then.
    pub in_office_basalt_height: BasaltHeight,
    /// How many coins there were to move.
    pub coins: usize,
    /// Their value.
    pub value: Sats,
    /// Until the baton was handed over.
    pub blocks_to_handover: Option<u32>,
    /// Until nine tenths of the value had moved.
    pub blocks_to_90_percent: Option<u32>,
    /// Until the last coin that moved at all had moved.
    pub blocks_to_last_sweep: Option<u32>,
    /// The least that block space allowed for that: one block for the handover, and then its sweeps in all the room that others left.
    pub ideal_blocks_to_last_sweep: u32,
    /// How many never moved.
    pub coins_left: usize,
}

impl Recycle {
    /// One for each change of office that a node reported.
    pub(super) fn all(evidence: &Evidence, history: &VaultHistory) -> Vec<Self> {
        let reported = evidence.records.reported_committees();
        let offices: BTreeMap<_, _> = reported.map(|it| (it.epoch, it.in_office_basalt_height)).collect();
        offices.into_iter().skip(1).map(|(epoch, began)| Self::of(evidence, history, epoch, began)).collect()
    }

    fn of(evidence: &Evidence, history: &VaultHistory, epoch: Epoch, began: BasaltHeight) -> Self {
        let handover =
            history.spends.iter().find(|spend| spend.baton_to >= Some(epoch)).map(|spend| spend.height);
        // Deposits go to the old address until the handover is mined, so the coins are counted then.
        let counted = handover.unwrap_or(BasaltHeight::MAX);
        let old = history.coins.values().filter(|coin| coin.epoch < epoch && coin.made <= counted);
        // A connector is meant to stay for seven epochs, so it is no part of a recycle.
        let old = old.filter(|coin| !coin.is_connector());
        let spenders = BTreeSet::from_iter(old.clone().filter_map(|coin| coin.spent_by));
        let spenders = spenders.into_iter().filter_map(|place| history.spends.get(place));
        let swept = spenders.filter(|it| it.is_sweep() && it.height >= counted).map(|it| it.size.0).sum();
        let old = old.map(|coin| (history.spender(coin).map(|spend| spend.height), coin.value));
        let (mut moved, left): (Vec<_>, Vec<_>) = old
            .filter(|(spent, _)| spent.is_none_or(|spent| spent >= counted))
            .partition(|(spent, _)| spent.is_some());
        moved.sort_unstable();

        let value: Sats = moved.iter().chain(&left).map(|(_, value)| value).sum();
        let mut so_far = Sats::ZERO;
        let most = moved.iter().find(|(_, coin)| {
            so_far += *coin;
            so_far.saturating_mul(10) >= value.saturating_mul(9)
        });
        let blocks = |height: Option<BasaltHeight>| Some(height?.0.saturating_sub(began.0));
        Self {
            epoch,
            in_office_basalt_height: began,
            coins: moved.len() + left.len(),
            value,
            blocks_to_handover: blocks(handover),
            blocks_to_90_percent: blocks(most.and_then(|coin| coin.0)),
            blocks_to_last_sweep: blocks(moved.last().and_then(|coin| coin.0)),
            ideal_blocks_to_last_sweep: 1 + blocks_to_hold(swept, began.plus(2), evidence, history),
            coins_left: left.len(),
        }
    }

    /// From when its election was at depth 12, or from the last Basalt block before it took office if that is
    /// later, to the block of its last sweep or else to the end of the run.
    pub(super) fn span(&self, evidence: &Evidence, analysis: &Analysis) -> Option<(Millis, Millis)> {
        let mined = |blocks| Some(analysis.timeline.mined(self.in_office_basalt_height.plus(blocks))?.0);
        let elected = evidence
            .records
            .depth12
            .get(&evidence.records.genesis.params.closing_height(self.epoch))
            .copied();
        Some((mined(0).max(elected)?, self.blocks_to_last_sweep.and_then(mined).unwrap_or(evidence.ended)))
    }
}

/// How many blocks from `first` on had room for `vbytes` of sweeps, beside all else that they hold.
fn blocks_to_hold(mut vbytes: u64, first: BasaltHeight, evidence: &Evidence, history: &VaultHistory) -> u32 {
    let whole = basalt_rules(&evidence.records.genesis.params).max_block_vbytes;
    let mut blocks = 0;
    while vbytes > 0 {
        let height = first.plus(blocks);
        let used =
            evidence.records.basalt.get(height.0 as usize).map_or(0, |it| it.weight().to_vbytes_ceil());
        let sweeps = history.spends.iter().filter(|it| it.is_sweep() && it.height == height);
        let room = (whole + sweeps.map(|it| it.size.0).sum::<u64>()).saturating_sub(used);
        (vbytes, blocks) = (vbytes.saturating_sub(room), blocks + 1);
    }
    blocks
}
