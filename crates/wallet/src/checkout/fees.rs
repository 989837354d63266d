//! Which fee limit a row is signed with.
//!
//! A payer's own withdrawals raise the price. So the default follows the market alone, and only the owner raises an earlier offer.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use api::{Prices, QuoteQuery};
use bitcoin::Script;
use chain::Action;
use primitives::{Key, Sats};

use super::{Priced, Stage};
use crate::amount::Amount;
use crate::spend::{Consent, Payee, Spend};
use crate::{Wallet, with_retries};

/// What the owner will pay in fees.
#[derive(Clone, Copy, Default, clap::Args)]
pub(crate) struct Fees {
    /// The most that each withdrawal may be charged. The default is twice the market's fee, or what an earlier run offered if that is
    /// less. To raise it, run the command again with this flag.
    #[arg(long, value_name = "AMOUNT")]
    pub(crate) max_fee: Option<Amount>,
    #[command(flatten)]
    pub(crate) consent: Consent,
}

/// The highest limits of a row's signatures that are still valid.
#[derive(Clone, Copy)]
pub(super) struct Earlier {
    /// Of those that the wallet has seen itself.
    pub(super) agreed: Option<Sats>,
    /// Of those and the one that the node lists, which is only its word.
    pub(super) offered: Option<Sats>,
}

/// What the node has said so far. A fee depends only on the length of the script, or on whether the account exists.
#[derive(Default)]
pub(super) struct Quotes {
    withdrawals: BTreeMap<usize, (Sats, Prices)>,
    is_new: BTreeMap<Key, bool>,
}

impl Quotes {
    /// The row with its limit, or why that may not be signed.
    pub(super) async fn price(
        &mut self,
        wallet: &Wallet,
        action: &Action,
        stage: Stage,
        Earlier { agreed, offered }: Earlier,
        fees: Fees,
    ) -> anyhow::Result<Result<Priced, api::Error>> {
        let mut action = action.clone();
        if let Action::Withdraw { script, amount, max_fee } = &mut action {
            let usual = self.withdrawal(wallet, *amount, script).await?.1.usual_limit(*amount, script);
            *max_fee = fees.max_fee.map_or(usual.min(offered.unwrap_or(usual)), |chosen| chosen.0);
        }
        if let Err(refusal) = self.spend(wallet, &action).await?.check(fees.consent) {
            if stage == Stage::Unsigned || stage < Stage::Recorded && action.max_fee() > offered {
                return Ok(Err(refusal));
            }
            // The market has moved since it was signed. A refusal would pass for word that it is not made.
            if let Action::Withdraw { max_fee, .. } = &mut action {
                *max_fee = agreed.unwrap_or_default().max(Prices::SMALL_FEE).min(*max_fee);
            }
        }
        let spend = self.spend(wallet, &action).await?;
        let (fee, cost) = (spend.likely_fee(), spend.total());
        Ok(Ok(Priced { action, stage, offered, fee, cost }))
    }

    /// What `action` costs at the present price.
    pub(super) async fn spend<'a>(
        &mut self,
        wallet: &Wallet,
        action: &'a Action,
    ) -> anyhow::Result<Spend<'a>> {
        let Prices { transfer_fee, account_fee, .. } = wallet.first_status().await?.prices;
        Ok(match action {
            &Action::Withdraw { ref script, amount, .. } => {
                let (fee, prices) = self.withdrawal(wallet, amount, script).await?;
                Spend { market_fee: Some(prices.market_fee(script)), ..Spend::of(action, fee) }
            }
            &Action::Transfer { to, .. } if self.is_new(wallet, to).await? => {
                Spend::of(action, transfer_fee.saturating_add(account_fee))
            }
            Action::Advertise { .. } => Spend::of(action, account_fee),
            // All above the least price counts as its fee, which needs consent if others have driven it far up.
            &Action::Watch { watch, fee } => {
                let amount = Sats(watch.addresses());
                let fee = fee.saturating_sub(amount);
                Spend { to: Payee::Reserve, amount, fee, ..Spend::of(action, transfer_fee) }
            }
            _ => Spend::of(action, transfer_fee),
        })
    }

    async fn withdrawal(
        &mut self,
        wallet: &Wallet,
        amount: Sats,
        script: &Script,
    ) -> anyhow::Result<(Sats, Prices)> {
        Ok(match self.withdrawals.entry(script.len()) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(unknown) => {
                let quote = wallet.quote_for(amount, script).await?;
                *unknown.insert((quote.fee, quote.prices))
            }
        })
    }

    async fn is_new(&mut self, wallet: &Wallet, account: Key) -> anyhow::Result<bool> {
        Ok(match self.is_new.entry(account) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(unknown) => {
                let api::Balance { balance, nonce } =
                    with_retries(async || wallet.node.account(account).await).await?.latest;
                *unknown.insert(balance == Sats::ZERO && nonce == 0)
            }
        })
    }
}

impl Wallet {
    /// It also refuses a recipient that the money would be lost to.
    pub(crate) async fn quote_for(&self, amount: Sats, script: &Script) -> anyhow::Result<api::Quote> {
        let query = QuoteQuery { amount, address: api::address_of(script) };
        Ok(with_retries(async || self.node.quote(&query).await).await?)
    }

    /// What these signed requests take from the account at the present prices.
    pub(crate) async fn cost_of(&self, actions: impl Iterator<Item = &Action>) -> anyhow::Result<Sats> {
        let (mut quotes, mut cost) = (Quotes::default(), Sats::ZERO);
        for action in actions {
            cost = cost.saturating_add(quotes.spend(self, action).await?.total());
        }
        Ok(cost)
    }
}
