//! What a command asks for, and how that becomes a signed request.

use std::collections::BTreeSet;

use api::{ErrorCode, QuoteQuery};
use bitcoin::Script;
use chain::{Action, Once, Reference, Request};
use primitives::Sats;

use super::fate::{Fate, Records};
use super::leeway::{Leeway, most_spent_by};
use super::spend::Consent;
use super::{Wallet, names, with_retries};
use crate::output::{advise, explain};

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

    /// What this run asks for if it repeats `earlier`. The amount of `withdraw all` stays, although the balance may have changed,
    /// and so does the price of a watch, which its own purchase may have raised.
    pub(super) fn repeating(&self, earlier: &Request) -> Action {
        let mut action = self.action.clone();
        match (&mut action, &earlier.action) {
            (Action::Withdraw { amount, max_fee, .. }, earlier) => {
                *max_fee = earlier.max_fee().unwrap_or_default().max(*max_fee);
                if self.is_all {
                    *amount = earlier.amount();
                }
            }
            (Action::Watch { fee, .. }, Action::Watch { fee: paid, .. }) => *fee = *paid,
            _ => {}
        }
        action
    }

    /// Whether `earlier` is a watch that no block has recorded, and that offers less than the present price, which never falls.
    fn outbids(&self, earlier: &Request, records: &Records) -> bool {
        matches!((&self.action, &earlier.action), (Action::Watch { fee, .. }, Action::Watch { fee: offered, .. }) if fee > offered)
            && earlier.nonce() >= Some(records.account.latest.nonce)
    }
}

impl Wallet {
    /// Approves and signs `order`: as a repeat of `earlier` if there is one, and otherwise as a new request under `fresh`.
    /// It fails if that would take the place of another request.
    pub(super) async fn sign_order(
        &self,
        order: &Order,
        records: &Records,
        earlier: Option<&Request>,
        fresh: Once,
    ) -> anyhow::Result<(Request, Leeway)> {
        let Some(earlier) = earlier else { return self.sign_new(order, records, fresh).await };
        let outbids = order.outbids(earlier, records);
        // The nodes have dropped a watch before it too, and no block would pass that one's nonce.
        if outbids
            && matches!(fresh, Once::Nonce(next) if Some(next) < earlier.nonce())
            && self.fates(records, &[earlier]).await? == [Fate::Outbid]
        {
            return self.sign_new(order, records, fresh).await;
        }
        let mut action = if outbids { order.action.clone() } else { order.repeating(earlier) };
        self.rule_out_displacing(records, earlier).await?;
        if action.max_fee() > earlier.action.max_fee() {
            match self.approve_again(records, earlier, &action, order.options.consent).await {
                // The owner has asked for no higher fee, and the node may have lost the request.
                Err(error)
                    if !order.has_max_fee && explain(&error).code == ErrorCode::InsufficientBalance =>
                {
                    action = earlier.action.clone();
                    self.approve_again(records, earlier, &action, order.options.consent).await?;
                }
                approved => approved?,
            }
        } else {
            self.approve(&action, None, order.options.consent).await?;
        }
        let request =
            self.sign(self.renewed(earlier).await?, action, earlier.reference.clone(), order.is_all).await?;
        Ok((request, Leeway::new(records, BTreeSet::new(), Sats::MAX)))
    }

    async fn sign_new(
        &self,
        order: &Order,
        records: &Records,
        once: Once,
    ) -> anyhow::Result<(Request, Leeway)> {
        let reference = order.options.reference.clone().unwrap_or_default();
        let is_this = |other: &Reference, nonce: Option<u64>| {
            !reference.is_empty() && *other == reference || nonce.map(Once::Nonce) == Some(once)
        };
        let funds = self.funds(records, is_this).await?;
        let action = match &order.action {
            Action::Withdraw { script, max_fee, .. } if order.is_all => {
                self.split_balance(records, funds, order.has_max_fee.then_some(*max_fee), script).await?
            }
            action => action.clone(),
        };
        let request = self.sign(once, action, reference, order.is_all).await?;
        // Under a nonce that the owner has named, another machine may have made the very same request.
        let is_made = order.options.nonce.is_some()
            && matches!(self.fates(records, &[&request]).await?[..], [Fate::Known(_)]);
        if !is_made {
            self.rule_out_rivals(records, &request).await?;
        }
        self.approve(&request.action, (!is_made).then_some(funds), order.options.consent).await?;
        let leeway = Leeway::new(records, BTreeSet::new(), funds.saturating_sub(most_spent_by(&request)));
        Ok((request, leeway))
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
        Records { account, .. }: &Records,
        funds: Sats,
        chosen: Option<Sats>,
        script: &Script,
    ) -> anyhow::Result<Action> {
        let balance = account.latest.balance;
        if account.next_nonce > account.latest.nonce || funds < balance {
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
        let query = QuoteQuery { amount: balance, address: api::address_of(script) };
        let quote = with_retries(async || self.node.quote(&query).await).await?;
        let max_fee = chosen.unwrap_or(quote.fee);
        let amount = balance.checked_sub(max_fee).filter(|amount| *amount >= quote.minimum);
        Ok(Action::Withdraw { script: script.into(), amount: amount.ok_or_else(too_little)?, max_fee })
    }
}
