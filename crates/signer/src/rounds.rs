//! Waiting for the end of the rounds that a device may have voted in and forgotten.
//!
//! Without a quorum no round ends by itself. A witness that abstains from a round has ended it just as well, so a device that waits asks for that.

use primitives::SealNumber;

use crate::frontier::{Frontier, MOST_ROUNDS};
use crate::testimony::Testimony;

/// The nearest frontiers that witnesses have shown since the start. They stay valid however far the witnesses go on.
#[derive(Default)]
pub(crate) struct Rounds {
    nearest: Option<Frontier>,
    /// That one, once it has been passed.
    pub(crate) passed: Option<Frontier>,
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
        let rules_out_the_next_seal = |&open: &Frontier| {
            let is_level = |it: &Testimony| it.seal.1 == newest;
            // Every commit has a lock among them. So nobody had decided the open seal, or voted on the next, when this process started.
            let is_undecided = enough(&|it| is_level(it) && it.has_passed(open) && it.lock.is_none());
            // They also abstain from every round of the next seal in which a polka can have formed, so none of those ends in a commit.
            let abstains = |it: &Testimony| {
                is_level(it) && it.may_be_a_seal_ahead && it.abstains_through() >= open.round.max(Some(1))
            };
            open.number > newest && (is_undecided || (open.round <= Some(MOST_ROUNDS) && enough(&abstains)))
        };
        self.passed =
            pass(&mut self.nearest, furthest.collect()).or(in_open_seal.filter(rules_out_the_next_seal));
    }

    /// The rounds of the open seal whose end it waits for.
    pub(crate) fn awaited(&self) -> Option<Frontier> {
        self.nearest_in_open_seal.filter(|_| self.passed.is_none())
    }
}

/// How many rounds of one seal a witness has given up for others, since it started.
#[derive(Default)]
pub(crate) struct Abstentions {
    number: SealNumber,
    rounds: u32,
}

impl Abstentions {
    /// The frontier with which a witness shows that it has passed `awaited`, if it should move its `own` there. `voted` is the round of
    /// its last vote on that seal.
    ///
    /// A later frontier is always safe. But a hostile device could ask for ever more rounds, and so keep a quorum from deciding the seal.
    pub(crate) fn grant(&mut self, awaited: Frontier, own: Frontier, voted: Option<u32>) -> Option<Frontier> {
        let number = awaited.number;
        if self.number != number {
            *self = Self { number, rounds: 0 };
        }
        // So late a round is passed only by votes or with no lock, and needs no abstention beyond it.
        if voted > awaited.round && voted >= Some(MOST_ROUNDS) {
            return None;
        }
        let before = own.last_forgotten_round(number);
        let through =
            awaited.round.max(before).max(Some(voted.map_or(1, |round| round.saturating_add(1))))?;
        let rounds = self.rounds.saturating_add(through - before.max(voted).unwrap_or(0));
        let frontier = Frontier { number, round: Some(through - 1) };
        if frontier == own || rounds > MOST_ROUNDS {
            return None;
        }
        self.rounds = rounds;
        Some(frontier)
    }
}
