//! Keeping out withdrawals to the vault's own addresses, which their owners would lose to the reserve.
//!
//! The chain derives no address, since that takes a second for each election. So the rule on blocks covers the addresses that Basalt shows,
//! and the mempool also refuses any other that this node has derived.

use bitcoin::Script;

use super::Chain;
use crate::types::{Action, Block, Peg, SECOND_RULES};

impl Chain {
    /// Until a restart, the mempool holds no withdrawal to `script`, so this node neither relays nor mines one.
    pub fn refuse_recipient(&mut self, script: &Script) {
        self.mempool.refuse_recipient(script);
    }

    /// Under the second rules, no withdrawal pays the address of the header's `holder` or of a set that was elected before it.
    ///
    /// Those are named in buried blocks, so every node reaches the same verdict. One that has yet to read them waits.
    pub(super) fn vouches_for_recipients(&self, Block { header, body, .. }: &Block, peg: &dyn Peg) -> bool {
        let elections = &self.tip_state.elections;
        let sets =
            elections.len() - elections.iter().rev().take_while(|it| it.epoch() > header.holder).count();
        let may_pay_the_vault = body.requests.iter().any(|request| {
            matches!(&request.action, Action::Withdraw { script, .. } if peg.is_vault(script, sets) != Some(false))
        });
        !may_pay_the_vault || self.state_at(header.parent_id()).rules() < SECOND_RULES
    }
}
