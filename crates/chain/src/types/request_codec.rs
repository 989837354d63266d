//! A request's bytes and its JSON. Both keep the form that requests with nonces have had since genesis.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{Bech32Key, Height, Key, Signature};
use serde::de::Error;

use super::action::Action;
use super::reference::Reference;
use super::request::{Once, Request};

/// Stands before the action of a named request, whose last height takes the place of the nonce. No action has this tag.
const NAMED: u8 = 128;
/// Stands before a spender's key, which comes before that.
const SPENDER: u8 = 130;
/// Stands before the action of a revocation, which has 0 in the place of the nonce.
const REVOCATION: u8 = 131;

impl BorshSerialize for Request {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let (number, marker) = match self.once {
            Once::Nonce(nonce) => (nonce, None),
            Once::Named { last_height } => (last_height.0, Some(NAMED)),
            Once::Revocation => (0, Some(REVOCATION)),
        };
        (self.account, number).serialize(writer)?;
        self.spender.iter().try_for_each(|spender| (SPENDER, spender).serialize(writer))?;
        writer.write_all(marker.as_slice())?;
        (&self.action, &self.reference, self.signature).serialize(writer)
    }
}

impl BorshDeserialize for Request {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (account, number, tag) = BorshDeserialize::deserialize_reader(reader)?;
        let (spender, tag) = match tag {
            SPENDER => (Some(Key::deserialize_reader(reader)?), u8::deserialize_reader(reader)?),
            tag => (None, tag),
        };
        let (once, action) = match tag {
            REVOCATION if number == 0 => (Once::Revocation, Action::deserialize_reader(reader)?),
            NAMED => (Once::Named { last_height: Height(number) }, Action::deserialize_reader(reader)?),
            tag => (Once::Nonce(number), Action::read_after(tag, reader)?),
        };
        let (reference, signature) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { account, once, action, reference, spender, signature })
    }
}

#[derive(serde::Serialize, serde::Deserialize)]
#[serde(expecting = "a signed request")]
struct Json {
    #[serde(with = "primitives::as_bech32")]
    account: Key,
    #[serde(skip_serializing_if = "Option::is_none")]
    nonce: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    last_height: Option<Height>,
    action: Action,
    #[serde(skip_serializing_if = "Option::is_none")]
    reference: Option<Reference>,
    #[serde(skip_serializing_if = "Option::is_none")]
    spender: Option<Bech32Key>,
    signature: Signature,
}

impl serde::Serialize for Request {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { account, action, reference, signature, .. } = self.clone();
        let (nonce, last_height) = (self.nonce(), self.last_height());
        let reference = Some(reference).filter(|it| !it.is_empty());
        let spender = self.spender.map(Bech32Key);
        serde::Serialize::serialize(
            &Json { account, nonce, last_height, action, reference, spender, signature },
            serializer,
        )
    }
}

impl<'de> serde::Deserialize<'de> for Request {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Json { account, nonce, last_height, action, reference, spender, signature } =
            Json::deserialize(deserializer)?;
        let once = match (nonce, last_height) {
            (Some(nonce), None) => Once::Nonce(nonce),
            (None, Some(last_height)) => Once::Named { last_height },
            (None, None) if matches!(action, Action::Revoke { .. }) => Once::Revocation,
            _ => return Err(D::Error::custom("a request has either a `nonce` or a `last_height`")),
        };
        let (reference, spender) = (reference.unwrap_or_default(), spender.map(|it| it.0));
        Ok(Self { account, once, action, reference, spender, signature })
    }
}
