//! One transaction that a traitor wants signed, with the terms that it passes it off under.

use std::collections::BTreeMap;

use bitcoin::{Transaction, Txid};
use chain::Millis;
use vault::testing::forge_witness;
use vault::{Digest, Key, Seat};

use super::trick::Trick;
use crate::message::{Proposal, Share, Terms};
use crate::spend::Spend;
use crate::view::View;

/// How long a plot that wants every signature waits for more, once it has enough.
const STRAGGLERS: Millis = Millis(50);

pub(super) struct Plot {
    pub(super) trick: Trick,
    terms: Terms,
    spend: Spend,
    sighashes: Vec<Digest>,
    /// Verified, from accomplices and honest signers alike.
    shares: BTreeMap<Seat, Share>,
    has_quorum_since: Option<Millis>,
    pub(super) is_over: bool,
}

impl Plot {
    pub(super) fn new(trick: Trick, terms: Terms, spend: Spend) -> Self {
        let (sighashes, is_over) = (spend.sighashes(), trick == Trick::Withhold);
        Self { trick, terms, spend, sighashes, shares: BTreeMap::new(), has_quorum_since: None, is_over }
    }

    pub(super) fn txid(&self) -> Txid {
        self.spend.txid
    }

    pub(super) fn sighashes(&self) -> &[Digest] {
        &self.sighashes
    }

    pub(super) fn signers(&self) -> Vec<Key> {
        let signers = self.spend.vault.signers();
        signers.seats().filter_map(|seat| signers.key_at(seat)).collect()
    }

    pub(super) fn proposal(&self, view: &View) -> Proposal {
        let (basalt_block, basalt_height) = (view.books.block(), view.books.height());
        Proposal { txid: self.txid(), basalt_block, basalt_height, terms: self.terms.clone() }
    }

    pub(super) fn add(&mut self, signer: Key, share: &Share) {
        let is_valid = || {
            share.0.len() == self.sighashes.len()
                && self.sighashes.iter().zip(&share.0).all(|(sighash, it)| signer.verify(sighash, it))
        };
        if let Some(seat) = self.spend.vault.signers().seat_of(&signer)
            && !self.is_over
            && !self.shares.contains_key(&seat)
            && is_valid()
        {
            self.shares.insert(seat, share.clone());
        }
    }

    /// The signed transaction, once. Whatever it was priced for, its witness is the smallest or the fullest to be had.
    pub(super) fn finish(&mut self, now: Millis) -> Option<Transaction> {
        let (leaf, pads) = (self.spend.leaf(), self.trick == Trick::PadSweep);
        let quorum = (!self.is_over).then(|| leaf.smallest_quorum(self.shares.keys().copied()))??;
        if pads && now.since(*self.has_quorum_since.get_or_insert(now)) < STRAGGLERS {
            return None;
        }
        self.is_over = true;
        let share_of = |seat| self.shares.get(&seat).filter(|_| pads || quorum.contains(seat));
        let mut tx = self.spend.tx.clone();
        for (index, input) in tx.input.iter_mut().enumerate() {
            input.witness = forge_witness(leaf, |seat| share_of(seat)?.0.get(index).copied());
        }
        Some(tx)
    }
}
