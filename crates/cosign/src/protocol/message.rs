//! What coordinators and signers say to each other.

use bitcoin::Txid;
use borsh::{BorshDeserialize, BorshSerialize};
use policy::tx::proposal::Proposal;
use policy::tx::refusal::Refusal;
use primitives::{BasaltHeight, Digest, FeeRate, Key, Millis, Seq, Signature, codec};
pub(crate) use signer::MAX_SESSION_INPUTS;
pub use signer::{Nonces, NoncesId, PartialSignatures};
use vault::musig::AggregateNonce;
use vault::{MAX_DEVICES, MAX_MEMBERS};

/// More inputs than any transaction has, even with Basalt's limits lifted.
const MAX_INPUTS: usize = 20_000;
pub const MAX_SEATS: usize = MAX_DEVICES + MAX_MEMBERS;

/// A message between two signing keys. The transport vouches for the sender.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// From a device, as coordinator: please sign this by the script.
    Proposal(Proposal),
    /// From a signer: its answer.
    Answer {
        /// The proposal's transaction.
        #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
        txid: Txid,
        /// The sender's signatures, or why there are none.
        answer: Result<Signatures, Refusal>,
    },
    /// From a coordinator: the first round of signing with aggregated keys.
    NonceRequest(NonceRequest),
    /// From a signer: its answer to the first round.
    Nonces {
        /// As the request gave it.
        session: SessionId,
        /// As many as were asked for.
        nonces: Nonces,
    },
    /// From a coordinator: the second round. A refusal comes back as an [`Answer`](Self::Answer).
    SessionProposal(SessionProposal),
    /// From a signer: its answer to the second round.
    PartialSignatures {
        /// The nonces that it has used up.
        nonces: NoncesId,
        /// One for each input.
        signatures: PartialSignatures,
    },
    /// From one device to the others.
    Report(Report),
    /// From a signer that is slow, again and again: it has approved a proposal for the script, and is still signing it.
    Working {
        /// The proposal's transaction.
        #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
        txid: Txid,
    },
}

/// What a device is doing, and what its own Basalt node shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// Its estimate for the next block.
    pub urgent_rate: FeeRate,
    /// Its estimate for sweeps.
    pub patient_rate: FeeRate,
    /// How many inputs the payout has that the device is getting signed, if there is one.
    pub signing: Option<u16>,
    /// The device's last payout that it accepted.
    pub payout: Option<ReportedPayout>,
    /// How long its key takes for a nonce or a signature.
    pub operation: Millis,
}

/// As much of a payout as tells another device that it need not step in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReportedPayout {
    /// Basalt's height when it was broadcast.
    pub height: BasaltHeight,
    /// The next withdrawal after its payments.
    pub paid: Seq,
    /// Its fee rate.
    pub rate: FeeRate,
}

/// One signer's signatures, one for each input.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signatures(#[borsh(deserialize_with = "codec::bounded::<MAX_INPUTS, _, _>")] pub Vec<Signature>);

/// A coordinator's name for a request, by which it sorts the answers. Nothing about safety rests on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SessionId(pub Digest);

/// Asks for fresh nonces. It names no transaction, and commits the signer to nothing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NonceRequest {
    /// To be repeated in the answer.
    pub session: SessionId,
    /// Whose nonces are wanted. One process can hold several keys.
    #[borsh(deserialize_with = "codec::bounded::<{ 2 * MAX_SEATS }, _, _>")]
    pub signers: Vec<Key>,
    /// How many from each.
    pub count: u16,
}

/// A proposal to the signers of one aggregate key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SessionProposal {
    /// What to sign.
    pub proposal: Proposal,
    /// The nonces to sign with, among which each signer finds its own.
    #[borsh(deserialize_with = "codec::bounded::<MAX_SEATS, _, _>")]
    pub nonces: Vec<NoncesId>,
    /// Their sum for each input.
    #[borsh(deserialize_with = "codec::bounded::<MAX_SESSION_INPUTS, _, _>")]
    pub sums: Vec<AggregateNonce>,
}
