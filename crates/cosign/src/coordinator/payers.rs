//! Which deposits share a forward's fee.

use std::cmp::Reverse;

use policy::tx::deposit::Deposit;
use policy::tx::forward::{self, MAX_DEPOSITS};
use policy::tx::load::Loads;
use policy::tx::spend::Spend;
use policy::view::chains::View;
use primitives::{FeeRate, Sats, VBytes};

/// The posted deposit fee rises with the market, by the price of one input at up to twice the market's rate.
const DEPOSIT_FEE_SIZE: VBytes = VBytes(128);

/// As many of `deposits` as can each pay their share of `fee` within their `limit` and [trap](Escape) none of the others, and that fee.
///
/// Where rich and poor cannot all go together, whoever has waited longer goes first. A stream of either then starves no other.
pub(super) fn choose(
    view: &View,
    deposits: &[Deposit],
    limit: impl Fn(&Deposit) -> Sats + Copy,
    size: impl Fn(usize) -> VBytes + Copy,
    fee: impl Fn(usize) -> Option<Sats> + Copy,
) -> Option<(Vec<Deposit>, Sats)> {
    let (mut deposits, mut of_the_richest) = (deposits.to_vec(), None);
    while let Some((payers, their_fee)) = most_that_can_pay(view, &deposits, limit, size, fee) {
        let mut richest_first = payers.clone();
        richest_first.sort_by_key(|it| Reverse(it.affordable_fee()));
        let escape = Escape::new(view, &richest_first, size);
        let is_sound = |&(count, fee): &(usize, Sats)| {
            let charge = forward::charge(view, count, fee);
            escape.allows(count, fee) && richest_first[..count].iter().all(|it| charge <= limit(it))
        };
        let rich = richest_first.get(escape.rich - 1)?.affordable_fee();
        match (1..=payers.len()).rev().filter_map(|count| Some((count, fee(count)?))).find(is_sound) {
            Some((count, _)) if count == payers.len() => return Some((payers, their_fee)),
            Some((count, fee)) => {
                let group = &richest_first[..count];
                let mut ahead_of_the_rich = payers.iter().take_while(|it| it.affordable_fee() < rich);
                if ahead_of_the_rich.all(|it| group.contains(it)) {
                    return Some((group.to_vec(), fee));
                }
                of_the_richest.get_or_insert((group.to_vec(), fee));
            }
            None => {}
        }
        deposits.retain(|it| it.affordable_fee() < rich);
    }
    // The others could pay only with their help.
    of_the_richest
}

/// Whether the richest deposits of the forward `spend` could [leave it](Escape).
pub(super) fn can_escape(view: &View, spend: &Spend) -> bool {
    let mut richest_first = spend.deposits.to_vec();
    richest_first.sort_by_key(|it| Reverse(it.affordable_fee()));
    Escape::new(view, &richest_first, size_with(view, spend)).allows(richest_first.len(), spend.fee)
}

/// Whether the forward `spend` holds nearly as many deposits as it could.
///
/// A coordinator leaves room for the longest entries among all that wait, which can cost it a seventh of the deposits.
pub(super) fn is_full(view: &View, spend: &Spend) -> bool {
    6 * spend.deposits.len() >= 5 * most_that_fit(view, size_with(view, spend))
}

/// The most that the forward `spend` would take with any number of deposits like its own.
fn size_with(view: &View, spend: &Spend) -> impl Fn(usize) -> VBytes {
    let loads = Loads::among(view, spend.vault.epoch(), &spend.deposits);
    move |count| forward::size(&spend.vault, spend.spend_path, loads.at_most(count))
}

fn most_that_can_pay(
    view: &View,
    deposits: &[Deposit],
    limit: impl Fn(&Deposit) -> Sats + Copy,
    size: impl Fn(usize) -> VBytes,
    fee: impl Fn(usize) -> Option<Sats>,
) -> Option<(Vec<Deposit>, Sats)> {
    let mut can_pay = Vec::from_iter(deposits.iter().map(limit));
    can_pay.sort_unstable_by_key(|&fee| Reverse(fee));
    can_pay.truncate(most_that_fit(view, &size));
    can_pay.into_iter().enumerate().rev().find_map(|(richer, poorest_can_pay)| {
        let count = richer + 1;
        let fee = fee(count)?;
        let charge = forward::charge(view, count, fee);
        let payers = || deposits.iter().filter(|it| charge <= limit(it)).take(count).copied().collect();
        (charge <= poorest_can_pay).then(|| (payers(), fee))
    })
}

fn most_that_fit(view: &View, size: impl Fn(usize) -> VBytes) -> usize {
    let counts = Vec::from_iter(1..=MAX_DEPOSITS);
    counts.partition_point(|&count| size(count) <= view.genesis.params.max_tx_size)
}

/// How a forward's richest deposits get out of it, if the market rises beyond what the others can pay.
///
/// No other connector helps them, since any other forward of theirs must evict this one. So its fee is kept to what they can pay again.
struct Escape<'a, S> {
    view: &'a View<'a>,
    richest_first: &'a [Deposit],
    size: S,
    /// How many can go on together in any market in which one of them could go alone.
    rich: usize,
    /// The highest market in which those can pay within what their addresses state.
    as_stated: FeeRate,
}

impl<'a, S: Fn(usize) -> VBytes> Escape<'a, S> {
    fn new(view: &'a View<'a>, richest_first: &'a [Deposit], size: S) -> Self {
        let mut escape = Self { view, richest_first, size, rich: 1, as_stated: FeeRate::ZERO };
        let alone = escape.follows_up_to(1);
        escape.rich =
            (1..=richest_first.len()).rfind(|&count| escape.follows_up_to(count) >= alone).unwrap_or(1);
        let stated = richest_first.iter().take(escape.rich).map(Deposit::affordable_above_market).min();
        escape.as_stated = escape.highest_rate(escape.rich, stated.unwrap_or_default());
        escape
    }

    /// The highest market in which so many can each pay their share, within `limit`.
    fn highest_rate(&self, count: usize, limit: Sats) -> FeeRate {
        let each = limit.saturating_sub(self.view.genesis.params.account_fee);
        let shared =
            each.saturating_mul(count as u64).saturating_sub(self.view.books.baton().prices.deposit_fee);
        FeeRate::of(shared, (self.size)(count) + DEPOSIT_FEE_SIZE)
    }

    /// The same for the richest `count`, within their own limits.
    fn follows_up_to(&self, count: usize) -> FeeRate {
        let poorest = self.richest_first.iter().take(count).next_back();
        self.highest_rate(count, poorest.map_or(Sats::ZERO, Deposit::affordable_fee))
    }

    /// Whether a forward of the richest `count` may pay `fee`.
    ///
    /// Beyond what their addresses state the rich may pay only the market, which is by then more than the others can follow.
    fn allows(&self, count: usize, fee: Sats) -> bool {
        let can_pay = self.as_stated.max(self.follows_up_to(count)).scaled(7, 8);
        count <= self.rich || fee <= can_pay.fee_for((self.size)(self.rich))
    }
}
