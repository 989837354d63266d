//! A client's own name for a request.

use std::io;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use primitives::{Digest, Key, codec};
use serde::{Deserialize, Serialize};

/// Text that the account signs with a request, such as an order number. It is empty unless the client gives one.
///
/// It is part of the request's id, so two payments that are otherwise alike stay two. The chain records
/// each reference once for each account, and never forgets one.
#[derive(Clone, Debug, Default, Display, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Reference(String);

/// The hash of an account and one of its references.
pub type ReferenceKey = [u8; 32];

/// Text that cannot be a [`Reference`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a reference is at most {} printable ASCII characters, with no spaces", Reference::MAX_BYTES)]
pub struct BadReference;

impl Reference {
    /// Enough for a UUID, or for a hash in hex.
    pub const MAX_BYTES: usize = 64;

    /// Whether the client gave none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Anyone can use any reference, so each account has its own.
    pub fn key(&self, account: Key) -> ReferenceKey {
        Digest::of("account-reference", &(account, self)).0
    }

    /// Whether it has both small letters and capitals.
    pub fn is_in_mixed_case(&self) -> bool {
        self.0.contains(|it: char| it.is_ascii_lowercase())
            && self.0.contains(|it: char| it.is_ascii_uppercase())
    }

    /// The reference that stands for all spellings of this one in mixed case. A block that records any of them cancels it.
    ///
    /// Nodes keep only hashes of old references, and twenty letters have a million spellings. With this, a client finds every one of
    /// them by asking for three names: the mark, the spelling in small letters, and that in capitals.
    #[must_use]
    pub fn case_mark(&self) -> Self {
        Self(format!("case-{:.32}", Digest::of("case-mark", &self.0.to_ascii_lowercase())))
    }
}

impl TryFrom<String> for Reference {
    type Error = BadReference;

    fn try_from(text: String) -> Result<Self, BadReference> {
        let is_valid = text.len() <= Self::MAX_BYTES && text.bytes().all(|byte| byte.is_ascii_graphic());
        is_valid.then_some(Self(text)).ok_or(BadReference)
    }
}

impl FromStr for Reference {
    type Err = BadReference;

    fn from_str(text: &str) -> Result<Self, BadReference> {
        text.to_owned().try_into()
    }
}

impl BorshDeserialize for Reference {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let bytes = codec::bounded::<{ Self::MAX_BYTES }, u8, R>(reader)?;
        String::from_utf8_lossy(&bytes).parse().map_err(|bad| io::Error::new(io::ErrorKind::InvalidData, bad))
    }
}
