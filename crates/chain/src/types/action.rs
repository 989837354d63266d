//! What a request asks for, and the ids that follow from it.

use std::io::{self, Read};

use bitcoin::ScriptBuf;
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{BlockId, Digest, Epoch, Key, RequestId, Sats, Signature, codec};
use serde::{Deserialize, Serialize};

use super::amendment::Amendment;
use super::device_change::DeviceProposal;
use super::reference::Reference;
use super::watch::Watch;

/// Bounds the decoder. No recipient that can be paid takes more than 35 bytes.
const MAX_SCRIPT_BYTES: usize = 60;

/// The tag of [`Action::Duplicate`].
const DUPLICATE: u8 = 129;

/// What a request does.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Action {
    /// Moves money to another Larkspur account.
    Transfer {
        /// The recipient.
        #[serde(with = "primitives::as_bech32")]
        to: Key,
        /// What it gets.
        amount: Sats,
    },
    /// Joins the queue of payments on Basalt. The account pays the fee on top.
    Withdraw {
        /// The recipient.
        #[borsh(
            serialize_with = "codec::write",
            deserialize_with = "codec::read_at_most::<MAX_SCRIPT_BYTES, _, _>"
        )]
        script: ScriptBuf,
        /// Exactly what it gets.
        amount: Sats,
        /// The most that the account will pay as the fee. The request waits while the fee is higher.
        ///
        /// It is signed, but is no part of the id. A withdrawal that is signed again with a higher maximum is thus
        /// the same withdrawal, and its sender need not find out which version was recorded.
        max_fee: Sats,
    },
    /// Makes the account's key a producer key. The request's signature is the proof of possession.
    Advertise {
        /// A key that gives way to this one, and can never be elected again.
        replaces: Option<Replaced>,
    },
    /// Only uses up its nonce and its reference, so that no other request which was signed with either can be recorded.
    Cancel,
    /// A member's statement that hashrate is gone for good, so that faster elections should no longer set the usual rate.
    Vote {
        /// The oldest election to keep.
        keep: Epoch,
        /// The last block of the newest election that the member had seen.
        closing: BlockId,
    },
    /// A device's or a member's consent to replacing a device.
    Approve {
        /// The change, and the new device's proof.
        proposal: DeviceProposal,
        /// The epoch of the last election that was not void. The approval lapses at the next.
        elected: Epoch,
    },
    /// Does nothing. It shows a device that the block which records it is younger than the device's process.
    Stamp {
        /// A random number that the process drew when it started.
        run: u64,
    },
    /// Has every node look for payments to some deposit addresses, which may be another account's.
    Watch {
        /// The addresses.
        watch: Watch,
        /// Exactly what the account pays into the reserve. It must reach the price of those addresses.
        fee: Sats,
    },
    /// A device's or a member's consent to an amendment.
    Amend {
        /// What it approves.
        amendment: Amendment,
        /// The epoch of the last election that was not void. The approval lapses at the next.
        elected: Epoch,
    },
    /// Lets another key pay from the account, or changes that key's limit. What the key has spent goes on counting.
    ///
    /// It has a nonce, so that changes apply in order. It has no reference, since a thief with a spender's key could use that up.
    Appoint {
        /// The key.
        #[serde(with = "primitives::as_bech32")]
        spender: Key,
        /// The most that it may take in any 24 hours, fees included.
        daily_limit: Sats,
    },
    /// Ends a spender's authority for good. Its appointment has paid for this.
    Revoke {
        /// The key.
        #[serde(with = "primitives::as_bech32")]
        spender: Key,
    },
    /// How a block records a request that has a nonce and repeats a reference. It costs and does what a cancellation
    /// does, so the account's later requests can follow. Nobody signs it: the signature is that of the action inside.
    Duplicate(#[borsh(deserialize_with = "read_signed")] Box<Action>) = DUPLICATE,
}

/// An advertised key's consent to being replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Replaced {
    /// The old key.
    pub key: Key,
    /// Its signature over the network and the new key.
    pub signature: Signature,
}

