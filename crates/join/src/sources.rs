//! The peers that a node fetches from, and the questions that they have yet to answer.
//!
//! Identities are free, so a ban protects nothing. Peers stand in one line instead, which a new one joins at the back, as does one that has
//! failed. So neither a few liars nor a stream of new ones can keep an honest peer from its turn.

use std::collections::BTreeMap;

use primitives::{Millis, Sender};

use crate::message::{self, Answer, Question};
use crate::pace::Pace;
use crate::{Action, timeouts};

#[derive(Default)]
pub(crate) struct Sources {
    peers: BTreeMap<Sender, Source>,
    /// Each with the time that it is allowed.
    open: BTreeMap<u32, (Asked, Millis)>,
    /// Numbers the places and the questions.
    counter: u32,
    /// Of the pages that one peer at a time is asked for.
    pages: Pace,
    /// Of the proofs of a snapshot, which are longer, and come from several peers at once.
    proofs: Pace,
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

impl Sources {
    /// `None` if the answer to `question` has a fixed time.
    fn pace_of(&mut self, question: Question) -> Option<&mut Pace> {
        match question {
            Question::Offer | Question::Prunes | Question::Chunk(_) => None,
            Question::Steps(_) | Question::Manifest(_) | Question::Blocks(_) => Some(&mut self.pages),
            Question::Snapshot(_) => Some(&mut self.proofs),
        }
    }

    pub(crate) fn connect(&mut self, peer: Sender) {
        self.counter = self.counter.wrapping_add(1);
        self.peers.insert(peer, Source { place: self.counter, ..Source::default() });
    }

    pub(crate) fn disconnect(&mut self, peer: Sender) {
        self.peers.remove(&peer);
        self.pages.disconnect(peer);
        self.proofs.disconnect(peer);
        self.open.retain(|_, (it, _)| it.peer != peer);
    }

    /// Returns the questions whose time is up.
    pub(crate) fn expire(&mut self, now: Millis) -> Vec<Asked> {
        let late = Vec::from_iter(
            self.open.extract_if(.., |_, (it, allowed)| it.at + *allowed <= now).map(|it| it.1),
        );
        for &(asked, allowed) in &late {
            if let Some(pace) = self.pace_of(asked.question) {
                pace.note_late(asked.peer, allowed);
            }
        }
        late.into_iter().map(|(asked, _)| asked).collect()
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
        let fixed =
            if matches!(question, Question::Chunk(_)) { timeouts::DOWNLOAD } else { timeouts::ANSWER };
        let allowed = self.pace_of(question).map_or(fixed, |it| it.allowance());
        self.open.insert(self.counter, (Asked { peer, question, at: now }, allowed));
        self.actions.push(Action::Send {
            to: peer,
            bytes: message::question(self.counter, question),
            bulk: false,
        });
    }

    /// Whether `peer` has been asked the question with this `id`.
    pub(crate) fn awaits(&self, peer: Sender, id: u32) -> bool {
        self.open.get(&id).is_some_and(|(it, _)| it.peer == peer)
    }

    /// Closes the question that `peer` has answered.
    pub(crate) fn close(&mut self, peer: Sender, id: u32) -> Option<Asked> {
        if self.awaits(peer, id) { self.open.remove(&id).map(|it| it.0) } else { None }
    }

    /// Their answers are ignored from now on.
    pub(crate) fn forget_questions(&mut self) {
        self.open.retain(|_, (it, _)| it.question == Question::Offer);
    }

    pub(crate) fn open(&self) -> impl Iterator<Item = &Asked> {
        self.open.values().map(|it| &it.0).filter(|it| it.question != Question::Offer)
    }

    /// Those that have offered and are not resting, in the order of the line.
    pub(crate) fn usable(&self, now: Millis) -> Vec<Sender> {
        let mut usable =
            Vec::from_iter(self.peers.iter().filter(|(_, it)| it.has_offered && it.rests_until <= now));
        usable.sort_by_key(|(_, it)| it.place);
        usable.into_iter().map(|it| *it.0).collect()
    }

    /// The first of those, which goes to the back of the line.
    pub(crate) fn take_turn(&mut self, now: Millis) -> Option<Sender> {
        let peer = *self.usable(now).first()?;
        self.counter = self.counter.wrapping_add(1);
        self.peers.get_mut(&peer)?.place = self.counter;
        Some(peer)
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
        self.pages.note_progress();
        if let Some(source) = self.peers.get_mut(&peer) {
            source.failures = source.failures.saturating_sub(1);
            let more = (source.extra + 1).min(message::MAX_WAITING - 1);
            source.extra = if took <= timeouts::QUICK { more } else { source.extra / 2 };
        }
    }

    /// Whether the page that was `asked` for, and has come `now` with so many `bytes`, came soon enough.
    pub(crate) fn was_prompt(&mut self, asked: Asked, bytes: usize, now: Millis) -> bool {
        self.pace_of(asked.question).is_none_or(|it| it.was_prompt(asked.peer, bytes, now.since(asked.at)))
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
    use primitives::BasaltHeight;

    use super::*;

    /// Asks `peer` for a long page that takes so long, and returns how long the node waited in vain, if it did.
    fn fetch(sources: &mut Sources, peer: u8, takes: u64) -> Option<u64> {
        sources.ask(Sender([peer; 32]), Question::Steps(BasaltHeight(0)), Millis::ZERO);
        let in_vain = (0..takes).step_by(1_000).find(|&now| !sources.expire(Millis(now)).is_empty());
        if let Some(asked) = sources.close(Sender([peer; 32]), sources.counter) {
            sources.was_prompt(asked, 500_000, Millis(takes));
        }
        in_vain
    }

    #[test]
    fn pages_come_over_a_link_that_is_slow_or_has_become_so() {
        let mut sources = Sources::default();

        let at_first = [1, 2, 1, 2, 1, 2].map(|peer| fetch(&mut sources, peer, 12_000));
        fetch(&mut sources, 1, 50);
        let later = [2, 1, 2].map(|peer| fetch(&mut sources, peer, 8_000));

        assert_eq!(at_first, [Some(5_000), Some(5_000), Some(5_000), Some(10_000), None, None]);
        assert_eq!(later, [Some(5_000), Some(5_000), None]);
    }

    #[test]
    fn proofs_that_share_a_narrow_link_get_more_time_although_the_walk_before_each_is_quick() {
        let (mut sources, anchor) =
            (Sources::default(), chain::testing::Setup::default().genesis().header().id());
        let waits = [(); 4].map(|()| {
            fetch(&mut sources, 1, 700);
            (1..=3)
                .for_each(|peer| sources.ask(Sender([peer; 32]), Question::Snapshot(anchor), Millis::ZERO));
            (0..100).find(|second| sources.expire(Millis(second * 1_000)).len() == 3)
        });

        assert_eq!(waits, [5, 5, 10, 20].map(Some));
    }

    #[test]
    fn silent_peers_get_no_more_time_while_another_sends_pages_in_its_turn() {
        let mut sources = Sources::default();
        for _ in 0..3 {
            assert_eq!([2, 3, 4].map(|peer| fetch(&mut sources, peer, 100_000)), [Some(5_000); 3]);
            assert_eq!(fetch(&mut sources, 1, 50), None);
        }
    }
}
