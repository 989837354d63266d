//! Reading the two chains for an audit: Basalt from a trusted server, and Larkspur from a node that may lie.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::Context;
use api::{Client, PageQuery};
use audit::{Departure, DepositPayments, Finding, Replay, Signed, SignerLog, VaultHistory};
use bitcoin::BlockHash;
use books::basalt::BasaltBlock;
use books::rescan::Rescan;
use chain::{Genesis, Seal};
use indicatif::ProgressBar;
use primitives::{BasaltHeight, Height};

use wallet::output::advise;

/// A block is sealed when it is 12 deep. The chance that so many blocks' time brings fewer than that is under one in a million.
const BLOCKS_TO_WAIT: u64 = 40;
/// On a fast clock, the machines set the pace.
const LEAST_WAIT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct Sources {
    pub(super) node: Client,
    pub(super) basalt: basalt_client::Client,
    pub(super) progress: ProgressBar,
}

impl Sources {
    /// The history up to the block that genesis names.
    pub(super) async fn open_history(&self, genesis: &Arc<Genesis>) -> anyhow::Result<VaultHistory> {
        let start = genesis.basalt;
        let (block, _) =
            self.block_and_tip(start.height).await?.context("Basalt is shorter than genesis says")?;
        // The books refuse any other block than the one that genesis names.
        let tip = self.basalt.trusted_tip(start.height, block.hash).await.map_err(blame_basalt)?;
        Ok(VaultHistory::open(genesis.clone(), &block, tip)?)
    }

    async fn block_and_tip(
        &self,
        height: BasaltHeight,
    ) -> anyhow::Result<Option<(Arc<BasaltBlock>, BasaltHeight)>> {
        self.progress.set_message(format!("reading {height}"));
        Ok(self.basalt.block_at(height).await.map_err(blame_basalt)?)
    }

    /// The block at a height that the server has shown before.
    async fn block_again(&self, height: BasaltHeight) -> anyhow::Result<Arc<BasaltBlock>> {
        Ok(self.block_and_tip(height).await?.ok_or(Finding::BasaltMoved)?.0)
    }

    async fn whole_block(&self, height: BasaltHeight, hash: BlockHash) -> anyhow::Result<bitcoin::Block> {
        self.progress.set_message(format!("reading the witnesses of {height}"));
        let block = self.basalt.whole_block(height).await.map_err(blame_basalt)?;
        anyhow::ensure!(block.block_hash() == hash, Finding::BasaltMoved);
        Ok(block)
    }

    /// Reads up to the server's tip.
    pub(super) async fn read_basalt(&self, history: &mut VaultHistory) -> anyhow::Result<()> {
        let last = self.block_and_tip(history.height()).await?;
        let (_, mut tip) = last.ok_or(Finding::BasaltMoved)?;
        while history.height() < tip {
            let next = self.block_and_tip(history.height().plus(1)).await?;
            let (block, tip_now) = next.ok_or(Finding::BasaltMoved)?;
            let rescan = self.read_again(history.rescan_for(&block)).await?;
            history.connect_block(&block, &rescan, SystemTime::now().duration_since(UNIX_EPOCH)?.into())?;
            tip = tip.max(tip_now);
        }
        Ok(())
    }

    pub(super) async fn read_again(&self, mut rescan: Rescan) -> anyhow::Result<Rescan> {
        while let Some(height) = rescan.wanted() {
            rescan.read(&*self.block_again(height).await?).map_err(|_| Finding::BasaltMoved)?;
        }
        Ok(rescan)
    }

    pub(super) async fn read_signers(
        &self,
        mut log: SignerLog,
        history: &VaultHistory,
    ) -> anyhow::Result<(Vec<Signed>, Option<Finding>)> {
        for (height, hash) in history.blocks() {
            log.connect(height, &self.whole_block(height, hash).await?)?;
        }
        Ok(log.finish())
    }

