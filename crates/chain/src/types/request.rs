//! What users sign, and the checks on it that need no state.

use bitcoin::{Script, ScriptBuf};
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{
    BlockId, Digest, Epoch, GenesisHash, Height, Key, RequestId, Sats, SecretKey, Seq, Signature, codec,
};
use serde::{Deserialize, Serialize};

use super::device_change::DeviceProposal;
use super::reference::Reference;
use super::request_error::RequestError;

/// Bounds the decoder. No recipient that can be paid takes more than 35 bytes.
const MAX_SCRIPT_BYTES: usize = 60;

/// Something that an account asks for, as it arrives: nothing about it has been checked.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Request {
    /// Who asks.
    #[serde(with = "primitives::as_bech32")]
    pub account: Key,
    /// How many of the account's requests come before this one. Each number is recorded once.
    pub nonce: u64,
    /// What is asked.
    pub action: Action,
    /// The client's own name for it. It is part of the id.
    #[serde(default, deserialize_with = "Reference::or_null", skip_serializing_if = "Reference::is_empty")]
    pub reference: Reference,
    /// The account's signature over the network, the request's [`id`](Self::id) and any maximum fee.
    pub signature: Signature,
}

/// What a request does.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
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
    /// Only uses up the nonce, so that no other request which was signed with it can be recorded.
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
}

/// An advertised key's consent to being replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Replaced {
    /// The old key.
    pub key: Key,
    /// Its signature over the network and the new key.
    pub signature: Signature,
}

/// A withdrawal that a block has recorded.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Withdrawal {
    /// Its place in the queue.
    pub seq: Seq,
    /// The request that asked for it.
    pub request: RequestId,
    /// The client's own name for that request.
    pub reference: Reference,
    /// Who asked.
    #[serde(with = "primitives::as_bech32")]
    pub account: Key,
    /// The recipient.
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub script: ScriptBuf,
    /// Exactly what the recipient gets.
    pub amount: Sats,
    /// What the account paid on top.
    pub fee: Sats,
    /// The height of the block that records it.
    pub height: Height,
}

/// A request that has passed every check that needs no state, its signatures included.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckedRequest {
    id: RequestId,
    request: Request,
}

impl Request {
    /// Signs `action` as the account's request number `nonce`.
    pub fn sign(network: GenesisHash, secret: &SecretKey, nonce: u64, action: Action) -> Self {
        Self::sign_with_reference(network, secret, nonce, action, Reference::default())
    }

    /// The same, under the client's own name for it.
    pub fn sign_with_reference(
        network: GenesisHash,
        secret: &SecretKey,
        nonce: u64,
        action: Action,
        reference: Reference,
    ) -> Self {
        let account = secret.key();
        let id = with_reference(action.id(account, nonce), &reference);
        let signature = secret.sign(&request_digest(network, id, &action));
        Self { account, nonce, action, reference, signature }
    }

    /// The same request, signed so that its owner can tell on any machine that it was meant to empty the account.
    #[must_use]
    pub fn marked_as_all(self, network: GenesisHash, secret: &SecretKey) -> Self {
        let digest = request_digest(network, self.id(), &self.action);
        Self { signature: secret.sign_with_mark(&digest, &Digest::of("withdraw-all", &network)), ..self }
    }

    /// Whether `secret` has [marked it](Self::marked_as_all). No rule of the chain reads that.
    pub fn is_marked_as_all(&self, network: GenesisHash, secret: &SecretKey) -> bool {
        *self == self.clone().marked_as_all(network, secret)
    }

    /// A signed [`Action::Transfer`].
    pub fn transfer(network: GenesisHash, secret: &SecretKey, nonce: u64, to: Key, amount: Sats) -> Self {
        Self::sign(network, secret, nonce, Action::Transfer { to, amount })
    }

    /// A signed [`Action::Withdraw`] that accepts any fee.
    #[cfg(feature = "testing")]
    pub fn withdraw(
        network: GenesisHash,
        secret: &SecretKey,
        nonce: u64,
        script: ScriptBuf,
        amount: Sats,
    ) -> Self {
        Self::sign(network, secret, nonce, Action::Withdraw { script, amount, max_fee: Sats::MAX })
    }

    /// A signed [`Action::Advertise`] for `secret`'s key, in place of `old`'s if there is one.
    pub fn advertise(network: GenesisHash, secret: &SecretKey, nonce: u64, old: Option<&SecretKey>) -> Self {
        let consent = replacement_digest(network, secret.key());
        let replaces = old.map(|old| Replaced { key: old.key(), signature: old.sign(&consent) });
        Self::sign(network, secret, nonce, Action::Advertise { replaces })
    }

    /// Names this request.
    pub fn id(&self) -> RequestId {
        with_reference(self.action.id(self.account, self.nonce), &self.reference)
    }

    /// The [terms](Action::terms) under which a client can find it without knowing its nonce. One with a reference has none.
    pub fn terms(&self) -> Vec<RequestId> {
        let Self { account, action, .. } = self;
        if !self.reference.is_empty() {
            return Vec::new();
        }
        Vec::from_iter(action.terms_of_any_amount(*account).into_iter().chain([action.terms(*account)]))
    }

    /// Whether it joins the queue of payments on Basalt.
    pub fn is_withdrawal(&self) -> bool {
        matches!(self.action, Action::Withdraw { .. })
    }

