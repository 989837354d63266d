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
use crate::error::Result;

/// The part of a [`View`] or a [`Snapshot`] that rests on Larkspur alone.
pub(crate) struct OnLarkspur<'a, T>(pub(super) &'a T);

/// The part of a [`View`] that says how the node stands, or makes a check of its own.
pub(crate) struct Unchecked<'a>(View<'a>);

impl OnLarkspur<'_, Snapshot> {
    pub(crate) fn chain(&self) -> &Chain {
        &self.0.chain
    }

    pub(crate) fn account(&self, key: Key) -> Account {
        self.0.account(key)
    }

    pub(crate) fn quote(&self, amount: Sats, script: Option<ScriptBuf>) -> Result<Quote> {
        self.0.quote(amount, script)
    }

    pub(crate) fn signed_request(&self, key: Key, query: RequestQuery) -> Result<Option<Request>> {
        self.0.signed_request(key, query)
    }

    pub(crate) fn used_references(&self, key: Key, references: &[Reference]) -> Vec<bool> {
        self.0.used_references(key, references)
    }

    pub(crate) fn sealed(&self) -> Height {
        self.0.sealed()
    }

    pub(crate) fn blocks(&self, page: PageQuery) -> Page<Block> {
        self.0.blocks(page)
    }

    pub(crate) fn seals(&self, page: PageQuery, query: BehindQuery) -> Result<Page<Seal>> {
        if query.even_if_behind != Some(true) {
            self.0.on_the_office.clone()?;
        }
        Ok(self.0.seals(page))
    }
}

impl OnLarkspur<'_, View<'_>> {
    pub(crate) fn amendments(&self) -> Amendments {
        self.0.amendments()
    }

    pub(crate) fn committees(&self, page: PageQuery) -> Result<Page<Committee>> {
        self.0.check_offices()?;
        self.0.committees(page)
    }

    pub(crate) fn election(&self) -> Election {
        self.0.election()
    }

    pub(crate) fn check_recipient(&self, script: &Script) -> Result<()> {
        self.0.check_recipient(script, true)
    }
}

impl<'a> Unchecked<'a> {
    pub(crate) fn new(replica: &'a Replica, now: Now) -> Self {
        Self(View::new(replica, now))
    }

    pub(crate) fn status(&self, node: &Handle) -> Status {
        self.0.status_of(node)
    }

    /// Whom this node hears.
    pub(crate) fn signers(&self) -> Signers {
        self.0.signers()
    }

    /// Each is final, but the newest may be missing.
    pub(crate) fn known_committees(&self, page: PageQuery) -> Result<Page<Committee>> {
        self.0.committees(page)
    }

    /// See [`View::check_recipient`].
    pub(crate) fn check_recipient(&self, script: &Script, is_current: bool) -> Result<()> {
        self.0.check_recipient(script, is_current)
    }

    pub(crate) fn sample_if_ready(&self) -> Option<Sample> {
        self.0.unready().is_none().then(|| self.0.sample())
    }

    pub(crate) fn telling_sample(&self) -> Option<Sample> {
        self.0.telling_sample()
    }

    pub(crate) fn telling_election(&self) -> Option<Election> {
        self.0.telling_election()
    }

    pub(crate) fn telling_vault(&self) -> Option<VaultSummary> {
        self.0.telling_vault()
    }

    /// `None` until the node knows that it is no older than `ticket`.
    pub(crate) fn recovery_since(&self, ticket: Ticket) -> Option<Recovery> {
        self.0.replica.knows_the_recovery(ticket, self.0.now).then(|| self.0.recovery())
    }
}
