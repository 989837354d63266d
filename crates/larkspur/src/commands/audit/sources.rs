//! Reading the two chains for an audit: Basalt from a trusted server, and Larkspur from a node that may lie.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::Context;
use api::{Client, ClientError, ErrorCode, MAX_PAGE, PageQuery};
use audit::{Departure, Finding, Replay, Replayed, Signed, SignerLog, VaultHistory};
use bitcoin::BlockHash;
use books::basalt::BasaltBlock;
use books::rescan::Rescan;
use chain::{BURIED_DEPTH, Block, Genesis, Prechecked, Seal};
use futures::{Stream, StreamExt, stream};
use primitives::{BasaltHeight, BlockId, Height};
use rayon::prelude::*;
use signer::Words;
use store::SharedStore;
use tokio::sync::{mpsc, oneshot};
use wallet::output::advise;

use super::progress::Progress;

/// A block is sealed when it is 12 deep. The chance that so many blocks' time brings fewer than that is under one in a million.
const BLOCKS_TO_WAIT: u64 = 40;
/// On a fast clock, the machines set the pace.
const LEAST_WAIT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// A node that has only just started, or has lost its peers for a moment, is ready well within this.
const UNREADY_PATIENCE: Duration = Duration::from_secs(120);
const BASALT_BLOCKS_AT_ONCE: usize = 8;
const PAGES_FETCHED_AHEAD: usize = 4;
/// They keep the other cores busy for the half second in which a busy day is sealed and its snapshot digested.
const PAGES_CHECKED_AHEAD: usize = 16;
/// An audit that is interrupted reads at most so many of Basalt's blocks again.
const KEEP_EVERY_BLOCKS: u32 = 1_008;

pub(super) struct Sources {
    pub(super) node: Arc<Client>,
    pub(super) basalt: Arc<basalt_client::Client>,
    pub(super) progress: Progress,
}

impl Sources {
    /// Whether Basalt's best chain has the block on which all that is in `store` rests.
    pub(super) async fn bears_out(&self, store: &SharedStore) -> anyhow::Result<bool> {
        let Some((height, hash)) = VaultHistory::foundation(&**store) else { return Ok(true) };
        let found = self.basalt.block_at(height).await.map_err(blame_basalt)?;
        Ok(found.is_some_and(|(block, _)| block.hash == hash))
    }

    /// Whether the node shows another block in place of `block`. One that does not answer is asked again by the audit itself.
    pub(super) async fn contradicts(&self, block: BlockId) -> bool {
        let page = self.node.raw_blocks(PageQuery { from: Some(block.height.0), limit: Some(1) }).await;
        let shown = page.into_iter().flat_map(|page| page.items).map(|it| it.id()).next();
        shown.is_some_and(|it| it.height == block.height && it != block)
    }

    /// The history that `store` has kept, or else that up to the block that genesis names.
    pub(super) async fn open_history(
        &self,
        genesis: &Arc<Genesis>,
        store: &SharedStore,
    ) -> anyhow::Result<VaultHistory> {
        if let Some(history) = VaultHistory::resume(genesis.clone(), store.clone()) {
            return Ok(history);
        }
        let start = genesis.basalt;
        let block = self.basalt.block_at(start.height).await.map_err(blame_basalt)?;
        let (block, _) = block.context("Basalt is shorter than genesis says")?;
        // The books refuse any other block than the one that genesis names.
        let tip = self.basalt.trusted_tip(start.height, block.hash).await.map_err(blame_basalt)?;
        Ok(VaultHistory::open(genesis.clone(), store.clone(), &block, tip)?)
    }

    /// The blocks at heights that the server has shown before, in order. Later ones are fetched while the caller reads.
    fn blocks(
        &self,
        heights: RangeInclusive<u32>,
    ) -> impl Stream<Item = anyhow::Result<Arc<BasaltBlock>>> + Unpin {
        let fetch = |height| {
            let basalt = self.basalt.clone();
            tokio::spawn(async move { basalt.block_at(BasaltHeight(height)).await })
        };
        let fetched = stream::iter(heights).map(fetch).buffered(BASALT_BLOCKS_AT_ONCE);
        fetched.map(|fetched| Ok(fetched?.map_err(blame_basalt)?.ok_or(Finding::BasaltMoved)?.0))
    }

    async fn whole_block(
        &self,
        height: BasaltHeight,
        hash: Option<BlockHash>,
    ) -> anyhow::Result<bitcoin::Block> {
        let block = self.basalt.whole_block(height).await.map_err(blame_basalt)?;
        anyhow::ensure!(Some(block.block_hash()) == hash, Finding::BasaltMoved);
        Ok(block)
    }

