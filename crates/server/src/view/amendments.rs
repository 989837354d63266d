//! The settings in force, and their amendments.

use api::{
    Amendments, ApprovedAmendment, FeeSettings, LayerReadiness, ProposedAmendment, Readiness, SetReadiness,
};
use vault::Seat;

use super::View;

impl View<'_> {
    pub(crate) fn amendments(&self) -> Amendments {
        let voters = self.chain.voters();
        let proposed = |(amendment, seats): (chain::Amendment, Vec<Seat>)| ProposedAmendment {
            amendment: amendment.into(),
            devices: super::federation::devices_among(&seats),
            weight: voters.weight_of(seats),
            weight_needed: amendment.weight_needed(voters),
        };
        Amendments {
            fees: self.fee_settings(),
            rules: self.chain.rules().version(),
            newest_rules: self.chain.newest_rules().version(),
            approved: self.chain.amendments().map(|it| ApprovedAmendment::of(it, self.genesis)).collect(),
            next: self.chain.next_amendment(),
            proposed: self.chain.proposed_amendments().into_iter().map(proposed).collect(),
            readiness: None,
        }
    }

    pub(super) fn fee_settings(&self) -> FeeSettings {
        (&self.chain.params_at(self.chain.tip().height)).into()
    }
}

/// Only the replica with the keys hears from the other signers.
pub(crate) fn readiness(replica: &replica::Replica) -> Option<Readiness> {
    let layer = |replica::LayerReadiness { ready, behind, needed, total, awaited, .. }| LayerReadiness {
        ready,
        behind,
        needed,
        total,
        awaited,
    };
    let of_set = |it: replica::SetReadiness| SetReadiness {
        epoch: it.set.epoch(),
        holds_up: it.holds_up,
        devices: layer(it.devices),
        members: it.members.map(layer),
    };
    let (rules, sets) = replica.signers().readiness()?;
    Some(Readiness { rules: rules.version(), sets: sets.into_iter().map(of_set).collect() })
}
