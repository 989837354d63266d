//! Faults of every kind, dealt from a shuffled deck. They overlap and may take a quorum away, but each is undone,
//! so a run must end with everything paid.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::scenario::{Action, ChainTime, Ledger, OPENING_MARKET_RATE, Who};

/// Seconds of chain time from one fault to the next, and for which one lasts. About four hold at once.
const GAP: Range<u32> = 30..200;
const DURATION: Range<u32> = 60..900;
/// A full disk shows only when there is something to write. So it stays full for three blocks with no partition.
const TIME_TO_BITE: f64 = 90.0;
/// The pools that are worth hitting.
const POOLS: usize = 8;

#[derive(Clone, Copy)]
enum Kind {
    Crash,
    Wipe,
    StaleDisk,
    Corrupt,
    FullDisk,
    Pause,
    Skew,
    Partition,
    BasaltCrash,
    BasaltPause,
    BasaltReorg,
    LarkspurReorg,
    Fees,
    Pin,
}

/// Faults until `end`, and what undoes them. In the second half one device is hostile too.
pub(super) fn draw(end: f64, devices: usize, keys: usize, seed: u64) -> Vec<(f64, Action)> {
    use Kind::*;
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(1);
    let nodes: Vec<Who> =
        (0..devices).map(Who::Device).chain((0..keys.min(POOLS)).map(Who::Producer)).collect();
    let mut events = vec![(end / 2.0, Action::Compromise { who: Who::Device(rng.random_range(0..devices)) })];
    let (mut deck, mut busy_until, mut at) = (Vec::new(), BTreeMap::<Who, f64>::new(), 0.0);
    let (mut split_until, mut whole_until) = (0.0, 0.0);
    while at < end {
        let Some(kind) = deck.pop() else {
            deck = vec![Crash, Crash, Wipe, StaleDisk, Corrupt, FullDisk, Pause, Pause, Skew, Partition];
            deck.extend([BasaltCrash, BasaltPause, BasaltReorg, LarkspurReorg, Fees, Pin]);
            deck.shuffle(&mut rng);
            continue;
        };
        at += f64::from(rng.random_range(GAP));
        let mut idle = nodes.clone();
        idle.push(Who::Basalt);
        idle.retain(|who| busy_until.get(who).is_none_or(|&until| until < at));
        idle.retain(|&who| (who == Who::Basalt) == matches!(kind, BasaltCrash | BasaltPause | BasaltReorg));
        idle.shuffle(&mut rng);
        let Some(&who) = idle.first() else { continue };
        let from = if matches!(kind, Partition) { at.max(whole_until) } else { at };
        let mut until = from + f64::from(rng.random_range(DURATION));
        match kind {
            Partition => split_until = until.max(split_until),
            FullDisk => {
                whole_until = at.max(split_until) + TIME_TO_BITE;
                until = until.max(whole_until);
            }
            _ => {}
        }
        busy_until.insert(who, until);
        let (doing, undoing) = actions(kind, who, at, &idle, &mut rng);
        events.extend(doing.into_iter().map(|action| (from, action)));
        events.extend(undoing.into_iter().map(|action| (until, action)));
    }
    with_reboots(events, seed)
}

/// Half of the nodes that are killed lose their machine's memory too. That is drawn apart, so the other faults do not depend on it.
fn with_reboots(events: Vec<(f64, Action)>, seed: u64) -> Vec<(f64, Action)> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(2);
    let and_reboot = |(at, action)| {
        let reboot = match action {
            Action::Kill { who } if who != Who::Basalt && rng.random() => Some((at, Action::Reboot { who })),
            _ => None,
        };
        std::iter::once((at, action)).chain(reboot)
    };
    events.into_iter().flat_map(and_reboot).collect()
}

fn actions(
    kind: Kind,
    who: Who,
    at: f64,
    shuffled: &[Who],
    rng: &mut impl Rng,
) -> (Vec<Action>, Vec<Action>) {
    let (kill, restart) = (Action::Kill { who }, Action::Restart { who });
    match kind {
        Kind::Crash | Kind::BasaltCrash => (vec![kill], vec![restart]),
        Kind::Wipe => (vec![kill, Action::Wipe { who }], vec![restart]),
        Kind::StaleDisk => {
            let from = ChainTime((at * rng.random::<f64>()).floor());
            (vec![kill, Action::StaleDisk { who, from }], vec![restart])
        }
        Kind::Corrupt => (vec![kill, Action::Corrupt { who }], vec![restart]),
        Kind::FullDisk => (vec![Action::FillDisk { who }], vec![kill, restart]),
        Kind::Pause | Kind::BasaltPause => (vec![Action::Pause { who }], vec![Action::Resume { who }]),
        Kind::Skew => {
            let millis = rng.random_range(-5_000..=5_000);
            (vec![Action::SkewClock { who, millis }], vec![Action::SkewClock { who, millis: 0 }])
        }
        Kind::Partition => {
            let side = shuffled.iter().copied().take(rng.random_range(1..=12)).collect();
            (vec![Action::Partition { sides: vec![Vec::new(), side], silent: false }], vec![Action::Heal])
        }
        // Six deep could undo a credit, which must halt the network until its operators act.
        Kind::BasaltReorg => (
            vec![Action::Reorg {
                chain: Ledger::Basalt,
                depth: rng.random_range(1..=5),
                lost_deposits: None,
            }],
            vec![],
        ),
        Kind::LarkspurReorg => (
            vec![Action::Reorg {
                chain: Ledger::Larkspur,
                depth: rng.random_range(1..=14),
                lost_deposits: None,
            }],
            vec![],
        ),
        Kind::Fees => (
            vec![Action::Feerate { sat_per_vb: rng.random_range(1..=60).into() }],
            vec![Action::Feerate { sat_per_vb: OPENING_MARKET_RATE }],
        ),
        Kind::Pin => {
            (vec![Action::Pin { sat_per_vb: Some(rng.random_range(1..=20).into()), blocks: None }], vec![])
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_full_disk_lasts_through_three_blocks_with_no_partition() {
        for seed in 0..200 {
            let mut events = draw(10_000.0, 15, 8, seed);
            events.sort_by(|(a, _), (b, _)| a.total_cmp(b));
            let (mut is_split, mut last, mut full) = (false, 0.0, BTreeMap::new());
            for (at, action) in events {
                full.values_mut().filter(|_| !is_split).for_each(|whole_for| *whole_for += at - last);
                last = at;
                match action {
                    Action::Partition { .. } => is_split = true,
                    Action::Heal => is_split = false,
                    Action::FillDisk { who } => _ = full.insert(who, 0.0),
                    Action::Kill { who } => {
                        assert!(full.remove(&who).is_none_or(|time| time >= TIME_TO_BITE), "seed {seed}")
                    }
                    _ => {}
                }
            }
        }
    }
}
