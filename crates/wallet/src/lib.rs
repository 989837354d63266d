//! `larkspur wallet`: everything that an account's owner does, through any node's API. The key never leaves here.

mod address_book;
mod amend;
pub mod amount;
mod backup;
mod balance;
mod calls;
mod checkout;
mod command;
mod copied;
mod customers;
mod deposit;
mod deposit_status;
mod deposit_wait;
mod fate;
mod files;
mod flags;
mod follow;
mod funds;
#[cfg(feature = "lab")]
pub mod fuzzing;
mod heights;
mod list;
mod made_up;
mod names;
mod old_outbox;
mod order;
mod outbox;
mod outbox_entry;
#[cfg(test)]
mod outbox_tests;
pub mod output;
mod pages;
mod payments;
mod problems;
mod progress;
mod receipt;
mod reclaim;
mod records;
mod reminders;
mod send;
mod span;
mod spend;
mod spenders;
mod statement;
mod walk;
mod whose;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::ExitCode;

use api::{Client, ClientError, QuoteQuery};
use primitives::{Bech32Key, Key, RequestId, SecretKey};
use serde_json::json;
use tokio::sync::OnceCell;

use self::calls::{RETRY_AFTER, connect, with_retries};
use self::command::Command;
pub use self::files::read_genesis;
use self::outbox::Outbox;
use crate::amount::Amount;
use crate::output::{Output, advise, roughly};

/// Deposit, withdraw, and look a withdrawal up.
#[derive(clap::Args)]
pub struct Args {
    // It comes first, since reading a flag takes it out of the matches.
    #[command(flatten)]
    typed: flags::Typed,
    /// The API of a node that you trust. Use https:// unless it is on this machine.
    #[arg(
        long,
        global = true,
        env = "LARKSPUR_NODE",
        hide_env_values = true,
        value_name = "URL",
        default_value = "http://127.0.0.1:7780"
    )]
    node: String,
    /// Trust only the certificate authorities in this PEM file, instead of the system's.
    #[arg(long, global = true, env = "LARKSPUR_CA_CERT", value_name = "FILE")]
    ca_cert: Option<PathBuf>,
    /// The key file of the account, or of one of its spenders.
    #[arg(long, global = true, env = "LARKSPUR_KEY", value_name = "FILE", default_value = "wallet.key")]
    key: PathBuf,
    /// The account, in place of a key file. It is enough for every command that signs nothing. Beside a spender's key, it says whose money to pay.
    #[arg(long = "account", global = true, env = "LARKSPUR_ACCOUNT", value_name = "ACCOUNT", value_parser = names::account)]
    watched: Option<Bech32Key>,
    /// A Basalt server that you trust. If the URL holds a password, give it in the variable, since others can see a command line.
    #[arg(
        long,
        global = true,
        env = "LARKSPUR_BASALT",
        hide_env_values = true,
        value_name = "URL",
        default_value = "127.0.0.1:8332"
    )]
    basalt: String,
    /// The network's genesis file. With it, each deposit address is checked against your Basalt server, so that no node can give you a thief's, and so is a balance.
    // It removes the trust in the node; there is no gain to measure. It is off because it needs a Basalt server of one's own, and a genesis
    // from the node would prove nothing. A node on another machine needs it. See journal/receipts.md.
    #[arg(long, global = true, env = "LARKSPUR_GENESIS", value_name = "FILE")]
    genesis: Option<PathBuf>,
    #[command(flatten)]
    output: Output,
    #[command(subcommand)]
    command: Command,
}

/// What every wallet command works with.
struct Wallet {
    node: Client,
    key_file: PathBuf,
    /// The account that was named with `--account`.
    watched: Option<Key>,
    /// The URL of the user's own Basalt server.
    basalt: String,
    ca_cert: Option<PathBuf>,
    genesis: Option<PathBuf>,
    /// Where that server shows the baton, if this wallet has ever been given the genesis file.
    walk: OnceCell<Option<books::walk::Walk>>,
    output: Output,
    /// Where the node stood when the command began.
    first_status: OnceCell<api::Status>,
    /// It is opened once the node has said which network it is on.
    outbox: OnceCell<Outbox>,
    /// The requests that had been shown as saved or dead when a command with `--new` began.
    ended_at_start: BTreeSet<RequestId>,
}

