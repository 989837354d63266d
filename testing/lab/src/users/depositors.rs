//! The people who deposit. Each asks a node for the address, and pays it from Basalt's faucet or from a coinbase.
//!
//! Basalt can drop a payment: a restart empties its mempool, and a reorg destroys coinbases and returns only what the mempool's limits
//! allow. So each depositor watches its payment, and makes another if that is gone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use api::Committee;
use basalt::Rate;
use bitcoin::{Amount, OutPoint, ScriptBuf, TxOut, Txid};
use oracle::AddressDeposit;
use primitives::{Bech32Key, Epoch, Key, Sats};
use tokio::task::JoinSet;

use super::address_deposits::AddressDeposits;
use super::basalt_scan::Scanner;
use super::faucet;
use super::pool::Pool;
use crate::observe::history::Entry;
use crate::observe::network::Network;
use crate::scenario::Via;

const RETRY: Duration = Duration::from_millis(50);
const POLL: Duration = Duration::from_millis(200);
const MAX_AT_ONCE: usize = 64;

/// A payment to the vault or to a deposit address.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Deposit {
    pub(crate) event: usize,
    /// With none, it is a gift to the reserve.
    pub(crate) account: Option<Key>,
    pub(crate) sats: Sats,
    pub(crate) epoch_lag: u32,
    pub(crate) via: Via,
    pub(crate) is_coinbase: bool,
    /// With none, it pays just above the market.
    pub(crate) rate: Option<Rate>,
}

/// All the depositors of a run.
pub(crate) struct Depositors {
    network: Arc<Network>,
    scanner: Arc<Scanner>,
    pool: Pool,
    pub(crate) by_address: AddressDeposits,
    payments: Mutex<Payments>,
    has_work: tokio::sync::Notify,
}

/// Each by its event. A deposit that Basalt has refused, or that its sender has taken back, is in none of these.
#[derive(Default)]
struct Payments {
    due: BTreeMap<usize, Deposit>,
    under_way: BTreeSet<usize>,
    made: BTreeMap<usize, Made>,
    /// The event and the number of the last payment of each output. A restarted faucet builds the same transaction again for an identical deposit.
    payers: BTreeMap<OutPoint, (usize, usize)>,
    /// How many have ever been made, repeats included.
    count: usize,
}

#[derive(Clone, Copy)]
struct Made {
    deposit: Deposit,
    output: OutPoint,
    epoch: Epoch,
    /// How many payments were made before it.
    number: usize,
}

/// A deposit that has its address.
struct Addressed {
    deposit: Deposit,
    set: Committee,
    own: Option<(ScriptBuf, AddressDeposit)>,
}

/// How the deposits stand at Basalt's tip.
#[derive(Clone, Default)]
pub(crate) struct Standing {
    /// How many have yet to be paid, or to be paid again.
    pub(crate) unpaid: usize,
    /// The payments that wait in the mempool.
    pub(crate) unmined: BTreeSet<OutPoint>,
    /// The vault's addresses that hold a coinbase which cannot be spent yet.
    pub(crate) maturing_at: BTreeSet<Epoch>,
}

impl Depositors {
    pub(crate) fn spawn(network: &Arc<Network>, max_fee: Sats, tasks: &mut JoinSet<()>) -> Arc<Self> {
        let scanner = Arc::new(Scanner::new(network.clone()));
        let this = Arc::new(Self {
            network: network.clone(),
            pool: Pool::new(network.clone(), scanner.clone()),
            by_address: AddressDeposits::new(network.clone(), scanner.clone(), max_fee),
            scanner,
            payments: Mutex::default(),
            has_work: tokio::sync::Notify::new(),
        });
        let depositors = this.clone();
        tasks.spawn(async move {
            tokio::join!(depositors.work(), depositors.watch(), depositors.by_address.look_after());
        });
        this
    }

    pub(crate) fn deposit(&self, deposit: Deposit) {
        self.payments().due.insert(deposit.event, deposit);
        self.has_work.notify_one();
    }

    /// A number that grows for as long as deposits are being made or forwarded.
    pub(crate) fn progress(&self) -> usize {
        self.payments().count + self.by_address.forwarded()
    }

    /// The newest payment of each depositor who has not taken its money back.
    pub(crate) fn outputs(&self) -> BTreeSet<OutPoint> {
        self.payments().made.values().map(|made| made.output).collect()
    }

    /// The senders of the oldest payments among the `undone` give up their deposits, and will not pay again. Returns those payments.
    pub(super) fn take_back(&self, undone: &BTreeSet<Txid>, most: usize) -> Vec<Txid> {
        let mut payments = self.payments();
        let lost = payments.made.extract_if(.., |_, made| undone.contains(&made.output.txid)).take(most);
        let note = |(event, Made { output, .. })| {
            self.network.history.record(Entry::TakenBack { event, output });
            output.txid
        };
        lost.map(note).collect()
    }