impl Action {
    /// The id of the request that asks for this, if it has no reference.
    pub fn id(&self, account: Key, nonce: u64) -> RequestId {
        let digest = match self {
            Self::Advertise { replaces } => {
                Digest::of("advertisement-id", &(account, nonce, replaces.map(|old| old.key)))
            }
            Self::Withdraw { script, amount, .. } => {
                Digest::of("payment-id", &(account, nonce, without_max_fee(script, *amount)))
            }
            Self::Transfer { .. }
            | Self::Cancel
            | Self::Vote { .. }
            | Self::Approve { .. }
            | Self::Stamp { .. }
            | Self::Watch { .. }
            | Self::Amend { .. }
            | Self::Appoint { .. }
            | Self::Revoke { .. }
            | Self::Duplicate(_) => Digest::of("payment-id", &(account, nonce, self)),
        };
        RequestId(digest.0)
    }

    /// The id of the named request that asks for this.
    pub fn named_id(&self, account: Key, reference: &Reference) -> RequestId {
        let digest = match self {
            Self::Withdraw { script, amount, .. } => {
                Digest::of("named-id", &(account, without_max_fee(script, *amount), reference))
            }
            _ => Digest::of("named-id", &(account, self, reference)),
        };
        RequestId(digest.0)
    }

    /// What the account signed.
    pub fn signed(&self) -> &Self {
        if let Self::Duplicate(signed) = self { signed } else { self }
    }

    /// Decodes an action whose `tag` has been read.
    pub(super) fn read_after(tag: u8, rest: &mut dyn Read) -> io::Result<Self> {
        Self::deserialize_reader(&mut [tag].as_slice().chain(rest))
    }

    /// Names the account's requests that ask for this under any nonce, and have no reference.
    pub fn terms(&self, account: Key) -> RequestId {
        self.id(account, 0)
    }

    /// The same for its withdrawals of any amount to this one's recipient, or for its watches of these addresses at any price.
    /// `None` for any other action.
    pub fn terms_of_any_amount(&self, account: Key) -> Option<RequestId> {
        let any = match *self {
            Self::Withdraw { ref script, max_fee, .. } => {
                Self::Withdraw { script: script.clone(), amount: Sats::MAX, max_fee }
            }
            Self::Watch { watch, .. } => Self::Watch { watch, fee: Sats::MAX },
            _ => return None,
        };
        Some(any.terms(account))
    }

    /// Whether it is a withdrawal or a transfer.
    pub fn is_payment(&self) -> bool {
        matches!(self, Self::Withdraw { .. } | Self::Transfer { .. })
    }

    /// The spender that it appoints or revokes.
    pub fn spender(&self) -> Option<Key> {
        if let Self::Appoint { spender, .. } | Self::Revoke { spender } = *self {
            Some(spender)
        } else {
            None
        }
    }

    /// What leaves the account, besides the fee.
    pub fn amount(&self) -> Sats {
        match *self {
            Self::Transfer { amount, .. } | Self::Withdraw { amount, .. } => amount,
            Self::Advertise { .. }
            | Self::Cancel
            | Self::Vote { .. }
            | Self::Approve { .. }
            | Self::Stamp { .. }
            | Self::Watch { .. }
            | Self::Amend { .. }
            | Self::Appoint { .. }
            | Self::Revoke { .. }
            | Self::Duplicate(_) => Sats::ZERO,
        }
    }

    /// Whether it is a vote, an approval or a stamp. Only signers can make those, and they pay no fee.
    pub fn is_free(&self) -> bool {
        matches!(self, Self::Vote { .. } | Self::Approve { .. } | Self::Amend { .. } | Self::Stamp { .. })
    }

    /// The maximum fee of a withdrawal. The fees of other requests are fixed, so they name none.
    pub fn max_fee(&self) -> Option<Sats> {
        if let Self::Withdraw { max_fee, .. } = *self { Some(max_fee) } else { None }
    }
}

/// The id of the [`Action::Duplicate`] that stands for the request `id`.
pub fn duplicate_id(id: RequestId) -> RequestId {
    RequestId(Digest::of("duplicate-id", &id).0)
}

/// A withdrawal's encoding, as far as its id covers it.
fn without_max_fee(script: &ScriptBuf, amount: Sats) -> impl BorshSerialize {
    (1_u8, bitcoin::consensus::serialize(script), amount)
}

/// Duplicates do not nest, so no input can exhaust the stack.
fn read_signed<R: Read>(reader: &mut R) -> io::Result<Box<Action>> {
    match u8::deserialize_reader(reader)? {
        DUPLICATE => Err(io::Error::new(io::ErrorKind::InvalidData, "a duplicate of a duplicate")),
        tag => Action::read_after(tag, reader).map(Box::new),
    }
}
