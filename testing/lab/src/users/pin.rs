//! A recipient pins the pending payout: it spends its payment in the largest transaction that Basalt will still
//! keep. Whoever replaces the payout must then pay for that child too.

use std::time::Instant;

use anyhow::Context;
use basalt::{Rate, Rules};
use bitcoin::consensus::encode::serialize_hex;
use bitcoin::opcodes::OP_TRUE;
use bitcoin::script::Builder;
use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Txid, Witness, absolute, transaction};
use primitives::Seq;
use serde_json::{Value, json};

use super::clients::Clients;
use crate::observe::network::Network;
use crate::scenario::{Action, Recipient, Scenario};

/// How long to wait for there to be a pending payout: two Basalt blocks.
const TIMEOUT_BLOCKS: u64 = 40;
const PADDING_VALUE: Amount = Amount::from_sat(330);
const PADDING_VBYTES: u64 = 43;
/// Both inputs with their signatures, and the change, at the most.
const FRAME_VBYTES: u64 = 260;

/// What a pin pays: what the event asks for, or else too little to be mined.
pub(crate) fn rate(sat_per_vb: Option<f64>, market: f64) -> Rate {
    let rate = Rate::try_from(sat_per_vb.unwrap_or((market / 2.0).min(1.0)));
    rate.unwrap_or(Rate::from_sat_per_vb(1)).max(Rules::default().min_relay_rate)
}

/// Pins the payout that is pending, or else the next one, and says what came of it. With `blocks` it pins every payout until
/// Basalt has mined that many.
pub(crate) async fn pin(
    network: &Network,
    clients: &Clients,
    scenario: &Scenario,
    rate: Rate,
    blocks: Option<u32>,
) -> String {
    if let Some(blocks) = blocks {
        let (until, mut pins) = (network.view().basalt_height.plus(blocks), 0);
        let began = Instant::now();
        // The clock ends it too, in case Basalt has stopped.
        let longest = network.blocks_time(TIMEOUT_BLOCKS * 2 * u64::from(blocks));
        while network.view().basalt_height < until && began.elapsed() < longest {
            match pin_at(network, clients, scenario, rate).await {
                Ok(_) => pins += 1,
                Err(_) => tokio::time::sleep(network.blocks_time(1)).await,
            }
        }
        return format!("{pins} payouts got a child at {rate}");
    }
    match pin_at(network, clients, scenario, rate).await {
        Ok(Pin { payout, child, vbytes }) => {
            format!("payout {payout} has a child of {vbytes} vB at {rate}, {child}")
        }
        Err(error) => format!("nothing was pinned: {error:#}"),
    }
}

/// A child that Basalt has accepted.
pub(crate) struct Pin {
    payout: Txid,
    pub(crate) child: Txid,
    vbytes: usize,
}

pub(crate) async fn pin_at(
    network: &Network,
    clients: &Clients,
    scenario: &Scenario,
    rate: Rate,
) -> anyhow::Result<Pin> {
    let coin = OutPoint::new(network.basalt.faucet(vec![own_coin(rate)], None).await?, 0);
    let began = Instant::now();
    loop {
        match attempt(network, clients, scenario, coin, rate).await {
            Err(_) if began.elapsed() <= network.blocks_time(TIMEOUT_BLOCKS) => {
                tokio::time::sleep(network.blocks_time(1) / 4).await;
            }
            outcome => return outcome,
        }
    }
}

