//! The deposit addresses that this node looks for in every Basalt block: its own, and copies of those that other nodes have given out.
//!
//! Addresses cost nothing to make, so a stranger can fill any list that is open to it. This node's own clients therefore have a list
//! to themselves, and so has each peer that the operator has listed. An address may be on several lists.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use ledger::basalt::BasaltTx;
use ledger::books::coins::Address;
use ledger::sender::Sender;
use ledger::tx::deposit::Deposit;
use primitives::{Epoch, Key, Sats};
use store::{SharedStore, Table};
use vault::AddressTerms;

use super::announcement::Announcement;

/// How many addresses a node gives out, and how many it copies from strangers. They take about 150 MB of disk.
const MAX_WATCHED: u64 = 500_000;

const WATCHED: Table<[u8; 32], Watched> = Table::new("deposits/watched");
/// The addresses of each list in the order in which they were added, as a ring.
const ORDER: Table<(u64, u64), Address> = Table::new("deposits/watched-order");
/// Which addresses are on which list.
const MEMBERS: Table<(u64, [u8; 32]), ()> = Table::new("deposits/watched-on");
/// How many were ever added to each. A read returns only the value, so it repeats the key.
const ADDED: Table<u64, (u64, u64)> = Table::new("deposits/watched-count");

#[derive(Clone, Copy)]
pub(crate) enum List {
    Own,
    Copies,
    /// Those that this node or one listed peer has given out, as that peer has sent them. Each gets them back from the other.
    SharedWith(Sender),
}

impl List {
    /// What a peer is sent. The copies come last, since a peer that has no room for them gets no further.
    fn all_for(peer: Sender) -> [Self; 3] {
        [Self::SharedWith(peer), Self::Own, Self::Copies]
    }

    fn number(self) -> u64 {
        match self {
            Self::Own => 0,
            Self::Copies => 1,
            Self::SharedWith(Sender([a, b, c, d, e, f, g, h, ..])) => {
                u64::from_be_bytes([a, b, c, d, e, f, g, h]).max(2)
            }
        }
    }

    fn length(self) -> u64 {
        if matches!(self, Self::SharedWith(_)) { 2 * MAX_WATCHED } else { MAX_WATCHED }
    }
}

/// How far a peer has got through the addresses that a node watches. The default is the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WatchCursor([u64; 3]);

/// Some addresses of one list, for one peer.
#[derive(Clone, Debug, Default)]
pub struct WatchBatch {
    /// The addresses.
    pub addresses: Vec<(Address, Watched)>,
    /// Whether this node or that peer has given them out.
    pub is_shared: bool,
    /// The cursor after them.
    pub next: WatchCursor,
}

/// What a deposit address was derived from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Watched {
    /// The set that can forward from it.
    pub epoch: Epoch,
    /// Whose it is.
    pub account: Key,
    /// The most that a payment to it may be charged.
    pub max_fee: Sats,
    /// Its customer number, unless it is plain.
    pub customer: Option<u32>,
}

impl Watched {
    /// What the address commits to.
    pub fn terms(&self) -> AddressTerms {
        AddressTerms { account: self.account, max_fee: self.max_fee, customer: self.customer }
    }
}

pub(crate) struct Watchlist {
    store: SharedStore,
    added: BTreeMap<u64, u64>,
}

impl Watchlist {
    pub(crate) fn open(store: SharedStore) -> Self {
        Self { added: ADDED.scan(&*store, &0, usize::MAX).into_iter().collect(), store }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.added.is_empty()
    }

    pub(crate) fn get(&self, address: Address) -> Option<Watched> {
        WATCHED.get(&*self.store, &address.0)
    }

    /// The outputs of `tx` that pay a watched address.
    pub(crate) fn payments(&self, tx: &BasaltTx) -> impl Iterator<Item = Announcement> {
        (0..).zip(&tx.outputs).filter_map(|(vout, output)| {
            let watched = self.get(Address::of(&output.script_pubkey)?)?;
            let (outpoint, amount) = (OutPoint::new(tx.txid, vout), output.value.into());
            Some(Announcement {
                epoch: watched.epoch,
                deposit: Deposit::new(outpoint, amount, watched.terms()),
            })
        })
    }

    fn added(&self, list: List) -> u64 {
        self.added.get(&list.number()).copied().unwrap_or_default()
    }

    /// The cursor after all that is on the lists for `peer` now.
    pub(crate) fn end(&self, peer: Sender) -> WatchCursor {
        WatchCursor(List::all_for(peer).map(|list| self.added(list)))
    }

    /// Up to `limit` addresses from `cursor` on, and before `end`.
    pub(crate) fn after(
        &self,
        peer: Sender,
        mut cursor: WatchCursor,
        end: WatchCursor,
        limit: usize,
    ) -> WatchBatch {
        let mut lists = List::all_for(peer).into_iter().zip(&mut cursor.0).zip(end.0);
        let Some(((list, next), end)) = lists.find(|((_, next), end)| **next < *end) else {
            return WatchBatch { next: cursor, ..WatchBatch::default() };
        };
        let start = (*next).max(self.added(list).saturating_sub(list.length()));
        *next = end.min(start + limit as u64);
        let addresses =
            (start..*next).filter_map(|it| ORDER.get(&*self.store, &(list.number(), it % list.length())));
        let addresses = addresses.filter_map(|it| Some((it, self.get(it)?))).collect();
        WatchBatch { addresses, is_shared: !matches!(list, List::Copies), next: cursor }
    }

    pub(crate) fn is_on(&self, list: List, address: Address) -> bool {
        MEMBERS.get(&*self.store, &(list.number(), address.0)).is_some() && self.get(address).is_some()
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
        if self.is_on(list, address) {
            return true;
        }
        let (store, number, added) = (&*self.store, list.number(), self.added(list));
        let place = (number, added % list.length());
        if let Some(oldest) = ORDER.get(store, &place) {
            if self.get(oldest).is_some_and(|oldest| forwards(oldest.epoch)) {
                return false;
            }
            WATCHED.remove(store, &oldest.0);
            MEMBERS.remove(store, &(number, oldest.0));
        }
        self.added.insert(number, added + 1);
        WATCHED.put(store, &address.0, &watched);
        MEMBERS.put(store, &(number, address.0), &());
        ORDER.put(store, &place, &address);
        ADDED.put(store, &number, &(number, added + 1));
        true
    }
}
