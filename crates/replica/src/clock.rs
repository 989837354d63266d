//! How much of the wall clock's word a node takes.
//!
//! Slots rise along a chain. If signers sealed a block while their clocks were an hour ahead, no ticket could follow it for an hour
//! after the clocks were put right. So when the wall clock jumps ahead of the steady one, the node catches up with it at double
//! speed, and mines and accepts blocks by that time. A wrong clock then gains no more than the time for which it was wrong.
//!
//! The jump may have been a correction. The other signers' seals then show that, and the node believes what they have sealed.
//!
//! A jump back may be a correction too, so the node then stops believing the later time. It keeps only what its own tip bore out.
//!
//! A node that starts cannot tell a wrong clock from a long outage, and need not. It mines on from the time of its tip, again at
//! double speed, and so neither stops the chain nor takes it far ahead. Any producer that has kept running brings it to the present
//! with its next block. So does Basalt, roughly, if it has grown meanwhile. That keeps the chain's time from lagging by days, in which
//! any miner could skip the others' tickets, and a delay that is counted in slots would pass too soon.
//!
//! Another miner can still draw the tickets of the wrong time. So a signer that starts also accepts blocks only up to some hours after its tip, or
//! after the time in Basalt's newest header. If its clock is right, the first Basalt block that it reads ends that limit.
//!
//! If such a block is sealed all the same, the nodes that hold it go on from its time at half speed, until their clocks have caught up.

use chain::{Genesis, Header, MAX_CLOCK_SKEW};
use primitives::{BasaltHeight, Millis, Now};
use signer::BelievedTime;

/// How long after its tip a node can start and still mine by its wall clock at once.
const SHORT_OUTAGE: Millis = Millis(60_000);

/// While the chain's time lags, each producer that starts moves it on by a short outage. Other nodes follow this many without a seal.
const STARTS_IN_A_ROW: u64 = 10;

/// So many Basalt blocks can come in quick succession, and are no sign of an outage.
const LUCKY_BASALT_BLOCKS: u32 = 6;

/// The time in Basalt's newest header lags the present by less than so many of its blocks usually take, unless Basalt has stalled.
const SLACK_BASALT_BLOCKS: u64 = 18;

#[derive(Debug)]
pub(crate) struct Clock {
    /// The latest wall time that the node would believe.
    ceiling: Millis,
    /// The latest wall time that it would mine by, given where its chain ended when it started.
    mining_ceiling: Millis,
    /// The latest wall time that the two chains make credible, whatever the clock said at the start. A node without keys can get no block
    /// sealed, so the limit would only make it lag.
    credible: Option<Millis>,
    /// The time in Basalt's newest header.
    basalt_time: Millis,
    /// See [`SLACK_BASALT_BLOCKS`].
    slack: Millis,
    /// The tip when it started.
    first_tip: Header,
    /// The time of the latest tip that it has had. A clock that is put back takes that tip off the chain.
    latest_tip: Millis,
    /// The time that the chain shows: that of a tip, plus the steady time since.
    by_the_chain: Millis,
    /// The network's start, which is the time of genesis however early a node starts.
    start: Millis,
    /// The steady time at which the ceilings held.
    at: Millis,
    /// Whether Basalt's time has about reached the wall clock's.
    is_borne_out: bool,
    is_in_doubt: bool,
    /// While the clock is behind the chain: a sealed block's time, and the steady time at which the node went on from it.
    behind_the_seal: Option<Now>,
}

impl Clock {
    pub(crate) fn new(now: Now, genesis: &Genesis, tip: Header, signs: bool) -> Self {
        let slack =
            genesis.real_time(genesis.params.basalt_block_seconds.saturating_mul(SLACK_BASALT_BLOCKS));
        Self {
            credible: signs.then(|| genesis.start_of(tip.slot) + SHORT_OUTAGE.times(STARTS_IN_A_ROW) + slack),
            basalt_time: Millis::ZERO,
            slack,
            ceiling: now.wall + MAX_CLOCK_SKEW,
            mining_ceiling: genesis.start_of(tip.slot) + SHORT_OUTAGE,
            first_tip: tip,
            latest_tip: Millis::ZERO,
            by_the_chain: Millis::ZERO,
            start: genesis.start_ms,
            at: now.steady,
            is_borne_out: false,
            is_in_doubt: false,
            behind_the_seal: None,
        }
    }

