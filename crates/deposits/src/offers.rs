//! The free watches that the peers offer for the next block.
//!
//! Offers cost nothing to make. So a node keeps only each peer's last one, and the peers take turns. A flood then crowds out only itself.

use std::collections::{BTreeMap, VecDeque};

use chain::{MAX_BLOCK_WATCHES, Watch};
use primitives::Sender;

#[derive(Default)]
pub(crate) struct Offers {
    /// Each list comes with whether this node knows its peer.
    watches: BTreeMap<Sender, (bool, Vec<Watch>)>,
}

impl Offers {
    pub(crate) fn add(&mut self, from: Sender, is_known: bool, watches: Vec<Watch>) {
        self.watches.insert(from, (is_known, watches));
    }

    pub(crate) fn forget(&mut self, peer: Sender) {
        self.watches.remove(&peer);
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
