//! An account's own deposit address, which any wallet can pay because it needs no memo.
//!
//! ```text
//! key path: the same as the vault's
//! root ─┬─ the vault's whole tree
//!       └─ <max_fee> DROP <1008> CHECKSEQUENCEVERIFY DROP <account> CHECKSIG
//! ```
//!
//! The vault's signers can spend it in all their usual ways. The extra leaf binds the address to one account and one fee limit, and
//! lets that account take back a payment that was not forwarded.

use bitcoin::hashes::Hash;
use bitcoin::key::{TapTweak, XOnlyPublicKey};
use bitcoin::opcodes::all::{OP_CHECKSIG, OP_CSV, OP_DROP};
use bitcoin::relative::LockTime;
use bitcoin::taproot::{TAPROOT_LEAF_MASK, TAPROOT_LEAF_TAPSCRIPT};
use bitcoin::transaction::Version;
use bitcoin::{
    OutPoint, Script, ScriptBuf, Sequence, TapNodeHash, TapTweakHash, Transaction, TxIn, TxOut, Witness,
};
use primitives::{Key, SECP, Sats, SecretKey};

use crate::merkle::{self, Node};
use crate::transaction;

/// A deposit can be reclaimed once it has this many confirmations, which takes about a week.
pub const RECLAIM_AFTER_BLOCKS: u16 = 1_008;

/// The address at which one signer set takes deposits for one account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DepositAddress {
    internal_key: Key,
    vault_root: Node,
    reclaim_script: ScriptBuf,
    script_pubkey: ScriptBuf,
    tweak: [u8; 32],
    /// The first byte of every control block: the leaf version and the output key's parity.
    control_byte: u8,
}

impl DepositAddress {
    /// Joins the leaf of `account` to the vault with this internal key and Merkle root. `None` if the key is not a point.
    pub fn new(internal_key: Key, vault_root: [u8; 32], account: Key, max_fee: Sats) -> Option<Self> {
        let reclaim_script = reclaim_script(account, max_fee);
        let root = merkle::branch(&vault_root, &merkle::leaf(reclaim_script.as_bytes()));
        let (point, root) =
            (XOnlyPublicKey::from_slice(&internal_key.0).ok()?, Some(TapNodeHash::from_byte_array(root)));
        let (output_key, parity) = point.tap_tweak(&SECP, root);
        Some(Self {
            internal_key,
            vault_root,
            reclaim_script,
            script_pubkey: ScriptBuf::new_p2tr_tweaked(output_key),
            tweak: TapTweakHash::from_key_and_tweak(point, root).to_byte_array(),
            control_byte: TAPROOT_LEAF_TAPSCRIPT | parity.to_u8(),
        })
    }

    /// The script of an output that pays it.
    pub fn script_pubkey(&self) -> &Script {
        &self.script_pubkey
    }

    /// An output that pays it `value`.
    pub fn output(&self, value: Sats) -> TxOut {
        TxOut { value: value.into(), script_pubkey: self.script_pubkey.clone() }
    }

    /// The leaf by which the account reclaims a deposit.
    pub fn reclaim_script(&self) -> &Script {
        &self.reclaim_script
    }

    /// The signed transaction by which `account` sends a deposit of `amount` on as `output`. Basalt accepts it once the deposit has
    /// [`RECLAIM_AFTER_BLOCKS`] confirmations.
    pub fn reclaim(
        &self,
        account: &SecretKey,
        deposit: OutPoint,
        amount: Sats,
        output: TxOut,
    ) -> Transaction {
        let sequence = Sequence::from_height(RECLAIM_AFTER_BLOCKS);
        let mut tx = Transaction {
            version: Version::TWO,
            lock_time: bitcoin::absolute::LockTime::ZERO,
            input: vec![TxIn { previous_output: deposit, sequence, ..TxIn::default() }],
            output: vec![output],
        };
        let leaf = self.reclaim_script.tapscript_leaf_hash();
        let sighashes = transaction::sighashes(&tx, &[self.output(amount)], Some(leaf)).unwrap_or_default();
        let control_block = [&[self.control_byte][..], &self.internal_key.0, &self.vault_root].concat();
        for (input, sighash) in tx.input.iter_mut().zip(sighashes) {
            let signature = account.sign(&sighash);
            input.witness =
                Witness::from_slice(&[&signature.0[..], self.reclaim_script.as_bytes(), &control_block]);
        }
        tx
    }

    /// Whether `input` has the relative lock time that a reclaim needs. It reads no witness.
    pub fn may_reclaim(input: &TxIn) -> bool {
        let lock = input.sequence.to_relative_lock_time();
        lock.is_some_and(|lock| LockTime::from_height(RECLAIM_AFTER_BLOCKS).is_implied_by(lock))
    }

    /// If a valid `witness` is a reclaim's, the account that made it and the script of the vault to which its address belongs.
    pub fn reclaimed_by(witness: &Witness) -> Option<(Key, ScriptBuf)> {
        let script = witness.taproot_leaf_script()?.script;
        let max_fee = Sats(u64::from_le_bytes(*script.as_bytes().get(1..)?.first_chunk()?));
        let account = Key(*script.as_bytes().split_last()?.1.last_chunk()?);
        let (control_byte, path) = witness.taproot_control_block()?.split_first()?;
        let (internal_key, vault_root) = path.split_at_checked(32)?;
        if *script != *reclaim_script(account, max_fee)
            || control_byte & TAPROOT_LEAF_MASK != TAPROOT_LEAF_TAPSCRIPT
        {
            return None;
        }
        let (point, root) =
            (XOnlyPublicKey::from_slice(internal_key).ok()?, TapNodeHash::from_slice(vault_root).ok()?);
        Some((account, ScriptBuf::new_p2tr(&SECP, point, Some(root))))
    }

    /// Turns a witness for one of the vault's leaves into the witness for the same leaf here.
    pub fn leaf_witness(&self, in_vault: &Witness) -> Witness {
        let mut items = in_vault.to_vec();
        if let Some(control_block) = items.last_mut() {
            *control_block = self.control_block(control_block);
        }
        Witness::from_slice(&items)
    }

    /// A leaf of the vault lies one level deeper here, under an output key whose parity may differ.
    pub(crate) fn control_block(&self, in_vault: &[u8]) -> Vec<u8> {
        let reclaim_leaf = merkle::leaf(self.reclaim_script.as_bytes());
        [&[self.control_byte][..], in_vault.get(1..).unwrap_or_default(), &reclaim_leaf].concat()
    }

    /// What BIP 341 adds to the internal key to make the output key.
    pub(crate) fn tweak(&self) -> [u8; 32] {
        self.tweak
    }
}

fn reclaim_script(account: Key, max_fee: Sats) -> ScriptBuf {
    ScriptBuf::builder()
        .push_slice(max_fee.0.to_le_bytes())
        .push_opcode(OP_DROP)
        .push_int(RECLAIM_AFTER_BLOCKS.into())
        .push_opcode(OP_CSV)
        .push_opcode(OP_DROP)
        .push_slice(account.0)
        .push_opcode(OP_CHECKSIG)
        .into_script()
}
