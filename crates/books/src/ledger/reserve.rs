//! What the vault holds beyond its debts, how much of that a payout may spend, and what a reorg or a theft has cost.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use chain::{BURIED_DEPTH, Chain, Credit};
use itertools::Itertools;
use primitives::Sats;

use super::undo::Change;
use super::{Books, Summary, SweptGifts, surplus_of};
use crate::coins::{Address, Claim, Coin};
use crate::fetches::MAX_FETCHES;
use crate::records::Balance;
use crate::rescan::Rescan;

impl Books {
    /// The balance sheet. The [`loss`](Self::loss) is the one debt that Basalt does not show.
    pub fn balance(&self, loss: Sats) -> Balance {
        self.balance_at(self.holdings().map(|(address, _)| address), loss)
    }

    /// The balance sheet, if only the baton and the coins at `addresses` count. An auditor takes no payout's word for what they are.
    pub fn balance_at(&self, addresses: impl IntoIterator<Item: Into<Address>>, loss: Sats) -> Balance {
        let (mut held, mut uncredited, mut fee_outputs) = (self.summary.baton.amount, Sats::ZERO, Sats::ZERO);
        for holding in addresses.into_iter().map(|address| self.at(address.into())) {
            held += holding.value;
            uncredited += holding.claimed;
            fee_outputs += holding.in_fee_outputs();
            fee_outputs += holding.for_consolidations.values().map(|(amount, _)| amount).sum();
        }
        // Each side is a sum, because a difference that stopped at zero would make deposits look like income, and payments like costs.
        let Summary { paid_in, paid_out, .. } = self.summary;
        let (covered, spoken_for) = (held + paid_out, paid_in + loss + uncredited + fee_outputs);
        Balance {
            held,
            owed: (paid_in + loss).saturating_sub(paid_out),
            uncredited,
            fee_outputs,
            reserve: covered.saturating_sub(spoken_for),
            shortfall: spoken_for.saturating_sub(covered),
        }
    }

    /// What Larkspur has advanced to accounts, less what their deposits in the vault will repay. It is zero unless a deep reorg has
    /// undone credits. `on_the_way` are the entries of the log that Larkspur has yet to record.
    ///
    /// A reorg can put the handover ahead of a day's deposits. They then wait for a sweep, which waits for signing to resume. If they
    /// were owed both as advances and as deposits, the operators would have to pay for money that the vault still has.
    /// The same goes for the deposits that [`Rescan::ahead`] has found. One that waits for a sweep counts only if its address `will_sweep`.
    pub fn loss(
        &self,
        chain: &Chain,
        on_the_way: impl Iterator<Item = Credit>,
        ahead: &Rescan,
        will_sweep: impl Fn(Address) -> bool,
    ) -> Sats {
        self.loss_with(chain, on_the_way, &ahead.claims(), will_sweep)
    }

    /// The same, given the buried deposits that are `ahead` of the buried baton, before their fee.
    pub(crate) fn loss_with(
        &self,
        chain: &Chain,
        on_the_way: impl Iterator<Item = Credit>,
        ahead: &[Claim],
        will_sweep: impl Fn(Address) -> bool,
    ) -> Sats {
        let mut advances = BTreeMap::from_iter(chain.advances());
        if advances.is_empty() {
            return Sats::ZERO;
        }
        // Funds are lost if a deposit counts here while its sender could take it back. A reorg can do that until it is buried, and so
        // can the keys of an address that was safe to forget. One that forwards never was, even if the baton skipped it.
        // Winners that never took office may be gone, so a coin at their address repays nothing until it has been swept.
        let is_seated = |address| {
            let set = chain.elected_from(self.addresses.place(address) as usize).next();
            !self.has_lapsed(address) || set.is_some_and(|set| chain.office_of(set.epoch()).is_some())
        };
        let is_guarded = |coin: &Coin| self.is_recent(coin.address) && is_seated(coin.address);
        // The books may know a deposit that is ahead, and it must not count twice.
        let mut left_out = BTreeSet::from_iter(ahead.iter().map(|claim| claim.deposit));
        for change in self.unburied_changes() {
            match change {
                Change::Made(outpoint) => left_out.extend([*outpoint]),
                Change::SpentBare(..) => {}
                Change::Spent(coin) if is_guarded(coin) => {}
                Change::Spent(coin) => left_out.extend(coin.claims.iter().map(|claim| claim.deposit)),
            }
        }
        let logged = on_the_way.map(|Credit { deposit, account, amount, arrived_at, payment, .. }| Claim {
            deposit,
            account,
            amount,
            arrived_at,
            payment,
        });
        let waiting = self
            .coins
            .special()
            .values()
            .filter(|coin| is_guarded(coin) && will_sweep(coin.address))
            .flat_map(|coin| coin.claims.iter().copied());
        let fee = self.baton().prices.deposit_fee;
        let ahead = ahead.iter().map(|&claim| Claim { amount: claim.amount.saturating_sub(fee), ..claim });
        for claim in logged.chain(waiting).filter(|claim| !left_out.contains(&claim.deposit)).chain(ahead) {
            advances.entry(claim.account).and_modify(|left| *left = left.saturating_sub(claim.amount));
        }
        advances.values().sum()
    }

