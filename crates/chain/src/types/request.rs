//! What users sign, and the checks on it that need no state.

use bitcoin::{Script, ScriptBuf};
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{Digest, GenesisHash, Height, Key, RequestId, Sats, SecretKey, Seq, Signature, codec};
use serde::{Deserialize, Serialize};

use super::action::{Action, Replaced, duplicate_id};
use super::reference::{Reference, ReferenceKey};
use super::request_error::RequestError;
use super::rules::Rules;

/// How far above the tip a client puts a named request's last height, unless it has a reason for another: a day.
pub const DEFAULT_LIFETIME_BLOCKS: u64 = 2_880;

/// Something that an account asks for, as it arrives: nothing about it has been checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    /// Who asks.
    pub account: Key,
    /// What keeps it from being recorded twice.
    pub once: Once,
    /// What is asked.
    pub action: Action,
    /// The client's own name for it. It is part of the id.
    pub reference: Reference,
    /// The [spender](super::Spender) that has signed in place of the account's own key. It is no part of the id, so a request that
    /// another key signs again is the same request.
    pub spender: Option<Key>,
    /// The signer's signature over the network, the request's [`id`](Self::id), any maximum fee and any last height.
    pub signature: Signature,
}

/// What keeps a request from being recorded twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Once {
    /// How many of the account's requests with nonces come before this one. Each number is recorded once.
    Nonce(u64),
    /// Its reference alone. It waits for no other request, and its sender need remember nothing.
    Named {
        /// The highest block that may record it. It is signed but is no part of the id, so a request that is signed
        /// again with another is the same request.
        last_height: Height,
    },
    /// It is an [`Action::Revoke`], and a key is revoked only once. It has no nonce, reference or last height, so nothing that
    /// happens after it was signed can spoil it.
    Revocation,
}

/// What an account's requests compete for. A mempool holds one request for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    /// That of a request with a nonce.
    Nonce(u64),
    /// That of a named request. A revocation has one of its own, which no reference gives.
    Reference(ReferenceKey),
}

