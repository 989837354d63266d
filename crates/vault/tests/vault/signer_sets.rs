//! Bad signer sets cannot be made, neither by a constructor nor by a decoder.

use primitives::{BasaltHeight, Epoch, Key, Weight};
use proptest::prelude::*;
use serde_json::json;
use vault::testing::{Keyring, POOL_WEIGHTS, device, federation, producer};
use vault::{Federation, FederationError, Member, Seat, SignerSet, SignerSetError, Tier, Vault};

const NOT_A_POINT: Key = Key([0xff; 32]);

fn devices(count: usize) -> Vec<Key> {
    (0..count).map(|index| device(index).key()).collect()
}

fn member(index: usize, weight: u32) -> Member {
    Member { key: producer(index).key(), weight: Weight(weight) }
}

fn elect(members: impl Into<Vec<Member>>) -> Result<SignerSet, SignerSetError> {
    SignerSet::new(Epoch(1), federation(4, 3, 2), members.into(), BasaltHeight(100))
}

#[test]
fn a_federation_needs_distinct_keys_and_a_reduced_but_real_emergency_threshold() {
    use FederationError::*;
    let with = |extra| [devices(3), vec![extra]].concat();
    assert!(Federation::new(devices(4), 3, 2).is_ok());

    assert_eq!(Federation::new(devices(4), 5, 2), Err(ThresholdOutOfReach));
    assert_eq!(Federation::new(devices(4), 3, 3), Err(EmergencyNotReduced));
    assert_eq!(Federation::new(devices(4), 3, 0), Err(EmergencyWithoutDevices));
    assert_eq!(Federation::new(devices(101), 3, 2), Err(TooManyDevices(101)));
    assert_eq!(Federation::new(with(device(0).key()), 3, 2), Err(DuplicateKey(device(0).key())));
    assert_eq!(Federation::new(with(NOT_A_POINT), 3, 2), Err(InvalidKey(NOT_A_POINT)));
}

#[test]
fn a_committee_needs_one_to_twenty_distinct_members_who_each_have_weight() {
    use SignerSetError::*;
    let equals = |count| (0..count).map(|index| member(index, 1)).collect::<Vec<_>>();
    let holding = |key| Member { key, weight: Weight(1) };
    assert!(elect(equals(1)).is_ok());
    assert!(elect(equals(20)).is_ok());

    assert_eq!(elect(equals(0)), Err(NoMembers));
    assert_eq!(elect(equals(21)), Err(TooManyMembers(21)));
    assert_eq!(elect([member(0, 5), member(1, 0)]), Err(ZeroWeight(producer(1).key())));
    assert_eq!(elect([member(0, 5), member(1, 4), member(0, 3)]), Err(DuplicateKey(producer(0).key())));
    assert_eq!(elect([holding(NOT_A_POINT)]), Err(InvalidKey(NOT_A_POINT)));
    assert_eq!(elect([holding(device(3).key())]), Err(KeyInBothLayers(device(3).key())));
}

#[test]
fn numbers_that_the_script_would_misread_are_refused() {
    let due_at =
        |height| SignerSet::new(Epoch(1), federation(4, 3, 2), vec![member(0, 1)], BasaltHeight(height));
    assert!(due_at(499_999_999).is_ok());
    assert!(elect([member(0, 1 << 30), member(1, (1 << 30) - 1)]).is_ok());

    assert_eq!(due_at(500_000_000), Err(SignerSetError::DeadlineNotAHeight));
    assert_eq!(elect([member(0, 1 << 30), member(1, 1 << 30)]), Err(SignerSetError::TooMuchWeight));
    assert_eq!(elect([member(0, u32::MAX), member(1, 2)]), Err(SignerSetError::TooMuchWeight));
}

#[test]
fn exactly_half_or_exactly_a_third_is_not_enough() {
    let needed = |total| {
        [Tier::Normal, Tier::Emergency].map(|tier| elect([member(0, total)]).unwrap().weight_needed(tier).0)
    };

    assert_eq!(needed(2880), [1441, 961]);
    assert_eq!(needed(7), [4, 3]);
    assert_eq!(needed(1), [1, 1]);
}

