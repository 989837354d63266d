//! Reading on to the present in an emergency, when no final block is new enough to show it.

use std::time::{Instant, SystemTime, UNIX_EPOCH};

use api::{PageQuery, Status};
use audit::{Finding, Miners, Replay, Report, VaultHistory};
use chain::{Genesis, SAVED_DEPTH};
use primitives::Height;

use super::sources::{POLL_INTERVAL, Sources, patience, with_retries};

impl Sources {
    /// Whether the node says that seals have stopped after a deadline, so that waiting for one is of no use.
    pub(super) async fn claims_an_emergency(&self, status: &Status, history: &VaultHistory) -> bool {
        if status.tip.height.since(status.sealed.height) <= 2 * SAVED_DEPTH {
            return false;
        }
        let sets = with_retries(|| self.node.known_committees()).await;
        sets.is_ok_and(|sets| sets.last().is_some_and(|office| history.height() >= office.deadline))
    }

    /// Audits the blocks above the newest final one, where `replay` has ended. It returns `None` unless there is an emergency, and enough
    /// [`Miners`] show that those blocks are the present chain.
    pub(super) async fn audit_unsealed(
        &self,
        genesis: &Genesis,
        mut replay: Replay,
        history: &VaultHistory,
        mut later: VaultHistory,
    ) -> anyhow::Result<Option<Result<Report, Finding>>> {
        let Some(miners) = replay.miners_in_an_emergency(history) else { return Ok(None) };
        let is_present = self.read_to_the_present(genesis, &mut replay, miners, history, &mut later).await;
        if let Some(theft) = later.theft() {
            return Ok(Some(Err(theft)));
        }
        let unsealed = |finding| Finding::Unsealed(Box::new(finding));
        match is_present {
            Ok(true) if !replay.sights_an_unseated_set() => {}
            Ok(_) => return Ok(None),
            Err(error) if error.downcast_ref() == Some(&Finding::BasaltMoved) => return Err(error),
            Err(error) => return Ok(Some(Err(unsealed(error.downcast()?)))),
        }
        let stolen = self.find_stolen(replay.sighted_payments(&later), &later).await?;
        let rescan = self.read_again(replay.rescan_for(history)).await?;
        Ok(Some(stolen.map_or_else(|| replay.reconcile(history, &rescan), Err).map_err(unsealed)))
    }

    async fn read_to_the_present(
        &self,
        genesis: &Genesis,
        replay: &mut Replay,
        mut miners: Miners,
        history: &VaultHistory,
        later: &mut VaultHistory,
    ) -> anyhow::Result<bool> {
        // The time for old blocks does not count. Their slots bound how many there can be.
        let mut caught_up_at = None;
        loop {
            let from = replay.height().next();
            self.progress.set_message(format!("reading the blocks that have no seal, from {from}"));
            let tip = with_retries(|| self.node.status()).await?.tip.height;
            let page = with_retries(|| self.node.raw_blocks(PageQuery::starting_at(from.0))).await?;
            self.read_basalt(later).await?;
            let mut with_the_page = miners.clone();
            page.items.iter().for_each(|block| with_the_page.note(&block.header, history));
            // The replay cannot follow a reorg, so it takes shallow blocks only if they are the last that it needs.
            let is_due = |height: Height| with_the_page.are_enough() || tip.since(height) >= SAVED_DEPTH;
            let now = SystemTime::now().duration_since(UNIX_EPOCH)?.into();
            let has_caught_up = page.items.last().is_none_or(|last| !is_due(last.header.height));
            for block in page.items.into_iter().take_while(|block| is_due(block.header.height)) {
                let (height, last) = (block.header.height, replay.height());
                miners.note(&block.header, history);
                replay.connect_block(block, later, now)?;
                // A block of another branch must not count for this one.
                if height != last.next() || height != replay.height() {
                    return Ok(false);
                }
            }
            if miners.are_enough() {
                return Ok(true);
            }
            if has_caught_up || replay.height() < from {
                if caught_up_at.get_or_insert_with(Instant::now).elapsed() >= patience(genesis) {
                    return Ok(false);
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
    }
}
