//! Writing a withdrawal's receipt, and checking one with no node.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use api::{MAX_PAGE, PageQuery, RequestStatus, State};
use audit::{Borsh, Proven, RECEIPT_VERSION, Receipt, Unproven};
use basalt_client::CheckedChain;
use bitcoin::BlockHash;
use books::step::Raw;
use chain::{Body, Genesis, Header, Reference};
use primitives::{BasaltHeight, Bech32Key, Height, RequestId, text};
use serde::de::DeserializeOwned;
use serde_json::json;

use super::follow::own_if_numbered;
use super::names::{self, Name};
use super::walk::{Walker, found, waypoints};
use super::{Wallet, files, with_retries};
use crate::amount::Amount;
use crate::files::read_genesis;
use crate::output::{advise, name_of};

/// Room for decades of Basalt's headers.
const MAX_RECEIPT_MIB: u64 = 512;

#[derive(clap::Args)]
pub(super) struct WriteArgs {
    /// The withdrawal's id, or its number in the queue.
    #[arg(required_unless_present = "reference")]
    id: Option<Name>,
    /// Its reference, in place of the id.
    #[arg(long, value_name = "TEXT", value_parser = names::reference, conflicts_with = "id")]
    reference: Option<Reference>,
    /// The file to write, for `wallet check-receipt`.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(clap::Args)]
pub(super) struct CheckArgs {
    /// The file that `wallet receipt` wrote.
    file: PathBuf,
    /// The hash of a block on Basalt's best chain, from the payout's up to the last before the receipt was written. Get it from a source
    /// that you trust, and never from whoever gave you the receipt. Without it, your Basalt server is asked.
    #[arg(long, value_name = "HASH", value_parser = |pasted: &str| names::hash::<BlockHash>(pasted, "a block's hash"))]
    block: Option<BlockHash>,
}

impl Wallet {
    pub(super) async fn write_receipt(
        &self,
        WriteArgs { id, reference, out }: WriteArgs,
    ) -> anyhow::Result<()> {
        files::refuse_to_replace(&out)?;
        let name = match id {
            Some(name) => name,
            None => Name::Id(self.payment_with(&reference.clone().unwrap_or_default()).await?),
        };
        let (status, node) = self.look_even_if_behind(name).await?;
        let payment = status.withdrawal.as_ref().and_then(|it| it.payment);
        let (Some(height), Some(paid_at)) = (status.height, payment.and_then(|it| it.basalt_height)) else {
            let problem = format!(
                "only a withdrawal that is paid has a receipt, and this request is {}",
                name_of(status.state)
            );
            return Err(advise(
                problem,
                format!("Follow it with `larkspur wallet status {} --wait`.", status.id),
            )
            .into());
        };
        // The node's own copy will do for want of another. A request is signed for one genesis, and a false one cannot fake an output.
        let genesis = match self.known_genesis().await? {
            Some(genesis) => genesis,
            None => with_retries(async || self.node.genesis().await).await?,
        };
        let basalt = self.own_basalt().await?;
        let tip = basalt.height().await?;
        if tip < paid_at {
            let problem = format!("your Basalt server has not reached {paid_at}, which holds the payout");
            return Err(api::Error { retryable: true, ..advise(problem, "Let it catch up.") }.into());
        }

        let (start, founding) = found(&genesis, &basalt).await?;
        let waypoints = waypoints(&node, start.height()).await?;
        let mut walker =
            Walker::new(&basalt, start, genesis.basalt.block, genesis.extensions.basalt_proof()).await?;
        for height in waypoints.into_iter().filter(|&height| height < paid_at).chain([paid_at]) {
            walker.go_to(height).await?;
        }
        let mut walk = walker.finish().1;
        // A reorg can leave several payouts in one block.
        let payout =
            walk.iter().rposition(|it| Some(it.payout.0.compute_txid()) == payment.map(|it| it.txid));
        let payout = payout.ok_or_else(|| disagreement("it does not show the payout that the node names"))?;
        walk.truncate(payout + 1);
        let (body, headers) =
            self.blocks_between(height, walk[payout].relies_on().unwrap_or_default()).await?;
        let mut chain = checked_chain(&genesis, &basalt).await?;
        let (basalt_headers, trusted) = (chain.extend_to(tip).await?, chain.hash_at(tip).await?);
        let receipt = Receipt {
            version: RECEIPT_VERSION,
            genesis: genesis.hash(),
            request: status.id,
            body: Borsh(body),
            headers: headers.into_iter().map(Borsh).collect(),
            founding: Raw::without_witnesses(&founding),
            walk,
            basalt_headers: basalt_headers.into_iter().map(Raw).collect(),
        };
        let proven = receipt.check(&genesis, trusted).map_err(disagreement)?;
        ensure!(self.is_asked_for(&proven, name, reference)?, disagreement("it is that of another payment"));
        files::write_new(&out, &receipt)?;
        self.show_proven(&proven, ("wrote", out.display().to_string()))
    }

