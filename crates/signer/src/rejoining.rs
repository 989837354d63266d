//! The requests by which a node, its peers and its operator take a device through its [recovery](crate::recovery).

use chain::{Action, Chain, Request, Seal};
use primitives::{BlockId, Digest, Key, Millis};

use crate::frontier::Frontier;
use crate::marks::Marks;
use crate::meter::Purpose;
use crate::newest::Newest;
use crate::permit::Act;
use crate::record::Record;
use crate::recovery::{Basalt, LEASE, State, meets_every_seal};
use crate::rounds::{Awaited, Rounds};
use crate::sign_state::next_decision;
use crate::signer::{Shared, Signer};
use crate::stage::{Past, Stage};
use crate::testimony::Testimony;

/// What a node must know of its device between two steps. The default is that of a node which is no device.
#[derive(Clone, Copy, Debug, Default)]
pub struct Standing {
    /// It may not even [take part](Act::TakePart).
    pub is_absent: bool,
    /// It started without an anchor, and has yet to become warm.
    pub is_cold: bool,
    /// It has been permitted to take part, or has done so before, so its founding mark must go before anything leaves the process.
    pub may_have_signed: bool,
    /// The other devices should be asked for their testimony.
    pub is_asking: bool,
    /// It has seen the deadline, and has yet to [hear](Signer::hear_words) that enough others have.
    pub needs_roll_call: bool,
    /// The block with its stamp, while it waits for that block to be final.
    pub stamped: Option<BlockId>,
    /// The rounds whose end it waits for. Witnesses should be asked to [abstain](Signer::abstain) from them if that takes long.
    pub awaited: Option<Awaited>,
    /// This step has changed its [votes](Signer::votes).
    pub has_new_votes: bool,
}

/// What a node can get back from its device's record.
#[derive(Debug, Default)]
pub struct Lost {
    /// The newest seal that the device has stated.
    pub seal: Option<Seal>,
    /// A block that it has seen settled. After a deep reorg, the record is the only proof of that.
    pub settled: Option<BlockId>,
    /// The blocks of its marks, its lock, its pledges and its floor that the node must fetch.
    pub blocks: Vec<BlockId>,
}

/// The seats of the devices that may hold a seal or a lock which this one lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Unaccounted {
    /// Those that have not answered lately.
    pub silent: Vec<u8>,
    /// Those that have answered with a seal, a lock or a Basalt block that this one has yet to reach.
    pub ahead: Vec<u8>,
}

/// Why an operator's confirmation of a disk is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unconfirmable {
    /// The disk is new, or the node is no device.
    #[error("this node's disk holds no record of what a device has signed")]
    NoRecord,
    /// That process may have signed what this disk lacks.
    #[error("another running node holds this device's key")]
    KeyInUse,
}

/// What the node asks.
impl Signer {
    /// Lets this device take part in the network's first start, because its key has never signed.
    ///
    /// Saved withdrawals can be lost if a later start is told so too, once the device has been permitted to [take part](Act::TakePart).
    pub fn allow_founding(&self) {
        let state = &mut self.lock().state;
        if state.record.identity.is_none() && matches!(state.stage, Stage::Unused | Stage::Cold) {
            (state.past, state.stage) = (Past::Blank, Stage::Unused);
        }
    }

    /// Whether a device with this record has anything left to learn from the others.
    pub fn is_asking(&self) -> bool {
        self.lock().state.is_asking()
    }

    /// What this device answers when another asks.
    pub fn testify(&self, chain: &Chain) -> Testimony {
        let is_warm = self.permits(chain, Act::GiveWord).is_ok();
        let (state, next @ (_, number)) = (&self.lock().state, next_decision(chain));
        let votes = state.record.votes.as_ref().filter(|votes| votes.decision() == next);
        let voted = votes.and_then(|votes| votes.votes().map(|vote| (vote.round, vote.phase)).max());
        let frontier = |_| Frontier {
            number,
            round: voted.map(|(round, _)| round).max(state.record.last_forgotten_round(number)),
        };
        Testimony {
            is_warm,
            has_record: state.record.identity.is_some(),
            seal: state.position(chain).seal,
            basalt: state.basalt.height,
            voted,
            frontier: state.record.frontier.map(frontier),
            may_be_a_seal_ahead: state.record.last_forgotten_round(number.next()).is_some(),
            rounds_ahead: state.record.rounds_ahead,
            emergency: state.record.newest_emergency(chain),
            lock: votes.and_then(|votes| votes.lock.clone()),
            signed: state.signed.iter().copied().collect(),
        }
    }

