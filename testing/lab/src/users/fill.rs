//! Strangers fill Basalt's next blocks, by size or by signature operations.

use basalt::control::Error;
use basalt::{Rate, Rules, filler};
use bitcoin::Txid;
use bitcoin::consensus::encode::serialize_hex;
use serde_json::json;

use super::faucet;
use crate::observe::network::Network;
use crate::scenario::Limit;

/// What the faucet adds to its padding, and a tenth of what a block keeps for its header and coinbase.
const FRAME_VBYTES: u64 = 150;

/// Puts `blocks` blocks' worth of transactions that pay `rate` in the mempool.
pub(crate) async fn fill(network: &Network, by: Limit, rate: Rate, blocks: u32) -> Result<(), Error> {
    let (basalt, rules) = (&network.basalt, Rules::default());
    match by {
        Limit::Size => {
            for _ in 0..u64::from(blocks) * (rules.max_block_vbytes / rules.max_tx_vbytes) {
                faucet::pay(network, vec![filler::padding(rules.max_tx_vbytes - FRAME_VBYTES)], Some(rate))
                    .await?;
            }
        }
        Limit::Sigops => {
            for _ in 0..blocks * filler::HEAVY_SPENDS_IN_A_BLOCK {
                let funding = faucet::pay(network, filler::heavy_coins(rate), Some(rate)).await?;
                let spend = serialize_hex(&filler::heavy_spend(funding, rate));
                basalt.rpc::<Txid>("sendrawtransaction", json!([spend])).await?;
            }
        }
    }
    Ok(())
}
