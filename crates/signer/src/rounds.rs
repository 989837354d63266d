//! Waiting for the end of the rounds that a device may have voted in and forgotten.

use primitives::SealNumber;

use crate::frontier::Frontier;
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
        let pass = |nearest: &mut Option<Frontier>, mut bounds: Vec<Frontier>| {
            bounds.sort();
            *nearest = bounds.get(needed - 1).copied().into_iter().chain(*nearest).min();
            nearest.filter(|nearest| {
                let have_passed = sure().filter(|(it, _)| nearest.is_passed_by(it.seal.1.next(), it.voted));
                nearest.is_decided(newest) || have_passed.count() >= needed
            })
        };
        self.nearest_in_open_seal.take_if(|it| it.number <= newest);
        let in_open_seal = pass(&mut self.nearest_in_open_seal, sure().map(|(_, bound)| bound).collect());
        self.passed_in_open_seal = in_open_seal.or(self.passed_in_open_seal);
        let furthest = |(it, bound): (&Testimony, Frontier)| match it.may_be_a_seal_ahead {
            true => Frontier { number: bound.number.next(), round: Some(0) },
            false => bound,
        };
        self.passed = pass(&mut self.nearest, sure().map(furthest).collect());
    }
}
