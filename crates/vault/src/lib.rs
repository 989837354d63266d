//! The two-layer vault: who may spend it, and what a spend looks like.
//!
//! A [`SignerSet`] names the federation's devices and one epoch's weighted members. Its [`Vault`] is a
//! Taproot address with no usable key path and one [`Leaf`] for each [`Path`]. Every leaf needs both layers.
//!
//! To spend: ask the leaf for the [size](Leaf::spend_size) and set the fee, have the signers sign its
//! [sighashes](Leaf::sighashes), pick the [smallest quorum](Leaf::smallest_quorum) among those who answered,
//! and give each input its [witness](Leaf::witness).

mod address;
mod checksummed;
mod federation;
mod keys;
mod leaf;
mod script;
mod signer_set;
#[cfg(feature = "testing")]
pub mod testing;
mod units;

pub use address::Vault;
pub use checksummed::{Bech32Key, KeyTextError, as_bech32};
pub use federation::{Federation, FederationError, MAX_DEVICES};
pub use keys::{Digest, InvalidSecretKey, Key, SecretKey, Signature};
pub use leaf::{Leaf, Quorum, SighashError};
pub use signer_set::{MAX_MEMBERS, Member, Path, Seat, SignerSet, SignerSetError};
pub use units::{BasaltHeight, Epoch, FeeRate, Sats, VBytes, Weight};

/// Whether this build holds test code. Every other crate's `testing`, `hostile` and `faults` feature turns on this
/// crate's `testing`, so this speaks for them all.
pub const HAS_TEST_CODE: bool = cfg!(feature = "testing");
