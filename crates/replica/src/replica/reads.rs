//! When a node may answer a client. The HTTP server and the simulation's clients both go through this, and decide nothing themselves.
//!
//! A [`Read`] looks at the replica between two roll calls. The first shows that the node lacks nothing that another has said. The second
//! shows that no other will say less, and is needed only if something became final here that the first did not cover.

use primitives::{BasaltHeight, Epoch, Height, Millis, Now};

use super::Replica;
use crate::sync::{Locks, TipChecks};
use crate::timeouts::ROLL_CALL_PATIENCE;
use crate::{SyncState, Ticket};

/// What an answer rests on. The node must be in sync with that much. Each scope includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    /// Nothing but the node itself. The answer reports the sync state, or its client has said that an old one will do.
    Node,
    /// Larkspur's chain. Such an answer stays available while Basalt is not.
    Larkspur,
    /// Basalt's newest block too, and what the devices have sealed.
    BothChains,
}

/// Why a node may not answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unready {
    /// It has [halted](SyncState::Halted), for this reason.
    #[error("this node has halted: {0}")]
    Halted(String),
    /// It is [cut off](SyncState::CutOff).
    #[error("this node hears too few of its peers")]
    CutOff,
    /// It may lack Basalt's newest blocks.
    #[error("this node is behind Basalt, or cannot reach it")]
    BehindBasalt,
    /// It is a device that has yet to rejoin, for this reason.
    #[error("this node {0}")]
    Absent(String),
    /// It may lack Larkspur's newest blocks.
    #[error("this node is catching up with its peers")]
    CatchingUp,
    /// Its roll calls fail.
    #[error(
        "this node has no word from the federation: too few devices are online or sure of the newest seal, or it cannot reach them, \
         or its Basalt server and theirs are at different heights"
    )]
    NoWord,
    /// It cannot tell [who is in office](Replica::check_office).
    #[error(
        "the devices lost their quorum in the middle of a change of office, so a later set may be in office than this node knows"
    )]
    SeatingUndecided,
}

/// Makes an answer. It is told whether the first roll call has succeeded.
type Look<T> = Box<dyn FnOnce(&mut Replica, Now, bool) -> T + Send>;

/// A client's question, on its way to an answer.
pub struct Read<T> {
    /// What its roll calls must cover.
    scope: Scope,
    locks: Locks,
    stage: Stage<T>,
}

enum Stage<T> {
    New(Look<T>),
    FirstRollCall(Look<T>, Awaited, Finality),
    /// With what the first has covered.
    SecondRollCall(T, Awaited, Scope),
}

/// What [`Read::advance`] comes to.
pub enum Progress<T> {
    /// Advance it again once this has an outcome, or its time is up.
    Waits(Read<T>, Awaited),
    /// [Sync](Replica::sync) the replica before this goes to a client.
    Done(Answer<T>),
}

/// What a read has found.
#[derive(Clone)]
pub struct Answer<T> {
    /// What the replica showed.
    pub value: T,
    /// What the read needed its roll calls to cover, and what they did.
    needed: Scope,
    covered: Scope,
}

/// A roll call that a read waits for.
#[derive(Clone, Copy, Debug)]
pub struct Awaited {
    ticket: Ticket,
    locks: Locks,
    /// The check of Basalt's tip that goes with it, or 0.
    tip_check: u64,
    /// When the read gives up, on the steady clock.
    pub until: Millis,
}

/// How far a replica's roll calls have come. A driver can show this to waiting reads, so that they need not ask the replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Confirmations {
    begun: Ticket,
    ticket: Ticket,
    ticket_on_basalt: Ticket,
    ticket_on_best_chain: Ticket,
    tip_asked: u64,
    tip_passed: u64,
    tip_failed: u64,
}

/// What a node can hold to be final before the devices do. A roll call covers as much of it as the node had when it began.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Finality {
    basalt: Option<BasaltHeight>,
    settled: Option<Height>,
    office: Epoch,
}

