//! The sightings that peers offer and that unsealed blocks hold, until they are judged. Their tellers take turns, so a flood crowds out only itself.

use std::collections::VecDeque;

use chain::{MAX_BLOCK_SIGHTINGS, SAVED_DEPTH, Sighting};
use primitives::Sender;

/// The most sightings of unsealed blocks that wait, or are remembered as false. Any others are judged once they are sealed.
pub(crate) const MAX_FROM_BLOCKS: usize = 2 * SAVED_DEPTH as usize * MAX_BLOCK_SIGHTINGS;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Teller {
    Peer(Sender),
    Blocks,
}

#[derive(Default)]
pub(crate) struct Hearsay {
    /// In the order of their tellers' turns.
    sightings: VecDeque<(Teller, Vec<Sighting>)>,
}

impl Hearsay {
    /// Takes a peer's offer in place of its last.
    pub(crate) fn add(&mut self, from: Sender, sightings: Vec<Sighting>) {
        if !sightings.is_empty() {
            *self.queue_of(Teller::Peer(from)) = sightings;
        }
    }

    pub(crate) fn forget(&mut self, peer: Sender) {
        self.sightings.retain(|it| it.0 != Teller::Peer(peer));
    }

    pub(crate) fn add_sightings(&mut self, teller: Teller, sightings: Vec<Sighting>) {
        if !sightings.is_empty() {
            let queue = self.queue_of(teller);
            queue.extend(sightings);
            queue.truncate(MAX_FROM_BLOCKS);
        }
    }

    fn queue_of(&mut self, teller: Teller) -> &mut Vec<Sighting> {
        let place = self.sightings.iter().position(|it| it.0 == teller).unwrap_or_else(|| {
            self.sightings.push_back((teller, Vec::new()));
            self.sightings.len() - 1
        });
        &mut self.sightings[place].1
    }

    /// The next teller's news at one height. That is the lowest, so a payment comes before its theft.
    pub(crate) fn next_turn(
        &mut self,
        is_news: impl FnMut(&Sighting) -> bool,
    ) -> Option<(Teller, Vec<Sighting>)> {
        let (teller, mut sightings) = self.sightings.pop_front()?;
        sightings.retain(is_news);
        sightings.sort();
        let height = sightings.first()?.height;
        self.add_sightings(teller, sightings.split_off(sightings.partition_point(|it| it.height == height)));
        Some((teller, sightings))
    }
}
