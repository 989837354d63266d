//! Assembling blocks that Bitcoin's own tools accept: coinbase, commitments, signature and proof of work.

use bitcoin::block::{Header, Version};
use bitcoin::hashes::Hash;
use bitcoin::opcodes::all::OP_RETURN;
use bitcoin::script::Builder;
use bitcoin::{
    Amount, Block, BlockHash, CompactTarget, ScriptBuf, Transaction, TxIn, TxMerkleNode, TxOut, Txid,
    Witness, absolute, merkle_tree, transaction,
};
use primitives::SecretKey;

/// The Unix time of block 0. It is 2025-01-01, so that the block depends on its outputs alone.
pub const GENESIS_TIME: u32 = 1_735_689_600;
/// Regtest's target, which every second hash meets.
const BITS: u32 = 0x207f_ffff;
/// `OP_RETURN`, a push of 36 bytes, and the tag of BIP 141.
const COMMITMENT_PREFIX: [u8; 6] = [0x6a, 0x24, 0xaa, 0x21, 0xa9, 0xed];

/// Where, when and by whom a block is mined.
#[derive(Clone, Copy)]
pub(crate) struct Position<'a> {
    pub(crate) parent: BlockHash,
    pub(crate) height: u32,
    pub(crate) time: u32,
    /// Tells apart blocks that would otherwise be equal, on rival branches.
    pub(crate) serial: usize,
    /// What the miner signs its blocks with.
    pub(crate) key: Option<&'a SecretKey>,
}

/// Block 0: one coinbase transaction with exactly these outputs, which can be spent at once.
pub fn genesis_block(outputs: &[TxOut]) -> Block {
    let at = Position { parent: BlockHash::all_zeros(), height: 0, time: GENESIS_TIME, serial: 0, key: None };
    grant_block(at, outputs.to_vec())
}

/// A block that does nothing but create `outputs`.
pub(crate) fn grant_block(at: Position, outputs: Vec<TxOut>) -> Block {
    solve(unsolved(at, outputs, Vec::new()), at.key)
}

/// Whether `block` is a [`grant_block`], the only kind that has no witness commitment.
pub(crate) fn is_grant(block: &Block) -> bool {
    block.coinbase().is_some_and(|coinbase| coinbase.input.iter().all(|input| input.witness.is_empty()))
}

/// A block of `transactions`. Its coinbase pays the `rewards`, which stand in for the subsidy, and then sends the `fees` to a
/// script that nobody can satisfy.
pub(crate) fn mined_block(
    at: Position,
    rewards: &[TxOut],
    transactions: Vec<Transaction>,
    fees: Amount,
) -> Block {
    let script_pubkey = Builder::new().push_opcode(OP_RETURN).into_script().to_p2wsh();
    let outputs = [rewards, &[TxOut { value: fees, script_pubkey }]].concat();
    let mut block = unsolved(at, outputs, transactions);
    if let (Some(root), Some(coinbase)) = (block.witness_root(), block.txdata.first_mut()) {
        let reserved = [0; 32];
        let commitment = Block::compute_witness_commitment(&root, &reserved);
        let script = [&COMMITMENT_PREFIX[..], commitment.as_byte_array()].concat();
        coinbase.output.push(TxOut { value: Amount::ZERO, script_pubkey: ScriptBuf::from_bytes(script) });
        coinbase.input[0].witness = Witness::from_slice(&[reserved]);
    }
    solve(block, at.key)
}

fn unsolved(at: Position, output: Vec<TxOut>, transactions: Vec<Transaction>) -> Block {
    // BIP 34: the coinbase begins with the height.
    let script_sig = Builder::new().push_int(at.height.into()).push_slice((at.serial as u64).to_le_bytes());
    let coinbase = Transaction {
        version: transaction::Version::TWO,
        lock_time: absolute::LockTime::ZERO,
        input: vec![TxIn { script_sig: script_sig.into_script(), ..TxIn::default() }],
        output,
    };
    let header = Header {
        version: Version::NO_SOFT_FORK_SIGNALLING,
        prev_blockhash: at.parent,
        merkle_root: TxMerkleNode::all_zeros(),
        time: at.time,
        bits: CompactTarget::from_consensus(BITS),
        nonce: 0,
    };
    Block { header, txdata: std::iter::once(coinbase).chain(transactions).collect() }
}

/// A signature covers the nonce, so each try is signed anew.
fn solve(mut block: Block, key: Option<&SecretKey>) -> Block {
    let later = Vec::from_iter(block.txdata.iter().skip(1).map(Transaction::compute_txid));
    let (header, coinbase) = (&mut block.header, &mut block.txdata[0]);
    let unsigned_outputs = coinbase.output.len();
    loop {
        coinbase.output.truncate(unsigned_outputs);
        coinbase.output.extend(key.and_then(|key| basalt_headers::sign(key, header, coinbase, &later)));
        let txids = [coinbase.compute_txid()].into_iter().chain(later.iter().copied());
        if let Some(root) = merkle_tree::calculate_root(txids.map(Txid::to_raw_hash)) {
            header.merkle_root = root.into();
        }
        if header.target().is_met_by(header.block_hash()) {
            return block;
        }
        header.nonce += 1;
    }
}
