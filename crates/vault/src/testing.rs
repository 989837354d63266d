//! Signer sets whose secrets everybody knows, for tests and benchmarks. Misuse panics, as a test should.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, OnceLock};

use bitcoin::hashes::{Hash, sha256};
use bitcoin::secp256k1::{self, Parity, Scalar};
use bitcoin::transaction::Version;
use bitcoin::{OutPoint, Transaction, TxOut, Witness};
use primitives::{BasaltHeight, Digest, Epoch, SecretKey, Signature, Weight};

use crate::musig::{AggregateKey, AggregateNonce, MusigError, NonceSource};
use crate::{DepositAddress, Federation, Group, Leaf, Member, Seat, SignerSet, SpendPath, Tier, Vault};

/// Twenty members with shares like those of Bitcoin's pools: the first two hold just over half.
pub const POOL_WEIGHTS: [u32; 20] =
    [864, 547, 374, 288, 144, 115, 86, 72, 58, 43, 35, 29, 26, 23, 20, 17, 14, 12, 9, 6];

/// Twenty equal members: the committee with the largest witness.
pub const EQUAL_WEIGHTS: [u32; 20] = [144; 20];

/// The secret of device number `index`.
pub fn device(index: usize) -> SecretKey {
    SecretKey::from_seed(format!("test device {index}").as_bytes())
}

/// The secret of producer number `index`.
pub fn producer(index: usize) -> SecretKey {
    SecretKey::from_seed(format!("test producer {index}").as_bytes())
}

/// A federation of the first `devices` [`device`]s.
pub fn federation(devices: usize, threshold: usize, emergency_threshold: usize) -> Federation {
    Federation::new((0..devices).map(|index| device(index).key()).collect(), threshold, emergency_threshold)
        .expect("the thresholds are sound")
}

/// A vault together with the secret of every seat.
#[derive(Clone, Debug)]
pub struct Keyring {
    vault: Vault,
    secrets: Vec<SecretKey>,
}

impl Keyring {
    /// 11 of 15 [`device`]s (8 in an emergency), and the first [`producer`]s with `weights`.
    pub fn new(epoch: Epoch, weights: &[u32], deadline: BasaltHeight) -> Self {
        let members = weights.iter().enumerate().map(|(index, &weight)| (producer(index), Weight(weight)));
        Self::with(epoch, federation(15, 11, 8), members, deadline)
    }

    /// Any members, beside a federation made by [`federation`].
    pub fn with(
        epoch: Epoch,
        federation: Federation,
        members: impl IntoIterator<Item = (SecretKey, Weight)>,
        deadline: BasaltHeight,
    ) -> Self {
        Self::build(epoch, federation, members, deadline, |signers| derived(&signers))
    }

    /// Like [`with`](Self::with), for tests that try the two scripts on hundreds of signer sets.
    ///
    /// The scripts and their depth are the real ones. The address is not, and so takes no time to derive.
    pub fn for_scripts(
        epoch: Epoch,
        federation: Federation,
        members: impl IntoIterator<Item = (SecretKey, Weight)>,
        deadline: BasaltHeight,
    ) -> Self {
        Self::build(epoch, federation, members, deadline, Vault::with_made_up_leaves)
    }

    fn build(
        epoch: Epoch,
        federation: Federation,
        members: impl IntoIterator<Item = (SecretKey, Weight)>,
        deadline: BasaltHeight,
        vault_of: fn(SignerSet) -> Vault,
    ) -> Self {
        let (members, mut secrets): (_, Vec<_>) = members
            .into_iter()
            .map(|(secret, weight)| (Member { key: secret.key(), weight }, secret))
            .unzip();
        secrets.extend((0..federation.devices().len()).map(device));
        let signers = SignerSet::new(epoch, federation, members, deadline).expect("the members are sound");
        Self { vault: vault_of(signers), secrets }
    }

    /// A vault for which nobody here can sign.
    pub fn without_secrets(signers: SignerSet) -> Self {
        Self { vault: derived(&signers), secrets: Vec::new() }
    }

    /// Adds secrets, for a federation that was not made by [`federation`].
    pub fn knowing(mut self, secrets: impl IntoIterator<Item = SecretKey>) -> Self {
        self.secrets.extend(secrets);
        self
    }

