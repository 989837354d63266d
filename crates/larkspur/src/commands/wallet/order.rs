//! What a command asks for, and how that becomes a signed request.

use api::{Account, QuoteQuery};
use bitcoin::Script;
use chain::{Action, Once, Reference, Request};
use primitives::Sats;

use super::spend::Consent;
use super::{Wallet, names};
use crate::output::advise;

#[derive(clap::Args)]
pub(super) struct Options {
    /// Show its progress until it is paid, or saved if it is no withdrawal.
    #[arg(long)]
    pub(super) wait: bool,
    /// Sign it with this nonce, without waiting until the earlier ones are saved. Then the command can be repeated, with the
    /// same N, even after it has succeeded.
    #[arg(long, value_name = "N")]
    pub(super) nonce: Option<u64>,
    /// Your own name for it, such as an order number. It is public. The network pays each reference once, however often and
    /// wherever you sign it, and such a payment waits for no other.
    #[arg(long, value_name = "TEXT", value_parser = names::reference)]
    pub(super) reference: Option<Reference>,
    #[command(flatten)]
    pub(super) consent: Consent,
}

/// What a command asks for.
pub(super) struct Order {
    /// For `withdraw all`, its amount means nothing, and nor does a maximum fee that the owner did not choose.
    pub(super) action: Action,
    pub(super) is_all: bool,
    /// Whether the owner chose the maximum fee.
    pub(super) has_max_fee: bool,
    pub(super) options: Options,
}

impl Order {
    pub(super) fn plain(action: Action, options: Options) -> Self {
        Self { action, is_all: false, has_max_fee: false, options }
    }

    pub(super) fn is_payment(&self) -> bool {
        matches!(self.action, Action::Withdraw { .. } | Action::Transfer { .. })
    }

    /// What this run asks for if it repeats `earlier`. The amount of `withdraw all` stays, although the balance may have changed.
    pub(super) fn repeating(&self, earlier: &Request) -> Action {
        let mut action = self.action.clone();
        if let Action::Withdraw { amount, max_fee, .. } = &mut action {
            *max_fee = earlier.action.max_fee().unwrap_or_default().max(*max_fee);
            if self.is_all {
                *amount = earlier.action.amount();
            }
        }
        action
    }
}

impl Wallet {
    /// Approves and signs `order`: as a repeat of `earlier` if there is one, and otherwise as a new request under `fresh`.
    pub(super) async fn sign_order(
        &self,
        order: &Order,
        account: &Account,
        earlier: Option<&Request>,
        fresh: Once,
    ) -> anyhow::Result<Request> {
        let (once, action) = match (earlier, &order.action) {
            (Some(earlier), _) => (self.renewed(earlier).await?, order.repeating(earlier)),
            (None, Action::Withdraw { script, max_fee, .. }) if order.is_all => {
                (fresh, self.split_balance(account, order.has_max_fee.then_some(*max_fee), script).await?)
            }
            (None, action) => (fresh, action.clone()),
        };
        let funds = match order.options.nonce {
            _ if earlier.is_some() => None,
            None => Some(account.available),
            // Under a nonce that the owner has named, another machine may have made the very same request, or one that this replaces.
            Some(nonce) => {
                let same = self.node.requests(vec![action.id(account.key, nonce)]).await?.pop().flatten();
                same.is_none().then_some(account.latest.balance)
            }
        };
        self.approve(&action, funds, order.options.consent).await?;
        self.sign(once, action, order.options.reference.clone().unwrap_or_default(), order.is_all).await
    }

    pub(super) async fn sign(
        &self,
        once: Once,
        action: Action,
        reference: Reference,
        is_all: bool,
    ) -> anyhow::Result<Request> {
        let (secret, network) = (self.secret()?, self.outbox().await?.network);
        let signed = Request::sign_as(network, &secret, once, action, reference);
        // A request that no node can ever take is not worth filing.
        signed.clone().check(network)?;
        Ok(if is_all { signed.marked_as_all(network, &secret) } else { signed })
    }

    /// Whether `withdraw all` made `request`, on any machine.
    pub(super) async fn was_for_all(&self, request: &Request) -> anyhow::Result<bool> {
        Ok(request.is_marked_as_all(self.outbox().await?.network, &self.secret()?))
    }

    /// Divides the whole balance into an amount and a maximum fee.
    async fn split_balance(
        &self,
        account: &Account,
        chosen: Option<Sats>,
        script: &Script,
    ) -> anyhow::Result<Action> {
        let balance = account.latest.balance;
        if account.next_nonce > account.latest.nonce || account.available < balance {
            let problem = "an earlier request is not recorded yet, so the balance is about to change";
            return Err(advise(problem, "Wait for that request, or cancel it.").into());
        }
        let too_little = || {
            let problem = format!("the account holds {balance}, which is too little to withdraw");
            advise(problem, "If you ran this command before, that withdrawal may have gone through.")
        };
        if balance == Sats::ZERO {
            return Err(too_little().into());
        }
        let quote =
            self.node.quote(&QuoteQuery { amount: balance, address: api::address_of(script) }).await?;
        let max_fee = chosen.unwrap_or(quote.fee);
        let amount = balance.checked_sub(max_fee).filter(|amount| *amount >= quote.minimum);
        Ok(Action::Withdraw { script: script.into(), amount: amount.ok_or_else(too_little)?, max_fee })
    }
}
