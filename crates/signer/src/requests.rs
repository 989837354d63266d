//! The signatures that are neither votes on a seal nor for Basalt: proofs of presence, attestations, requests and words.

use std::collections::BTreeSet;

use chain::{
    Amendment, Attestation, Ballot, Chain, DeviceProposal, Enrolment, Request, SnapshotSignature, Statement,
};
use primitives::{BlockId, Digest, Epoch, GenesisHash, Key, SealNumber, SecretKey, Signature};
use snapshot::Commitment;

use crate::hot_key::{Certificate, HotKey, Span, Term};
use crate::meter::Purpose;
use crate::signer::Signer;
use crate::word::{Assurance, Word};

/// What the process with the network identity `peer` signs to prove a key.
pub fn presence_digest(network: GenesisHash, peer: [u8; 32]) -> Digest {
    Digest::of("presence", &(network, peer))
}

impl Signer {
    /// Each key, with its proof that the process `peer` holds it.
    pub fn prove_presence(
        &self,
        network: GenesisHash,
        peer: [u8; 32],
    ) -> impl Iterator<Item = (Key, Signature)> {
        let digest = presence_digest(network, peer);
        self.keys
            .0
            .iter()
            .map(move |secret| (secret.key(), self.meter.operate(Purpose::Presence, || secret.sign(&digest))))
    }

    /// A member's attestation of `block`, unless it is [paused](Self::pause). The anchor has that block first.
    pub fn attest(&self, chain: &Chain, member: Key, block: BlockId) -> Option<Attestation> {
        let (secret, number) =
            (self.keys.get(member).filter(|_| !self.is_paused())?, chain.last_seal_number());
        if !self.lock().note_attestation(chain, block) {
            return None;
        }
        Some(self.meter.operate(Purpose::Vote, || Attestation::sign(chain.network(), secret, block, number)))
    }

    /// The word of each of its keys that is asked to sign a snapshot which this node has made itself.
    ///
    /// It states a fact about sealed blocks and binds no vote, so a cold device gives it too.
    pub fn sign_snapshot(&self, chain: &Chain, commitment: Commitment) -> Vec<SnapshotSignature> {
        let Some(set) = chain.snapshot_signers(commitment.block) else { return Vec::new() };
        let sign = |secret: &SecretKey| {
            let seat = set.seat_of(&secret.key())?;
            let signature =
                self.meter.operate(Purpose::Request, || secret.sign(&commitment.digest(chain.network())));
            Some(SnapshotSignature { commitment, seat, signature })
        };
        self.keys.0.iter().filter_map(sign).collect()
    }

    /// The enrolment of a producer's `key`. It moves no money, so a [pause](Self::pause) does not cost the key its seat.
    pub fn enrol(&self, network: GenesisHash, key: Key, ballot: Ballot) -> Option<Enrolment> {
        let secret = self.keys.get(key)?;
        Some(self.meter.operate(Purpose::Request, || ballot.sign(network, secret)))
    }

    /// The request that lets blocks earn weight for `key`.
    pub fn advertise(&self, chain: &Chain, key: Key) -> Option<Request> {
        let (secret, nonce) = (self.keys.get(key)?, chain.account(key).nonce);
        Some(
            self.meter.operate(Purpose::Request, || Request::advertise(chain.network(), secret, nonce, None)),
        )
    }

    /// A member's vote to drop the elections before `keep`.
    pub fn vote_to_keep(&self, chain: &Chain, voter: Key, keep: Epoch) -> Option<Request> {
        chain.sign_vote(self.keys.get(voter)?, keep).inspect(|_| self.meter_request())
    }

    /// An approval of `proposal` by each key that can give one, and has none on the chain.
    pub fn approve_device(&self, chain: &Chain, proposal: DeviceProposal) -> Vec<Request> {
        let approvals = self.keys.0.iter().filter_map(|secret| chain.sign_approval(secret, proposal).ok());
        approvals.inspect(|_| self.meter_request()).collect()
    }

    /// The same for an amendment.
    pub fn approve_amendment(&self, chain: &Chain, amendment: Amendment) -> Vec<Request> {
        let approvals = self.keys.0.iter().filter_map(|secret| chain.sign_amendment(secret, amendment).ok());
        approvals.inspect(|_| self.meter_request()).collect()
    }

