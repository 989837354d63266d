//! Walking the baton along the user's own Basalt server. The node only says which blocks are worth reading, so it can cost time and no more.

use std::path::Path;
use std::{fs, slice};

use anyhow::Context;
use basalt_client::CheckedChain;
use basalt_headers::Proof;
use bitcoin::{BlockHash, Script, Transaction};
use books::step::Step;
use books::walk::Walk;
use chain::Genesis;
use primitives::{BasaltHeight, GenesisHash};
use serde::{Deserialize, Serialize};

use super::pages::Pages;
use super::progress::Progress;
use super::{Wallet, files, with_retries};
use crate::files::read_genesis;
use crate::output::advise;

/// A walk, and the server that it reads.
pub(super) struct Walker<'a> {
    basalt: &'a basalt_client::Client,
    chain: CheckedChain<'a>,
    walk: Walk,
    /// No payout up to this height is still to be passed.
    read: BasaltHeight,
    /// The payouts that it has passed.
    steps: Vec<Step>,
    progress: Progress<()>,
}

/// Where the last walk ended. It is kept beside the key file, so that the next needs neither the same blocks nor the genesis file.
#[derive(Serialize, Deserialize)]
struct Checkpoint {
    genesis: GenesisHash,
    block: BlockHash,
    walk: Walk,
    /// What genesis asks of each later block.
    #[serde(default)]
    proof: Proof,
}

pub(super) async fn waypoints(node: &api::Client, after: BasaltHeight) -> anyhow::Result<Vec<BasaltHeight>> {
    let (mut heights, mut pages) = (Vec::new(), Pages::starting_at(Some(after.0.into())));
    while let Some(page) = pages.next(async |from| node.waypoints(from.unwrap_or_default()).await).await? {
        heights.extend(page.iter().map(|it| it.basalt_height));
    }
    Ok(heights)
}

impl Wallet {
    /// The file that `--genesis` names, once the node has been found to be on its network.
    pub(super) async fn trusted_genesis(&self) -> anyhow::Result<Option<Genesis>> {
        let Some(file) = &self.genesis else { return Ok(None) };
        let genesis = read_genesis(file)?;
        if genesis.hash() != self.first_status().await?.genesis {
            let problem = format!("the node is on another network than {}", file.display());
            return Err(
                advise(problem, "Name another node with --node, or another file with --genesis.").into()
            );
        }
        Ok(Some(genesis))
    }

    /// That file, or else the node's copy of the one with which this wallet has walked before. `None` if there is only the node's word.
    pub(super) async fn known_genesis(&self) -> anyhow::Result<Option<Genesis>> {
        if let Some(genesis) = self.trusted_genesis().await? {
            return Ok(Some(genesis));
        }
        let file = self.key_file.with_added_extension("walk");
        if !files::exists(&file)? {
            return Ok(None);
        }
        let genesis = with_retries(async || self.node.genesis().await).await?;
        if Checkpoint::read(&file, genesis.hash())?.is_none() {
            let problem = format!("the node's genesis is not the one that {} names", file.display());
            return Err(advise(problem, "Name another node with --node, or give --genesis.").into());
        }
        Ok(Some(genesis))
    }

    /// Given `--genesis`, now or earlier, fails unless the user's own Basalt server shows `vault` as the address of a set that forwards deposits.
    /// Without that, only a node on this machine is believed. Any other could answer from a network that a thief has founded.
    pub(super) async fn check_vault(&self, vault: &Script) -> anyhow::Result<()> {
        let walk = self.walk.get_or_try_init(async || self.walk_to_the_tip().await);
        let walk = walk.await?;
        if walk.is_none() && !self.node.is_local() {
            let problem = "the node is on another machine, and nothing shows that its deposit addresses are the vault's";
            let what_to_do = "Give --genesis and --basalt, so that the wallet can check them. If the node is your own, you can also run this on its machine, or through an SSH tunnel.";
            return Err(advise(problem, what_to_do).into());
        }
        if walk.as_ref().is_some_and(|walk| !walk.forwards(vault)) {
            let problem =
                "your Basalt server does not show the node's signer set among those that forward deposits";
            let what_to_do = "Pay nothing to it. If you have named an epoch, its handover may not be mined yet, or its set may have left, so wait or leave out \
                --epoch. Otherwise, unless your server is behind, do not use this node. Name another with --node.";
            return Err(advise(problem, what_to_do).into());
        }
        Ok(())
    }

