//! What a depositor's wallet can read from Basalt's blocks: whether its payment is mined or spent, and which sets still forward.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use anyhow::Context;
use bitcoin::consensus::deserialize;
use bitcoin::constants::COINBASE_MATURITY;
use bitcoin::hex::FromHex;
use bitcoin::{Amount, Block, BlockHash, OutPoint, Script, ScriptBuf, TxOut, Txid};
use chain::Genesis;
use primitives::BasaltHeight;
use serde_json::json;
use tokio::sync::{Mutex, MutexGuard};

use crate::observe::network::{CALL_TIMEOUT, Network};

/// How many sets keep their connector, and how many of the newest may be given one.
const FORWARDING_SETS: usize = 7;
const CONNECTOR: Amount = Amount::from_sat(330);

/// The one [`Scan`] that all depositors share.
pub(super) struct Scanner {
    network: Arc<Network>,
    scan: Mutex<Scan>,
}

impl Scanner {
    pub(super) fn new(network: Arc<Network>) -> Self {
        Self { scan: Scan::new(&network.genesis).into(), network }
    }

    /// As of Basalt's tip.
    pub(super) async fn read(&self) -> anyhow::Result<MutexGuard<'_, Scan>> {
        let mut scan = self.scan.lock().await;
        tokio::time::timeout(CALL_TIMEOUT, scan.catch_up(&self.network)).await??;
        Ok(scan)
    }

    /// The same, but if Basalt is down, what was read before will do.
    pub(super) async fn read_if_possible(&self) -> MutexGuard<'_, Scan> {
        match tokio::time::timeout(CALL_TIMEOUT, self.read()).await {
            Ok(Ok(scan)) => scan,
            _ => self.scan.lock().await,
        }
    }

    /// With the mempool as it was under the same tip, so that a transaction which is in neither is gone.
    pub(super) async fn with_mempool(&self) -> anyhow::Result<(MutexGuard<'_, Scan>, BTreeSet<Txid>)> {
        let basalt = &self.network.basalt;
        loop {
            let tip: BlockHash = basalt.rpc("getbestblockhash", json!([])).await?;
            let mempool = basalt.rpc("getrawmempool", json!([])).await?;
            let scan = self.read().await?;
            if scan.tip == tip {
                return Ok((scan, mempool));
            }
        }
    }
}

pub(super) struct Scan {
    pub(super) height: BasaltHeight,
    tip: BlockHash,
    pub(super) mined: HashMap<Txid, BasaltHeight>,
    pub(super) spent: HashMap<OutPoint, BasaltHeight>,
    /// The txid and the outputs of each block's coinbase.
    pub(super) coinbases: HashMap<BasaltHeight, (Txid, Vec<TxOut>)>,
    baton: OutPoint,
    /// The addresses of the sets that have held the baton, oldest first. It is empty until the first payout.
    pub(super) holders: Vec<ScriptBuf>,
    /// The addresses of all sets that have taken office, oldest first. The baton skips some of them.
    offices: Vec<ScriptBuf>,
    /// The addresses that a payout has given a connector.
    connected: HashSet<ScriptBuf>,
}

impl Scan {
    fn new(genesis: &Genesis) -> Self {
        let (start, (mined, spent, holders, offices, connected)) = (&genesis.basalt, Default::default());
        Self {
            height: start.height,
            tip: start.block,
            mined,
            spent,
            coinbases: HashMap::new(),
            baton: start.baton,
            holders,
            offices,
            connected,
        }
    }

    /// The block from which the outputs of a mined transaction can be spent in the next.
    pub(super) fn spendable_from(&self, txid: Txid) -> Option<BasaltHeight> {
        let mined = *self.mined.get(&txid)?;
        let is_coinbase = self.coinbases.get(&mined).is_some_and(|&(coinbase, _)| coinbase == txid);
        Some(if is_coinbase { mined.plus(COINBASE_MATURITY - 1) } else { mined })
    }

    pub(super) fn is_immature(&self, txid: Txid) -> bool {
        self.spendable_from(txid) > Some(self.height)
    }

