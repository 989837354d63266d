//! The two leaves that count signatures one by one: what they need, what they weigh, and their witnesses.

use std::collections::BTreeSet;
use std::fmt;

use bitcoin::absolute::LockTime;
use bitcoin::hashes::Hash;
use bitcoin::secp256k1::constants::SCHNORR_SIGNATURE_SIZE;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::{
    OutPoint, Script, ScriptBuf, Sequence, TapLeafHash, Transaction, TxIn, TxOut, Witness, taproot,
};
use primitives::{Digest, Signature, VBytes, Weight};

use crate::{Seat, SighashError, SignerSet, Tier, transaction};

/// The normal or the emergency leaf of a vault. Nothing outside this type depends on what the script looks like.
#[derive(Clone, PartialEq, Eq)]
pub struct Leaf {
    signers: SignerSet,
    tier: Tier,
    script: ScriptBuf,
    hash: TapLeafHash,
    control_block: Vec<u8>,
    /// The weight of an input whose seats are all empty.
    unsigned_weight: u64,
}

/// Signers who are enough for a leaf, with none to spare. Only [`Leaf::smallest_quorum`] makes one.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Quorum {
    /// In ascending order.
    seats: Vec<Seat>,
}

impl Quorum {
    /// The devices by number, then the members by rank.
    pub fn seats(&self) -> impl ExactSizeIterator<Item = Seat> + Clone + '_ {
        self.seats.iter().copied()
    }

    /// Whether the witness needs a signature from `seat`.
    pub fn contains(&self, seat: Seat) -> bool {
        self.seats.binary_search(&seat).is_ok()
    }

    /// How many members sign. It is all that the size of a spend depends on.
    pub fn members(&self) -> usize {
        self.seats().filter(|seat| matches!(seat, Seat::Member(_))).count()
    }
}

impl Leaf {
    pub(crate) fn new(signers: SignerSet, tier: Tier, script: ScriptBuf, control_block: Vec<u8>) -> Self {
        let hash = script.tapscript_leaf_hash();
        let mut leaf = Self { signers, tier, script, hash, control_block, unsigned_weight: 0 };
        leaf.unsigned_weight =
            TxIn { witness: leaf.fill_seats(|_| None), ..TxIn::default() }.segwit_weight().to_wu();
        leaf
    }

    /// The thresholds that this leaf checks.
    pub fn tier(&self) -> Tier {
        self.tier
    }

    /// The signer set whose keys it checks.
    pub fn signers(&self) -> &SignerSet {
        &self.signers
    }

    /// The script, for audits and display.
    pub fn script(&self) -> &Script {
        &self.script
    }

    /// The lock time of a transaction that spends by this leaf.
    pub fn lock_time(&self) -> LockTime {
        match self.tier {
            Tier::Normal => LockTime::ZERO,
            Tier::Emergency => LockTime::from_consensus(self.signers.deadline().0),
        }
    }

    /// The sequence of its inputs: replaceable, bound by the lock time, and with no relative lock.
    pub fn sequence(&self) -> Sequence {
        Sequence::ENABLE_RBF_NO_LOCKTIME
    }

    /// An unsigned input that spends `coin` by this leaf.
    pub fn input(&self, coin: OutPoint) -> TxIn {
        TxIn { previous_output: coin, sequence: self.sequence(), ..TxIn::default() }
    }

    /// The quorum among `present` with the smallest witness, if they are enough.
    ///
    /// Every signature is the same size, so it is the one with the fewest signers: the lowest-numbered devices,
    /// and the heaviest members. Repeated and unknown seats count for nothing.
    pub fn smallest_quorum(&self, present: impl IntoIterator<Item = Seat>) -> Option<Quorum> {
        let present: BTreeSet<Seat> = present.into_iter().collect();
        let mut devices_missing = self.signers.devices_needed(self.tier);
        let mut weight_missing = self.signers.weight_needed(self.tier);
        let mut seats = Vec::new();
        for seat in self.signers.seats().filter(|seat| present.contains(seat)) {
            match seat {
                Seat::Device(_) if devices_missing > 0 => devices_missing -= 1,
                Seat::Member(_) if weight_missing > Weight::ZERO => {
                    weight_missing = weight_missing.saturating_sub(self.signers.weight_at(seat));
                }
                _ => continue,
            }
            seats.push(seat);
        }
        (devices_missing == 0 && weight_missing == Weight::ZERO).then_some(Quorum { seats })
    }

    /// The fewest member signatures that a quorum can have: when the heaviest members sign.
    pub fn fewest_members(&self) -> usize {
        self.signers.fewest_members(self.tier)
    }

