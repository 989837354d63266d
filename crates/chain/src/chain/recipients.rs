//! Keeping out withdrawals to the vault's own addresses, which their owners would lose to the reserve.
//!
//! The chain derives no address, since that takes a second for each election, and no block waits for a derivation. Basalt shows the addresses
//! up to the baton's. For a later one, a node parks a block as soon as it has derived that address, even if it had accepted the block.
//! Nodes come to agree, because each derives the same sets. No node gives an address out before its set takes office, and by then
//! both quorums have derived it, so they seal no later withdrawal to it.
//!
//! A seal overrules a node that objects. So this holds under every version of the rules, although an older release may have sealed such a block.

use std::collections::BTreeMap;

use bitcoin::{Script, ScriptBuf};
use primitives::{BlockId, Epoch, Height};
use vault::{SignerSet, Vault};

use super::Chain;
use super::Lookup::Found;
use crate::types::{Action, Block, Header, Peg, SAVED_DEPTH};

/// The addresses that this node has derived since it started.
#[derive(Default)]
pub(super) struct Derived {
    sets: BTreeMap<ScriptBuf, SignerSet>,
    /// The accepted blocks from this height up have yet to be checked against one of them.
    unchecked_from: Option<Height>,
    /// The epoch that was in office at the last check.
    office: Option<Epoch>,
}

impl Chain {
    /// Until a restart, the mempool holds no withdrawal to `script`, so this node neither relays nor mines one.
    pub fn refuse_recipient(&mut self, script: &Script) {
        self.mempool.refuse_recipient(script);
    }

    /// The same for an address that this node has derived. From the next [`retry`](Self::retry), the blocks that pay it are parked too.
    pub fn refuse_derived(&mut self, vault: &Vault) {
        if !self.derived.sets.contains_key(vault.script_pubkey()) {
            self.refuse_recipient(vault.script_pubkey());
            self.derived.sets.insert(vault.script_pubkey().to_owned(), vault.signers().clone());
            let first = self.first_covered(vault.epoch());
            self.derived.unchecked_from = Some(self.derived.unchecked_from.map_or(first, |it| it.min(first)));
        }
    }

    /// No withdrawal pays the address of the header's `holder`, of a set that was elected before it, or of later winners.
    ///
    /// The first two are named in buried blocks, so every node reaches the same verdict at once. One that has yet to read them waits.
    pub(super) fn vouches_for_recipients(&self, block: &Block, peg: &dyn Peg) -> bool {
        let (elections, header) = (&self.tip_state.elections, &block.header);
        let sets =
            elections.len() - elections.iter().rev().take_while(|it| it.epoch() > header.holder).count();
        !pays(block, |it| peg.is_vault(it, sets) != Some(false) || self.is_of_winners(it, header))
    }

    /// The accepted blocks that pay an address which has been derived, or whose set has been overtaken in office, since the last call.
    pub(super) fn take_paying_winners(&mut self) -> Vec<BlockId> {
        let office = self.office().epoch();
        if self.derived.office.replace(office).is_some_and(|before| before != office) {
            self.derived.unchecked_from = Some(Height::ZERO);
        }
        let Some(from) = self.derived.unchecked_from.take() else { return Vec::new() };
        let endorsed = self.endorsed_branches();
        let pays_winners = |block: Block| pays(&block, |it| self.is_of_winners(it, &block.header));
        let accepted = self.tree.accepted().map(|(id, _)| id);
        let unchecked = accepted.filter(|id| id.height >= from && !endorsed.contains(id));
        unchecked.filter(|&id| matches!(self.block(id).map(pays_winners), Found(true))).collect()
    }

    /// Whether `script` pays a set that was elected below the block of `header`.
    ///
    /// Nodes would split for good over an address that only some of them derive. So it leaves out the winners on another branch,
    /// and those that a later election has overtaken, until a handover is due to name them.
    fn is_of_winners(&self, script: &Script, header: &Header) -> bool {
        self.derived.sets.get(script).is_some_and(|set| {
            let deep = self.ancestor(header.parent_id(), header.height.minus(SAVED_DEPTH));
            let is_newest_at = |block| self.newest_election(block) == Some(set);
            let is_newest = matches!(deep.map(is_newest_at), Found(true)) || is_newest_at(header.parent_id());
            let is_to_be_named =
                set.epoch() <= self.office().epoch() && self.sealed_state.set_of(set.epoch()) == Some(set);
            header.height >= self.first_covered(set.epoch()) && (is_newest || is_to_be_named)
        })
    }

    /// The height of the first block that can be made after the set of `epoch` has taken office. A seating may seal no higher
    /// than the election's last block, so a fork can make all later ones again.
    fn first_covered(&self, epoch: Epoch) -> Height {
        self.genesis.params.closing_height(epoch).next()
    }
}

fn pays(block: &Block, is_vault: impl Fn(&Script) -> bool) -> bool {
    let mut actions = block.body.requests.iter().map(|request| &request.action);
    actions.any(|action| matches!(action, Action::Withdraw { script, .. } if is_vault(script)))
}
