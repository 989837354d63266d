//! The requests by which devices take a [floor](crate::floor), and sign its recovery seal.

use std::collections::BTreeSet;

use chain::{Chain, Relation, Statement};
use primitives::{BlockId, Digest, Key, Millis};

use crate::floor::{Floors, Footing, RECOVERY_ROUND, SignedFooting, is_past, recovery_statement};
use crate::hot_key::Term;
use crate::meter::Purpose;
use crate::permit::Act;
use crate::recovery::{LEASE, State, Vouched};
use crate::sign_state::next_decision;
use crate::signer::Signer;
use crate::tips::{extends, has_lost};
use crate::votes::{Phase, Vote};

impl State {
    /// Notes whether seals have stopped, and ends the floor once it has been passed or has lost.
    pub(crate) fn follow_floor(&mut self, chain: &Chain, now: Millis) {
        self.floors.forget(now.0.checked_sub(LEASE.0).map(Millis), now);
        let last = self.position(chain).seal;
        self.stopped = match self.stopped {
            Some((seal, since)) if seal == last => Some((seal, since)),
            _ if chain.deep().height > chain.sealed().height => Some((last, now)),
            _ => None,
        };
        let is_over = |floor| is_past(chain, floor) || has_lost(chain, floor);
        self.given_up.take_if(|floor| is_over(*floor));
        if self.record.floor.is_some_and(is_over) {
            self.drop_floor();
        }
    }

    pub(crate) fn seals_stopped_for(&self, now: Millis) -> Millis {
        self.stopped.map_or(Millis::ZERO, |(_, since)| now.since(since))
    }

    pub(crate) fn drop_floor(&mut self) {
        (self.record_mut().floor, self.floors) = (None, Floors::default());
    }
}

impl Signer {
    /// This device's key, if it may take a floor, say that it has one, and sign for it.
    fn recovering_key(&self, chain: &Chain) -> Option<Key> {
        let own = self.device_key(chain)?;
        let is_permitted = !self.is_paused() && self.permits(chain, Act::Recover).is_ok();
        is_permitted.then_some(own)
    }

    fn footing(&self, chain: &Chain, challenge: Digest) -> Option<Footing> {
        let (own, state) = (self.recovering_key(chain)?, &self.lock().state);
        Some(Footing {
            challenge,
            seal: state.position(chain).seal,
            basalt: state.basalt.height,
            can_vote: state.permits(chain, own, Act::Vote(next_decision(chain).1, u32::MAX)).is_ok(),
            floor: state.record.floor,
        })
    }

    /// The block whose recovery seal this device may have helped to make.
    pub fn floor(&self) -> Option<BlockId> {
        self.lock().state.record.floor
    }

    /// The challenge with which to ask the other devices for their floors, if this one could take a floor itself.
    pub fn ask_floors(&self, chain: &Chain, now: Millis) -> Option<Digest> {
        let challenge = Digest::of("recall/floors", &(self.challenge(now), self.floor()));
        let own = self.footing(chain, challenge)?;
        self.lock().state.floors.ask(own, now);
        Some(challenge)
    }

    /// This device's answer to that, if it could take a floor.
    pub fn show_floor(&self, chain: &Chain, challenge: Digest) -> Option<SignedFooting> {
        let (footing, (_, secret)) = (self.footing(chain, challenge)?, self.keys.device(chain.federation())?);
        let term = Term::new(chain.network(), secret.key(), footing.seal.0, footing.basalt);
        Some(self.with_hot_key(secret, term, |hot_key| SignedFooting {
            footing,
            certificate: hot_key.certificate,
            signature: hot_key.secret.sign(&footing.digest()),
        }))
    }

    /// Takes the answer of the device in `seat`, if that has signed it for a question of the last lease.
    ///
    /// **Saved withdrawals can be lost if an older answer counts.** That device may since have lost its floor, and rejoined through witnesses.
    pub fn hear_floor(&self, chain: &Chain, seat: u8, answer: &SignedFooting, now: Millis) {
        let (SignedFooting { footing, certificate, signature }, federation) = (*answer, chain.federation());
        let Some(&device) = federation.devices().get(usize::from(seat)) else { return };
        self.lock().state.follow_floor(chain, now);
        let is_open = self.lock().state.floors.is_open(footing.challenge);
        if is_open
            && Some(device) != self.device_key(chain)
            && self.is_certified(
                seat,
                Term::new(chain.network(), device, footing.seal.0, footing.basalt),
                certificate,
            )
            && certificate.key.verify(&footing.digest(), &signature)
        {
            self.lock().state.floors.hear(seat, footing, federation.threshold(), now);
        }
    }

