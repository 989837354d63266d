//! Buying watches for the addresses that this node has given out, when strangers have crowded out the free ones.
//!
//! It works from the node's stored list of those addresses, so neither a restart nor a failed purchase makes it forget one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, PoisonError};

use chain::Lookup::Found;
use chain::{Action, Chain, DAY_SLOTS, Request, Watch};
use primitives::{Epoch, Height, Key, Now, RequestId, Sats, SecretKey};
use replica::{Needs, Replica};

use crate::Handle;

/// A free watch gets this many blocks to be recorded, and so does a paid one before it is looked at again.
const PATIENCE_BLOCKS: u64 = 4;
/// Further addresses stay in the store until there is room.
const MOST_WAITING: usize = 20_000;
/// Signing waits while addresses are looked at.
const AT_ONCE: usize = 128;
/// The same for reading the stored list, which costs far less.
const PAGE: usize = 1_024;

pub(crate) struct Sponsor {
    secret: SecretKey,
    daily_budget: Sats,
    spending: Option<Spending>,
    waiting: BTreeMap<Watch, Awaited>,
    /// Where the next page of the stored list starts.
    unread: (Epoch, u64),
}

struct Awaited {
    /// The block by which a watch of the address should be recorded.
    due: Height,
    purchase: Option<RequestId>,
}

/// What has been signed away on one day of chain time.
struct Spending {
    day: u64,
    total: Sats,
    /// The highest fee under each nonce that is not recorded. Only one purchase of a nonce can be, so the others cost nothing.
    offers: BTreeMap<u64, Sats>,
}

impl Sponsor {
    pub(crate) fn new(secret: SecretKey, daily_budget: Sats) -> Self {
        Self { secret, daily_budget, spending: None, waiting: BTreeMap::new(), unread: Default::default() }
    }

    pub(crate) async fn run(self, node: &Handle) {
        let sponsor = Arc::new(Mutex::new(self));
        loop {
            let sponsor = sponsor.clone();
            let has_more = node.call(move |replica, now| {
                sponsor.lock().unwrap_or_else(PoisonError::into_inner).step(replica, now)
            });
            if !has_more.await.unwrap_or(false) {
                tokio::time::sleep(node.genesis().real_time(node.genesis().params.block_seconds).into())
                    .await;
            }
        }
    }

    /// Returns whether there may be more to do at once.
    fn step(&mut self, replica: &mut Replica, now: Now) -> bool {
        // A node that is behind knows neither the price, nor what it has bought.
        if !replica.standing(now).meets(Needs::LARKSPUR.without_a_roll_call()) {
            return false;
        }
        let due = replica.chain().tip().height.plus(PATIENCE_BLOCKS);
        let (page, next) = replica.custody().deposits().given_out(self.unread, PAGE);
        for watch in page {
            if self.waiting.len() < MOST_WAITING
                && !self.waiting.contains_key(&watch)
                && lacks(replica, &watch)
            {
                self.waiting.insert(watch, Awaited { due, purchase: None });
            }
        }
        let next = next.filter(|_| self.waiting.len() < MOST_WAITING);
        self.unread = next.unwrap_or_default();
        let are_more_overdue = self.buy_overdue(replica, due).unwrap_or_else(|why| {
            tracing::warn!(%why, "could not sponsor the watch of a deposit address");
            false
        });
        are_more_overdue || next.is_some()
    }

    /// Returns whether more may be overdue. An address that it fails to buy comes back from the stored list.
    fn buy_overdue(&mut self, replica: &mut Replica, due: Height) -> Result<bool, Unsponsored> {
        let sealed = replica.chain().sealed().height;
        let overdue = Vec::from_iter(self.waiting.extract_if(.., |_, it| it.due <= sealed).take(AT_ONCE));
        let mut outcome = Ok(overdue.len() == AT_ONCE);
        let unsealed = if overdue.is_empty() { BTreeSet::new() } else { unsealed_watches(replica.chain()) };
        for (watch, Awaited { purchase, .. }) in overdue {
            if !lacks(replica, &watch) {
                continue;
            }
            if unsealed.contains(&watch) {
                self.waiting.insert(watch, Awaited { due, purchase });
                continue;
            }
            let chain = replica.chain();
            let on_its_way =
                purchase.filter(|&id| chain.request_status(id).is_some() && chain.obstacle(id).is_none());
            match on_its_way.map_or_else(|| self.buy(replica, watch), Ok) {
                Ok(id) => _ = self.waiting.insert(watch, Awaited { due, purchase: Some(id) }),
                Err(why) => outcome = Err(why),
            }
        }
        outcome
    }

