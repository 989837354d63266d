//! The feed of an account's deposits.

use api::{ErrorCode, FeedCursor, FeedEntry, FeedEntryKind, FeedPage, FeedQuery, UndoneCredit};
use deposits::status::feed::{FeedItem, FeedPlace, Undone};
use primitives::Key;

use super::View;
use crate::error::{HttpError, Result};

impl View<'_> {
    pub(crate) fn feed(&self, account: Key, query: FeedQuery) -> Result<FeedPage> {
        let (deposits, reader) = (self.deposits(), self.deposit_reader()?);
        let FeedCursor { height, record, share } = query.cursor.unwrap_or_default();
        // It would pass over entries that are yet to come.
        if height > self.chain.sealed().height.next() {
            return Err(HttpError::new(
                ErrorCode::Malformed,
                "that cursor lies beyond the sealed blocks of this network",
            ));
        }
        reader.check_feed(account, height)?;
        let limit = query.length();
        let part = reader.feed(account, FeedPlace { height, record, share }, limit);
        // A client that is told of `more` asks again at once.
        if part.is_waiting && part.items.is_empty() {
            let message =
                "this node has yet to read the next sealed blocks, or to find a payment that they name";
            return Err(HttpError::new(ErrorCode::NotReady, message));
        }
        let (pending, pending_next) = reader.pending(account, query.pending_from, limit);
        Ok(FeedPage {
            items: part.items.into_iter().map(entry).collect(),
            cursor: cursor(part.next),
            more: part.has_more,
            pending: pending.iter().map(|it| deposits.describe(it)).collect(),
            pending_next,
        })
    }
}

fn cursor(FeedPlace { height, record, share }: FeedPlace) -> FeedCursor {
    FeedCursor { height, record, share }
}

fn entry(item: FeedItem) -> FeedEntry {
    let FeedItem { next, outpoint, customer, paid, amount, repaid, credited_in, vault_output, .. } = item;
    let kind = match item {
        FeedItem { is_repeated: true, .. } => FeedEntryKind::Repeated,
        FeedItem { is_attributed: true, .. } => FeedEntryKind::Saved,
        // An undone credit has this kind too. A client that knows no `undone` passes over it, whereas a new kind would stop a strict one.
        _ => FeedEntryKind::Unattributed,
    };
    FeedEntry {
        cursor: cursor(next),
        kind,
        txid: outpoint.txid,
        vout: outpoint.vout,
        undone: item.undone.map(|Undone { customer, amount }| UndoneCredit { customer, amount }),
        customer,
        paid,
        fee: paid.map(|paid| paid.saturating_sub(amount)),
        amount,
        repaid,
        height: credited_in,
        vault_output,
    }
}
