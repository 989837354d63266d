//! The size of a generated run.

/// How large a run is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Scale {
    /// The vault's coins.
    pub outputs: usize,
    /// Producer keys.
    pub keys: usize,
    /// The producer processes that will share those keys.
    pub nodes: usize,
    /// Accounts that may withdraw or deposit.
    pub accounts: u64,
    /// Larkspur blocks in an epoch.
    pub epoch_blocks: u32,
    /// Epochs in a long run, or one with outages.
    pub epochs: u32,
    /// How long the peak lasts in the hard hour and its kin, on Basalt's clock.
    pub hours: f64,
    /// Multiplies every rate of withdrawals and deposits.
    pub load: f64,
    /// Whether the pools are all of one size, and not like Bitcoin's.
    pub flat: bool,
}

impl Default for Scale {
    /// The full-size network, but for an epoch of four hours: the rest of a day would only be waited out. The hard "hour" goes on
    /// for 24 Basalt blocks on average, so that it outlasts a slow recycle too.
    fn default() -> Self {
        Self {
            outputs: 8_000,
            keys: 2_000,
            nodes: 64,
            accounts: 50_000,
            epoch_blocks: 480,
            epochs: 12,
            hours: 4.0,
            load: 1.0,
            flat: false,
        }
    }
}