impl<T> Read<T> {
    /// A read that looks at the replica in any case, and tells `look` whether the node has caught up on Larkspur.
    pub fn anyway(look: impl FnOnce(&mut Replica, Now, bool) -> T + Send + 'static) -> Self {
        Self { scope: Scope::Larkspur, locks: Locks::Sealed, stage: Stage::New(Box::new(look)) }
    }

    /// Goes as far as it can without waiting. The replica must be flushed afterwards.
    pub fn advance(self, replica: &mut Replica, now: Now) -> Progress<T> {
        let (scope, locks, so_far) = (self.scope, self.locks, replica.confirmations());
        let covered_by = |it: Awaited| it.outcome(so_far).unwrap_or(Scope::Node);
        let waits = |stage, awaited| Progress::Waits(Self { scope, locks, stage }, awaited);
        let done = |value, covered| Progress::Done(Answer { value, needed: scope, covered });
        match self.stage {
            Stage::New(look) => match replica.await_roll_call(locks, now) {
                Some(awaited) => waits(Stage::FirstRollCall(look, awaited, replica.finality()), awaited),
                None => done(look(replica, now, false), Scope::Node),
            },
            Stage::FirstRollCall(_, awaited, _) | Stage::SecondRollCall(_, awaited, _)
                if awaited.outcome(so_far).is_none() && now.steady < awaited.until =>
            {
                Progress::Waits(self, awaited)
            }
            Stage::FirstRollCall(look, awaited, finality) => {
                let covered = covered_by(awaited);
                let has_caught_up = covered >= scope;
                let value = look(replica, now, has_caught_up);
                if !has_caught_up || replica.finality() == finality {
                    return done(value, covered);
                }
                match replica.await_roll_call(locks, now) {
                    Some(awaited) => waits(Stage::SecondRollCall(value, awaited, covered), awaited),
                    None => done(value, Scope::Node),
                }
            }
            Stage::SecondRollCall(value, awaited, covered) => done(value, covered.min(covered_by(awaited))),
        }
    }
}

impl<T> Read<Result<T, Unready>> {
    /// A read that looks only at a node which has caught up, and is in sync with `scope` at that instant.
    pub fn of(scope: Scope, look: impl FnOnce(&Replica, Now) -> T + Send + 'static) -> Self {
        let read = Self::anyway(move |replica, now, has_caught_up| {
            replica.check_sync(scope, now)?;
            has_caught_up.then(|| look(replica, now)).ok_or(Unready::NoWord)
        });
        Self { scope: scope.max(read.scope), ..read }
    }

    /// A read that looks only at a node whose best chain holds every final block. It succeeds in the middle of a seal too, so
    /// **`look` must not take the node's word for what is unsealed.**
    pub fn of_best_chain(look: impl FnOnce(&Replica, Now) -> T + Send + 'static) -> Self {
        Self { locks: Locks::OnBestChain, ..Self::of(Scope::Larkspur, look) }
    }
}

impl<T> Answer<T> {
    /// Whether no node had said more when the read began, and none will say less from now on, of what the read rests on.
    pub fn is_current(&self) -> bool {
        self.covered >= self.needed
    }

    /// The same, of all that rests on `scope` too.
    pub fn is_current_in(&self, scope: Scope) -> bool {
        self.covered >= self.needed.max(scope)
    }
}

impl<T> Answer<Result<T, Unready>> {
    /// The value, unless it could be stale.
    pub fn if_current(self) -> Result<T, Unready> {
        self.is_current().then_some(self.value?).ok_or(Unready::NoWord)
    }
}

impl Awaited {
    /// Whether nothing has been asked for it yet. Until then, its read is as fresh for a client that comes later.
    ///
    /// That client could get a stale answer unless the driver shows `so_far` before it carries out the actions of a flush.
    pub fn is_yet_to_begin(self, so_far: Confirmations) -> bool {
        so_far.begun < self.ticket && (self.tip_check == 0 || so_far.tip_asked < self.tip_check)
    }

