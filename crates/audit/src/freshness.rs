//! Whether an audit speaks of the present. A node can hide all that became final after some block.

use std::collections::BTreeSet;

use chain::Lookup::Found;
use primitives::BlockId;
use serde::Serialize;
use signer::{Assurance, Word, Words};

use crate::{Finding, Replayed, VaultHistory};

/// What shows that the node has hidden nothing final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Freshness {
    /// Both layers have signed for a block that is as new as Basalt's buried ones.
    BothLayers,
    /// There is an emergency, and as many devices as can pay in it say that nothing later is final. The members have said nothing.
    DevicesWord,
}

/// Whether `words` were given at the end of `basalt` or later, if they are genuine.
pub fn are_as_new_as(words: &Words, basalt: &VaultHistory) -> bool {
    words.words.iter().all(|word| word.basalt >= basalt.height())
}

impl Replayed {
    /// Whether a report of [`reconcile`](Self::reconcile) speaks of the present. `words` must have been fetched before the seals.
    ///
    /// A hidden credit leaves the vault short only if a reorg has undone it. That buries later Basalt blocks than the newest final block knows
    /// of, and leaves Basalt longer than any device had seen it before.
    pub fn check_is_up_to_date(
        &self,
        basalt: &VaultHistory,
        words: Option<&Words>,
    ) -> Result<Freshness, Finding> {
        let newest = self.shown.into_iter().fold(basalt.relies_on(), Ord::max);
        if matches!(self.chain.header(newest), Found(header) if basalt.is_known_to(&header)) {
            Ok(Freshness::BothLayers)
        } else if words.is_some_and(|words| self.reaches_all_that_is_final(basalt, words)) {
            Ok(Freshness::DevicesWord)
        } else {
            Err(Finding::OutOfDate(newest, basalt.buried_height()))
        }
    }

    /// It takes as many words as a node's own roll call does. Before the deadline they are not enough, since a seal can then be had.
    fn reaches_all_that_is_final(&self, basalt: &VaultHistory, words: &Words) -> bool {
        let (office, federation) = (&self.chain.office().signers, self.chain.federation());
        let is_reached = |word: &&Word| {
            word.assurance == Assurance::Full
                && word.basalt >= basalt.height()
                && word.office == office.epoch()
                && word.seal <= self.chain.last_seal_number()
                && matches!(
                    self.chain.on_best_chain(BlockId { height: word.height, hash: word.block }),
                    Found(())
                )
        };
        let devices =
            BTreeSet::from_iter(words.signed(&self.chain).filter(is_reached).map(|word| word.device));
        let meet_every_seal = federation.devices().len() - federation.threshold() + 1;
        basalt.height() >= office.deadline()
            && devices.len() >= meet_every_seal.max(federation.emergency_threshold())
    }
}
