//! The numbers that every node of one network must agree on.

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{Epoch, FeeRate, Height, Sats, VBytes};
use serde::{Deserialize, Serialize};

/// The version of a new genesis file. Its network starts under the [newest rules](super::Rules::NEWEST).
pub const CHAIN_VERSION: u32 = 7;

/// The version of the networks that release 0.1.0 founded.
pub const OLDEST_CHAIN_VERSION: u32 = 3;

/// A slot is a second of chain time.
pub const DAY_SLOTS: u64 = 86_400;

/// The most orphans that one block can name.
pub const MAX_BLOCK_ORPHANS: usize = 32;

/// A withdrawal is saved at this depth: its own block and 11 more.
pub const SAVED_DEPTH: u64 = 12;

/// A Basalt block is buried at this depth: itself and 5 more.
pub const BURIED_DEPTH: u32 = 6;

/// A network's settings. A genesis file may leave out any of them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Params {
    /// Seconds of chain time between Larkspur blocks, on average.
    pub block_seconds: u64,
    /// Seconds of chain time between Basalt blocks, on average.
    pub basalt_block_seconds: u64,
    /// Larkspur blocks in an epoch.
    pub epoch_blocks: u64,
    /// The most members that an election seats.
    pub committee_size: usize,
    /// The percentage of an epoch's blocks that the members of a committee are expected to have made. With
    /// `block_seconds` it gives the usual rate that elections start from.
    pub winners_percent: u8,
    /// An election under this percentage of the usual rate is void. See [`void_below_percent`](Self::void_below_percent).
    pub min_rate_percent: u8,
    /// Basalt blocks from the close of an election to its address's deadline.
    pub emergency_delay_blocks: u32,
    /// Seconds of chain time for which an approved change of device is public before an election can have the new device.
    pub device_change_delay_seconds: u64,
    /// The fee rate that withdrawals pay until a payout is buried, in satoshis per 1,000 vB.
    pub opening_price: FeeRate,
    /// What is kept back from a deposit until a payout is mined.
    pub opening_deposit_fee: Sats,
    /// How many withdrawals may be [unpaid](super::Tariff::backlog) before the price rises.
    pub free_backlog: u64,
    /// How many more double it.
    pub backlog_per_doubling: u64,
    /// What a transfer or a cancellation costs. It feeds the reserve.
    pub transfer_fee: Sats,
    /// What it costs to open an account or to advertise a key, which every node then keeps. It feeds the reserve.
    pub account_fee: Sats,
    /// What the reserve is meant to hold. Prices rise while it holds less, and sweeps leave a quarter of it for payouts.
    pub reserve_target: Sats,
    /// The dearest market that the vault prepares for, in satoshis per 1,000 vB. It sizes what the baton keeps for evicting a pin.
    /// Payouts follow the market beyond it, but sweeps that nobody waits for are neither funded nor made.
    pub fee_cap: FeeRate,
    /// The most that Basalt's fees may take from the reserve at once, and again for each 144 Basalt blocks.
    pub daily_fee_limit: Sats,
    /// The most that a handover may send to old addresses to pay for sweeping UTXOs worth less than their inputs. What the
    /// sweeps do not need comes back. While a handover is over an epoch late, one payout in each epoch's time may do the same.
    pub dust_budget: Sats,
    /// The largest transaction that Basalt relays.
    pub max_tx_size: VBytes,
    /// The largest unconfirmed cluster that Basalt keeps.
    pub max_cluster_size: VBytes,
    /// What a replacement must add in fees for its own size, in satoshis per 1,000 vB.
    pub replacement_rate: FeeRate,
    /// The most requests in a Larkspur block.
    pub max_block_requests: usize,
}

