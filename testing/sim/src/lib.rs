//! The production state machines over a simulated network, disk and clock.
//!
//! A seed decides everything: the shape of the network, what its users do, what goes wrong and when. Faults come
//! first, then a calm in which all the work must get done. The same seed gives the same [`Summary`], bit for bit.
//!
//! | Part | Its job |
//! |---|---|
//! | [`Topology`] | founds a network |
//! | [`Cluster`] | runs real replicas and Basalt's real ledger, and can break them, or keep back and replay what they sign |
//! | [`Users`] | withdraw, deposit and ask |
//! | `withdrawals.rs` | holds the requests that they have signed for each payment |
//! | [`Depositors`] | pay their own deposit addresses, announce and reclaim |
//! | [`Operators`] | top the vault up and lift the alarm after a deep reorg |
//! | `faults.rs` | draws what goes wrong for a while |
//! | `permanent_faults.rs` | draws what is wrong throughout |
//! | `forgery.rs` | makes blocks and seals that no process made |
//! | [`Rigging`] | has all the devices and a miner attack the election |
//! | `conflicting_seal.rs` | ends a run with a seal that no node may follow |
//! | [`Checker`] | checks what users were told, and Basalt's blocks, against the promises |
//! | [`Trial`] | puts these together |
//! | [`run()`] | draws a trial from a seed |

mod amenders;
mod check;
mod cluster;
mod conflicting_seal;
mod depositors;
mod faults;
mod forgery;
mod operators;
mod outsider;
mod permanent_faults;
mod rigging;
mod run;
mod topology;
mod trial;
mod users;
mod withdrawals;

pub use check::{Checker, Violation};
pub use cluster::{Cluster, HostId, LinkConditions};
pub use depositors::Depositors;
pub use operators::Operators;
pub use rigging::{Rigging, Tactic};
pub use run::{
    FIRST_SEED_FROM_LAST_RELEASE, Failure, amend_the_fees, amend_the_rules, compare_feeds, cut_the_power,
    deposit_from_coinbases, join_by_snapshot, lose_deposits, refuse_to_sign, reorganize_in_an_emergency, run,
    slow_the_devices,
};
pub use topology::{FederationSize, Topology};
pub use trial::{FIRST_SEED_WITH_REBOOTS, Summary, Trial};
pub use users::Users;

/// The only source of chance.
type SeededRng = rand_chacha::ChaCha8Rng;
