//! Ways to rob the vault by its normal and emergency leaves. Each test first shows the honest spend being mined, then changes one thing.

use basalt::Reject;
use bitcoin::absolute::LockTime;
use bitcoin::{ScriptBuf, Sequence, Transaction};
use primitives::{BasaltHeight, Epoch, SecretKey, Weight};
use vault::testing::{EQUAL_WEIGHTS, Keyring, POOL_WEIGHTS, federation, forge_witness, producer};
use vault::{Seat, Tier};

use crate::funded::{Funded, SCRIPT_FAILS};

const DEADLINE: BasaltHeight = BasaltHeight(30);
const EVE_OF_DEADLINE: BasaltHeight = BasaltHeight(DEADLINE.0 - 1);
const BOTH_PATHS: [Tier; 2] = [Tier::Normal, Tier::Emergency];

fn devices(count: u8) -> impl Iterator<Item = Seat> {
    (0..count).map(Seat::Device)
}

fn members(count: u8) -> impl Iterator<Item = Seat> {
    (0..count).map(Seat::Member)
}

/// One coin in the vault of 15 devices and these members, with Basalt's tip at `height`.
fn vault_at(height: BasaltHeight, weights: &[u32]) -> Funded {
    let mut funded = Funded::new(Keyring::new(Epoch(1), weights, DEADLINE), 1);
    funded.mine_to(height);
    funded
}

/// A spend by `tier` whose every seat is signed by whoever `signer_in` puts there.
fn forged<'a>(funded: &Funded, tier: Tier, signer_in: impl Fn(Seat) -> Option<&'a SecretKey>) -> Transaction {
    let (leaf, mut spend) = (funded.keyring.vault().leaf(tier), funded.unsigned(tier));
    let sighash = leaf.sighashes(&spend, &funded.spent).unwrap()[0];
    spend.input[0].witness = forge_witness(leaf, |seat| Some(signer_in(seat)?.sign(&sighash)));
    spend
}

/// An emergency spend that `seats` sign after `tamper` has changed it.
fn tampered(
    funded: &Funded,
    seats: impl Iterator<Item = Seat>,
    tamper: impl Fn(&mut Transaction),
) -> Transaction {
    let mut spend = funded.unsigned(Tier::Emergency);
    tamper(&mut spend);
    funded.keyring.sign_unchecked(Tier::Emergency, &spend, &funded.spent, &Vec::from_iter(seats))
}

#[test]
fn a_spend_with_no_signatures_is_rejected() {
    let funded = vault_at(DEADLINE, &POOL_WEIGHTS);
    for tier in BOTH_PATHS {
        assert_eq!(funded.attempt(&funded.honest(tier)), Ok(()));

        assert_eq!(funded.attempt(&funded.signed_by(tier, [])), SCRIPT_FAILS);
        assert_eq!(funded.attempt(&funded.unsigned(tier)), SCRIPT_FAILS);
    }
}

/// Shows that `layer` moves nothing without the other one, on either leaf, before or after the deadline.
fn one_layer_moves_nothing(layer: &[Seat]) {
    let mut funded = vault_at(EVE_OF_DEADLINE, &POOL_WEIGHTS);
    assert_eq!(funded.attempt(&funded.honest(Tier::Normal)), Ok(()));

    assert_eq!(funded.attempt(&funded.signed_by(Tier::Normal, layer.to_vec())), SCRIPT_FAILS);
    assert_eq!(funded.attempt(&funded.signed_by(Tier::Emergency, layer.to_vec())), Err(Reject::NonFinal));
    let unlocked = tampered(&funded, layer.iter().copied(), |spend| spend.lock_time = LockTime::ZERO);
    assert_eq!(funded.attempt(&unlocked), SCRIPT_FAILS);

    funded.mine_to(DEADLINE.plus(10));
    for tier in BOTH_PATHS {
        assert_eq!(funded.attempt(&funded.honest(tier)), Ok(()));
        assert_eq!(funded.attempt(&funded.signed_by(tier, layer.to_vec())), SCRIPT_FAILS);
    }
}

#[test]
fn all_fifteen_devices_alone_move_nothing_before_or_after_the_deadline() {
    one_layer_moves_nothing(&Vec::from_iter(devices(15)));
}

#[test]
fn all_twenty_members_alone_move_nothing_before_or_after_the_deadline() {
    one_layer_moves_nothing(&Vec::from_iter(members(20)));
}

#[test]
fn all_devices_with_exactly_half_the_weight_are_rejected() {
    let funded = vault_at(DEADLINE, &[1440, 1439, 1]);
    let half = || devices(15).chain([Seat::Member(0)]);
    assert_eq!(funded.attempt(&funded.signed_by(Tier::Normal, half().chain([Seat::Member(2)]))), Ok(()));

    assert_eq!(funded.attempt(&funded.signed_by(Tier::Normal, half())), SCRIPT_FAILS);
}

