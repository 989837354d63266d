//! The recovery seal, by which devices go on when too few of them can vote.
//!
//! A number may have been decided by a seal that none of them holds. If they decided it again, that seal could later end their locks. So
//! a whole quorum first takes one block as its *floor*, and stops voting. It then seals the floor under the highest number that the block
//! allows, which makes every hidden seal stale. That needs no leader and no rounds, and repeats no vote.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use chain::Lookup::Found;
use chain::{Chain, Statement};
use primitives::{BasaltHeight, BlockId, Digest, Epoch, Millis, SealNumber, Signature};

use crate::hot_key::Certificate;
use crate::sign_state::Decision;
use crate::tips::has_lost;
use crate::votes::Vote;

/// The round of a recovery seal. Tendermint never enters it.
pub const RECOVERY_ROUND: u32 = u32::MAX;

/// A device counts as running for this long after its last answer.
pub const ANSWER_MAX_AGE: Millis = Millis(2_000);

/// The statement that seals `floor` while the set that is in office here sits. Every device arrives at the same one by itself.
///
/// It seats the newest election, since a lost seating could otherwise come back later and void the locks of that time.
pub fn recovery_statement(chain: &Chain, floor: BlockId) -> Option<Statement> {
    let (sitting, office) = (chain.office().epoch(), chain.newest_election(floor)?.epoch());
    let Found(basalt_height) = chain.header(floor).map(|it| it.basalt_height) else { return None };
    Some(Statement {
        number: SealNumber(floor.height.plus(office.0.into()).0),
        block: floor,
        sitting,
        office,
        proposer_order: (0..=u8::MAX).take(chain.federation().devices().len()).collect(),
        basalt_height,
    })
}

/// Whether the last seal leaves nothing open at or below `block`: it is of a higher block, or has that block's highest number.
///
/// A settlement does not count, since a hidden seal of a lower block can still follow one.
pub(crate) fn is_past(chain: &Chain, block: BlockId) -> bool {
    let Some(last) = chain.last_seal().map(|seal| &seal.statement) else { return false };
    let is_highest = |it: Statement| (last.office, last.number) >= (it.office, it.number);
    last.block.height > block.height
        || (last.block == block && recovery_statement(chain, block).is_some_and(is_highest))
}

/// Whether a floor binds nobody any more, because seals have passed it or a rival is final.
pub fn is_floor_over(chain: &Chain, floor: BlockId) -> bool {
    is_past(chain, floor) || has_lost(chain, floor)
}

/// How a device that could take a floor stands.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Footing {
    /// That of the question.
    pub challenge: Digest,
    /// The epoch in office, and its newest seal.
    pub seal: Decision,
    /// How far it has read Basalt.
    pub basalt: BasaltHeight,
    /// Whether it can vote on the seal after that.
    pub can_vote: bool,
    /// Its floor, which both copies of its record hold.
    pub floor: Option<BlockId>,
}

/// A [`Footing`], with the proof of who gave it.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct SignedFooting {
    /// What the device says.
    pub footing: Footing,
    /// Its hot key.
    pub certificate: Certificate,
    /// By that key.
    pub signature: Signature,
}

impl Footing {
    pub(crate) fn digest(&self) -> Digest {
        Digest::of("recall/floor", self)
    }
}

/// Another device's verified answer.
#[derive(Clone, Copy, Debug)]
pub struct Reply {
    /// What it says.
    pub footing: Footing,
    /// When the question left, on the steady clock.
    pub asked_at: Millis,
}

/// What a device has asked the others about their floors, and what they have answered.
#[derive(Default)]
pub(crate) struct Floors {
    /// The next floor that this device would take.
    pub(crate) offer: Option<BlockId>,
    /// Oldest first. None is older than a lease.
    polls: VecDeque<Poll>,
    /// The last answer of each other seat, and when it came.
    answers: BTreeMap<u8, (Millis, Reply)>,
    /// The newest floor that a quorum had at one moment, with the epoch that was sitting.
    pub(crate) agreed: Option<(Epoch, BlockId)>,
    /// This device's vote for that.
    pub(crate) vote: Option<Vote>,
}

struct Poll {
    /// This device's own answer.
    own: Footing,
    asked_at: Millis,
    /// The other seats that have answered with the same set and the same floor.
    alike: BTreeSet<u8>,
}

impl Floors {
    pub(crate) fn ask(&mut self, own: Footing, asked_at: Millis) {
        self.polls.push_back(Poll { own, asked_at, alike: BTreeSet::new() });
    }

    /// Closes the polls that were asked by `time`.
    pub(crate) fn forget(&mut self, time: Option<Millis>, now: Millis) {
        self.polls.retain(|poll| Some(poll.asked_at) > time);
        self.answers.retain(|_, (at, _)| now < *at + ANSWER_MAX_AGE);
    }

    pub(crate) fn is_open(&self, challenge: Digest) -> bool {
        self.polls.iter().any(|poll| poll.own.challenge == challenge)
    }

    /// Takes a verified answer of another device. A seal takes `quorum` devices.
    pub(crate) fn hear(&mut self, seat: u8, footing: Footing, quorum: usize, now: Millis) {
        let Some(poll) = self.polls.iter_mut().find(|it| it.own.challenge == footing.challenge) else {
            return;
        };
        self.answers.insert(seat, (now, Reply { footing, asked_at: poll.asked_at }));
        let (sitting, _) = poll.own.seal;
        if let Some(floor) = poll.own.floor
            && (footing.seal.0, footing.floor) == (sitting, Some(floor))
            && poll.alike.insert(seat)
            && poll.alike.len() + 1 >= quorum
        {
            self.agreed = self.agreed.max(Some((sitting, floor)));
        }
    }

    /// The last answers of the other devices that run, by seat.
    pub(crate) fn others(&self) -> impl ExactSizeIterator<Item = (u8, Reply)> {
        self.answers.iter().map(|(&seat, &(_, reply))| (seat, reply))
    }
}
