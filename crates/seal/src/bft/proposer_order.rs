//! Which device leads each round.
//!
//! Each seal lists the devices in the order in which they lead the rounds of the next one, beginning with its own
//! proposer. A leader therefore stays for as long as it succeeds, and a dead one costs a single timeout.

/// The order in which the devices lead one seal number. Never empty.
#[derive(Clone)]
pub(crate) struct ProposerOrder(pub(crate) Vec<u8>);

impl ProposerOrder {
    pub(crate) fn leader(&self, round: u32) -> u8 {
        debug_assert!(!self.0.is_empty(), "a valid seal lists every device");
        self.0.iter().cycle().nth(round as usize % self.0.len().max(1)).copied().unwrap_or(0)
    }

    /// Whether `round`'s leader is on its first turn. Once all have had one, any valid proposal will do, so that
    /// reputation cannot stop a seal.
    pub(crate) fn is_first_turn(&self, round: u32) -> bool {
        (round as usize) < self.0.len()
    }

    /// Whether `device` led a round before `round`, and does not lead that one.
    pub(crate) fn failed_before(&self, round: u32, device: u8) -> bool {
        self.leader(round) != device && self.0.iter().take(round as usize).any(|&leader| leader == device)
    }

    /// The proposer order that the leader of `round` proposes: itself, then the devices that have voted lately, then
    /// the silent ones. Leaders of failed rounds go to the back of their group.
    pub(crate) fn next(&self, round: u32, is_live: impl Fn(u8) -> bool) -> Vec<u8> {
        let mut order = self.0.clone();
        order.rotate_left(round as usize % self.0.len().max(1));
        if let Some(others) = order.get_mut(1..) {
            others.sort_by_key(|&device| !is_live(device));
        }
        order
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_leader_puts_itself_first_and_failed_or_silent_devices_last() {
        let proposer_order = ProposerOrder(vec![4, 0, 1, 2, 3, 5]);
        let is_live = |device| ![4, 2].contains(&device);

        assert_eq!(proposer_order.next(2, is_live), [1, 3, 5, 0, 2, 4]);
    }
}
