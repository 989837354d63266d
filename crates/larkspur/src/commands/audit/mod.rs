//! `larkspur audit`: fetches the two chains for the `audit` crate, and prints its verdict.

mod memory;
mod progress;
mod sources;
mod verdict;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;
use api::{Client, Committee};
use audit::{Finding, Freshness, Replay, Report, SignerLog, VaultHistory};
use chain::Genesis;
use store::SharedStore;
use vault::Vault;

use self::memory::Memory;
use self::progress::Progress;
use self::sources::{Sources, blame_basalt, with_retries};
use self::verdict::{WhoSigned, fail, show};
use wallet::output::Output;
use wallet::read_genesis;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Any node's API, as a source of blocks. It is not trusted.
    #[arg(
        long,
        env = "LARKSPUR_NODE",
        hide_env_values = true,
        value_name = "URL",
        default_value = "http://127.0.0.1:7780"
    )]
    node: String,
    /// Trust only the certificate authorities in this PEM file, instead of the system's.
    #[arg(long, env = "LARKSPUR_CA_CERT", value_name = "FILE")]
    ca_cert: Option<PathBuf>,
    /// A Basalt server that you trust. If the URL holds a password, give it in the variable, since others can see a command line.
    #[arg(
        long,
        env = "LARKSPUR_BASALT",
        hide_env_values = true,
        value_name = "URL",
        default_value = "127.0.0.1:8332"
    )]
    basalt: String,
    /// The network's genesis file. Without it the node's is used: then check the hash that is printed.
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// Also name who signed each of the vault's inputs, with totals by key. Basalt is then read once more, with its witnesses.
    // It says whose keys signed a spend. It is off because of that reading, whose time was not measured. Turn it on after a
    // theft or a shortfall. See journal/operators.md.
    #[arg(long)]
    signers: bool,
    /// Where to keep what has been checked, so that the next audit reads only what is new. The default is the user's cache.
    #[arg(long, env = "LARKSPUR_AUDIT_MEMORY", value_name = "FOLDER")]
    memory: Option<PathBuf>,
    /// Forget what earlier audits have checked.
    #[arg(long)]
    from_genesis: bool,
    #[command(flatten)]
    output: Output,
}

/// What the two chains show.
struct Verdict {
    outcome: Result<(Report, Freshness), Finding>,
    /// A theft, which no other finding may hide.
    theft: Option<Finding>,
    offices: Vec<Vault>,
    signed: Option<WhoSigned>,
}

#[tokio::main]
pub(crate) async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let outcome = audit(&args).await;
    let Some(finding) = outcome.as_ref().err().and_then(|error| error.downcast_ref::<Finding>()) else {
        return args.output.finish(outcome);
    };
    if matches!(finding, Finding::BasaltMoved | Finding::FalseBasalt(_)) {
        return args.output.finish(outcome);
    }
    fail(args.output, finding, None, None)
}

async fn audit(args: &Args) -> anyhow::Result<ExitCode> {
    // The list of committees takes a roll call, and comes before the blocks and the seals.
    let node = Client::new(&args.node).even_if_behind();
    let sources = Sources {
        node: node.with_tls(args.ca_cert.as_deref()).context("reading --ca-cert")?.into(),
        basalt: basalt_client::Client::connect_trusting(&args.basalt, args.ca_cert.clone())
            .await
            .map_err(blame_basalt)?
            .into(),
        progress: Progress::new(),
    };
    let genesis = Arc::new(match &args.genesis {
        Some(file) => read_genesis(file)?,
        None => with_retries(|| sources.node.genesis()).await?,
    });
    if args.genesis.is_none() {
        eprintln!(
            "warning: the node chose genesis {}, and a false one can make honest signers look like thieves. Check that hash, or give --genesis.",
            genesis.hash()
        );
    }

    let mut memory = Memory::open(args.memory.as_deref(), genesis.hash())?;
    if args.from_genesis || !is_of_these_chains(&sources, &genesis, memory.store()).await? {
        memory = memory.emptied()?;
    }
    let verdict = judge(args, &sources, &genesis, memory.store()).await;
    sources.progress.finish();
    memory.close()?;

    let Verdict { outcome, theft, offices, signed } = verdict?;
    // After a theft, the operators must learn whose keys were used before they make the vault whole.
    match (outcome, theft) {
        (Ok((report, freshness)), None) => show(args.output, &genesis, &offices, &report, freshness, signed),
        (Ok(_), Some(finding)) | (Err(finding), None) => fail(args.output, &finding, None, signed),
        (Err(finding), Some(theft)) if finding.is_conclusive() => {
            fail(args.output, &finding, Some(&theft).filter(|&it| *it != finding), signed)
        }
        (Err(finding), Some(theft)) => fail(args.output, &theft, Some(&finding), signed),
    }
}

