//! The people who pay their own deposit addresses. One whose payment is mined and not forwarded announces it to another node.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use api::{AnnounceDeposit, Committee, DepositAddressQuery};
use bitcoin::{OutPoint, ScriptBuf};
use futures::StreamExt;
use oracle::AddressDeposit;
use primitives::{BasaltHeight, Bech32Key, Epoch, FeeRate, Key, Sats, VBytes};
use serde_json::json;
use vault::{RECLAIM_AFTER_BLOCKS, Vault};

use super::basalt_scan::{Scan, Scanner};
use crate::observe::history::Entry;
use crate::observe::network::{CALL_TIMEOUT, Endpoint, Network};
use crate::scenario::LONE_FORWARD;

const POLL: Duration = Duration::from_millis(200);
/// How many nodes a client tries for one call.
const ATTEMPTS: u32 = 5;
const CALLS_AT_ONCE: usize = 16;
/// A forward is usually mined in the block after its deposits. A client that has waited this many announces its payment.
const ANNOUNCE_EVERY_BLOCKS: u32 = 3;
/// A payment that is older is forwarded only if it could pay for a forward of its own.
const AGED_AFTER_BLOCKS: u32 = RECLAIM_AFTER_BLOCKS as u32 - 144;
/// No deposit adds less to a forward: an input by the key path, and its entry in the memo.
const LEAST_SHARE: VBytes = VBytes(97);

pub(crate) struct AddressDeposits {
    network: Arc<Network>,
    max_fee: Sats,
    payments: Mutex<Vec<Payment>>,
    /// The most of them that were ever seen to be forwarded.
    forwarded: AtomicUsize,
    scanner: Arc<Scanner>,
    /// The sets whose addresses a client had to derive for itself.
    vaults: tokio::sync::Mutex<BTreeMap<Epoch, Vault>>,
}

#[derive(Clone)]
struct Payment {
    outpoint: OutPoint,
    sats: Sats,
    asked: AddressDeposit,
    /// The address of its set.
    set: ScriptBuf,
    announced: Option<BasaltHeight>,
}

/// The payments that are not forwarded yet, and whose sets still forward.
#[derive(Clone, Copy, Default)]
pub(crate) struct Waiting {
    /// Those that can pay for a forward of their own.
    pub(crate) due: usize,
    /// Those that can pay only in company, or by a cheap spend path.
    pub(crate) small: usize,
    /// The block of the newest forward.
    pub(crate) last_forward: Option<BasaltHeight>,
}

impl AddressDeposits {
    pub(super) fn new(network: Arc<Network>, scanner: Arc<Scanner>, max_fee: Sats) -> Self {
        let (payments, forwarded, vaults) = Default::default();
        Self { network, max_fee, payments, forwarded, scanner, vaults }
    }

