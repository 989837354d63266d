//! Collecting the evidence at the end of a run, finished or not.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use basalt::log::Event;
use bitcoin::consensus::deserialize;
use bitcoin::hex::FromHex;
use bitcoin::{Block, BlockHash, OutPoint, Transaction};
use futures::{StreamExt, TryStreamExt};
use oracle::{Books, Records, Totals};
use primitives::{FeeRate, Key, Sats};
use serde_json::json;

use super::final_state::FinalState;
use super::player::Player;
use crate::cluster::ProcessId;
use crate::evidence::{Evidence, orders_of};
use crate::observe::history::Entry;
use crate::observe::network::{Endpoint, Network};
use crate::observe::watcher;
use crate::report::committee_line;
use crate::scenario::{Action, Scenario};

const ATTEMPTS: u32 = 200;
const RETRY: Duration = Duration::from_millis(100);

impl Player {
    /// Reads both chains and stops the cluster.
    pub(super) async fn gather(
        mut self,
        scenario: &Scenario,
        ending: Result<(FinalState, Books), String>,
    ) -> Evidence {
        self.dismiss_users().await;
        let network = self.network.clone();
        let (history, ended) = (&network.history, crate::time::now());
        let warn = |what: &str, error: anyhow::Error| history.warn(format!("{what}: {error:#}"));
        let deposits = self.note_end(ending.as_ref().map(|(closing, _)| closing));
        let mut usage = self.cluster.usage();
        let metrics = crate::observe::metrics::read(&network).await;
        // For a node on another machine there is only its own word.
        let elsewhere = metrics.iter().filter(|&(&node, _)| !self.cluster.is_here(node));
        usage.extend(elsewhere.map(|(&node, metrics)| (node.into(), metrics.usage)));

        let basalt = self.read_basalt(ending.as_ref().ok().map(|(closing, _)| closing)).await;
        let basalt = basalt.map_err(|error| warn("reading Basalt", error)).unwrap_or_default();
        let (tip, books) = match &ending {
            Ok((closing, books)) => {
                self.record_late_committees(closing).await;
                (Some(closing.status.clone()), Some(books.clone()))
            }
            Err(_) => (last_word(&network).await, None),
        };
        let (log, replaced) = (self.cluster.acceptance_log(), self.cluster.replaced().clone());
        history.record(Entry::Stop);
        self.cluster.stop().unwrap_or_else(|error| warn("stopping the cluster", error));

        let mut view = network.view();
        let hostile = std::mem::take(&mut view.hostile);
        let mut committees = std::mem::take(&mut view.committees);
        committees.retain(|node, _| !hostile.contains(node));
        if let Ok((closing, _)) = &ending {
            // Larkspur ran on while the nodes were asked. What it did after the final block is no part of the run.
            committees
                .values_mut()
                .for_each(|list| list.retain(|office| office.epoch <= closing.status.office));
        }
        let larkspur = view.blocks.final_chain(tip.as_ref().map(|status| status.tip.hash));
        let (mut submitted, mut orders) = (self.clients.take_record(), orders_of(scenario));
        for (event, (request, output)) in (scenario.events.len()..).zip(self.clients.take_guests()) {
            submitted.insert(event, request);
            orders.insert(event, output);
        }
        let notes = history.close();
        let records = Records {
            unfinished: ending.err(),
            basalt,
            unburied: unburied(&log).unwrap_or_default(),
            depth12: view.blocks.depth12_times(&larkspur),
            larkspur,
            orders,
            submitted,
            deposits,
            address_deposits: notes.address_deposits.clone(),
            replaced,
            committees: committees.into_iter().map(|(node, list)| (node.to_string(), list)).collect(),
            books: Vec::from_iter(books),
            wrong_answers: notes.wrong_answers.clone(),
            faults: notes.faults.len(),
            ..Records::new(network.genesis.clone()).with_markets(markets(&log).unwrap_or_default())
        };
        Evidence {
            records,
            ended,
            acceptance_log: log,
            usage,
            metrics,
            readings: std::mem::take(&mut view.readings),
            recoveries: std::mem::take(&mut view.recoveries),
            notes,
        }
    }

    /// Writes how the run ended, and returns the deposits that must be on Basalt's final chain.
    fn note_end(&mut self, ending: Result<&FinalState, &String>) -> BTreeSet<OutPoint> {
        let history = &self.network.history;
        history.record(Entry::End { finished: ending.is_ok(), reason: ending.err().map(String::as_str) });
        let unmined = ending.map(|closing| closing.payments.unmined.clone()).unwrap_or_default();
        if !unmined.is_empty() {
            history.record(Entry::Unmined { outputs: &unmined });
            history.warn(format!("{} deposits still wait in Basalt's mempool", unmined.len()));
        }
        self.cluster.crashes().into_iter().for_each(|(_, crash)| history.warn(crash));
        &self.background.depositors().outputs() - &unmined
    }

    async fn dismiss_users(&mut self) {
        self.tasks.shutdown().await;
        (self.operators, self.device_operators, self.replacements) = Default::default();
    }

