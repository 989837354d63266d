//! What an adversary says to its accomplices, and asks of its driver.

use std::sync::Arc;

use bitcoin::{Transaction, Txid};
use borsh::{BorshDeserialize, BorshSerialize};
use cosign::protocol::message::{MAX_SEATS, Message, Signatures};
use primitives::{Digest, Key, codec};

pub(crate) const MAX_INPUTS: usize = 256;

/// What accomplices say to each other.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[expect(missing_docs, reason = "the fields are those of a proposal and its answer")]
pub enum AccompliceMessage {
    /// Sign this with whichever of these keys you hold, and ask no questions.
    Sign {
        #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
        txid: Txid,
        #[borsh(deserialize_with = "codec::bounded::<MAX_SEATS, _, _>")]
        signers: Vec<Key>,
        #[borsh(deserialize_with = "codec::bounded::<MAX_INPUTS, _, _>")]
        sighashes: Vec<Digest>,
    },
    /// Done.
    Signed {
        #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
        txid: Txid,
        signer: Key,
        signatures: Signatures,
    },
    /// The answer to a request without sighashes: here is a key, so sign with it yourself.
    Secret([u8; 32]),
}

/// Something that an adversary wants done.
#[derive(Debug)]
pub enum AdversaryAction {
    /// Deliver this as [`Action::Send`](cosign::protocol::context::Action::Send) would.
    Send {
        /// Which of this process's keys is speaking.
        from: Key,
        /// The addressees.
        to: Vec<Key>,
        /// What to say.
        message: Message,
    },
    /// Tell every accomplice, and bring back their answers.
    Tell(AccompliceMessage),
    /// Submit this to Basalt.
    Broadcast(Arc<Transaction>),
}
