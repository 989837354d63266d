//! How far the node is on its way back from an undone credit.

use api::{Advance, Awaits, Recovery};

use super::View;

impl View<'_> {
    pub(crate) fn recovery(&self) -> Recovery {
        let (recovery, home) = (self.custody.recovery(), self.custody.addresses().home_for_top_ups());
        let custody::Losses { loss, stuck, unswept, deficit } = self.custody.losses(self.chain);
        Recovery {
            awaits: match recovery.map(|it| it.awaits) {
                Some(custody::Awaits::Rewind) => Awaits::Rewind,
                Some(custody::Awaits::TopUp) => Awaits::TopUp,
                Some(custody::Awaits::Operator) => Awaits::Operator,
                Some(custody::Awaits::Seal) => Awaits::Seal,
                None => Awaits::Nothing,
            },
            loss,
            stuck,
            unswept,
            accepted: recovery.and_then(|it| it.accepted),
            deficit,
            address: home.map(|home| home.address(api::NETWORK).to_string()),
            script: home.map(|home| home.script_pubkey().to_owned()),
            advances: self.chain.advances().map(|(account, amount)| Advance { account, amount }).collect(),
        }
    }
}
