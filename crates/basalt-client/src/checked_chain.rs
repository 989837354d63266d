//! Reading single blocks for a command, without taking the server's word that they were mined.

use std::time::{SystemTime, UNIX_EPOCH};

use basalt_headers::{BlockSignature, Header, Proof, Refusal, Tip};
use bitcoin::{Block, BlockHash};
use primitives::{BasaltHeight, Millis};

use crate::{Client, Error, blocks};

/// The server's best chain from a trusted block on, as far as its headers have been checked.
pub struct CheckedChain<'a> {
    client: &'a Client,
    proof: Proof,
    first: BasaltHeight,
    /// By height, from `first`.
    hashes: Vec<BlockHash>,
    tip: Tip,
}

impl Client {
    /// The start of a chain of checked headers, at a block that the caller trusts.
    pub async fn trusted_tip(&self, height: BasaltHeight, hash: BlockHash) -> Result<Tip, Error> {
        let newest = self.headers(height.0..=height.0).await?.first().map(Header::from);
        let newest = newest.filter(|it| it.hash == hash).ok_or(Error::OtherChain)?;
        let earlier = Tip::history_needed(&newest, height) as u32 - 1;
        let earlier = self.headers(height.0 - earlier..=height.0).await?;
        let history = Vec::from_iter(earlier.iter().rev().map(Header::from));
        Tip::trusted(height, &history).filter(|tip| tip.hash() == hash).ok_or(Error::OtherChain)
    }
}

impl<'a> CheckedChain<'a> {
    /// Begins at the block with this `hash`, which the caller trusts.
    pub async fn new(
        client: &'a Client,
        height: BasaltHeight,
        hash: BlockHash,
        proof: Proof,
    ) -> Result<Self, Error> {
        Ok(Self {
            client,
            proof,
            first: height,
            hashes: vec![hash],
            tip: client.trusted_tip(height, hash).await?,
        })
    }

    /// The hash of the block at `height`.
    pub async fn hash_at(&mut self, height: BasaltHeight) -> Result<BlockHash, Error> {
        if self.proof.block_key.is_some() && height > self.first {
            return Ok(self.block_at(height).await?.block_hash());
        }
        self.reach(height).await
    }

    /// The height and the hash of the server's tip. A bare height is only the server's word, so count confirmations up to this.
    pub async fn tip(&mut self) -> Result<(BasaltHeight, BlockHash), Error> {
        let height = self.client.height().await?;
        Ok((height, self.hash_at(height).await?))
    }

    /// The block at `height`, with its witnesses.
    pub async fn block_at(&mut self, height: BasaltHeight) -> Result<Block, Error> {
        let block = blocks::whole(self.client.rpc(), self.reach(height).await?).await?;
        if height > self.first {
            let signed = self.proof.check_signature(BlockSignature::of(&block).as_ref());
            signed.map_err(|fault| Refusal { height, fault })?;
        }
        Ok(block)
    }

    /// Checks the headers up to `height`, and returns the hash of that one.
    async fn reach(&mut self, height: BasaltHeight) -> Result<BlockHash, Error> {
        self.extend_to(height).await?;
        let place = height.0.checked_sub(self.first.0);
        place.and_then(|it| self.hashes.get(it as usize)).copied().ok_or(Error::OtherChain)
    }

    /// Checks the headers up to `height`, and returns those that it had not checked before.
    pub async fn extend_to(&mut self, height: BasaltHeight) -> Result<Vec<bitcoin::block::Header>, Error> {
        let now = Millis::from(SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default());
        // A height can come from a file, so it must not decide how much is asked for at once.
        if height > self.tip.height() {
            self.client.block_hash(height).await?;
        }
        let headers = self.client.headers(self.tip.height().plus(1).0..=height.0).await?;
        for header in &headers {
            self.tip = self.tip.extend(&Header::from(header), &self.proof, now)?;
            self.hashes.push(self.tip.hash());
        }
        Ok(headers)
    }
}
