//! The customers' deposits behind a credit. An older set's forward credits an account once for all its payments.

use std::collections::{BTreeMap, BTreeSet};

use api::{FeedCursor, FeedEntry, FeedEntryKind, FeedQuery, MAX_PAGE};
use bitcoin::OutPoint;
use primitives::{Height, Key, Sats};

use super::line::Line;
use crate::{Wallet, pages, with_retries};

/// By the crediting block and either output that a credit can name, and then by the depositor's own output.
#[derive(Default)]
pub(super) struct Deposits {
    entries: BTreeMap<(Height, OutPoint), BTreeMap<OutPoint, FeedEntry>>,
    /// Those of which no sealed block says yet whose they were.
    unattributed: BTreeSet<OutPoint>,
}

impl Wallet {
    pub(super) async fn deposits_between(
        &self,
        account: Key,
        first: Height,
        last: Height,
    ) -> anyhow::Result<Deposits> {
        let (mut deposits, mut cursor) =
            (Deposits::default(), Some(FeedCursor { height: first, ..FeedCursor::default() }));
        while cursor.is_some() {
            let query = FeedQuery { cursor, limit: Some(MAX_PAGE), ..FeedQuery::default() };
            let page = with_retries(async || self.node.deposit_feed(account, query).await).await?;
            if page.more && Some(page.cursor) <= cursor {
                return Err(pages::repeated().into());
            }
            page.items
                .into_iter()
                .filter(|it| it.height <= last && it.undone.is_none())
                .for_each(|entry| deposits.add(entry));
            // A customer can be named any time after the credit.
            cursor = Some(page.cursor)
                .filter(|it| page.more && (it.height <= last || deposits.unattributed() > 0));
        }
        Ok(deposits)
    }
}

impl Deposits {
    /// An entry that names the customer replaces an earlier one that could not.
    fn add(&mut self, entry: FeedEntry) {
        let output = OutPoint::new(entry.txid, entry.vout);
        match entry.kind {
            FeedEntryKind::Unattributed => self.unattributed.insert(output),
            FeedEntryKind::Saved => self.unattributed.remove(&output),
            FeedEntryKind::Repeated => false,
        };
        for named in [entry.vault_output, output] {
            self.entries.entry((entry.height, named)).or_default().insert(output, entry);
        }
    }

    /// How many lines would lack their customer and their fee.
    pub(super) fn unattributed(&self) -> usize {
        self.unattributed.len()
    }

    /// A line for each deposit of a credit, and one for the rest. That is what a deep reorg has had credited again, and has repaid its advance.
    pub(super) fn split(&self, credit: Line) -> Vec<Line> {
        let deposits = credit.output.and_then(|output| self.entries.get(&(credit.height, output)));
        let mut lines = Vec::from_iter(deposits.into_iter().flatten().map(|(&output, it)| Line {
            output: Some(output),
            customer: it.customer,
            amount: it.paid.unwrap_or(it.amount).0.into(),
            fee: it.fee.unwrap_or_default(),
            repaid: it.repaid,
            ..credit.clone()
        }));
        if lines.is_empty() || lines.iter().map(Line::change).sum::<i128>() != credit.change() {
            return vec![credit];
        }
        let rest = credit.repaid.saturating_sub(lines.iter().map(|it| it.repaid).sum());
        if rest > Sats::ZERO {
            lines.push(Line { amount: rest.0.into(), repaid: rest, ..credit });
        }
        lines
    }
}

#[cfg(test)]
mod tests {
    use api::EntryKind;

    use super::*;

    #[test]
    fn a_new_deposit_has_its_own_line_although_it_shares_its_credit_with_one_that_was_mined_again() {
        let (height, vault_output, own) =
            (Height(9), OutPoint::null(), OutPoint { vout: 1, ..OutPoint::null() });
        let mut deposits = Deposits::default();
        deposits.add(FeedEntry {
            cursor: FeedCursor::default(),
            kind: FeedEntryKind::Saved,
            txid: own.txid,
            vout: own.vout,
            undone: None,
            customer: Some(2),
            paid: Some(Sats(310)),
            fee: Some(Sats(10)),
            amount: Sats(300),
            repaid: Sats::ZERO,
            height,
            vault_output,
        });
        let (time, reference, customer, fee, balance, party, id) = Default::default();
        let (kind, amount, repaid, output) = (EntryKind::Deposit, 1_300, Sats(1_000), Some(vault_output));
        let credit = Line {
            time,
            height,
            kind,
            reference,
            customer,
            amount,
            fee,
            repaid,
            balance,
            party,
            output,
            id,
            signer: None,
        };

        let lines =
            deposits.split(credit).into_iter().map(|it| (it.customer, it.output, it.amount, it.change()));

        assert_eq!(Vec::from_iter(lines), [(Some(2), Some(own), 310, 300), (None, output, 1_000, 0)]);
    }
}
