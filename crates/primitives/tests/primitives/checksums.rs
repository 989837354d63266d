//! Keys as people write them.

use bitcoin::bech32::{self, Bech32, Bech32m, ByteIterExt, Fe32, Fe32IterExt, Hrp};
use primitives::{Bech32Key, KeyTextError, SecretKey};

use crate::device;

/// Every text that differs from `text` by one wrong, missing or extra character, or by two that changed places.
fn typos(text: &str) -> Vec<String> {
    let mut typos = Vec::new();
    let mut edit = |change: &dyn Fn(&mut Vec<u8>)| {
        let mut bytes = text.as_bytes().to_vec();
        change(&mut bytes);
        typos.push(String::from_utf8(bytes).unwrap());
    };
    for at in 0..text.len() {
        edit(&|bytes| _ = bytes.remove(at));
        (0..at).for_each(|other| edit(&|bytes| bytes.swap(at, other)));
        for character in b' '..=b'~' {
            edit(&|bytes| bytes[at] = character);
            edit(&|bytes| bytes.insert(at + 1, character));
        }
    }
    typos.retain(|typo| typo != text);
    typos
}

#[test]
fn every_typo_and_transposition_in_an_account_or_a_secret_key_is_refused() {
    for secret in (0..8).map(device) {
        let (account, in_file) = (Bech32Key(secret.key()).to_string(), secret.to_bech32().to_string());
        assert_eq!(account.parse(), Ok(Bech32Key(secret.key())));
        assert_eq!(SecretKey::from_bech32(&in_file), Ok(secret));

        for typo in typos(&account) {
            assert!(typo.parse::<Bech32Key>().is_err(), "{typo} passed for {account}");
        }
        for typo in typos(&in_file) {
            assert!(SecretKey::from_bech32(&typo).is_err(), "{typo} passed for {in_file}");
        }
    }
}

#[test]
fn hex_is_refused_and_neither_kind_of_key_passes_for_the_other() {
    let secret = device(0);

    assert!(matches!(secret.key().to_string().parse::<Bech32Key>(), Err(KeyTextError::BareHex(_))));
    assert!(matches!(SecretKey::from_bech32(&hex::encode(secret.to_bytes())), Err(KeyTextError::BareHex(_))));
    assert_eq!(secret.to_bech32().parse::<Bech32Key>(), Err(KeyTextError::Secret));
    assert_eq!(SecretKey::from_bech32(&Bech32Key(secret.key()).to_string()), Err(KeyTextError::Public));
}

#[test]
fn an_account_has_one_spelling_apart_from_capitals() {
    let (key, lark) = (device(0).key(), Hrp::parse("lark").unwrap());
    let mut padded: Vec<Fe32> = key.0.into_iter().bytes_to_fes().collect();
    padded[51] += Fe32::P;

    assert_eq!(Bech32Key(key).to_string().to_uppercase().parse(), Ok(Bech32Key(key)));
    for other in [
        bech32::encode::<Bech32>(lark, &key.0).unwrap(),
        bech32::encode::<Bech32m>(bech32::hrp::BC, &key.0).unwrap(),
        bech32::encode::<Bech32m>(lark, &[&key.0[..], &[0]].concat()).unwrap(),
        padded.into_iter().with_checksum::<Bech32m>(&lark).chars().collect(),
    ] {
        assert!(other.parse::<Bech32Key>().is_err(), "{other}");
    }
}
