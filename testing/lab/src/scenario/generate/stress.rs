//! The presets that each press on one thing.

use std::ops::Range;

use primitives::Sats;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Scale;
use super::load::{
    BUSIEST_DEPOSITS_PER_HOUR, BUSIEST_PER_HOUR, DEPOSITS_PER_HOUR, FLOOD_PER_HOUR, LEAD_BLOCKS, MEAN_COIN,
    PEAK_PER_HOUR, POOLS, USUAL_PER_HOUR, epoch_seconds, usual,
};
use super::traffic::{HOUR, Traffic};
use crate::scenario::{
    AccountId, Action, BLOCK_SECONDS, FederationSize, Kind, OPENING_MARKET_RATE, Recipient, Via, Who,
};

const BLOCK: f64 = BLOCK_SECONDS as f64;
/// How many leaders are struck, the blocks from one to the next, and for how many each stays down.
const FAILOVERS: u32 = 12;
const FAILOVER_GAP_BLOCKS: f64 = 30.0;
const DOWN_BLOCKS: f64 = 18.0;
/// A little under what Basalt's blocks hold.
const COINS_SWEPT_PER_HOUR: f64 = 7_500.0;
/// Time is cut into spells of this many blocks, and each signer is down for a spell with this chance.
const SPELL_BLOCKS: f64 = 20.0;
const DOWN_CHANCE: f64 = 0.03;

/// Kills and hangs take turns. Half come just as a block arrives, which is in the middle of a seal and a payout.
///
/// The first gap is not measured and ends with no fault, since on a busy machine the nodes are still starting then.
pub(super) fn failover(traffic: &mut Traffic, scale: Scale) -> Range<f64> {
    let (who, gap) = (Who::Leader, FAILOVER_GAP_BLOCKS * BLOCK);
    for number in 0..FAILOVERS {
        let at = f64::from(number + 2) * gap + if number % 4 < 2 { 0.0 } else { BLOCK / 2.0 };
        let (fault, cure) = match number % 2 {
            0 => (Action::Kill { who }, Action::Restart { who }),
            _ => (Action::Pause { who }, Action::Resume { who }),
        };
        traffic.event(at, fault);
        traffic.event(at + DOWN_BLOCKS * BLOCK, cure);
    }
    gap..peak(traffic, scale, 0.0..f64::from(FAILOVERS + 2) * gap).end
}

/// The flood meets a recycle. The usual load goes on until Basalt has had room for every sweep.
pub(super) fn flood(traffic: &mut Traffic, scale: Scale) -> Range<f64> {
    let start = (epoch_seconds(scale) - f64::from(LEAD_BLOCKS) * BLOCK).max(0.0);
    let hours = (scale.outputs as f64 / COINS_SWEPT_PER_HOUR).max(2.0);
    usual(traffic, scale, 0.0..start + hours * HOUR);
    traffic.withdrawals(start..start + HOUR, (FLOOD_PER_HOUR - USUAL_PER_HOUR) * scale.load);
    start..start + HOUR
}

/// It is the only withdrawal, so every figure on waits is its own. The vault's coins are all of the mean size.
pub(super) fn whale(traffic: &mut Traffic, scale: Scale) -> Range<f64> {
    let sats = Sats(MEAN_COIN.saturating_mul(scale.outputs as u64).0 / 5 * 4);
    let recipient = Recipient { to: 0, kind: Kind::P2wpkh };
    traffic.event(0.0, Action::Withdraw { account: AccountId(0), recipient, sats });
    0.0..BLOCK
}

/// The day runs on until its recycle has begun.
pub(super) fn busiest_day(traffic: &mut Traffic, scale: Scale) -> Range<f64> {
    let day = 0.0..epoch_seconds(scale) + f64::from(LEAD_BLOCKS) * BLOCK;
    traffic.withdrawals(day.clone(), BUSIEST_PER_HOUR * scale.load);
    traffic.deposits(day.clone(), BUSIEST_DEPOSITS_PER_HOUR * scale.load);
    day
}

