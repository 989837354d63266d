//! Signatures, and the separation of messages from transactions.

use bitcoin::TapSighash;
use bitcoin::hashes::{Hash, HashEngine, sha256};
use primitives::{Digest, InvalidSecretKey, Key, SecretKey};

use crate::device;

#[test]
fn a_signature_holds_only_for_its_key_and_its_digest() {
    let digest = Digest::of("vote", &7u32);
    let signature = device(0).sign(&digest);

    assert!(device(0).key().verify(&digest, &signature));
    assert!(!device(1).key().verify(&digest, &signature));
    assert!(!Key([0xff; 32]).verify(&digest, &signature));
    assert!(!device(0).key().verify(&Digest::of("vote", &8u32), &signature));
    assert!(!device(0).key().verify(&Digest::of("attestation", &7u32), &signature));
}

#[test]
fn a_signature_that_has_held_vouches_for_no_other_that_begins_like_it() {
    let (key, digest) = (device(0).key(), Digest::of("vote", &7u32));
    let (signature, mut other_key) = (device(0).sign(&digest), key);
    let mut other_signature = signature;
    other_signature.0[63] ^= 1;
    other_key.0[31] ^= 1;

    for _ in 0..2 {
        assert!(key.verify(&digest, &signature));
        assert!(!key.verify(&digest, &other_signature));
        assert!(!other_key.verify(&digest, &signature));
    }
}

#[test]
fn signing_matches_the_first_vector_of_bip_340() {
    let mut three = [0; 32];
    three[31] = 3;
    let secret = SecretKey::from_bytes(three).unwrap();

    assert_eq!(secret.key().to_string(), "f9308a019258c31049344f85f89d5229b531c845836f99b08601f113bce036f9");
    assert_eq!(
        secret.sign(&Digest([0; 32])).to_string(),
        "e907831f80848d1069a5371b402410364bdf1c5f8307b0084c55f1ce2dca8215\
         25f66a4a85ea8b71e482a74f382d2ce5ebeee8fdb2172f477df4900d310536c0"
    );
}

#[test]
fn a_message_tagged_as_a_sighash_is_still_not_one() {
    let message = [5u8; 40];
    let tagged_hash = |tag: &str| {
        let (tag, mut engine) = (sha256::Hash::hash(tag.as_bytes()), sha256::Hash::engine());
        [tag.as_ref(), tag.as_ref(), &message[..]].iter().for_each(|part| engine.input(part));
        sha256::Hash::from_engine(engine).to_byte_array()
    };
    assert_eq!(tagged_hash("TapSighash"), TapSighash::hash(&message).to_byte_array());

    assert_ne!(Digest::of("TapSighash", &message).0, tagged_hash("TapSighash"));
    assert_eq!(Digest::of("TapSighash", &message).0, tagged_hash("larkspur/TapSighash"));
}

#[test]
fn a_secret_survives_a_round_trip_and_never_shows_in_a_log() {
    let secret = device(0);

    assert_eq!(SecretKey::from_bytes(secret.to_bytes()), Ok(secret.clone()));
    assert_eq!(SecretKey::from_bytes([0; 32]), Err(InvalidSecretKey));
    assert_eq!(format!("{secret:?}"), format!("SecretKey(of {})", secret.key()));
}

#[test]
fn keys_are_hex_in_json() {
    let key = device(0).key();
    let json = serde_json::to_string(&key).unwrap();

    assert_eq!(json, format!("\"{key}\""));
    assert_eq!(serde_json::from_str::<Key>(&json).unwrap(), key);
    assert!(serde_json::from_str::<Key>("\"abcd\"").is_err());
}