/// Whether what earlier audits have left in `store` is part of the chains that the sources show.
async fn is_of_these_chains(
    sources: &Sources,
    genesis: &Arc<Genesis>,
    store: SharedStore,
) -> anyhow::Result<bool> {
    if !sources.bears_out(&store).await? {
        eprintln!(
            "warning: this Basalt server lacks a block that was buried at the last audit, so this one starts from genesis."
        );
        return Ok(false);
    }
    let Ok(last) = Replay::open(genesis.clone(), store).map(|replay| replay.tip()) else { return Ok(false) };
    if sources.contradicts(last).await {
        eprintln!(
            "warning: this node has another block in place of {last}, which the last audit took as final, so this one starts from genesis."
        );
        return Ok(false);
    }
    Ok(true)
}

async fn judge(
    args: &Args,
    sources: &Sources,
    genesis: &Arc<Genesis>,
    store: SharedStore,
) -> anyhow::Result<Verdict> {
    let mut history = sources.open_history(genesis, &store).await?;
    sources.read_basalt(&mut history, &store).await?;
    // A theft is a verdict even if the node then refuses to answer, or serves nonsense.
    compare(args, sources, genesis, &history, &store).await.map_err(|error| {
        let is_conclusive = error.downcast_ref().is_some_and(Finding::is_conclusive);
        history.theft().filter(|_| !is_conclusive).map_or(error, Into::into)
    })
}

async fn compare(
    args: &Args,
    sources: &Sources,
    genesis: &Arc<Genesis>,
    history: &VaultHistory,
    store: &SharedStore,
) -> anyhow::Result<Verdict> {
    let words = if history.theft().is_none() { sources.await_seal(genesis, history).await? } else { None };
    // Both chains grow meanwhile. Each thing is fetched after those that it must account for.
    let claimed = with_retries(|| sources.node.working_committees()).await?;
    let mut replay = Replay::open(genesis.clone(), store.clone())?;
    let seals = sources.seals(genesis, replay.seatings()).await?;
    let mut later = history.clone();
    sources.read_basalt(&mut later, store).await?;

    let end = replay.expect(seals, history)?;
    sources.read_larkspur(&mut replay, end, &later, store).await?;
    let replay = replay.finish(|done, all| {
        sources.progress.show(format!("deriving the vault's addresses: {done} of {all}"))
    });

    let (mut signed, mut unnamed) = (None, None);
    if args.signers {
        let vaults = replay.whole_vaults();
        let (entries, finding) =
            sources.read_signers(SignerLog::new(vaults.iter().cloned()), genesis, history).await?;
        let totals = audit::signer_totals(&entries, vaults.iter().map(Vault::signers));
        (signed, unnamed) = (Some(WhoSigned { entries, totals }), finding);
    }

    let stolen = sources.find_stolen(&replay, &later).await?;
    let theft = later.theft().or(stolen);
    let rescan = sources.read_again(replay.rescan_for(history)).await?;
    sources.progress.show("comparing the two chains".into());
    let offices = Vec::from_iter(replay.offices().cloned());
    let agrees = |(index, claim)| offices.get(index).is_some_and(|vault| is_the_same(claim, vault));
    let false_claim = (!claimed.iter().enumerate().all(agrees)).then_some(Finding::FalseCommittees);
    let outcome = match (replay.reconcile(history, &rescan), unnamed) {
        (Err(finding), _) if finding.is_conclusive() => Err(finding),
        (_, Some(finding)) | (Err(finding), None) => Err(finding),
        (Ok(report), None) => false_claim
            .map_or_else(|| replay.check_is_up_to_date(history, words.as_ref()), Err)
            .map(|freshness| (report, freshness)),
    };
    Ok(Verdict { outcome, theft, offices, signed })
}

fn is_the_same(claim: &Committee, vault: &Vault) -> bool {
    let members = vault.signers().members().iter().map(|member| (member.key, member.weight));
    (claim.epoch, claim.script.as_script()) == (vault.epoch(), vault.script_pubkey())
        && claim.devices == vault.signers().devices()
        && members.eq(claim.members.iter().map(|member| (member.key, member.weight)))
}