    /// The chain decides whether these requests are signed at all, so each is charged afterwards.
    fn meter_request(&self) {
        self.meter.operate(Purpose::Request, || ());
    }

    /// A device's word on `challenge`, with as much assurance as it is permitted, up to `most`. An unused key stays unused.
    ///
    /// `lock` is the statement that the device has precommitted, or that of a later polka. Others may have seen that seal decided.
    pub fn word(
        &self,
        chain: &Chain,
        challenge: Digest,
        lock: Option<&Statement>,
        most: Assurance,
    ) -> Option<Word> {
        let (device, secret) = self.keys.device(chain.federation())?;
        let (assurance, basalt, open) = self.bind(|state| {
            let assurance = state.assurance(chain, secret.key())?;
            state.raise_marks(chain);
            // A block up to its floor or its bound may have a seal that it lacks.
            let open = state.record.floor.max(state.stage.bound().map(|it| it.block));
            Some((assurance.min(most), state.basalt.height, open.filter(|_| assurance == Assurance::Seals)))
        })?;
        let sealed = chain.sealed().height;
        let reach =
            lock.map(|it| it.block).max(open).filter(|it| it.height > sealed).unwrap_or(chain.sealed());
        let seating = lock.filter(|it| it.changes_office());
        let term = Term::new(chain.network(), secret.key(), chain.office().epoch(), basalt);
        self.with_hot_key(chain, secret, term, |hot_key| {
            let unsigned = Word {
                device,
                assurance,
                office: chain.office().epoch(),
                seal: chain.last_seal_number(),
                sealed,
                height: reach.height,
                block: reach.hash,
                seating: seating.map_or(SealNumber::ZERO, |it| it.number),
                basalt,
                certificate: hot_key.certificate,
                signature: Signature([0; 64]),
            };
            Some(Word {
                signature: hot_key.secret.sign(&unsigned.digest(chain.network(), challenge)),
                ..unsigned
            })
        })
    }

    /// Lends `sign` the hot key of `term`, which `device` certifies first if it is new.
    pub(crate) fn with_hot_key<T>(
        &self,
        chain: &Chain,
        device: &SecretKey,
        term: Term,
        sign: impl FnOnce(&HotKey) -> T,
    ) -> T {
        let shared = &mut *self.lock();
        let start = shared.state.start;
        shared.hot_key.take_if(|it| !it.covers(term) || it.certificate.start != start);
        let certify = || {
            let is_hourly = chain.rules_of_set(chain.office().epoch()).renews_hot_keys_hourly();
            HotKey::new(
                device,
                term,
                if is_hourly { Span::Hour } else { Span::Day },
                start,
                shared.state.entropy,
            )
        };
        sign(shared.hot_key.get_or_insert_with(|| self.meter.operate(Purpose::Certificate, certify)))
    }

    /// Whether `word` is signed for `challenge`, by a hot key that its device in office has certified for what it states.
    pub fn is_genuine(&self, chain: &Chain, challenge: Digest, word: &Word) -> bool {
        word.term(chain).is_some_and(|term| self.is_certified(word.device, term, word.certificate))
            && word.certificate.key.verify(&word.digest(chain.network(), challenge), &word.signature)
    }

    pub(crate) fn is_certified(&self, seat: u8, term: Term, certificate: Certificate) -> bool {
        self.lock().certified.entry(seat).or_default().admits(term, certificate)
    }

    /// Takes the words of one roll call that is still open. If an emergency quorum of them is past the deadline, the device may [pledge](crate::Act::Pledge).
    pub fn hear_words(&self, chain: &Chain, challenge: Digest, words: &[Word]) {
        let (agreed, deadline) = (self.lock().state.agreed_height, chain.office().signers.deadline());
        let (late, needed) = (
            || words.iter().filter(|word| word.basalt >= deadline && word.office == chain.office().epoch()),
            chain.federation().emergency_threshold(),
        );
        let signers = || {
            BTreeSet::from_iter(
                late().filter(|word| self.is_genuine(chain, challenge, word)).map(|word| word.device),
            )
        };
        if agreed < deadline && late().count() >= needed && signers().len() >= needed {
            self.lock().state.agreed_height = deadline;
        }
    }
}
