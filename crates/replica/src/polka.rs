//! Telling the whole network of a seal that the devices began and could not finish. See [`PreferredPolka`] for why.

use chain::{Millis, Now, SealNumber};
use seal::{Lock, PreferredPolka};

use crate::wire::Gossip;
use crate::{Offence, PeerId, Replica, Verdict};

/// A healthy seal follows its polka within milliseconds. One that has not after this long is announced, and again
/// at this pace for the nodes that have restarted or lacked its block.
const ANNOUNCE_EVERY: Millis = Millis(2_000);

/// Anyone can repeat an announcement, so a node passes on only one in this time.
const RELAY_EVERY: Millis = Millis(1_000);

/// All times here are steady times.
#[derive(Default)]
pub(crate) struct Polkas {
    pub(crate) favourite: PreferredPolka,
    /// The seal number that our voter has a polka for, and when to announce that.
    due: Option<(SealNumber, Millis)>,
    relay_at: Millis,
}

impl Replica {
    /// A device announces its newest polka for as long as that is undecided.
    pub(crate) fn announce_polka(&mut self, now: Now) {
        let Some(lock) = self.voter.as_ref().and_then(seal::Voter::newest_polka).cloned() else { return };
        let chain::Statement { number, block, .. } = lock.candidate.statement;
        // Through a long emergency the lock stays, on a block that Basalt has settled.
        if block.height <= self.chain.sealed().height {
            return;
        }
        let due = self.polkas.due.filter(|&(waiting, _)| waiting == number);
        if due.is_some_and(|(_, at)| now.steady < at) {
            return;
        }
        self.polkas.due = Some((number, now.steady + ANNOUNCE_EVERY));
        if due.is_some() && self.polkas.favourite.handle_lock(&lock, &self.chain) == Ok(true) {
            self.outbox.publish(&Gossip::Polka { salt: self.stamp(now), lock });
        }
    }

    pub(crate) fn on_polka(&mut self, from: PeerId, lock: &Lock, now: Now) -> Result<Verdict, Offence> {
        self.charge(from, lock.signatures());
        let is_favourite =
            self.polkas.favourite.handle_lock(lock, &self.chain).map_err(|_| Offence::Forged)?;
        self.want(from, lock.candidate.statement.block);
        if !is_favourite || now.steady < self.polkas.relay_at {
            return Ok(Verdict::Ignore);
        }
        self.polkas.relay_at = now.steady + RELAY_EVERY;
        Ok(Verdict::Forward)
    }
}
