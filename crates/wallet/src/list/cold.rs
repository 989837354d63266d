//! Paying from a key that is never online: one wallet prepares a file, another signs it, and anyone submits the result.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Context;
use chain::{Action, DEFAULT_LIFETIME_BLOCKS, Once, Reference, Request};
use primitives::{Bech32Key, GenesisHash, Height, Sats};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::assent::Assent;
use super::mandate;
use super::payment::Payment;
use super::plan::{Purpose, references_of};
use super::report::report;
use super::review::List;
use super::sheet::{self, Row};
use crate::amount::Amount;
use crate::checkout::{Checked, Fees, Source};
use crate::files::{refuse_to_replace, text_of, write_new};
use crate::output::{advise, table};
use crate::spend::{Consent, Payee};
use crate::{Wallet, names};

#[derive(clap::Args)]
pub(crate) struct PrepareArgs {
    /// A list of payments, as for `pay`.
    #[arg(required_unless_present_any = ["reference", "mandate"], conflicts_with_all = ["reference", "to", "amount"])]
    file: Option<PathBuf>,
    /// The reference of a single payment, in place of a list.
    #[arg(long, value_name = "TEXT", value_parser = names::reference, requires = "single", conflicts_with = "about_the_list")]
    reference: Option<Reference>,
    /// Its recipient: a Basalt address or a Larkspur account.
    #[arg(long, value_name = "RECIPIENT", group = "single", requires_all = ["reference", "amount"])]
    to: Option<String>,
    /// What the recipient gets.
    #[arg(long, value_name = "AMOUNT", requires = "to", conflicts_with = "cancel")]
    amount: Option<Amount>,
    /// Prepare the cancellation of the list's rows, or of that reference, instead.
    #[arg(long, group = "single", conflicts_with_all = ["max_fee", "allow_high_fee"])]
    cancel: bool,
    /// For how many days from now the requests can be recorded.
    #[arg(long, value_name = "N", default_value_t = 7, value_parser = clap::value_parser!(u64).range(1..=365))]
    days: u64,
    #[command(flatten)]
    fees: Fees,
    #[command(flatten)]
    mandate: mandate::Args,
    /// The file to write, for `wallet sign`.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    options: sheet::Options,
}

#[derive(clap::Args)]
pub(crate) struct SignArgs {
    /// The file that `wallet prepare` wrote.
    file: PathBuf,
    /// The file to write, for `wallet submit`.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Sign only if the file's payments add up to this.
    #[arg(long, value_name = "AMOUNT")]
    total: Option<Amount>,
    /// Sign an appointment only if it has this nonce. Take it from `next_nonce` in `balance --json`, on a machine that you trust.
    #[arg(long, value_name = "N", conflicts_with = "total")]
    nonce: Option<u64>,
    #[command(flatten)]
    assent: Assent,
    #[command(flatten)]
    consent: Consent,
}

#[derive(clap::Args)]
pub(crate) struct SubmitArgs {
    /// The file that `wallet sign` wrote.
    file: PathBuf,
    /// Follow the payments until they are paid.
    #[arg(long)]
    wait: bool,
}

/// Named requests without their signatures. The machine that wrote it is not trusted, so it holds only what the signatures cover.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Unsigned {
    genesis: GenesisHash,
    account: Bech32Key,
    last_height: Height,
    pub(super) payments: Vec<Draft>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Draft {
    reference: Reference,
    action: Action,
}

impl Wallet {
    pub(crate) async fn prepare(&self, args: PrepareArgs) -> anyhow::Result<()> {
        if let Some(action) = args.mandate.action() {
            return self.prepare_mandate(action, &args.out).await;
        }
        let list = match (&args.file, args.to.zip(args.amount)) {
            (Some(file), _) => List::read(file, &args.options)?,
            (None, single) => {
                let action = single.map_or(Ok(Action::Cancel), |(to, amount)| sheet::payment(&to, amount.0));
                let action = action.map_err(|why| advise(why, "Nothing was written."))?;
                if matches!(action, Action::Transfer { .. }) && args.fees.max_fee.is_some() {
                    let problem = "--max-fee cannot be used with an account, since a transfer's fee is fixed";
                    return Err(advise(problem, "Nothing was written.").into());
                }
                List::of(Row { line: 0, reference: args.reference.unwrap_or_default(), action })
            }
        };
        refuse_to_replace(&args.out)?;
        let unconfirmed = list.unconfirmed.clone().filter(|_| !args.cancel);
        let planned = self
            .plan(
                &self.records().await?,
                list,
                if args.cancel { Purpose::Cancel } else { Purpose::Pay(args.fees) },
            )
            .await?;
        if unconfirmed.is_some() && planned.iter().any(Payment::needs_funds) {
            Assent::of_a_person().ask_about_list("Is that total right?", unconfirmed.as_deref())?;
        }
        let (open, others): (Vec<_>, Vec<_>) = planned.into_iter().partition(|it| it.checked.is_some());
        let draft =
            |it: Payment| Some(Draft { action: it.checked?.action().clone(), reference: it.reference });
        let unsigned = Unsigned {
            payments: open.into_iter().filter_map(draft).collect(),
            genesis: self.outbox().await?.network,
            account: Bech32Key(self.owner()?),
            last_height: self.last_height().await?.plus((args.days - 1) * DEFAULT_LIFETIME_BLOCKS),
        };
        let next = "On the machine with the key, run `larkspur wallet sign` on that file.";
        self.write(&args.out, &unsigned, unsigned.payments.len(), next)?;
        Ok(left_out(&others)?)
    }

