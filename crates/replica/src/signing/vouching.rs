//! Carrying a cold device's question to the members, and their answers back. The [`signer`] decides what follows from them.

use primitives::{BlockId, Digest, Millis, Now};
use signer::{Objection, Question, Vouch};

use super::rejoining::read_basalt;
use crate::PeerId;
use crate::context::Context;
use crate::sync::SyncTracker;
use crate::timeouts::RECALL_INTERVAL;
use crate::wire::Direct;

#[derive(Default)]
pub(crate) struct Vouching {
    /// The block that this device last named, and the steady time at which it did.
    asked: Option<(BlockId, Millis)>,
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

    /// A member cannot vouch for a block once it has attested the next, so a device names each new one at once.
    pub(crate) fn step(&mut self, cx: &mut Context, now: Now) {
        if !cx.keys.is_device() {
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
