//! Keys as people write them: in bech32m (BIP 350), whose checksum catches any four wrong characters.
//!
//! Half of all 32-byte strings are public keys, and nearly all are secret keys. In bare hex, a typing mistake would
//! often name an account that nobody owns, and money sent there is lost. Public and secret keys have different
//! prefixes, so that neither can be taken for the other.

use std::fmt;
use std::str::FromStr;

use bitcoin::bech32::primitives::decode::CheckedHrpstring;
use bitcoin::bech32::{self, Bech32m, Hrp};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zeroize::Zeroizing;

use crate::keys::{Key, SecretKey};

const PUBLIC: &str = "lark";
const SECRET: &str = "larksecret";

/// A public key that is written `lark1…`. Every account is, and so is every key that a person has to copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Bech32Key(pub Key);

/// Why text is not the key that was expected. No message quotes the text, which may be a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyTextError {
    /// It has a mistake in it, or is something else altogether.
    #[error("not a valid `{0}1…` key: a character is wrong, missing or out of place")]
    Damaged(&'static str),
    /// It could have any mistake in it.
    #[error("bare hex has no checksum, so it is not accepted: use the form that starts with `{0}1`")]
    BareHex(&'static str),
    /// A secret key stands where a public one belongs.
    #[error("this is a secret key, which nobody else may see: use its public key, which starts with `lark1`")]
    Secret,
    /// A public key stands where a secret one belongs.
    #[error("this is a public key: a secret key starts with `larksecret1`")]
    Public,
}

impl fmt::Display for Bech32Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&encode(PUBLIC, self.0.as_bytes()))
    }
}

impl FromStr for Bech32Key {
    type Err = KeyTextError;

    fn from_str(text: &str) -> Result<Self, KeyTextError> {
        decode(PUBLIC, text).map(|bytes| Self(Key(bytes)))
    }
}

impl Serialize for Bech32Key {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Bech32Key {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}

/// Makes serde treat a [`Key`] field as a [`Bech32Key`]: `#[serde(with = "primitives::as_bech32")]`.
pub mod as_bech32 {
    use super::{Bech32Key, Deserialize, Deserializer, Key, Serialize, Serializer};

    /// Writes `lark1…`.
    pub fn serialize<S: Serializer>(key: &Key, serializer: S) -> Result<S::Ok, S::Error> {
        Bech32Key(*key).serialize(serializer)
    }

    /// Reads `lark1…`, and nothing else.
    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Key, D::Error> {
        Bech32Key::deserialize(deserializer).map(|text| text.0)
    }
}

impl SecretKey {
    /// The secret itself as `larksecret1…`, for a key file.
    pub fn to_bech32(&self) -> Zeroizing<String> {
        Zeroizing::new(encode(SECRET, &Zeroizing::new(self.to_bytes())))
    }

    /// Reads what [`to_bech32`](Self::to_bech32) wrote.
    pub fn from_bech32(text: &str) -> Result<Self, KeyTextError> {
        Self::from_bytes(decode(SECRET, text)?).map_err(|_| KeyTextError::Damaged(SECRET))
    }
}

/// The limit of BIP 173.
const MAX_LENGTH: usize = 90;

fn encode(prefix: &str, bytes: &[u8; 32]) -> String {
    // A string that grew would leave pieces of a secret behind.
    let mut text = String::with_capacity(MAX_LENGTH);
    bech32::encode_to_fmt::<Bech32m, _>(&mut text, Hrp::parse_unchecked(prefix), bytes)
        .expect("32 bytes are within bech32m's length");
    text
}

fn decode(prefix: &'static str, text: &str) -> Result<[u8; 32], KeyTextError> {
    let damaged = KeyTextError::Damaged(prefix);
    let Ok(checked) = CheckedHrpstring::new::<Bech32m>(text) else {
        let is_hex = text.parse::<Key>().is_ok();
        return Err(if is_hex { KeyTextError::BareHex(prefix) } else { damaged });
    };
    match checked.hrp().to_lowercase().as_str() {
        found if found == prefix => {}
        SECRET => return Err(KeyTextError::Secret),
        PUBLIC => return Err(KeyTextError::Public),
        _ => return Err(damaged),
    }
    // The four bits that fill up the last character must be zero, or one key would have sixteen spellings.
    checked.validate_segwit_padding().map_err(|_| damaged)?;
    Zeroizing::new(Vec::from_iter(checked.byte_iter())).as_slice().try_into().map_err(|_| damaged)
}
