//! How many extra connections a transfer asks for.
//!
//! TCP takes every lost packet for congestion. At 1% loss and a round trip of 100 ms a connection therefore carries 1.3 Mbit/s, however wide the
//! link, and only more connections help. A narrow link looks the same at first, but there each new connection slows the others. So the
//! number grows while the first peers stay as quick as they were, and shrinks when they do not.

use std::collections::BTreeMap;

use primitives::{Millis, Sender};
use snapshot::MAX_CHUNK_BYTES;

use crate::sources::Asked;
use crate::timeouts;

/// With a node's own peers that makes 64, which nearly fill 100 Mbit/s at that loss and distance.
const MOST: u8 = 60;

/// A shorter chunk shows the distance rather than the rate.
const LEAST_BYTES: u64 = MAX_CHUNK_BYTES as u64 / 2;

#[derive(Default)]
pub(crate) struct Spread {
    pub(crate) extra_connections: u8,
    /// The peers that sent a chunk while there were none. A later one's best time may be that of a full link.
    first_peers: BTreeMap<Sender, Record>,
}

struct Record {
    /// Its best time for a chunk, scaled to the longest.
    best: Millis,
    answered_at: Millis,
}

impl Spread {
    /// A chunk of so many `bytes` has come.
    pub(crate) fn note_chunk(&mut self, Asked { peer, at, .. }: Asked, bytes: u64, now: Millis) {
        if bytes < LEAST_BYTES {
            return;
        }
        // It does not count the wait behind that peer's earlier chunks.
        let took = now.since(self.first_peers.get(&peer).map_or(at, |it| it.answered_at.max(at)));
        let scaled = Millis(took.0.saturating_mul(MAX_CHUNK_BYTES as u64) / bytes);
        let Some(record) = self.first_peers.get_mut(&peer) else {
            if self.extra_connections == 0 {
                self.first_peers.insert(peer, Record { best: scaled, answered_at: now });
            }
            return;
        };
        *record = Record { best: record.best.min(scaled), answered_at: now };
        if scaled <= timeouts::QUICK {
            return;
        }
        // Under random loss a chunk often takes half as long again as the best.
        if scaled > record.best.times(3) {
            self.shrink();
        } else if scaled.times(2) <= record.best.times(3) && took.times(2) <= timeouts::DOWNLOAD {
            self.extra_connections = MOST.min(self.extra_connections + 1 + self.extra_connections / 4);
        }
    }

    pub(crate) fn shrink(&mut self) {
        self.extra_connections = self.extra_connections.saturating_sub(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::Question;

    const PEERS: u8 = 4;

    /// The extra connections after each round, in which every peer sends a chunk. The functions give a chunk's time by round and connections.
    fn rounds(count: u64, took: impl Fn(u64, u64) -> u64) -> Vec<u8> {
        let (mut spread, mut now) = (Spread::default(), Millis::ZERO);
        let round = |round| {
            let (at, connections) = (now, PEERS + spread.extra_connections);
            now = at + Millis(took(round, connections.into()));
            for peer in (0..connections).map(|it| Sender([it; 32])) {
                spread.note_chunk(Asked { peer, question: Question::Offer, at }, MAX_CHUNK_BYTES as u64, now);
            }
            spread.extra_connections
        };
        (0..count).map(round).collect()
    }

    #[test]
    fn connections_that_loss_keeps_slow_are_multiplied_up_to_the_limit() {
        assert_eq!(rounds(6, |_, _| 9_000), [0, 4, 14, 37, MOST, MOST]);
    }

    #[test]
    fn a_narrow_link_gets_few_and_a_quick_or_very_narrow_one_gets_none() {
        let most = |millis_alone: u64| rounds(100, |_, sharing| millis_alone * sharing).into_iter().max();

        assert_eq!([120, 1_200, 4_000].map(most), [0, 4, 0].map(Some));
    }

    #[test]
    fn they_are_given_up_when_the_link_narrows() {
        let extra = rounds(40, |round, sharing| if round < 6 { 2_000 } else { 2_000 * sharing });

        assert_eq!((extra[5], extra[39]), (MOST, 0));
    }
}