    fn unburied_changes(&self) -> impl Iterator<Item = &Change> {
        self.undo.iter().rev().take(BURIED_DEPTH as usize - 1).flat_map(|undo| &undo.changes)
    }

    /// The reserve, less what a reorg could take from it.
    pub fn spendable_reserve(&self, loss: Sats) -> Sats {
        self.spendable_reserve_with(Sats::ZERO, loss)
    }

    /// What that would be if `gifts` had reached the baton.
    pub fn spendable_reserve_with(&self, gifts: Sats, loss: Sats) -> Sats {
        let lacking = self.deficit(loss) + self.summary.limit.unburied_income();
        (self.secure_reserve(loss) + gifts).saturating_sub(lacking)
    }

    /// The buried coins at `address` that will each add at least `least` to the reserve when they meet the baton, largest first.
    pub fn buried_gifts(&self, address: Address, least: Sats) -> Vec<&Coin> {
        let holding = self.at(address);
        if !self.takes_gifts(address) || holding.surplus < least {
            return Vec::new();
        }
        let unburied = self.unburied_coins();
        let gifts =
            self.coins.special().values().filter(|coin| coin.address == address && coin.surplus >= least);
        let buried =
            gifts.filter(|it| !unburied.contains(&it.outpoint) && !self.must_mature(it, self.rules()));
        buried.sorted_by_key(|coin| Reverse(coin.amount)).collect()
    }

    /// The coins at `address` that carry deposits which are not credited yet, largest first.
    pub fn coins_with_deposits(&self, address: Address) -> Vec<&Coin> {
        if self.at(address).claimed == Sats::ZERO {
            return Vec::new();
        }
        let coins = self.coins.special().values().filter(|it| it.address == address && !it.claims.is_empty());
        coins.sorted_by_key(|coin| Reverse(coin.amount)).collect()
    }

    /// The coins that came to `address` while the baton was not there. Only they carry a deposit or a surplus.
    pub fn latecomers(&self, address: Address) -> impl Iterator<Item = &Coin> {
        let is_late = |coin: &&Coin| !coin.claims.is_empty() || coin.surplus > Sats::ZERO;
        self.coins.special().values().filter(move |coin| coin.address == address).filter(is_late)
    }

    /// Where the sweeps that are not buried have taken such gifts. A reorg would only put them back.
    ///
    /// A gift that was stolen does not count, since it is no income of its block and lies at no address.
    pub fn swept_gifts(&self, least: Sats) -> SweptGifts {
        let unburied = self.unburied_coins();
        let is_gift = |coin: &&Coin| coin.surplus >= least && self.takes_gifts(coin.address);
        let (mut gifts, mut arrived, mut short_of_home) = (Sats::ZERO, Sats::ZERO, Sats::ZERO);
        for (undo, income) in self.undo.iter().rev().zip(self.summary.limit.unburied_incomes()) {
            let spent = || undo.changes.iter().filter_map(Change::spent).filter(is_gift);
            let made =
                undo.changes.iter().filter_map(|it| self.coins.special().get(it.made()?)).filter(is_gift);
            let moved = surplus_of(spent());
            gifts += surplus_of(spent().filter(|coin| !unburied.contains(&coin.outpoint)));
            arrived += moved.min(income.total);
            short_of_home += moved.min(surplus_of(made.filter(|coin| self.may_fetch_from(coin.address))));
        }
        SweptGifts {
            arrived: arrived.min(gifts),
            on_the_way: short_of_home.min(gifts.saturating_sub(arrived)),
        }
    }