    /// `None` if there is neither a genesis file nor an earlier walk to start from.
    async fn walk_to_the_tip(&self) -> anyhow::Result<Option<Walk>> {
        let (genesis, file) = (self.trusted_genesis().await?, self.key_file.with_added_extension("walk"));
        if genesis.is_none() && !files::exists(&file)? {
            return Ok(None);
        }
        let cannot_go_on = |why: &str| {
            let advice =
                format!("Give --genesis and --basalt. To trust the node instead, delete {}.", file.display());
            advise(format!("this wallet has checked its addresses so far, but {why}"), advice)
        };
        let basalt = match self.own_basalt().await {
            Err(error) if genesis.is_none() => return Err(cannot_go_on(&error.message).into()),
            basalt => basalt?,
        };
        let network = self.first_status().await?.genesis;
        let unfit = || cannot_go_on("its last walk does not fit this node");
        let from_genesis = async |genesis: &Genesis| {
            anyhow::Ok((
                found(genesis, &basalt).await?.0,
                genesis.basalt.block,
                genesis.extensions.basalt_proof(),
            ))
        };
        let (start, block, proof) = match (Checkpoint::read(&file, network)?, &genesis) {
            (Some(saved), _) if saved.stands(&basalt).await? => (saved.walk, saved.block, saved.proof),
            (_, Some(genesis)) => from_genesis(genesis).await?,
            (Some(saved), None) => {
                // A server that is merely behind would take the walk back to sets that have left.
                if basalt.height().await? < saved.walk.height() {
                    return Err(cannot_go_on("your Basalt server is behind its last walk").into());
                }
                // After a reorg it starts over. The checkpoint's hash vouches for the node's copy of genesis.
                let genesis = with_retries(async || self.node.genesis().await).await?;
                if genesis.hash() != saved.genesis {
                    return Err(unfit().into());
                }
                from_genesis(&genesis).await?
            }
            (None, None) => return Err(unfit().into()),
        };
        let (waypoints, tip) = (waypoints(&self.node, start.height()).await?, basalt.height().await?);
        let mut walker = Walker::new(&basalt, start, block, proof).await?;
        for height in waypoints.into_iter().filter(|&height| height <= tip) {
            walker.go_to(height).await?;
        }
        let block = walker.go_to_the_unspent_baton().await?;
        let checkpoint = Checkpoint { genesis: network, block, walk: walker.finish().0, proof };
        files::replace(&file, &checkpoint).with_context(|| format!("writing {}", file.display()))?;
        Ok(Some(checkpoint.walk))
    }

    pub(super) async fn own_basalt(&self) -> Result<basalt_client::Client, api::Error> {
        let advice = "Try again once that server is well, or name another with --basalt.";
        self.connect_to_basalt().await.map_err(|error| advise(error, advice))
    }
}

/// The walk's start, and the transaction that made the first baton.
pub(super) async fn found(
    genesis: &Genesis,
    basalt: &basalt_client::Client,
) -> anyhow::Result<(Walk, Transaction)> {
    let block = basalt.whole_block(genesis.basalt.height).await.context("reading the vault's first block")?;
    let is_first = block.block_hash() == genesis.basalt.block;
    let start = block.txdata.into_iter().find_map(|tx| Some((Walk::start(genesis, &tx)?, tx)));
    Ok(start.filter(|_| is_first).ok_or_else(on_another_network)?)
}

/// Fails unless the server has the block at which the network began. Another chain's would show every payment as spent.
pub(super) async fn check_network(genesis: &Genesis, basalt: &basalt_client::Client) -> anyhow::Result<()> {
    let (first, tip) = (genesis.basalt.height, basalt.height().await?);
    if tip < first {
        let problem = format!("your Basalt server has not reached {first}, at which the network began");
        return Err(advise(problem, "Let it catch up, or name another with --basalt.").into());
    }
    if basalt.block_hash(first).await? != genesis.basalt.block {
        return Err(on_another_network().into());
    }
    Ok(())
}

fn on_another_network() -> api::Error {
    advise("your Basalt server is on another network than genesis", "Name another with --basalt.")
}

