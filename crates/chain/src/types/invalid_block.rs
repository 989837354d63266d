//! Why a block is invalid.

use primitives::{Key, RequestId};

use super::request_error::RequestError;

/// A rule that a block breaks. No honest node relays such a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidBlock {
    /// The rig does not exist, or did not win that slot.
    #[error("its ticket does not win")]
    LosingTicket,
    /// Someone other than the rig's owner signed it.
    #[error("it is not signed by the owner of its rig")]
    BadSignature,
    /// The body was changed after the header was signed.
    #[error("its body is not the one that its header names")]
    WrongBody,
    /// Over the network's limits.
    #[error("it holds too many requests, credits or orphans")]
    TooLarge,
    /// A miner could go back to rules under which a reference is paid twice.
    #[error("it lacks the extension, which its chain already has")]
    NoExtension,
    /// It lacks the annex or has a needless one, or its annex names other rules or has a field that they do not define.
    #[error("its annex is not what its rules require")]
    WrongAnnex,
    /// A new node would start from a state that one layer, or one miner, has made up.
    #[error("it commits to a snapshot that is not a recent one which both layers have signed")]
    UnsignedSnapshot,
    /// A key without a signer could win a seat.
    #[error("it enrols {0}, which is not advertised or has not signed for this election")]
    FalseEnrolment(Key),
    /// They cost their producer nothing, so the work that they cause must be bounded.
    #[error("it holds a free watch or a sighting that it has no right to")]
    OverQuota,
    /// Only genesis has height zero.
    #[error("its height is not one more than its parent's")]
    WrongHeight,
    /// A ticket would be used twice on one chain.
    #[error("its slot is not later than its parent's")]
    SlotNotLater,
    /// Deadlines would move back.
    #[error("its Basalt height is below its parent's")]
    BasaltHeightFalls,
    /// The header misstates the length of the queue.
    #[error("its count of withdrawals is wrong")]
    WrongWithdrawalCount,
    /// Withdrawals would pay another fee than the baton sets.
    #[error("it changes the price without a new Basalt height")]
    WrongPrice,
    /// One miner could lift the bound on what a stale price costs the reserve, or raise the fees of its block.
    #[error("it moves the mined count too far")]
    WrongMinedCount,
    /// The books would owe more or less than the accounts hold.
    #[error("its total of fees is wrong")]
    WrongFees,
    /// Nobody has shown that they hold the key.
    #[error("its producer {0} is not an advertised key")]
    UnknownProducer(Key),
    /// One ticket would count twice, or in an election whose span does not include it.
    #[error("it names an orphan that is counted already, or is not from this epoch")]
    UncountableOrphan,
    /// A deposit would be credited twice, or passed over.
    #[error("a credit is not the next of the log")]
    CreditOutOfOrder,
    /// An account would owe an advance that it never got, or keep a credit for nothing.
    #[error("it undoes credits that are not the newest of the log")]
    WrongRewind,
    /// The credit is from above the block's own Basalt height.
    #[error("a credit is not buried")]
    CreditNotBuried,
    /// Builds that lack the rules for such a credit could not read the block.
    #[error("a credit names its payment before the rules allow that")]
    CreditTooNew,
    /// A balance would not fit in 64 bits.
    #[error("a credit overflows its account")]
    CreditOverflows,
    /// A request that must be refused.
    #[error("request {0}: {1}")]
    Request(RequestId, RequestError),
}
