//! Each account's deposits that have no sealed credit yet, on any branch of Basalt.

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid};
use primitives::Key;
use store::{Store, Table, TableKey};

/// A deposit that is reclaimed or stolen keeps its row, since a reorg can undo that.
const UNCREDITED: Table<Part, ()> = Table::state("deposits/uncredited");

pub(crate) type Output = ([u8; 32], [u8; 4]);
/// An account's part of an output.
pub(crate) type Part = ([u8; 32], Output);

pub(crate) fn key_of(OutPoint { txid, vout }: OutPoint) -> Output {
    (txid.to_byte_array(), vout.to_be_bytes())
}

pub(crate) fn output_at_end((key, _): (Vec<u8>, Vec<u8>)) -> Option<OutPoint> {
    let (rest, vout) = key.split_last_chunk()?;
    Some(OutPoint::new(Txid::from_byte_array(*rest.last_chunk()?), u32::from_be_bytes(*vout)))
}

pub(crate) fn add(store: &dyn Store, account: Key, deposit: OutPoint) {
    UNCREDITED.put(store, &(account.0, key_of(deposit)), &());
}

pub(crate) fn remove(store: &dyn Store, account: Key, deposit: OutPoint) {
    UNCREDITED.remove(store, &(account.0, key_of(deposit)));
}

pub(crate) fn has(store: &dyn Store, account: Key, deposit: OutPoint) -> bool {
    UNCREDITED.get(store, &(account.0, key_of(deposit))).is_some()
}

/// Starting with `from`. After a deep reorg, one of them may have had its credit.
pub(crate) fn of(store: &dyn Store, account: Key, from: Option<OutPoint>) -> impl Iterator<Item = OutPoint> {
    let from = (account.0, from.map(key_of).unwrap_or_default()).to_key_bytes();
    let rows = store::rows_from(store, UNCREDITED.name(), from);
    rows.take_while(move |(key, _)| key.starts_with(&account.0)).filter_map(output_at_end)
}

/// Those of every account.
pub(crate) fn all(store: &dyn Store) -> impl Iterator<Item = (Key, OutPoint)> {
    let rows = store::rows_from(store, UNCREDITED.name(), Vec::new());
    rows.filter_map(|row| Some((Key(*row.0.first_chunk()?), output_at_end(row)?)))
}