/// Runs one command.
#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.output.finish(dispatch(args).await.map(|()| ExitCode::SUCCESS))
}

async fn dispatch(args: Args) -> anyhow::Result<()> {
    let Args { typed, node, ca_cert, key, watched, basalt, genesis, output, command } = args;
    typed.check(&command)?;
    let ended_at_start = match &command {
        Command::Withdraw { options, .. } | Command::Transfer { options, .. } if options.new => {
            Outbox::shown_as_ended(&key)?
        }
        _ => BTreeSet::new(),
    };
    let node = connect(node, ca_cert.as_deref())?;
    let (first_status, outbox, walk) = Default::default();
    let wallet = Wallet {
        node,
        key_file: key,
        watched: watched.map(|it| it.0),
        basalt,
        ca_cert,
        genesis,
        walk,
        output,
        first_status,
        outbox,
        ended_at_start,
    };
    if !command.is_timeless() {
        wallet.recall_seen().await?;
    }
    perform(wallet, command).await
}

async fn perform(wallet: Wallet, command: Command) -> anyhow::Result<()> {
    match command {
        Command::New => wallet.create(&keyfile::generate()),
        Command::Backup => wallet.backup(),
        Command::Restore => wallet.restore(),
        Command::Deposit(args) => wallet.deposit(args).await,
        Command::Watch(args) => wallet.watch(args).await,
        Command::Addresses(args) => wallet.addresses(args).await,
        Command::Deposits(args) => wallet.deposits(args).await,
        Command::Announce { txid: (txid, pasted), vout, max_fee, customer, wait } => {
            if vout.zip(pasted).is_some_and(|(one, other)| one != other) {
                return Err(advise("TXID:VOUT and --vout name different outputs", "Give only one.").into());
            }
            wallet.announce(txid, vout.or(pasted), max_fee, customer, wait).await
        }
        Command::Reclaim(args) => wallet.reclaim(args).await,
        Command::Redeposit(args) => wallet.redeposit(args).await,
        Command::Balance { account } => wallet.balance(account).await,
        Command::Quote { amount, address } => wallet.quote(amount, address).await,
        Command::Withdraw { amount, address, max_fee, options } => {
            // The address is decoded here: a node must have no say in who is paid.
            wallet.withdraw(amount, address.parse()?, max_fee, options.checked()?).await
        }
        Command::Transfer { amount, account, options } => {
            wallet.transfer(amount, account.0, options.checked()?).await
        }
        Command::Pay(args) => wallet.pay(args).await,
        Command::CancelList(args) => wallet.cancel_list(args).await,
        Command::Prepare(args) => wallet.prepare(args).await,
        Command::Sign(args) => wallet.sign_file(&args),
        Command::Submit(args) => wallet.submit(&args).await,
        Command::Spenders => wallet.spenders().await,
        Command::Payments(args) => wallet.payments(&args).await,
        Command::Statement(args) => wallet.statement(&args).await,
        Command::Receipt(args) => wallet.write_receipt(args).await,
        Command::CheckReceipt(args) => wallet.check_receipt(&args).await,
        Command::ProveBalance(args) => wallet.prove_balance(args).await,
        Command::CheckBalance(args) => wallet.check_balance(&args).await,
        Command::Advertise { replaces, options } => wallet.advertise(replaces, options).await,
        Command::Resend { id, wait } => wallet.resend(id, wait).await,
        Command::Reprice { id, max_fee, consent, wait } => wallet.reprice(id, max_fee, consent, wait).await,
        Command::Cancel { id: Some(id), wait, .. } => wallet.cancel(id, wait).await,
        Command::Cancel { reference, wait, .. } => {
            wallet.cancel_reference(reference.unwrap_or_default(), wait).await
        }
        Command::Status { id: Some(id), wait, .. } => wallet.report_name(id, wait).await,
        Command::Status { reference, wait, .. } => {
            wallet.report_reference(&reference.unwrap_or_default(), wait).await
        }
    }
}

impl Wallet {
    async fn first_status(&self) -> Result<&api::Status, ClientError> {
        self.first_status.get_or_try_init(|| with_retries(async || self.node.status().await)).await
    }

    async fn outbox(&self) -> Result<&Outbox, ClientError> {
        let open = async || Ok(Outbox::new(&self.key_file, self.first_status().await?.genesis));
        self.outbox.get_or_try_init(open).await
    }