pub(super) fn capacity(traffic: &mut Traffic, scale: Scale) -> Range<f64> {
    peak(traffic, scale, 0.0..HOUR)
}

/// Nothing else happens, so that an idle network's cost can be taken off. Seals are most of that cost, and would
/// drown the recycle's, so the pools slow down tenfold at the boundary. Any sooner, and the election would be void.
/// The last event keeps the run going.
pub(super) fn recycle(traffic: &mut Traffic, scale: Scale, producers: &[f64]) -> Range<f64> {
    let (boundary, lead) = (epoch_seconds(scale), f64::from(LEAD_BLOCKS) * BLOCK);
    for (producer, share) in producers.iter().enumerate().take(POOLS) {
        traffic.event(boundary, Action::Hashrate { producer, share: share / 10.0 });
    }
    traffic.event(boundary + lead, Action::Feerate { sat_per_vb: OPENING_MARKET_RATE });
    0.0..boundary + lead
}

/// In every epoch the last device is restarted, and the one before it comes back with an empty disk.
pub(super) fn long_run(traffic: &mut Traffic, scale: Scale) -> Range<f64> {
    let (epoch, devices) = (epoch_seconds(scale), FederationSize::default().n);
    let (restarted, wiped) = (Who::Device(devices - 1), Who::Device(devices - 2));
    for start in (0..scale.epochs).map(|number| f64::from(number) * epoch) {
        traffic.event(start + 0.5 * epoch, Action::Kill { who: restarted });
        traffic.event(start + 0.5 * epoch, Action::Restart { who: restarted });
        for action in
            [Action::Kill { who: wiped }, Action::Wipe { who: wiped }, Action::Restart { who: wiped }]
        {
            traffic.event(start + 0.7 * epoch, action);
        }
    }
    peak(traffic, scale, 0.0..f64::from(scale.epochs) * epoch)
}

/// Each recycle meets one or two draws of the outages, so it takes many epochs to measure what they cost on average.
pub(super) fn outages(traffic: &mut Traffic, scale: Scale, seed: u64) -> Range<f64> {
    let end = (f64::from(scale.epochs) + 0.5) * epoch_seconds(scale);
    strike_seats(traffic, scale, end, seed);
    usual(traffic, scale, 0.0..end)
}

/// Nobody withdraws, so the recycle at the end has every forward's output to move.
pub(super) fn deposits(traffic: &mut Traffic, scale: Scale, seed: u64) -> Range<f64> {
    let day = 0.0..epoch_seconds(scale);
    let end = day.end + 2.0 * SPELL_BLOCKS * BLOCK;
    strike_seats(traffic, scale, end, seed);
    traffic.deposits_via(Via::Address, day.clone(), DEPOSITS_PER_HOUR * scale.load);
    traffic
        .event(day.end + f64::from(LEAD_BLOCKS) * BLOCK, Action::Feerate { sat_per_vb: OPENING_MARKET_RATE });
    day
}

/// Until `end`, each device and each pool is down for some of the spells. Pools that share a process share its spells.
fn strike_seats(traffic: &mut Traffic, scale: Scale, end: f64, seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(1);
    let spell = SPELL_BLOCKS * BLOCK;
    let devices = (0..FederationSize::default().n).map(Who::Device);
    for who in devices.chain((0..scale.keys.min(POOLS).min(scale.nodes)).map(Who::Producer)) {
        for start in (1..(end / spell) as u32).map(|number| f64::from(number) * spell) {
            if rng.random_bool(DOWN_CHANCE) {
                traffic.event(start, Action::Kill { who });
                traffic.event(start + spell - 1.0, Action::Restart { who });
            }
        }
    }
}

fn peak(traffic: &mut Traffic, scale: Scale, span: Range<f64>) -> Range<f64> {
    traffic.withdrawals(span.clone(), PEAK_PER_HOUR * scale.load);
    traffic.deposits(span.clone(), DEPOSITS_PER_HOUR);
    span
}
