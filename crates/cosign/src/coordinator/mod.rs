//! A device's other job: proposing payouts and sweeps, gathering their signatures, and broadcasting them.
//!
//! A coordinator holds no power and keeps nothing on disk. Whatever happens to it, the next one goes on from
//! what Basalt shows.

mod bid;
mod collection;
mod doubts;
mod dust;
mod payouts;
pub(crate) mod plan;
mod race;
mod roster;
mod session;
mod stalls;
mod stock;
mod sweeps;
mod turn;

use std::sync::Arc;

use bitcoin::Txid;
use vault::Key;

use self::collection::Collection;
use self::payouts::Payouts;
use self::roster::Roster;
use self::session::Session;
use self::sweeps::Sweeps;
use crate::basalt::PendingPayout;
use crate::context::Context;
use crate::job::Step;
use crate::message::{Message, SessionId, Share};
use crate::refusal::Refusal;
use crate::rounds::Culprits;
use crate::view::View;

pub(crate) struct Coordinator {
    key: Key,
    roster: Roster,
    payouts: Payouts,
    sweeps: Sweeps,
}

impl Coordinator {
    pub(crate) fn new(key: Key) -> Self {
        Self { key, roster: Roster::default(), payouts: Payouts::default(), sweeps: Sweeps::default() }
    }

    pub(crate) fn step(&mut self, cx: &mut Context, view: &View, mempool_version: u64) {
        self.payouts.step(cx, view, self.key, &mut self.roster, mempool_version);
        self.sweeps.step(cx, view, self.key, &mut self.roster);
    }

    pub(crate) fn hear(&mut self, from: Key, txid: Txid, answer: Result<Share, Refusal>) {
        if let Err(refusal) = answer {
            tracing::debug!(%from, %txid, ?refusal, "a signer refused");
        }
        if let Some(collection) = self.collection(txid) {
            collection.hear(from, answer);
        }
    }

    /// Takes a signer's nonces or partial signatures.
    pub(crate) fn receive_for_session(&mut self, cx: &Context, from: Key, message: &Message) {
        self.payouts.races.receive(cx.now, from, message);
        self.sessions().for_each(|session| session.receive(cx.now, from, message));
    }

    pub(crate) fn worked(&mut self, id: SessionId, result: Result<Step, Culprits>) {
        if let Some(session) = self.sessions().find(|session| session.id() == id) {
            session.worked(result);
        }
    }

    pub(crate) fn verified(&mut self, cx: &Context, txid: Txid, signer: Key, share: Arc<Share>, valid: bool) {
        if !valid {
            tracing::warn!(%signer, %txid, "left out a bad signature");
            self.roster.doubt(cx, [signer]);
        }
        if let Some(collection) = self.collection(txid) {
            collection.verified(signer, share, valid);
        }
    }

    /// Takes Basalt's answer to a broadcast. Returns the payout, if it was one and Basalt accepted it.
    pub(crate) fn broadcast_done(
        &mut self,
        cx: &mut Context,
        txid: Txid,
        outcome: Result<(), String>,
    ) -> Option<PendingPayout> {
        if let Err(reason) = &outcome {
            tracing::info!(%txid, reason, "Basalt did not take a transaction");
        }
        self.sweeps.broadcast_done(txid);
        self.payouts.broadcast_done(cx, txid, outcome.is_ok())
    }

    fn sessions(&mut self) -> impl Iterator<Item = &mut Session> {
        self.payouts.session().into_iter().chain(&mut self.sweeps.sessions)
    }

    fn collection(&mut self, txid: Txid) -> Option<&mut Collection> {
        self.payouts.collection(txid).or_else(|| self.sweeps.collection(txid))
    }
}
