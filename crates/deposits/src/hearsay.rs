//! What the peers offer for the next block, and the sightings of unsealed blocks.
//!
//! Offers cost nothing to make. So a node keeps only each peer's last one, and the peers take turns. A flood then crowds out only itself.

use std::collections::{BTreeMap, VecDeque};

use chain::{Extension, MAX_BLOCK_SIGHTINGS, MAX_BLOCK_WATCHES, SAVED_DEPTH, Sighting, Watch};
use primitives::Sender;

/// The most sightings of unsealed blocks that wait, or are remembered as false. Any others are judged once they are sealed.
pub(super) const MAX_FROM_BLOCKS: usize = 2 * SAVED_DEPTH as usize * MAX_BLOCK_SIGHTINGS;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Teller {
    Peer(Sender),
    Blocks,
}

#[derive(Default)]
pub struct Hearsay {
    /// Each list comes with whether this node knows its peer.
    watches: BTreeMap<Sender, (bool, Vec<Watch>)>,
    /// Those that have yet to be judged, in the order of their tellers' turns.
    sightings: VecDeque<(Teller, Vec<Sighting>)>,
}

impl Hearsay {
    pub(super) fn add(&mut self, from: Sender, is_known: bool, offer: Extension) {
        self.watches.insert(from, (is_known, offer.watches));
        if !offer.sightings.is_empty() {
            *self.queue_of(Teller::Peer(from)) = offer.sightings;
        }
    }

    pub(super) fn add_sightings(&mut self, teller: Teller, sightings: Vec<Sighting>) {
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

    pub fn forget(&mut self, peer: Sender) {
        self.watches.remove(&peer);
        self.sightings.retain(|it| it.0 != Teller::Peer(peer));
    }

    /// The next teller's news at one height. That is the lowest, so a payment comes before its theft.
    pub(super) fn next_turn(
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

    /// A block's worth of free watches. Strangers get no turn at the first half, which is for this node's `own` and its known peers'.
    pub(super) fn watches(
        &mut self,
        own: Vec<Watch>,
        round: usize,
        is_needed: impl Fn(&Watch) -> bool,
    ) -> Vec<Watch> {
        self.watches.retain(|_, (_, watches)| !watches.is_empty());
        let (mut own, mut taken) = ((true, own), Vec::new());
        for (room, is_for_all) in [(MAX_BLOCK_WATCHES / 2, false), (MAX_BLOCK_WATCHES, true)] {
            let lists =
                self.watches.values_mut().chain([&mut own]).filter(|(is_known, _)| *is_known || is_for_all);
            let mut turns = VecDeque::from_iter(lists.map(|(_, list)| list));
            turns.rotate_left(round % turns.len());
            while taken.len() < room
                && let Some(list) = turns.pop_front()
            {
                let Some(next) = list.iter().position(|it| !taken.contains(it)) else { continue };
                if is_needed(&list[next]) {
                    taken.push(list[next]);
                    turns.push_back(list);
                } else {
                    list.remove(next);
                    turns.push_front(list);
                }
            }
        }
        taken
    }
}
