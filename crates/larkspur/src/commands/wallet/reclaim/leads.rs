//! Where an account's payments may lie. Each signer set's address is derived here, and not taken from the node.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;
use api::{Committee, Deposit, DepositState, MAX_PAGE, PageQuery, Status};
use bitcoin::ScriptBuf;
use bitcoin::hashes::Hash;
use chain::Genesis;
use primitives::{BasaltHeight, Key, Sats};
use rayon::prelude::*;
use vault::{DepositAddress, Federation, Member, SignerSet, Vault};

use super::Args;
use super::vaults::Vaults;
use crate::commands::wallet::address_book::{AddressBook, Entry};
use crate::commands::wallet::progress::Progress;
use crate::commands::wallet::{RETRY_AFTER, Wallet, with_retries};
use crate::output::explain;

/// A node is not ready for a moment whenever it reads a Basalt block or derives an address.
const TRIES_FOR_A_READY_NODE: usize = 5;

pub(super) type Addresses = BTreeMap<ScriptBuf, DepositAddress>;

/// Where to look for payments.
#[derive(Default)]
pub(super) struct Leads {
    pub(super) addresses: Addresses,
    pub(super) vaults: Vaults,
    /// The payments that the node knows.
    pub(super) known: Vec<Deposit>,
    /// Whether they come from a node that is up to date, and so knows every signer set and how far Basalt is.
    pub(super) is_current: bool,
    /// The node's, if there is one.
    pub(super) status: Option<Status>,
    /// No earlier block can hold a payment.
    pub(super) first_block: BasaltHeight,
    pub(super) block_seconds: Option<f64>,
}

impl Wallet {
    pub(super) async fn leads(&self, account: Key, args: &Args) -> anyhow::Result<Leads> {
        if args.without_node { self.noted_leads(account) } else { self.leads_from_node(account, args).await }
    }

    async fn becomes_ready(&self) -> bool {
        for _ in 1..TRIES_FOR_A_READY_NODE {
            if self.node.vault().await.is_ok() {
                return true;
            }
            tokio::time::sleep(RETRY_AFTER).await;
        }
        self.node.vault().await.is_ok()
    }

    fn noted_leads(&self, account: Key) -> anyhow::Result<Leads> {
        let noted = AddressBook::new(&self.key_file).read()?;
        ensure!(!noted.is_empty(), "this wallet has noted no deposit address, so it needs a node");
        Ok(Leads {
            addresses: derive_noted(&noted, account, &BTreeSet::new()),
            vaults: Vaults::new(noted.iter().filter_map(Entry::vault)),
            ..Leads::default()
        })
    }

    async fn leads_from_node(&self, account: Key, args: &Args) -> anyhow::Result<Leads> {
        let genesis = self.node.genesis().await?;
        // A scan finds the payments itself, so it must work while the devices are down and no node is ready.
        let is_behind = args.scan.is_some() && !self.becomes_ready().await;
        if is_behind {
            eprintln!(
                "warning: this node is not up to date, so it may not know your newest deposit addresses."
            );
        }
        let sets = async || {
            if is_behind { self.node.known_committees().await } else { self.node.committees().await }
        };
        let mut sets = with_retries(sets).await?;
        let noted = if args.scan.is_some() { AddressBook::new(&self.key_file).read()? } else { Vec::new() };
        let vaults = Vaults::new(
            sets.iter().map(|set| set.script.clone()).chain(noted.iter().filter_map(Entry::vault)),
        );
        let mut known = match if is_behind { Ok(Vec::new()) } else { self.all_deposits(account).await } {
            Err(error) if args.scan.is_some() => {
                eprintln!(
                    "warning: the node does not list your deposits: {}. If you chose a fee limit on another machine, give it with --max-fee.",
                    explain(&error).message
                );
                Vec::new()
            }
            listed => listed?,
        };
        known.retain(|it| matches!(it.state, DepositState::Received | DepositState::NotForwarded));
        sets.retain(|set| args.scan.is_some() || known.iter().any(|it| it.epoch == Some(set.epoch)));
        let unusual = known.iter().filter_map(|it| it.max_fee).chain(args.max_fee.map(|it| it.0));
        let limits = api::usual_fee_limits().chain(unusual).collect();
        let mut addresses = derive(&genesis, &sets, account, &limits)?;
        addresses.extend(derive_noted(&noted, account, &limits));
        Ok(Leads {
            addresses,
            vaults,
            known,
            is_current: !is_behind,
            status: Some(with_retries(async || self.node.status().await).await?),
            first_block: genesis.basalt.height,
            block_seconds: Some(genesis.params.basalt_block_seconds as f64 / f64::from(genesis.speed)),
        })
    }

    /// Each page is tried again by itself, because a node's rate limit may never let them all through at once.
    async fn all_deposits(&self, account: Key) -> anyhow::Result<Vec<Deposit>> {
        let (mut deposits, mut next) = (Vec::new(), Some(PageQuery { from: None, limit: Some(MAX_PAGE) }));
        while let Some(query) = next {
            let page = with_retries(async || self.node.deposits_page(account, query).await).await?;
            deposits.extend(page.items);
            next = page.next.map(PageQuery::starting_at);
        }
        Ok(deposits)
    }
}

/// The account's addresses under each of `sets`, with each of `limits`.
fn derive(
    genesis: &Genesis,
    sets: &[Committee],
    account: Key,
    limits: &BTreeSet<Sats>,
) -> anyhow::Result<Addresses> {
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
        Ok(Vec::from_iter(limits.iter().map(|&limit| vault.deposit_address(account, limit))))
    };
    let addresses = sets.par_iter().map(derive).collect::<anyhow::Result<Vec<_>>>()?;
    Ok(addresses.into_iter().flatten().map(|it| (it.script_pubkey().into(), it)).collect())
}

/// The `noted` addresses, and those of the same sets with each of `limits`.
fn derive_noted(noted: &[Entry], account: Key, limits: &BTreeSet<Sats>) -> Addresses {
    let mut parts = BTreeSet::new();
    for it in noted {
        let root = it.merkle_root.to_byte_array();
        parts.extend(limits.iter().chain([&it.max_fee]).map(|&limit| (it.internal_key, root, limit)));
    }
    let derive = |(key, root, limit)| DepositAddress::new(key, root, account, limit);
    parts.into_iter().filter_map(derive).map(|it| (it.script_pubkey().into(), it)).collect()
}
