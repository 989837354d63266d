//! Malachite's traits, implemented for our types. Nothing is decided here.
//!
//! The engine agrees on a statement's id and never sees the statement. It also never checks a signature; it
//! only carries them, so that it can hand back a polka or a commit.

use std::array::TryFromSliceError;

use derive_more::Display;
use malachite_types::{self as bft, NilOrVal, Round, SignedExtension, VoteType, VotingPower};
use primitives::{Signature, StatementId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Context;

#[derive(Clone, Copy, Debug, Default, Display, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Number(pub(super) u64);

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Device(pub(super) u8);

/// Every device, each with one vote. Never empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Devices(pub(super) Vec<Device>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Value(pub(super) StatementId);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Proposal {
    pub(super) number: Number,
    pub(super) round: Round,
    pub(super) value: Value,
    pub(super) polka_round: Round,
    pub(super) leader: Device,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Vote {
    pub(super) kind: VoteType,
    pub(super) number: Number,
    pub(super) round: Round,
    pub(super) value: NilOrVal<StatementId>,
    pub(super) device: Device,
}

impl bft::Context for Context {
    type Address = Device;
    type Height = Number;
    type ProposalPart = Proposal;
    type Proposal = Proposal;
    type Validator = Device;
    type ValidatorSet = Devices;
    type Timeouts = bft::LinearTimeouts;
    type Value = Value;
    type Vote = Vote;
    type Extension = ();
    type SigningScheme = Self;

    /// The driver never asks: it is told each round's leader when the round starts.
    fn select_proposer<'a>(&self, devices: &'a Devices, _: Number, _: Round) -> &'a Device {
        devices.0.first().unwrap_or(&Device(0))
    }

    fn new_proposal(
        &self,
        number: Number,
        round: Round,
        value: Value,
        polka_round: Round,
        leader: Device,
    ) -> Proposal {
        Proposal { number, round, value, polka_round, leader }
    }

    fn new_prevote(
        &self,
        number: Number,
        round: Round,
        value: NilOrVal<StatementId>,
        device: Device,
    ) -> Vote {
        Vote { kind: VoteType::Prevote, number, round, value, device }
    }

    fn new_precommit(
        &self,
        number: Number,
        round: Round,
        value: NilOrVal<StatementId>,
        device: Device,
    ) -> Vote {
        Vote { kind: VoteType::Precommit, number, round, value, device }
    }
}

impl bft::SigningScheme for Context {
    type DecodingError = TryFromSliceError;
    type Signature = Signature;
    type PublicKey = ();
    type PrivateKey = ();

    fn decode_signature(bytes: &[u8]) -> Result<Signature, TryFromSliceError> {
        bytes.try_into().map(Signature)
    }

    fn encode_signature(signature: &Signature) -> Vec<u8> {
        signature.0.to_vec()
    }

    fn decode_public_key(_: &[u8]) -> Result<(), TryFromSliceError> {
        Ok(())
    }

    fn encode_public_key((): &()) -> Vec<u8> {
        Vec::new()
    }
}

impl bft::Height for Number {
    const ZERO: Self = Self(0);
    const INITIAL: Self = Self(1);

    fn increment_by(&self, n: u64) -> Self {
        Self(self.0.saturating_add(n))
    }

    fn decrement_by(&self, n: u64) -> Option<Self> {
        self.0.checked_sub(n).map(Self)
    }

    fn as_u64(&self) -> u64 {
        self.0
    }
}

impl bft::Address for Device {}

impl bft::Validator<Context> for Device {
    fn address(&self) -> &Device {
        self
    }

    fn public_key(&self) -> &() {
        &()
    }

    fn voting_power(&self) -> VotingPower {
        1
    }
}

impl bft::ValidatorSet<Context> for Devices {
    fn count(&self) -> usize {
        self.0.len()
    }

    fn total_voting_power(&self) -> VotingPower {
        self.0.len() as VotingPower
    }

    fn get_by_address(&self, device: &Device) -> Option<&Device> {
        self.0.get(usize::from(device.0))
    }

    fn get_by_index(&self, index: usize) -> Option<&Device> {
        self.0.get(index)
    }
}

impl bft::Value for Value {
    type Id = StatementId;

    fn id(&self) -> StatementId {
        self.0
    }
}

impl bft::Proposal<Context> for Proposal {
    fn height(&self) -> Number {
        self.number
    }

    fn round(&self) -> Round {
        self.round
    }

    fn value(&self) -> &Value {
        &self.value
    }

    fn take_value(self) -> Value {
        self.value
    }

    fn pol_round(&self) -> Round {
        self.polka_round
    }

    fn validator_address(&self) -> &Device {
        &self.leader
    }
}

/// A proposal travels whole.
impl bft::ProposalPart<Context> for Proposal {
    fn is_first(&self) -> bool {
        true
    }

    fn is_last(&self) -> bool {
        true
    }
}

impl bft::Vote<Context> for Vote {
    fn height(&self) -> Number {
        self.number
    }

    fn round(&self) -> Round {
        self.round
    }

    fn value(&self) -> &NilOrVal<StatementId> {
        &self.value
    }

    fn take_value(self) -> NilOrVal<StatementId> {
        self.value
    }

    fn vote_type(&self) -> VoteType {
        self.kind
    }

    fn validator_address(&self) -> &Device {
        &self.device
    }

    fn extension(&self) -> Option<&SignedExtension<Context>> {
        None
    }

    fn take_extension(&mut self) -> Option<SignedExtension<Context>> {
        None
    }

    fn extend(self, _: SignedExtension<Context>) -> Self {
        self
    }
}
