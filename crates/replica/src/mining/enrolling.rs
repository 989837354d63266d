//! Getting this node's keys enrolled in each election, and passing on the enrolments of others.
//!
//! As a rule a key's first block carries its enrolment, and nothing is gossiped. Gossip serves a key whose rigs are on another node, and one
//! whose block has not reached the other producers whole.
//!
//! As with mining, nothing here may depend on the node's sync state. Devices could otherwise choose who is elected.

use std::collections::BTreeMap;

use chain::{Enrolment, Pooled};
use primitives::{Height, Key, Now};

use crate::Verdict;
use crate::context::Context;
use crate::wire::Gossip;

/// A signer repeats itself after so many blocks that lack its enrolment. A relay passes that on after half as many.
const REPEAT_BLOCKS: u64 = 4;

#[derive(Default)]
pub(crate) struct Enrolling {
    /// The tip's height when each key's enrolment was last gossiped or relayed.
    spread_at: BTreeMap<Key, Height>,
}

/// The enrolment of `key` if the tip lacks it. The signer makes it if it has the key, and the node's next block can then carry it.
pub(crate) fn enrol(cx: &mut Context, key: Key) -> Option<Enrolment> {
    if !cx.chain.lacks_enrolment(key) {
        return None;
    }
    if cx.chain.enrolment(key).is_none() {
        cx.chain.add_enrolment(cx.keys.signer.enrol(cx.chain.network(), key, cx.chain.ballot())?);
    }
    cx.chain.enrolment(key)
}

impl Enrolling {
    /// Call it when the tip has changed.
    pub(crate) fn step(&mut self, cx: &mut Context, now: Now) {
        let tip = cx.chain.tip().height;
        self.spread_at.retain(|_, &mut at| (at..at.plus(REPEAT_BLOCKS)).contains(&tip));
        let awaited = cx.keys.public().iter().copied().filter(|&key| cx.chain.awaits_enrolment(key));
        for key in Vec::from_iter(awaited) {
            if !self.spread_at.contains_key(&key)
                && let Some(enrolment) = enrol(cx, key)
            {
                self.spread_at.insert(key, tip);
                cx.outbox.publish(&Gossip::Enrolment { salt: cx.timestamp(now), enrolment });
            }
        }
    }

    pub(crate) fn handle(&mut self, cx: &mut Context, enrolment: Enrolment) -> Verdict {
        let (key, tip) = (enrolment.key, cx.chain.tip().height);
        // Anyone can send it again with another salt.
        let is_recent = self.spread_at.get(&key).is_some_and(|at| tip < at.plus(REPEAT_BLOCKS / 2));
        if is_recent
            || !cx.chain.awaits_enrolment(key)
            || cx.chain.add_enrolment(enrolment) == Pooled::Needless
        {
            return Verdict::Ignore;
        }
        self.spread_at.insert(key, tip);
        Verdict::Accept
    }
}
