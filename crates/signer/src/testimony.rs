//! What other devices tell a cold one, and which of their answers it can use.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chain::{Chain, SealError};
use primitives::{BasaltHeight, Epoch, Key, Millis, codec};

use crate::frontier::Frontier;
use crate::marks::Marks;
use crate::sign_state::{Decision, next_decision};
use crate::votes::{Lock, Phase};

/// How many payouts a testimony names. One that has dropped out costs a cold device only its signature on that payout.
pub(crate) const RECENT_PAYOUTS: usize = 32;

/// What binds one device, and how far it can be sure of that.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Testimony {
    /// It is warm and at its marks, so it has forgotten nothing that still matters.
    pub is_warm: bool,
    /// Its disk has a record, although that may be old. This only tells operators whose disks can be confirmed.
    pub has_record: bool,
    /// The epoch in office, and its newest seal.
    pub seal: Decision,
    /// How far it has read Basalt.
    pub basalt: BasaltHeight,
    /// The round and phase of its last vote on the seal after that.
    pub voted: Option<(u32, Phase)>,
    /// How far it may have voted on that seal, in rounds that it has forgotten too. `None` if it has yet to find that out.
    pub frontier: Option<Frontier>,
    /// Whether it may also have seen that seal decided, prevoted on the next one, and forgotten both.
    pub may_be_a_seal_ahead: bool,
    /// The last round of that next seal in which it may have, and in which it votes nil.
    pub rounds_ahead: u32,
    /// The newest set whose deadline it may have stated while that set was in office.
    pub emergency: Option<Epoch>,
    /// Its lock for that seal.
    pub lock: Option<Arc<Lock>>,
    /// The txids of the last payouts that it has signed for unsealed blocks.
    #[borsh(deserialize_with = "codec::bounded::<RECENT_PAYOUTS, _, _>")]
    pub signed: Vec<[u8; 32]>,
}

impl Testimony {
    /// How far it may have voted on the seal after that of its frontier, if at all.
    pub(crate) fn frontier_ahead(&self) -> Option<Frontier> {
        let number = self.frontier.filter(|_| self.may_be_a_seal_ahead)?.number.next();
        Some(Frontier { number, round: Some(self.rounds_ahead) })
    }

    /// The last round in which it will vote nil whatever is proposed, if that lies beyond its votes. Only such a round can put its
    /// frontier there.
    fn abstains_through(&self) -> Option<u32> {
        self.frontier?.round.filter(|&round| self.voted.is_none_or(|(voted, _)| voted < round))
    }

    /// Whether it will precommit no more statements up to `frontier`, so that its lock tells all.
    pub(crate) fn has_passed(&self, frontier: Frontier) -> bool {
        let abstained = self.abstains_through().map(|round| (round, Phase::Precommit));
        frontier.is_passed_by(self.seal.1.next(), self.voted.max(abstained))
    }
}

/// The newest answer of each device. All were given after this process started.
#[derive(Default)]
pub(crate) struct Answers(BTreeMap<Key, Answer>);

pub(crate) struct Answer {
    pub(crate) testimony: Testimony,
    /// When the question left, on the steady clock.
    pub(crate) asked_at: Millis,
    /// Whether its lock had the polka and the attestations that a seal needs. Nobody could propose any other lock again, so a device
    /// that took one on would vote nil for ever.
    is_proved: bool,
    /// The seal that this device was deciding when it checked that.
    checked_at: Decision,
}

impl Answers {
    pub(crate) fn add(&mut self, chain: &Chain, device: Key, asked_at: Millis, testimony: Testimony) {
        let was_proved = self.of(&device).is_some_and(|it| {
            it.is_proved && (&it.testimony.lock, it.checked_at) == (&testimony.lock, next_decision(chain))
        });
        let is_proved = was_proved || testimony.lock.as_ref().is_none_or(|lock| is_proved(chain, lock));
        self.0.insert(device, Answer { testimony, asked_at, is_proved, checked_at: next_decision(chain) });
    }

    pub(crate) fn forget_before(&mut self, time: Millis) {
        self.0.retain(|_, answer| answer.asked_at >= time);
    }

    pub(crate) fn of(&self, device: &Key) -> Option<&Answer> {
        self.0.get(device)
    }
}

impl Answer {
    /// Whether this device holds the other's seal and the block of its lock, and has read Basalt as far. Behind a stalled server it
    /// would not see a deadline.
    pub(crate) fn is_reached(&self, chain: &Chain, own: Marks) -> bool {
        let Testimony { seal, basalt, ref lock, .. } = self.testimony;
        self.is_proved
            && own.reach(Marks { seal, basalt, ..own })
            && !lock.as_ref().is_some_and(|it| lacks_block_of(chain, it))
    }
}

/// A lock that is out of date binds nobody, and so needs no attestations.
fn is_proved(chain: &Chain, lock: &Lock) -> bool {
    let check = || chain.check_prevoted_statement(&lock.candidate.statement, &lock.candidate.attestations);
    lock.verify(chain.network(), chain.federation()).is_ok()
        && !check().is_err_and(|error| matches!(error, SealError::NotYet(_)) || error.is_forgery())
}

/// Twins can evict a lock's block after the lock was checked, and a liar could then hold the only copy.
fn lacks_block_of(chain: &Chain, lock: &Lock) -> bool {
    let statement = &lock.candidate.statement;
    statement.number > chain.last_seal_number() && chain.awaits(statement.block)
}
