//! What a request costs, and whether its account may make it. Blocks and the mempool apply the same rules.

use primitives::Sats;

use super::{device_change, turnout};
use crate::state::State;
use crate::types::{Action, Genesis, Request, RequestError, Tariff};

/// Everything that decides whether a request can be recorded next.
#[derive(Clone, Copy)]
pub(crate) struct Admission<'a> {
    pub(crate) genesis: &'a Genesis,
    pub(crate) state: &'a State,
    pub(crate) tariff: Tariff,
}

impl Admission<'_> {
    /// What a request pays into the reserve. Anything that lets a stranger grow every node's state has a fee.
    pub(crate) fn fee(&self, request: &Request) -> Sats {
        let params = &self.genesis.params;
        match &request.action {
            Action::Withdraw { script, .. } => self.tariff.withdrawal_fee(params, script),
            Action::Transfer { to, .. } if !self.state.accounts.contains_key(to) => {
                params.transfer_fee + params.account_fee
            }
            Action::Transfer { .. } | Action::Cancel => params.transfer_fee,
            Action::Advertise { .. } => params.account_fee,
            // Votes and approvals are free, because funding a member's key could reveal who holds it.
            Action::Vote { .. } | Action::Approve { .. } => Sats::ZERO,
            // A device holds no money.
            Action::Stamp { .. } => Sats::ZERO,
        }
    }

    /// Every rule on a request but its nonce's, for an account with `available` to spend. Returns what is left.
    pub(crate) fn admit(&self, request: &Request, available: Sats) -> Result<Sats, RequestError> {
        self.admit_with_fee(self.fee(request), request, available)
    }

    pub(crate) fn admit_with_fee(
        &self,
        fee: Sats,
        request: &Request,
        available: Sats,
    ) -> Result<Sats, RequestError> {
        match &request.action {
            Action::Transfer { .. } | Action::Withdraw { .. } | Action::Cancel => {}
            Action::Vote { keep, closing } => {
                turnout::check_vote(self.state, request.account, *keep, *closing)?
            }
            Action::Approve { proposal, elected } => {
                device_change::check_approval(self.state, request.account, proposal.change, *elected)?
            }
            // A replaced device is still in office until its successor's set is seated, and may need a stamp to vote for that.
            Action::Stamp { .. } if self.state.has_seated(request.account) => {}
            Action::Stamp { .. } => return Err(RequestError::NeedlessStamp),
            Action::Advertise { replaces } => {
                // No key sits in both layers.
                if self.state.is_device_key(request.account) {
                    return Err(RequestError::DeviceKey);
                }
                // A key is advertised once, so whoever steals a replaced key cannot bring it back.
                if self.state.producers.contains_key(&request.account) {
                    return Err(RequestError::AlreadyAdvertised);
                }
                // Only an eligible key can be replaced.
                if let Some(old) = replaces.filter(|old| !self.state.is_eligible(&old.key)) {
                    return Err(RequestError::NothingToReplace(old.key));
                }
            }
        }
        // The account pays the amount and the fee.
        let max_fee = request.action.max_fee().unwrap_or(fee);
        let needed = request.action.amount().checked_add(fee.min(max_fee)).ok_or(RequestError::Overflow)?;
        let left =
            available.checked_sub(needed).ok_or(RequestError::InsufficientBalance { needed, available })?;
        // It never pays more than it agreed to. This comes last, since the mempool keeps a request that fails only this rule.
        if fee > max_fee { Err(RequestError::FeeTooLow { fee, max_fee }) } else { Ok(left) }
    }
}
