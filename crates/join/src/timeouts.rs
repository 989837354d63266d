//! Every timeout of joining. None of them affects the safety of funds.

use primitives::Millis;

/// How long a peer has for an answer that others are waiting behind.
pub(crate) const ANSWER: Millis = Millis(5_000);

/// The most that a page gets instead, if the node's own link is slow.
pub(crate) const SLOWEST_PAGE: Millis = Millis(60_000);

/// The time for chunks, of which a slow link may be carrying many.
pub(crate) const DOWNLOAD: Millis = Millis(30_000);

/// A peer whose answer took longer than this is asked for less at once, or is passed over for a while.
pub(crate) const QUICK: Millis = Millis(1_500);

/// A chunk that holds up the others is asked of an idle peer too once it is this late.
pub(crate) const OVERDUE: Millis = Millis(250);

/// A transfer that has had no chunk for this long looks for another snapshot.
pub(crate) const STALL: Millis = Millis(60_000);

/// The longest wait before a peer that offered nothing is asked again.
pub(crate) const OFFER_INTERVAL: Millis = Millis(5_000);

/// How often a node that keeps every block checks that a peer still has them too.
pub(crate) const COPY_CHECK_INTERVAL: Millis = Millis(60_000);

/// The first rest of a peer that has failed, or of a search that has. It doubles with each further failure.
const FIRST_REST: Millis = Millis(500);
const LONGEST_REST: Millis = Millis(60_000);

/// How long the first offer holds up the replay, and the most that checked bytes can hold it up in advance.
pub(crate) const HOLD: Millis = Millis(5_000);

/// Each millisecond more takes this many checked bytes. A peer that sends less than 2 Mbit/s therefore delays no replay for long.
pub(crate) const BYTES_TO_HOLD: u64 = 250;

/// The rest after so many `failures` in a row.
pub(crate) fn rest(failures: u32) -> Millis {
    FIRST_REST.times(1 << failures.saturating_sub(1).min(16)).min(LONGEST_REST)
}