#[test]
fn all_devices_with_exactly_a_third_of_the_weight_are_rejected_in_an_emergency() {
    let funded = vault_at(DEADLINE, &[960, 960, 959, 1]);
    let third = || devices(15).chain([Seat::Member(0)]);
    assert_eq!(funded.attempt(&funded.signed_by(Tier::Emergency, third().chain([Seat::Member(3)]))), Ok(()));

    assert_eq!(funded.attempt(&funded.signed_by(Tier::Emergency, third())), SCRIPT_FAILS);
}

#[test]
fn all_members_with_one_device_too_few_are_rejected() {
    let funded = vault_at(DEADLINE, &POOL_WEIGHTS);
    for (tier, needed) in [(Tier::Normal, 11), (Tier::Emergency, 8)] {
        assert_eq!(funded.attempt(&funded.signed_by(tier, devices(needed).chain(members(20)))), Ok(()));

        assert_eq!(
            funded.attempt(&funded.signed_by(tier, devices(needed - 1).chain(members(20)))),
            SCRIPT_FAILS
        );
    }
}

#[test]
fn one_signature_repeated_in_several_seats_is_rejected() {
    let funded = vault_at(DEADLINE, &EQUAL_WEIGHTS);
    let secret = |seat| Some(funded.keyring.secret(seat));
    let one_device_for_all = |seat| secret(if let Seat::Device(_) = seat { Seat::Device(0) } else { seat });
    let one_member_for_all = |seat| secret(if let Seat::Member(_) = seat { Seat::Member(0) } else { seat });
    let devices_as_members = |seat| secret(if let Seat::Member(_) = seat { Seat::Device(0) } else { seat });
    for tier in BOTH_PATHS {
        assert_eq!(funded.attempt(&forged(&funded, tier, secret)), Ok(()));

        assert_eq!(funded.attempt(&forged(&funded, tier, one_device_for_all)), SCRIPT_FAILS);
        assert_eq!(funded.attempt(&forged(&funded, tier, one_member_for_all)), SCRIPT_FAILS);
        assert_eq!(funded.attempt(&forged(&funded, tier, devices_as_members)), SCRIPT_FAILS);
    }
}

#[test]
fn the_emergency_leaf_is_shut_one_block_early() {
    let on_time = vault_at(DEADLINE, &POOL_WEIGHTS);
    let spend = on_time.honest(Tier::Emergency);
    assert_eq!(on_time.attempt(&spend), Ok(()));

    let early = vault_at(EVE_OF_DEADLINE, &POOL_WEIGHTS);
    assert_eq!(early.attempt(&spend), Err(Reject::NonFinal));

    // Each of these gets past the ledger's lock time rule, so it is the script that must refuse.
    let dodges: [fn(&mut Transaction); 3] = [
        |spend| spend.lock_time = LockTime::from_height(EVE_OF_DEADLINE.0).unwrap(),
        |spend| spend.lock_time = LockTime::from_time(500_000_000).unwrap(),
        |spend| spend.input[0].sequence = Sequence::MAX,
    ];
    for dodge in dodges {
        assert_eq!(early.attempt(&tampered(&early, early.keyring.signers().seats(), dodge)), SCRIPT_FAILS);
    }
}

#[test]
fn a_later_committee_cannot_spend_from_an_old_address() {
    let old = vault_at(DEADLINE, &POOL_WEIGHTS);
    let newcomers = (20..).map(producer).zip(POOL_WEIGHTS.map(Weight));
    let later = Keyring::with(Epoch(2), federation(15, 11, 8), newcomers, DEADLINE);
    let mut new = Funded::new(later.clone(), 1);
    new.mine_to(DEADLINE);
    for tier in BOTH_PATHS {
        assert_eq!(old.attempt(&old.honest(tier)), Ok(()));
        assert_eq!(new.attempt(&new.honest(tier)), Ok(()));

        let by_its_own_leaf =
            later.sign(tier, &old.unsigned(tier), &old.spent, later.signers().seats()).unwrap();
        assert_eq!(old.attempt(&by_its_own_leaf), SCRIPT_FAILS);
        let in_the_old_seats = forged(&old, tier, |seat| Some(later.secret(seat)));
        assert_eq!(old.attempt(&in_the_old_seats), SCRIPT_FAILS);
    }
}

#[test]
fn a_signed_spend_cannot_be_redirected() {
    let funded = vault_at(DEADLINE, &POOL_WEIGHTS);
    for tier in BOTH_PATHS {
        let mut spend = funded.honest(tier);
        assert_eq!(funded.attempt(&spend), Ok(()));

        spend.output[0].script_pubkey = ScriptBuf::new().to_p2wsh();
        assert_eq!(funded.attempt(&spend), SCRIPT_FAILS);
    }
}
