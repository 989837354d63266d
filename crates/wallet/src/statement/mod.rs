//! An account's statement for a range of saved blocks, which adds up to the satoshi.

mod deposits;
mod line;
mod print;
pub(super) mod range;

use std::io::{self, BufWriter};

use api::{Entry, MAX_PAGE, PageQuery};
use primitives::{Bech32Key, Height, Key, Millis, Sats};

use self::line::Line;
use self::print::Statement;
use self::range::End;
use super::calls::last_block_by;
use super::pages::Pages;
use super::progress::Progress;
use super::{Wallet, with_retries};
use crate::output::advise;

#[derive(clap::Args)]
pub(super) struct Args {
    /// The first Larkspur height, day in UTC (2027-01-01) or time (2027-01-01T09:00+01:00). The default is genesis.
    #[arg(long, value_name = "WHEN")]
    from: Option<End>,
    /// The last one. All of that block, day, minute or second is included. The default is the newest saved block.
    #[arg(long, value_name = "WHEN")]
    to: Option<End>,
    /// Print CSV, for a spreadsheet.
    #[arg(long, conflicts_with = "json")]
    csv: bool,
}

impl Wallet {
    pub(super) async fn statement(&self, args: &Args) -> anyhow::Result<()> {
        let account = self.own_account().await?.key;
        let (first_height, last_height, is_closed) = self.heights_of(args).await?;
        let (opening_balance, history) = self.history(account, first_height, last_height).await?;
        let closing_balance =
            history.last().map_or(Some(opening_balance), |it| it.balance).unwrap_or_default();

        let deposits = self.deposits_between(account, first_height, last_height).await?;
        let mut entries =
            Vec::from_iter(history.into_iter().flat_map(|entry| deposits.split(Line::new(account, entry))));
        let mut balance = i128::from(opening_balance.0);
        for line in &mut entries {
            balance += line.change();
            line.balance = balance;
        }
        if balance != i128::from(closing_balance.0) {
            let problem = format!(
                "the node's entries add up to {balance} sat, but it gives a balance of {closing_balance}"
            );
            return Err(advise(problem, "Tell its operator, and name another with --node.").into());
        }

        let (account, unattributed) = (Bech32Key(account), deposits.unattributed());
        if unattributed > 0 {
            eprintln!(
                "warning: no sealed block says yet whose {unattributed} of these deposits were, so they lack their customers and fees. Run this again later."
            );
        }
        let statement = Statement {
            account,
            first_height,
            last_height,
            complete: is_closed && unattributed == 0,
            is_closed,
            opening_balance,
            entries,
            closing_balance,
        };
        match (self.output.json, args.csv) {
            (true, _) => self.output.show(&statement, &[]),
            (_, true) => {
                if !is_closed && args.to.is_some() {
                    eprintln!(
                        "warning: the range reaches past the newest saved block, {}, so it may gain entries.",
                        last_height.0
                    );
                }
                Ok(statement.write_csv(io::stdout())?)
            }
            _ => Ok(statement.write_text(BufWriter::new(io::stdout()))?),
        }
    }

    /// The first and the last block of the range, and whether no later block can belong to it.
    async fn heights_of(&self, args: &Args) -> anyhow::Result<(Height, Height, bool)> {
        let sealed = with_retries(async || self.node.status().await).await?.sealed.height;
        let is_backwards = match (args.from, args.to) {
            (Some(End::Height(from)), Some(End::Height(to))) => from > to,
            (Some(End::Time(from, _)), Some(End::Time(_, to))) => from > to,
            _ => false,
        };
        let backwards = || Err(advise("--from is later than --to", "Exchange them.").into());
        if is_backwards {
            return backwards();
        }
        let began = with_retries(async || self.node.genesis().await).await?.start_ms;
        let unsaved = |height: Height| {
            let problem = format!("block {} is not saved yet; the newest that is, is {}", height.0, sealed.0);
            advise(problem, "Give a lower height, or write a date as 2027-01-31.")
        };
        let last_by = async |time| last_block_by(&self.node, time, Height::ZERO, sealed).await;
        let first = match args.from {
            Some(End::Height(height)) if height > sealed.next() => return Err(unsaved(height).into()),
            Some(End::Height(height)) => height,
            Some(End::Time(start, _)) if start > began => last_by(Millis(start.0 - 1)).await?.next(),
            _ => Height::ZERO,
        };
        let (last, is_complete) = match args.to {
            Some(End::Height(height)) if height > sealed => return Err(unsaved(height).into()),
            Some(End::Height(height)) => (height, true),
            Some(End::Time(_, end)) if end < began => {
                let problem = format!("--to is before the network began, at {}", range::in_utc(began));
                return Err(advise(problem, "Give a later one.").into());
            }
            Some(End::Time(_, end)) => last_by(end).await.map(|last| (last, last < sealed))?,
            None => (sealed, false),
        };
        // A range between two blocks is empty, and has the balance of the earlier one.
        if first > last.next() {
            return backwards();
        }
        Ok((first, last, is_complete))
    }

    /// The balance before block `first`, and the entries from there to block `last`, oldest first.
    async fn history(&self, account: Key, first: Height, last: Height) -> anyhow::Result<(Sats, Vec<Entry>)> {
        let (mut entries, mut pages, mut progress) = (Vec::<Entry>::new(), Pages::new(), Progress::new());
        let read = async |from| {
            self.node.account_history_to(account, last, PageQuery { from, limit: Some(MAX_PAGE) }).await
        };
        while entries.last().is_none_or(|it| it.height >= first)
            && let Some(page) = pages.next(&read).await?
        {
            entries.extend(page);
            progress.live(format!("read {} entries", entries.len()));
        }
        let earlier = entries.split_off(entries.partition_point(|it| it.height >= first));
        entries.reverse();
        Ok((earlier.first().and_then(|it| it.balance).unwrap_or_default(), entries))
    }
}