    /// Reads up to the server's tip, and keeps what is buried.
    pub(super) async fn read_basalt(
        &self,
        history: &mut VaultHistory,
        store: &SharedStore,
    ) -> anyhow::Result<()> {
        loop {
            let last = self.basalt.block_at(history.height()).await.map_err(blame_basalt)?;
            let (_, tip) = last.ok_or(Finding::BasaltMoved)?;
            if tip <= history.height() {
                return Ok(());
            }
            let mut blocks = self.blocks(history.height().plus(1).0..=tip.0);
            while let Some(block) = blocks.next().await.transpose()? {
                let rescan = self.read_again(history.rescan_for(&block)).await?;
                history.connect_block(
                    &block,
                    &rescan,
                    SystemTime::now().duration_since(UNIX_EPOCH)?.into(),
                )?;
                let (height, depth) = (history.height().0, tip.0 - history.height().0 + 1);
                if depth == BURIED_DEPTH || (depth > BURIED_DEPTH && height.is_multiple_of(KEEP_EVERY_BLOCKS))
                {
                    history.keep();
                }
                audit::relieve(&**store);
                self.progress.show(format!("reading Basalt: block {height} of {}", tip.0));
            }
        }
    }

    pub(super) async fn read_again(&self, mut rescan: Rescan) -> anyhow::Result<Rescan> {
        let mut blocks = self.blocks(rescan.all_wanted());
        while let Some(block) = blocks.next().await.transpose()? {
            rescan.read(&block).map_err(|_| Finding::BasaltMoved)?;
        }
        Ok(rescan)
    }

    pub(super) async fn read_signers(
        &self,
        mut log: SignerLog,
        genesis: &Genesis,
        history: &VaultHistory,
    ) -> anyhow::Result<(Vec<Signed>, Option<Finding>)> {
        for height in (genesis.basalt.height.0..=history.height().0).map(BasaltHeight) {
            self.progress.show(format!("reading witnesses: block {} of {}", height.0, history.height().0));
            log.connect(height, &self.whole_block(height, history.hash_at(height)).await?)?;
        }
        Ok(log.finish())
    }

    /// The first theft from one of the deposit addresses that `replayed` knows. It reads blocks of `history` again.
    pub(super) async fn find_stolen(
        &self,
        replayed: &Replayed,
        history: &VaultHistory,
    ) -> anyhow::Result<Option<Finding>> {
        let progress = |done| self.progress.show(format!("deriving deposit addresses: {done} so far"));
        let mut payments = replayed.deposit_payments(history, progress);
        let mut blocks =
            stream::iter(payments.wanted().map(BasaltHeight)).zip(self.blocks(payments.wanted()));
        while let Some((height, block)) = blocks.next().await {
            self.progress.show(format!("following deposits: block {} of {}", height.0, history.height().0));
            let verdict = match payments.connect_block(&*block?) {
                Ok(departures) if departures.is_empty() => Ok(()),
                Ok(departures) => {
                    Departure::check(&departures, &self.whole_block(height, history.hash_at(height)).await?)
                }
                Err(Finding::BasaltMoved) => anyhow::bail!(Finding::BasaltMoved),
                Err(theft) => Err(theft),
            };
            if let Err(theft) = verdict {
                return Ok(Some(theft));
            }
        }
        Ok(None)
    }

