//! One transaction that a traitor wants signed, with the terms that it passes it off under.

use std::collections::BTreeMap;

use bitcoin::{Transaction, Txid};
use vault::{Digest, Key, Seat};

use super::trick::Trick;
use crate::message::{Proposal, Share, Terms};
use crate::spend::Spend;
use crate::view::View;

pub(super) struct Plot {
    pub(super) trick: Trick,
    terms: Terms,
    spend: Spend,
    sighashes: Vec<Digest>,
    /// Verified, from accomplices and honest signers alike.
    shares: BTreeMap<Seat, Share>,
    pub(super) is_over: bool,
}

impl Plot {
    pub(super) fn new(trick: Trick, terms: Terms, spend: Spend) -> Self {
        let (sighashes, is_over) = (spend.sighashes(), trick == Trick::Withhold);
        Self { trick, terms, spend, sighashes, shares: BTreeMap::new(), is_over }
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

    /// The signed transaction, once. Its witness is the smallest to be had, whatever it was priced for.
    pub(super) fn finish(&mut self) -> Option<Transaction> {
        let leaf = self.spend.leaf();
        let quorum = (!self.is_over).then(|| leaf.smallest_quorum(self.shares.keys().copied()))??;
        self.is_over = true;
        let mut tx = self.spend.tx.clone();
        for (index, input) in tx.input.iter_mut().enumerate() {
            input.witness = leaf.witness(&quorum, |seat| self.shares.get(&seat)?.0.get(index).copied())?;
        }
        Some(tx)
    }
}
