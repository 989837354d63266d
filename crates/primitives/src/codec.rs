//! Borsh adapters: Bitcoin's types inside our messages, and lists with a bound.
//!
//! Name them in `#[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]` or
//! `#[borsh(deserialize_with = "codec::bounded::<64, _, _>")]`.

use std::io::{Error, ErrorKind, Read, Result, Write};

use bitcoin::consensus::{self, Decodable, Encodable};
use borsh::{BorshDeserialize, BorshSerialize};

/// Writes a Bitcoin value as the bytes of its consensus encoding.
pub fn write<T: Encodable, W: Write>(value: &T, writer: &mut W) -> Result<()> {
    consensus::serialize(value).serialize(writer)
}

/// Reads what [`write()`] wrote, up to the size of a Bitcoin block.
pub fn read<T: Decodable, R: Read>(reader: &mut R) -> Result<T> {
    read_at_most::<{ consensus::encode::MAX_VEC_SIZE }, T, R>(reader)
}

/// Reads what [`write()`] wrote, if it takes no more than `MAX_BYTES`.
pub fn read_at_most<const MAX_BYTES: usize, T: Decodable, R: Read>(reader: &mut R) -> Result<T> {
    let bytes = bounded::<MAX_BYTES, u8, R>(reader)?;
    consensus::deserialize(&bytes).map_err(|error| Error::new(ErrorKind::InvalidData, error))
}

/// Reads a `Vec` of no more than `MAX` items. Memory is taken as items arrive, never on the sender's word.
pub fn bounded<const MAX: usize, T: BorshDeserialize, R: Read>(reader: &mut R) -> Result<Vec<T>> {
    let length = u32::deserialize_reader(reader)?;
    if usize::try_from(length).is_ok_and(|length| length <= MAX) {
        (0..length).map(|_| T::deserialize_reader(reader)).collect()
    } else {
        Err(Error::new(ErrorKind::InvalidData, format!("a list of {length}, where {MAX} is the most")))
    }
}