    /// The vault.
    pub fn vault(&self) -> &Vault {
        &self.vault
    }

    /// Its signer set.
    pub fn signers(&self) -> &SignerSet {
        self.vault.signers()
    }

    /// The secret of whoever sits in `seat`.
    pub fn secret(&self, seat: Seat) -> &SecretKey {
        let key = self.signers().key_at(seat);
        self.secrets.iter().find(|secret| Some(secret.key()) == key).expect("the seat exists")
    }

    /// Signs every input with the smallest quorum among `present`. `None` if they are not enough.
    pub fn sign(
        &self,
        tier: Tier,
        transaction: &Transaction,
        spent: &[TxOut],
        present: impl IntoIterator<Item = Seat>,
    ) -> Option<Transaction> {
        let leaf = self.vault.leaf(tier);
        let quorum = leaf.smallest_quorum(present)?;
        let mut signed = transaction.clone();
        for (input, sighash) in signed.input.iter_mut().zip(leaf.sighashes(transaction, spent).ok()?) {
            input.witness = leaf.witness(&quorum, |seat| Some(self.secret(seat).sign(&sighash)))?;
        }
        Some(signed)
    }

    /// Signs every input by `spend_path`. A script is signed by its smallest quorum.
    pub fn sign_by(&self, spend_path: SpendPath, transaction: &Transaction, spent: &[TxOut]) -> Transaction {
        if let SpendPath::Script { tier, .. } = spend_path {
            return self.sign(tier, transaction, spent, self.signers().seats()).expect("all are enough");
        }
        let spend = self.vault.expand(spend_path).expect("the spend path exists");
        let sighashes = spend.sighashes(transaction, spent).expect("each input has its spent output");
        let mut signed = transaction.clone();
        for (input, sighash) in signed.input.iter_mut().zip(sighashes) {
            let sign = |group: &Group| {
                let secrets: Vec<_> = group.seats.iter().map(|&seat| self.secret(seat)).collect();
                sign_together(&group.key, &secrets, &sighash).expect("the whole group signs")
            };
            let signatures: Vec<_> = spend.groups().iter().map(sign).collect();
            input.witness = spend.witness(&signatures).expect("each group has signed");
        }
        signed
    }

    /// Signs a forward by the key path, given the address of each input after the connector.
    ///
    /// It adds up the signers' secrets, which is fifty times as quick as a round of MuSig2 for each deposit.
    pub fn sign_forward(
        &self,
        forward: &Transaction,
        spent: &[TxOut],
        addresses: &[DepositAddress],
    ) -> Transaction {
        let spend = self.vault.expand(SpendPath::KeyPath).expect("the spend path exists");
        let group = spend.groups().first().expect("the key path has a group");
        let secrets = Vec::from_iter(group.seats.iter().map(|&seat| self.secret(seat)));
        let (sum, mut signed) = (aggregate_secret(&secrets), forward.clone());
        let sighashes = spend.sighashes(forward, spent).expect("each input has its spent output");
        for (index, (input, sighash)) in signed.input.iter_mut().zip(sighashes).enumerate() {
            let signature = match index.checked_sub(1) {
                None => sign_together(&group.key, &secrets, &sighash).expect("the whole group signs"),
                Some(deposit) => {
                    let tweak = Scalar::from_be_bytes(addresses[deposit].tweak()).expect(IS_A_SCALAR);
                    let secret = sum.add_tweak(&tweak).expect(IS_A_SCALAR).secret_bytes();
                    SecretKey::from_bytes(secret).expect(IS_A_SCALAR).sign(&sighash)
                }
            };
            input.witness = spend.witness(&[signature]).expect("the group has signed");
        }
        signed
    }

    /// Signs every input with exactly `seats`, be they too few or too many.
    pub fn sign_unchecked(
        &self,
        tier: Tier,
        transaction: &Transaction,
        spent: &[TxOut],
        seats: &[Seat],
    ) -> Transaction {
        let leaf = self.vault.leaf(tier);
        let sighashes = leaf.sighashes(transaction, spent).expect("each input has its spent output");
        let mut signed = transaction.clone();
        for (input, sighash) in signed.input.iter_mut().zip(sighashes) {
            input.witness =
                leaf.fill_seats(|seat| seats.contains(&seat).then(|| self.secret(seat).sign(&sighash)));
        }
        signed
    }
}

