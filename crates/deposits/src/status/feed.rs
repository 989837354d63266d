//! An account's saved deposits in the order of the sealed chain, each joined to its sighting.
//!
//! A credit names only the account. Whose payment it was is known for good once a true claim is sealed too, so
//! a deposit is listed in full at the later of the two. Neither Basalt's best chain nor what one node has seen may count, or the feed would
//! differ from node to node, and from day to day. A node that cannot tell yet ends its page there.

use std::cell::LazyCell;

use bitcoin::OutPoint;
use chain::{BURIED_DEPTH, Credit};
use primitives::{Height, Key, Sats};

use super::deposits::{Attribution, DepositState, DepositStatus, Reader};
use crate::claims::Claim;
use crate::feed::{Kind, Row};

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
    /// Whether an earlier credit for it was undone, and this one has added to the balance once more. It then names no customer.
    pub is_repeated: bool,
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
    /// Whether it ends where this node cannot go on just now.
    pub is_waiting: bool,
}

/// This node cannot tell yet what a row says.
struct Unsure;

impl Reader<'_> {
    pub fn feed(&self, account: Key, from: FeedPlace, limit: usize) -> FeedPart {
        let (feed, shares) = (&self.log.feed, self.tracker.records.shares());
        let (mut items, mut next, mut reads, mut unsure_at) = (Vec::new(), from, 0, None);
        while let Some(row) = feed.row_from(account, next.height, next.record) {
            let place = |share| FeedPlace { height: row.height, record: row.record, share };
            let deposits = match row.kind {
                Kind::Credit => shares.of(account, row.output).collect(),
                Kind::Sighting => vec![row.output],
            };
            let credit = LazyCell::new(|| {
                self.chain.block_at(row.height)?.body.credits.into_iter().nth(row.record as usize)
            });
            for (share, deposit) in (0..).zip(deposits).filter(|&(share, _)| place(share) >= from) {
                if items.len() >= limit || reads >= MOST_READS {
                    let next = unsure_at.unwrap_or(place(share));
                    return FeedPart { items, next, has_more: true, is_waiting: unsure_at.is_some() };
                }
                reads += 1;
                // It reads on beyond the end of the page, so that the later payments are traced together with the first.
                let first = self.tracker.records.credited_in(account, deposit);
                let item = match (row.kind, first) {
                    (Kind::Credit, Some(first)) if first < row.height => {
                        Ok(credit.as_ref().and_then(|it| self.repeat(&row, it, deposit, place(share + 1))))
                    }
                    (Kind::Sighting, Some(first)) if first >= row.height => Ok(None),
                    (_, Some(first)) => self.item(&row, deposit, first, place(share + 1)),
                    (_, None) => Ok(None),
                };
                match item {
                    Ok(item) => items.extend(item.filter(|_| unsure_at.is_none())),
                    Err(Unsure) => unsure_at = unsure_at.or(Some(place(share))),
                }
            }
            next = FeedPlace { record: row.record + 1, ..place(0) };
        }
        let end = FeedPlace { height: feed.height().next(), ..FeedPlace::default() };
        let is_waiting = unsure_at.is_some() || feed.height() < self.chain.sealed().height;
        FeedPart { items, next: unsure_at.unwrap_or(from.max(end)), has_more: is_waiting, is_waiting }
    }

    /// What a second `credit` has brought for a deposit, unless all of that has repaid the advance that the first one left.
    fn repeat(&self, row: &Row, credit: &Credit, outpoint: OutPoint, next: FeedPlace) -> Option<FeedItem> {
        let arrivals = self.tracker.records.arrivals(outpoint, row.account);
        let arrival = arrivals.iter().find(|it| it.output == row.output)?;
        let amount = if outpoint == row.output { credit.amount } else { arrival.credited.ok()? };
        let repaid = self.chain.repaid_by(credit).saturating_sub(arrival.ahead);
        (repaid < amount).then_some(FeedItem {
            next,
            outpoint,
            is_attributed: false,
            is_repeated: true,
            customer: None,
            paid: None,
            amount,
            repaid,
            credited_in: row.height,
            vault_output: row.output,
        })
    }

    /// What `row` says of a deposit, if anything. It is the deposit's first credit, which is in the block `credited_in`, or a later sighting.
    fn item(
        &self,
        row: &Row,
        outpoint: OutPoint,
        credited_in: Height,
        next: FeedPlace,
    ) -> Result<Option<FeedItem>, Unsure> {
        let (records, is_credit) = (&self.tracker.records, matches!(row.kind, Kind::Credit));
        // Basalt may have undone the credit, and the rewind be still unsealed.
        let status = self.of_output(outpoint, row.account).ok_or(Unsure)?;
        let (DepositState::Arrived { output, amount, .. } | DepositState::Kept { output, amount, .. }) =
            status.state
        else {
            return Err(Unsure);
        };
        if records.shares().credited_in(row.account, output) != Some(credited_in) {
            return Err(Unsure);
        }
        let (is_attributed, customer, paid) = if output == outpoint {
            if !is_credit {
                return Ok(None);
            }
            if status.is_unsure {
                return Err(Unsure);
            }
            (true, None, status.paid)
        } else {
            match self.attribution(outpoint, row.account) {
                Attribution::Unsure => return Err(Unsure),
                Attribution::By(Claim { sighting, block })
                    if block == row.height || (is_credit && block < row.height) =>
                {
                    (true, sighting.customer, Some(sighting.amount))
                }
                _ if is_credit => (false, None, None),
                _ => return Ok(None),
            }
        };
        let (repaid, vault_output) = (status.repaid, output);
        Ok(Some(FeedItem {
            next,
            outpoint,
            is_attributed,
            is_repeated: false,
            customer,
            paid,
            amount,
            repaid,
            credited_in,
            vault_output,
        }))
    }

    /// Some of the account's mined deposits that may yet enter its feed, and the output at which the others start.
    pub fn pending(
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
