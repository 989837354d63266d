//! Bytes and files from strangers.

use bitcoin::ScriptBuf;
use chain::testing::{FixedPeg, Network, Setup, account, device};
use chain::{
    Block, Body, Genesis, GenesisError, MAX_BLOCK_BYTES, MAX_BLOCK_CREDITS, MAX_BLOCK_ORPHANS,
    MAX_BLOCK_REQUESTS, MAX_UNDONE_CREDITS, Reference, Request, Rewind, Seal,
};
use primitives::{Millis, Sats, Slot};
use proptest::prelude::*;
use proptest::sample::Index;

use crate::{body, offer, run};

fn survives<T: borsh::BorshSerialize + borsh::BorshDeserialize>(value: &T) -> bool {
    borsh::from_slice::<T>(&borsh::to_vec(value).unwrap()).is_ok()
}

/// `value` with one byte changed, if that still decodes.
fn mutated<T: borsh::BorshSerialize + borsh::BorshDeserialize>(value: &T, at: Index, flip: u8) -> Option<T> {
    let mut bytes = borsh::to_vec(value).unwrap();
    *at.get_mut(&mut bytes) ^= flip;
    borsh::from_slice(&bytes).ok()
}

#[test]
fn nothing_larger_than_the_stated_bound_decodes_as_a_block() {
    let net = Network::default();
    let request = |bytes| Request {
        reference: "x".repeat(Reference::MAX_BYTES).parse().unwrap(),
        spender: Some(account(1).key()),
        ..Request::withdraw(net.id(), &account(0), 0, ScriptBuf::from(vec![0; bytes]), Sats(1))
    };
    let credit = FixedPeg::default().deposit(account(0).key(), Sats(1));
    let address = chain::PaidAddress { epoch: primitives::Epoch(1), max_fee: Sats(1), customer: Some(7) };
    let payment = chain::Payment { outpoint: credit.deposit, paid: Sats(2), address: Some(address) };
    let credit = chain::Credit { arrived_at: Some(credit.basalt_height), payment: Some(payment), ..credit };
    let orphan = net.block(&net.genesis.header(), 1, Body::default()).signed_header();
    let rewind = |undone| Rewind { undone: vec![credit.clone(); undone], kept: Some(credit.clone()) };
    let annex = |fields, bytes| chain::Annex {
        version: 3,
        fields: vec![chain::Field { tag: 1, value: vec![0; bytes] }; fields],
    };
    let block = |requests, credits, orphans| {
        let (credits, requests) =
            (vec![credit.clone(); credits], vec![request(59).into_duplicate(); requests]);
        let body = Body {
            credits,
            requests,
            orphans: vec![orphan; orphans],
            rewind: Some(rewind(MAX_UNDONE_CREDITS).into()),
            extension: Some(
                chain::Extension {
                    watches: vec![crate::watches::watch(0, 7..=7); chain::MAX_BLOCK_WATCHES],
                    sightings: vec![crate::watches::sighting(0); chain::MAX_BLOCK_SIGHTINGS],
                }
                .into(),
            ),
            annex: Some(annex(chain::MAX_ANNEX_FIELDS, chain::MAX_FIELD_BYTES).into()),
        };
        net.block(&net.genesis.header(), 0, body)
    };

    let largest = block(MAX_BLOCK_REQUESTS, MAX_BLOCK_CREDITS, MAX_BLOCK_ORPHANS);
    assert!(survives(&largest) && borsh::object_length(&largest).unwrap() <= MAX_BLOCK_BYTES);
    assert!(!survives(&block(MAX_BLOCK_REQUESTS + 1, 0, 0)));
    assert!(!survives(&block(0, MAX_BLOCK_CREDITS + 1, 0)));
    assert!(!survives(&block(0, 0, MAX_BLOCK_ORPHANS + 1)));
    assert!(!survives(&request(60)));
    assert!(
        !survives(&annex(chain::MAX_ANNEX_FIELDS + 1, 0)) && !survives(&annex(1, chain::MAX_FIELD_BYTES + 1))
    );
    assert!(!survives(&rewind(MAX_UNDONE_CREDITS + 1)));
}

