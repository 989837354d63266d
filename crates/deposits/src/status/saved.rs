//! The saved deposits that a stream has yet to report. It keeps a place in the log of credits, so it misses none and repeats none,
//! whatever their heights on Basalt and whenever this node has learnt of them.

use primitives::{BasaltHeight, Height, Key};

use super::deposits::{DepositStatus, Reader};
use crate::credits::Saved;

/// How far a stream has read an account's credits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogPlace {
    /// The block of the next credit.
    pub height: Height,
    /// Its place among that block's.
    record: u32,
    /// The last block that was sealed when the stream began.
    opened_at: Height,
    /// Up to that block, its reader wants no credit that was earned below this height.
    since: BasaltHeight,
}

/// Some saved deposits, oldest first.
pub struct SavedPart {
    pub deposits: Vec<DepositStatus>,
    pub next: LogPlace,
    pub has_more: bool,
}

impl Reader<'_> {
    /// The place of a stream that began when the block `opened_at` was sealed, and wants what has changed at the height `since` or later.
    pub fn log_place(&self, opened_at: Height, since: BasaltHeight) -> LogPlace {
        // No block credits what was earned above its own Basalt height, and those heights never fall.
        let (mut low, mut high) = (self.chain.pruned_height().unwrap_or_default().next(), opened_at.next());
        while low < high {
            let middle = low.plus(high.since(low) / 2);
            if self.chain.basalt_height_by(middle) < since {
                low = middle.next();
            } else {
                high = middle;
            }
        }
        LogPlace { height: low, record: 0, opened_at, since }
    }

    /// The deposits that up to `limit` of the account's credits have saved, from this place on.
    pub fn saved_since(&self, account: Key, from: LogPlace, limit: usize) -> SavedPart {
        let mut credits =
            self.log.credits.of_account(account, from.height, from.record, limit.saturating_add(1));
        let rest = credits.get(limit).map(|it| (it.height, it.record));
        credits.truncate(limit);
        let (height, record) = rest.unwrap_or((self.log.credits.last().next(), 0));
        let is_news =
            |it: &Saved| !it.is_repeat && (it.height > from.opened_at || it.earned_at >= from.since);
        SavedPart {
            deposits: credits.into_iter().filter(is_news).map(|it| self.of_credit(it)).collect(),
            next: LogPlace { height, record, ..from },
            has_more: rest.is_some(),
        }
    }
}
