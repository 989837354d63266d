//! Each signer's last answer to this coordinator, and Basalt's, so that people can see who holds a transaction up. No rule reads it.
//!
//! It only watches the messages go by. A signer has an entry only once it was asked, so strangers cannot fill it.

use std::collections::{BTreeMap, VecDeque};

use bitcoin::Txid;
use books::basalt::{Failure, Ground};
use policy::tx::proposal::{Proposal, Terms};
use policy::tx::refusal::Refusal;
use primitives::{Epoch, Key, Millis, Timer};

use crate::protocol::message::{MAX_SEATS, Message, NoncesId};
use crate::timeouts;

/// More transactions than are ever open at once. A signer's share is taken over these.
const MAX_PROPOSALS: usize = 256;
/// Beyond this many entries, those that say nothing about the present are dropped.
const MAX_ENTRIES: usize = 1_024;

/// What signers are asked to sign. A signer may refuse one and sign another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Duty {
    /// The payouts.
    Payout,
    /// The forwards of this set.
    Forward(Epoch),
    /// The sweeps of this set.
    Sweep(Epoch),
}

/// What a signer did with a proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Response {
    /// It sent its signatures.
    Signed,
    /// It says that it is still signing.
    Signing,
    /// It gave a reason not to sign.
    Refused(Refusal),
    /// Its signatures were not valid.
    Invalid,
    /// It has not answered.
    Silent,
}

/// A signer's last answer about one duty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LastAnswer {
    /// The signer.
    pub key: Key,
    /// What it was asked to sign.
    pub duty: Duty,
    /// What it did.
    pub response: Response,
    /// How long ago it was last asked or heard.
    pub age: Millis,
    /// Whether it has lately failed to sign for longer than a race with a new block explains.
    pub withholds: bool,
}

#[derive(Default)]
pub(super) struct Answers {
    /// How long a signer may need for each signature, before it counts as silent.
    pub(super) operation: Millis,
    /// The newest first.
    proposals: VecDeque<Proposed>,
    entries: BTreeMap<(Duty, Key), Entry>,
    rejections: BTreeMap<Duty, Rejections>,
}

/// One transaction, however often it was proposed.
struct Proposed {
    txid: Txid,
    duty: Duty,
    /// Those of its last sessions.
    nonces: Vec<NoncesId>,
    /// Who was asked, and whether each has signed.
    signed: BTreeMap<Key, bool>,
}

/// The broadcasts for one duty that have failed in a row.
struct Rejections {
    first: Millis,
    last: Millis,
    txid: Txid,
    reason: String,
}

#[derive(Default)]
struct Entry {
    response: Option<Response>,
    /// When it was last asked or heard.
    at: Millis,
    /// When it was first asked since it was last heard, plus the time that a slow key needs for that.
    awaited_since: Option<Millis>,
    /// The first and the last of its refusals in a row.
    refusals: Option<(Millis, Millis)>,
    /// Most signatures are never checked, so after invalid ones the next count as invalid too, for a while or until some pass.
    distrust: Timer,
    is_logged: bool,
}

impl Answers {
    pub(super) fn sent(&mut self, now: Millis, to: &[Key], message: &Message) {
        let (Proposal { txid, terms, .. }, mut nonces, inputs) = match message {
            Message::Proposal(proposal) => (proposal, Vec::new(), 0),
            Message::SessionProposal(it) => (&it.proposal, it.nonces.clone(), it.sums.len()),
            _ => return,
        };
        let (duty, due) =
            (Duty::of(terms), now + timeouts::for_keys(self.operation, terms.priority(), inputs));
        let earlier =
            self.proposals.iter().position(|it| it.txid == *txid).and_then(|it| self.proposals.remove(it));
        // A session with two keys sends each layer its own nonces.
        nonces.extend(earlier.iter().flat_map(|it| it.nonces.iter().take(MAX_SEATS)));
        let mut signed = BTreeMap::from_iter(to.iter().map(|&key| (key, false)));
        signed.extend(earlier.into_iter().flat_map(|it| it.signed));
        self.proposals.push_front(Proposed { txid: *txid, duty, nonces, signed });
        self.proposals.truncate(MAX_PROPOSALS);
        if self.entries.len() > MAX_ENTRIES {
            self.entries.retain(|_, entry| entry.is_recent(now));
        }
        for &key in to {
            let entry = self.entries.entry((duty, key)).or_default();
            if !entry.is_recent(now) {
                *entry = Entry { response: entry.response, ..Entry::default() };
            }
            (entry.at, entry.awaited_since) = (now, entry.awaited_since.or(Some(due)));
            let withheld = entry.response(now).filter(|_| entry.withholds(now));
            if let (false, Some(response)) =
                (std::mem::replace(&mut entry.is_logged, withheld.is_some()), withheld)
            {
                tracing::warn!(signer = %key, ?response, "a signer refuses or fails to sign a {}", terms.kind());
            }
        }
    }

