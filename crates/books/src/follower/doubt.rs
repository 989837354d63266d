//! Whether anyone else has the books' branch, once their server lacks it.

use primitives::{BasaltHeight, Millis};

use super::{Books, Follower};
use crate::basalt::Fetched;
use crate::timeouts;

/// It lasts while every answer shows a server that has not passed the books' branch.
#[derive(Clone, Copy)]
pub(super) struct Doubt {
    since: Millis,
    pub(super) servers_tip: BasaltHeight,
    are_devices_lower: bool,
}

impl Doubt {
    /// What becomes of an `earlier` doubt after an answer that has not moved the books.
    pub(super) fn after(earlier: Option<Self>, fetched: &Fetched, now: Millis) -> Option<Self> {
        let (&Fetched::Block { tip: servers_tip, .. } | &Fetched::NoneYet { height: servers_tip, .. }) =
            fetched
        else {
            return None;
        };
        let (since, are_devices_lower) = earlier.map_or((now, false), |it| (it.since, it.are_devices_lower));
        Some(Self { since, servers_tip, are_devices_lower })
    }
}

impl Follower {
    /// Whether the last answer showed a server that has not passed the books' branch.
    pub fn is_ahead_of_server(&self) -> bool {
        self.doubt.is_some()
    }

    /// By how many blocks.
    pub fn blocks_ahead_of_server(&self) -> u32 {
        let both = self.books().zip(self.doubt);
        both.map_or(0, |(books, doubt)| books.height().0.saturating_sub(doubt.servers_tip.0))
    }

    /// Whether the devices have not reached the end of that branch either.
    pub fn is_ahead_of_devices(&self) -> bool {
        self.doubt.is_some_and(|it| it.are_devices_lower)
    }

    /// In a roll call that `began` then, enough devices had read Basalt no further than `height`.
    pub fn hear_devices_height(&mut self, height: BasaltHeight, began: Millis) {
        let end = self.books().map(Books::height).max(self.winner.map(|it| it.height));
        if let Some(doubt) = &mut self.doubt
            && began >= doubt.since + timeouts::DOUBT_BRANCH_FOR
        {
            doubt.are_devices_lower = Some(height) < end;
        }
    }
}
