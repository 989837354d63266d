//! The people whom a scenario pays. Each has a real key, so that any of them can spend a payment and pin a payout.

use std::sync::LazyLock;

use anyhow::Context;
use bitcoin::key::{Keypair, Secp256k1, TapTweak};
use bitcoin::opcodes::all::OP_CHECKSIG;
use bitcoin::script::{Builder, PushBytesBuf};
use bitcoin::secp256k1::{All, Message, SecretKey};
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::{
    CompressedPublicKey, EcdsaSighashType, ScriptBuf, TapSighashType, Transaction, TxOut, Witness,
};
use primitives::Digest;
use serde::{Deserialize, Serialize};

static SECP: LazyLock<Secp256k1<All>> = LazyLock::new(Secp256k1::new);

/// The standard kinds of output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    /// The hash of a key, in a witness program.
    P2wpkh,
    /// A Taproot key.
    P2tr,
    /// The hash of a key.
    P2pkh,
    /// The hash of a script, which here is a P2WPKH program.
    P2sh,
    /// The hash of a script, in a witness program. Here the script checks one signature.
    P2wsh,
}

/// The same `to` and `kind` always give the same script, and no other pair does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Recipient {
    /// Who it is.
    pub to: u64,
    /// The kind of address that they gave.
    pub kind: Kind,
}

impl Recipient {
    /// The script of an output that pays this recipient.
    pub fn script(self) -> ScriptBuf {
        let key = CompressedPublicKey(self.pair().public_key());
        match self.kind {
            Kind::P2wpkh => witness_program(key),
            Kind::P2tr => ScriptBuf::new_p2tr(&SECP, key.0.into(), None),
            Kind::P2pkh => ScriptBuf::new_p2pkh(&key.pubkey_hash()),
            Kind::P2sh => witness_program(key).to_p2sh(),
            Kind::P2wsh => witness_script(key).to_p2wsh(),
        }
    }

    /// Signs the first input, which spends a payment to this recipient. `all_spent` is what each input spends.
    pub fn sign(self, mut transaction: Transaction, all_spent: &[TxOut]) -> anyhow::Result<Transaction> {
        let spent = all_spent.first().context("the transaction spends nothing")?;
        let pair = self.pair();
        let key = CompressedPublicKey(pair.public_key());
        let ecdsa = |sighash: Message| {
            bitcoin::ecdsa::Signature::sighash_all(SECP.sign_ecdsa(&sighash, &pair.secret_key()))
        };
        let (mut cache, all) = (SighashCache::new(&transaction), EcdsaSighashType::All);
        let (script_sig, witness) = match self.kind {
            Kind::P2wpkh | Kind::P2sh => {
                let program = witness_program(key);
                let signature = ecdsa(cache.p2wpkh_signature_hash(0, &program, spent.value, all)?.into());
                let script_sig = match self.kind {
                    Kind::P2sh => Builder::new().push_slice(PushBytesBuf::try_from(program.into_bytes())?),
                    _ => Builder::new(),
                };
                (script_sig, Witness::p2wpkh(&signature, &key.0))
            }
            Kind::P2wsh => {
                let script = witness_script(key);
                let signature = ecdsa(cache.p2wsh_signature_hash(0, &script, spent.value, all)?.into());
                (Builder::new(), Witness::from_slice(&[signature.to_vec(), script.into_bytes()]))
            }
            Kind::P2pkh => {
                let signature =
                    ecdsa(cache.legacy_signature_hash(0, &spent.script_pubkey, all.to_u32())?.into());
                (Builder::new().push_slice(signature.serialize()).push_key(&key.into()), Witness::new())
            }
            Kind::P2tr => {
                let spent = Prevouts::All(all_spent);
                let sighash = cache.taproot_key_spend_signature_hash(0, &spent, TapSighashType::Default)?;
                let tweaked = pair.tap_tweak(&SECP, None).to_keypair();
                let signature = SECP.sign_schnorr_no_aux_rand(&sighash.into(), &tweaked);
                (Builder::new(), Witness::from_slice(&[signature.serialize()]))
            }
        };
        if let Some(input) = transaction.input.first_mut() {
            (input.script_sig, input.witness) = (script_sig.into_script(), witness);
        }
        Ok(transaction)
    }

    fn pair(self) -> Keypair {
        let secret = SecretKey::from_slice(&Digest::of("lab-recipient", &self.to).0);
        Keypair::from_secret_key(&SECP, &secret.expect("all but 2⁻¹²⁸ of hashes are keys"))
    }
}

fn witness_program(key: CompressedPublicKey) -> ScriptBuf {
    ScriptBuf::new_p2wpkh(&key.wpubkey_hash())
}

fn witness_script(key: CompressedPublicKey) -> ScriptBuf {
    Builder::new().push_key(&key.into()).push_opcode(OP_CHECKSIG).into_script()
}
