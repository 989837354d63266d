//! What a device has asked the members since it started, and what they have answered.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;

use chain::Chain;
use primitives::{BasaltHeight, BlockId, Digest, Epoch, Key, Weight};
use vault::SignerSet;

use crate::vouch::{Objection, Vouch, sets_to_ask, weight_to_vouch};

/// Answers about this many of the last blocks still count, since blocks can come faster than answers.
const OPEN_QUESTIONS: usize = 8;

#[derive(Default)]
pub(crate) struct Canvass {
    /// How often it has begun afresh.
    attempt: u64,
    /// Newest first.
    questions: VecDeque<Question>,
    /// The last word of each member that has answered: `None` if that was a vouch.
    heard: BTreeMap<Key, Option<Objection>>,
}

struct Question {
    block: BlockId,
    challenge: Digest,
    /// Verified, each with its Basalt height.
    vouches: BTreeMap<Key, BasaltHeight>,
}

/// What the members of one set have last said, if too few of them vouch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shortfall {
    /// The set.
    pub epoch: Epoch,
    /// The weight that vouches.
    pub vouching: Weight,
    /// The weight that must.
    pub needed: Weight,
    /// The weight that has each objection.
    pub objecting: BTreeMap<Objection, Weight>,
    /// The weight that is away, or runs a build which cannot vouch.
    pub silent: Weight,
}

impl Canvass {
    /// Forgets every answer, and makes those on their way worthless.
    pub(crate) fn begin_afresh(&mut self) {
        if !self.questions.is_empty() {
            *self = Self { attempt: self.attempt + 1, ..Self::default() };
        }
    }

    /// The challenge for `block`, and the members that have yet to vouch for it.
    pub(crate) fn ask(
        &mut self,
        chain: &Chain,
        entropy: [u8; 32],
        block: BlockId,
    ) -> Option<(Digest, Vec<Key>)> {
        let sets = sets_to_ask(chain, block)?;
        if self.questions.iter().all(|it| it.block != block) {
            let challenge = Digest::of("recall/members", &(entropy, self.attempt, block));
            self.questions.push_front(Question { block, challenge, vouches: BTreeMap::new() });
            self.questions.truncate(OPEN_QUESTIONS);
            self.heard.retain(|key, _| is_member(&sets, key));
        }
        let question = self.questions.iter().find(|it| it.block == block)?;
        let members = sets.iter().flat_map(|set| set.members()).map(|it| it.key);
        Some((question.challenge, members.filter(|key| !question.vouches.contains_key(key)).collect()))
    }

    pub(crate) fn hear(&mut self, chain: &Chain, vouch: &Vouch) {
        let is_answered = |it: &&mut Question| (it.block, it.challenge) == (vouch.block, vouch.challenge);
        if let Some(question) = self.questions.iter_mut().find(is_answered)
            && !question.vouches.contains_key(&vouch.key)
            && sets_to_ask(chain, vouch.block).is_some_and(|sets| is_member(&sets, &vouch.key))
            && vouch.verify(chain.network())
        {
            question.vouches.insert(vouch.key, vouch.basalt);
            self.heard.insert(vouch.key, None);
        }
    }

    pub(crate) fn hear_objection(&mut self, chain: &Chain, keys: &BTreeSet<Key>, objection: Objection) {
        let Some(sets) = self.questions.front().and_then(|it| sets_to_ask(chain, it.block)) else { return };
        self.heard.extend(keys.iter().filter(|key| is_member(&sets, key)).map(|&key| (key, Some(objection))));
    }

    /// The blocks for which enough of every set have vouched, newest first. Behind a stalled server the device would not see a deadline, so
    /// a vouch counts only once it has read Basalt as far.
    pub(crate) fn vouched(&self, chain: &Chain, basalt: BasaltHeight) -> impl Iterator<Item = BlockId> {
        let has_enough = move |question: &&Question| {
            let counts = |key: &Key| question.vouches.get(key).is_some_and(|&theirs| theirs <= basalt);
            let sets = sets_to_ask(chain, question.block);
            sets.is_some_and(|sets| sets.iter().all(|set| weigh(set, counts) >= weight_to_vouch(set)))
        };
        self.questions.iter().filter(has_enough).map(|it| it.block)
    }

    /// The first set of which too few vouch for the last block that was named.
    pub(crate) fn shortfall(&self, chain: &Chain) -> Option<Shortfall> {
        let sets = sets_to_ask(chain, self.questions.front()?.block)?;
        let saying = |set, said| weigh(set, |key| self.heard.get(key) == said);
        let set = sets.into_iter().find(|set| saying(set, Some(&None)) < weight_to_vouch(set))?;
        let objecting =
            Objection::ALL.map(|it| (it, weigh(set, |key| self.heard.get(key) == Some(&Some(it)))));
        Some(Shortfall {
            epoch: set.epoch(),
            vouching: saying(set, Some(&None)),
            needed: weight_to_vouch(set),
            objecting: objecting.into_iter().filter(|(_, weight)| *weight > Weight::ZERO).collect(),
            silent: saying(set, None),
        })
    }
}

fn is_member(sets: &[&SignerSet], key: &Key) -> bool {
    sets.iter().flat_map(|set| set.members()).any(|it| it.key == *key)
}

fn weigh(set: &SignerSet, counts: impl Fn(&Key) -> bool) -> Weight {
    set.members().iter().filter(|it| counts(&it.key)).map(|it| it.weight).sum()
}

impl fmt::Display for Shortfall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { epoch, vouching, needed, objecting, silent } = self;
        write!(
            f,
            "members of set {} with a weight of {} vouch for it, and it needs {}",
            epoch.0, vouching.0, needed.0
        )?;
        if *silent > Weight::ZERO {
            write!(f, ", but {} are away or run release 0.3.0", silent.0)?;
        }
        for (objection, weight) in objecting {
            let why = match objection {
                Objection::OutOfStep => "are at another point of the two chains",
                Objection::Doubt => {
                    "have started without an anchor, as after a reboot, and are still in doubt"
                }
                Objection::Rival => "have attested a rival of this node's chain",
                Objection::Deadline => "have seen a deadline",
            };
            write!(f, ", and {} {why}", weight.0)?;
        }
        Ok(())
    }
}
