//! Carrying a cold device's question to the members, and their answers back. The [`signer`] decides what follows from them.

use std::collections::BTreeMap;

use chain::Lookup::Found;
use chain::{SAVED_DEPTH, Watch};
use primitives::{BlockId, Digest, Height, Key, Millis, Now, Sats};
use signer::{Objection, Question, Vouch};

use super::rejoining::read_basalt;
use crate::PeerId;
use crate::context::Context;
use crate::sync::SyncTracker;
use crate::timeouts::{RECALL_INTERVAL, STATUS_MAX_AGE};
use crate::wire::Direct;

/// A member in doubt waits for this many blocks to mine one of its own, before it asks other producers to record its proof of youth.
const OWN_BLOCK_AWAITED_FOR: u64 = 24;

/// The proof of youth that a block should record, if this signer needs one.
///
/// A free watch is the one place for random bytes that a block has under every version of the rules.
pub(crate) fn youth_watch(cx: &Context) -> Option<Watch> {
    let account = cx.keys.signer.proof_of_youth(&cx.chain)?;
    Some(Watch { epoch: cx.chain.office().epoch(), account, max_fee: Sats::ZERO, customers: None })
}

#[derive(Default)]
pub(crate) struct Vouching {
    /// The block that this device last named, and the steady time at which it did.
    asked: Option<(BlockId, Millis)>,
    /// The tip at this member's last step.
    tip: Option<BlockId>,
    /// Its height when the member first needed a proof of youth that the best chain lacked.
    unproved_since: Option<Height>,
    /// That proof, while other producers are asked to record it.
    pub(crate) offered: Option<Watch>,
    /// When each device last said that another process holds this member's key.
    told_of_a_copy: BTreeMap<Key, Millis>,
}

impl Vouching {
    /// A member answers only devices, because even an objection would tell a stranger that it signs.
    pub(crate) fn answer(
        cx: &mut Context,
        tracker: &SyncTracker,
        from: PeerId,
        challenge: Digest,
        block: BlockId,
        now: Now,
    ) {
        if cx.device_key_of(from).is_none() || cx.keys.is_device() || cx.keys.public().is_empty() {
            return;
        }
        cx.want(from, block);
        match cx.keys.signer.vouch(&cx.chain, read_basalt(cx, tracker), challenge, block) {
            Ok(vouches) => {
                cx.peers.charge(from, vouches.len(), now);
                vouches.into_iter().for_each(|vouch| cx.outbox.send([from], &Direct::Vouch(vouch)));
            }
            Err(objection) => cx.outbox.send([from], &Direct::NoVouch(objection.code())),
        }
    }

    pub(crate) fn hear(cx: &mut Context, from: PeerId, vouch: &Vouch, now: Now) {
        cx.peers.charge(from, 1, now);
        cx.keys.signer.hear_vouch(&cx.chain, vouch);
    }

    pub(crate) fn hear_objection(cx: &mut Context, from: PeerId, code: u8) {
        if let Some(keys) = cx.peers.get(&from).and_then(|peer| peer.keys.as_ref()) {
            cx.keys.signer.hear_objection(&cx.chain, keys, Objection::of_code(code));
        }
    }

    /// Neither of two processes with one key knows what the other has attested, so both stop vouching. One device's word is not enough,
    /// since it could then keep a network from recovering by itself.
    pub(crate) fn hear_of_a_copy(&mut self, cx: &Context, from: PeerId, now: Now) {
        self.told_of_a_copy.extend(cx.device_key_of(from).map(|device| (device, now.steady)));
        if self.runs_twice(cx, now) {
            cx.keys.signer.doubt_tips();
            self.offered = None;
        }
    }

    pub(crate) fn runs_twice(&self, cx: &Context, now: Now) -> bool {
        let recent = self.told_of_a_copy.values().filter(|&&at| now.steady.since(at) < STATUS_MAX_AGE);
        recent.count() >= cx.devices_that_meet_every_seal()
    }

    /// Offers the proof of a member that mines no block itself, and looks for it in each new block.
    fn prove_youth(&mut self, cx: &Context, is_signer: bool) {
        let tip = cx.chain.tip();
        let Some(before) = self.tip.replace(tip).filter(|&before| before != tip) else { return };
        let Some(watch) = youth_watch(cx).filter(|_| is_signer) else {
            (self.unproved_since, self.offered) = (None, None);
            return;
        };
        // A reorg may have moved the proof to another block, and no producer would record it twice.
        let mut records =
            cx.chain.address_records(before.height.min(cx.chain.sealed().height).minus(SAVED_DEPTH));
        if let Some(found) = records.find(|it| it.watches.iter().any(|it| it.account == watch.account))
            && let Found(block) = cx.chain.id_at(found.height)
        {
            cx.keys.signer.note_young_block(block);
            self.offered = None;
        } else if tip.height >= self.unproved_since.get_or_insert(tip.height).plus(OWN_BLOCK_AWAITED_FOR) {
            self.offered = Some(watch);
        }
    }

    /// A member cannot vouch for a block once it has attested the next, so a device names each new one at once.
    pub(crate) fn step(&mut self, cx: &mut Context, is_signer: bool, now: Now) {
        if !cx.keys.is_device() {
            self.prove_youth(cx, is_signer);
            return cx.keys.signer.follow_seals(&cx.chain);
        }
        let deep = cx.chain.deep();
        if self.asked.is_some_and(|(block, at)| block == deep && now.steady < at + RECALL_INTERVAL) {
            return;
        }
        self.asked = Some((deep, now.steady));
        if let Some(Question { challenge, block, members }) = cx.keys.signer.ask_members(&cx.chain) {
            cx.outbox.send(cx.peers.holders_of(&members), &Direct::AskMembers { challenge, block });
        }
    }
}
