//! The addresses of an account's customers, and buying a watch for them. They are derived here, so no node has a say in whose they are.

use std::io::{self, BufWriter, Write};

use api::{AddressBatch, AddressBatchQuery, CustomerAddress, WatchPrice, WatchPriceQuery};
use chain::{Action, Watch};
use primitives::{Bech32Key, Epoch, Key, Sats};
use rayon::prelude::*;
use vault::CUSTOMER_FEE_LIMIT;

use super::address_book::{AddressBook, Entry};
use super::deposit::{not_genuine, usual_limit};
use super::fate::Use;
use super::order::{Options, Order};
use super::span::{MAX_ADDRESSES, Span};
use super::{Wallet, names, with_retries};
use crate::amount::Amount;
use crate::outbox_entry::Shown;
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
    options: Options,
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
    /// The key's own account pays, since no spender can sign a watch.
    pub(super) async fn watch(mut self, WatchArgs { of, owner, options }: WatchArgs) -> anyhow::Result<()> {
        let payer = self.key()?.key();
        let (account, max_fee) = (owner.map(|it| it.0).or(self.watched).unwrap_or(payer), of.max_fee()?);
        if self.watched.is_some_and(|it| it != payer) {
            eprintln!("  paying from the key's own account, {}", Bech32Key(payer));
        }
        self.watched = (self.watched.is_some() || owner.is_some()).then_some(payer);
        let customers = Some(of.numbers.numbers().into());
        let epoch = match of.epoch {
            Some(epoch) => Some(Epoch(epoch)),
            None => {
                self.epoch_of_last_run(Watch { epoch: Epoch::ZERO, account, max_fee, customers }, &options)
                    .await?
            }
        };
        let query = WatchPriceQuery { addresses: of.numbers.count(), epoch };
        let WatchPrice { epoch, fee, .. } = with_retries(async || self.node.watch_price(query).await).await?;
        let watch = Watch { epoch: query.epoch.unwrap_or(epoch), account, max_fee, customers };
        eprintln!(
            "  watching the addresses that `larkspur wallet addresses {} --epoch {}` lists",
            of.numbers, watch.epoch.0
        );
        self.send(Order::plain(Action::Watch { watch, fee }, options)).await
    }

    /// The epoch of a watch like this one, if the command repeats a run that named it or did not finish. The vault may have moved since.
    async fn epoch_of_last_run(&self, watch: Watch, options: &Options) -> anyhow::Result<Option<Epoch>> {
        let records = self.records().await?;
        let runs = match &options.reference {
            Some(reference) => match self.use_of(&records, reference).await? {
                Use::Made(it) | Use::Open(it) => vec![it],
                Use::Unused | Use::Cancelled(_) => Vec::new(),
            },
            None => {
                let unfinished = records.entries().filter(|it| it.shown == Some(Shown::Nothing));
                let unfinished = Vec::from_iter(unfinished.map(|it| &it.request));
                // One that is saved was bought, whether or not its command lived to say so.
                let fates = self.fates(&records, &unfinished).await?;
                let runs = unfinished.into_iter().zip(fates).filter(|(_, fate)| !fate.is_saved());
                runs.map(|(it, _)| it.clone()).collect()
            }
        };
        let epoch = |action: Action| match action {
            Action::Watch { watch: old, .. } if old == (Watch { epoch: old.epoch, ..watch }) => {
                Some(old.epoch)
            }
            _ => None,
        };
        Ok(runs.into_iter().filter_map(|it| epoch(it.action)).max())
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
