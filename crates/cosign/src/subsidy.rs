//! Subsidies: how the reserve pays for sweeping coins that are worth less than their inputs.
//!
//! A transaction spends from one address, so dust can be swept only beside a coin at its own address that makes up the
//! difference. A handover therefore sends a few such coins to the old addresses that hold dust, and a sweep may lose on dust
//! no more than the subsidies that it spends. Each can be spent once, so Basalt itself enforces the dust budget, whichever way
//! the sweeps are signed and however many are pending.

use bitcoin::{OutPoint, TxOut};
use borsh::{BorshDeserialize, BorshSerialize};
use vault::{Epoch, Sats, Vault};

use crate::baton::SMALLEST_COIN;
use crate::refusal::{Refusal, require};
use crate::reserve;
use crate::view::View;

/// The dust budget is cut into this many subsidies. Each pays for one sweep.
pub(crate) const MAX_SUBSIDIES: usize = 16;

/// The addresses that a handover subsidizes. One is listed once for each subsidy that it gets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Subsidies {
    count: u8,
    epochs: [Epoch; MAX_SUBSIDIES],
}

/// Takes as many as there is room for.
impl FromIterator<Epoch> for Subsidies {
    fn from_iter<I: IntoIterator<Item = Epoch>>(epochs: I) -> Self {
        let mut subsidies = Self::default();
        for (place, epoch) in subsidies.epochs.iter_mut().zip(epochs) {
            (*place, subsidies.count) = (epoch, subsidies.count + 1);
        }
        subsidies
    }
}

impl Subsidies {
    /// The last outputs of a payout that moves the baton `from` one address `to` another.
    ///
    /// Bound: a handover puts at most the dust budget in the hands of old signers, and an address whose signers never spend
    /// it gets no more.
    pub(crate) fn outputs(&self, view: &View, from: &Vault, to: &Vault) -> Result<Vec<TxOut>, Refusal> {
        let output = |&epoch| {
            let vault = view.vault_of(epoch).ok_or(Refusal::UnknownEpoch)?;
            let is_left_behind = epoch <= from.epoch() && from.epoch() < to.epoch();
            require(is_left_behind && may_get_one(view, vault), Refusal::NeedlessSubsidy)?;
            Ok(vault.output(amount(view)))
        };
        let outputs: Vec<_> =
            self.epochs.iter().take(self.count.into()).map(output).collect::<Result<_, _>>()?;
        require(outputs.len() <= affordable(view), Refusal::OverSweepBudget)?;
        Ok(outputs)
    }
}

/// What one subsidy holds.
pub(crate) fn amount(view: &View) -> Sats {
    Sats(view.genesis.params.dust_budget.0 / MAX_SUBSIDIES as u64)
}

/// How many the reserve can spare. Like any sweep that no withdrawal waits for, they leave it its floor.
pub(crate) fn affordable(view: &View) -> usize {
    let amount = Some(amount(view)).filter(|&amount| amount >= SMALLEST_COIN);
    amount.map_or(0, |amount| (reserve::for_recycling(view).0 / amount.0).min(MAX_SUBSIDIES as u64) as usize)
}

/// Whether the address holds coins, and no subsidy among them.
pub(crate) fn may_get_one(view: &View, vault: &Vault) -> bool {
    let holding = view.books.at(vault.into());
    holding.value > Sats::ZERO && holding.subsidies == 0
}

pub(crate) fn is_one(view: &View, coin: &OutPoint) -> bool {
    view.books.coin(coin).is_some_and(|coin| coin.is_subsidy)
}
