//! Decodes a Basalt block as it arrives, and steps over all its witnesses but those that a settlement may need.
//!
//! A block of sweeps is 4 MB, nearly all of it witnesses, and every node reads it. This way none of them holds more
//! than about one transaction of it at a time.

use std::collections::BTreeSet;

use basalt_headers::BlockSignature;
use bitcoin::absolute::LockTime;
use bitcoin::block::Header;
use bitcoin::consensus::Decodable;
use bitcoin::consensus::encode::Error;
use bitcoin::hashes::Hash;
use bitcoin::{
    Amount, BlockHash, OutPoint, Sequence, Transaction, TxIn, Txid, VarInt, Witness, Wtxid, io, merkle_tree,
};
use books::basalt::{BasaltBlock, BasaltTx};

use crate::witness_commitment;

/// Where a transaction's count of inputs would be, this says that it has witnesses.
const WITNESS_MARKER: [u8; 2] = [0, 1];
const OUTPOINT_BYTES: usize = 36;

#[derive(Default)]
pub(super) struct Decoder {
    unread: Vec<u8>,
    /// A part that was cut short is tried again once there is twice as much, so the work stays linear.
    retry_at: usize,
    /// The header, with the number of transactions.
    header: Option<(Header, u64)>,
    /// The whole of the first transaction, if it may hold the block's signature.
    coinbase: Option<Transaction>,
    coinbase_witness: Witness,
    transactions: Vec<BasaltTx>,
    /// One for each of the transactions.
    wtxids: Vec<Wtxid>,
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

    /// The block, if it is the one with this hash, and every witness that it keeps is the one that was mined.
    pub(super) fn finish_with_witnesses(mut self, hash: BlockHash) -> Result<BasaltBlock, Error> {
        self.read()?;
        if let Some(coinbase) = self.transactions.first()
            && self.transactions.iter().any(BasaltTx::may_settle)
        {
            let ids = self.transactions.iter().map(|tx| tx.txid).zip(self.wtxids.iter().copied());
            if !witness_commitment::holds(&coinbase.outputs, &self.coinbase_witness, ids.skip(1)) {
                return Err(Error::ParseFailed("the witnesses are not those of the coinbase's commitment"));
            }
        }
        self.finish(hash)
    }

    /// The block, if it is the one with this hash. It may have been sent without its witnesses, so they are not checked.
    pub(super) fn finish(mut self, hash: BlockHash) -> Result<BasaltBlock, Error> {
        self.read()?;
        let Self { header, coinbase, transactions, .. } = self;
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
        // Two hashes of the tree can be made to read as a transaction of 64 bytes, but not as a coinbase.
        if transactions.first().is_none_or(|tx| tx.inputs != [OutPoint::null()]) {
            return Err(Error::ParseFailed("the first transaction is no coinbase"));
        }
        let later = transactions.iter().skip(1).map(|tx| tx.txid);
        Ok(BasaltBlock {
            signature: coinbase.and_then(|it| BlockSignature::find(&header, &it, later)),
            hash,
            parent: header.prev_blockhash,
            time: header.time,
            bits: header.bits,
            transactions,
        })
    }

