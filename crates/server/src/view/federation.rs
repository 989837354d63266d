//! The devices in office, and their replacement.

use api::{ApprovedChange, Federation, ProposedChange};
use chain::DeviceChange;
use vault::{Seat, Tier};

use super::View;

impl View<'_> {
    pub(crate) fn federation(&self) -> Federation {
        let voters = self.chain.voters();
        let proposed = |(change, seats): (DeviceChange, Vec<Seat>)| ProposedChange {
            change: change.into(),
            devices: devices_among(&seats),
            devices_needed: voters.devices_needed(Tier::Normal),
            weight: voters.weight_of(seats),
            weight_needed: voters.weight_needed(Tier::Normal),
        };
        let buried = self.custody.addresses().buried_federation(self.chain);
        let is_unburied =
            |it: &chain::ApprovedChange| buried.and_then(|at| at.index_of(&it.change.key)).is_none();
        Federation {
            devices: self.chain.federation().devices().to_vec(),
            changes: self.chain.device_changes().map(|it| self.approved_change(it)).collect(),
            next_change: self.chain.next_device_change(),
            awaits_handover: self.chain.device_changes().next_back().is_some_and(is_unburied),
            proposed: self.chain.proposed_changes().into_iter().map(proposed).collect(),
        }
    }

    pub(super) fn approved_change(&self, approved: &chain::ApprovedChange) -> ApprovedChange {
        let mut offices = self.chain.offices().iter();
        let first = offices.find(|office| office.signers.devices().contains(&approved.change.key));
        ApprovedChange {
            change: approved.change.into(),
            replaces: approved.replaces,
            approved_ms: self.genesis.start_of(approved.approved_at),
            due_ms: self.genesis.start_of(approved.due_at(&self.genesis.params)),
            in_office: first.map(chain::Office::epoch),
        }
    }
}

pub(super) fn devices_among(seats: &[Seat]) -> Vec<u8> {
    let device = |seat: &Seat| if let Seat::Device(number) = *seat { Some(number) } else { None };
    let mut devices: Vec<u8> = seats.iter().filter_map(device).collect();
    devices.sort_unstable();
    devices
}
