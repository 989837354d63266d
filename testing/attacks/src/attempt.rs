//! One transaction that an adversary wants signed, with the terms that it passes it off under.

use std::collections::BTreeMap;

use bitcoin::{Transaction, Txid};
use cosign::protocol::message::{Message, SessionId, Signatures};
use policy::tx::proposal::{Proposal, Terms};
use policy::tx::spend::Spend;
use policy::view::chains::View;
use primitives::{Digest, Key, Millis, SecretKey};
use vault::testing::forge_witness;
use vault::{Seat, SpendPath};

use crate::actions::AdversaryAction;
use crate::attack::Attack;
use crate::session::Session;

/// How long an attempt that wants every signature waits for more, once it has enough.
const STRAGGLERS: Millis = Millis(50);

pub(crate) struct Attempt {
    pub(crate) attack: Attack,
    proposal: Proposal,
    spend: Spend,
    /// With the key that runs it, unless the spend is by the script.
    session: Option<(Key, Session)>,
    /// Only of a spend by the script.
    sighashes: Vec<Digest>,
    /// Verified, from accomplices and honest signers alike.
    by_seat: BTreeMap<Seat, Signatures>,
    has_quorum_since: Option<Millis>,
    pub(crate) is_over: bool,
}

impl Attempt {
    pub(crate) fn new(view: &View, attack: Attack, terms: Terms, spend: Spend) -> Self {
        Self {
            attack,
            proposal: Proposal::new(view, spend.txid, terms),
            session: None,
            sighashes: if matches!(spend.spend_path, SpendPath::Script { .. }) {
                spend.sighashes()
            } else {
                Vec::new()
            },
            by_seat: BTreeMap::new(),
            has_quorum_since: None,
            is_over: attack == Attack::Withhold,
            spend,
        }
    }

    pub(crate) fn is_same(&self, other: &Self) -> bool {
        (self.txid(), self.spend.spend_path) == (other.txid(), other.spend.spend_path)
    }

    pub(crate) fn inputs(&self) -> usize {
        self.spend.tx.input.len()
    }

    pub(crate) fn txid(&self) -> Txid {
        self.spend.txid
    }

    pub(crate) fn sighashes(&self) -> &[Digest] {
        &self.sighashes
    }

    pub(crate) fn signers(&self) -> Vec<Key> {
        let signers = self.spend.vault.signers();
        signers.seats().filter_map(|seat| signers.key_at(seat)).collect()
    }

    /// The first message to the signers.
    pub(crate) fn begin(&mut self, from: Key, now: Millis) -> Message {
        if matches!(self.spend.spend_path, SpendPath::Script { .. }) {
            return Message::Proposal(self.proposal.clone());
        }
        let id = SessionId(Digest::of("plot", &(&self.proposal, from, now)));
        let (session, request) = Session::start(id, &self.spend);
        self.session = Some((from, session));
        request
    }

    pub(crate) fn second_round(&mut self, gang: &BTreeMap<Key, SecretKey>) -> Vec<AdversaryAction> {
        let Some((from, session)) = &mut self.session else { return Vec::new() };
        let messages = session.propose(&self.spend, &self.proposal, gang).into_iter().flatten();
        messages.map(|(to, message)| AdversaryAction::Send { from: *from, to, message }).collect()
    }

    pub(crate) fn overhear(&mut self, from: Key, message: &Message) {
        match (&mut self.session, message) {
            (Some((_, session)), _) => session.overhear(from, message),
            (None, Message::Answer { txid, answer: Ok(signatures) }) if *txid == self.spend.txid => {
                self.add(from, signatures)
            }
            (None, _) => {}
        }
    }

    pub(crate) fn add(&mut self, signer: Key, signatures: &Signatures) {
        let is_valid = || {
            signatures.0.len() == self.sighashes.len()
                && self.sighashes.iter().zip(&signatures.0).all(|(sighash, it)| signer.verify(sighash, it))
        };
        if let Some(seat) = self.spend.vault.signers().seat_of(&signer)
            && !self.is_over
            && !self.by_seat.contains_key(&seat)
            && is_valid()
        {
            self.by_seat.insert(seat, signatures.clone());
        }
    }

    /// The signed transaction, once. Whatever it was priced for, its witness is the smallest or the fullest to be had.
    pub(crate) fn finish(&mut self, now: Millis) -> Option<Transaction> {
        if let Some((_, session)) = &mut self.session {
            return session.finish().inspect(|_| self.is_over = true);
        }
        let (leaf, pads) = (
            self.spend.leaf(),
            matches!(self.attack, Attack::PadSweep | Attack::Underpay | Attack::PadWitness),
        );
        let quorum = (!self.is_over).then(|| leaf.smallest_quorum(self.by_seat.keys().copied()))??;
        if pads && now.since(*self.has_quorum_since.get_or_insert(now)) < STRAGGLERS {
            return None;
        }
        self.is_over = true;
        let share_of = |seat| self.by_seat.get(&seat).filter(|_| pads || quorum.contains(seat));
        let mut tx = self.spend.tx.clone();
        for (index, input) in tx.input.iter_mut().enumerate() {
            let at_vault = forge_witness(leaf, |seat| share_of(seat)?.0.get(index).copied());
            input.witness = self.spend.script_witness(index, at_vault);
        }
        Some(tx)
    }
}
