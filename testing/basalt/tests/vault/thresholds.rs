//! Over random signer sets: a spend is mined exactly when both layers reach their thresholds, at the predicted size.

use basalt::Reject;
use bitcoin::{Amount, ScriptBuf, Transaction, TxOut, WitnessProgram, WitnessVersion};
use primitives::{BasaltHeight, Epoch, SecretKey, VBytes, Weight};
use proptest::prelude::*;
use proptest::sample::{select, subsequence};
use vault::testing::{EQUAL_WEIGHTS, Keyring, POOL_WEIGHTS, federation, producer};
use vault::{Federation, MAX_DEVICES, Seat, SpendPath, Tier};

use crate::funded::{Funded, SCRIPT_FAILS};

/// A signer set, a leaf, and those who sign.
#[derive(Clone, Debug)]
struct Case {
    devices: usize,
    threshold: usize,
    emergency_threshold: usize,
    /// By rank.
    weights: Vec<u32>,
    deadline: BasaltHeight,
    tier: Tier,
    present: Vec<Seat>,
}

impl Case {
    /// The rule as the promises state it, worked out with no help from the vault.
    fn is_quorum(&self, seats: &[Seat]) -> bool {
        let devices = seats.iter().filter(|seat| matches!(seat, Seat::Device(_))).count();
        let ranked = (0..).map(Seat::Member).zip(&self.weights);
        let signed: u64 =
            ranked.filter(|(seat, _)| seats.contains(seat)).map(|(_, &weight)| u64::from(weight)).sum();
        let total: u64 = self.weights.iter().copied().map(u64::from).sum();
        match self.tier {
            Tier::Normal => devices >= self.threshold && 2 * signed > total,
            Tier::Emergency => devices >= self.emergency_threshold && 3 * signed > total,
        }
    }

    fn federation(&self) -> Federation {
        federation(self.devices, self.threshold, self.emergency_threshold)
    }

    fn members(&self) -> impl Iterator<Item = (SecretKey, Weight)> {
        (0..).map(producer).zip(self.weights.iter().copied().map(Weight))
    }

    /// A vault with this case's scripts and `coins` coins, once its deadline has come.
    fn fund(&self, coins: usize) -> Funded {
        let keyring = Keyring::for_scripts(Epoch(1), self.federation(), self.members(), self.deadline);
        let mut funded = Funded::new(keyring, coins);
        funded.mine_to(self.deadline);
        funded
    }
}

/// Small weights often land exactly on a threshold; the larger ones need every length of script number.
fn weights() -> impl Strategy<Value = Vec<u32>> {
    select(&[1, 3, 200, 40_000, 100_000_000u32])
        .prop_flat_map(|most| prop::collection::vec(1..=most, 1..=20))
        .prop_map(|mut weights| {
            weights.sort_unstable_by(|a, b| b.cmp(a));
            weights
        })
}

/// Devices, threshold and emergency threshold: the default, or anything sound.
fn federations() -> impl Strategy<Value = (usize, usize, usize)> {
    let any = (2..=20usize)
        .prop_flat_map(|devices| (Just(devices), 2..=devices))
        .prop_flat_map(|(devices, threshold)| (Just(devices), Just(threshold), 1..threshold));
    prop_oneof![Just((15, 11, 8)), any]
}

fn cases() -> impl Strategy<Value = Case> {
    let sets = (federations(), weights(), 0..200u32, select(&[Tier::Normal, Tier::Emergency]));
    sets.prop_flat_map(|((devices, threshold, emergency_threshold), weights, deadline, tier)| {
        let some = |seat: fn(u8) -> Seat, count: usize| {
            subsequence(Vec::from_iter((0..count as u8).map(seat)), 0..=count)
        };
        (some(Seat::Device, devices), some(Seat::Member, weights.len())).prop_map(
            move |(present, members)| Case {
                devices,
                threshold,
                emergency_threshold,
                weights: weights.clone(),
                deadline: BasaltHeight(deadline),
                tier,
                present: [present, members].concat(),
            },
        )
    })
}

fn cases_with_quorum() -> impl Strategy<Value = Case> {
    cases().prop_filter("those present must be enough", |case| case.is_quorum(&case.present))
}

/// Payments with scripts of every length that a witness program can have.
fn payments() -> impl Strategy<Value = Vec<TxOut>> {
    let payment = (2..=40usize).prop_map(|length| {
        let program = WitnessProgram::new(WitnessVersion::V2, &vec![7; length]).unwrap();
        TxOut { value: Amount::from_sat(1000), script_pubkey: ScriptBuf::new_witness_program(&program) }
    });
    prop::collection::vec(payment, 0..400)
}

fn predicted_size(funded: &Funded, tier: Tier, members: usize) -> VBytes {
    let output_bytes = funded.outputs.iter().map(|output| output.size() as u64).sum();
    funded.keyring.vault().leaf(tier).spend_size(
        funded.spent.len(),
        members,
        funded.outputs.len(),
        output_bytes,
    )
}

fn real_size(spend: &Transaction) -> VBytes {
    VBytes(spend.vsize() as u64)
}

