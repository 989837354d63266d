//! The wallet's commands and their flags. A command with many flags keeps them in its own module.

use std::path::PathBuf;

use bitcoin::Txid;
use chain::Reference;
use primitives::{Bech32Key, RequestId};

use crate::amount::Amount;
use crate::spend::Consent;
use crate::{
    balance, customers, deposit, deposit_status, list, names, order, payments, receipt, reclaim, send,
    statement,
};

// Each `--wait` follows a request or a deposit to its end, and so saves polling; there is no gain to measure. It is off because
// that takes as long as the chains do. Turn it on when the next step needs the result. No journal entry covers it.
#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Make the key of a new account.
    New,
    /// Show the key as 24 words (BIP 39), to write down.
    Backup,
    /// Make the key file again from its 24 words, which are read from standard input.
    Restore,
    /// Show your own deposit address, which any Basalt wallet can pay.
    Deposit(deposit::Args),
    /// Pay to have every node look for deposits to the addresses of a range of your customers.
    Watch(customers::WatchArgs),
    /// List the deposit addresses of a range of your customers.
    Addresses(customers::AddressesArgs),
    /// Show where your 20 newest deposits are.
    Deposits(deposit_status::Args),
    /// Tell the node of a payment to your deposit address, if the node that gave you the address is gone.
    Announce {
        /// The Basalt transaction, or one of its outputs as TXID:VOUT.
        #[arg(value_parser = names::payment)]
        txid: (Txid, Option<u32>),
        /// The index of the output that pays you. The node asks for it if it cannot find the transaction.
        #[arg(long, value_name = "N")]
        vout: Option<u32>,
        /// The address's fee limit, if you chose one that is not a power of two.
        #[arg(long, value_name = "AMOUNT")]
        max_fee: Option<Amount>,
        /// The number of the customer whose address was paid.
        #[arg(long, value_name = "N")]
        customer: Option<u32>,
        /// Follow it until it is saved.
        #[arg(long)]
        wait: bool,
    },
    /// Take back the payments to your deposit addresses that were not forwarded within a week.
    Reclaim(reclaim::Args),
    /// Reclaim such payments straight into your present deposit addresses, each for the same customer.
    Redeposit(reclaim::RedepositArgs),
    /// Show what an account holds. With --genesis, also prove what it held at the last snapshot.
    Balance {
        /// Someone else's account.
        #[arg(value_parser = names::account)]
        account: Option<Bech32Key>,
    },
    /// Show the present fee and the expected wait of a withdrawal.
    Quote {
        /// Such as 0.05btc or 5000000sat.
        amount: Amount,
        /// The recipient's Basalt address, or a bitcoin: link.
        address: Option<String>,
    },
    /// Be paid on Basalt. If it fails, is interrupted or waits, run it again: that never makes a second withdrawal.
    ///
    /// It needs a --reference, and then pays once however often it is run, on any machine. With --new, the wallet makes one up.
    Withdraw {
        /// What the recipient gets, such as 0.05btc or 5000000sat. The fee comes on top. With `all`, the recipient gets
        /// whatever the account holds at the time, less the present fee or --max-fee.
        amount: send::HowMuch,
        /// The recipient's Basalt address, or a bitcoin: link.
        address: String,
        /// Wait rather than pay a higher fee than this. The default is twice the market's fee. To raise it, run the
        /// command again with a higher one.
        #[arg(long, value_name = "AMOUNT")]
        max_fee: Option<Amount>,
        #[command(flatten)]
        options: order::PaymentOptions,
    },
    /// Pay another Larkspur account. There is a small fee, and a larger one if the account is new.
    Transfer {
        /// Such as 0.05btc or 5000000sat.
        amount: Amount,
        /// The recipient's account, which starts with lark1.
        #[arg(value_parser = names::account)]
        account: Bech32Key,
        #[command(flatten)]
        options: order::PaymentOptions,
    },
    /// Pay a list. It checks every row first. Run it again after any failure, on any machine: each row is paid once.
    Pay(list::PayArgs),
    /// Take back every row of a list that no block has recorded. Each costs the fee of a transfer, and uses its reference up.
    CancelList(list::ListArgs),
    /// Write a payment, a list, or a spender's appointment or revocation to a file, for a key that is kept offline. It needs only --account.
    Prepare(list::PrepareArgs),
    /// Show and sign a file from `prepare`. It needs no node.
    Sign(list::SignArgs),
    /// Send a file from `sign`. It needs no key, and may be run again.
    Submit(list::SubmitArgs),
    /// List the keys that may pay from the account, and what each has left of its daily limit.
    Spenders,
    /// List your requests, newest first, with what to do about those that are held up.
    Payments(payments::Args),
    /// Show every change of your saved balance in a range of days or heights. The node must keep the index.
    Statement(statement::Args),
    /// Write a file which proves that a withdrawal was paid. It needs a node and a Basalt server.
    Receipt(receipt::WriteArgs),
    /// Check a file from `receipt`, with --genesis and one Basalt block that you trust. It needs no node.
    CheckReceipt(receipt::CheckArgs),
    /// Write a file which proves what an account held at the last snapshot. It needs a node and a Basalt server.
    ProveBalance(balance::ProveArgs),
    /// Check a file from `prove-balance`, with --genesis and one Basalt block that you trust. It needs no node.
    CheckBalance(balance::CheckArgs),
    /// Make this key eligible for the committee.
    Advertise {
        /// The key file of a producer key that gives way to this one, for good.
        #[arg(long, value_name = "FILE")]
        replaces: Option<PathBuf>,
        #[command(flatten)]
        options: order::Options,
    },
    /// Send an earlier request again, if a node has lost it. That never makes a second one.
    Resend {
        /// Its id.
        #[arg(value_parser = names::request_id)]
        id: RequestId,
        /// Follow it until it is paid.
        #[arg(long)]
        wait: bool,
    },
    /// Raise the maximum fee of a withdrawal that is waiting. It keeps its id, and is paid once.
    Reprice {
        /// Its id.
        #[arg(value_parser = names::request_id)]
        id: RequestId,
        /// The new maximum. The default is twice the market's fee.
        #[arg(long, value_name = "AMOUNT")]
        max_fee: Option<Amount>,
        #[command(flatten)]
        consent: Consent,
        /// Follow it until it is paid.
        #[arg(long)]
        wait: bool,
    },
    /// Take back a request that no block has recorded. That costs the fee of a transfer.
    Cancel {
        /// Its id.
        #[arg(value_parser = names::request_id, required_unless_present = "reference")]
        id: Option<RequestId>,
        /// Its reference, in place of the id. This works even if the node has lost the request.
        #[arg(long, value_name = "TEXT", value_parser = names::reference, conflicts_with = "id")]
        reference: Option<Reference>,
        /// Follow the cancellation until it is saved.
        #[arg(long)]
        wait: bool,
    },
    /// Look a withdrawal up.
    Status {
        /// Its id, or its number in the queue of all accounts' withdrawals, which is not its nonce.
        #[arg(required_unless_present = "reference")]
        id: Option<names::Name>,
        /// Its reference, in place of the id.
        #[arg(long, value_name = "TEXT", value_parser = names::reference, conflicts_with = "id")]
        reference: Option<Reference>,
        /// Follow it until it is paid.
        #[arg(long)]
        wait: bool,
    },
}

impl Command {
    /// Whether it asks no node, or only for what any node knows, however far behind it is.
    pub(crate) fn is_timeless(&self) -> bool {
        matches!(
            self,
            Self::New
                | Self::Backup
                | Self::Restore
                | Self::Sign(_)
                | Self::CheckReceipt(_)
                | Self::CheckBalance(_)
                | Self::Reclaim(_)
        ) || matches!(self, Self::Addresses(args) if args.without_node)
    }
}
