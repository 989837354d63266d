//! A small filter of each block that a rescan may want, in the manner of BIP 158: what the block pays, and what it spends.
//!
//! They only save time. Where a filter is missing, or matches by chance, the rescan fetches the block and finds the same coins.

use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, OutPoint};
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{BasaltHeight, codec};
use store::{Store, Table};

use super::coins::Address;
use crate::basalt::BasaltBlock;

/// By height. Entries above the books' height are left over from a reorg or a restart, and are never read.
const FILTERS: Table<u64, Filter> = Table::state("filters");

/// No input or Taproot output is smaller than 41 vB, so a filter takes under 100 kB.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Filter {
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub block: BlockHash,
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub parent: BlockHash,
    /// Four bytes for each Taproot address that is paid and each output that is spent, sorted.
    tags: Vec<u32>,
}

impl Filter {
    fn of(block: &BasaltBlock) -> Self {
        let outputs = block.transactions.iter().flat_map(|tx| &tx.outputs);
        let paid = outputs.filter_map(|output| Address::of(&output.script_pubkey)).map(address_tag);
        let spent = block.transactions.iter().flat_map(|tx| &tx.inputs).copied().map(outpoint_tag);
        let mut tags = Vec::from_iter(paid.chain(spent));
        tags.sort_unstable();
        tags.dedup();
        Self { block: block.hash, parent: block.parent, tags }
    }

    pub(crate) fn may_pay(&self, address: Address) -> bool {
        self.tags.binary_search(&address_tag(address)).is_ok()
    }

    pub(crate) fn may_spend(&self, outpoint: OutPoint) -> bool {
        self.tags.binary_search(&outpoint_tag(outpoint)).is_ok()
    }
}

fn address_tag(Address([a, b, c, d, ..]): Address) -> u32 {
    u32::from_le_bytes([a, b, c, d])
}

fn outpoint_tag(OutPoint { txid, vout }: OutPoint) -> u32 {
    let [a, b, c, d, ..] = txid.to_byte_array();
    u32::from_le_bytes([a, b, c, d]) ^ vout
}

pub(crate) fn get(store: &dyn Store, height: BasaltHeight) -> Option<Filter> {
    FILTERS.get(store, &height.0.into())
}

/// Notes the block that is now the newest in the books.
pub(crate) fn add(store: &dyn Store, height: BasaltHeight, block: &BasaltBlock) {
    FILTERS.put(store, &height.0.into(), &Filter::of(block));
}

pub(crate) fn remove_before(store: &dyn Store, height: BasaltHeight) {
    let older = (0..u64::from(height.0)).rev();
    older.take_while(|it| FILTERS.get(store, it).is_some()).for_each(|it| FILTERS.remove(store, &it));
}
