//! The flag by which a command finds the operator's cookie.

use std::path::PathBuf;

use anyhow::Context;
use api::Client;

#[derive(clap::Args)]
pub(super) struct Cookie {
    /// The node's data directory, which holds the operator's cookie.
    #[arg(long, value_name = "DIR", default_value = "/var/lib/larkspur")]
    data_dir: PathBuf,
}

impl Cookie {
    pub(super) fn operator(&self, node: &Client) -> anyhow::Result<Client> {
        node.as_operator(&self.data_dir)
            .with_context(|| format!("reading the cookie in {}", self.data_dir.display()))
    }
}
