//! The people who deposit. Each asks a node for the address, and pays it from Basalt's faucet.

use std::time::Duration;

use api::Committee;
use basalt::Rate;
use basalt::control::Error;
use bitcoin::{Amount, OutPoint, TxOut, Txid};
use primitives::{Bech32Key, Key, Sats};

use crate::observe::history::Entry;
use crate::observe::network::Network;

const RETRY: Duration = Duration::from_millis(50);
/// A faucet that has run dry has coins again after a block or two.
const TIMEOUT_BLOCKS: u64 = 100;

/// A payment to the vault.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Deposit {
    pub(crate) event: usize,
    /// With none, it is a gift to the reserve.
    pub(crate) account: Option<Key>,
    pub(crate) sats: Sats,
    pub(crate) epoch_lag: u32,
    /// With none, it pays just above the market.
    pub(crate) rate: Option<Rate>,
}

/// Makes some deposits that are due together, and returns the transactions that Basalt took.
pub(crate) async fn pay(network: &Network, deposits: Vec<Deposit>) -> Vec<Txid> {
    let addresses = addresses(network).await;
    let mut sent = Vec::new();
    for deposit in deposits {
        let lag = (deposit.epoch_lag as usize).min(addresses.len().saturating_sub(1));
        let Some(Committee { epoch, script, .. }) = addresses.iter().nth_back(lag) else { continue };
        let payment = TxOut { value: deposit.sats.into(), script_pubkey: script.clone() };
        let memo = |account| TxOut {
            value: Amount::ZERO,
            script_pubkey: chain::deposit_memo(&[(account, deposit.sats)]),
        };
        let mut outputs: Vec<_> = std::iter::once(payment).chain(deposit.account.map(memo)).collect();
        // Every other depositor's wallet sorts its outputs (BIP 69), which puts the memo first.
        let vout = deposit.event % outputs.len();
        outputs.rotate_right(vout);
        let Deposit { event, account, sats, .. } = deposit;
        match send(network, outputs, deposit.rate).await {
            Ok(txid) => {
                let output = OutPoint::new(txid, vout as u32);
                network.history.record(Entry::Deposit {
                    event,
                    account: account.map(Bech32Key),
                    sats,
                    epoch: *epoch,
                    script,
                    output,
                });
                sent.push(txid);
            }
            Err(error) => network.history.warn(format!("the deposit of event {event} was not made: {error}")),
        }
    }
    sent
}

/// Every address so far, ending with the one that is shown for deposits. While no node will say which that is,
/// people use the last that they were shown.
async fn addresses(network: &Network) -> Vec<Committee> {
    let anyone = network.keyring.bystander().key();
    for attempt in 0.. {
        if let Some(endpoint) = network.any_node() {
            match endpoint.api.deposit_memo(anyone, Sats::ZERO).await {
                Ok(shown) => {
                    if !network.view().offices.iter().any(|office| office.epoch == shown.epoch) {
                        crate::observe::watcher::ask_committees(network, &endpoint).await;
                    }
                    let mut view = network.view();
                    view.deposit_epoch = shown.epoch;
                    if view.offices.iter().any(|office| office.epoch == shown.epoch) {
                        break;
                    }
                }
                Err(_) => network.view().avoid(endpoint.node),
            }
        }
        if attempt >= 10 && !network.view().offices.is_empty() {
            break;
        }
        tokio::time::sleep(RETRY).await;
    }
    let view = network.view();

    view.offices.iter().filter(|office| office.epoch <= view.deposit_epoch).cloned().collect()
}

async fn send(network: &Network, outputs: Vec<TxOut>, rate: Option<Rate>) -> Result<Txid, Error> {
    let give_up = tokio::time::Instant::now() + network.blocks_time(TIMEOUT_BLOCKS);
    loop {
        match network.basalt.faucet(outputs.clone(), rate).await {
            Err(Error::Unreachable(_)) => {}
            Err(Error::Refused(why))
                if why == basalt::faucet::InsufficientFunds.to_string()
                    && give_up > tokio::time::Instant::now() => {}
            done => return done,
        }
        tokio::time::sleep(RETRY).await;
    }
}
