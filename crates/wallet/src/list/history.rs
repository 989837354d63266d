//! Every reference that the account has used, whichever machine or release signed it.
//!
//! A node finds a reference only by its exact spelling, and need not keep an index, so this reads the blocks. What the sealed ones
//! hold is kept beside the key file, so that the next list need not read them again. Those files can be deleted at any time.

use std::fs;
use std::ops::Range;

use anyhow::ensure;
use api::{AccountRequest, EntryKind, MAX_PAGE, PageQuery, RequestsQuery};
use chain::{Action, Reference, Request};
use primitives::{Digest, Key, Sats};
use serde::{Deserialize, Serialize};

use crate::fate::Records;
use crate::pages::Pages;
use crate::progress::Progress;
use crate::spend::Payee;
use crate::{Wallet, files, with_retries};

/// How many blocks one file covers.
const SPAN: u64 = 250;

/// One use of a reference.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Used {
    pub(super) reference: String,
    /// Whom it pays, and what. A cancellation does not say.
    pub(super) payment: Option<(String, Sats)>,
}

/// Where a use was found.
#[derive(Clone, Copy)]
pub(super) enum Place {
    Block,
    Mempool,
    /// The node may have lost it, or a cancellation may have taken its nonce.
    Outbox,
    Line(u64),
}

impl Used {
    pub(super) fn by(reference: &Reference, action: &Action) -> Option<Self> {
        let payment = match action {
            Action::Withdraw { .. } | Action::Transfer { .. } => {
                Some((Payee::of(action).name()?, action.amount()))
            }
            Action::Cancel => None,
            _ => return None,
        };
        (!reference.is_empty()).then(|| Self { reference: reference.to_string(), payment })
    }

    fn of(request: &Request) -> Option<Self> {
        Self::by(&request.reference, &request.action)
    }

    fn listed(request: AccountRequest) -> Option<Self> {
        let payment = match request.kind {
            EntryKind::Cancel => None,
            _ => Some((request.to?, request.amount)),
        };
        Some(Self { reference: request.reference?, payment })
    }
}

impl Wallet {
    /// Shows `visit` each use, perhaps twice. It reads what waits before what is saved, so it misses none that is saved meanwhile.
    pub(super) async fn each_use(
        &self,
        records: &Records,
        mut visit: impl FnMut(&Used, Place),
    ) -> anyhow::Result<()> {
        let (account, outbox) = (records.account.key, self.outbox().await?);
        let read = async |from| {
            let (unsaved, page) =
                (RequestsQuery { unsaved: Some(true) }, PageQuery { from, limit: Some(MAX_PAGE) });
            self.node.account_requests(account, unsaved, page).await
        };
        let mut pages = Pages::of_requests();
        while let Some(requests) = pages.next(&read).await? {
            for request in requests {
                let place = if request.status.height.is_some() { Place::Block } else { Place::Mempool };
                Used::listed(request).inspect(|it| visit(it, place));
            }
        }

        let end = with_retries(async || self.node.status().await).await?.sealed.height.next().0;
        let (directory, mut progress) = (self.key_file.with_added_extension("references"), Progress::new());
        for first in (1..end).step_by(SPAN as usize) {
            progress.live(format!("looked for rewritten references in {} of {} blocks", first - 1, end - 1));
            let heights = first..end.min(first + SPAN);
            let name = Digest::of("used-references", &(outbox.network, account, heights.start, heights.end));
            let file = directory.join(format!("{name:.32}.json"));
            let kept = fs::read(&file).ok().and_then(|it| serde_json::from_slice(&it).ok());
            let uses = match kept {
                Some(uses) => uses,
                None => {
                    let uses = self.uses_in(account, heights.clone()).await?;
                    if heights.end == first + SPAN {
                        // Without the file, the next list only takes longer.
                        fs::create_dir_all(&directory).and_then(|()| files::replace(&file, &uses)).ok();
                    }
                    uses
                }
            };
            uses.iter().for_each(|it| visit(it, Place::Block));
        }

        let numbered = outbox.numbered(account)?;
        records.open().chain(&numbered).filter_map(Used::of).for_each(|it| visit(&it, Place::Outbox));
        Ok(())
    }

    /// It fails unless the node shows every one of these blocks.
    async fn uses_in(&self, account: Key, mut heights: Range<u64>) -> anyhow::Result<Vec<Used>> {
        let mut uses = Vec::new();
        while !heights.is_empty() {
            let limit = MAX_PAGE.min((heights.end - heights.start) as usize);
            let page = PageQuery { from: Some(heights.start), limit: Some(limit) };
            let blocks = with_retries(async || self.node.raw_blocks(page).await).await?.items;
            ensure!(!blocks.is_empty(), "the node does not show block {}, which is saved", heights.start);
            for block in blocks {
                ensure!(heights.next() == Some(block.header.height.0), "the node shows blocks out of order");
                uses.extend(
                    block.body.requests.iter().filter(|it| it.account == account).filter_map(Used::of),
                );
            }
        }
        Ok(uses)
    }
}
