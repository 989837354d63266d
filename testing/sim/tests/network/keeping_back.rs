//! All 15 devices keep back what is signed, and replay it later. `Trial` checks the three guarantees on fees throughout.

use basalt::Divergence;
use primitives::Sats;
use sim::{FederationSize, Topology, Trial};

use crate::seconds;

fn fifteen_devices(topology: Topology) -> Trial {
    let mut trial = Trial::new(Topology { federation: FederationSize::FIFTEEN, followers: 0, ..topology }, 0);
    trial.takes_address_deposits = true;
    trial.cluster.diverge(Divergence { estimate_spread: 1.0 / 9.0, mempool_lag_ms: 100 });
    trial
}

#[test]
fn what_was_kept_back_through_recycles_and_a_spike_in_fees_wrongs_nobody_when_it_is_replayed() {
    let mut trial = fifteen_devices(Topology { coins: 30, ..Topology::default() });
    trial.cluster.keep_back(0.7);
    for market_rate in [5, 900, 5] {
        trial.cluster.set_market_rate(market_rate);
        trial.work_for(seconds(12)).unwrap();
    }

    trial.cluster.keep_back(0.0);
    trial.replays = true;
    let summary = trial.finish().unwrap();

    assert!(summary.recycles >= 2 && summary.deposits > 0 && summary.forwarded > 0);
}

#[test]
fn a_high_market_and_replays_take_the_reserve_towards_the_limit_and_not_beyond() {
    let limit = Sats(4_000_000);
    let mut trial = fifteen_devices(Topology { coins: 40, daily_fee_limit: limit, ..Topology::default() });
    trial.cluster.set_market_rate(900);
    trial.cluster.keep_back(0.5);
    trial.replays = true;

    trial.work_for(seconds(30)).unwrap();
    trial.cluster.replay_all();

    let in_use = trial.checker.check_fee_guarantees(&trial.cluster, &trial.users).unwrap();
    assert!(in_use > 0.25, "only {in_use} of the limit was in use, so it was never tried");
}

#[test]
fn consolidations_that_are_kept_back_past_their_epoch_wrong_nobody_when_they_are_replayed() {
    let mut trial =
        Trial::new(Topology { coins: 120, cramped: true, signs_blocks: true, ..Topology::default() }, 0);
    trial.cluster.keep_back(0.5);
    trial.work_for(seconds(25)).unwrap();

    trial.cluster.keep_back(0.0);
    trial.replays = true;
    assert!(trial.finish().unwrap().recycles > 0);
    let ledger = trial.cluster.ledger();
    let stays = |tx: &bitcoin::Transaction| {
        let spent = tx.input[0].previous_output;
        let from = ledger.transaction(&spent.txid).map(|it| &it.output[spent.vout as usize].script_pubkey);
        tx.output.len() == 1 && from == Some(&tx.output[0].script_pubkey)
    };
    let mined = (1..=ledger.height()).flat_map(|height| &ledger.block_at(height).unwrap().txdata);
    assert!(mined.filter(|tx| stays(tx)).count() > 5);
}