impl<'a> Walker<'a> {
    /// `block` is the one that holds the baton of `walk`.
    pub(super) async fn new(
        basalt: &'a basalt_client::Client,
        walk: Walk,
        block: BlockHash,
        proof: Proof,
    ) -> anyhow::Result<Self> {
        let chain = CheckedChain::new(basalt, walk.height(), block, proof).await?;
        Ok(Self::along(basalt, chain, walk))
    }

    /// `chain` holds the baton of `walk`.
    pub(super) fn along(basalt: &'a basalt_client::Client, chain: CheckedChain<'a>, walk: Walk) -> Self {
        Self { basalt, chain, read: walk.height(), walk, steps: Vec::new(), progress: Progress::new() }
    }

    /// Where it has got to, and by which payouts.
    pub(super) fn finish(self) -> (Walk, Vec<Step>) {
        (self.walk, self.steps)
    }

    /// Passes the payouts at `height`. If it cannot jump there, it reads every block on the way.
    pub(super) async fn go_to(&mut self, height: BasaltHeight) -> anyhow::Result<()> {
        if height > self.read && !self.read_block(height).await? {
            while self.read < height {
                self.read_next().await?;
            }
        }
        Ok(())
    }

    /// Reads block after block, until the payouts that it has passed are `enough` or it has read the one at `last`.
    pub(super) async fn read_until(
        &mut self,
        last: BasaltHeight,
        enough: impl Fn(&[Step]) -> bool,
    ) -> anyhow::Result<()> {
        while self.read < last && !enough(&self.steps) {
            self.read_next().await?;
        }
        Ok(())
    }

    /// Reads on until no handover can have been kept from it, and returns the hash of the baton's block.
    async fn go_to_the_unspent_baton(&mut self) -> anyhow::Result<BlockHash> {
        loop {
            // It is read first. If a reorg comes between the two, the baton is gone or the checkpoint will not fit.
            let block = self.chain.hash_at(self.walk.height()).await?;
            if !self.basalt.unspent(slice::from_ref(&self.walk.baton())).await?.is_empty() {
                return Ok(block);
            }
            let tip = self.basalt.height().await?;
            if self.read >= tip {
                let problem =
                    "the walk of the baton has lost its way, as it does if Basalt reorganizes meanwhile";
                return Err(
                    api::Error { retryable: true, ..advise(problem, "Run the command again.") }.into()
                );
            }
            while self.read < tip {
                self.read_next().await?;
            }
        }
    }

    async fn read_next(&mut self) -> anyhow::Result<()> {
        let height = self.read.plus(1);
        self.read_block(height).await?;
        self.read = height;
        Ok(())
    }

    /// Whether it had a genuine payout.
    async fn read_block(&mut self, height: BasaltHeight) -> anyhow::Result<bool> {
        self.progress.live(format!("walking the baton: {height}"));
        let block = self.chain.block_at(height).await.with_context(|| format!("reading {height}"))?;
        for payout in block.txdata.iter().filter(|tx| Walk::may_pass(tx)) {
            let Some(spent) = payout.input.first().map(|it| it.previous_output) else { continue };
            // Straight after a block that was read, a genuine payout spends the walk's own baton.
            let may_jump =
                spent != self.walk.baton() && self.walk.reaches(height) && height > self.read.plus(1);
            let parent = match may_jump && !spent.is_null() {
                true => self.basalt.mined(spent.txid, self.read.0..=height.0).await?,
                false => None,
            };
            if self.walk.pass(height, payout, parent.as_ref()).is_ok() {
                self.steps.extend(Step::new(height, &block, payout, parent.as_ref()));
                self.read = height;
            }
        }
        Ok(self.walk.height() == height)
    }
}

impl Checkpoint {
    /// The one in `file`, unless it is damaged or is for another network.
    fn read(file: &Path, network: GenesisHash) -> anyhow::Result<Option<Self>> {
        let saved = files::if_there(fs::read(file)).with_context(|| format!("reading {}", file.display()))?;
        Ok(saved.and_then(|it| serde_json::from_slice::<Self>(&it).ok()).filter(|it| it.genesis == network))
    }

    /// Whether the server's chain has its block.
    async fn stands(&self, basalt: &basalt_client::Client) -> anyhow::Result<bool> {
        let height = self.walk.height();
        Ok(height <= basalt.height().await? && self.block == basalt.block_hash(height).await?)
    }
}
