//! Appointing and revoking spenders, by the same three steps as any payment from a key that is never online.

use std::path::Path;

use api::ErrorCode;
use chain::{Action, Request};
use primitives::{Bech32Key, GenesisHash};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::appointments::Appointments;
use super::assent::Assent;
use crate::amount::Amount;
use crate::files::{refuse_to_replace, write_new};
use crate::follow::terms_of_mandate;
use crate::names::{self, Name};
use crate::output::{advise, explain};
use crate::send::with_advice;
use crate::{Wallet, with_retries};

/// What `prepare` takes in place of payments.
#[derive(clap::Args)]
#[group(id = "mandate", conflicts_with_all = ["file", "reference", "to", "amount", "cancel", "days", "max_fee", "allow_high_fee", "about_the_list"])]
pub(super) struct Args {
    /// Let this key pay from the account, or change its limit. `wallet new` makes one.
    #[arg(long, value_name = "SPENDER", value_parser = names::account, requires = "daily_limit")]
    appoint: Option<Bech32Key>,
    /// The most that it may take in any 24 hours, fees included.
    #[arg(long, value_name = "AMOUNT", requires = "appoint")]
    daily_limit: Option<Amount>,
    /// End a spender's authority for good. The signed file never expires, so sign it in advance and keep it at hand.
    #[arg(long, value_name = "SPENDER", value_parser = names::account, conflicts_with_all = ["appoint", "daily_limit"])]
    revoke: Option<Bech32Key>,
}

/// An appointment or a revocation without its signature. It holds only what that covers.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Mandate {
    genesis: GenesisHash,
    account: Bech32Key,
    #[serde(skip_serializing_if = "Option::is_none")]
    nonce: Option<u64>,
    action: Action,
}

impl Args {
    pub(super) fn action(&self) -> Option<Action> {
        let appoint = |(spender, limit): (Bech32Key, Amount)| Action::Appoint {
            spender: spender.0,
            daily_limit: limit.0,
        };
        self.appoint
            .zip(self.daily_limit)
            .map(appoint)
            .or(self.revoke.map(|it| Action::Revoke { spender: it.0 }))
    }
}

impl Wallet {
    pub(super) async fn prepare_mandate(&self, action: Action, out: &Path) -> anyhow::Result<()> {
        refuse_to_replace(out)?;
        let account = self.own_account().await?;
        let spender = action.spender().filter(|&it| it != account.key && it.is_valid());
        let spender =
            spender.ok_or_else(|| advise(chain::RequestError::UnfitSpender, "Nothing was written."))?;
        let is_appointment = matches!(action, Action::Appoint { .. });
        match self.spender(account.key, spender).await? {
            Some(it) if it.revoked => {
                let advice =
                    "Nothing was written. Make another key with `larkspur wallet new`, and appoint that.";
                return Err(advise(chain::RequestError::SpenderRevoked(spender), advice).into());
            }
            Some(it) => eprintln!("Its daily limit is now {}.", Amount(it.daily_limit)),
            None if is_appointment => {}
            None => {
                eprintln!("That key is not a spender of this account. The revocation works once it is one.")
            }
        }
        let (genesis, nonce) = (self.outbox().await?.network, is_appointment.then_some(account.next_nonce));
        let mandate = Mandate { genesis, account: Bech32Key(account.key), nonce, action };
        let next = "On the machine with the account's own key, run `larkspur wallet sign` on that file.";
        self.write_mandate(out, &mandate, &mandate.action, next)
    }

    /// It calls no node.
    pub(super) fn sign_mandate(
        &self,
        mandate: Mandate,
        confirmed: Option<u64>,
        assent: Assent,
        out: &Path,
    ) -> anyhow::Result<()> {
        self.check_that_the_account_is_clear(None)?;
        let (Mandate { genesis, account, nonce, action }, secret) = (mandate, self.secret()?);
        if account.0 != secret.key() {
            let problem = format!("this is for {account}, and {} holds another key", self.key_file.display());
            return Err(
                advise(problem, "Nothing was signed. Name that account's key file with --key.").into()
            );
        }
        refuse_to_replace(out)?;
        let request = match (&action, nonce) {
            (Action::Appoint { .. }, Some(nonce)) => Request::sign(genesis, &secret, nonce, action.clone()),
            (&Action::Revoke { spender }, None) => Request::revocation(genesis, &secret, spender),
            _ => {
                return Err(
                    advise("that is neither an appointment nor a revocation", "Nothing was signed.").into()
                );
            }
        };
        request.clone().check(genesis)?;
        for (label, text) in [
            vec![("account", account.to_string()), ("network", genesis.to_string())],
            terms_of_mandate(&action),
            Vec::from_iter(nonce.map(|it| ("nonce", it.to_string()))),
        ]
        .concat()
        {
            eprintln!("{label:13}{text}");
        }
        let appointments = Appointments::of(&self.key_file, genesis, account.0)?;
        appointments.check(&request, confirmed)?;
        assent.ask("Sign this?")?;
        appointments.add(&request)?;
        let next = match request.is_revocation() {
            true => {
                "Whoever has that file can revoke the spender with `larkspur wallet submit`, at any time."
            }
            false => "On any machine with a node, run `larkspur wallet submit` on that file.",
        };
        self.write_mandate(out, &[request], &action, next)
    }

    /// It is sent before the node is asked anything that needs the devices, since a revocation is urgent.
    pub(super) async fn submit_mandate(&self, request: &Request, wait: bool) -> anyhow::Result<()> {
        let send = async {
            with_retries(async || self.node.relay(request).await).await?;
            self.report(Name::Id(request.id()), Some(request), wait).await.map(drop)
        };
        send.await.map_err(|error: anyhow::Error| match explain(&error).code {
            ErrorCode::NonceUsed | ErrorCode::NonceContested => with_advice(
                &error,
                "The account has made another request since this was prepared. Prepare and sign it again.",
            ),
            ErrorCode::NotASpender => {
                with_advice(&error, "There is nothing to revoke yet. See `larkspur wallet spenders`.")
            }
            _ => error,
        })
    }

    fn write_mandate(
        &self,
        file: &Path,
        contents: &impl Serialize,
        action: &Action,
        next: &str,
    ) -> anyhow::Result<()> {
        write_new(file, contents)?;
        let rows =
            [vec![("wrote", file.display().to_string())], terms_of_mandate(action), vec![("", next.into())]]
                .concat();
        self.output.show(&json!({"file": file, "action": action}), &rows)
    }
}
