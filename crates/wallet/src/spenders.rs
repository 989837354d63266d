//! Signing for an account whose own key is elsewhere, and listing the keys that may.

use std::io;

use api::{ErrorCode, MAX_PAGE, PageQuery, Spender, SpenderQuery};
use chain::{Action, Request, RequestError};
use primitives::{Bech32Key, Key, SecretKey};

use crate::amount::Amount;
use crate::output::{advise, table};
use crate::pages::Pages;
use crate::spend::Payee;
use crate::{Wallet, with_retries};

impl Wallet {
    /// The key that signs a payment or a cancellation. It is the account's own, or that of a spender which is not revoked.
    pub(crate) async fn signer(&self) -> anyhow::Result<SecretKey> {
        match self.as_spender().await? {
            None => self.secret(),
            Some(Spender { key, revoked: false, .. }) => {
                self.note_as_spender(key.0, self.owner()?);
                self.key()
            }
            Some(Spender { key, .. }) => {
                let what_to_do =
                    "Nothing was signed. Run the same command with another key; that pays nothing twice."
                        .into();
                let revoked = api::Error::new(ErrorCode::SpenderRevoked, RequestError::SpenderRevoked(key.0));
                Err(api::Error { what_to_do, ..revoked }.into())
            }
        }
    }

    /// What the node says of the key file's key, if that is or was a spender of the account.
    pub(crate) async fn as_spender(&self) -> anyhow::Result<Option<Spender>> {
        let key = self.key().map(|it| it.key()).ok();
        match self.watched.zip(key).filter(|(account, key)| account != key) {
            Some((account, key)) => self.spender(account, key).await,
            None => Ok(None),
        }
    }

    pub(crate) async fn spender(&self, account: Key, key: Key) -> anyhow::Result<Option<Spender>> {
        match with_retries(async || self.node.spender(account, key, SpenderQuery::default()).await).await {
            // A node of an earlier release has no spenders.
            Err(error) if matches!(error.code(), Some(ErrorCode::NotASpender | ErrorCode::NoSuchRoute)) => {
                Ok(None)
            }
            found => Ok(Some(found?)),
        }
    }

    /// Fails if `request` is a recorded appointment that a later one has replaced, or whose spender is revoked. Its limit is history.
    pub(crate) async fn check_that_it_holds(&self, request: &Request) -> anyhow::Result<()> {
        let Action::Appoint { spender, daily_limit } = request.action else { return Ok(()) };
        let (now, advice) = match self.spender(request.account, spender).await? {
            Some(it) if it.revoked => ("is revoked".into(), "Make another key, and appoint that."),
            Some(it) if it.daily_limit != daily_limit => (
                format!("now has a daily limit of {}", Amount(it.daily_limit)),
                "An appointment works only once. To change the limit, prepare and sign a new one.",
            ),
            _ => return Ok(()),
        };
        let problem =
            format!("that appointment was recorded earlier, and the spender {} {now}", Bech32Key(spender));
        Err(advise(problem, advice).into())
    }

    /// Whether the wallet can believe the terms of a request that a node has shown it. Anyone can sign one as a spender.
    pub(crate) fn trusts(&self, request: &Request) -> anyhow::Result<bool> {
        Ok(request.spender.is_none() || request.spender == Some(self.key()?.key()))
    }

    /// The refusal of a payment whose reference `other` has, if a spender that is now revoked has signed that.
    pub(crate) async fn taken_by_a_revoked_key(&self, other: &Request) -> anyhow::Result<Option<api::Error>> {
        let Some(key) = other.spender else { return Ok(None) };
        let Some(Spender { key, revoked: true, .. }) = self.spender(other.account, key).await? else {
            return Ok(None);
        };
        let (amount, to) =
            (Amount(other.action.amount()), Payee::of(&other.action).name().unwrap_or_default());
        let problem = format!("the revoked spender {key} has used its reference to pay {amount} to {to}");
        let status = self.statuses([other.id()].into_iter()).await?.0.pop().flatten();
        let (code, advice) = match status.is_some_and(|it| it.is_saved()) {
            true => (
                ErrorCode::ReferenceUsed,
                "Unless that payment was yours, pay this one under a new reference.",
            ),
            false => (ErrorCode::ReferenceContested, "Run the same command again once that is saved."),
        };
        Ok(Some(api::Error { what_to_do: advice.into(), ..api::Error::new(code, problem) }))
    }

    /// `wallet spenders`.
    pub(crate) async fn spenders(&self) -> anyhow::Result<()> {
        let (account, mut pages, mut spenders) = (self.owner()?, Pages::new(), Vec::<Spender>::new());
        let read = async |from| self.node.spenders(account, PageQuery { from, limit: Some(MAX_PAGE) }).await;
        while let Some(page) = pages.next(&read).await? {
            spenders.extend(page);
        }
        if self.output.json || spenders.is_empty() {
            return self.output.show(&spenders, &[("", "This account has appointed no spender.".into())]);
        }
        let row = |it: &Spender| {
            let state = if it.revoked { "revoked" } else { "appointed" };
            let state = if it.saved { state.into() } else { format!("{state}, not saved yet") };
            [
                it.key.to_string(),
                state,
                it.daily_limit.to_string(),
                it.spent.to_string(),
                it.available.to_string(),
            ]
        };
        Ok(table(
            io::stdout(),
            ["spender", "state", "daily limit", "spent", "available"],
            spenders.iter().map(row),
        )?)
    }
}

/// The refusal to sign again what the wallet does not [trust](Wallet::trusts).
pub(crate) fn signed_by_another(request: &Request) -> api::Error {
    let problem = format!("another spender has signed that request, {}", Bech32Key(request.signer()));
    advise(problem, "Nothing was signed. If the payment is yours, run its own command again with this key.")
}
