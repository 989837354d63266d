//! The feed's entries for released deposits.
//!
//! A credit names only the account. Whose payment it was is known for good once a true claim is sealed too, so
//! a deposit is listed in full at the later of the two. Neither Basalt's best chain nor what one node has seen may count, or the feed would
//! differ from node to node, and from day to day. A node that cannot tell yet ends its page there.

use std::cell::LazyCell;

use bitcoin::OutPoint;
use chain::Credit;
use chain::Lookup::Found;
use primitives::{Height, Key, Sats};

use super::answers::Attribution;
use super::attribution::may_attribute;
use super::claims::Claim;
use super::feed::{Kind, Row};
use crate::credits;
use crate::status::deposits::{DepositState, Reader};
use crate::status::feed::{FeedItem, FeedPart, FeedPlace, MOST_READS};

/// This node cannot tell yet what a row says.
struct Unsure;

fn repeated(row: &Row, outpoint: OutPoint, amount: Sats, repaid: Sats, next: FeedPlace) -> FeedItem {
    FeedItem {
        next,
        outpoint,
        is_attributed: false,
        is_repeated: true,
        undone: None,
        customer: None,
        paid: None,
        amount,
        repaid,
        credited_in: row.height,
        vault_output: row.output,
    }
}

impl Reader<'_> {
    /// The released part of the feed, none of which lies above the block `until`.
    pub(crate) fn released_feed(
        &self,
        account: Key,
        from: FeedPlace,
        until: Height,
        limit: usize,
    ) -> FeedPart {
        let (feed, shares) = (&self.log.released_feed, self.tracker.records.shares());
        let (mut items, mut next, mut reads, mut unsure_at) = (Vec::new(), from, 0, None);
        while let Some(row) = feed.row_from(account, next.height, next.record) {
            let place = |share| FeedPlace { height: row.height, record: row.record, share };
            let repeats_a_named_credit = self.repeats_a_named_credit(&row);
            let deposits = match row.kind {
                Kind::Credit if repeats_a_named_credit => vec![row.output],
                Kind::Credit => shares.of(account, row.output).collect(),
                Kind::Sighting => vec![row.output],
            };
            let credit = LazyCell::new(|| {
                let Found(block) = self.chain.block_at(row.height) else { return None };
                block.body.credits.into_iter().nth(row.record as usize)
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
                    (Kind::Credit, _) if repeats_a_named_credit => credit
                        .as_ref()
                        .map(|it| {
                            Some(repeated(
                                &row,
                                deposit,
                                it.amount,
                                self.chain.repaid_by(it),
                                place(share + 1),
                            ))
                        })
                        .ok_or(Unsure),
                    (Kind::Credit, Some(first)) if first < row.height => credit
                        .as_ref()
                        .map(|it| self.repeat(&row, it, deposit, place(share + 1)))
                        .ok_or(Unsure),
                    (Kind::Sighting, Some(first)) if !self.may_name_customer(&row, first) => Ok(None),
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
        let is_waiting = unsure_at.is_some() || feed.height() < until;
        FeedPart { items, next: unsure_at.unwrap_or(from.max(end)), has_more: is_waiting, is_waiting }
    }

    /// Whether `row` is for a deposit with a memo whose first credit named it, and which a deep reorg has had older rules read again.
    ///
    /// No node looks for the blocks of such a deposit, so its entry must follow from the credit alone. It is listed even if it adds nothing
    /// to the balance, since the feed has said that the first credit was undone.
    fn repeats_a_named_credit(&self, row: &Row) -> bool {
        let first = self.chain.undone_credit(row.output, row.account);
        first.is_some_and(|it| it.credit.payment.is_some() && it.undone_at <= row.height)
    }

    /// Whether the sighting in `row` can add to its deposit's first credit, which is in the block `credited_in`. One that names its payment needs none.
    fn may_name_customer(&self, row: &Row, credited_in: Height) -> bool {
        credited_in < row.height
            && may_attribute(self.chain, credited_in, row.height)
            && credits::first(&*self.tracker.store, row.output, row.account).is_none()
    }

    /// What a second `credit` has brought for a deposit, unless all of that has repaid the advance that the first one left.
    fn repeat(&self, row: &Row, credit: &Credit, outpoint: OutPoint, next: FeedPlace) -> Option<FeedItem> {
        let arrivals = self.tracker.records.arrivals(outpoint, row.account);
        let arrival = arrivals.iter().find(|it| it.output == row.output)?;
        let amount = if outpoint == row.output { credit.amount } else { arrival.credited.ok()? };
        let repaid = self.chain.repaid_by(credit).saturating_sub(arrival.ahead);
        (repaid < amount).then(|| repeated(row, outpoint, amount, repaid, next))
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
            undone: None,
            customer,
            paid,
            amount,
            repaid,
            credited_in,
            vault_output,
        }))
    }
}
