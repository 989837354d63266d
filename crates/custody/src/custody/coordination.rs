//! Answers to "who is not signing?".

use cosign::coordinator::Coordinator;
use cosign::coordinator::answers::{Duty, LastAnswer};
use primitives::{Key, Now};

use super::Custody;

/// What this device has asked the signers, and what they said. At any other node it is empty.
#[derive(Clone, Copy)]
pub struct Coordination<'a> {
    coordinator: Option<&'a Coordinator>,
}

impl Custody {
    /// What this device has asked the signers, and what they said. At any other node it is empty.
    pub fn coordination(&self) -> Coordination<'_> {
        Coordination { coordinator: self.coordinator.as_ref() }
    }
}

impl<'a> Coordination<'a> {
    /// What each signer last answered this device. Any other node asks nobody.
    pub fn last_answers(self, now: Now) -> impl Iterator<Item = LastAnswer> {
        self.coordinator.into_iter().flat_map(move |it| it.last_answers(now.steady))
    }

    /// How many of its latest transactions this device has asked `key` to sign, and how many of those it signed.
    pub fn share_signed(self, key: &Key) -> (usize, usize) {
        self.coordinator.map_or((0, 0), |it| it.share_signed(key))
    }

    /// Basalt's reason, if it keeps rejecting what this device has had signed for `duty`.
    pub fn rejection(self, now: Now, duty: Duty) -> Option<&'a str> {
        self.coordinator?.rejection(now.steady, duty)
    }

    /// The forwards and sweeps that are waiting to be signed. Only a device looks for them.
    pub fn open_duties(self) -> impl Iterator<Item = Duty> {
        self.coordinator.into_iter().flat_map(Coordinator::open_duties)
    }
}
