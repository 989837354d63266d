//! The commands that make one request, and getting a request to the network.

use std::path::PathBuf;
use std::str::FromStr;

use api::{ClientError, ErrorCode, QuoteQuery, RequestStatus};
use bitcoin::Script;
use chain::{Action, Request};
use primitives::{Key, Sats};

use super::fate::Fate;
use super::names::Name;
use super::order::{Options, Order};
use super::spend::{Consent, Payee, Spend, check_link};
use super::{Wallet, with_retries};
use crate::amount::Amount;
use crate::output::explain;

pub(super) const GOING_ON: &str = "An earlier run of this command has made a request already. Going on with that one; no new one is made. To make a second payment like it, give a new --reference.";

/// Under one block in a hundred takes this many times as long as usual.
const PATIENCE_BLOCKS: u64 = 5;

/// The amount of a withdrawal.
#[derive(Clone, Copy)]
pub(super) enum HowMuch {
    Exactly(Amount),
    All,
}

impl FromStr for HowMuch {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if primitives::text::trim(text).eq_ignore_ascii_case("all") {
            Ok(Self::All)
        } else {
            text.parse().map(Self::Exactly)
        }
    }
}

impl Wallet {
    pub(super) async fn withdraw(
        &self,
        how_much: HowMuch,
        address: &str,
        max_fee: Option<Amount>,
        options: Options,
    ) -> anyhow::Result<()> {
        // The address is decoded here: a node must have no say in who is paid.
        let to: api::Recipient = address.parse()?;
        check_link(&to, if let HowMuch::Exactly(Amount(amount)) = how_much { Some(amount) } else { None })?;
        let script = to.script;
        Payee::Address(&script).check()?;
        let (amount, offer) = match how_much {
            HowMuch::Exactly(Amount(amount)) => (amount, self.max_fee(max_fee, amount, &script).await?),
            HowMuch::All => (Sats::MAX, max_fee.map_or(Sats::ZERO, |chosen| chosen.0)),
        };
        let action = Action::Withdraw { script, amount, max_fee: offer };
        let is_all = matches!(how_much, HowMuch::All);
        self.send(Order { action, is_all, has_max_fee: max_fee.is_some(), options }).await
    }

    /// What the owner chose, or else what the node suggests. Whatever a node says, the chain sets the fee itself.
    pub(super) async fn max_fee(
        &self,
        chosen: Option<Amount>,
        amount: Sats,
        script: &Script,
    ) -> anyhow::Result<Sats> {
        let query = QuoteQuery { amount, address: api::address_of(script) };
        // The quote also refuses a recipient that the money would be lost to.
        let quote = with_retries(async || self.node.quote(&query).await).await?;
        Ok(chosen.map_or(quote.max_fee, |chosen| chosen.0))
    }

    pub(super) async fn transfer(&self, amount: Amount, to: Key, options: Options) -> anyhow::Result<()> {
        Payee::Account(to).check()?;
        self.send(Order::plain(Action::Transfer { to, amount: amount.0 }, options)).await
    }

    pub(super) async fn advertise(&self, replaces: Option<PathBuf>, options: Options) -> anyhow::Result<()> {
        let old = replaces.as_deref().map(keyfile::read_one).transpose()?;
        let action =
            Request::advertise(self.outbox().await?.network, &self.secret()?, 0, old.as_ref()).action;
        self.send(Order::plain(action, options)).await.map_err(|error| match explain(&error).code {
            ErrorCode::InsufficientBalance => with_advice(&error, "Run the same command with the node whose rig mines for this key, or for the key that it replaces. That node's next block carries it for free."),
            _ => error,
        })
    }

    pub(super) async fn send(&self, order: Order) -> anyhow::Result<()> {
        match &order.options.reference {
            Some(reference) => self.send_with_reference(&order, reference).await,
            None => self.send_without_reference(&order).await,
        }
    }

    /// Prices `action` at the node and [approves](Spend::approve) it. No request is filed or sent without this.
    pub(super) async fn approve(
        &self,
        action: &Action,
        funds: Option<Sats>,
        consent: Consent,
    ) -> anyhow::Result<()> {
        // An advertisement's own producer carries it for free, so it needs no funds.
        let funds = funds.filter(|_| !matches!(action, Action::Advertise { .. }));
        Ok(Spend { funds, ..self.price(action).await? }.approve(consent)?)
    }

