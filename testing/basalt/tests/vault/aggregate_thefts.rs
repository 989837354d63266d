//! The thefts of `thefts.rs`, tried by the key path, by a one-key leaf and by a two-key leaf.
//!
//! Thieves who lack a signer of an aggregate key have two moves. They can sign for the real key with what they have, or
//! they can put a key of their own in its place. Every test here tries both.

use std::sync::LazyLock;

use bitcoin::hashes::Hash;
use bitcoin::key::{Keypair, Secp256k1, TapTweak};
use bitcoin::secp256k1::{Message, Parity, PublicKey, Scalar, SecretKey as Number, XOnlyPublicKey};
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::taproot::ControlBlock;
use bitcoin::{Amount, Script, ScriptBuf, TapNodeHash, TapSighashType, Transaction, TxOut, Witness};
use primitives::{BasaltHeight, Digest, Epoch, Key, SecretKey, Signature, Weight};
use vault::musig::{AggregateKey, AggregateNonce, NonceSource};
use vault::testing::{self, Keyring, POOL_WEIGHTS, federation, producer, sign_together};
use vault::{Group, Seat, SpendPath, Tier};

use crate::funded::{Funded, SCRIPT_FAILS};

const DEADLINE: BasaltHeight = BasaltHeight(30);
const SPEND_PATHS: [SpendPath; 3] =
    [SpendPath::KeyPath, SpendPath::OneKey(1), SpendPath::TwoKeys { devices: 700, members: 1 }];

static POOLS: LazyLock<Keyring> = LazyLock::new(|| Keyring::new(Epoch(1), &POOL_WEIGHTS, DEADLINE));

fn devices(count: u8) -> impl Iterator<Item = Seat> {
    (0..count).map(Seat::Device)
}

fn members(count: u8) -> impl Iterator<Item = Seat> {
    (0..count).map(Seat::Member)
}

/// One coin in the vault, past its deadline, so that the thieves have every advantage.
fn funded(keyring: &Keyring) -> Funded {
    let mut funded = Funded::new(keyring.clone(), 1);
    funded.mine_to(DEADLINE);
    funded
}

fn honest(funded: &Funded, spend_path: SpendPath) -> Transaction {
    funded.keyring.sign_by(spend_path, &funded.unsigned(Tier::Normal), &funded.spent)
}

/// A spend by the real leaf of `spend_path`, with whatever `sign` makes for each of its keys.
fn signed(
    funded: &Funded,
    spend_path: SpendPath,
    sign: impl Fn(&Group, &Digest) -> Signature,
) -> Transaction {
    let (spend, mut tx) = (funded.keyring.vault().expand(spend_path).unwrap(), funded.unsigned(Tier::Normal));
    let sighash = spend.sighashes(&tx, &funded.spent).unwrap()[0];
    let signatures: Vec<_> = spend.groups().iter().map(|group| sign(group, &sighash)).collect();
    tx.input[0].witness = spend.witness(&signatures).unwrap();
    tx
}

/// The sum of the partial signatures of `secrets` for `key`, which is valid only if they are its signers, once each.
///
/// Our wrapper will not release an invalid signature, so this works out `(R, s)` by hand. It leaves out the term for a
/// tweak, which is public and so is no obstacle to a thief: [`tweak_term`] adds it.
fn sum_of_partials(key: &AggregateKey, secrets: &[&SecretKey], message: &Digest) -> (Key, Number) {
    let mut source = NonceSource::new([7; 32]);
    let (nonces, public): (Vec<_>, Vec<_>) = secrets.iter().map(|secret| source.nonce(secret, None)).unzip();
    let sum = AggregateNonce::new(&public).unwrap();
    let partials = nonces.into_iter().map(|nonce| nonce.sign(key, message, &sum).unwrap());
    let s = partials.map(|partial| Number::from_slice(&partial.0).unwrap());

    let b = tagged("MuSig/noncecoef", &[&sum.0[..], &key.key().0, &message.0].concat());
    let [first, second] = [&sum.0[..33], &sum.0[33..]].map(|point| PublicKey::from_slice(point).unwrap());
    let r = second.mul_tweak(&Secp256k1::new(), &b).unwrap().combine(&first).unwrap();
    (Key(r.x_only_public_key().0.serialize()), s.reduce(|sum, s| sum.add_tweak(&s.into()).unwrap()).unwrap())
}

