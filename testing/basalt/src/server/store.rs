//! What survives a crash: every block in the order of adoption, stale ones included, and the market rate.
//!
//! The coins and the best chain follow from that order, so they are rebuilt at each start and can never
//! disagree with the blocks.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;

use axum::body::Bytes;
use bitcoin::hashes::Hash;
use bitcoin::{Block, BlockHash, TxOut};
use redb::{Database, ReadableDatabase, ReadableTable, ReadableTableMetadata, TableDefinition};

use crate::{Rate, genesis_block};

const FILE: &str = "blocks.redb";
const BLOCKS: TableDefinition<[u8; 32], &[u8]> = TableDefinition::new("blocks");
const ORDER: TableDefinition<u64, [u8; 32]> = TableDefinition::new("order");
const MARKET_RATE: TableDefinition<(), u64> = TableDefinition::new("market_rate");
const CACHE_BYTES: usize = 64 << 20;

/// A block in Bitcoin's serialization. Clones share the bytes.
#[derive(Clone)]
pub(super) struct EncodedBlock {
    pub(super) hash: BlockHash,
    pub(super) bytes: Bytes,
    /// The message that gives it to a peer without its witnesses, if it fits one. This is not stored.
    pub(super) stripped: Option<Bytes>,
}

impl EncodedBlock {
    pub(super) fn new(block: &Block) -> Self {
        Self {
            hash: block.block_hash(),
            bytes: bitcoin::consensus::serialize(block).into(),
            stripped: super::frame::stripped_block(block),
        }
    }
}

/// Every write is atomic, and synced before it returns.
pub(super) struct Store(Database);

/// Writes a server's data directory from blocks that a [`Ledger`](crate::Ledger) has mined elsewhere.
pub struct Archive(Store);

impl Archive {
    /// Starts a chain in `dir`.
    pub fn create(dir: &Path, genesis_outputs: &[TxOut], market_rate: Rate) -> Result<Self, redb::Error> {
        Store::open(dir, EncodedBlock::new(&genesis_block(genesis_outputs)), market_rate).map(Self)
    }

    /// The outputs of block 0 of the chain in `dir`, which no server is using.
    pub fn genesis_outputs(dir: &Path) -> Result<Vec<TxOut>, super::Error> {
        let store = Store(Database::open(dir.join(FILE)).map_err(redb::Error::from)?);
        let first = store.hashes()?.first().map(|hash| store.block(hash)).transpose()?.flatten();
        let block: Block = bitcoin::consensus::deserialize(&first.unwrap_or_default())?;
        Ok(block.txdata.into_iter().flat_map(|coinbase| coinbase.output).collect())
    }

    /// Adds the next blocks. A server does not check them again.
    pub fn append(&self, blocks: &[Arc<Block>]) -> Result<(), redb::Error> {
        self.0.append(&Vec::from_iter(blocks.iter().map(|block| EncodedBlock::new(block))))
    }
}

impl Store {
    /// Opens the store in `dir`, or creates it with `genesis` and `market_rate`.
    pub(super) fn open(dir: &Path, genesis: EncodedBlock, market_rate: Rate) -> Result<Self, redb::Error> {
        let path = dir.join(FILE);
        if !path.try_exists()? {
            // Built under another name, so that a crash cannot leave a store that is half made.
            fs::create_dir_all(dir)?;
            let draft = path.with_extension("new");
            File::create(&draft)?;
            let store = Self(Database::create(&draft)?);
            store.append(&[genesis])?;
            store.set_market_rate(market_rate)?;
            drop(store);
            fs::rename(draft, &path)?;
            File::open(dir)?.sync_all()?;
        }
        Ok(Self(Database::builder().set_cache_size(CACHE_BYTES).open(path)?))
    }

    pub(super) fn append(&self, blocks: &[EncodedBlock]) -> Result<(), redb::Error> {
        let write = self.0.begin_write()?;
        {
            let (mut bodies, mut order) = (write.open_table(BLOCKS)?, write.open_table(ORDER)?);
            for block in blocks {
                bodies.insert(block.hash.to_byte_array(), &*block.bytes)?;
                order.insert(order.len()?, block.hash.to_byte_array())?;
            }
        }
        Ok(write.commit()?)
    }

    /// The hash of every block, in the order of adoption.
    pub(super) fn hashes(&self) -> Result<Vec<BlockHash>, redb::Error> {
        let order = self.0.begin_read()?.open_table(ORDER)?;
        order.iter()?.map(|row| Ok(BlockHash::from_byte_array(row?.1.value()))).collect()
    }

    pub(super) fn block(&self, hash: &BlockHash) -> Result<Option<Bytes>, redb::Error> {
        let body = self.0.begin_read()?.open_table(BLOCKS)?.get(hash.to_byte_array())?;
        Ok(body.map(|body| Bytes::copy_from_slice(body.value())))
    }

    pub(super) fn market_rate(&self) -> Result<Option<Rate>, redb::Error> {
        let rate = self.0.begin_read()?.open_table(MARKET_RATE)?.get(())?;
        Ok(rate.map(|rate| Rate::from_sat_per_kvb(rate.value())))
    }

    pub(super) fn set_market_rate(&self, rate: Rate) -> Result<(), redb::Error> {
        let write = self.0.begin_write()?;
        write.open_table(MARKET_RATE)?.insert((), rate.sat_per_kvb())?;
        Ok(write.commit()?)
    }
}
