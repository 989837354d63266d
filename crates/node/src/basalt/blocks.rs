//! Following Basalt's chain: one round trip to learn of a block, and one to fetch it.

use std::sync::Arc;

use bitcoin::block::Header;
use bitcoin::consensus::{Decodable, encode};
use bitcoin::{BlockHash, Transaction, VarInt, merkle_tree};
use cosign::basalt::{BasaltBlock, BasaltTx, Fetched};
use serde::Deserialize;
use serde_json::json;
use vault::BasaltHeight;

use super::rpc::{Error, Rpc};

const WAIT_MS: u32 = 500;

/// Core's code for a height above the tip.
const OUT_OF_RANGE: i64 = -8;

/// As `waitfornewblock` or `getblockchaininfo` gives it.
#[derive(Deserialize)]
struct Tip {
    #[serde(alias = "bestblockhash")]
    hash: BlockHash,
    #[serde(alias = "blocks")]
    height: BasaltHeight,
}

pub(super) async fn fetch(
    rpc: &Rpc,
    height: BasaltHeight,
    parent: Option<BlockHash>,
) -> Result<Fetched, Error> {
    let tip = match parent {
        Some(parent) => ("waitfornewblock", json!([WAIT_MS, parent])),
        None => ("getblockchaininfo", json!([])),
    };
    // The tip is read first. The other way round, a block that came in between would look like a reorg.
    let [tip, hash] = rpc.calls([tip, ("getblockhash", json!([height]))]).await?;
    let tip: Tip = tip.parse()?;
    let hash = match hash.parse() {
        Err(Error::Refused { code: OUT_OF_RANGE, .. }) => return Ok(Fetched::NoneYet { tip: tip.hash }),
        hash => hash?,
    };
    let bytes = rpc.block(hash).await?;
    let decoded = tokio::task::spawn_blocking(move || decode(&bytes)).await.map_err(Error::unexpected)?;
    let block = decoded.map_err(Error::unexpected)?;
    if block.hash != hash {
        return Err(Error::unexpected("another block than the one asked for"));
    }
    Ok(Fetched::Block { block: Arc::new(block), tip: tip.height.max(height) })
}

/// Decodes one transaction at a time, so that a block's witnesses are never all in memory twice.
fn decode(mut bytes: &[u8]) -> Result<BasaltBlock, encode::Error> {
    let header = Header::consensus_decode(&mut bytes)?;
    let mut transactions = Vec::new();
    for _ in 0..VarInt::consensus_decode(&mut bytes)?.0 {
        // The usual decoder stops at 4 MB, and the block that founds a vault of 100,000 coins is larger.
        let transaction = Transaction::consensus_decode_from_finite_reader(&mut bytes)?;
        transactions.push(BasaltTx::from(&transaction));
    }
    let root = merkle_tree::calculate_root(transactions.iter().map(|tx| tx.txid.to_raw_hash()));
    if root != Some(header.merkle_root.to_raw_hash()) {
        return Err(encode::Error::ParseFailed("the transactions are not those of the header"));
    }
    Ok(BasaltBlock { hash: header.block_hash(), parent: header.prev_blockhash, transactions })
}

#[cfg(test)]
mod tests {
    use bitcoin::{Amount, ScriptBuf, TxOut, consensus};

    use super::*;

    #[test]
    fn a_first_block_with_100_000_vault_coins_can_be_read() {
        let coin = TxOut { value: Amount::ONE_BTC, script_pubkey: ScriptBuf::from_bytes(vec![0; 34]) };
        let block = ::basalt::genesis_block(&vec![coin; 100_000]);

        assert_eq!(decode(&consensus::serialize(&block)).unwrap().transactions[0].outputs.len(), 100_000);
    }
}