    pub(super) async fn price<'a>(&self, action: &'a Action) -> anyhow::Result<Spend<'a>> {
        let api::Prices { transfer_fee, account_fee, .. } = self.first_status().await?.prices;
        Ok(match action {
            &Action::Withdraw { ref script, amount, .. } => {
                let query = QuoteQuery { amount, address: api::address_of(script) };
                let api::Quote { fee, prices, .. } =
                    with_retries(async || self.node.quote(&query).await).await?;
                // A backlog raises the price above the market's.
                let market_fee = fee
                    .0
                    .saturating_mul(prices.base_rate.sat_per_kvb())
                    .checked_div(prices.rate.sat_per_kvb());
                Spend { market_fee: market_fee.map(Sats), ..Spend::of(action, fee) }
            }
            &Action::Transfer { to, .. } => {
                let api::Balance { balance, nonce } =
                    with_retries(async || self.node.account(to).await).await?.latest;
                let is_new = balance == Sats::ZERO && nonce == 0;
                Spend::of(
                    action,
                    if is_new { transfer_fee.saturating_add(account_fee) } else { transfer_fee },
                )
            }
            Action::Advertise { .. } => Spend::of(action, account_fee),
            // All above the least price counts as its fee, which needs consent if others have driven it far up.
            &Action::Watch { watch, fee } => {
                let amount = Sats(watch.addresses());
                Spend {
                    to: Payee::Reserve,
                    amount,
                    fee: fee.saturating_sub(amount),
                    ..Spend::of(action, transfer_fee)
                }
            }
            _ => Spend::of(action, transfer_fee),
        })
    }

    pub(super) async fn deliver(&self, request: &Request, wait: bool) -> anyhow::Result<RequestStatus> {
        match self.offer(request).await {
            // A seal will decide between the two, which is worth waiting for.
            Err(error)
                if wait
                    && matches!(
                        explain(&error).code,
                        ErrorCode::NonceContested | ErrorCode::ReferenceContested
                    ) => {}
            offered => offered?,
        }
        self.report(Name::Id(request.id()), Some(request), wait).await
    }

    /// The same without `--wait`, for a payment whose nonce the wallet has chosen. Another machine may have chosen it at the same moment
    /// at another node, and only a block shows which of the two is made. So this waits for one, unless blocks have stopped.
    pub(super) async fn deliver_to_a_block(&self, request: &Request) -> anyhow::Result<RequestStatus> {
        let genesis = with_retries(async || self.node.genesis().await).await?;
        let patience = genesis.real_time(genesis.params.block_seconds.saturating_mul(PATIENCE_BLOCKS));
        self.offer(request).await?;
        if let Ok(outcome) = tokio::time::timeout(patience.into(), self.until_recorded_or_held(request)).await
        {
            outcome?;
        }
        self.report(Name::Id(request.id()), Some(request), false).await
    }

    /// Sends a request. Its open cancellations go first, or a node that has lost them would let it through.
    pub(super) async fn offer(&self, request: &Request) -> anyhow::Result<()> {
        use ErrorCode::{
            Dust, InsufficientBalance, InvalidRequest, NonStandardRecipient, NonceTooFar, RecipientIsVault,
        };

        let (outbox, cancellations) = (self.outbox().await?, self.own_cancellations_of(request).await?);
        outbox.set_unwanted(request.id(), !cancellations.is_empty())?;
        // A cancellation of a nonce names no request, and another payment may have taken that nonce since it was lost.
        let of_a_nonce = |it: &&Request| it.action == Action::Cancel && it.nonce().is_some();
        for cancellation in cancellations.iter().chain([request]).filter(of_a_nonce) {
            if self.account()? == Some(request.account) && self.fate(cancellation).await? == Fate::Lost {
                self.spare_bystanders(&self.records().await?, cancellation, cancellation.nonce()).await?;
            }
        }
        for cancellation in cancellations {
            match self.node.relay(&cancellation).await {
                Err(ClientError::Api(refusal)) if !refusal.is_transient() => {}
                sent => _ = sent?,
            }
        }
        let Err(error) = self.node.relay(request).await else { return Ok(()) };
        // The owner has to correct it, and the corrected one needs its nonce or its reference.
        let needs_correction = match error.code() {
            Some(InvalidRequest | Dust | NonStandardRecipient | RecipientIsVault | NonceTooFar) => true,
            Some(InsufficientBalance) => matches!(request.action, Action::Advertise { .. }),
            _ => false,
        };
        if needs_correction {
            outbox.give_up(request.id())?;
        }
        Err(error.into())
    }

    /// Says what the owner should do after the command that made `request` has failed with `error`.
    pub(super) async fn failure_of(
        &self,
        error: &anyhow::Error,
        request: &Request,
    ) -> anyhow::Result<api::Error> {
        if let Some(doubt) = self.despite(error, request).await? {
            return Ok(api::Error { is_final: false, cancelled: false, ..doubt });
        }
        let (error, id) = (explain(error), request.id());
        let what_to_do = if error.is_final {
            "It was not made and never will be. Run the command again to make a new one.".into()
        } else {
            format!(
                "This is not final: the request may still go through. Run the same command again, with any node; that cannot make a second one. To take it back, run `larkspur wallet cancel {id}`."
            )
        };
        Ok(api::Error { what_to_do, ..error })
    }

    /// The same for a command that was given the request's id, whose `outcome` is about that request alone.
    pub(super) async fn with_twin<T>(
        &self,
        outcome: anyhow::Result<T>,
        request: &Request,
    ) -> anyhow::Result<T> {
        let Err(error) = outcome else { return outcome };
        Err(self.despite(&error, request).await?.map_or(error, Into::into))
    }
}

/// The node's advice is for programs that choose their own nonces.
pub(super) fn with_advice(error: &anyhow::Error, what_to_do: &str) -> anyhow::Error {
    api::Error { what_to_do: what_to_do.into(), ..explain(error) }.into()
}
