//! The commands that make one request, and getting a request to the network.

use std::path::PathBuf;
use std::str::FromStr;

use api::{ErrorCode, RequestStatus};
use chain::{Action, Request};
use primitives::{Key, Sats};

use super::Wallet;
use super::fate::{asks_for, old_use};
use super::names::Name;
use super::order::{Options, Order};
use super::records::Records;
use super::spend::{Payee, check_link};
use crate::amount::Amount;
use crate::outbox_entry::{self, Entries, Shown};
use crate::output::{advise, explain};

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
        to: api::Recipient,
        max_fee: Option<Amount>,
        options: Options,
    ) -> anyhow::Result<()> {
        check_link(&to, if let HowMuch::Exactly(Amount(amount)) = how_much { Some(amount) } else { None })?;
        let script = to.script;
        Payee::Address(&script).check()?;
        let amount = if let HowMuch::Exactly(Amount(amount)) = how_much { amount } else { Sats::MAX };
        let action = Action::Withdraw { script, amount, max_fee: Sats::ZERO };
        self.send(Order { action, is_all: matches!(how_much, HowMuch::All), max_fee, options }).await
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
        let mut dead = None;
        loop {
            let records = self.records_for_signing().await?;
            let is_made_up = order.options.reference.is_none();
            if is_made_up && order.action.is_payment() {
                self.check_that_a_rerun_finds_it(&records).await?;
            }
            let stored = self.stored_run(&order, &records).await?;
            let reference = self.reference_of(&order, &records, stored).await?;
            let request = match self.sign_order(&order, &records, &reference, stored).await {
                Err(error) if explain(&error).is_final => {
                    drop(records);
                    return self.note_as_dead(&reference).await.and(Err(error));
                }
                Err(error) if stored.is_some() && old_use(&error).is_some() => {
                    let advice = format!(
                        "An earlier run has made the very same payment, as {reference}, and no new one was made. To make a second payment, give it a --reference."
                    );
                    return Err(with_advice(&error, &advice));
                }
                signed => signed?,
            };
            // An expired `withdraw all` and an outbid watch come back with another id.
            let is_superseded = |it: &Request| {
                it.id() != request.id()
                    && (!reference.is_empty() && it.reference == reference
                        || !it.action.is_payment() && asks_for(it, &request.action))
            };
            let keep = |entries: &mut Entries| {
                entries.values_mut().filter(|it| is_superseded(&it.request)).for_each(|it| it.shown = None);
                let entry = outbox_entry::add(entries, &request);
                entry.shown = entry.shown.or(is_made_up.then_some(Shown::Nothing));
            };
            self.update(&records, keep).await?;
            // Whoever took it to another machine before it was stored would pay twice.
            if is_made_up && !reference.is_empty() {
                eprintln!("  its reference is {reference}");
            }
            let Err(error) = self.deliver(records, &request, order.options.wait).await else { return Ok(()) };
            // The request that has won its reference may be this very payment, which the next turn then shows.
            if !explain(&error).is_final || dead.replace(request.id()) == Some(request.id()) {
                return Err(self.failure_of(&error, &request).await?.into());
            }
        }
    }

    /// Only the outbox says whether a payment with a made-up reference has been shown as saved, and spenders come and go.
    async fn check_that_a_rerun_finds_it(&self, records: &Records) -> anyhow::Result<()> {
        let problem = if self.signer().await?.key() != records.account.key {
            "a spender cannot use --new, since it cannot tell its payment from another spender's"
        } else if !records.can_keep() {
            "the wallet cannot store a reference beside its key, since that folder is read-only"
        } else {
            return Ok(());
        };
        let advice = "Nothing was signed. Give the payment a --reference. If an earlier run has printed one, give that.";
        Err(advise(problem, advice).into())
    }

    /// Sends a stored request, lets other commands go on, and shows where it is.
    pub(super) async fn deliver(
        &self,
        records: Records,
        request: &Request,
        wait: bool,
    ) -> anyhow::Result<RequestStatus> {
        use ErrorCode::{
            Dust, InvalidRequest, NonStandardRecipient, NonceContested, NonceTooFar, RecipientIsVault,
            ReferenceContested,
        };

        if let Err(error) = self.node.relay(request).await {
            match error.code() {
                // A seal will decide between the two, which is worth waiting for.
                Some(NonceContested | ReferenceContested) if wait => {}
                // The owner has to correct it, and the corrected one needs its reference.
                Some(InvalidRequest | Dust | NonStandardRecipient | RecipientIsVault | NonceTooFar) => {
                    let end = |entries: &mut Entries| {
                        _ = entries.entry(request.id()).and_modify(|it| it.has_ended = true)
                    };
                    return self.update(&records, end).await.and(Err(error.into()));
                }
                _ => return Err(error.into()),
            }
        }
        drop(records);
        self.report(Name::Id(request.id()), Some(request), wait).await
    }

    /// Says what the owner should do after the command that made `request` has failed with `error`.
    async fn failure_of(&self, error: &anyhow::Error, request: &Request) -> anyhow::Result<api::Error> {
        if let Some(doubt) = self.despite(error, request).await? {
            return Ok(api::Error { is_final: false, cancelled: false, ..doubt });
        }
        let (error, id) = (explain(error), request.id());
        let what_to_do = if error.is_final {
            self.showing(id, Shown::Ended, || Ok(())).await?;
            "It was not made and never will be. To pay it after all, give a new --reference.".into()
        } else {
            format!(
                "This is not final: the request may still go through. Run the same command again, with any node; that cannot make a second one. To take it back, run `larkspur wallet cancel {id}`."
            )
        };
        Ok(api::Error { what_to_do, ..error })
    }

    /// The same for a command that was given the request's id, whose `outcome` is about that request alone.
    pub(super) async fn about(&self, request: &Request, outcome: anyhow::Result<()>) -> anyhow::Result<()> {
        let Err(error) = outcome else { return outcome };
        if let Some(doubt) = self.despite(&error, request).await? {
            return Err(doubt.into());
        }
        if explain(&error).is_final {
            self.showing(request.id(), Shown::Ended, || Ok(())).await?;
        }
        Err(error)
    }
}

/// The node's advice is for programs that choose their own nonces.
pub(super) fn with_advice(error: &anyhow::Error, what_to_do: &str) -> anyhow::Error {
    api::Error { what_to_do: what_to_do.into(), ..explain(error) }.into()
}
