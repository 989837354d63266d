//! The server in the hard hour: payouts among sweeps, a herd fetching a full block, and a busy faucet.
//!
//! Run it with `cargo bench -p basalt --bench server_load`. The clients share the server's process.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use basalt::control::Client;
use basalt::server::{Config, Server};
use bitcoin::consensus::encode::serialize_hex;
use bitcoin::{OutPoint, Txid};
use primitives::{BasaltHeight, Epoch, Sats};
use rayon::prelude::*;
use serde_json::json;
use tokio::task::JoinSet;
use vault::Tier;
use vault::testing::{self, Keyring, POOL_WEIGHTS};

const SWEEPS: u32 = 50;
const SWEEP_INPUTS: u32 = 80;
const PAYOUTS: u32 = 2000;
const PAYOUT_INPUTS: u32 = 2;
const COIN: Sats = Sats(1_000_000);

#[tokio::main]
async fn main() -> Result<()> {
    let keyring = Keyring::new(Epoch(1), &POOL_WEIGHTS, BasaltHeight(4032));
    let coins = SWEEPS * SWEEP_INPUTS + PAYOUTS * PAYOUT_INPUTS;
    let genesis_outputs = vec![keyring.vault().output(COIN); coins as usize];
    let genesis = basalt::genesis_block(&genesis_outputs).txdata[0].compute_txid();
    let sweeps = signed(&keyring, genesis, 0, SWEEPS, SWEEP_INPUTS)?;
    let mut payouts = signed(&keyring, genesis, SWEEPS * SWEEP_INPUTS, PAYOUTS, PAYOUT_INPUTS)?.into_iter();

    let dir = tempfile::tempdir()?;
    let server = Server::bind(Config {
        data_dir: dir.path().into(),
        credential: "bench".into(),
        acceptance_log: Some(dir.path().join("log")),
        genesis_outputs,
        ..Config::default()
    });
    let server = server.await?;
    let (address, client) = (server.address(), Client::new(server.address(), "bench")?);
    tokio::spawn(server.serve());

    let mut alone = Vec::new();
    for payout in payouts.by_ref().take(20) {
        alone.push(send(client.clone(), payout).await?);
    }
    report("a payout alone", alone);
    let sweeping: JoinSet<_> = sweeps.into_iter().map(|sweep| send(client.clone(), sweep)).collect();
    let (sweeping, mut among_sweeps) = (tokio::spawn(sweeping.join_all()), Vec::new());
    while !sweeping.is_finished()
        && let Some(payout) = payouts.next()
    {
        among_sweeps.push(send(client.clone(), payout).await?);
    }
    report("a payout among the sweeps", among_sweeps);
    report("a sweep, all sent at once", sweeping.await?.into_iter().collect::<Result<_>>()?);

    let start = Instant::now();
    let block = client.mine(1).await?[0];
    report("mining and syncing a full block", vec![start.elapsed()]);
    for nodes in [80, 1000] {
        let (http, url) = (reqwest::Client::new(), format!("http://{address}/rest/block/{block}.bin"));
        let fetches: JoinSet<_> = (0..nodes).map(|_| fetch(http.get(&url))).collect();
        report("fetching it, all at once", fetches.join_all().await.into_iter().collect::<Result<_>>()?);
    }

    let mut payments = Vec::new();
    for _ in 0..10_000 {
        let start = Instant::now();
        client.faucet(vec![keyring.vault().output(COIN)], None).await?;
        payments.push(start.elapsed());
    }
    report("a faucet payment", payments);
    Ok(())
}

/// `count` spends of `inputs` genesis coins each, from coin `first` on, in hex.
fn signed(keyring: &Keyring, genesis: Txid, first: u32, count: u32, inputs: u32) -> Result<Vec<String>> {
    let vault = keyring.vault();
    let sign = |index| {
        let coins = (0..inputs).map(|input| OutPoint::new(genesis, first + index * inputs + input));
        let change = vault.output(Sats((COIN.0 - 2000) * u64::from(inputs)));
        let tx = testing::spend(vault.leaf(Tier::Normal), coins, vec![change]);
        let spent = vec![vault.output(COIN); inputs as usize];
        let signed = keyring.sign(Tier::Normal, &tx, &spent, keyring.signers().seats());
        Ok(serialize_hex(&signed.context("no quorum")?))
    };
    (0..count).into_par_iter().map(sign).collect()
}

async fn send(client: Client, hex: String) -> Result<Duration> {
    let start = Instant::now();
    client.rpc::<Txid>("sendrawtransaction", json!([hex])).await?;
    Ok(start.elapsed())
}

async fn fetch(request: reqwest::RequestBuilder) -> Result<Duration> {
    let start = Instant::now();
    let mut response = request.send().await?.error_for_status()?;
    while response.chunk().await?.is_some() {}
    Ok(start.elapsed())
}

fn report(what: &str, mut times: Vec<Duration>) {
    times.sort();
    if let (Some(median), Some(worst)) = (times.get(times.len() / 2), times.last()) {
        println!("{what:<32} {:>6} times   median {median:>9.1?}   worst {worst:>9.1?}", times.len());
    }
}
