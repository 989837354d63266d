//! The addresses of an account's customers, and buying a watch for them. They are derived here, so no node has a say in whose they are.

use std::collections::BTreeSet;
use std::io::{self, BufWriter, Write};

use api::{AddressBatch, AddressBatchQuery, CustomerAddress, WatchPrice, WatchPriceQuery};
use books::coins::FORWARDING_SETS;
use chain::{Action, Request, Watch};
use primitives::{Bech32Key, Epoch, Key, Sats};
use rayon::prelude::*;
use vault::CUSTOMER_FEE_LIMIT;

use super::address_book::{AddressBook, Entry};
use super::deposit::{not_genuine, usual_limit};
use super::fate::{Fate, Use, terms_of};
use super::order::{Options, Order};
use super::span::{MAX_ADDRESSES, Span};
use super::{Wallet, names, with_retries};
use crate::amount::Amount;
use crate::output::{advise, roughly};

/// How many addresses are derived before any is printed.
const AT_ONCE: u32 = 4_096;

/// Some customers' addresses at one signer set.
#[derive(clap::Args)]
struct Customers {
    /// Their numbers, such as 1-5000. Number 0 is the account's own.
    #[arg(value_name = "FIRST-LAST")]
    numbers: Span,
    /// The signer set [default: the one that holds the vault].
    #[arg(long, value_name = "N")]
    epoch: Option<u32>,
    /// The fee limit that their addresses state, rounded down to a power of two [default: 32768sat].
    #[arg(long, value_name = "AMOUNT")]
    max_fee: Option<Amount>,
}

impl Customers {
    fn max_fee(&self) -> Result<Sats, api::Error> {
        self.max_fee.map_or(Ok(CUSTOMER_FEE_LIMIT), usual_limit)
    }
}

#[derive(clap::Args)]
pub(super) struct WatchArgs {
    #[command(flatten)]
    of: Customers,
    /// Pay for another account's customers.
    #[arg(long = "for", value_name = "ACCOUNT", value_parser = names::account)]
    owner: Option<Bech32Key>,
    #[command(flatten)]
    pub(super) options: Options,
}

#[derive(clap::Args)]
pub(super) struct AddressesArgs {
    #[command(flatten)]
    of: Customers,
    /// Ask no node, and use the signer set of the last address that is noted beside the key file.
    // It serves a machine with no network; there is no gain to measure. It is off because that set may have stopped forwarding.
    // Use it only with a fresh copy of that file. See journal/customer-numbers.md.
    #[arg(long, conflicts_with = "epoch")]
    pub(super) without_node: bool,
}

impl Wallet {
    pub(super) async fn watch(&self, WatchArgs { of, owner, options }: WatchArgs) -> anyhow::Result<()> {
        let (account, max_fee) = (owner.map_or(self.secret()?.key(), |it| it.0), of.max_fee()?);
        let query = WatchPriceQuery { addresses: of.numbers.count(), epoch: of.epoch.map(Epoch) };
        let WatchPrice { epoch, mut fee, .. } =
            with_retries(async || self.node.watch_price(query).await).await?;
        let mut watch = Watch { epoch, account, max_fee, customers: Some(of.numbers.numbers().into()) };
        if of.epoch.is_none()
            && let Some(earlier) = self.watch_before_the_handover(watch, &options).await?
        {
            (watch, fee) = earlier;
        }
        eprintln!(
            "  watching the addresses that `larkspur wallet addresses {} --epoch {}` lists",
            of.numbers, watch.epoch.0
        );
        self.send(Order::plain(Action::Watch { watch, fee }, options)).await
    }

    /// The watch and the fee of a run that this one repeats, if the vault has moved since, so that `watch` is of a later set.
    async fn watch_before_the_handover(
        &self,
        watch: Watch,
        options: &Options,
    ) -> anyhow::Result<Option<(Watch, Sats)>> {
        let (outbox, key, mut candidates) = (self.outbox().await?, self.secret()?.key(), Vec::new());
        if let Some(reference) = &options.reference {
            if let Use::Made(it) | Use::Open(it) =
                self.use_of(&self.records().await?, reference, options.nonce).await?
            {
                candidates.push(it);
            }
        } else {
            for epoch in (0..watch.epoch.0).rev().map(Epoch) {
                let action = Action::Watch { watch: Watch { epoch, ..watch }, fee: Sats::ZERO };
                let command = outbox.command(terms_of(&action, key, false), options.nonce);
                let Some(it) = command.unfinished()?.or(command.last()?.filter(|_| options.nonce.is_some()))
                else {
                    continue;
                };
                let is_invalid = outbox.is_given_up(it.id())? && self.fate(&it).await? == Fate::Lost;
                if (options.nonce.is_some() || !is_invalid && !outbox.was_closed(it.id(), &self.at_start))
                    && self.fate(&it).await? != Fate::Outbid
                {
                    candidates.push(it);
                }
            }
            if candidates.is_empty() {
                candidates.extend(self.watch_from_elsewhere(watch, options.nonce).await?);
            }
        }
        Ok(candidates.into_iter().find_map(|it| match it.action {
            Action::Watch { watch: old, fee }
                if old.epoch < watch.epoch && watch == (Watch { epoch: watch.epoch, ..old }) =>
            {
                Some((old, fee))
            }
            _ => None,
        }))
    }

