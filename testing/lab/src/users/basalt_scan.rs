//! What a depositor's wallet can read from Basalt's blocks: whether its payment is mined or spent, and which sets still forward.

use std::collections::HashMap;

use anyhow::Context;
use bitcoin::consensus::deserialize;
use bitcoin::hex::FromHex;
use bitcoin::{Block, BlockHash, OutPoint, Script, ScriptBuf, Txid};
use chain::Genesis;
use primitives::BasaltHeight;
use serde_json::json;

use crate::observe::network::Network;

/// The last this many sets that held the baton forward deposits.
const FORWARDING_SETS: usize = 7;

pub(super) struct Scan {
    pub(super) height: BasaltHeight,
    tip: BlockHash,
    pub(super) mined: HashMap<Txid, BasaltHeight>,
    pub(super) spent: HashMap<OutPoint, BasaltHeight>,
    baton: OutPoint,
    /// The addresses of the sets that have held the baton, oldest first. It is empty until the first payout.
    pub(super) holders: Vec<ScriptBuf>,
}

impl Scan {
    pub(super) fn new(genesis: &Genesis) -> Self {
        let (start, (mined, spent, holders)) = (&genesis.basalt, Default::default());
        Self { height: start.height, tip: start.block, mined, spent, baton: start.baton, holders }
    }

    /// Whether the set with this address forwards.
    pub(super) fn forwards(&self, set: &Script) -> bool {
        self.holders.is_empty() || self.holders.iter().rev().take(FORWARDING_SETS).any(|holder| holder == set)
    }

    /// Reads up to Basalt's tip. After a reorg it starts again, since a run's chain is short.
    pub(super) async fn catch_up(&mut self, network: &Network) -> anyhow::Result<()> {
        let basalt = &network.basalt;
        while self.tip != basalt.rpc::<BlockHash>("getbestblockhash", json!([])).await? {
            let hash: BlockHash = basalt.rpc("getblockhash", json!([self.height.0 + 1])).await?;
            let hex: String = basalt.rpc("getblock", json!([hash, 0])).await?;
            let block: Block = deserialize(&Vec::from_hex(&hex)?)?;
            if block.header.prev_blockhash == self.tip {
                let first_set = network.view().offices.first().context("no set is known")?.script.clone();
                self.connect(&block, &first_set);
            } else {
                *self = Self::new(&network.genesis);
            }
        }
        Ok(())
    }

    fn connect(&mut self, block: &Block, first_set: &Script) {
        (self.height, self.tip) = (self.height.plus(1), block.block_hash());
        for tx in &block.txdata {
            let txid = tx.compute_txid();
            self.mined.insert(txid, self.height);
            self.spent.extend(tx.input.iter().map(|input| (input.previous_output, self.height)));
            if let Some(baton) = tx.output.first().filter(|_| self.spent.contains_key(&self.baton)) {
                self.baton = OutPoint::new(txid, 0);
                self.holders.extend(self.holders.is_empty().then(|| first_set.to_owned()));
                if self.holders.last() != Some(&baton.script_pubkey) {
                    self.holders.push(baton.script_pubkey.clone());
                }
            }
        }
    }
}
