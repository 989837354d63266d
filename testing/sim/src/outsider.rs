//! Someone who runs `larkspur audit` against the simulated network.

use audit::{Finding, Replay, Report, VaultHistory};
use basalt_headers::Tip;
use books::basalt::BasaltBlock;
use books::rescan::Rescan;
use chain::Seal;
use primitives::{BasaltHeight, Height, Millis};

use crate::{Cluster, HostId};

/// Late enough that no block is from the future.
const LONG_AFTER: Millis = Millis(1 << 42);

impl Cluster {
    /// Audits Basalt's best chain against the blocks and seals of `host`, which withholds its newest `withheld` seals. It is `None` if
    /// that host is down, or lacks the blocks.
    pub fn audit_at(&self, host: HostId, withheld: usize) -> Option<Result<Report, Finding>> {
        let chain = self.replica(host)?.chain();
        let basalt = (0..).map_while(|height| self.ledger().block_at(height));
        let basalt = Vec::from_iter(basalt.map(|block| BasaltBlock::from(&**block)));
        let history = match self.vault_history(&basalt) {
            Ok(history) => history,
            Err(finding) => return Some(Err(finding)),
        };
        let mut wanted = chain.seals_for_audit();
        wanted.truncate(wanted.len().saturating_sub(withheld));
        let seals =
            Vec::from_iter(wanted.into_iter().filter_map(|(office, number)| chain.seal_of(office, number)));

        let end = seals.iter().map(Seal::block).fold(history.relies_on(), Ord::max).height;
        let blocks: Vec<_> =
            (1..=end.0).map(|height| chain.block_at(Height(height))).collect::<Option<_>>()?;
        let mut replay = Replay::new(self.genesis().clone(), seals).expect("genesis is sound");
        let replayed = blocks.into_iter().try_for_each(|it| replay.connect_block(it, &history, LONG_AFTER));
        let verdict = replayed
            .and_then(|()| replay.reconcile(&history, &read_again(replay.rescan_for(&history), &basalt)?));
        Some(verdict.map_err(|finding| history.theft().unwrap_or(finding)))
    }

    fn vault_history(&self, blocks: &[BasaltBlock]) -> Result<VaultHistory, Finding> {
        let tip = Tip::trusted(BasaltHeight::ZERO, &[blocks[0].header()]).expect("block 0 needs no history");
        let mut history = VaultHistory::open(self.genesis().clone(), &blocks[0], tip)?;
        for block in &blocks[1..] {
            history.connect_block(
                &block.clone().into(),
                &read_again(history.rescan_for(block), blocks)?,
                LONG_AFTER,
            )?;
        }
        Ok(history)
    }
}

fn read_again(mut rescan: Rescan, blocks: &[BasaltBlock]) -> Result<Rescan, Finding> {
    while let Some(height) = rescan.wanted() {
        rescan.read(&blocks[height.0 as usize]).map_err(|_| Finding::BasaltMoved)?;
    }
    Ok(rescan)
}