    /// Whether a vault that is short may count on a gift at `address`.
    ///
    /// One without a connector may have been safe to forget, and its keys could take a gift back. Anyone can get lapsed winners a
    /// connector, and they may be gone.
    fn takes_gifts(&self, address: Address) -> bool {
        self.at(address).has_connector() && !self.has_lapsed(address)
    }

    fn unburied_coins(&self) -> BTreeSet<&OutPoint> {
        self.unburied_changes().filter_map(Change::made).collect()
    }

    /// Whether a vault that is short may still count on the gifts at `address`.
    ///
    /// Users' money is lost if there is no end to that. Stolen keys could burn one fee output after another, and then take their gift back.
    pub fn may_fetch_from(&self, address: Address) -> bool {
        self.fetches_left(address) > 0
    }

    pub fn fetches_left(&self, address: Address) -> usize {
        let place = self.addresses.place(address);
        MAX_FETCHES.saturating_sub(self.fetches.iter().filter(|&&(it, _)| it == place).count())
    }

    /// Whether the vault holds less than it owes, or would if a reorg took away the income that is not buried.
    pub fn is_short(&self, loss: Sats) -> bool {
        self.deficit(loss) + self.summary.limit.unburied_income() > self.secure_reserve(loss)
    }

    /// The reserve, less what was paid to an old address and has not met the baton. Users' money is lost if fees are spent against
    /// that, since the signers there may be gone.
    pub fn secure_reserve(&self, loss: Sats) -> Sats {
        self.balance(loss).reserve.saturating_sub(self.surplus())
    }

    fn surplus(&self) -> Sats {
        self.holdings().map(|(_, holding)| holding.surplus).sum()
    }

    /// What must be paid to the baton's address before the secure reserve is above zero.
    pub fn deficit(&self, loss: Sats) -> Sats {
        let Balance { reserve, shortfall, .. } = self.balance(loss);
        (shortfall + self.surplus()).saturating_sub(reserve)
    }

    /// The addresses, by their places, that hold coins or that a sweep or a forward could still bring some to, with all that is at stake.
    ///
    /// A sweep pays only the address that its fee output was made for. An address stays listed until the spending of its last coin, and
    /// of the last fee output for it, is buried.
    pub fn at_risk(&self) -> BTreeMap<usize, Sats> {
        let mut at_risk = BTreeMap::new();
        let mut add =
            |address, amount| *at_risk.entry(self.addresses.place(address) as usize).or_default() += amount;
        for (address, holding) in self.holdings() {
            let made_for = holding.fee_outputs.values().map(|(_, output)| output.made_for);
            BTreeSet::from_iter(made_for.chain([address])).into_iter().for_each(|it| add(it, holding.value));
        }
        for change in self.unburied_changes() {
            match change {
                Change::Made(_) => {}
                Change::Spent(coin) => {
                    let made_for = coin.fee_output.map(|output| output.made_for);
                    made_for.into_iter().chain([coin.address]).for_each(|it| add(it, Sats::ZERO));
                }
                Change::SpentBare(address, _) => add(*address, Sats::ZERO),
            }
        }
        // A skipped address may have no coin, and a shallow reorg can bring it back among the newest.
        let buried = self.baton_at_depth(BURIED_DEPTH as usize).map_or(0, |baton| self.place_of(baton));
        let ended = self.unburied_changes().filter_map(|change| match change {
            Change::Spent(coin) if coin.is_connector => Some(self.addresses.place(coin.address) as usize),
            _ => None,
        });
        let newest = *self.newest_places_up_to(buried).start();
        let oldest = self.connected_places().chain(ended).fold(newest, usize::min);
        let seated = (oldest..newest).filter(|&place| !self.addresses.has_lapsed_at(place as u32));
        for place in seated.chain(newest..self.place_of(self.baton())) {
            at_risk.entry(place).or_default();
        }
        at_risk
    }
}
