//! Paying many payments at once. Each is a named request, so the chain is the only record that a second run needs.

mod assent;
mod cold;
mod columns;
#[cfg(test)]
mod damage_tests;
mod delivery;
#[cfg(feature = "lab")]
pub(super) mod fuzzing;
mod gaps;
mod history;
mod months;
mod payment;
mod plan;
mod problems;
mod records;
mod report;
mod sheet;
#[cfg(test)]
mod sheet_tests;
mod shifts;
mod spelling;
mod totals;
mod twins;
mod words;

use std::path::PathBuf;

use chain::{Once, Request};

use self::assent::Assent;
pub(super) use self::cold::{PrepareArgs, SignArgs, SubmitArgs};
use self::payment::Payment;
pub(super) use self::payment::standing;
use self::plan::Fees;
pub(super) use self::spelling::could_rewrite;
use super::Wallet;
use super::files::text_of;

#[derive(clap::Args)]
pub(super) struct PayArgs {
    /// A CSV file with the columns reference, address and amount, and up to 100,000 rows. Give the unit in each cell, as in
    /// 0.05 BTC, or in the header, as in `amount (sat)`.
    file: PathBuf,
    #[command(flatten)]
    assent: Assent,
    /// Follow the payments until they are paid.
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    fees: Fees,
}

impl Wallet {
    pub(super) async fn pay(&self, args: PayArgs) -> anyhow::Result<()> {
        let (rows, secret) = (sheet::read(&text_of(&args.file)?)?, self.secret()?);
        let (mut payments, leeway) = self.plan(rows, args.fees).await?;
        if payments.iter().any(Payment::needs_funds) {
            args.assent.ask("Pay them?")?;
        }
        let (network, named) =
            (self.outbox().await?.network, Once::Named { last_height: self.last_height().await? });
        for it in payments.iter_mut().filter(|it| it.is_open()) {
            let once = it.signed.as_ref().and_then(Request::nonce).map_or(named, Once::Nonce);
            it.signed =
                Some(Request::sign_as(network, &secret, once, it.action.clone(), it.reference.clone()));
        }
        self.deliver_all(&mut payments, leeway, args.wait).await
    }
}
