//! Every interleaving of reboots with a round that no quorum ends, among five devices of which four make a seal.
//!
//! A polka has formed in round 1, and the fifth device has yet to enter that round. Devices precommit one at a time, and no vote expires.
//! Any machine may be replaced at any time, and any witness may be asked to abstain.
//!
//! A real [`Signer`] gives each testimony, grants each abstention, and decides what a cold device makes of any two or three witnesses.
//! Only the open seal is followed.

use std::sync::Arc;

use chain::Chain;
use chain::testing::device;
use primitives::{Epoch, Millis, SealNumber};
use signer::{Act, Awaited, Basalt, Choice, Frontier, LEASE, Lock, Phase, Signer, Storage, Testimony};
use stateright::{Checker, Model, Property};

use crate::fixture::Fixture;
use crate::memo::Memo;
use crate::state::{Block, Disk};

const SEAL: SealNumber = SealNumber(1);
const POLKA_ROUND: u32 = 1;
const QUORUM: usize = 4;

/// Each generation of reboots can move the frontier one round on. The search follows it this far.
const LAST_FRONTIER: u32 = 3;

/// What must hold in every state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StallPromise {
    /// If the round has a commit, too many devices keep or regain its lock for a rival to get a polka.
    OneSeal,
    /// Beside two witnesses, every device that returns ends up voting, although no round ends.
    AllVoteAgain,
}

/// A rule that can be taken out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StallRule {
    /// A witness abstains when it is asked to.
    Abstaining,
    /// It then really votes nil in those rounds.
    KeepingItsWord,
}

impl StallPromise {
    /// Whether it holds in every interleaving, perhaps `without` one rule.
    pub fn holds(self, without: Option<StallRule>) -> bool {
        let fixture = Fixture::new((5, QUORUM, 3));
        let motion = Disk::default().motions(Block::A1).next().expect("the first block can be sealed");
        let (lock, witnesses, verdicts) = (fixture.lock(motion).into(), Memo::default(), Memo::default());
        let search = Search { promise: self, without, fixture, lock, witnesses, verdicts };
        search.checker().spawn_bfs().join().discoveries().is_empty()
    }
}

/// What a warm device remembers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Record {
    /// The round of its frontier, unless it has never rebooted or abstained.
    frontier: Option<u32>,
    /// The round of its last vote, and whether that was a precommit.
    voted: Option<(u32, bool)>,
    is_locked: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Device {
    /// `None` while it is cold.
    record: Option<Record>,
    /// This is history, which no reboot undoes.
    has_precommitted: bool,
}

/// What a witness shows.
#[derive(Clone)]
struct Witness {
    record: Record,
    testimony: Testimony,
    may_precommit: bool,
}

struct Search {
    promise: StallPromise,
    without: Option<StallRule>,
    fixture: Fixture,
    lock: Arc<Lock>,
    witnesses: Memo<(Record, Option<u32>), Witness>,
    /// The record of a cold device that has heard these, or else the round that it waits for.
    verdicts: Memo<Vec<Record>, Result<Record, Option<u32>>>,
}

/// The round of the signer's frontier, as its permits show it.
fn frontier_of(signer: &Signer, chain: &Chain) -> Option<u32> {
    (0..).find(|&round| signer.permits(chain, Act::Vote(SEAL, round)).is_ok())?.checked_sub(2)
}

impl Search {
    fn chain(&self) -> Chain {
        self.fixture.network.open(self.fixture.disk(Block::A2))
    }

    /// A device with `record`, perhaps after it has been `asked` to abstain through a round.
    fn witness(&self, record: Record, asked: Option<u32>) -> Witness {
        let asked = asked.filter(|_| self.without != Some(StallRule::Abstaining));
        self.witnesses.ask((record, asked), |_| {
            let (chain, signer) = (&self.chain(), Signer::from(vec![device(0)]));
            let abstain = |round| {
                signer.abstain(
                    chain,
                    Awaited { open: Frontier { number: SEAL, round: Some(round) }, ahead: Some(0) },
                )
            };
            record.frontier.into_iter().for_each(|round| abstain(round + 1));
            if let Some((round, is_precommit)) = record.voted {
                signer.vote(
                    chain,
                    round,
                    Choice::Nil(if is_precommit { Phase::Precommit } else { Phase::Prevote }),
                );
            }
            asked.into_iter().for_each(abstain);
            let is_permitted = signer.permits(chain, Act::Vote(SEAL, POLKA_ROUND)).is_ok()
                || self.without == Some(StallRule::KeepingItsWord);
            Witness {
                record: Record { frontier: frontier_of(&signer, chain), ..record },
                testimony: Testimony {
                    lock: record.is_locked.then(|| self.lock.clone()),
                    ..signer.testify(chain)
                },
                may_precommit: is_permitted && record.voted < Some((POLKA_ROUND, true)),
            }
        })
    }