    /// Takes an answer about the transaction `txid`.
    pub(super) fn received(&mut self, now: Millis, from: Key, txid: Txid, response: Response) {
        let Some(proposed) = self.proposals.iter_mut().find(|it| it.txid == txid) else { return };
        let Some(entry) = self.entries.get_mut(&(proposed.duty, from)) else { return };
        let first_refusal = entry.refusals.map_or(now, |(first, _)| first);
        entry.refusals = matches!(response, Response::Refused(_)).then_some((first_refusal, now));
        let is_distrusted = response == Response::Signed && entry.distrust.is_running(now);
        let response = if is_distrusted { Response::Invalid } else { response };
        (entry.response, entry.at, entry.awaited_since) = (Some(response), now, None);
        match response {
            Response::Signed => _ = proposed.signed.insert(from, true),
            // A block has overtaken the proposal, so nobody could sign it.
            Response::Refused(Refusal::BehindOnBasalt) => _ = proposed.signed.remove(&from),
            _ => {}
        }
    }

    /// Takes the verdict on the signatures that `from` sent for `txid`.
    pub(super) fn verified(&mut self, from: Key, txid: Txid, valid: bool) {
        let Some(proposed) = self.proposals.iter_mut().find(|it| it.txid == txid) else { return };
        let Some(entry) = self.entries.get_mut(&(proposed.duty, from)) else { return };
        proposed.signed.insert(from, valid);
        (entry.response, entry.distrust) = if valid {
            (Some(Response::Signed), Timer::default())
        } else {
            (Some(Response::Invalid), Timer::started(entry.at, timeouts::ANSWER_TELLS_FOR))
        };
    }

    fn duty_of(&self, txid: Txid) -> Option<Duty> {
        self.proposals.iter().find(|it| it.txid == txid).map(|it| it.duty)
    }

    /// Takes the second round of a session.
    pub(super) fn signed_with(&mut self, now: Millis, from: Key, nonces: NoncesId) {
        if let Some(proposed) = self.proposals.iter().find(|it| it.nonces.contains(&nonces)) {
            self.received(now, from, proposed.txid, Response::Signed);
        }
    }

    /// How many of the latest transactions `key` was asked to sign, and how many of those it signed.
    pub(super) fn share(&self, key: &Key) -> (usize, usize) {
        let answers = self.proposals.iter().filter_map(|it| it.signed.get(key));
        answers.fold((0, 0), |(asked, signed), &has_signed| (asked + 1, signed + usize::from(has_signed)))
    }

    /// Takes Basalt's answer to the broadcast of `txid`.
    pub(super) fn broadcast_done(&mut self, now: Millis, txid: Txid, failure: Option<&Failure>) {
        let Some(duty) = self.duty_of(txid) else { return };
        self.rejections.retain(|_, it| it.is_recent(now));
        let before = self.rejections.remove(&duty);
        let Some(failure) = failure else { return };
        // Each seal changes a payout. Two different forwards may each just have lost a race with another device's.
        let is_no_race =
            duty == Duty::Payout || !matches!(failure.ground(), Some(Ground::Fee | Ground::Spent));
        let reason = failure.to_string();
        let before = before.filter(|it| is_no_race || it.txid == txid);
        let rejections =
            Rejections { first: before.as_ref().map_or(now, |it| it.first), last: now, txid, reason };
        if rejections.have_lasted() && !before.is_some_and(|it| it.have_lasted()) {
            tracing::warn!(%txid, ?duty, reason = rejections.reason, "Basalt keeps rejecting what was signed");
        }
        self.rejections.insert(duty, rejections);
    }

    /// Basalt's reason, if it keeps rejecting the transactions for `duty`.
    pub(super) fn rejection(&self, now: Millis, duty: Duty) -> Option<&str> {
        Some(&self.rejections.get(&duty).filter(|it| it.is_recent(now) && it.have_lasted())?.reason)
    }

    pub(super) fn last(&self, now: Millis) -> impl Iterator<Item = LastAnswer> {
        self.entries.iter().filter_map(move |(&(duty, key), entry)| {
            let (response, withholds) = (entry.response(now)?, entry.withholds(now));
            Some(LastAnswer { key, duty, response, age: now.since(entry.at), withholds })
        })
    }
}

impl Rejections {
    fn is_recent(&self, now: Millis) -> bool {
        now.since(self.last) < timeouts::ANSWER_TELLS_FOR
    }

    fn have_lasted(&self) -> bool {
        self.last.since(self.first) >= timeouts::WITHHOLDS_AFTER
    }
}

impl Entry {
    fn is_recent(&self, now: Millis) -> bool {
        now.since(self.at) < timeouts::ANSWER_TELLS_FOR
    }

    fn is_silent(&self, now: Millis) -> bool {
        self.awaited_since.is_some_and(|since| now.since(since) >= timeouts::WITHHOLDS_AFTER)
    }

    fn response(&self, now: Millis) -> Option<Response> {
        if self.is_silent(now) { Some(Response::Silent) } else { self.response }
    }

    fn withholds(&self, now: Millis) -> bool {
        let keeps_refusing =
            self.refusals.is_some_and(|(first, last)| last.since(first) >= timeouts::WITHHOLDS_AFTER);
        self.is_recent(now)
            && (keeps_refusing || matches!(self.response(now), Some(Response::Silent | Response::Invalid)))
    }
}

impl Duty {
    pub(super) fn of(terms: &Terms) -> Self {
        match terms {
            Terms::Payout(_) => Self::Payout,
            Terms::Sweep(terms) => Self::Sweep(terms.from),
            Terms::Forward(terms) => Self::Forward(terms.from),
            Terms::Joint(terms) => Self::Forward(terms.signers),
        }
    }
}
