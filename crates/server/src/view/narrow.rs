//! What a node may show although it is not current on both chains. Whatever is not listed here needs both.

use std::sync::Arc;

use api::{
    Account, Amendments, Committee, Election, Page, PageQuery, Quote, Recovery, RequestQuery, Sample,
    Signers, Status, VaultSummary,
};
use bitcoin::{Script, ScriptBuf};
use chain::{Block, Chain, Reference, Request, Seal};
use primitives::{BasaltHeight, BlockId, Height, Key, Now, Sats};
use replica::{Needs, Replica, Standing, Unready};

use super::need::{OnBestChain, OnLarkspur, Unchecked};
use super::{Snapshot, View};
use crate::Handle;
use crate::error::Result;

impl OnLarkspur<&Snapshot> {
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

    pub(crate) fn check_history(&self) -> Result<()> {
        self.0.check_history()
    }

    pub(crate) fn sealed(&self) -> Height {
        self.0.sealed()
    }

    pub(crate) fn blocks(&self, page: PageQuery) -> Result<Page<Block>> {
        self.0.blocks(page)
    }

    pub(crate) fn seals(&self, page: PageQuery) -> Result<Page<Seal>> {
        self.0.seals(page)
    }
}

impl OnBestChain<&Snapshot> {
    /// See [`Chain::is_open`].
    pub(crate) fn is_open(&self, request: &Request) -> bool {
        self.0.chain.is_open(request)
    }
}

impl OnLarkspur<View<'_>> {
    pub(crate) fn emergency_words(&self) -> Option<api::Encoded> {
        self.0.replica.emergency_words().map(api::Encoded::of)
    }

    pub(crate) fn amendments(&self) -> Amendments {
        self.0.amendments()
    }

    pub(crate) fn committees(&self, page: PageQuery) -> Result<Page<Committee>> {
        self.0.committees(page)
    }

    pub(crate) fn election(&self) -> Election {
        self.0.election()
    }

    pub(crate) fn check_recipient(&self, script: &Script) -> Result<()> {
        self.0.check_recipient(script)
    }
}

impl<'a> Unchecked<'a> {
    pub(crate) fn new(replica: &'a Replica, now: Now) -> Self {
        Self::of(View::new(replica, now))
    }

    pub(crate) fn status(&self, node: &Handle) -> Status {
        self.0.status_of(node)
    }

    /// Its chain, its buried Basalt height, and the block on which the baton there relies. A client checks all that comes of these.
    pub(crate) fn to_prove_from(&self) -> (Arc<Chain>, Option<(BasaltHeight, BlockId)>) {
        let anchor = self.0.custody.basalt().buried_baton().map(|(height, baton)| (height, baton.relies_on));
        (self.0.chain.snapshot(), anchor)
    }

    /// Whom this node hears.
    pub(crate) fn signers(&self) -> Signers {
        self.0.signers()
    }

    /// Each is final, but the newest may be missing.
    pub(crate) fn known_committees(&self, page: PageQuery) -> Result<Page<Committee>> {
        self.0.committees(page)
    }

    /// See [`View::check_recipient`]. `standing` may have a roll call behind it.
    pub(crate) fn check_recipient(&self, script: &Script, standing: &Standing) -> Result<()> {
        self.0.check_recipient(script)?;
        if script.is_p2tr() {
            standing.check(Needs::NO_MISSED_OFFICE)?;
        }
        Ok(())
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

    pub(crate) fn recovery(&self, standing: &Standing) -> std::result::Result<Recovery, Unready> {
        standing.check(Needs::RECOVERY).map(|()| self.0.recovery())
    }
}
