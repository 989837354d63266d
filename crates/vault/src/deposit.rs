//! An account's own deposit address, which any wallet can pay because it needs no memo.
//!
//! ```text
//! key path: the same as the vault's
//! root ─┬─ the vault's whole tree
//!       └─ the reclaim leaf
//! ```
//!
//! The vault's signers can spend it in all their usual ways. The extra leaf binds the address to its [terms](AddressTerms), and
//! lets the account take back a payment that was not forwarded.

use bitcoin::hashes::Hash;
use bitcoin::key::{TweakedPublicKey, XOnlyPublicKey};
use bitcoin::relative::LockTime;
use bitcoin::secp256k1::{Parity, PublicKey, Scalar};
use bitcoin::taproot::{TAPROOT_LEAF_MASK, TAPROOT_LEAF_TAPSCRIPT};
use bitcoin::transaction::Version;
use bitcoin::{OutPoint, Script, ScriptBuf, Sequence, TapNodeHash, Transaction, TxIn, TxOut, Witness};
use primitives::{Key, SECP, Sats, SecretKey};

use crate::address_terms::{AddressTerms, RECLAIM_AFTER_BLOCKS};
use crate::merkle::{self, Node};
use crate::{bulk_tweak, transaction};

const IS_A_TWEAK: &str = "nobody can find a hash that is no valid tweak";

/// All the deposit addresses of one signer set. Deriving them takes only the two public values that make the set's own address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DepositAddresses {
    /// With an even y, as BIP 341 takes it.
    internal_key: PublicKey,
    vault_root: Node,
}

impl DepositAddresses {
    /// Those of the vault with this internal key and Merkle root. `None` if the key is not a point.
    pub fn new(internal_key: Key, vault_root: [u8; 32]) -> Option<Self> {
        let internal_key = XOnlyPublicKey::from_slice(&internal_key.0).ok()?.public_key(Parity::Even);
        Some(Self { internal_key, vault_root })
    }

    /// Joins the leaf of `terms` to the vault's tree.
    pub fn of(&self, terms: AddressTerms) -> DepositAddress {
        let (internal_key, reclaim_script) =
            (XOnlyPublicKey::from(self.internal_key), terms.reclaim_script());
        let tweak = self.tweak(&reclaim_script);
        let (output_key, parity) = self.tweaked(tweak).x_only_public_key();
        DepositAddress {
            terms,
            internal_key: Key(internal_key.serialize()),
            vault_root: self.vault_root,
            reclaim_script,
            script_pubkey: ScriptBuf::new_p2tr_tweaked(TweakedPublicKey::dangerous_assume_tweaked(
                output_key,
            )),
            tweak,
            control_byte: TAPROOT_LEAF_TAPSCRIPT | parity.to_u8(),
        }
    }

    /// The Taproot output key of the address with `terms`.
    pub fn output_key(&self, terms: AddressTerms) -> [u8; 32] {
        self.output_point(terms).serialize()
    }

    /// The script that pays it.
    pub fn script_of(&self, terms: AddressTerms) -> ScriptBuf {
        ScriptBuf::new_p2tr_tweaked(TweakedPublicKey::dangerous_assume_tweaked(self.output_point(terms)))
    }

    fn output_point(&self, terms: AddressTerms) -> XOnlyPublicKey {
        self.tweaked(self.tweak(&terms.reclaim_script())).into()
    }

    fn tweaked(&self, tweak: [u8; 32]) -> PublicKey {
        let tweak = Scalar::from_be_bytes(tweak).ok();
        tweak.and_then(|tweak| bulk_tweak::add(&self.internal_key, tweak)).expect(IS_A_TWEAK)
    }

    fn tweak(&self, reclaim_script: &Script) -> [u8; 32] {
        let root = merkle::branch(&self.vault_root, &merkle::leaf(reclaim_script.as_bytes()));
        merkle::tweak(&XOnlyPublicKey::from(self.internal_key).serialize(), &root)
    }

    /// The script of the set's own address.
    pub fn vault_script(&self) -> ScriptBuf {
        ScriptBuf::new_p2tr(
            &SECP,
            self.internal_key.into(),
            Some(TapNodeHash::from_byte_array(self.vault_root)),
        )
    }
}

/// The address at which one signer set takes deposits for one account.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DepositAddress {
    terms: AddressTerms,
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
        Some(DepositAddresses::new(internal_key, vault_root)?.of(AddressTerms::plain(account, max_fee)))
    }

    /// What it commits to.
    pub fn terms(&self) -> AddressTerms {
        self.terms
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
        let terms = AddressTerms::of_reclaim_script(witness.taproot_leaf_script()?.script)?;
        let (control_byte, path) = witness.taproot_control_block()?.split_first()?;
        let (internal_key, vault_root) = path.split_first_chunk()?;
        if control_byte & TAPROOT_LEAF_MASK != TAPROOT_LEAF_TAPSCRIPT {
            return None;
        }
        let addresses = DepositAddresses::new(Key(*internal_key), vault_root.try_into().ok()?)?;
        Some((terms.account, addresses.vault_script()))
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
