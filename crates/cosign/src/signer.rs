//! A device's or a member's side of signing: judge each proposal, then sign it, hold it, or refuse it.
//!
//! A proposal often arrives a moment before the block or the seal that it rests on. Holding it saves the
//! coordinator a round trip.

use std::collections::BTreeMap;

use bitcoin::Txid;
use chain::Millis;
use vault::{Key, SecretKey};

use crate::context::Context;
use crate::custody::Action;
use crate::job::{Job, Task};
use crate::message::{Message, Proposal, Share, Terms};
use crate::pledges::Pledges;
use crate::policy::{self, Approved};
use crate::refusal::{Outlook, Refusal};
use crate::spending;
use crate::surveyor::Ticket;
use crate::timer::Timer;
use crate::view::View;

/// How long a proposal is held before "not yet" is sent as the answer.
const HOLD_FOR: Millis = Millis(1_000);
/// How many proposals of one coordinator may be held or being signed. An honest one has about ten.
const MAX_IN_HAND: usize = 32;
/// Judging a proposal means building its transaction, which a hostile coordinator could ask for without end. Each
/// one is charged this much time, and a coordinator may run this far into debt.
const PRICE_OF_JUDGING: Millis = Millis(10);
const MOST_DEBT: Millis = Millis(2_000);

pub(crate) struct Signer {
    keys: Vec<SecretKey>,
    held: Vec<Held>,
    /// How many signing jobs are out for each coordinator.
    signing: BTreeMap<Key, usize>,
    /// When each coordinator will be out of debt.
    paid_up_at: BTreeMap<Key, Millis>,
}

struct Held {
    coordinator: Key,
    proposal: Proposal,
    patience: Timer,
    /// The second look at the mempool that it is waiting for, or has had.
    survey: Option<Ticket>,
}

impl Signer {
    pub(crate) fn new(keys: Vec<SecretKey>) -> Self {
        Self { keys, held: Vec::new(), signing: BTreeMap::new(), paid_up_at: BTreeMap::new() }
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = Key> + '_ {
        self.keys.iter().map(SecretKey::key)
    }

    pub(crate) fn receive(&mut self, cx: &mut Context, coordinator: Key, proposal: Proposal) {
        let held = self.held.iter().filter(|held| held.coordinator == coordinator).count();
        let arrival =
            Held { coordinator, proposal, patience: Timer::started(cx.now, HOLD_FOR), survey: None };
        if cx.chain.genesis().federation.index_of(&coordinator).is_none() {
            return self.refuse(cx, &arrival, Refusal::NotACoordinator);
        }
        let in_hand = held + self.signing.get(&coordinator).unwrap_or(&0);
        let paid_up_at = self.paid_up_at.entry(coordinator).or_default();
        if in_hand < MAX_IN_HAND && paid_up_at.since(cx.now) < MOST_DEBT {
            *paid_up_at = cx.now.max(*paid_up_at) + PRICE_OF_JUDGING;
            self.held.push(arrival);
        } else {
            self.refuse(cx, &arrival, Refusal::Busy);
        }
    }

    /// Judges the held proposals again. `view` is `None` while this node may not sign.
    pub(crate) fn step(&mut self, cx: &mut Context, view: Option<&View>, pledges: &mut Pledges) {
        for mut held in std::mem::take(&mut self.held) {
            let awaits_survey = held.survey.is_some_and(|ticket| !cx.surveyor.has(ticket));
            let patient = held.patience.is_running(cx.now);
            if awaits_survey && patient {
                self.held.push(held);
                continue;
            }
            let verdict =
                view.ok_or(Refusal::NotReady).and_then(|view| policy::judge(view, cx.lock, &held.proposal));
            match verdict.map_err(|refusal| (refusal, refusal.outlook())) {
                Ok(approved) => self.sign(cx, &held, approved, pledges),
                Err((_, Outlook::NotYet)) if patient => self.held.push(held),
                Err((_, Outlook::NotYetSurveyed)) if held.survey.is_none() => {
                    let contested = spending::coin_in_question(&held.proposal.terms);
                    held.survey = Some(cx.surveyor.refresh_with_sweeps(contested));
                    self.held.push(held);
                }
                Err((refusal, _)) => self.refuse(cx, &held, refusal),
            }
        }
    }

    fn sign(&mut self, cx: &mut Context, held: &Held, approved: Approved, pledges: &mut Pledges) {
        if let Some(pledge) = approved.pledge() {
            pledges.add(pledge, cx.chain);
            cx.actions.push(Action::Sync);
        }
        let spend = approved.into_spend();
        let seated = self.keys.iter().filter(|key| spend.vault.signers().seat_of(&key.key()).is_some());
        let task = Task::Sign { coordinator: held.coordinator, keys: seated.cloned().collect(), spend };
        *self.signing.entry(held.coordinator).or_default() += 1;
        cx.actions.push(Action::Work(Job { urgent: held.proposal.terms.is_urgent(), task }));
    }

    pub(crate) fn signed(
        &mut self,
        cx: &mut Context,
        coordinator: Key,
        txid: Txid,
        shares: Vec<(Key, Share)>,
    ) {
        self.signing.entry(coordinator).and_modify(|jobs| *jobs = jobs.saturating_sub(1));
        for (from, share) in shares {
            cx.send(from, vec![coordinator], Message::Answer { txid, answer: Ok(share) });
        }
    }

    fn refuse(&self, cx: &mut Context, held: &Held, refusal: Refusal) {
        let Held { coordinator, proposal: Proposal { txid, terms, .. }, .. } = held;
        let kind = if matches!(terms, Terms::Payout(_)) { "payout" } else { "sweep" };
        tracing::debug!(%coordinator, %txid, kind, ?refusal, "refused a proposal");
        // The refusal may be that we do not know the address, so it comes from every key that has had a seat.
        let chain = cx.chain;
        let seated =
            |key: &Key| crate::view::vaults(chain).rev().any(|vault| vault.signers().seat_of(key).is_some());
        for from in self.keys().filter(seated) {
            cx.send(from, vec![*coordinator], Message::Answer { txid: *txid, answer: Err(refusal) });
        }
    }
}
