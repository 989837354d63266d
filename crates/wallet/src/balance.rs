//! Showing a balance, proving it as of a snapshot, and checking such a proof with no node.

use std::path::PathBuf;

use anyhow::Context;
use api::{AccountProof, ClientError, ErrorCode, ProofQuery};
use audit::{BALANCE_PROOF_VERSION, BalanceProof, Borsh, Mined, ProvenBalance};
use bitcoin::BlockHash;
use books::step::{Raw, Step};
use books::walk::Walk;
use chain::{Genesis, Header};
use primitives::{Bech32Key, Height, Key, Sats};
use serde_json::json;

use super::pages::Pages;
use super::receipt::{checked_chain, proves_nothing, read};
use super::walk::Walker;
use super::{Wallet, files, names, with_retries};
use crate::amount::Amount;
use crate::output::advise;

/// Those of about a year, which still fit the file. A node could otherwise send headers for ever.
const MOST_HEADERS: usize = 1_000_000;
const MOST_PAGES: usize = 100;

#[derive(clap::Args)]
pub(super) struct ProveArgs {
    /// Someone else's account.
    #[arg(value_parser = names::account)]
    pub(super) account: Option<Bech32Key>,
    /// The file to write, for `wallet check-balance`.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(clap::Args)]
pub(super) struct CheckArgs {
    /// The file that `wallet prove-balance` wrote.
    file: PathBuf,
    /// The hash of a block on Basalt's best chain, from that of the proof's last payout up to the last before the proof was written. Get it
    /// from a source that you trust, and never from whoever gave you the proof. Without it, your Basalt server is asked.
    #[arg(long, value_name = "HASH", value_parser = |pasted: &str| names::hash::<BlockHash>(pasted, "a block's hash"))]
    block: Option<BlockHash>,
}

/// The node has answered, and what it gave does not fit the user's own Basalt.
#[derive(Debug, thiserror::Error)]
#[error("the node's proof of the balance does not hold: {0}")]
struct Disproved(String);

impl Wallet {
    pub(super) async fn balance(&self, key: Option<Bech32Key>) -> anyhow::Result<()> {
        let key = key.map_or_else(|| self.owner().map(Bech32Key), Ok)?;
        let (genesis, account) = (self.trusted_genesis().await?, self.node.account(key.0).await?);
        let (latest, saved) = (account.latest.balance, account.saved.balance);
        let whose_word = if genesis.is_some() { ", on the node's word alone" } else { "" };
        let mut rows =
            vec![("account", key.to_string()), ("balance", format!("{}{whose_word}", Amount(latest)))];
        let undoable = format!("{} at the last seal; what came since could still be undone", Amount(saved));
        rows.extend((saved != latest).then_some(("saved", undoable)));
        let Some(genesis) = genesis else { return self.output.show(&account, &rows) };

        // A node that has no proof now must not keep the balance from being shown, so it is asked only once.
        let proof = async { self.prove(&genesis, key.0, self.nodes_proof(key.0).await?).await };
        let mut json = serde_json::to_value(account)?;
        match proof.await {
            Ok((_, proven)) => {
                rows.push(("proved", in_words(&proven)));
                if let Some(more) =
                    latest.max(saved).checked_sub(proven.balance).filter(|it| *it > Sats::ZERO)
                {
                    eprintln!(
                        "warning: the node shows {} more than is proved. Only its word says that this has come since the snapshot.",
                        Amount(more)
                    );
                }
                json["proved"] = json!(proven);
            }
            Err(error) if error.is::<Disproved>() => return Err(with_advice(error)),
            Err(error) => {
                rows.push(("proved", "nothing".into()));
                eprintln!("warning: none of this balance is proved: {error:#}");
                (json["proved"], json["unproved_because"]) = (json!(null), json!(format!("{error:#}")));
            }
        }
        self.output.show(&json, &rows)
    }

    pub(super) async fn prove_balance(&self, ProveArgs { account, out }: ProveArgs) -> anyhow::Result<()> {
        files::refuse_to_replace(&out)?;
        let key = account.map_or_else(|| self.owner(), |it| Ok(it.0))?;
        let advice = "Give it with --genesis. Get it from a source that you trust, since a node could prove any balance from a false one.";
        let missing = || advise("proving a balance takes the network's genesis file", advice);
        let genesis = self.known_genesis().await?.ok_or_else(missing)?;
        let given = with_retries(async || self.nodes_proof(key).await).await?;
        let (proof, proven) = self.prove(&genesis, key, given).await.map_err(with_advice)?;
        files::write_new(&out, &proof)?;
        self.show_balance(&proven, ("wrote", out.display().to_string()))
    }

    /// It calls no node.
    pub(super) async fn check_balance(&self, CheckArgs { file, block }: &CheckArgs) -> anyhow::Result<()> {
        let (genesis, proof) =
            (self.genesis_to_check("proof")?, read::<BalanceProof>(file, "prove-balance")?);
        let height = proof.anchored_at().with_context(|| format!("{} holds no payout", file.display()))?;
        let (trusted, _) = self.trusted_block(&genesis, height, *block).await?;
        let proven = proof.check(&genesis, trusted);
        let proven = proven.map_err(|why| proves_nothing(file, why, block.and(Some(height)), "proof"))?;
        self.show_balance(&proven, ("", "The file says nothing of what the account has held since.".into()))
    }