    /// The watch of the same range that another machine has bought under `nonce`, for an earlier set that still forwards.
    ///
    /// Without a nonce, nothing tells a rerun from a purchase for the present set. So it then fails if another machine has bought the
    /// range last, and this wallet has not shown that as saved.
    async fn watch_from_elsewhere(
        &self,
        watch: Watch,
        nonce: Option<u64>,
    ) -> anyhow::Result<Option<Request>> {
        let (outbox, key) = (self.outbox().await?, self.secret()?.key());
        let terms =
            |epoch| terms_of(&Action::Watch { watch: Watch { epoch, ..watch }, fee: Sats::ZERO }, key, false);
        let sets = with_retries(async || self.node.committees().await).await?;
        let earlier = BTreeSet::from_iter(sets.iter().map(|it| it.epoch).filter(|it| *it < watch.epoch));
        for epoch in [watch.epoch].into_iter().chain(earlier.into_iter().rev().take(FORWARDING_SETS)) {
            let found = self.newest_like(key, terms(epoch), nonce.unwrap_or(u64::MAX)).await?;
            let Some(found) = found.filter(|it| nonce.is_none() || it.nonce() == nonce) else { continue };
            let id = found.id();
            if nonce.is_some() {
                return Ok(Some(found));
            }
            if epoch == watch.epoch || outbox.find(id)?.is_some() || outbox.was_closed(id, &self.at_start) {
                break;
            }
            let problem = format!(
                "another wallet has bought that watch for {epoch}, as {id}, and the vault has moved since"
            );
            let advice = format!(
                "No new one was bought. See `larkspur wallet status {id}`. To buy it for the present set too, add `--epoch {}`.",
                watch.epoch.0
            );
            return Err(advise(problem, advice).into());
        }
        Ok(None)
    }

    /// Prints one line for each customer: CSV for people, or JSON.
    pub(super) async fn addresses(
        &self,
        AddressesArgs { of, without_node }: AddressesArgs,
    ) -> anyhow::Result<()> {
        if of.numbers.count() > MAX_ADDRESSES {
            let problem = format!("one command derives at most {MAX_ADDRESSES} addresses");
            return Err(advise(problem, "Give a shorter range.").into());
        }
        let (account, max_fee, book) = (self.owner()?, of.max_fee()?, AddressBook::new(&self.key_file));
        let set = if without_node {
            eprintln!(
                "warning: without a node, nothing shows that these addresses are still forwarded, or watched."
            );
            book.read()?
                .pop()
                .ok_or_else(|| advise("this wallet has noted no deposit address", "Use a node."))?
        } else {
            self.checked_set(account, &of).await?
        };
        let addresses = set.addresses().ok_or_else(not_genuine)?;
        book.add(&Entry { max_fee, customers: Some(of.numbers), ..set })?;

        let mut out = BufWriter::new(io::stdout().lock());
        if !self.output.json {
            writeln!(out, "customer,address")?;
        }
        for first in of.numbers.numbers().step_by(AT_ONCE as usize) {
            let numbers = (first..=first.saturating_add(AT_ONCE - 1).min(of.numbers.last)).into_par_iter();
            let derive = |customer| CustomerAddress::derive(&addresses, account, max_fee, customer);
            for it in numbers.map(derive).collect::<Vec<_>>() {
                if self.output.json {
                    writeln!(out, "{}", serde_json::to_string(&it)?)?;
                } else {
                    writeln!(out, "{},{}", it.customer, it.address)?;
                }
            }
        }
        Ok(out.flush()?)
    }

    /// What the node says that the addresses are derived from, once the set's own address has been found to follow from that.
    async fn checked_set(&self, account: Key, of: &Customers) -> anyhow::Result<Entry> {
        let (numbers @ Span { first, last }, max_fee) = (of.numbers, of.max_fee()?);
        let query = AddressBatchQuery {
            first,
            last,
            limit: Some(1),
            epoch: of.epoch.map(Epoch),
            max_fee: Some(max_fee),
        };
        let AddressBatch { epoch, good_for_seconds, watched, internal_key, merkle_root, .. } =
            with_retries(async || self.node.deposit_addresses(account, query).await).await?;
        let set = Entry { internal_key, merkle_root, max_fee, customers: None };
        if set.vault() != Some(self.vault_of(query.epoch.unwrap_or(epoch)).await?) {
            return Err(not_genuine().into());
        }
        let good_for = match good_for_seconds {
            0 => super::deposit::NOT_GOOD_NOW.into(),
            seconds => format!("the next {}", roughly(seconds as f64)),
        };
        eprintln!("These addresses belong to {epoch}, and are good for {good_for}.");
        if !watched {
            eprintln!(
                "warning: the node does not watch them all yet. Unless you have done so, run `larkspur wallet watch {numbers} --epoch {} --max-fee {}sat`.",
                epoch.0, max_fee.0
            );
        }
        Ok(set)
    }
}
