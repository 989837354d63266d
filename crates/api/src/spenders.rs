//! The keys that may pay from an account, each up to a daily limit.

use chain::{Action, Allowance};
use primitives::{Bech32Key, Sats};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// A key that an account has appointed, as it stands at the tip.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Spender {
    /// The key, `lark1…`.
    #[schema(value_type = String)]
    pub key: Bech32Key,
    /// The most that its requests may take in any 24 hours, fees included.
    pub daily_limit: Sats,
    /// What they have taken in this hour of chain time and the 24 before it.
    pub spent: Sats,
    /// The most that a new request may cost as far as the limit goes, after those in this node's mempool. It is 0 once the key is revoked.
    pub available: Sats,
    /// Whether it has lost its authority for good.
    pub revoked: bool,
    /// Whether `daily_limit` and `revoked` are the same at the sealed block, so that no reorg can undo them.
    pub saved: bool,
}

impl From<Allowance> for Spender {
    fn from(Allowance { key, spender, spent, available, is_saved }: Allowance) -> Self {
        let (daily_limit, revoked) = (spender.daily_limit, spender.is_revoked);
        Self { key: Bech32Key(key), daily_limit, spent, available, revoked, saved: is_saved }
    }
}

/// What to ask of one spender.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SpenderQuery {
    /// An amount and its fee. If the spender could not pay that now, the answer is the error that the request would get.
    #[param(value_type = Option<u64>)]
    pub cost: Option<Sats>,
}

/// The subject of an appointment or a revocation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Appointment {
    /// The spender's key, `lark1…`.
    #[schema(value_type = String)]
    pub spender: Bech32Key,
    /// Its new limit. It is null for a revocation.
    pub daily_limit: Option<Sats>,
}

impl Appointment {
    /// That of `action`, if it appoints or revokes.
    pub fn of(action: &Action) -> Option<Self> {
        let daily_limit =
            if let Action::Appoint { daily_limit, .. } = *action { Some(daily_limit) } else { None };
        Some(Self { spender: Bech32Key(action.spender()?), daily_limit })
    }
}
