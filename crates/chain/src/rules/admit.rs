//! What a request costs, and whether its account may make it. Blocks and the mempool apply the same rules.

use std::borrow::Cow;

use primitives::{Height, Key, Sats, Slot};

use super::{amendment, device_change, spenders, turnout, watches};
use crate::state::{State, UsedReferences};
use crate::types::{Action, Fits, Genesis, HOUR_SLOTS, Request, RequestError, Rules, Tariff};

/// Everything that decides whether a request can be recorded next.
#[derive(Clone, Copy)]
pub(crate) struct Admission<'a> {
    pub(crate) genesis: &'a Genesis,
    pub(crate) state: &'a State,
    pub(crate) references: &'a UsedReferences,
    pub(crate) tariff: Tariff,
    /// That of the block which would record it.
    pub(crate) height: Height,
    /// That block's slot or, for a waiting request, the earliest that it can have.
    pub(crate) slot: Slot,
    /// What the signer's requests that wait ahead of this one will take of its limit, if it is a spender.
    pub(crate) ahead: Sats,
}

impl Admission<'_> {
    /// The same for a request whose signer has others waiting, which take `ahead`.
    pub(crate) fn behind(self, ahead: Sats) -> Self {
        Self { ahead, ..self }
    }

    /// Whether the request is of a kind that the next block can hold.
    ///
    /// A node relays what it admits, and its peers may be unable to read a request of rules that are not in force.
    pub(crate) fn check_kind(&self, request: &Request) -> Result<(), RequestError> {
        let is_known = self.state.rules().extended().includes(request.oldest_rules());
        is_known.then_some(()).ok_or(RequestError::NeedsNewerRules)
    }

    /// What a request pays into the reserve.
    pub(crate) fn fee(&self, request: &Request) -> Sats {
        self.tariff.fee(&self.genesis.params, &request.action, |to| self.state.accounts.get(to).is_some())
    }

    /// Whether the request has a reference, and its account has used it.
    pub(crate) fn repeats_reference(&self, request: &Request) -> bool {
        self.references.contains(request, self.state.rules())
    }

    /// The form in which a block would record a waiting request.
    pub(crate) fn as_recorded<'r>(&self, request: &'r Request) -> Cow<'r, Request> {
        if request.nonce().is_some() && self.repeats_reference(request) {
            Cow::Owned(request.clone().into_duplicate())
        } else {
            Cow::Borrowed(request)
        }
    }

    /// Whether the account can make a waiting request, [as it would be recorded](Self::as_recorded), if it has
    /// `available` to spend. Returns what is left.
    pub(crate) fn admit(&self, request: &Request, available: Sats) -> Result<Sats, RequestError> {
        let request = self.as_recorded(request);
        self.check_kind(&request)?;
        self.admit_with_fee(self.fee(&request), &request, available)
    }

    /// Whether this chain has left the request its nonce or, if it is named, its reference, its signer and some time.
    pub(crate) fn is_open(&self, request: &Request) -> bool {
        match request.nonce() {
            Some(nonce) => nonce >= self.state.account(&request.account).nonce,
            None => self.check_reference(request).is_ok() && !spenders::is_revoked(self.state, request),
        }
    }

    /// Whether a block under `rules` can hold a request of this kind, and with this reference.
    pub(crate) fn check_under(&self, rules: Rules, request: &Request) -> Result<(), RequestError> {
        if !rules.includes(request.oldest_rules()) {
            return Err(RequestError::NeedsNewerRules);
        }
        if rules.records_references_once() { self.check_reference(request) } else { Ok(()) }
    }

    /// The rules on a request's reference and last height.
    pub(crate) fn check_reference(&self, request: &Request) -> Result<(), RequestError> {
        // A sender who has seen the last height sealed may pay in some other way.
        if let Some(last_height) = request.last_height().filter(|&last| last < self.height) {
            return Err(RequestError::Expiring(last_height));
        }
        // An account uses a reference once. Clients sign again whenever they are in doubt, and would otherwise pay twice.
        match (self.repeats_reference(request), request.is_duplicate()) {
            (true, false) => Err(RequestError::ReferenceContested),
            (false, true) => Err(RequestError::FalseDuplicate),
            _ => Ok(()),
        }
    }

    /// Every rule on a request but those on its nonce, its reference and its last height.
    pub(crate) fn admit_with_fee(
        &self,
        fee: Sats,
        request: &Request,
        available: Sats,
    ) -> Result<Sats, RequestError> {
        spenders::check_authority(self.state, request)?;
        match &request.action {
            Action::Transfer { .. } | Action::Withdraw { .. } | Action::Cancel | Action::Duplicate(_) => {}
            Action::Appoint { .. } | Action::Revoke { .. } => {}
            Action::Watch { watch, fee } => {
                watches::check_fee(&self.genesis.params, self.state, watch, *fee)?
            }
            Action::Vote { keep, closing } => {
                turnout::check_vote(self.state, request.account, *keep, *closing)?
            }
            Action::Approve { proposal, elected } => {
                device_change::check_approval(self.state, request.account, proposal.change, *elected)?
            }
            Action::Amend { amendment, elected } => {
                amendment::check_approval(self.state, request.account, *amendment, *elected, self.height)?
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
        // The fee counts against a spender's limit too, or a thief could burn the whole balance.
        if let Some(spender) = request.spender {
            self.check_limit(request.account, spender, needed)?;
        }
        // It never pays more than it agreed to. This comes last, since the mempool keeps a request that fails only this rule.
        if fee > max_fee { Err(RequestError::FeeTooLow { fee, max_fee }) } else { Ok(left) }
    }

    /// Whether the spender may take `needed` in the next block, after its requests that are [ahead](Self::ahead).
    pub(crate) fn check_limit(&self, account: Key, spender: Key, needed: Sats) -> Result<(), RequestError> {
        let spender = spenders::in_office(self.state, account, spender)?.charged(self.slot, self.ahead);
        let left = spender.left(self.slot);
        if needed <= left {
            return Ok(());
        }
        let fits = spender.next_room_for(self.slot, needed).map_or(Fits::Never, |slot| Fits::Later {
            at: self.genesis.start_of(slot),
            hours: slot.since(self.slot).div_ceil(HOUR_SLOTS),
        });
        Err(RequestError::OverLimit { needed, left, fits })
    }
}
