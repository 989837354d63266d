//! Whether any peer has the old blocks too.
//!
//! A wiped node that prunes never fetches them again. So wiping nodes in turn can leave one copy, and its operator must know that before
//! wiping it. Old blocks are deleted oldest first and fetched newest first, so a peer that sends block 1 has all that it has sealed.
//! It counts only if that reaches the newest snapshot, from which a wiped node would start, and if it does not prune.

use std::collections::BTreeMap;

use chain::{Chain, Lookup};
use primitives::{Height, Millis, Sender};

use crate::message::{Answer, Question};
use crate::sources::{Asked, Sources};
use crate::{Node, backfill, timeouts};

#[derive(Default)]
pub(crate) struct OtherCopies {
    peers: BTreeMap<Sender, Inquiry>,
    /// A peer that has sent block 1. No other is asked while there is one.
    holder: Option<Sender>,
    /// Since when there has been none.
    sought_since: Option<Millis>,
    /// It lasts until a peer sends that block.
    pub(crate) are_missing: bool,
}

#[derive(Default)]
struct Inquiry {
    is_open: bool,
    due: Millis,
    failures: u32,
    /// Whether it has said that it prunes, or lacks blocks. Release 0.3.0 has every block, and never answers.
    lacks: bool,
}

impl OtherCopies {
    pub(crate) fn connect(&mut self, peer: Sender) {
        self.disconnect(peer);
        self.peers.insert(peer, Inquiry::default());
    }

    pub(crate) fn disconnect(&mut self, peer: Sender) {
        self.peers.remove(&peer);
        self.lose(peer);
    }

    /// What the others have said may be long out of date by now.
    fn lose(&mut self, peer: Sender) {
        if self.holder.take_if(|it| *it == peer).is_some() {
            self.peers
                .values_mut()
                .for_each(|it| *it = Inquiry { is_open: it.is_open, ..Inquiry::default() });
        }
    }

    pub(crate) fn step(&mut self, chain: &Chain, sources: &mut Sources, now: Millis) {
        let may_ask = |&(&peer, it): &(&Sender, &Inquiry)| {
            !it.is_open && it.due <= now && self.holder.is_none_or(|holder| holder == peer)
        };
        let due = Vec::from_iter(self.peers.iter().filter(may_ask).map(|it| *it.0));
        // Until a block has committed to a snapshot, no node can lack the old blocks.
        if !due.is_empty() && chain.commitments().next().is_some() {
            for peer in due {
                self.peers.entry(peer).and_modify(|it| it.is_open = true);
                sources.ask(peer, Question::Prunes, now);
            }
        }
        if self.holder.is_none() && !self.are_missing && self.peers.values().any(|it| it.lacks) {
            // A stream of new peers must not put the alarm off.
            let is_overdue = now.since(*self.sought_since.get_or_insert(now)) >= timeouts::ANSWER;
            self.are_missing = is_overdue || self.peers.values().all(|it| it.failures > 0);
        }
    }

    /// Takes the `answer` to one of its two questions. There is none if its time is up.
    pub(crate) fn handle_answer(
        &mut self,
        Asked { peer, question, .. }: Asked,
        answer: Option<Answer>,
        Node { chain, sealed_at, now, .. }: Node,
        sources: &mut Sources,
    ) {
        let now = now.steady;
        let Lookup::Found(first) = chain.id_at(Height(1)) else { return };
        if let (Question::Prunes, Some(Answer::Lacks)) = (question, &answer) {
            return sources.ask(peer, Question::Blocks(first), now);
        }
        let is_first = |bytes| {
            backfill::decode(bytes).is_some_and(|(_, blocks)| blocks.iter().any(|it| it.id() == first))
        };
        let newest_snapshot = chain.commitments().next().map(|(_, it)| it.block.height);
        let has_it = sealed_at(peer) >= newest_snapshot
            && matches!(&answer, Some(Answer::Blocks(bytes)) if is_first(bytes));
        if !has_it {
            self.lose(peer);
        }
        let Some(inquiry) = self.peers.get_mut(&peer) else { return };
        let failures = if has_it { 0 } else { inquiry.failures.saturating_add(1) };
        let wait = if has_it { timeouts::COPY_CHECK_INTERVAL } else { timeouts::rest(failures) };
        *inquiry = Inquiry { is_open: false, due: now + wait, failures, lacks: !has_it && answer.is_some() };
        if has_it {
            (self.holder, self.sought_since, self.are_missing) = (self.holder.or(Some(peer)), None, false);
        }
    }
}
