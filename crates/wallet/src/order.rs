//! What a command asks for, and how that becomes a signed request with a reference.
//!
//! The chain records each reference once, so signing one again is always safe. The wallet looks for an earlier request only in order to
//! report it, and to keep one reference from naming two payments.

use api::{ErrorCode, QuoteQuery};
use bitcoin::Script;
use chain::{Action, DEFAULT_LIFETIME_BLOCKS, Once, Reference, Request};
use primitives::{Digest, Height, Key, Sats};

use crate::fate::{Fate, Use, asks_for, taken_by, terms_of};
use crate::outbox_entry::{Entry, Shown};
use crate::output::{advise, explain};
use crate::records::Records;
use crate::spend::Consent;
use crate::{Wallet, names, with_retries};

#[derive(clap::Args)]
pub(crate) struct Options {
    /// Follow it until it is paid, or saved if it is no withdrawal. Without this, success means only that it is submitted.
    #[arg(long)]
    pub(crate) wait: bool,
    /// Your own name for it, such as an order number. It is public. The network pays each reference once, however often and
    /// wherever you run the command.
    #[arg(long, value_name = "TEXT", value_parser = names::reference)]
    pub(crate) reference: Option<Reference>,
    #[command(flatten)]
    pub(crate) consent: Consent,
}

/// The options of a withdrawal or a transfer.
#[derive(clap::Args)]
pub(crate) struct PaymentOptions {
    #[command(flatten)]
    options: Options,
    /// This is a new payment, so make up its reference. On this machine, a rerun goes on with it until the wallet has shown it as
    /// saved or dead. On another machine, a rerun pays again.
    // It spares a person the choice of a reference; there is no gain to measure. It is off because only a reference of one's own makes a
    // rerun safe on any machine. See journal/one-way-to-pay-once.md.
    #[arg(long, conflicts_with = "reference")]
    pub(crate) new: bool,
}

impl PaymentOptions {
    pub(crate) fn checked(self) -> Result<Options, api::Error> {
        if !self.new && self.options.reference.is_none() {
            let advice = "Nothing was signed. Name it with --reference, such as an order number. If you have not tried to make it on another machine, --new makes one up.";
            return Err(advise("a payment needs a reference, so that it is paid only once", advice));
        }
        Ok(self.options)
    }
}

/// What a command asks for.
pub(crate) struct Order {
    /// For `withdraw all`, its amount means nothing, and nor does a maximum fee that the owner did not choose.
    pub(crate) action: Action,
    pub(crate) is_all: bool,
    /// Whether the owner chose the maximum fee.
    pub(crate) has_max_fee: bool,
    pub(crate) options: Options,
}

impl Order {
    pub(crate) fn plain(action: Action, options: Options) -> Self {
        Self { action, is_all: false, has_max_fee: false, options }
    }

