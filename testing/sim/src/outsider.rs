//! Someone who runs `larkspur audit` against the simulated network.

use audit::{Finding, Replay, Report, VaultHistory};
use basalt_headers::Tip;
use books::basalt::BasaltBlock;
use books::rescan::Rescan;
use chain::BURIED_DEPTH;
use chain::testing::Kept;
use primitives::{BasaltHeight, Height, Millis};
use store::{MemoryStore, SharedStore};

use crate::{Cluster, HostId};

/// Late enough that no block is from the future.
const LONG_AFTER: Millis = Millis(1 << 42);

impl Cluster {
    /// Audits Basalt's best chain against the blocks and seals of `host`, which withholds its newest `withheld` seals. It is `None` if
    /// that host is down, or lacks the blocks.
    pub fn audit_at(&self, host: HostId, withheld: usize) -> Option<Result<Report, Finding>> {
        self.audit_from(&mut (MemoryStore::shared() as SharedStore), host, withheld)
    }

    /// The same, going on from what earlier audits have left in `memory`. That is replaced if a reorg has undone what it rests on.
    pub fn audit_from(
        &self,
        memory: &mut SharedStore,
        host: HostId,
        withheld: usize,
    ) -> Option<Result<Report, Finding>> {
        self.audit_choosing(memory, host, |wanted| wanted.truncate(wanted.len().saturating_sub(withheld)))
    }

    /// The same, with those of its seals that the host leaves in when it may `choose`.
    pub fn audit_choosing(
        &self,
        memory: &mut SharedStore,
        host: HostId,
        choose: impl FnOnce(&mut Vec<(primitives::Epoch, primitives::SealNumber)>),
    ) -> Option<Result<Report, Finding>> {
        let chain = self.replica(host)?.chain();
        let basalt = (0..).map_while(|height| self.ledger().block_at(height));
        let basalt = Vec::from_iter(basalt.map(|block| BasaltBlock::from(&**block)));
        let is_undone =
            |(height, hash): (BasaltHeight, _)| basalt.get(height.0 as usize).map(|it| it.hash) != Some(hash);
        if VaultHistory::foundation(&**memory).is_some_and(is_undone) {
            *memory = MemoryStore::shared();
        }
        let history = match self.vault_history(&basalt, memory) {
            Ok(history) => history,
            Err(finding) => return Some(Err(finding)),
        };
        let mut wanted = chain.seals_for_audit();
        choose(&mut wanted);
        let seals =
            Vec::from_iter(wanted.into_iter().filter_map(|(office, number)| chain.seal_of(office, number)));

        let mut replay = Replay::open(self.genesis().clone(), memory.clone()).expect("genesis is sound");
        let end = match replay.expect(seals, &history) {
            Ok(end) => end,
            Err(finding) => return Some(Err(history.theft().unwrap_or(finding))),
        };
        let blocks: Vec<_> = (replay.height().next().0..=end.0)
            .map(|height| chain.block_at(Height(height)).at_hand())
            .collect::<Option<_>>()?;
        let precheck = replay.prechecker();
        let replayed =
            blocks.into_iter().try_for_each(|it| replay.connect_block(precheck(it)?, &history, LONG_AFTER));
        let verdict = replayed.and_then(|()| {
            let replayed = replay.finish(|_, _| ());
            replayed.reconcile(&history, &read_again(replayed.rescan_for(&history), &basalt)?)
        });
        Some(verdict.map_err(|finding| history.theft().unwrap_or(finding)))
    }

    fn vault_history(&self, blocks: &[BasaltBlock], memory: &SharedStore) -> Result<VaultHistory, Finding> {
        let tip = Tip::trusted(BasaltHeight::ZERO, &[blocks[0].header()]).expect("block 0 needs no history");
        let mut history = match VaultHistory::resume(self.genesis().clone(), memory.clone()) {
            Some(history) => history,
            None => VaultHistory::open(self.genesis().clone(), memory.clone(), &blocks[0], tip)?,
        };
        for block in &blocks[history.height().0 as usize + 1..] {
            history.connect_block(
                &block.clone().into(),
                &read_again(history.rescan_for(block), blocks)?,
                LONG_AFTER,
            )?;
            if history.height().plus(BURIED_DEPTH).0 as usize == blocks.len() {
                history.keep();
            }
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
