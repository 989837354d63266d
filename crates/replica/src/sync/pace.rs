//! How soon a node that is catching up may ask one more peer for a batch that has not come.
//!
//! It cannot tell a peer that hangs from a link of its own that is slow. Asking another cures the first and worsens the second, because
//! all the copies then share the link. So the wait triples with each unanswered request, and is at least twice what the last batch took.

use primitives::Millis;

use crate::peers::Peer;
use crate::timeouts::{DOWNLOAD_TURN, LONGEST_DOWNLOAD, LONGEST_DOWNLOAD_TURN};

/// What the batches so far have shown of this node's link. All times here are steady times.
#[derive(Default)]
pub(super) struct Pace {
    /// How long the last full batch took that brought something new.
    batch_time: Millis,
    /// When the newest request was sent that was answered within its turn. The link is not what holds up earlier ones.
    clear_at: Millis,
}

impl Pace {
    pub(super) fn record_quick_answer(&mut self, asked_at: Millis) {
        self.clear_at = self.clear_at.max(asked_at);
    }

    pub(super) fn record_progress(&mut self, took: Millis) {
        self.batch_time = took;
    }

    /// When the unanswered requests to `peers` have had their time.
    pub(super) fn next_request_at<'a>(&self, peers: impl Iterator<Item = &'a Peer>) -> Millis {
        let requests = peers.filter_map(|peer| peer.download.in_flight.as_ref());
        let asked = Vec::from_iter(requests.filter(|it| it.since >= self.clear_at).map(|it| it.timestamp.at));
        let Some(&newest) = asked.iter().max() else { return Millis::ZERO };
        let turn = (1..asked.len()).fold(DOWNLOAD_TURN, |turn, _| turn.times(3).min(LONGEST_DOWNLOAD_TURN));
        newest + turn.max(self.batch_time.times(2).min(LONGEST_DOWNLOAD))
    }
}
