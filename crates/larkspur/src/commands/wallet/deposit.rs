//! Deposit instructions, and on a test network the means to follow them.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Context;
use api::DepositMemo;
use bitcoin::TxOut;
use primitives::Sats;
use serde_json::{Value, json};

use super::Wallet;
use super::progress::Progress;
use crate::amount::Amount;
use crate::output::advise;

const POLL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub(super) struct Args {
    /// What you will pay, such as 0.05btc or 5000000sat. The fee is taken from it.
    #[arg(required_unless_present = "faucet", conflicts_with = "faucet")]
    amount: Option<Amount>,
    /// On a test network: have Basalt's faucet make a deposit of this much, and wait for the credit.
    #[arg(long, value_name = "AMOUNT", requires = "credential")]
    faucet: Option<Amount>,
    /// Where that Basalt listens.
    #[arg(long, env = "LARKSPUR_BASALT", value_name = "IP:PORT", default_value = "127.0.0.1:8332")]
    basalt: SocketAddr,
    /// The credential of its test controls.
    #[arg(long, env = "LARKSPUR_BASALT_CREDENTIAL", hide_env_values = true)]
    credential: Option<String>,
}

impl Wallet {
    pub(super) async fn deposit(&self, args: Args) -> anyhow::Result<()> {
        let amount = args.amount.or(args.faucet).context("no amount was given")?;
        let to = self.node.deposit_memo(self.secret()?.key(), amount.0).await?;
        if amount.0 <= to.fee {
            return Err(advise(format!("the deposit fee is {}", to.fee), "Deposit more than that.").into());
        }
        if let Some((_, credential)) = args.faucet.zip(args.credential) {
            return self.use_faucet(&basalt::control::Client::new(args.basalt, credential)?, to).await;
        }
        let rows = [
            ("", "Send one Basalt transaction with these two outputs, in any order:\n".into()),
            ("", format!("  exactly {amount} to {}", to.address)),
            ("", format!("  0 sat to the script {:x}\n", to.memo)),
            ("", "The second names your account and the amount. Without it the payment is lost.".into()),
            ("", "So is a smaller payment: do not let your wallet take its fee out of the amount.".into()),
            (
                "",
                format!("It is credited after {} confirmations, less a fee of {}.", to.confirmations, to.fee),
            ),
            ("", "The address changes every epoch, so ask again before each deposit.".into()),
        ];
        self.output.show(&to, &rows)
    }

    async fn use_faucet(&self, basalt: &basalt::control::Client, to: DepositMemo) -> anyhow::Result<()> {
        let before = self.node.account(to.account).await?.latest.balance;
        let output = |value: Sats, script_pubkey| TxOut { value: value.into(), script_pubkey };
        let outputs = vec![output(to.amount, to.script), output(Sats::ZERO, to.memo)];
        let txid = basalt.faucet(outputs, None).await.context("asking the faucet")?;

        let (mut progress, mut depth, needed) = (Progress::new(), 0, u64::from(to.confirmations));
        let balance = loop {
            let stage = match depth {
                0 => format!("sent as {txid:.16}, waiting for a Basalt block"),
                _ if depth < needed => format!("mined, with {depth} of {needed} confirmations"),
                _ => "confirmed, waiting for a Larkspur block to credit it".into(),
            };
            progress.show((depth > 0, depth == needed), stage);
            // Once the vault has spent the UTXO, the last count stands.
            let utxo: Value = basalt.rpc("gettxout", json!([txid, 0])).await.unwrap_or_default();
            depth = utxo["confirmations"].as_u64().unwrap_or(depth).min(needed);
            match self.node.account(to.account).await {
                Ok(account) if account.latest.balance > before => break account.latest.balance,
                Err(error) if !error.is_retryable() => return Err(error.into()),
                _ => tokio::time::sleep(POLL).await,
            }
        };
        drop(progress);
        let rows = [("transaction", txid.to_string()), ("balance", Amount(balance).to_string())];
        self.output.show(&json!({"txid": txid, "balance": balance}), &rows)
    }
}
