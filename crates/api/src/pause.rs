//! An operator's pause of its signer.

use primitives::Millis;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Whether the signer is paused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Pause {
    /// When the pause expires, in milliseconds since 1970. It is null if there is none.
    #[schema(value_type = Option<u64>)]
    pub until_ms: Option<Millis>,
    /// How long that is from now, in whole seconds.
    pub seconds_left: u64,
}

/// Begins, renews or ends a pause.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetPause {
    /// True for three days from now, and false to sign again.
    pub paused: bool,
}
