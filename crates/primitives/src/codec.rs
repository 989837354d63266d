//! Borsh adapters: Bitcoin's types inside our messages, and lists with a bound.
//!
//! Name them in `#[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]` or
//! `#[borsh(deserialize_with = "codec::bounded::<64, _, _>")]`.

use std::io::{Error, ErrorKind, Read, Result, Write};

use bitcoin::consensus::{self, Decodable, Encodable};
use borsh::{BorshDeserialize, BorshSerialize};

/// How much memory is taken before the bytes for it have arrived.
const BYTES_ON_TRUST: usize = 256;

/// Writes a Bitcoin value as the bytes of its consensus encoding.
pub fn write<T: Encodable, W: Write>(value: &T, writer: &mut W) -> Result<()> {
    let length = value.consensus_encode(&mut bitcoin::io::sink())?;
    u32::try_from(length).map_err(Error::other)?.serialize(writer)?;
    Ok(value.consensus_encode(bitcoin::io::from_std_mut(writer)).map(drop)?)
}

/// Reads what [`write()`] wrote, up to the size of a Bitcoin block.
pub fn read<T: Decodable, R: Read>(reader: &mut R) -> Result<T> {
    read_at_most::<{ consensus::encode::MAX_VEC_SIZE }, T, R>(reader)
}

/// Reads what [`write()`] wrote, if it takes no more than `MAX_BYTES`.
pub fn read_at_most<const MAX_BYTES: usize, T: Decodable, R: Read>(reader: &mut R) -> Result<T> {
    let (length, mut bytes) = (length_up_to(MAX_BYTES, reader)?, Vec::new());
    while bytes.len() < length {
        let start = bytes.len();
        bytes.resize(length.min(start + BYTES_ON_TRUST), 0);
        reader.read_exact(&mut bytes[start..])?;
    }
    consensus::deserialize(&bytes).map_err(|error| Error::new(ErrorKind::InvalidData, error))
}

/// Writes `value`, followed by `extra` within the same length. If that is empty, the bytes are those of [`write()`].
pub fn write_extended<T: Encodable, W: Write>(value: &T, extra: &[u8], writer: &mut W) -> Result<()> {
    [&consensus::serialize(value), extra].concat().serialize(writer)
}

/// Reads what [`write_extended`] wrote, if both parts together take no more than `MAX_BYTES`.
pub fn read_extended<const MAX_BYTES: usize, T: Decodable, R: Read>(reader: &mut R) -> Result<(T, Vec<u8>)> {
    let mut bytes = vec![0; length_up_to(MAX_BYTES, reader)?];
    reader.read_exact(&mut bytes)?;
    let (value, length) =
        consensus::deserialize_partial(&bytes).map_err(|error| Error::new(ErrorKind::InvalidData, error))?;
    Ok((value, bytes.split_off(length)))
}

/// Reads a `Vec` of no more than `MAX` items. Memory is taken as items arrive, never on the sender's word.
pub fn bounded<const MAX: usize, T: BorshDeserialize, R: Read>(reader: &mut R) -> Result<Vec<T>> {
    (0..length_up_to(MAX, reader)?).map(|_| T::deserialize_reader(reader)).collect()
}

fn length_up_to(most: usize, reader: &mut impl Read) -> Result<usize> {
    let length = u32::deserialize_reader(reader)?;
    let too_long =
        || Error::new(ErrorKind::InvalidData, format!("a list of {length}, where {most} is the most"));
    usize::try_from(length).ok().filter(|&length| length <= most).ok_or_else(too_long)
}