    /// How long a deep block has waited for the next seal.
    pub fn seals_stopped_for(&self, now: Millis) -> Millis {
        self.lock().state.seals_stopped_for(now)
    }

    /// Whether a quorum could take a floor, and none can vote. Nothing that is saved rests on this.
    ///
    /// A device with an older seal counts as a voter while the caller `expects_laggards` to catch up. So does a seat that is `at_work` and
    /// has not answered, since its answer may be on its way, or it may run release 0.3.0. One liar could otherwise stop a sound quorum.
    pub fn is_recovery_due(&self, chain: &Chain, at_work: &BTreeSet<u8>, expects_laggards: bool) -> bool {
        let Some(own) = self.footing(chain, Digest([0; 32])) else { return false };
        let (floors, quorum) = (&self.lock().state.floors, chain.federation().threshold());
        let votes = |it: &&Footing| it.can_vote && (expects_laggards || it.seal >= own.seal);
        let unheard = at_work.iter().filter(|&&seat| !floors.has_heard(seat)).count();
        floors.others().len() + 1 >= quorum
            && floors.others().chain([&own]).filter(votes).count() + unheard < quorum
    }

    /// Whether a quorum could take a floor, and one of them has. Nothing that is saved rests on this.
    pub fn has_recovery_begun(&self, chain: &Chain) -> bool {
        let State { floors, record, .. } = &self.lock().state;
        floors.others().len() + 1 >= chain.federation().threshold()
            && (record.floor.is_some() || floors.others().any(|it| it.floor.is_some()))
    }

    /// Whether `block` could be this device's next floor.
    pub fn may_take_floor(&self, chain: &Chain, block: BlockId) -> bool {
        let (is_able, state) = (self.recovering_key(chain).is_some(), &self.lock().state);
        let extends_vouched = match state.vouched {
            Vouched::For { block: vouched, .. } => extends(chain, block, vouched),
            Vouched::No | Vouched::Passed => true,
        };
        // A device that has yet to become warm has no other way on.
        let is_given_up = !state.is_asking()
            && state.given_up.is_some_and(|it| chain.relation(block, it) == Relation::Compatible);
        is_able
            && !is_given_up
            && extends_vouched
            && block.height > chain.sealed().height
            && state.record.floor != Some(block)
            && state.extends_record(chain, block)
    }

    /// Takes `block` as its floor, if it [may](Self::may_take_floor). The caller holds the attestations for its recovery seal, and finds it deep.
    pub fn take_floor(&self, chain: &Chain, block: BlockId) {
        if self.may_take_floor(chain, block) {
            tracing::warn!("too few devices can vote, so this one takes {block} as its floor");
            self.bind(|state| state.record_mut().floor = Some(block));
        }
    }

    /// This device's precommit for a recovery seal, once a quorum has had that floor at one moment.
    pub fn recovery_vote(&self, chain: &Chain) -> Option<(Statement, Vote)> {
        let (_, device) = (self.recovering_key(chain)?, self.keys.device(chain.federation())?);
        let state = &mut self.lock().state;
        let (sitting, agreed) = state.floors.agreed?;
        if sitting != chain.office().epoch()
            || !extends(chain, state.record.floor?, agreed)
            || is_past(chain, agreed)
        {
            return None;
        }
        let statement = recovery_statement(chain, agreed)?;
        let id = Some(statement.id());
        let vote = match state.floors.vote {
            Some(vote) if vote.statement == id => vote,
            _ => self.meter.operate(Purpose::Vote, || {
                Vote::sign(chain.network(), device, (statement.number, RECOVERY_ROUND, Phase::Precommit), id)
            }),
        };
        state.floors.vote = Some(vote);
        Some((statement, vote))
    }

    /// Gives up the floor, for when its recovery seal cannot be made. **Saved withdrawals can be lost if it has been.**
    ///
    /// A warm device then takes no other on that fork, since it would otherwise have one again before the next operator had acted.
    pub fn drop_floor(&self) {
        if let Some(floor) = self.floor() {
            self.lock().state.given_up = Some(floor);
            self.bind(State::drop_floor);
        }
    }
}
