//! Waiting for the end of the rounds that a device may have voted in and forgotten.
//!
//! Without a quorum no round ends by itself. A witness that abstains from a round has ended it just as well, so a device that waits asks for that.

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::SealNumber;

use crate::frontier::Frontier;
use crate::record::Record;
use crate::testimony::Testimony;
use crate::votes::Phase;

/// A witness gives up no more rounds of one seal than this. Each costs the quorum a round of nil votes.
const MOST_ROUNDS: u32 = 64;

/// The rounds whose end a device waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Awaited {
    /// Those of the open seal.
    pub open: Frontier,
    /// The last one of the next seal, if a polka can have formed there.
    pub ahead: Option<u32>,
}

/// The nearest frontiers that witnesses have shown since the start. They stay valid however far the witnesses go on.
#[derive(Default)]
pub(crate) struct Rounds {
    nearest: Option<Frontier>,
    /// That one, once it has been passed.
    pub(crate) passed: Option<Frontier>,
    /// What goes with it into [`Record::rounds_ahead`].
    pub(crate) ahead: u32,
    nearest_in_open_seal: Option<Frontier>,
    /// That one, once it has been passed. It says nothing of any later seal.
    ///
    /// A witness that has lately been cold may be a seal ahead without knowing it. The open seal must be decided before that is cleared up,
    /// and it may need this device's vote.
    pub(crate) passed_in_open_seal: Option<Frontier>,
}

impl Rounds {
    /// Finds the nearest frontiers that `needed` of the witnesses allow, and whether as many have passed them. `newest` is this device's last seal.
    pub(crate) fn hear(&mut self, witnesses: &[Testimony], needed: usize, newest: SealNumber) {
        if self.passed.is_some() {
            return;
        }
        let sure = || witnesses.iter().filter_map(|it| Some((it, it.frontier?)));
        let enough =
            |holds: &dyn Fn(&Testimony) -> bool| sure().filter(|(it, _)| holds(it)).count() >= needed;
        let pass = |nearest: &mut Option<Frontier>, mut bounds: Vec<Frontier>| {
            bounds.sort();
            *nearest = bounds.get(needed - 1).copied().into_iter().chain(*nearest).min();
            nearest.filter(|&nearest| nearest.is_decided(newest) || enough(&|it| it.has_passed(nearest)))
        };
        self.nearest_in_open_seal.take_if(|it| it.number <= newest);
        let up_to_the_open_seal = |(it, bound): (&Testimony, Frontier)| {
            it.frontier_ahead().filter(|_| bound.number <= newest).unwrap_or(bound)
        };
        let in_open_seal = pass(&mut self.nearest_in_open_seal, sure().map(up_to_the_open_seal).collect());
        self.passed_in_open_seal = in_open_seal.or(self.passed_in_open_seal);

        let furthest = sure().map(|(it, bound)| it.frontier_ahead().unwrap_or(bound));
        self.passed = pass(&mut self.nearest, furthest.collect());
        let Some(open) = in_open_seal.filter(|it| self.passed.is_none() && it.number > newest) else {
            return;
        };
        let has_passed = |it: &Testimony| it.seal.1 == newest && it.has_passed(open);
        if enough(&|it| has_passed(it) && it.lock.is_none()) {
            // Every commit has a lock among them. So nobody had decided the open seal, or voted on the next, when this process started.
            self.passed = Some(open);
        } else if let Some(next) =
            self.nearest.filter(|it| open.round.is_some() && it.number == open.number.next())
            && enough(&|it| has_passed(it) && it.frontier_ahead() >= Some(next))
        {
            // They abstain from every round of the next seal in which a polka can have formed, so none of those ends in a commit.
            (self.passed, self.ahead) = (Some(open), next.round.map_or(0, |round| round.saturating_add(1)));
        }
    }

    pub(crate) fn awaited(&self) -> Option<Awaited> {
        let open = self.nearest_in_open_seal.filter(|_| self.passed.is_none())?;
        Some(Awaited {
            open,
            ahead: self.nearest.filter(|it| it.number > open.number).and_then(|it| it.round),
        })
    }
}

/// How many rounds of one seal a witness has given up for others, since it started.
#[derive(Default)]
pub(crate) struct Abstentions {
    number: SealNumber,
    rounds: u32,
}

impl Abstentions {
    /// The frontier and the rounds ahead with which a witness shows that it has passed `awaited`, if it should put those in its `record`.
    /// `voted` is its last vote on the open seal.
    ///
    /// A later frontier is always safe. But a hostile device could ask for ever more rounds, and so keep a quorum from deciding the seal.
    pub(crate) fn grant(
        &mut self,
        awaited: Awaited,
        record: &Record,
        voted: Option<(u32, Phase)>,
    ) -> Option<(Frontier, u32)> {
        let number = awaited.open.number;
        if self.number != number {
            *self = Self { number, rounds: 0 };
        }
        let (before, round_voted) = (record.last_forgotten_round(number), voted.map(|(round, _)| round));
        // A testimony shows an abstention only if that lies beyond the witness's votes.
        let to_pass = awaited.open.round.max(round_voted.map(|round| round.saturating_add(1)));
        let to_pass = to_pass.filter(|_| !awaited.open.is_passed_by(number, voted));
        let ahead_before = record.last_forgotten_round(number.next());
        if (to_pass <= before && awaited.ahead <= ahead_before) || awaited.ahead > Some(MOST_ROUNDS) {
            return None;
        }
        let through = to_pass.max(before).unwrap_or(0).max(1);
        let rounds = self.rounds.saturating_add(through.saturating_sub(before.max(round_voted).unwrap_or(0)));
        if rounds > MOST_ROUNDS {
            return None;
        }
        self.rounds = rounds;
        Some((Frontier { number, round: Some(through - 1) }, awaited.ahead.max(ahead_before).unwrap_or(0)))
    }
}
