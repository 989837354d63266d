//! A witness's answer as it travels. A separate signer cannot tell who sent a message, since its node may lie about that. So a warm
//! device signs its answer with its hot key, over a challenge that only the asker could have made.

use borsh::{BorshDeserialize, BorshSerialize};
use chain::Chain;
use primitives::{Digest, GenesisHash, Key, Millis, Signature};

use crate::hot_key::{Certificate, HotKey, Term};
use crate::signer::Signer;
use crate::testimony::Testimony;

/// A testimony, with the proof of who gave it and in answer to what.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Sworn {
    /// That of the question.
    pub challenge: Digest,
    /// What the device says.
    pub testimony: Testimony,
    /// Only a device that says it is warm gives one. Any other is no witness, and its key may have to stay unused.
    pub proof: Option<(Certificate, Signature)>,
}

impl Sworn {
    pub(crate) fn term(&self, network: GenesisHash, device: Key) -> Term {
        Term::new(network, device, self.testimony.seal.0, self.testimony.basalt)
    }

    pub(crate) fn sign(&mut self, hot_key: &HotKey) {
        self.proof = Some((hot_key.certificate, hot_key.secret.sign(&self.digest())));
    }

    fn digest(&self) -> Digest {
        Digest::of("recall/testimony", &(self.challenge, &self.testimony))
    }
}

impl Signer {
    /// The challenge of a question that leaves at `asked_at`. Nobody can know it sooner, so no answer to it is older.
    pub fn challenge(&self, asked_at: Millis) -> Digest {
        Digest::of("recall/challenge", &(self.lock().state.entropy, asked_at))
    }

    /// This device's [testimony](Self::testify), in answer to `challenge`.
    pub fn swear(&self, chain: &Chain, challenge: Digest) -> Sworn {
        let mut sworn = Sworn { challenge, testimony: self.testify(chain), proof: None };
        if let Some((_, secret)) = self.keys.device(chain.federation()).filter(|_| sworn.testimony.is_warm) {
            self.with_hot_key(chain, secret, sworn.term(chain.network(), secret.key()), |hot_key| {
                sworn.sign(hot_key)
            });
        }
        sworn
    }

    /// [Hears](Self::hear) an answer, unless it makes `device` a witness and that device has not signed it for this very question.
    pub fn hear_sworn(&self, chain: &Chain, device: Key, asked_at: Millis, sworn: Sworn) {
        let is_signed = |(certificate, signature): (Certificate, Signature)| {
            chain.federation().index_of(&device).is_some_and(|seat| {
                self.is_certified(seat, sworn.term(chain.network(), device), certificate)
                    && certificate.key.verify(&sworn.digest(), &signature)
            })
        };
        if sworn.challenge == self.challenge(asked_at)
            && (!sworn.testimony.is_warm || sworn.proof.is_some_and(is_signed))
        {
            self.hear(chain, device, asked_at, sworn.testimony);
        }
    }
}
