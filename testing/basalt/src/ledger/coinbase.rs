//! Payments straight from a coinbase, as pools make them, and the rule that makes them wait.

use bitcoin::{ScriptBuf, TxOut};
use serde::{Deserialize, Serialize};

use super::{Coin, Ledger};
use crate::reject::require;
use crate::{Reject, mining, standard};

/// The mempool takes a spend of a coinbase once that has this many confirmations, as in Bitcoin.
pub const COINBASE_MATURITY: u32 = 100;

/// Where a payment will be, once its block is mined.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoinbasePayment {
    /// The height of the block whose coinbase makes it.
    pub height: u32,
    /// The index of its first output. The others follow in order.
    pub vout: u32,
}

impl Ledger {
    /// Has the next block's coinbase pay `outputs`, after those that were asked for earlier. They may have any script, since
    /// no rule of relay applies. If a reorg undoes that block, the payment is lost.
    pub fn pay_by_coinbase(&mut self, outputs: &[TxOut]) -> Result<CoinbasePayment, Reject> {
        let rewards = [&self.rewards, outputs].concat();
        standard::total_value(&rewards).ok_or(Reject::Invalid("bad-txns-txouttotal-toolarge"))?;
        require(
            mining::has_room_for(&self.with_signature(&rewards), &self.rules),
            Reject::Invalid("bad-blk-length"),
        )?;
        let payment = CoinbasePayment { height: self.height() + 1, vout: self.rewards.len() as u32 };
        self.rewards = rewards;
        Ok(payment)
    }

    /// `rewards`, and an output as large as the block's signature if it will have one.
    pub(super) fn with_signature(&self, rewards: &[TxOut]) -> Vec<TxOut> {
        let script_pubkey = ScriptBuf::from_bytes(vec![0; basalt_headers::SIGNATURE_SCRIPT_BYTES]);
        let signature = self.block_key.as_ref().map(|_| TxOut { script_pubkey, ..TxOut::NULL });
        rewards.iter().cloned().chain(signature).collect()
    }

    /// Refuses a coin that the next block may not spend yet.
    pub(super) fn check_maturity(&self, coin: &Coin) -> Result<(), Reject> {
        let depth = coin.height.map_or(0, |height| self.height() + 1 - height);
        require(!coin.is_coinbase || depth >= COINBASE_MATURITY, Reject::Immature { depth })
    }
}
