//! The tree of aggregate keys: what is in it, what it covers, and how it is stored.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use bitcoin::hashes::Hash;
use bitcoin::key::Secp256k1;
use bitcoin::taproot::ControlBlock;
use bitcoin::{Script, TapNodeHash, Witness, XOnlyPublicKey};
use primitives::{BasaltHeight, Epoch, Signature, Weight};
use proptest::prelude::*;
use proptest::sample::{select, subsequence};
use vault::musig::AggregateKey;
use vault::testing::{EQUAL_WEIGHTS, Keyring, POOL_WEIGHTS, federation, forge_witness, producer};
use vault::{Seat, SignerSet, SpendPath, SpendPathError, Tier, Vault};

const DEADLINE: BasaltHeight = BasaltHeight(4032);

static DEFAULTS: LazyLock<[Vault; 2]> =
    LazyLock::new(|| [POOL_WEIGHTS, EQUAL_WEIGHTS].map(|weights| vault_of(15, 11, &weights)));

fn vault_of(devices: usize, threshold: usize, weights: &[u32]) -> Vault {
    let members = (0..).map(producer).zip(weights.iter().copied().map(Weight));
    Keyring::with(Epoch(1), federation(devices, threshold, 1), members, DEADLINE).vault().clone()
}

/// Small weights often land exactly on the threshold, and the largest would overflow careless arithmetic.
fn vaults(most_devices: usize, most_members: usize) -> impl Strategy<Value = Vault> {
    let weights = select(&[1, 3, 200, 100_000_000u32])
        .prop_flat_map(move |most| prop::collection::vec(1..=most, 1..=most_members));
    let federations = (2..=most_devices).prop_flat_map(|devices| (Just(devices), 2..=devices));
    (federations, weights).prop_map(|((devices, threshold), weights)| vault_of(devices, threshold, &weights))
}

/// The normal leaf's rule as the promises state it.
fn is_quorum(signers: &SignerSet, seats: &[Seat]) -> bool {
    let (mut devices, mut weight) = (0, 0);
    for seat in BTreeSet::from_iter(seats) {
        match *seat {
            Seat::Device(number) => devices += usize::from(usize::from(number) < signers.devices().len()),
            Seat::Member(rank) => weight += u64::from(signers.members()[usize::from(rank)].weight.0),
        }
    }
    let total: u64 = signers.members().iter().map(|member| u64::from(member.weight.0)).sum();
    devices >= signers.federation().threshold() && 2 * weight > total
}

/// `spend_path(0)`, `spend_path(1)` and so on, for as long as the vault has them.
fn all(vault: &Vault, spend_path: impl Fn(u16) -> SpendPath) -> Vec<SpendPath> {
    (0..).map(spend_path).take_while(|&spend_path| vault.seats_of(spend_path).is_ok()).collect()
}

/// The key path, every one-key leaf, and a two-key leaf for every coalition of either layer.
fn spend_paths_with_every_key(vault: &Vault) -> Vec<SpendPath> {
    let devices = all(vault, |devices| SpendPath::TwoKeys { devices, members: 0 });
    let members = all(vault, |members| SpendPath::TwoKeys { devices: 0, members });
    [vec![SpendPath::KeyPath], all(vault, SpendPath::OneKey), devices, members].concat()
}

fn every_leaf(vault: &Vault) -> Vec<SpendPath> {
    let with = |devices| all(vault, |members| SpendPath::TwoKeys { devices, members });
    all(vault, SpendPath::OneKey)
        .into_iter()
        .chain((0..).map(with).take_while(|it| !it.is_empty()).flatten())
        .collect()
}

fn blank_witness(vault: &Vault, spend_path: SpendPath) -> Witness {
    let spend = vault.expand(spend_path).unwrap();
    spend.witness(&vec![Signature([1; 64]); spend.groups().len()]).unwrap()
}

/// The control block of a witness, once `bitcoin::taproot` has agreed that it proves the script.
fn proven(vault: &Vault, witness: &Witness) -> ControlBlock {
    let output_key = XOnlyPublicKey::from_slice(&vault.script_pubkey().as_bytes()[2..]).unwrap();
    let proof = ControlBlock::decode(witness.last().unwrap()).unwrap();
    let script = Script::from_bytes(witness.second_to_last().unwrap());
    assert!(proof.verify_taproot_commitment(&Secp256k1::verification_only(), output_key, script));
    proof
}

fn key_of(vault: &Vault, seats: &[Seat]) -> [u8; 32] {
    let keys: Vec<_> = seats.iter().map(|&seat| vault.signers().key_at(seat).unwrap()).collect();
    AggregateKey::new(&keys).unwrap().key().0
}

/// The script that the signers of `spend_path` must have, worked out from their seats alone.
fn script_for(vault: &Vault, spend_path: SpendPath) -> Vec<u8> {
    let seats = vault.seats_of(spend_path).unwrap();
    let check = |seats: &[Seat], opcode: u8| [&[32][..], &key_of(vault, seats), &[opcode]].concat();
    let (devices, members) = seats.split_at(seats.partition_point(|seat| matches!(seat, Seat::Device(_))));
    match spend_path {
        SpendPath::OneKey(_) => check(&seats, 0xac),
        _ => [check(devices, 0xad), check(members, 0xac)].concat(),
    }
}