    /// The mempool drops a purchase that the price has overtaken, so the next one takes its nonce.
    fn buy(&mut self, replica: &mut Replica, watch: Watch) -> Result<RequestId, Unsponsored> {
        let (chain, key) = (replica.chain(), self.secret.key());
        let (fee, day) = (chain.watch_price(watch.epoch, 1)?, chain.tip_header().slot.0 / DAY_SLOTS);
        let known = self.spending.take().filter(|it| it.day >= day);
        let spending = known.map_or_else(|| Spending::so_far(day, key, chain), Ok)?;
        let Spending { total, offers, .. } = self.spending.insert(spending);
        *offers = offers.split_off(&chain.account(key).nonce);

        let nonce = chain.next_nonce(key);
        let offered = offers.get(&nonce).copied().unwrap_or_default();
        let with_this = total.checked_add(fee.saturating_sub(offered));
        let with_this = with_this.filter(|&it| it <= self.daily_budget).ok_or(Unsponsored::OverBudget)?;
        let purchase = Request::sign(chain.network(), &self.secret, nonce, Action::Watch { watch, fee });
        let id = purchase.id();
        replica.submit(purchase)?;
        *total = with_this;
        offers.insert(nonce, fee.max(offered));
        Ok(id)
    }
}

impl Spending {
    /// What the account's watches have cost on `day`, and those that still wait, which an earlier day may have signed. Neither a
    /// restart nor a new disk renews the budget.
    fn so_far(day: u64, account: Key, chain: &Chain) -> Result<Self, Unsponsored> {
        let lacked = chain.newest_missing_block();
        if lacked.is_some_and(|it| !matches!(chain.header(it), Found(it) if it.slot.0 / DAY_SLOTS < day)) {
            return Err(Unsponsored::LacksBlocks);
        }
        let fee = |it: &Request| if let Action::Watch { fee, .. } = it.action { Some(fee) } else { None };
        let blocks = chain.blocks_down_from(chain.tip().height);
        let requests =
            blocks.take_while(|it| it.header.slot.0 / DAY_SLOTS >= day).flat_map(|it| it.body.requests);
        let recorded = requests.filter(|it| it.account == account).filter_map(|it| fee(&it));
        let offers = BTreeMap::from_iter(chain.pending_of(account).filter_map(|it| it.nonce().zip(fee(it))));
        Ok(Self { day, total: recorded.chain(offers.values().copied()).sum(), offers })
    }
}

/// Those that need no purchase unless a reorg undoes them.
fn unsealed_watches(chain: &Chain) -> BTreeSet<Watch> {
    chain.address_records(chain.sealed().height).flat_map(|block| block.watches).collect()
}

/// Whether a payment to the address could still be forwarded, and no sealed watch covers it.
fn lacks(replica: &Replica, watch: &Watch) -> bool {
    let deposits = replica.custody().deposits();
    deposits.payable(replica.chain()).any(|it| it.epoch() == watch.epoch) && !deposits.is_covered(watch)
}

#[derive(Debug, thiserror::Error)]
enum Unsponsored {
    #[error("today's budget, `api.sponsor_sats_per_day`, does not cover it")]
    OverBudget,
    #[error("this node has yet to fetch the blocks that show what it has spent today")]
    LacksBlocks,
    #[error(transparent)]
    Refused(#[from] chain::RequestError),
}

#[cfg(test)]
mod tests {
    use chain::testing::{Network, account};

    use super::*;

    #[test]
    fn a_purchase_that_still_waits_at_midnight_counts_against_the_new_day() {
        let (net, key) = (Network::default(), account(0).key());
        let mut chain = net.chain();
        let buy = |chain: &mut Chain, nonce, fee| {
            let watch = Watch { epoch: Epoch(1), account: key, max_fee: Sats(2), customers: None };
            chain.submit(Request::sign(net.id(), &account(0), nonce, Action::Watch { watch, fee })).unwrap();
        };
        buy(&mut chain, 0, Sats(1_000));
        net.grow(&mut chain, [0]);
        buy(&mut chain, 1, Sats(2_000));

        assert_eq!(
            [0, 1].map(|day| Spending::so_far(day, key, &chain).unwrap().total),
            [Sats(3_000), Sats(2_000)]
        );
    }

    #[test]
    fn a_snapshot_from_the_middle_of_a_day_does_not_renew_its_budget() {
        let (net, store) = (Network::default(), store::MemoryStore::shared());
        let mut chain = net.open(store.clone());
        net.grow(&mut chain, [0, 0]);
        store::Table::<(), Height>::state("chain/history-after").put(&*store, &(), &Height(1));

        assert_eq!([0, 1].map(|day| Spending::so_far(day, account(0).key(), &chain).is_ok()), [false, true]);
    }
}
