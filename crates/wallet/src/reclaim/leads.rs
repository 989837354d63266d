//! Where an account's payments may lie. Each signer set's address is derived here, and not taken from the node.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;
use api::{Committee, Deposit, DepositState, Status};
use chain::Genesis;
use primitives::{BasaltHeight, Epoch, Key};
use rayon::prelude::*;
use vault::{CUSTOMER_FEE_LIMIT, DepositAddresses, Federation, Member, OWN_NUMBER, SignerSet, Vault};

use super::Search;
use super::addresses::{Addresses, Series};
use super::vaults::Vaults;
use crate::address_book::{AddressBook, Entry};
use crate::deposit::usual_limit;
use crate::files::read_genesis;
use crate::output::explain;
use crate::progress::Progress;
use crate::span::Span;
use crate::walk::check_network;
use crate::{RETRY_AFTER, Wallet, with_retries};

/// A node is not ready for a moment whenever it reads a Basalt block or derives an address.
const TRIES_FOR_A_READY_NODE: usize = 5;

/// Where to look for payments.
pub(super) struct Leads {
    pub(super) addresses: Addresses,
    /// The signer sets to which the owner has confined the search.
    pub(super) epochs: Option<Span>,
    /// The customers that the owner has named.
    pub(super) customers: Option<Span>,
    /// Whether the search leaves out the other customers that the wallet has noted, because they are too many.
    pub(super) skips_noted: bool,
    pub(super) vaults: Vaults,
    /// The payments that the node knows.
    pub(super) known: Vec<Deposit>,
    /// Why it may know no older ones.
    gap: Option<String>,
    /// Whether they come from a node that is up to date, and so knows every signer set and how far Basalt is.
    pub(super) is_current: bool,
    /// The node's, if there is one.
    pub(super) status: Option<Status>,
    /// No earlier block can hold a payment.
    pub(super) first_block: BasaltHeight,
    pub(super) block_seconds: Option<f64>,
}

impl Leads {
    /// Why the search may miss old payments.
    pub(super) fn blind_spot(&self, args: &Search) -> Option<String> {
        let pruned =
            self.status.as_ref()?.pruned.map(|it| {
                format!("this node prunes, and lists no payment from {} or before", it.basalt_height)
            });
        pruned.or(self.gap.clone()).filter(|_| args.scan.is_none())
    }
}

impl Wallet {
    /// It fails if `basalt` follows another chain, as far as a genesis is at hand to show that.
    pub(super) async fn leads(
        &self,
        account: Key,
        basalt: &basalt_client::Client,
        args: &Search,
    ) -> anyhow::Result<Leads> {
        if args.without_node {
            if let Some(file) = &self.genesis {
                check_network(&read_genesis(file)?, basalt).await?;
            }
            return self.noted_leads(account, args);
        }
        let genesis = match self.trusted_genesis().await? {
            Some(genesis) => genesis,
            None => self.node.genesis().await?,
        };
        check_network(&genesis, basalt).await?;
        self.leads_from_node(account, &genesis, args).await
    }

    async fn becomes_ready(&self) -> bool {
        let node = self.node.even_if_behind();
        for _ in 1..TRIES_FOR_A_READY_NODE {
            if node.vault().await.is_ok() {
                return true;
            }
            tokio::time::sleep(RETRY_AFTER).await;
        }
        node.vault().await.is_ok()
    }

    fn noted_leads(&self, account: Key, args: &Search) -> anyhow::Result<Leads> {
        let noted = AddressBook::new(&self.key_file).read()?;
        ensure!(!noted.is_empty(), "this wallet has noted no deposit address, so it needs a node");
        let (series, skips_noted) = searched(std::iter::empty(), &noted, args);
        Ok(Leads {
            addresses: Addresses::derive(account, series)?,
            epochs: None,
            customers: args.customers,
            skips_noted,
            vaults: Vaults::new(noted.iter().filter_map(Entry::vault)),
            known: Vec::new(),
            gap: None,
            is_current: false,
            status: None,
            first_block: BasaltHeight::default(),
            block_seconds: None,
        })
    }