fn assert_every_key_is_a_quorums(vault: &Vault) {
    for spend_path in spend_paths_with_every_key(vault) {
        let seats = vault.seats_of(spend_path).unwrap();
        assert!(is_quorum(vault.signers(), &seats), "{spend_path}");
        if spend_path == SpendPath::KeyPath {
            let proof = proven(vault, &forge_witness(vault.leaf(Tier::Normal), |_| None));
            assert_eq!(proof.internal_key.serialize(), key_of(vault, &seats));
        } else {
            // This looks the script up among the keys that were hashed into the address.
            let witness = Witness::from_slice(&[vec![], script_for(vault, spend_path), vec![]]);
            assert_eq!(vault.signers_of(&witness), Some((spend_path, seats)));
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    /// The proofs of these leaves need no hash that is not made of them, so the tree has room for no other.
    #[test]
    fn the_tree_holds_nothing_but_the_two_scripts_and_keys_of_quorums(vault in vaults(6, 7)) {
        assert_every_key_is_a_quorums(&vault);
        let mut witnesses = [Tier::Normal, Tier::Emergency].map(|tier| forge_witness(vault.leaf(tier), |_| None)).to_vec();
        for spend_path in every_leaf(&vault) {
            let witness = blank_witness(&vault, spend_path);
            prop_assert!(is_quorum(vault.signers(), &vault.seats_of(spend_path).unwrap()));
            prop_assert_eq!(witness.second_to_last().unwrap(), script_for(&vault, spend_path));
            witnesses.push(witness);
        }

        let (mut explained, mut siblings) = (BTreeSet::new(), BTreeSet::new());
        for witness in &witnesses {
            let mut node: TapNodeHash = Script::from_bytes(witness.second_to_last().unwrap()).tapscript_leaf_hash().into();
            for &sibling in &proven(&vault, witness).merkle_branch {
                explained.insert(node.to_byte_array());
                siblings.insert(sibling.to_byte_array());
                node = TapNodeHash::from_node_hashes(node, sibling);
            }
        }
        prop_assert_eq!(siblings, explained);
    }

    #[test]
    fn the_cheapest_spend_path_is_the_cheapest_of_all_that_the_live_seats_can_sign(
        (vault, live) in vaults(6, 7).prop_flat_map(|vault| {
            let seats = Vec::from_iter(vault.signers().seats());
            (Just(vault), subsequence(seats.clone(), seats.len().saturating_sub(4)..=seats.len()))
        })
    ) {
        let can_sign = |&spend_path: &SpendPath| vault.seats_of(spend_path).unwrap().iter().all(|seat| live.contains(seat));
        let script = vault.leaf(Tier::Normal).smallest_quorum(live.clone());
        let script = script.map(|quorum| SpendPath::Script { tier: Tier::Normal, members: quorum.members() as u8 });
        let usable = every_leaf(&vault).into_iter().chain([SpendPath::KeyPath]).filter(can_sign).chain(script);

        let cheapest = vault.cheapest_spend_path(live.clone());

        prop_assert_eq!(cheapest.is_some(), is_quorum(vault.signers(), &live));
        prop_assert!(cheapest.iter().all(can_sign));
        let weight = |spend_path| vault.input_weight(spend_path).unwrap();
        prop_assert_eq!(cheapest.map(weight), usable.map(weight).min());
    }
}

proptest! {
    // A tree of this size takes up to two seconds.
    #![proptest_config(ProptestConfig::with_cases(8))]

    #[test]
    fn every_key_of_a_large_tree_belongs_to_a_quorum(vault in vaults(24, 20)) {
        assert_every_key_is_a_quorums(&vault);
    }
}

proptest! {
    #[test]
    fn any_four_devices_and_six_members_can_be_down_without_the_script(
        devices in subsequence(Vec::from_iter((0..15).map(Seat::Device)), 11),
        members in subsequence(Vec::from_iter((0..20).map(Seat::Member)), 14),
    ) {
        let live = [devices, members].concat();
        for vault in DEFAULTS.iter().filter(|vault| is_quorum(vault.signers(), &live)) {
            let spend_path = vault.cheapest_spend_path(live.clone()).unwrap();

            prop_assert!(!matches!(spend_path, SpendPath::Script { .. }), "{}", spend_path);
            let witness = blank_witness(vault, spend_path);
            if spend_path != SpendPath::KeyPath {
                proven(vault, &witness);
            }
            prop_assert_eq!(vault.signers_of(&witness).map(|(spend_path, _)| spend_path), Some(spend_path));
        }
    }

    #[test]
    fn a_spend_path_from_the_network_is_refused_by_every_method_or_by_none(kind in 0..4u8, a in 0..2000u16, b: u16, shift in 0..16) {
        let (vault, b) = (&DEFAULTS[0], b >> shift);
        let tier = if a % 2 == 0 { Tier::Normal } else { Tier::Emergency };
        let spend_path = [SpendPath::KeyPath, SpendPath::OneKey(b), SpendPath::TwoKeys { devices: a, members: b }, SpendPath::Script { tier, members: b as u8 }];
        let spend_path = spend_path[usize::from(kind)];

        let error = vault.input_weight(spend_path).err();

        prop_assert!(matches!(error, None | Some(SpendPathError::Unknown)));
        prop_assert_eq!(vault.seats_of(spend_path).err(), error);
        prop_assert_eq!(vault.spend_size(spend_path, usize::MAX, 1, 43).err(), error);
        prop_assert_eq!(vault.expand(spend_path).err(), if kind == 3 { Some(SpendPathError::NotAggregate) } else { error });
    }

    #[test]
    fn a_damaged_copy_is_not_restored(at: prop::sample::Index, flip in 1..=255u8) {
        static STORED: LazyLock<Vec<u8>> = LazyLock::new(|| vault_of(4, 3, &[3, 2, 2]).to_bytes());
        let mut bytes = STORED.clone();
        *at.get_mut(&mut bytes) ^= flip;

        prop_assert!(Vault::from_bytes(&bytes).is_err());
        prop_assert!(Vault::from_bytes(&STORED[..at.index(STORED.len())]).is_err());
    }
}

#[test]
fn every_key_of_the_default_trees_belongs_to_a_quorum() {
    DEFAULTS.iter().for_each(assert_every_key_is_a_quorums);
}

#[test]
fn the_deepest_leaf_of_the_default_trees_costs_about_half_of_the_script() {
    let largest = |vault: &Vault| {
        let weight = |spend_path: &SpendPath| vault.input_weight(*spend_path).unwrap();
        let devices =
            (0..1365).max_by_key(|&devices| weight(&SpendPath::TwoKeys { devices, members: 0 })).unwrap();
        let leaves =
            [all(vault, SpendPath::OneKey), all(vault, |members| SpendPath::TwoKeys { devices, members })];
        leaves.concat().iter().map(weight).max().unwrap().to_vbytes_ceil()
    };

    assert_eq!(DEFAULTS.each_ref().map(largest), [324, 332]);
}

#[test]
fn the_largest_federation_has_a_bounded_tree() {
    let vault = vault_of(vault::MAX_DEVICES, 90, &[2, 1, 1]);

    assert_every_key_is_a_quorums(&vault);
    assert!(vault.to_bytes().len() < 300_000);
}

#[test]
fn a_restored_vault_spends_as_the_derived_one_does() {
    let vault = &DEFAULTS[1];

    let restored = Vault::from_bytes(&vault.to_bytes()).unwrap();

    assert_eq!(restored.script_pubkey(), vault.script_pubkey());
    for spend_path in
        [SpendPath::KeyPath, SpendPath::OneKey(63), SpendPath::TwoKeys { devices: 1364, members: 500 }]
    {
        assert_eq!(restored.expand(spend_path).unwrap(), vault.expand(spend_path).unwrap());
    }
}

#[test]
fn a_pruned_vault_is_small_and_still_spends_by_the_key_path_and_the_scripts() {
    let vault = &DEFAULTS[0];
    let stored = vault.pruned().to_bytes();
    let pruned = Vault::from_bytes(&stored).unwrap();

    assert!(stored.len() < 1500);
    assert_eq!((&pruned, pruned.script_pubkey()), (vault, vault.script_pubkey()));
    assert_eq!(pruned.expand(SpendPath::KeyPath), vault.expand(SpendPath::KeyPath));
    assert_eq!(pruned.leaf(Tier::Normal), vault.leaf(Tier::Normal));
    assert_eq!(pruned.expand(SpendPath::OneKey(0)), Err(SpendPathError::Pruned));
    let all_but_one = vault.signers().seats().skip(1);
    assert_eq!(
        pruned.cheapest_spend_path(all_but_one),
        Some(SpendPath::Script { tier: Tier::Normal, members: 2 })
    );
}

#[test]
fn two_epochs_with_the_same_signers_and_deadline_have_different_addresses() {
    let address = |epoch| {
        Keyring::with(epoch, federation(2, 2, 1), [(producer(0), Weight(1))], DEADLINE)
            .vault()
            .address(bitcoin::Network::Regtest)
    };

    assert_ne!(address(Epoch(1)), address(Epoch(2)));
}

#[test]
fn a_quorum_that_has_no_aggregate_keys_because_nine_members_are_away_still_spends_by_the_script() {
    let vault = vault_of(15, 11, &[26, 24, 16, 12, 6, 5, 5, 4, 4, 3, 3, 2, 2, 1, 1, 1, 1, 1, 1, 1]);
    let away = [0, 3, 5, 7, 8, 12, 13, 18, 19].map(Seat::Member);
    let cheapest =
        vault.cheapest_spend_path(vault.signers().seats().filter(|it| !away.contains(it))).unwrap();
    assert!(matches!(cheapest, SpendPath::Script { tier: Tier::Normal, .. }));
    assert!(vault.input_weight(cheapest).unwrap().to_vbytes_ceil() < 750);
}
