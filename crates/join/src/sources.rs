//! The peers that a node fetches from, and the questions that they have yet to answer.
//!
//! Identities are free, so a ban protects nothing. Peers stand in one line instead, which a new one joins at the back, as does one that has
//! failed. So neither a few liars nor a stream of new ones can keep an honest peer from its turn.

use std::collections::BTreeMap;

use primitives::{Millis, Sender};

use crate::message::{self, Answer, Question};
use crate::{Action, timeouts};

/// A shorter page shows the distance to its peer rather than the link's rate.
const LONG_PAGE_BYTES: usize = 250_000;

#[derive(Default)]
pub(crate) struct Sources {
    peers: BTreeMap<Sender, Source>,
    open: BTreeMap<u32, Asked>,
    /// Numbers the places and the questions.
    counter: u32,
    /// The least that a long page of steps or of blocks has taken.
    quickest_page: Option<Millis>,
    pub(crate) actions: Vec<Action>,
}

#[derive(Default)]
struct Source {
    /// Its place in the line.
    place: u32,
    has_offered: bool,
    inquiries: u32,
    next_inquiry: Millis,
    failures: u32,
    rests_until: Millis,
    /// How many more questions than one it may have open.
    extra: usize,
}

/// A question, and to whom it went.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Asked {
    pub(crate) peer: Sender,
    pub(crate) question: Question,
    pub(crate) at: Millis,
}

impl Asked {
    fn deadline(&self) -> Millis {
        let is_download = matches!(self.question, Question::Chunk(_));
        self.at + if is_download { timeouts::DOWNLOAD } else { timeouts::ANSWER }
    }
}

impl Sources {
    pub(crate) fn connect(&mut self, peer: Sender) {
        self.counter = self.counter.wrapping_add(1);
        self.peers.insert(peer, Source { place: self.counter, ..Source::default() });
    }

    pub(crate) fn disconnect(&mut self, peer: Sender) {
        self.peers.remove(&peer);
        self.open.retain(|_, it| it.peer != peer);
    }

    /// Returns the questions whose time is up.
    pub(crate) fn expire(&mut self, now: Millis) -> Vec<Asked> {
        self.open.extract_if(.., |_, it| it.deadline() <= now).map(|it| it.1).collect()
    }

    /// Asks each peer that has made no offer whether it has one now. Release 0.3.0 never answers.
    pub(crate) fn inquire(&mut self, now: Millis) {
        let due = self.peers.iter_mut().filter(|(_, it)| !it.has_offered && it.next_inquiry <= now);
        let due = due.map(|(peer, source)| {
            source.inquiries += 1;
            source.next_inquiry = now + timeouts::rest(source.inquiries).min(timeouts::OFFER_INTERVAL);
            *peer
        });
        Vec::from_iter(due).into_iter().for_each(|peer| self.ask(peer, Question::Offer, now));
    }

    pub(crate) fn note_offer(&mut self, peer: Sender, answer: Option<&Answer>) {
        self.peers.entry(peer).and_modify(|it| it.has_offered |= matches!(answer, Some(Answer::Offer)));
    }

    pub(crate) fn ask(&mut self, peer: Sender, question: Question, now: Millis) {
        self.counter = self.counter.wrapping_add(1);
        self.open.insert(self.counter, Asked { peer, question, at: now });
        self.actions.push(Action::Send {
            to: peer,
            bytes: message::question(self.counter, question),
            bulk: false,
        });
    }

    /// Whether `peer` has been asked the question with this `id`.
    pub(crate) fn awaits(&self, peer: Sender, id: u32) -> bool {
        self.open.get(&id).is_some_and(|it| it.peer == peer)
    }

    /// Closes the question that `peer` has answered.
    pub(crate) fn close(&mut self, peer: Sender, id: u32) -> Option<Asked> {
        if self.awaits(peer, id) { self.open.remove(&id) } else { None }
    }

    /// Their answers are ignored from now on.
    pub(crate) fn forget_questions(&mut self) {
        self.open.retain(|_, it| it.question == Question::Offer);
    }

    pub(crate) fn open(&self) -> impl Iterator<Item = &Asked> {
        self.open.values().filter(|it| it.question != Question::Offer)
    }

    /// Those that have offered and are not resting, in the order of the line.
    pub(crate) fn usable(&self, now: Millis) -> Vec<Sender> {
        let mut usable =
            Vec::from_iter(self.peers.iter().filter(|(_, it)| it.has_offered && it.rests_until <= now));
        usable.sort_by_key(|(_, it)| it.place);
        usable.into_iter().map(|it| *it.0).collect()
    }

    /// How many questions `peer` has open.
    pub(crate) fn load(&self, peer: Sender) -> usize {
        self.open().filter(|it| it.peer == peer).count()
    }

    pub(crate) fn has_room(&self, peer: Sender) -> bool {
        self.peers.get(&peer).is_some_and(|it| self.load(peer) <= it.extra)
    }

    /// A quick peer is asked for more at once, and a slow one for less.
    pub(crate) fn succeed(&mut self, peer: Sender, took: Millis) {
        if let Some(source) = self.peers.get_mut(&peer) {
            source.failures = source.failures.saturating_sub(1);
            let more = (source.extra + 1).min(message::MAX_WAITING - 1);
            source.extra = if took <= timeouts::QUICK { more } else { source.extra / 2 };
        }
    }

    /// Whether a page of so many `bytes` came soon enough. A peer is slow only beside others, or all would rest when the node's own link is slow.
    pub(crate) fn was_prompt(&mut self, bytes: usize, took: Millis) -> bool {
        if bytes >= LONG_PAGE_BYTES {
            self.quickest_page = Some(self.quickest_page.map_or(took, |it| it.min(took)));
        }
        took <= timeouts::QUICK.max(self.quickest_page.unwrap_or_default().times(3))
    }

    /// Its questions that fail together count once.
    pub(crate) fn fail(&mut self, peer: Sender, now: Millis) {
        if let Some(source) = self.peers.get_mut(&peer).filter(|it| it.rests_until <= now) {
            self.counter = self.counter.wrapping_add(1);
            (source.place, source.failures) = (self.counter, source.failures + 1);
            (source.rests_until, source.extra) = (now + timeouts::rest(source.failures), 0);
        }
    }

    /// For what no honest peer sends.
    pub(crate) fn ban(&mut self, peer: Sender, now: Millis) {
        self.fail(peer, now);
        self.actions.push(Action::Ban(peer));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_is_slow_only_if_another_peer_has_shown_that_the_link_is_quicker() {
        let mut sources = Sources::default();
        let pages =
            [(100, 3_000), (500_000, 3_000), (100, 50), (500_000, 4_500), (500_000, 50), (500_000, 3_000)];

        let are_prompt = pages.map(|(bytes, took)| sources.was_prompt(bytes, Millis(took)));

        assert_eq!(are_prompt, [false, true, true, true, true, false]);
    }
}
