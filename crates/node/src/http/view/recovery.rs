//! How far the node is on its way back from an undone credit.

use api::{Advance, Awaits, Recovery};

use super::View;

impl View<'_> {
    pub(in crate::http) fn recovery(&self) -> Recovery {
        let (recovery, home) = (self.custody.recovery(), self.custody.addresses().home_for_top_ups());
        Recovery {
            awaits: match recovery.map(|it| it.awaits) {
                Some(cosign::Awaits::Rewind) => Awaits::Rewind,
                Some(cosign::Awaits::TopUp) => Awaits::TopUp,
                Some(cosign::Awaits::Operator) => Awaits::Operator,
                Some(cosign::Awaits::Seal) => Awaits::Seal,
                None => Awaits::Nothing,
            },
            loss: self.custody.reserve().loss(self.chain),
            accepted: recovery.and_then(|it| it.accepted),
            deficit: self.custody.reserve().deficit(self.chain),
            address: home.map(|home| home.address(api::NETWORK).to_string()),
            script: home.map(|home| home.script_pubkey().to_owned()),
            advances: self.chain.advances().map(|(account, amount)| Advance { account, amount }).collect(),
        }
    }
}
