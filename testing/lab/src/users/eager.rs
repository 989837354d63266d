//! Recipients who spend their payments as soon as they see them in the mempool. Whoever replaces the payout must then pay
//! for those children too.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use basalt::Rate;
use bitcoin::consensus::encode::{deserialize_hex, serialize_hex};
use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Txid, absolute, transaction};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use serde_json::json;
use tokio::task::JoinSet;

use super::pin::own_output;
use crate::observe::network::Network;
use crate::scenario::{Recipient, Scenario};

/// A signature may be a byte longer the second time that it is made.
const SPARE_VBYTES: u64 = 1;

#[derive(Deserialize)]
struct Estimate {
    /// For 1,000 vB.
    #[serde(with = "bitcoin::amount::serde::as_btc")]
    feerate: Amount,
}

struct EagerRecipients {
    network: Arc<Network>,
    recipients: HashMap<ScriptBuf, Recipient>,
    share: f64,
    random: ChaCha8Rng,
    seen: BTreeSet<Txid>,
}

pub(crate) fn spawn(network: &Arc<Network>, scenario: &Scenario, seed: u64, tasks: &mut JoinSet<()>) {
    let share = scenario.fee_market.eager_recipients;
    if share <= 0.0 {
        return;
    }
    let recipients: BTreeSet<_> = scenario.orders().map(|order| order.recipient).collect();
    let mut eager = EagerRecipients {
        network: network.clone(),
        recipients: recipients.into_iter().map(|recipient| (recipient.script(), recipient)).collect(),
        share,
        random: ChaCha8Rng::seed_from_u64(seed),
        seen: BTreeSet::new(),
    };
    tasks.spawn(async move {
        loop {
            // Basalt may be down.
            eager.look_at_mempool().await.ok();
            tokio::time::sleep(eager.network.blocks_time(1) / 4).await;
        }
    });
}

impl EagerRecipients {
    async fn look_at_mempool(&mut self) -> anyhow::Result<()> {
        let pending: BTreeSet<Txid> = self.network.basalt.rpc("getrawmempool", json!([])).await?;
        for txid in &pending - &self.seen {
            // It may have been replaced meanwhile.
            self.spend_from(txid).await.ok();
        }
        self.seen = pending;
        Ok(())
    }

    /// Stops at the first child that Basalt refuses: the payout is gone, or its cluster is full.
    async fn spend_from(&mut self, txid: Txid) -> anyhow::Result<()> {
        let basalt = &self.network.basalt;
        let tx: Transaction =
            deserialize_hex(&basalt.rpc::<String>("getrawtransaction", json!([txid])).await?)?;
        let Estimate { feerate } = basalt.rpc("estimatesmartfee", json!([1])).await?;
        for (vout, payment) in (0..).zip(tx.output) {
            if let Some(&recipient) = self.recipients.get(&payment.script_pubkey)
                && self.random.random_bool(self.share)
                && let Some(child) = child(
                    recipient,
                    OutPoint::new(txid, vout),
                    payment,
                    Rate::from_sat_per_kvb(feerate.to_sat()),
                )
            {
                basalt.rpc::<Txid>("sendrawtransaction", json!([serialize_hex(&child)])).await?;
            }
        }
        Ok(())
    }
}

/// Moves a payment on at `rate`, unless that would leave only dust.
fn child(recipient: Recipient, coin: OutPoint, payment: TxOut, rate: Rate) -> Option<Transaction> {
    let paying = |fee| {
        let output = own_output(payment.value.checked_sub(fee)?);
        let is_dust = output.value < output.script_pubkey.minimal_non_dust();
        let unsigned = Transaction {
            version: transaction::Version::TWO,
            lock_time: absolute::LockTime::ZERO,
            input: vec![TxIn { previous_output: coin, ..TxIn::default() }],
            output: vec![output],
        };
        recipient.sign(unsigned, std::slice::from_ref(&payment)).ok().filter(|_| !is_dust)
    };
    paying(rate.fee(paying(Amount::ZERO)?.vsize() as u64 + SPARE_VBYTES))
}

#[cfg(test)]
mod tests {
    use basalt::{Ledger, Rules};

    use super::*;
    use crate::scenario::Kind;

    #[test]
    fn the_child_of_every_kind_of_recipient_is_mined_at_the_market_rate() {
        for kind in [Kind::P2wpkh, Kind::P2tr, Kind::P2pkh, Kind::P2sh, Kind::P2wsh] {
            let (recipient, rate) = (Recipient { to: 1, kind }, Rate::from_sat_per_vb(7));
            let payment = TxOut { value: Amount::from_sat(10_000), script_pubkey: recipient.script() };
            let mut ledger = Ledger::new(Rules::default(), vec![payment.clone()]);
            ledger.set_market_rate(rate);
            let coin = ledger.coins()[0].0;

            ledger.submit(child(recipient, coin, payment, rate).unwrap()).unwrap();

            assert_eq!(ledger.mine().txdata.len(), 2, "{kind:?}");
        }
    }
}
