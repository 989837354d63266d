//! Who may sign for an account besides its own key, and for how much.

use primitives::{Key, Sats};

use crate::state::State;
use crate::types::{Action, Request, RequestError, Spender};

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

pub(super) fn in_office(state: &State, account: Key, key: Key) -> Result<&Spender, RequestError> {
    let spender = state.spenders.get(&(account, key)).ok_or(RequestError::NotASpender(key))?;
    if spender.is_revoked { Err(RequestError::SpenderRevoked(key)) } else { Ok(spender) }
}