proptest! {
    #[test]
    fn a_spend_is_mined_exactly_when_both_thresholds_are_met(case in cases()) {
        let funded = case.fund(1);
        let enough = case.is_quorum(&case.present);

        let by_hand = funded.signed_by(case.tier, case.present.clone());
        prop_assert_eq!(funded.attempt(&by_hand), if enough { Ok(()) } else { SCRIPT_FAILS });

        let assembled = funded.assembled(case.tier, case.present.clone());
        prop_assert_eq!(assembled.map(|spend| funded.attempt(&spend)), enough.then_some(Ok(())));
    }

    #[test]
    fn the_predicted_size_is_the_real_one(case in cases_with_quorum(), coins in 1..5usize, payments in payments()) {
        let mut funded = case.fund(coins);
        funded.outputs.extend(payments);
        let leaf = funded.keyring.vault().leaf(case.tier);
        let members = leaf.smallest_quorum(case.present.clone()).unwrap().members();

        let spend = funded.assembled(case.tier, case.present.clone()).unwrap();

        prop_assert_eq!(funded.attempt(&spend), Ok(()));
        prop_assert_eq!(predicted_size(&funded, case.tier, members), real_size(&spend));
        prop_assert_eq!(leaf.input_weight(members), spend.input[0].segwit_weight());
    }

    #[test]
    fn no_witness_with_one_signature_fewer_is_mined(case in cases_with_quorum()) {
        let funded = case.fund(1);
        let quorum = funded.keyring.vault().leaf(case.tier).smallest_quorum(case.present.clone()).unwrap();
        let assembled = funded.assembled(case.tier, case.present.clone()).unwrap();
        prop_assert_eq!(&assembled, &funded.signed_by(case.tier, quorum.seats()));
        prop_assert_eq!(funded.attempt(&assembled), Ok(()));

        // Devices are all alike, and the best chance for one member fewer lies with the heaviest.
        let (devices, members): (Vec<Seat>, Vec<Seat>) = case.present.iter().partition(|seat| matches!(seat, Seat::Device(_)));
        let fewer_devices = [&devices[..quorum.seats().len() - quorum.members() - 1], &members].concat();
        let fewer_members = [&devices, &members[..quorum.members() - 1]].concat();
        prop_assert_eq!(funded.attempt(&funded.signed_by(case.tier, fewer_devices)), SCRIPT_FAILS);
        prop_assert_eq!(funded.attempt(&funded.signed_by(case.tier, fewer_members)), SCRIPT_FAILS);
    }
}

proptest! {
    // Each case derives a whole tree.
    #![proptest_config(ProptestConfig::with_cases(12))]

    #[test]
    fn the_cheapest_spend_path_needs_only_those_present_and_is_mined_at_its_predicted_size(case in cases_with_quorum()) {
        let funded = Funded::new(Keyring::with(Epoch(1), case.federation(), case.members(), case.deadline), 2);
        let vault = funded.keyring.vault();
        let everyone = || vault.signers().seats();
        let all_but = |absent| everyone().filter(|&seat| seat != absent).collect();
        let normal = Case { tier: Tier::Normal, ..case.clone() };

        for present in [everyone().collect(), all_but(Seat::Device(0)), all_but(Seat::Member(0)), case.present] {
            let spend_path = vault.cheapest_spend_path(present.clone());
            prop_assert_eq!(spend_path.is_some(), normal.is_quorum(&present));
            let Some(spend_path) = spend_path else { continue };
            let spend = match spend_path {
                SpendPath::Script { tier, .. } => funded.assembled(tier, present.clone()).unwrap(),
                _ => funded.keyring.sign_by(spend_path, &funded.unsigned(Tier::Normal), &funded.spent),
            };

            prop_assert_eq!(funded.attempt(&spend), Ok(()));
            prop_assert_eq!(vault.input_weight(spend_path), Ok(spend.input[0].segwit_weight()));
            prop_assert_eq!(vault.spend_size(spend_path, 2, 1, 43), Ok(real_size(&spend)));
            let (named, signers) = vault.signers_of(&spend.input[0].witness).unwrap();
            prop_assert_eq!(named, spend_path);
            prop_assert!(normal.is_quorum(&signers) && signers.iter().all(|seat| present.contains(seat)));
        }
    }
}

#[test]
fn the_largest_signer_set_that_can_be_built_can_spend() {
    let mut weights = [100_000_000; 20];
    weights[0] += i32::MAX as u32 - weights.iter().sum::<u32>();
    let federation = federation(MAX_DEVICES, MAX_DEVICES, MAX_DEVICES - 1);
    let members = (0..).map(producer).zip(weights.map(Weight));
    let funded = Funded::new(Keyring::with(Epoch(u32::MAX), federation, members, BasaltHeight(0)), 1);

    for tier in [Tier::Normal, Tier::Emergency] {
        assert_eq!(funded.attempt(&funded.signed_by(tier, funded.keyring.signers().seats())), Ok(()));
    }
    for spend_path in
        [SpendPath::KeyPath, SpendPath::OneKey(0), SpendPath::TwoKeys { devices: 0, members: 1 }]
    {
        let spend = funded.keyring.sign_by(spend_path, &funded.unsigned(Tier::Normal), &funded.spent);
        assert_eq!(funded.attempt(&spend), Ok(()));
    }
}

#[test]
fn the_prediction_says_exactly_how_many_inputs_fit_a_transaction() {
    for (weights, members, most) in [(POOL_WEIGHTS, 2, 160), (EQUAL_WEIGHTS, 11, 129)] {
        let keyring = Keyring::new(Epoch(1), &weights, BasaltHeight(4032));
        let sweep_of = |coins| Funded::new(keyring.clone(), coins);
        let (full, overfull) = (sweep_of(most), sweep_of(most + 1));

        assert!(predicted_size(&full, Tier::Normal, members) <= VBytes(100_000));
        assert_eq!(full.attempt(&full.honest(Tier::Normal)), Ok(()));
        assert!(predicted_size(&overfull, Tier::Normal, members) > VBytes(100_000));
        assert_eq!(overfull.attempt(&overfull.honest(Tier::Normal)), Err(Reject::NonStandard("tx-size")));
    }
}