#[test]
fn a_reference_that_is_too_long_or_not_printable_does_not_decode() {
    for (text, is_valid) in
        [("x".repeat(64), true), ("x".repeat(65), false), ("a\nb".into(), false), ("é".into(), false)]
    {
        assert_eq!(
            borsh::from_slice::<Reference>(&borsh::to_vec(&text).unwrap()).is_ok(),
            is_valid,
            "{text}"
        );
        assert_eq!(serde_json::from_value::<Reference>(text.into()).is_ok(), is_valid);
    }
}

proptest! {
    #[test]
    fn no_byte_of_a_block_can_be_changed(at: Index, flip in 1..=u8::MAX) {
        let net = Network::default();
        let block = net.block(&net.genesis.header(), 0, body([net.withdrawal(0, 0, Sats(9_000))]));
        if let Some(changed) = mutated::<Block>(&block, at, flip) {
            prop_assert!(offer(&net, &mut net.chain(), &changed).is_err());
        }
    }

    #[test]
    fn no_byte_of_a_bare_seal_can_be_changed(at: Index, flip in 1..=u8::MAX) {
        let net = Network::default();
        let mut chain = net.chain();
        net.grow(&mut chain, run(0, 1));
        let statement = net.statement(&chain, chain.tip());
        let seal = net.commit(statement.clone(), net.attest(&statement, [0, 1]));
        if let Some(changed) = mutated::<Seal>(&seal, at, flip) {
            prop_assert!(chain.add_seal(changed).is_err());
        }
    }
}

#[test]
fn a_genesis_file_keeps_its_hash_and_may_leave_settings_out() {
    let genesis = Setup::default().genesis();
    let mut json = serde_json::to_value(&genesis).unwrap();
    json["params"] = serde_json::json!({ "epoch_blocks": 20, "device_change_delay_seconds": 1 });

    assert_eq!(serde_json::from_value::<Genesis>(json).unwrap().hash(), genesis.hash());
}

#[test]
fn a_genesis_that_no_network_could_run_from_says_why() {
    let broken = |change: fn(&mut Genesis)| {
        let mut genesis = Setup::default().genesis();
        change(&mut genesis);
        genesis.check().unwrap_err()
    };
    assert_eq!(broken(|g| g.version = 1), GenesisError::Version(1));
    assert_eq!(broken(|g| g.params.committee_size = 21).to_string(), "`committee_size` must be from 1 to 20");
    assert!(matches!(broken(|g| g.params.epoch_blocks = 0), GenesisError::OutOfRange { .. }));
    assert_eq!(broken(|g| g.speed = 7_777_771).to_string(), "`speed` must be from 1 to 10000");
    let apart = broken(|g| g.federation = chain::testing::federation(15, 11, 4));
    assert_eq!(apart, GenesisError::QuorumsDoNotOverlap);
    let too_large = broken(|g| g.params.committee_size = g.committee.len() - 1);
    assert_eq!(too_large, GenesisError::FirstCommitteeTooLarge);
    assert_eq!(broken(|g| g.rigs.clear()), GenesisError::NoProducers);
    assert_eq!(broken(|g| g.advertised.push(device(0).key())), GenesisError::IneligibleKey(device(0).key()));
    assert_eq!(broken(|g| g.accounts.push(g.accounts[0])), GenesisError::DuplicateAccount(account(0).key()));
    assert_eq!(broken(|g| g.accounts[0].1 = Sats::MAX), GenesisError::TooMuchMoney);
    assert!(matches!(broken(|g| g.committee.clear()), GenesisError::Committee(_)));
}

#[test]
fn a_slot_has_begun_from_its_start_and_not_before_at_any_speed() {
    for speed in [1, 7, 100, 3_000] {
        let genesis = Genesis { speed, start_ms: Millis(5_000), ..Setup::default().genesis() };
        for slot in (1..500).map(Slot) {
            let start = genesis.start_of(slot);
            assert!(genesis.slot_at(start) >= slot && genesis.slot_at(Millis(start.0 - 1)) < slot);
        }
    }
}