    /// Whether it advertises `producer` or its successor. A block of that producer may begin with it for free.
    pub fn advertises(&self, producer: Key) -> bool {
        let Action::Advertise { replaces } = self.action else { return false };
        self.account == producer || replaces.is_some_and(|old| old.key == producer)
    }

    /// Runs the checks that need no state. What fails them can never be recorded.
    pub fn check(self, network: GenesisHash) -> Result<CheckedRequest, RequestError> {
        match &self.action {
            // A transfer moves something.
            Action::Transfer { amount: Sats::ZERO, .. } => return Err(RequestError::NothingToTransfer),
            // Somebody must be able to spend it.
            Action::Transfer { to, .. } if !to.is_valid() => return Err(RequestError::RecipientIsNoKey),
            Action::Transfer { .. }
            | Action::Advertise { replaces: None }
            | Action::Cancel
            | Action::Vote { .. }
            | Action::Stamp { .. } => {}
            // Basalt must relay the payment, or it would block the queue for ever.
            Action::Withdraw { script, amount, .. } => {
                let least = dust_limit(script).ok_or(RequestError::NonStandardRecipient)?;
                if *amount < least {
                    return Err(RequestError::Dust { amount: *amount, least });
                }
            }
            // A seat that nobody can sign for would weaken every later address.
            Action::Approve { proposal, .. } => {
                if !proposal.verify(network) {
                    return Err(RequestError::BadSignature);
                }
            }
            // Only a key's holder can retire it.
            Action::Advertise { replaces: Some(old) } => {
                if !old.key.verify(&replacement_digest(network, self.account), &old.signature) {
                    return Err(RequestError::BadSignature);
                }
            }
        }
        // The account signed this very request, for this network.
        let id = self.id();
        if !self.account.verify(&request_digest(network, id, &self.action), &self.signature) {
            return Err(RequestError::BadSignature);
        }
        Ok(CheckedRequest { id, request: self })
    }
}

impl Action {
    /// The id of the request that asks for this, if it has no reference.
    pub fn id(&self, account: Key, nonce: u64) -> RequestId {
        let digest = match self {
            Self::Advertise { replaces } => {
                Digest::of("advertisement-id", &(account, nonce, replaces.map(|old| old.key)))
            }
            // The action's encoding, without the maximum fee.
            Self::Withdraw { script, amount, .. } => Digest::of(
                "payment-id",
                &(account, nonce, 1_u8, bitcoin::consensus::serialize(script), amount),
            ),
            Self::Transfer { .. }
            | Self::Cancel
            | Self::Vote { .. }
            | Self::Approve { .. }
            | Self::Stamp { .. } => Digest::of("payment-id", &(account, nonce, self)),
        };
        RequestId(digest.0)
    }

    /// Names the account's requests that ask for this under any nonce, and have no reference.
    pub fn terms(&self, account: Key) -> RequestId {
        self.id(account, 0)
    }

    /// The same for its withdrawals of any amount to this one's recipient. `None` unless this is a withdrawal.
    pub fn terms_of_any_amount(&self, account: Key) -> Option<RequestId> {
        let Self::Withdraw { script, max_fee, .. } = self else { return None };
        Some(Self::Withdraw { script: script.clone(), amount: Sats::MAX, max_fee: *max_fee }.terms(account))
    }

    /// What leaves the account, besides the fee.
    pub fn amount(&self) -> Sats {
        match *self {
            Self::Transfer { amount, .. } | Self::Withdraw { amount, .. } => amount,
            Self::Advertise { .. }
            | Self::Cancel
            | Self::Vote { .. }
            | Self::Approve { .. }
            | Self::Stamp { .. } => Sats::ZERO,
        }
    }

    /// The maximum fee of a withdrawal. The fees of other requests are fixed, so they name none.
    pub fn max_fee(&self) -> Option<Sats> {
        if let Self::Withdraw { max_fee, .. } = *self { Some(max_fee) } else { None }
    }
}

impl CheckedRequest {
    /// A request out of a block in this node's own store, which was checked on its way in.
    pub(crate) fn from_stored_block(request: Request) -> Self {
        Self { id: request.id(), request }
    }

    /// Names the request.
    pub fn id(&self) -> RequestId {
        self.id
    }

    /// The request itself.
    pub fn request(&self) -> &Request {
        &self.request
    }
}

/// The least that can be withdrawn to `script`, which is Bitcoin Core's dust limit for it. `None` unless it is
/// P2PKH, P2SH, P2WPKH, P2WSH or P2TR.
pub fn dust_limit(script: &Script) -> Option<Sats> {
    let payable =
        script.is_p2pkh() || script.is_p2sh() || script.is_p2wpkh() || script.is_p2wsh() || script.is_p2tr();
    payable.then(|| script.minimal_non_dust().into())
}

fn with_reference(id: RequestId, reference: &Reference) -> RequestId {
    if reference.is_empty() { id } else { RequestId(Digest::of("reference", &(id, reference)).0) }
}

fn request_digest(network: GenesisHash, id: RequestId, action: &Action) -> Digest {
    Digest::of("request", &(network, id, action.max_fee().unwrap_or_default()))
}

fn replacement_digest(network: GenesisHash, new: Key) -> Digest {
    Digest::of("replace-key", &(network, new))
}
