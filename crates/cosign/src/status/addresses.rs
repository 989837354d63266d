//! What custody can tell a user or an operator. Nothing here decides anything.

use bitcoin::{OutPoint, Txid};
use borsh::{BorshDeserialize, BorshSerialize};
use chain::{BlockId, Seq, codec};
use vault::{BasaltHeight, Epoch, FeeRate, Key, Sats};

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

/// The vault's balance sheet at the newest Basalt block: `held = owed + uncredited + fee_outputs + reserve - shortfall`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Balance {
    /// The baton and all coins at the addresses that have been in office.
    pub held: Sats,
    /// Larkspur's accounts, its unpaid withdrawals with their fees, and credits on their way to it.
    pub owed: Sats,
    /// Late deposits that will be owed once they are swept.
    pub uncredited: Sats,
    /// Unspent fee outputs. They have left the reserve, since a sweep that burns them may have been signed.
    pub fee_outputs: Sats,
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
    /// How many of them are each worth more than a sweep by the script. Zero unless the address is retired.
    pub worth_sweeping: usize,
}

/// Which signer sets may delete their keys: nothing that was ever signed can bring a coin that is owed to their addresses.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SafeToForget {
    /// The sets of all earlier epochs may. It is the epoch of the buried baton.
    pub before: Epoch,
    /// But not these. Each comes with what lies at its address or could still arrive there, which is zero while a reorg could change that.
    pub except: Vec<(Epoch, Sats)>,
}

impl SafeToForget {
    /// Whether the set of `epoch` may.
    pub fn contains(&self, epoch: Epoch) -> bool {
        epoch < self.before && self.except.iter().all(|&(it, _)| it != epoch)
    }
}

/// A payout that this signer approved, and that turned out to cost the reserve money or the users time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CostlyPayout {
    /// The transaction.
    pub txid: Txid,
    /// The device that asked for it.
    pub coordinator: Key,
    /// What it paid, or offered, the miner.
    pub fee: Sats,
    /// The block that mined it, or left it out.
    pub height: BasaltHeight,
    /// What was costly about it.
    pub why: Costliness,
}

/// What makes a payout costly.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Costliness {
    /// It was mined, and had drawn on the allowance. An honest coordinator does so only to replace another.
    AboveBand,
    /// A block left it out. That happens to an honest coordinator when the market fee rate rises.
    LeftOut,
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
    /// Paying would take more from the reserve than is left of the daily limit.
    #[error("the daily limit on fees is used up; a part of it is restored with each Basalt block")]
    FeeLimit,
    /// This device's last payout was refused for its fee rate.
    #[error("signers refuse the payout's fee rate, because their estimates are more than a quarter apart")]
    EstimatesDiffer,
    /// The baton's address has too little for the next withdrawal.
    #[error("the coins for the next withdrawal are still at an older address, waiting to be swept")]
    AwaitingSweeps,
    /// The next withdrawal needs more inputs than one transaction holds.
    #[error("the next withdrawal is large, and its coins are being gathered")]
    Gathering,
    /// The pending payout is as large as Basalt allows, or has been replaced as often as its fee allows.
    #[error("the pending payout is full, and the next one follows once Basalt has mined it")]
    Full,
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
