//! An exchange's day with the Python example, while its workers and its node are killed. `scripts/exchange-day` runs a whole one.

use std::time::{Duration, Instant};

use crate::network::{NODES, Network, Pace, Process, repository};

const OWN_NODE: &str = "producer-3";

#[tokio::test]
async fn an_exchanges_books_match_its_statement_and_both_chains_although_its_workers_and_its_node_are_killed()
{
    let (count, basalt_block_ms) =
        std::env::var("EXCHANGE_DAY").map_or(("400".into(), 500), |count| (count, 3_000));
    let mut network =
        Network::founded_at(Pace { epoch_blocks: 2_880, emergency_delay: 4_032, basalt_block_ms }).await;
    network.configure(OWN_NODE, |config| config.api.get_or_insert_default().index = true);
    NODES.into_iter().for_each(|node| network.start(node));
    let mut python = network.program(repository(".venv/bin/python"));
    python.arg("-B").arg(repository("crates/larkspur/tests/product/day.py"));
    python.args([&count, env!("CARGO_BIN_EXE_larkspur")]).env("LARKSPUR_NODE", network.url(OWN_NODE));
    let mut day = Process::start(&mut python, &network.path("day.log"));

    let (mut kills, mut born) = (0, Instant::now());
    while !day.has_ended() {
        tokio::time::sleep(Duration::from_millis(100)).await;
        if !network.path("trading").exists() {
            born = Instant::now();
        } else if born.elapsed().as_secs() >= [4, 20, 1, 35][kills % 4] {
            network.kill(OWN_NODE);
            network.start(OWN_NODE);
            (kills, born) = (kills + 1, Instant::now());
        }
    }

    assert!(day.succeeds().await && kills > 0, "{}", network.read("day.log"));
    network.run(&["audit", "--genesis", "genesis.json"]).await.unwrap();
    println!("{}The node was killed {kills} times.", network.read("day.log"));
}
