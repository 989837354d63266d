//! The people who deposit. Each asks a node for the address, and pays it from Basalt's faucet.

use std::time::Duration;

use api::Committee;
use basalt::Rate;
use bitcoin::{Amount, OutPoint, TxOut, Txid};
use primitives::{Bech32Key, Key, Sats};

use super::address_deposits::AddressDeposits;
use super::faucet;
use crate::observe::history::Entry;
use crate::observe::network::Network;
use crate::scenario::Via;

const RETRY: Duration = Duration::from_millis(50);

/// A payment to the vault or to a deposit address.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Deposit {
    pub(crate) event: usize,
    /// With none, it is a gift to the reserve.
    pub(crate) account: Option<Key>,
    pub(crate) sats: Sats,
    pub(crate) epoch_lag: u32,
    pub(crate) via: Via,
    /// With none, it pays just above the market.
    pub(crate) rate: Option<Rate>,
}

/// Makes some deposits that are due together, and returns the transactions that Basalt took.
pub(crate) async fn pay(
    network: &Network,
    by_address: &AddressDeposits,
    deposits: Vec<Deposit>,
) -> Vec<Txid> {
    let sets = &addresses(network).await;
    let address = |deposit: Deposit| async move {
        let lag = (deposit.epoch_lag as usize).min(sets.len().saturating_sub(1));
        let Some(account) = deposit.account.filter(|_| deposit.via == Via::Address) else {
            return Some((deposit, sets.iter().nth_back(lag)?, None));
        };
        let set = by_address.shown(sets, lag).await?;
        Some((deposit, set, Some(by_address.address(set, account).await)))
    };
    let addressed = futures::future::join_all(deposits.into_iter().map(address)).await;
    let mut sent = Vec::new();
    for (deposit, set, own) in addressed.into_iter().flatten() {
        let Deposit { event, account, sats, .. } = deposit;
        let (script, asked) = match &own {
            Some((script, asked)) => (script, Some(*asked)),
            None => (&set.script, None),
        };
        let payment = TxOut { value: sats.into(), script_pubkey: script.clone() };
        let memo =
            |account| TxOut { value: Amount::ZERO, script_pubkey: chain::deposit_memo(&[(account, sats)]) };
        let memo = account.filter(|_| own.is_none()).map(memo);
        let mut outputs: Vec<_> = std::iter::once(payment).chain(memo).collect();
        // Every other depositor's wallet sorts its outputs (BIP 69), which puts the memo first.
        let vout = event % outputs.len();
        outputs.rotate_right(vout);
        match faucet::pay(network, outputs, deposit.rate).await {
            Ok(txid) => {
                let output = OutPoint::new(txid, vout as u32);
                network.history.record(Entry::Deposit {
                    event,
                    account: account.map(Bech32Key),
                    sats,
                    epoch: set.epoch,
                    script,
                    output,
                    max_fee: asked.map(|asked| asked.max_fee),
                });
                asked.into_iter().for_each(|asked| by_address.paid(set, asked, output, sats));
                sent.push(txid);
            }
            Err(error) => network.history.warn(format!("the deposit of event {event} was not made: {error}")),
        }
    }
    sent
}

/// Every address so far, ending with the one that has the mined baton. While no node will say which that is,
/// people use the last that they were shown.
async fn addresses(network: &Network) -> Vec<Committee> {
    for attempt in 0.. {
        if let Some(endpoint) = network.any_node() {
            let mut addresses = endpoint.api.vault().await.into_iter().flat_map(|vault| vault.addresses);
            match addresses.find(|address| address.role == api::AddressRole::Current) {
                Some(shown) => {
                    if !network.view().offices.iter().any(|office| office.epoch == shown.epoch) {
                        crate::observe::watcher::ask_committees(network, &endpoint).await;
                    }
                    let mut view = network.view();
                    view.deposit_epoch = shown.epoch;
                    if view.offices.iter().any(|office| office.epoch == shown.epoch) {
                        break;
                    }
                }
                None => network.view().avoid(endpoint.node),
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
