//! Finds out why a saved withdrawal is waiting.

use cosign::coordinator::plan;
use policy::tx::budget::{self, FeeBudget};
use policy::tx::delay::Delay;
use policy::tx::fee_outputs::Planner;
use policy::view::chains::View;
use policy::view::mempool::MempoolView;
use primitives::{BlockId, Epoch, Sats};
use vault::SpendPath;

/// The last reason that was found for a delay. Finding one means planning a payout, and the later payments are, the
/// more people ask.
#[derive(Clone, Copy)]
pub(crate) struct Diagnosis {
    /// All that it depends on: Basalt's block, the mempool's version, the block to pay up to, and where the baton goes.
    pub(crate) of: (bitcoin::BlockHash, u64, BlockId, Epoch),
    pub(crate) delay: Option<Delay>,
}

/// It plans by the key path, since the question is what would hold a payout up with all signers there.
pub(crate) fn diagnose(view: &View, mempool: &MempoolView, relies_on: BlockId) -> Option<Delay> {
    let plan = || match plan::best(view, mempool, plan::Task::up_to(relies_on), SpendPath::KeyPath) {
        Ok(plan) => plan.delay.filter(|_| plan.paid <= mempool.newest_baton.paid),
        Err(delay) => delay,
    };
    let budget = FeeBudget::of(view.books, view.loss, &view.params()).urgent_sweeps;
    match plan::is_due(view, mempool, relies_on).then(plan).flatten() {
        Some(Delay::AwaitingSweeps) if sweeps_lack(&Planner::as_posted(view.genesis, view.books), budget) => {
            Some(budget::shortage(budget, view.limit().left_for_sweeps()))
        }
        delay => delay.or((mempool.missed > 0).then(|| plan::why_stuck(mempool))),
    }
}

/// Whether some old address has a coin that is worth sweeping, and `budget` buys it no fee output.
pub(crate) fn sweeps_lack(planner: &Planner, budget: Sats) -> bool {
    planner.plan(budget).is_empty() && !planner.plan(Sats::MAX).is_empty()
}