    /// The set whose deposit addresses were given out `lag` sets before the last of `sets`. That is an earlier one if the baton skipped it.
    pub(super) async fn shown<'a>(&self, sets: &'a [Committee], lag: usize) -> Option<&'a Committee> {
        if lag == 0 {
            return sets.last();
        }
        let scan = self.scanner.read_if_possible().await;
        sets.iter().rev().skip(lag).find(|set| scan.holders.contains(&set.script)).or(sets.first())
    }

    /// Asks a node for the address. If none gives it out, as when the set no longer forwards, the client pays one that it has saved.
    pub(super) async fn address(&self, set: &Committee, account: Key) -> (ScriptBuf, AddressDeposit) {
        let asked = AddressDeposit { epoch: set.epoch, account, max_fee: self.max_fee, customer: None };
        let script = match self.call(|endpoint| ask_for_address(endpoint, asked)).await {
            Some((_, script)) => Some(script),
            None => self
                .derive(set)
                .await
                .map(|it| it.deposit_address(account, self.max_fee).script_pubkey().into()),
        };
        (script.unwrap_or_default(), asked)
    }

    pub(super) fn paid(&self, set: &Committee, asked: AddressDeposit, outpoint: OutPoint, sats: Sats) {
        self.payments().push(Payment { outpoint, sats, asked, set: set.script.clone(), announced: None });
    }

    pub(super) fn forwarded(&self) -> usize {
        self.forwarded.load(Ordering::Relaxed)
    }

    /// As of Basalt's tip. A payment that Basalt has dropped waits for nothing, since another takes its place.
    pub(crate) async fn waiting(&self) -> anyhow::Result<Waiting> {
        let payments = self.payments().clone();
        if payments.is_empty() {
            return Ok(Waiting::default());
        }
        let (least, most) = self.charges().await?;
        let (scan, mempool) = self.scanner.with_mempool().await?;
        let last_forward = payments.iter().filter_map(|it| scan.spent.get(&it.outpoint)).max().copied();
        let exists = |txid| mempool.contains(&txid) || scan.mined.contains_key(&txid);
        let waiting =
            payments.iter().filter(|it| exists(it.outpoint.txid) && it.may_be_forwarded(&scan, least, most));
        let due = waiting.clone().filter(|it| it.sats > most).count();
        Ok(Waiting { due, small: waiting.count() - due, last_forward })
    }

    /// Announces the overdue payments, for as long as the run lasts.
    pub(super) async fn look_after(&self) {
        loop {
            tokio::time::sleep(POLL).await;
            if self.payments().is_empty() {
                continue;
            }
            let overdue = tokio::time::timeout(CALL_TIMEOUT, self.take_overdue()).await;
            let announce = |Payment { outpoint, asked, .. }| async move {
                if let Some((endpoint, ())) = self.call(|endpoint| announce(endpoint, asked, outpoint)).await
                {
                    self.network.history.record(Entry::Announced { node: endpoint.node, output: outpoint });
                }
            };
            let overdue = overdue.ok().and_then(Result::ok).unwrap_or_default();
            futures::stream::iter(overdue).for_each_concurrent(CALLS_AT_ONCE, announce).await;
        }
    }

    async fn take_overdue(&self) -> anyhow::Result<Vec<Payment>> {
        let (least, most) = self.charges().await?;
        let scan = self.scanner.read().await?;
        let mut payments = self.payments();
        let forwarded = payments.iter().filter(|it| scan.spent.contains_key(&it.outpoint)).count();
        self.forwarded.fetch_max(forwarded, Ordering::Relaxed);
        let overdue = payments.iter_mut().filter_map(|payment| {
            let since =
                payment.announced.unwrap_or_default().max(scan.spendable_from(payment.outpoint.txid)?);
            (scan.height >= since.plus(ANNOUNCE_EVERY_BLOCKS) && payment.may_be_forwarded(&scan, least, most))
                .then(|| {
                    payment.announced = Some(scan.height);
                    payment.clone()
                })
        });
        Ok(overdue.collect())
    }

    /// The least and the most that a deposit can be charged at the market fee rate.
    async fn charges(&self) -> anyhow::Result<(Sats, Sats)> {
        let estimate: serde_json::Value = self.network.basalt.rpc("estimatesmartfee", json!([1])).await?;
        let rate = bitcoin::Amount::from_btc(estimate["feerate"].as_f64().unwrap_or_default())?;
        let (rate, params) = (FeeRate::from_sat_per_kvb(rate.to_sat()), &self.network.genesis.params);
        Ok((
            rate.fee_for(LEAST_SHARE) + params.account_fee,
            rate.scaled(3, 2).fee_for(LONE_FORWARD) + params.opening_deposit_fee + params.account_fee,
        ))
    }

    /// The first answer of a few nodes, unless one refuses for good.
    async fn call<T, F: Future<Output = Result<T, api::ClientError>>>(
        &self,
        call: impl Fn(Endpoint) -> F,
    ) -> Option<(Endpoint, T)> {
        for _ in 0..ATTEMPTS {
            let endpoint = self.network.any_node()?;
            match call(endpoint.clone()).await {
                Ok(answer) => return Some((endpoint, answer)),
                Err(api::ClientError::Api(error)) if !error.is_transient() => return None,
                Err(_) => self.network.view().avoid(endpoint.node),
            }
        }
        None
    }

    async fn derive(&self, set: &Committee) -> Option<Vault> {
        let mut vaults = self.vaults.lock().await;
        if let Some(vault) = vaults.get(&set.epoch) {
            return Some(vault.clone());
        }
        let signers = self.network.signers_of(set)?;
        let vault = tokio::task::spawn_blocking(|| Vault::new(signers)).await.ok()?;
        Some(vaults.entry(set.epoch).or_insert(vault).clone())
    }

    fn payments(&self) -> MutexGuard<'_, Vec<Payment>> {
        self.payments.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Payment {
    fn may_be_forwarded(&self, scan: &Scan, least_charge: Sats, lone_charge: Sats) -> bool {
        let is_young =
            scan.mined.get(&self.outpoint.txid).is_none_or(|it| scan.height < it.plus(AGED_AFTER_BLOCKS));
        self.sats > (if is_young { least_charge } else { lone_charge })
            && !scan.spent.contains_key(&self.outpoint)
            && !scan.is_immature(self.outpoint.txid)
            && scan.forwards(&self.set)
    }
}

async fn ask_for_address(endpoint: Endpoint, asked: AddressDeposit) -> Result<ScriptBuf, api::ClientError> {
    let query =
        DepositAddressQuery { epoch: Some(asked.epoch), max_fee: Some(asked.max_fee), customer: None };
    Ok(endpoint.api.deposit_address(asked.account, query).await?.script)
}

async fn announce(
    endpoint: Endpoint,
    asked: AddressDeposit,
    outpoint: OutPoint,
) -> Result<(), api::ClientError> {
    let payment = AnnounceDeposit {
        txid: outpoint.txid,
        account: Bech32Key(asked.account),
        vout: Some(outpoint.vout),
        epoch: Some(asked.epoch),
        max_fee: Some(asked.max_fee),
        customer: None,
    };
    endpoint.api.announce_deposit(payment).await.map(drop)
}
