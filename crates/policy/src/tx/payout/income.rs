//! The fees that a payout books for requests other than its own withdrawals.
//!
//! The books learn of users' fees only from a payout's commitment. If no payout could spend them before that, a nearly empty reserve would
//! stay empty whatever users paid it.

use chain::Lookup::{Absent, Found, NotKept};
use chain::Withdrawal;
use primitives::{BlockId, Sats};

use crate::view::chains::View;

/// Those fees, by how many withdrawals the payout pays.
#[derive(Clone)]
pub(super) struct Income(Vec<Sats>);

impl Income {
    pub(super) const NONE: Self = Self(Vec::new());

    /// Users' money is lost if it counts more than the commitment will state.
    pub(super) fn of(view: &View, relies_on: BlockId, queue: &[Withdrawal]) -> Self {
        let baton = view.books.baton();
        let after = |payments: usize, user_fees: Sats| {
            match view.chain.fees_earned(relies_on, baton.paid.plus(payments as u64)) {
                Found(earned) => earned.saturating_sub(baton.fees + user_fees),
                // No payout can end there.
                Absent | NotKept => Sats::ZERO,
            }
        };
        let (mut incomes, mut user_fees) = (Vec::new(), Sats::ZERO);
        // A block's other fees are earned with its last withdrawal.
        for block in queue.chunk_by(|a, b| a.height == b.height) {
            incomes.resize(incomes.len() + block.len(), after(incomes.len(), user_fees));
            user_fees += block.iter().map(|it| it.fee).sum();
        }
        incomes.push(after(queue.len(), user_fees));
        Self(incomes)
    }

    pub(super) fn after(&self, payments: usize) -> Sats {
        self.0.get(payments).copied().unwrap_or_default()
    }
}
