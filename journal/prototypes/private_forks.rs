//! How often a miner can fork Larkspur 12 deep, with public tickets and with secret ones, and against nodes that demand a lead.
//!
//! `rustc -O private_forks.rs && ./private_forks`. Time is counted in mean block intervals, of which a day has 2,880.

const DEPTH: usize = 12;
const LONGEST: usize = 60;
const DAYS: f64 = 36_500.0;

/// The times of a Poisson process, from SplitMix64.
fn tickets(rate: f64, mut seed: u64) -> Vec<f64> {
    let mut now = 0.0;
    let next = || {
        seed = seed.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mut bits = (seed ^ seed >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        now -= (1.0 - ((bits ^ bits >> 31) >> 11) as f64 / (1u64 << 53) as f64).ln() / rate;
        now
    };
    std::iter::repeat_with(next).take_while(|&it| it < DAYS * 2_880.0).collect()
}

/// The days between forks that overtake at least 12 honest blocks by `lead`, and the share of its tickets that the miner keeps off the
/// public chain. A lead of 0 is a tie, which the earlier slot wins. The miner withholds only from where `dares` says so, by its own tickets.
fn play(honest: &[f64], own: &[f64], lead: usize, dares: impl Fn(f64, &[f64]) -> bool) -> (f64, f64) {
    let (mut forks, mut withheld, mut withheld_to, mut next, mut base) = (0, 0, 0, 0, 0);
    while base + LONGEST + 1 < honest.len() && next + 2 * LONGEST < own.len() {
        while own[next] < honest[base] {
            next += 1;
        }
        if dares(honest[base], &own[next..]) {
            withheld += next + DEPTH - withheld_to.max(next);
            withheld_to = next + DEPTH;
            let wins = |&n: &usize| own[next + n + lead - 1] < honest[base + n + usize::from(lead > 0)];
            if let Some(length) = (DEPTH..LONGEST).find(wins) {
                forks += 1;
                base += length;
            }
        }
        base += 1;
    }
    (DAYS / f64::from(forks), withheld as f64 / own.len() as f64)
}

fn main() {
    for share in [0.10, 0.15, 0.20, 0.30] {
        let (honest, own) = (tickets(1.0 - share, 1), tickets(share, 2));
        println!("share {share}");
        for lead in [0, 3, 6] {
            println!("  always withholding or foreseeing, lead {lead}: {:.2} days", play(&honest, &own, lead, |_, _| true).0);
        }
        for within in [20.0, 25.0, 30.0, 40.0] {
            let (days, lost) = play(&honest, &own, 0, |now, own| own[DEPTH - 1] < now + within);
            println!("  secret tickets, 12 of its own within {within}: {days:.2} days, {:.2}% withheld", 100.0 * lost);
        }
    }
}
