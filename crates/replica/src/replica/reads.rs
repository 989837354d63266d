//! When a node may answer a client. The HTTP server and the simulation's clients both go through this, and decide nothing themselves.
//!
//! A [`Read`] looks at the replica between two roll calls. The first shows that the node lacks nothing that another has said. The second
//! shows that no other will say less, and is needed only if something became final here that the first did not cover.

use primitives::{BasaltHeight, Epoch, Height, Millis, Now};

use super::Replica;
use crate::needs::{Proof, Scope};
use crate::sync::{Ticket, TipChecks};
use crate::timeouts::ROLL_CALL_PATIENCE;
use crate::{Needs, Standing, Unready};

/// Makes an answer. It is told what the node has shown so far.
type Look<T> = Box<dyn FnOnce(&mut Replica, Now, &Standing) -> T + Send>;

/// A client's question, on its way to an answer.
pub struct Read<T> {
    needs: Needs,
    stage: Stage<T>,
}

enum Stage<T> {
    New(Look<T>),
    FirstRollCall(Look<T>, Awaited, Finality),
    /// With what the first has covered.
    SecondRollCall(Answer<T>, Awaited),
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
    /// How the node stood then, with what both roll calls have covered.
    pub standing: Standing,
    needs: Needs,
}

/// A roll call that a read waits for.
#[derive(Clone, Copy, Debug)]
pub struct Awaited {
    ticket: Ticket,
    proof: Proof,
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
    ticket_on_best_chain_and_basalt: Ticket,
    ticket_abreast: Ticket,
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
    /// A read that holds the roll calls which `needs` take, and then looks at the replica whether or not they have succeeded.
    pub fn anyway(
        needs: Needs,
        look: impl FnOnce(&mut Replica, Now, &Standing) -> T + Send + 'static,
    ) -> Self {
        Self { needs, stage: Stage::New(Box::new(look)) }
    }

    /// Goes as far as it can without waiting. The replica must be flushed afterwards.
    pub fn advance(self, replica: &mut Replica, now: Now) -> Progress<T> {
        let (needs, so_far) = (self.needs, replica.confirmations());
        let covered_by = |it: Awaited| it.outcome(so_far).unwrap_or(Scope::Node);
        let waits = |stage, awaited| Progress::Waits(Self { needs, stage }, awaited);
        let answer = |replica: &mut Replica, look: Look<T>, covered| {
            let standing = Standing { proved: (needs.proof, covered), ..replica.standing(now) };
            Answer { value: look(replica, now, &standing), standing, needs }
        };
        match self.stage {
            Stage::New(look) => match replica.await_roll_call(needs.proof, now) {
                Some(awaited) => waits(Stage::FirstRollCall(look, awaited, replica.finality()), awaited),
                None => Progress::Done(answer(replica, look, Scope::Node)),
            },
            Stage::FirstRollCall(_, awaited, _) | Stage::SecondRollCall(_, awaited)
                if !awaited.has_ended(so_far) && now.steady < awaited.until =>
            {
                Progress::Waits(self, awaited)
            }
            Stage::FirstRollCall(look, awaited, finality) => {
                let answer = answer(replica, look, covered_by(awaited));
                if !answer.standing.has_proof(needs) || replica.finality() == finality {
                    return Progress::Done(answer);
                }
                match replica.await_roll_call(needs.proof, now) {
                    Some(awaited) => waits(Stage::SecondRollCall(answer, awaited), awaited),
                    None => Progress::Done(answer.within(Scope::Node)),
                }
            }
            Stage::SecondRollCall(answer, awaited) => Progress::Done(answer.within(covered_by(awaited))),
        }
    }
}

impl<T> Read<Result<T, Unready>> {
    /// A read that looks only at a node which meets `needs` at that instant.
    pub fn of(needs: Needs, look: impl FnOnce(&mut Replica, Now) -> T + Send + 'static) -> Self {
        Self::anyway(needs, move |replica, now, standing| standing.check(needs).map(|()| look(replica, now)))
    }
}