    /// Reads Basalt, and has every payment that it has dropped made again.
    pub(crate) async fn review(&self) -> anyhow::Result<Standing> {
        // Only those that were made before Basalt is read can be missed there.
        let (made, unpaid) = {
            let payments = self.payments();
            (Vec::from_iter(payments.made.values().copied()), payments.due.len() + payments.under_way.len())
        };
        let mut standing = Standing { unpaid, ..Standing::default() };
        if made.is_empty() {
            return Ok(standing);
        }
        let (scan, mempool) = self.scanner.with_mempool().await?;
        for Made { deposit, output, epoch, number } in made {
            if mempool.contains(&output.txid) {
                standing.unmined.insert(output);
            } else if !scan.mined.contains_key(&output.txid) {
                standing.unpaid += 1;
                self.pay_again(&mut self.payments(), deposit.event, number);
            } else if deposit.via == Via::Memo && scan.is_immature(output.txid) {
                standing.maturing_at.insert(epoch);
            }
        }
        Ok(standing)
    }

    /// Does nothing unless the payment with that `number` is still that event's.
    fn pay_again(&self, payments: &mut Payments, event: usize, number: usize) {
        if let Some(&Made { deposit, output, .. }) =
            payments.made.get(&event).filter(|made| made.number == number)
        {
            self.network.history.record(Entry::Dropped { event, output });
            payments.made.remove(&event);
            payments.due.insert(event, deposit);
            self.has_work.notify_one();
        }
    }

    async fn watch(&self) {
        loop {
            tokio::time::sleep(POLL).await;
            // Basalt may be down, and the run's end reviews them too.
            _ = self.review().await;
        }
    }

    async fn work(self: &Arc<Self>) {
        let mut coinbases = JoinSet::new();
        loop {
            while coinbases.try_join_next().is_some() {}
            let due = self.payments().take_due();
            if due.is_empty() {
                self.has_work.notified().await;
                continue;
            }
            let sets = addresses(&self.network).await;
            let addressed =
                futures::future::join_all(due.into_iter().map(|it| self.address(&sets, it))).await;
            for addressed in addressed.into_iter().flatten() {
                let (this, is_coinbase) = (self.clone(), addressed.deposit.is_coinbase);
                let payment = async move { this.pay(addressed).await };
                // It is made only with the next block, and the others do not wait for that.
                if is_coinbase { _ = coinbases.spawn(payment) } else { payment.await }
            }
        }
    }

    async fn address(&self, sets: &[Committee], deposit: Deposit) -> Option<Addressed> {
        let lag = (deposit.epoch_lag as usize).min(sets.len().saturating_sub(1));
        let Some(account) = deposit.account.filter(|_| deposit.via == Via::Address) else {
            return Some(Addressed { deposit, set: sets.iter().nth_back(lag)?.clone(), own: None });
        };
        let set = self.by_address.shown(sets, lag).await?;
        Some(Addressed { deposit, set: set.clone(), own: Some(self.by_address.address(set, account).await) })
    }

    async fn pay(&self, Addressed { deposit, set, own }: Addressed) {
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
        let place = event % outputs.len();
        outputs.rotate_right(place);
        let first = match deposit.is_coinbase {
            true => self.pool.pay(outputs).await,
            false => {
                faucet::pay(&self.network, outputs, deposit.rate).await.map(|txid| OutPoint::new(txid, 0))
            }
        };
        let mut payments = self.payments();
        payments.under_way.remove(&event);
        let output = match first {
            Ok(first) => OutPoint { vout: first.vout + place as u32, ..first },
            Err(error) => {
                return self
                    .network
                    .history
                    .warn(format!("the deposit of event {event} was not made: {error}"));
            }
        };
        let number = payments.count;
        if let Some((other, dropped)) = payments.payers.insert(output, (event, number)) {
            self.pay_again(&mut payments, other, dropped);
        }
        let (account, epoch, max_fee) = (account.map(Bech32Key), set.epoch, asked.map(|asked| asked.max_fee));
        self.network.history.record(Entry::Deposit { event, account, sats, epoch, script, output, max_fee });
        asked.into_iter().for_each(|asked| self.by_address.paid(&set, asked, output, sats));
        payments.made.insert(event, Made { deposit, output, epoch, number });
        payments.count += 1;
    }

    fn payments(&self) -> MutexGuard<'_, Payments> {
        self.payments.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Payments {
    fn take_due(&mut self) -> Vec<Deposit> {
        let due = Vec::from_iter(std::iter::from_fn(|| self.due.pop_first()).take(MAX_AT_ONCE));
        self.under_way.extend(due.iter().map(|&(event, _)| event));
        due.into_iter().map(|(_, deposit)| deposit).collect()
    }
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