    /// What it covers, once that is known. One that has failed covers nothing but the node itself.
    pub fn outcome(self, so_far: Confirmations) -> Option<Scope> {
        let confirmed = match self.locks {
            Locks::Sealed => so_far.ticket,
            Locks::OnBestChain => so_far.ticket_on_best_chain,
        };
        if confirmed < self.ticket {
            None
        } else if so_far.tip_passed < self.tip_check {
            (so_far.tip_failed >= self.tip_check).then_some(Scope::Node)
        } else if so_far.ticket_on_basalt < self.ticket {
            Some(Scope::Larkspur)
        } else {
            Some(Scope::BothChains)
        }
    }
}

impl Replica {
    /// Whether the node is in sync with `scope`, as far as it can tell without a roll call. It may be some seconds behind, so
    /// no client must be able to take something's absence for an answer.
    ///
    /// A replica that has lost Basalt or the devices stays [ready](SyncState::Ready), so that Larkspur goes on recording requests.
    /// After a start or a pause it is not ready without Basalt, but is still in sync with Larkspur.
    pub fn check_sync(&self, scope: Scope, now: Now) -> Result<(), Unready> {
        let is_behind_basalt = !self.custody().basalt().is_followed(now);
        match (scope, self.sync_state(now)) {
            (Scope::Node, _) | (Scope::Larkspur, SyncState::Ready) => Ok(()),
            (_, SyncState::Halted) => Err(Unready::Halted(self.halt_reason().unwrap_or_default())),
            (Scope::Larkspur, _) if self.lacks_only_basalt(now) => Ok(()),
            (_, SyncState::CutOff) => Err(Unready::CutOff),
            _ if is_behind_basalt => Err(Unready::BehindBasalt),
            (_, SyncState::Ready) => self.has_lease(now).then_some(()).ok_or(Unready::NoWord),
            (_, SyncState::CatchingUp | SyncState::Behind) => Err(self
                .signers()
                .absence()
                .map_or(Unready::CatchingUp, |why| Unready::Absent(why.to_string()))),
        }
    }

    /// Call it before any answer which says that a set has not taken office.
    pub fn check_office(&self) -> Result<(), Unready> {
        if self.is_seating_undecided() {
            return Err(Unready::SeatingUndecided);
        }
        Ok(())
    }

    fn lacks_only_basalt(&self, now: Now) -> bool {
        self.tracker.lacks_only_basalt(&self.cx) && !self.was_paused(now) && !self.signers().is_cold()
    }

    /// How far its roll calls have come.
    pub fn confirmations(&self) -> Confirmations {
        let TipChecks { asked: tip_asked, passed: tip_passed, failed: tip_failed, .. } = self.tip_checks;
        Confirmations {
            begun: self.roll_calls.begun(),
            ticket: self.confirmed(),
            ticket_on_basalt: self.roll_calls.confirmed_on_basalt(),
            ticket_on_best_chain: self.roll_calls.confirmed_on_best_chain(&self.cx),
            tip_asked,
            tip_passed,
            tip_failed,
        }
    }

    /// A node that is out of touch with the devices keeps no client waiting for them.
    fn await_roll_call(&mut self, locks: Locks, now: Now) -> Option<Awaited> {
        let is_in_touch = match locks {
            Locks::Sealed => self.has_lease(now),
            Locks::OnBestChain => self.roll_calls.hears_devices(now),
        };
        is_in_touch.then(|| Awaited {
            locks,
            ticket: self.call_roll(now),
            tip_check: if self.is_emergency() { self.tip_checks.issue() } else { 0 },
            until: now.steady + ROLL_CALL_PATIENCE,
        })
    }

    fn finality(&self) -> Finality {
        let (chain, basalt) = (self.chain(), self.custody().basalt().height());
        Finality { basalt, settled: chain.settled_height(), office: chain.office().epoch() }
    }
}
