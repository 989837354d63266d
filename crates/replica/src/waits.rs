//! How long things have waited, for the status. No rule reads it.
//!
//! Blocks' own times say that best, since no restart resets them. But the chain's time lags after an outage of the producers, and a
//! reorg can put newer blocks on top of a sealed one. So a node corrects them by what it has seen arrive.

use std::collections::VecDeque;

use chain::{Chain, Header};
use primitives::{BlockId, Height, Millis, Now};

/// How many seals' arrivals are remembered. A withdrawal that is older has no unsealed block among the twelve on top of it.
const SEALS_KEPT: usize = chain::SAVED_DEPTH as usize;

/// What a node has seen of the arrival of blocks and seals.
#[derive(Debug, Default)]
pub struct Waits {
    tip: Option<BlockId>,
    /// How old the tip was by its own time when it came, if the node was in sync then.
    lag: Millis,
    /// The newest sealed heights, each with the steady time at which it came. The oldest is first.
    sealed: VecDeque<(Height, Millis)>,
}

impl Waits {
    /// Call it at every step.
    pub(crate) fn note(&mut self, chain: &Chain, was_in_sync: bool, now: Now) {
        if self.tip.replace(chain.tip()) != Some(chain.tip()) {
            let age = now.wall.since(chain.genesis().start_of(chain.tip_header().slot));
            self.lag = if was_in_sync { age } else { Millis::ZERO };
        }
        if self.sealed.back().is_none_or(|&(height, _)| height < chain.sealed().height) {
            self.sealed.push_back((chain.sealed().height, now.steady));
        }
        if self.sealed.len() > SEALS_KEPT {
            self.sealed.pop_front();
        }
    }

    /// The present by the chain's time.
    pub fn chain_time(&self, now: Now) -> Millis {
        now.wall.since(self.lag)
    }

    /// How long ago a block of the best chain was made.
    pub fn since_made(&self, chain: &Chain, header: &Header, now: Now) -> Millis {
        self.chain_time(now).since(chain.genesis().start_of(header.slot))
    }

    /// The least time for which the block at `height` has been final.
    pub fn since_sealed(&self, height: Height, now: Now) -> Millis {
        let seal = self.sealed.iter().find(|&&(sealed, _)| sealed >= height);
        seal.map_or(Millis::ZERO, |&(_, at)| now.steady.since(at))
    }
}
