//! Why a request is not taken, in words for the person who sent it.

use primitives::{Bech32Key, Epoch, Height, Key, Millis, Sats};

/// Why a request cannot be recorded on top of one node's chain. A block that holds such a request is invalid.
///
/// Only [`NonceUsed`](Self::NonceUsed) and [`ReferenceUsed`](Self::ReferenceUsed) say that it never will be. Another
/// node may hold the request, a deposit may arrive, and a reorg may undo its rival. A sender who takes any other refusal
/// as final, and signs the same payment with neither its nonce nor its reference, can pay twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    /// A signature does not verify.
    #[error("the signature is wrong: check the key, and that the request was signed for this network")]
    BadSignature,
    /// A transfer of zero.
    #[error("a transfer must move at least 1 sat")]
    NothingToTransfer,
    /// The money could never be spent.
    #[error("nobody can own the recipient's account: its key is not a point on the curve")]
    RecipientIsNoKey,
    /// Its owner would lose the money to the reserve.
    #[error("the recipient is the vault itself")]
    RecipientIsVault,
    /// Basalt would not relay the payment.
    #[error("the recipient must be a P2PKH, P2SH, P2WPKH, P2WSH or P2TR address")]
    NonStandardRecipient,
    /// Basalt would not relay the payment.
    #[error("{amount} is dust: withdraw at least {least} to this kind of address")]
    Dust {
        /// What was asked.
        amount: Sats,
        /// The limit for the recipient's kind.
        least: Sats,
    },
    /// The account cannot pay.
    #[error(
        "the balance is too low for now: this takes {needed}, fee included, and the account has {available}"
    )]
    InsufficientBalance {
        /// The amount and the fee.
        needed: Sats,
        /// The balance, less the account's earlier requests.
        available: Sats,
    },
    /// The mempool keeps such a withdrawal; a block may not hold it.
    #[error("the fee is now {fee}, and the withdrawal offers at most {max_fee}")]
    FeeTooLow {
        /// What it would have to pay.
        fee: Sats,
        /// The most that it will.
        max_fee: Sats,
    },
    /// Another request with this nonce is waiting, or is in a block that a reorg can undo. Either may win.
    #[error("another request holds this nonce for now, and either of the two may be recorded in the end")]
    NonceContested,
    /// Another request with this nonce is in a sealed block.
    #[error("another request has used this nonce in a sealed block, so this one can never be recorded")]
    NonceUsed,
    /// Another request with this reference is waiting, or is in a block that a reorg can undo. Either may win.
    #[error("another request holds this reference for now, and either of the two may be recorded in the end")]
    ReferenceContested,
    /// Another request with this reference is in a sealed block.
    #[error("another request has used this reference in a sealed block, so this one can never be recorded")]
    ReferenceUsed,
    /// The chain has reached the request's last height, in a block that a reorg can undo.
    #[error("the chain has reached the last height, {}, so only a reorg can still record what was signed", .0.0)]
    Expiring(Height),
    /// A sealed block has reached it. That says nothing of the same request with a later last height.
    #[error("a sealed block has reached the last height, {}, so this signature can never be recorded", .0.0)]
    Expired(Height),
    /// It lacks a nonce, and a reference cannot stand in for one.
    #[error(
        "a request without a nonce must be a withdrawal, a transfer or a cancellation, and have a reference"
    )]
    CannotBeNamed,
    /// A producer could otherwise cancel any request.
    #[error("only a block can mark a request as a duplicate, and only if its reference is used")]
    FalseDuplicate,
    /// The old rules have no such request.
    #[error("only a block under newer rules can record such a request")]
    NeedsNewerRules,
    /// Earlier requests are missing. The mempool tolerates a gap; a block does not.
    #[error("the nonce is too far ahead: the account's next is {next}")]
    NonceAhead {
        /// The first nonce that is not recorded.
        next: u64,
    },
    /// A key is advertised once.
    #[error("this key has already been advertised")]
    AlreadyAdvertised,
    /// One signature would count in both layers of the vault.
    #[error("a device's key cannot be a producer key")]
    DeviceKey,
    /// There is nothing to replace.
    #[error("key {0} was never advertised, or has already been replaced")]
    NothingToReplace(Key),
    /// Only one of the two could be recorded, so the mempool holds only the first.
    #[error("another successor of key {0} is waiting: cancel that request first")]
    SuccessorPending(Key),
    /// The voter is not a member of the last set that was elected.
    #[error("only the winners of the last election that was not void can vote")]
    NotAVoter,
    /// The vote was cast on another chain, or this node is behind.
    #[error("the vote names an election that has not closed on this chain")]
    UnknownElection,
    /// The vote could change nothing.
    #[error(
        "a vote must keep a later election than the voter's last vote, and none before the one that it won"
    )]
    StaleVote,
    /// Changes are made in order, and each number once.
    #[error("the next change of device is number {next}")]
    NotTheNextChange {
        /// One more than the changes that have been approved.
        next: u32,
    },
    /// The federation is not that large.
    #[error("there is no device {0}")]
    NoSuchSeat(u8),
    /// One signature could count in both layers, or a retired key could come back.
    #[error("a new device needs a key that has never been a device's or a producer's")]
    KeyInUse,
    /// Amendments are made in order, and each number once.
    #[error("the next amendment is number {next}")]
    NotTheNextAmendment {
        /// One more than the amendments that have been approved.
        next: u32,
    },
    /// It did not gather its approvals in time.
    #[error("the amendment could be approved only up to height {}", .0.0)]
    AmendmentLapsed(Height),
    /// One layer could amend alone, or nobody could.
    #[error("an amendment must name from the normal quorum of each layer up to all of it")]
    WrongQuorum,
    /// The rules never go back.
    #[error("version {in_force} of the rules is in force already")]
    OldRules {
        /// The version for the next block.
        in_force: u32,
    },
    /// The approver is neither a device nor a member of the last set that was elected.
    #[error("only the devices and the winners of the last election that was not void can approve a change")]
    NotAnApprover,
    /// The approval came too early, too late or twice.
    #[error(
        "a signer approves once between two elections, and only when no approved change of that kind is still to take effect"
    )]
    StaleApproval,
    /// The stamp is a stranger's, or a device's second in one block.
    #[error("only a device can stamp a block, and only once")]
    NeedlessStamp,
    /// A watch's range of customers is empty.
    #[error("a watch's last customer number must not be below its first")]
    NothingToWatch,
    /// Nobody can buy up the cheap addresses of a distant epoch.
    #[error("a watch can be bought for no later set than that of {latest}")]
    WatchTooFarAhead {
        /// The last epoch that is for sale.
        latest: Epoch,
    },
    /// The price rises as watches are bought for the same epoch.
    #[error("the watch now costs {price}, and offers {fee}")]
    WatchUnderpaid {
        /// What it offers.
        fee: Sats,
        /// The least that it would have to.
        price: Sats,
    },
    /// A spender has signed what only the account's own key may.
    #[error(
        "a spender can sign only withdrawals, transfers and cancellations that have a reference and no nonce"
    )]
    NotForSpenders,
    /// A thief could spoil it.
    #[error("an appointment has a nonce and no reference, and a revocation has neither, and no last height")]
    MisshapenAppointment,
    /// Nobody could sign with it, or it has full authority already.
    #[error("a spender must be a valid key, and not the account's own")]
    UnfitSpender,
    /// The appointment may yet come.
    #[error("the account has not appointed {} as a spender", Bech32Key(*.0))]
    NotASpender(Key),
    /// That says nothing of the same request under another key's signature.
    #[error("the account has revoked its spender {} for good", Bech32Key(*.0))]
    SpenderRevoked(Key),
    /// The spender has too little left of its daily limit.
    #[error("this takes {needed}, fee included, and the spender has {left} left of its daily limit: {fits}")]
    OverLimit {
        /// The amount and the fee.
        needed: Sats,
        /// The limit, less what it has spent and its earlier requests.
        left: Sats,
        /// When that changes.
        fits: Fits,
    },
    /// A balance or a nonce would not fit in 64 bits.
    #[error("the request would overflow an account")]
    Overflow,
    /// This node has no room.
    #[error("too many requests are waiting at this node: try again shortly, or at another")]
    MempoolFull,
    /// This node has no room for more of the account's named requests.
    #[error("too many of this account's requests are waiting: try again once some are recorded")]
    AccountFull,
    /// This node has no room for another signature of a request that waits there.
    #[error(
        "this request waits with too many signatures: sign it with their highest fee and their latest last height"
    )]
    TooManySignatures,
}

/// When a request that is over its spender's limit will be within it, if the spender takes nothing else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, derive_more::Display)]
pub enum Fits {
    /// Once enough of what was spent is a day old.
    #[display("it will fit within {hours} h")]
    Later {
        /// The time from which a block can record it.
        at: Millis,
        /// How many hours of chain time that is away, rounded up.
        hours: u64,
    },
    /// It is larger than the whole limit.
    #[display("it will never fit unless the limit is raised")]
    Never,
}

impl Fits {
    /// The time, unless it is never.
    pub fn at(self) -> Option<Millis> {
        if let Self::Later { at, .. } = self { Some(at) } else { None }
    }
}

impl RequestError {
    /// Whether every node refuses this request whatever its state, so that a peer which relays it is at fault.
    pub fn is_forgery(&self) -> bool {
        matches!(
            self,
            Self::BadSignature
                | Self::NothingToTransfer
                | Self::NothingToWatch
                | Self::RecipientIsNoKey
                | Self::NonStandardRecipient
                | Self::Dust { .. }
                | Self::CannotBeNamed
                | Self::NotForSpenders
                | Self::MisshapenAppointment
                | Self::UnfitSpender
                | Self::FalseDuplicate
        )
    }
}
