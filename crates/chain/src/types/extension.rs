//! The part of a block's body that puts the block under the current rules.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// Every block that this build makes has one, and so must all of its descendants.
///
/// Only a network of version 3 can begin with blocks that have none. Such a block is validated
/// as release 0.1.0 did it, since its withdrawals may have been paid.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Extension {}
