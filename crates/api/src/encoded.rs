//! Blocks and seals travel as they do between peers, for those who check them for themselves.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A block, a seal or a proposal of a device in its Borsh encoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Encoded {
    /// The bytes, in hex.
    #[serde(rename = "hex", with = "hex")]
    #[schema(value_type = String)]
    pub bytes: Vec<u8>,
}

impl Encoded {
    /// Encodes `value`.
    ///
    /// # Panics
    /// If `value` has no encoding, which takes a NaN or a collection of 2³² items.
    pub fn of(value: &impl BorshSerialize) -> Self {
        Self { bytes: borsh::to_vec(value).expect("messages are bounded and hold no floats") }
    }

    /// Decodes it, refusing any bytes left over.
    pub fn decode<T: BorshDeserialize>(&self) -> io::Result<T> {
        borsh::from_slice(&self.bytes)
    }
}