/// What BIP 327's `PartialSigAgg` adds for the Taproot tweak.
fn tweak_term(funded: &Funded, r: &Key, message: &Digest) -> Scalar {
    let (control_block, root) = revealed(funded);
    let tweak = bitcoin::TapTweakHash::from_key_and_tweak(control_block.internal_key, Some(root));
    let output_key = &funded.keyring.vault().script_pubkey().as_bytes()[2..];
    let challenge = tagged("BIP0340/challenge", &[&r.0[..], output_key, &message.0].concat());
    let term = Number::from_slice(tweak.as_byte_array()).unwrap().mul_tweak(&challenge).unwrap();
    if control_block.output_key_parity == Parity::Odd { term.negate().into() } else { term.into() }
}

fn tagged(tag: &str, message: &[u8]) -> Scalar {
    let tag = bitcoin::hashes::sha256::Hash::hash(tag.as_bytes()).to_byte_array();
    let hash = bitcoin::hashes::sha256::Hash::hash(&[&tag, &tag, message].concat());
    Scalar::from_be_bytes(hash.to_byte_array()).unwrap()
}

/// What any spend by the normal leaf shows the world: the internal key, and the root of the tree.
fn revealed(funded: &Funded) -> (ControlBlock, TapNodeHash) {
    let leaf = funded.keyring.vault().leaf(Tier::Normal);
    let control_block = ControlBlock::decode(testing::forge_witness(leaf, |_| None).last().unwrap()).unwrap();
    let start = leaf.script().tapscript_leaf_hash().into();
    let root = control_block.merkle_branch.iter().copied().fold(start, TapNodeHash::from_node_hashes);
    (control_block, root)
}

/// The first move: each real key is signed for by whoever `signer_in` puts in its seats.
fn for_the_real_keys(
    funded: &Funded,
    spend_path: SpendPath,
    signer_in: impl Fn(&Group, Seat) -> Option<Seat>,
) -> Transaction {
    signed(funded, spend_path, |group, sighash| {
        let seats = group.seats.iter().filter_map(|&seat| signer_in(group, seat));
        let secrets: Vec<_> = seats.map(|seat| funded.keyring.secret(seat)).collect();
        if secrets.is_empty() {
            return testing::device(99).sign(sighash);
        }
        let (r, mut s) = sum_of_partials(&group.key, &secrets, sighash);
        if spend_path == SpendPath::KeyPath {
            s = s.add_tweak(&tweak_term(funded, &r, sighash)).unwrap();
        }
        Signature([r.0, s.secret_bytes()].concat().try_into().unwrap())
    })
}

/// The second move: the thieves' aggregate key takes the place of every key, and signs correctly.
fn for_their_own_key(funded: &Funded, spend_path: SpendPath, thieves: &[&SecretKey]) -> Transaction {
    let key = AggregateKey::new(&Vec::from_iter(thieves.iter().map(|thief| thief.key()))).unwrap();
    let mut tx = honest(funded, spend_path);
    let mut items = tx.input[0].witness.to_vec();
    let signatures = items.len().saturating_sub(2).max(1);
    let leaf = items.get_mut(signatures).map(|script| {
        script.chunks_mut(34).for_each(|check| check[1..33].copy_from_slice(&key.key().0));
        (Script::from_bytes(script).tapscript_leaf_hash(), u32::MAX)
    });
    let sighash = SighashCache::new(&tx)
        .taproot_signature_hash(0, &Prevouts::All(&funded.spent), None, leaf, TapSighashType::Default)
        .unwrap();
    items[..signatures]
        .fill(sign_together(&key, thieves, &Digest(sighash.to_byte_array())).unwrap().0.to_vec());
    tx.input[0].witness = Witness::from_slice(&items);
    tx
}

/// Shows that each spend path works for its own signers, and that neither move works for `thieves`.
fn cannot_spend(funded: &Funded, thieves: &[Seat]) {
    let secrets: Vec<_> = thieves.iter().map(|&seat| funded.keyring.secret(seat)).collect();
    assert_eq!(funded.keyring.vault().cheapest_spend_path(thieves.to_vec()), None);
    for spend_path in SPEND_PATHS {
        assert_eq!(
            funded.attempt(&for_the_real_keys(funded, spend_path, |_, seat| Some(seat))),
            Ok(()),
            "{spend_path}"
        );

        let short_handed =
            for_the_real_keys(funded, spend_path, |_, seat| thieves.contains(&seat).then_some(seat));
        assert_eq!(funded.attempt(&short_handed), SCRIPT_FAILS, "{spend_path}");
        assert_eq!(
            funded.attempt(&for_their_own_key(funded, spend_path, &secrets)),
            SCRIPT_FAILS,
            "{spend_path}"
        );
    }
}

