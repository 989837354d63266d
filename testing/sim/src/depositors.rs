//! The users who pay their own deposit addresses, and their record of it.

use std::collections::BTreeSet;

use basalt::faucet::Faucet;
use bitcoin::{OutPoint, ScriptBuf, TxOut, Txid};
use chain::testing::account;
use oracle::AddressDeposit;
use policy::tx::deposit::Deposit;
use policy::view::announcement::Announcement;
use primitives::{Key, Sats};
use rand::Rng;
use rand::seq::IndexedRandom;
use vault::{DepositAddress, RECLAIM_AFTER_BLOCKS, Vault};

use crate::{Cluster, HostId, SeededRng};

/// The number of their first account, which is far from those of the other users.
const FIRST_ACCOUNT: usize = 1_000_000;
/// Enough for a forward of one deposit at 1,000 sat/vB.
const AMPLE_LIMIT: Sats = Sats(1 << 21);
/// A reclaim outbids any market.
const RECLAIM_FEE: Sats = Sats(200_000);

/// The users who pay their own deposit addresses.
pub struct Depositors {
    pub(crate) payments: Vec<Payment>,
    /// The transactions by which they have tried to take their payments back.
    reclaims: BTreeSet<Txid>,
    /// How many payments they have announced by hand.
    pub announced: usize,
    faucet: Faucet,
    rng: SeededRng,
}

#[derive(Clone)]
pub(crate) struct Payment {
    pub(crate) deposit: Deposit,
    pub(crate) vault: Vault,
    pub(crate) address: DepositAddress,
    account: usize,
    /// The host that watches the address, and the disk that it had when it began to.
    watcher: (HostId, u32),
}

impl Depositors {
    pub(crate) fn new(rng: SeededRng) -> Self {
        Self { payments: Vec::new(), reclaims: BTreeSet::new(), announced: 0, faucet: Faucet::default(), rng }
    }

    /// About one payment a second. Some are to an older set, some to an address that was paid before, and some can barely pay or not at all.
    pub(crate) fn act(&mut self, cluster: &mut Cluster, host: HostId) {
        let rng = &mut self.rng;
        if !rng.random_ratio(1, 20) {
            return;
        }
        let amount = Sats(if rng.random_ratio(1, 8) {
            rng.random_range(330..20_000)
        } else {
            rng.random_range(1_000_000..100_000_000)
        });
        let max_fee = if rng.random_ratio(1, 6) { Sats(rng.random_range(0..20_000)) } else { AMPLE_LIMIT };
        let lag = if rng.random_ratio(1, 3) { rng.random_range(1..=6) } else { 0 };
        let again = match rng.random_range(0..8) {
            0 => self.payments.last(),
            1 => self.payments.choose(rng),
            _ => None,
        };
        match again.cloned() {
            Some(earlier) => {
                self.send(cluster, Payment { deposit: Deposit { amount, ..earlier.deposit }, ..earlier })
            }
            None => self.pay(cluster, host, lag, amount, max_fee),
        }
    }

    /// A new account asks `host` for its address of `lag` sets ago, and pays it. Nothing happens unless the host is ready.
    /// Every second address has a customer number.
    pub fn pay(&mut self, cluster: &mut Cluster, host: HostId, lag: usize, amount: Sats, max_fee: Sats) {
        let number = FIRST_ACCOUNT + self.payments.len();
        let vault = cluster.replica(host).and_then(|replica| {
            Vec::from_iter(replica.custody().deposits().forwarding(replica.chain()))
                .into_iter()
                .rev()
                .take(lag + 1)
                .next_back()
                .cloned()
        });
        let customer = (number % 2 == 1).then_some(number as u32);
        let deposit =
            Deposit { outpoint: OutPoint::null(), amount, account: account(number).key(), max_fee, customer };
        if let Some(vault) = vault.filter(|vault| watch(cluster, host, vault, &deposit)) {
            let (address, watcher) = (deposit.address(&vault), (host, cluster.disk_number(host)));
            self.send(cluster, Payment { deposit, vault, address, account: number, watcher });
        }
    }

    /// The payments that they have made, oldest first.
    pub fn outpoints(&self) -> impl Iterator<Item = OutPoint> {
        self.payments.iter().map(|it| it.deposit.outpoint)
    }

