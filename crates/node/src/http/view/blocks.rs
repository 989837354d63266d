//! Pages of blocks and seals.

use api::{BlockSummary, Credited, Page, PageQuery, Recorded, Replacement, RequestKind};
use chain::{Action, Block, Credit, Genesis, Height, Request, Seal, SealNumber};

use super::View;

/// A page ends early once its blocks hold this many requests, credits and orphans.
const MAX_PAGE_ENTRIES: usize = 2_000;

impl View<'_> {
    pub(in crate::http) fn sealed(&self) -> Height {
        self.chain.sealed().height
    }

    pub(in crate::http) fn blocks(&self, page: PageQuery) -> Page<Block> {
        let (start, mut blocks, mut entries) = (page.start().max(1), Vec::new(), 0);
        for block in self.chain.blocks_from(Height(start)).take(page.length()) {
            entries += block.body.requests.len() + block.body.credits.len() + block.body.orphans.len();
            blocks.push(block);
            if entries >= MAX_PAGE_ENTRIES {
                break;
            }
        }
        Page::new(blocks, start, self.chain.tip().height.next().0)
    }

    /// The seals between these are not needed to check the newest, and a node may never have had them.
    pub(in crate::http) fn seals(&self, page: PageQuery) -> Page<Seal> {
        let mut numbers: Vec<_> = self.chain.offices().iter().map(|office| office.seal).collect();
        numbers.push(self.chain.last_seal_number());
        numbers.dedup();
        let Page { items, next } = Page::cut(numbers.into_iter().filter(|&it| it > SealNumber::ZERO), page);
        Page { items: items.into_iter().filter_map(|number| self.chain.seal(number)).collect(), next }
    }
}

/// Hashes every request, so it is kept off the replica's thread.
pub(in crate::http) fn summarize(block: &Block, genesis: &Genesis, sealed: Height) -> BlockSummary {
    let recorded = |request: &Request| Recorded {
        id: request.id(),
        kind: match request.action {
            Action::Transfer { .. } => RequestKind::Transfer,
            Action::Withdraw { .. } => RequestKind::Withdraw,
            Action::Advertise { .. } => RequestKind::Advertise,
            Action::Cancel => RequestKind::Cancel,
            Action::Vote { .. } => RequestKind::Vote,
        },
        account: request.account,
        transfer: match request.action {
            Action::Transfer { to, amount } => Some(api::Transfer { to, amount }),
            _ => None,
        },
        replaces: match request.action {
            Action::Advertise { replaces } => {
                replaces.map(|old| Replacement { old: old.key, new: request.account })
            }
            _ => None,
        },
        keep: if let Action::Vote { keep, .. } = request.action { Some(keep) } else { None },
    };
    let credited = |&Credit { deposit, account, amount, .. }| Credited { deposit, account, amount };
    let header = &block.header;
    BlockSummary {
        height: header.height,
        hash: block.hash(),
        parent: header.parent,
        slot: header.slot,
        time_ms: genesis.start_of(header.slot),
        rig: header.rig.0,
        producer: header.producer,
        orphans: block.body.orphans.iter().map(|orphan| orphan.header.producer).collect(),
        basalt_height: header.basalt_height,
        withdrawals: header.withdrawals.0,
        price: header.price,
        paid: header.paid.0,
        fees: header.fees,
        credited: block.body.credits.iter().map(credited).collect(),
        requests: block.body.requests.iter().map(recorded).collect(),
        sealed: header.height <= sealed,
    }
}
