//! What a command asks for, and how that becomes a signed request with a reference.
//!
//! The chain records each reference once, so signing one again is always safe. The wallet looks for an earlier request only in order to
//! report it, and to keep one reference from naming two payments.

use bitcoin::Script;
use chain::{Action, DEFAULT_LIFETIME_BLOCKS, Once, Reference, Request};
use primitives::{Digest, Height, Sats};

use crate::amount::Amount;
use crate::checkout::{Checked, Fees, Row};
use crate::fate::{Fate, Use, asks_for, taken_by, terms_of};
use crate::made_up::may_be_the_same;
use crate::outbox_entry::{Entry, Shown};
use crate::output::advise;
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
    /// This is a new payment, so make up its reference. The same command pays again only after a command on this machine has ended by
    /// showing the first payment as saved or dead.
    // It spares a person the choice of a reference; there is no gain to measure. It is off because only a reference of one's own tells a
    // retry from a second payment. See journal/one-way-to-pay-once.md.
    #[arg(long, conflicts_with = "reference")]
    pub(crate) new: bool,
}

impl PaymentOptions {
    pub(crate) fn checked(self) -> Result<Options, api::Error> {
        if !self.new && self.options.reference.is_none() {
            let advice = "Nothing was signed. Name it with --reference, such as an order number. If you have none, --new makes one up.";
            return Err(advise("a payment needs a reference, so that it is paid only once", advice));
        }
        Ok(self.options)
    }
}

/// What a command asks for.
pub(crate) struct Order {
    /// Its fee limit means nothing, and nor does the amount of `withdraw all`.
    pub(crate) action: Action,
    pub(crate) is_all: bool,
    /// The fee limit that the owner chose.
    pub(crate) max_fee: Option<Amount>,
    pub(crate) options: Options,
}

impl Order {
    pub(crate) fn plain(action: Action, options: Options) -> Self {
        Self { action, is_all: false, max_fee: None, options }
    }

    fn fees(&self) -> Fees {
        Fees { max_fee: self.max_fee, consent: self.options.consent }
    }

    /// What this run asks for if it repeats `earlier`. The amount of `withdraw all` stays, although the balance may have changed,
    /// and so does the price of a watch, which its own purchase may have raised.
    fn repeating(&self, earlier: &Request) -> Action {
        let mut action = self.action.clone();
        match (&mut action, &earlier.action) {
            (Action::Withdraw { amount, .. }, earlier) if self.is_all => *amount = earlier.amount(),
            (Action::Watch { fee, .. }, Action::Watch { fee: paid, .. }) => *fee = *paid,
            _ => {}
        }
        action
    }
}

impl Wallet {
    /// The owner's, that of the `stored` run, or else a new one.
    ///
    /// A second watch or advertisement like the first would gain nothing, so every machine gives it the same reference.
    pub(crate) async fn reference_of(
        &self,
        order: &Order,
        records: &Records,
        stored: Option<&Entry>,
    ) -> anyhow::Result<Reference> {
        if let Some(reference) = order.options.reference.as_ref().or(stored.map(|it| &it.request.reference)) {
            return Ok(reference.clone());
        }
        let terms = Digest::of("made-up-reference", &terms_of(&order.action, records.account.key, false));
        match order.action {
            Action::Watch { .. } => Ok(format!("watch-{terms:.32}").parse()?),
            Action::Advertise { .. } => Ok(format!("advertise-{terms:.32}").parse()?),
            _ => self.make_up_reference(order, records).await,
        }
    }

