//! What is still there after SIGKILL.

use std::io::Write;

use basalt::Rate;
use basalt::log::{self, Event};
use basalt::server::Config;
use serde_json::{Value, json};

use crate::process::{Basalt, command, config, genesis_coin, output, spend};

#[tokio::test(flavor = "multi_thread")]
async fn no_announced_block_is_lost_when_a_busy_miner_is_killed() {
    let dir = tempfile::tempdir().unwrap();
    let config = Config { block_interval_ms: Some(0), ..config(dir.path()) };
    let mut announced: Vec<Value> = Vec::new();
    for blocks_before_the_kill in 1..=20 {
        let basalt = Basalt::start(&config);
        for tip in &announced {
            assert_eq!(basalt.call("getblockhash", json!([tip["height"]])).await, tip["hash"]);
        }
        for _ in 0..blocks_before_the_kill {
            basalt.control.faucet(vec![output(1000); 200], None).await.unwrap();
            announced.push(basalt.call("waitfornewblock", json!([])).await);
        }
    }
}

#[tokio::test]
async fn coins_stale_blocks_and_the_market_rate_survive_a_kill() {
    let dir = tempfile::tempdir().unwrap();
    let (config, coin) = (config(dir.path()), genesis_coin(&config(dir.path())));
    let (undone, undone_hex) = spend(coin, 99_000);
    let (kept, kept_hex) = spend(coin, 98_000);
    let basalt = Basalt::start(&config);
    basalt.call("sendrawtransaction", json!([undone_hex])).await;
    let stale = basalt.control.mine(2).await.unwrap()[0];
    basalt.control.reorg(2).await.unwrap();
    basalt.call("sendrawtransaction", json!([kept_hex])).await;
    let tip = basalt.control.mine(1).await.unwrap()[0];
    basalt.control.set_market_rate(Rate::from_sat_per_kvb(2500)).await.unwrap();
    drop(basalt);

    let basalt = Basalt::start(&config);
    assert_eq!(basalt.call("getbestblockhash", json!([])).await, json!(tip));
    assert_eq!(basalt.call("gettxout", json!([kept.txid, 0])).await["confirmations"], 1);
    for gone in [coin, undone] {
        assert_eq!(basalt.call("gettxout", json!([gone.txid, 0])).await, Value::Null);
    }
    let stale = basalt.call("getblock", json!([stale])).await;
    assert_eq!([&stale["confirmations"], &stale["tx"][1]], [&json!(-1), &json!(undone.txid)]);
    assert_eq!(basalt.call("estimatesmartfee", json!([1])).await["feerate"], 0.000025);
    basalt.control.reorg(1).await.unwrap();
    assert_eq!(basalt.call("getrawmempool", json!([])).await, json!([kept.txid]));
}

#[tokio::test]
async fn the_acceptance_log_goes_on_after_a_kill_that_tore_its_last_line() {
    let dir = tempfile::tempdir().unwrap();
    let config = Config {
        genesis_outputs: [vec![output(100_000)], basalt::faucet::endowment()].concat(),
        ..config(dir.path())
    };
    let path = config.acceptance_log.clone().unwrap();
    let (paid, hex) = spend(genesis_coin(&config), 99_000);
    let basalt = Basalt::start(&config);
    for _ in 0..2 {
        basalt.call("sendrawtransaction", json!([hex])).await;
    }
    basalt.control.mine(1).await.unwrap();
    drop(basalt);
    std::fs::OpenOptions::new().append(true).open(&path).unwrap().write_all(b"{\"ms\":17").unwrap();
    Basalt::start(&config).control.reorg(1).await.unwrap();

    let story = log::read(&path).unwrap().filter_map(|record| match record.unwrap().event {
        Event::Started { height, .. } => Some(format!("started at {height}")),
        Event::Filled => Some("filled".into()),
        Event::Connected { height, .. } => Some(format!("+{height}")),
        Event::Disconnected { height, .. } => Some(format!("-{height}")),
        Event::MarketRate { .. } => None,
        Event::Accepted { txid, vsize, fee, tx } => {
            assert_eq!((txid, &bitcoin::consensus::encode::serialize_hex(&tx)), (paid.txid, &hex));
            Some(format!("{} sats for {vsize} vB", fee.to_sat()))
        }
    });
    assert_eq!(
        story.collect::<Vec<_>>().join(", "),
        "started at 0, 1000 sats for 96 vB, filled, +1, started at 1, -1, +1, +2"
    );
}

#[test]
fn a_data_directory_of_another_chain_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    drop(Basalt::start(&config(dir.path())));
    let exit =
        command(&Config { genesis_outputs: vec![output(7777)], ..config(dir.path()) }).output().unwrap();
    assert!(!exit.status.success());
    assert!(String::from_utf8_lossy(&exit.stderr).contains("other genesis outputs"));
}

#[tokio::test]
async fn a_signed_chain_goes_on_only_under_its_own_block_key() {
    let dir = tempfile::tempdir().unwrap();
    let signed = |seed: &[u8]| config(dir.path()).signed_by(&primitives::SecretKey::from_seed(seed));
    drop(Basalt::start(&signed(b"miner")));

    for config in [config(dir.path()), signed(b"other")] {
        let exit = command(&config).output().unwrap();
        assert!(String::from_utf8_lossy(&exit.stderr).contains("not this `block_key`"));
    }
    Basalt::start(&signed(b"miner")).control.mine(1).await.unwrap();
}