    /// Larkspur runs on while Basalt is read, and the final chain does not show who has taken office since.
    async fn record_late_committees(&mut self, FinalState { endpoint, status, .. }: &FinalState) {
        let history = &self.network.history;
        // Basalt accepts nothing from here on, so the answer names every address that it has seen a handover to.
        if let Err(error) = self.cluster.pause(ProcessId::Basalt) {
            history.warn(format!("pausing Basalt: {error:#}"));
        }
        let offices = match endpoint.api.committees().await {
            // A node whose roll call fails still knows who has taken office.
            Err(_) => with_retries(|| endpoint.api.known_committees()).await,
            answer => answer,
        };
        let offices = match offices {
            Ok(offices) => offices,
            Err(error) => return history.warn(format!("reading the last committees: {error:#}")),
        };
        if offices.last().is_some_and(|office| office.epoch > status.office) {
            let node = endpoint.node;
            let committees = offices.iter().map(|office| committee_line(&node.to_string(), office)).collect();
            history.record(Entry::Committees { node, committees });
        }
    }

    /// A paused Basalt still mines when it is told to, and what it has mined since the closing state is no part of the run.
    async fn read_basalt(&mut self, closing: Option<&FinalState>) -> anyhow::Result<Vec<Block>> {
        self.cluster.restart(ProcessId::Basalt)?;
        self.cluster.resume(ProcessId::Basalt)?;
        let basalt = &self.network.basalt;
        with_retries(|| basalt.pause()).await?;
        let mut blocks = Vec::new();
        let tip = match closing.and_then(|closing| closing.status.basalt_height) {
            Some(height) => height.0,
            None => basalt.rpc("getblockcount", json!([])).await?,
        };
        for height in 0..=tip {
            let hash: BlockHash = basalt.rpc("getblockhash", json!([height])).await?;
            let hex: String = basalt.rpc("getblock", json!([hash, 0])).await?;
            // Not `deserialize_hex`, which stops at 4 MB: block 0 can be larger.
            blocks.push(deserialize(&Vec::from_hex(&hex)?).with_context(|| format!("block {height}"))?);
        }
        Ok(blocks)
    }
}

/// Asked once Basalt stands still, so that the chain has every withdrawal that Basalt may have paid.
async fn last_word(network: &Network) -> Option<api::Status> {
    watcher::census(network).await;
    if let Some((endpoint, status)) = network.front_runner() {
        watcher::learn_blocks(network, &endpoint, status.tip).await;
        return Some(status);
    }
    network.view().latest.clone()
}

/// The balance of every account that the scenario names, and of the bystander.
pub(super) async fn read_books(
    network: &Network,
    scenario: &Scenario,
    closing: &FinalState,
) -> anyhow::Result<Books> {
    let payees = scenario.events.iter().filter_map(|event| match event.action {
        Action::Deposit { account, .. } | Action::Transfer { to: account, .. } => Some(account),
        _ => None,
    });
    let payees = payees.collect::<BTreeSet<_>>().into_iter().map(|id| network.keyring.account(id).key());
    let keys: BTreeSet<Key> = network.genesis.accounts.iter().map(|&(key, _)| key).chain(payees).collect();
    let balances =
        futures::stream::iter(keys).map(|key| balance(&closing.endpoint, key)).buffer_unordered(64);
    let api::VaultSummary { holdings, owed, reserve, stuck, deposits, deposits_credited, .. } = closing.vault;
    Ok(Books {
        totals: Some(Totals { holdings, owed, reserve, stuck }),
        all_credited: deposits == deposits_credited,
        balances: balances.try_collect().await?,
    })
}

async fn balance(endpoint: &Endpoint, key: Key) -> anyhow::Result<(Key, Sats)> {
    Ok((key, with_retries(|| endpoint.api.account(key)).await?.latest.balance))
}

async fn with_retries<T, E, F: Future<Output = Result<T, E>>>(call: impl Fn() -> F) -> Result<T, E> {
    for _ in 1..ATTEMPTS {
        if let Ok(answer) = call().await {
            return Ok(answer);
        }
        tokio::time::sleep(RETRY).await;
    }
    call().await
}

/// The market fee rates in Basalt's log.
fn markets(log: &Path) -> anyhow::Result<Vec<FeeRate>> {
    let mut rates = Vec::new();
    for record in basalt::log::read(log)? {
        if let Event::MarketRate { sat_per_vb } = record?.event {
            rates.push(FeeRate::from_sat_per_kvb(sat_per_vb.sat_per_kvb()));
        }
    }
    Ok(rates)
}

/// The callers' transactions in each block that Basalt's log shows was replaced after it was buried.
fn unburied(log: &Path) -> anyhow::Result<Vec<Vec<Transaction>>> {
    let (mut tip, mut blocks, mut first_of_reorg) = (0, Vec::new(), 0);
    for record in basalt::log::read(log)? {
        match record?.event {
            Event::Started { height, .. } | Event::Connected { height, .. } => {
                (tip, first_of_reorg) = (height, blocks.len());
            }
            // A reorg is logged from the tip down.
            Event::Disconnected { height, txids, .. } if height + chain::BURIED_DEPTH <= tip + 1 => {
                blocks.insert(first_of_reorg, txids);
            }
            _ => {}
        }
    }
    // The log of a long run is too large to hold, so it is read again for just these.
    let (wanted, mut found) = (BTreeSet::from_iter(blocks.iter().flatten()), BTreeMap::new());
    for record in basalt::log::read(log)? {
        if let Event::Accepted { txid, tx, .. } = record?.event
            && wanted.contains(&txid)
        {
            found.insert(txid, tx);
        }
    }
    Ok(blocks.iter().map(|txids| txids.iter().filter_map(|it| found.get(it).cloned()).collect()).collect())
}