    /// Has a witness vote nil through the rounds that another device waits for, which its testimony then shows.
    pub fn abstain(&self, chain: &Chain, awaited: Awaited) {
        let Testimony { is_warm, voted, .. } = self.testify(chain);
        self.bind(|state| {
            if is_warm
                && state.record.frontier.is_some()
                && awaited.open.number == next_decision(chain).1
                && let Some((frontier, ahead)) = state.abstentions.grant(awaited, &state.record, voted)
            {
                let record = state.record_mut();
                (record.frontier, record.rounds_ahead) = (Some(frontier), ahead);
            }
        });
    }

    /// Takes what the holder of the key `device` has answered to a question that this process sent at `asked_at`.
    pub fn hear(&self, chain: &Chain, device: Key, asked_at: Millis, testimony: Testimony) {
        self.lock().state.answers.add(chain, device, asked_at, testimony);
    }

    /// Takes the word of the holder of the key `device` that another process holds this one's.
    pub fn hear_of_a_copy(&self, device: Key, now: Millis) {
        self.lock().state.reports_of_a_copy.insert(device, now);
    }

    /// Tells a device where both chains stand, and has it take the steps of its recovery that are due. Call it at every step.
    ///
    /// `is_caught_up` says that neither its peers nor Basalt show the node to be behind.
    pub fn follow(&self, chain: &Chain, basalt: Basalt, is_caught_up: bool, now: Millis) -> Standing {
        let Some(own) = self.device_key(chain) else { return Standing::default() };
        let (is_due, is_mark_void) = {
            let Shared { state, storage, .. } = &mut *self.lock();
            state.follow_basalt(basalt, now);
            state.follow_floor(chain, now);
            state.now = now;
            state.answers.forget_before(now.since(LEASE));
            state.reports_of_a_copy.retain(|_, at| now < *at + LEASE);
            state.is_reported_copied = state.reports_of_a_copy.len() >= meets_every_seal(chain.federation())
                || storage.has_another_holder();
            let is_level = is_caught_up && state.unreached_marks(chain).is_none();
            state.has_caught_up |= is_level;
            let may_be_void = is_caught_up && state.doubts_basalt_mark(now);
            (is_level && state.is_asking(), may_be_void && state.is_basalt_mark_void(chain, own))
        };
        if is_mark_void {
            self.bind(|state| state.lower_basalt_mark());
        }
        let locks = if is_due { self.bind(|state| state.advance(chain, own)) } else { Vec::new() };
        let has_new_votes = locks.iter().filter(|lock| self.adopt_lock(chain, lock)).count() > 0;
        let state = &mut self.lock().state;
        if !state.is_asking() {
            state.forget_members();
        }
        Standing {
            is_absent: state.permits(chain, own, Act::TakePart).is_err(),
            is_cold: !state.is_warm(),
            may_have_signed: !matches!(state.stage, Stage::Unused | Stage::Cold)
                || state.past == Past::Disproved,
            is_asking: state.is_asking() || state.doubts_basalt_mark(now),
            needs_roll_call: (state.agreed_height.plus(1)..=basalt.height)
                .contains(&chain.office().signers.deadline()),
            stamped: state.stamped_block(chain),
            awaited: state.rounds.awaited().filter(|_| state.is_asking()),
            has_new_votes,
        }
    }

    /// The blocks on which this device, or another that it has heard, is locked.
    pub fn locked_blocks(&self, chain: &Chain) -> Vec<BlockId> {
        let (Some(own), state) = (self.device_key(chain), &self.lock().state) else { return Vec::new() };
        let heard = state.heard(chain, own).filter_map(|(_, it)| it.testimony.lock.as_ref());
        let locks = state.record.votes.iter().filter_map(|votes| votes.lock.as_ref()).chain(heard);
        locks.map(|lock| lock.candidate.statement.block).collect()
    }

