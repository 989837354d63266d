//! The feed's entries for released deposits.
//!
//! A credit names only the account. Whose payment it was is known for good once a true claim is sealed too, so
//! a deposit is listed in full at the later of the two. Neither Basalt's best chain nor what one node has seen may count, or the feed would
//! differ from node to node, and from day to day. A node that cannot tell yet ends its page there.
//!
//! A deposit's last entry says what it counts for. So a rewind gives an entry to each deposit of a credit, every later credit gives one, and
//! a deposit that is named late gets one more if it no longer counts for its first credit.

use std::cell::LazyCell;

use bitcoin::OutPoint;
use chain::Credit;
use chain::Lookup::Found;
use primitives::{Height, Key, Sats};

use super::answers::Attribution;
use super::attribution::may_attribute;
use super::claims::Claim;
use super::feed::{Kind, Row};
use super::rewinds::Rewinds;
use crate::credits;
use crate::status::deposits::{DepositState, Reader};
use crate::status::feed::{FeedItem, FeedPart, FeedPlace, MOST_READS, Undone};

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

fn undone(row: &Row, outpoint: OutPoint, undone: Undone, next: FeedPlace) -> FeedItem {
    FeedItem {
        is_repeated: false,
        undone: Some(undone),
        ..repeated(row, outpoint, Sats::ZERO, Sats::ZERO, next)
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
        if self.log.credits.may_lack_a_rewind(self.chain) {
            return FeedPart { items: Vec::new(), next: from, has_more: true, is_waiting: true };
        }
        let (feed, shares) = (&self.log.released_feed, self.tracker.records.shares());
        let (mut items, mut next, mut reads, mut unsure_at) = (Vec::new(), from, 0, None);
        while let Some(row) = feed.row_from(account, next.height, next.record) {
            let place = |share| FeedPlace { height: row.height, record: row.record, share };
            let repeats_a_named_credit = self.repeats_a_named_credit(&row);
            let deposits = match row.kind {
                Kind::Credit | Kind::Undone(_) if repeats_a_named_credit => vec![row.output],
                Kind::Credit | Kind::Undone(_) => shares.of(account, row.output).collect(),
                Kind::Sighting => vec![row.output; 1 + usize::from(self.chain.has_undone_any_credit())],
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
                    (Kind::Undone(amount), _) => self.undoing(&row, amount, deposit, first, place(share + 1)),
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
                    (Kind::Sighting, Some(first)) if share > 0 => self
                        .item(&row, deposit, first, place(share + 1))
                        .map(|saved| self.correction(&row, saved?)),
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
    /// No node looks for the blocks of such a deposit, so its entry must follow from the credit alone.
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

    /// What the credit for the vault's `output` has for a deposit that a forward has brought there.
    fn share_of(&self, account: Key, deposit: OutPoint, output: OutPoint) -> Option<Sats> {
        self.tracker.records.arrivals(deposit, account).iter().find(|it| it.output == output)?.credited.ok()
    }

    /// The last block up to that of `row` that has made or undone a credit for a forwarded `deposit`, whether it has made it, and for which
    /// output. A block's rewind comes before its credits.
    fn last_change(&self, row: &Row, deposit: OutPoint) -> Option<((Height, bool), OutPoint)> {
        let (rewinds, arrivals) =
            (Rewinds(&*self.tracker.store), self.tracker.records.arrivals(deposit, row.account));
        let change = |output| Some((rewinds.last_change(row.account, output, row.height)?, output));
        arrivals.iter().filter_map(|it| change(it.output)).max()
    }

    /// The entry of a deposit whose credit of `amount` the block of `row` has undone, unless it also credits another forward of it.
    /// Its first credit is in the block `credited_in`.
    fn undoing(
        &self,
        row: &Row,
        amount: Sats,
        deposit: OutPoint,
        credited_in: Option<Height>,
        next: FeedPlace,
    ) -> Result<Option<FeedItem>, Unsure> {
        if deposit == row.output {
            return Ok(Some(undone(row, deposit, Undone { customer: None, amount }, next)));
        }
        if self.last_change(row, deposit).is_some_and(|((_, counts), _)| counts) {
            return Ok(None);
        }
        let (amount, first) =
            self.share_of(row.account, deposit, row.output).zip(credited_in).ok_or(Unsure)?;
        let is_in_time =
            |block| block <= first || (block <= row.height && may_attribute(self.chain, first, block));
        let customer = match self.attribution(deposit, row.account) {
            Attribution::Unsure => return Err(Unsure),
            Attribution::By(Claim { sighting, block }) if is_in_time(block) => sighting.customer,
            Attribution::By(_) | Attribution::Unclaimed => None,
        };
        Ok(Some(undone(row, deposit, Undone { customer, amount }, next)))
    }

    /// What must follow the entry that the late sighting in `row` gives a deposit, since that has the amount of its first credit.
    fn correction(&self, row: &Row, saved: FeedItem) -> Option<FeedItem> {
        let FeedItem { outpoint, customer, next, .. } = saved;
        let ((block, counts), output) = self.last_change(row, outpoint)?;
        let (row, amount) = (&Row { output, ..*row }, self.share_of(row.account, outpoint, output)?);
        if counts {
            // The balance has had it already.
            (amount != saved.amount).then(|| repeated(row, outpoint, amount, amount, next))
        } else {
            // The rewind of this very block has its own entry still to come.
            (block < row.height)
                .then(|| undone(row, outpoint, Undone { customer, amount: saved.amount }, next))
        }
    }

    /// What a second `credit` has brought for a deposit. All of that may have repaid the advance that the first one left.
    fn repeat(&self, row: &Row, credit: &Credit, outpoint: OutPoint, next: FeedPlace) -> Option<FeedItem> {
        let arrivals = self.tracker.records.arrivals(outpoint, row.account);
        let arrival = arrivals.iter().find(|it| it.output == row.output)?;
        let amount = if outpoint == row.output { credit.amount } else { arrival.credited.ok()? };
        let repaid = self.chain.repaid_by(credit).saturating_sub(arrival.ahead);
        Some(repeated(row, outpoint, amount, repaid.min(amount), next))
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
