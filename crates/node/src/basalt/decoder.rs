//! Decodes a Basalt block as it arrives, and steps over its witnesses.
//!
//! A block of sweeps is 4 MB, nearly all of it witnesses, and every node reads it. This way none of them holds more
//! than about one transaction of it at a time.

use std::collections::BTreeSet;

use bitcoin::block::Header;
use bitcoin::consensus::Decodable;
use bitcoin::consensus::encode::Error;
use bitcoin::{BlockHash, Transaction, TxIn, VarInt, io, merkle_tree};
use cosign::basalt::{BasaltBlock, BasaltTx};

/// Where a transaction's count of inputs would be, this says that it has witnesses.
const WITNESS_MARKER: [u8; 2] = [0, 1];

#[derive(Default)]
pub(super) struct Decoder {
    unread: Vec<u8>,
    /// A part that was cut short is tried again once there is twice as much, so the work stays linear.
    retry_at: usize,
    /// The header, with the number of transactions.
    header: Option<(Header, u64)>,
    transactions: Vec<BasaltTx>,
}

impl Decoder {
    pub(super) fn feed(&mut self, bytes: &[u8]) -> Result<(), Error> {
        self.unread.extend_from_slice(bytes);
        if self.unread.len() < self.retry_at {
            return Ok(());
        }
        match self.read() {
            Ok(()) | Err(Error::Io(_)) => self.retry_at = 2 * self.unread.len(),
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// The block, if it is the one with this hash.
    pub(super) fn finish(mut self, hash: BlockHash) -> Result<BasaltBlock, Error> {
        self.read()?;
        let Self { header, transactions, .. } = self;
        let root = merkle_tree::calculate_root(transactions.iter().map(|tx| tx.txid.to_raw_hash()));
        let (header, _) = header
            .filter(|(header, _)| root == Some(header.merkle_root.to_raw_hash()))
            .ok_or(Error::ParseFailed("the transactions are not those of the header"))?;
        if header.block_hash() != hash {
            return Err(Error::ParseFailed("another block than the one asked for"));
        }
        // Repeating the last transactions can leave the merkle root as it was (CVE-2012-2459).
        if transactions.iter().map(|tx| tx.txid).collect::<BTreeSet<_>>().len() < transactions.len() {
            return Err(Error::ParseFailed("a transaction is repeated"));
        }
        Ok(BasaltBlock { hash, parent: header.prev_blockhash, transactions })
    }

    /// Takes all the whole parts off `unread`. Running out of bytes is an [`Error::Io`].
    fn read(&mut self) -> Result<(), Error> {
        let mut left = self.unread.as_slice();
        let outcome = loop {
            let mut bytes = left;
            let part = match self.header {
                None => header(&mut bytes).map(|header| self.header = Some(header)),
                Some((_, count)) if self.transactions.len() as u64 >= count => break Ok(()),
                Some(_) => transaction(&mut bytes).map(|tx| self.transactions.push(BasaltTx::from(&tx))),
            };
            if part.is_err() {
                break part;
            }
            left = bytes;
        };
        self.unread.drain(..self.unread.len() - left.len());
        outcome
    }
}

fn header(bytes: &mut &[u8]) -> Result<(Header, u64), Error> {
    Ok((next(bytes)?, next::<VarInt>(bytes)?.0))
}

fn transaction(bytes: &mut &[u8]) -> Result<Transaction, Error> {
    let version = next(bytes)?;
    let after_marker = bytes.strip_prefix(&WITNESS_MARKER);
    *bytes = after_marker.unwrap_or(bytes);
    let (input, output): (Vec<TxIn>, _) = (next(bytes)?, next(bytes)?);
    if after_marker.is_some() {
        input.iter().try_for_each(|_| skip_witness(bytes))?;
    }
    Ok(Transaction { version, input, output, lock_time: next(bytes)? })
}

fn skip_witness(bytes: &mut &[u8]) -> Result<(), Error> {
    for _ in 0..next::<VarInt>(bytes)?.0 {
        let length = usize::try_from(next::<VarInt>(bytes)?.0).unwrap_or(usize::MAX);
        *bytes = bytes.get(length..).ok_or(io::Error::from(io::ErrorKind::UnexpectedEof))?;
    }
    Ok(())
}

/// The usual decoder stops at 4 MB, and the transaction that founds a vault of 100,000 coins is larger.
fn next<T: Decodable>(bytes: &mut &[u8]) -> Result<T, Error> {
    T::consensus_decode_from_finite_reader(bytes)
}

#[cfg(test)]
mod tests {
    use bitcoin::consensus::serialize;
    use bitcoin::hashes::Hash;
    use bitcoin::{Amount, Block, ScriptBuf, TxOut, Witness};

    use super::*;

    fn block(coins: usize) -> Block {
        let coin = TxOut { value: Amount::ONE_BTC, script_pubkey: ScriptBuf::from_bytes(vec![0; 34]) };
        let mut block = ::basalt::genesis_block(&vec![coin.clone(); coins]);
        let signed =
            TxIn { witness: Witness::from_slice(&[&[7; 64][..], &[], &[1; 1_300]]), ..TxIn::default() };
        for input in [vec![signed.clone(), TxIn::default(), signed], vec![TxIn::default()]] {
            block.txdata.push(Transaction { input, output: vec![coin.clone()], ..block.txdata[0].clone() });
        }
        block.header.merkle_root = block.compute_merkle_root().unwrap();
        block
    }

    fn decode(bytes: &[u8], piece: usize) -> Option<BasaltBlock> {
        let (mut decoder, hash) = (Decoder::default(), BlockHash::hash(bytes.get(..Header::SIZE)?));
        bytes.chunks(piece).try_for_each(|piece| decoder.feed(piece)).and_then(|()| decoder.finish(hash)).ok()
    }

    #[test]
    fn a_block_reads_the_same_however_it_is_cut_up() {
        let (block, bytes) = (block(3), serialize(&block(3)));
        for piece in 1..=bytes.len() {
            assert_eq!(decode(&bytes, piece), Some(BasaltBlock::from(&block)));
        }
    }

    #[test]
    fn a_block_that_is_cut_short_or_altered_is_refused() {
        let mut bytes = serialize(&block(3));
        assert!((0..bytes.len()).all(|length| decode(&bytes[..length], 500).is_none()));
        *bytes.last_mut().unwrap() ^= 1;
        assert_eq!(decode(&bytes, 500), None);
    }

    #[test]
    fn a_block_that_repeats_a_transaction_under_the_same_merkle_root_is_refused() {
        let mut block = block(3);
        block.txdata.push(block.txdata[2].clone());
        assert!(block.check_merkle_root());
        assert_eq!(decode(&serialize(&block), 500), None);
    }

    #[test]
    fn a_first_block_with_100_000_vault_coins_can_be_read() {
        assert_eq!(
            decode(&serialize(&block(100_000)), 8_192).unwrap().transactions[0].outputs.len(),
            100_000
        );
    }
}