#[test]
fn a_spend_with_any_signature_left_empty_is_rejected() {
    let funded = funded(&POOLS);
    for (spend_path, signatures) in SPEND_PATHS.into_iter().zip([1, 1, 2]) {
        let mut spend = honest(&funded, spend_path);
        assert_eq!(funded.attempt(&spend), Ok(()));

        let items = spend.input[0].witness.to_vec();
        for emptied in 0..signatures {
            let mut items = items.clone();
            items[emptied].clear();
            spend.input[0].witness = Witness::from_slice(&items);
            assert_eq!(funded.attempt(&spend), SCRIPT_FAILS, "{spend_path}");
        }
    }
}

#[test]
fn either_layer_alone_moves_nothing_before_or_after_the_deadline() {
    for funded in [Funded::new(POOLS.clone(), 1), funded(&POOLS)] {
        cannot_spend(&funded, &Vec::from_iter(devices(15)));
        cannot_spend(&funded, &Vec::from_iter(members(20)));
    }
}

#[test]
fn all_devices_with_exactly_half_the_weight_are_rejected() {
    let funded = funded(&Keyring::new(Epoch(1), &[1440, 1439, 1], DEADLINE));

    cannot_spend(&funded, &Vec::from_iter(devices(15).chain([Seat::Member(0)])));
    cannot_spend(&funded, &Vec::from_iter(devices(15).chain([Seat::Member(1), Seat::Member(2)])));
}

#[test]
fn all_members_with_one_device_too_few_are_rejected() {
    cannot_spend(&funded(&POOLS), &Vec::from_iter(devices(10).chain(members(20))));
}

#[test]
fn an_emergency_quorum_gets_nothing_by_a_spend_path_that_has_no_lock_time() {
    let funded = funded(&POOLS);
    let quorum = POOLS.vault().leaf(Tier::Emergency).smallest_quorum(POOLS.signers().seats()).unwrap();
    assert_eq!(funded.attempt(&funded.signed_by(Tier::Emergency, quorum.seats())), Ok(()));

    cannot_spend(&funded, &Vec::from_iter(quorum.seats()));
}

#[test]
fn no_signer_of_a_key_can_be_left_out_or_be_stood_in_for_by_another() {
    let funded = funded(&POOLS);
    for spend_path in SPEND_PATHS {
        assert_eq!(funded.attempt(&for_the_real_keys(&funded, spend_path, |_, seat| Some(seat))), Ok(()));

        for absent in POOLS.vault().seats_of(spend_path).unwrap() {
            let without = |_: &Group, seat| (seat != absent).then_some(seat);
            let doubled = |group: &Group, seat| {
                without(group, seat).or(group.seats.iter().copied().find(|&it| it != absent))
            };
            assert_eq!(funded.attempt(&for_the_real_keys(&funded, spend_path, without)), SCRIPT_FAILS);
            assert_eq!(funded.attempt(&for_the_real_keys(&funded, spend_path, doubled)), SCRIPT_FAILS);
        }
    }
}

#[test]
fn one_layers_signature_does_not_pass_for_the_others() {
    let funded = funded(&POOLS);
    let mut spend = honest(&funded, SPEND_PATHS[2]);
    assert_eq!(funded.attempt(&spend), Ok(()));

    let [members, devices, script, proof] = spend.input[0].witness.to_vec().try_into().unwrap();
    for [below, top] in [[&devices, &devices], [&members, &members], [&devices, &members]] {
        spend.input[0].witness = Witness::from_slice(&[below, top, &script, &proof]);
        assert_eq!(funded.attempt(&spend), SCRIPT_FAILS);
    }
}

#[test]
fn the_devices_signature_in_a_two_key_leaf_does_not_open_a_one_key_leaf() {
    let funded = funded(&POOLS);
    let mut spend = honest(&funded, SPEND_PATHS[2]);
    let [_, _, script, proof] = spend.input[0].witness.to_vec().try_into().unwrap();
    let group = POOLS.vault().expand(SPEND_PATHS[2]).unwrap().groups()[0].clone();
    let script = [&script[..33], &script[67..]].concat();
    let leaf = Script::from_bytes(&script).tapscript_leaf_hash();
    let sighash = SighashCache::new(&spend)
        .taproot_script_spend_signature_hash(0, &Prevouts::All(&funded.spent), leaf, TapSighashType::Default)
        .unwrap();
    let secrets: Vec<_> = group.seats.iter().map(|&seat| POOLS.secret(seat)).collect();
    let signature = sign_together(&group.key, &secrets, &Digest(sighash.to_byte_array())).unwrap();

    spend.input[0].witness = Witness::from_slice(&[&signature.0[..], &script, &proof]);

    assert_eq!(funded.attempt(&spend), SCRIPT_FAILS);
}

