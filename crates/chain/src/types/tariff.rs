//! What a withdrawal pays: the *price*, a fee rate that each payout publishes on Basalt, times the size that the
//! withdrawal adds to a payout.
//!
//! A recorded fee is final, and the price that a block repeats is at least six Basalt blocks old. When the market fee
//! rate jumps, anyone can therefore record withdrawals that pay less than they will cost, and the reserve makes up
//! the difference. To bound that loss, the price doubles with every [`Params::backlog_per_doubling`] unpaid
//! withdrawals beyond [`Params::free_backlog`].
//!
//! A withdrawal counts as paid once the baton that sets the price has paid it, or a later one as far as that price would have
//! been enough (see `rules/mined.rs`). So the bound holds however long the price stays stale. If the market fee rate jumps to `k`
//! times the price, about `free_backlog + backlog_per_doubling * log2(k)` withdrawals are paid at a loss. Miners with most of the
//! hashrate can add five full payouts to that, and a reorg of Basalt adds those that it undoes.

use bitcoin::Script;
use primitives::{FeeRate, Key, Sats, Seq, VBytes};

use super::action::Action;
use super::block::{Block, Header};
use super::params::Params;

/// An output's amount and the length of its script.
const OUTPUT_OVERHEAD: VBytes = VBytes(9);

/// A withdrawal's share of what a payout takes besides its payments. That is about 800 vB, and the usual load puts
/// about a hundred withdrawals in each.
const SHARE_OF_PAYOUT: VBytes = VBytes(8);

/// What decides the fee at one place in the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tariff {
    /// The price in the newest buried baton.
    pub price: FeeRate,
    /// How many withdrawals ahead of this place are unpaid, by the [mined count](super::Annex::mined) or else by that baton.
    pub backlog: u64,
}

impl Tariff {
    /// For the first withdrawal of `block`.
    pub fn opening(block: &Block) -> Self {
        let header = &block.header;
        let before = header.withdrawals.minus(block.body.withdrawal_count());
        Self { price: header.price, backlog: before.since(block.body.mined().unwrap_or(header.paid)) }
    }

    /// For the first withdrawal after `header`, while its Basalt height and the `mined` count stay as they are.
    pub fn after(header: &Header, mined: Option<Seq>) -> Self {
        Self { price: header.price, backlog: header.withdrawals.since(mined.unwrap_or(header.paid)) }
    }

    /// For the next place in the queue.
    pub fn next(self) -> Self {
        Self { backlog: self.backlog.saturating_add(1), ..self }
    }

    /// The price, raised for the backlog. Between two doublings it rises in a straight line.
    pub fn rate(self, params: &Params) -> FeeRate {
        let excess = u128::from(self.backlog.saturating_sub(params.free_backlog));
        let step = u128::from(params.backlog_per_doubling.max(1));
        let between = u128::from(self.price.sat_per_kvb()).saturating_mul(step + excess % step) / step;
        let doubled = between.saturating_mul(1 << (excess / step).min(64));
        FeeRate::from_sat_per_kvb(u64::try_from(doubled).unwrap_or(u64::MAX))
    }

    /// What a request pays into the reserve. Anything that lets a stranger grow every node's state has a fee.
    pub fn fee(self, params: &Params, action: &Action, has_account: impl FnOnce(&Key) -> bool) -> Sats {
        match action {
            Action::Withdraw { script, .. } => self.withdrawal_fee(params, script),
            Action::Transfer { to, .. } => {
                params.transfer_fee + if has_account(to) { Sats::ZERO } else { params.account_fee }
            }
            Action::Cancel | Action::Duplicate(_) => params.transfer_fee,
            Action::Advertise { .. } => params.account_fee,
            Action::Watch { fee, .. } => *fee,
            // It pays for the revocation too, which a thief could otherwise stop by emptying the account.
            Action::Appoint { .. } => params.account_fee + params.transfer_fee,
            Action::Revoke { .. } => Sats::ZERO,
            // Votes and approvals are free, because funding a member's key could reveal who holds it.
            Action::Vote { .. } | Action::Approve { .. } | Action::Amend { .. } => Sats::ZERO,
            // A device holds no money.
            Action::Stamp { .. } => Sats::ZERO,
        }
    }

    /// The fee for a withdrawal to `script`. Every node keeps it for ever, so it pays no less than a transfer.
    pub fn withdrawal_fee(self, params: &Params, script: &Script) -> Sats {
        self.rate(params).fee_for(Self::size_of_withdrawal(script)).max(params.transfer_fee)
    }

    /// What a withdrawal to `script` is charged for.
    pub fn size_of_withdrawal(script: &Script) -> VBytes {
        OUTPUT_OVERHEAD + VBytes(script.len() as u64) + SHARE_OF_PAYOUT
    }
}
