//! Reading Basalt's past for a command. Nothing here needs a transaction index.

use std::ops::RangeInclusive;

use bitcoin::consensus::encode::deserialize_hex;
use bitcoin::{BlockHash, Transaction, Txid, block};
use primitives::BasaltHeight;
use serde_json::json;

use super::error::Error;
use super::outputs::transaction;
use super::rpc::Answer;
use super::{Client, blocks};

const HEADERS_AT_ONCE: usize = 5_000;

impl Client {
    /// The hash of the best chain's block at `height`.
    pub async fn block_hash(&self, height: BasaltHeight) -> Result<BlockHash, Error> {
        blocks::hash_at(self.rpc(), height).await
    }

    /// The headers at these heights. They are not one chain if Basalt reorganizes meanwhile.
    pub async fn headers(&self, heights: RangeInclusive<u32>) -> Result<Vec<block::Header>, Error> {
        let mut headers = Vec::new();
        for heights in Vec::from_iter(heights).chunks(HEADERS_AT_ONCE) {
            let hashes = self.rpc().batch(heights.iter().map(|it| ("getblockhash", [it])).collect()).await?;
            let ask = |hash: &Answer| Ok(("getblockheader", json!([hash.parse::<BlockHash>()?, false])));
            for header in self.rpc().batch(hashes.iter().map(ask).collect::<Result<_, Error>>()?).await? {
                headers.push(deserialize_hex(&header.parse::<String>()?).map_err(Error::unexpected)?);
            }
        }
        Ok(headers)
    }

    /// A transaction that is mined at one of these heights, most likely near the last. A server with an index finds it at any.
    pub async fn mined(
        &self,
        txid: Txid,
        heights: RangeInclusive<u32>,
    ) -> Result<Option<Transaction>, Error> {
        let [indexed] = self.rpc().calls([("getrawtransaction", json!([txid]))]).await?;
        let (mut found, mut heights) = (transaction(&indexed)?, heights.map(BasaltHeight));
        while found.is_none()
            && let Some(height) = heights.next_back()
        {
            let call = ("getrawtransaction", json!([txid, 0, self.block_hash(height).await?]));
            let [raw] = self.rpc().calls([call]).await?;
            found = transaction(&raw)?;
        }
        Ok(found)
    }
}
