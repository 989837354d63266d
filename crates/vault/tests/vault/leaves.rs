//! Choosing a quorum, and what its witness costs.

use bitcoin::{OutPoint, Transaction};
use primitives::{BasaltHeight, Epoch, Sats, Signature, VBytes, Weight};
use proptest::prelude::*;
use vault::testing::{EQUAL_WEIGHTS, Keyring, POOL_WEIGHTS, federation, producer, spend};
use vault::{Leaf, Seat, SighashError, Tier};

fn keyring(weights: &[u32]) -> Keyring {
    let members = (0..).map(producer).zip(weights.iter().copied().map(Weight));
    Keyring::for_scripts(Epoch(3), federation(15, 11, 8), members, BasaltHeight(4032))
}

fn blank(_: Seat) -> Option<Signature> {
    Some(Signature([1; 64]))
}

fn all_devices() -> impl Iterator<Item = Seat> {
    (0..15).map(Seat::Device)
}

/// A spend of the real size, with the heaviest members in the quorum.
fn blank_spend(keyring: &Keyring, leaf: &Leaf, inputs: usize, outputs: usize) -> Transaction {
    let witness = leaf.witness(&leaf.smallest_quorum(keyring.signers().seats()).unwrap(), blank).unwrap();
    let mut spend =
        spend(leaf, vec![OutPoint::null(); inputs], vec![keyring.vault().output(Sats(1)); outputs]);
    spend.input.iter_mut().for_each(|input| input.witness = witness.clone());
    spend
}

proptest! {
    #[test]
    fn no_subset_of_those_present_makes_a_smaller_quorum(
        weights in prop::collection::vec(1..40u32, 1..=9),
        present in 0..512usize,
        tier in prop::sample::select(&[Tier::Normal, Tier::Emergency]),
    ) {
        let keyring = keyring(&weights);
        let (signers, leaf) = (keyring.signers(), keyring.vault().leaf(tier));
        let members = |mask: usize| (0..9).filter(move |rank| mask >> rank & 1 == 1).map(Seat::Member);
        let fewest = (0..512)
            .filter(|&subset| subset & !present == 0 && signers.weight_of(members(subset)) >= signers.weight_needed(tier))
            .map(|subset| members(subset).count())
            .min();

        let quorum = leaf.smallest_quorum(all_devices().chain(members(present)));

        prop_assert_eq!(quorum.as_ref().map(|quorum| quorum.members()), fewest);
        if let Some(quorum) = quorum {
            prop_assert_eq!(quorum.seats().len() - quorum.members(), signers.devices_needed(tier));
            prop_assert!((leaf.fewest_members()..=leaf.most_members()).contains(&quorum.members()));
        }
    }
}

#[test]
fn repeated_and_unknown_seats_count_for_nothing() {
    let keyring = keyring(&[1, 1, 1]);
    let enough = |extra: [Seat; 2]| {
        let one_short_in_each_layer = (0..10).map(Seat::Device).chain([Seat::Member(0)]);
        keyring.vault().leaf(Tier::Normal).smallest_quorum(one_short_in_each_layer.chain(extra)).is_some()
    };
    assert!(enough([Seat::Device(14), Seat::Member(2)]));

    assert!(!enough([Seat::Device(9), Seat::Member(2)]));
    assert!(!enough([Seat::Device(15), Seat::Member(2)]));
    assert!(!enough([Seat::Device(14), Seat::Member(0)]));
    assert!(!enough([Seat::Device(14), Seat::Member(3)]));
}

#[test]
fn there_is_no_witness_with_a_signature_missing_or_a_quorum_of_the_other_leaf() {
    let keyring = keyring(&POOL_WEIGHTS);
    let [normal, emergency] = [Tier::Normal, Tier::Emergency].map(|tier| keyring.vault().leaf(tier));
    let quorum = emergency.smallest_quorum(keyring.signers().seats()).unwrap();
    assert!(emergency.witness(&quorum, blank).is_some());

    assert_eq!(emergency.witness(&quorum, |seat| blank(seat).filter(|_| seat != Seat::Member(0))), None);
    assert_eq!(normal.witness(&quorum, blank), None);
}

#[test]
fn the_size_stays_exact_where_the_counts_grow_a_byte() {
    let keyring = keyring(&POOL_WEIGHTS);
    let leaf = keyring.vault().leaf(Tier::Normal);

    for (inputs, outputs) in [(252, 252), (253, 252), (252, 253), (1, 65_535), (1, 65_536)] {
        let real = blank_spend(&keyring, leaf, inputs, outputs);
        let output_bytes = real.output.iter().map(|output| output.size() as u64).sum();
        assert_eq!(leaf.spend_size(inputs, 2, outputs, output_bytes), VBytes(real.vsize() as u64));
    }
    assert!(leaf.spend_size(usize::MAX, usize::MAX, usize::MAX, u64::MAX) > VBytes(1_000_000));
}

/// These are the figures in `journal/aggregate-keys.md`. A change here changes what every recycle costs.
#[test]
fn the_default_committees_cost_what_the_journal_says() {
    let measure = |weights: &[u32], tier| {
        let keyring = Keyring::new(Epoch(3), weights, BasaltHeight(4032));
        let leaf = keyring.vault().leaf(tier);
        let input = blank_spend(&keyring, leaf, 1, 1).input[0].segwit_weight();
        (leaf.script().len(), leaf.fewest_members()..=leaf.most_members(), input.to_wu())
    };

    assert_eq!(measure(&POOL_WEIGHTS, Tier::Normal), (1319, 2..=19, 2484));
    assert_eq!(measure(&POOL_WEIGHTS, Tier::Emergency), (1325, 2..=17, 2298));
    assert_eq!(measure(&EQUAL_WEIGHTS, Tier::Normal), (1338, 11..=11, 3079));
    assert_eq!(measure(&EQUAL_WEIGHTS, Tier::Emergency), (1344, 7..=7, 2637));
}

#[test]
fn sighashes_need_every_spent_output_and_commit_to_all_of_them() {
    let keyring = keyring(&POOL_WEIGHTS);
    let leaf = keyring.vault().leaf(Tier::Normal);
    let spend = blank_spend(&keyring, leaf, 2, 1);
    let [small, large] = [1, 2].map(|sats| keyring.vault().output(Sats(sats)));

    let honest = leaf.sighashes(&spend, &[small.clone(), large]).unwrap();
    let misled = leaf.sighashes(&spend, &[small.clone(), small.clone()]).unwrap();

    assert_ne!(honest[0], honest[1]);
    assert_ne!(honest[0], misled[0]);
    assert_eq!(leaf.sighashes(&spend, &[small]), Err(SighashError { inputs: 2, spent: 1 }));
}