    /// This wallet's account, unless it has neither a key file nor `--account`.
    fn account(&self) -> anyhow::Result<Option<Key>> {
        (self.watched.is_some() || files::exists(&self.key_file)?).then(|| self.owner()).transpose()
    }

    /// This wallet's account, for a command that signs nothing.
    fn owner(&self) -> anyhow::Result<Key> {
        self.watched.map_or_else(|| Ok(self.secret()?.key()), Ok)
    }

    fn has_key_of(&self, account: Key) -> anyhow::Result<bool> {
        Ok(files::exists(&self.key_file)?
            && keyfile::read_one(&self.key_file).is_ok_and(|it| it.key() == account))
    }

    async fn own_account(&self) -> anyhow::Result<api::Account> {
        let key = self.owner()?;
        Ok(with_retries(async || self.node.account(key).await).await?)
    }

    /// What the key file holds, whichever account that signs for.
    fn key(&self) -> anyhow::Result<SecretKey> {
        if !files::exists(&self.key_file)? {
            let missing = format!("there is no key file {}", self.key_file.display());
            return Err(
                advise(missing, "Make one with `larkspur wallet new`, or name yours with --key.").into()
            );
        }
        Ok(keyfile::read_one(&self.key_file)?)
    }

    /// The account's own key.
    fn secret(&self) -> anyhow::Result<SecretKey> {
        let secret = self.key()?;
        if let Some(account) = self.watched.filter(|&account| account != secret.key()) {
            let problem = format!("{} is not the key of {}", self.key_file.display(), Bech32Key(account));
            return Err(
                advise(problem, "Name that account's key file with --key, or leave out --account. Another key can only pay and cancel, once it is appointed as a spender.").into()
            );
        }
        Ok(secret)
    }

    fn refuse_to_overwrite(&self) -> anyhow::Result<()> {
        let file = self.key_file.display();
        if files::exists(&self.key_file)? {
            return Err(advise(format!("{file} already exists"), "Name another file with --key.").into());
        }
        Ok(())
    }

    fn create(&self, secret: &SecretKey) -> anyhow::Result<()> {
        self.refuse_to_overwrite()?;
        let file = self.key_file.display();
        keyfile::write(&self.key_file, std::slice::from_ref(secret))?;
        // A key that is made beside another account is meant to be its spender, and may be copied before it first signs.
        if let Some(account) = self.watched.filter(|&it| it != secret.key()) {
            self.note_as_spender(secret.key(), account);
        }
        let account = Bech32Key(secret.key());
        let rows = [
            ("account", account.to_string()),
            ("key file", format!("{file}  (whoever has it has the money; see `larkspur wallet backup`)")),
        ];
        self.output.show(&json!({"account": account, "key_file": self.key_file}), &rows)
    }

    async fn quote(&self, amount: Amount, address: Option<String>) -> anyhow::Result<()> {
        let to = address.map(|it| it.parse::<api::Recipient>()).transpose()?;
        to.iter().try_for_each(|to| spend::check_link(to, Some(amount.0)))?;
        let address = to.and_then(|to| api::address_of(&to.script));
        let quote = self.node.quote(&QuoteQuery { amount: amount.0, address }).await?;
        let mut rows = vec![
            ("recipient gets", Amount(quote.amount).to_string()),
            ("fee", format!("{}, at the present price of {}", Amount(quote.fee), quote.prices.rate)),
            ("maximum fee", format!("{}, unless you give --max-fee", Amount(quote.max_fee))),
            ("you pay", Amount(quote.total).to_string()),
            ("ahead of you", quote.ahead.to_string()),
        ];
        let api::Prices { base_rate, backlog, rate, .. } = quote.prices;
        let surge = format!("a backlog of {backlog} withdrawals has raised the price from {base_rate}");
        rows.extend((rate > base_rate).then_some(("expensive because", surge)));
        let held = "With that maximum it waits until the backlog has shrunk.";
        rows.extend((quote.fee > quote.max_fee).then(|| ("", held.into())));
        rows.extend(quote.expected_seconds.map(|wait| ("expected wait", format!("about {}", roughly(wait)))));
        rows.extend(quote.delay.as_ref().map(|delay| ("late because", delay.message.clone())));
        self.output.show(&quote, &rows)
    }
}
