//! What custody can tell a user or an operator. Nothing here decides anything.

use bitcoin::{OutPoint, Txid};
use borsh::{BorshDeserialize, BorshSerialize};
use chain::{BlockId, Seq, codec};
use vault::{BasaltHeight, Epoch, FeeRate, Sats};

/// A payout that Basalt has mined or holds in its mempool.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PayoutRecord {
    /// The transaction.
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub txid: Txid,
    /// The first withdrawal that it pays.
    pub first: Seq,
    /// The first withdrawal after those that it pays.
    pub end: Seq,
    /// The block that holds it, or `None` while it is pending and may yet be replaced.
    pub mined_at: Option<BasaltHeight>,
}

impl PayoutRecord {
    /// The output that pays withdrawal `seq`, if this payout does.
    pub fn payment(&self, seq: Seq) -> Option<OutPoint> {
        let index = u32::try_from(seq.0.checked_sub(self.first.0)?).ok().filter(|_| seq < self.end)?;
        Some(OutPoint::new(self.txid, index.checked_add(crate::baton::FIRST_PAYMENT)?))
    }
}

/// The vault's balance sheet at the newest Basalt block: `held = owed + uncredited + reserve - shortfall`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Balance {
    /// The baton and all coins at the addresses that have been in office.
    pub held: Sats,
    /// Larkspur's accounts, its unpaid withdrawals with their fees, and credits on their way to it.
    pub owed: Sats,
    /// Late deposits that will be owed once they are swept.
    pub uncredited: Sats,
    /// What is left to pay Basalt's fees.
    pub reserve: Sats,
    /// What is missing. Only a theft makes this more than zero.
    pub shortfall: Sats,
}

/// What lies at one address of the vault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AddressStatus {
    /// Whose address it is.
    pub epoch: Epoch,
    /// Whether the mined baton is here. This is the address to deposit to.
    pub has_baton: bool,
    /// How many coins are here, the baton included.
    pub coins: usize,
    /// What they are worth.
    pub value: Sats,
    /// How many of them could each pay for a sweep at the present market rate. Zero unless the address is retired.
    pub worth_sweeping: usize,
}

/// The pending payout was replaced by a dearer one, so that it need not wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bump {
    /// What made it necessary.
    pub cause: BumpCause,
    /// The rate of the payout that was replaced.
    pub from: FeeRate,
    /// The rate of its replacement.
    pub to: FeeRate,
}

/// Why a payout was bumped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BumpCause {
    /// The market had risen above it.
    Market,
    /// A recipient had hung a transaction on it, which the replacement had to pay for.
    Pin,
    /// Blocks had left it out, although it paid the estimate.
    PassedOver,
}

/// Why saved withdrawals are not being paid although their signers may be there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Delay {
    /// The node has no fresh view of Basalt.
    #[error("Basalt cannot be reached")]
    BasaltUnreachable,
    /// Paying would take a higher rate than genesis allows.
    #[error("Basalt's market rate of {market} is above the cap of {cap}")]
    MarketAboveCap {
        /// What the next block demands.
        market: FeeRate,
        /// The most that the vault pays.
        cap: FeeRate,
    },
    /// Paying would leave the vault with less than Larkspur owes.
    #[error("the fee reserve is empty; a plain payment to the vault tops it up")]
    ReserveEmpty,
    /// The baton's address has too little for the next withdrawal.
    #[error("the coins for the next withdrawal are still at an older address, waiting to be swept")]
    AwaitingSweeps,
    /// The next withdrawal needs more inputs than one transaction holds.
    #[error("the next withdrawal is large, and its coins are being gathered")]
    Gathering,
    /// The pending payouts are as large as Basalt allows.
    #[error("the pending payout is full, and the next one follows once Basalt has mined it")]
    Full,
    /// The coins for the next withdrawal were left at an old address to keep the reserve's floor.
    #[error(
        "sweeps had stopped at the reserve's floor, and the coins for the next withdrawal are being swept now"
    )]
    ReserveFloor,
    /// Replacing the pending payout would mean paying for a recipient's transactions, which is needless or not allowed yet.
    #[error(
        "a recipient has pinned the pending payout; Basalt mines it, or it is replaced after at most four blocks"
    )]
    Pinned,
    /// Basalt is not mining the pending payout.
    #[error("Basalt has left the pending payout out of {blocks} blocks, and its fee is being raised")]
    PassedOver {
        /// How many blocks have left it out.
        blocks: u32,
    },
}

/// Something that must never happen has happened. The node signs nothing more.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Alarm {
    /// Larkspur owes coins that the vault may never get.
    #[error("a Basalt reorg undid deposit {deposit}, which Larkspur has credited")]
    CreditUndone {
        /// The newest credited deposit.
        deposit: OutPoint,
    },
    /// Basalt has paid a different history than the one that is sealed here.
    #[error("the baton relies on Larkspur block {} at height {}, which is off the sealed chain", .0.hash, .0.height.0)]
    BatonOffChain(BlockId),
    /// Both layers signed something that no honest signer would.
    #[error("transaction {0} spent the baton and is not a payout")]
    BatonLost(Txid),
    /// The node is connected to some other Basalt.
    #[error("Basalt does not have the block and the baton that genesis names")]
    WrongBasalt,
}
