//! Each target on its seeds and on some blind mutants of them, so that none can rot between long runs.

#![cfg(test)]

use fuzzing::{Outcome, TARGETS};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const MUTANTS: usize = 1_000;

fn mutate(seed: &[u8], dice: &mut ChaCha8Rng) -> Vec<u8> {
    let mut mutant = seed.to_vec();
    for _ in 0..dice.random_range(1..=3) {
        let at = dice.random_range(0..mutant.len());
        match dice.random_range(0..5) {
            0 => mutant[at] ^= 1,
            1 => mutant[at] = dice.random(),
            2 => mutant[at..].iter_mut().take(8).for_each(|byte| *byte = u8::MAX),
            3 => mutant.insert(at, mutant[at]),
            _ => mutant.truncate(at + 1),
        }
    }
    mutant
}

#[test]
fn every_target_survives_mutants_and_lets_some_reach_its_logic() {
    for target in TARGETS {
        let (seeds, mut dice) = ((target.seeds)(), ChaCha8Rng::seed_from_u64(0));
        let mutants: Vec<_> =
            (0..MUTANTS).map(|_| mutate(seeds.choose(&mut dice).unwrap(), &mut dice)).collect();
        let taken =
            |inputs: &[Vec<u8>]| inputs.iter().filter(|input| (target.run)(input) == Outcome::Taken).count();
        let (good_seeds, good_mutants) = (taken(&seeds), taken(&mutants));
        println!("{}: took {good_seeds} of {} seeds and {good_mutants} mutants", target.name, seeds.len());
        assert!(good_seeds > 0 && (1..MUTANTS).contains(&good_mutants), "{} tests nothing", target.name);
    }
}

/// It changes a page of the tree and keeps its CRC right.
#[test]
fn a_released_store_with_a_forged_page_is_refused_without_a_huge_allocation() {
    let target = TARGETS.iter().find(|target| target.name == "released_store").unwrap();
    assert!((target.run)(&[0x02, 0x09, 0, 0, 0x04, 0x01, 0x01, 0x23, 0xfc, 0xff]) == Outcome::Refused);
}