    /// The request, and the client that has shown it. A receipt is checked against the user's own Basalt server, so a node that may be
    /// behind cannot make a false one.
    async fn look_even_if_behind(&self, name: Name) -> anyhow::Result<(RequestStatus, api::Client)> {
        let refusal = match self.look(name, None).await {
            Ok(status) => return Ok((status, self.node.clone())),
            Err(refusal) => refusal,
        };
        let node = self.node.even_if_behind();
        let found = match name {
            Name::Id(id) => node.request(id).await,
            Name::Seq(seq) => node.withdrawal(seq).await,
        };
        let paid = found.ok().flatten().filter(|it| it.state == State::Paid).ok_or(refusal)?;
        Ok((own_if_numbered(paid, name, self.account()?)?, node))
    }

    /// The node has said which request to prove, so a true receipt can still be a stranger's.
    fn is_asked_for(
        &self,
        proven: &Proven,
        name: Name,
        reference: Option<Reference>,
    ) -> anyhow::Result<bool> {
        Ok(match (name, reference) {
            (_, Some(reference)) => proven.reference == reference && proven.account == self.owner()?,
            (Name::Id(id), None) => proven.id == id,
            (Name::Seq(seq), None) => {
                proven.seq == seq && self.account()?.is_none_or(|it| it == proven.account)
            }
        })
    }

    /// A node can name a saved payment even while it cannot show the account.
    async fn payment_with(&self, reference: &Reference) -> anyhow::Result<RequestId> {
        match self.request_with(self.owner()?, reference).await? {
            Some(request) if request.action.is_payment() => Ok(request.id()),
            _ => self.id_of(reference).await,
        }
    }

    /// The body of the block at `first`, and the headers from there to `last`.
    async fn blocks_between(&self, first: Height, last: Height) -> anyhow::Result<(Body, Vec<Header>)> {
        let (mut body, mut headers, mut next) = (None, Vec::new(), first);
        while next <= last {
            let limit = (last.since(next) + 1).min(MAX_PAGE as u64) as usize;
            let page = PageQuery { from: Some(next.0), limit: Some(limit) };
            let blocks = with_retries(async || self.node.raw_blocks(page).await).await?.items;
            ensure!(
                !blocks.is_empty(),
                "the node has no block at {next}, though the payout relies on {last}"
            );
            next = next.plus(blocks.len() as u64);
            headers.extend(blocks.iter().map(|it| it.header));
            body = body.or(blocks.into_iter().next().map(|it| it.body));
        }
        Ok((body.ok_or_else(|| disagreement(Unproven::OtherLarkspur))?, headers))
    }

    /// It calls no node.
    pub(super) async fn check_receipt(&self, CheckArgs { file, block }: &CheckArgs) -> anyhow::Result<()> {
        let (genesis, receipt) = (self.genesis_to_check("receipt")?, read::<Receipt>(file, "receipt")?);
        let paid_at = receipt.paid_at().with_context(|| format!("{} holds no payout", file.display()))?;
        let (trusted, tip) = self.trusted_block(&genesis, paid_at, *block).await?;
        let proven = receipt.check(&genesis, trusted);
        let mut proven =
            proven.map_err(|why| proves_nothing(file, why, block.and(Some(paid_at)), "receipt"))?;
        proven.confirmations += tip.map_or(0, |tip| tip.0.saturating_sub(paid_at.0));
        self.show_proven(&proven, ("", "The receipt proves this payment.".into()))
    }

