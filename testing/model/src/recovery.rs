//! Every interleaving of restored machines with one open round, one rival payout and the deadline.
//!
//! A polka has formed. Devices precommit one at a time, and sign a payout or prevote for a rival one at a time. No signature expires, and
//! each device's Basalt server may lag for ever. A kill, or a disk that is swapped under an anchor, changes no record and so is no step.
//!
//! A real [`Signer`] decides what a cold device makes of any set of witnesses, and whether a device may pledge. A roll call is one step,
//! so the wait of one lease is not checked here, and neither is the stamp.

use std::sync::Arc;

use bitcoin::Txid;
use bitcoin::hashes::Hash;
use chain::Chain;
use chain::testing::device;
use primitives::{BasaltHeight, Digest, Epoch, Millis, SealNumber};
use signer::{Act, Assurance, Basalt, Frontier, LEASE, Lock, Phase, Signer, Storage, Testimony};
use stateright::{Checker, Model, Property};

use crate::fixture::Fixture;
use crate::memo::Memo;
use crate::state::{Block, Disk};

const PAYOUT: [u8; 32] = [7; 32];

/// Two things that must never both have a quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Clash {
    /// The round's seal, and a later polka for a rival.
    TwoSeals,
    /// That seal, and an emergency payout for a rival.
    SealAndPayout,
    /// That seal, and a later roll call without a lock on it.
    SealDenied,
    /// A roll call at the deadline, and a later one below it.
    HeightDenied,
}

/// A rule of the recovery that can be taken out, by lying to the signer or by ignoring its refusal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryRule {
    /// A restored machine knows that it is cold.
    Anchor,
    /// A cold device waits until its witnesses have ended the round.
    Frontier,
    /// A cold device stays cold once it or a witness has seen the deadline.
    Deadline,
    /// A device pledges only once a roll call has stated the deadline.
    Agreement,
}

/// How much is explored.
#[derive(Clone, Copy, Debug)]
pub struct Restores {
    /// How many devices there are, how many a seal needs, and how many an emergency payout.
    pub federation: (usize, usize, usize),
    /// How many of them sign and say anything.
    pub liars: usize,
    /// How often a machine is restored. `None` is without end.
    pub restores: Option<u8>,
    /// A rule to do without.
    pub without: Option<RecoveryRule>,
}

impl Restores {
    /// Whether any interleaving leads to `clash`.
    pub fn can_cause(self, clash: Clash) -> bool {
        let fixture = Fixture::new(self.federation);
        let motion = Disk::default().motions(Block::A1).next().expect("the first block can be sealed");
        let search = Search {
            bounds: self,
            clash,
            lock: fixture.lock(motion).into(),
            fixture,
            verdicts: Memo::default(),
            pledges: Memo::default(),
        };
        !search.checker().spawn_bfs().join().discoveries().is_empty()
    }
}

/// What a device remembers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Record {
    is_warm: bool,
    is_locked: bool,
    /// It casts no more votes in the open round.
    has_ended_round: bool,
    has_seen_deadline: bool,
    has_pledged: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Device {
    record: Record,
    /// These two are history, which no restore undoes.
    has_precommitted: bool,
    has_signed_rival: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    /// The honest ones, sorted, since they are all alike.
    devices: Vec<Device>,
    /// The most devices that have stated the deadline in one roll call.
    stated_deadline: usize,
    restores_left: Option<u8>,
}

struct Search {
    bounds: Restores,
    clash: Clash,
    fixture: Fixture,
    lock: Arc<Lock>,
    verdicts: Memo<(bool, Vec<Record>), (Record, bool)>,
    pledges: Memo<usize, bool>,
}

impl Search {
    fn lacks(&self, rule: RecoveryRule) -> bool {
        self.bounds.without == Some(rule)
    }

    fn chain(&self) -> Chain {
        self.fixture.network.open(self.fixture.disk(Block::A2))
    }

    fn follow(signer: &Signer, chain: &Chain, has_seen_deadline: bool) {
        let basalt = Basalt {
            height: height(chain, has_seen_deadline),
            buried_office: Some(Epoch::ZERO),
            ..Basalt::default()
        };
        signer.follow(chain, basalt, true, LEASE.times(2));
    }

