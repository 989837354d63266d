//! Measures what the vault's tree costs to derive and to keep, and what an input costs under outages.
//!
//! `cargo run --release -p vault --example spend_paths`. The figures are in `journal/aggregate-keys.md`.

use std::time::Instant;

use primitives::{BasaltHeight, Epoch};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vault::testing::{EQUAL_WEIGHTS, Keyring, POOL_WEIGHTS};
use vault::{Seat, SignerSet, SpendPath, Vault};

const SAMPLES: usize = 20_000;

fn main() {
    let started = Instant::now();
    Keyring::new(Epoch(0), &[1], BasaltHeight(4032));
    println!("the devices' keys, once in a process: {:.2?}", started.elapsed());

    // Weights that fall with the square root of the rank: the heaviest member has 13%.
    let flat: Vec<u32> = (1..=20).map(|rank| (379 * 379 / rank as u32).isqrt()).collect();
    for (name, weights) in [("pools", &POOL_WEIGHTS[..]), ("flat", &flat), ("equal", &EQUAL_WEIGHTS)] {
        let started = Instant::now();
        let keyring = Keyring::new(Epoch(1), weights, BasaltHeight(4032));
        let derived = started.elapsed();
        let (vault, stored) = (keyring.vault(), keyring.vault().to_bytes());
        let started = Instant::now();
        Vault::from_bytes(&stored).expect("it was just stored");
        let (loaded, pruned) = (started.elapsed(), vault.pruned().to_bytes().len());
        println!(
            "{name}: derived in {derived:.2?}, loaded in {loaded:.1?}, {} bytes, {pruned} pruned",
            stored.len()
        );

        let (signers, mut random) = (vault.signers(), ChaCha8Rng::seed_from_u64(1));
        report("everyone up", vault, || signers.seats().collect());
        report("each seat down 3%", vault, || {
            signers.seats().filter(|_| !random.random_ratio(3, 100)).collect()
        });
        report("4 devices and any 6 members down", vault, || hard_hour(signers, 0, &mut random));
        report("the same, with 35% or more of the weight", vault, || hard_hour(signers, 35, &mut random));
    }
}

/// Who is up when 4 devices and 6 members are down, those with at least `percent` of the weight if any six have that.
fn hard_hour(signers: &SignerSet, percent: u32, random: &mut ChaCha8Rng) -> Vec<Seat> {
    let mut seats: Vec<Seat> = signers.seats().collect();
    let (devices, members) = seats.split_at_mut(signers.devices().len());
    let weight = |seats: &[Seat]| signers.weight_of(seats.iter().copied()).0;
    let least = (signers.total_weight().0 * percent / 100).min(weight(&members[..6]));
    devices.shuffle(random);
    members.shuffle(random);
    while weight(&members[..6]) < least {
        members.shuffle(random);
    }
    [&devices[4..], &members[6..]].concat()
}

/// Prints the cost of the cheapest spend path, over those draws of live seats that can spend at all.
fn report(case: &str, vault: &Vault, mut live: impl FnMut() -> Vec<Seat>) {
    let spend_paths: Vec<SpendPath> =
        std::iter::repeat_with(|| vault.cheapest_spend_path(live())).flatten().take(SAMPLES).collect();
    let vbytes = |&spend_path: &SpendPath| {
        vault.input_weight(spend_path).expect("the spend path exists").to_wu() as f64 / 4.0
    };
    let mean = spend_paths.iter().map(vbytes).sum::<f64>() / SAMPLES as f64;
    let worst = spend_paths.iter().map(vbytes).fold(0.0, f64::max);
    let share =
        |is: fn(&&SpendPath) -> bool| 100.0 * spend_paths.iter().filter(is).count() as f64 / SAMPLES as f64;
    println!(
        "  {case:<42} mean {mean:5.1} vB, worst {worst:5.1}; key path {:.1}%, one key {:.1}%, script {:.1}%",
        share(|spend_path| matches!(spend_path, SpendPath::KeyPath)),
        share(|spend_path| matches!(spend_path, SpendPath::OneKey(_))),
        share(|spend_path| matches!(spend_path, SpendPath::Script { .. })),
    );
}
