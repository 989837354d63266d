//! Paying from Basalt's faucet, for as long as it takes. A run in which a payment is never made ends as unfinished.

use std::time::Duration;

use basalt::Rate;
use basalt::control::Error;
use basalt::faucet::InsufficientFunds;
use bitcoin::{TxOut, Txid};

use crate::observe::network::Network;

const RETRY: Duration = Duration::from_millis(50);

/// Fails only if Basalt refuses the transaction. A faucet that has run dry has coins again after the next block.
pub(super) async fn pay(network: &Network, outputs: Vec<TxOut>, rate: Option<Rate>) -> Result<Txid, Error> {
    loop {
        match network.basalt.faucet(outputs.clone(), rate).await {
            Err(Error::Unreachable(_)) => {}
            Err(Error::Refused(why)) if why == InsufficientFunds.to_string() => {}
            done => return done,
        }
        tokio::time::sleep(RETRY).await;
    }
}
