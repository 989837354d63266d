//! The limits that Basalt enforces, and the fee rates they are stated in.

use std::fmt;

use bitcoin::Amount;
use serde::{Deserialize, Serialize};

/// Basalt's limits. The defaults are Bitcoin's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Rules {
    /// The largest block, header and coinbase included.
    pub max_block_vbytes: u64,
    /// The largest transaction that is relayed.
    pub max_tx_vbytes: u64,
    /// The most transactions that may be connected by unconfirmed spends.
    pub max_cluster_transactions: usize,
    /// The most that such a cluster may measure.
    pub max_cluster_vbytes: u64,
    /// The most that the whole mempool may measure.
    pub max_mempool_vbytes: u64,
    /// The most `OP_RETURN` script bytes in one transaction.
    pub max_op_return_bytes: usize,
    /// The least that a transaction must pay to enter the mempool.
    pub min_relay_rate: Rate,
    /// What a replacement pays for its own size, on top of the fees that it evicts.
    pub incremental_rate: Rate,
    /// An output is dust when creating and spending it at this rate costs more than it is worth.
    pub dust_rate: Rate,
}

impl Default for Rules {
    fn default() -> Self {
        Self {
            max_block_vbytes: 1_000_000,
            max_tx_vbytes: 100_000,
            max_cluster_transactions: 64,
            max_cluster_vbytes: 101_000,
            max_mempool_vbytes: 75_000_000,
            max_op_return_bytes: 100_000,
            min_relay_rate: Rate::from_sat_per_kvb(100),
            incremental_rate: Rate::from_sat_per_kvb(100),
            dust_rate: Rate::from_sat_per_vb(3),
        }
    }
}

/// Bitcoin's limits on the cost of signature operations. They grow with a limit on size that is lifted.
impl Rules {
    pub(crate) fn max_block_sigops(&self) -> usize {
        lifted(80_000, self.max_block_vbytes / Self::default().max_block_vbytes)
    }

    pub(crate) fn max_tx_sigops(&self) -> usize {
        lifted(16_000, self.max_tx_vbytes / Self::default().max_tx_vbytes)
    }
}

fn lifted(limit: usize, times: u64) -> usize {
    limit.saturating_mul(usize::try_from(times.max(1)).unwrap_or(usize::MAX))
}

/// A fee rate, exact to one satoshi per 1,000 vB like Bitcoin Core's. In files it is written in sat/vB.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "f64", into = "f64")]
pub struct Rate(u64);

impl Rate {
    /// A rate in satoshis per 1,000 vB.
    pub const fn from_sat_per_kvb(sats: u64) -> Self {
        Self(sats)
    }

    /// A rate in whole satoshis per vB.
    pub const fn from_sat_per_vb(sats: u64) -> Self {
        Self(sats.saturating_mul(1000))
    }

    /// The rate that `fee` pays for `vbytes`, rounded down.
    pub fn of(fee: Amount, vbytes: u64) -> Self {
        let rate = u128::from(fee.to_sat()) * 1000 / u128::from(vbytes.max(1));
        Self(u64::try_from(rate).unwrap_or(u64::MAX))
    }

    /// This rate in satoshis per 1,000 vB.
    pub const fn sat_per_kvb(self) -> u64 {
        self.0
    }

    /// The least fee that pays this rate for `vbytes`.
    pub fn fee(self, vbytes: u64) -> Amount {
        Amount::from_sat(self.0.saturating_mul(vbytes).div_ceil(1000))
    }

    /// The lowest rate above this one.
    pub const fn just_above(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl TryFrom<f64> for Rate {
    type Error = String;

    fn try_from(sat_per_vb: f64) -> Result<Self, String> {
        if (0.0..=1e9).contains(&sat_per_vb) {
            Ok(Self((sat_per_vb * 1000.0).round() as u64))
        } else {
            Err(format!("{sat_per_vb} sat/vB is not a fee rate"))
        }
    }
}

impl From<Rate> for f64 {
    fn from(rate: Rate) -> f64 {
        rate.0 as f64 / 1000.0
    }
}

impl fmt::Display for Rate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} sat/vB", f64::from(*self))
    }
}
