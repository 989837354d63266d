//! The settings in force, and their amendments.

use api::{Amendments, ApprovedAmendment, FeeSettings, ProposedAmendment};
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
        }
    }

    pub(super) fn fee_settings(&self) -> FeeSettings {
        (&self.chain.params_at(self.chain.tip().height)).into()
    }
}
