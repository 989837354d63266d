//! An account's saved deposits in the order of the sealed chain, each joined to its sighting.
//!
//! A credit names only the account. Whose payment it was is known for good once a true sighting of it is sealed too, so a deposit is
//! listed in full at the later of the two. What one node has merely seen never counts, or the feed would differ from node to node.

use bitcoin::OutPoint;
use chain::BURIED_DEPTH;
use primitives::{Height, Key, Sats};

use super::deposits::{DepositState, DepositStatus, Reader};
use crate::deposits::feed::{Feed, Kind, Row};
use crate::deposits::shares::Shares;

/// Bounds the work of one page, however many of its rows give no entry. Signing waits while they are read.
const MOST_READS: usize = 2_000;

/// A place in the feed, which is the same at every node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct FeedPlace {
    /// The sealed block.
    pub height: Height,
    /// The place among its credits and then its sightings.
    pub record: u32,
    /// The place among the deposits that share one credit.
    pub share: u32,
}

/// A saved deposit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FeedItem {
    /// The place just after it.
    pub next: FeedPlace,
    /// The output that the depositor made.
    pub outpoint: OutPoint,
    /// Whether the chain says by now which address was paid. If not, the deposit is listed again once it does.
    pub is_attributed: bool,
    /// The customer number of that address.
    pub customer: Option<u32>,
    /// What the depositor paid.
    pub paid: Option<Sats>,
    /// What the account got.
    pub amount: Sats,
    /// The part of that which repaid an advance.
    pub repaid: Sats,
    /// The block that credited it.
    pub credited_in: Height,
    /// The output that brought it to the vault.
    pub vault_output: OutPoint,
}

/// A part of an account's feed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedPart {
    /// Oldest first.
    pub items: Vec<FeedItem>,
    /// Where the next part starts.
    pub next: FeedPlace,
    /// Whether it ends below the sealed block.
    pub has_more: bool,
}

impl Reader<'_> {
    pub(crate) fn feed(&self, feed: &Feed, account: Key, from: FeedPlace, limit: usize) -> FeedPart {
        let (mut items, mut next, mut reads) = (Vec::new(), from, 0);
        let shares = self.tracker.records.shares();
        while let Some(row) = feed.row_from(account, next.height, next.record) {
            let place = |share| FeedPlace { height: row.height, record: row.record, share };
            let deposits = match row.kind {
                Kind::Credit => shares.of(account, row.output).collect(),
                Kind::Sighting => vec![row.output],
            };
            for (share, deposit) in (0..).zip(deposits).filter(|&(share, _)| place(share) >= from) {
                if items.len() >= limit || reads >= MOST_READS {
                    return FeedPart { items, next: place(share), has_more: true };
                }
                reads += 1;
                items.extend(
                    self.of_output(deposit, account)
                        .and_then(|it| item(&shares, &row, &it, place(share + 1))),
                );
            }
            next = FeedPlace { record: row.record + 1, ..place(0) };
        }
        let end = FeedPlace { height: feed.height().next(), ..FeedPlace::default() };
        FeedPart { items, next: from.max(end), has_more: feed.height() < self.chain.sealed().height }
    }

    /// Some of the account's mined deposits that may yet enter its feed, and the output at which the others start.
    pub(crate) fn pending(
        &self,
        account: Key,
        from: Option<OutPoint>,
        limit: usize,
    ) -> (Vec<DepositStatus>, Option<OutPoint>) {
        let may_enter = |it: &DepositStatus| match it.state {
            DepositState::Kept { .. } => false,
            DepositState::Reclaimed { .. } | DepositState::Stolen { .. } | DepositState::Uncredited(_) => {
                self.books.confirmations(it.changed_at) < BURIED_DEPTH
            }
            _ => true,
        };
        let records = &self.tracker.records;
        let mut rows = records.shares().uncredited(account, from);
        let read = rows.by_ref().take(MOST_READS).filter(|&it| records.credited_in(account, it).is_none());
        let read = read.filter_map(|it| self.of_output(it, account));
        (read.filter(may_enter).take(limit).collect(), rows.next())
    }
}

/// What `row` says of a deposit, if anything. A second credit for it only makes up for one that a deep reorg has undone.
fn item(shares: &Shares, row: &Row, status: &DepositStatus, next: FeedPlace) -> Option<FeedItem> {
    let (DepositState::Arrived { output, amount, .. } | DepositState::Kept { output, amount, .. }) =
        status.state
    else {
        return None;
    };
    let credited_in = shares.credited_in(row.account, output)?;
    let is_listed = match row.kind {
        Kind::Credit => row.output == output,
        Kind::Sighting => status.sighted_in == Some(row.height) && credited_in < row.height,
    };
    let has_memo = output == status.outpoint;
    let is_attributed = has_memo || status.sighted_in.is_some_and(|height| height <= row.height);
    is_listed.then_some(FeedItem {
        next,
        outpoint: status.outpoint,
        is_attributed,
        customer: status.announcement.and_then(|it| it.deposit.customer).filter(|_| is_attributed),
        paid: status.paid.filter(|_| is_attributed),
        amount,
        repaid: status.repaid,
        credited_in,
        vault_output: output,
    })
}
