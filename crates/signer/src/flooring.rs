//! The requests by which devices take a [floor](crate::floor), and sign its recovery seal.

use std::collections::BTreeMap;

use chain::{Chain, Statement};
use primitives::{BlockId, Digest, Key, Millis};

use crate::floor::{
    Floors, Footing, RECOVERY_ROUND, Reply, SignedFooting, is_floor_over, is_past, recovery_statement,
};
use crate::hot_key::Term;
use crate::meter::Purpose;
use crate::permit::Act;
use crate::recovery::{LEASE, State};
use crate::sign_state::next_decision;
use crate::signer::Signer;
use crate::tips::extends;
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
        if self.record.floor.is_some_and(|floor| is_floor_over(chain, floor)) {
            self.drop_floor();
        }
    }

    pub(crate) fn seals_stopped_for(&self, now: Millis) -> Millis {
        self.stopped.map_or(Millis::ZERO, |(_, since)| now.since(since))
    }

    /// The block whose recovery seal it is ready to sign.
    pub(crate) fn offered(&self) -> Option<BlockId> {
        self.floors.offer.or(self.record.floor)
    }

    pub(crate) fn drop_floor(&mut self) {
        (self.record_mut().floor, self.floors) = (None, Floors::default());
    }
}

impl Signer {
    /// This device's key, if it may take a floor, say that it has one, and sign for it.
    fn recovering_key(&self, chain: &Chain) -> Option<Key> {
        self.device_key(chain).filter(|_| self.permits(chain, Act::Recover).is_ok())
    }

    /// How this device stands, if it may help with a recovery seal.
    pub fn footing(&self, chain: &Chain, challenge: Digest) -> Option<Footing> {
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

    /// Offers `block` as its next floor, if it [may take it](Act::TakeFloor). The caller holds the attestations for its recovery seal, and
    /// finds it deep. Returns what it now offers, which is otherwise the floor that it has.
    pub fn offer_floor(&self, chain: &Chain, block: Option<BlockId>) -> Option<BlockId> {
        let offer = block.filter(|&block| self.may_take_floor(chain, block));
        let state = &mut self.lock().state;
        state.floors.offer = offer;
        state.offered()
    }

    /// This device's answer to that question. It gives none unless it [offers](Self::offer_floor) a block, since the others count on it.
    pub fn show_floor(&self, chain: &Chain, challenge: Digest) -> Option<SignedFooting> {
        self.lock().state.offered()?;
        let (footing, (_, secret)) = (self.footing(chain, challenge)?, self.keys.device(chain.federation())?);
        let term = Term::new(chain.network(), secret.key(), footing.seal.0, footing.basalt);
        Some(self.with_hot_key(chain, secret, term, |hot_key| SignedFooting {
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

    /// The last answers of the other devices that offer a floor, by seat.
    pub fn footings(&self) -> BTreeMap<u8, Reply> {
        self.lock().state.floors.others().collect()
    }

    /// Whether `block` could be this device's next floor.
    pub fn may_take_floor(&self, chain: &Chain, block: BlockId) -> bool {
        self.device_key(chain).is_some()
            && self.floor() != Some(block)
            && self.permits(chain, Act::TakeFloor(block)).is_ok()
    }

    /// Takes `block` as its floor, if it [may](Self::may_take_floor).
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
    pub fn drop_floor(&self) {
        if self.floor().is_some() {
            self.bind(State::drop_floor);
        }
    }
}
