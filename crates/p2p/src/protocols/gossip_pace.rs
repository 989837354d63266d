//! One limit for the gossip of all the peers that a node has no reason to trust.
//!
//! Identities are free, so a limit on each bounds nothing. While these peers together are within the limit, none of them
//! waits. Beyond it each waits in proportion to what it sends, so a flood mostly slows its own senders.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::queue_limit::{Capacity, Permit, QueueLimit};
use crate::timeouts;

/// The limit on their messages that are waiting to be validated. A signer's block waits behind no more than this.
const VALIDATION_QUEUE: Capacity = Capacity { bytes: 4 << 20, messages: 64 };

/// Waits grow with the debt up to this many times the burst, which makes up for those who came when few were waiting.
const MAX_OVERLOAD: u32 = 8;

/// One peer's view of the common limit. Clones are the same peer's.
#[derive(Clone)]
pub(super) struct Pace {
    applies: Arc<AtomicBool>,
    paid_off_at: Arc<Mutex<Instant>>,
    /// Each peer that is waiting holds a weak reference.
    waiting: Arc<()>,
    queue: QueueLimit,
}

impl Pace {
    pub(super) fn new() -> Self {
        Self {
            applies: Arc::default(),
            paid_off_at: Arc::new(Mutex::new(Instant::now())),
            waiting: Arc::default(),
            queue: QueueLimit::new(VALIDATION_QUEUE),
        }
    }

    /// The same limit for another peer, to which it does not apply yet.
    pub(super) fn for_another_peer(&self) -> Self {
        Self { applies: Arc::default(), ..self.clone() }
    }

    pub(super) fn apply(&self, applies: bool) {
        self.applies.store(applies, Ordering::Relaxed);
    }

    /// Waits until a frame of this many bytes and ids may be handled.
    pub(super) async fn wait_for_turn(&self, bytes: usize, ids: usize) {
        if !self.applies.load(Ordering::Relaxed) {
            return;
        }
        let cost =
            timeouts::STRANGERS_FRAME_COST * (1 + ids as u32) + timeouts::STRANGERS_BYTE_COST * bytes as u32;
        let overload = self.charge(Duration::ZERO).div_duration_f64(timeouts::STRANGERS_GOSSIP_BURST);
        if overload > 1.0 {
            let _waiting = Arc::downgrade(&self.waiting);
            let peers = Arc::weak_count(&self.waiting);
            sleep(cost.mul_f64(peers as f64 * overload)).await;
        }
        self.charge(cost);
    }

    /// Waits for room among the messages that are to be validated.
    pub(super) async fn wait_for_room(&self, bytes: usize) -> Option<Permit> {
        if self.applies.load(Ordering::Relaxed) { Some(self.queue.acquire(bytes).await) } else { None }
    }

    /// Returns the debt of all these peers together.
    fn charge(&self, cost: Duration) -> Duration {
        let (mut paid_off_at, now) =
            (self.paid_off_at.lock().unwrap_or_else(PoisonError::into_inner), Instant::now());
        let debt = paid_off_at.saturating_duration_since(now) + cost;
        *paid_off_at = now + debt.min(timeouts::STRANGERS_GOSSIP_BURST * MAX_OVERLOAD);
        *paid_off_at - now
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use tokio::task::JoinSet;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_crowd_gets_ten_megabytes_a_second_in_all_and_hardly_slows_a_modest_peer() {
        const SECONDS: usize = 100;
        let (common, mut tasks) = (Pace::new(), JoinSet::new());
        let mut send = |peers, bytes, applies| {
            let frames = Arc::new(AtomicUsize::new(0));
            for _ in 0..peers {
                let (pace, frames) = (common.for_another_peer(), frames.clone());
                pace.apply(applies);
                tasks.spawn(async move {
                    loop {
                        sleep(Duration::from_millis(10)).await;
                        pace.wait_for_turn(bytes, 0).await;
                        frames.fetch_add(1, Ordering::Relaxed);
                    }
                });
            }
            move || frames.load(Ordering::Relaxed) / SECONDS
        };
        let (crowd, modest, trusted) =
            (send(200, 100_000, true), send(1, 200, true), send(1, 100_000, false));
        sleep(Duration::from_secs(SECONDS as u64)).await;

        assert!((50..=110).contains(&crowd()), "{}", crowd());
        assert!(modest() >= 20 && trusted() >= 90, "{} and {}", modest(), trusted());
    }
}
