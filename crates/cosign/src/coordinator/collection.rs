//! Gathers the signatures for one transaction that spends by the script.
//!
//! Only the shares that go into the witness are verified, and only once there are enough of them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::Transaction;
use chain::Millis;
use vault::{Digest, Key, Quorum, Seat, Way};

use crate::context::Context;
use crate::custody::Action;
use crate::job::{Job, Task};
use crate::message::{Message, Proposal, Share, Terms};
use crate::refusal::Refusal;
use crate::spend::Spend;
use crate::view::View;

pub(super) struct Collection {
    pub(super) spend: Spend,
    pub(super) started: Millis,
    own_key: Key,
    proposal: Proposal,
    /// The signers who have not been asked yet.
    spared: BTreeSet<Seat>,
    sighashes: Arc<[Digest]>,
    answers: BTreeMap<Seat, Answer>,
    /// Kept unless one of its shares is bad, so that late arrivals cause no more verifying.
    chosen: Option<Quorum>,
}

enum Answer {
    Unchecked(Arc<Share>),
    Checking,
    Valid(Arc<Share>),
    Invalid,
    Refused,
}

/// How far a collection has come.
pub(super) enum Progress {
    Waiting,
    /// Both thresholds are met, but only by more members than the fee was set for.
    Oversize {
        members: u8,
    },
    /// Too many have refused.
    Hopeless,
    Signed(Transaction),
}

impl Collection {
    /// Asks every signer of the address, not only those that seem to be there.
    pub(super) fn start(cx: &mut Context, view: &View, own_key: Key, spend: Spend, terms: Terms) -> Self {
        let mut collection = Self::new(cx, view, own_key, spend, terms);
        collection.ask(cx, |_| true);
        collection
    }

    pub(super) fn terms(&self) -> &Terms {
        &self.proposal.terms
    }

    /// Nobody is asked yet.
    pub(super) fn new(cx: &Context, view: &View, own_key: Key, spend: Spend, terms: Terms) -> Self {
        Self {
            started: cx.now,
            own_key,
            proposal: Proposal::new(view, spend.txid, terms),
            spared: spend.vault.signers().seats().collect(),
            sighashes: spend.sighashes().into(),
            answers: BTreeMap::new(),
            chosen: None,
            spend,
        }
    }

    /// Sends the proposal to those of the `wanted` signers who have not had it.
    pub(super) fn ask(&mut self, cx: &mut Context, wanted: impl Fn(Seat) -> bool) {
        let seats = self.spared.extract_if(.., |&seat| wanted(seat));
        let keys: Vec<Key> = seats.filter_map(|seat| self.spend.vault.signers().key_at(seat)).collect();
        if !keys.is_empty() {
            cx.send(self.own_key, keys, Message::Proposal(self.proposal.clone()));
        }
    }

    /// Whether some signers have not been asked, and those who were have not made a quorum.
    pub(super) fn could_use_more(&self) -> bool {
        self.chosen.is_none() && !self.spared.is_empty()
    }

    /// A share may follow a refusal, since two machines can hold one key. Nothing follows a share.
    pub(super) fn hear(&mut self, from: Key, answer: Result<Share, Refusal>) {
        let Some(seat) = self.spend.vault.signers().seat_of(&from) else { return };
        if matches!(self.answers.get(&seat), None | Some(Answer::Refused)) {
            self.answers
                .insert(seat, answer.map_or(Answer::Refused, |share| Answer::Unchecked(Arc::new(share))));
        }
    }

    pub(super) fn verified(&mut self, signer: Key, share: Arc<Share>, valid: bool) {
        let Some(seat) = self.spend.vault.signers().seat_of(&signer) else { return };
        self.answers.insert(seat, if valid { Answer::Valid(share) } else { Answer::Invalid });
        self.chosen.take_if(|quorum| !valid && quorum.contains(seat));
    }

    pub(super) fn advance(&mut self, cx: &mut Context) -> Progress {
        if self.chosen.is_none() {
            let leaf = self.spend.leaf();
            match leaf.smallest_quorum(self.seats_where(|_, answer| answer.is_some_and(Answer::is_usable))) {
                Some(quorum) if self.has_room_for(&quorum) => self.choose(cx, quorum),
                Some(quorum) => return Progress::Oversize { members: quorum.members() as u8 },
                None => {
                    let may_sign = |key, answer: Option<&Answer>| {
                        answer.map_or(cx.live.contains(&key), Answer::is_usable)
                    };
                    let possible = leaf.smallest_quorum(self.seats_where(may_sign)).is_some();
                    return if possible { Progress::Waiting } else { Progress::Hopeless };
                }
            }
        }
        self.assemble().map_or(Progress::Waiting, Progress::Signed)
    }

    /// The signers who were asked and have not given a share that could be used.
    pub(super) fn absent(&self) -> Vec<Key> {
        let seats = self.seats_where(|_, answer| !answer.is_some_and(Answer::is_usable));
        let asked = seats.into_iter().filter(|seat| !self.spared.contains(seat));
        asked.filter_map(|seat| self.spend.vault.signers().key_at(seat)).collect()
    }

    fn has_room_for(&self, quorum: &Quorum) -> bool {
        matches!(self.spend.way, Way::Script { members, .. } if quorum.members() <= members.into())
    }

    fn seats_where(&self, wanted: impl Fn(Key, Option<&Answer>) -> bool) -> Vec<Seat> {
        let signers = self.spend.vault.signers();
        let is_wanted =
            |seat: &Seat| signers.key_at(*seat).is_some_and(|key| wanted(key, self.answers.get(seat)));
        signers.seats().filter(is_wanted).collect()
    }

    fn choose(&mut self, cx: &mut Context, quorum: Quorum) {
        for seat in quorum.seats() {
            if let Some(Answer::Unchecked(share)) = self.answers.get(&seat)
                && let Some(signer) = self.spend.vault.signers().key_at(seat)
            {
                let (txid, sighashes, share) = (self.spend.txid, self.sighashes.clone(), share.clone());
                let task = Task::Verify { txid, signer, sighashes, share };
                cx.actions.push(Action::Work(Job { priority: self.proposal.terms.priority(), task }));
                self.answers.insert(seat, Answer::Checking);
            }
        }
        self.chosen = Some(quorum);
    }

    fn assemble(&self) -> Option<Transaction> {
        let quorum = self.chosen.as_ref()?;
        let valid_share = |seat| match self.answers.get(&seat)? {
            Answer::Valid(share) => Some((seat, share)),
            _ => None,
        };
        let shares: BTreeMap<_, _> = quorum.seats().map(valid_share).collect::<Option<_>>()?;
        let mut tx = self.spend.tx.clone();
        for (index, input) in tx.input.iter_mut().enumerate() {
            input.witness =
                self.spend.leaf().witness(quorum, |seat| shares.get(&seat)?.0.get(index).copied())?;
        }
        Some(tx)
    }
}

impl Answer {
    fn is_usable(&self) -> bool {
        matches!(self, Self::Unchecked(_) | Self::Checking | Self::Valid(_))
    }
}
