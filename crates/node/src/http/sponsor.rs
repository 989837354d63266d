//! Buying watches for the addresses that this node has given out, when strangers have crowded out the free ones.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use chain::{Action, Chain, DAY_SLOTS, Request, Watch};
use primitives::{Height, Sats, SecretKey};
use replica::Replica;

use crate::Handle;

/// A free watch gets this many blocks to be recorded, and so does a paid one before it is bought again.
const PATIENCE_BLOCKS: u64 = 4;
/// Further addresses are left to the free watches.
const MOST_WAITING: usize = 20_000;
/// Signing waits while addresses are looked at.
const AT_ONCE: usize = 128;

pub(super) struct Sponsor {
    secret: SecretKey,
    daily_budget: Sats,
    /// A day of chain time, and what has been signed away on it.
    spent: Mutex<Option<(u64, Sats)>>,
    /// Each address, and the block by which a watch of it should be recorded.
    waiting: Mutex<BTreeMap<Watch, Height>>,
}

impl Sponsor {
    pub(super) fn new(secret: SecretKey, daily_budget: Sats) -> Arc<Self> {
        Arc::new(Self { secret, daily_budget, spent: Mutex::default(), waiting: Mutex::default() })
    }

    /// Notes an address that no sealed watch covers.
    pub(super) fn note(&self, watch: Watch, tip: Height) {
        let mut waiting = self.waiting();
        if waiting.len() < MOST_WAITING {
            waiting.entry(watch).or_insert(tip.plus(PATIENCE_BLOCKS));
        }
    }

    pub(super) async fn run(self: Arc<Self>, node: &Handle) {
        loop {
            let sponsor = self.clone();
            if !node.call(move |replica, _| sponsor.step(replica)).await.unwrap_or(false) {
                tokio::time::sleep(node.genesis().real_time(node.genesis().params.block_seconds).into())
                    .await;
            }
        }
    }

    /// Returns whether more addresses may be overdue.
    fn step(&self, replica: &mut Replica) -> bool {
        let (sealed, tip) = (replica.chain().sealed().height, replica.chain().tip().height);
        let overdue = Vec::from_iter(self.waiting().extract_if(.., |_, due| *due <= sealed).take(AT_ONCE));
        let mut failure = None;
        for &(watch, _) in &overdue {
            if !replica.custody().deposits().is_covered(&watch) {
                match self.buy(replica, watch) {
                    Ok(()) => self.note(watch, tip),
                    Err(why) => failure = Some(why),
                }
            }
        }
        failure.inspect(|why| tracing::warn!(%why, "could not sponsor the watch of a deposit address"));
        overdue.len() == AT_ONCE
    }

    fn buy(&self, replica: &mut Replica, watch: Watch) -> Result<(), Unsponsored> {
        let chain = replica.chain();
        let (fee, today) = (chain.watch_price(watch.epoch, 1)?, chain.tip_header().slot.0 / DAY_SLOTS);
        let mut so_far = self.spent.lock().unwrap_or_else(PoisonError::into_inner);
        let (day, spent) =
            so_far.filter(|it| it.0 >= today).unwrap_or_else(|| (today, self.recorded_on(today, chain)));
        *so_far = Some((day, spent));
        let spent =
            spent.checked_add(fee).filter(|&it| it <= self.daily_budget).ok_or(Unsponsored::OverBudget)?;
        let nonce = chain.next_nonce(self.secret.key());
        replica.submit(Request::sign(chain.network(), &self.secret, nonce, Action::Watch { watch, fee }))?;
        *so_far = Some((day, spent));
        Ok(())
    }

    /// What its watches have cost on `day`. Neither a restart nor a new disk renews the budget.
    fn recorded_on(&self, day: u64, chain: &Chain) -> Sats {
        let blocks = (1..=chain.tip().height.0).rev().map_while(|height| chain.block_at(Height(height)));
        let requests =
            blocks.take_while(|it| it.header.slot.0 / DAY_SLOTS >= day).flat_map(|it| it.body.requests);
        let fee = |it: Request| if let Action::Watch { fee, .. } = it.action { Some(fee) } else { None };
        requests.filter(|it| it.account == self.secret.key()).filter_map(fee).sum()
    }

    fn waiting(&self) -> MutexGuard<'_, BTreeMap<Watch, Height>> {
        self.waiting.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[derive(Debug, thiserror::Error)]
enum Unsponsored {
    #[error("today's budget, `api.sponsor_sats_per_day`, does not cover it")]
    OverBudget,
    #[error(transparent)]
    Refused(#[from] chain::RequestError),
}