    /// The devices whose answers do not show that this one has all their seals and locks.
    ///
    /// There are none if five witnesses have answered, since one of those has signed every seal. Short of that, any one device may be the
    /// last with an intact disk.
    pub fn unaccounted_for(&self, chain: &Chain) -> Unaccounted {
        let (own, state, mut seats) = (self.device_key(chain), &self.lock().state, Unaccounted::default());
        let lacks_witnesses =
            |&own: &Key| state.witnesses(chain, own).count() < meets_every_seal(chain.federation());
        let Some(own) = own.filter(lacks_witnesses) else { return seats };
        let devices = (0..).zip(chain.federation().devices());
        for (seat, device) in devices.filter(|(_, device)| state.is_unheard(chain, own, device)) {
            match state.answers.of(device) {
                Some(_) => seats.ahead.push(seat),
                None => seats.silent.push(seat),
            }
        }
        seats
    }

    /// What the record has and `chain` lacks, because its store is old or new.
    pub fn lost(&self, chain: &Chain) -> Lost {
        let state = &self.lock().state;
        let (record, position) = (&state.record, state.position(chain));
        let Some(marks) = record.marks else { return Lost::default() };
        let locked =
            record.votes.iter().filter_map(|votes| Some(votes.lock.as_ref()?.candidate.statement.block));
        let named =
            [marks.sealed].into_iter().chain(locked).chain(record.pledges.blocks()).chain(record.floor);
        let lacks_only_a_settlement =
            !position.reach(marks) && position.reach(Marks { sealed: position.sealed, ..marks });
        Lost {
            seal: record.seal.as_ref().filter(|_| position.seal < marks.seal).cloned(),
            settled: lacks_only_a_settlement.then_some(marks.sealed),
            blocks: named
                .filter(|block| block.height > position.sealed.height && !chain.knows(*block))
                .collect(),
        }
    }

    /// A stamp to submit, if this device needs one and no block records it.
    ///
    /// It is signed anew each time, since the stamp of an earlier start may have taken its nonce.
    pub fn stamp(&self, chain: &Chain) -> Option<Request> {
        let ((_, secret), state) = (self.keys.device(chain.federation())?, &mut self.lock().state);
        if !state.stage.is_informed()
            || !state.is_past_a_deadline(chain)
            || state.stamped_block(chain).is_some()
        {
            return None;
        }
        let run = u64::from_le_bytes(*Digest::of("signer/stamp", &state.entropy).0.first_chunk()?);
        let sign = || {
            Request::sign(chain.network(), secret, chain.account(secret.key()).nonce, Action::Stamp { run })
        };
        let stamp = self.meter.operate(Purpose::Request, sign);
        state.stamp = Some(stamp.id());
        Some(stamp)
    }
}

/// The device whose record a confirmation would make warm.
fn confirmable(state: &State) -> Result<Key, Unconfirmable> {
    let own = state.record.identity.ok_or(Unconfirmable::NoRecord)?.device;
    if !state.is_warm() && state.is_key_in_use(own) {
        return Err(Unconfirmable::KeyInUse);
    }
    Ok(own)
}

/// What only the operator may ask.
impl Signer {
    /// The operator confirms that the disk has not been restored or replaced since this device was last warm. If that is false, the
    /// device counts as a liar.
    pub fn confirm_disk(&self) -> Result<(), Unconfirmable> {
        self.bind(|state| {
            state.become_warm(confirmable(state)?, "its operator has confirmed its disk");
            Ok(())
        })
    }

    /// Fails as [`confirm_disk`](Self::confirm_disk) would, and otherwise says whether that would change anything.
    pub fn check_confirmation(&self) -> Result<bool, Unconfirmable> {
        let state = &self.lock().state;
        confirmable(state).map(|_| !state.is_warm())
    }

    /// The override. Once the device holds `newest`, it is warm if that block is final, whatever it may have forgotten. Otherwise it goes on as
    /// if the members had vouched for the block. It counts as a liar until a younger block is.
    pub fn vouch_for(&self, newest: impl Into<Newest>) {
        let state = &mut self.lock().state;
        state.named = state.is_asking().then_some(newest.into());
    }

    /// Forgets the votes, the lock, the pledges, the floor and the marks, for when they name something that no node has. The device is then cold.
    pub fn discard_record(&self) {
        self.bind(|state| {
            *state.record_mut() = Record { writes: state.record.writes, ..state.record.emptied() };
            state.go_cold();
            (state.rounds, state.lacks_no_pledge) = (Rounds::default(), false);
            state.signed.clear();
            state.drop_floor();
        });
    }
}
