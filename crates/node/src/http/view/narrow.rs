//! What a node may show although it is not current on both chains. Whatever is not listed here needs both.

use api::{
    Account, Amendments, BehindQuery, Committee, Election, Page, PageQuery, Quote, Recovery, RequestQuery,
    Sample, Signers, Status, VaultSummary,
};
use bitcoin::{Script, ScriptBuf};
use chain::{Block, Chain, Reference, Request, Seal};
use primitives::{Height, Key, Now, Sats};
use replica::{Replica, Ticket};

use super::{Snapshot, View};
use crate::Handle;
use crate::http::error::Result;

/// The part of a [`View`] or a [`Snapshot`] that rests on Larkspur alone.
pub(in crate::http) struct OnLarkspur<'a, T>(pub(super) &'a T);

/// The part of a [`View`] that says how the node stands, or makes a check of its own.
pub(in crate::http) struct Unchecked<'a>(View<'a>);

impl OnLarkspur<'_, Snapshot> {
    pub(in crate::http) fn chain(&self) -> &Chain {
        &self.0.chain
    }

    pub(in crate::http) fn account(&self, key: Key) -> Account {
        self.0.account(key)
    }

    pub(in crate::http) fn quote(&self, amount: Sats, script: Option<ScriptBuf>) -> Result<Quote> {
        self.0.quote(amount, script)
    }

    pub(in crate::http) fn signed_request(&self, key: Key, query: RequestQuery) -> Result<Option<Request>> {
        self.0.signed_request(key, query)
    }

    pub(in crate::http) fn used_references(&self, key: Key, references: &[Reference]) -> Vec<bool> {
        self.0.used_references(key, references)
    }

    pub(in crate::http) fn sealed(&self) -> Height {
        self.0.sealed()
    }

    pub(in crate::http) fn blocks(&self, page: PageQuery) -> Page<Block> {
        self.0.blocks(page)
    }

    pub(in crate::http) fn seals(&self, page: PageQuery, query: BehindQuery) -> Result<Page<Seal>> {
        if query.even_if_behind != Some(true) {
            self.0.on_the_office.clone()?;
        }
        Ok(self.0.seals(page))
    }
}

impl OnLarkspur<'_, View<'_>> {
    pub(in crate::http) fn amendments(&self) -> Amendments {
        self.0.amendments()
    }

    pub(in crate::http) fn committees(&self, page: PageQuery) -> Result<Page<Committee>> {
        self.0.check_offices()?;
        self.0.committees(page)
    }

    pub(in crate::http) fn election(&self) -> Election {
        self.0.election()
    }

    pub(in crate::http) fn check_recipient(&self, script: &Script) -> Result<()> {
        self.0.check_recipient(script, true)
    }
}

impl<'a> Unchecked<'a> {
    pub(in crate::http) fn new(replica: &'a Replica, now: Now) -> Self {
        Self(View::new(replica, now))
    }

    pub(in crate::http) fn status(&self, node: &Handle) -> Status {
        self.0.status_of(node)
    }

    /// Whom this node hears.
    pub(in crate::http) fn signers(&self) -> Signers {
        self.0.signers()
    }

    /// Each is final, but the newest may be missing.
    pub(in crate::http) fn known_committees(&self, page: PageQuery) -> Result<Page<Committee>> {
        self.0.committees(page)
    }

    /// See [`View::check_recipient`].
    pub(in crate::http) fn check_recipient(&self, script: &Script, is_current: bool) -> Result<()> {
        self.0.check_recipient(script, is_current)
    }

    pub(in crate::http) fn sample_if_ready(&self) -> Option<Sample> {
        self.0.unready().is_none().then(|| self.0.sample())
    }

    pub(in crate::http) fn telling_sample(&self) -> Option<Sample> {
        self.0.telling_sample()
    }

    pub(in crate::http) fn telling_election(&self) -> Option<Election> {
        self.0.telling_election()
    }

    pub(in crate::http) fn telling_vault(&self) -> Option<VaultSummary> {
        self.0.telling_vault()
    }

    /// `None` until the node knows that it is no older than `ticket`.
    pub(in crate::http) fn recovery_since(&self, ticket: Ticket) -> Option<Recovery> {
        self.0.replica.knows_the_recovery(ticket, self.0.now).then(|| self.0.recovery())
    }
}
