//! The MuSig2 wrapper, against signers and coordinators who send whatever they like.

use std::collections::BTreeSet;

use primitives::{Digest, Key, SecretKey};
use proptest::prelude::*;
use vault::musig::{AggregateKey, AggregateNonce, MusigError, NonceSource, PartialSignature, PublicNonce};
use vault::testing::{device, sign_together};

const MESSAGE: Digest = Digest([3; 32]);

fn signers(count: usize) -> (Vec<SecretKey>, AggregateKey) {
    let secrets: Vec<_> = (0..count).map(device).collect();
    let key = AggregateKey::new(&Vec::from_iter(secrets.iter().map(SecretKey::key))).unwrap();
    (secrets, key)
}

/// Two compressed points, each of them valid, invalid, or the encoding of infinity.
fn any_nonce() -> impl Strategy<Value = [u8; 66]> {
    let point = || {
        let near_miss = (2..5u8, any::<[u8; 32]>()).prop_map(|(prefix, x)| [&[prefix][..], &x].concat());
        let valid =
            (2..4u8, 0..2usize).prop_map(|(prefix, index)| [&[prefix][..], &device(index).key().0].concat());
        prop_oneof![Just(vec![0; 33]), near_miss, valid]
    };
    (point(), point()).prop_map(|(first, second)| [first, second].concat().try_into().unwrap())
}

proptest! {
    /// Half of all secrets have a point with an odd y, and so do half of all aggregates.
    #[test]
    fn any_signers_make_a_signature_that_bip_340_accepts(seeds in prop::collection::btree_set(any::<[u8; 4]>(), 1..6)) {
        let secrets: Vec<_> = seeds.iter().map(|seed| SecretKey::from_seed(seed)).collect();
        let key = AggregateKey::new(&Vec::from_iter(secrets.iter().map(SecretKey::key))).unwrap();

        let signature = sign_together(&key, &Vec::from_iter(&secrets), &MESSAGE).unwrap();

        prop_assert!(key.key().verify(&MESSAGE, &signature));
    }

    #[test]
    fn no_bytes_from_others_abort_the_process_or_make_a_signature(
        nonces in prop::collection::vec(any_nonce().prop_map(PublicNonce), 0..3),
        claimed in any_nonce().prop_map(AggregateNonce),
        partials in prop::collection::vec(prop_oneof![any::<[u8; 32]>(), Just([0; 32]), Just([255; 32])], 0..3),
        signer in 0..3usize,
    ) {
        let (_, key) = signers(2);
        let partials: Vec<_> = partials.into_iter().map(PartialSignature).collect();
        for sum in AggregateNonce::new(&nonces).into_iter().chain([claimed]) {
            let (secret_nonce, _) = NonceSource::new([0; 32]).nonce(&device(signer), None);

            let _ = secret_nonce.sign(&key, &MESSAGE, &sum);

            prop_assert!(key.combine(&MESSAGE, &sum, &partials).is_err());
            for (nonce, partial) in nonces.iter().zip(&partials) {
                prop_assert!(!key.verify_partial(&MESSAGE, &sum, &device(signer).key(), nonce, partial));
            }
        }
    }
}

#[test]
fn keys_must_be_points_and_distinct_and_there_must_be_one() {
    let [first, second] = [0, 1].map(|index| device(index).key());

    assert_eq!(AggregateKey::new(&[]), Err(MusigError::NoSigners));
    assert_eq!(AggregateKey::new(&[first, Key([0; 32])]), Err(MusigError::InvalidKey(1)));
    assert_eq!(AggregateKey::new(&[first, second, first]), Err(MusigError::DuplicateKey(2)));
}

#[test]
fn a_nonce_does_not_sign_for_a_key_that_its_owner_has_no_part_in() {
    let (_, key) = signers(2);
    let (secret_nonce, public) = NonceSource::new([1; 32]).nonce(&device(2), Some(&MESSAGE));

    let partial = secret_nonce.sign(&key, &MESSAGE, &AggregateNonce::new(&[public]).unwrap());

    assert_eq!(partial, Err(MusigError::NotASigner));
}

#[test]
fn a_source_never_repeats_a_nonce_even_for_one_key_and_message() {
    let mut sources = [[0; 32], [1; 32]].map(NonceSource::new);

    let nonces: BTreeSet<_> =
        (0..100).map(|turn| sources[turn % 2].nonce(&device(0), Some(&MESSAGE)).1).collect();

    assert_eq!(nonces.len(), 100);
}

#[test]
fn the_signer_who_spoils_a_signature_is_the_one_whose_part_does_not_verify() {
    let ((secrets, key), mut source) = (signers(3), NonceSource::new([1; 32]));
    let (secret_nonces, nonces): (Vec<_>, Vec<_>) =
        secrets.iter().map(|secret| source.nonce(secret, None)).unzip();
    let sum = AggregateNonce::new(&nonces).unwrap();
    let mut partials: Vec<_> =
        secret_nonces.into_iter().map(|it| it.sign(&key, &MESSAGE, &sum).unwrap()).collect();
    assert!(key.combine(&MESSAGE, &sum, &partials).is_ok());

    partials[1].0[31] ^= 1;

    assert_eq!(key.combine(&MESSAGE, &sum, &partials), Err(MusigError::WrongSignature));
    let verifies =
        |at: usize| key.verify_partial(&MESSAGE, &sum, &secrets[at].key(), &nonces[at], &partials[at]);
    assert_eq!([0, 1, 2].map(verifies), [true, false, true]);
}

#[test]
fn a_signer_who_cancels_anothers_nonce_is_found_out() {
    let (secrets, key) = signers(2);
    let (secret_nonce, honest) = NonceSource::new([1; 32]).nonce(&secrets[0], None);
    let mut negated = honest;
    [0, 33].into_iter().for_each(|prefix| negated.0[prefix] ^= 1);
    let sum = AggregateNonce::new(&[honest, negated]).unwrap();
    assert_eq!(sum, AggregateNonce([0; 66]));

    let partial = secret_nonce.sign(&key, &MESSAGE, &sum).unwrap();

    assert!(key.verify_partial(&MESSAGE, &sum, &secrets[0].key(), &honest, &partial));
    assert!(!key.verify_partial(&MESSAGE, &sum, &secrets[1].key(), &negated, &partial));
}

#[test]
fn secrets_do_not_reach_a_log() {
    let mut source = NonceSource::new([0xab; 32]);
    let (secret_nonce, _) = source.nonce(&device(0), None);

    assert_eq!(format!("{source:?} {secret_nonce:?}"), "NonceSource { .. } SecretNonce { .. }");
}