    fn rejoin(&self, witnesses: Vec<Record>) -> Result<Record, Option<u32>> {
        self.verdicts.ask(witnesses, |witnesses| {
            let (chain, now) = (&self.chain(), LEASE.times(2));
            let signer =
                Signer::open(chain.network(), vec![device(0)], Storage::default(), [0; 32], Millis::ZERO)
                    .expect("memory never fails");
            let testimonies = Vec::from_iter(witnesses.iter().map(|&it| self.witness(it, None).testimony));
            // One more that knows no rounds stands in for the buried payout, which spares a device its third witness.
            let unsure = Testimony { frontier: None, lock: None, ..testimonies[0].clone() };
            for (seat, testimony) in (1..).zip(testimonies.into_iter().chain([unsure])) {
                signer.hear(chain, device(seat).key(), now, testimony);
            }
            let basalt = Basalt { buried_office: Some(Epoch::ZERO), ..Basalt::default() };
            let standing = signer.follow(chain, basalt, true, now);
            if standing.is_asking {
                return Err(standing.awaited.and_then(|it| it.open.round));
            }
            let is_locked = signer.votes().is_some_and(|votes| votes.lock.is_some());
            Ok(Record { frontier: frontier_of(&signer, chain), voted: None, is_locked })
        })
    }

    /// What `device` can do next.
    fn moves(&self, world: &[Device], device: Device) -> Vec<Device> {
        let with = |record| Device { record: Some(record), ..device };
        let Some(record) = device.record else {
            return audiences(world).into_iter().filter_map(|it| self.rejoin(it).ok()).map(with).collect();
        };
        let ended = Record { voted: Some((POLKA_ROUND, true)), ..record };
        let mut moves = vec![Device { record: None, ..device }, with(ended)];
        moves.extend((0..=LAST_FRONTIER).map(|round| with(self.witness(record, Some(round)).record)));
        if self.witness(record, None).may_precommit {
            moves.push(Device { has_precommitted: true, ..with(Record { is_locked: true, ..ended }) });
        }
        moves
    }

    fn holds(&self, world: &[Device]) -> bool {
        let count = |holds: fn(&Device) -> bool| world.iter().filter(|it| holds(it)).count();
        match self.promise {
            StallPromise::OneSeal => {
                count(|it| it.has_precommitted) < QUORUM
                    || count(|it| it.record.is_some_and(|it| !it.is_locked)) < QUORUM
            }
            StallPromise::AllVoteAgain => audiences(world).into_iter().all(|witnesses| {
                // A real device keeps the first frontier that it has heard. This one takes it anew, and may have to ask again.
                let ask = |witnesses: Vec<Record>| match self.rejoin(witnesses.clone()) {
                    Ok(_) => witnesses,
                    Err(awaited) => {
                        witnesses.into_iter().map(|it| self.witness(it, awaited).record).collect()
                    }
                };
                self.rejoin(ask(ask(witnesses))).is_ok()
            }),
        }
    }
}

/// Every two or three warm devices.
fn audiences(world: &[Device]) -> Vec<Vec<Record>> {
    let mut audiences = vec![Vec::new()];
    for record in world.iter().filter_map(|it| it.record) {
        audiences.extend(audiences.clone().into_iter().map(|others| [others, vec![record]].concat()));
    }
    audiences.retain(|it| (2..=3).contains(&it.len()));
    audiences
}

/// A state is the devices, sorted since they are all alike. An action is the state that it leads to.
impl Model for Search {
    type State = Vec<Device>;
    type Action = Vec<Device>;

    fn init_states(&self) -> Vec<Vec<Device>> {
        let at = |voted| Device {
            record: Some(Record { frontier: None, voted: Some(voted), is_locked: false }),
            has_precommitted: false,
        };
        vec![[vec![at((POLKA_ROUND - 1, true))], vec![at((POLKA_ROUND, false)); QUORUM]].concat()]
    }

    fn actions(&self, world: &Vec<Device>, next: &mut Vec<Vec<Device>>) {
        for (place, &device) in world.iter().enumerate() {
            let is_followed = |it: &Device| it.record.is_none_or(|it| it.frontier <= Some(LAST_FRONTIER));
            next.extend(self.moves(world, device).into_iter().filter(is_followed).map(|changed| {
                let mut devices = world.clone();
                devices[place] = changed;
                devices.sort();
                devices
            }));
        }
    }

    fn next_state(&self, _: &Vec<Device>, next: Vec<Device>) -> Option<Vec<Device>> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("the promise", |search: &Self, world: &Vec<Device>| search.holds(world))]
    }
}
