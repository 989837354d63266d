//! Refusing a flag of the whole wallet where the command would not read it, since its owner may be relying on it.
//!
//! Every command takes `--node`, `--ca-cert` and `--key`, which only say where things are. A variable in the environment serves many
//! commands, so it is never an error.

use clap::parser::ValueSource;
use clap::{ArgMatches, FromArgMatches};

use crate::command::Command;
use crate::output::advise;

#[derive(Clone, Copy, PartialEq)]
enum Flag {
    Account,
    Basalt,
    Genesis,
    Credential,
}

/// The flags that were typed.
pub(crate) struct Typed(Vec<(Flag, &'static str)>);

impl Typed {
    pub(crate) fn check(&self, command: &Command) -> Result<(), api::Error> {
        let Some(&(flag, name)) = self.0.iter().find(|(flag, _)| !reads(command, *flag)) else {
            return Ok(());
        };
        let advice = match flag {
            Flag::Genesis | Flag::Basalt => {
                "Leave it out. Only deposit addresses, reclaims, receipts and balances are checked against Basalt. Any other answer is your node's word."
            }
            Flag::Account | Flag::Credential => "Leave it out.",
        };
        Err(advise(format!("{name} does not apply to this command"), advice))
    }
}

fn reads(command: &Command, flag: Flag) -> bool {
    use Command::{
        Addresses, Balance, CheckBalance, CheckReceipt, Deposit, New, ProveBalance, Quote, Receipt, Reclaim,
        Redeposit, Restore,
    };

    match (flag, command) {
        (Flag::Credential, Deposit(args)) => args.faucet.is_some(),
        (Flag::Credential, _) => false,
        (Flag::Account, New | Restore | Quote { .. } | CheckReceipt(_) | CheckBalance(_)) => false,
        (Flag::Account, ProveBalance(args)) => args.account.is_none(),
        (Flag::Account, Balance { account }) => account.is_none(),
        (Flag::Account, _) => true,
        (Flag::Basalt | Flag::Genesis, Addresses(args)) => !args.without_node,
        (
            Flag::Basalt | Flag::Genesis,
            Deposit(_)
            | Reclaim(_)
            | Redeposit(_)
            | Receipt(_)
            | CheckReceipt(_)
            | Balance { .. }
            | ProveBalance(_)
            | CheckBalance(_),
        ) => true,
        (Flag::Basalt | Flag::Genesis, _) => false,
    }
}

impl FromArgMatches for Typed {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let flags = [
            ("watched", Flag::Account, "--account"),
            ("genesis", Flag::Genesis, "--genesis"),
            ("basalt", Flag::Basalt, "--basalt"),
            ("credential", Flag::Credential, "--credential"),
        ];
        // A command's matches have the wallet's flags too.
        let matches = matches.subcommand().map_or(matches, |(_, it)| it);
        let is_typed = |id: &str| {
            matches.ids().any(|it| it == id) && matches.value_source(id) == Some(ValueSource::CommandLine)
        };
        Ok(Self(flags.into_iter().filter(|it| is_typed(it.0)).map(|(_, flag, name)| (flag, name)).collect()))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|typed| *self = typed)
    }
}

/// It adds no flag of its own.
impl clap::Args for Typed {
    fn augment_args(command: clap::Command) -> clap::Command {
        command
    }

    fn augment_args_for_update(command: clap::Command) -> clap::Command {
        command
    }
}
