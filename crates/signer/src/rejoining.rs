//! The requests by which a node, its peers and its operator take a device through its [recovery](crate::recovery).

use std::fmt;

use chain::Lookup::{Absent, Found};
use chain::{Action, BURIED_DEPTH, Chain, Request, Seal};
use primitives::{BlockId, Digest, Key, Millis};

use crate::canvass::Shortfall;
use crate::frontier::Frontier;
use crate::marks::Marks;
use crate::meter::Purpose;
use crate::newest::Newest;
use crate::permit::{Act, Wait};
use crate::record::Record;
use crate::recovery::{Basalt, LEASE, Recovery, State, Vouched, meets_every_seal};
use crate::rounds::{Awaited, Rounds};
use crate::sign_state::next_decision;
use crate::signer::{Shared, Signer};
use crate::testimony::{Answer, Testimony};

/// What an operator runs to confirm a disk.
pub const CONFIRM_COMMAND: &str = "larkspur device confirm-disk";

/// What an operator runs to override a device.
pub const OVERRIDE_COMMAND: &str = "larkspur device override";

/// A device that is still cold by then may stay so for good: its round may lack a quorum, or its witnesses may lie.
const LONGEST_WAIT: Millis = Millis(60_000);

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

/// Why a device does not yet do all of its work.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Absence {
    /// What it waits for.
    pub wait: Wait,
    /// Whether it started without an anchor, and has yet to become warm.
    pub is_cold: bool,
    /// Whether its disk has a record that its operator could confirm.
    pub has_record: bool,
    /// Whether it has waited for a while, and too few devices are left for it to get on by itself.
    pub needs_operator: bool,
    /// Whether the members have vouched for it, or its operator has in their place.
    pub is_vouched: bool,
    /// What the members say, if too few of them vouch.
    pub members: Option<Shortfall>,
    /// What else stands in the way of a recovery seal.
    pub obstacle: Option<Obstacle>,
    /// The seats of the devices that have not answered, that hold a seal or a Basalt block which this one lacks, or whose lock is unproved.
    pub unheard: Vec<u8>,
    /// The seats of those that are known to have no record, this one included.
    pub new_disks: Vec<u8>,
}

/// Why devices cannot make a recovery seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    /// The others are down, paused, not vouched for, or run release 0.3.0.
    #[error(
        "{able} of the {needed} devices that a recovery seal takes are running, can be trusted and have this build"
    )]
    TooFew {
        /// How many could sign one, this one included.
        able: usize,
        /// How many must.
        needed: usize,
    },
    /// A third of the weight may have signed a payout.
    #[error("a deadline has come, so the members cannot vouch for it")]
    Deadline,
    /// The best chain has left the device's floor, its lock or a pledge.
    #[error("the producers have left a block that may be final")]
    Fork,
    /// Enough devices say that they could sign one, and none has come.
    #[error(
        "no recovery seal has come, because the members or the winners of the last election do not attest, or a device withholds its vote"
    )]
    Overdue,
}