    /// A theft from one of the deposit addresses that `replay` knows.
    pub(super) async fn find_stolen(
        &self,
        replay: &Replay,
        history: &VaultHistory,
    ) -> anyhow::Result<Option<Finding>> {
        self.progress.set_message("deriving the deposit addresses");
        for payments in replay.deposit_payments(history) {
            if let Some(theft) = self.follow(payments, history).await? {
                return Ok(Some(theft));
            }
        }
        Ok(None)
    }

    /// Reads the blocks of `history` again, and returns the first theft of one of `payments`.
    async fn follow(
        &self,
        mut payments: DepositPayments<'_>,
        history: &VaultHistory,
    ) -> anyhow::Result<Option<Finding>> {
        for (height, hash) in history.blocks() {
            let block = self.block_again(height).await?;
            anyhow::ensure!(block.hash == hash, Finding::BasaltMoved);
            let verdict = match payments.connect_block(&block) {
                Ok(departures) if departures.is_empty() => Ok(()),
                Ok(departures) => Departure::check(&departures, &self.whole_block(height, hash).await?),
                Err(theft) => Err(theft),
            };
            if let Err(theft) = verdict {
                return Ok(Some(theft));
            }
        }
        Ok(None)
    }

    /// Gives the node time to show a final block that is as new as `history`. Nothing that it says here is believed, since the replay checks that.
    pub(super) async fn await_seal(&self, genesis: &Genesis, history: &VaultHistory) -> anyhow::Result<()> {
        let patience = genesis.real_time(genesis.params.block_seconds.saturating_mul(BLOCKS_TO_WAIT));
        let began = Instant::now();
        self.progress.set_message("waiting for a seal that is as new as Basalt's buried blocks");
        while began.elapsed() < LEAST_WAIT.max(patience.into()) {
            let sealed = with_retries(|| self.node.status()).await?.sealed.height;
            let page = PageQuery { from: Some(sealed.max(history.relies_on().height).0), limit: Some(1) };
            let newest = with_retries(|| self.node.raw_blocks(page)).await?.items.pop();
            let header =
                newest.filter(|it| it.header.height > Height::ZERO).map_or(genesis.header(), |it| it.header);
            if history.is_known_to(&header) {
                break;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    pub(super) async fn seals(&self) -> anyhow::Result<Vec<Seal>> {
        let mut seals = Vec::new();
        loop {
            let page =
                with_retries(|| self.node.working_seals(PageQuery::starting_at(seals.len() as u64))).await?;
            let is_last = page.next.is_none() || page.items.is_empty();
            seals.extend(page.items);
            if is_last {
                return Ok(seals);
            }
        }
    }

    pub(super) async fn read_larkspur(
        &self,
        replay: &mut Replay,
        end: Height,
        basalt: &VaultHistory,
    ) -> anyhow::Result<()> {
        while replay.height() < end {
            let from = replay.height();
            self.progress.set_message(format!("replaying Larkspur: block {from} of {end}"));
            let page = with_retries(|| self.node.raw_blocks(PageQuery::starting_at(from.next().0))).await?;
            let now = SystemTime::now().duration_since(UNIX_EPOCH)?.into();
            for block in page.items.into_iter().take_while(|block| block.header.height <= end) {
                replay.connect_block(block, basalt, now)?;
            }
            anyhow::ensure!(replay.height() > from, Finding::BlocksWithheld(from, end));
        }
        Ok(())
    }
}

pub(super) fn blame_basalt(error: basalt_client::Error) -> api::Error {
    advise(error, "Run the audit again once that server is well, or name another with --basalt.")
}

/// Retries a call that is rate limited, since a long history takes more pages than a public node serves in a second.
pub(super) async fn with_retries<T, F: Future<Output = Result<T, api::ClientError>>>(
    call: impl Fn() -> F,
) -> Result<T, api::ClientError> {
    loop {
        match call().await {
            Err(error) if error.code() == Some(api::ErrorCode::RateLimited) => {
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            answer => return answer,
        }
    }
}