async fn attempt(
    network: &Network,
    clients: &Clients,
    scenario: &Scenario,
    coin: OutPoint,
    rate: Rate,
) -> anyhow::Result<Pin> {
    let (endpoint, status) = network.living_front_runner().await.context("no node answers")?;
    let first_unpaid =
        endpoint.api.withdrawal(Seq(status.withdrawals.paid)).await?.context("the queue is empty")?;
    let payment =
        first_unpaid.withdrawal.and_then(|withdrawal| withdrawal.payment).context("no payout is pending")?;
    let event = clients.event_of(first_unpaid.id).and_then(|event| scenario.events.get(event));
    let Some(&Action::Withdraw { recipient, sats, .. }) = event.map(|event| &event.action) else {
        anyhow::bail!("the recipient is a stranger");
    };

    let rules = Rules::default();
    let taken =
        cluster_vbytes(network, payment.txid).await? + cluster_vbytes(network, coin.txid).await.unwrap_or(0);
    let room = rules.max_cluster_vbytes.saturating_sub(taken).min(rules.max_tx_vbytes);
    let spent = TxOut { value: sats.into(), script_pubkey: recipient.script() };
    let child = child(recipient, (OutPoint::new(payment.txid, payment.vout), spent), coin, room, rate)?;
    let txid: Txid = network.basalt.rpc("sendrawtransaction", json!([serialize_hex(&child)])).await?;
    Ok(Pin { payout: payment.txid, child: txid, vbytes: child.vsize() })
}

async fn cluster_vbytes(network: &Network, txid: Txid) -> anyhow::Result<u64> {
    let cluster: Value = network.basalt.rpc("getmempoolcluster", json!([txid])).await?;
    let chunks = cluster["chunks"].as_array().context("the cluster has no chunks")?;
    Ok(chunks.iter().filter_map(|chunk| chunk["chunkweight"].as_u64()).map(|weight| weight.div_ceil(4)).sum())
}

/// A transaction of just under `room` vB that spends the payment and the recipient's own coin.
fn child(
    recipient: Recipient,
    (payment, spent): (OutPoint, TxOut),
    coin: OutPoint,
    room: u64,
    rate: Rate,
) -> anyhow::Result<Transaction> {
    let padding = room.checked_sub(FRAME_VBYTES).context("the payout's cluster is full")? / PADDING_VBYTES;
    let change = (spent.value + own_coin(rate).value).checked_sub(PADDING_VALUE * padding + rate.fee(room));
    let change = own_output(change.context("the child cannot be funded")?);
    let transaction = Transaction {
        version: transaction::Version::TWO,
        lock_time: absolute::LockTime::ZERO,
        input: vec![
            TxIn { previous_output: payment, ..TxIn::default() },
            TxIn { previous_output: coin, witness: Witness::from_slice(&[own_script()]), ..TxIn::default() },
        ],
        output: std::iter::repeat_n(own_output(PADDING_VALUE), padding as usize).chain([change]).collect(),
    };
    recipient.sign(transaction, &[spent, own_coin(rate)])
}

/// Not the recipient's usual script, so that nothing here can be taken for a payment of a withdrawal.
fn own_script() -> ScriptBuf {
    Builder::new().push_opcode(OP_TRUE).into_script()
}

/// A payment may be too small to fund the child's outputs and fee, so the recipient adds a coin of its own.
fn own_coin(rate: Rate) -> TxOut {
    let largest = Rules::default().max_tx_vbytes;
    own_output(PADDING_VALUE * (largest / PADDING_VBYTES + 1) + rate.fee(largest))
}

pub(crate) fn own_output(value: Amount) -> TxOut {
    TxOut { value, script_pubkey: own_script().to_p2wsh() }
}

#[cfg(test)]
mod tests {
    use basalt::Ledger;

    use super::*;
    use crate::scenario::Kind;

    #[test]
    fn basalt_accepts_a_child_of_nearly_the_largest_size_from_every_kind_of_recipient() {
        for kind in [Kind::P2wpkh, Kind::P2tr, Kind::P2pkh, Kind::P2sh, Kind::P2wsh] {
            let recipient = Recipient { to: 1, kind };
            let spent = TxOut { value: Amount::from_sat(600), script_pubkey: recipient.script() };
            let coins = [spent.clone(), own_coin(Rate::from_sat_per_vb(1))];
            let funding = basalt::genesis_block(&coins).txdata[0].compute_txid();
            let (payment, coin) = (OutPoint::new(funding, 0), OutPoint::new(funding, 1));

            let child = child(recipient, (payment, spent), coin, 100_000, Rate::from_sat_per_vb(1)).unwrap();

            assert!((99_800..=100_000).contains(&child.vsize()), "{kind:?}: {}", child.vsize());
            Ledger::new(Rules::default(), coins.into()).submit(child).unwrap();
        }
    }
}
