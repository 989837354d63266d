//! The check that a block neither makes money nor destroys any. It guards against a bug in the [`Executor`](super::Executor), so it
//! must share no code with that.
//!
//! ```text
//! balances + recorded withdrawals + fees = opening supply + standing credits + advances
//! ```
//!
//! That holds at genesis, so it is enough to compare what one block does to each side. A saved withdrawal must be paid, which leaves no
//! later moment at which to notice. A bug that keeps the total, or one in the log of credits, passes here.

use std::collections::BTreeMap;

use primitives::{Height, Key, Sats};

use crate::state::{Change, Delta, State};
use crate::types::{Action, Block, Credit, Request};

/// Money that a block would make or destroy. Only a bug in this build gives one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the supply would be off by {excess} sat at height {}", height.0)]
pub struct Imbalance {
    /// That of the block.
    pub height: Height,
    /// What the balances, or an advance, would hold beyond what they should.
    pub excess: i64,
}

/// What a block, or one entry of it, brings to the accounts and takes from them.
#[derive(Clone, Copy, Default)]
pub(crate) struct Flows<'a> {
    pub(crate) undone: &'a [Credit],
    pub(crate) credits: &'a [Credit],
    pub(crate) requests: &'a [Request],
    pub(crate) fees: Sats,
}

impl<'a> Flows<'a> {
    /// `earlier_fees` is the total in the header of its parent.
    pub(crate) fn of(Block { header, body, .. }: &'a Block, earlier_fees: Sats) -> Self {
        Self {
            undone: body.rewind.as_ref().map_or(&[], |rewind| &rewind.undone),
            credits: &body.credits,
            requests: &body.requests,
            fees: header.fees.saturating_sub(earlier_fees),
        }
    }
}

/// Whether `delta` changes the money in `before` by exactly `flows`, and whether undoing it restores that money. It reads only the accounts that those two name.
pub(crate) fn check(before: &State, flows: Flows, delta: &Delta, height: Height) -> Result<(), Imbalance> {
    // Sums of `Sats` stop at their limits, which could hide a difference.
    let wide = |amount: Sats| i128::from(amount.0);
    let require = |excess: i128| match excess.clamp(i64::MIN.into(), i64::MAX.into()) as i64 {
        0 => Ok(()),
        excess => Err(Imbalance { height, excess }),
    };

    // A reorg goes back by these values, and executes nothing that could show them wrong.
    errors_of_undoing(&delta.accounts, |key| before.account(key), |it| wide(it.balance))
        .try_for_each(require)?;
    errors_of_undoing(&delta.advances, |key| before.advance(key), wide).try_for_each(require)?;
    // With another last credit, a deposit would be credited twice or never.
    if let Some((restored, _)) = delta.last_credit.as_ref().filter(|(it, _)| *it != before.last_credit) {
        let at_stake = restored.iter().chain(&before.last_credit).map(|it| wide(it.amount));
        require(at_stake.fold(1, i128::max))?;
    }

    let advance_before = |key: &Key| wide(before.advance(key));
    let (mut advances, mut new_money) = (BTreeMap::new(), 0);
    for Credit { account, amount, .. } in flows.undone {
        *advances.entry(*account).or_insert_with(|| advance_before(account)) += wide(*amount);
    }
    for Credit { account, amount, .. } in flows.credits {
        let advance = advances.entry(*account).or_insert_with(|| advance_before(account));
        new_money += (wide(*amount) - *advance).max(0);
        *advance = (*advance - wide(*amount)).max(0);
    }
    let withdrawn = flows.requests.iter().map(|request| match request.action {
        Action::Withdraw { amount, .. } => wide(amount),
        _ => 0,
    });
    let spent = withdrawn.sum::<i128>() + wide(flows.fees);

    // The last write of a key is the one that stays.
    let balances =
        BTreeMap::from_iter(delta.accounts.iter().map(|it| (it.key, it.after.unwrap_or_default())));
    let gains = balances.iter().map(|(key, after)| wide(after.balance) - wide(before.account(key).balance));
    require(gains.sum::<i128>() + spent - new_money)?;

    // An advance that is too small would let a deposit be paid twice, and the sum would not show that.
    let written = BTreeMap::from_iter(delta.advances.iter().map(|it| (it.key, it.after.unwrap_or_default())));
    advances.keys().chain(written.keys()).try_for_each(|key| {
        let is = written.get(key).map_or_else(|| advance_before(key), |&it| wide(it));
        require(is - advances.get(key).copied().unwrap_or_else(|| advance_before(key)))
    })
}

/// For each write, how much more money undoing it would leave than there was before it.
fn errors_of_undoing<V: Copy + Default>(
    writes: &[Change<Key, V>],
    at_first: impl Fn(&Key) -> V,
    money: impl Fn(V) -> i128,
) -> impl Iterator<Item = i128> {
    let mut written = BTreeMap::new();
    writes.iter().map(move |Change { key, before, after }| {
        let was = written.insert(*key, after.unwrap_or_default()).unwrap_or_else(|| at_first(key));
        money(before.unwrap_or_default()) - money(was)
    })
}
