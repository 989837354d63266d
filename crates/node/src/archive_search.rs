//! Looking for a peer that has the old blocks, when all the present ones have pruned them.
//!
//! Nodes do not advertise which blocks they keep, since anyone could claim them all. So the node swaps peers until blocks come.

use std::time::Instant;

use p2p::Command;
use primitives::Height;

use crate::timeouts;

/// The wait between swaps grows by its first length after each so many, in case no archive is left.
const SWAPS_AT_ONE_PACE: u32 = 30;

#[derive(Default)]
pub(crate) struct ArchiveSearch {
    awaited: Option<Height>,
    /// The swaps since a block last came, and when the next is due.
    swaps: u32,
    due: Option<Instant>,
}

impl ArchiveSearch {
    /// Takes the height at which the replica [waits](replica::Replica::awaits_old_block).
    pub(crate) fn step(&mut self, awaited: Option<Height>, now: Instant) -> Option<Command> {
        if std::mem::replace(&mut self.awaited, awaited) != awaited {
            (self.swaps, self.due) = (0, awaited.map(|_| now + timeouts::OLD_BLOCKS_STALLED_AFTER));
        }
        self.due.take_if(|due| *due <= now)?;
        self.swaps += 1;
        self.due = Some(now + timeouts::ARCHIVE_SEARCH_INTERVAL * (1 + self.swaps / SWAPS_AT_ONE_PACE));
        Some(Command::SwapPeers)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn peers_are_swapped_only_while_no_old_block_comes_and_ever_more_rarely() {
        let (mut search, start) = (ArchiveSearch::default(), Instant::now());
        let mut swaps = |minute: u64, awaited: fn(u64) -> Option<u64>| {
            let swap = |second| search.step(awaited(second).map(Height), start + Duration::from_secs(second));
            (60 * minute..60 * (minute + 1)).filter_map(swap).count()
        };

        assert_eq!([swaps(0, |_| None), swaps(1, Some)], [0, 0]);
        let stalled = [2, 3, 4].map(|minute| swaps(minute, |_| Some(7)));
        assert!(stalled[0] >= 30 && stalled.is_sorted_by(|a, b| a > b), "{stalled:?}");
        assert_eq!(swaps(5, |_| None), 0);
    }
}