    /// Whether the set with this address forwards: it still has its connector, or would get one. A set that the baton skipped counts too.
    pub(super) fn forwards(&self, set: &Script) -> bool {
        let Some(holder) = self.holders.last() else { return true };
        let named = || self.offices.iter().rev().skip_while(|&office| office != holder);
        let with_connectors = named().filter(|&office| self.connected.contains(office));
        let oldest = with_connectors.take(FORWARDING_SETS).last();
        let since_oldest = named().position(|office| Some(office) == oldest).map_or(0, |it| it + 1);
        let mut forwarding = named().take(since_oldest.max(FORWARDING_SETS));
        // Basalt may show a handover before the lab has heard of its set.
        !self.offices.contains(holder) || forwarding.any(|office| office == set)
    }

    /// Reads up to Basalt's tip. After a reorg it starts again, since a run's chain is short.
    async fn catch_up(&mut self, network: &Network) -> anyhow::Result<()> {
        let basalt = &network.basalt;
        self.offices = network.view().offices.iter().map(|office| office.script.clone()).collect();
        while self.tip != basalt.rpc::<BlockHash>("getbestblockhash", json!([])).await? {
            let hash: BlockHash = basalt.rpc("getblockhash", json!([self.height.0 + 1])).await?;
            let hex: String = basalt.rpc("getblock", json!([hash, 0])).await?;
            let block: Block = deserialize(&Vec::from_hex(&hex)?)?;
            if block.header.prev_blockhash == self.tip {
                let first_set = self.offices.first().context("no set is known")?.clone();
                self.connect(&block, &first_set);
            } else {
                *self = Self { offices: std::mem::take(&mut self.offices), ..Self::new(&network.genesis) };
            }
        }
        Ok(())
    }

    fn connect(&mut self, block: &Block, first_set: &Script) {
        (self.height, self.tip) = (self.height.plus(1), block.block_hash());
        self.coinbases
            .extend(block.coinbase().map(|it| (self.height, (it.compute_txid(), it.output.clone()))));
        for tx in &block.txdata {
            let txid = tx.compute_txid();
            self.mined.insert(txid, self.height);
            self.spent.extend(tx.input.iter().map(|input| (input.previous_output, self.height)));
            if let Some(baton) = tx.output.first().filter(|_| self.spent.contains_key(&self.baton)) {
                self.baton = OutPoint::new(txid, 0);
                let connectors = tx.output.iter().filter(|output| output.value == CONNECTOR);
                self.connected.extend(connectors.map(|output| output.script_pubkey.clone()));
                self.holders.extend(self.holders.is_empty().then(|| first_set.to_owned()));
                if self.holders.last() != Some(&baton.script_pubkey) {
                    self.holders.push(baton.script_pubkey.clone());
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which of twelve sets forward, once these have held the baton and those skipped ones have been given a connector.
    fn forwarding(holders: &[u8], skipped: &[u8]) -> Vec<u8> {
        let address = |&epoch: &u8| ScriptBuf::from(vec![epoch]);
        let scan = Scan {
            holders: holders.iter().map(address).collect(),
            offices: (0..12).map(|epoch| address(&epoch)).collect(),
            connected: holders.iter().chain(skipped).map(address).collect(),
            ..Scan::new(&chain::testing::Setup::default().genesis())
        };
        (0..12).filter(|epoch| scan.forwards(&address(epoch))).collect()
    }

    #[test]
    fn a_set_that_the_baton_skipped_forwards_for_as_long_as_an_older_one_does() {
        assert_eq!(forwarding(&[0, 3], &[]), [0, 1, 2, 3]);
        assert_eq!(forwarding(&[0, 10], &[]), Vec::from_iter(0..=10));
        assert_eq!(forwarding(&[0, 4, 5, 6, 7, 8, 9, 10], &[]), [4, 5, 6, 7, 8, 9, 10]);
    }

    #[test]
    fn a_skipped_sets_connector_ends_the_forwarding_of_the_oldest_set() {
        assert_eq!(forwarding(&[0, 1, 2, 3, 4, 5, 7], &[]), [0, 1, 2, 3, 4, 5, 6, 7]);
        assert_eq!(forwarding(&[0, 1, 2, 3, 4, 5, 7], &[6]), [1, 2, 3, 4, 5, 6, 7]);
    }
}
