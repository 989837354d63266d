//! A read-only view of the replica at one instant, in the API's types. All of this runs on the replica's thread.

mod account_requests;
mod blocks;
mod customers;
mod delay;
mod deposit_address;
mod deposit_delay;
mod deposits;
mod federation;
mod feed;
mod money;
mod queue;
mod recovery;
mod search;
mod signers;
mod status;

use std::collections::BTreeSet;

use chain::{Chain, Genesis};
use cosign::Custody;
use primitives::{Key, Now};
use replica::Replica;

pub(super) struct View<'a> {
    replica: &'a Replica,
    genesis: &'a Genesis,
    chain: &'a Chain,
    custody: &'a Custody,
    live: &'a BTreeSet<Key>,
    now: Now,
}

impl<'a> View<'a> {
    pub(super) fn new(replica: &'a Replica, now: Now) -> Self {
        let chain = replica.chain();
        Self {
            replica,
            genesis: chain.genesis(),
            chain,
            custody: replica.custody(),
            live: replica.live(),
            now,
        }
    }
}
