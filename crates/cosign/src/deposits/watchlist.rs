//! The deposit addresses that this node looks for in every Basalt block: its own, and copies of those that other nodes have given out.
//!
//! The two have separate lists, so that no peer can use up the room for this node's own clients.

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{Epoch, Key, Sats};
use store::{SharedStore, Table};

use super::announcement::Announcement;
use crate::basalt::BasaltTx;
use crate::books::coins::Address;
use crate::tx::deposit::Deposit;

/// The length of each list. One takes about 100 MB of disk.
const MAX_WATCHED: u64 = 500_000;

const WATCHED: Table<[u8; 32], Watched> = Table::new("deposits/watched");
/// The addresses of each list in the order in which they were added, as a ring.
const ORDER: Table<(u64, u64), Address> = Table::new("deposits/watched-order");
/// How many were ever added to each.
const ADDED: Table<(), [u64; 2]> = Table::new("deposits/watched-count");

#[derive(Clone, Copy)]
pub(crate) enum List {
    Own,
    Copies,
}

/// How far a reader has got through the addresses that a node watches. The default is the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WatchCursor([u64; 2]);

/// What a deposit address was derived from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Watched {
    /// The set that can forward from it.
    pub epoch: Epoch,
    /// Whose it is.
    pub account: Key,
    /// The most that a payment to it may be charged.
    pub max_fee: Sats,
}

pub(crate) struct Watchlist {
    store: SharedStore,
    added: [u64; 2],
}

impl Watchlist {
    pub(crate) fn open(store: SharedStore) -> Self {
        Self { added: ADDED.get(&*store, &()).unwrap_or_default(), store }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.added == [0; 2]
    }

    pub(crate) fn get(&self, address: Address) -> Option<Watched> {
        WATCHED.get(&*self.store, &address.0)
    }

    /// The outputs of `tx` that pay a watched address.
    pub(crate) fn payments(&self, tx: &BasaltTx) -> impl Iterator<Item = Announcement> {
        (0..).zip(&tx.outputs).filter_map(|(vout, output)| {
            let Watched { epoch, account, max_fee } = self.get(Address::of(&output.script_pubkey)?)?;
            let (outpoint, amount) = (OutPoint::new(tx.txid, vout), output.value.into());
            Some(Announcement { epoch, deposit: Deposit { outpoint, amount, account, max_fee } })
        })
    }

    /// Up to `limit` addresses from `cursor` on, and the cursor after them.
    pub(crate) fn after(
        &self,
        mut cursor: WatchCursor,
        limit: usize,
    ) -> (Vec<(Address, Watched)>, WatchCursor) {
        let mut addresses = Vec::new();
        for (list, (next, added)) in (0..).zip(cursor.0.iter_mut().zip(self.added)) {
            let start = (*next).max(added.saturating_sub(MAX_WATCHED));
            *next = added.min(start + limit.saturating_sub(addresses.len()) as u64);
            addresses
                .extend((start..*next).filter_map(|it| ORDER.get(&*self.store, &(list, it % MAX_WATCHED))));
        }
        (addresses.into_iter().filter_map(|it| Some((it, self.get(it)?))).collect(), cursor)
    }

    /// Returns false if the list is full. It forgets only addresses of sets that have stopped forwarding, so a stranger who fills it
    /// cannot make it break its word.
    pub(crate) fn add(
        &mut self,
        list: List,
        address: Address,
        watched: Watched,
        forwards: impl Fn(Epoch) -> bool,
    ) -> bool {
        if self.get(address).is_some() {
            return true;
        }
        let (store, place) = (&*self.store, (list as u64, self.added[list as usize] % MAX_WATCHED));
        if let Some(oldest) = ORDER.get(store, &place) {
            if self.get(oldest).is_some_and(|oldest| forwards(oldest.epoch)) {
                return false;
            }
            WATCHED.remove(store, &oldest.0);
        }
        self.added[list as usize] += 1;
        WATCHED.put(store, &address.0, &watched);
        ORDER.put(store, &place, &address);
        ADDED.put(store, &(), &self.added);
        true
    }
}