impl Default for Params {
    fn default() -> Self {
        Self {
            block_seconds: 30,
            basalt_block_seconds: 600,
            epoch_blocks: 2_880,
            committee_size: 20,
            winners_percent: 97,
            min_rate_percent: 75,
            emergency_delay_blocks: 4_032,
            device_change_delay_seconds: 7 * DAY_SLOTS,
            opening_price: FeeRate::from_sat_per_vb(5),
            opening_deposit_fee: Sats(5_000),
            free_backlog: 8_000,
            backlog_per_doubling: 4_000,
            transfer_fee: Sats(100),
            account_fee: Sats(1_000),
            reserve_target: Sats::ZERO,
            fee_cap: FeeRate::from_sat_per_vb(1_000),
            daily_fee_limit: Sats(500_000_000),
            dust_budget: Sats(3_000_000),
            max_tx_size: VBytes(100_000),
            max_cluster_size: VBytes(101_000),
            replacement_rate: FeeRate::from_sat_per_kvb(100),
            max_block_requests: 1_000,
        }
    }
}

impl Params {
    /// The `daily_fee_limit` of a new network. Its half pays for 10,000 withdrawals an hour through half an hour at 1,500 sat/vB.
    ///
    /// It is not the default of a genesis file, since the hash of one that leaves the setting out would change.
    pub const NEW_DAILY_FEE_LIMIT: Sats = Sats(1_000_000_000);

    /// The usual rate that the first election is compared with, in weight per day.
    pub fn opening_rate(&self) -> u64 {
        DAY_SLOTS * u64::from(self.winners_percent) / self.block_seconds.saturating_mul(100).max(1)
    }

    /// `min_rate_percent`, but at most 1 − 5/√L for epochs of L blocks, so that luck does not void the short epochs of
    /// test networks. From 400 blocks on, that leaves 75 as it is.
    pub fn void_below_percent(&self) -> u64 {
        100_u64.saturating_sub(luck_percent(self.epoch_blocks)).min(self.min_rate_percent.into())
    }

    /// The same for an election whose winners would have had `usual_weight` at the usual rate.
    ///
    /// Keys that win nothing fill the epoch too, and in fewer blocks a miner's luck goes further. The percentage rises by as much,
    /// but only as far as leaves an honest election room for its own luck.
    pub fn void_below_percent_of(&self, usual_weight: u64) -> u64 {
        let (least, luck) = (self.void_below_percent(), luck_percent(usual_weight));
        let raised = least + luck.saturating_sub(luck_percent(self.epoch_blocks));
        raised.min(100_u64.saturating_sub(luck)).max(least)
    }

    /// After this many Basalt blocks an unpaid withdrawal is *overdue*, and nothing may put the deadline off any further. It is a week
    /// by default, and always enough for a payout to be mined and buried.
    pub fn overdue_blocks(&self) -> u32 {
        (self.emergency_delay_blocks / 4).max(2 * BURIED_DEPTH)
    }

    /// A queue that moves by this many withdrawals for each Basalt block is long and not stuck, so none in it is overdue. A full
    /// payout has about twice as many, whatever their scripts.
    ///
    /// Larkspur records withdrawals faster than Basalt pays them. If age alone counted, anyone could buy the reduced thresholds.
    pub fn full_speed(&self) -> u64 {
        self.max_tx_size.0 / 100
    }

    /// Whether `payments` in so many Basalt `blocks` are [full speed](Self::full_speed).
    pub fn is_full_speed(&self, payments: u64, blocks: u32) -> bool {
        payments >= self.full_speed().saturating_mul(blocks.into())
    }

    /// The epoch of the last election that closes at or below `height`. With epochs of L blocks, heights
    /// eL + 1 to (e + 1)L elect epoch e + 1.
    pub fn epoch_closed_by(&self, height: Height) -> Epoch {
        Epoch(u32::try_from(height.0.checked_div(self.epoch_blocks).unwrap_or(0)).unwrap_or(u32::MAX))
    }

    /// The height of the block that closes the election of `epoch`.
    pub fn closing_height(&self, epoch: Epoch) -> Height {
        Height(self.epoch_blocks.saturating_mul(epoch.0.into()))
    }
}

/// Five standard deviations of a count of blocks, as a percentage of that count.
fn luck_percent(blocks: u64) -> u64 {
    (500 * 500 / blocks.max(1)).isqrt()
}
