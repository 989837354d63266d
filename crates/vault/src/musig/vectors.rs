//! BIP 327's test vectors, through this wrapper.
//!
//! `bip327.json` holds them as libsecp256k1 ships them, in `src/modules/musig/vectors.h` of `secp256k1-sys` 0.14.1. That
//! is all of them but those for key sorting, deterministic signing and messages of other than 32 bytes, which we do not use.
//!
//! The vectors have keys with an odd y, repeated keys, plain tweaks and given secret nonces. The public interface allows
//! none of those, so such values are built here from the private parts.

use std::sync::LazyLock;

use bitcoin::hashes::{Hash, sha256};
use serde_json::Value;

use super::*;

static VECTORS: LazyLock<Value> =
    LazyLock::new(|| serde_json::from_str(include_str!("bip327.json")).unwrap());

fn bytes<const N: usize>(value: &Value) -> [u8; N] {
    hex::decode(value.as_str().unwrap()).unwrap().try_into().unwrap()
}

fn cases<'a>(vector: &'a Value, name: &str) -> &'a [Value] {
    let cases = vector[name].as_array().unwrap();
    assert!(!cases.is_empty());
    cases
}

fn index(value: &Value) -> usize {
    value.as_u64().unwrap() as usize
}

/// The items of `list` at `indices`.
fn pick<const N: usize>(list: &Value, indices: &Value) -> Vec<[u8; N]> {
    indices.as_array().into_iter().flatten().map(|at| bytes(&list[index(at)])).collect()
}

fn x_only(key: &[u8; 33]) -> Key {
    Key(key[1..].try_into().unwrap())
}

fn key_of(vector: &Value, case: &Value) -> Result<AggregateKey, MusigError> {
    let parse = |key: &[u8; 33]| match key[0] {
        2 => point_of(&x_only(key)),
        3 => point_of(&x_only(key)).map(PublicKey::negate),
        _ => None,
    };
    let points = parse_all(&pick(&vector["pubkeys"], &case["key_indices"]), parse, MusigError::InvalidKey)?;
    let mut key = AggregateKey::of_points(points)?;
    for (at, tweak) in pick(&vector["tweaks"], &case["tweak_indices"]).into_iter().enumerate() {
        if case["is_xonly"][at] == true {
            key = key.tweaked(tweak)?;
        } else {
            let tweak = Scalar::from_be_bytes(tweak).map_err(|_| MusigError::InvalidTweak)?;
            key.cache.pubkey_ec_tweak_add(&tweak).map_err(|_| MusigError::InvalidTweak)?;
        }
    }
    Ok(key)
}

/// A real nonce for `secret`, with its two scalars replaced by those of `given`.
fn secret_nonce(secret: &Value, given: &Value) -> SecretNonce {
    let keypair = Keypair::from_secret_bytes(bytes(secret)).unwrap();
    let mut inner = SecretNonce::generate([1; 32], keypair, None).0.nonce.dangerous_into_bytes();
    // The library puts four magic bytes first.
    inner[4..68].copy_from_slice(&bytes::<97>(given)[..64]);
    SecretNonce { nonce: library::SecretNonce::dangerous_from_bytes(inner), keypair }
}

#[test]
fn key_aggregation() {
    let vector = &VECTORS["key_agg"];
    for case in cases(vector, "valid_case") {
        assert_eq!(key_of(vector, case).unwrap().key(), Key(bytes(&case["expected"])));
    }
    let errors: Vec<_> =
        cases(vector, "error_case").iter().map(|case| key_of(vector, case).unwrap_err()).collect();
    let (key, tweak) = (MusigError::InvalidKey, MusigError::InvalidTweak);
    assert_eq!(errors, [key(1), key(1), key(0), tweak, tweak]);
}

/// The public nonce of BIP 327's `NonceGen`, as its text defines it.
fn nonce_by_the_text(case: &Value) -> [u8; 66] {
    let tagged = |tag: &str, message: &[u8]| {
        let tag = sha256::Hash::hash(tag.as_bytes()).to_byte_array();
        sha256::Hash::hash(&[&tag, &tag, message].concat()).to_byte_array()
    };
    let field = |name: &str| case[name].as_str().map_or(Vec::new(), |text| hex::decode(text).unwrap());
    let mut random = field("rand_");
    if !field("sk").is_empty() {
        random = tagged("MuSig/aux", &random).iter().zip(field("sk")).map(|(a, b)| a ^ b).collect();
    }
    let (aggregate, message, extra) = (field("aggpk"), field("msg"), field("extra_in"));
    let message =
        if message.is_empty() { vec![0] } else { [&[1], &32u64.to_be_bytes()[..], &message].concat() };
    let keys = [vec![33], field("pk"), vec![aggregate.len() as u8], aggregate].concat();
    let input = [random, keys, message, (extra.len() as u32).to_be_bytes().to_vec(), extra].concat();
    let point = |number: u8| {
        let scalar = tagged("MuSig/nonce", &[&input[..], &[number]].concat());
        Keypair::from_secret_bytes(scalar).unwrap().public_key().serialize()
    };
    [point(0), point(1)].concat().try_into().unwrap()
}

