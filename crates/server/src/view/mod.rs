//! The replica at one instant, in the API's types.
//!
//! A [`View`] shows all of it, on the replica's thread. A [`Snapshot`] holds what users ask most, and any thread can read it.
//! No route can make either. `reads` hands them out, once the node has shown what the route declares in `need`.

mod account_requests;
mod accounts;
pub(crate) mod amendments;
mod blocks;
mod customers;
mod delay;
mod deposit_address;
mod deposit_delay;
mod deposits;
mod federation;
mod feed;
mod final_answers;
mod money;
mod narrow;
pub(crate) mod need;
mod outflow;
mod queue;
mod reads;
mod recovery;
mod requests_cursor;
mod search;
mod signers;
mod snapshot;
mod snapshots;
mod status;

use std::collections::BTreeSet;
use std::sync::Arc;

use chain::{Chain, Genesis};
use custody::Custody;
pub(crate) use need::Unchecked;
pub(crate) use outflow::Outflow;
use primitives::{Key, Now};
pub(crate) use queue::Basis;
pub(crate) use reads::or_else_soon;
use replica::{Needs, Replica, Standing};
pub(crate) use snapshot::{for_the_public, with_doubt_of_the_office};
pub(crate) use snapshots::Snapshots;
pub(crate) use status::with_peers;

pub(crate) struct View<'a> {
    replica: &'a Replica,
    genesis: &'a Genesis,
    chain: &'a Chain,
    custody: &'a Custody,
    live: &'a BTreeSet<Key>,
    /// It has no roll call behind it.
    standing: Standing,
    now: Now,
}

pub(crate) struct Snapshot {
    chain: Arc<Chain>,
    progress: queue::Progress,
    pub(crate) status: api::Status,
    chain_time: primitives::Millis,
    /// It has no roll call behind it.
    standing: Standing,
}

impl<'a> View<'a> {
    fn new(replica: &'a Replica, now: Now) -> Self {
        let chain = replica.chain();
        Self {
            replica,
            genesis: chain.genesis(),
            chain,
            custody: replica.custody(),
            live: replica.signers().live(),
            standing: replica.standing(now),
            now,
        }
    }

    fn has_read_deposits(&self) -> bool {
        self.standing.meets(Needs::NOTHING.and_deposits())
    }
}

pub(crate) use accounts::prices_at;
