//! What the owner can say about a list on the command line.

use bitcoin::Denomination;

use crate::amount::{Amount, unit_named};

/// Each of these needs the argument `file`, so that none is dropped in silence where there is no list.
#[derive(Clone, Default, clap::Args)]
#[group(id = "about_the_list", multiple = true, requires = "file")]
#[command(next_help_heading = "Reading the list")]
pub(crate) struct Options {
    /// The sum of all rows, paid or not, from your own records. Without a prompt, it is needed.
    #[arg(long, value_name = "AMOUNT")]
    pub(crate) total: Option<Amount>,
    /// The heading of the references, if it is not `reference`.
    #[arg(long, value_name = "HEADING")]
    pub(super) reference_column: Option<String>,
    /// The heading of the recipients, if it is not `address`.
    #[arg(long, value_name = "HEADING")]
    pub(super) address_column: Option<String>,
    /// The heading of the amounts, if it is not `amount`.
    #[arg(long, value_name = "HEADING")]
    pub(super) amount_column: Option<String>,
    /// The heading of a column that has no bearing on what is paid. Give it once for each.
    #[arg(long, value_name = "HEADING")]
    pub(super) ignore_column: Vec<String>,
    /// The unit of the amounts, if the file does not give it.
    #[arg(long, value_name = "btc|sat", value_parser = unit)]
    pub(super) unit: Option<Denomination>,
    /// What marks decimals, if no row shows whether 1,500 is a fraction.
    #[arg(long, value_name = "point|comma", value_parser = mark)]
    pub(super) decimal_mark: Option<char>,
    /// Take new references such as 007 and JAN-01 as they stand. Only for a file that no spreadsheet will ever save. Another
    /// spelling of a used reference is refused all the same.
    // It lets a program use any reference; there is no gain to measure. It is off because a spreadsheet
    // rewrites such references, and the rows are then paid again. See journal/reading-a-list.md.
    #[arg(long)]
    pub(crate) exact_references: bool,
}

fn unit(name: &str) -> Result<Denomination, &'static str> {
    unit_named(name).ok_or("give btc or sat")
}

fn mark(name: &str) -> Result<char, &'static str> {
    match name.to_lowercase().as_str() {
        "point" | "dot" | "." => Ok('.'),
        "comma" | "," => Ok(','),
        _ => Err("give point or comma"),
    }
}
