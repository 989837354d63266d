//! Deposits as the releases up to 0.3.0 made them. A network that began under version 3 of the rules has none.
//!
//! A set, a forward or a credit is *released* if its rules do not [name payments](chain::Rules::names_payments). Such a credit names only an
//! account and an output of the vault. [`arrivals`] and `shares` read its payments from the forward on Basalt. Whose they were travels apart,
//! in *sightings* that consensus does not check, so each node must [`judge`] them by old Basalt blocks. `answers` and `entries` join the two.
//!
//! None of this may change an answer, since clients have stored them as final. What a deep reorg undoes gets further entries.

mod answers;
pub mod arrivals;
pub(crate) mod attribution;
mod claims;
mod doubts;
mod entries;
mod evidence;
pub mod feed;
pub(crate) mod hearsay;
pub mod judge;
mod offering;
pub mod old_thefts;
pub mod reclaims;
pub(crate) mod rewinds;
pub(crate) mod shares;
pub(crate) mod sightings;
mod signed;
mod traces;
pub mod undone;
pub mod unsighted;
pub mod vouching;

use chain::Chain;
use primitives::Epoch;

/// Whether the set of `epoch` was elected before version 3.
pub fn is_released(chain: &Chain, epoch: Epoch) -> bool {
    !chain.rules_of_set(epoch).names_payments()
}

/// Whether the network has any such set.
pub(crate) fn has_sets(chain: &Chain) -> bool {
    is_released(chain, Epoch::ZERO)
}
