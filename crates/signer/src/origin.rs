//! The proof of which device sent a coordinator's message. A separate signer's node could otherwise make up proposals and estimates in the
//! names of five devices, or in that of one which the operator has not refused, and so waste the reserve.

use borsh::{BorshDeserialize, BorshSerialize};
use chain::{BURIED_DEPTH, Chain};
use primitives::{BasaltHeight, Digest, Epoch, GenesisHash, Key, Signature};

use crate::hot_key::{Certificate, HotKey, Term};
use crate::signer::Signer;

/// A hot key's signature on a message, and on where its device then stood.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Origin {
    /// The epoch in office.
    pub office: Epoch,
    /// How far it had read Basalt.
    pub basalt: BasaltHeight,
    certificate: Certificate,
    signature: Signature,
}

fn digest(basalt: BasaltHeight, message: &impl BorshSerialize) -> Digest {
    Digest::of("cosign/origin", &(basalt, message))
}

impl Origin {
    pub(crate) fn sign(
        hot_key: &HotKey,
        office: Epoch,
        basalt: BasaltHeight,
        message: &impl BorshSerialize,
    ) -> Self {
        Self {
            office,
            basalt,
            certificate: hot_key.certificate,
            signature: hot_key.secret.sign(&digest(basalt, message)),
        }
    }

    fn term(&self, network: GenesisHash, device: Key) -> Term {
        Term::new(network, device, self.office, self.basalt)
    }
}

impl Signer {
    /// The proof that this device sends `message`, having read Basalt up to `basalt`.
    pub fn prove_origin(
        &self,
        chain: &Chain,
        basalt: BasaltHeight,
        message: &impl BorshSerialize,
    ) -> Option<Origin> {
        let ((_, secret), office) = (self.keys.device(chain.federation())?, chain.office().epoch());
        let term = Term::new(chain.network(), secret.key(), office, basalt);
        Some(self.with_hot_key(chain, secret, term, |hot_key| Origin::sign(hot_key, office, basalt, message)))
    }

    /// Whether `device` is in office, and has sent `message` within six blocks of `basalt`, under a hot key that is still good.
    pub fn is_from(
        &self,
        chain: &Chain,
        basalt: BasaltHeight,
        device: Key,
        origin: &Origin,
        message: &impl BorshSerialize,
    ) -> bool {
        let term = origin.term(chain.network(), device);
        origin.basalt.0.saturating_add(BURIED_DEPTH) >= basalt.0
            && !term.has_ended_by(Term::new(chain.network(), device, chain.office().epoch(), basalt))
            && chain
                .federation()
                .index_of(&device)
                .is_some_and(|seat| self.is_certified(seat, term, origin.certificate))
            && origin.certificate.key.verify(&digest(origin.basalt, message), &origin.signature)
    }
}