    fn cold_signer(chain: &Chain, seat: usize) -> Signer {
        Signer::open(chain.network(), vec![device(seat)], Storage::default(), [0; 32], Millis::ZERO)
            .expect("memory never fails")
    }

    /// The record of a cold device that has heard `witnesses`, and whether it would sign the payout while it is cold.
    fn rejoin(&self, has_seen_deadline: bool, witnesses: Vec<Record>) -> (Record, bool) {
        self.verdicts.ask((has_seen_deadline, witnesses), |(_, witnesses)| {
            let (chain, heeds_deadline) = (&self.chain(), !self.lacks(RecoveryRule::Deadline));
            let signer = Self::cold_signer(chain, 0);
            for (seat, witness) in (1..).zip(witnesses) {
                let has_ended_round = witness.has_ended_round || self.lacks(RecoveryRule::Frontier);
                let testimony = Testimony {
                    is_warm: witness.is_warm,
                    has_record: true,
                    may_be_a_seal_ahead: false,
                    rounds_ahead: 0,
                    emergency: None,
                    seal: (Epoch::ZERO, SealNumber::ZERO),
                    basalt: height(chain, witness.has_seen_deadline && heeds_deadline),
                    voted: Some((0, if has_ended_round { Phase::Precommit } else { Phase::Prevote })),
                    frontier: Some(Frontier { number: SealNumber(1), round: Some(0) }),
                    lock: witness.is_locked.then(|| self.lock.clone()),
                    signed: Vec::from_iter(witness.has_pledged.then_some(PAYOUT)),
                };
                signer.hear(chain, device(seat).key(), LEASE.times(2), testimony);
            }
            Self::follow(&signer, chain, has_seen_deadline && heeds_deadline);
            let may = |act| signer.permits(chain, act).is_ok();
            let record = Record {
                is_warm: may(Act::GiveWord),
                is_locked: signer.votes().is_some_and(|votes| votes.lock.is_some()),
                has_ended_round: !may(Act::Vote(SealNumber(1), 0)),
                has_seen_deadline,
                has_pledged: false,
            };
            (record, may(Act::Pledge(Txid::from_byte_array(PAYOUT))))
        })
    }

    /// Whether a warm device may pledge after a roll call in which this many have stated the deadline.
    fn may_pledge(&self, stated_deadline: usize) -> bool {
        self.lacks(RecoveryRule::Agreement)
            || self.pledges.ask(stated_deadline, |_| {
                let (chain, challenge) = (&self.chain(), Digest([1; 32]));
                let word = |seat| {
                    let other = Self::cold_signer(chain, seat);
                    Self::follow(&other, chain, true);
                    other.word(chain, challenge, None, Assurance::Full)
                };
                let signer = Self::cold_signer(chain, 0);
                signer.vouch_for(SealNumber::ZERO);
                Self::follow(&signer, chain, true);
                signer.hear_words(chain, challenge, &Vec::from_iter((0..stated_deadline).filter_map(word)));
                signer.permits(chain, Act::Pledge(Txid::from_byte_array(PAYOUT))).is_ok()
            })
    }

    /// What `device` can do next.
    fn moves(&self, world: &World, device: Device) -> Vec<Device> {
        let (record, mut moves) = (device.record, Vec::new());
        let (has_round, has_payout) = (self.clash != Clash::HeightDenied, self.clash == Clash::SealAndPayout);
        let with = |record| Device { record, ..device };
        if has_payout || !has_round {
            moves.push(with(Record { has_seen_deadline: true, ..record }));
        }
        if !record.is_warm {
            for witnesses in self.audiences(world) {
                let (rejoined, cosigns) = self.rejoin(record.has_seen_deadline, witnesses);
                moves.extend(rejoined.is_warm.then(|| with(rejoined)));
                moves.extend((cosigns && has_payout).then_some(Device { has_signed_rival: true, ..device }));
            }
            return moves;
        }
        let ended = Record { has_ended_round: true, ..record };
        moves.push(with(ended));
        if has_round && !record.has_ended_round && !record.has_pledged {
            moves.push(Device { has_precommitted: true, ..with(Record { is_locked: true, ..ended }) });
        }
        if self.clash == Clash::TwoSeals && !record.is_locked {
            moves.push(Device { has_signed_rival: true, ..with(ended) });
        }
        if has_payout
            && !record.is_locked
            && record.has_seen_deadline
            && self.may_pledge(world.stated_deadline)
        {
            moves.push(Device { has_signed_rival: true, ..with(Record { has_pledged: true, ..record }) });
        }
        moves
    }