    fn send(&mut self, cluster: &mut Cluster, mut payment: Payment) {
        let tx = self.faucet.pay(cluster.ledger(), &[payment.output()], None);
        if let Some(txid) = tx.ok().and_then(|tx| cluster.broadcast(tx).ok()) {
            payment.deposit.outpoint = OutPoint::new(txid, 0);
            self.payments.push(payment);
        }
    }

    /// A pool pays the address that was last paid, from the coinbase of a block that it finds at once.
    pub(crate) fn pay_a_reward(&mut self, cluster: &mut Cluster, amount: Sats) {
        let Some(mut payment) = self.payments.last().cloned() else { return };
        payment.deposit.amount = amount;
        if let Some((_, outpoint)) = cluster.mine_paying(&[payment.output()]) {
            payment.deposit.outpoint = outpoint;
            self.payments.push(payment);
        }
    }

    /// Those whose host is down or has lost its disk tell `host` of their mined payments. The others rely on theirs.
    pub fn announce(&mut self, cluster: &mut Cluster, host: HostId) {
        for payment in &mut self.payments {
            let (watcher, disk) = payment.watcher;
            if cluster.is_ready(watcher) && cluster.disk_number(watcher) == disk {
                continue;
            }
            let (Some(confirmations), tip) = (payment.confirmations(cluster), cluster.ledger().tip()) else {
                continue;
            };
            let announcement = Announcement { epoch: payment.vault.epoch(), deposit: payment.deposit };
            let track = |replica: &mut replica::Replica, _| {
                replica.track_deposit(announcement, confirmations, tip) && replica.sync().is_ok()
            };
            if watch(cluster, host, &payment.vault, &payment.deposit)
                && cluster.call(host, track) == Some(true)
            {
                payment.watcher = (host, cluster.disk_number(host));
                self.announced += 1;
            }
        }
    }

    /// One of those who have waited long enough takes a payment back. False if nobody can.
    pub(crate) fn reclaim(&mut self, cluster: &mut Cluster) -> bool {
        let is_ripe = |it: &&Payment| {
            it.confirmations(cluster) >= Some(RECLAIM_AFTER_BLOCKS.into())
                && it.deposit.amount > RECLAIM_FEE.saturating_mul(2)
        };
        let ripe = Vec::from_iter(self.payments.iter().filter(is_ripe));
        let Some(Payment { deposit, address, account: number, .. }) = ripe.choose(&mut self.rng) else {
            return false;
        };
        let home = TxOut {
            value: deposit.amount.saturating_sub(RECLAIM_FEE).into(),
            script_pubkey: ScriptBuf::new().to_p2wsh(),
        };
        let tx = address.reclaim(&account(*number), deposit.outpoint, deposit.amount, home);
        self.reclaims.extend(cluster.broadcast(tx));
        true
    }

    /// How many reclaims Basalt has mined.
    pub(crate) fn reclaimed(&self, cluster: &Cluster) -> usize {
        self.reclaims.iter().filter(|txid| cluster.ledger().locate(txid).is_some()).count()
    }

    pub(crate) fn accounts(&self) -> impl Iterator<Item = Key> {
        self.payments.iter().map(|payment| payment.deposit.account)
    }
}

impl Payment {
    pub(crate) fn asked(&self) -> AddressDeposit {
        let Deposit { account, max_fee, customer, .. } = self.deposit;
        AddressDeposit { epoch: self.vault.epoch(), account, max_fee, customer }
    }

    /// The most that it may be charged.
    pub(crate) fn limit(&self) -> Sats {
        self.asked().limit(self.deposit.amount)
    }

    pub(crate) fn output(&self) -> TxOut {
        self.address.output(self.deposit.amount)
    }

    /// `None` unless it is mined and unspent.
    pub(crate) fn confirmations(&self, cluster: &Cluster) -> Option<u32> {
        Some(cluster.ledger().height() + 1 - cluster.ledger().coin(&self.deposit.outpoint)?.height?)
    }
}

/// Like the API, a host answers only once it is ready and has synced its disk.
fn watch(cluster: &mut Cluster, host: HostId, vault: &Vault, deposit: &Deposit) -> bool {
    let watch = |replica: &mut replica::Replica, _| {
        replica.watch_deposit_address(vault, deposit.terms()) && replica.sync().is_ok()
    };
    cluster.is_ready(host) && cluster.call(host, watch) == Some(true)
}