    pub(super) fn genesis_to_check(&self, what: &str) -> anyhow::Result<Genesis> {
        let advice = format!(
            "Give it with --genesis. Get it from a source that you trust, and never from whoever gave you the {what}."
        );
        let missing = || advise(format!("checking a {what} takes the network's genesis file"), advice);
        read_genesis(self.genesis.as_ref().ok_or_else(missing)?)
    }

    /// The block that the user has `given`, or else the one at `height` on the user's Basalt server, with that server's checked tip.
    pub(super) async fn trusted_block(
        &self,
        genesis: &Genesis,
        height: BasaltHeight,
        given: Option<BlockHash>,
    ) -> Result<(BlockHash, Option<BasaltHeight>), api::Error> {
        let ask_the_server = async {
            let basalt = self.connect_to_basalt().await?;
            let mut chain = checked_chain(genesis, &basalt).await?;
            Ok::<_, basalt_client::Error>((chain.hash_at(height).await?, Some(chain.tip().await?.0)))
        };
        match given {
            Some(block) => Ok((block, None)),
            None => ask_the_server.await.map_err(|error| advise(error, look_up(height))),
        }
    }

    fn show_proven(&self, proven: &Proven, last_row: (&str, String)) -> anyhow::Result<()> {
        let address = api::address_of(&proven.script);
        let mut rows = vec![("id", proven.id.to_string()), ("from", Bech32Key(proven.account).to_string())];
        rows.extend((!proven.reference.is_empty()).then(|| ("reference", proven.reference.to_string())));
        rows.extend([
            ("to", address.clone().unwrap_or_default()),
            ("amount", Amount(proven.amount).to_string()),
            ("output", proven.output.to_string()),
            ("mined at", proven.basalt_height.to_string()),
            ("confirmations", format!("at least {}", proven.confirmations)),
            last_row,
        ]);
        let mut json = serde_json::to_value(proven)?;
        json["address"] = json!(address);
        self.output.show(&json, &rows)
    }
}

/// The server's chain from the block that genesis names.
pub(super) async fn checked_chain<'a>(
    genesis: &Genesis,
    basalt: &'a basalt_client::Client,
) -> Result<CheckedChain<'a>, basalt_client::Error> {
    let start = genesis.basalt;
    CheckedChain::new(basalt, start.height, start.block, genesis.extensions.basalt_proof()).await
}

fn look_up(height: BasaltHeight) -> String {
    format!("Look up the hash of {height} at a source that you trust, and give it with --block.")
}

/// `wanted` is the height of the payout, if the user has named a block.
pub(super) fn proves_nothing(
    file: &Path,
    why: Unproven,
    wanted: Option<BasaltHeight>,
    what: &str,
) -> api::Error {
    let what_to_do = match wanted {
        Some(height) if why == Unproven::OtherBasalt => look_up(height),
        _ => format!("Ask for a new {what}."),
    };
    advise(format!("{} proves nothing: {why}", file.display()), what_to_do)
}

/// A file that the wallet's `command` has written.
pub(super) fn read<T: DeserializeOwned>(file: &Path, command: &str) -> anyhow::Result<T> {
    let bytes =
        files::bytes_up_to(file, MAX_RECEIPT_MIB).with_context(|| format!("reading {}", file.display()))?;
    let bytes = bytes.with_context(|| format!("{} is over {MAX_RECEIPT_MIB} MiB", file.display()))?;
    let parse = || anyhow::Ok(serde_json::from_str(&text::decode(&bytes)?)?);
    parse().with_context(|| format!("{} is not a file from `wallet {command}`", file.display()))
}

fn disagreement(why: impl std::fmt::Display) -> api::Error {
    let problem = format!("the node and your Basalt server give no valid receipt: {why}");
    advise(
        problem,
        "Run the command again, in case Basalt has just reorganized. If that fails, name another node with --node.",
    )
}