/// No vector has our choice of optional inputs. So they check a model of `NonceGen`, and the model checks us.
#[test]
fn nonce_generation() {
    let cases = cases(&VECTORS["nonce_gen"], "test_case");
    for case in cases {
        assert_eq!(nonce_by_the_text(case), bytes(&case["expected_pubnonce"]));
    }
    let mut case = cases[0].clone();
    (case["aggpk"], case["extra_in"]) = (Value::Null, Value::Null);
    let keypair = Keypair::from_secret_bytes(bytes(&case["sk"])).unwrap();

    let (_, nonce) =
        SecretNonce::generate(bytes(&case["rand_"]), keypair, Some(&Digest(bytes(&case["msg"]))));

    assert_eq!(nonce.0, nonce_by_the_text(&case));
}

fn nonces(list: &Value, indices: &Value) -> Vec<PublicNonce> {
    pick(list, indices).into_iter().map(PublicNonce).collect()
}

#[test]
fn nonce_aggregation() {
    let vector = &VECTORS["nonce_agg"];
    let sum = |case: &Value| AggregateNonce::new(&nonces(&vector["pnonces"], &case["pnonce_indices"]));
    for case in cases(vector, "valid_case") {
        assert_eq!(sum(case), Ok(AggregateNonce(bytes(&case["expected"]))));
    }
    for case in cases(vector, "error_case") {
        assert_eq!(sum(case), Err(MusigError::InvalidNonce(index(&case["invalid_nonce_idx"]))));
    }
}

#[test]
fn signing() {
    let vector = &VECTORS["sign_verify"];
    let message = Digest(bytes(&vector["msgs"][0]));
    let sum = |case: &Value| AggregateNonce(bytes(&vector["aggnonces"][index(&case["aggnonce_index"])]));
    let sign = |case: &Value| {
        secret_nonce(&vector["sk"], &vector["secnonces"][0]).sign(
            &key_of(vector, case)?,
            &message,
            &sum(case),
        )
    };
    let (signer, signer_nonce) =
        (x_only(&bytes(&vector["pubkeys"][0])), PublicNonce(bytes(&vector["pubnonces"][0])));
    for case in cases(vector, "valid_case") {
        let expected = PartialSignature(bytes(&case["expected"]));
        assert_eq!(sign(case), Ok(expected));
        assert!(key_of(vector, case).unwrap().verify_partial(
            &message,
            &sum(case),
            &signer,
            &signer_nonce,
            &expected
        ));
    }
    // The sixth case signs with a nonce that was used up, which does not compile here.
    let errors: Vec<_> =
        cases(vector, "sign_error_case")[..5].iter().map(|case| sign(case).unwrap_err()).collect();
    let nonce = MusigError::InvalidAggregateNonce;
    assert_eq!(errors, [MusigError::NotASigner, MusigError::InvalidKey(2), nonce, nonce, nonce]);
}

#[test]
fn wrong_partial_signatures() {
    let vector = &VECTORS["sign_verify"];
    let (message, sum) = (Digest(bytes(&vector["msgs"][0])), AggregateNonce(bytes(&vector["aggnonces"][0])));
    for case in [cases(vector, "verify_fail_case"), cases(vector, "verify_error_case")].concat() {
        let at = index(&case["signer_index"]);
        let signer = x_only(&pick(&vector["pubkeys"], &case["key_indices"])[at]);
        let nonce = nonces(&vector["pubnonces"], &case["nonce_indices"])[at];
        let partial = PartialSignature(bytes(&case["sig"]));

        assert!(
            !key_of(vector, &case)
                .is_ok_and(|key| key.verify_partial(&message, &sum, &signer, &nonce, &partial))
        );
    }
}

#[test]
fn tweaks() {
    let vector = &VECTORS["tweak"];
    let (message, sum) = (Digest(bytes(&vector["msg"])), AggregateNonce(bytes(&vector["aggnonce"])));
    let sign =
        |case| secret_nonce(&vector["sk"], &vector["secnonce"]).sign(&key_of(vector, case)?, &message, &sum);
    for case in cases(vector, "valid_case") {
        assert_eq!(sign(case), Ok(PartialSignature(bytes(&case["expected"]))));
    }
    assert_eq!(sign(&vector["error_case"][0]), Err(MusigError::InvalidTweak));
}

#[test]
fn signature_aggregation() {
    let vector = &VECTORS["sig_agg"];
    let combine = |case: &Value| {
        let partials: Vec<_> =
            pick(&vector["psigs"], &case["psig_indices"]).into_iter().map(PartialSignature).collect();
        key_of(vector, case)?.combine(
            &Digest(bytes(&vector["msg"])),
            &AggregateNonce(bytes(&case["aggnonce"])),
            &partials,
        )
    };
    for case in cases(vector, "valid_case") {
        assert_eq!(combine(case), Ok(Signature(bytes(&case["expected"]))));
    }
    assert_eq!(combine(&vector["error_case"][0]), Err(MusigError::InvalidPartialSignature(1)));
}