/// An account and a claim.
pub type Place = (Key, Claim);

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
    /// The oldest rules under which a block can record it.
    pub fn oldest_rules(&self) -> Rules {
        match self.action {
            _ if self.is_revocation() || self.spender.or(self.action.signed().spender()).is_some() => {
                Rules::FIRST_WITH_SPENDERS
            }
            Action::Duplicate(_) | Action::Watch { .. } | Action::Amend { .. } => Rules::FIRST,
            _ if self.nonce().is_none() => Rules::FIRST,
            _ => Rules::UNEXTENDED,
        }
    }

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
        Self::sign_as(network, secret, Once::Nonce(nonce), action, reference)
    }

    /// Signs a withdrawal, a transfer or a cancellation that only its reference names.
    pub fn named(
        network: GenesisHash,
        secret: &SecretKey,
        reference: Reference,
        action: Action,
        last_height: Height,
    ) -> Self {
        Self::sign_as(network, secret, Once::Named { last_height }, action, reference)
    }

    /// Signs a request of either kind.
    pub fn sign_as(
        network: GenesisHash,
        secret: &SecretKey,
        once: Once,
        action: Action,
        reference: Reference,
    ) -> Self {
        Self::sign_for(network, secret, secret.key(), once, action, reference)
    }

    /// The same for `account`. Unless `secret` is its key, it signs as a spender.
    pub fn sign_for(
        network: GenesisHash,
        secret: &SecretKey,
        account: Key,
        once: Once,
        action: Action,
        reference: Reference,
    ) -> Self {
        let spender = Some(secret.key()).filter(|&it| it != account);
        let unsigned = Self { account, once, action, reference, spender, signature: Signature([0; 64]) };
        Self { signature: secret.sign(&unsigned.digest(network)), ..unsigned }
    }

    /// A signed [`Action::Revoke`], which anyone can send at any time.
    pub fn revocation(network: GenesisHash, secret: &SecretKey, spender: Key) -> Self {
        Self::sign_as(network, secret, Once::Revocation, Action::Revoke { spender }, Reference::default())
    }

    /// Signs `action` with this request's reference, and its nonce or last height.
    #[must_use]
    pub fn signed_again(&self, network: GenesisHash, secret: &SecretKey, action: Action) -> Self {
        Self::sign_for(network, secret, self.account, self.once, action, self.reference.clone())
    }

    /// The same request, signed so that its owner can tell on any machine that it was meant to empty the account.
    #[must_use]
    pub fn marked_as_all(self, network: GenesisHash, secret: &SecretKey) -> Self {
        let mark = Digest::of("withdraw-all", &network);
        Self { signature: secret.sign_with_mark(&self.digest(network), &mark), ..self }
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

    /// Names this request. A duplicate has an id of its own, or its sender would take it for paid.
    pub fn id(&self) -> RequestId {
        if self.is_duplicate() { duplicate_id(self.signed_id()) } else { self.signed_id() }
    }

    /// The id of what the account signed.
    pub fn signed_id(&self) -> RequestId {
        let action = self.action.signed();
        match self.once {
            Once::Nonce(nonce) => with_reference(action.id(self.account, nonce), &self.reference),
            Once::Named { .. } | Once::Revocation => action.named_id(self.account, &self.reference),
        }
    }

    fn digest(&self, network: GenesisHash) -> Digest {
        let terms = (network, self.signed_id(), self.action.signed().max_fee().unwrap_or_default());
        match self.once {
            Once::Nonce(_) | Once::Revocation => Digest::of("request", &terms),
            Once::Named { last_height } => Digest::of("named-request", &(terms, last_height)),
        }
    }

    /// The first bytes of its signature. Unlike its id, they change when it is signed again with a higher fee.
    pub fn tag(&self) -> u64 {
        u64::from_le_bytes(std::array::from_fn(|index| self.signature.0[index]))
    }

    /// The key that has signed it.
    pub fn signer(&self) -> Key {
        self.spender.unwrap_or(self.account)
    }

    /// Whether it revokes a spender.
    pub fn is_revocation(&self) -> bool {
        self.once == Once::Revocation
    }

    /// The spender whose revocation leaves no block that can record it: its signer, or the one that it appoints or revokes.
    pub(crate) fn depends_on(&self) -> Option<Key> {
        self.spender.or(self.action.spender())
    }

    /// Its nonce, if it has one.
    pub fn nonce(&self) -> Option<u64> {
        if let Once::Nonce(nonce) = self.once { Some(nonce) } else { None }
    }

    /// Its last height, if it is named.
    pub fn last_height(&self) -> Option<Height> {
        if let Once::Named { last_height } = self.once { Some(last_height) } else { None }
    }

    /// Whether it is named, and no block above `height` may record it.
    pub fn ends_by(&self, height: Height) -> bool {
        self.last_height().is_some_and(|last| last <= height)
    }

    /// What it competes for with the account's other requests.
    pub fn place(&self) -> Place {
        let claim = match self.once {
            Once::Nonce(nonce) => Claim::Nonce(nonce),
            Once::Named { .. } => Claim::Reference(self.reference.key(self.account)),
            Once::Revocation => Claim::Reference(self.signed_id().0),
        };
        (self.account, claim)
    }

    /// The id of the cancellation that has this request's reference, and `nonce` unless it is named.
    pub(crate) fn cancellation_id(&self, nonce: Option<u64>) -> RequestId {
        match nonce {
            Some(nonce) => with_reference(Action::Cancel.id(self.account, nonce), &self.reference),
            None => Action::Cancel.named_id(self.account, &self.reference),
        }
    }

    /// The key of its reference, if it has one.
    pub fn reference_key(&self) -> Option<ReferenceKey> {
        (!self.reference.is_empty()).then(|| self.reference.key(self.account))
    }

    /// The key of the [mark](Reference::case_mark) that a block under `rules` cancels by recording it.
    pub fn case_mark_key(&self, rules: Rules) -> Option<ReferenceKey> {
        (rules.marks_mixed_case() && self.reference.is_in_mixed_case() && !self.is_duplicate())
            .then(|| self.reference.case_mark().key(self.account))
    }

    /// Whether it offers a higher maximum fee than `other`, or the same for longer.
    pub fn outbids(&self, other: &Self) -> bool {
        (self.action.max_fee(), self.last_height()) > (other.action.max_fee(), other.last_height())
    }

    /// Whether it can be recorded later than `other`, or as late and for a higher fee.
    pub fn outlasts(&self, other: &Self) -> bool {
        (self.last_height(), self.action.max_fee()) > (other.last_height(), other.action.max_fee())
    }

    /// Whether a time that protects money may count from the slot of its block: a spender's day, or the notice of a new device or
    /// of new fee settings.
    pub fn starts_a_delay(&self) -> bool {
        match self.action {
            Action::Approve { .. } => true,
            Action::Amend { amendment, .. } => amendment.rules().is_none(),
            _ => self.spender.is_some(),
        }
    }

    /// Whether it is an [`Action::Duplicate`].
    pub fn is_duplicate(&self) -> bool {
        matches!(self.action, Action::Duplicate(_))
    }

    /// The request as a block must record it once its reference is used.
    #[must_use]
    pub fn into_duplicate(self) -> Self {
        Self { action: Action::Duplicate(Box::new(self.action)), ..self }
    }

    /// The request as its account signed it, however a block has recorded it.
    #[must_use]
    pub fn into_signed(self) -> Self {
        if let Action::Duplicate(signed) = self.action { Self { action: *signed, ..self } } else { self }
    }

    /// The [terms](Action::terms) under which a client can find it without knowing its nonce. One with a reference has none, nor has a revocation.
    pub fn terms(&self) -> Vec<RequestId> {
        let Self { account, action, .. } = self;
        if !self.reference.is_empty() || self.is_revocation() {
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

    /// Whether its action goes with its nonce or last height, its reference and its signer.
    fn check_form(&self) -> Result<(), RequestError> {
        let can_be_named = !self.reference.is_empty()
            && matches!(self.action, Action::Withdraw { .. } | Action::Transfer { .. } | Action::Cancel);
        // With neither a nonce nor a reference, it could be recorded any number of times.
        if self.last_height().is_some() && !can_be_named {
            return Err(RequestError::CannotBeNamed);
        }
        // A spender uses no nonce, and only the account's own key appoints or revokes.
        if self.spender.is_some() && self.last_height().is_none() {
            return Err(RequestError::NotForSpenders);
        }
        // These two have no reference, which a spender could use up.
        if self.is_revocation() != matches!(self.action.signed(), Action::Revoke { .. })
            || (self.action.signed().spender().is_some() && !self.reference.is_empty())
        {
            return Err(RequestError::MisshapenAppointment);
        }
        // Anyone could otherwise present the account's own signature as a spender's.
        if self.depends_on().is_some_and(|it| it == self.account) {
            return Err(RequestError::UnfitSpender);
        }
        Ok(())
    }

    /// Runs the checks that need no state. What fails them can never be recorded.
    pub fn check(self, network: GenesisHash) -> Result<CheckedRequest, RequestError> {
        self.check_form()?;
        match self.action.signed() {
            Action::Duplicate(_) => return Err(RequestError::FalseDuplicate),
            // A transfer moves something.
            Action::Transfer { amount: Sats::ZERO, .. } => return Err(RequestError::NothingToTransfer),
            // Somebody must be able to spend it.
            Action::Transfer { to, .. } if !to.is_valid() => return Err(RequestError::RecipientIsNoKey),
            Action::Watch { watch, .. } if watch.addresses() == 0 => {
                return Err(RequestError::NothingToWatch);
            }
            Action::Watch { watch, .. } if !watch.account.is_valid() => {
                return Err(RequestError::RecipientIsNoKey);
            }
            Action::Appoint { spender, .. } if !spender.is_valid() => return Err(RequestError::UnfitSpender),
            Action::Transfer { .. }
            | Action::Watch { .. }
            | Action::Appoint { .. }
            | Action::Revoke { .. }
            | Action::Advertise { replaces: None }
            | Action::Cancel
            | Action::Vote { .. }
            | Action::Amend { .. }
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
        // The signer signed this very request, for this network. Only the state says whether a spender may.
        if !self.signer().verify(&self.digest(network), &self.signature) {
            return Err(RequestError::BadSignature);
        }
        Ok(CheckedRequest { id: self.id(), request: self })
    }
}

impl CheckedRequest {
    /// A request out of a block in this node's own store, which was checked on its way in.
    pub(crate) fn from_stored_block(request: Request) -> Self {
        Self { id: request.id(), request }
    }

    /// See [`Request::into_duplicate`]. The signature is the same.
    pub(crate) fn to_duplicate(&self) -> Self {
        Self { id: duplicate_id(self.id), request: self.request.clone().into_duplicate() }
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

fn replacement_digest(network: GenesisHash, new: Key) -> Digest {
    Digest::of("replace-key", &(network, new))
}