    /// Gives the node time to show a final block that is as new as `history`, or else in an emergency the devices' words, which it returns.
    /// Nothing that it says here is believed, since the replay checks that.
    pub(super) async fn await_seal(
        &self,
        genesis: &Genesis,
        history: &VaultHistory,
    ) -> anyhow::Result<Option<Words>> {
        let patience = genesis.real_time(genesis.params.block_seconds.saturating_mul(BLOCKS_TO_WAIT));
        let patience_in_an_emergency =
            genesis.real_time(genesis.params.block_seconds.saturating_mul(BLOCKS_TO_WAIT / 2)).into();
        let began = Instant::now();
        while began.elapsed() < LEAST_WAIT.max(patience.into()) {
            self.progress.show("waiting for a seal that is as new as Basalt's buried blocks".into());
            let sealed = with_retries(|| self.node.status()).await?.sealed.height;
            let page = PageQuery { from: Some(sealed.max(history.relies_on().height).0), limit: Some(1) };
            let newest = with_retries(|| self.node.raw_blocks(page)).await?.items.pop();
            let header =
                newest.filter(|it| it.header.height > Height::ZERO).map_or(genesis.header(), |it| it.header);
            if history.is_known_to(&header) {
                break;
            }
            // A node of release 0.3.0 lacks the route.
            let roll_calls = self.node.raw_roll_calls().await.unwrap_or_default();
            let words = roll_calls.first().and_then(|it| it.decode().ok());
            // Seals may go on in an emergency, and one is better evidence.
            if began.elapsed() >= patience_in_an_emergency
                && words.as_ref().is_some_and(|it| audit::are_as_new_as(it, history))
            {
                return Ok(words);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(None)
    }

    /// The seatings and the newest seal. A node that has joined and prunes lacks the first seatings, so it is asked only for those
    /// after the ones that are `checked`.
    pub(super) async fn seals(&self, genesis: &Genesis, checked: usize) -> anyhow::Result<Vec<Seal>> {
        match self.seals_from(genesis, 0).await {
            Err(error) if error.downcast_ref().and_then(ClientError::code) == Some(ErrorCode::Pruned) => {
                self.seals_from(genesis, checked as u64).await
            }
            all => all,
        }
    }

    async fn seals_from(&self, genesis: &Genesis, first: u64) -> anyhow::Result<Vec<Seal>> {
        let mut seals = Vec::new();
        loop {
            let query = PageQuery::starting_at(first + seals.len() as u64);
            let page = with_retries(|| self.node.working_seals(query)).await?;
            let is_last = page.next.is_none() || page.items.is_empty();
            seals.extend(page.items);
            // A slot has one block at most, and an election one seating. The newest seal comes on top.
            let now = genesis.slot_at(SystemTime::now().duration_since(UNIX_EPOCH)?.into());
            let elections = genesis.params.epoch_closed_by(Height(now.0)).next();
            anyhow::ensure!(seals.len() as u64 <= elections.next().0.into(), Finding::TooManySeals);
            if is_last {
                return Ok(seals);
            }
        }
    }

    /// One page is fetched while those before it have their signatures checked, and the oldest is replayed.
    pub(super) async fn read_larkspur(
        &self,
        replay: &mut Replay,
        end: Height,
        basalt: &VaultHistory,
        store: &SharedStore,
    ) -> anyhow::Result<()> {
        let ((sender, mut pages), mut checking) = (mpsc::channel(PAGES_FETCHED_AHEAD), VecDeque::new());
        tokio::spawn(fetch_pages(self.node.clone(), replay.height(), end, sender));
        while replay.height() < end {
            let from = replay.height();
            self.progress.show(format!("replaying Larkspur: block {from} of {end}"));
            while checking.len() < PAGES_CHECKED_AHEAD
                && let Some(page) = pages.recv().await
            {
                checking.push_back(page.map(|blocks| begin_checks(replay, blocks)));
            }
            let blocks = checking.pop_front().ok_or(Finding::BlocksWithheld(from, end))??.await?;
            let now = SystemTime::now().duration_since(UNIX_EPOCH)?.into();
            for block in blocks {
                replay.connect_block(block?, basalt, now)?;
                audit::relieve(&**store);
            }
            store.health()?;
            anyhow::ensure!(replay.height() > from, Finding::BlocksWithheld(from, end));
        }
        Ok(())
    }
}

fn begin_checks(replay: &Replay, blocks: Vec<Block>) -> oneshot::Receiver<Vec<Result<Prechecked, Finding>>> {
    let ((sender, receiver), precheck) = (oneshot::channel(), replay.prechecker());
    rayon::spawn(move || {
        let checked = blocks.into_par_iter().map(precheck).collect();
        _ = sender.send(checked);
    });
    receiver
}

/// Sends the blocks above `last` up to `end`, until the node fails or has no more, or nobody listens.
async fn fetch_pages(
    node: Arc<Client>,
    mut last: Height,
    end: Height,
    pages: mpsc::Sender<Result<Vec<Block>, ClientError>>,
) {
    let mut limit = MAX_PAGE;
    while last < end
        && let Ok(place) = pages.reserve().await
    {
        let query = PageQuery { from: Some(last.next().0), limit: Some(limit) };
        let page = match with_retries(|| node.raw_blocks(query)).await {
            Ok(page) => page,
            Err(error) => return place.send(Err(error)),
        };
        // A node's rate limit counts the blocks that are asked for, and a page of busy ones ends after a twentieth of the most.
        let count = page.items.len();
        limit = MAX_PAGE.min(if count < limit { count + 1 } else { count + count.div_ceil(4) });
        let blocks = Vec::from_iter(page.items.into_iter().take_while(|block| block.header.height <= end));
        let Some(newest) = blocks.last() else { return };
        last = newest.header.height;
        place.send(Ok(blocks));
    }
}

pub(super) fn blame_basalt(error: basalt_client::Error) -> api::Error {
    advise(error, "Run the audit again once that server is well, or name another with --basalt.")
}

/// Retries a call that is rate limited, since a long history takes more pages than a public node serves in a second, or that finds
/// the node not ready. It gives up in the end, so that a node cannot hold back a verdict.
pub(super) async fn with_retries<T, F: Future<Output = Result<T, ClientError>>>(
    call: impl Fn() -> F,
) -> Result<T, ClientError> {
    let began = Instant::now();
    loop {
        let answer = call().await;
        match answer.as_ref().err().and_then(ClientError::code) {
            Some(ErrorCode::RateLimited | ErrorCode::NotReady) if began.elapsed() < UNREADY_PATIENCE => {}
            _ => return answer,
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}
