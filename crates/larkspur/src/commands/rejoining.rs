//! The commands of `larkspur device` for the operator of a cold device.

use anyhow::ensure;
use api::{BlockRef, Client, Vouch};
use primitives::Height;

use super::cookie::Cookie;
use wallet::output::Output;

#[derive(clap::Args)]
pub(super) struct Order {
    /// The highest `sealed` block in the status of any node, running or not.
    #[arg(long, value_name = "HEIGHT:HASH", value_parser = read_block, required_unless_present = "new_network")]
    block: Option<BlockRef>,
    /// No node has ever sealed a block.
    #[arg(long, conflicts_with = "block")]
    new_network: bool,
    /// Do not wait for the devices in these seats. If one of them holds a later block as final, saved withdrawals can be lost.
    #[arg(long, value_name = "SEATS", value_delimiter = ',')]
    absent: Vec<u8>,
    /// Go on although the members object or cannot be heard. If they know of a later block that is final, saved withdrawals can be lost.
    #[arg(long)]
    without_members: bool,
    /// Forget all that the device has signed. That is only for a record which names something that no node has.
    #[arg(long)]
    discard_record: bool,
    /// Wait for no device and no member, drop the floor, and go on although a peer or Basalt shows a later block. If that is true, saved withdrawals can be lost.
    #[arg(long)]
    force: bool,
}

impl Order {
    pub(super) async fn run(self, node: &Client, cookie: &Cookie, output: Output) -> anyhow::Result<()> {
        let (Self { block, absent, without_members, discard_record, force, .. }, operator) =
            (self, cookie.operator(node)?);
        let block = match block {
            Some(block) => block,
            None => genesis_of_a_new_network(node).await?,
        };
        let vouch =
            Vouch { block: Some(block), newest_seal: None, absent, without_members, discard_record, force };
        let rejoining = operator.vouch(vouch).await?;
        let outcome = if rejoining.cold { "is still cold" } else { "is warm" };
        let mut rows = vec![("", format!("The override is ordered, and this device {outcome}."))];
        rows.extend(rejoining.reason.clone().map(|reason| ("still waits", reason)));
        output.show(&rejoining, &rows)
    }
}

async fn genesis_of_a_new_network(node: &Client) -> anyhow::Result<BlockRef> {
    let sealed = node.status().await?.sealed;
    ensure!(
        sealed.height == Height::ZERO,
        "the network is not new, since block {} is final; use `--block`",
        sealed.height
    );
    Ok(sealed)
}

pub(super) async fn status(node: &Client, cookie: &Cookie, output: Output) -> anyhow::Result<()> {
    let rejoining = cookie.operator(node)?.rejoining().await?;
    let reason = rejoining.reason.clone().unwrap_or("This node waits for no other device.".into());
    output.show(&rejoining, &[("", reason)])
}

pub(super) async fn confirm_disk(node: &Client, cookie: &Cookie, output: Output) -> anyhow::Result<()> {
    let rejoining = cookie.operator(node)?.confirm_disk().await?;
    let outcome = if rejoining.cold { "becomes warm once it has read Basalt" } else { "is warm" };
    let mut rows = vec![("", format!("The disk is confirmed, and this device {outcome}."))];
    rows.extend(rejoining.reason.clone().map(|reason| ("still waits", reason)));
    output.show(&rejoining, &rows)
}

fn read_block(text: &str) -> Result<BlockRef, &'static str> {
    let block = text.split_once(':').and_then(|(height, hash)| {
        Some(BlockRef { height: Height(height.parse().ok()?), hash: hash.parse().ok()? })
    });
    block.ok_or("a block is its height, a colon and the 64 digits of its hash")
}