    /// `sealed` and `tip` are the wall times at which those blocks' slots began.
    pub(crate) fn advance(&mut self, now: Now, sealed: Millis, tip: Millis) {
        let gain = now.steady.since(self.at).times(2);
        self.latest_tip = self.latest_tip.max(tip);
        let borne_out = self.ceiling.min(self.latest_tip + SHORT_OUTAGE);
        self.ceiling = (now.wall + MAX_CLOCK_SKEW).clamp(borne_out, self.ceiling + gain).max(sealed);
        self.mining_ceiling = (self.mining_ceiling + gain).max(tip);
        // A node that catches up without Basalt's word must still reach the tip.
        let after_the_seal = sealed + SHORT_OUTAGE.times(2);
        self.credible =
            self.credible.map(|it| (it + gain).max(after_the_seal).max(self.basalt_time + self.slack));
        self.is_borne_out = now.wall <= self.basalt_time + self.slack;
        let has_started = tip > self.start || now.wall > self.start;
        let passed = if has_started { now.steady.since(self.at) } else { Millis::ZERO };
        self.by_the_chain = (self.by_the_chain + passed).max(tip).max(sealed);
        self.at = now.steady;
        let doubt = now.wall.since(self.ceiling);
        let was_in_doubt = std::mem::replace(&mut self.is_in_doubt, doubt > Millis::ZERO);
        if self.is_in_doubt && !was_in_doubt {
            tracing::warn!(%doubt, "the clock has jumped ahead; if it is right now, restart the node");
        }
        self.follow_the_seal(now, sealed);
    }

    fn follow_the_seal(&mut self, now: Now, sealed: Millis) {
        let (lead, floor) = (sealed.since(now.wall), self.floor(now));
        if self.behind_the_seal.is_none() {
            if lead <= MAX_CLOCK_SKEW {
                return;
            }
            tracing::warn!(%lead, "the sealed block is ahead of the clock, so this node goes on from its time at half speed");
        }
        if floor.max(sealed) <= now.wall {
            self.behind_the_seal = None;
        } else if sealed > floor {
            self.behind_the_seal = Some(Now { wall: sealed, ..now });
        }
    }

    /// The least time by which the node mines and accepts blocks. No miner can push it ahead, since signers attest no block beyond it.
    pub(crate) fn floor(&self, now: Now) -> Millis {
        self.behind_the_seal.map_or(Millis::ZERO, |it| it.wall + Millis(now.steady.since(it.steady).0 / 2))
    }

    pub(crate) fn note_basalt_time(&mut self, time: Millis) {
        self.basalt_time = time;
    }

    /// Lets the node mine as far ahead as Basalt usually takes to reach `buried` from where it was at the first tip.
    ///
    /// Basalt may have run ahead of its pace, by days if that tip is genesis, so its own time must bear out both the count and the clock.
    pub(crate) fn follow_basalt(&mut self, genesis: &Genesis, buried: BasaltHeight) {
        let blocks = buried.0.saturating_sub(self.first_tip.basalt_height.plus(LUCKY_BASALT_BLOCKS).0);
        let slot =
            self.first_tip.slot.plus(genesis.params.basalt_block_seconds.saturating_mul(blocks.into()));
        if self.is_borne_out {
            self.mining_ceiling = self.mining_ceiling.max(genesis.start_of(slot).min(self.basalt_time));
        }
    }

    /// `now`, without the part of a jump, or of the time since the tip at the start, that is not believed yet.
    pub(crate) fn believed(&self, now: Now) -> Now {
        Now { wall: now.wall.min(self.ceiling).min(self.credible.unwrap_or(now.wall)), ..now }
    }

    /// The bounds on the time, for what must last however wrong the wall clock is, even at a start.
    pub(crate) fn bounds(&self, now: Now) -> BelievedTime {
        let (wall, chain) = (now.wall.min(self.ceiling), self.by_the_chain);
        BelievedTime { earliest: wall.min(chain), latest: wall.max(chain), steady: now.steady }
    }

    /// The time whose tickets the node's rigs draw.
    pub(crate) fn for_mining(&self, now: Now) -> Now {
        Now { wall: self.believed(now).wall.min(self.mining_ceiling).max(self.floor(now)), ..now }
    }
}

#[cfg(test)]
mod tests {
    use chain::testing::Network;

    use super::*;

    #[test]
    fn a_node_that_waited_for_the_networks_start_does_not_add_that_wait_to_the_chains_time() {
        let mut genesis = Genesis::clone(&Network::default().genesis);
        genesis.start_ms = Millis(1_000_000);
        let (tip, start) = (genesis.header(), genesis.start_ms);
        let at = |second: u64| Now { wall: Millis((900 + second) * 1_000), steady: Millis(second * 1_000) };
        let mut clock = Clock::new(at(0), &genesis, tip, true);

        (0..=130).for_each(|second| clock.advance(at(second), start, start));

        let BelievedTime { earliest, latest, .. } = clock.bounds(at(130));
        assert_eq!((earliest, latest), (at(130).wall, at(130).wall));
    }
}