    /// Takes all the whole parts off `unread`. Running out of bytes is an [`Error::Io`].
    fn read(&mut self) -> Result<(), Error> {
        let mut left = self.unread.as_slice();
        let outcome = loop {
            let mut bytes = left;
            let part = match self.header {
                None => header(&mut bytes).map(|header| self.header = Some(header)),
                Some((_, count)) if self.transactions.len() as u64 >= count => break Ok(()),
                Some(_) => transaction(&mut bytes).map(|tx| {
                    if self.transactions.is_empty() {
                        self.coinbase = BlockSignature::is_in(&tx).then(|| tx.clone());
                        self.coinbase_witness =
                            tx.input.first().map(|it| it.witness.clone()).unwrap_or_default();
                    }
                    let tx = BasaltTx::from(tx);
                    self.wtxids.push(wtxid(&left[..left.len() - bytes.len()], tx.txid));
                    self.transactions.push(tx);
                }),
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

/// Nothing is allocated until the whole transaction is there. The heap would keep what each failed try at a large one had taken.
fn transaction(bytes: &mut &[u8]) -> Result<Transaction, Error> {
    let version = next(bytes)?;
    let after_marker = bytes.strip_prefix(&WITNESS_MARKER);
    *bytes = after_marker.unwrap_or(bytes);
    let mut lists = *bytes;
    let inputs = skip_list(bytes, OUTPOINT_BYTES, size_of::<Sequence>())?;
    skip_list(bytes, Amount::SIZE, 0)?;
    let mut first_witness = None;
    if after_marker.is_some() {
        for _ in 0..inputs {
            first_witness.get_or_insert(skip_witness(bytes)?);
        }
    }
    let lock_time = next(bytes)?;
    let (mut input, output): (Vec<TxIn>, _) = (next(&mut lists)?, next(&mut lists)?);
    let may_be_needed =
        lock_time != LockTime::ZERO || input.first().is_some_and(|it| it.previous_output.is_null());
    // A miner can make one of millions of items, which would take five times its size to decode.
    let is_wanted = |it: &&[u8]| may_be_needed && it.len() <= BasaltTx::MAX_WITNESS_BYTES;
    if let Some((first, mut witness)) = input.first_mut().zip(first_witness.filter(is_wanted)) {
        first.witness = next(&mut witness)?;
    }
    Ok(Transaction { version, input, output, lock_time })
}

/// That of the transaction with these bytes and this `txid`.
fn wtxid(bytes: &[u8], txid: Txid) -> Wtxid {
    let has_witnesses = bytes.get(size_of::<i32>()..).is_some_and(|it| it.starts_with(&WITNESS_MARKER));
    if has_witnesses { Wtxid::hash(bytes) } else { txid.to_raw_hash().into() }
}

/// Returns the bytes that it has stepped over.
fn skip_witness<'a>(bytes: &mut &'a [u8]) -> Result<&'a [u8], Error> {
    let start = *bytes;
    skip_list(bytes, 0, 0)?;
    Ok(&start[..start.len() - bytes.len()])
}

/// Steps over a list, and returns its length. Each item is a string of bytes, with so many more `before` and `after` it.
fn skip_list(bytes: &mut &[u8], before: usize, after: usize) -> Result<u64, Error> {
    let VarInt(count) = next(bytes)?;
    for _ in 0..count {
        skip(bytes, before)?;
        let length = usize::try_from(next::<VarInt>(bytes)?.0).unwrap_or(usize::MAX);
        skip(bytes, length.saturating_add(after))?;
    }
    Ok(count)
}

fn skip(bytes: &mut &[u8], length: usize) -> Result<(), io::Error> {
    bytes.split_off(..length).map(drop).ok_or_else(|| io::ErrorKind::UnexpectedEof.into())
}

/// The usual decoder stops at 4 MB, and the transaction that founds a vault of 100,000 coins is larger.
fn next<T: Decodable>(bytes: &mut &[u8]) -> Result<T, Error> {
    T::consensus_decode_from_finite_reader(bytes)
}

#[cfg(test)]
mod tests {
    use bitcoin::consensus::serialize;
    use bitcoin::{Block, ScriptBuf, TxOut};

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
    fn only_what_looks_like_an_emergency_payout_keeps_its_first_witness_and_only_if_that_fits() {
        let commitment = TxOut { script_pubkey: crate::tests::commitment(), ..TxOut::NULL };
        // The count of so many items takes five bytes.
        let most = BasaltTx::MAX_WITNESS_BYTES - 5;
        for (lock_time, commits, items, is_kept) in [
            (1, true, 3, true),
            (1, true, most, true),
            (1, true, most + 1, false),
            (1, true, 3_900_000, false),
            (1, false, 3, false),
            (0, true, 3, false),
        ] {
            let mut block = block(3);
            let tx = &mut block.txdata[1];
            tx.lock_time = LockTime::from_consensus(lock_time);
            tx.output.extend(commits.then(|| commitment.clone()));
            tx.input[0].witness = Witness::from_slice(&vec![[0; 0]; items]);
            block.header.merkle_root = block.compute_merkle_root().unwrap();

            let read = decode(&serialize(&block), 500).unwrap();
            assert_eq!(read.transactions[1].first_witness.len(), if is_kept { items } else { 0 });
            assert!(read == BasaltBlock::from(&block));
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
    fn a_block_without_a_coinbase_is_refused_since_its_transactions_could_be_inner_hashes() {
        let mut block = block(3);
        block.txdata[0].input[0].previous_output.vout = 0;
        block.header.merkle_root = block.compute_merkle_root().unwrap();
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
