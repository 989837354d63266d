//! Signing a request and getting it to the network, at most once however often the command is run.

use std::path::PathBuf;

use api::{ClientError, ErrorCode};
use chain::{GenesisHash, Request};
use vault::{Key, SecretKey};

use super::Wallet;
use super::follow::Name;
use super::outbox::{Outbox, Outgoing};
use crate::amount::Amount;
use crate::output::{advise, explain};

#[derive(Clone, Copy, clap::Args)]
pub(super) struct Options {
    /// Show its progress until it is paid, or saved if it is no withdrawal.
    #[arg(long)]
    wait: bool,
    /// Sign it as the account's request number N. Then the command can be repeated even after it has succeeded.
    #[arg(long, value_name = "N")]
    nonce: Option<u64>,
}

impl Wallet {
    pub(super) async fn withdraw(
        &self,
        amount: Amount,
        address: &str,
        options: Options,
    ) -> anyhow::Result<()> {
        // The address is decoded here: a node must have no say in what is signed.
        let script = api::script_of(address)?;
        let sign =
            |network, secret: &SecretKey, nonce| Request::withdraw(network, secret, nonce, script, amount.0);
        self.send(sign, options).await
    }

    pub(super) async fn transfer(&self, amount: Amount, to: Key, options: Options) -> anyhow::Result<()> {
        if !to.is_valid() {
            return Err(advise("nobody can hold that key", "Check the recipient's account.").into());
        }
        self.send(|network, secret, nonce| Request::transfer(network, secret, nonce, to, amount.0), options)
            .await
    }

    pub(super) async fn advertise(&self, replaces: Option<PathBuf>, options: Options) -> anyhow::Result<()> {
        let old = replaces.as_deref().map(node::keys::read_one).transpose()?;
        self.send(|network, secret, nonce| Request::advertise(network, secret, nonce, old.as_ref()), options)
            .await
    }

    async fn send(
        &self,
        sign: impl FnOnce(GenesisHash, &SecretKey, u64) -> Request,
        options: Options,
    ) -> anyhow::Result<()> {
        let secret = self.secret()?;
        let network = self.node.status().await?.genesis;
        let next_nonce = self.node.account(secret.key()).await?.next_nonce;
        let fresh = sign(network, &secret, options.nonce.unwrap_or(next_nonce));

        let outbox = Outbox::new(&self.key_file, network, secret.key(), &fresh.action, options.nonce);
        let outgoing = outbox.claim(fresh)?;
        if outgoing.resumed {
            eprintln!(
                "An earlier run of this command did not finish. Going on with its request; no new one is made."
            );
        }
        if let Err(error) = self.node.submit(&outgoing.request).await {
            return Err(self.not_taken(error, &outgoing, &outbox).await);
        }
        let request = &outgoing.request;
        self.report(Name::Id(request.id()), Some(request), options.wait).await.map_err(unfinished)?;
        Ok(outbox.release()?)
    }

    /// A request is forgotten only once it is certain that no block will ever record it.
    async fn not_taken(&self, error: ClientError, outgoing: &Outgoing, outbox: &Outbox) -> anyhow::Error {
        let never_left = !outgoing.resumed && error.code().is_some() && !error.is_retryable();
        if never_left || self.is_superseded(&outgoing.request).await.unwrap_or(false) {
            let advice =
                "This request was not made and never will be. Run the command again to make a new one.";
            let error = if never_left {
                error.into()
            } else {
                advise("another request has taken its nonce", advice).into()
            };
            return outbox.release().map_or_else(anyhow::Error::from, |()| error);
        }
        if error.is_retryable() || error.code() == Some(ErrorCode::NonceUsed) {
            unfinished(error.into())
        } else {
            error.into()
        }
    }

    /// Whether a sealed block records another request under this one's nonce.
    async fn is_superseded(&self, request: &Request) -> Result<bool, ClientError> {
        let nonce_is_sealed = self.node.account(request.account).await?.saved.nonce > request.nonce;
        Ok(nonce_is_sealed && self.node.request(request.id()).await?.is_none())
    }
}

fn unfinished(error: anyhow::Error) -> anyhow::Error {
    let what_to_do =
        "It may have gone through. Run the same command again, with any node: that cannot make a second one.";
    api::Error { what_to_do: what_to_do.into(), retryable: true, ..explain(&error) }.into()
}
