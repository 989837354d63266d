//! Answers to "is the money all there?".

use books::coins::Address;
use books::records::Balance;
use chain::Chain;
use policy::tx::budget::{self, FeeBudget, RescueRates};
use policy::tx::delay::Delay;
use policy::tx::fee_outputs::Planner;
use policy::tx::funding;
use primitives::{FeeRate, Now, Sats};

use super::Custody;

/// The balance sheet, and what the reserve can pay for.
#[derive(Clone, Copy)]
pub struct Reserve<'a> {
    custody: &'a Custody,
}

impl Custody {
    /// The balance sheet, and what the reserve can pay for.
    pub fn reserve(&self) -> Reserve<'_> {
        Reserve { custody: self }
    }
}

impl Reserve<'_> {
    /// What deep reorgs of Basalt have cost the reserve. See [`Books::loss`](books::ledger::Books::loss).
    pub fn loss(self, chain: &Chain) -> Sats {
        self.custody.follower.loss(chain)
    }

    /// Whether this node follows Basalt, and has read the deposits behind an undone handover. Until then those count as lost.
    pub fn knows_its_loss(self, chain: &Chain, now: Now) -> bool {
        self.custody.basalt().is_followed(now) && self.custody.has_looked_ahead(chain)
    }

    /// What a top-up must exceed.
    pub fn deficit(self, chain: &Chain) -> Sats {
        self.custody.losses(chain).deficit
    }

    /// The balance sheet.
    pub fn balance(self, chain: &Chain) -> Option<Balance> {
        Some(self.custody.follower.books()?.balance(self.loss(chain)))
    }

    /// See [`Losses::stuck`](crate::Losses::stuck).
    pub fn stuck(self, chain: &Chain) -> Sats {
        self.custody.stuck(chain)
    }

    /// The balance sheet for a client, whose reserve leaves out what is [stuck](Self::stuck). `None` while it might count a deposit behind an undone handover as lost.
    pub fn known_balance(self, chain: &Chain) -> Option<Balance> {
        let balance = self.balance(chain).filter(|_| self.custody.has_looked_ahead(chain))?;
        Some(Balance { reserve: balance.reserve.saturating_sub(self.stuck(chain)), ..balance })
    }

    /// That reserve, less what was paid to an old address and has not been swept. Only this much can pay fees.
    pub fn secure(self, chain: &Chain) -> Option<Sats> {
        Some(self.custody.follower.books()?.secure_reserve(self.loss(chain) + self.stuck(chain)))
    }

    /// What is left of the daily limit: for the fees of payouts, and for sweeps.
    pub fn fee_limit_left(self, chain: &Chain) -> Option<(Sats, Sats)> {
        let books = self.custody.follower.books()?;
        let limit = books.limit_under(chain.params_at(chain.sealed().height).daily_fee_limit);
        Some((limit.left_for_payouts(), limit.left_for_sweeps()))
    }

    /// The highest market fee rate at which the reserve could evict any pin, if the market is above that.
    pub fn outgrown_rescue_rate(self, chain: &Chain) -> Option<FeeRate> {
        self.if_outgrown(self.rescue_rates(chain)?.of_reserve)
    }

    /// The same for the daily fee limit.
    pub fn outgrown_fee_limit(self, chain: &Chain) -> Option<FeeRate> {
        self.if_outgrown(self.rescue_rates(chain)?.of_limit)
    }

    /// The reserve that could evict any pin at the market fee rate.
    pub fn needed_for_rescue(self) -> Option<Sats> {
        Some(budget::reserve_for_rescue(self.custody.basalt().market_rate()?, &self.custody.genesis.params))
    }

    fn rescue_rates(self, chain: &Chain) -> Option<RescueRates> {
        Some(budget::highest_rescue_rate(self.secure(chain)?, &chain.params_at(chain.sealed().height)))
    }

    fn if_outgrown(self, covered: FeeRate) -> Option<FeeRate> {
        (self.custody.basalt().market_rate()? > covered).then_some(covered)
    }

    /// The bound that holds up the sweeps of `address`: that on their fee outputs, or the one that has stopped this device's bid.
    pub fn sweep_bound(self, chain: &Chain, address: Address) -> Option<Delay> {
        let (view, mempool) = self.custody.view(chain)?;
        let is_here = |&(set, _): &(_, _)| view.vault_of(set).is_some_and(|it| address == it.into());
        let of_bid = || Some(self.custody.coordinator.as_ref()?.sweep_bounds().find(is_here)?.1);
        funding::bound(&view, address, mempool.market.urgent).or_else(of_bid)
    }

    /// Whether coins that are worth sweeping stay at an old address because the reserve is at its floor.
    pub fn is_at_floor(self, chain: &Chain) -> bool {
        self.custody.follower.books().is_some_and(|books| {
            let params = chain.params_at(chain.sealed().height);
            let budget = FeeBudget::of(books, self.loss(chain), &params).sweeps;
            budget < books.limit_under(params.daily_fee_limit).left_for_sweeps()
                && Planner::as_posted(&self.custody.genesis, books).is_beyond(budget)
        })
    }
}