    /// The request of an earlier run that a command without a reference goes on with.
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
            if self.had_ended(entry) || !self.is_run_of(order, request).await? {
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

    /// Checks and signs `order`, as a repeat of an earlier request if there is one.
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
        if let Some(shown) = stored.and_then(|it| it.shown).filter(|_| order.action.is_payment()) {
            self.rule_out_a_second_payment(order, records, earlier, shown).await?;
        }
        let request = self.sign_again(records, earlier, &order.repeating(earlier), order.fees()).await?;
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

    /// The owner may know that `earlier` is on its way or saved: its run has succeeded, or a progress line, `payments` or the
    /// recipient has said so. This run may then well mean a second payment, and must not pass the first off as that.
    async fn rule_out_a_second_payment(
        &self,
        order: &Order,
        records: &Records,
        earlier: &Request,
        shown: Shown,
    ) -> anyhow::Result<()> {
        let Fate::Known(status) = self.fate(records, earlier).await? else { return Ok(()) };
        let needs_help = status.waiting.is_some() || order.max_fee.map(|it| it.0) > earlier.action.max_fee();
        let is_in_doubt = match shown {
            Shown::Nothing => status.is_saved(),
            Shown::Submitted => status.is_saved() || !needs_help,
            // Another run has seen it through since this one began.
            Shown::Ended => false,
        };
        if is_in_doubt { Err(may_be_the_same(earlier).into()) } else { Ok(()) }
    }

    /// Signs `action` as a new version of `earlier`.
    pub(crate) async fn sign_again(
        &self,
        records: &Records,
        earlier: &Request,
        action: &Action,
        mut fees: Fees,
    ) -> anyhow::Result<Request> {
        self.rule_out_rivals(records, earlier).await?;
        let fate = self.fate(records, earlier).await?;
        // That signature stays valid, so a lower limit would be a false promise.
        if fate != Fate::Expired && self.trusts(earlier)? {
            fees.max_fee = fees.max_fee.map(|it| it.0).max(earlier.action.max_fee()).map(Amount);
        }
        let status = if let Fate::Known(status) = &fate { Some(&**status) } else { None };
        let row = Row {
            line: 0,
            reference: &earlier.reference,
            action,
            subject: action,
            id: earlier.id(),
            status,
            signed: Some(earlier),
        };
        let checked = self.check_one(records, row, fees).await?;
        if !self.trusts(earlier)? {
            // It is the same payment, but its last height may be a thief's.
            return self.sign(checked, Once::Named { last_height: self.last_height().await? }, false).await;
        }
        self.sign(checked, self.renewed(earlier).await?, self.was_for_all(earlier).await?).await
    }

    async fn sign_new(
        &self,
        order: &Order,
        records: &Records,
        reference: Reference,
    ) -> anyhow::Result<Request> {
        let (mut action, mut fees) = (order.action.clone(), order.fees());
        if let Action::Withdraw { script, amount, .. } = &mut action
            && order.is_all
        {
            let max_fee;
            (*amount, max_fee) = self.split_balance(records, &reference, order.max_fee, script).await?;
            fees.max_fee = Some(Amount(max_fee));
        }
        let once = if action.is_payment() {
            Once::Named { last_height: self.last_height().await? }
        } else {
            let nonce = records.account.next_nonce;
            self.rule_out_lost_payments(records, nonce, None).await?;
            Once::Nonce(nonce)
        };
        let id = action.named_id(records.account.key, &reference);
        let row = Row {
            line: 0,
            reference: &reference,
            action: &action,
            subject: &action,
            id,
            status: None,
            signed: None,
        };
        self.sign(self.check_one(records, row, fees).await?, once, order.is_all).await
    }

    /// The last height for a named request. A node that is catching up gives a status too, so ask it something else first.
    pub(crate) async fn last_height(&self) -> anyhow::Result<Height> {
        Ok(with_retries(async || self.node.status().await).await?.tip.height.plus(DEFAULT_LIFETIME_BLOCKS))
    }

    /// How to sign `earlier` again: with its nonce, or else for no less time than either it or a new request has.
    async fn renewed(&self, earlier: &Request) -> anyhow::Result<Once> {
        let Some(signed) = earlier.last_height() else { return Ok(earlier.once) };
        Ok(Once::Named { last_height: signed.max(self.last_height().await?) })
    }

    pub(crate) async fn sign(&self, checked: Checked, once: Once, is_all: bool) -> anyhow::Result<Request> {
        let (secret, network) = (self.signer().await?, self.outbox().await?.network);
        let signed = checked.sign(network, &secret, self.owner()?, once);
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
        records: &Records,
        reference: &Reference,
        chosen: Option<Amount>,
        script: &Script,
    ) -> anyhow::Result<(Sats, Sats)> {
        let account = &records.account;
        let funds = self
            .funds(records, [(reference, Action::Cancel.named_id(account.key, reference))].into_iter())
            .await?;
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
        let quote = self.quote_for(balance, script).await?;
        let max_fee = chosen.map_or(quote.fee.min(quote.prices.usual_limit(balance, script)), |it| it.0);
        let amount = balance.checked_sub(max_fee).filter(|amount| *amount >= quote.minimum);
        Ok((amount.ok_or_else(too_little)?, max_fee))
    }
}
