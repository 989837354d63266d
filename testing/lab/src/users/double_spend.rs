//! Depositors who use a reorg of Basalt to take their money back.

use std::collections::BTreeSet;

use basalt::control::{Client, Error};
use bitcoin::Txid;
use bitcoin::consensus::encode::{deserialize_hex, serialize_hex};
use serde_json::json;

use super::depositors::Depositors;

/// Replaces the newest `depth` blocks, and double-spends the oldest `most` of the deposits that were in them. Returns how many that was.
pub(crate) async fn reorg_and_take_back(
    basalt: &Client,
    depth: u32,
    depositors: &Depositors,
    most: usize,
) -> Result<usize, Error> {
    // No block may come between the reorg and the double spends.
    basalt.pause().await?;
    let lost = async {
        let mempool = || basalt.rpc::<BTreeSet<Txid>>("getrawmempool", json!([]));
        let never_mined = mempool().await?;
        basalt.reorg(depth).await?;
        let undone = &mempool().await? - &never_mined;
        let lost = depositors.take_back(&undone, most);
        for txid in lost.iter().rev() {
            let hex: String = basalt.rpc("getrawtransaction", json!([txid])).await?;
            let deposit = deserialize_hex(&hex).map_err(|error| Error::Refused(error.to_string()))?;
            let rival = serialize_hex(&basalt::faucet::double_spend(&deposit));
            basalt.rpc::<Txid>("sendrawtransaction", json!([rival, 0])).await?;
        }
        Ok(lost.len())
    };
    let lost = lost.await;
    basalt.resume().await?;
    lost
}