impl<T> Answer<T> {
    /// Whether no node had said more when the read began, and none will say less from now on, of what the read rests on.
    pub fn is_current(&self) -> bool {
        self.standing.has_proof(self.needs)
    }

    fn within(mut self, covered: Scope) -> Self {
        self.standing.proved.1 = self.standing.proved.1.min(covered);
        self
    }
}

impl<T> Answer<Result<T, Unready>> {
    /// The value, unless it could be stale.
    pub fn if_current(self) -> Result<T, Unready> {
        self.standing.check(self.needs).and(self.value)
    }
}

impl Awaited {
    /// Whether nothing has been asked for it yet. Until then, its read is as fresh for a client that comes later.
    ///
    /// That client could get a stale answer unless the driver shows `so_far` before it carries out the actions of a flush.
    pub fn is_yet_to_begin(self, so_far: Confirmations) -> bool {
        so_far.begun < self.ticket && (self.tip_check == 0 || so_far.tip_asked < self.tip_check)
    }

    /// Whether it has succeeded or failed.
    pub fn has_ended(self, so_far: Confirmations) -> bool {
        self.outcome(so_far).is_some()
    }

    /// What it covers, once that is known. One that has failed covers nothing but the node itself.
    fn outcome(self, so_far: Confirmations) -> Option<Scope> {
        let (confirmed, on_basalt) = match self.proof {
            Proof::Abreast => (so_far.ticket_abreast, so_far.ticket_abreast),
            Proof::OnBestChain => (so_far.ticket_on_best_chain, so_far.ticket_on_best_chain_and_basalt),
            Proof::Sealed | Proof::Lease | Proof::None => (so_far.ticket, so_far.ticket_on_basalt),
        };
        if confirmed < self.ticket {
            None
        } else if so_far.tip_passed < self.tip_check {
            (so_far.tip_failed >= self.tip_check).then_some(Scope::Node)
        } else if on_basalt < self.ticket {
            Some(Scope::Larkspur)
        } else {
            Some(Scope::BothChains)
        }
    }
}

impl Replica {
    /// How far its roll calls have come.
    pub fn confirmations(&self) -> Confirmations {
        let TipChecks { asked: tip_asked, passed: tip_passed, failed: tip_failed, .. } = self.tip_checks;
        Confirmations {
            begun: self.roll_calls.begun(),
            ticket: self.roll_calls.confirmed(),
            ticket_abreast: self.roll_calls.abreast(),
            ticket_on_basalt: self.roll_calls.confirmed_on_basalt(),
            ticket_on_best_chain: self.roll_calls.confirmed_on_best_chain(&self.cx),
            ticket_on_best_chain_and_basalt: self.roll_calls.confirmed_on_best_chain_and_basalt(&self.cx),
            tip_asked,
            tip_passed,
            tip_failed,
        }
    }

    /// A node that is out of touch with the devices keeps no client waiting for them.
    fn await_roll_call(&mut self, proof: Proof, now: Now) -> Option<Awaited> {
        let is_worth_it = match proof {
            Proof::None | Proof::Lease => false,
            Proof::Abreast => true,
            Proof::OnBestChain => self.roll_calls.hears_devices(now),
            Proof::Sealed => self.roll_calls.has_lease(now),
        };
        is_worth_it.then(|| Awaited {
            proof,
            ticket: self.roll_calls.issue_ticket(now),
            tip_check: if self.cx.is_emergency() { self.tip_checks.issue() } else { 0 },
            until: now.steady + ROLL_CALL_PATIENCE,
        })
    }

    fn finality(&self) -> Finality {
        let (chain, basalt) = (self.chain(), self.custody().basalt().height());
        Finality { basalt, settled: chain.settled_height(), office: chain.office().epoch() }
    }
}
