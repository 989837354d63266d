//! Which of the devices' words count in a [roll call](super::roll_call), and how many it takes.

use chain::Lookup::Found;
use primitives::{BasaltHeight, BlockId, Epoch, Height};
use signer::{Assurance, Word};

use crate::context::Context;

/// What the devices may have precommitted, for their words to count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Locks {
    /// Blocks that are final here.
    Sealed,
    /// Any block of this node's best chain.
    OnBestChain,
}

/// Where a node stood when a roll call began. A word counts only from between there and where the node stands now.
#[derive(Clone, Copy)]
pub(super) struct Outset {
    /// How far it had read Basalt.
    pub(super) basalt: BasaltHeight,
    /// What was final, if no seal showed it.
    settled: Option<Height>,
    office: Epoch,
}

impl Outset {
    pub(super) fn of(cx: &Context) -> Self {
        Self {
            basalt: basalt_height(cx),
            settled: cx.chain.settled_height(),
            office: cx.chain.office().epoch(),
        }
    }

    pub(super) fn is_level(self, cx: &Context, word: &Word) -> bool {
        word.assurance == Assurance::Full
            && word.office >= self.office
            && (cx.custody.basalt().is_unreachable() || word.basalt >= self.basalt)
            && Some(word.sealed) >= self.settled
            && !is_ahead(cx, word)
    }

    /// Whether enough of `words` count. A federation that was founded with a low emergency threshold must get by with a minority. That
    /// does not do if the other devices `may_have_gone_on`, since those could then have told another node more.
    pub(super) fn suffice(self, cx: &Context, words: &[Word], locks: Locks, may_have_gone_on: bool) -> bool {
        let count = self.counted(cx, words, locks).count();
        count >= words_needed(cx) && (is_majority(cx, count) || !may_have_gone_on)
    }

    /// Whether enough of them count without any whose device has precommitted a change of office that this node lacks.
    pub(super) fn rule_out_a_seating(self, cx: &Context, words: &[Word]) -> bool {
        self.counted(cx, words, Locks::Sealed).filter(|word| !has_open_seating(cx, word)).count()
            >= words_needed(cx)
    }

    /// The least Basalt height beyond which enough of their devices have not read.
    pub(super) fn devices_height(self, cx: &Context, words: &[Word]) -> Option<BasaltHeight> {
        let sure =
            words.iter().filter(|word| word.assurance == Assurance::Full && word.office >= self.office);
        let mut heights = Vec::from_iter(sure.map(|word| word.basalt));
        heights.sort_unstable();
        heights.get(words_needed(cx) - 1).copied()
    }

    fn counted<'a>(self, cx: &Context, words: &'a [Word], locks: Locks) -> impl Iterator<Item = &'a Word> {
        let has_reached_lock = move |word: &Word| match locks {
            // In an emergency that seal may never come. Once its block is settled, it can change nothing but who is in office.
            Locks::Sealed if has_open_seating(cx, word) => Some(word.height) <= self.settled,
            _ if word.height <= cx.chain.sealed().height => true,
            Locks::Sealed => false,
            Locks::OnBestChain => {
                matches!(cx.chain.on_best_chain(BlockId { height: word.height, hash: word.block }), Found(()))
            }
        };
        words.iter().filter(move |word| self.is_level(cx, word) && has_reached_lock(word))
    }
}

/// Whether the word states anything that this node lacks, apart from a lock.
pub(super) fn is_ahead(cx: &Context, word: &Word) -> bool {
    word.office > cx.chain.office().epoch()
        || word.seal > cx.chain.last_seal_number()
        || word.sealed > cx.chain.sealed().height
        || (!cx.custody.basalt().is_unreachable() && word.basalt > basalt_height(cx))
}

/// As many devices as can pay in an emergency. Of 15, those 8 are a majority, and include 4 signers of every seal, so 3 may lie about seals.
pub(super) fn words_needed(cx: &Context) -> usize {
    cx.devices_that_meet_every_seal().max(cx.chain.federation().emergency_threshold())
}

/// Whether any two roll calls have a device in common.
pub(crate) fn do_roll_calls_meet(cx: &Context) -> bool {
    is_majority(cx, words_needed(cx))
}

fn is_majority(cx: &Context, devices: usize) -> bool {
    2 * devices > cx.chain.federation().devices().len()
}

fn has_open_seating(cx: &Context, word: &Word) -> bool {
    word.seating > cx.chain.last_seal_number()
}

fn basalt_height(cx: &Context) -> BasaltHeight {
    cx.custody.basalt().height().unwrap_or_default()
}
