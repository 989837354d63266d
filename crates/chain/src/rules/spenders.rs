//! Who may sign for an account besides its own key, and for how much.

use primitives::{Key, Sats};

use super::admit::Admission;
use crate::state::State;
use crate::types::{Action, Fits, HOUR_SLOTS, Request, RequestError, Spender};

/// A spender signs, and can be revoked, only between its appointment and its revocation. No key is appointed after that.
pub(crate) fn check_authority(state: &State, request: &Request) -> Result<(), RequestError> {
    let Some(spender) = request.depends_on() else { return Ok(()) };
    match in_office(state, request.account, spender) {
        Err(RequestError::NotASpender(_)) if matches!(request.action, Action::Appoint { .. }) => Ok(()),
        outcome => outcome.map(drop),
    }
}

/// Whether a revocation keeps every later block from recording the request.
pub(crate) fn is_revoked(state: &State, request: &Request) -> bool {
    matches!(check_authority(state, request), Err(RequestError::SpenderRevoked(_)))
}

/// What a revocation guards: its spender's limit, as far as the balance backs that. It shares the balance with the account's `earlier` ones.
///
/// Anyone can buy a stock of revocations. Ranked by this, each one that goes ahead of a victim's ties up as much money as the victim can lose.
pub(crate) fn at_stake(state: &State, revocation: &Request, earlier: u64) -> Sats {
    let spender = revocation.depends_on().and_then(|it| in_office(state, revocation.account, it).ok());
    let share = Sats(state.account(&revocation.account).balance.0 / earlier.saturating_add(1));
    spender.map_or(Sats::ZERO, |it| it.daily_limit.min(share))
}

/// Whether the spender may take `needed` in the next block, after its requests that are [ahead](Admission::ahead).
pub(crate) fn check_limit(
    next: Admission<'_>,
    account: Key,
    spender: Key,
    needed: Sats,
) -> Result<(), RequestError> {
    let spender = in_office(next.state, account, spender)?.charged(next.slot, next.ahead);
    let left = spender.left(next.slot);
    if needed <= left {
        return Ok(());
    }
    let fits = spender.next_room_for(next.slot, needed).map_or(Fits::Never, |slot| Fits::Later {
        at: next.genesis.start_of(slot),
        hours: slot.since(next.slot).div_ceil(HOUR_SLOTS),
    });
    Err(RequestError::OverLimit { needed, left, fits })
}

fn in_office(state: &State, account: Key, key: Key) -> Result<&Spender, RequestError> {
    let spender = state.spenders.get(&(account, key)).ok_or(RequestError::NotASpender(key))?;
    if spender.is_revoked { Err(RequestError::SpenderRevoked(key)) } else { Ok(spender) }
}
