//! A mining pool on Basalt, which pays deposits straight from its coinbases.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use basalt::CoinbasePayment;
use basalt::control::Error;
use bitcoin::{OutPoint, TxOut};
use primitives::BasaltHeight;

use super::basalt_scan::Scanner;
use crate::observe::network::Network;

const POLL: Duration = Duration::from_millis(50);

pub(super) struct Pool {
    network: Arc<Network>,
    scanner: Arc<Scanner>,
    /// The memos of one transaction count as one, which only its largest payment backs. So each coinbase has at most one.
    turn_for_a_memo: tokio::sync::Mutex<()>,
    /// A restart of Basalt forgets a payment, and an identical one may then get its place.
    claimed: Mutex<BTreeSet<OutPoint>>,
}

impl Pool {
    pub(super) fn new(network: Arc<Network>, scanner: Arc<Scanner>) -> Self {
        Self { network, scanner, turn_for_a_memo: tokio::sync::Mutex::default(), claimed: Mutex::default() }
    }

    /// Returns the first of the `outputs`, once a coinbase has paid them. Fails only if Basalt refuses them for good.
    pub(super) async fn pay(&self, outputs: Vec<TxOut>) -> Result<OutPoint, Error> {
        let has_memo = outputs.iter().any(|output| output.script_pubkey.is_op_return());
        let _turn = if has_memo { Some(self.turn_for_a_memo.lock().await) } else { None };
        loop {
            match self.network.basalt.pay_by_coinbase(outputs.clone()).await {
                Ok(promised) => {
                    if let Some(first) = self.mined(promised, &outputs).await {
                        return Ok(first);
                    }
                }
                Err(Error::Unreachable(_)) => {}
                Err(Error::Refused(why)) if why.contains("bad-blk-length") => {}
                Err(error) => return Err(error),
            }
            tokio::time::sleep(POLL).await;
        }
    }

    /// Waits for the promised block, which lacks the payment after a restart or a reorg.
    async fn mined(
        &self,
        CoinbasePayment { height, vout }: CoinbasePayment,
        outputs: &[TxOut],
    ) -> Option<OutPoint> {
        let height = BasaltHeight(height);
        loop {
            if self.network.view().basalt_height >= height
                && let Ok(scan) = self.scanner.read().await
                && let Some((txid, paid)) = scan.coinbases.get(&height)
            {
                let first = OutPoint::new(*txid, vout);
                let is_paid = paid.get(vout as usize..).is_some_and(|rest| rest.starts_with(outputs));
                let mut claimed = self.claimed.lock().unwrap_or_else(PoisonError::into_inner);
                return (is_paid && claimed.insert(first)).then_some(first);
            }
            tokio::time::sleep(POLL).await;
        }
    }
}