    /// It calls no node.
    pub(crate) fn sign_file(&self, args: &SignArgs) -> anyhow::Result<()> {
        let text = text_of(&args.file)?;
        if let Ok(mandate) = serde_json::from_str(&text) {
            if args.total.is_some() {
                return Err(
                    advise("--total is for payments, and that file has none", "Nothing was signed.").into()
                );
            }
            return self.sign_mandate(mandate, args.nonce, args.assent, &args.out);
        }
        if args.nonce.is_some() {
            return Err(advise(
                "--nonce is for an appointment, and that file has none",
                "Nothing was signed.",
            )
            .into());
        }
        let mut unsigned: Unsigned = serde_json::from_str(&text)
            .with_context(|| format!("{} is not a file from `wallet prepare`", args.file.display()))?;
        let secret = self.key()?;
        self.check_that_the_account_is_clear(None)?;
        if unsigned.account.0 != self.owner()? {
            let problem = format!(
                "these payments are from {}, and {} holds another key or --account names another",
                unsigned.account,
                self.key_file.display()
            );
            return Err(
                advise(problem, "Nothing was signed. Name that account's key file with --key, or sign as its spender with --account.").into()
            );
        }
        refuse_to_replace(&args.out)?;
        unsigned.payments = once_each(unsigned.payments, |it| (&it.reference, &it.action))?;
        let checked: Vec<_> =
            unsigned.payments.iter().map(|it| it.check(args.consent)).collect::<Result<_, _>>()?;
        unsigned.show()?;
        if secret.key() != unsigned.account.0 {
            eprintln!("as spender   {}", Bech32Key(secret.key()));
        }
        if let Some(total) = args.total {
            let checked = sheet::check_given_total(total, unsigned.sum(Action::amount).0);
            checked.map_err(|why| {
                advise(why, "Nothing was signed. `prepare` leaves out the rows that are saved already.")
            })?;
        }
        args.assent.ask("Sign these payments?")?;
        let Unsigned { genesis, account, last_height, .. } = unsigned;
        if secret.key() != account.0 {
            self.note_as_spender(secret.key(), account.0);
        }
        let sign = |it: Checked| it.sign(genesis, &secret, account.0, Once::Named { last_height });
        let signed = Vec::from_iter(checked.into_iter().map(sign));
        self.write(
            &args.out,
            &signed,
            signed.len(),
            "On any machine with a node, run `larkspur wallet submit` on that file.",
        )
    }