#[test]
fn seats_and_keys_name_each_other() {
    let set = elect([member(0, 1), member(1, 9)]).unwrap();

    assert_eq!(set.seat_of(&device(2).key()), Some(Seat::Device(2)));
    assert_eq!(set.seat_of(&producer(1).key()), Some(Seat::Member(0)));
    assert_eq!(set.seat_of(&producer(2).key()), None);
    assert_eq!(set.key_at(Seat::Member(2)), None);
    assert_eq!(
        set.weight_of([Seat::Member(1), Seat::Member(1), Seat::Member(2), Seat::Device(0)]),
        Weight(1)
    );
}

#[test]
fn two_epochs_with_the_same_signers_and_deadline_have_different_addresses() {
    let [first, second] = [1, 2].map(|epoch| Keyring::new(Epoch(epoch), &POOL_WEIGHTS, BasaltHeight(100)));

    assert_eq!(first.signers().members(), second.signers().members());
    assert_ne!(first.vault().script_pubkey(), second.vault().script_pubkey());
}

#[test]
fn decoding_runs_the_same_checks() {
    let set = elect([member(0, 9), member(1, 1)]).unwrap();
    let from_json = |pointer, value| {
        let mut json = serde_json::to_value(&set).unwrap();
        *json.pointer_mut(pointer).unwrap() = value;
        serde_json::from_value::<SignerSet>(json).map_err(|error| error.to_string())
    };
    let from_borsh = |emergency_threshold: u8, members: &[Member]| {
        let fields = (set.epoch(), set.devices(), 3u8, emergency_threshold, members, set.deadline());
        borsh::from_slice::<SignerSet>(&borsh::to_vec(&fields).unwrap()).map_err(|error| error.to_string())
    };
    assert_eq!(from_json("/epoch", json!(1)), Ok(set.clone()));
    assert_eq!(from_borsh(2, set.members()), Ok(set.clone()));

    let no_devices = FederationError::EmergencyWithoutDevices.to_string();
    assert_eq!(from_json("/federation/emergency_threshold", json!(0)).unwrap_err(), no_devices);
    assert_eq!(from_borsh(0, set.members()).unwrap_err(), no_devices);
    assert_eq!(from_json("/members", json!([])).unwrap_err(), SignerSetError::NoMembers.to_string());
    assert_eq!(from_borsh(2, &[]).unwrap_err(), SignerSetError::NoMembers.to_string());
    assert_eq!(
        from_borsh(2, &[member(1, 1), member(0, 9)]).unwrap_err(),
        SignerSetError::OutOfOrder.to_string()
    );
}

proptest! {
    #[test]
    fn members_rank_by_weight_then_key_in_whatever_order_they_are_given(
        shuffled in Just((0..20).map(|index| member(index, 1 + index as u32 % 3)).collect::<Vec<_>>()).prop_shuffle()
    ) {
        for pair in elect(shuffled).unwrap().members().windows(2) {
            prop_assert!(pair[0].weight > pair[1].weight || (pair[0].weight == pair[1].weight && pair[0].key < pair[1].key));
        }
    }

    #[test]
    fn a_damaged_encoding_is_refused_or_names_another_address(at: prop::sample::Index, flip in 1..=255u8) {
        let vault = Vault::new(elect([member(0, 9), member(1, 1)]).unwrap());
        let mut bytes = borsh::to_vec(vault.signers()).unwrap();
        *at.get_mut(&mut bytes) ^= flip;

        if let Ok(other) = borsh::from_slice::<SignerSet>(&bytes) {
            let theirs = Vault::new(other.clone());
prop_assert_ne!(theirs.script_pubkey(), vault.script_pubkey());
            prop_assert_eq!(borsh::to_vec(&other).unwrap(), bytes);
        }
    }
}