    /// Every set of warm devices that a cold one could hear. The liars always speak, and say what would make it sign.
    fn audiences(&self, world: &World) -> Vec<Vec<Record>> {
        let lie = Record { is_warm: true, has_ended_round: true, has_pledged: true, ..Record::default() };
        let mut audiences = vec![vec![lie; self.bounds.liars]];
        for warm in world.devices.iter().map(|it| it.record).filter(|it| it.is_warm) {
            audiences.extend(audiences.clone().into_iter().map(|others| [others, vec![warm]].concat()));
            audiences.sort();
            audiences.dedup();
        }
        audiences
    }

    fn has_clashed(&self, world: &World) -> bool {
        let (_, seal, emergency) = self.bounds.federation;
        let count = |holds: fn(&Device) -> bool| {
            self.bounds.liars + world.devices.iter().filter(|it| holds(it)).count()
        };
        let is_sealed = count(|it| it.has_precommitted) >= seal;
        match self.clash {
            Clash::TwoSeals => is_sealed && count(|it| it.has_signed_rival) >= seal,
            Clash::SealAndPayout => is_sealed && count(|it| it.has_signed_rival) >= emergency,
            Clash::SealDenied => {
                is_sealed && count(|it| it.record.is_warm && !it.record.is_locked) >= emergency
            }
            Clash::HeightDenied => {
                world.stated_deadline >= emergency
                    && count(|it| it.record.is_warm && !it.record.has_seen_deadline) >= emergency
            }
        }
    }
}

fn height(chain: &Chain, has_seen_deadline: bool) -> BasaltHeight {
    if has_seen_deadline { chain.office().signers.deadline() } else { BasaltHeight::ZERO }
}

/// An action is the world that it leads to.
impl Model for Search {
    type State = World;
    type Action = World;

    fn init_states(&self) -> Vec<World> {
        let warm = Device { record: Record { is_warm: true, ..Record::default() }, ..Device::default() };
        let devices = vec![warm; self.bounds.federation.0 - self.bounds.liars];
        vec![World { devices, stated_deadline: 0, restores_left: self.bounds.restores }]
    }

    fn actions(&self, world: &World, next: &mut Vec<World>) {
        let late = self.bounds.liars + world.devices.iter().filter(|it| it.record.has_seen_deadline).count();
        next.extend((late > world.stated_deadline).then(|| World { stated_deadline: late, ..world.clone() }));
        // The seal may come of a later round, in which devices that have rejoined vote again.
        if self.clash == Clash::SealAndPayout {
            let go_on = |it: &Device| Device {
                record: Record { has_ended_round: false, ..it.record },
                has_precommitted: false,
                ..*it
            };
            let mut devices = Vec::from_iter(world.devices.iter().map(go_on));
            devices.sort();
            next.push(World { devices, ..*world });
        }
        for (place, &device) in world.devices.iter().enumerate() {
            let after = |changed, restores_left| {
                let mut devices = world.devices.clone();
                devices[place] = changed;
                devices.sort();
                World { devices, restores_left, ..*world }
            };
            next.extend(self.moves(world, device).into_iter().map(|it| after(it, world.restores_left)));
            if world.restores_left != Some(0) {
                let record = Record { is_warm: self.lacks(RecoveryRule::Anchor), ..Record::default() };
                next.push(after(Device { record, ..device }, world.restores_left.map(|left| left - 1)));
            }
        }
    }

    fn next_state(&self, _: &World, next: World) -> Option<World> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("no clash", |search: &Self, world| !search.has_clashed(world))]
    }
}