#[test]
fn a_later_committee_cannot_spend_from_an_old_address() {
    let newcomers = (20..).map(producer).zip([3, 2, 2].map(Weight));
    let later = Keyring::with(Epoch(2), federation(15, 11, 8), newcomers, DEADLINE);
    let (old, new) = (funded(&POOLS), funded(&later));
    let secrets: Vec<_> = later.signers().seats().map(|seat| later.secret(seat)).collect();
    for spend_path in SPEND_PATHS {
        assert_eq!(old.attempt(&honest(&old, spend_path)), Ok(()));
        assert_eq!(new.attempt(&honest(&new, spend_path)), Ok(()));

        assert_eq!(
            old.attempt(&later.sign_by(spend_path, &old.unsigned(Tier::Normal), &old.spent)),
            SCRIPT_FAILS
        );
        assert_eq!(old.attempt(&for_their_own_key(&old, spend_path, &secrets)), SCRIPT_FAILS);
    }
}

#[test]
fn a_signed_spend_cannot_be_redirected() {
    let funded = funded(&POOLS);
    for spend_path in SPEND_PATHS {
        let mut spend = honest(&funded, spend_path);
        assert_eq!(funded.attempt(&spend), Ok(()));

        spend.output[0].script_pubkey = ScriptBuf::new().to_p2wsh();
        assert_eq!(funded.attempt(&spend), SCRIPT_FAILS);
    }
}

/// What the holder of `secret` gets from Basalt for a key path spend, if it tweaks its key by the vault's tree.
fn by_key_path(funded: &Funded, secret: &SecretKey, root: TapNodeHash) -> Result<(), basalt::Reject> {
    let secp = Secp256k1::new();
    let pair = Keypair::from_seckey_slice(&secp, &secret.to_bytes()).unwrap().tap_tweak(&secp, Some(root));
    funded.attempt(&signed(funded, SpendPath::KeyPath, |_, sighash| {
        Signature(
            secp.sign_schnorr_no_aux_rand(&Message::from_digest(sighash.0), &pair.to_keypair()).serialize(),
        )
    }))
}

/// The vault's tree under another internal key.
fn hung_under(keyring: &Keyring, internal_key: XOnlyPublicKey, root: TapNodeHash) -> Funded {
    let script_pubkey = ScriptBuf::new_p2tr(&Secp256k1::new(), internal_key, Some(root));
    Funded::holding(keyring.clone(), vec![TxOut { value: Amount::ONE_BTC, script_pubkey }])
}

#[test]
fn no_single_signer_can_spend_by_the_key_path() {
    let (funded, device) = (funded(&POOLS), testing::device(0));
    let (_, root) = revealed(&funded);
    // Had the same leaves been hung under a device's key, that device alone would take the coin.
    let backdoored = hung_under(&POOLS, XOnlyPublicKey::from_slice(&device.key().0).unwrap(), root);
    assert_eq!(by_key_path(&backdoored, &device, root), Ok(()));

    for seat in POOLS.signers().seats() {
        assert_eq!(by_key_path(&funded, POOLS.secret(seat), root), SCRIPT_FAILS);
    }
}

#[test]
fn a_member_whose_key_cancels_the_others_cannot_spend_alone() {
    let (secp, federation) = (Secp256k1::new(), federation(4, 3, 2));
    let point = |key: &Key| XOnlyPublicKey::from_slice(&key.0).unwrap().public_key(Parity::Even);
    let others: Vec<_> = federation.devices()[..3].iter().map(point).collect();
    let others = PublicKey::combine_keys(&Vec::from_iter(&others)).unwrap();
    // The rogue key is the thief's own less the others'. It must come out even, as half of them do.
    let rogue_for = |thief: &SecretKey| point(&thief.key()).combine(&others.negate(&secp)).unwrap();
    let thief = (0..).map(producer).find(|it| rogue_for(it).x_only_public_key().1 == Parity::Even).unwrap();
    let rogue = Key(rogue_for(&thief).x_only_public_key().0.serialize());
    let members = vec![vault::Member { key: rogue, weight: Weight(1) }];
    let signers = vault::SignerSet::new(Epoch(1), federation, members, DEADLINE).unwrap();
    let keyring = Keyring::without_secrets(signers);
    let funded = funded(&keyring);
    let (_, root) = revealed(&funded);

    // Had the keys simply been added up, the thief would take the coin.
    let plain_sum = others.combine(&point(&rogue)).unwrap().x_only_public_key().0;
    assert_eq!(by_key_path(&hung_under(&keyring, plain_sum, root), &thief, root), Ok(()));

    assert_eq!(by_key_path(&funded, &thief, root), SCRIPT_FAILS);
}
