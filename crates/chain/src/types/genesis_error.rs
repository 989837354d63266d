//! Why a genesis file is refused.

use primitives::Key;
use vault::SignerSetError;

use super::params::{CHAIN_VERSION, OLDEST_CHAIN_VERSION};

/// What is wrong with a genesis file.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    /// This build would misread that network's blocks.
    #[error(
        "it has format version {0}, and this build reads only versions {OLDEST_CHAIN_VERSION} to {CHAIN_VERSION}"
    )]
    Version(u32),
    /// Its hash would not cover them.
    #[error("a genesis of version {0} cannot have `extensions`")]
    ExtensionsInOldVersion(u32),
    /// Whoever answers for a signer's Basalt server could make up deposits.
    #[error(
        "anyone could forge its Basalt's blocks; its `extensions` need a `basalt_block_key`, a `basalt_min_work_bits` of at least {}, or else `test_network`",
        basalt_headers::REAL_WORK_BITS
    )]
    ForgeableBasalt,
    /// No Basalt block could be signed.
    #[error("Basalt's block key is not a point on the curve")]
    InvalidBlockKey,
    /// A setting that no network could run with.
    #[error("`{name}` must be from 1 to {most}")]
    OutOfRange {
        /// The setting.
        name: &'static str,
        /// Its greatest value.
        most: u64,
    },
    /// A split could seal one history on one side, and pay another on the other.
    #[error("`threshold` and `emergency_threshold` must add up to more than the number of devices")]
    QuorumsDoNotOverlap,
    /// Fee outputs and sweeps are sized for `committee_size`, so the first address could not be swept.
    #[error("the first committee has more members than `committee_size`")]
    FirstCommitteeTooLarge,
    /// No block could ever be made.
    #[error("a network needs at least one rig and one advertised key")]
    NoProducers,
    /// The key could win an election and then make no signer set.
    #[error("advertised key {0} is a device's, or is not a point on the curve")]
    IneligibleKey(Key),
    /// The chain would not know the key for a producer's, so it could become a device's too.
    #[error("member {0} of the first committee is not an advertised key")]
    UnadvertisedMember(Key),
    /// It is unclear which balance is meant.
    #[error("account {} is listed twice", primitives::Bech32Key(*.0))]
    DuplicateAccount(Key),
    /// The vault could not hold what is owed.
    #[error("the accounts hold more than the 21 million BTC that exist")]
    TooMuchMoney,
    /// The first vault cannot be built.
    #[error("the committee of epoch 0: {0}")]
    Committee(#[from] SignerSetError),
}
