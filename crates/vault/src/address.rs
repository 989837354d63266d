//! One epoch's Taproot output: two leaves under a key that nobody holds.

use std::sync::Arc;
use std::{fmt, io};

use bitcoin::secp256k1::{Scalar, XOnlyPublicKey};
use bitcoin::taproot::{LeafVersion, TaprootBuilder};
use bitcoin::{Address, Network, Script, ScriptBuf, TxOut};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::keys::SECP;
use crate::{Digest, Epoch, Leaf, Path, Sats, SignerSet, script};

/// BIP 341's point H. It is the SHA-256 of the generator's encoding, so nobody knows its discrete logarithm.
const NUMS_POINT: &str = "50929b74c1a04954b78b4b6035e97a5e078a5a0f28ec96d547bfee9ace803ac0";

/// The address of one signer set, and the ways to spend from it. Cheap to clone; encoded as its signer set.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "SignerSet", into = "SignerSet")]
pub struct Vault(Arc<Inner>);

#[derive(PartialEq, Eq)]
struct Inner {
    signers: SignerSet,
    script_pubkey: ScriptBuf,
    normal: Leaf,
    emergency: Leaf,
}

impl Vault {
    /// Derives the address and both leaves.
    pub fn new(signers: SignerSet) -> Self {
        let scripts = [Path::Normal, Path::Emergency].map(|path| (path, script::build(&signers, path)));
        let tree = TaprootBuilder::with_huffman_tree(scripts.iter().map(|(_, script)| (1, script.clone())))
            .ok()
            .and_then(|tree| tree.finalize(&SECP, internal_key(signers.epoch())).ok())
            .expect("two leaves make a complete tree");
        let [normal, emergency] = scripts.map(|(path, script)| {
            let proof = tree.control_block(&(script.clone(), LeafVersion::TapScript));
            Leaf::new(signers.clone(), path, script, &proof.expect("the leaf is in the tree"))
        });
        let script_pubkey = ScriptBuf::new_p2tr_tweaked(tree.output_key());
        Self(Arc::new(Inner { signers, script_pubkey, normal, emergency }))
    }

    /// Who can spend from this address.
    pub fn signers(&self) -> &SignerSet {
        &self.0.signers
    }

    /// The epoch that this address belongs to, and no other shares.
    pub fn epoch(&self) -> Epoch {
        self.0.signers.epoch()
    }

    /// The script of an output that pays this vault.
    pub fn script_pubkey(&self) -> &Script {
        &self.0.script_pubkey
    }

    /// An output that pays `value` to this vault.
    pub fn output(&self, value: Sats) -> TxOut {
        TxOut { value: value.into(), script_pubkey: self.0.script_pubkey.clone() }
    }

    /// The address as a wallet on `network` writes it.
    pub fn address(&self, network: Network) -> Address {
        Address::from_script(self.script_pubkey(), network).expect("a Taproot output has an address")
    }

    /// How to spend by `path`.
    pub fn leaf(&self, path: Path) -> &Leaf {
        match path {
            Path::Normal => &self.0.normal,
            Path::Emergency => &self.0.emergency,
        }
    }
}

/// H + hash(epoch)·G. Whoever could sign for it would know the logarithm of H, so there is no key path.
///
/// The epoch is there because two elections can give the same members, weights and deadline. Their coins must
/// still be told apart: a sweep may only move coins to a later epoch.
fn internal_key(epoch: Epoch) -> XOnlyPublicKey {
    let nums: XOnlyPublicKey = NUMS_POINT.parse().expect("H is on the curve");
    Scalar::from_be_bytes(Digest::of("vault-epoch", &epoch).0)
        .ok()
        .and_then(|offset| nums.add_tweak(&SECP, &offset).ok())
        .expect("all but 2⁻¹²⁸ of hashes are valid offsets")
        .0
}

impl From<SignerSet> for Vault {
    fn from(signers: SignerSet) -> Self {
        Self::new(signers)
    }
}

impl From<Vault> for SignerSet {
    fn from(vault: Vault) -> Self {
        vault.signers().clone()
    }
}

impl fmt::Debug for Vault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Vault({}, {:x})", self.epoch(), self.script_pubkey())
    }
}

impl BorshSerialize for Vault {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(self.signers(), writer)
    }
}

impl BorshDeserialize for Vault {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        SignerSet::deserialize_reader(reader).map(Self::new)
    }
}
