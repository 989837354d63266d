//! Paying many payments at once. Each is a named request, so the chain is the only record that a second run needs.

mod appointments;
mod assent;
mod cold;
mod delivery;
#[cfg(feature = "lab")]
pub(super) mod fuzzing;
mod mandate;
mod payment;
mod plan;
mod references;
mod report;
mod review;
mod sheet;
mod spelling;

use std::path::PathBuf;

use chain::{Once, Request};

use self::assent::Assent;
pub(super) use self::cold::{PrepareArgs, SignArgs, SubmitArgs};
use self::payment::Payment;
pub(super) use self::payment::standing;
use self::plan::Purpose;
use self::review::List;
pub(super) use self::spelling::{could_rewrite, is_digits};
use super::Wallet;
use super::checkout::Fees;

#[derive(clap::Args)]
pub(super) struct PayArgs {
    #[command(flatten)]
    fees: Fees,
    #[command(flatten)]
    list: ListArgs,
}

#[derive(clap::Args)]
pub(super) struct ListArgs {
    /// A CSV file with the columns reference, address and amount, and up to 100,000 rows. Give the unit in each cell, as in
    /// 0.05 BTC, or in the header, as in `amount (sat)`.
    file: PathBuf,
    #[command(flatten)]
    assent: Assent,
    /// Follow every row to its end.
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    options: sheet::Options,
}

impl Wallet {
    pub(super) async fn pay(&self, args: PayArgs) -> anyhow::Result<()> {
        self.send_list(args.list, Purpose::Pay(args.fees)).await
    }

    pub(super) async fn cancel_list(&self, args: ListArgs) -> anyhow::Result<()> {
        self.send_list(args, Purpose::Cancel).await
    }

    async fn send_list(&self, args: ListArgs, purpose: Purpose) -> anyhow::Result<()> {
        let (list, secret) = (List::read(&args.file, &args.options)?, self.signer().await?);
        let unconfirmed = list.unconfirmed.clone();
        let mut records = self.records_for_signing().await?;
        let mut payments = self.plan(&records, list, purpose).await?;
        if payments.iter().any(Payment::needs_funds) {
            let ask = || match purpose {
                Purpose::Pay(_) => args.assent.ask_about_list("Pay them?", unconfirmed.as_deref()),
                Purpose::Cancel => args.assent.ask("Cancel them for good?"),
            };
            if args.assent.is_given() {
                ask()?;
            } else if self.unlocked(&mut records, ask).await?
                && let Purpose::Pay(fees) = purpose
            {
                self.check_again(&records, &mut payments, fees).await?;
            }
        }
        let (network, named) =
            (self.outbox().await?.network, Once::Named { last_height: self.last_height().await? });
        for it in payments.iter_mut().filter(|it| it.is_open()) {
            let (account, nonce) = (records.account.key, it.signed.as_ref().and_then(Request::nonce));
            // A spender can only pass on what the account's own key has signed with a nonce.
            if let Some(checked) = it.checked.take().filter(|_| nonce.is_none() || secret.key() == account) {
                it.signed = Some(checked.sign(network, &secret, account, nonce.map_or(named, Once::Nonce)));
            }
        }
        self.deliver_all(&mut payments, records, args.wait).await
    }
}
