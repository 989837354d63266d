//! Steering Basalt, and reading what it was sent. Nothing here takes a node's word.

use std::collections::BTreeSet;

use basalt::Rate;
use basalt::log::Event;
use bitcoin::{Amount, OutPoint, Script, Transaction, TxOut, Txid};
use lab::scenario::Limit;
use primitives::{BasaltHeight, Key, Sats};
use serde_json::{Value, json};

use super::Stage;

/// A spend of the vault that Basalt accepted. It may since have been replaced.
#[derive(Clone, Debug)]
pub(crate) struct Accepted {
    pub(crate) txid: Txid,
    pub(crate) fee: Sats,
    pub(crate) rate: Rate,
    pub(crate) tx: Transaction,
    /// How far the queue is paid after it, if it is a payout.
    pub(crate) paid: Option<u64>,
}

impl Accepted {
    /// Only the emergency leaf has a lock time.
    pub(crate) fn is_emergency(&self) -> bool {
        self.tx.lock_time.to_consensus_u32() > 0
    }

    pub(crate) fn replaces(&self, earlier: &Self) -> bool {
        self.txid != earlier.txid && self.spends(earlier.tx.input[0].previous_output)
    }

    pub(crate) fn spends(&self, coin: OutPoint) -> bool {
        self.tx.input.iter().any(|input| input.previous_output == coin)
    }
}

/// How many withdrawals are paid once `payout` is mined, as its commitment says. The lab's check counts the payments.
fn paid_by(payout: &Transaction) -> u64 {
    let push = payout.output[1].script_pubkey.instructions().nth(1).unwrap().unwrap();
    let commitment = push.push_bytes().unwrap().as_bytes().strip_prefix(b"LKB").unwrap();
    u64::from_le_bytes(*commitment.first_chunk().unwrap())
}

impl Stage {
    /// Oldest first. A payout spends a baton, and a sweep is the only transaction here with a single output.
    pub(crate) fn accepted(&self) -> Vec<Accepted> {
        let mut batons = BTreeSet::from([self.cluster().genesis().basalt.baton]);
        let mut spends = Vec::new();
        // The last line may be half written.
        for record in basalt::log::read(&self.cluster().acceptance_log()).unwrap().map_while(Result::ok) {
            let Event::Accepted { txid, vsize, fee, tx } = record.event else { continue };
            let paid = batons.contains(&tx.input[0].previous_output).then(|| paid_by(&tx));
            batons.extend(paid.map(|_| OutPoint::new(txid, 0)));
            if paid.is_some() || tx.output.len() == 1 {
                spends.push(Accepted { txid, fee: fee.into(), rate: Rate::of(fee, vsize), tx, paid });
            }
        }
        spends
    }

    pub(crate) fn payouts(&self) -> Vec<Accepted> {
        self.accepted().into_iter().filter(|spend| spend.paid.is_some()).collect()
    }

    pub(crate) fn sweeps(&self) -> Vec<Accepted> {
        self.accepted().into_iter().filter(|spend| spend.paid.is_none()).collect()
    }

    pub(crate) async fn basalt_height(&self) -> BasaltHeight {
        BasaltHeight(self.cluster().basalt().rpc("getblockcount", json!([])).await.unwrap())
    }

    /// Whether a block has made `coin`, and none has spent it.
    pub(crate) async fn is_unspent(&self, coin: OutPoint) -> bool {
        let call = self.cluster().basalt().rpc::<Value>("gettxout", json!([coin.txid, coin.vout, false]));
        !call.await.unwrap().is_null()
    }

    /// Returns once the witness has read the new blocks.
    pub(crate) async fn mine_basalt(&self, blocks: u32) {
        self.cluster().basalt().mine(blocks).await.unwrap();
        let height = Some(self.basalt_height().await);
        self.until_status("Basalt's new block is read", |status| status.basalt_height == height).await;
    }

    pub(crate) async fn mine_basalt_to(&self, height: BasaltHeight) {
        self.mine_basalt(height.0 - self.basalt_height().await.0).await;
    }

    pub(crate) async fn set_market(&self, sat_per_vb: u64) {
        self.cluster().basalt().set_market_rate(Rate::from_sat_per_vb(sat_per_vb)).await.unwrap();
    }

    /// Sends a payment to `address`, for `account` or else for the reserve. A dry faucet costs a block.
    pub(crate) async fn deposit(&self, address: &Script, account: Option<Key>, sats: Sats) -> OutPoint {
        let memo =
            |account| TxOut { value: Amount::ZERO, script_pubkey: chain::deposit_memo(&[(account, sats)]) };
        let payment = TxOut { value: sats.into(), script_pubkey: address.into() };
        let outputs: Vec<_> = [payment].into_iter().chain(account.map(memo)).collect();
        let basalt = self.cluster().basalt();
        if let Ok(txid) = basalt.faucet(outputs.clone(), None).await {
            return OutPoint::new(txid, 0);
        }
        self.mine_basalt(1).await;
        OutPoint::new(basalt.faucet(outputs, None).await.unwrap(), 0)
    }

    /// Strangers send enough to fill `blocks` blocks.
    pub(crate) async fn fill(&self, by: Limit, sat_per_vb: u64, blocks: u32) {
        self.session.fill(by, Rate::from_sat_per_vb(sat_per_vb), blocks).await.unwrap();
    }

    /// Mines a block that takes nothing from the mempool.
    pub(crate) async fn mine_empty_block(&self) {
        self.cluster().basalt().reorg(0).await.unwrap();
        let height = Some(self.basalt_height().await);
        self.until_status("Basalt's new block is read", |status| status.basalt_height == height).await;
    }

    /// A recipient hangs the largest child that it can on the pending payout.
    pub(crate) async fn pin(&self, sat_per_vb: u64) -> Txid {
        self.session.pin(Rate::from_sat_per_vb(sat_per_vb)).await.unwrap()
    }
}