impl fmt::Display for Absence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "is a device that {}; ", self.wait)?;
        if !self.unheard.is_empty() {
            write!(f, "seats {:?} have not answered; ", self.unheard)?;
        }
        if let Some(members) = &self.members {
            write!(f, "{members}; ")?;
        }
        if let Some(obstacle) = self.obstacle {
            write!(f, "{obstacle}; ")?;
        }
        let flag = if self.is_vouched { "" } else { " --without-members" };
        let command = format!("{OVERRIDE_COMMAND} --block HEIGHT:HASH{flag}");
        match (self.needs_operator, self.has_record) {
            (false, _) => {}
            (true, _) if matches!(self.wait, Wait::Floor(_)) && (!self.is_cold || self.is_vouched) => write!(
                f,
                "if this lasts, and no node holds a seal of that block, run `{OVERRIDE_COMMAND} --block HEIGHT:HASH --force`; "
            )?,
            (true, _) if !self.is_cold => {
                write!(f, "if this lasts, too few devices know those rounds, so run `{command}`; ")?
            }
            (true, true) => write!(
                f,
                "if its disk has not been restored or replaced since it was last warm, run `{CONFIRM_COMMAND}`; if it has, and too few other \
                 disks can be confirmed, run `{command}`; "
            )?,
            (true, false) => write!(
                f,
                "its disk has no record, so other operators must run `{CONFIRM_COMMAND}`, or if too few can, run \
                 `{command}`; if the network really is new, run `{OVERRIDE_COMMAND} --new-network`; "
            )?,
        }
        f.write_str("see \"Devices that wait to rejoin\" in the runbook")
    }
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
        state.was_unused = state.record.identity.is_none();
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
            state.have_old_words_expired = now >= state.old_words_expire_at();
            state.answers.forget_before(now.since(LEASE));
            state.reports_of_a_copy.retain(|_, at| now < *at + LEASE);
            state.is_reported_copied = state.reports_of_a_copy.len() >= meets_every_seal(chain.federation())
                || storage.anchor.has_another_holder();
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
            may_have_signed: state.recovery != Recovery::Cold
                || state.vouched != Vouched::No
                || state.had_a_false_mark,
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
        let is_informed = matches!(state.recovery, Recovery::Informed { .. });
        if !is_informed || !state.is_past_a_deadline(chain) || state.stamped_block(chain).is_some() {
            return None;
        }
        let run = u64::from_le_bytes(*Digest::of("signer/stamp", &state.entropy).0.first_chunk()?);
        let sign = || {
            Request::sign(chain.network(), secret, chain.account(secret.key()).nonce, Action::Stamp { run })
        };
        let stamp = self.meter.operate(Purpose::Request, sign);
        state.recovery = Recovery::Informed { stamp: Some(stamp.id()) };
        Some(stamp)
    }

    /// Why this device does not give its word, or votes nil in every round.
    pub fn absence(&self, chain: &Chain, now: Millis) -> Option<Absence> {
        let (own, state) = (self.device_key(chain)?, &self.lock().state);
        let some_round = Act::Vote(chain.last_seal_number().next(), u32::MAX);
        let wait = state
            .permits(chain, own, Act::GiveWord)
            .and_then(|()| state.permits(chain, own, some_round))
            .err()?;
        let (is_cold, has_record) = (!state.is_warm(), state.record.identity.is_some());
        let seats_where = |holds: &dyn Fn(&Key) -> bool| {
            let seats = (0..).zip(chain.federation().devices()).filter(|_| state.is_asking());
            seats.filter(|(_, device)| holds(device)).map(|(seat, _)| seat).collect()
        };
        let warm = seats_where(&|device| {
            let is_sure = |it: &Answer| it.testimony.is_warm && it.testimony.frontier.is_some();
            *device != own
                && state.guards_the_baton(chain, device)
                && state.answers.of(device).is_some_and(is_sure)
        });
        let recovering =
            state.permits(chain, own, Act::Recover).ok().map(|()| state.floors.others().len() + 1);
        let is_able = recovering >= Some(chain.federation().threshold());
        let is_stranded = |block| is_stranded(chain, block);
        let is_overdue = state.seals_stopped_for(now) >= LONGEST_WAIT;
        let needs_operator_at = match wait {
            Wait::KeyInUse | Wait::Founders | Wait::OldWords => Millis::MAX,
            Wait::Seal(block) | Wait::Floor(block) if is_able && !is_stranded(block) && !is_overdue => {
                Millis::MAX
            }
            Wait::Floor(_) => state.old_words_expire_at(),
            // It has become warm without a frontier, which matters only once there is a quorum again.
            Wait::Rounds
                if !is_cold && state.heard(chain, own).count() + 1 >= chain.federation().threshold() =>
            {
                state.old_words_expire_at() + LONGEST_WAIT
            }
            _ if !is_cold => Millis::MAX,
            _ if Vec::len(&warm) < state.witnesses_needed(chain) => state.old_words_expire_at(),
            // A confirmation saves an hour. The override is not worth that, unless the payout never comes.
            Wait::BuriedPayout if has_record || is_payout_overdue(state, chain) => {
                state.old_words_expire_at()
            }
            Wait::BuriedPayout => Millis::MAX,
            _ => state.old_words_expire_at() + LONGEST_WAIT,
        };
        Some(Absence {
            wait,
            is_cold,
            has_record,
            needs_operator: now >= needs_operator_at,
            members: state.shortfall(chain),
            obstacle: match wait {
                Wait::Seal(block) | Wait::Floor(block) if is_stranded(block) => Some(Obstacle::Fork),
                Wait::Seal(_) | Wait::Floor(_) if is_able && is_overdue => Some(Obstacle::Overdue),
                _ if !is_able
                    && let Some(able) = recovering.filter(|_| is_cold || state.record.floor.is_some()) =>
                {
                    Some(Obstacle::TooFew { able, needed: chain.federation().threshold() })
                }
                _ if is_cold && state.is_past_a_deadline(chain) => Some(Obstacle::Deadline),
                _ if is_cold && !state.extends_record(chain, chain.tip()) => Some(Obstacle::Fork),
                _ => None,
            },
            is_vouched: state.vouched != Vouched::No,
            unheard: seats_where(&|device| state.is_unheard(chain, own, device)),
            new_disks: seats_where(&|device| {
                if *device == own {
                    !has_record
                } else {
                    state.answers.of(device).is_some_and(|it| !it.testimony.has_record)
                }
            }),
        })
    }
}

/// Whether a rival of `block` is deep.
fn is_stranded(chain: &Chain, block: BlockId) -> bool {
    block.height <= chain.deep().height && matches!(chain.on_best_chain(block), Absent)
}

/// Whether Basalt should long have buried a payout that relies on the device's stamp.
fn is_payout_overdue(state: &State, chain: &Chain) -> bool {
    let stamped = state.stamped_block(chain).map(|block| chain.header(block));
    matches!(stamped, Some(Found(it)) if state.basalt.height >= it.basalt_height.plus(4 * BURIED_DEPTH))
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
            state.recovery = Recovery::Cold;
            (state.rounds, state.lacks_no_pledge) = (Rounds::default(), false);
            state.signed.clear();
            state.forget_members();
            state.drop_floor();
        });
    }
}