    /// What this run asks for if it repeats `earlier`. The amount of `withdraw all` stays, although the balance may have changed,
    /// and so does the price of a watch, which its own purchase may have raised.
    fn repeating(&self, earlier: &Request) -> Action {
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

    /// The owner's, that of the `stored` run, or else a new one.
    ///
    /// A second watch or advertisement like the first would gain nothing, so every machine gives it the same reference.
    pub(crate) fn reference(&self, account: Key, stored: Option<&Entry>) -> anyhow::Result<Reference> {
        if let Some(reference) = self.options.reference.as_ref().or(stored.map(|it| &it.request.reference)) {
            return Ok(reference.clone());
        }
        let terms = Digest::of("made-up-reference", &terms_of(&self.action, account, false));
        let text = match self.action {
            Action::Watch { .. } => format!("watch-{terms:.32}"),
            Action::Advertise { .. } => format!("advertise-{terms:.32}"),
            _ => format!("new-{:032x}", rand::random::<u128>()),
        };
        Ok(text.parse()?)
    }
}

impl Wallet {
    /// The request of an earlier run that a command without a reference goes on with.
    ///
    /// The owner cannot have known, when starting this command, what another one has shown since.
    pub(crate) async fn stored_run<'a>(
        &self,
        order: &Order,
        records: &'a Records,
    ) -> anyhow::Result<Option<&'a Entry>> {
        if order.options.reference.is_some() {
            return Ok(None);
        }
        for entry in records.entries().filter(|it| it.shown.is_some()) {
            let request = &entry.request;
            if self.ended_at_start.contains(&request.id()) || !self.is_run_of(order, request).await? {
                continue;
            }
            // Any other request is found by its reference, unless an earlier release made it without one.
            if request.action.is_payment()
                || request.reference.is_empty()
                    && matches!(self.fate(records, request).await?, Fate::Known(_))
            {
                return Ok(Some(entry));
            }
        }
        Ok(None)
    }

    async fn is_run_of(&self, order: &Order, request: &Request) -> anyhow::Result<bool> {
        Ok(asks_for(request, &order.repeating(request))
            && (!order.is_all || self.was_for_all(request).await?))
    }

    /// Approves and signs `order`, as a repeat of an earlier request if there is one.
    pub(crate) async fn sign_order(
        &self,
        order: &Order,
        records: &Records,
        reference: &Reference,
        stored: Option<&Entry>,
    ) -> anyhow::Result<Request> {
        let earlier = match stored {
            Some(stored) if reference.is_empty() => Some(stored.request.clone()),
            _ => self.earlier_use(order, records, reference).await?,
        };
        let Some(earlier) = earlier else { return self.sign_new(order, records, reference.clone()).await };
        let earlier = records
            .entry(earlier.id())
            .map(|it| &it.request)
            .filter(|it| it.outbids(&earlier))
            .unwrap_or(&earlier);
        if stored.is_some_and(|it| it.shown == Some(Shown::Submitted)) {
            self.rule_out_a_second_payment(order, records, earlier).await?;
        }
        let request = self.sign_again(order, records, earlier).await?;
        eprintln!(
            "An earlier run of this command has made a request already. Going on with that one; no new one is made. To make a second payment like it, give a new --reference."
        );
        Ok(request)
    }

    /// The request to go on with. It fails if the reference is cancelled, or names another payment.
    async fn earlier_use(
        &self,
        order: &Order,
        records: &Records,
        reference: &Reference,
    ) -> anyhow::Result<Option<Request>> {
        match self.use_of(records, reference).await? {
            Use::Made(other) | Use::Open(other) if !self.is_run_of(order, &other).await? => {
                Err(taken_by(&other).into())
            }
            // The price of a watch may have risen, and its nonce may be gone.
            Use::Open(it) if !it.action.is_payment() => Ok(None),
            Use::Made(it) | Use::Open(it) => Ok(Some(it)),
            Use::Unused => Ok(None),
            Use::Cancelled(error) => Err(error.into()),
        }
    }

    /// The last run has succeeded. If its request needs no help, the owner may well mean a second payment, and must
    /// not take the first for that.
    async fn rule_out_a_second_payment(
        &self,
        order: &Order,
        records: &Records,
        earlier: &Request,
    ) -> anyhow::Result<()> {
        let offers_more = order.has_max_fee && order.action.max_fee() > earlier.action.max_fee();
        let is_on_its_way =
            matches!(self.fate(records, earlier).await?, Fate::Known(it) if it.waiting.is_none());
        if order.action.is_payment() && is_on_its_way && !offers_more {
            let id = earlier.id();
            let problem = format!(
                "an earlier run has submitted the very same payment, {id}, and this wallet has not shown it as saved"
            );
            let advice = format!(
                "No new one was made. Follow it with `larkspur wallet status {id} --wait`, after which --new pays again. To make a second payment now, give it a --reference."
            );
            return Err(advise(problem, advice).into());
        }
        Ok(())
    }

    async fn sign_again(
        &self,
        order: &Order,
        records: &Records,
        earlier: &Request,
    ) -> anyhow::Result<Request> {
        self.rule_out_rivals(records, earlier).await?;
        if !self.trusts(earlier)? {
            // It is the same payment, but its maximum fee and its last height may be a thief's.
            self.approve_again(records, earlier, &order.action, order.options.consent).await?;
            let once = Once::Named { last_height: self.last_height().await? };
            return self.sign(once, order.action.clone(), earlier.reference.clone(), false).await;
        }
        let mut action = order.repeating(earlier);
        match self.approve_again(records, earlier, &action, order.options.consent).await {
            // The owner has asked for no higher fee, and the node may have lost the request.
            Err(error) if !order.has_max_fee && explain(&error).code == ErrorCode::InsufficientBalance => {
                action = earlier.action.clone();
                self.approve_again(records, earlier, &action, order.options.consent).await?;
            }
            approved => approved?,
        }
        let is_all = self.was_for_all(earlier).await?;
        self.sign(self.renewed(earlier).await?, action, earlier.reference.clone(), is_all).await
    }

    async fn sign_new(
        &self,
        order: &Order,
        records: &Records,
        reference: Reference,
    ) -> anyhow::Result<Request> {
        let funds = self.funds(records, |it, _| *it == reference).await?;
        let action = match &order.action {
            Action::Withdraw { script, max_fee, .. } if order.is_all => {
                self.split_balance(records, funds, order.has_max_fee.then_some(*max_fee), script).await?
            }
            action => action.clone(),
        };
        let once = if action.is_payment() {
            Once::Named { last_height: self.last_height().await? }
        } else {
            let nonce = records.account.next_nonce;
            self.rule_out_lost_payments(records, nonce, None).await?;
            Once::Nonce(nonce)
        };
        self.approve(&action, Some(funds), order.options.consent).await?;
        self.sign(once, action, reference, order.is_all).await
    }

    /// The last height for a named request. A node that is catching up gives a status too, so ask it something else first.
    pub(crate) async fn last_height(&self) -> anyhow::Result<Height> {
        Ok(with_retries(async || self.node.status().await).await?.tip.height.plus(DEFAULT_LIFETIME_BLOCKS))
    }

    /// How to sign `earlier` again: with its nonce, or else for no less time than either it or a new request has.
    pub(crate) async fn renewed(&self, earlier: &Request) -> anyhow::Result<Once> {
        let Some(signed) = earlier.last_height() else { return Ok(earlier.once) };
        Ok(Once::Named { last_height: signed.max(self.last_height().await?) })
    }

    pub(crate) async fn sign(
        &self,
        once: Once,
        action: Action,
        reference: Reference,
        is_all: bool,
    ) -> anyhow::Result<Request> {
        let (secret, network) = (self.signer().await?, self.outbox().await?.network);
        let signed = Request::sign_for(network, &secret, self.owner()?, once, action, reference);
        // A request that no node can ever take is not worth filing.
        signed.clone().check(network)?;
        Ok(if is_all { signed.marked_as_all(network, &secret) } else { signed })
    }

    /// Whether `withdraw all` made `request`, on any machine.
    pub(crate) async fn was_for_all(&self, request: &Request) -> anyhow::Result<bool> {
        Ok(request.is_marked_as_all(self.outbox().await?.network, &self.key()?))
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