    async fn leads_from_node(&self, account: Key, genesis: &Genesis, args: &Search) -> anyhow::Result<Leads> {
        // A scan finds the payments itself, so it must work while the devices are down and no node is ready.
        let is_behind = args.scan.is_some() && !self.becomes_ready().await;
        if is_behind {
            eprintln!(
                "warning: this node is not up to date, so it may not know your newest deposit addresses."
            );
        }
        let sets = async || {
            if is_behind { self.node.known_committees().await } else { self.node.working_committees().await }
        };
        let mut sets = with_retries(sets).await?;
        let mut noted =
            if args.scan.is_some() { AddressBook::new(&self.key_file).read()? } else { Vec::new() };
        let vaults = Vaults::new(
            sets.iter().map(|set| set.script.clone()).chain(noted.iter().filter_map(Entry::vault)),
        );
        let (mut known, gap) = match if is_behind {
            Ok(Default::default())
        } else {
            self.deposits_and_gap(account, |_| false).await
        } {
            Err(error) if args.scan.is_some() => {
                eprintln!(
                    "warning: the node does not list your deposits: {}. If you chose a fee limit on another machine, give it with --max-fee.",
                    explain(&error.into()).message
                );
                Default::default()
            }
            listed => listed?,
        };
        known.retain(|it| {
            matches!(it.state, DepositState::Received | DepositState::NotForwarded) || is_undone(it)
        });
        sets.retain(|set| args.scan.is_some() || known.iter().any(|it| it.epoch == Some(set.epoch)));
        if let Some(epochs) = args.epochs {
            sets.retain(|set| epochs.numbers().contains(&set.epoch.0));
            ensure!(!sets.is_empty(), "the node knows no signer set of the epochs {epochs}");
            noted.retain(|it| it.vault().is_some_and(|vault| sets.iter().any(|set| set.script == vault)));
        }
        let sets = derive(genesis, &sets)?;
        let (mut series, skips_noted) = searched(sets.values().copied(), &noted, args);
        series.extend(known.iter().filter_map(|it| {
            Some(Series {
                set: *sets.get(&it.epoch?)?,
                max_fee: it.max_fee?,
                customers: it.customer.map(Span::one),
            })
        }));
        Ok(Leads {
            addresses: Addresses::derive(account, series)?,
            epochs: args.epochs,
            customers: args.customers,
            skips_noted,
            vaults,
            known,
            gap,
            is_current: !is_behind,
            status: Some(with_retries(async || self.node.status().await).await?),
            first_block: genesis.basalt.height,
            block_seconds: Some(genesis.params.basalt_block_seconds as f64 / f64::from(genesis.speed)),
        })
    }
}

/// Whether a deep reorg has taken a saved payment out of the vault. It may lie at its address again.
pub(super) fn is_undone(deposit: &Deposit) -> bool {
    deposit.state == DepositState::Saved && deposit.confirmations == 0 && deposit.epoch.is_some()
}

/// What the deposit addresses of each of `sets` are derived from.
pub(super) fn derive(
    genesis: &Genesis,
    sets: &[Committee],
) -> anyhow::Result<BTreeMap<Epoch, DepositAddresses>> {
    let mut progress = Progress::new();
    if !sets.is_empty() {
        progress.show((), "deriving old addresses, which takes up to a second for each epoch".into());
    }
    let derive = |set: &Committee| {
        let members = set.members.iter().map(|it| Member { key: it.key, weight: it.weight }).collect();
        let (normal, emergency) = (genesis.federation.threshold(), genesis.federation.emergency_threshold());
        let federation = Federation::new(set.devices.clone(), normal, emergency)?;
        let vault = Vault::new(SignerSet::new(set.epoch, federation, members, set.deadline)?);
        ensure!(*vault.script_pubkey() == set.script, "the signers of {} do not give its address", set.epoch);
        Ok((set.epoch, vault.deposit_addresses()))
    };
    sets.par_iter().map(derive).collect()
}

/// The `noted` addresses, and those that a scan tries at their sets and at `sets`. If those are too many and the owner
/// has named some customers, it leaves out the other noted ones, and says so.
fn searched(
    sets: impl Iterator<Item = DepositAddresses>,
    noted: &[Entry],
    args: &Search,
) -> (BTreeSet<Series>, bool) {
    let (mut series, mut others) = (BTreeSet::new(), Vec::new());
    for (entry, set) in noted.iter().filter_map(|it| Some((it, it.addresses()?))) {
        let as_noted = Series { set, max_fee: entry.max_fee, customers: entry.customers };
        if args.customers.is_some() && entry.customers.is_some_and(|noted| noted.last != OWN_NUMBER) {
            series.insert(Series { customers: args.customers, ..as_noted });
            others.push(as_noted);
        } else {
            series.insert(as_noted);
        }
    }
    let chosen = args.max_fee.map(|it| it.0);
    for set in sets.chain(noted.iter().filter_map(Entry::addresses)) {
        for max_fee in api::usual_fee_limits().chain(chosen) {
            series.extend([None, Some(Span::one(OWN_NUMBER))].map(|customers| Series {
                set,
                max_fee,
                customers,
            }));
        }
        // `wallet addresses` rounds a limit down, and the API does not.
        let rounded = args.max_fee.and_then(|it| usual_limit(it).ok());
        let limits = [CUSTOMER_FEE_LIMIT].into_iter().chain(chosen).chain(rounded);
        series.extend(limits.map(|max_fee| Series { set, max_fee, customers: args.customers }));
    }
    let all = BTreeSet::from_iter(series.iter().copied().chain(others));
    if Addresses::has_room_for(&all) { (all, false) } else { (series, true) }
}