    /// It needs no key, since the file names the account.
    pub(crate) async fn submit(mut self, args: &SubmitArgs) -> anyhow::Result<()> {
        let requests: Vec<Request> = serde_json::from_str(&text_of(&args.file)?)
            .with_context(|| format!("{} is not a file from `wallet sign`", args.file.display()))?;
        let Some(first) = requests.first() else {
            // `prepare` leaves out what is saved, so this is how a list ends when all three steps are repeated.
            return report(self.output, &[]);
        };
        if self.watched.is_some_and(|it| it != first.account) {
            let problem =
                format!("these payments are from {}, and --account names another", Bech32Key(first.account));
            return Err(advise(problem, "Nothing was sent.").into());
        }
        let (account, network) = (*self.watched.insert(first.account), self.outbox().await?.network);
        if requests.len() == 1 && first.action.spender().is_some() {
            return self.submit_mandate(first, args.wait).await;
        }
        for request in &requests {
            let problem = match request.clone().check(network) {
                Err(why) => format!("payment {}: {why}", request.reference),
                Ok(_) if request.account == account && request.last_height().is_some() => continue,
                Ok(_) => "the file must hold only named requests of one account".into(),
            };
            return Err(advise(problem, "Nothing was sent.").into());
        }
        let requests = once_each(requests, |it| (&it.reference, &it.action))?;
        let mut payments = Vec::from_iter(requests.into_iter().map(Payment::of));
        let records = self.records_for_signing().await?;
        let mut problems = self.survey(&records, &mut payments).await?;
        // Another spelling may have been paid since `prepare` made its fuller search.
        let rows = Vec::from_iter(payments.iter().filter(|it| it.is_open()).map(Payment::row));
        self.rule_out_twins(&records, &rows, (Source::CommandLine, &references_of(&payments)), &mut problems)
            .await?;
        problems.into_result()?;
        let funds = self.funds(&records, payments.iter().map(|it| (&it.reference, it.id))).await?;
        let unpaid = payments.iter().filter(|it| it.needs_funds() && it.action.is_payment());
        let amount = self.cost_of(unpaid.map(|it| &it.action)).await?;
        // The node itself refuses what the account cannot pay, but it sets nothing aside for requests that are held up or lost.
        if funds < amount && funds < records.account.available {
            let problem = format!(
                "these payments take {} with their fees, and other requests leave only {}",
                Amount(amount),
                Amount(funds)
            );
            let error = advise(problem, "Nothing was sent. Deposit more, or cancel one of those.");
            return Err(api::Error { code: api::ErrorCode::InsufficientBalance, ..error }.into());
        }
        self.deliver_all(&mut payments, records, args.wait).await
    }

    fn write(&self, file: &Path, contents: &impl Serialize, count: usize, next: &str) -> anyhow::Result<()> {
        write_new(file, contents)?;
        let rows =
            [("wrote", file.display().to_string()), ("payments", count.to_string()), ("", next.into())];
        self.output.show(&json!({"file": file, "payments": count}), &rows)
    }
}

/// Drops what repeats an earlier item, as after two exports were merged. It fails if one reference names two different things.
fn once_each<T>(items: Vec<T>, terms: fn(&T) -> (&Reference, &Action)) -> Result<Vec<T>, api::Error> {
    let (mut seen, mut kept) = (BTreeMap::new(), Vec::new());
    for item in items {
        let (reference, action) = terms(&item);
        match seen.insert(reference.to_string(), action.clone()) {
            None => kept.push(item),
            Some(first) if first == *action => {}
            Some(_) => {
                let problem = format!("the file has the reference {reference} twice, with different terms");
                return Err(advise(problem, "Nothing was signed or sent. Prepare the list again."));
            }
        }
    }
    Ok(kept)
}

/// It fails if a payment that `prepare` has left out is not made either, since no later step will hear of it.
fn left_out(payments: &[Payment]) -> Result<(), api::Error> {
    let why = |it: &Payment| {
        Some(format!("{} is {}: {}", it.reference, it.standing(), it.refusal.as_ref()?.message))
    };
    let lines = Vec::from_iter(payments.iter().filter_map(why));
    if lines.is_empty() {
        return Ok(());
    }
    let advice = "The file has the other payments, and can be signed. Give a payment a new reference only if it is cancelled, or taken by a payment that is not yours.";
    Err(advise(lines.join(".\n"), advice))
}

impl Draft {
    pub(super) fn check(&self, consent: Consent) -> Result<Checked, api::Error> {
        Checked::offline(self.reference.clone(), self.action.clone(), consent)
            .map_err(|it| api::Error { message: format!("payment {}: {}", self.reference, it.message), ..it })
    }
}

impl Unsigned {
    fn sum(&self, part: fn(&Action) -> Sats) -> Amount {
        Amount(self.payments.iter().map(|it| part(&it.action)).fold(Sats::ZERO, Sats::saturating_add))
    }

    fn show(&self) -> std::io::Result<()> {
        let row = |Draft { reference, action }: &Draft| {
            let to = Payee::of(action).name().unwrap_or_else(|| "nobody: this cancels the reference".into());
            let max_fee = action.max_fee().map_or("fixed".into(), |it| it.to_string());
            [reference.to_string(), to, Amount(action.amount()).to_string(), max_fee]
        };
        table(std::io::stderr(), ["reference", "to", "amount", "most fee"], self.payments.iter().map(row))?;
        eprintln!("\nfrom         {}", self.account);
        eprintln!("network      {}", self.genesis);
        eprintln!("last height  {}", self.last_height.0);
        eprintln!("payments     {}", self.payments.len());
        eprintln!("total        {}", self.sum(Action::amount));
        eprintln!(
            "fees         at most {}, besides those that are fixed",
            self.sum(|it| it.max_fee().unwrap_or_default())
        );
        Ok(())
    }
}
