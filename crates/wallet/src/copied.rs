//! Waiting until a sealed block records a deposit address. Until then one node alone looks for its payments, and can lose it with its disk.

use std::time::{Duration, Instant};

use api::{DepositAddress, DepositAddressQuery};
use chain::SAVED_DEPTH;

use crate::output::advise;
use crate::progress::Progress;
use crate::{Wallet, with_retries};

/// Each call for such an address takes a tenth of a second's quota.
const POLL: Duration = Duration::from_millis(500);
/// However fast a test network runs, it gets this long for a seal.
const LEAST_PATIENCE: Duration = Duration::from_secs(10);

impl Wallet {
    /// The same address once it is `copied`, or once there is no prospect of that: the node has no room for it, or seals have stopped.
    pub(super) async fn await_copy(&self, mut to: DepositAddress) -> anyhow::Result<DepositAddress> {
        if to.copied {
            return Ok(to);
        }
        let genesis = with_retries(async || self.node.genesis().await).await?;
        let usual = genesis.real_time(genesis.params.block_seconds.saturating_mul(SAVED_DEPTH));
        let patience = Duration::from_millis(usual.0).max(LEAST_PATIENCE);
        let query =
            DepositAddressQuery { epoch: Some(to.epoch), max_fee: Some(to.max_fee), customer: to.customer };
        let (mut progress, mut hopeful_at, mut pause) = (Progress::new(), Instant::now(), Duration::ZERO);
        while !to.copied && to.watched && hopeful_at.elapsed() < patience {
            progress.show(
                (),
                "waiting until a sealed block records the address, so that no node can lose it".into(),
            );
            tokio::time::sleep(std::mem::replace(&mut pause, POLL)).await;
            let sealed = self.node.seen().sealed;
            let DepositAddress { copied, watched, good_for_seconds, fee, .. } =
                with_retries(async || self.node.deposit_address(to.account, query).await).await?;
            to = DepositAddress { copied, watched, good_for_seconds, fee, ..to };
            // An address is good for no time once seals have stopped, but also while the chain lags by days.
            if good_for_seconds > 0 || self.node.seen().sealed > sealed {
                hopeful_at = Instant::now();
            }
        }
        Ok(to)
    }
}

/// The error for an address that is withheld.
pub(super) fn not_copied(to: &DepositAddress) -> api::Error {
    let cause = if to.watched { "seals have stopped" } else { "the node has no room to watch it" };
    advise(
        format!("no sealed block records the address, so a payment to it could go unnoticed: {cause}"),
        "Try again later or at another node. To see it now, give --at-once, and announce each payment.",
    )
}