    /// The node's part of a proof. In an emergency the snapshot is so far back that its headers come in pages.
    async fn nodes_proof(&self, key: Key) -> Result<AccountProof, ClientError> {
        let node = self.node.even_if_behind();
        let page = async |from| node.account_proof_page(key, ProofQuery { from: Some(from) }).await;
        let mut proof = match node.account_proof(key).await {
            // Release 0.4.0 has no pages.
            Err(refusal) if refusal.code() == Some(ErrorCode::NotReady) => {
                page(Height::ZERO).await.or(Err(refusal))?
            }
            whole => return whole,
        };
        for _ in 1..MOST_PAGES {
            let Some(from) = proof.next.filter(|_| proof.headers.len() < MOST_HEADERS) else { break };
            let mut later = with_retries(async || page(from).await).await?;
            // A header has a bounded size, and what a node sends in its place has none.
            if later.headers.iter().any(|it| it.decode::<Header>().is_err()) {
                return Ok(later);
            }
            proof.headers.append(&mut later.headers);
            proof =
                AccountProof { next: later.next, buried: later.buried, waypoints: later.waypoints, ..proof };
        }
        let too_far =
            || advise("the node's snapshot is too far back for a proof", "Ask another node.").into();
        if proof.next.is_none() { Ok(proof) } else { Err(too_far()) }
    }

    /// Joins what the node has `given` to genesis, along the user's own Basalt server.
    async fn prove(
        &self,
        genesis: &Genesis,
        account: Key,
        given: AccountProof,
    ) -> anyhow::Result<(BalanceProof, ProvenBalance)> {
        let unreadable = |error: std::io::Error| Disproved(format!("it cannot be read: {error}"));
        let headers = given.headers.iter().map(|it| it.decode::<Header>().map(Borsh));
        let headers = headers.collect::<Result<Vec<_>, _>>().map_err(unreadable)?;
        let (rows, body) =
            (given.rows.decode().map_err(unreadable)?, given.body.decode().map_err(unreadable)?);
        let goal = headers.last().ok_or_else(|| Disproved("it has no header".into()))?.0.height;

        let basalt = self.own_basalt().await?;
        let tip = basalt.height().await?;
        if tip < given.buried {
            let problem =
                format!("your Basalt server has not reached {}, on which the proof rests", given.buried);
            return Err(api::Error { retryable: true, ..advise(problem, "Let it catch up.") }.into());
        }
        let mut chain = checked_chain(genesis, &basalt).await?;
        let basalt_headers = Vec::from_iter(chain.extend_to(tip).await?.into_iter().map(Raw));
        let trusted = chain.hash_at(tip).await?;

        let mined =
            Mined::up_to(trusted, genesis, &basalt_headers).map_err(|why| Disproved(why.to_string()))?;
        let (walk, mut steps) = self.nodes_walk(genesis, &mined, goal).await?;
        if !has_reached(&steps, goal) {
            let mut walker = Walker::along(&basalt, chain, walk);
            for height in given.waypoints.into_iter().filter(|&height| height <= given.buried) {
                walker.go_to(height).await?;
            }
            walker.read_until(given.buried, |steps| has_reached(steps, goal)).await?;
            steps.extend(walker.finish().1);
        }
        steps.truncate(
            steps.iter().position(|it| it.relies_on() == Some(goal)).map_or(steps.len(), |it| it + 1),
        );

        let proof = BalanceProof {
            version: BALANCE_PROOF_VERSION,
            genesis: genesis.hash(),
            account,
            rows: Borsh(rows),
            body: Borsh(body),
            headers,
            walk: steps,
            basalt_headers,
        };
        let proven = proof.check(genesis, trusted).map_err(|why| Disproved(why.to_string()))?;
        Ok((proof, proven))
    }

    /// The steps that the node keeps, as far as they are true and needed. They save reading old blocks, which a pruned server lacks.
    async fn nodes_walk(
        &self,
        genesis: &Genesis,
        mined: &Mined<'_>,
        goal: Height,
    ) -> Result<(Walk, Vec<Step>), ClientError> {
        let (mut walk, mut steps, mut pages) =
            (Walk::from_genesis(genesis), Vec::new(), Pages::starting_at(Some(0)));
        while let Some(page) =
            pages.next(async |from| self.node.even_if_behind().walk(from.unwrap_or_default()).await).await?
        {
            for step in page {
                let is_needed = |it: &Step| it.relies_on() <= Some(goal) && !has_reached(&steps, goal);
                // Only a step that moves on counts, or a node could send the same ones for ever.
                let moves_on = |it: &Step| {
                    it.height > walk.height()
                        || it.payout.0.input.first().is_some_and(|it| it.previous_output == walk.baton())
                };
                match step.decode().ok().filter(is_needed).filter(moves_on) {
                    Some(step) if mined.pass(&mut walk, &step).is_ok() => steps.push(step),
                    _ => return Ok((walk, steps)),
                }
            }
        }
        Ok((walk, steps))
    }

    fn show_balance(&self, proven: &ProvenBalance, last_row: (&str, String)) -> anyhow::Result<()> {
        let rows =
            [("account", Bech32Key(proven.account).to_string()), ("proved", in_words(proven)), last_row];
        self.output.show(proven, &rows)
    }
}

fn has_reached(steps: &[Step], goal: Height) -> bool {
    steps.last().is_some_and(|it| it.relies_on() >= Some(goal))
}

fn in_words(proven: &ProvenBalance) -> String {
    let what = if proven.exists { Amount(proven.balance).to_string() } else { "no such account".into() };
    let (block, time) = (proven.block.height, crate::statement::range::in_utc(proven.committed_ms));
    format!("{what} in the snapshot of block {block}, from before {time}")
}

fn with_advice(error: anyhow::Error) -> anyhow::Error {
    let advice = "Run the command again, in case Basalt has just reorganized. If that fails, do not use this node. Name another with --node.";
    if error.is::<Disproved>() { advise(error, advice).into() } else { error }
}
