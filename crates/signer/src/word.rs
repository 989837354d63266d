//! What a device states in a roll call.

use borsh::{BorshDeserialize, BorshSerialize};
use chain::Chain;
use primitives::{BasaltHeight, BlockHash, Digest, Epoch, GenesisHash, Height, SealNumber, Signature};

use crate::hot_key::{Certificate, Certified, Term};

/// A device's signed word that, when it saw a challenge, it had no later seal and no precommit open above `height`, and had read
/// Basalt up to `basalt`.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Word {
    /// Its number in the federation.
    pub device: u8,
    /// How much of the rest it is sure of.
    pub assurance: Assurance,
    /// The epoch in office.
    pub office: Epoch,
    /// Its newest seal.
    pub seal: SealNumber,
    /// The height of its newest final block. In an emergency it is above the last seal's.
    pub sealed: Height,
    /// That, or the height of the block that it has precommitted, or may have.
    pub height: Height,
    /// The hash of the block at `height`.
    pub block: BlockHash,
    /// The number of the change of office that it has precommitted, or else 0. That seal need not raise the height.
    pub seating: SealNumber,
    /// How far it has read Basalt.
    pub basalt: BasaltHeight,
    /// The device's hot key, certified for this `office` and for the hour or the day of this `basalt`.
    pub certificate: Certificate,
    /// By that hot key.
    pub signature: Signature,
}

/// The words of one roll call. They show an outsider what was final when the devices had read Basalt so far.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Words {
    /// What they were given on.
    pub challenge: Digest,
    /// At most one for each device.
    #[borsh(deserialize_with = "primitives::codec::bounded::<{ vault::MAX_DEVICES }, _, _>")]
    pub words: Vec<Word>,
}

impl Words {
    /// Those that a device in office has signed. An outsider cannot know whether a device has since revoked its hot key.
    pub fn signed(&self, chain: &Chain) -> impl Iterator<Item = &Word> {
        self.words.iter().filter(|word| {
            word.term(chain).is_some_and(|term| Certified::default().admits(term, word.certificate))
                && word.certificate.key.verify(&word.digest(chain.network(), self.challenge), &word.signature)
        })
    }
}

/// What a [`Word`] counts for. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Assurance {
    /// Only towards the devices' agreement that a deadline has passed.
    BasaltHeight,
    /// The device holds every seal, apart from any of its `block` or an ancestor. It may lack a lock or a settlement. That is enough for the
    /// figures of a recovery.
    Seals,
    /// Towards any answer.
    Full,
}

impl Word {
    /// What its signature covers.
    pub fn digest(&self, network: GenesisHash, challenge: Digest) -> Digest {
        let Self { assurance, office, seal, sealed, height, block, seating, basalt, .. } = *self;
        Digest::of(
            "roll call/word",
            &(network, challenge, assurance, office, seal, sealed, height, block, seating, basalt),
        )
    }

    /// What its certificate must be for, if the federation in office has such a device.
    pub(crate) fn term(&self, chain: &Chain) -> Option<Term> {
        let device = *chain.federation().devices().get(usize::from(self.device))?;
        Some(Term::new(chain.network(), device, self.office, self.basalt))
    }
}
