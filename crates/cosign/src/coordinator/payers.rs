//! Which deposits share a forward's fee.

use std::cmp::Reverse;

use ledger::tx::deposit::Deposit;
use ledger::tx::forward::{self, MAX_DEPOSITS};
use ledger::view::chains::View;
use primitives::{FeeRate, Sats, VBytes};

/// The posted deposit fee rises with the market, by the price of one input at up to twice the market's rate.
const DEPOSIT_FEE_SIZE: VBytes = VBytes(128);

/// The deposits of one forward, and what they pay the miner.
pub(super) struct Payers {
    pub(super) deposits: Vec<Deposit>,
    pub(super) fee: Sats,
    /// Whether the richest might be unable to [escape](Escape). Evicting a rival can take all who can pay, and this is then better than waiting.
    pub(super) may_trap: bool,
}

/// As many of `deposits` as can each pay their share of `fee` within their `limit`, and trap none of the others.
pub(super) fn choose(
    view: &View,
    deposits: &[Deposit],
    limit: impl Fn(&Deposit) -> Sats + Copy,
    size: impl Fn(usize) -> VBytes + Copy,
    fee: impl Fn(usize) -> Option<Sats> + Copy,
) -> Option<Payers> {
    let (payers, their_fee) = most_that_can_pay(view, deposits, limit, size, fee)?;
    let mut richest_first = payers.clone();
    richest_first.sort_by_key(|it| Reverse(it.affordable_fee()));
    let escape = Escape { view, richest_first: &richest_first, size };
    let allows = escape.allows();
    let is_sound = |(count, fee): &(usize, Sats)| {
        let (group, charge) = (&richest_first[..*count], forward::charge(view, *count, *fee));
        allows(*count, *fee) && group.iter().all(|it| charge <= limit(it))
    };
    match (1..=payers.len()).rev().filter_map(|count| Some((count, fee(count)?))).find(is_sound) {
        Some((count, fee)) if count < payers.len() => {
            Some(Payers { deposits: richest_first[..count].to_vec(), fee, may_trap: false })
        }
        sound => Some(Payers { deposits: payers, fee: their_fee, may_trap: sound.is_none() }),
    }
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
/// No spare connector helps them, since any other forward of theirs must evict this one. So its fee is kept to what they can pay again.
struct Escape<'a, S> {
    view: &'a View<'a>,
    richest_first: &'a [Deposit],
    size: S,
}

impl<S: Fn(usize) -> VBytes> Escape<'_, S> {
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

    /// Tells whether a forward of the richest `count` may pay `fee`.
    fn allows(&self) -> impl Fn(usize, Sats) -> bool {
        // These can go on together in any market in which one of them could go alone.
        let alone = self.follows_up_to(1);
        let rich =
            (1..=self.richest_first.len()).rfind(|&count| self.follows_up_to(count) >= alone).unwrap_or(1);
        // Beyond what their addresses state they may pay only the market, which is by then more than the others can follow.
        let stated = self.richest_first.iter().take(rich).map(Deposit::affordable_above_market).min();
        let as_stated = self.highest_rate(rich, stated.unwrap_or_default());
        move |count, fee| {
            let can_pay = as_stated.max(self.follows_up_to(count)).scaled(7, 8).fee_for((self.size)(rich));
            count <= rich || fee <= can_pay
        }
    }
}
