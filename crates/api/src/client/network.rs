//! The calls about the network as a whole: its blocks, its signers and its vault.

use std::time::Duration;

use chain::Genesis;
use primitives::{BlockHash, Epoch, Height};

use super::connection::Client;
use super::error::{ClientError, Result, invalid_response};
use super::pages::next_page;
use crate::{
    BlockRef, BlockSummary, Coin, Committee, CommitteesQuery, Election, Encoded, ErrorCode, Page, PageQuery,
    Signers, Status, StatusQuery, VaultSummary, Waypoint,
};

/// An epoch lasts about a day, so only a node that lies lists more. The bound holds for the pages of that list too.
const MOST_COMMITTEES: usize = 100_000;

impl Client {
    /// Where the node stands. It answers even when it is not ready.
    pub async fn status(&self) -> Result<Status> {
        self.json(self.get("status")).await
    }

    /// The status, as soon as the tip is not `tip`, or after `wait`.
    pub async fn status_after(&self, tip: BlockHash, wait: Duration) -> Result<Status> {
        let query = StatusQuery { after_tip: Some(tip), wait: u64::try_from(wait.as_millis()).ok() };
        self.json(self.get("status").query(&query).timeout(self.timeout.saturating_add(wait))).await
    }

    /// The network's genesis.
    pub async fn genesis(&self) -> Result<Genesis> {
        self.json(self.get("genesis")).await
    }

    /// Hands the node a block, as a peer would.
    pub async fn submit_block(&self, block: &chain::Block) -> Result<BlockRef> {
        self.json(self.post("blocks").json(&Encoded::of(block))).await
    }

    /// The best chain, by height. It starts at 1, since genesis is no block.
    pub async fn blocks(&self, page: PageQuery) -> Result<Page<BlockSummary>> {
        self.json(self.get("blocks").query(&page).query(&self.behind)).await
    }

    /// The block of the best chain at `height`, if the chain is that long.
    pub async fn block(&self, height: Height) -> Result<Option<BlockSummary>> {
        let page = self.blocks(PageQuery { from: Some(height.0), limit: Some(1) }).await?;
        Ok(page.items.into_iter().find(|block| block.height == height))
    }

    /// The best chain's whole blocks, by height.
    pub async fn raw_blocks(&self, page: PageQuery) -> Result<Page<chain::Block>> {
        decoded(self.json(self.get("blocks/raw").query(&page).query(&self.behind)).await?)
    }

    /// The seals that changed the office, then the newest: all that it takes to check the sealed block.
    pub async fn raw_seals(&self, page: PageQuery) -> Result<Page<chain::Seal>> {
        decoded(self.json(self.get("seals/raw").query(&page).query(&self.behind)).await?)
    }

    /// In an emergency, the devices' words from the node's last roll call.
    pub async fn raw_roll_calls(&self) -> Result<Vec<crate::Encoded>> {
        self.json(self.get("roll-calls/raw")).await
    }

    /// Every committee that took office, oldest first.
    pub async fn committees(&self) -> Result<Vec<Committee>> {
        self.list_committees(CommitteesQuery { even_if_behind: None }).await
    }

    /// Those that the node knows, whatever its sync state. The newest may be missing.
    pub async fn known_committees(&self) -> Result<Vec<Committee>> {
        self.list_committees(CommitteesQuery { even_if_behind: Some(true) }).await
    }

    /// Every committee that the devices in reach work with. It is [`committees`](Self::committees), but it also succeeds if an emergency has
    /// left a change of office undecided, which can last for good.
    pub async fn working_committees(&self) -> Result<Vec<Committee>> {
        match self.committees().await {
            Err(error) if self.doubts_only_the_office(&error).await => self.known_committees().await,
            answer => answer,
        }
    }

    /// The same for [`raw_seals`](Self::raw_seals).
    pub async fn working_seals(&self, page: PageQuery) -> Result<Page<chain::Seal>> {
        match self.raw_seals(page).await {
            Err(error) if self.doubts_only_the_office(&error).await => {
                self.even_if_behind().raw_seals(page).await
            }
            answer => answer,
        }
    }

    async fn doubts_only_the_office(&self, error: &ClientError) -> bool {
        error.code() == Some(ErrorCode::NotReady)
            && self.status().await.is_ok_and(|it| it.reason.as_deref() == Some(Status::OFFICE_IN_DOUBT))
    }

    async fn list_committees(&self, query: CommitteesQuery) -> Result<Vec<Committee>> {
        let (mut committees, mut next, mut pages) = (Vec::new(), Some(0), 0..MOST_COMMITTEES);
        while let Some(from) = next {
            if pages.next().is_none() || committees.len() > MOST_COMMITTEES {
                return Err(invalid_response("its list of committees does not end"));
            }
            let call =
                || self.json(self.get("committees").query(&query).query(&PageQuery::starting_at(from)));
            let page: Page<Committee> = next_page(from == 0, call).await?;
            next = page.next.filter(|next| *next > from);
            committees.extend(page.items);
        }
        Ok(committees)
    }

    /// The election under way.
    pub async fn election(&self) -> Result<Election> {
        self.json(self.get("election")).await
    }

    /// Each layer's live weight against its threshold.
    pub async fn signers(&self) -> Result<Signers> {
        self.json(self.get("signers")).await
    }

    /// The devices in office, and every change to them.
    pub async fn federation(&self) -> Result<crate::Federation> {
        self.json(self.get("federation")).await
    }

    /// The books.
    pub async fn vault(&self) -> Result<VaultSummary> {
        self.json(self.get("vault").query(&self.behind)).await
    }

    /// The Basalt blocks to read in a walk of the baton that has got to the height `from`.
    pub async fn waypoints(&self, from: u64) -> Result<Page<Waypoint>> {
        self.json(self.get("vault/waypoints").query(&PageQuery::starting_at(from)).query(&self.behind)).await
    }

    /// The steps of a walk of the baton, from this Basalt height on. None of them has been checked.
    pub async fn walk(&self, from: u64) -> Result<Page<Encoded>> {
        self.json(
            self.get("vault/walk").query(&PageQuery { from: Some(from), limit: None }).query(&self.behind),
        )
        .await
    }

    /// The UTXOs at one epoch's address.
    pub async fn coins(&self, epoch: Epoch, page: PageQuery) -> Result<Page<Coin>> {
        self.json(self.get(&format!("vault/{}/coins", epoch.0)).query(&page)).await
    }
}

fn decoded<T: borsh::BorshDeserialize>(page: Page<Encoded>) -> Result<Page<T>> {
    let items =
        page.items.iter().map(|item| item.decode().map_err(invalid_response)).collect::<Result<_>>()?;
    Ok(Page { items, next: page.next })
}