    /// A bound on the member signatures of a smallest quorum, whoever is present: any this many are enough.
    pub fn most_members(&self) -> usize {
        self.signers.most_members(self.tier)
    }

    /// The exact weight of one input and its witness, signed by the needed devices and this many members.
    pub fn input_weight(&self, member_signatures: usize) -> bitcoin::Weight {
        // An empty seat already pays for the length byte that its signature will have.
        let signatures = self.signers.devices_needed(self.tier).saturating_add(member_signatures) as u64;
        let signature_bytes = signatures.saturating_mul(SCHNORR_SIGNATURE_SIZE as u64);
        bitcoin::Weight::from_wu(self.unsigned_weight.saturating_add(signature_bytes))
    }

    /// The exact size of a signed transaction whose inputs all spend by this leaf, with `member_signatures` each.
    ///
    /// `output_bytes` is the sum of the serialized sizes of its `outputs` outputs.
    pub fn spend_size(
        &self,
        inputs: usize,
        member_signatures: usize,
        outputs: usize,
        output_bytes: u64,
    ) -> VBytes {
        transaction::size(&[(inputs, self.input_weight(member_signatures))], outputs, output_bytes)
    }

    /// What each signer signs, input by input. `spent` holds the outputs that the inputs spend, in their order.
    ///
    /// A sighash commits to this leaf, to the whole transaction, and to the amount and script of every spent
    /// output. A signer who was lied to about a UTXO therefore makes a signature that is invalid.
    pub fn sighashes(&self, transaction: &Transaction, spent: &[TxOut]) -> Result<Vec<Digest>, SighashError> {
        transaction::sighashes(transaction, spent, Some(self.hash))
    }

    /// One input's witness, from the signatures of `quorum` over that input's sighash. They are not verified here.
    ///
    /// `None` if a signature is missing, or if `quorum` is not one that this leaf would have picked.
    pub fn witness(
        &self,
        quorum: &Quorum,
        signature_of: impl Fn(Seat) -> Option<Signature>,
    ) -> Option<Witness> {
        if self.smallest_quorum(quorum.seats()).as_ref() != Some(quorum) {
            return None;
        }
        let signatures: Vec<Signature> = quorum.seats().map(signature_of).collect::<Option<_>>()?;
        Some(self.fill_seats(|seat| signatures.get(quorum.seats.binary_search(&seat).ok()?).copied()))
    }

    /// Whether `witness` has the form of a spend by this leaf, and holds a quorum's good signatures for the first input of `transaction`.
    ///
    /// A signature counts whatever its hash type, as it does on Basalt. We use only the default, but any one signer can sign again with
    /// another and have that version mined.
    pub fn is_satisfied_by(&self, witness: &Witness, transaction: &Transaction, spent: &[TxOut]) -> bool {
        let (mut cache, spent) = (SighashCache::new(transaction), Prevouts::All(spent));
        let signer = |(seat, item): (Seat, &[u8])| {
            let taproot::Signature { signature, sighash_type } = taproot::Signature::from_slice(item).ok()?;
            let sighash =
                cache.taproot_script_spend_signature_hash(0, &spent, self.hash, sighash_type).ok()?;
            let (digest, signature) = (Digest(sighash.to_byte_array()), Signature(signature.serialize()));
            self.signers.key_at(seat)?.verify(&digest, &signature).then_some(seat)
        };
        let seats = self.signers.seats().rev().zip(witness).filter_map(signer);
        self.signers_of(witness).is_some() && self.smallest_quorum(seats).is_some()
    }

    /// The seats that have a signature in `witness`, if it has the form of a spend by this leaf.
    pub(crate) fn signers_of(&self, witness: &Witness) -> Option<Vec<Seat>> {
        let seats = self.signers.seats().count();
        if witness.len() != seats + 2 || witness.nth(seats) != Some(self.script.as_bytes()) {
            return None;
        }
        let is_filled = |index: usize| witness.nth(seats - 1 - index).is_some_and(|item| !item.is_empty());
        Some(self.signers.seats().enumerate().filter(|&(index, _)| is_filled(index)).map(|it| it.1).collect())
    }

    /// A witness with whatever `signature_of` gives in each seat, whether or not that is a quorum.
    pub(crate) fn fill_seats(&self, signature_of: impl Fn(Seat) -> Option<Signature>) -> Witness {
        let signatures: Vec<_> = self.signers.seats().rev().map(signature_of).collect();
        let seats = signatures.iter().map(|seat| seat.as_ref().map_or(&[][..], |signature| &signature.0));
        Witness::from_slice(&seats.chain([self.script.as_bytes(), &self.control_block]).collect::<Vec<_>>())
    }
}

impl fmt::Debug for Leaf {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Leaf({}, {})", self.signers.epoch(), self.tier)
    }
}
