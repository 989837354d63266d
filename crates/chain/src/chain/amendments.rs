//! What the best chain says about amendments. The rules are in `rules/amendment.rs`.

use std::collections::BTreeSet;

use primitives::{Epoch, Height, SecretKey};
use vault::Seat;

use super::Chain;
use crate::rules::amendment;
use crate::types::{Action, Amended, Amendment, ApprovedAmendment, Params, Request, RequestError, Rules};

/// A version of the rules that both layers have approved, and that this build lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the network follows {rules} after height {}, and this build knows only up to version {}; upgrade it", after.0, known.version())]
pub struct UnknownRules {
    /// The rules.
    pub rules: Rules,
    /// The newest that this build knows.
    pub known: Rules,
    /// The last block that it can check.
    pub after: Height,
}

impl Chain {
    /// Every amendment that both layers have approved, oldest first.
    pub fn amendments(&self) -> impl DoubleEndedIterator<Item = &ApprovedAmendment> {
        self.tip_state.amendments.values()
    }

    /// The number that the next must have.
    pub fn next_amendment(&self) -> u32 {
        self.tip_state.next_amendment()
    }

    /// The newest approved amendment that is not in force yet.
    pub fn incoming_amendment(&self) -> Option<&ApprovedAmendment> {
        self.tip_state.pending_amendments().next_back()
    }

    /// The amendments that have some approvals but not enough, each with the seats of the [voters](Self::voters) that gave them.
    pub fn proposed_amendments(&self) -> Vec<(Amendment, Vec<Seat>)> {
        let open = BTreeSet::from_iter(amendment::open(&self.tip_state, self.tip().height.next()));
        open.into_iter().map(|it| (it, amendment::approvers(&self.tip_state, it))).collect()
    }

    /// The settings for a payout that relies on the best chain's block at `height`.
    pub fn params_at(&self, height: Height) -> Params {
        let mut in_force = self.amendments().filter(|it| it.in_force_at.is_some_and(|at| at <= height));
        let newest = in_force.rfind(|it| matches!(it.amendment.change, Amended::Fees(_)));
        match newest.map(|it| it.amendment.change) {
            Some(Amended::Fees(fees)) => self.genesis.params.with(fees),
            _ => self.genesis.params.clone(),
        }
    }

    /// The rules for the next block that this node would make.
    pub fn rules(&self) -> Rules {
        self.tip_state.rules().extended()
    }

    /// The rules for a payout that relies on the best chain's block at `height`, and for the block after that one.
    pub fn rules_at(&self, height: Height) -> Rules {
        self.tip_state.rules_at(height).extended()
    }

    /// The rules under which the set of `epoch` was elected, or those of genesis for the first. Its forwards keep to them for good, since
    /// one can be signed long before it is mined.
    pub fn rules_of_set(&self, epoch: Epoch) -> Rules {
        self.tip_state.rules_of_set(&self.genesis.params, epoch)
    }

    /// The newest rules that this node can follow.
    pub fn newest_rules(&self) -> Rules {
        self.newest_rules
    }

    /// Why this node cannot check the next block, if it cannot. It must then answer nobody and sign nothing.
    pub fn unknown_rules(&self) -> Option<UnknownRules> {
        self.approved_unknown_rules().filter(|it| it.after <= self.tip().height)
    }

    /// The same, as soon as those rules are approved.
    pub fn approved_unknown_rules(&self) -> Option<UnknownRules> {
        // Not only the newest, since a store may have been written by a newer build.
        self.amendments().find_map(|it| self.unknown_in(it))
    }

    pub(super) fn unknown_in(&self, approved: &ApprovedAmendment) -> Option<UnknownRules> {
        let (known, after) = (self.newest_rules, approved.due_height);
        let rules = approved.amendment.rules().filter(|&rules| !known.includes(rules))?;
        Some(UnknownRules { rules, known, after })
    }

    /// Whether `amendment` could be the next.
    pub fn check_amendment(&self, amendment: Amendment) -> Result<(), RequestError> {
        amendment::check(&self.tip_state, amendment, self.tip().height.next())
    }

    /// The approval by `signer`, for [`submit`](Self::submit), if a block could record it now.
    pub fn sign_amendment(&self, signer: &SecretKey, amendment: Amendment) -> Result<Request, RequestError> {
        let (key, elected) = (signer.key(), self.tip_state.voters().epoch());
        amendment::check_approval(&self.tip_state, key, amendment, elected, self.tip().height.next())?;
        Ok(Request::sign(
            self.network(),
            signer,
            self.account(key).nonce,
            Action::Amend { amendment, elected },
        ))
    }
}