const IS_A_SCALAR: &str = "all but 2⁻¹²⁸ of hashes and sums are valid scalars";

/// The secret of the x-only key that BIP 327's `KeyAgg` makes of these signers.
fn aggregate_secret(secrets: &[&SecretKey]) -> secp256k1::SecretKey {
    let even = |secret: secp256k1::SecretKey| match secret.x_only_public_key(&primitives::SECP).1 {
        Parity::Even => secret,
        Parity::Odd => secret.negate(),
    };
    let tagged = |tag: &str, data: &[u8]| {
        let tag = sha256::Hash::hash(tag.as_bytes()).to_byte_array();
        sha256::Hash::hash(&[&tag, &tag, data].concat()).to_byte_array()
    };
    let points = Vec::from_iter(secrets.iter().map(|it| [&[2][..], &it.key().0].concat()));
    let list = tagged("KeyAgg list", &points.concat());
    let weighted = secrets.iter().zip(&points).enumerate().map(|(index, (secret, point))| {
        let hash = tagged("KeyAgg coefficient", &[&list[..], point].concat());
        let coefficient =
            if index == 1 { Scalar::ONE } else { Scalar::from_be_bytes(hash).expect(IS_A_SCALAR) };
        let secret = secp256k1::SecretKey::from_slice(&secret.to_bytes()).expect(IS_A_SCALAR);
        even(secret).mul_tweak(&coefficient).expect(IS_A_SCALAR)
    });
    even(weighted.reduce(|sum, it| sum.add_tweak(&it.into()).expect(IS_A_SCALAR)).expect("there are signers"))
}

/// Plays both rounds of MuSig2 with `secrets`. The nonces are not fresh, so this is for known secrets only.
pub fn sign_together(
    key: &AggregateKey,
    secrets: &[&SecretKey],
    message: &Digest,
) -> Result<Signature, MusigError> {
    let mut source = NonceSource::new(key.key().0);
    let (secret_nonces, public_nonces): (Vec<_>, Vec<_>) =
        secrets.iter().map(|secret| source.nonce(secret, Some(message))).unzip();
    let nonce = AggregateNonce::new(&public_nonces)?;
    let partials = secret_nonces.into_iter().map(|secret_nonce| secret_nonce.sign(key, message, &nonce));
    key.combine(message, &nonce, &partials.collect::<Result<Vec<_>, _>>()?)
}

/// An unsigned transaction that spends `coins` by `leaf`.
pub fn spend(leaf: &Leaf, coins: impl IntoIterator<Item = OutPoint>, outputs: Vec<TxOut>) -> Transaction {
    let input = coins.into_iter().map(|coin| leaf.input(coin)).collect();
    Transaction { version: Version::TWO, lock_time: leaf.lock_time(), input, output: outputs }
}

/// A witness with whatever `signature_of` gives in each seat, as an attacker would build it.
pub fn forge_witness(leaf: &Leaf, signature_of: impl Fn(Seat) -> Option<Signature>) -> Witness {
    leaf.fill_seats(signature_of)
}

/// The vault of `signers`, derived once for all the nodes and tests in this process.
pub fn derived(signers: &SignerSet) -> Vault {
    /// Bounds the memory of a long run of simulations.
    const MOST_KEPT: usize = 256;
    static KEPT: Mutex<VecDeque<(SignerSet, Arc<OnceLock<Vault>>)>> = Mutex::new(VecDeque::new());

    let mut kept = KEPT.lock().expect("nothing panics under this lock");
    let slot = kept.iter().find(|(known, _)| known == signers).map(|(_, slot)| slot.clone());
    let slot = slot.unwrap_or_else(|| {
        let slot = Arc::<OnceLock<Vault>>::default();
        kept.truncate(MOST_KEPT);
        kept.push_front((signers.clone(), slot.clone()));
        slot
    });
    drop(kept);
    slot.get_or_init(|| Vault::new(signers.clone())).clone()
}
